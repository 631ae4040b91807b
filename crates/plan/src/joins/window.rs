//! Carries a query's window of time over to the small side of a join, which may have years of events or prices.
//!
//! If readings match only where `reading < ended`, an event that ended before the window matches none. The same goes for
//! any time that rises with the reading's, such as its bucket. The window is widened to quarters of an hour first. So the small side
//! is mostly the same from one refresh to the next, and so are the results and the tiles that are kept for it.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, JoinType, NullEquality, ScalarValue};
use datafusion::logical_expr::expr_rewriter::unnormalize_cols;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, lit};
use trefoil_dialect::{ROUND_TIME, called};

use super::Sides;
use super::path::Path;
use super::ranges::end_in;
use crate::aggregate_pushdown::grid_of;
use crate::aggregate_pushdown::inline::with_columns;

/// What a row of the small side must pass to have any match, unless it matters even without.
pub(super) fn test_of_small(sides: &Sides) -> Option<Expr> {
    use JoinType::{Inner, Left, LeftAnti, LeftMark, LeftSemi, RightSemi};
    let Sides { join, small, large, keys, kind } = sides;
    let suits = matches!(kind, Inner | Left | LeftAnti | LeftMark | LeftSemi | RightSemi);
    (suits && join.null_equality == NullEquality::NullEqualsNothing).then_some(())?;
    let path = Path::to_largest(large)?;
    let (table, schema) = (&path.table.entry.table, path.scan.source.schema());
    let is_time =
        |it: &Expr| it.try_as_col().is_some_and(|it| table.column(&it.name) == Some(table.time));

    let mut window = [None, None];
    for predicate in unnormalize_cols(path.scan.filters.iter().flat_map(split_conjunction).cloned())
    {
        use Operator::{Gt, GtEq, Lt, LtEq};
        if let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Gt | GtEq | Lt | LtEq), right }) =
            predicate
            && is_time(&left)
            && !right.any_column_refs()
            && !right.is_volatile()
            && right
                .get_type(small.schema())
                .is_ok_and(|it| it == *schema.field(table.time).data_type())
        {
            let is_end = matches!(op, Lt | LtEq);
            window[usize::from(is_end)].get_or_insert(ROUND_TIME.call(vec![*right, lit(is_end)]));
        }
    }
    // What a time of the large side is at the window's start, or at its end.
    let at = |own: &Expr, is_end: bool| {
        let own = path
            .traced(own, 0)
            .filter(|it| is_time(it) || grid_of(&with_any_width(it), path.table).is_some())?;
        with_columns(own, |_| window[usize::from(is_end)].clone())
    };
    let mut tests = Vec::new();
    // The optimiser has seen to an equality with the time itself.
    for &(own, other) in
        keys.iter().filter(|it| path.traced(it.0, 0).is_some_and(|it| !is_time(&it)))
    {
        tests.extend(at(own, false).map(|least| other.clone().gt_eq(least)));
        tests.extend(at(own, true).map(|greatest| other.clone().lt_eq(greatest)));
    }
    for (own, end, other) in
        join.filter.iter().flat_map(split_conjunction).filter_map(|it| end_in(it, sides))
    {
        let bound = at(own, !end.is_last());
        tests.extend(bound.map(|it| if end.is_last() { other.gt_eq(it) } else { other.lt_eq(it) }));
    }
    conjunction(tests)
}

/// An expression with some width and origin for each bucket whose own are placeholders. Whatever those turn out to be, it
/// rises with the time just if this does.
pub(super) fn with_any_width(expr: &Expr) -> Expr {
    let filled = expr.clone().transform_up(|mut part| {
        let is_bucket =
            matches!(called(&part), Some(("date_bin" | "time_bucket" | "date_trunc", _)));
        let Expr::ScalarFunction(call) = &mut part else { return Ok(Transformed::no(part)) };
        for (at, argument) in call.args.iter_mut().enumerate().filter(|_| is_bucket) {
            let is_unknown = !argument.any_column_refs() && argument.as_literal().is_none();
            *argument =
                match (at, argument.get_type(&DFSchema::empty()).ok().filter(|_| is_unknown)) {
                    (0, Some(DataType::Interval(_))) => {
                        lit(ScalarValue::new_interval_mdn(0, 0, 60_000_000_000))
                    }
                    (0, Some(ty)) if ty.is_string() => lit("minute"),
                    (2, Some(DataType::Timestamp(_, zone))) => {
                        lit(ScalarValue::TimestampMicrosecond(Some(0), zone))
                    }
                    _ => continue,
                };
        }
        Ok(Transformed::yes(part))
    });
    filled.map_or_else(|_| expr.clone(), |it| it.data)
}

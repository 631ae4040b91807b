//! Carries a query's window of time over to the small side of a join, which may have years of events or prices.
//!
//! If readings match only where `reading < ended`, an event that ended before the window matches none. The same goes for
//! any time that rises with the reading's, such as its bucket. The window is widened to quarters of an hour first. So the small side
//! is mostly the same from one refresh to the next, and so are the results and the tiles that are kept for it.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::expr_rewriter::unnormalize_cols;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, lit};
use trefoil_dialect::{ROUND_TIME, called};

use super::Sides;
use super::path::Path;
use super::ranges::end_in;
use crate::aggregate_pushdown::grid_of;
use crate::aggregate_pushdown::inline::with_columns;

/// What a row of the small side must pass to have a match in the window of the large side's path. If that has no end, the
/// time of its `latest` row may stand for one.
pub(super) fn tests_of_small(sides: &Sides, path: &Path, latest: Option<Expr>) -> Vec<Expr> {
    let window = window_of(path);
    // What a time of the large side is at one end of the window.
    let at = |own: &Expr, is_end: bool, time: Option<&Expr>| {
        let own = path.traced(own, 0).filter(|it| is_time(it, path) || is_bucket(it, path))?;
        with_columns(own, |_| Some(ROUND_TIME.call(vec![time?.clone(), lit(is_end)])))
    };
    let mut tests = Vec::new();
    // The optimiser has seen to an equality with the time itself.
    for (own, other) in buckets(sides, path) {
        let end = window[1].as_ref().or(latest.as_ref());
        tests.extend(at(own, false, window[0].as_ref()).map(|least| other.clone().gt_eq(least)));
        tests.extend(at(own, true, end).map(|greatest| other.clone().lt_eq(greatest)));
    }
    let parts = sides.join.filter.iter().flat_map(split_conjunction);
    for (own, end, other) in parts.filter_map(|it| end_in(it, sides)) {
        let bound = at(own, !end.is_last(), window[usize::from(!end.is_last())].as_ref());
        tests.extend(bound.map(|it| if end.is_last() { other.gt_eq(it) } else { other.lt_eq(it) }));
    }
    tests
}

/// Whether a join matches buckets of the large side's time.
pub(super) fn has_buckets(sides: &Sides, path: &Path) -> bool {
    buckets(sides, path).next().is_some()
}

/// Whether it does, and the window goes on for ever. Forecasts and prices are known far ahead of the last reading.
pub(super) fn lacks_an_end(sides: &Sides, path: &Path) -> bool {
    has_buckets(sides, path) && matches!(window_of(path), [Some(_), None])
}

/// The equalities of a join whose large side is such a bucket.
fn buckets<'a>(sides: &Sides<'a>, path: &Path) -> impl Iterator<Item = (&'a Expr, &'a Expr)> {
    let is_one = move |own: Expr| !is_time(&own, path) && is_bucket(&own, path);
    sides.keys.iter().copied().filter(move |it| path.traced(it.0, 0).is_some_and(is_one))
}

fn is_time(traced: &Expr, path: &Path) -> bool {
    let table = &path.table.entry.table;
    traced.try_as_col().is_some_and(|it| table.column(&it.name) == Some(table.time))
}

fn is_bucket(traced: &Expr, path: &Path) -> bool {
    grid_of(&with_any_width(traced), path.table).is_some()
}

/// The constants that a path's scan has its time after, and before.
fn window_of(path: &Path) -> [Option<Expr>; 2] {
    use Operator::{Gt, GtEq, Lt, LtEq};
    let (schema, mut window) = (path.scan.source.schema(), [None, None]);
    let ty = schema.field(path.table.entry.table.time).data_type();
    for predicate in unnormalize_cols(path.scan.filters.iter().flat_map(split_conjunction).cloned())
    {
        if let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Gt | GtEq | Lt | LtEq), right }) =
            predicate
            && is_time(&left, path)
            && !right.any_column_refs()
            && !right.is_volatile()
            && right.get_type(&DFSchema::empty()).is_ok_and(|it| it == *ty)
        {
            window[usize::from(matches!(op, Lt | LtEq))].get_or_insert(*right);
        }
    }
    window
}

/// An expression with some width and origin for each bucket whose own are placeholders. Whatever those turn out to be, it
/// rises with the time just if this does.
pub(super) fn with_any_width(expr: &Expr) -> Expr {
    let filled = expr.clone().transform_up(|mut part| {
        let is_bucket = matches!(
            called(&part),
            Some(("date_bin" | "time_bucket" | "date_trunc" | "trefoil_epoch_bucket", _))
        );
        let Expr::ScalarFunction(call) = &mut part else { return Ok(Transformed::no(part)) };
        for (at, argument) in call.args.iter_mut().enumerate().filter(|_| is_bucket) {
            let is_unknown = !argument.any_column_refs() && argument.as_literal().is_none();
            *argument =
                match (at, argument.get_type(&DFSchema::empty()).ok().filter(|_| is_unknown)) {
                    (0, Some(DataType::Interval(_))) => {
                        lit(ScalarValue::new_interval_mdn(0, 0, 60_000_000_000))
                    }
                    (0, Some(ty)) if ty.is_string() => lit("minute"),
                    (1, Some(DataType::Int64)) => lit(60i64),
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

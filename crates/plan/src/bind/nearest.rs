//! The nearest row on one side of a value: `ASOF JOIN`, and subqueries with `ORDER BY ... LIMIT 1`.
//!
//! A row is the nearest if it lies on that side, and the row before it, in order of nearness, does not.
//! So a window gives each row that neighbour, and an ordinary join between two bounds does the rest.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::functions_window::lead_lag::lag_udwf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    BinaryExpr, Expr, Limit, LogicalPlan, Operator, SortExpr, Window, WindowFrame, binary_expr,
};
use trefoil_model::ErrorKind;

use super::decorrelate::outer_columns;
use super::{Binder, contains, error, filter, has_column, is_volatile, project, refusal, replace};

/// A condition between some rows and others, taken apart. Each comparison has the rows' side first.
#[derive(Default)]
struct Ties {
    /// The parts that read only the rows.
    own: Vec<Expr>,
    /// All the other parts.
    shared: Vec<Expr>,
    /// What of the rows' is equated.
    keys: Vec<Expr>,
    inequalities: Vec<BinaryExpr>,
}

impl Ties {
    /// There are none if a part reads both sides in another way than by comparing them.
    fn of(
        condition: &Expr,
        reads_rows: impl Fn(&Expr) -> bool,
        reads_others: impl Fn(&Expr) -> bool,
    ) -> Option<Self> {
        use Operator::{Eq, Gt, GtEq, IsNotDistinctFrom, Lt, LtEq};
        (!condition.is_volatile()).then_some(())?;
        let mut ties = Self::default();
        for part in split_conjunction(condition) {
            if !reads_others(part) {
                ties.own.push(part.clone());
                continue;
            }
            ties.shared.push(part.clone());
            if !reads_rows(part) {
                continue;
            }
            let Expr::BinaryExpr(BinaryExpr { left, op, right }) = part else { return None };
            let (own, op, other) = [(left, *op, right), (right, op.swap()?, left)]
                .into_iter()
                .find(|(own, _, other)| !reads_others(own) && !reads_rows(other))?;
            match op {
                Eq | IsNotDistinctFrom => ties.keys.push((**own).clone()),
                Lt | LtEq | Gt | GtEq => {
                    ties.inequalities.push(BinaryExpr::new(own.clone(), op, other.clone()));
                }
                _ => return None,
            }
        }
        Some(ties)
    }

    /// What the nearest rows come first by, if there is just one inequality.
    fn nearness(&self) -> Option<SortExpr> {
        let [BinaryExpr { left, op, .. }] = &self.inequalities[..] else { return None };
        Some((**left).clone().sort(matches!(op, Operator::Gt | Operator::GtEq), false))
    }
}

impl Binder<'_> {
    /// The right side of an `ASOF JOIN`, and the conditions on which an ordinary join gives its rows.
    pub(super) fn as_of(
        &mut self,
        left: &LogicalPlan,
        right: LogicalPlan,
        on: &Expr,
    ) -> Result<(LogicalPlan, Vec<Expr>)> {
        let reads = |expr: &Expr, side| expr.column_refs().iter().any(|it| has_column(side, it));
        let is_given = |column| has_column(left, column) || has_column(&right, column);
        if !on.column_refs().into_iter().all(is_given) {
            let what = "a subquery in the ON of an ASOF JOIN";
            return Err(refusal(what, "Move it into one of the sides."));
        }
        let ties = Ties::of(on, |it| reads(it, &right), |it| reads(it, left));
        let Some((order, ties)) = ties.and_then(|ties| Some((ties.nearness()?, ties))) else {
            let message = "an ASOF JOIN compares its two sides by one inequality, such as \
                           a.time >= b.time, and otherwise only by equalities";
            return Err(error(ErrorKind::Syntax, message));
        };
        self.nearest(right, ties, vec![order])
    }

    /// The same rows without a `LIMIT`, if it picks the nearest row to one of a query around it.
    pub(super) fn without_limit(&mut self, limit: &Limit) -> Result<Option<LogicalPlan>> {
        let (LogicalPlan::Sort(sort), None, Some(count)) =
            (&*limit.input, &limit.skip, &limit.fetch)
        else {
            return Ok(None);
        };
        let LogicalPlan::Projection(list) = &*sort.input else { return Ok(None) };
        let LogicalPlan::Filter(test) = &*list.input else { return Ok(None) };
        let in_terms_of_rows = |key: &SortExpr| {
            let listed = |part: &Expr| {
                let at = list.schema.maybe_index_of_column(part.try_as_col()?)?;
                Some(list.expr[at].clone().unalias())
            };
            replace(key.expr.clone(), listed).map(|expr| key.with_expr(expr))
        };
        let order = sort.expr.iter().map(in_terms_of_rows).collect::<Result<Vec<_>>>()?;
        let is_outer = |it: &Expr| contains(it, |it| matches!(it, Expr::OuterReferenceColumn(..)));
        let Some(ties) = Ties::of(&test.predicate, Expr::any_column_refs, is_outer) else {
            return Ok(None);
        };
        let is_nearest = |key: SortExpr| (&key.expr, key.asc) == (&order[0].expr, order[0].asc);
        // Other keys would be computed for rows that no outer row needs, and might fail there.
        let qualifies = ties.nearness().is_some_and(is_nearest)
            && order.iter().all(|key| key.expr.try_as_col().is_some())
            && self.value_of(count)? == Some(1i64.into())
            && outer_columns(&test.input)?.is_empty()
            && !is_volatile(&limit.input)?;
        if !qualifies {
            return Ok(None);
        }
        let (rows, conditions) = self.nearest((*test.input).clone(), ties, order)?;
        project(filter(rows, conditions)?, list.expr.clone()).map(Some)
    }

    /// The rows with their neighbours, and the conditions that only the nearest meet.
    fn nearest(
        &mut self,
        rows: LogicalPlan,
        Ties { own, mut shared, keys, mut inequalities }: Ties,
        order: Vec<SortExpr>,
    ) -> Result<(LogicalPlan, Vec<Expr>)> {
        let BinaryExpr { left: value, op, right: other } = inequalities.swap_remove(0);
        let mut call = WindowFunction::new(lag_udwf(), vec![*value]);
        call.params.partition_by = keys;
        call.params.order_by = order;
        call.params.window_frame = WindowFrame::new(Some(true));
        let (nearer, call) = self.define("nearer", call.into())?;
        let rows = Window::try_new(vec![call], Arc::new(filter(rows, own)?))?;
        let (nearer, fails) = (Expr::from(nearer), op.negate().expect("it is an inequality"));
        shared.push(nearer.clone().is_null().or(binary_expr(nearer, fails, *other)));
        Ok((LogicalPlan::Window(rows), shared))
    }
}

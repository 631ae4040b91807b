//! Sees through the projections and aliases between an aggregate and its scan.

use std::cell::Cell;

use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan};

/// Each subquery that uses a column twice doubles an expression. Those that qualify are small.
const MAX_STEPS: usize = 64;

/// The scan of which `plan` has one row for each row.
pub(super) fn scan_under(plan: &LogicalPlan) -> Option<&TableScan> {
    match plan {
        LogicalPlan::TableScan(scan) if scan.fetch.is_none() => Some(scan),
        LogicalPlan::Projection(projection) => scan_under(&projection.input),
        LogicalPlan::SubqueryAlias(alias) => scan_under(&alias.input),
        _ => None,
    }
}

/// Expressions over the columns of `plan`, in terms of those of the scan under it.
pub(super) fn all(exprs: &[Expr], plan: &LogicalPlan) -> Option<Vec<Expr>> {
    let one = |expr: &Expr| inline(expr.clone(), plan, &Cell::new(MAX_STEPS));
    exprs.iter().map(|expr| one(expr).filter(|expr| !expr.is_volatile())).collect()
}

fn inline(expr: Expr, plan: &LogicalPlan, steps_left: &Cell<usize>) -> Option<Expr> {
    let source = |column: &Column| {
        steps_left.set(steps_left.get().checked_sub(1)?);
        let at = plan.schema().maybe_index_of_column(column)?;
        match plan {
            LogicalPlan::Projection(projection) => {
                inline(projection.expr[at].clone(), &projection.input, steps_left)
            }
            LogicalPlan::SubqueryAlias(alias) => inline(
                Column::from(alias.input.schema().qualified_field(at)).into(),
                &alias.input,
                steps_left,
            ),
            _ => Some(Column::from_name(&column.name).into()),
        }
    };
    let mut is_whole = true;
    let inlined = expr.transform_up(|expr| {
        Ok(Transformed::yes(match expr {
            Expr::Alias(alias) => *alias.expr,
            Expr::Column(column) => source(&column).unwrap_or_else(|| {
                is_whole = false;
                column.into()
            }),
            other => other,
        }))
    });
    inlined.ok().filter(|_| is_whole).map(|inlined| inlined.data)
}

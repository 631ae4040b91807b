//! Sees through the projections and aliases between an aggregate and its scan.

use std::cell::Cell;

use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan};

/// Each subquery that uses a column twice doubles an expression. Those that qualify are small.
const MAX_STEPS: usize = 64;

/// The first node from `plan` down that is not a projection or an alias.
pub fn source(plan: &LogicalPlan) -> &LogicalPlan {
    match plan {
        LogicalPlan::Projection(projection) => source(&projection.input),
        LogicalPlan::SubqueryAlias(alias) => source(&alias.input),
        other => other,
    }
}

/// The scan of which `plan` has one row for each row.
pub(crate) fn scan_under(plan: &LogicalPlan) -> Option<&TableScan> {
    match source(plan) {
        LogicalPlan::TableScan(scan) if scan.fetch.is_none() => Some(scan),
        _ => None,
    }
}

/// Expressions over the columns of `plan`, in terms of those of its [`source`].
pub fn all(exprs: &[Expr], plan: &LogicalPlan) -> Option<Vec<Expr>> {
    let one = |expr: &Expr| inline(expr.clone(), plan, &Cell::new(MAX_STEPS));
    exprs.iter().map(|expr| one(expr).filter(|expr| !expr.is_volatile())).collect()
}

fn inline(expr: Expr, plan: &LogicalPlan, steps_left: &Cell<usize>) -> Option<Expr> {
    let definition = |column: &Column| {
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
    let bare = expr.transform_up(|expr| match expr {
        Expr::Alias(alias) => Ok(Transformed::yes(*alias.expr)),
        other => Ok(Transformed::no(other)),
    });
    with_columns(bare.ok()?.data, definition)
}

/// An expression with each of its columns replaced.
pub(crate) fn with_columns(
    expr: Expr,
    definition: impl Fn(&Column) -> Option<Expr>,
) -> Option<Expr> {
    let mut is_whole = true;
    let replaced = expr.transform_up(|expr| {
        let Expr::Column(column) = &expr else { return Ok(Transformed::no(expr)) };
        let replacement = definition(column);
        is_whole &= replacement.is_some();
        Ok(Transformed::yes(replacement.unwrap_or(expr)))
    });
    replaced.ok().filter(|_| is_whole).map(|replaced| replaced.data)
}

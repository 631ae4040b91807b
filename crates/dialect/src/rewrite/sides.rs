//! Puts the constant of a comparison on the right.
//!
//! When DataFusion merges the conditions on one column, it takes `'a' = x` and `x = 'a'` for two
//! different values, and so for a contradiction, and `3 < x` for no stricter than `x >= 3`. It also
//! takes a null for the least of values, and so drops `x > NULL` in favour of `x > 10`.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Operator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, lit};

use super::rule::{Inner, Rewritten};

/// The rule that merges conditions, given only such as it gets right. It makes constants itself, as it
/// moves a condition below the projection that defines a column, so they are seen to at each step.
pub(super) fn push_down_comparisons(plan: LogicalPlan, push_down: Inner) -> Rewritten {
    mend_filters(plan)?.transform_data(push_down)
}

/// The rule takes a filter and all those right below it in one step.
fn mend_filters(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Filter(mut filter) = plan else { return Ok(Transformed::no(plan)) };
    let predicate = mend_conditions(filter.predicate)?;
    let mut is_changed = predicate.transformed;
    filter.predicate = predicate.data;
    if matches!(*filter.input, LogicalPlan::Filter(_)) {
        let input = mend_filters(Arc::unwrap_or_clone(filter.input))?;
        is_changed |= input.transformed;
        filter.input = Arc::new(input.data);
    }
    Ok(Transformed::new_transformed(LogicalPlan::Filter(filter), is_changed))
}

fn mend_conditions(expr: Expr) -> Result<Transformed<Expr>> {
    let is_null = |side: &Expr| side.as_literal().is_some_and(ScalarValue::is_null);
    match &expr {
        Expr::Alias(_) | Expr::BinaryExpr(BinaryExpr { op: And, .. }) => {
            expr.map_children(mend_conditions)
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Eq | Lt | LtEq | Gt | GtEq, right })
            if is_null(left) || is_null(right) =>
        {
            Ok(Transformed::yes(lit(ScalarValue::Boolean(None))))
        }
        _ => Ok(constant_last(expr)),
    }
}

pub fn constant_last(mut expr: Expr) -> Transformed<Expr> {
    if let Expr::BinaryExpr(BinaryExpr {
        left,
        op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq),
        right,
    }) = &mut expr
        && !reads_a_row(left)
        && reads_a_row(right)
        && let Some(swapped) = op.swap()
    {
        std::mem::swap(left, right);
        *op = swapped;
        return Transformed::yes(expr);
    }
    Transformed::no(expr)
}

fn reads_a_row(expr: &Expr) -> bool {
    let reads = |expr: &Expr| {
        Ok(matches!(
            expr,
            Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::ScalarSubquery(_)
        ))
    };
    !matches!(expr.exists(reads), Ok(false))
}

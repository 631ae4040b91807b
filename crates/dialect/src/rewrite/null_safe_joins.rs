//! Makes `a IS NOT DISTINCT FROM b`, in a join, an ordinary equality of bytes that are never null.
//!
//! DataFusion would make it a key of the join, and note for the whole join that nulls match. Later it
//! adds the keys of other conditions to that join, whose nulls then match too.

use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::utils::{merge_schema, split_conjunction_owned};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, lit};

use super::rule::Rewritten;
use crate::scalar::nested::BYTES;

/// It must run just before the rule that finds a join's keys.
pub fn null_safe_joins(plan: LogicalPlan) -> Rewritten {
    let LogicalPlan::Join(mut join) = plan else { return Ok(Transformed::no(plan)) };
    let mut conditions = join.filter.take().map(split_conjunction_owned).unwrap_or_default();
    let mut is_changed = false;
    for condition in &mut conditions {
        if let Expr::BinaryExpr(BinaryExpr { left, op: Operator::IsNotDistinctFrom, right }) =
            condition
            && left.any_column_refs()
            && right.any_column_refs()
        {
            let schema = merge_schema(&[&*join.left, &*join.right]);
            let right = std::mem::take(right).cast_to(&left.get_type(&schema)?, &schema)?;
            let [left, right] =
                [*std::mem::take(left), right].map(|it| BYTES.call(vec![lit(true), it]));
            (*condition, is_changed) = (left.eq(right), true);
        }
    }
    join.filter = conditions.into_iter().reduce(Expr::and);
    Ok(Transformed::new_transformed(LogicalPlan::Join(join), is_changed))
}

//! Scalar subqueries that do not depend on the row, which are run first and become constants.
//!
//! As a constant, `time > (SELECT max(time) ...)` prunes like any literal, and travels to replicas
//! and stages with no machinery of its own. Planned as a join it would do neither, and a subquery
//! with too many rows would multiply the answer instead of being an error.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use trefoil_dialect::RAISE;
use trefoil_model::{Error, ErrorKind};

/// One such subquery that has no other inside it, if the plan has any.
pub fn innermost(plan: &LogicalPlan) -> Result<Option<Arc<LogicalPlan>>> {
    // A subquery is met before its insides are, so the last one met has none.
    let mut last = None;
    plan.apply_with_subqueries(|node| {
        node.apply_expressions(|root| {
            root.apply(|expr| {
                if let Expr::ScalarSubquery(scalar) = expr
                    && scalar.outer_ref_columns.is_empty()
                    && scalar.subquery.schema().fields().len() == 1
                {
                    last = Some(scalar.subquery.clone());
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    Ok(last)
}

/// Whether an error comes of the rows that a subquery read. A query that needs no value from that
/// subquery does not fail with it.
pub fn is_of_values(error: &Error) -> bool {
    // That is SQL's class of data exceptions.
    error.kind == ErrorKind::Cardinality || error.kind.sqlstate().starts_with("22")
}

/// What stands for a subquery that has failed, if a `CASE` may keep the plan from needing it.
pub fn deferred(plan: &LogicalPlan, subquery: &LogicalPlan, error: &Error) -> Option<Expr> {
    let is_subquery = |expr: &Expr| Ok(matches!(expr, Expr::ScalarSubquery(_)));
    let protects = |expr: &Expr| Ok(matches!(expr, Expr::Case(_)) && expr.exists(is_subquery)?);
    let walk = plan.apply_with_subqueries(|node| {
        node.apply_expressions(|expr| match expr.exists(protects)? {
            true => Ok(TreeNodeRecursion::Stop),
            false => Ok(TreeNodeRecursion::Continue),
        })
    });
    (is_of_values(error) && walk.ok()? == TreeNodeRecursion::Stop).then_some(())?;
    let null = ScalarValue::try_new_null(subquery.schema().field(0).data_type()).ok()?;
    Some(RAISE.call(vec![lit(null), lit(serde_json::to_string(error).ok()?)]))
}

/// Replaces each use of the subquery by its value.
pub fn substitute(plan: LogicalPlan, subquery: &LogicalPlan, value: &Expr) -> Result<LogicalPlan> {
    let replace = |expr| match expr {
        Expr::ScalarSubquery(scalar) if *scalar.subquery == *subquery => {
            Ok(Transformed::yes(value.clone()))
        }
        other => Ok(Transformed::no(other)),
    };
    // From the top, so that the subquery is compared before anything in it is rebuilt.
    let plan = plan.transform_down_with_subqueries(|node| {
        let names = NamePreserver::new(&node);
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(expr.transform_down(replace)?.update_data(|expr| name.restore(expr)))
        })
    })?;
    Ok(plan.data)
}

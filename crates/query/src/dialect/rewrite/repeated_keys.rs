//! Takes a sort key out of an aggregate's `ORDER BY` if it is there already.
//!
//! Simplifying can make two keys the same, as in `first_value(x ORDER BY coalesce(x, x))` once `x`
//! has been added to break ties. DataFusion's `first_value` and `last_value` panic on that.

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Expr, LogicalPlan, SortExpr};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use super::{bare, keeping_name};

#[derive(Debug)]
pub struct DropRepeatedKeys;

impl OptimizerRule for DropRepeatedKeys {
    fn name(&self) -> &str {
        "drop_repeated_keys"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        _: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let LogicalPlan::Aggregate(mut aggregate) = plan else { return Ok(Transformed::no(plan)) };
        let mut changed = false;
        for expr in &mut aggregate.aggr_expr {
            let Expr::AggregateFunction(call) = bare(expr) else { continue };
            let mut keys: Vec<SortExpr> = Vec::new();
            for key in &call.params.order_by {
                if keys.iter().all(|kept| bare(&kept.expr) != bare(&key.expr)) {
                    keys.push(key.clone());
                }
            }
            if keys.len() < call.params.order_by.len() {
                let mut call = call.clone();
                call.params.order_by = keys;
                *expr = keeping_name(std::mem::take(expr), |_| Ok(Expr::AggregateFunction(call)))?;
                changed = true;
            }
        }
        Ok(Transformed::new_transformed(LogicalPlan::Aggregate(aggregate), changed))
    }
}

//! Keeps a projection from being moved below a filter that also chooses columns.
//!
//! DataFusion makes that move if the projection seems to keep the columns of the filter's condition.
//! But it compares positions in the filter's input with positions in its output. Where they happen to
//! agree, the projection ends up reading other columns than it should.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::{FilterExec, FilterExecBuilder};
use datafusion::physical_plan::projection::ProjectionExec;

type Plan = Arc<dyn ExecutionPlan>;

/// Splits such a filter into a plain one and a projection. It must run just before each rule that
/// moves projections, which joins the two again.
#[derive(Debug)]
pub struct SplitFilterColumns;

impl PhysicalOptimizerRule for SplitFilterColumns {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        Ok(plan.transform_up(split)?.data)
    }

    fn name(&self) -> &str {
        "split_filter_columns"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn split(plan: Plan) -> Result<Transformed<Plan>> {
    let Some(filter) = plan.downcast_ref::<FilterExec>() else { return Ok(Transformed::no(plan)) };
    let Some(kept) = filter.projection() else { return Ok(Transformed::no(plan)) };
    let output = plan.schema();
    let seems_kept = |column: &Column| {
        output.fields().get(column.index()).is_some_and(|field| field.name() == column.name())
    };
    if !collect_columns(filter.predicate()).iter().all(seems_kept) {
        return Ok(Transformed::no(plan));
    }
    let columns = kept.iter().zip(output.fields()).map(|(&at, field)| {
        (Arc::new(Column::new(field.name(), at)) as Arc<dyn PhysicalExpr>, field.name().clone())
    });
    let plain = FilterExecBuilder::from(filter).apply_projection(None)?.build()?;
    Ok(Transformed::yes(Arc::new(ProjectionExec::try_new(columns, Arc::new(plain))?)))
}

//! Operators that stand in for DataFusion's where the keys are times, numbers and tags.
//!
//! DataFusion compares and hashes a text afresh at each row, and works out a window one row at a
//! time. But a tag has few values, and a time is an integer. So these turn each key into a column
//! of [`words`], tags by way of their [`names`], and then [`sort`], [`join`], [`group`] and find
//! [`window`]s on those alone. Between them, and from the replicas, tags stay [`coded`].
//!
//! A stand-in is put into a finished plan. It gives the rows that its original would, and has all
//! of its properties. None of them spills: what is too large for memory goes to the original after
//! all. Stages are shipped as DataFusion's own operators, and use none.

pub mod coded;
mod filter;
mod frames;
mod gather;
mod group;
mod join;
pub(crate) mod names;
mod sort;
#[cfg(test)]
mod tests;
mod window;
mod words;

use std::fmt;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::{
    ChildrenPropertiesMode, DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties,
    ReplaceChildrenOptions,
};

pub(crate) use filter::with_bounded_filters;
pub use window::with_results;

type Plan = Arc<dyn ExecutionPlan>;
type Batches = SendableRecordBatchStream;

/// The same plan, with a stand-in for each operator that has one.
pub fn with_stand_ins(plan: Plan) -> Result<Plan> {
    let replace = |plan: Plan| {
        let stand_in = if sort::suits(&plan) {
            StandIn::plan(plan, sort::run)
        } else if window::suits(&plan) {
            StandIn::plan(plan, window::run)
        } else if join::suits(&plan) {
            StandIn::plan(plan, join::run)
        } else if group::suits(&plan) {
            group::stand_in(plan)?
        } else {
            return Ok(Transformed::no(plan));
        };
        Ok(Transformed::yes(stand_in))
    };
    Ok(plan.transform_up(replace)?.data)
}

/// Runs one lane of an original in its place, in batches that may be [`coded`].
type Run = dyn Fn(&Plan, usize, Arc<TaskContext>) -> Result<Batches> + Send + Sync;

struct StandIn {
    original: Plan,
    run: Arc<Run>,
}

impl StandIn {
    fn plan(
        original: Plan,
        run: impl Fn(&Plan, usize, Arc<TaskContext>) -> Result<Batches> + Send + Sync + 'static,
    ) -> Plan {
        Arc::new(Self { original, run: Arc::new(run) })
    }
}

fn over(plan: &Plan, children: Vec<Plan>) -> Result<Plan> {
    let options = ReplaceChildrenOptions::new(ChildrenPropertiesMode::Recompute);
    plan.clone().replace_children(children, options)
}

impl fmt::Debug for StandIn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.fmt_as(DisplayFormatType::Default, f)
    }
}

impl DisplayAs for StandIn {
    fn fmt_as(&self, format: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.original.fmt_as(format, f)?;
        f.write_str(", on words")
    }
}

impl ExecutionPlan for StandIn {
    fn name(&self) -> &str {
        self.original.name()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.original.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        self.original.children()
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.original.apply_expressions(visit)
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(Self { original: over(&self.original, children)?, run: self.run.clone() }))
    }

    fn execute(&self, lane: usize, task: Arc<TaskContext>) -> Result<Batches> {
        (self.run)(&self.original, lane, task).map(coded::all_plain)
    }
}

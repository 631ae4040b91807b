//! The operator that runs one of ours in place of one of DataFusion's.

use std::fmt;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    ChildrenPropertiesMode, DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties,
    ReplaceChildrenOptions,
};
use futures::StreamExt;

use super::coded::{self, Batches};
use super::words;
use crate::barrier;
use crate::leaf::LeafExec;
use crate::serve::ScanExec;

pub(crate) type Plan = Arc<dyn ExecutionPlan>;

/// Runs one lane of an original in its place, in batches that may be [`coded`].
pub(super) type Run = dyn Fn(&Plan, usize, Arc<TaskContext>) -> Result<Batches> + Send + Sync;

pub(crate) struct StandIn {
    original: Plan,
    run: Arc<Run>,
}

impl StandIn {
    pub fn plan(
        original: Plan,
        run: impl Fn(&Plan, usize, Arc<TaskContext>) -> Result<Batches> + Send + Sync + 'static,
    ) -> Plan {
        Arc::new(Self { original, run: Arc::new(run) })
    }

    /// The operator that a plan stands in for, or else is.
    pub fn original(plan: &Plan) -> &Plan {
        plan.downcast_ref::<Self>().map_or(plan, |it| &it.original)
    }
}

pub(crate) fn over(plan: &Plan, children: Vec<Plan>) -> Result<Plan> {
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

/// One lane of an operator, in coded batches if it can give them.
pub(crate) fn execute(plan: &Plan, lane: usize, task: Arc<TaskContext>) -> Result<Batches> {
    if let Some(StandIn { original, run }) = plan.downcast_ref() {
        run(original, lane, task)
    } else if let Some(leaf) = plan.downcast_ref::<LeafExec>() {
        leaf.execute_coded(lane)
    } else if let Some(scan) = plan.downcast_ref::<ScanExec>() {
        scan.read(true)
    } else if barrier::only_forgets(plan) {
        execute(plan.children()[0], lane, task)
    } else if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        let (schema, input) = (plan.schema(), projection.input().schema());
        let outputs = Vec::from_iter(projection.expr().iter().map(|it| it.expr.clone()));
        let batches = execute(projection.input(), lane, task)?.map(move |batch| {
            let batch = batch?;
            let columns = outputs.iter().map(|output| words::evaluate(output, &batch, &input));
            Ok(coded::batch(&schema, columns.collect::<Result<_>>()?, batch.num_rows())?)
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(plan.schema(), batches)))
    } else {
        plan.execute(lane, task)
    }
}

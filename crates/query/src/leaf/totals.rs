//! The leaf for an aggregate that the store works out by itself.
//!
//! Each node sends the totals of its partitions, and the gateway merges them into finished groups.
//! That is done before the plan above starts. So if the store declines, because there would be too
//! many groups, no row has left yet, and the query can still be planned again without its help.

use std::fmt;
use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::internal_datafusion_err;
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result as PlanResult, Statistics};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, StatisticsArgs,
};
use trefoil_model::{Grouping, Measure, Result};

use super::morsels::{relabel, unordered};
use super::route::{Route, Routing};
use crate::failure::from_datafusion;

/// Up to this many groups are finished, and then sorted or joined, on the thread that received them.
pub(crate) const FEW_GROUPS: usize = 20_000;

/// Finished groups, in order of their buckets and tags, and the memory that they take.
#[derive(Debug)]
pub(crate) struct Groups {
    pub batch: RecordBatch,
    _memory: MemoryReservation,
}

impl Groups {
    pub fn new(batch: RecordBatch, memory: MemoryReservation) -> Self {
        Self { batch, _memory: memory }
    }
}

impl Route {
    /// The groups of the scan's rows, under `schema`, unless the store finds them too many.
    pub async fn groups(
        &self,
        grouping: &Arc<Grouping>,
        schema: &SchemaRef,
    ) -> Result<Option<Groups>> {
        let Some(groups) = self.replicas.clone().groups(self, grouping).await? else {
            return Ok(None);
        };
        let batch = relabel(&groups.batch, schema).map_err(from_datafusion)?;
        Ok(Some(Groups { batch, ..groups }))
    }
}

/// Yields the [`Route::groups`], once they have been fetched.
#[derive(Debug)]
pub(crate) struct TotalsExec {
    route: Arc<Route>,
    grouping: Arc<Grouping>,
    properties: Arc<PlanProperties>,
    groups: OnceLock<Groups>,
}

impl TotalsExec {
    pub fn new(route: Arc<Route>, grouping: Arc<Grouping>, schema: SchemaRef) -> Self {
        Self { route, grouping, properties: unordered(schema, 1), groups: OnceLock::new() }
    }

    /// Fetches for each of a plan's leaves of this kind. Returns how many groups they have in all,
    /// unless the store declines one.
    pub async fn fetch_all(plan: &Arc<dyn ExecutionPlan>) -> Result<Option<usize>> {
        let (mut fetches, mut unseen) = (Vec::new(), vec![plan]);
        while let Some(operator) = unseen.pop() {
            fetches.extend(operator.downcast_ref::<Self>().map(Self::fetch));
            unseen.extend(operator.children());
        }
        Ok(futures::future::try_join_all(fetches).await?.into_iter().sum())
    }

    async fn fetch(&self) -> Result<Option<usize>> {
        let groups = self.route.groups(&self.grouping, &self.schema()).await?;
        Ok(groups.map(|groups| self.groups.get_or_init(|| groups).batch.num_rows()))
    }
}

impl DisplayAs for TotalsExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Routing { targets, shortcuts, .. }, grouping) = (&self.route.routing, &self.grouping);
        let (table, partitions) = (&self.route.entry.table, targets.len());
        let mut nodes: Vec<_> = targets.iter().map(|target| target.replicas[0].node.0).collect();
        nodes.sort_unstable();
        nodes.dedup();
        write!(f, "LeafExec: table={}, partitions={partitions}, nodes={nodes:?}", table.name)?;

        let name = |column: usize| &table.columns[column].name;
        let grid = grouping.grid.map(|grid| format!("every {} s", grid.width as f64 / 1e6));
        let tags = grouping.tags.iter().map(|&tag| name(tag).clone());
        let keys: Vec<_> = grid.into_iter().chain(tags).collect();
        let measure = |measure: &Measure| match *measure {
            Measure::Rows => "count(*)".into(),
            Measure::Count(column) => format!("count({})", name(column)),
            Measure::Sum(column) => format!("sum({})", name(column)),
            Measure::Mean(column) => format!("avg({})", name(column)),
            Measure::Min(column) => format!("min({})", name(column)),
            Measure::Max(column) => format!("max({})", name(column)),
            Measure::Last(column) => format!("last({})", name(column)),
            Measure::LastTime(_) => format!("max({})", name(table.time)),
        };
        let measures: Vec<String> = grouping.measures.iter().map(measure).collect();
        let (keys, measures) = (keys.join(", "), measures.join(", "));
        let shortcuts = if *shortcuts { "on" } else { "off" };
        write!(f, "\n  | Totals: by=[{keys}], measures=[{measures}], shortcuts={shortcuts}")
    }
}

impl ExecutionPlan for TotalsExec {
    fn name(&self) -> &str {
        "TotalsExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> PlanResult<TreeNodeRecursion>,
    ) -> PlanResult<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(
        self: Arc<Self>,
        _: Vec<Arc<dyn ExecutionPlan>>,
    ) -> PlanResult<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    /// A guess, which makes this the side of a join to build on.
    fn statistics_from_inputs(
        &self,
        _: &[Arc<Statistics>],
        _: &StatisticsArgs,
    ) -> PlanResult<Arc<Statistics>> {
        let rows = Precision::Inexact(FEW_GROUPS.min(self.route.rows as usize));
        Ok(Arc::new(Statistics::new_unknown(&self.schema()).with_num_rows(rows)))
    }

    fn execute(&self, _: usize, task: Arc<TaskContext>) -> PlanResult<SendableRecordBatchStream> {
        let unfetched = || internal_datafusion_err!("a plan was started before its totals came");
        let all = self.groups.get().ok_or_else(unfetched)?.batch.clone();
        let (rows, size) = (all.num_rows(), task.session_config().batch_size());
        let batches = (0..rows).step_by(size).map(move |at| Ok(all.slice(at, size.min(rows - at))));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), futures::stream::iter(batches))))
    }
}

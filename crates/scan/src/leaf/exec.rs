//! The leaf as one of DataFusion's operators.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, Statistics, internal_datafusion_err, resources_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::stream::{EmptyRecordBatchStream, RecordBatchStreamAdapter};
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, StatisticsArgs,
};
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use trefoil_model::{Filter, NodeId, Stamp, TimeRange};
use trefoil_sql::failure::into_datafusion;

use super::Excerpts;
use crate::messages::{Branches, Fragment, Local, Scan, Work};
use crate::operators::coded;
use crate::route::{Replicas, Route, ScanStats, StatsId, Target};
use crate::serve::{footprint, fragment, relabel, unordered};

const MAX_FRAGMENT_BYTES: usize = 4 << 20;
/// About what it costs two nodes to pass a value from one to the other.
const SHIPPING_NANOS: u64 = 4;
/// Fewer values than this go where they were routed. A panel is warm there.
const LEAST_SHIPPED: u64 = 1 << 20;

/// The rows and columns that a fragment reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Source {
    stamp: Stamp,
    branches: Branches,
    user: trefoil_model::UserId,
    /// Which rows to read.
    pub filter: Filter,
    /// Which of the table's columns to read.
    pub columns: Vec<usize>,
    /// The session's time zone.
    pub zone: Arc<str>,
    excerpts: Option<Arc<Excerpts>>,
}

impl Source {
    /// Those of a route's rows that pass a filter.
    pub fn new(route: &Route, filter: Filter, columns: Vec<usize>, zone: Arc<str>) -> Self {
        Self {
            stamp: route.stamp,
            branches: route.branches.clone(),
            user: route.user,
            filter,
            columns,
            zone,
            excerpts: None,
        }
    }

    /// The same, but only for some excerpts, if that is quicker.
    pub fn with_excerpts(self, excerpts: Option<Arc<Excerpts>>, route: &Route) -> Self {
        Self { excerpts: excerpts.filter(|it| it.repay(route)), ..self }
    }
}

/// Runs a fragment on one replica of each of some partitions, and yields all that they send.
///
/// What DataFusion calls an operator's partitions are *lanes* here, since that word is taken.
#[derive(Clone, Debug)]
pub struct LeafExec {
    table: String,
    source: Arc<Source>,
    fragment: Arc<dyn ExecutionPlan>,
    local: Option<Arc<Local>>,
    lanes: Vec<Vec<Target>>,
    rows: u64,
    /// The position of the table's time, and the times that it may have. A stage's leaf does not know.
    time: Option<(usize, TimeRange)>,
    properties: Arc<PlanProperties>,
    replicas: Arc<dyn Replicas>,
    stats: Arc<ScanStats>,
}

impl LeafExec {
    /// A leaf that only reads these columns, until operators are pushed into it.
    pub fn new(
        source: Source,
        fragment: Arc<dyn ExecutionPlan>,
        route: &Route,
        lanes: usize,
    ) -> Self {
        // All that go to one node share a lane, and so one request.
        let mut targets = vec![Vec::new(); lanes];
        for target in &route.targets {
            targets[target.replicas[0].node.0 as usize % lanes].push(target.clone());
        }
        Self {
            table: route.entry.table.name.clone(),
            source: Arc::new(source),
            properties: unordered(fragment.schema(), lanes),
            fragment,
            local: None,
            lanes: targets,
            rows: route.rows,
            time: Some((route.entry.table.time, route.times)),
            replicas: route.replicas.clone(),
            stats: route.stats.clone(),
        }
    }

    /// A leaf of one lane for a local plan, whose scans have these routes. It goes where the dearest would.
    pub(super) fn local(
        local: Local,
        zone: Arc<str>,
        fragment: Arc<dyn ExecutionPlan>,
        routes: &[&Route],
    ) -> Self {
        let (mut routes, mut seen) = (routes.to_vec(), BTreeSet::new());
        routes.sort_by_key(|route| std::cmp::Reverse(route.price));
        let targets =
            routes.iter().flat_map(|it| &it.targets).filter(|it| seen.insert(it.partition));
        assert!(routes.iter().all(|it| it.branches.is_none()), "no local plan reads a branch");
        let source = Source::new(routes[0], Filter::default(), Vec::new(), zone);
        Self {
            local: Some(Arc::new(local)),
            lanes: vec![targets.cloned().collect()],
            rows: routes.iter().map(|route| route.rows).fold(0, u64::saturating_add),
            time: None,
            ..Self::new(source, fragment, routes[0], 1)
        }
    }

    pub(super) fn is_local(&self) -> bool {
        self.local.is_some()
    }

    pub(super) fn is_of(&self, route: &Route) -> bool {
        Arc::ptr_eq(&self.stats, &route.stats)
    }

    pub(super) fn source(&self) -> &Source {
        &self.source
    }

    /// About how many rows it reads.
    pub(crate) fn rows(&self) -> u64 {
        self.rows
    }

    pub(crate) fn times(&self) -> TimeRange {
        self.time.map(|(_, times)| times).unwrap_or_default()
    }

    /// Whether one of the columns that its fragment reads is the table's time.
    pub(crate) fn reads_time_as(&self, column: usize) -> bool {
        self.time.is_some_and(|(time, _)| self.source.columns[column] == time)
    }

    /// The same leaf, for only the rows of some times.
    pub(crate) fn within(&self, times: TimeRange) -> Self {
        let mut source = Source::clone(&self.source);
        source.filter.time = source.filter.time.intersect(times);
        Self { source: Arc::new(source), ..self.clone() }
    }

    pub(crate) fn fragment(&self) -> &Arc<dyn ExecutionPlan> {
        &self.fragment
    }

    pub(super) fn has_partitions(&self) -> bool {
        self.lanes.iter().any(|lane| !lane.is_empty())
    }

    /// Of all that a fragment can do, only `ROLLUP` and its kin need a row made of none.
    fn needs_empty_input(&self) -> bool {
        let aggregate = self.fragment.downcast_ref::<AggregateExec>();
        aggregate.is_some_and(|aggregate| aggregate.group_expr().has_grouping_set())
    }

    pub(super) fn with_fragment(&self, fragment: Arc<dyn ExecutionPlan>) -> Self {
        let properties = unordered(fragment.schema(), self.lanes.len());
        Self { fragment, properties, ..self.clone() }
    }

    /// What it costs to send the rows of one partition, if they are many and the fragment sends them all.
    fn shipping(&self) -> Option<Duration> {
        let mut below = &self.fragment;
        while let Some(projection) = below.downcast_ref::<ProjectionExec>() {
            below = projection.input();
        }
        let values = self.rows.saturating_mul(self.schema().fields().len() as u64);
        let partitions = self.lanes.iter().map(Vec::len).sum::<usize>().max(1) as u64;
        (below.children().is_empty() && values >= LEAST_SHIPPED)
            .then(|| Duration::from_nanos((values / partitions).saturating_mul(SHIPPING_NANOS)))
    }

    /// One lane, in batches that may be [`coded`].
    pub fn execute_coded(&self, lane: usize) -> Result<SendableRecordBatchStream> {
        let (mut targets, schema) = (self.lanes[lane].clone(), self.schema());
        if targets.is_empty() {
            return Ok(Box::pin(EmptyRecordBatchStream::new(schema)));
        }
        if let Some(shipping) = self.shipping() {
            targets.iter_mut().for_each(|it| it.avoid_shipping(self.replicas.node(), shipping));
        }
        let Source { stamp, branches, user, filter, columns, zone, excerpts } = &*self.source;
        // Names are no part of a footprint, and a query can repeat a long one.
        let operators = fragment::encode(&self.fragment)?;
        if operators.len() > MAX_FRAGMENT_BYTES {
            return resources_err!("the query's names are too long to be sent to the replicas");
        }
        let unbounded = || internal_datafusion_err!("a fragment is not bounded");
        let work = Work::Fragment(Fragment {
            operators,
            columns: columns.clone(),
            zone: zone.clone(),
            needs_empty_input: self.needs_empty_input(),
            footprint: footprint::of(&self.fragment).ok_or_else(unbounded)?,
            local: self.local.clone(),
            excerpts: excerpts.clone(),
        });
        let scan = Scan {
            stamp: *stamp,
            filter: filter.clone(),
            work,
            branches: branches.clone(),
            user: *user,
        };
        let batches = self.replicas.clone().fetch(scan, targets, self.stats.clone());
        let batches = batches.map(move |batch| relabel(&batch.map_err(into_datafusion)?, &schema));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }

    /// Deals the partitions out to `tasks` leaves, each to the task that `task_of` its chosen node.
    pub fn split(&self, tasks: usize, task_of: impl Fn(NodeId) -> usize) -> Vec<Self> {
        let lanes = vec![Vec::new(); self.lanes.len()];
        let mut parts = vec![Self { lanes, ..self.clone() }; tasks];
        for target in self.lanes.iter().flatten() {
            let lanes = &mut parts[task_of(target.replicas[0].node) % tasks].lanes;
            let shortest = lanes.iter_mut().min_by_key(|lane| lane.len());
            shortest.expect("a leaf has a lane").push(target.clone());
        }
        parts
    }
}

impl DisplayAs for LeafExec {
    fn fmt_as(&self, format: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut nodes: Vec<_> = self.lanes.iter().flatten().map(|t| t.replicas[0].node.0).collect();
        let partitions = nodes.len();
        nodes.sort_unstable();
        nodes.dedup();
        write!(f, "LeafExec: table={}, partitions={partitions}, nodes={nodes:?}", self.table)?;
        if self.source.excerpts.is_some() {
            f.write_str(", in excerpts")?;
        }
        let mut operators = vec![(0, &self.fragment)];
        while let Some((indent, next)) = operators.pop() {
            write!(f, "\n  | {:indent$}", "")?;
            next.fmt_as(format, f)?;
            let indent = indent + if next.children().len() > 1 { 2 } else { 0 };
            operators.extend(next.children().into_iter().rev().map(|input| (indent, input)));
        }
        Ok(())
    }
}

impl ExecutionPlan for LeafExec {
    fn name(&self) -> &str {
        "LeafExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(
        self: Arc<Self>,
        _: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn statistics_from_inputs(
        &self,
        _: &[Arc<Statistics>],
        _: &StatisticsArgs,
    ) -> Result<Arc<Statistics>> {
        let rows = Precision::Inexact(self.rows as usize);
        Ok(Arc::new(Statistics::new_unknown(&self.schema()).with_num_rows(rows)))
    }

    fn execute(&self, lane: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        self.execute_coded(lane).map(coded::all_plain)
    }
}

/// Ships a leaf to another node, as part of a stage.
#[derive(Debug)]
pub struct LeafCodec(pub Arc<dyn Replicas>);

#[derive(Serialize, Deserialize)]
struct Shipped {
    table: String,
    source: Arc<Source>,
    fragment: Bytes,
    lanes: Vec<Vec<Target>>,
    rows: u64,
    stats: Option<StatsId>,
}

impl PhysicalExtensionCodec for LeafCodec {
    fn try_encode(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        bytes: &mut Vec<u8>,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        let not_a_leaf = || internal_datafusion_err!("{} cannot be shipped", plan.name());
        let LeafExec { table, source, fragment, lanes, rows, stats, .. } =
            plan.downcast_ref::<LeafExec>().ok_or_else(not_a_leaf)?.clone();
        let (fragment, stats) = (fragment::encode(&fragment)?, stats.original);
        postcard::to_io(&Shipped { table, source, fragment, lanes, rows, stats }, bytes)
            .map(drop)
            .map_err(|error| internal_datafusion_err!("a leaf does not encode: {error}"))
    }

    fn try_decode(
        &self,
        bytes: &[u8],
        _: &[Arc<dyn ExecutionPlan>],
        task: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let Shipped { table, source, fragment, lanes, rows, stats } =
            postcard::from_bytes(bytes)
                .map_err(|error| internal_datafusion_err!("a leaf does not decode: {error}"))?;
        let fragment = fragment::decode(&fragment, task, &[], 1)?;
        Ok(Arc::new(LeafExec {
            table,
            source,
            properties: unordered(fragment.schema(), lanes.len()),
            fragment,
            lanes,
            rows,
            local: None,
            time: None,
            replicas: self.0.clone(),
            stats: ScanStats::copy_of(stats),
        }))
    }
}

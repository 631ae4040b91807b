//! One query, from its logical plan to its last row.
//!
//! Leaves deal with most failures by themselves. Two are beyond them: a replica that is lost in the
//! middle of a long reply, and a lost stage. The whole query is then routed and run again, at the same
//! snapshot, and leaves out the rows that have been [sent](crate::sent), so nobody can tell. One whose
//! many lanes had too little memory each to spill is run again too, with only one, and so is one that ran
//! out of memory and has a plan that [needs less](low_memory).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DataFusionError, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::expr_rewriter::unnormalize_cols;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, lit};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use futures::future::{OptionFuture, try_join_all};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use trefoil_cluster::{Answer, Clearance, Distribute, Snapshot};
use trefoil_dialect::bounded;
use trefoil_dialect::fill::Filler;
use trefoil_model::{Error, ErrorKind, PartitionId, Result, Stamp};
use trefoil_plan::bind::names;
use trefoil_plan::explain::{self, Analysis};
use trefoil_plan::inputs::{self, Input};
use trefoil_plan::joins::{self, Rewrites, Sizes};
use trefoil_plan::logical::Planner;
use trefoil_plan::size::{self, Size};
use trefoil_plan::statement::Wanted;
use trefoil_plan::table::{self, UserTable};
use trefoil_plan::top_n::TopNByTime;
use trefoil_plan::{aggregate_pushdown, low_memory, subqueries, tag_lookup};
use trefoil_router::{Class, Kind};
use trefoil_scan::leaf::{TotalsExec, localize};
use trefoil_scan::memory;
use trefoil_scan::operators::{coded, with_stand_ins};
use trefoil_scan::pools::ScanPools;
use trefoil_scan::route::{FEW_GROUPS, Route};
use trefoil_scan::states::ZoneStates;
use trefoil_sql::failure::{contain, from_arrow, from_datafusion};

use crate::host::Host;
use crate::sent::Sent;
use crate::stages::{self, Staging};

/// How often a query is run without getting any further.
const MAX_ATTEMPTS: usize = 3;
/// Replicas that are lost in mid-reply are counted apart: a rolling restart may take one after another.
const MAX_INTERRUPTIONS: usize = 16;
/// How long an attempt waits for the one before it to stop.
const STOPPING: Duration = Duration::from_secs(5);

type Batches = BoxStream<'static, Result<RecordBatch>>;

#[derive(Clone)]
pub(crate) struct Execution {
    pub host: Arc<dyn Host>,
    pub pools: Arc<ScanPools>,
    pub states: Arc<ZoneStates>,
    pub distribute: Distribute,
    pub snapshot: Option<Snapshot>,
    pub wanted: Wanted,
    pub clearance: Clearance,
    /// Whether the store is offered the aggregates that it can work out. It may decline.
    pub push_aggregates: bool,
    pub rewrites: Rewrites,
    /// Whether it has run out of memory, so that it has only one lane, and a plan for [`low_memory`].
    pub one_lane: bool,
}

/// One routing of a query, and the physical plan for it.
struct Attempt {
    routes: Vec<Arc<Route>>,
    class: Class,
    staging: Option<Staging>,
    plan: Arc<dyn ExecutionPlan>,
    task: Arc<TaskContext>,
    /// If its rows have random values, the columns that [tell them apart](with_key_to_draws).
    key: Option<Vec<usize>>,
    /// Whether the replicas run any of its joins or windows.
    is_local: bool,
}

/// The error of a plan that has turned out too large to run in the node. It then goes to a worker,
/// and a client sees this only if its plan grew between two attempts.
pub(crate) fn needs_worker() -> Error {
    ErrorKind::Unavailable.error("the query has outgrown its plan").with_hint("Run it again.")
}

impl Execution {
    /// The query's rows, or the lines of its `EXPLAIN`.
    pub async fn answer(self, plan: LogicalPlan) -> Result<Answer> {
        let (plan, earlier_routes) = self.without_scalar_subqueries(plan).await?;
        let mut cursor = self.open(plan).await?;
        cursor.earlier_routes.splice(..0, earlier_routes);
        Ok(Self::stream(cursor))
    }

    /// Runs the subqueries that stand for one value, and puts that in their places. Also returns their routes.
    pub async fn without_scalar_subqueries(
        &self,
        mut plan: LogicalPlan,
    ) -> Result<(LogicalPlan, Vec<Arc<Route>>)> {
        let mut earlier_routes = Vec::new();
        while let Some(subquery) = subqueries::innermost(&plan).map_err(from_datafusion)? {
            let value = async {
                let mut cursor = self.clone().open((*subquery).clone()).await?;
                let value = cursor.only_value().await;
                earlier_routes.append(&mut cursor.earlier_routes);
                earlier_routes.append(&mut cursor.attempt.routes);
                value
            };
            let value = match value.await {
                Ok(value) => lit(value),
                Err(error) => subqueries::deferred(&plan, &subquery, &error).ok_or(error)?,
            };
            plan = subqueries::substitute(plan, &subquery, &value).map_err(from_datafusion)?;
        }
        Ok((plan, earlier_routes))
    }

    /// The rows of a plan that is already optimised, and has no subqueries.
    pub async fn answer_optimized(self, plan: LogicalPlan) -> Result<Answer> {
        let mut cursor = self.open_optimized(plan).await?;
        // If the store declines an aggregate, the next plan may be one that needs a worker.
        while cursor.batches.is_none() {
            cursor.start().await?;
        }
        Ok(Self::stream(cursor))
    }

    fn stream(cursor: Cursor) -> Answer {
        let schema = cursor.execution.wanted.schema(&cursor.plan);
        let next = |mut cursor: Cursor| async move {
            let batch = contain(cursor.next()).await?;
            Ok(batch.map(names::unmarked_rows).transpose()?.map(|batch| (batch, cursor)))
        };
        Answer { schema, batches: stream::try_unfold(cursor, next).boxed() }
    }

    /// A stamp since which the rows of some partitions have been what the query's snapshot sees. There
    /// is none if the query is to use no earlier results.
    pub fn unchanged_since(&self, partitions: &[PartitionId]) -> Option<Stamp> {
        let Snapshot { stamp, catalog } = self.snapshot.as_ref()?;
        // A forced recovery or a lapse may lose rows without any write.
        let above_barrier = Stamp(catalog.barrier().0.saturating_add(1));
        Some(self.host.last_write(partitions, *stamp)?.max(above_barrier))
    }

    fn planner(&self) -> Planner<'_> {
        Planner::new(&self.states, &*self.host, self.snapshot.as_ref())
    }

    async fn open(self, plan: LogicalPlan) -> Result<Cursor> {
        let plan = self.planner().optimize(plan).map_err(from_datafusion)?;
        let sizes = self.sizes(std::slice::from_ref(&plan), &Some).await?;
        let (mut allowed, mut earlier_routes) = (self.rewrites, Vec::new());
        let mut plan = loop {
            let mut inputs = Vec::new();
            let rewritten = joins::rewrite(plan.clone(), &sizes, allowed, &mut inputs);
            let rewritten = rewritten.map_err(from_datafusion)?;
            if !rewritten.transformed {
                break rewritten.data;
            }
            let optimized = |plan| self.planner().optimize_analyzed(plan).map_err(from_datafusion);
            for input in &mut inputs {
                input.plan = optimized(std::mem::take(&mut input.plan))?;
            }
            match self.filled(optimized(rewritten.data)?, inputs, &mut earlier_routes).await? {
                Ok(plan) => break plan,
                Err(fewer) => allowed = fewer,
            }
        };
        if self.rewrites > Rewrites::None {
            let mut inputs = Vec::new();
            let rewritten =
                tag_lookup::rewrite(plan.clone(), &mut inputs).map_err(from_datafusion)?;
            if rewritten.transformed {
                plan =
                    self.filled(rewritten.data, inputs, &mut earlier_routes).await?.unwrap_or(plan);
            }
        }
        let mut cursor = self.open_optimized(plan).await?;
        cursor.earlier_routes.splice(..0, earlier_routes);
        Ok(cursor)
    }

    /// How large the scans are of those plans whose joins may be rewritten. `fill` gives a predicate's
    /// placeholders their values, if it can.
    pub async fn sizes(
        &self,
        plans: &[LogicalPlan],
        fill: &(dyn Fn(Expr) -> Option<Expr> + Sync),
    ) -> Result<Sizes> {
        let mut scans = Vec::new();
        for plan in plans.iter().filter(|it| self.rewrites > Rewrites::None && joins::has_any(it)) {
            scans.extend(table::scans_of(plan).into_iter().filter_map(|scan| {
                let table = UserTable::of(&scan)?.clone();
                let predicates = unnormalize_cols(scan.filters).into_iter().filter_map(fill);
                Some((scan.table_name, table.split(predicates.collect()).0, table))
            }));
        }
        let routes = scans.iter().map(|(_, filter, table)| {
            self.host.route(&table.entry, filter, None, table.stamp, false)
        });
        let mut sizes = Sizes::default();
        for ((name, filter, table), route) in scans.iter().zip(try_join_all(routes).await?) {
            sizes.note(name.table(), (&table.entry.table, filter), route.rows);
        }
        Ok(sizes)
    }

    /// Runs a plan's inputs, and fills in what they give. If their rows are not as was assumed, this
    /// says how far its joins can be rewritten instead.
    async fn filled(
        &self,
        plan: LogicalPlan,
        inputs: Vec<Input>,
        routes: &mut Vec<Arc<Route>>,
    ) -> Result<Result<LogicalPlan, Rewrites>> {
        let mut outcomes = Vec::<Vec<ScalarValue>>::new();
        let filled = |plan, outcomes: &[Vec<ScalarValue>]| {
            let value = |placeholder: &_| inputs::value_of(placeholder, outcomes).cloned();
            Filler::new(&value).plan(plan).map_err(from_datafusion)
        };
        for Input { plan, purpose } in inputs {
            let mut cursor = self.clone().open_optimized(filled(plan, &outcomes)?).await?;
            let schema = cursor.plan.schema().inner().clone();
            let batches = stream::try_unfold(&mut cursor, |cursor| async move {
                Ok(cursor.next_rows().await?.map(|batch| (batch, cursor)))
            });
            let rows = inputs::collect(&schema, batches.boxed()).await?;
            routes.append(&mut cursor.earlier_routes);
            routes.append(&mut cursor.attempt.routes);
            let Some(rows) = rows else { return Ok(Err(Rewrites::None)) };
            match purpose.outcome(&rows).map_err(from_datafusion)? {
                Ok(values) => outcomes.push(values),
                Err(fewer) => return Ok(Err(fewer)),
            }
        }
        filled(plan, &outcomes).map(Ok)
    }

    async fn open_optimized(self, plan: LogicalPlan) -> Result<Cursor> {
        let plan = trefoil_dialect::without_barriers(plan).map_err(from_datafusion)?;
        let mut cursor = self.cursor(plan).await?;
        cursor.narrow_to_top_n().await?;
        Ok(cursor)
    }

    async fn cursor(self, plan: LogicalPlan) -> Result<Cursor> {
        let attempt = self.attempt(&plan).await?;
        let mut sent = Sent::new(attempt.task.runtime_env());
        if attempt.routes.is_empty() && attempt.staging.is_none() {
            sent.give_up();
        }
        Ok(Cursor {
            attempt,
            execution: self,
            plan,
            earlier_routes: Vec::new(),
            failures: Failures::default(),
            batches: None,
            sent,
            is_explained: false,
        })
    }

    /// Routes the scans of an optimised plan, and finds the size that this reveals.
    async fn routed(&self, plan: &LogicalPlan) -> Result<(LogicalPlan, Size, Vec<Arc<Route>>)> {
        let mut scans = table::scans(plan).map_err(from_datafusion)?;
        if self.push_aggregates {
            table::find_groupings(plan, &self.states, &mut scans).map_err(from_datafusion)?;
        }
        let is_explained = self.wanted != Wanted::Rows;
        let route = |scan| {
            let table::PlannedScan { table, filter, grouping }: &table::PlannedScan = scan;
            self.host.route(&table.entry, filter, grouping.as_ref(), table.stamp, is_explained)
        };
        let routes = try_join_all(scans.iter().map(route)).await?;
        let plan = table::with_routes(plan.clone(), scans, &routes).map_err(from_datafusion)?;
        let (plan, size) = self.size(plan).map_err(from_datafusion)?;
        Ok((plan, size, routes))
    }

    /// One routing of an optimised plan, and the operators for it.
    async fn attempt(&self, plan: &LogicalPlan) -> Result<Attempt> {
        let keyed = (self.wanted == Wanted::Rows).then(|| with_key_to_draws(plan)).flatten();
        let (keyed, key) = keyed.unzip();
        let plan = keyed.as_ref().unwrap_or(plan);
        let mut routed = self.routed(plan).await?;
        if routed.1 == Size::Staged {
            let plain = trefoil_dialect::without_holders(plan.clone()).map_err(from_datafusion)?;
            if plain.transformed {
                routed = Box::pin(self.routed(&plain.data)).await?;
            }
        }
        let (plan, size, routes) = routed;
        let kind = match size {
            Size::Narrow if table::scans(&plan).map_err(from_datafusion)?.is_empty() => {
                Kind::Totals
            }
            Size::Narrow if self.allows_many_rows(&plan) => Kind::Rows,
            Size::Streamed | Size::Wide | Size::Staged if self.host.is_worker() => Kind::Shuffle,
            _ => return Err(needs_worker()),
        };
        let stamp = self.snapshot.as_ref().map(|snapshot| snapshot.stamp);
        let kind = Some(kind).filter(|_| self.wanted != Wanted::Plan);
        let class = self.host.proceed(stamp, &routes, kind).await?;
        if let Some((plan, is_local)) = self.local_plan(&plan, size, &routes).await {
            let task = self.states.task.clone();
            return Ok(Attempt { routes, class, staging: None, plan, task, key, is_local });
        }
        let mut size = if self.one_lane || size == Size::Streamed { Size::Narrow } else { size };
        let nodes = if size == Size::Staged { self.host.stage_nodes().await? } else { Vec::new() };
        let mut staging = match nodes.len() {
            ..2 => None,
            _ => Some(self.host.staging(nodes, &self.states.zone).await?),
        };
        let frugal = self.one_lane.then(|| low_memory::state(&self.states, &plan));
        let (state, mut task) = match (&staging, size) {
            (Some(staging), _) => (&staging.state, staging.state.task_ctx()),
            (None, _) if let Some(state) = &frugal => (state, state.task_ctx()),
            (None, Size::Narrow) => (&self.states.narrow, self.states.task.clone()),
            (None, _) => (&self.states.wide, self.states.task.clone()),
        };
        let plan = joins::with_distinct_keys(plan).map_err(from_datafusion)?;
        let mut physical = state.query_planner().create_physical_plan(&plan, state).await;
        if staging.is_some() && physical.as_ref().is_ok_and(stages::is_too_deep) {
            let state = &self.states.wide;
            (size, staging, task) = (Size::Wide, None, self.states.task.clone());
            physical = state.query_planner().create_physical_plan(&plan, state).await;
        }
        // DataFusion can lose track of how rows are spread over lanes, and then rejects its own plan.
        let is_rejected =
            |error: &DataFusionError| matches!(error.find_root(), DataFusionError::Plan(_));
        if size != Size::Narrow && physical.as_ref().is_err_and(is_rejected) {
            let state = &self.states.narrow;
            (staging, task) = (None, self.states.task.clone());
            physical = state.query_planner().create_physical_plan(&plan, state).await;
        }
        let plan = if staging.is_some() { physical } else { physical.and_then(with_stand_ins) };
        Ok(Attempt {
            routes,
            class,
            staging,
            plan: plan.map_err(from_datafusion)?,
            task,
            key,
            is_local: false,
        })
    }

    /// A plan of one lane, and whether the replicas finish any of its joins, windows or groups. There is none if
    /// that is out of the question, or leaves the lane too much to do.
    async fn local_plan(
        &self,
        plan: &LogicalPlan,
        size: Size,
        routes: &[Arc<Route>],
    ) -> Option<(Arc<dyn ExecutionPlan>, bool)> {
        (!self.one_lane && self.distribute != Distribute::On && size.may_be_local(plan))
            .then_some(())?;
        let (state, plan) = (&self.states.narrow, joins::with_distinct_keys(plan.clone()).ok()?);
        let physical = state.query_planner().create_physical_plan(&plan, state).await.ok()?;
        let local = localize(&physical, routes, &self.states.task).await;
        let (plan, is_local) = match local.filter(|it| size.allows_one_lane_for(it.rows_sent)) {
            Some(local) => (local.plan, true),
            None => matches!(size, Size::Narrow | Size::Streamed).then_some((physical, false))?,
        };
        Some((with_stand_ins(plan).ok()?, is_local))
    }

    fn allows_many_rows(&self, plan: &LogicalPlan) -> bool {
        self.host.is_worker() || !bounded::needs_few_rows(plan)
    }

    /// Leaves a routed plan's aggregates to the store, unless it is to run in stages even so.
    fn size(&self, plan: LogicalPlan) -> datafusion::common::Result<(LogicalPlan, Size)> {
        let push_aggregates =
            aggregate_pushdown::rewrite(plan.clone(), &self.states, |table, _, grouping| {
                let holds = |route: &Route| aggregate_pushdown::holds_for(grouping, route.times);
                self.push_aggregates && table.route().is_some_and(holds)
            })?;
        Ok(match size::of(&push_aggregates.data, self.distribute) {
            Size::Staged => {
                let size = size::of(&plan, self.distribute);
                (plan, size)
            }
            size => (push_aggregates.data, size),
        })
    }
}

struct Cursor {
    execution: Execution,
    plan: LogicalPlan,
    /// The scans of the subqueries and counts that were run beforehand.
    earlier_routes: Vec<Arc<Route>>,
    attempt: Attempt,
    failures: Failures,
    batches: Option<Batches>,
    sent: Sent,
    is_explained: bool,
}

/// The attempts that have failed since the answer last got further.
#[derive(Default)]
struct Failures {
    interruptions: usize,
    others: usize,
    rows_sent: usize,
}

impl Cursor {
    /// Cuts a large scan short, if only its first or last rows in time are wanted: see [`TopNByTime`].
    async fn narrow_to_top_n(&mut self) -> Result<()> {
        let [route] = &self.attempt.routes[..] else { return Ok(()) };
        let Some(top_n) = TopNByTime::of(&self.plan, route) else { return Ok(()) };
        let (route, mut tried) = (route.clone(), None);
        for goal in top_n.goals(&route) {
            let cut = top_n.find_cut(&route, goal).await;
            if tried.replace(cut) == Some(cut) {
                continue;
            }
            let count = top_n.count(cut).map_err(from_datafusion)?;
            let mut count = self.execution.clone().cursor(count).await?;
            let found = count.only_value().await?;
            self.earlier_routes.append(&mut count.attempt.routes);
            if matches!(found, ScalarValue::Int64(Some(rows)) if rows as u64 >= top_n.rows) {
                self.plan = top_n.narrow(self.plan.clone(), cut).map_err(from_datafusion)?;
                self.attempt = self.execution.attempt(&self.plan).await?;
                break;
            }
        }
        Ok(())
    }

    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        let analysis = match self.execution.wanted {
            Wanted::Rows => return self.next_rows().await,
            _ if self.is_explained => return Ok(None),
            Wanted::Plan => None,
            Wanted::Analysis => {
                let (began, mut rows) = (Instant::now(), 0);
                while let Some(batch) = self.next_rows().await? {
                    rows += batch.num_rows() as u64;
                }
                Some(Analysis { rows, time: began.elapsed() })
            }
        };
        self.is_explained = true;
        let routes = [&self.earlier_routes[..], &self.attempt.routes].concat();
        self.execution.host.refresh(&routes).await?;
        let clearance = &self.execution.clearance;
        explain::explain(&routes, &*self.attempt.plan, analysis, clearance).map(Some)
    }

    /// The value of a scalar subquery.
    async fn only_value(&mut self) -> Result<ScalarValue> {
        let value = match self.next_rows().await? {
            None => ScalarValue::try_new_null(self.plan.schema().field(0).data_type()),
            Some(batch) if batch.num_rows() == 1 && self.next_rows().await?.is_none() => {
                ScalarValue::try_from_array(batch.column(0), 0)
            }
            Some(_) => return Err(inputs::too_many_rows()),
        };
        value.map_err(from_datafusion)
    }

    async fn next_rows(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            let Some(batches) = &mut self.batches else {
                self.start().await?;
                continue;
            };
            let staging = self.attempt.staging.as_ref().filter(|_| self.sent.rows() == 0);
            let batch = tokio::select! {
                biased;
                batch = batches.try_next() => batch,
                Some(silent) = OptionFuture::from(staging.map(Staging::suspicion)) => Err(silent),
            };
            match batch {
                Ok(Some(batch)) if batch.num_rows() == 0 => {}
                Ok(Some(batch)) => match self.sent.pass(batch, self.attempt.key.as_deref())? {
                    batch if batch.num_rows() == 0 => tokio::task::yield_now().await,
                    batch if self.attempt.key.is_some() => {
                        let wanted = Vec::from_iter(0..self.plan.schema().fields().len());
                        return batch.project(&wanted).map(Some).map_err(from_arrow);
                    }
                    batch => return Ok(Some(batch)),
                },
                Ok(None) => return self.sent.check_end().map(|()| None),
                // The client did not ask for an old snapshot, and can simply ask again.
                Err(error)
                    if error.kind == ErrorKind::SnapshotTooOld && self.failures.rows_sent > 0 =>
                {
                    let why =
                        format!("a node was lost, and the query cannot go on elsewhere: {error}");
                    return Err(ErrorKind::Unavailable
                        .error(why)
                        .with_hint("Run the query again."));
                }
                Err(error) => self.start_again(error).await?,
            }
        }
    }

    async fn start(&mut self) -> Result<()> {
        let plan = self.attempt.plan.clone();
        let fetch = async move { TotalsExec::fetch_all(&plan).await };
        match self.execution.pools.run_as(self.attempt.class, fetch).await? {
            Some(groups) if groups > FEW_GROUPS && !self.execution.allows_many_rows(&self.plan) => {
                return Err(needs_worker());
            }
            Some(groups) => self.batches = Some(start(&self.attempt, &self.execution, groups)),
            None => {
                self.execution.push_aggregates = false;
                self.attempt = self.execution.attempt(&self.plan).await?;
            }
        }
        Ok(())
    }

    async fn start_again(&mut self, error: Error) -> Result<()> {
        let (Attempt { routes, staging, .. }, host) = (&self.attempt, &self.execution.host);
        let nodes = staging.as_ref().map(|staging| staging.nodes.clone());
        host.refresh(routes).await?;
        let can_do_with_less = memory::is_for_spilling(&error)
            || error.kind == ErrorKind::OutOfMemory
                && (self.attempt.is_local || low_memory::helps(&self.plan));
        let is_crowded = can_do_with_less && !self.execution.one_lane;
        let has_sent = self.sent.rows() > 0;
        let is_interrupted = routes.iter().any(|route| route.stats.get().interrupted);
        let would_differ = || self.attempt.key.is_none() && draws_lots(&self.plan);
        let curable = match nodes {
            _ if has_sent && would_differ() => false,
            _ if is_crowded => true,
            _ if has_sent && error.kind != ErrorKind::Unavailable => false,
            // Some plans cannot be shipped, which shows as any of several errors.
            Some(_) => !matches!(error.kind, ErrorKind::OutOfMemory | ErrorKind::DivisionByZero),
            None => is_interrupted,
        };
        let has_got_further = self.sent.rows() > self.failures.rows_sent;
        let failures = &mut self.failures;
        match (has_got_further, nodes.is_none() && !is_crowded) {
            (true, _) => {
                *failures = Failures { rows_sent: self.sent.rows(), ..Failures::default() }
            }
            (false, true) => failures.interruptions += 1,
            (false, false) => failures.others += 1,
        }
        if !curable
            || failures.others == MAX_ATTEMPTS
            || failures.interruptions == MAX_INTERRUPTIONS
        {
            return Err(error);
        }
        self.batches = None;
        self.attempt.staging = None;
        // The same nodes would most likely fail in the same way. The gateway needs no others.
        if failures.others + 1 == MAX_ATTEMPTS
            || !has_got_further && nodes == Some(host.stage_nodes().await?)
        {
            self.execution.distribute = Distribute::Off;
        }
        // The last attempt gives its memory back only as it stops.
        let began = Instant::now();
        while let Err(why) = self.sent.rewind().await {
            if why.kind != ErrorKind::OutOfMemory || began.elapsed() > STOPPING {
                tracing::info!(%why, "a query cannot be run again");
                return Err(error);
            }
            tokio::time::sleep(STOPPING / 500).await;
        }
        tracing::info!(%error, "running a query again");
        self.execution.one_lane |= is_crowded;
        self.attempt = self.execution.attempt(&self.plan).await?;
        // The node holds the last attempt's replies, so a worker's own pool does not tell.
        let memory = &self.execution.states.memory;
        while is_crowded && !memory.is_nearly_empty() && began.elapsed() < STOPPING {
            tokio::time::sleep(STOPPING / 500).await;
        }
        Ok(())
    }
}

/// Whether another run would give other rows.
pub(crate) fn draws_lots(plan: &LogicalPlan) -> bool {
    let walk = plan.apply_with_subqueries(|node| {
        let is_volatile = node.expressions().iter().any(Expr::is_volatile);
        Ok(if is_volatile { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    !matches!(walk, Ok(TreeNodeRecursion::Continue))
}

/// If a plan draws only for the values that it ends with, adds the columns that those are made from, and
/// says which columns then have no random value. Rows that agree in these can stand for one another,
/// so another run may draw anew for those that are left.
fn with_key_to_draws(plan: &LogicalPlan) -> Option<(LogicalPlan, Vec<usize>)> {
    let LogicalPlan::Projection(Projection { expr: outputs, input, .. }) = plan else {
        return None;
    };
    if !outputs.iter().any(Expr::is_volatile) || draws_lots(input) {
        return None;
    }
    let drawn = outputs.iter().filter(|output| output.is_volatile());
    let sources = BTreeSet::from_iter(drawn.flat_map(Expr::column_refs)).into_iter().enumerate();
    let sources =
        sources.map(|(at, it)| Expr::Column(it.clone()).alias(format!("drawn from {at}")));
    let outputs = Vec::from_iter(outputs.iter().cloned().chain(sources));
    let key = (0..outputs.len()).filter(|&at| !outputs[at].is_volatile()).collect();
    Some((LogicalPlan::Projection(Projection::try_new(outputs, input.clone()).ok()?), key))
}

/// Whether an operator groups rows. It finishes its groups without a pause, in which its thread notices no time-out.
/// The estimate of the rows is no bound, since a replica that quotes may be behind.
fn groups_rows(attempt: &Attempt) -> bool {
    let has_keys = |it: &AggregateExec| !it.group_expr().is_empty();
    attempt.plan.exists(|node| Ok(node.downcast_ref().is_some_and(has_keys))).unwrap_or(true)
}

fn start(attempt: &Attempt, execution: &Execution, groups: usize) -> Batches {
    let (plan, task) = (attempt.plan.clone(), attempt.task.clone());
    let batches = stream::once(async move { coded::execute_all(&plan, task) }).try_flatten();
    let mut batches = batches.map_err(from_datafusion).boxed();
    if attempt.class == Class::Panel
        && groups <= FEW_GROUPS
        && (groups > 0 || !groups_rows(attempt))
    {
        return batches;
    }
    execution.pools.produce_whole(attempt.class, |output| async move {
        while let Some(batch) = batches.try_next().await?
            && output.send(Ok(batch)).await.is_ok()
        {}
        Ok(())
    })
}

//! Takes a node's queries, and has each run where that is safe.
//!
//! A query that differs from earlier ones only in the literals of its conditions takes its plan from a
//! `template`, and if that is `bounded` it runs here. The node builds the template of a simple query itself.
//! Any other is planned (`plan`) by a `worker` process, which hands it back if it has such a template, and otherwise runs it.
//! Either way it takes one snapshot, and its scans are routed and sent to replicas
//! (`leaf`). What is left above them may run in `stages` across nodes.

use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use bytes::Bytes;
use datafusion::common::ScalarValue;
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::memory_pool::MemoryPool;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tokio::runtime::{Builder, Handle, Runtime};
use trefoil_cluster::{
    Answer, Audit, Cluster, Distribute, EngineOptions, MonitorRequest, Phase, QueriesRequest,
    QueryReport, QueryService, STACK_BYTES, Settings, Snapshot, WorkerUsage, recency,
};
use trefoil_model::{Error, ErrorKind, NodeId, Result};
use trefoil_plan::joins::{Rewrites, Sizes};
use trefoil_plan::logical::Planner;
use trefoil_plan::statement::{self, Wanted};
use trefoil_resources::Share;
use trefoil_router::{QueryFingerprint, SMALL};
use trefoil_scan::memory::QueryMemory;
use trefoil_scan::operators::coded;
use trefoil_scan::pools::{self, ScanPools};
use trefoil_scan::route::{Buckets, Dispatcher};
use trefoil_scan::serve::Scanner;
use trefoil_scan::states::{States, ZoneStates};
use trefoil_sql::failure::{contain, from_arrow};
use trefoil_sql::{Query, Shape};
use trefoil_store::Cache;

use crate::admission::{Admission, Permit};
use crate::execution::Execution;
use crate::monitor::{Monitor, Overview};
use crate::prepared::{Bound, PreparedQuery};
use crate::statement::Statement;
use crate::system::{Queries, System, cancel_query};
use crate::template::{
    Arguments, Basis, Copies, Declaration, Declined, Draft, Key, PlanCache, Rehearsal, Run, Simple,
    Slot, Template,
};
use crate::worker::{self, Job, Order, Pool, Relay, Report, Task};
use crate::{Running, WorkerCommand};

/// A query with more than this in its parameters is not bound to a template in the node.
const MAX_BOUND_BYTES: usize = 256 << 10;

/// The threads that build templates. They hold up no panel, have more stack than a worker, and end when they are idle.
static BUILDERS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    builder.thread_name("template").thread_stack_size(2 * STACK_BYTES).max_blocking_threads(8);
    builder.on_thread_start(|| trefoil_resources::Priority::Bulk.take());
    builder.build().expect("it needs nothing of the system yet")
});

/// A node's query engine.
pub struct Engine {
    cluster: Arc<dyn Cluster>,
    pub(crate) states: Arc<States>,
    admission: Arc<Admission>,
    plans: PlanCache,
    audit: Arc<Audit>,
    monitor: Arc<Monitor>,
    pub(crate) system: System,
    pub(crate) dispatcher: Arc<Dispatcher>,
    pub(crate) relay: Relay,
    workers: Arc<Pool>,
    pools: Arc<ScanPools>,
    /// Where statements keep their temporary files.
    pub spill_dir: Arc<std::path::Path>,
}

impl Engine {
    /// An engine for this node, whose queries run on the current runtime.
    pub fn new(
        cluster: Arc<dyn Cluster>,
        options: EngineOptions,
        worker: WorkerCommand,
    ) -> Result<Arc<Self>> {
        std::fs::create_dir_all(&options.spill_dir)?;
        let memory = Arc::new(QueryMemory::new(options.memory_bytes));
        Share::Queries.count(&memory, |memory| memory.reserved() as u64);
        let disk = DiskManagerMode::Directories(vec![options.spill_dir.clone()]);
        let disk = DiskManagerBuilder::default().with_mode(disk);
        let states =
            Arc::new(States::new(memory.clone(), disk, options.threads, trefoil_plan::configure)?);
        let pools = Arc::new(ScanPools::new(states.threads));
        // Threads inherit their priority, so all sets are started from here.
        let analysts = pools.analysts().clone();
        let cache = Cache::new(
            Share::Tiles.bytes() + Share::Tiles.loan() - Buckets::bytes() - Copies::bytes(),
        );
        let scanner = Scanner::new(cluster.clone(), states.clone(), pools.clone(), cache);
        let dispatcher = Arc::new(Dispatcher::new(cluster.clone(), scanner, &options));
        tokio::spawn(Dispatcher::keep_reviewing_toll(Arc::downgrade(&dispatcher)));
        let workers =
            Pool::new(cluster.node(), &options, worker, memory, dispatcher.clone(), &analysts)?;
        let relay = Relay::new(cluster.clone(), dispatcher.clone(), workers.clone(), analysts);
        let monitor = Arc::new(Monitor::new(cluster.clone(), options.slow_query));
        let queries = Arc::new(Queries::new(cluster.node(), monitor.clone()));
        let audit = Audit::new(cluster.clone());
        let (viewer, clearance) = Default::default();
        let system = System {
            cluster: cluster.clone(),
            dispatcher: dispatcher.clone(),
            queries,
            audit: audit.clone(),
            viewer,
            clearance,
        };
        let (admission, plans) =
            (Arc::new(Admission::new(states.threads, &dispatcher, &workers)), PlanCache::new());
        Ok(Arc::new(Self {
            spill_dir: options.spill_dir.as_path().into(),
            cluster,
            states,
            admission,
            plans,
            audit,
            monitor,
            system,
            dispatcher,
            relay,
            workers,
            pools,
        }))
    }

    /// The cluster that it runs on.
    pub fn cluster(&self) -> &Arc<dyn Cluster> {
        &self.cluster
    }

    /// The record of the queries that it runs.
    pub fn queries(&self) -> &Arc<Queries> {
        &self.system.queries
    }

    /// This node's way to the audit log.
    pub fn audit(&self) -> &Arc<Audit> {
        &self.audit
    }

    /// This node's metrics, in Prometheus's text format. It asks no other node.
    pub async fn metrics(&self) -> Result<String> {
        self.monitor.clone().metrics(self.system.queries.running()).await
    }

    /// The whole cluster, as the console shows it. The replicas of `node` are always listed, and those of `table` by layout.
    pub async fn overview(&self, node: Option<NodeId>, table: Option<String>) -> Result<Overview> {
        self.monitor.clone().overview(node, table).await
    }

    /// Stops a query, whichever node is running it.
    pub async fn cancel_query(&self, id: u64) -> Result<()> {
        cancel_query(&*self.cluster, id).await
    }

    /// Sends a signal to whichever node has its client. Says whether it may be sent, unless no node that answers has.
    pub async fn signal(&self, signal: trefoil_cluster::Signal) -> Option<bool> {
        let all = crate::monitor::rows_of_all(self.cluster.clone(), MonitorRequest::Signal(signal));
        all.await.into_iter().map(|(_, is_allowed): (_, bool)| is_allowed).max()
    }

    /// Fails if one of these queries does not parse.
    pub async fn check_syntax(&self, mut queries: Vec<&Query>, settings: &Settings) -> Result<()> {
        let slot = |query: &Query| self.plans.get(&Key::new(query.shape.as_ref()?, settings, &[])?);
        queries.retain(|query| matches!(slot(query), None | Some(Slot::Unfit)));
        if queries.is_empty() {
            return Ok(());
        }
        let order = Order::Parse(queries.iter().map(|query| query.text.clone()).collect());
        self.workers.start(self.workers.place().await?, order, None).await?.finish().await
    }

    /// Checks a query (or an `EXPLAIN` of one), and finds the types of its parameters and columns.
    /// `declared` holds the parameter types that the client gave.
    pub async fn prepare(
        self: &Arc<Self>,
        query: &Query,
        declared: &[Option<DataType>],
        settings: &Settings,
    ) -> Result<PreparedQuery> {
        contain(async {
            recency::confirm_rights(&*self.cluster, settings.client.as_deref()).await?;
            let shape = query.shape.as_ref().filter(|_| settings.plan_cache);
            let declaration = shape.map(|shape| Declaration::new(shape, settings, declared));
            if let Some(description) =
                declaration.as_ref().and_then(|it| self.plans.description(it))
                && let Some(prepared) = match description.for_ever() {
                    None => description.at(&self.snapshot(settings).await?, &settings.clearance),
                    lasting => lasting,
                }
            {
                return Ok(prepared);
            }
            let permit = self.admit(query, settings)?;
            permit.turn_to_worker()?;
            let prepared = Box::pin(self.describe(query, declared, declaration, settings)).await;
            permit.note_answer();
            prepared
        })
        .await
    }

    async fn describe(
        self: &Arc<Self>,
        query: &Query,
        declared: &[Option<DataType>],
        declaration: Option<Declaration>,
        settings: &Settings,
    ) -> Result<PreparedQuery> {
        let statement = Arc::new(Statement::new(self.clone(), settings.clone(), None));
        let simple = declaration.as_ref().and_then(|_| Simple::parse(&query.text));
        if let Some(simple) = simple
            && let Some((prepared, tables)) =
                self.describe_here(&statement, simple, declared).await?
        {
            let prepared = PreparedQuery { sources: Vec::new(), ..prepared };
            if let Some((declaration, tables)) = declaration.zip(tables) {
                self.plans.describe(declaration, tables, &prepared);
            }
            return Ok(prepared);
        }
        let task = Task::Describe { declared: worker::encode_types(declared)? };
        let order = Order::Query(query.text.clone(), settings.clone().into(), task);
        let place = self.workers.place().await?;
        let mut job = self.workers.start(place, order, Some(statement)).await?;
        let Some(Report::Described { parameters, columns, tables, sources, loose, bucketing }) =
            job.next().await?
        else {
            return Err(out_of_turn());
        };
        job.finish().await?;
        let parameters = worker::decode_schema(&parameters)?;
        let parameters = parameters.fields().iter().map(|it| it.data_type().clone()).collect();
        let sources = if declaration.is_none() { sources } else { Vec::new() };
        let prepared = PreparedQuery {
            parameters,
            schema: worker::decode_schema(&columns)?,
            sources,
            loose,
            bucketing,
        };
        if let Some((declaration, tables)) = declaration.zip(tables) {
            self.plans.describe(declaration, tables, &prepared);
        }
        Ok(prepared)
    }

    /// The types of a simple query. If it cannot be bound, a worker is to say why.
    async fn describe_here(
        &self,
        statement: &Arc<Statement>,
        simple: Simple,
        declared: &[Option<DataType>],
    ) -> Result<Option<(PreparedQuery, Option<Basis>)>> {
        let snapshot = self.snapshot(&statement.settings).await?;
        let (statement, declared) = (statement.clone(), declared.to_vec());
        let states = self.states.in_zone(&statement.settings.time_zone)?;
        let describe = move || {
            let planner = Planner::new(&states, &*statement, Some(&snapshot));
            let admits = |view: &_| simple.may_read(view);
            let planner =
                planner.for_connection(&statement.settings).only_tables().and_views(&admits);
            let query = statement::admit(simple.tree()).ok()?;
            let bound = Bound::new(&planner, query, &declared).ok()?;
            bound.describe(&planner, query, &declared, false).ok()
        };
        Ok(self.plan_on_pool(describe).await)
    }

    /// Does some planning away from the threads that serve sockets. A panic is left for a worker to meet too.
    async fn plan_on_pool<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        self.pools.run_priced(SMALL, async move { Ok(work()) }).await.ok()?
    }

    /// Takes a snapshot and starts a query (or an `EXPLAIN` of one). It need not be prepared first.
    pub async fn run(
        self: &Arc<Self>,
        query: &Query,
        parameters: Vec<ScalarValue>,
        settings: &Settings,
    ) -> Result<Answer> {
        let running = Arc::new(self.system.queries.begin(&query.text, &settings.client));
        self.run_as(running, query, parameters, settings).await
    }

    /// The same, for a query that is listed already.
    pub async fn run_as(
        self: &Arc<Self>,
        running: Arc<Running>,
        query: &Query,
        parameters: Vec<ScalarValue>,
        settings: &Settings,
    ) -> Result<Answer> {
        let Answer { schema, batches } = self.start(running, query, parameters, settings).await?;
        let plain = batches.map(|batch| coded::without_codes(batch?).map_err(from_arrow));
        Ok(Answer { schema, batches: plain.boxed() })
    }

    /// As [`run`](Self::run), but in a long batch a column of text may be [`coded`], whatever the schema says.
    pub async fn run_coded(
        self: &Arc<Self>,
        query: &Query,
        parameters: Vec<ScalarValue>,
        settings: &Settings,
    ) -> Result<Answer> {
        let running = Arc::new(self.system.queries.begin(&query.text, &settings.client));
        let answer = self.start(running.clone(), query, parameters, settings).await?;
        let catalog = self.cluster.catalog();
        let user = settings.client.as_ref().and_then(|it| catalog.users.get(&it.user));
        let answer = match user.and_then(|it| it.most_statement_time()) {
            Some(limit) => crate::time_limit::within(limit, answer),
            None => answer,
        };
        let has_limit = user.is_some_and(|it| !it.limits_on_queries().is_empty());
        Ok(if has_limit { running.part().closed_with(answer) } else { answer })
    }

    async fn start(
        self: &Arc<Self>,
        running: Arc<Running>,
        query: &Query,
        parameters: Vec<ScalarValue>,
        settings: &Settings,
    ) -> Result<Answer> {
        let answer = contain(async {
            recency::confirm_rights(&*self.cluster, settings.client.as_deref()).await?;
            running.check_limits(&self.cluster.catalog().users)?;
            let permit = self.admit(query, settings)?;
            let (mut refused, run) = (Box::pin(permit.refused()), Some((running.clone(), permit)));
            running.enter(Phase::Planning);
            let statement = Arc::new(Statement::new(self.clone(), settings.clone(), run));
            let may_share = settings.plan_cache
                // A continuous aggregate's plan depends on which buckets the transaction has changed.
                && !settings.own_writes.keys().any(|&it| self.cluster.catalog().watches_writes(it))
                && settings.distribute != Distribute::On;
            let shape = query.shape.as_ref().filter(|_| may_share);
            let keyed = shape.and_then(|it| Some((it, Key::new(it, settings, &parameters)?)));
            let mut start = Start {
                statement,
                query,
                parameters,
                keyed,
                push_aggregates: true,
                rehearse: None,
                is_planned: false,
            };
            let starting = async {
                match self.run_here(&mut start).await? {
                    Some(answer) => Ok(answer),
                    // On the heap, so that a run from a template does not carry its state about.
                    None => Box::pin(self.run_in_worker(&mut start)).await,
                }
            };
            let answer = tokio::select! {
                biased;
                answer = starting => answer,
                error = &mut refused => Err(error),
            };
            // An error is an answer too, and not a sign that the client has given up.
            let note = |_: &Error| start.statement.run.iter().for_each(|it| it.1.note_answer());
            let answer = answer.inspect_err(note).map_err(|it| start.statement.discreet(it))?;
            Ok(recorded(answer.until(refused), start.statement))
        });
        running.unless_cancelled(answer).await.inspect_err(|error| running.finish(Some(error)))
    }

    /// Says which rows of its first table a query gives. See [`deletion::of`](trefoil_plan::deletion::of).
    pub async fn plan_deletion(
        self: &Arc<Self>,
        running: Arc<Running>,
        query: &Query,
        parameters: &[ScalarValue],
        settings: &Settings,
    ) -> Result<(trefoil_model::Deletion, trefoil_model::Fit)> {
        contain(async {
            running.check_limits(&self.cluster.catalog().users)?;
            let fingerprint =
                QueryFingerprint::of(&query.text, (settings.shortcuts, &settings.layout));
            let run = Some((running, self.admission.enter(fingerprint, None)?));
            let statement = Arc::new(Statement::new(self.clone(), settings.clone(), run));
            let task = Task::PlanDeletion { parameters: worker::encode_scalars(parameters)? };
            let order = Order::Query(query.text.clone(), settings.clone().into(), task);
            let place = self.workers.place().await?;
            let mut job = self.workers.start(place, order, Some(statement.clone())).await?;
            let report = job.next().await.map_err(|it| statement.discreet(it))?;
            let Some(Report::Deletion(rows, fit)) = report else {
                return Err(out_of_turn());
            };
            job.finish().await.map(|()| (rows, fit))
        })
        .await
    }

    /// Runs a query from its template, if the node has one that will do, or can now build one.
    async fn run_here(self: &Arc<Self>, start: &mut Start<'_>) -> Result<Option<Answer>> {
        let Start { statement, parameters, .. } = start;
        let (settings, is_small) = (&statement.settings, are_small(parameters));
        let Some((shape, key)) = start.keyed.as_ref().filter(|_| is_small) else { return Ok(None) };
        let (slot, rewrites) = (self.plans.get(key), Rewrites::allowed_by(settings));
        start.rehearse = slot.is_none().then_some(rewrites);
        let simple = match slot {
            None if let Some(simple) = Simple::parse(&shape.text) => Some(simple),
            None | Some(Slot::Unfit) => return Ok(None),
            Some(Slot::Constant(rows)) => {
                statement.note_cached();
                let (schema, batches) = (rows.schema(), stream::iter([Ok(rows)]).boxed());
                return Ok(Some(Answer { schema, batches }));
            }
            _ => None,
        };
        if simple.is_some() {
            statement.run.iter().try_for_each(|(_, permit)| permit.turn_to_worker())?;
        }
        let snapshot = statement.wait(Phase::Snapshot, self.snapshot(settings)).await?;
        let mut execution = Execution {
            host: statement.clone(),
            pools: self.pools.clone(),
            states: self.states.in_zone(&settings.time_zone)?,
            distribute: settings.distribute,
            clearance: settings.clearance.clone(),
            snapshot: Some(snapshot.clone()),
            wanted: Wanted::Rows,
            push_aggregates: true,
            rewrites,
            one_lane: false,
        };
        let arguments = Arguments::new(shape, parameters, &snapshot, settings)?;
        let mut run = Run { arguments, execution: &mut execution, caches: Some(&self.plans.runs) };
        let lesson = || (Shape::clone(shape), key.clone(), parameters.clone(), snapshot.clone());
        let template = match (slot, simple) {
            (Some(Slot::Ready(template)), _) => Some(template),
            (Some(Slot::Rehearsed(rehearsal)), _)
                if rehearsal.holds_at(&snapshot, &settings.clearance) =>
            {
                Box::pin(self.learn(statement.clone(), rehearsal, lesson())).await?
            }
            (_, Some(simple)) => {
                let template = Box::pin(self.build(statement, simple, &run, lesson())).await?;
                start.is_planned |= template.is_some();
                template
            }
            _ => {
                start.rehearse = Some(rewrites);
                None
            }
        };
        let Some(template) = template else { return Ok(None) };
        let answer = run.answer(&template).await;
        start.push_aggregates = execution.push_aggregates;
        start.rehearse = match answer {
            Ok(answer) => {
                if !start.is_planned {
                    statement.note_cached();
                }
                return Ok(Some(answer));
            }
            Err(Declined::Failed(error)) => return Err(error),
            Err(Declined::Outdated) => Some(rewrites),
            Err(Declined::Misjudged(fewer)) => Some(fewer),
            Err(Declined::Unsuited) => None,
        };
        Ok(None)
    }

    /// Builds and keeps the template of a simple query. If that fails, a worker is to find out why.
    async fn build(
        &self,
        statement: &Arc<Statement>,
        simple: Simple,
        run: &Run<'_>,
        (shape, key, parameters, snapshot): Lesson,
    ) -> Result<Option<Arc<Template>>> {
        let (context, rewrites) = (
            Arc::new((run.execution.states.clone(), statement.clone(), snapshot)),
            run.execution.rewrites,
        );
        fn planner(of: &(Arc<ZoneStates>, Arc<Statement>, Snapshot)) -> Planner<'_> {
            Planner::new(&of.0, &*of.1, Some(&of.2)).generic(&of.1.settings).only_tables()
        }
        let first = context.clone();
        let draft = move || {
            let admits = |view: &_| simple.may_read(view);
            let planner = planner(&first).and_views(&admits);
            let draft = Draft::of_tree(simple.tree(), &shape, &parameters, &planner)?;
            Some(match draft.has_joins() {
                true => ControlFlow::Continue(draft),
                false => ControlFlow::Break(draft.finish(&Sizes::default(), rewrites, &planner)),
            })
        };
        let template = match self.plan_on_pool(draft).await {
            Some(ControlFlow::Continue(draft)) => {
                let sizes = run.sizes(&draft).await?;
                statement.enter(Phase::Planning);
                self.plan_on_pool(move || draft.finish(&sizes, rewrites, &planner(&context))).await
            }
            finished => finished.and_then(ControlFlow::break_value).flatten(),
        };
        let template = template.map(Arc::new);
        template.iter().for_each(|it| self.plans.insert(key.clone(), Slot::Ready(it.clone())));
        Ok(template)
    }

    async fn run_in_worker(self: &Arc<Self>, start: &mut Start<'_>) -> Result<Answer> {
        let has_template = |(_, key): &(_, Key)| self.plans.get(key).is_some();
        let had_template = start.keyed.as_ref().is_some_and(has_template);
        start.statement.run.iter().try_for_each(|(_, permit)| permit.turn_to_worker())?;
        let mut place = start.statement.wait(Phase::Worker, self.workers.place()).await?;
        // After a restart, many like it may have been waiting while the first were planned.
        if !had_template && start.keyed.as_ref().is_some_and(has_template) {
            drop(place);
            if let Some(answer) = self.run_here(start).await? {
                return Ok(answer);
            }
            place = start.statement.wait(Phase::Worker, self.workers.place()).await?;
        }
        if let Some((running, permit)) = &start.statement.run
            && let Some(price) = permit.likely_analyst(self.workers.waiting())
        {
            drop(place);
            permit.join_analysts(price, running).await?;
            place = start.statement.wait(Phase::Worker, self.workers.place()).await?;
        }
        let Start { statement, query, parameters, keyed, push_aggregates, rehearse, .. } = &*start;
        let hands_back = !start.is_planned && are_small(parameters);
        let task = Task::Run {
            parameters: worker::encode_scalars(parameters)?,
            rehearse: *rehearse,
            hands_back,
            push_aggregates: *push_aggregates,
        };
        let order = Order::Query(query.text.clone(), statement.settings.clone().into(), task);
        let mut job = self.workers.start(place, order, Some(statement.clone())).await?;
        loop {
            match (job.next().await?, keyed) {
                (Some(Report::Rehearsed(rehearsal)), Some((_, key))) => {
                    let slot = rehearsal.map_or(Slot::Unfit, |it| Slot::Rehearsed(it.into()));
                    self.plans.insert(key.clone(), slot);
                }
                (Some(Report::Planned { columns }), _) => {
                    let schema = worker::decode_schema(&columns)?;
                    let (engine, columns) = (self.clone(), schema.clone());
                    let key = keyed.as_ref().map(|(_, key)| key.clone());
                    let keep = move |rows: RecordBatch| {
                        if let Some((key, rows)) = key.zip(rows.with_schema(columns).ok()) {
                            engine.plans.insert(key, Slot::Constant(rows));
                        }
                    };
                    return Ok(Answer { schema, batches: batches_of(job, keep) });
                }
                (None, _) if hands_back => break,
                _ => return Err(out_of_turn()),
            }
        }
        start.is_planned = true;
        match self.run_here(start).await? {
            Some(answer) => Ok(answer),
            None => Box::pin(self.run_in_worker(start)).await,
        }
    }

    /// Builds the template that a worker has built from the same things.
    async fn learn(
        self: &Arc<Self>,
        statement: Arc<Statement>,
        rehearsal: Arc<Rehearsal>,
        (shape, key, parameters, snapshot): Lesson,
    ) -> Result<Option<Arc<Template>>> {
        let engine = self.clone();
        let build = move || {
            let states = engine.states.in_zone(&statement.settings.time_zone).ok()?;
            let planner =
                Planner::new(&states, &*statement, Some(&snapshot)).generic(&statement.settings);
            let template = rehearsal.repeat(&shape, &parameters, &planner).map(Arc::new);
            engine.plans.insert(key, template.clone().map_or(Slot::Unfit, Slot::Ready));
            template
        };
        Ok(BUILDERS.spawn_blocking(build).await.ok().flatten())
    }

    fn admit(&self, query: &Query, settings: &Settings) -> Result<Permit> {
        let fingerprint = QueryFingerprint::of(&query.text, (settings.shortcuts, &settings.layout));
        self.admission.enter(fingerprint, settings.client.as_deref())
    }

    async fn snapshot(&self, settings: &Settings) -> Result<Snapshot> {
        Ok(settings.view(recency::snapshot(&*self.cluster, settings).await?))
    }
}

impl QueryService for Engine {
    fn leaf_service(&self) -> Arc<dyn trefoil_wire::Service> {
        self.dispatcher.clone()
    }

    fn stage_routes(&self) -> tonic::service::Routes {
        tonic::service::Routes::new(self.relay.clone())
    }

    fn analysts_runtime(&self) -> &tokio::runtime::Handle {
        self.pools.analysts()
    }

    fn loss_costs(&self) -> trefoil_catalog::LossCosts {
        self.dispatcher.savings.get()
    }

    fn answer_about_queries(&self, request: &QueriesRequest) -> Vec<QueryReport> {
        self.system.queries.answer(request)
    }

    fn answer_monitor(
        self: Arc<Self>,
        request: MonitorRequest,
    ) -> BoxFuture<'static, Result<Bytes>> {
        match self.system.queries.answer_about_connections(request, &self.cluster.catalog()) {
            Some(reply) => Box::pin(std::future::ready(Ok(reply.into()))),
            None => Box::pin(self.monitor.clone().answer(request)),
        }
    }

    fn cold_nodes(&self) -> Vec<NodeId> {
        self.dispatcher.cold_nodes()
    }

    fn worker_usage(&self) -> WorkerUsage {
        self.workers.usage()
    }

    fn audit(&self) -> &Arc<Audit> {
        &self.audit
    }
}

/// What a template is built from, and kept under.
type Lesson = (Shape, Key, Vec<ScalarValue>, Snapshot);

/// A query that has been admitted, and has yet to start.
struct Start<'a> {
    statement: Arc<Statement>,
    query: &'a Query,
    parameters: Vec<ScalarValue>,
    /// What its template would be kept under, if it can have one.
    keyed: Option<(&'a Shape, Key)>,
    /// Unless the store has declined its aggregates.
    push_aggregates: bool,
    /// If it needs a new template, how far that may rewrite its joins.
    rehearse: Option<Rewrites>,
    /// Whether its template has been built for it, here or by a worker that has handed it back.
    is_planned: bool,
}

fn are_small(parameters: &[ScalarValue]) -> bool {
    parameters.iter().map(ScalarValue::size).sum::<usize>() <= MAX_BOUND_BYTES
}

/// The rows that a worker sends. A task takes them, so that a short answer frees its worker whether
/// or not the client is reading. An answer that turns out to be constant is also given to `keep`.
fn batches_of(
    mut job: Job,
    keep: impl FnOnce(RecordBatch) + Send + 'static,
) -> BoxStream<'static, Result<RecordBatch>> {
    pools::produce_whole(&Handle::current(), |output| async move {
        let mut last = Bytes::new();
        while let Some(report) = job.next().await? {
            match report {
                Report::Batch(batch) => last = batch,
                Report::IsConstant => {
                    keep(worker::decode_batch(&last)?);
                    return job.finish().await;
                }
                _ => return Err(out_of_turn()),
            }
            tokio::select! {
                biased;
                _ = output.send(worker::decode_batch(&last)) => {}
                error = job.evicted() => return Err(error),
            }
        }
        Ok(())
    })
}

/// The same answer, which counts its rows and records its end as it is read.
fn recorded(Answer { schema, batches }: Answer, statement: Arc<Statement>) -> Answer {
    let batches =
        stream::try_unfold((batches, statement), move |(mut batches, statement)| async move {
            statement.enter(Phase::Running);
            let batch = batches.try_next().await.map_err(|it| statement.discreet(it));
            statement.enter(Phase::Sending);
            match &batch {
                Ok(Some(batch)) => statement.note_rows(batch.num_rows()),
                end => statement.finish(end.as_ref().map(drop)),
            }
            Ok(batch?.map(|batch| (batch, (batches, statement))))
        });
    Answer { schema, batches: batches.boxed() }
}

fn out_of_turn() -> Error {
    ErrorKind::Internal.error("a worker has answered out of turn")
}

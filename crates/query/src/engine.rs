//! Plans and runs queries.
//!
//! A query takes one snapshot and is planned against it (`plan`). Its scans are routed and
//! sent to replicas (`leaf`). What is left above them runs here, or in `stages` across nodes. A query
//! that differs from earlier ones only in its `WHERE` clause takes its plan from a `template`.

use std::path::PathBuf;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::LogicalPlan;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use trefoil_model::{Error, ErrorKind, Result};
use trefoil_router::{Class, Form};
use trefoil_store::Cache;

use crate::admission::Admission;
use crate::bulk::Bulk;
use crate::execution::Execution;
use crate::failure::{contain, from_datafusion};
use crate::leaf::{Dispatcher, Scanner};
use crate::plan::logical::{Needs, Planner};
use crate::plan::parameters;
use crate::plan::statement::{self, Admitted, Wanted};
use crate::plan::states::{States, ZoneStates};
use crate::stages::Stages;
use crate::system::{Queries, System};
use crate::template::{Declaration, Key, PlanCache, Shape, Template};
use crate::{Audit, Cluster, Query, Settings, Snapshot, recency};

/// How long the `system` tables wait for a current catalog, before making do with this node's.
const CATALOG_PATIENCE: Duration = Duration::from_millis(500);

/// What a node gives its queries.
#[derive(Clone, Debug)]
pub struct EngineOptions {
    /// The memory that all queries together may use on this node. Half as much again holds
    /// partial aggregates between queries.
    pub memory_bytes: usize,
    /// The threads that one query may keep busy on this node.
    pub threads: usize,
    /// Where queries spill.
    pub spill_dir: PathBuf,
    /// How long routing waits for the other replicas' estimates, once every partition has one.
    pub estimate_grace: Duration,
    /// How long a replica may always keep a panel waiting, before it is hedged or counts as late.
    pub tolerated_wait: Duration,
}

/// A node's query engine.
pub struct Engine {
    cluster: Arc<dyn Cluster>,
    states: Arc<States>,
    admission: Arc<Admission>,
    plans: PlanCache,
    audit: Arc<Audit>,
    pub(crate) system: System,
    pub(crate) dispatcher: Arc<Dispatcher>,
    pub(crate) stages: Stages,
    pub(crate) bulk: Arc<Bulk>,
}

/// A query that has been checked, and can be run any number of times.
#[derive(Clone)]
pub struct PreparedQuery {
    /// The types of `$1`, `$2` and so on.
    pub parameters: Vec<DataType>,
    /// The columns of its answer.
    pub schema: SchemaRef,
}

/// The rows of a running query. Dropping them cancels it, on every node.
pub struct Answer {
    /// The columns.
    pub schema: SchemaRef,
    /// The rows.
    pub batches: BoxStream<'static, Result<RecordBatch>>,
}

impl Answer {
    /// The same rows, unless `stop` comes before their end. Its error is then the last item.
    pub fn until(self, stop: impl Future<Output = Error> + Send + 'static) -> Self {
        let mut running = Some((self.batches, Box::pin(stop)));
        let batches = stream::poll_fn(move |context| {
            let Some((batches, stop)) = &mut running else { return Poll::Ready(None) };
            let Poll::Ready(error) = stop.as_mut().poll(context) else {
                return batches.poll_next_unpin(context);
            };
            running = None;
            Poll::Ready(Some(Err(error)))
        });
        Self { schema: self.schema, batches: batches.boxed() }
    }
}

impl Engine {
    /// An engine for this node.
    pub fn new(cluster: Arc<dyn Cluster>, options: EngineOptions) -> Result<Arc<Self>> {
        let states = Arc::new(States::new(&options)?);
        let bulk = Arc::new(Bulk::new(states.threads)?);
        let cache = Cache::new(options.memory_bytes as u64 / 2);
        let scanner = Scanner::new(cluster.clone(), states.clone(), bulk.clone(), cache);
        let dispatcher = Arc::new(Dispatcher::new(cluster.clone(), scanner, &options));
        let stages = Stages::new(cluster.clone(), states.clone(), dispatcher.clone());
        let queries = Arc::new(Queries::new(cluster.node()));
        let system = System { cluster: cluster.clone(), queries, viewer: None };
        let (admission, plans) =
            (Arc::new(Admission::new(states.threads, &dispatcher)), PlanCache::new());
        let audit = Audit::new(cluster.clone());
        Ok(Arc::new(Self {
            cluster,
            states,
            admission,
            plans,
            audit,
            system,
            dispatcher,
            stages,
            bulk,
        }))
    }

    /// The cluster that it runs on.
    pub fn cluster(&self) -> &Arc<dyn Cluster> {
        &self.cluster
    }

    /// This node's way to the audit log.
    pub fn audit(&self) -> &Arc<Audit> {
        &self.audit
    }

    /// Answers other engines' [`Cluster::call`].
    pub fn leaf_service(&self) -> Arc<dyn trefoil_wire::Service> {
        self.dispatcher.clone()
    }

    /// Serves other engines' [`Cluster::channel`].
    pub fn stage_routes(&self) -> tonic::service::Routes {
        tonic::service::Routes::new(self.stages.worker.clone().into_worker_server())
    }

    /// The threads on which to open and serve the connections of [`Class::Analyst`].
    pub fn analysts_runtime(&self) -> &tokio::runtime::Handle {
        self.bulk.handle(Class::Analyst)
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
            let states = self.states.in_zone(&settings.time_zone)?;
            let shape = query.shape.as_ref().filter(|_| settings.plan_cache);
            let declaration = shape.map(|shape| Declaration::new(shape, &states.zone, declared));
            if let Some(description) =
                declaration.as_ref().and_then(|it| self.plans.description(it))
                && let Some(prepared) = description.at(&self.snapshot(settings).await?)
            {
                return Ok(prepared);
            }

            Box::pin(self.describe(query, declared, declaration, &states, settings)).await
        })
        .await
    }

    async fn describe(
        &self,
        query: &Query,
        declared: &[Option<DataType>],
        declaration: Option<Declaration>,
        states: &ZoneStates,
        settings: &Settings,
    ) -> Result<PreparedQuery> {
        let admitted = statement::admit(query.tree()?)?;
        let (mut plan, snapshot) = self.plan(admitted, declared, states, settings).await?;
        let planner = Planner::new(states, &self.system, snapshot.as_ref());
        let parameters = parameters::infer(&plan, declared).map_err(from_datafusion)?;
        let types: Vec<_> = parameters.iter().cloned().map(Some).collect();
        if types != declared {
            plan = planner.plan(admitted.query, &types).map_err(from_datafusion)?;
        }
        let plan = planner.analyze(plan).map_err(from_datafusion)?;
        let prepared = PreparedQuery { parameters, schema: admitted.wanted.schema(&plan) };
        if let Some(declaration) = declaration {
            self.plans.describe(declaration, &plan, &prepared);
        }
        Ok(prepared)
    }

    /// Takes a snapshot and starts a query (or an `EXPLAIN` of one). It need not be prepared first.
    pub async fn run(
        self: &Arc<Self>,
        query: &Query,
        parameters: Vec<ScalarValue>,
        settings: &Settings,
    ) -> Result<Answer> {
        let states = self.states.in_zone(&settings.time_zone)?;
        let running = Arc::new(self.system.queries.begin(&query.text, &settings.client));
        let answer = contain(async {
            let shape = query.shape.as_ref().filter(|_| settings.plan_cache);
            let keyed = shape.and_then(|it| Some((it, Key::new(it, &states.zone, &parameters)?)));
            let form = Form::of(&query.text, (settings.shortcuts, &settings.layout));
            let pass = Arc::new(self.admission.enter(form).await?);
            let mut execution = Execution {
                engine: self.clone(),
                states,
                settings: settings.clone(),
                snapshot: None,
                wanted: Wanted::Rows,
                running: running.clone(),
                pass,
                native: true,
            };
            if let Some((shape, key)) = &keyed
                && let Some(template) = self.plans.template(key)
                && let snapshot = execution.snapshot.insert(self.snapshot(settings).await?)
                && let Some(bound) = template.bind(shape, &parameters, snapshot)
            {
                running.note_cached();
                return template.answer(bound, execution).await;
            }
            // On the heap, so that a run from a template does not carry its state about.
            Box::pin(self.run_in_full(query, &parameters, keyed, execution)).await
        });
        running.unless_cancelled(answer).await.inspect_err(|error| running.finish(Some(error)))
    }

    async fn run_in_full(
        &self,
        query: &Query,
        parameters: &[ScalarValue],
        keyed: Option<(&Shape, Key)>,
        execution: Execution,
    ) -> Result<Answer> {
        let Execution { states, settings, .. } = &execution;
        let (admitted, types) =
            (statement::admit(query.tree()?)?, parameters::types_of(parameters));
        let (plan, snapshot) = self.plan(admitted, &types, states, settings).await?;
        let plan = parameters::bind(plan, parameters).map_err(from_datafusion)?;
        if let (Some((shape, key)), Some(snapshot)) = (keyed, &snapshot) {
            let planner = Planner::new(states, &self.system, Some(snapshot));
            self.plans.note(key, snapshot, || Template::build(shape, parameters, &planner, states));
        }
        Execution { snapshot, wanted: admitted.wanted, ..execution }.answer(plan).await
    }

    async fn snapshot(&self, settings: &Settings) -> Result<Snapshot> {
        recency::snapshot(&*self.cluster, settings).await
    }

    /// Plans a query, at a snapshot only if it needs one: `SELECT 1` works without a majority.
    ///
    /// Unless it plainly reads a table, which it is shows by trying without.
    async fn plan(
        &self,
        Admitted { query, reads_table, .. }: Admitted<'_>,
        types: &[Option<DataType>],
        states: &ZoneStates,
        settings: &Settings,
    ) -> Result<(LogicalPlan, Option<Snapshot>)> {
        let system = self.system.seen_by(settings);
        let plan_at = |snapshot: Option<&Snapshot>| {
            let planner = Planner::new(states, &system, snapshot);
            (planner.plan(query, types), planner.needs())
        };
        let unstamped = (!reads_table).then(|| plan_at(None));
        let needs = unstamped.as_ref().map_or(Needs::Snapshot, |&(_, needs)| needs);
        let snapshot = match needs {
            Needs::Nothing => None,
            Needs::Catalog => {
                let snapshot = recency::current_snapshot(&*self.cluster, settings);
                tokio::time::timeout(CATALOG_PATIENCE, snapshot).await.ok().and_then(Result::ok)
            }
            Needs::Snapshot => Some(self.snapshot(settings).await?),
        };
        let (plan, _) = match (&snapshot, unstamped) {
            (None, Some(unstamped)) => unstamped,
            _ => plan_at(snapshot.as_ref()),
        };
        let may_be_old = settings.snapshot.is_none() && !settings.max_staleness.is_zero();
        match plan.map_err(from_datafusion) {
            // An old snapshot may be older than the table.
            Err(error) if error.kind == ErrorKind::UndefinedTable && may_be_old => {
                let fresh = recency::current_snapshot(&*self.cluster, settings).await?;
                Ok((plan_at(Some(&fresh)).0.map_err(from_datafusion)?, Some(fresh)))
            }
            plan => Ok((plan?, snapshot)),
        }
    }
}

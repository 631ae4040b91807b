//! Answers one worker's calls, in the node.

use std::collections::HashMap;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arrow::array::RecordBatch;
use bytes::Bytes;
use datafusion::catalog::TableProvider;
use datafusion::logical_expr::lit;
use datafusion::physical_plan::execute_stream;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use serde::Serialize;
use trefoil_catalog::{Catalog, TableEntry};
use trefoil_cluster::{Phase, Snapshot, recency};
use trefoil_model::{ErrorKind, NodeId, Result, Stamp};
use trefoil_plan::statement::MAX_SCANS;
use trefoil_plan::system::SystemTables;
use trefoil_scan::memory::QueryMemory;
use trefoil_scan::route::{
    CancellationId, Dispatcher, Replicas, Route, ScanStats, StatsId, batches,
};
use trefoil_sql::failure::{contain, from_arrow, from_datafusion};
use trefoil_wire::Service;

use super::columns::{decode_scalars, encode_batch, encode_schema};
use super::messages::{Call, Freshness, Question, SystemTable, decode, encode};
use super::watchdog::Watched;
use crate::host::Host;
use crate::sockets::{self, Connections};
use crate::statement::Statement;

/// How long the `system` tables wait for a current catalog, before making do with this node's.
const CATALOG_PATIENCE: Duration = Duration::from_millis(500);

type Replies = BoxStream<'static, Bytes>;

type Outlined = (trefoil_catalog::Revision, Vec<trefoil_model::TableId>);

pub(super) struct NodeService {
    dispatcher: Arc<Dispatcher>,
    memory: Arc<QueryMemory>,
    /// The worker's standard input.
    control: UnixStream,
    watched: Arc<Watched>,
    /// The number of the order that it is carrying out, and what it may ask about.
    order: Mutex<Option<(u64, Option<Arc<Served>>)>>,
    /// The revision of the catalog that the worker was last sent with the tables that were left out, and that outline.
    known_catalog: Mutex<(Option<Outlined>, Bytes)>,
}

/// A statement that a worker is running.
struct Served {
    statement: Arc<Statement>,
    snapshot: Mutex<Option<Snapshot>>,
    routes: Mutex<HashMap<StatsId, Arc<Route>>>,
    /// A query may name any number of system tables, and the node computes one at a time.
    computing: tokio::sync::Mutex<()>,
}

impl NodeService {
    pub fn new(
        dispatcher: Arc<Dispatcher>,
        memory: Arc<QueryMemory>,
        control: UnixStream,
        watched: Arc<Watched>,
    ) -> Self {
        let (order, known_catalog) = Default::default();
        Self { dispatcher, memory, control, watched, order, known_catalog }
    }

    pub fn begin_statement(&self, number: u64, statement: Option<Arc<Statement>>) {
        let (snapshot, routes, computing) = Default::default();
        let served =
            statement.map(|statement| Arc::new(Served { statement, snapshot, routes, computing }));
        *self.order.lock() = Some((number, served));
    }

    /// Forgets the statement, and takes back the memory that the worker had borrowed for it.
    pub fn end_statement(&self) {
        let mut order = self.order.lock();
        self.memory.give_back(self.watched.borrowed.swap(0, Relaxed));
        let ended = order.take();
        drop((order, ended));
    }

    /// Hands the worker the connections for some stages, and returns the node's ends.
    pub fn connect(&self, stages: CancellationId) -> Result<Connections> {
        let [inward, outward] =
            sockets::send(&self.control, stages.number).map_err(Connections::failure)?;
        Ok(Connections { inward, outward })
    }

    fn lend(&self, bytes: usize, ceiling: usize) -> bool {
        // This is held so that nothing is lent to a statement that has ended.
        let order = self.order.lock();
        let borrowed = self.watched.borrowed.load(Relaxed);
        let more = bytes.saturating_sub(borrowed);
        if order.is_none() || more > 0 && !self.memory.take(more, ceiling) {
            return false;
        }
        self.memory.give_back(borrowed.saturating_sub(bytes));
        self.watched.borrowed.store(bytes, Relaxed);
        true
    }

    async fn reply_to(self: Arc<Self>, request: Bytes) -> Result<Replies> {
        match decode(&request)? {
            Call::Borrow { bytes, ceiling } => Ok(one(self.lend(bytes, ceiling))),
            Call::Fetch(scan, targets, stats) => {
                Ok(many(self.dispatcher.clone().fetch(*scan, targets, ScanStats::copy_of(stats))))
            }
            Call::About(number, question) => {
                let order = self.order.lock().clone().filter(|(current, _)| *current == number);
                let over = || ErrorKind::Cancelled.error("the query is over");
                let served = order.and_then(|(_, served)| served).ok_or_else(over)?;
                self.ask(&served, question).await
            }
        }
    }

    async fn ask(&self, served: &Served, question: Question) -> Result<Replies> {
        let statement = &*served.statement;
        let (engine, settings) = (&statement.engine, &statement.settings);
        let cluster = &**engine.cluster();
        Ok(match question {
            Question::Snapshot(freshness) => {
                statement.enter(Phase::Snapshot);
                let snapshot = match freshness {
                    Freshness::AsSet => recency::snapshot(cluster, settings).await?,
                    Freshness::Current => recency::current_snapshot(cluster, settings).await?,
                    Freshness::CurrentIfPrompt => {
                        let snapshot = recency::current_snapshot(cluster, settings);
                        let late = |_| ErrorKind::Unavailable.error("the catalog does not answer");
                        tokio::time::timeout(CATALOG_PATIENCE, snapshot).await.map_err(late)??
                    }
                };
                statement.enter(Phase::Planning);
                let reply = (snapshot.stamp, self.outline(&snapshot));
                *served.snapshot.lock() = Some(snapshot);
                one(reply)
            }
            Question::Route { table, filter, grouping, stamp, is_explained } => {
                let entry = served.entry(table, stamp)?;
                let route = statement
                    .route(&entry, &filter, grouping.as_ref(), stamp, is_explained)
                    .await?;
                let mut routes = served.routes.lock();
                // A statement that is written with more has not passed the gate.
                if routes.len() >= MAX_SCANS {
                    let message =
                        format!("a query that expands to over {MAX_SCANS} scans is not supported");
                    let hint = "Each use of a CTE repeats its scans. Split the query into several.";
                    return Err(ErrorKind::Unsupported.error(message).with_hint(hint));
                }
                let id = self.dispatcher.stats_registry.share(cluster.node(), &route.stats);
                one((id, &routes.entry(id).or_insert(route).routing))
            }
            Question::Proceed(stamp, routes, kind) => {
                one(statement.proceed(stamp, &served.routes(&routes)?, kind).await?)
            }
            Question::Readings(routes) => {
                one(Vec::from_iter(served.routes(&routes)?.iter().map(|route| route.stats.get())))
            }
            Question::EstimateRows(route, filter) => {
                one(served.route(route)?.estimate_rows(&filter).await)
            }
            Question::Apart(routes, tags) => {
                one(self.dispatcher.clone().apart(&served.routes(&routes)?, tags).await)
            }
            Question::Groups(route, grouping, best) => {
                let groups =
                    self.dispatcher.clone().groups(&*served.route(route)?, &grouping, best).await?;
                one(groups.map(|groups| encode_batch(&groups.batch)).transpose()?)
            }
            Question::SystemColumns(table) => one(served
                .system(table)?
                .map(|table| encode_schema(&table.schema()))
                .transpose()?),
            Question::SystemRows(table) => {
                let gone = || ErrorKind::Internal.error("a system table has vanished");
                let table = served.system(table)?.ok_or_else(gone)?;
                let states = engine.states.in_zone(&settings.time_zone)?;
                let _turn = served.computing.lock().await;
                let plan = table.scan(&states.narrow, None, &[], None).await;
                let batches = plan.and_then(|plan| execute_stream(plan, states.task.clone()));
                let batches = batches.map_err(from_datafusion)?.map_err(from_datafusion);
                many(stream::iter(batches.collect::<Vec<_>>().await))
            }
            Question::StageNodes => one(engine.relay.nodes()),
            Question::Stages(nodes) => self.stages(statement, nodes)?,
        })
    }

    /// Lets other nodes' workers reach this one, for as long as the replies are kept.
    fn stages(&self, statement: &Statement, nodes: Vec<NodeId>) -> Result<Replies> {
        let (dispatcher, engine) = (self.dispatcher.clone(), &statement.engine);
        let wanted = dispatcher.cancellations.register(engine.cluster().node());
        let link = engine.relay.link(wanted.id, self.connect(wanted.id)?)?;
        let first = one(wanted.id);
        let silent = async move { encode(&Err::<(), _>(dispatcher.suspicion(&nodes).await)) };
        let held = stream::pending().inspect(move |_| _ = (&wanted, &link));
        Ok(first.chain(silent.into_stream()).chain(held).boxed())
    }

    /// The outline of a snapshot's catalog, unless the worker has just that already. The trash can be far larger than a worker.
    fn outline(&self, Snapshot { stamp, catalog }: &Snapshot) -> Option<Bytes> {
        let wanted = (catalog.revision(), catalog.tables_unrelated_to(*stamp));
        let (last, sent) = &mut *self.known_catalog.lock();
        if last.as_ref() == Some(&wanted) {
            return None;
        }
        let mut needed = Catalog::clone(catalog);
        last.insert(wanted).1.iter().for_each(|id| _ = needed.tables.remove(id));
        let outline = encode(&trefoil_catalog::CatalogFields(needed.outline()));
        (std::mem::replace(sent, outline.clone()) != outline).then_some(outline)
    }
}

impl Service for NodeService {
    fn answer(self: Arc<Self>, request: Bytes) -> Replies {
        let failed = |error| stream::iter([encode(&Err::<(), _>(error))]).boxed();
        contain(self.reply_to(request)).unwrap_or_else(failed).flatten_stream().boxed()
    }
}

impl Served {
    fn entry(&self, table: trefoil_model::TableId, stamp: Stamp) -> Result<Arc<TableEntry>> {
        let unknown = || ErrorKind::Internal.error("a worker scans a table that it was not shown");
        let snapshot = self.snapshot.lock().clone().ok_or_else(unknown)?;
        // The transaction may have added a column since the snapshot.
        let Snapshot { catalog, .. } =
            snapshot.with_uncommitted(&self.statement.settings.uncommitted);
        catalog.tables.get(&table).map(|it| it.as_of(stamp)).ok_or_else(unknown)
    }

    fn route(&self, id: StatsId) -> Result<Arc<Route>> {
        let unknown = || ErrorKind::Internal.error("a worker names a scan that was not routed");
        self.routes.lock().get(&id).cloned().ok_or_else(unknown)
    }

    fn routes(&self, ids: &[StatsId]) -> Result<Vec<Arc<Route>>> {
        ids.iter().map(|&id| self.route(id)).collect()
    }

    fn system(&self, table: SystemTable) -> Result<Option<Arc<dyn TableProvider>>> {
        let snapshot = |is_wanted: bool| self.snapshot.lock().clone().filter(|_| is_wanted);
        match table {
            SystemTable::Named(name, at) => Ok(self.statement.table(&name, snapshot(at).as_ref())),
            SystemTable::Function(name, arguments, at) => {
                let arguments: Vec<_> = decode_scalars(&arguments)?.into_iter().map(lit).collect();
                self.statement.function(&name, &arguments, snapshot(at).as_ref()).map(Some)
            }
        }
    }
}

fn one(reply: impl Serialize) -> Replies {
    stream::iter([encode(&Result::<_>::Ok(reply))]).boxed()
}

/// Each batch, and then `None` to show that no more are missing.
fn many(batches: impl Stream<Item = Result<RecordBatch>> + Send + 'static) -> Replies {
    let mut encoder = batches::Encoder::default();
    let parts = batches.map(move |batch| encoder.encode(&batch?).map(Some).map_err(from_arrow));
    parts.chain(stream::iter([Ok(None)])).map(|part| encode(&part)).boxed()
}

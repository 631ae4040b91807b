//! The node, as its worker sees it: each call is sent to the [service](super::service).

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use datafusion::catalog::TableProvider;
use datafusion::catalog::streaming::StreamingTable;
use datafusion::common::ScalarValue;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::Expr;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use serde::de::DeserializeOwned;
use trefoil_catalog::TableEntry;
use trefoil_cluster::Snapshot;
use trefoil_model::{ErrorKind, Filter, Grouping, NodeId, Result, Stamp};
use trefoil_plan::system::SystemTables;
use trefoil_router::{Class, Kind};
use trefoil_scan::memory::Lender;
use trefoil_scan::messages::Scan;
use trefoil_scan::operators::coded;
use trefoil_scan::pools;
use trefoil_scan::route::{
    Apart, CancellationId, Groups, Reading, Replicas, Route, ScanStats, StatsId, Target, batches,
};
use trefoil_sql::failure::{from_arrow, from_datafusion, into_datafusion};
use trefoil_store::Best;
use trefoil_wire::{Caller, Replies};

use super::columns::{decode_batch, decode_schema, encode_scalars};
use super::entry::Worker;
use super::messages::{Call, Freshness, Question, SystemTable, decode, encode};
use crate::host::Host;
use crate::sockets::{self, Connections};
use crate::stages::{Participant, Staging};

/// The worker's connections to its node, one for each class.
pub(super) struct Uplink(pub [Caller; 2]);

/// The node, for the order with this number.
#[derive(Clone)]
pub(super) struct Remote {
    pub worker: Arc<Worker>,
    pub number: u64,
}

impl Uplink {
    fn call(&self, class: Class, call: &Call) -> Replies {
        self.0[class as usize].call(&[], encode(call))
    }

    /// A call from code that cannot await. The main thread reads the reply, so this one may sleep.
    fn call_and_block<T: DeserializeOwned>(&self, call: &Call) -> Result<T> {
        // A task that has used up its turn would have even the writing put off until it yields.
        let exchange = async { next(&mut self.call(Class::Panel, call)).await };
        futures::executor::block_on(tokio::task::coop::unconstrained(exchange))
    }

    fn batches(&self, call: &Call) -> BoxStream<'static, Result<RecordBatch>> {
        let state = (self.call(pools::class(), call), batches::Decoder::default());
        let batches = stream::try_unfold(state, |(mut replies, mut decoder)| async move {
            let Some(part) = next::<Option<Bytes>>(&mut replies).await? else { return Ok(None) };
            Ok(Some((decoder.decode(part).map_err(from_arrow)?, (replies, decoder))))
        });
        batches.boxed()
    }
}

async fn next<T: DeserializeOwned>(replies: &mut Replies) -> Result<T> {
    match replies.next().await {
        Some(Ok(reply)) => decode::<Result<T>>(&reply)?,
        _ => Err(ErrorKind::Unavailable.error("the node is stopping")),
    }
}

impl Lender for Uplink {
    fn lend(&self, bytes: usize, ceiling: usize) -> bool {
        self.call_and_block(&Call::Borrow { bytes, ceiling }).unwrap_or(false)
    }
}

impl Remote {
    fn about(&self, question: Question) -> Call {
        Call::About(self.number, question)
    }

    async fn ask<T: DeserializeOwned>(&self, question: Question) -> Result<T> {
        next(&mut self.worker.uplink.call(pools::class(), &self.about(question))).await
    }

    /// A snapshot whose catalog has no windows. This must not be dropped half-way, since the node
    /// sends a catalog only once.
    pub async fn snapshot(&self, freshness: Freshness) -> Result<Snapshot> {
        let (stamp, outline): (_, Option<Bytes>) = self.ask(Question::Snapshot(freshness)).await?;
        let mut catalog = self.worker.catalog.lock();
        if let Some(outline) = outline {
            *catalog = Arc::new(decode::<trefoil_catalog::CatalogFields>(&outline)?.0);
        }
        Ok(Snapshot { stamp, catalog: catalog.clone() })
    }

    /// Takes up the connections that the node has sent for some stages.
    pub fn join(&self, id: CancellationId) -> Result<Participant> {
        let [inward, outward] = sockets::receive(id.number)?;
        let Worker { node, states, pools, .. } = &*self.worker;
        let _on_analysts_threads = pools.analysts().enter();
        let connections = Connections { inward, outward };
        Participant::new(*node, id, connections, states.clone(), Arc::new(self.clone()))
    }

    fn system(&self, table: SystemTable) -> Result<Option<Arc<dyn TableProvider>>> {
        let call = self.about(Question::SystemColumns(table.clone()));
        let columns: Option<Bytes> = self.worker.uplink.call_and_block(&call)?;
        let Some(schema) = columns.as_deref().map(decode_schema).transpose()? else {
            return Ok(None);
        };
        let rows = Arc::new(SystemRows { remote: self.clone(), table, schema: schema.clone() });
        Ok(Some(Arc::new(StreamingTable::try_new(schema, vec![rows]).map_err(from_datafusion)?)))
    }
}

fn id_of(route: &Route) -> StatsId {
    route.stats.original.expect("a worker's routes come from its node")
}

fn ids_of(routes: &[Arc<Route>]) -> Vec<StatsId> {
    routes.iter().map(|route| id_of(route)).collect()
}

impl Host for Remote {
    fn route<'a>(
        &'a self,
        entry: &'a Arc<TableEntry>,
        filter: &'a Filter,
        grouping: Option<&'a Arc<Grouping>>,
        stamp: Stamp,
        is_explained: bool,
    ) -> BoxFuture<'a, Result<Arc<Route>>> {
        Box::pin(async move {
            let (table, filter, grouping) = (entry.id, filter.clone(), grouping.cloned());
            let (id, routing) =
                self.ask(Question::Route { table, filter, grouping, stamp, is_explained }).await?;
            let (stats, replicas) = (ScanStats::copy_of(Some(id)), Arc::new(self.clone()));
            Ok(Arc::new(Route { entry: entry.clone(), routing, stats, replicas }))
        })
    }

    fn proceed<'a>(
        &'a self,
        stamp: Option<Stamp>,
        routes: &'a [Arc<Route>],
        kind: Option<Kind>,
    ) -> BoxFuture<'a, Result<Class>> {
        Box::pin(self.ask(Question::Proceed(stamp, ids_of(routes), kind)))
    }

    fn refresh<'a>(&'a self, routes: &'a [Arc<Route>]) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let readings: Vec<Reading> = self.ask(Question::Readings(ids_of(routes))).await?;
            routes.iter().zip(readings).for_each(|(route, reading)| route.stats.set(reading));
            Ok(())
        })
    }

    fn is_worker(&self) -> bool {
        true
    }

    fn stage_nodes(&self) -> BoxFuture<'_, Result<Vec<NodeId>>> {
        Box::pin(self.ask(Question::StageNodes))
    }

    fn staging<'a>(&'a self, nodes: Vec<NodeId>, zone: &'a str) -> BoxFuture<'a, Result<Staging>> {
        Box::pin(async move {
            let call = self.about(Question::Stages(nodes.clone()));
            let mut replies = self.worker.uplink.call(Class::Panel, &call);
            let participant = self.join(next(&mut replies).await?)?;
            let silence = async move {
                let error = next::<()>(&mut replies).await.expect_err("only an error follows");
                (error, Arc::new(replies) as _)
            };
            Staging::new(participant, nodes, zone, silence.boxed())
        })
    }
}

impl Replicas for Remote {
    fn node(&self) -> NodeId {
        self.worker.node
    }

    fn estimate_rows<'a>(
        self: Arc<Self>,
        route: &'a Route,
        filter: &'a Filter,
    ) -> BoxFuture<'a, u64> {
        Box::pin(async move {
            self.ask(Question::EstimateRows(id_of(route), filter.clone())).await.unwrap_or(0)
        })
    }

    fn apart<'a>(
        self: Arc<Self>,
        routes: &'a [Arc<Route>],
        tags: Vec<usize>,
    ) -> BoxFuture<'a, Apart> {
        let question = Question::Apart(routes.iter().map(|route| id_of(route)).collect(), tags);
        Box::pin(async move { self.ask(question).await.unwrap_or_default() })
    }

    fn groups<'a>(
        self: Arc<Self>,
        route: &'a Route,
        grouping: &'a Arc<Grouping>,
        best: Option<Best>,
    ) -> BoxFuture<'a, Result<Option<Groups>>> {
        Box::pin(async move {
            let groups: Option<Bytes> =
                self.ask(Question::Groups(id_of(route), grouping.clone(), best)).await?;
            let Some(groups) = groups else { return Ok(None) };
            let pool = &self.worker.states.runtime.memory_pool;
            let memory = MemoryConsumer::new("an aggregate's groups").register(pool);
            memory.try_grow(groups.len()).map_err(from_datafusion)?;
            Ok(Some(Groups::new(decode_batch(&groups)?, memory)))
        })
    }

    fn fetch(
        self: Arc<Self>,
        scan: Scan,
        targets: Vec<Target>,
        stats: Arc<ScanStats>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        self.worker.uplink.batches(&Call::Fetch(scan.into(), targets, stats.original))
    }
}

impl SystemTables for Remote {
    fn table(&self, name: &str, snapshot: Option<&Snapshot>) -> Option<Arc<dyn TableProvider>> {
        self.system(SystemTable::Named(name.into(), snapshot.is_some())).ok()?
    }

    fn function(
        &self,
        name: &str,
        arguments: &[Expr],
        snapshot: Option<&Snapshot>,
    ) -> Result<Arc<dyn TableProvider>> {
        // Names and times are short. The node refuses a boolean, and a fourth argument.
        let value = |argument: &Expr| {
            let small = argument.as_literal().filter(|value| value.size() < 4096);
            small.cloned().unwrap_or(ScalarValue::from(false))
        };
        let arguments = encode_scalars(&Vec::from_iter(arguments.iter().take(4).map(value)))?;
        let table =
            self.system(SystemTable::Function(name.into(), arguments, snapshot.is_some()))?;
        table.ok_or_else(|| ErrorKind::Internal.error(format!("{name} has no table")))
    }
}

/// The rows of a table that the node computes.
#[derive(Debug)]
struct SystemRows {
    remote: Remote,
    table: SystemTable,
    schema: SchemaRef,
}

impl PartitionStream for SystemRows {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let Self { remote, table, schema } = self;
        let batches =
            remote.worker.uplink.batches(&remote.about(Question::SystemRows(table.clone())));
        let batches =
            RecordBatchStreamAdapter::new(schema.clone(), batches.map_err(into_datafusion));
        coded::all_plain(Box::pin(batches))
    }
}

impl fmt::Debug for Remote {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node {}", self.worker.node)
    }
}

impl fmt::Debug for Uplink {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the worker's node")
    }
}

//! A scan that has been routed, as a plan holds it.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use trefoil_catalog::TableEntry;
use trefoil_model::{Filter, Grouping, NodeId, Result, Stamp, Tag, TimeRange};
use trefoil_router::{Quote, Reason, ScanFingerprint};
use trefoil_sql::failure::from_datafusion;
use trefoil_store::Best;

use super::apart::Apart;
use super::stats::ScanStats;
use super::steps::Steps;
use super::target::Target;
use crate::messages::{Branches, Scan};
use crate::serve::relabel;

/// One scan, ready to be sent.
#[derive(Debug)]
pub struct Route {
    /// In a worker, this has no windows.
    pub entry: Arc<TableEntry>,
    /// Where it goes, and why.
    pub routing: Routing,
    /// What it has read so far.
    pub stats: Arc<ScanStats>,
    /// The means of sending it.
    pub replicas: Arc<dyn Replicas>,
}

/// What routing has found out about a scan, and decided.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Routing {
    /// The stamp to read at.
    pub stamp: Stamp,
    /// Which rows to read.
    pub filter: Filter,
    /// The changes of the query's own transaction. A scan that has any takes no shortcuts.
    pub branches: Branches,
    /// The times that its filter and its partitions' windows leave room for.
    pub times: TimeRange,
    /// Whether summaries and caches may stand in for its rows.
    pub shortcuts: bool,
    /// Whether those include cached tiles.
    pub tiles: bool,
    /// Its partitions.
    pub targets: Vec<Target>,
    /// For `EXPLAIN`: each layout's quotes, in each partition that has one. Their blocks are the replicas' own counts.
    pub quotes: Vec<Vec<Quote>>,
    /// For `EXPLAIN`: the layouts that were chosen, and why.
    pub reasons: BTreeSet<(usize, Reason)>,
    /// What the chosen replicas are to take in all, given what they have cached.
    pub price: Duration,
    /// Whether it is a dashboard's refresh.
    pub is_refresh: bool,
    /// Whose query it is.
    pub user: trefoil_model::UserId,
    /// Under which it is remembered, unless it is only being explained.
    pub(super) fingerprint: Option<ScanFingerprint>,
    /// About how many rows pass the filter.
    pub rows: u64,
    /// How many partitions the whole table has. They are counted only for `EXPLAIN`.
    pub all_partitions: usize,
}

impl std::ops::Deref for Route {
    type Target = Routing;

    fn deref(&self) -> &Routing {
        &self.routing
    }
}

impl Route {
    /// The same without its price, for a scan that the node has most of already.
    pub fn for_free(&self) -> Arc<Self> {
        let routing = Routing { price: Duration::ZERO, ..self.routing.clone() };
        let (stats, replicas) = (self.stats.clone(), self.replicas.clone());
        Arc::new(Self { entry: self.entry.clone(), routing, stats, replicas })
    }

    /// About how many of the table's rows would pass another filter.
    pub async fn estimate_rows(&self, filter: &Filter) -> u64 {
        self.replicas.clone().estimate_rows(self, filter).await
    }

    /// The groups of the scan's rows, or their `steps`, under `schema`, unless the store cannot give them.
    /// If only the `best` are wanted, any others may be missing.
    pub async fn groups(
        &self,
        grouping: &Arc<Grouping>,
        (steps, best): (Option<Steps>, Option<Best>),
        schema: &SchemaRef,
    ) -> Result<Option<Groups>> {
        let Some(groups) = self.replicas.clone().groups(self, grouping, best).await? else {
            return Ok(None);
        };
        let batch =
            steps.map_or(Ok(Some(groups.batch.clone())), |it| it.rows(&groups.batch, schema));
        let batch = batch.and_then(|it| it.map(|it| relabel(&it, schema)).transpose());
        Ok(batch.map_err(from_datafusion)?.map(|batch| groups.replaced_by(batch)))
    }
}

/// Up to this many groups are finished, and then sorted or joined, on the thread that received them.
pub const FEW_GROUPS: usize = 20_000;

/// Finished groups, in order of their buckets and tags, and the memory that they take.
#[derive(Debug)]
pub struct Groups {
    /// A row for each group.
    pub batch: RecordBatch,
    _memory: MemoryReservation,
}

impl Groups {
    /// Groups that hold `memory` until they are dropped.
    pub fn new(batch: RecordBatch, memory: MemoryReservation) -> Self {
        Self { batch, _memory: memory }
    }

    /// Other groups, which take no more memory than these.
    pub fn replaced_by(self, batch: RecordBatch) -> Self {
        Self { batch, ..self }
    }
}

/// What a plan's leaves ask of the replicas. A node does it itself, and a worker asks its node.
pub trait Replicas: fmt::Debug + Send + Sync {
    /// The node that asks.
    fn node(&self) -> NodeId;

    /// About how many rows of a route's table would pass another filter.
    fn estimate_rows<'a>(
        self: Arc<Self>,
        route: &'a Route,
        filter: &'a Filter,
    ) -> BoxFuture<'a, u64>;

    /// What keeps apart the partitions of some routes of one table at one stamp, of its time and these tags.
    fn apart<'a>(
        self: Arc<Self>,
        routes: &'a [Arc<Route>],
        tags: Vec<usize>,
    ) -> BoxFuture<'a, Apart>;

    /// The groups of a route's rows, unless the store finds them too many.
    fn groups<'a>(
        self: Arc<Self>,
        route: &'a Route,
        grouping: &'a Arc<Grouping>,
        best: Option<Best>,
    ) -> BoxFuture<'a, Result<Option<Groups>>>;

    /// Some values of the tag in a column, outside which a route's partitions have the same rows as at an earlier stamp.
    /// There are none if that is not known, or they would be many.
    fn touched(
        self: Arc<Self>,
        _route: &Route,
        _column: usize,
        _since: Stamp,
    ) -> BoxFuture<'_, Option<Vec<Tag>>> {
        Box::pin(std::future::ready(None))
    }

    /// What a scan's fragment makes of these partitions, in batches that may be coded.
    fn fetch(
        self: Arc<Self>,
        scan: Scan,
        targets: Vec<Target>,
        stats: Arc<ScanStats>,
    ) -> BoxStream<'static, Result<RecordBatch>>;
}

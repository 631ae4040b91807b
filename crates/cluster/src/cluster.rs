//! What SQL needs from the node that it runs on.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use tonic::transport::Channel;
use trefoil_catalog::{Catalog, Change, Partition};
use trefoil_model::{
    Content, Deletion, ErrorKind, Gathered, NodeId, PartitionId, ReplicaAudit, Result, Saved,
    Sender, SnapshotId, Stamp, Table, TableId, Threshold,
};
use trefoil_router::Class;
use trefoil_store::View;

use crate::turnstile::{Hold, Turnstile};
use crate::{MonitorRequest, NodeReport, NodeStatus, QueriesRequest, QueryReport};

/// One consistent cut across all partitions.
#[derive(Clone, Debug)]
pub struct Snapshot {
    /// Exactly the writes stamped at or before this are in it.
    pub stamp: Stamp,
    /// A catalog that has every table and partition which those writes went to.
    pub catalog: Arc<Catalog>,
}

impl Snapshot {
    /// The same, as it looks to a transaction that has made these changes.
    pub fn with_uncommitted(mut self, changes: &[trefoil_catalog::Redefinition]) -> Self {
        if !changes.is_empty() {
            let seen = self.catalog.with_uncommitted(changes, self.stamp);
            self.catalog = seen.laid_over(&self.catalog).into();
        }
        self
    }

    /// What clients call it, and can pin it by.
    pub fn id(&self) -> SnapshotId {
        self.catalog.snapshot_id(self.stamp)
    }

    /// Its time, in microseconds since 1970, which is what `now()` gives.
    pub fn now(&self) -> i64 {
        self.catalog.time.at(self.stamp)
    }
}

/// The table that has this name at a snapshot.
pub fn find_table(snapshot: &Snapshot, name: &str) -> Result<(TableId, Arc<Table>)> {
    match snapshot.catalog.table_meant(name, snapshot.stamp) {
        Some(entry) => Ok((entry.id, entry.table.clone())),
        None => Err(ErrorKind::UndefinedTable.error(format!("table \"{name}\" does not exist"))),
    }
}

/// A snapshot of known age.
#[derive(Clone, Debug)]
pub struct StaleSnapshot {
    /// The snapshot.
    pub snapshot: Snapshot,
    /// A moment before its stamp was asked for. It has every write that was acknowledged by then.
    pub asked: Instant,
}

/// The rows that a deletion would remove at a stamp.
#[derive(Clone)]
pub struct Counted {
    /// The deletion.
    pub rows: Arc<Deletion>,
    /// The stamp.
    pub stamp: Stamp,
    /// Each partition that has any, with their content.
    pub partitions: Vec<(Arc<Partition>, Content)>,
    /// Those that it empties, and that a recovery had left short of rows.
    pub mends: Vec<PartitionId>,
    /// The connection that deletes them, unless the cluster does so by itself.
    pub sender: Option<Sender>,
}

impl Counted {
    /// How many there are.
    pub fn total(&self) -> u64 {
        self.partitions.iter().map(|(_, content)| content.rows).sum()
    }
}

/// The words that mark the error of a write whose new series do not fit, also where other partitions have saved theirs.
pub const NO_ROOM_FOR_SERIES: &str = "has no room for more series";

/// Has the node keep its [`Cluster::stale_snapshot`] recent, until this is dropped.
pub type StaleReadLease = Arc<()>;

/// The cluster, as seen from one node.
///
/// Every method retries through elections by itself, and gives up within a bounded time.
// The futures are boxed by hand. Under the lifetime bounds that `#[async_trait]` adds, the compiler
// proves `Send` afresh for each method, which takes seconds each (see journal/splitting-query.md).
pub trait Cluster: Send + Sync + 'static {
    /// This node.
    fn node(&self) -> NodeId;

    /// This node's copy of the catalog, which may be a little old. It needs no majority.
    fn catalog(&self) -> Arc<Catalog>;

    /// A snapshot with every write that was acknowledged before this call, or the one at `pinned`.
    /// A pinned stamp is refused if it has not been issued yet, or is below the horizon.
    fn snapshot(&self, pinned: Option<SnapshotId>) -> BoxFuture<'_, Result<Snapshot>>;

    /// A fresh snapshot to [write](Self::write) at, for which nothing waits on the query threads. No
    /// rows can be read at it.
    fn snapshot_to_write(&self) -> BoxFuture<'_, Result<Snapshot>> {
        Box::pin(self.snapshot(None))
    }

    /// A snapshot of a moment ago, if the node has one, for rows that are [presumed](Gathered::is_presumed).
    fn recent_snapshot(&self) -> Option<Snapshot> {
        None
    }

    /// Says that a connection allows stale reads.
    fn lease_stale_reads(&self) -> StaleReadLease;

    /// How long ago this node's catalog was last known to have every change.
    fn catalog_age(&self) -> Duration {
        Duration::ZERO
    }

    /// The latest snapshot that can be fenced and read without any leader, if there is one.
    fn stale_snapshot(&self) -> Option<StaleSnapshot>;

    /// How far a replica of each of these partitions must be to answer at `stamp`. They come from
    /// the catalog of that stamp's snapshot, which this node has taken.
    fn thresholds(&self, partitions: &[Arc<Partition>], stamp: Stamp) -> Vec<Threshold>;

    /// The same, for a replica that need only have every value of a tag. Few writes move these.
    fn tag_thresholds(&self, partitions: &[Arc<Partition>], stamp: Stamp) -> Vec<Threshold> {
        self.thresholds(partitions, stamp)
    }

    /// A stamp that no write to these partitions is above, of those that a snapshot at `stamp` sees.
    fn last_write(&self, _partitions: &[PartitionId], stamp: Stamp) -> Stamp {
        stamp
    }

    /// This node's replica of a partition: once it has reached `threshold`, or as it is now.
    /// Fails with `Unavailable` if it is missing, or does not get there soon.
    fn view(
        &self,
        partition: PartitionId,
        threshold: Option<Threshold>,
    ) -> BoxFuture<'_, Result<View>>;

    /// A *branch* of that replica: its rows at `stamp`, once it has reached `threshold`, with a transaction's parts
    /// applied to them. It is read at its own [`View::last_write`], and nothing that is read from it may be cached.
    fn branch<'a>(
        &'a self,
        _: PartitionId,
        _: (Threshold, Stamp),
        _: &'a trefoil_model::Staged,
    ) -> BoxFuture<'a, Result<View>> {
        Box::pin(async { Err(ErrorKind::Unsupported.error("this cluster has no transactions")) })
    }

    /// For how long that replica has held a committed write that it has yet to apply.
    fn lag(&self, partition: PartitionId) -> Duration;

    /// For the next second or two, this node hands its leads to voters that are in no trouble, and is handed none.
    fn give_up_leads(&self) {}

    /// Sends a request to the [`QueryService::leaf_service`](crate::QueryService::leaf_service) of a node. The
    /// replies end in an error if it stops answering, and dropping them cancels the call.
    ///
    /// Each class has connections of its own. Both ends of an analyst's are to be driven by
    /// [`QueryService::analysts_runtime`](crate::QueryService::analysts_runtime).
    fn call(&self, node: NodeId, class: Class, call: Bytes) -> BoxStream<'static, Result<Bytes>>;

    /// A channel to the [`QueryService::stage_routes`](crate::QueryService::stage_routes) of a node, driven like
    /// an analyst's. It connects when used, reconnects by itself, and fails its calls if the node
    /// stops answering.
    fn channel(&self, node: NodeId) -> Result<Channel>;

    /// Whether a node has lately failed to answer, so that others should be tried first.
    fn is_suspect(&self, node: NodeId) -> bool;

    /// Makes a change to the catalog that needs no preparing, such as one to its users or its audit log.
    fn change(&self, change: Change) -> BoxFuture<'_, Result<()>>;

    /// For each row, whether the table has its key. No key may come twice.
    fn find_stored<'a>(
        &'a self,
        _: Stamp,
        _: TableId,
        _: &'a trefoil_model::Rows,
    ) -> BoxFuture<'a, Result<Vec<bool>>> {
        Box::pin(async { Err(ErrorKind::Unsupported.error("keys cannot be looked up here")) })
    }

    /// For each row, whether its partition has its series. It fails until the upgrade to format 20 is finished.
    fn find_series<'a>(
        &'a self,
        _: Stamp,
        _: TableId,
        _: &'a trefoil_model::Rows,
    ) -> BoxFuture<'a, Result<Vec<bool>>> {
        Box::pin(async { Err(ErrorKind::Unsupported.error("series cannot be looked up here")) })
    }

    /// Has all nodes remember for some minutes which time a request's undated lines have got, or else forget that.
    /// It goes on if the future is dropped.
    fn note_undated(&self, _request: u128, _time: Option<i64>) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// The time that has been [noted](Self::note_undated) for a request. This node then forgets it.
    fn take_undated(&self, _request: u128) -> Option<i64> {
        None
    }

    /// Where this node's writers wait for the transactions that redefine their tables.
    fn turnstile(&self) -> Arc<Turnstile> {
        Arc::default()
    }

    /// Gives a hold to the turnstile of every node that answers.
    fn hold_back(&self, _: Hold) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    /// Waits until every node that answers has all that this node's copy of the catalog has.
    fn spread_catalog(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    /// Creates a table. Fails with `DuplicateTable` if the name is taken.
    fn create_table(&self, table: Table) -> BoxFuture<'_, Result<()>>;

    /// Sets the cluster's time to what most of the catalog's voters' clocks say, on an operator's word.
    fn accept_clocks(&self) -> BoxFuture<'_, Result<()>>;

    /// Begins a connection's transaction, which buffers so many bytes of rows before it stages them. It sends nothing.
    fn begin(&self, _: Sender, _buffer_bytes: usize) -> Result<Arc<dyn crate::Transaction>> {
        Err(ErrorKind::Unsupported.error("this cluster has no transactions"))
    }

    /// Saves rows, whose times must all be accepted at `snapshot`, which is a fresh one.
    ///
    /// They show at one stamp or not at all, unless they [may be partial](Gathered::may_be_partial) or their table is unseen.
    /// `Ok` means that a majority holds every [`Saved`] row durably. `OutcomeUnknown` means that they may be
    /// saved. Any other error means that none is. Dropping the future stops only what has yet to be sent.
    fn write<'a>(
        &'a self,
        snapshot: &'a Snapshot,
        table: TableId,
        rows: Gathered,
    ) -> BoxFuture<'a, Result<Saved>>;

    /// Whether a value that a table had within a filter at the first stamp may be gone at the second.
    fn may_lose<'a>(
        &'a self,
        _: TableId,
        _: &'a trefoil_model::Filter,
        _: [Stamp; 2],
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async { Ok(true) })
    }

    /// Counts the rows that a deletion would remove at a fresh snapshot. It changes nothing.
    fn count_to_delete<'a>(
        &'a self,
        _: &'a Snapshot,
        _: TableId,
        _: Deletion,
    ) -> BoxFuture<'a, Result<Counted>> {
        Box::pin(async move {
            Err(trefoil_model::ErrorKind::Unsupported.error("this cluster deletes no rows"))
        })
    }

    /// Deletes them, and any that have joined them since. Its outcomes are those of a [write](Self::write).
    fn delete(&self, _: Counted) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move { Ok(()) })
    }

    /// Has every replica that can be reached flush its buffer, and finish the merging that is due.
    fn checkpoint(&self) -> BoxFuture<'_, Result<()>>;

    /// Has every replica of these partitions recompute its content, all at one log position for
    /// each partition. There is one result for each replica, including those that could not answer.
    fn verify<'a>(&'a self, partitions: &'a [Arc<Partition>]) -> BoxFuture<'a, Vec<ReplicaAudit>>;

    /// Takes, checks or restores a backup, however long that takes. Dropping the future calls it off.
    fn run_backup(
        &self,
        _: trefoil_backup::Request,
        _by: Arc<trefoil_model::Client>,
    ) -> BoxFuture<'_, Result<trefoil_backup::Report>> {
        Box::pin(async move {
            Err(trefoil_model::ErrorKind::Unsupported.error("this cluster has no backups"))
        })
    }

    /// How far the request with this number has got, while this node is working on it.
    fn backup_progress(&self, _job: u64) -> Option<trefoil_backup::JobProgress> {
        None
    }

    /// Starts moving every replica and vote off a node, or calls that off.
    fn drain(&self, node: NodeId, draining: bool) -> BoxFuture<'_, Result<()>>;

    /// Has the cluster write this release's formats, if every node knows them. There is no way back.
    fn finish_upgrade(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move { Ok(()) })
    }

    /// The id by which clients may name this cluster.
    fn id(&self) -> trefoil_catalog::ClusterId;

    /// Fails unless a recovery may be ordered at this node by a user whose password no majority has confirmed.
    fn check_may_recover_alone(&self) -> Result<()>;

    /// Writes off the disks of nodes that are gone for good, and has every group that was waiting
    /// for them carry on from its most advanced survivor. Writes that only they held are lost.
    /// Returns what it did, a line for each group.
    fn recover<'a>(
        &'a self,
        lost: &'a [NodeId],
        emptied: &'a [PartitionId],
    ) -> BoxFuture<'a, Result<Vec<String>>>;

    /// Fails, saying why, unless this node can take a snapshot and has all the votes that it should.
    fn check_health(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move { self.snapshot(None).await.map(drop) })
    }

    /// Has another node's engine [answer](crate::QueryService::answer_about_queries) a request.
    fn ask_about_queries<'a>(
        &'a self,
        _: NodeId,
        _: &'a QueriesRequest,
    ) -> BoxFuture<'a, Result<Vec<QueryReport>>> {
        Box::pin(async move { Ok(Vec::new()) })
    }

    /// Has this node report a problem until the result is dropped.
    fn list_problem(&self, _: trefoil_model::Problem) -> Box<dyn Send> {
        Box::new(())
    }

    /// This node's present state. It visits every replica, so it may block.
    fn status(&self) -> NodeStatus {
        NodeStatus::default()
    }

    /// Has a node's engine [answer](crate::QueryService::answer_monitor) a request. It may be this node.
    fn monitor(&self, node: NodeId, _: MonitorRequest) -> BoxFuture<'_, Result<Bytes>> {
        Box::pin(async move {
            Err(ErrorKind::Unsupported.error(format!("node {node} is not monitored")))
        })
    }

    /// What each node of the catalog says about itself, or why it does not. If some have a later
    /// catalog than this node's, it waits a moment for that.
    fn reports(&self) -> BoxFuture<'_, Vec<(NodeId, Result<NodeReport>)>>;
}

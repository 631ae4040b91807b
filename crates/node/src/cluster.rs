//! The cluster as SQL sees it: each of [`Cluster`]'s methods, handed to the part that does it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use tonic::transport::Channel;
use trefoil_catalog::{Catalog, Change, Fix, Partition, own_shortcoming};
use trefoil_cluster::turnstile::{Hold, Turnstile};
use trefoil_cluster::{
    Cluster, MonitorRequest, NodeReport, NodeStatus, QueriesRequest, QueryReport, Snapshot,
    StaleReadLease, StaleSnapshot, Transaction,
};
use trefoil_model::{
    Error, ErrorKind, Gathered, NodeId, PartitionId, ReplicaAudit, Result, Saved, Sender,
    SnapshotId, Stamp, Table, TableId, Threshold, format,
};
use trefoil_resources::metrics;
use trefoil_router::Class;
use trefoil_store::View;

use crate::catalog::client::CatalogClient;
use crate::coordinator::fence::fence_all;
use crate::coordinator::stale_snapshots::StaleSnapshots;
use crate::coordinator::transaction::Transactions;
use crate::coordinator::undated;
use crate::coordinator::verify::verify;
use crate::coordinator::write::{Writer, counted};
use crate::net::connection::TrafficClass;
use crate::net::leaders::Leaders;
use crate::queries::LateEngine;
use crate::recovery::Recovery;
use crate::replica::lead::Firmness;
use crate::replica::local::LocalReplicas;
use crate::replica::maintenance::Tidy;
use crate::replica::questions::{FindSeries, FindStored};
use crate::report::{Report, Reporter};
use crate::upgrade;

/// How long a query waits for one replica to reach its threshold, before it may try another.
const REPLICA_PATIENCE: Duration = Duration::from_secs(3);
/// How long a report of the cluster waits for a version of the catalog that another node has.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(500);
const VERIFIED_AT_ONCE: usize = 16;

pub(crate) struct ClusterHandle {
    pub catalog: Arc<CatalogClient>,
    pub leaders: Arc<Leaders>,
    pub local: Arc<LocalReplicas>,
    pub writer: Arc<Writer>,
    pub transactions: Arc<Transactions>,
    pub turnstile: Arc<Turnstile>,
    pub undated: Arc<undated::Times>,
    pub stale_snapshots: Arc<StaleSnapshots>,
    pub engine: Arc<LateEngine>,
    pub reporter: Arc<Reporter>,
    pub recovery: Arc<Recovery>,
    pub backups: crate::backup::Jobs,
}

impl Cluster for ClusterHandle {
    fn node(&self) -> NodeId {
        self.leaders.peers.me.node
    }

    fn catalog(&self) -> Arc<Catalog> {
        self.catalog.copy.get()
    }

    fn snapshot(&self, pinned: Option<SnapshotId>) -> BoxFuture<'_, Result<Snapshot>> {
        Box::pin(async move {
            let fresh = self.catalog.stamp().await?;
            let catalog = self.catalog();
            let stamp = pinned.map_or(Ok(fresh), |id| catalog.pinned_stamp(id, fresh))?;
            Ok(Snapshot { stamp, catalog })
        })
    }

    fn snapshot_to_write(&self) -> BoxFuture<'_, Result<Snapshot>> {
        Box::pin(async move {
            let refused = |_: &_| _ = metrics::WRITES.with(["refused"]).inc();
            let stamp = self.catalog.write_stamps(None, 1).await.inspect_err(refused)?;
            Ok(Snapshot { stamp, catalog: self.catalog() })
        })
    }

    fn recent_snapshot(&self) -> Option<Snapshot> {
        let (stamp, catalog) = (self.catalog.recent_stamp()?, self.catalog());
        (catalog.redefined <= stamp).then_some(Snapshot { stamp, catalog })
    }

    fn lease_stale_reads(&self) -> StaleReadLease {
        self.stale_snapshots.lease()
    }

    fn catalog_age(&self) -> std::time::Duration {
        self.catalog.confirmed.lock().map_or(std::time::Duration::MAX, |it| it.elapsed())
    }

    fn stale_snapshot(&self) -> Option<StaleSnapshot> {
        let stale = self.stale_snapshots.latest()?.stale.clone();
        self.catalog().check_barrier(stale.snapshot.stamp).ok().map(|()| stale)
    }

    fn thresholds(&self, partitions: &[Arc<Partition>], stamp: Stamp) -> Vec<Threshold> {
        let (stale, watermarks) = (self.stale_snapshots.latest(), self.catalog.watermarks.read());
        let threshold = |partition: &Arc<Partition>| {
            let fence = partition.seal().or_else(|| stale.as_ref()?.fence_for(partition, stamp));
            fence.map_or_else(|| watermarks.threshold(partition.id, stamp), Threshold::Fence)
        };
        partitions.iter().map(threshold).collect()
    }

    fn tag_thresholds(&self, partitions: &[Arc<Partition>], stamp: Stamp) -> Vec<Threshold> {
        let watermarks = self.catalog.watermarks.read();
        let threshold = |partition: &Arc<Partition>| {
            let open = || watermarks.tags_threshold(partition.id, stamp);
            partition.seal().map_or_else(open, Threshold::Fence)
        };
        partitions.iter().map(threshold).collect()
    }

    fn last_write(&self, partitions: &[PartitionId], stamp: Stamp) -> Stamp {
        let watermarks = self.catalog.watermarks.read();
        let last = |&partition: &PartitionId| watermarks.last_write(partition).min(stamp);
        partitions.iter().map(last).max().unwrap_or_default()
    }

    fn view(
        &self,
        partition: PartitionId,
        threshold: Option<Threshold>,
    ) -> BoxFuture<'_, Result<View>> {
        Box::pin(async move {
            let replica = self.local.counted_replica(partition).await.map_err(as_missing)?;
            self.local.context.throttle.note_query();
            match threshold {
                Some(threshold) => {
                    replica.view_at(threshold, &self.leaders, REPLICA_PATIENCE).await
                }
                None => replica.view(None, REPLICA_PATIENCE).await,
            }
        })
    }

    fn branch<'a>(
        &'a self,
        partition: PartitionId,
        at: (Threshold, Stamp),
        staged: &'a trefoil_model::Staged,
    ) -> BoxFuture<'a, Result<View>> {
        Box::pin(async move {
            self.local.counted_replica(partition).await.map_err(as_missing)?;
            self.local.branch(partition, at, staged, &self.leaders).await
        })
    }

    fn lag(&self, partition: PartitionId) -> Duration {
        self.local.lag(partition)
    }

    fn give_up_leads(&self) {
        self.local.log.note_choked();
    }

    fn call(&self, node: NodeId, class: Class, call: Bytes) -> BoxStream<'static, Result<Bytes>> {
        let traffic_class =
            if class == Class::Panel { TrafficClass::Panels } else { TrafficClass::Analysts };
        let replies = self.leaders.peers.call_engine(node, traffic_class, call);
        futures::future::ready(replies).try_flatten_stream().err_into().boxed()
    }

    fn channel(&self, node: NodeId) -> Result<Channel> {
        Ok(self.leaders.peers.stage_channel(node)?)
    }

    fn is_suspect(&self, node: NodeId) -> bool {
        self.leaders.peers.is_suspect(node)
    }

    fn change(&self, change: Change) -> BoxFuture<'_, Result<()>> {
        Box::pin(self.catalog.change(change))
    }

    fn turnstile(&self) -> Arc<Turnstile> {
        self.turnstile.clone()
    }

    fn hold_back(&self, hold: Hold) -> BoxFuture<'_, ()> {
        Box::pin(self.spread_hold(hold))
    }

    fn spread_catalog(&self) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            self.catalog.spread().await;
        })
    }

    fn create_table(&self, table: Table) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            self.catalog
                .change(Change::CreateTable { table: table.into(), request: rand::random() })
                .await
        })
    }

    fn accept_clocks(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(self.catalog.accept_clocks())
    }

    fn finish_upgrade(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let is_newer = |report: NodeReport| report.formats[1] > format::VERSION;
            if self.reports().await.into_iter().any(|(_, report)| report.is_ok_and(is_newer)) {
                return Err(upgrade::not_ready(self.node(), "it runs the old release"));
            }
            upgrade::finish(&self.catalog, &self.leaders).await
        })
    }

    fn write<'a>(
        &'a self,
        snapshot: &'a Snapshot,
        table: TableId,
        rows: Gathered,
    ) -> BoxFuture<'a, Result<Saved>> {
        Box::pin(counted(self.transactions.write(snapshot.stamp, table, rows)))
    }

    fn begin(&self, sender: Sender, buffer_bytes: usize) -> Result<Arc<dyn Transaction>> {
        Ok(self.transactions.begin(sender, buffer_bytes))
    }

    fn find_stored<'a>(
        &'a self,
        stamp: Stamp,
        table: TableId,
        rows: &'a trefoil_model::Rows,
    ) -> BoxFuture<'a, Result<Vec<bool>>> {
        Box::pin(self.writer.find((stamp, table, rows), FindStored))
    }

    fn find_series<'a>(
        &'a self,
        stamp: Stamp,
        table: TableId,
        rows: &'a trefoil_model::Rows,
    ) -> BoxFuture<'a, Result<Vec<bool>>> {
        Box::pin(async move {
            self.catalog().require(Fix::NEW_SERIES_REFUSED_ALONE, "a lookup of series")?;
            self.writer.find((stamp, table, rows), FindSeries).await
        })
    }

    fn note_undated(&self, request: u128, time: Option<i64>) -> BoxFuture<'static, ()> {
        self.spread_undated(undated::Note { request, time })
    }

    fn take_undated(&self, request: u128) -> Option<i64> {
        self.undated.take(request)
    }

    fn may_lose<'a>(
        &'a self,
        table: TableId,
        filter: &'a trefoil_model::Filter,
        stamps: [Stamp; 2],
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(self.find_losses(table, filter, stamps))
    }

    fn count_to_delete<'a>(
        &'a self,
        snapshot: &'a Snapshot,
        table: TableId,
        rows: trefoil_model::Deletion,
    ) -> BoxFuture<'a, Result<trefoil_cluster::Counted>> {
        Box::pin(self.writer.count_rows(snapshot, table, rows))
    }

    fn delete(&self, counted: trefoil_cluster::Counted) -> BoxFuture<'_, Result<()>> {
        Box::pin(self.transactions.delete(counted))
    }

    fn checkpoint(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let Snapshot { stamp, catalog } = self.snapshot(None).await?;
            let partitions: Vec<_> =
                catalog.tables_at(stamp).flat_map(|entry| entry.partitions().cloned()).collect();
            let mut work: BTreeMap<NodeId, Vec<_>> = BTreeMap::new();
            let fences = fence_all(&self.leaders, &partitions, (Firmness::Confirmed, stamp)).await;
            for (partition, fence) in partitions.iter().zip(fences) {
                if self.catalog().partition(partition.key()).is_none() {
                    continue;
                }
                let fence = fence?;
                for node in partition.nodes() {
                    work.entry(node).or_default().push((partition.id, fence));
                }
            }
            let tidy =
                async |(node, partitions)| self.leaders.peers.call(node, &Tidy(partitions)).await;
            join_all(work.into_iter().map(tidy)).await.into_iter().flatten().collect()
        })
    }

    fn verify<'a>(&'a self, partitions: &'a [Arc<Partition>]) -> BoxFuture<'a, Vec<ReplicaAudit>> {
        Box::pin(async move {
            let each: Vec<_> =
                partitions.iter().map(|p| verify(self.leaders.clone(), p.clone())).collect();
            futures::stream::iter(each).buffered(VERIFIED_AT_ONCE).concat().await
        })
    }

    fn run_backup(
        &self,
        request: trefoil_backup::Request,
        by: Arc<trefoil_model::Client>,
    ) -> BoxFuture<'_, Result<trefoil_backup::Report>> {
        Box::pin(crate::backup::run(self, request, by))
    }

    fn backup_progress(&self, job: u64) -> Option<trefoil_backup::JobProgress> {
        self.backups.progress(job)
    }

    fn drain(&self, node: NodeId, draining: bool) -> BoxFuture<'_, Result<()>> {
        Box::pin(self.catalog.change(Change::Drain { node, draining }))
    }

    fn id(&self) -> trefoil_catalog::ClusterId {
        self.catalog.peers().cluster_id()
    }

    fn check_may_recover_alone(&self) -> Result<()> {
        self.recovery.check_is_permitted()
    }

    fn recover<'a>(
        &'a self,
        lost: &'a [NodeId],
        emptied: &'a [PartitionId],
    ) -> BoxFuture<'a, Result<Vec<String>>> {
        Box::pin(self.recovery.without(lost, emptied))
    }

    fn check_health(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let catalog = self.snapshot(None).await?.catalog;
            let shortcoming = own_shortcoming(&catalog, self.node(), &self.reporter.memberships());
            shortcoming.map_or(Ok(()), |why| Err(ErrorKind::Unavailable.error(why)))
        })
    }

    fn ask_about_queries<'a>(
        &'a self,
        node: NodeId,
        request: &'a QueriesRequest,
    ) -> BoxFuture<'a, Result<Vec<QueryReport>>> {
        Box::pin(async move { Ok(self.leaders.peers.call(node, request).await?) })
    }

    fn list_problem(&self, problem: trefoil_model::Problem) -> Box<dyn Send> {
        Box::new(self.reporter.notices.post_while_kept(problem))
    }

    fn status(&self) -> NodeStatus {
        self.reporter.status()
    }

    fn monitor(&self, node: NodeId, request: MonitorRequest) -> BoxFuture<'_, Result<Bytes>> {
        Box::pin(async move { self.leaders.peers.call(node, &request).await? })
    }

    fn reports(&self) -> BoxFuture<'_, Vec<(NodeId, Result<NodeReport>)>> {
        Box::pin(async move {
            let nodes: Vec<NodeId> = self.catalog().nodes.keys().copied().collect();
            let ask = async |node| {
                (node, self.leaders.peers.call(node, &Report).await.map_err(Into::into))
            };
            let reports: Vec<(_, Result<NodeReport>)> = join_all(nodes.into_iter().map(ask)).await;
            let answered = reports.iter().filter_map(|(_, report)| report.as_ref().ok());
            let newest =
                answered.map(|report| report.memberships.catalog_version).max().unwrap_or(0);
            let mut changes = self.catalog.copy.watch_all();
            let caught_up = changes.wait_for(|catalog| {
                catalog.version >= newest || {
                    self.catalog.hurry();
                    false
                }
            });
            drop(tokio::time::timeout(CATCH_UP_TIMEOUT, caught_up).await);
            reports
        })
    }
}

/// Why a replica could not start is its node's affair. To a query it is only missing.
fn as_missing(error: Error) -> Error {
    match error.kind.is_local_to_a_replica() {
        true => error,
        false => ErrorKind::Unavailable.error(error.message),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whatever_kept_a_replica_from_starting_sends_a_query_to_another() {
        for kind in [ErrorKind::StaleDisk, ErrorKind::Internal, ErrorKind::Corrupt, ErrorKind::Io] {
            assert!(as_missing(kind.error("why")).kind.is_local_to_a_replica(), "{kind:?}");
        }
    }
}

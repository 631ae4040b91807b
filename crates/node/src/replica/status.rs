//! All of a node's replicas added up, for the metrics and the console.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use trefoil_cluster::{NodeStatus, ReplicaStatus};
use trefoil_model::{PartitionId, ReplicaState, Task};

use super::local::LocalReplicas;
use crate::disk::size_and_available;
use crate::room::REPLICA_BYTES;

/// A replica that is ready is listed all the same if it lags this much.
const NOTABLE_LAG: Duration = Duration::from_millis(100);
const MAX_LISTED: usize = 128;

impl LocalReplicas {
    /// The bytes of each replica that the catalog has accepted. It visits them all.
    pub fn replica_bytes(&self) -> impl Iterator<Item = (PartitionId, u64)> {
        let counted = self.running().into_iter().filter(|it| it.counts_for(self.context.peers.me));
        counted.map(|replica| (replica.id, replica.store.stats().bytes))
    }

    /// The rows of each replica that is not sealed.
    pub fn rows_of_open_replicas(&self) -> impl Iterator<Item = (PartitionId, u64)> {
        let open = self.running().into_iter().filter(|it| it.partition.lock().seal().is_none());
        open.map(|replica| (replica.id, replica.store.stats().rows))
    }

    /// Fills in what concerns the replicas and their disk. It visits each replica, so it is no job for the
    /// control thread.
    pub fn describe(&self, status: &mut NodeStatus) {
        (status.disk_size, status.disk_free) =
            size_and_available(self.context.disk.root()).unwrap_or_default();
        status.states.insert("failed".into(), self.unstarted());
        for replica in self.running() {
            let (report, lag) = (replica.report(), replica.apply_lag.lock().lag(Instant::now()));
            let is_counted = replica.counts_for(self.context.peers.me);
            let state = if is_counted { report.state.name() } else { "rebuilding" };
            let is_adrift = replica.group.status().borrow().leader.is_none()
                && !replica.is_resting.load(Relaxed);

            *status.states.entry(state.into()).or_default() += 1;
            status.leaders += u64::from(report.leader);
            status.leaderless += u64::from(is_adrift && is_counted);
            status.stored_bytes += report.stats.bytes;
            status.buffer_bytes +=
                (replica.store.buffer_bytes() + replica.store.packed_bytes()) as u64;
            status.replica_bytes += REPLICA_BYTES;
            status.merge_debt = status.merge_debt.max(report.stats.merge_backlog);
            // One that is being rebuilt answers no query, so its lag harms none.
            if is_counted {
                status.lag_seconds = status.lag_seconds.max(lag.as_secs_f64());
            }
            if let Some(progress) = report.progress {
                let left = progress.total_bytes.saturating_sub(progress.done_bytes);
                status.rebuild_left[usize::from(!matches!(progress.task, Task::Copying(_)))] +=
                    left;
                status.rebuild_bytes += progress.total_bytes;
            }
            let is_settled = is_counted && report.state == ReplicaState::Ready && lag < NOTABLE_LAG;
            if !is_settled && status.unsettled.len() < MAX_LISTED {
                let (partition, progress) = (report.partition, report.progress);
                status.unsettled.push(ReplicaStatus {
                    partition,
                    state: state.into(),
                    lag,
                    progress,
                });
            }
        }
    }
}

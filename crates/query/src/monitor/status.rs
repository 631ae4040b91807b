//! A node's present state in a few numbers, and the gauges that are set from it.

use std::sync::Arc;
use std::time::Instant;

use chrono::Utc;
use parking_lot::Mutex;
use trefoil_cluster::NodeStatus;
use trefoil_model::Result;
use trefoil_resources::{Budget, metrics};
use trefoil_router::Class;

use super::{Monitor, Outcome, memory, off_thread};

/// Finding the status means visiting every replica. It is reused for this many times as long as that took, so
/// that no number of scrapers and consoles can take more than a small part of one core.
const REUSE: u32 = 100;
/// The states that an alert may name, and that must therefore be there while no replica is in them.
const STATES: [&str; 8] =
    ["ready", "sorting", "catching_up", "copying", "rebuilding", "repairing", "in_doubt", "failed"];

/// The status, and until when it will do.
#[derive(Default)]
pub(super) struct LatestStatus(Mutex<Option<(Arc<NodeStatus>, Instant)>>);

impl Monitor {
    /// This node's metrics, in Prometheus's text format. It asks no other node.
    pub async fn metrics(self: Arc<Self>, running_queries: usize) -> Result<String> {
        off_thread(move || {
            let status = self.status();
            metrics::render(|| self.set_gauges(&status, running_queries))
        })
        .await
    }

    /// Blocks.
    pub(super) fn status(&self) -> Arc<NodeStatus> {
        let (mut latest, began) = (self.status.0.lock(), Instant::now());
        if let Some((status, _)) = latest.as_ref().filter(|(_, until)| began < *until) {
            return status.clone();
        }
        let (status, cpu) = (self.cluster.clone(), cpu_time::ThreadTime::now());
        let status = Arc::new(status.status());
        latest.insert((status, began + cpu.elapsed() * REUSE)).0.clone()
    }

    fn set_gauges(&self, status: &NodeStatus, running_queries: usize) {
        let limit = self.cluster.catalog().capacity_of(self.cluster.node());
        for (gauge, value) in [
            (&metrics::QUERIES_RUNNING, running_queries as u64),
            (&metrics::CATALOG_LEADER, status.catalog_leader.into()),
            (&metrics::LEADERS, status.leaders),
            (&metrics::LEADERLESS, status.leaderless),
            (&metrics::PEERS_SUSPECTED, status.suspects),
            (&metrics::REPLICA_LIMIT, limit),
            (&metrics::MERGE_DEBT, status.merge_debt),
            (&metrics::STORED_BYTES, status.stored_bytes),
            (&metrics::ZONES_AT_RISK, status.zones_at_risk.unwrap_or(0)),
            (&metrics::REPAIRS_HELD_BACK, status.repairs_held_back),
            (&metrics::DISK_FREE, status.disk_free),
            (&metrics::DISK_SIZE, status.disk_size),
            (&metrics::MEMORY, status.memory_bytes),
            (&metrics::MEMORY_BUDGET, Budget::current().total()),
        ] {
            gauge.set(value as f64);
        }
        metrics::APPLY_LAG.set(status.lag_seconds);
        metrics::UPTIME.set(status.uptime_seconds);
        metrics::CPU.inc_by((status.cpu_seconds - metrics::CPU.get()).max(0.0));
        for state in STATES {
            metrics::REPLICAS
                .with([state])
                .set(status.states.get(state).map_or(0.0, |&it| it as f64));
        }
        for (task, bytes) in ["copying", "sorting"].into_iter().zip(status.rebuild_left) {
            metrics::REBUILD_LEFT.with([task]).set(bytes as f64);
        }
        if let Some(expires) = status.certificate_expires {
            metrics::CERTIFICATE_LEFT.with(["node"]).set((expires - Utc::now().timestamp()) as f64);
        }
        for row in memory::rows(status).iter().filter(|row| row.cache.is_none()) {
            metrics::SHARE_SIZE.with([&row.share]).set(row.budget_bytes as f64);
            if let Some(used) = row.used_bytes {
                metrics::SHARE_USED.with([&row.share]).set(used as f64);
            }
        }
        declare_series();
    }
}

/// Prometheus cannot see a series rise from nothing, so those that alerts watch are there from the start.
fn declare_series() {
    for class in [Class::Panel, Class::Analyst].map(Class::name) {
        metrics::QUERY_WAIT.with([class]);
        for outcome in [Outcome::Finished, Outcome::Refused, Outcome::Failed, Outcome::Cancelled] {
            metrics::QUERIES.with([class, outcome.name()]);
        }
    }
    _ = ["saved", "refused", "unknown"].map(|outcome| metrics::WRITES.with([outcome]));
    _ = ["catalog", "partition"].map(|group| metrics::ELECTIONS.with([group]));
    _ = ["log", "replica"].map(|file| metrics::FSYNC.with([file]));
}

//! What one node's engine asks another's, for the `system` tables and the console.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_model::{Client, NodeId, SnapshotId, UserId};
use trefoil_router::Class;
use trefoil_store::Reads;

use crate::{Cluster, PhaseTimes};

/// The most rows that all nodes together send for one `system` table.
const MAX_ROWS: usize = 100_000;

/// What one node asks another about itself.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum MonitorRequest {
    /// Its status, and so many of the latest steps of its activity.
    Status(usize),
    /// Its rows of `system.memory`.
    Memory,
    /// Its rows of `system.query_totals`.
    Totals(Selection),
    /// Its rows of `system.slow_queries`.
    Slow(Selection),
    /// Its rows of `system.connections`.
    Connections(Selection),
    /// Carries out a signal. The reply has a row for each client with that process id, which says whether it may be sent it.
    Signal(Signal),
}

/// What `pg_cancel_backend` or `pg_terminate_backend` asks for.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Signal {
    /// The process id of a client.
    pub pid: i32,
    /// Whether its connection is to end, and not only its statement.
    pub terminates: bool,
    /// The user whose client it must be, unless an admin is asking.
    pub only: Option<UserId>,
}

/// Which rows about queries are wanted.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Selection {
    /// The user whose queries they must be, unless an admin is asking.
    pub only: Option<UserId>,
    /// How many at most. Those that took longest are sent.
    pub limit: usize,
}

impl Selection {
    /// One node's share of a `system` table's rows.
    pub fn new(cluster: &dyn Cluster, only: Option<UserId>) -> Self {
        Self { only, limit: MAX_ROWS / cluster.catalog().nodes.len().max(1) }
    }

    /// Keeps the wanted rows. `key` gives a row's user and how long it took.
    pub fn apply<Row>(
        self,
        mut rows: Vec<Row>,
        key: fn(&Row) -> (Option<UserId>, Duration),
    ) -> Vec<Row> {
        rows.retain(|row| self.only.is_none_or(|user| key(row).0 == Some(user)));
        if rows.len() > self.limit {
            rows.select_nth_unstable_by_key(self.limit, |row| std::cmp::Reverse(key(row).1));
            rows.truncate(self.limit);
        }
        rows
    }
}

/// What one node asks another about its queries.
#[derive(Serialize, Deserialize)]
pub enum QueriesRequest {
    /// The running ones: all, or those of one user.
    Running(Option<UserId>),
    /// Stops the one with this id. The reply lists it if it was running, and its state says
    /// whether it was stopped.
    Cancel(u64),
    /// Stops the statement of the PostgreSQL connection that has this process id and secret, if there is one.
    Interrupt(i32, i32),
}

/// A row of `system.queries`.
#[derive(Clone, Serialize, Deserialize)]
pub struct QueryReport {
    /// Its id, which is unique in the cluster.
    pub id: u64,
    /// The node that was asked.
    pub node: NodeId,
    /// Who asked.
    pub client: Option<Arc<Client>>,
    /// The beginning of its text, without secrets.
    pub sql: String,
    /// Whether its plan came from the cache.
    pub cached: bool,
    /// The class that it was admitted in.
    pub class: Class,
    /// `running`, or its outcome.
    pub state: String,
    /// The phase that it is in, or if it has ended, the one that took longest.
    pub phase: String,
    /// The stamp that it reads at.
    pub snapshot: Option<SnapshotId>,
    /// The layouts that it has read, separated by commas.
    pub layouts: String,
    /// How many blocks it has read.
    pub blocks: u64,
    /// How many rows it has given.
    pub rows: u64,
    /// When it began, in microseconds since 1970.
    pub started: i64,
    /// Where its time went.
    pub phases: PhaseTimes,
    /// The processor time of its scans.
    pub replica_cpu: Duration,
    /// What its scans have read from disk.
    pub reads: Reads,
    /// The request to a replica that took longest, and its node.
    pub slowest: Option<(Duration, NodeId)>,
    /// Why it failed.
    pub error: Option<String>,
}

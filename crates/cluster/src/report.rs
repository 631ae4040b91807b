//! What a node says about itself.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_auth::CertificateReport;
use trefoil_catalog::Memberships;
use trefoil_model::{PartitionId, Problem, ReplicaReport, TaskProgress};

/// One node, as it sees itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    /// Whether it is a voter of the catalog.
    pub catalog_voter: bool,
    /// Whether it leads the catalog.
    pub catalog_leader: bool,
    /// Seconds since its process started.
    pub uptime_seconds: f64,
    /// CPU-seconds that it and its workers have used.
    pub cpu_seconds: f64,
    /// Its resident memory, with that of its workers.
    pub memory_bytes: u64,
    /// The most resident memory that it has had.
    pub peak_memory_bytes: u64,
    /// What its wall clock says, in microseconds since 1970.
    pub clock: i64,
    /// The cluster's time at that moment, if it is a voter of the catalog and knows it.
    pub cluster_time: Option<i64>,
    /// The release of Trefoil that it runs.
    pub release: String,
    /// The version of the formats that it writes, and the newest that it knows.
    pub formats: [u8; 2],
    /// Its certificates, if it uses TLS.
    pub certificate: Option<CertificateReport>,
    /// Its replicas.
    pub replicas: Vec<ReplicaReport>,
    /// Its members of Raft groups.
    pub memberships: Memberships,
    /// What it knows to be wrong with itself.
    pub problems: Vec<Problem>,
}

/// What a node says about itself to monitoring. Its size does not grow with the number of its replicas.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Whether it leads the catalog.
    pub catalog_leader: bool,
    /// Seconds since its process started.
    pub uptime_seconds: f64,
    /// CPU-seconds that it and its workers have used.
    pub cpu_seconds: f64,
    /// Its resident memory, with that of its workers.
    pub memory_bytes: u64,
    /// The part of that which is its workers'.
    pub worker_bytes: u64,
    /// The part which is rows that have yet to be flushed.
    pub buffer_bytes: u64,
    /// About the part which its replicas take by merely existing.
    pub replica_bytes: u64,
    /// All the memory that it may use.
    pub memory_budget: u64,
    /// The free bytes on its data disk.
    pub disk_free: u64,
    /// The size of that disk.
    pub disk_size: u64,
    /// The size of its replicas' files.
    pub stored_bytes: u64,
    /// When its certificate expires, in seconds since 1970.
    pub certificate_expires: Option<i64>,
    /// How many nodes have lately failed to answer it.
    pub suspects: u64,
    /// How many partitions it leads.
    pub leaders: u64,
    /// How many of its Raft groups need a leader and have none that it knows of.
    pub leaderless: u64,
    /// How many of its replicas are in each state of `system.replicas`.
    pub states: BTreeMap<String, u64>,
    /// The greatest lag of any of them.
    pub lag_seconds: f64,
    /// The most segments that any of them is behind with merging.
    pub merge_debt: u64,
    /// The bytes that they have yet to copy from peers, and to sort.
    pub rebuild_left: [u64; 2],
    /// All the bytes of those tasks.
    pub rebuild_bytes: u64,
    /// If it leads the catalog of a cluster with zones: how many of them could not be lost.
    pub zones_at_risk: Option<u64>,
    /// If it leads the catalog: how many replicas are not rebuilt or moved, for want of room.
    pub repairs_held_back: u64,
    /// Some of the replicas that are not ready, or that lag.
    pub unsettled: Vec<ReplicaStatus>,
}

/// A replica that needs a closer look.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// Its partition.
    pub partition: PartitionId,
    /// Its state in `system.replicas`.
    pub state: String,
    /// For how long it has held a committed write without applying it.
    pub lag: Duration,
    /// How far it has got with being rebuilt.
    pub progress: Option<TaskProgress>,
}

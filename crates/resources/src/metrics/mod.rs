//! Everything that a node counts or times, in one list.
//!
//! To add a metric, add it to the list and use it from anywhere: `metrics::HEDGES.inc()`, or
//! `metrics::FSYNC.with(["log"]).observe(took.as_secs_f64())` if it has labels. Prometheus sees its name with
//! `trefoil_` before it, and with `_total` after it if it is a counter. Times are in seconds and sizes in bytes.
//!
//! A counter costs one atomic addition, and a histogram two. That is nothing for each query, write or
//! file, and too much for each row. Worker processes have metrics too, but nobody reads them: count in the node.

mod family;
mod histogram;
mod text;

use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;

pub use family::Family;
pub use histogram::{Buckets, Histogram};
pub use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
pub use text::render;

/// A counter of time.
pub type Seconds = Counter<f64, AtomicU64>;

/// A number that can go up and down.
pub type Gauge = prometheus_client::metrics::gauge::Gauge<f64, AtomicU64>;

/// Declares each metric as a static, and the function that registers them all.
macro_rules! metrics {
    ($($id:ident: $kind:ident $([$($label:ident),+])? = $name:literal, $help:literal;)*) => {
        $(metrics!(@one $id $kind $help $($($label)+)?);)*

        fn register_all(registry: &mut Registry) {
            $(registry.register($name, $help, $id.clone());)*
        }
    };
    (@one $id:ident $kind:ident $help:literal) => {
        #[doc = $help]
        pub static $id: LazyLock<$kind> = LazyLock::new(Default::default);
    };
    (@one $id:ident $kind:ident $help:literal $($label:ident)+) => {
        #[doc = $help]
        pub static $id: LazyLock<Family<$kind, { [$(stringify!($label)),+].len() }>> =
            LazyLock::new(|| Family::new([$(stringify!($label)),+]));
    };
}

metrics! {
    // Queries that clients sent to this node.
    QUERIES: Counter[class, outcome] = "queries", "Queries that have ended: finished, failed, refused or cancelled";
    QUERY_WAIT: Histogram[class] = "query_wait_seconds", "The time that a query took, apart from sending its rows, unless it was refused or failed";
    QUERY_PHASES: Seconds[class, phase] = "query_phase_seconds", "The time that queries have spent in each phase";
    QUERIES_RUNNING: Gauge = "queries_running", "Queries that are waiting or running";
    LAYOUT_SCANS: Counter[table, layout] = "layout_scans", "Scans of which a layout answered all or part";
    HEDGES: Counter = "hedges", "Requests that were sent to a second replica because the first was slow";

    // The scans that this node runs for any node's queries.
    BACKLOG: Gauge = "scan_backlog", "How many panels' scans have been waiting for a processor, over about the last second";
    TOLL: Gauge = "toll", "The factor by which routing multiplies the prices of this node's replicas. It is 1 unless the node is short of processors";

    // Writes that clients sent to this node.
    WRITES: Counter[outcome] = "writes", "Batches of rows that have ended: saved, refused or unknown";
    PREPARED_COMMITS: Counter[outcome] = "prepared_commits", "Large commits that a replica had prepared: adopted, or void and applied again";
    WRITE_WAIT: Histogram = "write_wait_seconds", "The time until a majority held a batch of rows";
    ROWS_WRITTEN: Counter = "rows_written", "Rows that were saved";

    // This node's logs.
    ELECTIONS: Counter[group] = "elections", "Times that this node took the lead of the catalog or of a partition";
    LEADERS: Gauge = "leaders", "Partitions that this node leads";
    LEADERLESS: Gauge = "groups_without_leader", "Raft groups in which this node knows of no leader, and needs one";
    STAMP_REQUESTS: Counter[role] = "stamp_requests", "Requests for stamps that this node has answered, as the catalog's leader or as a proxy";
    CATALOG_LEADER: Gauge = "catalog_leader", "1 if this node leads the catalog";
    PEERS_SUSPECTED: Gauge = "peers_suspected", "Nodes that have lately failed to answer this one";

    // This node's replicas.
    REPLICAS: Gauge[state] = "replicas", "Replicas on this node, by their state in system.replicas";
    REPLICA_LIMIT: Gauge = "replica_limit", "How many replicas this node has room for";
    APPLY_LAG: Gauge = "apply_lag_seconds", "The longest that any replica has held a committed write without applying it";
    MERGE_DEBT: Gauge = "merge_debt_segments", "The most segments that any replica is behind with merging";
    STORED_BYTES: Gauge = "stored_bytes", "The size of the replicas' files";
    REBUILD_LEFT: Gauge[task] = "rebuild_left_bytes", "What replicas have yet to copy from peers, and to sort into their own order";
    REBUILD_COPIED: Counter = "rebuild_copied_bytes", "Bytes of replicas that were fetched from peers";
    REBUILDS: Counter = "rebuilds", "Replicas that were copied whole from a peer";
    REPLICAS_KEPT: Counter = "replicas_kept", "Replicas that came back to this node while it still had their files";
    DAMAGE: Counter = "damaged_replicas", "Times that a replica was found damaged";

    // The cluster, on the catalog's leader. They are 0 on every other node.
    ZONES_AT_RISK: Gauge = "zones_at_risk", "Zones that the cluster could not lose, as the catalog's leader sees it";
    REPAIRS_HELD_BACK: Gauge = "repairs_held_back", "Replicas that the catalog's leader does not rebuild, for want of room";

    // The disk.
    FSYNC: Histogram[file] = "fsync_seconds", "The time to make a write durable, in the log or in a replica's files";
    DISK_FREE: Gauge = "disk_free_bytes", "The free space on the data disk";
    DISK_SIZE: Gauge = "disk_size_bytes", "The size of the data disk";

    // The process, with its workers.
    CPU: Seconds = "cpu_seconds", "Processor time";
    UPTIME: Gauge = "uptime_seconds", "The time since the node started";
    CERTIFICATE_LEFT: Gauge[certificate] = "certificate_left_seconds", "The time until the node's certificate expires, if it has one";
    MEMORY: Gauge = "memory_bytes", "Resident memory";
    HEAP: Gauge[state] = "heap_bytes", "The node's heap, without buffers of 32 MiB or more: live, holes between those, free, or metadata";
    MEMORY_BUDGET: Gauge = "memory_budget_bytes", "The setting --memory";
    MEMORY_SHORT: Seconds = "memory_short_seconds", "The time for which the node has been close to its budget";
    MEMORY_GUARD_TRIPS: Counter = "memory_guard_trips", "The times that the node has passed its budget so far that it stopped taking loads and queries";
    ACCOUNT_USED: Gauge[account] = "memory_account_bytes", "What is charged to each account";
    SHARE_SIZE: Gauge[share] = "memory_share_bytes", "The size of each share of the budget";
    SHARE_USED: Gauge[share] = "memory_share_used_bytes", "What is in use of each share";
    CACHE_HITS: Counter[cache] = "cache_hits", "Lookups that found their entry";
    CACHE_MISSES: Counter[cache] = "cache_misses", "Lookups that did not find their entry";
    CACHE_BYTES: Gauge[cache] = "cache_bytes", "The memory that a cache holds";
    CACHE_CAPACITY: Gauge[cache] = "cache_capacity_bytes", "The memory that a cache may hold";
}

//! What a node is told when it starts.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use trefoil_auth::Tls;
use trefoil_catalog::{Addresses, ClusterId};
use trefoil_model::NodeId;

pub(crate) const DEFAULT_GRACE: Duration = Duration::from_secs(300);

/// A node's configuration.
#[derive(Clone, Debug, Default)]
pub struct Config {
    /// The number that the node asks for when it first joins. By default, the next unused one.
    pub id: Option<NodeId>,
    /// Where all its state lives.
    pub data_dir: PathBuf,
    /// Where others reach it.
    pub advertise: Addresses,
    /// The peer addresses of a few nodes of the cluster. A node with an empty disk joins through
    /// them, and any node looks there for peers that have moved.
    /// A node that runs alone admits others only if this names one.
    pub join: Vec<String>,
    /// The cluster that it belongs to. It runs in no other, except one that has replaced this one.
    pub cluster: Option<ClusterId>,
    /// The rows in each block that its replicas write.
    pub block_rows: Option<usize>,
    /// The size at which a replica's buffer is flushed.
    pub buffer_bytes: Option<usize>,
    /// The memory that all its queries together may use, if not their share of the budget.
    pub query_memory_bytes: Option<usize>,
    /// How long a query takes to be logged as slow. By default that depends on its class.
    pub slow_query: Option<Duration>,
    /// How long a replica may always keep a panel waiting, before it is hedged or counts as late.
    pub tolerated_wait: Option<Duration>,
    /// The cores that it should count on; all of the machine's by default.
    pub threads: Option<usize>,
    /// How much of each log to keep behind the flushed data, for followers that fall behind.
    pub log_tail_bytes: Option<u64>,
    /// How much of its log a replica may have yet to flush before it takes no more.
    pub log_limit_bytes: Option<u64>,
    /// The size at which its write-ahead log drops old files.
    pub wal_bytes: Option<u64>,
    /// How long a partition that it leads goes without a write before it is sealed; five minutes by
    /// default.
    pub seal_after: Option<Duration>,
    /// How many replicas it has room for. By default, as many as its memory budget allows.
    pub max_replicas: Option<u64>,
    /// The free bytes on its disk below which it has the trash purged. By default a twentieth of the
    /// disk, from 128 MiB to 16 GiB.
    pub keep_free: Option<u64>,
    /// The failure domains that it is in, widest first, such as `a/rack3/host7`.
    pub zone: Option<String>,
    /// How long another node may be away before its replicas are rebuilt; five minutes by default.
    /// The setting of whichever node leads the catalog counts.
    pub grace: Option<Duration>,
    /// The bytes of checkpoints that it sends in a second, and as many that it receives; 128 MiB by
    /// default.
    pub copy_rate: Option<u64>,
    /// How often it sets out to check all its replicas; every hour by default.
    pub scrub_interval: Option<Duration>,
    /// The most nodes that share a proxy for their stamps; 32 by default. A cluster of no more nodes
    /// than this has no proxies.
    pub stamp_group: Option<usize>,
    /// A directory off the data disk that does not outlive a reboot, for the mark by which a node
    /// knows that its disk is as it left it. `/dev/shm` by default, where there is one.
    pub mark_dir: Option<PathBuf>,
    /// With this, it talks only to peers that show a certificate of the cluster's.
    pub tls: Option<Arc<Tls>>,
}

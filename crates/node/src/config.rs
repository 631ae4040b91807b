//! What a node is told when it starts.

use std::path::PathBuf;

use trefoil_catalog::Addresses;
use trefoil_model::NodeId;

/// A node's configuration.
#[derive(Clone, Debug, Default)]
pub struct Config {
    /// The number that the node asks for when it first joins. By default, the next unused one.
    pub id: Option<NodeId>,
    /// Where all its state lives.
    pub data_dir: PathBuf,
    /// Where others reach it.
    pub advertise: Addresses,
    /// The peer addresses of a few nodes of the cluster. Only a node with an empty disk uses them.
    ///
    /// If the list is empty, or starts with the node's own address and no other node on it has a
    /// cluster, the node founds one.
    pub join: Vec<String>,
    /// The memory that all its queries together may use; 1 GiB by default.
    pub query_memory_bytes: Option<usize>,
    /// The cores that it should count on; all of the machine's by default.
    pub threads: Option<usize>,
    /// How much of each log to keep behind the flushed data, for followers that fall behind.
    pub log_tail_bytes: Option<u64>,
}

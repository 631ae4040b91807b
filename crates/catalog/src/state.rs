//! The catalog's contents, and the questions that can be asked of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{Filter, MemberId, NodeId, PartitionId, Stamp, Table, TableId, TimeRange};

/// Everything that the cluster has agreed on, at one version. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    /// Counts the changes so far.
    pub version: u64,
    /// Every node that has joined.
    pub nodes: BTreeMap<NodeId, Arc<NodeEntry>>,
    /// Every table, including dropped ones that older snapshots can still read.
    pub tables: BTreeMap<TableId, Arc<TableEntry>>,
    /// The nodes that should be the catalog's voters: the first three to join, or five.
    pub voters: Vec<MemberId>,
    /// No partition is placed until this many nodes have joined, so that a cluster which is still
    /// forming does not settle for fewer replicas.
    pub expected_nodes: usize,
    /// How many partitions have ever been placed.
    pub partitions_placed: u64,
    /// The last id given to a table or a partition.
    pub last_id: u64,
}

/// A node of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEntry {
    /// Its identity in Raft groups.
    pub member: MemberId,
    /// The random id of its data directory.
    pub disk: u128,
    /// Where it is reached.
    pub addresses: Addresses,
}

/// Where a node is reached, each as `host:port`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addresses {
    /// By other nodes.
    pub peer: String,
    /// By PostgreSQL clients.
    pub postgres: String,
    /// By HTTP clients.
    pub http: String,
    /// By Flight SQL clients.
    pub flight: String,
}

/// A table and its partitions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableEntry {
    /// The table's id.
    pub id: TableId,
    /// Its definition.
    pub table: Arc<Table>,
    /// Tells a retry of the request that created it from another table of the same name.
    pub request: u64,
    /// Snapshots from this stamp on see it...
    pub created: Stamp,
    /// ...and from this one on no longer do.
    pub dropped: Option<Stamp>,
    /// Its windows, by their first microsecond.
    pub windows: BTreeMap<i64, Arc<Window>>,
}

/// The partitions of one table for one span of time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    /// The times that it covers.
    pub time: TimeRange,
    /// One partition for each shard. Their number never changes.
    pub partitions: Vec<Arc<Partition>>,
}

/// One shard of one window: one log, and its replicas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    /// The partition's id.
    pub id: PartitionId,
    /// Its table.
    pub table: TableId,
    /// Its window.
    pub time: TimeRange,
    /// Its shard.
    pub shard: u32,
    /// Its replicas, each on a different node: three, unless the cluster had fewer nodes.
    pub replicas: Vec<Placement>,
    /// The node that should lead its log while it is healthy.
    pub preferred_leader: NodeId,
}

/// Where one replica lives, and in which order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Who holds it.
    pub member: MemberId,
    /// Its position in the table's layouts.
    pub layout: usize,
}

impl Catalog {
    /// The tables that a snapshot at `stamp` sees.
    pub fn tables_at(&self, stamp: Stamp) -> impl Iterator<Item = &Arc<TableEntry>> {
        self.tables.values().filter(move |entry| {
            entry.created <= stamp && entry.dropped.is_none_or(|dropped| stamp < dropped)
        })
    }

    /// The table that a snapshot at `stamp` knows by this name.
    pub fn table_at(&self, name: &str, stamp: Stamp) -> Option<&Arc<TableEntry>> {
        self.tables_at(stamp).find(|entry| entry.table.name == name)
    }
}

impl Partition {
    /// The nodes that hold its replicas.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.replicas.iter().map(|replica| replica.member.node)
    }
}

impl TableEntry {
    /// All the table's partitions, oldest window first.
    pub fn partitions(&self) -> impl Iterator<Item = &Arc<Partition>> {
        self.windows.values().flat_map(|window| &window.partitions)
    }

    /// The partitions that can hold rows which pass `filter`.
    pub fn partitions_matching(&self, filter: &Filter) -> Vec<Arc<Partition>> {
        let mut matching = Vec::new();
        for window in self.windows.values().filter(|window| window.time.overlaps(filter.time)) {
            let shards = self.table.shards_matching(filter, window.partitions.len() as u32);
            matching.extend(shards.iter().map(|&shard| window.partitions[shard as usize].clone()));
        }
        matching
    }
}

//! What placement knows of the nodes besides the catalog: who answers, and how full each disk is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{NodeId, PartitionId};

/// The size of every disk, while none is known.
const ASSUMED_DISK: f64 = (1u64 << 40) as f64;

/// How full a node may be once it has taken a replica, in percent of its [capacity](DiskReport::capacity).
/// Writes stop at 100.
pub(crate) mod limit {
    /// A replica that stands in for one in another failure domain, and goes back if that returns.
    pub const STOPGAP: u64 = 50;
    /// A replica that is moved although it is sound where it is.
    pub const MOVE: u64 = 85;
    /// A replica that restores redundancy. Fuller nodes are also avoided by new windows.
    pub const REPAIR: u64 = 90;
    /// A node that is fuller than this gives replicas away, whatever its share.
    pub const OVERFULL: u64 = 95;
}

/// What a node says about its disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskReport {
    /// The size of its file system, by which the node is weighed. Zero if that is unknown.
    pub size: u64,
    /// How many more bytes fit before it refuses writes.
    pub free: u64,
    /// The bytes of its whole replicas.
    pub stored: u64,
    /// The same for each of them. A summary leaves this empty.
    pub replicas: BTreeMap<PartitionId, u64>,
    /// The rows of those that are not sealed. A summary leaves this empty too.
    pub rows: BTreeMap<PartitionId, u64>,
    /// The layout of each replica that was replaced while the node was away, and whose files it still has.
    pub spares: BTreeMap<PartitionId, usize>,
}

impl DiskReport {
    /// The bytes that its replicas could take. Whatever else is on the disk does not count.
    pub fn capacity(&self) -> u64 {
        self.stored.saturating_add(self.free)
    }

    /// The report without its lists, whose size does not grow with the replicas.
    pub fn summary(&self) -> Self {
        Self { size: self.size, free: self.free, stored: self.stored, ..Self::default() }
    }
}

/// How the nodes are doing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Health {
    /// Those that do not answer now. They get nothing new.
    pub down: BTreeSet<NodeId>,
    /// Those among them that have been down for longer than the grace time. They are replaced.
    pub lost: BTreeSet<NodeId>,
    /// Those on which a replica would get nowhere for now. They get only what no other node can take.
    pub stuck: BTreeSet<NodeId>,
    /// Whether one that was lost has only just returned, and may still be finding its spares.
    pub is_any_returning: bool,
    /// Their disks. One that is missing here is taken to be of the average size, and to have room.
    pub disks: BTreeMap<NodeId, Arc<DiskReport>>,
}

impl Health {
    pub(crate) fn mean_disk_size(&self) -> f64 {
        let known = || self.disks.values().map(|disk| disk.size as f64).filter(|&size| size > 0.0);
        match known().count() {
            0 => ASSUMED_DISK,
            count => known().sum::<f64>() / count as f64,
        }
    }

    /// The size by which each node is weighed.
    pub(crate) fn disk_sizes(&self) -> impl Fn(NodeId) -> f64 {
        let mean = self.mean_disk_size();
        move |node| self.disks.get(&node).filter(|it| it.size > 0).map_or(mean, |it| it.size as f64)
    }
}

//! The sizes that shape a replica, and whose it is.

use serde::{Deserialize, Serialize};
use trefoil_model::{PartitionId, TimeRange};

/// The partition that a replica is a copy of. Its manifest names it, since a folder that has been put in
/// the wrong place is well formed in every other way. An export has none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// The cluster's id.
    pub cluster: u128,
    /// The partition's id in that cluster.
    pub partition: PartitionId,
}

impl Owner {
    /// That of files which belong to no cluster.
    pub const NONE: Self = Self { cluster: 0, partition: PartitionId::CATALOG };
}

/// Sizes that shape a replica's files. The defaults suit production; tests shrink them.
#[derive(Clone, Debug)]
pub struct Options {
    /// The rows in a block, which is the least that a scan can read.
    pub block_rows: usize,
    /// Recent rows are stored as pages where so many series or more lie side by side, on average.
    pub page_lanes: usize,
    /// A memtable that takes this much memory wants a flush. At twice this size it is full.
    pub buffer_bytes: usize,
    /// The largest segment, counting 16 bytes a row, 8 a value, and text. Writing one takes about
    /// a fiftieth as much memory, and a sixth if its rows come in another order. So does gathering
    /// settled segments into one, which may be eight times as large.
    pub segment_bytes: usize,
    /// Files that name another owner are refused as damaged.
    pub owner: Owner,
    /// The times that its partition covers, unless those are one `time_window` of the table.
    pub window: Option<TimeRange>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            block_rows: 4096,
            page_lanes: 5,
            buffer_bytes: 32 << 20,
            segment_bytes: 1536 << 20,
            owner: Owner::NONE,
            window: None,
        }
    }
}

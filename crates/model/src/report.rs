//! What a replica says about itself: to the router, to the `system` tables and to `verify`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Cost, LogIndex, NodeId, PartitionId, Result};

/// What a scan of one replica would cost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Estimate {
    /// The blocks that it would read, the buffer's included.
    pub blocks: u64,
    /// Those of them that are still in the order of the replica that they were copied from.
    pub unsorted_blocks: u64,
    /// The cost of reading what it wants of the files.
    pub in_files: Cost,
    /// The same for the buffer.
    pub in_buffer: Cost,
    /// About the share of its rows that are in files.
    pub flushed: f32,
    /// The rows in the blocks.
    pub rows: u64,
    /// About how many of those rows pass the filter.
    pub matching_rows: u64,
    /// All the blocks that the replica has.
    pub total_blocks: u64,
}

/// The size and shape of a replica's data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStats {
    /// The last entry applied.
    pub applied: LogIndex,
    /// The last entry whose effects are in files.
    pub flushed: LogIndex,
    /// Live rows.
    pub rows: u64,
    /// Rows not yet in a segment.
    pub buffered_rows: u64,
    /// Bytes on disk.
    pub bytes: u64,
    /// Distinct combinations of tags.
    pub series: u64,
    /// Segments.
    pub segments: u64,
    /// How many fewer there would be if merging were not behind.
    pub merge_backlog: u64,
    /// Segments that are still in another replica's order.
    pub foreign_segments: u64,
    /// Their bytes on disk.
    pub foreign_bytes: u64,
    /// The digest of the live rows, as kept while entries applied.
    pub digest: u128,
}

/// How far a replica can be relied on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaState {
    /// Whole, and in its own order.
    Ready,
    /// Whole, but some segments are still in the order of the peer that they were copied from.
    Sorting,
    /// Behind its log, and applying it.
    CatchingUp,
    /// Behind what is left of the log, and copying a peer's checkpoint.
    Copying,
    /// Found damaged, for the reason given, and out of service until a peer's checkpoint replaces it.
    Repairing(String),
    /// Restarted on a disk that may be old, and waiting for its peers to show that it is not.
    InDoubt(String),
    /// Out of service, for the reason given.
    Failed(String),
}

impl ReplicaState {
    /// The word in `system.replicas`.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Ready => "ready",
            Self::Sorting => "sorting",
            Self::CatchingUp => "catching_up",
            Self::Copying => "copying",
            Self::Repairing(_) => "repairing",
            Self::InDoubt(_) => "in_doubt",
            Self::Failed(_) => "failed",
        }
    }
}

/// One replica, as its node sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaReport {
    /// The partition that it is a copy of.
    pub partition: PartitionId,
    /// How far it can be relied on.
    pub state: ReplicaState,
    /// Whether it leads the partition's log.
    pub leader: bool,
    /// The first entry that its log still holds.
    pub first_index: LogIndex,
    /// The last entry that it knows to be committed.
    pub committed: LogIndex,
    /// Its data.
    pub stats: ReplicaStats,
    /// How far it has got, if it is being made from a peer's files.
    pub progress: Option<TaskProgress>,
}

/// The stages of making a replica from a peer's files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Task {
    /// Fetching them as they are, from this node.
    Copying(NodeId),
    /// Checking those that it has fetched.
    Checking,
    /// Rewriting them in its own order.
    Sorting,
}

/// How far a replica has got with a [`Task`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskProgress {
    /// What it is doing.
    pub task: Task,
    /// The bytes that are done.
    pub done_bytes: u64,
    /// All the bytes.
    pub total_bytes: u64,
    /// How long the rest will take at the pace so far, once there is one.
    pub time_left: Option<Duration>,
}

/// A replica's content, recomputed from its stored rows. Equal on all replicas at one log position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    /// Live rows.
    pub rows: u64,
    /// The digest of the live rows.
    pub digest: u128,
    /// The digest of what older snapshots depend on: the stamps and replaced rows above the horizon.
    pub history: u128,
}

/// One replica's part in a `verify`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaAudit {
    /// The partition.
    pub partition: PartitionId,
    /// The node that holds the replica.
    pub node: NodeId,
    /// The log position at which it was asked, if the partition had a leader to choose one.
    pub index: Option<LogIndex>,
    /// What it found, or why it could not say.
    pub outcome: Result<Audit>,
}

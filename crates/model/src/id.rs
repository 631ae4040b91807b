//! Names for things, and places in a log. Each is its own type so that none can stand in for another.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Stamp;

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number! {
    /// A node, numbered from 1.
    NodeId(u32)
}
number! {
    /// A table. A name can be used again after `DROP TABLE`; an id never is.
    TableId(u64)
}
number! {
    /// One shard of one time window of one table, and the Raft group that holds its log.
    PartitionId(u64)
}
number! {
    /// An entry's place in a log, from 1.
    LogIndex(u64)
}
number! {
    /// A Raft term.
    Term(u64)
}

impl PartitionId {
    /// The Raft group that replicates the catalog.
    pub const CATALOG: Self = Self(0);

    /// The group, as a message names it.
    pub fn describe(self) -> String {
        if self == Self::CATALOG { "the catalog".into() } else { format!("partition {self}") }
    }
}

/// A node as a member of Raft groups.
///
/// A node that lost its disk has forgotten its votes, so it comes back as a new incarnation, which
/// no group mistakes for the old one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MemberId {
    /// Where the member runs.
    pub node: NodeId,
    /// How many disks the node had before this one.
    pub incarnation: u32,
}

impl fmt::Display for MemberId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.node, self.incarnation)
    }
}

/// An entry of a log. The default is the place before the first entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    /// The entry's index.
    pub index: LogIndex,
    /// The term of the leader that appended it.
    pub term: Term,
}

/// The end of a confirmed leader's log, noted after a query had its stamp.
///
/// Every write of the partition that is stamped at or before the query, and is ever saved, lies at
/// or below this index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fence {
    /// The leader's last index, which may not be committed yet.
    pub index: LogIndex,
    /// The leader's term.
    pub term: Term,
}

impl Fence {
    /// Whether a replica that has applied up to `applied` holds every write behind the fence.
    ///
    /// An entry of a later term does as well as the index: whatever the fenced leader appended
    /// either precedes that entry or is lost for good.
    pub fn is_passed_by(self, applied: LogPosition) -> bool {
        applied.index >= self.index || applied.term > self.term
    }
}

/// How far a replica must have applied its log, to hold every write that a query must see.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Threshold {
    /// Past this fence.
    Fence(Fence),
    /// Past every write up to this stamp. One at or above it has been stamped, and is expected.
    Write(Stamp),
    /// Past every write up to this stamp, if there is any.
    Stamp(Stamp),
}

/// Names a write across the retries of its gateway, so that a replica applies it at most once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriteId {
    /// Drawn at random each time a gateway starts.
    pub writer: u64,
    /// Counts the writer's writes.
    pub sequence: u64,
    /// The writer has stopped waiting for all its writes below this sequence. A replica forgets
    /// them, and ignores any copy of them that arrives later.
    pub settled_below: u64,
}

/// A client's own number for a statement, by which it calls off all that it has sent before.
///
/// A statement of unknown outcome may land at any later time. So a client that sends its rows again, and then
/// others, takes the place of the gateway in the [`WriteId`]: a partition that has had one of its attempts
/// ignores the earlier ones, whichever node they come through.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    /// Drawn at random by the client.
    pub client: u64,
    /// Rises with each statement that it sends.
    pub number: u32,
    /// How many rows it has had saved before. That names the rows of a table without a key.
    pub first_row: Option<u64>,
}

impl Attempt {
    /// The id of a write of this attempt. One attempt may make several in a partition, which `nth` tells apart.
    pub fn write_id(self, nth: u32) -> WriteId {
        let settled_below = u64::from(self.number) << 32;
        WriteId { writer: self.client, sequence: settled_below | u64::from(nth), settled_below }
    }

    /// Reads it as it is displayed.
    pub fn parse(text: &str) -> Option<Self> {
        let (client, number) = text.split_once('/').filter(|(client, _)| client.len() == 16)?;
        let (number, first_row) =
            number.split_once('/').map_or((number, None), |it| (it.0, Some(it.1)));
        let (client, number) = (u64::from_str_radix(client, 16).ok()?, number.parse().ok()?);
        Some(Self { client, number, first_row: first_row.map(str::parse).transpose().ok()? })
    }
}

impl std::fmt::Display for Attempt {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:016x}/{}", self.client, self.number)?;
        self.first_row.iter().try_for_each(|row| write!(f, "/{row}"))
    }
}

/// Tells one connection's writes from all others. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author(pub u64);

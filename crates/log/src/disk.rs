//! What the driver asks of a disk, be it the write-ahead log or a simulated one.

use std::ops::{Range, RangeInclusive};
use std::path::PathBuf;

use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};
use trefoil_model::{LogPosition, PartitionId, Result};

use crate::cache::weight;
use crate::doubt::Reboots;
use crate::member::Fork;
use crate::membership::Membership;
use crate::receipt::Receipt;
use crate::{history, lineage};

/// What a write may take besides its data: whole blocks, a new file, the file system's own records.
const SLACK_BYTES: u64 = 128 << 10;

/// A term, and whom the member has voted for in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ballot {
    pub term: u64,
    pub vote: u64,
}

/// All that a member keeps besides its entries. It is written whole, with every change to them.
///
/// In format 12 two more numbers follow, which a new field would be read from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub ballot: Ballot,
    /// The entry before the first that is kept.
    pub base: LogPosition,
    /// May trail for a moment, as it is not worth an fsync of its own. But it never trails what came with the last entry,
    /// so a member that holds a change of membership knows that the one before is committed.
    pub commit: u64,
    pub last: u64,
    pub membership: Membership,
    /// Entries up to `base` were skipped, and nobody has said yet how they left the membership.
    pub membership_in_doubt: bool,
    /// It joined after the founding, and has yet to catch up from a leader.
    pub is_newcomer: bool,
    /// The node's count of reboots when the member was last shown to have forgotten nothing.
    pub cleared: u64,
    pub fork: Option<Fork>,
}

/// One group's share of a batch.
#[derive(Clone, Debug)]
pub(crate) struct Update {
    pub group: PartitionId,
    /// Every entry written before is void.
    pub reset: bool,
    /// These replace whatever is there from the first of them on.
    pub entries: Vec<Entry>,
    /// Entries up to its base can go.
    pub record: Record,
    pub history: history::Saved,
    pub given_up: GivenUp,
}

/// Entries on the disk that must be kept as a [tail](crate::tail) before an update voids them.
#[derive(Clone, Debug, Default)]
pub(crate) struct GivenUp {
    pub indexes: Range<u64>,
    pub bytes: u64,
}

/// What one fsync makes durable, all of it or none.
#[derive(Clone, Debug, Default)]
pub(crate) struct Batch {
    pub updates: Vec<Update>,
    pub removals: Vec<PartitionId>,
    pub reboots: Option<Reboots>,
    /// Saves a receipt, or erases it.
    pub receipt: Option<Option<Receipt>>,
    pub lineage: Option<lineage::Record>,
}

impl Batch {
    /// How much of the disk it may take.
    pub fn bytes(&self) -> u64 {
        let bytes = |it: &Update| {
            let hashes =
                it.history.hashes.as_ref().map_or(0, |all| all.len() * size_of::<[u64; 2]>());
            let entries = it.entries.iter().map(weight).sum::<usize>();
            size_of::<Update>() + hashes + entries + it.given_up.bytes as usize
        };
        self.updates.iter().map(bytes).sum::<usize>() as u64 + SLACK_BYTES
    }
}

/// Reads what batches have written. Any thread may, while another writes.
pub(crate) trait Disk {
    fn record(&self, group: PartitionId) -> Result<Option<Record>>;

    fn history(&self, group: PartitionId) -> Result<history::Saved>;

    fn entry(&self, group: PartitionId, index: u64) -> Result<Option<Entry>>;

    /// A file in which a read has failed since this was last asked.
    fn take_unreadable(&self) -> Option<PathBuf> {
        None
    }

    /// Whether the last attempt to write found no room.
    fn lacks_room(&self) -> bool {
        false
    }

    /// The entries of `from..=to` up to the first that is missing, and within `max_bytes`.
    fn entries(
        &self,
        group: PartitionId,
        from: u64,
        to: u64,
        max_bytes: usize,
    ) -> Result<Vec<Entry>> {
        gather(from..=to, max_bytes, |index| self.entry(group, index))
    }
}

/// Reads entries up to the first that is missing, and within `max_bytes`.
pub(crate) fn gather(
    indexes: RangeInclusive<u64>,
    max_bytes: usize,
    read: impl Fn(u64) -> Result<Option<Entry>>,
) -> Result<Vec<Entry>> {
    let (mut entries, mut bytes) = (Vec::new(), 0);
    for index in indexes {
        let Some(entry) = read(index)? else { break };
        bytes += weight(&entry);
        if bytes <= max_bytes || entries.is_empty() {
            entries.push(entry);
        }
        // The next may be as large, and would be read for nothing.
        if bytes >= max_bytes {
            break;
        }
    }
    Ok(entries)
}

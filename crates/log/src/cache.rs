//! A group's latest entries, in memory, shared by the driver and the state machine.
//!
//! The cache is a suffix of the log, and holds at least what is not on disk yet. So whatever it
//! lacks can be read from the disk, without holding its lock.

use std::collections::VecDeque;

use parking_lot::Mutex;
use raft::eraftpb::Entry;
use trefoil_model::{ErrorKind, PartitionId, Result};

use crate::disk::Disk;

/// The memory that an entry takes.
pub(crate) fn weight(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.data.len()
}

#[derive(Default)]
pub(crate) struct Cache(Mutex<Contents>);

#[derive(Default)]
struct Contents {
    entries: VecDeque<Entry>,
    /// The state machine may read the entries after `base`, up to `committed`.
    base: u64,
    committed: u64,
}

impl Cache {
    /// Replaces everything from the first of `entries` on.
    pub fn append(&self, entries: &[Entry]) {
        let Some(first) = entries.first() else { return };
        let cached = &mut self.0.lock().entries;
        cached.truncate(cached.partition_point(|entry| entry.index < first.index));
        cached.extend(entries.iter().cloned());
    }

    pub fn evict_through(&self, index: u64) {
        let cached = &mut self.0.lock().entries;
        cached.drain(..cached.partition_point(|entry| entry.index <= index));
        if cached.len() < cached.capacity() / 4 {
            cached.shrink_to(cached.len() * 2);
        }
    }

    pub fn set_readable(&self, base: u64, committed: u64) {
        let mut contents = self.0.lock();
        (contents.base, contents.committed) = (base, committed);
    }

    /// As much of `from..=to` as fits `max_bytes`, but at least one entry if `from` is cached.
    pub fn get(&self, from: u64, to: u64, max_bytes: usize) -> Vec<Entry> {
        let cached = &self.0.lock().entries;
        let Ok(start) = cached.binary_search_by_key(&from, |entry| entry.index) else {
            return Vec::new();
        };
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            bytes += weight(entry);
            entry.index <= to && (bytes <= max_bytes || entry.index == from)
        };
        cached.range(start..).take_while(fits).cloned().collect()
    }

    /// Committed entries from `from` on, from memory or else from `disk`.
    pub fn read(
        &self,
        disk: &dyn Disk,
        group: PartitionId,
        from: u64,
        max_bytes: usize,
    ) -> Result<Vec<Entry>> {
        let committed = self.0.lock().committed;
        if from > committed {
            return Ok(Vec::new());
        }
        let mut entries = self.get(from, committed, max_bytes);
        if entries.is_empty() {
            entries = disk.entries(group, from, committed, max_bytes)?;
        }
        // Checked last: had the log been reset meanwhile, the disk might still hold void entries.
        if from <= self.0.lock().base {
            let message = format!("entry {from} of group {group} has been dropped from the log");
            return Err(ErrorKind::Unavailable.error(message));
        }
        if entries.is_empty() {
            let message = format!("entry {from} of group {group} is missing from the log");
            return Err(ErrorKind::Corrupt.error(message));
        }
        Ok(entries)
    }
}

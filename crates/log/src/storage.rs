//! One group's log as raft-rs sees it, answered from memory alone.
//!
//! It holds the term, size and hash of every entry that has been handed to the disk; later ones are still
//! with raft-rs. When a follower needs data that has left the cache, raft-rs is told to wait, and
//! the driver has it fetched.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;

use raft::eraftpb::{Entry, EntryType, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use trefoil_model::{ErrorKind, LogIndex, LogPosition, PartitionId, Result, Term};

use crate::cache::{Cache, weight};
use crate::disk::{Ballot, Disk, GivenUp, Record, Update};
use crate::history::{Hashes, History};
use crate::member::APPEND_ENTRIES;
use crate::membership::{Membership, raft_id};
use crate::{GroupSpec, chain};

/// A start reads so many bytes of entries at a time.
const LOAD_BYTES: usize = 4 << 20;

#[derive(Clone, Copy)]
struct Slot {
    term: u64,
    /// A running total of the entries' bytes, before this one and with it.
    start: u64,
    end: u64,
    hash: u64,
}

#[derive(Default)]
pub(crate) struct Storage {
    record: Record,
    /// Whether the record has changed since the last update, and whether by a reset.
    amended: bool,
    was_reset: bool,
    pub history: History,
    /// What the next update voids.
    given_up: GivenUp,
    /// One for each entry after the record's base.
    slots: VecDeque<Slot>,
    /// Changes of membership that are in the log and have not taken effect.
    changes: VecDeque<Membership>,
    pub cache: Arc<Cache>,
    /// The first entry that raft-rs asked for in vain.
    pub wanted: Cell<Option<u64>>,
    /// Entries just read back from the disk, for as long as it takes to send them.
    pub fetched: Vec<Entry>,
}

impl Storage {
    /// Reads all that the disk holds of a group, which also checks it.
    pub fn load(disk: &dyn Disk, spec: &GroupSpec) -> Result<Self> {
        let founders = if spec.newcomer { &[][..] } else { &spec.founders };
        let record = disk.record(spec.id)?.unwrap_or_else(|| Record {
            membership: Membership::founded_by(founders),
            is_newcomer: spec.newcomer,
            ..Record::default()
        });
        let (mut index, last) = (record.base.index.0 + 1, record.last);
        let saved = disk.history(spec.id)?;
        let as_far_as_this =
            || record.membership.members().map(|it| (raft_id(*it), record.commit)).collect();
        let history = History::new(
            saved.hashes.unwrap_or_default(),
            saved.reached.unwrap_or_else(as_far_as_this),
        );
        let mut storage = Self { record, history, ..Self::default() };
        while index <= last {
            let entries = disk.entries(spec.id, index, last, LOAD_BYTES)?;
            if entries.is_empty() {
                let missing = format!("entry {index} is missing from the log");
                return Err(ErrorKind::Corrupt.error(missing));
            }
            entries.iter().for_each(|entry| storage.note(entry));
            index += entries.len() as u64;
        }
        Ok(storage)
    }

    pub fn record(&self) -> &Record {
        &self.record
    }

    /// The record, for a change that the next batch will save.
    pub fn amend(&mut self) -> &mut Record {
        self.amended = true;
        &mut self.record
    }

    pub fn is_amended(&self) -> bool {
        self.amended
    }

    pub fn base(&self) -> u64 {
        self.record.base.index.0
    }

    fn slot(&self, index: u64) -> Option<Slot> {
        self.slots.get(index.checked_sub(self.base() + 1)? as usize).copied()
    }

    fn note(&mut self, entry: &Entry) {
        let start = self.slots.back().map_or(0, |slot| slot.end);
        let end = start + weight(entry) as u64;
        self.slots.push_back(Slot { term: entry.term, start, end, hash: chain::hash_of(entry) });
        self.changes.extend(Membership::from_entry(entry));
    }

    /// Takes over `entries` from raft-rs, and says what the disk must write.
    pub fn update(
        &mut self,
        group: PartitionId,
        ballot: Ballot,
        commit: u64,
        entries: Vec<Entry>,
    ) -> Update {
        if let Some(first) = entries.first() {
            self.give_up(first.index);
            self.slots.truncate((first.index - self.base() - 1) as usize);
            self.changes.retain(|change| change.since < first.index);
        }
        entries.iter().for_each(|entry| self.note(entry));
        self.cache.append(&entries);
        self.record.ballot = ballot;
        self.record.commit = commit;
        self.record.last = self.base() + self.slots.len() as u64;
        self.amended = false;
        let reset = std::mem::take(&mut self.was_reset);
        let (history, given_up) = (self.history.take_changes(), std::mem::take(&mut self.given_up));
        Update { group, reset, entries, record: self.record.clone(), history, given_up }
    }

    /// Has the next update keep the entries from `first` on as a [tail](crate::tail).
    pub fn give_up(&mut self, first: u64) {
        let last = self.record.last;
        if first <= last {
            let bytes = self.bytes_between(first - 1, last);
            self.given_up = GivenUp { indexes: first..last + 1, bytes };
        }
    }

    pub fn hash_at(&self, index: u64) -> Option<u64> {
        let dropped = || self.history.hashes().get(&index).copied();
        self.slot(index).map(|slot| slot.hash).or_else(dropped)
    }

    /// What its history would be if it began after `index`.
    pub fn history_through(&self, index: u64) -> History {
        let dropped = self.history.hashes().iter().map(|(index, hash)| (*index, *hash));
        let held = (self.base() + 1..=index).zip(self.slots.iter().map(|slot| slot.hash));
        let mut history = History::new(Hashes::new(), self.history.reached().clone());
        history.extend(index, dropped.chain(held));
        history
    }

    pub fn changes(&self) -> impl Iterator<Item = &Membership> {
        self.changes.iter()
    }

    /// The next change of membership, if it is at or before `index`.
    pub fn take_change(&mut self, index: u64) -> Option<Membership> {
        self.changes.pop_front_if(|change| change.since <= index)
    }

    /// Whether the group has never had a member but its one founder, as far as this log knows.
    pub fn was_always_alone(&self) -> bool {
        let membership = &self.record.membership;
        membership.since == 0 && membership.voters.len() == 1 && self.changes.is_empty()
    }

    /// Voids every entry. The log carries on after `position`.
    pub fn reset(&mut self, position: LogPosition, ballot: Ballot) {
        self.slots.clear();
        self.changes.clear();
        self.cache.set_readable(position.index.0, position.index.0);
        self.cache.evict_through(u64::MAX);
        self.was_reset = true;
        self.history = History::new(Hashes::new(), self.history.reached().clone());
        let record = self.amend();
        (record.base, record.commit, record.last) = (position, position.index.0, position.index.0);
        record.ballot = ballot;
        record.membership_in_doubt = true;
    }

    /// Drops the entries up to `index`, which has taken effect.
    pub fn truncate_through(&mut self, index: u64) {
        let term = Term(self.slot(index).expect("only entries of the log are dropped").term);
        self.history = self.history_through(index);
        self.slots.drain(..(index - self.base()) as usize);
        self.cache.evict_through(index);
        self.amend().base = LogPosition { index: LogIndex(index), term };
    }

    /// The lowest base that would leave at most so many bytes and entries up to `index`.
    pub fn base_for_tail(&self, index: u64, bytes: u64, entries: u64) -> u64 {
        let Some(last) = self.slot(index) else { return self.base() };
        let too_early =
            self.slots.partition_point(|slot| slot.start.saturating_add(bytes) < last.end);
        (self.base() + too_early as u64).max(index.saturating_sub(entries))
    }

    /// The bytes of the entries that it holds after `index`, up to `last`.
    pub fn bytes_between(&self, index: u64, last: u64) -> u64 {
        let ends = self.slot(index.max(self.base()) + 1).zip(self.slot(last));
        ends.map_or(0, |(first, last)| last.end.saturating_sub(first.start))
    }

    /// An entry without its data, which is enough to look for changes of membership.
    fn outline(&self, index: u64) -> raft::Result<Entry> {
        let term = raft::Storage::term(self, index)?;
        let is_change = self.changes.iter().any(|change| change.since == index);
        let entry_type =
            if is_change { EntryType::EntryConfChange } else { EntryType::EntryNormal };
        Ok(Entry { index, term, entry_type, ..Entry::default() })
    }
}

impl raft::Storage for Storage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let Record { ballot: Ballot { term, vote }, commit, .. } = self.record;
        let hard_state = HardState { term, vote, commit, ..HardState::default() };
        Ok(RaftState::new(hard_state, self.record.membership.conf_state()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        // Only an append can wait, and only an append needs the data.
        if !context.can_async() {
            return (low..high).map(|index| self.outline(index)).collect();
        }
        let high = high.min(low + APPEND_ENTRIES);
        let max_bytes = max_size.into().map_or(usize::MAX, |bytes| bytes as usize);
        let mut entries = self.cache.get(low, high - 1, max_bytes);
        if entries.is_empty() && self.fetched.first().is_some_and(|entry| entry.index == low) {
            // The log may have been overwritten since the disk was read.
            let is_current =
                |entry: &&Entry| entry.index < high && self.term(entry.index) == Ok(entry.term);
            entries = self.fetched.iter().take_while(is_current).cloned().collect();
        }
        if entries.is_empty() {
            self.wanted.set(Some(low));
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.slot(index) {
            Some(slot) => Ok(slot.term),
            None if index == self.base() => Ok(self.record.base.term.0),
            None if index < self.base() => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base() + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.record.last)
    }

    /// Only says where the log begins. The data is the state machine's to fetch.
    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        snapshot.mut_metadata().index = self.base();
        snapshot.mut_metadata().term = self.record.base.term.0;
        Ok(snapshot)
    }
}

#[cfg(test)]
mod tests {
    use raft::Storage as _;

    use super::*;

    #[test]
    fn entries_read_back_from_the_disk_are_not_sent_if_they_were_overwritten_meanwhile() {
        let entry = |index, term| Entry { index, term, ..Entry::default() };
        let (group, ballot) = (PartitionId(1), Ballot::default());
        let mut storage = Storage::default();
        let old = storage.update(group, ballot, 0, vec![entry(1, 1), entry(2, 1)]).entries;
        storage.update(group, ballot, 0, vec![entry(2, 2)]);
        storage.cache.evict_through(2);

        assert!(storage.entries(1, 3, None, GetEntriesContext::empty(true)).is_err());
        assert_eq!(storage.wanted.take(), Some(1));
        storage.fetched = old;
        assert_eq!(
            storage.entries(1, 3, None, GetEntriesContext::empty(true)),
            Ok(vec![entry(1, 1)])
        );
    }
}

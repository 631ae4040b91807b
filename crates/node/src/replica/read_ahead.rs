//! Keeps the entries that a replica has read from its log until it has applied them.
//!
//! One turn at applying takes a few megabytes of decoded rows, which may be a hundredth of that in the log. And a read from
//! the disk costs every batch that it touches, with other partitions' entries. So a replica that is behind reads for many turns
//! at once. The replicas of a node share one [allowance](trefoil_log::Options::read_ahead_bytes) for that, and read less as it runs out.

use std::collections::VecDeque;
use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use trefoil_log::Entry;
use trefoil_model::{LogIndex, Result};

/// About what one turn applies of a fleet's writes.
const LEAST_BYTES: usize = 128 << 10;
pub(super) const MOST_BYTES: usize = 4 << 20;
/// One read takes at most this part of the allowance that is left, so that the next replica finds some too.
const PART_OF_ALLOWANCE: usize = 2;

pub(super) struct ReadAhead {
    allowance: Arc<Semaphore>,
    /// Consecutive committed entries, and their part of the allowance.
    kept: Option<(VecDeque<Entry>, OwnedSemaphorePermit)>,
}

impl ReadAhead {
    /// The `allowance` has a permit for each byte.
    pub fn new(allowance: Arc<Semaphore>) -> Self {
        Self { allowance, kept: None }
    }

    /// The entries from `next` on: those that were kept, or else what `read` gives for a limit in bytes.
    pub fn take(
        &mut self,
        next: LogIndex,
        read: impl FnOnce(usize) -> Result<Vec<Entry>>,
    ) -> Result<VecDeque<Entry>> {
        let mut entries = self.kept.take().map(|it| it.0).unwrap_or_default();
        while entries.pop_front_if(|it| it.position.index < next).is_some() {}
        if entries.front().is_some_and(|it| it.position.index == next) {
            return Ok(entries);
        }
        let bytes = self.allowance.available_permits() / PART_OF_ALLOWANCE;
        read(bytes.clamp(LEAST_BYTES, MOST_BYTES)).map(VecDeque::from)
    }

    /// Keeps those of the entries that come after `applied`, if the allowance has room for them.
    pub fn keep(&mut self, mut entries: VecDeque<Entry>, applied: LogIndex) {
        while entries.pop_front_if(|it| it.position.index <= applied).is_some() {}
        let bytes: usize = entries.iter().map(|it| size_of::<Entry>() + it.data.len()).sum();
        let room = (1..=MOST_BYTES).contains(&bytes).then(|| self.allowance.clone());
        let room = room.and_then(|it| it.try_acquire_many_owned(bytes as u32).ok());
        self.kept = room.map(|room| (entries, room));
    }

    pub fn forget(&mut self) {
        self.kept = None;
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::LogPosition;

    use super::*;

    const ENTRY_BYTES: usize = 16 << 10;

    /// Applies three entries of a log without end, and returns how many it has read for that.
    fn apply_three(ahead: &mut ReadAhead, next: u64) -> usize {
        let entry = |index| Entry {
            position: LogPosition { index: LogIndex(index), ..LogPosition::default() },
            data: vec![0; ENTRY_BYTES - size_of::<Entry>()].into(),
        };
        let mut count = 0;
        let entries = ahead.take(LogIndex(next), |bytes| {
            count = bytes / ENTRY_BYTES;
            Ok((next..).take(count).map(entry).collect())
        });
        let entries = entries.unwrap();
        assert!(entries.iter().zip(next..).all(|(it, index)| it.position.index.0 == index));
        ahead.keep(entries, LogIndex(next + 2));
        count
    }

    #[test]
    fn many_replicas_that_are_behind_read_each_entry_about_once_within_one_allowance() {
        let allowance = Arc::new(Semaphore::new(8 << 20));
        let mut replicas = Vec::from_iter((0..20).map(|_| ReadAhead::new(allowance.clone())));
        let turn = |next| replicas.iter_mut().map(|it| apply_three(it, next)).sum::<usize>();
        let read: usize = (0..3000).step_by(3).map(turn).sum();
        assert!(read < 20 * 3600, "{read}");
        replicas.iter_mut().for_each(ReadAhead::forget);
        assert_eq!(allowance.available_permits(), 8 << 20);
    }

    #[test]
    fn a_store_that_has_moved_to_another_position_gets_the_entries_from_there() {
        let mut ahead = ReadAhead::new(Arc::new(Semaphore::new(1 << 20)));
        let read = [100, 105, 50, 200].map(|next| apply_three(&mut ahead, next));
        assert_eq!(read, [32, 0, 32, 32]);
    }

    #[test]
    fn a_replica_goes_on_without_any_allowance() {
        let mut ahead = ReadAhead::new(Arc::new(Semaphore::new(0)));
        assert_eq!([0, 3].map(|next| apply_three(&mut ahead, next)), [8, 8]);
    }
}

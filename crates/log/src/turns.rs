//! Keeps a group from beginning again below the entries that a purge is moving.
//!
//! raft-engine finds the group of the entries that it has moved by its id. If that was cleared meanwhile, and has
//! earlier entries now, it panics. So such a write waits for the purge, and no other does.

use std::collections::BTreeMap;

use parking_lot::{Mutex, MutexGuard};
use trefoil_model::PartitionId;

use crate::disk::Batch;

#[derive(Default)]
pub(crate) struct Turns {
    purge: Mutex<()>,
    /// The last index of each group that may have been cleared since the running purge began.
    cleared: Mutex<BTreeMap<PartitionId, u64>>,
}

impl Turns {
    pub fn of_a_purge(&self) -> MutexGuard<'_, ()> {
        self.purge.lock()
    }

    /// Runs the `write` of a batch, given where each group ends so far.
    pub fn write<T>(
        &self,
        batch: &Batch,
        last_index: impl Fn(PartitionId) -> Option<u64>,
        write: impl FnOnce() -> T,
    ) -> T {
        let mut cleared = self.cleared.lock();
        let resets = batch.updates.iter().filter(|it| it.reset).map(|it| it.group);
        for group in resets.chain(batch.removals.iter().copied()) {
            let last = cleared.entry(group).or_default();
            *last = last_index(group).unwrap_or(0).max(*last);
        }
        let mut firsts =
            batch.updates.iter().filter_map(|it| Some((it.group, it.entries.first()?)));
        let must_wait = firsts
            .any(|(group, first)| cleared.get(&group).is_some_and(|&last| first.index < last));
        let turn = must_wait.then(|| self.purge.lock());
        let outcome = write();
        if turn.is_some() || !self.purge.is_locked() {
            cleared.clear();
        }
        outcome
    }
}

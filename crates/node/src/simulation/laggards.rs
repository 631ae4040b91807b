//! Holds each fence against every replica that could have been asked, and not only those that were.
//!
//! A fence that is too low gives a wrong answer only on a replica that has passed it and then stopped
//! short of a write, which is too rare to wait for. But a replica may stop anywhere. So each state
//! that any replica was seen in is kept, and the first that passes a fence must have all that was read
//! behind it.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use trefoil_model::{Fence, LogIndex, LogPosition, PartitionId};

/// The receipts that a replica holds at each position.
type States = BTreeMap<LogIndex, (LogPosition, BTreeSet<i64>)>;

#[derive(Default)]
pub struct Laggards(Mutex<BTreeMap<PartitionId, States>>);

impl Laggards {
    pub fn note(&self, id: PartitionId, at: LogPosition, receipts: impl FnOnce() -> BTreeSet<i64>) {
        self.0.lock().entry(id).or_default().entry(at.index).or_insert_with(|| (at, receipts()));
    }

    /// For after a forced recovery, when a position may have other entries than before.
    pub fn forget(&self) {
        self.0.lock().clear();
    }

    pub fn check(&self, id: PartitionId, fence: Fence, read: &BTreeSet<i64>) {
        let partitions = self.0.lock();
        if let Some((at, held)) = partitions[&id].values().find(|(at, _)| fence.is_passed_by(*at)) {
            let missed = read.difference(held).next();
            assert!(
                missed.is_none(),
                "a fence is too low: {at:?} passes {fence:?} without {missed:?}"
            );
        }
    }
}

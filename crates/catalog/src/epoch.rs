//! Epochs: the periods between a cluster's forced recoveries.
//!
//! A cluster that is restored from copies, or carries on without the catalog's majority, may have
//! forgotten changes that some disk still remembers. Versions of the catalog, ids and positions in logs
//! would then each have two meanings. So such a recovery begins a new epoch, and nodes of different
//! epochs exchange nothing but introductions. Versions are compared only within one epoch.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{ErrorKind, Result, Stamp};

use crate::stamps::LEASE;
use crate::{Catalog, Partition, Window};

/// The first id of an epoch is a multiple of this, so ids that were given out and forgotten are not
/// used again, and one can tell from an id whether it is older than a recovery.
const ID_GAP: u64 = 1_000_000;

/// An epoch, as the random ids of the recoveries that led to it. A new cluster has had none.
///
/// A count would not do: two recoveries that were made from the same copy would have the same one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch(Vec<u64>);

impl Epoch {
    /// How many recoveries led to it.
    pub fn number(&self) -> usize {
        self.0.len()
    }

    /// Tells it from every other epoch of its cluster.
    pub fn id(&self) -> u64 {
        self.0.last().copied().unwrap_or(0)
    }

    /// Whether one or more recoveries led from the `earlier` epoch to this one.
    pub fn follows(&self, earlier: &Self) -> bool {
        self != earlier && self.0.starts_with(&earlier.0)
    }

    /// The epoch that a recovery with this random id begins.
    pub fn next(&self, id: u64) -> Self {
        Self([&self.0[..], &[id]].concat())
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "epoch {} ({:08x})", self.number(), self.id() as u32)
    }
}

impl Catalog {
    /// Begins the next epoch, whose stamps all lie above [`Self::recovered`].
    ///
    /// That is above the `highest` stamp that any disk remembers. Stamps follow the clocks, so if `now`
    /// is right it is also above those that were issued and forgotten, and a snapshot that was pinned
    /// at one of them is refused. If `now` is wrong, the cluster's time is none the worse for it.
    pub fn begin_epoch(&mut self, id: u64, highest: Stamp, now: i64) {
        let highest = highest.max(self.changed);
        let ceiling = highest.max(Stamp(now - self.time.offset()).plus(LEASE));
        self.time.skip(highest, ceiling);
        self.epoch = self.epoch.next(id);
        self.forget_former_disks();
        self.last_id = (self.last_id / ID_GAP + 2) * ID_GAP;
        (self.recovered, self.changed) = (ceiling, ceiling);
        self.version += 1;
    }

    /// Fails if a snapshot is from before a forced recovery, which may have changed its answer.
    pub fn check_not_before_recovery(&self, snapshot: Stamp) -> Result<()> {
        if snapshot > self.recovered || self.recovered == Stamp::default() {
            return Ok(());
        }
        let old = format!("snapshot {snapshot} is from before the cluster was recovered");
        Err(ErrorKind::SnapshotTooOld.error(old))
    }

    /// The same partitions as [`Self::partitions`], to be changed.
    pub fn partitions_mut(&mut self) -> impl Iterator<Item = &mut Partition> {
        let tables = self.tables.values_mut().map(Arc::make_mut);
        let windows = tables.flat_map(|entry| {
            let expired = entry.trash.windows.values_mut().map(|expired| &mut expired.window);
            expired.chain(entry.windows.values_mut()).map(Arc::<Window>::make_mut)
        });
        windows.flat_map(|window| &mut window.partitions).map(Arc::make_mut)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_recoveries_from_one_copy_both_follow_it_and_neither_follows_the_other() {
        let first = Epoch::default();
        let (one, other) = (first.next(7), first.next(8));
        assert!(one.follows(&first) && other.next(9).follows(&first));
        assert!(!one.follows(&one) && !first.follows(&one));
        assert!(!one.follows(&other) && !other.next(9).follows(&one));
    }
}

//! Sealing: recording where a quiet partition's log ends, so that reading it needs no leader.
//!
//! ```text
//!          Close              Seal
//!   Open ────────▶ Closing ────────▶ Sealed
//!     ▲               │                │
//!     └───────────────┴────────────────┘  Reopen, which is counted
//! ```
//!
//! Each step is a change of the catalog, so it has a stamp, and whoever is given a later stamp is
//! given the step. A leader appends a write only if the partition [was open](Partition::was_open_at)
//! at the write's stamp. So all the writes so far are stamped below the `Close`, and a fence that is
//! placed after the `Close` covers them. `Seal` records such a fence, unless the partition has been
//! reopened in between.

use serde::{Deserialize, Serialize};
use trefoil_model::{Fence, Stamp};

use crate::{Catalog, Partition, PartitionKey};

/// Whether a partition takes writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// It takes those that are stamped above `since`.
    Open {
        /// The stamp of the change that created or reopened it.
        since: Stamp,
    },
    /// It takes none, but some that were stamped earlier may still be on their way into its log.
    Closing,
    /// It takes none, and all that it has taken lie behind this committed fence.
    Sealed(Fence),
}

/// A step from one [`Phase`] to another. It does nothing if the partition has moved on since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transition {
    key: PartitionKey,
    reopenings: u64,
    to: Target,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Target {
    Open,
    Closing,
    Sealed(Fence),
}

impl Partition {
    /// Whether a write with this stamp may be appended, by a catalog that has every change below it.
    ///
    /// Being open now is not enough. The catalog may be later than the stamp, and a query in between
    /// may have read the partition as sealed.
    pub fn was_open_at(&self, stamp: Stamp) -> bool {
        matches!(self.phase, Phase::Open { since } if since < stamp)
    }

    /// If it is sealed, a fence that is good for every snapshot whose changes this catalog has.
    pub fn seal(&self) -> Option<Fence> {
        if let Phase::Sealed(fence) = self.phase { Some(fence) } else { None }
    }

    /// Stops it taking writes.
    pub fn to_closing(&self) -> Transition {
        self.transition(Target::Closing)
    }

    /// Seals it at a committed fence, which was placed after it had been seen to be closing.
    pub fn to_sealed(&self, fence: Fence) -> Transition {
        self.transition(Target::Sealed(fence))
    }

    /// Has it take writes again.
    pub fn to_open(&self) -> Transition {
        self.transition(Target::Open)
    }

    fn transition(&self, to: Target) -> Transition {
        Transition { key: self.key(), reopenings: self.reopenings, to }
    }
}

impl Catalog {
    pub(crate) fn make_transition(&mut self, stamp: Stamp, transition: &Transition) {
        let partition = self.partition_mut(transition.key);
        let Some(partition) = partition.filter(|it| it.reopenings == transition.reopenings) else {
            return;
        };
        match (partition.phase, transition.to) {
            (Phase::Open { .. }, Target::Closing) => partition.phase = Phase::Closing,
            (Phase::Closing, Target::Sealed(fence)) => partition.phase = Phase::Sealed(fence),
            (Phase::Closing | Phase::Sealed(_), Target::Open) => {
                partition.phase = Phase::Open { since: stamp };
                partition.reopenings += 1;
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::{LogIndex, Term};

    use super::*;
    use crate::Change;
    use crate::example::catalog_with_windows;

    const FENCE: Fence = Fence { index: LogIndex(7), term: Term(1) };

    /// Makes a transition at `stamp`, and returns the partition afterwards.
    fn make(catalog: &mut Catalog, stamp: i64, transition: Transition) -> Partition {
        catalog.apply(Stamp(stamp), &Change::Transitions(vec![transition])).unwrap();
        Partition::clone(catalog.partition(transition.key).unwrap())
    }

    fn closing() -> (Catalog, Partition) {
        let mut catalog = catalog_with_windows(1);
        let close = catalog.partitions().next().unwrap().to_closing();
        let partition = make(&mut catalog, 10, close);
        (catalog, partition)
    }

    #[test]
    fn a_write_is_taken_only_if_it_is_stamped_above_the_reopening() {
        let (mut catalog, closing) = closing();
        let sealed = make(&mut catalog, 20, closing.to_sealed(FENCE));
        assert_eq!((closing.seal(), sealed.seal()), (None, Some(FENCE)));
        assert!(!closing.was_open_at(Stamp(15)) && !sealed.was_open_at(Stamp(25)));

        make(&mut catalog, 30, sealed.to_open());
        let open = make(&mut catalog, 40, sealed.to_open());
        assert_eq!([25, 35].map(|stamp| open.was_open_at(Stamp(stamp))), [false, true]);
    }

    #[test]
    fn a_delayed_seal_cannot_land_once_the_partition_has_been_reopened() {
        let (mut catalog, first) = closing();
        let open = make(&mut catalog, 20, first.to_open());
        assert_eq!(make(&mut catalog, 30, first.to_sealed(FENCE)), open);
        let second = make(&mut catalog, 40, open.to_closing());
        assert_eq!(make(&mut catalog, 50, first.to_sealed(FENCE)), second);
    }
}

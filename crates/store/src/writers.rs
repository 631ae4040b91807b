//! Which writes have been applied, so that a retry is applied at most once.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trefoil_model::WriteId;

/// What is remembered of every gateway that ever wrote to the partition. It is a function of the
/// log alone, so all replicas ignore the same writes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Writers(BTreeMap<u64, Writer>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Writer {
    /// Every sequence below this is ignored, applied or not.
    floor: u64,
    /// The sequences at or above the floor that were applied.
    applied: BTreeSet<u64>,
}

impl Writers {
    /// Whether a write with this id is to be applied.
    pub fn admit(&self, id: WriteId) -> bool {
        let known = self.0.get(&id.writer);
        known.is_none_or(|w| id.sequence >= w.floor && !w.applied.contains(&id.sequence))
    }

    /// Notes that the log held a write with this id.
    pub fn record(&mut self, id: WriteId) {
        let writer = self.0.entry(id.writer).or_default();
        writer.applied.insert(id.sequence);
        writer.floor = writer.floor.max(id.settled_below);
        writer.applied = writer.applied.split_off(&writer.floor);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_is_admitted_once_and_never_after_it_is_settled() {
        let mut writers = Writers::default();
        for (writer, sequence, settled_below, admitted) in [
            (1, 5, 3, true),
            (1, 5, 3, false),
            (2, 5, 0, true),
            (1, 3, 3, true),
            (1, 2, 0, false),
            (1, 9, 6, true),
            (1, 4, 3, false),
            (1, 5, 3, false),
            (1, 6, 3, true),
        ] {
            let id = WriteId { writer, sequence, settled_below };
            assert_eq!(writers.admit(id), admitted, "{id:?}");
            writers.record(id);
        }
        assert_eq!(writers.0[&1].applied, BTreeSet::from([6, 9]));
    }
}

//! Which writes have been applied, so that a retry is applied at most once, and what came of them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trefoil_model::format::since_15;
use trefoil_model::{Collisions, WriteId};

/// What came of a write. Every replica gives the same, however often the write was logged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// It took effect.
    Applied {
        /// How many keys were new. They are counted only for [`Nothing`](trefoil_model::OnConflict::Nothing).
        added: u64,
    },
    /// It changed nothing, since a part would have kept [too much](trefoil_model::MAX_KEPT_TEXT_BYTES).
    TooMuchText,
    /// Its writer has moved on. Whether it took effect before that is forgotten, and it takes none after.
    Superseded,
    /// Some rounded rows would have changed values. It changed nothing, unless it
    /// [skips](trefoil_model::Rounded::skips_collisions) those.
    Collided(Collisions),
    /// It changed nothing, since the rows with its keys were not as it [expected](trefoil_model::Expectation).
    Unexpected,
}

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
    /// For those of them that were counted or refused, and for one that has parts left to apply.
    #[serde(deserialize_with = "since_15")]
    verdicts: BTreeMap<u64, Verdict>,
}

impl Writers {
    /// Notes what came of a part of a write, and records the write if that was its last.
    pub fn note_part(&mut self, id: WriteId, verdict: Option<Verdict>, is_last: bool) {
        if let Some(verdict) = verdict {
            self.note(id, verdict);
        }
        if is_last {
            self.record(id);
        }
    }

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
        writer.verdicts = writer.verdicts.split_off(&writer.floor);
    }

    /// Notes what came of a write, or of one more of its parts.
    pub fn note(&mut self, id: WriteId, verdict: Verdict) {
        let verdicts = &mut self.0.entry(id.writer).or_default().verdicts;
        match (verdicts.get_mut(&id.sequence), verdict) {
            (Some(Verdict::Applied { added }), Verdict::Applied { added: more }) => *added += more,
            (Some(Verdict::Collided(found)), Verdict::Collided(more)) => found.merge(more),
            (_, verdict) => _ = verdicts.insert(id.sequence, verdict),
        }
    }

    /// `None` if a write with this id has yet to be applied.
    pub fn verdict(&self, id: WriteId) -> Option<Verdict> {
        let writer = self.0.get(&id.writer)?;
        if id.sequence < writer.floor {
            return Some(Verdict::Superseded);
        }
        let noted = writer.verdicts.get(&id.sequence).cloned();
        writer
            .applied
            .contains(&id.sequence)
            .then(|| noted.unwrap_or(Verdict::Applied { added: 0 }))
    }

    /// The same, without what is noted of a write that has parts left.
    pub fn finished(&self) -> Self {
        let mut writers = self.clone();
        for Writer { applied, verdicts, .. } in writers.0.values_mut() {
            verdicts.retain(|sequence, _| applied.contains(sequence));
        }
        writers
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

    #[test]
    fn a_count_is_of_all_the_parts_that_stay_and_is_kept_until_the_write_is_settled() {
        let id = WriteId { writer: 1, sequence: 5, settled_below: 5 };
        let mut writers = Writers::default();
        writers.note(id, Verdict::Applied { added: 100 });
        assert_eq!(writers.verdict(id), None);

        let mut writers = writers.finished();
        [2, 3].into_iter().for_each(|added| writers.note(id, Verdict::Applied { added }));
        writers.record(id);
        assert_eq!(writers.verdict(id), Some(Verdict::Applied { added: 5 }));

        writers.record(WriteId { sequence: 6, settled_below: 6, ..id });
        assert_eq!(writers.verdict(id), Some(Verdict::Superseded));
        assert!(writers.0[&1].verdicts.is_empty());
    }
}

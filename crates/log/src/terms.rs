//! What a log remembers of the entries that it has dropped.
//!
//! Raft takes it on trust that a member which is behind the leader's first entry holds a prefix of the
//! leader's log. After a [fork](crate::member::Fork) it does not, and a checkpoint would overwrite the only copy
//! of its writes. Where each term began is nearly always enough to tell, and is small, so it outlives the
//! entries. It also goes with the membership to a member that has skipped to a checkpoint.
//!
//! A leader that was resumed with its memory writes two histories in one term, and only the data tells those
//! apart. So a log also keeps *samples*, the checksums of some entries that it dropped while a member lacked them.
//! Nobody knows where that member's log ends, so both sides pick by the index alone: the further from the last
//! entry that everyone had, the higher the power of two that it must be a multiple of.

use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};
use trefoil_model::{LogIndex, LogPosition, Term};

/// How many terms are remembered, unless some member lacks an earlier one...
const USUAL_TERMS: usize = 1024;
/// ...and how many even then.
pub(crate) const MOST_TERMS: usize = 16 * USUAL_TERMS;
/// How many samples are kept before their spacing doubles.
const DENSITY: u64 = 128;

/// An entry, and a checksum of the start of its data, which is enough to tell two writes apart. That is zero if
/// it has none.
pub(crate) type Sample = (LogPosition, u32);

pub(crate) fn sample_of(entry: &Entry) -> Sample {
    let mut hasher = crc32fast::Hasher::new_with_initial(entry.data.len() as u32);
    hasher.update(&entry.data[..entry.data.len().min(128)]);
    (LogPosition { index: LogIndex(entry.index), term: Term(entry.term) }, hasher.finalize())
}

/// Enough of a member's committed entries for another to tell whether they are of its own history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fingerprint {
    /// The last of them.
    pub last: LogPosition,
    pub(crate) samples: Vec<Sample>,
}

impl From<LogPosition> for Fingerprint {
    fn from(last: LogPosition) -> Self {
        Self { last, samples: Vec::new() }
    }
}

/// For each spacing of samples, the last index up to `last` at which another log may have one.
pub(crate) fn sampled_indexes(last: u64) -> impl Iterator<Item = u64> {
    let coarser = |index: &u64| Some(index & index.wrapping_sub(1));
    std::iter::successors(Some(last), coarser).take_while(|index| *index > 0)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Terms {
    /// The first entry of each term, oldest first. In the oldest, it is the first that is known.
    starts: Vec<LogPosition>,
    /// Indexes and their checksums, oldest first. They stay until a member next lacks what is dropped, since one
    /// that has been replaced may still ask.
    samples: Vec<(u64, u32)>,
}

impl Terms {
    pub fn first(&self) -> Option<LogIndex> {
        self.starts.first().map(|start| start.index)
    }

    /// The entry at `index`, which must not be beyond the last that was noted.
    pub fn at(&self, index: LogIndex) -> Option<LogPosition> {
        let start = self.starts.iter().rfind(|start| start.index <= index)?;
        Some(LogPosition { index, term: start.term })
    }

    pub fn sample_at(&self, index: u64) -> Option<Sample> {
        let at = self.samples.binary_search_by_key(&index, |&(index, _)| index).ok()?;
        Some((self.at(LogIndex(index))?, self.samples[at].1))
    }

    /// Whether the term at `index` has been given up for later ones.
    pub fn has_forgotten(&self, index: LogIndex) -> bool {
        self.starts.len() >= USUAL_TERMS && index.0 > 0 && self.at(index).is_none()
    }

    /// Whether terms may have been given up that some member had yet to store.
    pub fn is_full(&self) -> bool {
        self.starts.len() >= MOST_TERMS
    }

    /// Takes in the entries that follow `base`, given that every member has had those up to `shared`.
    pub fn extend(
        &mut self,
        base: LogPosition,
        entries: impl Iterator<Item = Sample>,
        shared: u64,
    ) {
        self.note(base);
        let mut last_lacked = None;
        for (position, checksum) in entries {
            self.note(position);
            if position.index.0 > shared {
                self.samples.push((position.index.0, checksum));
                last_lacked = Some(position.index.0);
            }
        }
        let beyond = |most| self.starts.len().saturating_sub(most);
        let passed = self.starts.iter().rposition(|start| start.index.0 <= shared).unwrap_or(0);
        self.starts.drain(..beyond(USUAL_TERMS).min(passed).max(beyond(MOST_TERMS)));

        let Some(last) = last_lacked else { return };
        self.samples.retain(|&(index, _)| index > shared);
        let first = self.samples[0].0;
        self.samples.retain(|&(index, _)| {
            let spacing = 1 << index.trailing_zeros();
            // The latest of each spacing is for this log's own fingerprint.
            (index - first) / DENSITY < spacing || last - index < spacing
        });
    }

    fn note(&mut self, entry: LogPosition) {
        if self.starts.last().is_none_or(|start| start.term != entry.term) {
            self.starts.push(entry);
        }
    }

    /// Those up to `last`, if that is an entry of the same log.
    pub fn through(mut self, last: LogPosition) -> Option<Self> {
        self.starts.retain(|start| start.index <= last.index);
        self.samples.retain(|&(index, _)| index <= last.index.0);
        (self.at(last.index) == Some(last)).then_some(self)
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.starts[..]) + size_of_val(&self.samples[..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(index: u64) -> LogPosition {
        LogPosition { index: LogIndex(index), term: Term(index / 2) }
    }

    /// Of a log that has dropped its entries up to `last`, a thousand at a time.
    fn dropped(last: u64, shared: u64) -> Terms {
        let mut terms = Terms::default();
        for base in (0..last).step_by(1000) {
            let entries = (base + 1..=last.min(base + 1000)).map(|index| (entry(index), 7));
            terms.extend(entry(base), entries, shared);
        }
        terms
    }

    #[test]
    fn only_the_latest_terms_are_known_and_none_is_guessed() {
        let last = 4 * USUAL_TERMS as u64 - 1;
        let terms = dropped(last, last);
        for index in 0..=last {
            assert_eq!(terms.at(LogIndex(index)), (index > last / 2).then(|| entry(index)));
        }
        assert_eq!(terms.samples, []);
        let of_a_rival = LogPosition { term: Term(1), ..entry(last - 9) };
        assert_eq!(terms.clone().through(of_a_rival), None);
        assert_eq!(terms.through(entry(last - 9)).unwrap().starts.last(), Some(&entry(last - 9)));
    }

    #[test]
    fn two_logs_have_a_sample_in_common_near_the_end_of_the_shorter_and_keep_few() {
        let (shared, last) = (777, 2 * MOST_TERMS as u64);
        let longer = dropped(last, shared);
        assert!(longer.samples.len() < 6 * DENSITY as usize);
        for end in (shared + 1..shared + 300).chain((shared + 300..last).step_by(997)) {
            let shorter = dropped(end, 0);
            let has =
                |index: &u64| shorter.sample_at(*index).and(longer.sample_at(*index)).is_some();
            let common = sampled_indexes(end).find(has).unwrap();
            assert!(end - common <= 2 * (end - shared) / DENSITY, "{end} {common}");
        }
    }
}

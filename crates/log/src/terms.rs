//! The terms of the entries that a log has dropped.
//!
//! Raft takes it on trust that a member which is behind the leader's first entry holds a prefix of the
//! leader's log. After a [fork](crate::member::Fork) it does not, and a checkpoint would overwrite the only copy
//! of its writes. Where each term began is enough to tell, and is small, so it outlives the entries. It also
//! goes with the membership to a member that has skipped to a checkpoint.

use serde::{Deserialize, Serialize};
use trefoil_model::{LogIndex, LogPosition};

/// How many terms are remembered. A member that has been away for more is taken on trust.
const MOST: usize = 1024;

/// The first entry of each term, oldest first. In the oldest, it is the first that is known.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Terms(Vec<LogPosition>);

impl Terms {
    pub fn first(&self) -> Option<LogIndex> {
        self.0.first().map(|start| start.index)
    }

    /// The entry at `index`, which must not be beyond the last that was noted.
    pub fn at(&self, index: LogIndex) -> Option<LogPosition> {
        let start = self.0.iter().rfind(|start| start.index <= index)?;
        Some(LogPosition { index, term: start.term })
    }

    /// Takes in the next entry.
    pub fn note(&mut self, entry: LogPosition) {
        if self.0.last().is_none_or(|start| start.term != entry.term) {
            self.0.push(entry);
            self.0.drain(..self.0.len().saturating_sub(MOST));
        }
    }

    /// Those up to `last`, if that is an entry of the same log.
    pub fn through(mut self, last: LogPosition) -> Option<Self> {
        self.0.retain(|start| start.index <= last.index);
        (self.at(last.index) == Some(last)).then_some(self)
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::Term;

    use super::*;

    #[test]
    fn only_the_latest_terms_are_known_and_none_is_guessed() {
        let entry = |index| LogPosition { index: LogIndex(index), term: Term(index / 2) };
        let (mut terms, last) = (Terms::default(), 4 * MOST as u64 - 1);
        (0..=last).for_each(|index| terms.note(entry(index)));
        for index in 0..=last {
            assert_eq!(terms.at(LogIndex(index)), (index > last / 2).then(|| entry(index)));
        }
        let of_a_rival = LogPosition { term: Term(1), ..entry(last - 9) };
        assert_eq!(terms.clone().through(of_a_rival), None);
        assert_eq!(terms.through(entry(last - 9)).unwrap().0.last(), Some(&entry(last - 9)));
    }
}

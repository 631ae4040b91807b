//! What a transaction stages in the partitions' logs, and how others refer to that.
//!
//! A transaction's changes of rows are *parts*. They lie in their partitions unseen, until one change of the
//! catalog commits some of them, and each partition's leader publishes those.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Content, Deletion, EncodedRows, LogIndex, NodeId, Stamp};

/// Names a transaction that has staged a part, or commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransactionId {
    /// A stamp that was issued for this transaction alone. Its first lease begins here.
    pub began: Stamp,
    /// The node that coordinates it.
    pub node: NodeId,
}

impl fmt::Display for TransactionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.began, self.node)
    }
}

/// One change of a transaction to one partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Counts the transaction's parts in this partition, from 0. A number is never used for another part.
    pub number: u32,
    /// What the part does. Publishing checks none of the rows' expectations, since the guard has done that.
    pub change: PartChange,
    /// The transaction commits only if nobody else has added, changed or deleted one of the part's rows after this
    /// stamp. A part without a guard is *blind*: it takes effect over whatever the partition then holds.
    pub guard: Option<Stamp>,
}

/// What a [`Part`] does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartChange {
    /// Writes rows, or deletes them by their keys.
    Rows(EncodedRows),
    /// Deletes the rows of some series in a range of time.
    Deletion {
        /// The rows.
        rows: Deletion,
        /// A stamp, and the content that the committed rows in the range had then.
        counted: (Stamp, Content),
    },
}

/// The numbers of a transaction's parts in one partition that have not been rolled back, ascending.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PartNumbers(Vec<Range<u32>>);

impl PartNumbers {
    /// Adds a number, which must be above all the others.
    pub fn push(&mut self, number: u32) {
        assert!(self.0.last().is_none_or(|last| last.end <= number), "part numbers ascend");
        match self.0.last_mut().filter(|last| last.end == number) {
            Some(last) => last.end += 1,
            None => self.0.push(number..number + 1),
        }
    }

    /// The numbers, ascending.
    pub fn iter(&self) -> impl Iterator<Item = u32> + '_ {
        self.0.iter().cloned().flatten()
    }

    /// How many numbers there are.
    pub fn len(&self) -> usize {
        self.0.iter().map(ExactSizeIterator::len).sum()
    }

    /// Whether there is no number.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl FromIterator<u32> for PartNumbers {
    fn from_iter<I: IntoIterator<Item = u32>>(numbers: I) -> Self {
        let mut all = Self::default();
        numbers.into_iter().for_each(|number| all.push(number));
        all
    }
}

/// A transaction's live parts in one partition, all of which a majority holds durably.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Staged {
    /// The transaction.
    pub transaction: TransactionId,
    /// The parts.
    pub parts: PartNumbers,
    /// A replica that has applied its log up to here has them all.
    pub logged: LogIndex,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consecutive_part_numbers_share_a_range() {
        let numbers = PartNumbers::from_iter([0, 1, 2, 5, 6]);
        assert_eq!((&numbers.0[..], numbers.len()), (&[0..3, 5..7][..], 5));
        assert_eq!(Vec::from_iter(numbers.iter()), [0, 1, 2, 5, 6]);
    }
}

//! Rows whose times were rounded to a microsecond.
//!
//! A stored row keeps no nanoseconds, so nothing tells whether such a row corrects the one that has its key, or is
//! another reading. It therefore may not change a value that its key holds. One that would is a *collision*.

use serde::{Deserialize, Serialize};

/// Which of some [`Rows`](super::Rows) were rounded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rounded {
    /// For each row, the number by which its client knows it, or 0 if it was not rounded. May be empty if none was.
    pub numbers: Vec<u32>,
    /// Whether the write is saved without its collisions. Otherwise one of them has it refused whole.
    pub skips_collisions: bool,
}

impl Rounded {
    /// Whether no row was rounded.
    pub fn is_empty(&self) -> bool {
        self.numbers.iter().all(|&number| number == 0)
    }

    pub(super) fn select(&self, rows: &[u32]) -> Self {
        let rows = if self.numbers.is_empty() { &[] } else { rows };
        Self { numbers: rows.iter().map(|&row| self.numbers[row as usize]).collect(), ..*self }
    }
}

/// The rounded rows of a write that would have changed a stored value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collisions {
    /// How many were found.
    pub count: usize,
    /// The least of their [numbers](Rounded::numbers), ascending.
    pub first: Vec<u32>,
}

impl Collisions {
    /// A replica remembers them, so few are named.
    const NAMED: usize = 100;

    /// Of the rows with these numbers.
    pub fn of(numbers: Vec<u32>) -> Self {
        let mut collisions = Self::default();
        collisions.merge(Self { count: numbers.len(), first: numbers });
        collisions
    }

    /// Adds those of another part or partition.
    pub fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.first.extend(other.first);
        self.first.sort_unstable();
        self.first.truncate(Self::NAMED);
        self.first.shrink_to_fit();
    }
}

/// What came of a write that did not fail.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Saved {
    /// How many rows took effect. Those that [`Nothing`](super::OnConflict::Nothing) passed over did not.
    pub rows: usize,
    /// Nor did these, nor the rest of their partitions' rows unless the write [skips](Rounded::skips_collisions) them.
    pub collisions: Collisions,
}

impl Saved {
    /// Adds what came of other rows.
    pub fn and(mut self, other: Self) -> Self {
        self.rows += other.rows;
        self.collisions.merge(other.collisions);
        self
    }
}

//! Notes that rows which cannot be changed have been replaced.
//!
//! A replacement names its row by key, not by position. That is enough, because a chunk or a segment holds
//! at most one row of a key that was live when it was made. It is also what lets a flush or a merge
//! run while writes go on: the replacements made meanwhile move to its output as they are.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use trefoil_kernels::bitset::BitSet;
use trefoil_model::{ErrorKind, Result, Stamp, TimeRange};

use crate::memtable::Chunk;
use crate::predicate::Predicate;
use crate::rowset::{RowSet, Visibility};
use crate::segment::Segment;
use crate::tombstone::Tombstones;

/// The row of this time and series was replaced at this stamp.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Replacement {
    pub time: i64,
    pub series: u32,
    pub until: Stamp,
    /// The row's numbers, by which a summary that counts it is corrected. Text is left out.
    pub values: Numbers,
}

impl Replacement {
    /// One of the row's numbers. It has none in a column that was added later.
    pub fn number(&self, value: usize) -> Option<u64> {
        self.values.get(value)
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> u64 {
        const ALLOCATION_BYTES: usize = 24;
        (size_of::<Self>() + ALLOCATION_BYTES + size_of_val(&*self.values.0)) as u64
    }
}

/// For each 64 of a row's values, a bit for each that has a number, and then those numbers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Numbers(Arc<[u64]>);

impl FromIterator<Option<u64>> for Numbers {
    fn from_iter<I: IntoIterator<Item = Option<u64>>>(numbers: I) -> Self {
        let (mut words, mut bits_at) = (Vec::new(), 0);
        for (value, number) in numbers.into_iter().enumerate() {
            if value % 64 == 0 {
                bits_at = words.len();
                words.push(0);
            }
            words[bits_at] |= u64::from(number.is_some()) << (value % 64);
            words.extend(number);
        }
        Self(words.into())
    }
}

impl Numbers {
    fn get(&self, value: usize) -> Option<u64> {
        let mut words = &self.0[..];
        for _ in 0..value / 64 {
            words = words.get(1 + words.first()?.count_ones() as usize..)?;
        }
        let ((bits, numbers), bit) = (words.split_first()?, 1u64 << (value % 64));
        numbers.get((bits & (bit - 1)).count_ones() as usize).copied().filter(|_| bits & bit != 0)
    }
}

static ALL_BYTES: AtomicU64 = AtomicU64::new(0);

/// About the memory of the replacements of all this process's replicas.
pub fn all_replacement_bytes() -> u64 {
    ALL_BYTES.load(Relaxed)
}

/// One replica's part of [`all_replacement_bytes`].
#[derive(Default)]
pub struct Gauge(AtomicU64);

impl Gauge {
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub fn set(&self, bytes: u64) {
        ALL_BYTES.fetch_add(bytes.wrapping_sub(self.0.swap(bytes, Relaxed)), Relaxed);
    }
}

impl Drop for Gauge {
    fn drop(&mut self) {
        self.set(0);
    }
}

/// The replacements on one chunk or segment, sorted, and its tombstones. Cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Replacements {
    rows: Arc<[Replacement]>,
    /// Many segments share each, so a manifest keeps them apart.
    #[serde(skip)]
    pub tombstones: Tombstones,
}

impl FromIterator<Replacement> for Replacements {
    fn from_iter<I: IntoIterator<Item = Replacement>>(replacements: I) -> Self {
        let mut replacements: Vec<Replacement> = replacements.into_iter().collect();
        replacements.sort();
        Self { rows: replacements.into(), tombstones: Tombstones::default() }
    }
}

impl Replacements {
    pub fn with(self, tombstones: Tombstones) -> Self {
        Self { tombstones, ..self }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Replacement> {
        self.rows.iter()
    }

    /// The replacements that had been made by `stamp`.
    pub fn as_of(&self, stamp: Stamp) -> impl Iterator<Item = &Replacement> {
        self.iter().filter(move |replacement| replacement.until <= stamp)
    }

    /// When the row with this key was replaced, if it is marked.
    #[inline]
    pub fn until(&self, time: i64, series: u32) -> Option<Stamp> {
        let found = self.rows.binary_search_by_key(&(time, series), |replacement| {
            (replacement.time, replacement.series)
        });
        found.ok().map(|at| self.rows[at].until)
    }

    /// Whether the row with this key had been replaced by `stamp`.
    #[inline]
    pub fn hide(&self, time: i64, series: u32, stamp: Stamp) -> bool {
        self.until(time, series).is_some_and(|until| until <= stamp)
    }

    /// The replacements on rows in `time`.
    pub fn within(&self, time: TimeRange) -> &[Replacement] {
        let later =
            &self.rows[self.rows.partition_point(|replacement| replacement.time < time.first)..];
        &later[..later.partition_point(|replacement| replacement.time <= time.last)]
    }

    /// The replacements that hide a row which `predicate` would otherwise pass.
    pub fn hiding<'a>(&'a self, predicate: &'a Predicate) -> impl Iterator<Item = &'a Replacement> {
        let in_time = self.within(predicate.time).iter();
        in_time.filter(|replacement| {
            replacement.until <= predicate.stamp && predicate.wants(replacement.series)
        })
    }
}

/// Writes the replacements that hide rows from a predicate into the visibilities of those rows, as they are read.
pub struct Absorber<'a> {
    replacements: &'a Replacements,
    stamp: Stamp,
    series: Option<BitSet>,
    expected: usize,
    found: usize,
}

impl<'a> Absorber<'a> {
    pub fn new(replacements: &'a Replacements, predicate: &Predicate) -> Self {
        let (series, expected) =
            (series_of(replacements.hiding(predicate)), replacements.hiding(predicate).count());
        Self { replacements, stamp: predicate.stamp, series, expected, found: 0 }
    }

    /// Takes those of `rows` from `start` on.
    pub fn absorb(&mut self, rows: &mut RowSet, start: usize) {
        // A row that has both was replaced first, since a write finds no row that has been deleted.
        self.absorb_replacements(rows, start);
        self.replacements.tombstones.end_visibilities_in(rows, start, self.stamp);
    }

    fn absorb_replacements(&mut self, rows: &mut RowSet, start: usize) {
        let Some(marked) = &self.series else { return };
        let mut found = Vec::new();
        for (row, &id) in (start..).zip(&rows.series[start..]) {
            if marked.contains(id)
                && let Some(until) = self.replacements.until(rows.times[row], id)
                && until <= self.stamp
                && !rows.visibility_of(row).is_replaced()
            {
                found.push((row, until));
            }
        }
        self.found += found.len();
        for (row, until) in found {
            rows.visibility[row] =
                rows.add_visibility(Visibility { until, ..rows.visibility_of(row) });
        }
    }

    /// Checks that each replacement had one row.
    pub fn finish(&self) -> Result<()> {
        let Self { expected, found, .. } = self;
        if found == expected {
            return Ok(());
        }
        Err(ErrorKind::Corrupt.error(format!("{expected} replacements fit {found} stored rows")))
    }
}

/// The series that have any of these replacements, unless there are none.
pub fn series_of<'a>(replacements: impl Iterator<Item = &'a Replacement>) -> Option<BitSet> {
    let series: Vec<u32> = replacements.map(|replacement| replacement.series).collect();
    Some(BitSet::of(*series.iter().max()? as usize + 1, series))
}

/// A chunk or a segment, with the replacements that it had at one log position.
pub struct WithReplacements<T> {
    pub data: Arc<T>,
    pub replacements: Replacements,
    /// That of its rows. Every query looks at hundreds of these, and should not miss the cache for each.
    pub time: TimeRange,
}

impl WithReplacements<Chunk> {
    pub fn new(chunk: Chunk) -> Self {
        Self { time: chunk.time, data: Arc::new(chunk), replacements: Replacements::default() }
    }
}

impl WithReplacements<Segment> {
    pub fn with(data: Arc<Segment>, replacements: Replacements) -> Self {
        Self { time: data.index.time, data, replacements }
    }
}

impl<T> WithReplacements<T> {
    pub fn add(&mut self, replacements: impl IntoIterator<Item = Replacement>) {
        self.replacements.rows =
            Replacements::from_iter(self.replacements.iter().cloned().chain(replacements)).rows;
    }
}

impl<T> Clone for WithReplacements<T> {
    fn clone(&self) -> Self {
        Self {
            data: Arc::clone(&self.data),
            replacements: self.replacements.clone(),
            time: self.time,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rows_numbers_are_found_again_whichever_are_null() {
        for (values, every) in [(0, 1), (1, 1), (64, 1), (65, 2), (254, 1), (254, 7), (254, 253)] {
            let number =
                |at: usize| (at < values && at.is_multiple_of(every)).then_some(!(at as u64));
            let numbers = Numbers::from_iter((0..values).map(number));
            assert!((0..400).all(|at| numbers.get(at) == number(at)), "{values}, {every}");
        }
    }
}

//! The rows that are in no segment yet, as they arrived.

use std::sync::OnceLock;

use trefoil_exact::Digest;
use trefoil_model::{Result, Stamp, TimeRange};

use crate::bitset::Stretches;
use crate::marks::{Marked, series_of};
use crate::rowset::{Life, RowSet, range_of};
use crate::scan::Sieve;
use crate::series::Dictionary;

/// The buffer's block: at most a block's worth of rows, from one write or a few small ones.
pub struct Chunk {
    pub rows: RowSet,
    pub time: TimeRange,
    /// The digest of all the rows, replaced or not.
    pub digest: Digest,
    /// The code of each tag that is the same in every row. A write tends to come from one source,
    /// so this spares most scans most chunks.
    shared_codes: Vec<Option<u32>>,
    /// The rows' series, for the scans that want only some. A source tends to send its series in
    /// the order in which they were numbered, so there are far fewer stretches than rows.
    series: OnceLock<Stretches>,
}

impl Chunk {
    /// A chunk of at least one row, all written at `stamp`.
    pub fn new(mut rows: RowSet, stamp: Stamp, dictionary: &Dictionary, tags: usize) -> Self {
        rows.life = vec![rows.add_life(Life::starting(stamp)); rows.len()];
        let digest = rows.digest(dictionary);
        let series = dictionary.read();
        let shared = |tag: usize| {
            let code = series.code(rows.series[0], tag);
            rows.series.iter().all(|&id| series.code(id, tag) == code).then_some(code)
        };
        let shared_codes = (0..tags).map(shared).collect();
        let time = range_of(rows.times.iter().copied());
        Self { time, digest, shared_codes, series: OnceLock::new(), rows }
    }

    /// Whether any row might pass.
    pub fn may_match(&self, sieve: &Sieve) -> bool {
        self.time.overlaps(sieve.time)
            && sieve.series.as_ref().is_none_or(|series| series.admits(&self.shared_codes))
    }
}

impl Marked<Chunk> {
    /// One chunk with the rows of this one and of the next.
    pub fn joined(&self, next: &Chunk) -> Result<Chunk> {
        let own = &self.data;
        let mut rows = own.rows.emptied();
        rows.reserve(own.rows.len() + next.rows.len());
        self.read_all(Life::NEVER, &mut rows)?;
        rows.append(&next.rows);
        let codes = own.shared_codes.iter().zip(&next.shared_codes);
        Ok(Chunk {
            rows,
            time: range_of([own.time.first, own.time.last, next.time.first, next.time.last]),
            digest: own.digest + next.digest,
            shared_codes: codes.map(|(&own, &next)| own.filter(|_| own == next)).collect(),
            series: OnceLock::new(),
        })
    }

    /// Appends every row, with its life as it was known at `stamp`.
    pub fn read_all(&self, stamp: Stamp, out: &mut RowSet) -> Result<()> {
        let start = out.len();
        out.append(&self.data.rows);
        self.marks.absorb(stamp, out, start)
    }

    /// Appends the rows that pass.
    pub fn read(&self, sieve: &Sieve, out: &mut RowSet) {
        let rows = &self.data.rows;
        let mut passing: Vec<usize> = match &sieve.series {
            Some(selection) => {
                selection.positions_in(self.data.series.get_or_init(|| Stretches::of(&rows.series)))
            }
            None => (0..rows.len()).collect(),
        };
        if sieve.time.intersect(self.data.time) != self.data.time {
            passing.retain(|&row| sieve.time.contains(rows.times[row]));
        }
        if !rows.lives.iter().all(|life| life.covers(sieve.stamp)) {
            passing.retain(|&row| rows.life_of(row).covers(sieve.stamp));
        }
        if let Some(marked) = series_of(self.marks.hiding(sieve)) {
            let hidden =
                |row: usize| self.marks.hide(rows.times[row], rows.series[row], sieve.stamp);
            passing.retain(|&row| !(marked.contains(rows.series[row]) && hidden(row)));
        }
        out.extend(rows, passing.iter().copied());
    }
}

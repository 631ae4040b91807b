//! The digest of a row, which depends on its tags, time and values alone.
//!
//! A row is hashed when it is applied and again from each file that it is written to, so this has
//! to cost about a nanosecond. The tags are hashed once for each series, to 128 bits. The time and
//! then each value are added to those, with a permutation of all 128 after each value. So two rows
//! of one series and one value never have the same digest, and any others only by chance.
//!
//! Nulls at the end of a row do not change its digest, so adding a column to a table changes none.
//!
//! Replicas compare digests, so none of this can change without the format's version.

use std::ops::Range;

use trefoil_exact::Digest;
use trefoil_kernels::bitset::{BitSet, ones};
use trefoil_kernels::mixing::{self, absorb, absorb_each};
use trefoil_kernels::prefetch::prefetch;
use trefoil_model::ColumnType;

use crate::rowset::RowSet;
use crate::series::Dictionary;
use crate::value_column::ValueColumn;

/// The rows that are hashed together, a column at a time.
const TILE: usize = 512;

#[inline]
fn halves(hash: u128) -> [u64; 2] {
    [hash as u64, (hash >> 64) as u64]
}

impl RowSet {
    /// The sum of the rows' digests.
    pub fn digest(&self, dictionary: &Dictionary) -> Digest {
        let mut sum = Digest::default();
        self.for_each_tile(dictionary, |_, lows, highs| sum += Digest(mixing::sum(lows, highs)));
        sum
    }

    /// The sum of the digests of some of the rows.
    pub fn digest_of(&self, rows: &[usize], dictionary: &Dictionary) -> Digest {
        let digest = |rows: &[usize]| {
            let mut some = self.emptied();
            some.extend(self, rows.iter().copied());
            some.digest(dictionary)
        };
        rows.chunks(TILE).map(digest).sum()
    }

    /// Gives `visit` each row and its digest.
    pub fn for_each_digest(&self, dictionary: &Dictionary, mut visit: impl FnMut(usize, Digest)) {
        self.for_each_tile(dictionary, |rows, lows, highs| {
            for ((row, &low), &high) in rows.zip(lows).zip(highs) {
                visit(row, Digest(u128::from(high) << 64 | u128::from(low)));
            }
        });
    }

    /// Gives `visit` some rows at a time, and the low and the high halves of their digests.
    fn for_each_tile(
        &self,
        dictionary: &Dictionary,
        mut visit: impl FnMut(Range<usize>, &[u64], &[u64]),
    ) {
        let (mut all_lows, mut all_highs, mut long_runs) =
            ([0; TILE], [0; TILE], &self.long_runs[..]);
        for start in (0..self.len()).step_by(TILE) {
            let rows = start..self.len().min(start + TILE);
            let (lows, highs) = (&mut all_lows[..rows.len()], &mut all_highs[..rows.len()]);
            self.hash_keys(rows.clone(), &mut long_runs, dictionary, [lows, highs]);

            absorb_values(&self.values, rows.clone(), [lows, highs]);
            visit(rows, lows, highs);
        }
    }

    /// Fills in the states of some rows before their values. `long_runs` are those that do not end before them.
    fn hash_keys(
        &self,
        rows: Range<usize>,
        long_runs: &mut &[Range<u32>],
        dictionary: &Dictionary,
        [lows, highs]: [&mut [u64]; 2],
    ) {
        let (series, mut at) = (dictionary.read(), rows.start);
        while at < rows.end {
            let run = long_runs
                .first()
                .map_or(rows.end..rows.end, |it| it.start as usize..it.end as usize);
            let some = at..if at < run.start { run.start } else { run.end }.min(rows.end);
            let own = some.start - rows.start..some.end - rows.start;
            let (lows, highs, times) =
                (&mut lows[own.clone()], &mut highs[own], &self.times[some.clone()]);
            if at < run.start {
                for (((low, high), &time), &id) in
                    lows.iter_mut().zip(highs).zip(times).zip(&self.series[some.clone()])
                {
                    [*low, *high] = halves(series.hash(id) ^ u128::from(time as u64));
                }
            } else {
                let hash = halves(series.hash(self.series[at]));
                for ((low, high), &time) in lows.iter_mut().zip(highs).zip(times) {
                    [*low, *high] = [hash[0] ^ time as u64, hash[1]];
                }
                *long_runs = &long_runs[usize::from(some.end == run.end)..];
            }
            at = some.end;
        }
    }
}

/// The hash of the series in each slot of a roster, as low and high halves.
pub struct SlotHashes(Vec<u64>, Vec<u64>);

impl FromIterator<u128> for SlotHashes {
    fn from_iter<I: IntoIterator<Item = u128>>(hashes: I) -> Self {
        let (lows, highs) = hashes.into_iter().map(halves).map(Into::into).unzip();
        Self(lows, highs)
    }
}

impl SlotHashes {
    /// The digest of the rows in the `present` slots. `times` are those of the first slots, and repeat.
    pub fn digest(&self, times: &[i64], present: &BitSet, values: &[ValueColumn]) -> Digest {
        let (mut all_lows, mut all_highs, mut sum) = ([0; TILE], [0; TILE], Digest::default());
        let repeats = (times.len() + TILE).div_ceil(times.len());
        let (period, times) = (times.len(), times.repeat(repeats));
        for start in (0..self.0.len()).step_by(TILE) {
            let slots = start..self.0.len().min(start + TILE);
            let (lows, highs) = (&mut all_lows[..slots.len()], &mut all_highs[..slots.len()]);
            let keys = self.0[slots.clone()].iter().zip(&times[start % period..]);
            lows.iter_mut().zip(keys).for_each(|(low, (hash, &time))| *low = hash ^ time as u64);
            highs.copy_from_slice(&self.1[slots.clone()]);
            let next = slots.end..self.0.len().min(slots.end + TILE);
            [&self.0, &self.1].into_iter().for_each(|half| prefetch(&half[next.clone()]));
            absorb_values(values, slots.clone(), [lows, highs]);
            for first in (0..slots.len()).step_by(64) {
                let absent = ones(!present.window((start + first) as u32));
                for at in absent.map(|at| first + at as usize).take_while(|&at| at < slots.len()) {
                    (lows[at], highs[at]) = (0, 0);
                }
            }
            sum += Digest(mixing::sum(lows, highs));
        }
        sum
    }
}

/// Adds some rows' values to their states.
fn absorb_values(values: &[ValueColumn], rows: Range<usize>, [lows, highs]: [&mut [u64]; 2]) {
    let start = rows.start;
    let null = |state| absorb(absorb(state, [0; 2]), [1, 0]);
    if values.is_empty() {
        change_each([lows, highs], |_, state| null(state));
    }
    for cells in values {
        // A later value that is null counts for nothing, so each must say which it is.
        let place = if cells.value == 0 { 0 } else { cells.value as u64 + 1 };
        if cells.ty != ColumnType::Text && (cells.value == 0 || !cells.has_nulls()) {
            absorb_each(lows, highs, place, &cells.bits[rows.clone()]);
            // A null's cell is zero, and only this tells them apart.
            if cells.has_nulls() {
                change_each([lows, highs], |at, state| {
                    if cells.is_null(start + at) { absorb(state, [1, 0]) } else { state }
                });
            }
            continue;
        }
        change_each([lows, highs], |at, state| match (cells.is_null(start + at), cells.ty) {
            (true, _) if cells.value == 0 => null(state),
            (true, _) => state,
            (_, ColumnType::Text) => {
                absorb(state, halves(Digest::of(cells.text(start + at)).0 ^ u128::from(place)))
            }
            _ => absorb(state, [place, cells.bits[start + at]]),
        });
    }
}

fn change_each([lows, highs]: [&mut [u64]; 2], change: impl Fn(usize, [u64; 2]) -> [u64; 2]) {
    for (at, (low, high)) in lows.iter_mut().zip(highs).enumerate() {
        [*low, *high] = change(at, [*low, *high]);
    }
}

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
use trefoil_model::ColumnType;

use crate::rowset::RowSet;
use crate::series::Dictionary;

/// The rows that are hashed together, a column at a time.
const TILE: usize = 256;
/// Odd, and otherwise arbitrary: the fractions of the square roots of the first primes.
const KEYS: [u64; 5] = [
    0x6a09_e667_f3bc_c909,
    0xbb67_ae85_84ca_a73b,
    0x3c6e_f372_fe94_f82b,
    0xa54f_f53a_5f1d_36f1,
    0x510e_527f_ade6_82d1,
];

/// Adds two words to a state, and permutes it by four rounds of a Feistel network.
#[inline(always)]
fn absorb([mut low, mut high]: [u64; 2], words: [u64; 2]) -> [u64; 2] {
    let scramble = |half: u64, round: usize| {
        let product = u128::from(half ^ KEYS[round]) * u128::from(KEYS[round + 1]);
        product as u64 ^ (product >> 64) as u64
    };
    (low, high) = (low ^ words[0], high ^ words[1]);
    low ^= scramble(high, 0);
    high ^= scramble(low, 1);
    low ^= scramble(high, 2);
    high ^= scramble(low, 3);
    [low, high]
}

#[inline]
fn halves(hash: u128) -> [u64; 2] {
    [hash as u64, (hash >> 64) as u64]
}

impl RowSet {
    /// The sum of the rows' digests.
    pub fn digest(&self, dictionary: &Dictionary) -> Digest {
        self.digests(std::iter::once(self.len()), dictionary)[0]
    }

    /// The same for all the rows in consecutive pieces of these lengths.
    pub fn digests(
        &self,
        lens: impl Iterator<Item = usize>,
        dictionary: &Dictionary,
    ) -> Vec<Digest> {
        let pieces = lens.scan(0, |end, len| Some(std::mem::replace(end, *end + len)..*end));
        if let [cells] = &self.values[..]
            && cells.value == 0
            && cells.ty != ColumnType::Text
            && !cells.has_nulls()
        {
            let series = dictionary.read();
            let sum = |rows: Range<usize>| {
                let keys = self.series[rows.clone()].iter().zip(&self.times[rows.clone()]);
                let mut sum = Digest::default();
                for ((&id, &time), &bits) in keys.zip(&cells.bits[rows]) {
                    let key = halves(series.hash(id) ^ u128::from(time as u64));
                    let [low, high] = absorb(key, [0, bits]);
                    sum += Digest(u128::from(high) << 64 | u128::from(low));
                }
                sum
            };
            return pieces.map(sum).collect();
        }
        let (mut sums, mut at) = (Vec::from_iter(pieces.map(|it| (it.end, Digest::default()))), 0);
        self.for_each_digest(dictionary, |row, digest| {
            at += usize::from(row == sums[at].0);
            sums[at].1 += digest;
        });
        sums.into_iter().map(|(_, sum)| sum).collect()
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
        let mut tile = [[0; 2]; TILE];
        for start in (0..self.len()).step_by(TILE) {
            let rows = start..self.len().min(start + TILE);
            let states = &mut tile[..rows.len()];
            let series = dictionary.read();
            let keys = self.series[rows.clone()].iter().zip(&self.times[rows.clone()]);
            for (state, (&id, &time)) in states.iter_mut().zip(keys) {
                *state = halves(series.hash(id) ^ u128::from(time as u64));
            }
            drop(series);

            let null = |state| absorb(absorb(state, [0; 2]), [1, 0]);
            if self.values.is_empty() {
                states.iter_mut().for_each(|state| *state = null(*state));
            }
            for cells in &self.values {
                // A later value that is null counts for nothing, so each must say which it is.
                let place = if cells.value == 0 { 0 } else { cells.value as u64 + 1 };
                if cells.ty != ColumnType::Text && (cells.value == 0 || !cells.has_nulls()) {
                    for (state, &bits) in states.iter_mut().zip(&cells.bits[rows.clone()]) {
                        *state = absorb(*state, [place, bits]);
                    }
                    // A null's cell is zero, and only this tells them apart.
                    if cells.has_nulls() {
                        let all = states.iter_mut().zip(rows.clone());
                        for (state, _) in all.filter(|&(_, row)| cells.is_null(row)) {
                            *state = absorb(*state, [1, 0]);
                        }
                    }
                    continue;
                }
                for (state, row) in states.iter_mut().zip(rows.clone()) {
                    *state = match (cells.is_null(row), cells.ty) {
                        (true, _) if cells.value == 0 => null(*state),
                        (true, _) => *state,
                        (_, ColumnType::Text) => absorb(
                            *state,
                            halves(Digest::of(cells.text(row)).0 ^ u128::from(place)),
                        ),
                        _ => absorb(*state, [place, cells.bits[row]]),
                    };
                }
            }
            for (row, &[low, high]) in rows.zip(&*states) {
                visit(row, Digest(u128::from(high) << 64 | u128::from(low)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_bit_that_goes_in_turns_every_bit_of_a_digest_half_the_time() {
        const TRIALS: u64 = 2000;
        let whole = |[low, high]: [u64; 2]| u128::from(high) << 64 | u128::from(low);
        for bit in 0..128 {
            let mut turned = [0; 128];
            for trial in 0..TRIALS {
                let state = halves(Digest::of(&trial.to_le_bytes()).0);
                let change = whole(absorb(state, [0; 2])) ^ whole(absorb(state, halves(1 << bit)));
                (0..128).for_each(|at| turned[at] += (change >> at) as u64 & 1);
            }
            assert!(turned.iter().all(|count| count.abs_diff(TRIALS / 2) < TRIALS / 16), "{bit}");
        }
    }
}

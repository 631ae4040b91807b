//! Cells as the cache keeps them.
//!
//! A ranking has a cell for every machine in every tile, and those are most of the cache. Nearly always
//! no value is null, so that each count is the cell's rows, and each sum fits two doubles. Such cells
//! take three fifths of the room as plain words, and one allocation instead of several.

use std::ops::Range;

use super::sheet::{Column, Sheet};

pub enum Packed {
    /// The rows of each cell, and then each part in turn: nothing for a count, two words for a sum, and
    /// one for an extreme.
    Words {
        cells: usize,
        words: Box<[u64]>,
    },
    Whole(Box<Sheet>),
}

impl Packed {
    /// A copy of some of a sheet's cells.
    pub fn of(sheet: &Sheet, cells: Range<usize>) -> Self {
        match words(sheet, cells.clone()) {
            Some(words) => Self::Words { cells: cells.len(), words },
            None => Self::Whole(sheet.select(cells).into()),
        }
    }

    pub fn bytes(&self) -> usize {
        match self {
            Self::Words { words, .. } => size_of_val(&**words),
            Self::Whole(sheet) => sheet.bytes(),
        }
    }

    /// Merges some of its cells into as many of a sheet of the same parts, from `into` on.
    pub fn add_to(&self, own: Range<usize>, sheet: &mut Sheet, into: usize) {
        let (cells, mut rest) = match self {
            Self::Words { cells, words } => (*cells, &words[..]),
            Self::Whole(whole) => return sheet.merge((into..).zip(own), whole),
        };
        let mut take = |width: usize| {
            let all = rest.split_off(..width * cells).expect("it has the sheet's parts");
            &all[width * own.start..width * own.end]
        };
        let rows = take(1);
        let count = |counts: &mut [u64]| counts.iter_mut().zip(rows).for_each(|(a, b)| *a += b);
        count(&mut sheet.rows[into..]);
        for column in &mut sheet.columns {
            match column {
                Column::Counts(counts) => count(&mut counts[into..]),
                Column::Sums(sums) => {
                    for (sum, pair) in sums[into..].iter_mut().zip(take(2).as_chunks::<2>().0) {
                        pair.iter().for_each(|&bits| sum.add(f64::from_bits(bits)));
                    }
                }
                Column::IntegerSums(sums) => {
                    for (sum, &[high, low]) in sums[into..].iter_mut().zip(take(2).as_chunks().0) {
                        *sum += i128::from(high as i64) << 64 | i128::from(low);
                    }
                }
                Column::Least(keys) => {
                    keys[into..]
                        .iter_mut()
                        .zip(take(1))
                        .for_each(|(a, &b)| *a = (b as i64).min(*a));
                }
                Column::Greatest(keys) => {
                    keys[into..]
                        .iter_mut()
                        .zip(take(1))
                        .for_each(|(a, &b)| *a = (b as i64).max(*a));
                }
                Column::Lasts(_) => unreachable!("those are kept whole"),
            }
        }
    }
}

fn words(sheet: &Sheet, cells: Range<usize>) -> Option<Box<[u64]>> {
    let rows = &sheet.rows[cells.clone()];
    let mut words = Vec::with_capacity(rows.len() * (1 + 2 * sheet.columns.len()));
    words.extend(rows);
    for column in &sheet.columns {
        match column {
            Column::Counts(counts) => (counts[cells.clone()] == *rows).then_some(())?,
            Column::Sums(sums) => {
                for sum in &sums[cells.clone()] {
                    words.extend(
                        <[f64; 2]>::from(
                            sum.pair().filter(|(high, low)| (high + low).is_finite())?,
                        )
                        .map(f64::to_bits),
                    );
                }
            }
            Column::IntegerSums(sums) => {
                words.extend(
                    sums[cells.clone()].iter().flat_map(|&it| [(it >> 64) as u64, it as u64]),
                );
            }
            Column::Least(keys) | Column::Greatest(keys) => {
                words.extend(keys[cells.clone()].iter().map(|&key| key as u64));
            }
            Column::Lasts(_) => return None,
        }
    }
    Some(words[..].into())
}

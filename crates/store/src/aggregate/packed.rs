//! Cells as the cache keeps them.
//!
//! A ranking has a cell for every machine in every tile, and those are most of the cache. Nearly always
//! no value is null, so that each count is the cell's rows, and each sum fits two doubles. Such columns
//! are kept as [`Words`], in only the bytes in which their cells differ. That takes a mean's cell from
//! 40 bytes to 11, and a tile from several allocations to one.

use std::ops::Range;
use std::sync::Arc;

use trefoil_kernels::prefetch::prefetch;

use super::calls::{LONG_BYTES, State, States};
use super::sheet::{Column, NEVER, Sheet};

/// Beyond so many, the processor reads ahead by itself.
const WARMED_BYTES: usize = 1 << 10;
/// A place among the bytes has 32 bits, so a column of members that would take more than this is kept whole.
const MAX_MEMBER_BYTES: usize = 1 << 20;

pub struct Packed {
    cells: usize,
    /// The [`Form`] of each column, the rows of each cell, each column that is kept as words, and then
    /// room to read a whole word at the end.
    bytes: Arc<[u8]>,
    /// The other columns.
    whole: Box<[Column]>,
}

/// How one column is kept.
enum Form {
    /// Not at all, since it counts the same as the cells' rows.
    Rows,
    /// As one or two words for each cell. Members, and short states of a call, are the place of each one's end, and then
    /// their bytes.
    Words,
    Whole,
}

/// A word for each cell: what it has above the least, without the low bits that are zero in all of those.
#[derive(Clone, Copy)]
struct Words<'a> {
    least: u64,
    shift: u8,
    width: usize,
    mask: u64,
    bytes: &'a [u8],
}

impl<'a> Words<'a> {
    /// The least word, the shift and the width.
    const HEAD: usize = 10;

    fn append(words: impl Iterator<Item = u64> + Clone, bytes: &mut Vec<u8>) {
        let least = words.clone().min().unwrap_or(0);
        let (count, bits) =
            words.clone().fold((0, 0), |it, word| (it.0 + 1, it.1 | (word - least)));
        let shift = bits.trailing_zeros() % u64::BITS;
        let width = (u64::BITS - (bits >> shift).leading_zeros()).div_ceil(8) as usize;
        bytes.extend(least.to_le_bytes());
        bytes.extend([shift as u8, width as u8]);
        let start = bytes.len();
        bytes.resize(start + count * width + size_of::<u64>(), 0);
        for (word, at) in words.zip(0..) {
            let to = &mut bytes[start + at * width..][..size_of::<u64>()];
            to.copy_from_slice(&((word - least) >> shift).to_le_bytes());
        }
        bytes.truncate(start + count * width);
    }

    /// Takes the words of so many cells off the start of `rest`.
    fn take(rest: &mut &'a [u8], cells: usize) -> Self {
        let (&[ref least @ .., shift, width], bytes) =
            rest.split_first_chunk::<{ Words::HEAD }>().expect("it has a head");
        let width = usize::from(width);
        *rest = &bytes[cells * width..];
        let mask = u64::MAX.checked_shr(u64::BITS - 8 * width as u32).unwrap_or(0);
        Self { least: u64::from_le_bytes(*least), shift, width, mask, bytes }
    }

    #[inline]
    fn get(&self, cell: usize) -> u64 {
        let word = self.bytes[cell * self.width..].first_chunk().expect("there is room at the end");
        self.least + ((u64::from_le_bytes(*word) & self.mask) << self.shift)
    }
}

impl Packed {
    /// A copy of some of a sheet's cells.
    pub fn of(sheet: &Sheet, cells: impl ExactSizeIterator<Item = usize> + Clone) -> Self {
        let (forms, len) = (sheet.columns.len(), cells.len());
        let most = forms + (1 + 2 * forms) * (Words::HEAD + 8 * len) + size_of::<u64>();
        let (mut bytes, mut whole) = (Vec::with_capacity(most), Vec::new());
        bytes.resize(forms, Form::Words as u8);
        Words::append(cells.clone().map(|cell| sheet.rows[cell]), &mut bytes);
        for (at, column) in sheet.columns.iter().enumerate() {
            if matches!(column, Column::Counts(own) if cells.clone().all(|it| own[it] == sheet.rows[it]))
            {
                bytes[at] = Form::Rows as u8;
            } else if add_words(column, cells.clone(), &mut bytes).is_none() {
                bytes[at] = Form::Whole as u8;
                let mut own = column.select(cells.clone());
                if let Column::Calls(_, all) = &mut own {
                    all.iter_mut().for_each(States::detach);
                }
                whole.push(own);
            }
        }
        bytes.extend([0; size_of::<u64>()]);
        Self { cells: len, bytes: bytes[..].into(), whole: whole.into() }
    }

    pub fn warm(&self) {
        prefetch(&self.bytes[..self.bytes.len().min(WARMED_BYTES)]);
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len() + self.whole.iter().map(Column::bytes).sum::<usize>()
    }

    /// For each pair of cells, merges the second, which is its own, into the first, which is of a
    /// sheet with the same parts. If some `columns` are marked, it leaves the others out.
    pub fn add_to(
        &self,
        pairs: impl Iterator<Item = (usize, usize)> + Clone,
        sheet: &mut Sheet,
        columns: Option<&[bool]>,
    ) {
        let (forms, mut rest) = self.bytes.split_at(sheet.columns.len());
        let (rows, mut whole) = (Words::take(&mut rest, self.cells), self.whole.iter());
        pairs.clone().for_each(|(to, from)| sheet.rows[to] += rows.get(from));
        for (at, (column, &form)) in sheet.columns.iter_mut().zip(forms).enumerate() {
            let is_wanted = columns.is_none_or(|it| it[at]);
            if form == Form::Whole as u8 {
                let own = whole.next().expect("it has one for each such form");
                is_wanted.then(|| column.merge(pairs.clone(), own));
                continue;
            }
            let mut take = || Words::take(&mut rest, self.cells);
            let own = if form == Form::Rows as u8 { rows } else { take() };
            let has_pairs =
                matches!(column, Column::Sums(_) | Column::IntegerSums(_) | Column::Latest(_));
            let lows = if has_pairs { take() } else { own };
            let states = (self.bytes.len() - rest.len()) as u32;
            if let (Column::Calls(..) | Column::Members(_), Some(last)) =
                (&*column, self.cells.checked_sub(1))
            {
                rest = &rest[own.get(last) as usize..];
            }
            if !is_wanted {
                continue;
            }
            let pairs = pairs.clone();
            let key = |cell: usize| own.get(cell) as i64;
            let end = |cell: usize| states + own.get(cell) as u32;
            let place = |cell: usize| cell.checked_sub(1).map_or(states, end)..end(cell);
            match column {
                Column::Counts(counts) => pairs.for_each(|(to, from)| counts[to] += own.get(from)),
                Column::Sums(sums) => {
                    pairs.for_each(|(to, from)| {
                        sums[to].add_pair(
                            f64::from_bits(own.get(from)),
                            f64::from_bits(lows.get(from)),
                        );
                    });
                }
                Column::IntegerSums(sums) => {
                    pairs.for_each(|(to, from)| {
                        sums[to] += i128::from(key(from)) << 64 | i128::from(lows.get(from));
                    });
                }
                Column::Least(keys) => {
                    pairs.for_each(|(to, from)| keys[to] = keys[to].min(key(from)))
                }
                Column::Greatest(keys) => {
                    pairs.for_each(|(to, from)| keys[to] = keys[to].max(key(from)));
                }
                Column::Latest(latest) => {
                    pairs.for_each(|(to, from)| {
                        let (time, key) = (key(from), lows.get(from) as i64);
                        latest[to] = latest[to].max((time, (time != NEVER.0).then_some(key)));
                    });
                }
                Column::Calls(_, all) => pairs.for_each(|(to, from)| {
                    if !place(from).is_empty() {
                        all[to].add(State::within(&self.bytes, place(from)));
                    }
                }),
                Column::Members(sets) => pairs.for_each(|(to, from)| {
                    let Range { start, end } = place(from);
                    let ends = self.bytes[start as usize..end as usize].as_chunks().0;
                    let ranges = ends.as_chunks().0.iter();
                    sets[to].add_all(ranges.map(|it: &[_; 2]| it.map(u32::from_le_bytes)));
                }),
            }
        }
    }
}

/// Appends these cells of a column as words, unless one of them does not fit.
fn add_words(
    column: &Column,
    cells: impl Iterator<Item = usize> + Clone,
    bytes: &mut Vec<u8>,
) -> Option<()> {
    let pair = |cell: usize| match column {
        Column::Sums(sums) => {
            let (high, low) = sums[cell].pair().filter(|(high, low)| (high + low).is_finite())?;
            Some([high.to_bits(), low.to_bits()])
        }
        Column::IntegerSums(sums) => Some([(sums[cell] >> 64) as u64, sums[cell] as u64]),
        Column::Latest(latest) => {
            let (time, key) = latest[cell];
            (key.is_some() == (time != NEVER.0)).then_some([time as u64, key.unwrap_or(0) as u64])
        }
        _ => None,
    };
    match column {
        Column::Counts(counts) => Words::append(cells.map(|cell| counts[cell]), bytes),
        Column::Least(keys) | Column::Greatest(keys) => {
            Words::append(cells.map(|cell| keys[cell] as u64), bytes);
        }
        Column::Members(sets) => {
            let ends = cells.clone().scan(0, |end, cell| {
                *end += size_of_val(sets[cell].ranges()) as u64;
                Some(*end)
            });
            let len = ends.clone().last().unwrap_or(0) as usize;
            (len <= MAX_MEMBER_BYTES).then_some(())?;
            Words::append(ends, bytes);
            bytes.reserve(len + size_of::<u64>());
            let numbers = cells.flat_map(|cell| sets[cell].ranges().as_flattened());
            numbers.for_each(|number| bytes.extend(number.to_le_bytes()));
        }
        Column::Calls(_, all) => {
            let (mut ends, mut end) = (Vec::with_capacity(cells.size_hint().0), 0);
            for cell in cells.clone() {
                end += match all[cell].all() {
                    [] => 0,
                    [state] if !state.is_empty() => state.len(),
                    _ => return None,
                };
                ends.push(end as u64);
            }
            (end <= LONG_BYTES * ends.len()).then_some(())?;
            Words::append(ends.iter().copied(), bytes);
            bytes.reserve(end + size_of::<u64>());
            cells.flat_map(|cell| all[cell].all()).for_each(|it| bytes.extend_from_slice(it));
        }
        Column::Sums(_) | Column::IntegerSums(_) | Column::Latest(_) => {
            let mut pairs = Vec::with_capacity(cells.size_hint().0);
            for cell in cells {
                pairs.push(pair(cell)?);
            }
            (0..2).for_each(|half| Words::append(pairs.iter().map(|pair| pair[half]), bytes));
        }
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_come_back_from_only_the_bytes_in_which_they_differ() {
        let cases: [(&[u64], usize); 6] = [
            (&[], 0),
            (&[7, 7, 7], 0),
            (&[290, 300, 45], 1),
            (&[0, 3 << 52, 1 << 63], 2),
            (&[0, u64::MAX], 8),
            (&[1 << 63, 0], 1),
        ];
        for (words, width) in cases {
            let mut bytes = Vec::new();
            Words::append(words.iter().copied(), &mut bytes);
            assert_eq!(bytes.len(), Words::HEAD + width * words.len());
            bytes.extend([0xff; 8]);
            let packed = Words::take(&mut &bytes[..], words.len());
            assert_eq!(Vec::from_iter((0..words.len()).map(|at| packed.get(at))), words);
        }
    }
}

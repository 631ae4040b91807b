//! Cells as the cache keeps them.
//!
//! A ranking has a cell for every machine in every tile, and those are most of the cache. Nearly always
//! no value is null, so that each count is the cell's rows, and each sum fits two doubles. Such cells
//! take three fifths of the room as plain words, and one allocation instead of several.

use super::sheet::{Column, NEVER, Sheet};

pub struct Packed {
    cells: usize,
    /// The [`Form`] of each column, the rows of each cell, and then each column that is kept as words.
    words: Box<[u64]>,
    /// The other columns.
    whole: Box<[Column]>,
}

/// How one column is kept.
enum Form {
    /// Not at all, since it counts the same as the cells' rows.
    Rows,
    /// As one or two words for each cell.
    Words,
    Whole,
}

impl Packed {
    /// A copy of some of a sheet's cells.
    pub fn of(sheet: &Sheet, cells: impl ExactSizeIterator<Item = usize> + Clone) -> Self {
        let (forms, len) = (sheet.columns.len(), cells.len());
        let (mut words, mut whole) =
            (Vec::with_capacity(forms + len * (1 + 2 * forms)), Vec::new());
        words.resize(forms, Form::Words as u64);
        words.extend(cells.clone().map(|cell| sheet.rows[cell]));
        for (at, column) in sheet.columns.iter().enumerate() {
            let before = words.len();
            if matches!(column, Column::Counts(own) if cells.clone().all(|it| own[it] == sheet.rows[it]))
            {
                words[at] = Form::Rows as u64;
            } else if add_words(column, cells.clone(), &mut words).is_none() {
                words.truncate(before);
                words[at] = Form::Whole as u64;
                whole.push(column.select(cells.clone()));
            }
        }
        Self { cells: len, words: words[..].into(), whole: whole.into() }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.words) + self.whole.iter().map(Column::bytes).sum::<usize>()
    }

    /// For each pair of cells, merges the second, which is its own, into the first, which is of a
    /// sheet with the same parts.
    pub fn add_to(&self, pairs: impl Iterator<Item = (usize, usize)> + Clone, sheet: &mut Sheet) {
        let (forms, mut rest) = self.words.split_at(sheet.columns.len());
        let mut take = |width: usize| rest.split_off(..width * self.cells).expect("it has those");
        let (rows, mut whole) = (take(1), self.whole.iter());
        pairs.clone().for_each(|(to, from)| sheet.rows[to] += rows[from]);
        for (column, &form) in sheet.columns.iter_mut().zip(forms) {
            let pairs = pairs.clone();
            if form == Form::Whole as u64 {
                column.merge(pairs, whole.next().expect("it has one for each such form"));
                continue;
            }
            match column {
                Column::Counts(counts) => {
                    let own = if form == Form::Rows as u64 { rows } else { take(1) };
                    pairs.for_each(|(to, from)| counts[to] += own[from]);
                }
                Column::Sums(sums) => {
                    let own = take(2).as_chunks::<2>().0;
                    pairs.for_each(|(to, from)| {
                        own[from].iter().for_each(|&bits| sums[to].add(f64::from_bits(bits)));
                    });
                }
                Column::IntegerSums(sums) => {
                    let own = take(2).as_chunks::<2>().0;
                    pairs.for_each(|(to, from)| {
                        sums[to] +=
                            i128::from(own[from][0] as i64) << 64 | i128::from(own[from][1]);
                    });
                }
                Column::Least(keys) => {
                    let own = take(1);
                    pairs.for_each(|(to, from)| keys[to] = keys[to].min(own[from] as i64));
                }
                Column::Greatest(keys) => {
                    let own = take(1);
                    pairs.for_each(|(to, from)| keys[to] = keys[to].max(own[from] as i64));
                }
                Column::Latest(latest) => {
                    let own = take(2).as_chunks::<2>().0;
                    pairs.for_each(|(to, from)| {
                        let [time, key] = own[from].map(|word| word as i64);
                        latest[to] = latest[to].max((time, (time != NEVER.0).then_some(key)));
                    });
                }
                Column::Members(_) | Column::Calls(..) => unreachable!("those are kept whole"),
            }
        }
    }
}

/// Appends these cells of a column as words, unless one of them does not fit.
fn add_words(
    column: &Column,
    mut cells: impl Iterator<Item = usize>,
    words: &mut Vec<u64>,
) -> Option<()> {
    match column {
        Column::Counts(counts) => words.extend(cells.map(|cell| counts[cell])),
        Column::Sums(sums) => cells.try_for_each(|cell| {
            let (high, low) = sums[cell].pair().filter(|(high, low)| (high + low).is_finite())?;
            words.extend([high.to_bits(), low.to_bits()]);
            Some(())
        })?,
        Column::IntegerSums(sums) => {
            words.extend(cells.flat_map(|cell| [(sums[cell] >> 64) as u64, sums[cell] as u64]));
        }
        Column::Least(keys) | Column::Greatest(keys) => {
            words.extend(cells.map(|cell| keys[cell] as u64));
        }
        Column::Latest(latest) => cells.try_for_each(|cell| {
            let (time, key) = latest[cell];
            (key.is_some() == (time != NEVER.0)).then_some(())?;
            words.extend([time as u64, key.unwrap_or(0) as u64]);
            Some(())
        })?,
        Column::Members(_) | Column::Calls(..) => return None,
    }
    Some(())
}

//! The readings of many machines as matrices, which a replica copies into its memtable without making rows of them.
//!
//! A *line* is a machine: the [bursts](super::keys) that agree in all tags but the last. A *column* is a value of that
//! last tag, such as a sensor. A *sheet* has at most one burst of each line, and a bit for each cell that has a row.
//! A column's [cells] lie together, and are alike, so most take about a byte.
//!
//! A burst of few rows, such as a correction, is *loose*: its cells are listed after the sheet that was open when it came.
//! So rows with one key keep their order.
//!
//! ```text
//! keys  = dictionaries bursts lines (codes of each line)* ends times (line of each burst) kinds (loose codes) codes?
//! masks = (a bit for each line, for each column, for each sheet)
//! value = ((a bit for each line of floats, column*)? (loose cell:u64)*)* padding
//! ```
//!
//! The last tag's code of every row is there only if those do not ascend within each burst.

mod cells;
#[cfg(test)]
mod tests;
mod write;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Float32Array, Float64Array, Int16Array, Int32Array, Int64Array};
use arrow::buffer::Buffer;
use cells::History;
pub(super) use write::{Written, put};

use super::{Keys, Nulls, OnConflict, Rows, TagColumn, TagRef, encode, steps};
use crate::ColumnType;

/// The kinds of burst: it is in the open sheet, is the first of the next, or is in none.
const JOINS: u32 = 0;
const OPENS: u32 = 1;
const LOOSE: u32 = 2;

/// Where each burst lies.
struct Layout {
    lines: usize,
    columns: usize,
    sheets: usize,
    line_of_bursts: Vec<u32>,
    kinds: Vec<u32>,
}

impl Layout {
    #[inline]
    fn line_of(&self, burst: usize) -> usize {
        self.line_of_bursts[burst] as usize
    }

    /// Each sheet's bursts with the loose ones among and after them. The first group may have only loose ones.
    fn groups(&self) -> impl Iterator<Item = Range<usize>> {
        let mut end = 0;
        self.kinds.chunk_by(|_, &next| next != OPENS).map(move |group| {
            end += group.len();
            end - group.len()..end
        })
    }

    fn mask_bytes(&self) -> usize {
        self.lines.div_ceil(8).saturating_mul(self.columns).saturating_mul(self.sheets)
    }
}

/// The row in each cell of a sheet.
struct Places {
    /// The first row of each line.
    starts: Vec<u32>,
    /// By column and line, counted from 1 within the line. A cell without a row has 0.
    offsets: Vec<u16>,
    cells: usize,
}

impl Places {
    fn new(layout: &Layout) -> Self {
        let (starts, offsets) = (vec![0; layout.lines], Vec::new());
        Self { starts, offsets, cells: layout.lines * layout.columns }
    }

    /// Takes the line and the rows of some bursts, given the column of each row. Fails if two rows have one cell.
    fn fill(
        &mut self,
        bursts: impl Iterator<Item = (usize, Range<usize>)>,
        codes: &[u32],
    ) -> Option<()> {
        self.offsets.clear();
        self.offsets.resize(self.cells, 0);
        self.starts.fill(0);
        let (lines, offsets, mut earlier) = (self.starts.len(), &mut self.offsets[..], 0);
        for (line, rows) in bursts {
            u16::try_from(rows.len()).ok()?;
            self.starts[line] = rows.start as u32;
            for (at, &code) in codes[rows].iter().enumerate() {
                let offset = &mut offsets[code as usize * lines + line];
                earlier |= std::mem::replace(offset, at as u16 + 1);
            }
        }
        (earlier == 0).then_some(())
    }

    #[inline]
    fn of_column(&self, column: usize) -> impl Iterator<Item = (&u32, &u16)> {
        self.starts.iter().zip(&self.offsets[column * self.starts.len()..])
    }

    /// Copies a column's cells out of those of `all` the rows. A line that lacks one gets any.
    fn gather(&self, column: usize, all: &[u64], cells: &mut [u64], present: &mut [bool]) {
        for (cell, (&start, &offset)) in cells.iter_mut().zip(self.of_column(column)) {
            *cell = all[(start as usize + usize::from(offset)).saturating_sub(1)];
        }
        present
            .iter_mut()
            .zip(self.of_column(column))
            .for_each(|(is, (_, &offset))| *is = offset > 0);
    }

    fn scatter(&self, column: usize, cells: &[u64], all: &mut [u64]) {
        for (&cell, (&start, &offset)) in cells.iter().zip(self.of_column(column)) {
            if offset > 0 {
                all[start as usize + usize::from(offset) - 1] = cell;
            }
        }
    }
}

/// [`EncodedRows`](super::EncodedRows) that are in sheets, with all but their cells decoded.
pub struct Sheets<'a> {
    /// What each row does to an earlier one with its key.
    pub on_conflict: OnConflict,
    dictionaries: Vec<Vec<TagRef<'a>>>,
    /// For each tag but the last, the code of each line.
    stems: Vec<Vec<u32>>,
    ends: Vec<u32>,
    times: Vec<i64>,
    layout: Layout,
    loose_codes: Vec<u32>,
    /// For each burst, the number of its sheet, or else where its loose codes begin.
    homes: Vec<u32>,
    /// The steps of the last tag's codes, unless those ascend.
    order: &'a [u8],
    masks: &'a [u8],
    values: Vec<(ColumnType, Option<&'a [u8]>)>,
}

/// One machine's readings of one time.
pub struct Burst {
    /// The machine.
    pub line: usize,
    /// The time.
    pub time: i64,
    /// The positions of its rows in their write.
    pub rows: Range<usize>,
    /// Whether it is in no sheet.
    pub is_loose: bool,
}

/// What [`Sheets::read`] comes to next. A cell is an integer sign-extended, or a float's bits. A `value` counts
/// only those that are not all null.
pub enum Piece<'a> {
    /// The columns that follow are of these bursts, but for the loose ones.
    Sheet(Range<usize>),
    /// A cell for each line, of which those count that have their bit in `present`.
    #[expect(missing_docs)]
    Column { value: usize, column: usize, present: &'a [u64], cells: &'a [u64] },
    /// The column and the cell of each row of a loose burst.
    #[expect(missing_docs)]
    Loose { value: usize, burst: usize, columns: &'a [u32], cells: &'a [u64] },
}

impl<'a> Sheets<'a> {
    /// From their sections. Nothing if those do not fit one another.
    pub(super) fn new(
        (mut keys, masks): (&'a [u8], &'a [u8]),
        values: Vec<(ColumnType, Option<&'a [u8]>)>,
        on_conflict: OnConflict,
    ) -> Option<Self> {
        let bytes = &mut keys;
        let (dictionaries, bursts, lines): (Vec<Vec<TagRef>>, usize, usize) = encode::take(bytes)?;
        let ((last, stem), cells) = (dictionaries.split_last()?, values.first()?.1?);
        (lines > 0 && lines <= bursts && bursts <= 8 * masks.len() + cells.len()).then_some(())?;
        let codes = |bytes: &mut &[u8], len, bound: usize| {
            steps::take::<u32>(bytes, len).filter(|all| all.iter().all(|&it| (it as usize) < bound))
        };
        let stems = stem.iter().map(|it| codes(bytes, lines, it.len())).collect::<Option<_>>()?;
        let (ends, times) = (steps::take::<u32>(bytes, bursts)?, steps::take(bytes, bursts)?);
        (ends[0] > 0 && ends.is_sorted_by(|end, next| end < next)).then_some(())?;
        (ends[bursts - 1] as usize <= 8 * masks.len() + cells.len()).then_some(())?;
        let line_of_bursts = codes(bytes, bursts, lines)?;
        let kinds = codes(bytes, bursts, LOOSE as usize + 1)?;

        let (mut homes, mut sheets, mut loose, mut start) =
            (Vec::with_capacity(bursts), 0u32, 0, 0);
        for (&kind, &end) in kinds.iter().zip(&ends) {
            sheets += u32::from(kind == OPENS);
            homes.push(if kind == LOOSE { loose } else { sheets.checked_sub(1)? });
            (loose, start) = (loose + if kind == LOOSE { end - start } else { 0 }, end);
        }
        let (columns, sheets) = (last.len(), sheets as usize);
        let (loose_codes, order) = (codes(bytes, loose as usize, columns)?, keys);
        let layout = Layout { lines, columns, sheets, line_of_bursts, kinds };
        (sheets > 0 && layout.mask_bytes() == masks.len()).then_some(Self {
            on_conflict,
            dictionaries,
            stems,
            ends,
            times,
            layout,
            loose_codes,
            homes,
            order,
            masks,
            values,
        })
    }

    /// The number of rows.
    pub fn rows(&self) -> usize {
        self.ends.last().map_or(0, |&end| end as usize)
    }

    /// The number of machines.
    pub fn lines(&self) -> usize {
        self.layout.lines
    }

    /// The number of bursts.
    pub fn bursts(&self) -> usize {
        self.ends.len()
    }

    /// The distinct values of each tag. The last one's are the columns.
    pub fn dictionaries(&self) -> &[Vec<TagRef<'a>>] {
        &self.dictionaries
    }

    /// The type of each value, and whether it has cells. Otherwise it is all null.
    pub fn values(&self) -> impl ExactSizeIterator<Item = (ColumnType, bool)> {
        self.values.iter().map(|(ty, bytes)| (*ty, bytes.is_some()))
    }

    /// One of the bursts.
    #[inline]
    pub fn burst(&self, at: usize) -> Burst {
        let start = at.checked_sub(1).map_or(0, |before| self.ends[before] as usize);
        let (line, is_loose) = (self.layout.line_of(at), self.layout.kinds[at] == LOOSE);
        Burst { line, time: self.times[at], rows: start..self.ends[at] as usize, is_loose }
    }

    /// All the tags of a line but the last.
    #[inline]
    pub fn stem(&self, line: usize) -> impl Iterator<Item = TagRef<'a>> {
        self.dictionaries.iter().zip(&self.stems).map(move |(all, codes)| all[codes[line] as usize])
    }

    /// The key of one of a burst's rows.
    pub fn any_key_of(&self, burst: usize) -> Option<Keys> {
        let mut codes = Vec::new();
        self.append_columns(burst, &mut codes)?;
        let tags = self.stem(self.layout.line_of(burst));
        let tags = tags.chain([self.dictionaries.last()?[codes[0] as usize]]);
        let column =
            |tag: TagRef| Some(TagColumn { dictionary: vec![tag.to_tag()?], codes: vec![0] });
        Some(Keys::new(&[self.times[burst]], tags.map(column).collect::<Option<_>>()?))
    }

    /// Appends the column of each of a burst's rows: ascending, unless it is loose.
    fn append_columns(&self, burst: usize, out: &mut Vec<u32>) -> Option<()> {
        let (Burst { line, rows, is_loose, .. }, home) =
            (self.burst(burst), self.homes[burst] as usize);
        if is_loose {
            out.extend_from_slice(&self.loose_codes[home..][..rows.len()]);
            return Some(());
        }
        let (start, columns, each) =
            (out.len(), self.layout.columns, self.layout.lines.div_ceil(8));
        out.resize(start + columns, 0);
        let (masks, mut end) = (self.masks[home * columns * each..].chunks_exact(each), start);
        for (column, mask) in (0..columns as u32).zip(masks) {
            out[end] = column;
            end += usize::from(mask[line / 8] >> (line % 8) & 1);
        }
        out.truncate(end);
        (end - start == rows.len()).then_some(())
    }

    /// The keys of some bursts, with the whole dictionaries. If those are all, their rows come as they were sent.
    fn keys_of(&self, bursts: &[usize]) -> Option<Keys> {
        let (mut ends, mut last, mut len) = (Vec::with_capacity(bursts.len()), Vec::new(), 0);
        let has_order = bursts.len() == self.bursts() && !self.order.is_empty();
        for &burst in bursts {
            len += self.burst(burst).rows.len();
            ends.push(len as u32);
        }
        if has_order {
            last = steps::take(&mut &self.order[..], len)?;
        } else {
            last.reserve(len + self.layout.columns);
            bursts.iter().try_for_each(|&burst| self.append_columns(burst, &mut last))?;
        }
        let of_bursts =
            |codes: &Vec<u32>| bursts.iter().map(|&it| codes[self.layout.line_of(it)]).collect();
        let column = |(all, codes): (&Vec<TagRef>, Vec<u32>)| {
            Some(TagColumn {
                dictionary: all.iter().map(|it| it.to_tag()).collect::<Option<_>>()?,
                codes,
            })
        };
        let tags = self.dictionaries.iter().zip(self.stems.iter().map(of_bursts).chain([last]));
        let times = bursts.iter().map(|&burst| self.times[burst]).collect();
        Some(Keys { ends, times, tags: tags.map(column).collect::<Option<_>>()? })
            .filter(Keys::is_sound)
    }

    /// The keys of all the rows.
    pub(super) fn keys(&self) -> Option<Keys> {
        self.keys_of(&Vec::from_iter(0..self.bursts()))
    }

    pub(super) fn times(&self) -> &[i64] {
        &self.times
    }

    /// All the rows, as they were sent.
    pub(super) fn to_rows(&self) -> Option<Rows> {
        self.read(&Vec::from_iter(0..self.bursts()), |_| {})
    }

    /// Gives `visit` all the cells, in their order. Returns the rows of some bursts, which are `picked` in ascending order.
    pub fn read(&self, picked: &[usize], mut visit: impl FnMut(Piece)) -> Option<Rows> {
        let layout @ Layout { lines, columns, sheets, .. } = &self.layout;
        let keys = if picked.is_empty() { Keys::default() } else { self.keys_of(picked)? };
        let codes = keys.tags.last().map_or(&[][..], |tag| &tag.codes);
        let stream = |bytes| (bytes, History::new(*columns, *lines, *sheets), vec![0; keys.len()]);
        let mut streams = Vec::from_iter(self.values.iter().filter_map(|it| it.1).map(stream));

        let (mut places, mut masks) = (Places::new(layout), self.masks);
        let (mut present, mut were_floats) = (vec![0; lines.div_ceil(64)], vec![false; *lines]);
        let (mut cells, mut loose, each) = (vec![0; *lines], Vec::new(), lines.div_ceil(8));
        for group in layout.groups() {
            if layout.kinds[group.start] == OPENS {
                let own = picked.partition_point(|&it| it < group.start)
                    ..picked.partition_point(|&it| it < group.end);
                let own = own.filter(|&at| layout.kinds[picked[at]] != LOOSE);
                let has_picks = own.clone().next().is_some();
                if has_picks {
                    places.fill(
                        own.map(|at| (layout.line_of(picked[at]), keys.rows_of(at))),
                        codes,
                    )?;
                }
                visit(Piece::Sheet(group.clone()));
                let masks = masks.split_off(..columns * each)?;
                for (value, (bytes, history, all)) in streams.iter_mut().enumerate() {
                    let bits = bytes.split_off(..each)?;
                    (0..)
                        .zip(&mut were_floats)
                        .for_each(|(at, it)| *it = bits[at / 8] >> (at % 8) & 1 == 1);
                    for (column, mask) in masks.chunks_exact(each).enumerate() {
                        if !take_words(mask, &mut present) {
                            continue;
                        }
                        history.take(bytes, column, &were_floats, &mut cells)?;
                        visit(Piece::Column { value, column, present: &present, cells: &cells });
                        if has_picks {
                            places.scatter(column, &cells, all);
                        }
                    }
                }
            }
            for burst in group.filter(|&burst| layout.kinds[burst] == LOOSE) {
                let len = self.burst(burst).rows.len();
                let columns = &self.loose_codes[self.homes[burst] as usize..][..len];
                for (value, (bytes, _, all)) in streams.iter_mut().enumerate() {
                    loose.clear();
                    let listed = bytes.split_off(..8 * len)?.as_chunks().0.iter();
                    loose.extend(listed.map(|&cell| u64::from_le_bytes(cell)));
                    visit(Piece::Loose { value, burst, columns, cells: &loose });
                    if let Ok(at) = picked.binary_search(&burst) {
                        all[keys.rows_of(at)].copy_from_slice(&loose);
                    }
                }
            }
        }

        let (mut all, mut nulls) = (streams.into_iter().map(|it| it.2), Nulls::new(keys.len()));
        let array = |(ty, has_cells): (ColumnType, bool)| match has_cells {
            true => array_of(ty, all.next()?),
            false => Some(nulls.of(&ty.arrow())),
        };
        let values = if picked.is_empty() {
            Vec::new()
        } else {
            self.values().map(array).collect::<Option<_>>()?
        };
        let whole = 0..keys.len() as u32;
        let keys = if picked.len() < self.bursts() { keys.take(&[whole]) } else { keys };
        Some(Rows { on_conflict: self.on_conflict.clone(), ..Rows::new(keys, values) })
    }
}

/// Says whether any bit is set.
#[inline]
fn take_words(bits: &[u8], words: &mut [u64]) -> bool {
    let (whole, rest) = bits.as_chunks();
    words.iter_mut().zip(whole).for_each(|(word, &bytes)| *word = u64::from_le_bytes(bytes));
    if let Some(last) = words.get_mut(whole.len()) {
        *last = rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
    }
    words.iter().any(|&word| word != 0)
}

fn array_of(ty: ColumnType, cells: Vec<u64>) -> Option<ArrayRef> {
    let all = cells.iter();
    Some(match ty {
        ColumnType::Float64 => Arc::new(Float64Array::new(Buffer::from_vec(cells).into(), None)),
        ColumnType::Int64 => Arc::new(Int64Array::new(Buffer::from_vec(cells).into(), None)),
        ColumnType::Float32 => {
            Arc::new(Float32Array::from_iter_values(all.map(|&it| f32::from_bits(it as u32))))
        }
        ColumnType::Int32 => Arc::new(Int32Array::from_iter_values(all.map(|&it| it as i32))),
        ColumnType::Int16 => Arc::new(Int16Array::from_iter_values(all.map(|&it| it as i16))),
        _ => return None,
    })
}

//! Rows in memory, as every part of the store passes them around.

use std::ops::Range;

use trefoil_exact::Digest;
use trefoil_model::{ColumnType, Stamp, Table, TimeRange};

use crate::cells::Cells;
use crate::series::Dictionary;

/// The rows that are laid out for hashing at a time, a column at a time.
const TILE: usize = 256;

/// When a row was written, and when it was replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Life {
    pub from: Stamp,
    pub until: Stamp,
}

impl Life {
    /// Stands for any stamp at or below the horizon: no snapshot can tell those apart.
    pub const ALWAYS: Stamp = Stamp(i64::MIN);
    /// The end of a row that has not been replaced.
    pub const NEVER: Stamp = Stamp(i64::MAX);

    pub fn starting(from: Stamp) -> Self {
        Self { from, until: Self::NEVER }
    }

    pub fn is_replaced(self) -> bool {
        self.until != Self::NEVER
    }

    #[inline]
    pub fn covers(self, stamp: Stamp) -> bool {
        (self.from <= stamp) & ((stamp < self.until) | !self.is_replaced())
    }

    /// What is left to know once the horizon is here: nothing, if no snapshot sees the row.
    pub fn above(self, horizon: Stamp) -> Option<Self> {
        let from = if self.from <= horizon { Self::ALWAYS } else { self.from };
        (self.until > horizon).then_some(Self { from, ..self })
    }
}

/// Rows in no particular order, column by column.
#[derive(Clone, Debug)]
pub struct RowSet {
    pub series: Vec<u32>,
    pub times: Vec<i64>,
    /// Each row's position in `lives`. Empty in a scan's output, where every row is live.
    pub life: Vec<u32>,
    /// A whole write shares one life, so there are few.
    pub lives: Vec<Life>,
    /// All the table's values, or those that a scan wants.
    pub values: Vec<Cells>,
}

impl RowSet {
    /// No rows, with all of the table's values.
    pub fn new(table: &Table) -> Self {
        Self::of((0..table.values.len()).map(|value| Cells::new(table, value)).collect())
    }

    /// No rows, with these values.
    pub fn of(values: Vec<Cells>) -> Self {
        Self { series: Vec::new(), times: Vec::new(), life: Vec::new(), lives: Vec::new(), values }
    }

    /// No rows, with the same values as these.
    pub fn emptied(&self) -> Self {
        Self::of(self.values.iter().map(Cells::emptied).collect())
    }

    pub fn len(&self) -> usize {
        self.series.len()
    }

    pub fn clear(&mut self) {
        self.series.clear();
        self.times.clear();
        self.life.clear();
        self.lives.clear();
        self.values.iter_mut().for_each(Cells::clear);
    }

    pub fn reserve(&mut self, rows: usize) {
        self.series.reserve(rows);
        self.times.reserve(rows);
        self.values.iter_mut().for_each(|cells| cells.bits.reserve(rows));
    }

    /// The memory that `rows` such rows take, without their text.
    pub fn fixed_bytes(&self, rows: usize) -> usize {
        rows * (16 + 8 * self.values.len())
    }

    /// The memory that the rows take, as [`Options`](crate::Options) counts it.
    pub fn bytes(&self) -> usize {
        self.fixed_bytes(self.len()) + self.values.iter().map(Cells::text_bytes).sum::<usize>()
    }

    #[inline]
    pub fn life_of(&self, row: usize) -> Life {
        self.lives[self.life[row] as usize]
    }

    /// Adds a life for rows to refer to.
    pub fn add_life(&mut self, life: Life) -> u32 {
        if self.lives.last() != Some(&life) {
            self.lives.push(life);
        }
        self.lives.len() as u32 - 1
    }

    /// Appends these rows of `other`, which has all the table's values, without their lives.
    pub fn extend(&mut self, other: &Self, rows: impl Iterator<Item = usize> + Clone) {
        self.series.extend(rows.clone().map(|row| other.series[row]));
        self.times.extend(rows.clone().map(|row| other.times[row]));
        for cells in &mut self.values {
            cells.extend(&other.values[cells.value], rows.clone());
        }
    }

    /// The same for consecutive rows, which can be copied whole.
    pub fn extend_by_range(&mut self, other: &Self, rows: Range<usize>) {
        self.series.extend_from_slice(&other.series[rows.clone()]);
        self.times.extend_from_slice(&other.times[rows.clone()]);
        for cells in &mut self.values {
            cells.extend_by_range(&other.values[cells.value], rows.clone());
        }
    }

    /// Appends all of `other`, lives included.
    pub fn append(&mut self, other: &Self) {
        self.extend_by_range(other, 0..other.len());
        let shift = self.lives.len() as u32;
        self.lives.extend(&other.lives);
        self.life.extend(other.life.iter().map(|life| life + shift));
    }

    /// Whether a row's values are bit for bit those of a row of `other`.
    pub fn same_values(&self, row: usize, other: &Self, other_row: usize) -> bool {
        self.values.iter().zip(&other.values).all(|(own, other)| own.same(row, other, other_row))
    }

    /// The sum of the rows' digests.
    pub fn digest(&self, dictionary: &Dictionary) -> Digest {
        let mut sum = Digest::default();
        self.for_each_digest(dictionary, |_, digest| sum += digest);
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

    /// Gives `visit` each row and its digest, which depends on its tags, time and values alone.
    ///
    /// Replicas compare digests, so what is hashed can never change: the series' hash, the time,
    /// each value's cell or its text's hash, and then a byte naming each value that is null.
    pub fn for_each_digest(&self, dictionary: &Dictionary, mut visit: impl FnMut(usize, Digest)) {
        fn fill<const N: usize>(
            tile: &mut [u8],
            width: usize,
            fields: impl Iterator<Item = [u8; N]>,
        ) {
            for (row, field) in tile.chunks_mut(width).zip(fields) {
                row[..N].copy_from_slice(&field);
            }
        }

        let size = |cells: &Cells| if cells.ty == ColumnType::Text { 16 } else { 8 };
        let width = 24 + self.values.iter().map(size).sum::<usize>();
        let has_nulls = self.values.iter().any(Cells::has_nulls);
        let (mut tile, mut with_nulls) = (vec![0; width * TILE.min(self.len())], Vec::new());
        for start in (0..self.len()).step_by(TILE) {
            let rows = start..self.len().min(start + TILE);
            let series = dictionary.read();
            let hashes = self.series[rows.clone()].iter().map(|&id| series.hash(id).to_le_bytes());
            fill(&mut tile, width, hashes);
            drop(series);
            fill(&mut tile[16..], width, self.times[rows.clone()].iter().map(|t| t.to_le_bytes()));
            let mut at = 24;
            for cells in &self.values {
                if cells.ty == ColumnType::Text {
                    let hashes =
                        rows.clone().map(|row| Digest::of(cells.text(row)).0.to_le_bytes());
                    fill(&mut tile[at..], width, hashes);
                } else {
                    let bits = cells.bits[rows.clone()].iter().map(|bits| bits.to_le_bytes());
                    fill(&mut tile[at..], width, bits);
                }
                at += size(cells);
            }

            for (row, mut bytes) in rows.zip(tile.chunks_exact(width)) {
                if has_nulls {
                    let nulls = self.values.iter().filter(|cells| cells.is_null(row));
                    with_nulls.clear();
                    with_nulls.extend_from_slice(bytes);
                    with_nulls.extend(nulls.map(|cells| cells.value as u8));
                    bytes = &with_nulls;
                }
                visit(row, Digest::of(bytes));
            }
        }
    }
}

/// The least range that holds all of `times`.
pub fn range_of(times: impl IntoIterator<Item = i64>) -> TimeRange {
    times.into_iter().fold(TimeRange { first: i64::MAX, last: i64::MIN }, |range, time| TimeRange {
        first: range.first.min(time),
        last: range.last.max(time),
    })
}

//! Rows in memory, as every part of the store passes them around.

use std::ops::Range;

pub use trefoil_kernels::runs::runs;
use trefoil_model::{ColumnType, Stamp, Table, TimeRange, ValueRange};

use crate::value_column::{ValueColumn, find, key, remove_at};

/// When a row was written, and when it was replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Visibility {
    pub from: Stamp,
    pub until: Stamp,
}

impl Visibility {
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
    /// Each row's position in `visibilities`. Empty in a scan's output, where every row is live.
    pub visibility: Vec<u32>,
    /// A whole write shares one visibility, so there are few.
    pub visibilities: Vec<Visibility>,
    /// All the table's values, those that a scan wants, or those that a write does not leave null.
    pub values: Vec<ValueColumn>,
    /// Stretches of rows, ascending, that are known to be of one series each, with rising times.
    pub long_runs: Vec<Range<u32>>,
}

impl RowSet {
    /// No rows, with all of the table's values.
    pub fn new(table: &Table) -> Self {
        Self::of((0..table.values.len()).map(|value| ValueColumn::new(table, value)).collect())
    }

    /// No rows, with these values.
    pub fn of(values: Vec<ValueColumn>) -> Self {
        let (series, times, visibility, visibilities, long_runs) = Default::default();
        Self { series, times, visibility, visibilities, values, long_runs }
    }

    /// No rows, with the same values as these.
    pub fn emptied(&self) -> Self {
        Self::of(self.values.iter().map(ValueColumn::emptied).collect())
    }

    pub fn len(&self) -> usize {
        self.series.len()
    }

    pub fn clear(&mut self) {
        self.series.clear();
        self.times.clear();
        self.visibility.clear();
        self.visibilities.clear();
        self.long_runs.clear();
        self.values.iter_mut().for_each(ValueColumn::clear);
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
        self.fixed_bytes(self.len())
            + self.values.iter().map(ValueColumn::text_bytes).sum::<usize>()
    }

    /// The same, but for some of them.
    pub fn bytes_without(&self, rows: &[usize]) -> usize {
        let texts = self.values.iter().filter(|cells| cells.ty == ColumnType::Text);
        let text: usize =
            texts.flat_map(|cells| rows.iter().map(|&row| cells.text(row).len())).sum();
        self.bytes() - self.fixed_bytes(rows.len()) - text
    }

    /// The bytes of text in each row, or nothing if no row has any.
    pub fn text_of_rows(&self) -> Vec<usize> {
        let mut all = Vec::new();
        for cells in self.values.iter().filter(|cells| cells.text_bytes() > 0) {
            all.resize(self.len(), 0);
            all.iter_mut().enumerate().for_each(|(row, bytes)| *bytes += cells.text(row).len());
        }
        all
    }

    #[inline]
    pub fn visibility_of(&self, row: usize) -> Visibility {
        self.visibilities[self.visibility[row] as usize]
    }

    /// Adds a visibility for rows to refer to.
    pub fn add_visibility(&mut self, visibility: Visibility) -> u32 {
        if self.visibilities.last() != Some(&visibility) {
            self.visibilities.push(visibility);
        }
        self.visibilities.len() as u32 - 1
    }

    /// Gives a visibility to the last rows, which have none yet.
    pub fn give_visibility(&mut self, visibility: Visibility) {
        let visibility = self.add_visibility(visibility);
        self.visibility.resize(self.len(), visibility);
    }

    /// Appends to each value the cells at these positions of the same value among `others`, or nulls if they lack it.
    pub fn extend_values(&mut self, others: &[ValueColumn], at: &[u32]) {
        for cells in &mut self.values {
            match find(others, cells.value) {
                Some(other) => cells.extend(other, at.iter().map(|&at| at as usize)),
                None => cells.push_nulls(at.len()),
            }
        }
    }

    /// Appends these rows of `other`, which has all the table's values, without their visibilities.
    pub fn extend(&mut self, other: &Self, rows: impl Iterator<Item = usize> + Clone) {
        self.series.extend(rows.clone().map(|row| other.series[row]));
        self.times.extend(rows.clone().map(|row| other.times[row]));
        for cells in &mut self.values {
            cells.extend(&other.values[cells.value], rows.clone());
        }
    }

    /// Appends the rows of `other`, which has the same values, whose cells lie in those of the
    /// value ranges that limit one of them. A null's cell is zero.
    pub fn extend_in_value_ranges(&mut self, other: &Self, value_ranges: &[ValueRange]) {
        let mut rows: Option<Vec<usize>> = None;
        for range in value_ranges {
            let Some(cells) = other.values.iter().find(|it| it.value == range.value) else {
                continue;
            };
            let passes = |&row: &usize| {
                let key = key(cells.ty, cells.bits[row]);
                range.overlaps(key, key)
            };
            match &mut rows {
                Some(rows) => rows.retain(passes),
                None => rows = Some((0..other.len()).filter(passes).collect()),
            }
        }
        let rows = rows.unwrap_or_else(|| (0..other.len()).collect());
        self.series.extend(rows.iter().map(|&row| other.series[row]));
        self.times.extend(rows.iter().map(|&row| other.times[row]));
        for (cells, others) in self.values.iter_mut().zip(&other.values) {
            cells.extend(others, rows.iter().copied());
        }
    }

    /// Appends consecutive rows of `other`, which has the same values, without their visibilities.
    pub fn extend_by_range(&mut self, other: &Self, rows: Range<usize>) {
        self.series.extend_from_slice(&other.series[rows.clone()]);
        self.times.extend_from_slice(&other.times[rows.clone()]);
        for (cells, others) in self.values.iter_mut().zip(&other.values) {
            cells.extend_by_range(others, rows.clone());
        }
    }

    /// Takes out the rows at these ascending positions, from rows that have no visibilities.
    pub fn remove(&mut self, rows: &[usize]) {
        remove_at(&mut self.series, rows);
        remove_at(&mut self.times, rows);
        self.values.iter_mut().for_each(|cells| cells.remove(rows));
        let moved = |row: u32| row - rows.partition_point(|&gone| gone < row as usize) as u32;
        self.long_runs.iter_mut().for_each(|run| *run = moved(run.start)..moved(run.end));
        self.long_runs.retain(|run| !run.is_empty());
    }

    /// All the rows in order, as *runs*: rows of one series with rising times. Any row that is not
    /// known to be part of a longer one is a run by itself.
    pub fn runs(&self) -> impl Iterator<Item = Range<usize>> + '_ {
        let (mut long, mut end) = (self.long_runs.iter().peekable(), 0);
        std::iter::from_fn(move || {
            let start = end;
            end = long
                .next_if(|run| run.start as usize == start)
                .map_or(start + 1, |run| run.end as usize);
            (start < self.len()).then_some(start..end)
        })
    }

    /// The runs of rows that have one time and visibility.
    pub fn instants(&self) -> impl Iterator<Item = Range<usize>> + '_ {
        runs(&self.times).flat_map(|time| {
            runs(&self.visibility[time.clone()])
                .map(move |run| time.start + run.start..time.start + run.end)
        })
    }
}

/// The least range that holds all of `times`.
pub fn range_of(times: impl IntoIterator<Item = i64>) -> TimeRange {
    times.into_iter().fold(TimeRange { first: i64::MAX, last: i64::MIN }, |range, time| TimeRange {
        first: range.first.min(time),
        last: range.last.max(time),
    })
}

//! The running state of some aggregates, for many cells at once.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use trefoil_exact::Sum;
use trefoil_model::{ColumnRole, ColumnType, ErrorKind, Grouping, Measure, Result, Table};

use crate::cells::{Cells, float, is_float, key};
use crate::rowset::RowSet;
use crate::segment::Summary;

/// Rows of one cell are summed together if at least so many lie side by side.
const LONG_RUN: usize = 48;

/// Something to keep of one value column, from which measures are worked out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Part {
    /// Which of [`Table::values`].
    pub value: usize,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    Count,
    Sum,
    Least,
    Greatest,
    Last,
}

impl Part {
    /// What a measure is worked out from. One that can be null needs the count, which comes first.
    pub fn needed_by(table: &Table, measure: Measure) -> Result<Vec<Self>> {
        let (column, kinds): (_, &[Kind]) = match measure {
            Measure::Rows => return Ok(Vec::new()),
            Measure::Count(column) => (column, &[Kind::Count]),
            Measure::Sum(column) | Measure::Mean(column) => (column, &[Kind::Count, Kind::Sum]),
            Measure::Min(column) => (column, &[Kind::Count, Kind::Least]),
            Measure::Max(column) => (column, &[Kind::Count, Kind::Greatest]),
            Measure::Last(column) | Measure::LastTime(column) => (column, &[Kind::Last]),
        };
        match table.columns.get(column).map(|found| (table.role(column), found.ty.arrow())) {
            Some((ColumnRole::Value(value), ty)) if ty.is_numeric() => {
                Ok(kinds.iter().map(|&kind| Self { value, kind }).collect())
            }
            _ => Err(ErrorKind::Internal.error(format!("{measure:?} is not of a numeric value"))),
        }
    }

    /// The parts of all a grouping's measures, in order and each once. Checks the grouping too.
    pub fn all_for(table: &Table, grouping: &Grouping) -> Result<Vec<Self>> {
        if !grouping.tags.iter().all(|column| table.tags.contains(column))
            || grouping.grid.is_some_and(|grid| grid.width <= 0)
        {
            return Err(ErrorKind::Internal.error(format!("cannot group by {grouping:?}")));
        }
        let mut parts = Vec::new();
        for &measure in &grouping.measures {
            parts.extend(Self::needed_by(table, measure)?);
        }
        parts.sort_unstable();
        parts.dedup();
        Ok(parts)
    }

    pub fn ty(self, table: &Table) -> ColumnType {
        table.columns[table.values[self.value]].ty
    }
}

/// The latest time, and the greatest [`key`] at that time unless all are null. Later is greater.
pub type Last = (i64, Option<i64>);

/// One [`Part`] of every cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Column {
    Counts(Vec<u64>),
    Sums(Vec<Sum>),
    IntegerSums(Vec<i128>),
    Least(Vec<i64>),
    Greatest(Vec<i64>),
    Lasts(Vec<Last>),
}

/// Cells, each of which has taken in some rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sheet {
    /// How many.
    pub rows: Vec<u64>,
    /// One for each part.
    pub columns: Vec<Column>,
}

impl Sheet {
    /// No cells yet.
    pub fn new(table: &Table, parts: &[Part]) -> Self {
        let column = |part: &Part| match part.kind {
            Kind::Count => Column::Counts(Vec::new()),
            Kind::Sum if !is_float(part.ty(table)) => Column::IntegerSums(Vec::new()),
            Kind::Sum => Column::Sums(Vec::new()),
            Kind::Least => Column::Least(Vec::new()),
            Kind::Greatest => Column::Greatest(Vec::new()),
            Kind::Last => Column::Lasts(Vec::new()),
        };
        Self { rows: Vec::new(), columns: parts.iter().map(column).collect() }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// So many cells with the same parts as these, and no rows in them.
    pub fn emptied(&self, len: usize) -> Self {
        let mut sheet = self.select(std::iter::empty());
        sheet.grow(len);
        sheet
    }

    /// Adds cells with no rows in them, up to `len` in all.
    pub fn grow(&mut self, len: usize) {
        self.rows.resize(len, 0);
        for column in &mut self.columns {
            match column {
                Column::Counts(counts) => counts.resize(len, 0),
                Column::Sums(sums) => sums.resize(len, Sum::default()),
                Column::IntegerSums(sums) => sums.resize(len, 0),
                Column::Least(keys) => keys.resize(len, i64::MAX),
                Column::Greatest(keys) => keys.resize(len, i64::MIN),
                Column::Lasts(lasts) => lasts.resize(len, (i64::MIN, None)),
            }
        }
    }

    /// A copy of these cells.
    pub fn select(&self, cells: impl Iterator<Item = usize> + Clone) -> Self {
        fn pick<T: Clone>(states: &[T], cells: impl Iterator<Item = usize>) -> Vec<T> {
            cells.map(|cell| states[cell].clone()).collect()
        }
        let column = |column: &Column| match column {
            Column::Counts(states) => Column::Counts(pick(states, cells.clone())),
            Column::Sums(states) => Column::Sums(pick(states, cells.clone())),
            Column::IntegerSums(states) => Column::IntegerSums(pick(states, cells.clone())),
            Column::Least(states) => Column::Least(pick(states, cells.clone())),
            Column::Greatest(states) => Column::Greatest(pick(states, cells.clone())),
            Column::Lasts(states) => Column::Lasts(pick(states, cells.clone())),
        };
        let columns = self.columns.iter().map(column).collect();
        Self { rows: pick(&self.rows, cells), columns }
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        let bytes = |column: &Column| match column {
            Column::Counts(_) | Column::Least(_) | Column::Greatest(_) => 8 * self.len(),
            Column::Sums(sums) => sums.iter().map(|sum| size_of::<Sum>() + sum.heap_bytes()).sum(),
            Column::IntegerSums(sums) => size_of_val(&sums[..]),
            Column::Lasts(lasts) => size_of_val(&lasts[..]),
        };
        let columns = self.columns.iter().map(|column| size_of::<Column>() + bytes(column));
        size_of::<Self>() + 8 * self.len() + columns.sum::<usize>()
    }

    /// For each pair of cells, merges the second, which is of `other`, into the first.
    pub fn merge(&mut self, pairs: impl Iterator<Item = (usize, usize)> + Clone, other: &Self) {
        use Column::{Counts, Greatest, IntegerSums, Lasts, Least, Sums};
        pairs.clone().for_each(|(to, from)| self.rows[to] += other.rows[from]);
        for (own, other) in self.columns.iter_mut().zip(&other.columns) {
            let pairs = pairs.clone();
            match (own, other) {
                (Counts(a), Counts(b)) => pairs.for_each(|(to, from)| a[to] += b[from]),
                (Sums(a), Sums(b)) => pairs.for_each(|(to, from)| a[to].merge(&b[from])),
                (IntegerSums(a), IntegerSums(b)) => pairs.for_each(|(to, from)| a[to] += b[from]),
                (Least(a), Least(b)) => pairs.for_each(|(to, from)| a[to] = a[to].min(b[from])),
                (Greatest(a), Greatest(b)) => {
                    pairs.for_each(|(to, from)| a[to] = a[to].max(b[from]));
                }
                (Lasts(a), Lasts(b)) => pairs.for_each(|(to, from)| a[to] = a[to].max(b[from])),
                _ => panic!("only sheets of the same parts are merged"),
            }
        }
    }

    /// Adds so many rows to a cell, by the summary of each part's column. No part is a [`Last`].
    #[inline]
    pub fn add_summaries<'a>(
        &mut self,
        cell: usize,
        rows: u32,
        summaries: impl Iterator<Item = &'a Summary>,
    ) {
        self.rows[cell] += u64::from(rows);
        for (column, summary) in self.columns.iter_mut().zip(summaries) {
            match column {
                Column::Counts(counts) => counts[cell] += u64::from(summary.count),
                Column::Sums(sums) => sums[cell].merge(&summary.sum),
                Column::IntegerSums(sums) => sums[cell] += summary.integer_sum,
                Column::Least(keys) => keys[cell] = keys[cell].min(summary.least),
                Column::Greatest(keys) => keys[cell] = keys[cell].max(summary.greatest),
                Column::Lasts(_) => unreachable!("no summary has the last value"),
            }
        }
    }

    /// Whether a value with this key would be a new extreme of a cell, in this one of the parts.
    pub fn would_change(&self, part: usize, cell: usize, key: i64) -> bool {
        match &self.columns[part] {
            Column::Least(keys) => key < keys[cell],
            Column::Greatest(keys) => key > keys[cell],
            _ => false,
        }
    }

    /// Adds each of `rows` to its own of `cells`. They have the value of every one of `parts`.
    pub fn add(&mut self, parts: &[Part], cells: &[u32], rows: &RowSet) {
        let stretches = stretches(cells);
        count(&mut self.rows, cells, &stretches);
        self.add_parts(parts, cells, rows, &stretches, |_| true);
    }

    /// The same for the least and the greatest alone, which can take a row any number of times.
    pub fn add_extremes(&mut self, parts: &[Part], cells: &[u32], rows: &RowSet) {
        let is_extreme = |kind| matches!(kind, Kind::Least | Kind::Greatest);
        self.add_parts(parts, cells, rows, &stretches(cells), is_extreme);
    }

    fn add_parts(
        &mut self,
        parts: &[Part],
        cells: &[u32],
        rows: &RowSet,
        stretches: &[Stretch],
        is_wanted: fn(Kind) -> bool,
    ) {
        let columns = parts.iter().zip(&mut self.columns);
        for (part, column) in columns.filter(|(part, _)| is_wanted(part.kind)) {
            let values = rows.values.iter().find(|values| values.value == part.value);
            let values = values.expect("the values of every part are read");
            match column {
                Column::Lasts(lasts) => add_lasts(lasts, cells, &rows.times, values),
                _ if values.has_nulls() => {
                    let present = || (0..cells.len()).filter(|&row| !values.is_null(row));
                    let cells: Vec<u32> = present().map(|row| cells[row]).collect();
                    let bits: Vec<u64> = present().map(|row| values.bits[row]).collect();
                    column.add(values.ty, &cells, &bits, &self::stretches(&cells));
                }
                _ => column.add(values.ty, cells, &values.bits, stretches),
            }
        }
    }
}

/// Some rows, and their cell if they all have the same.
type Stretch = (Range<usize>, Option<usize>);

/// Parts the long runs of one cell from the rows between them. Adding to one cell again and again
/// makes each addition wait for the last, while a run can be added many rows abreast.
fn stretches(cells: &[u32]) -> Vec<Stretch> {
    let (mut stretches, mut mixed_from, mut at) = (Vec::new(), 0, 0);
    while let Some(ahead) = cells.get(at..at + LONG_RUN) {
        let cell = ahead[0];
        if ahead[LONG_RUN - 1] != cell || ahead.iter().fold(0, |any, c| any | (c ^ cell)) != 0 {
            at += LONG_RUN / 2;
            continue;
        }
        let end = at + cells[at..].iter().take_while(|&&next| next == cell).count();
        stretches.extend([(mixed_from..at, None), (at..end, Some(cell as usize))]);
        (mixed_from, at) = (end, end);
    }
    stretches.push((mixed_from..cells.len(), None));
    stretches
}

fn count(counts: &mut [u64], cells: &[u32], stretches: &[Stretch]) {
    for (rows, cell) in stretches {
        match cell {
            Some(cell) => counts[*cell] += rows.len() as u64,
            None => cells[rows.clone()].iter().for_each(|&cell| counts[cell as usize] += 1),
        }
    }
}

fn add_lasts(lasts: &mut [Last], cells: &[u32], times: &[i64], values: &Cells) {
    for (row, (&cell, &time)) in cells.iter().zip(times).enumerate() {
        let last = &mut lasts[cell as usize];
        if time >= last.0 {
            let value = (!values.is_null(row)).then(|| key(values.ty, values.bits[row]));
            *last = (*last).max((time, value));
        }
    }
}

impl Column {
    /// Adds values, none of which is null.
    fn add(&mut self, ty: ColumnType, cells: &[u32], bits: &[u64], stretches: &[Stretch]) {
        // Said twice, so that the commonest type gets loops of its own.
        match ty {
            ColumnType::Float64 => self.add_of(ColumnType::Float64, cells, bits, stretches),
            _ => self.add_of(ty, cells, bits, stretches),
        }
    }

    #[inline(always)]
    fn add_of(&mut self, ty: ColumnType, cells: &[u32], bits: &[u64], stretches: &[Stretch]) {
        if let Self::Counts(counts) = self {
            return count(counts, cells, stretches);
        }
        let mut floats = Vec::new();
        for (rows, cell) in stretches {
            let bits = &bits[rows.clone()];
            let each = cells[rows.clone()].iter().map(|&cell| cell as usize).zip(bits);
            let keys = bits.iter().map(|&bits| key(ty, bits));
            match (&mut *self, *cell) {
                (Self::Sums(sums), Some(cell)) => {
                    floats.clear();
                    floats.extend(bits.iter().map(|&bits| float(ty, bits)));
                    sums[cell].add_all(&floats);
                }
                (Self::Least(all), Some(cell)) => all[cell] = keys.fold(all[cell], i64::min),
                (Self::Greatest(all), Some(cell)) => all[cell] = keys.fold(all[cell], i64::max),
                (Self::Sums(sums), None) => each.for_each(|(at, &b)| sums[at].add(float(ty, b))),
                (Self::IntegerSums(sums), _) => {
                    each.for_each(|(at, &bits)| sums[at] += i128::from(bits as i64));
                }
                (Self::Least(all), None) => {
                    each.for_each(|(at, &bits)| all[at] = all[at].min(key(ty, bits)));
                }
                (Self::Greatest(all), None) => {
                    each.for_each(|(at, &bits)| all[at] = all[at].max(key(ty, bits)));
                }
                (Self::Counts(_) | Self::Lasts(_), _) => unreachable!("these are added elsewhere"),
            }
        }
    }
}

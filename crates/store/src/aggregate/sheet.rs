//! The states of some aggregates, for many cells at once.

use serde::{Deserialize, Serialize};
use trefoil_exact::Sum;
use trefoil_model::Result;

use super::calls::{self, Compaction, States};
use super::formulas::Aggregate;
use super::members::Members;
use super::parts::{Kind, Part};
use crate::value_column::is_float;

/// The latest time, and the greatest [key](crate::value_column::key) at that time unless all are null.
/// For a first value, both have their bits inverted, so that the greater pair always wins.
pub type Latest = (i64, Option<i64>);
/// That of no rows.
pub const NEVER: Latest = (i64::MIN, None);

/// One [`Part`] of every cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Column {
    Counts(Vec<u64>),
    Sums(Vec<Sum>),
    IntegerSums(Vec<i128>),
    Least(Vec<i64>),
    Greatest(Vec<i64>),
    Latest(Vec<Latest>),
    Members(Vec<Members>),
    /// With the position of the call among the grouping's formulas.
    Calls(usize, Vec<States>),
}

impl Column {
    fn grow(&mut self, len: usize) {
        match self {
            Self::Counts(counts) => counts.resize(len, 0),
            Self::Sums(sums) => sums.resize_with(len, Sum::default),
            Self::IntegerSums(sums) => sums.resize(len, 0),
            Self::Least(keys) => keys.resize(len, i64::MAX),
            Self::Greatest(keys) => keys.resize(len, i64::MIN),
            Self::Latest(pairs) => pairs.resize(len, NEVER),
            Self::Members(sets) => sets.resize_with(len, Members::default),
            Self::Calls(_, states) => states.resize_with(len, States::default),
        }
    }

    fn clear(&mut self, cell: usize) {
        match self {
            Self::Counts(counts) => counts[cell] = 0,
            Self::Sums(sums) => sums[cell] = Sum::default(),
            Self::IntegerSums(sums) => sums[cell] = 0,
            Self::Least(keys) => keys[cell] = i64::MAX,
            Self::Greatest(keys) => keys[cell] = i64::MIN,
            Self::Latest(pairs) => pairs[cell] = NEVER,
            Self::Members(sets) => sets[cell] = Members::default(),
            Self::Calls(_, states) => states[cell] = States::default(),
        }
    }

    /// A copy of these cells.
    pub fn select(&self, cells: impl Iterator<Item = usize>) -> Self {
        fn pick<T: Clone>(states: &[T], cells: impl Iterator<Item = usize>) -> Vec<T> {
            cells.map(|cell| states[cell].clone()).collect()
        }
        match self {
            Self::Counts(states) => Self::Counts(pick(states, cells)),
            Self::Sums(states) => Self::Sums(pick(states, cells)),
            Self::IntegerSums(states) => Self::IntegerSums(pick(states, cells)),
            Self::Least(states) => Self::Least(pick(states, cells)),
            Self::Greatest(states) => Self::Greatest(pick(states, cells)),
            Self::Latest(states) => Self::Latest(pick(states, cells)),
            Self::Members(states) => Self::Members(pick(states, cells)),
            Self::Calls(call, states) => Self::Calls(*call, pick(states, cells)),
        }
    }

    /// For each pair of cells, merges the second, which is of `other`, into the first.
    pub fn merge(&mut self, pairs: impl Iterator<Item = (usize, usize)>, other: &Self) {
        use Column::{Calls, Counts, Greatest, IntegerSums, Latest, Least, Members, Sums};
        match (self, other) {
            (Counts(a), Counts(b)) => pairs.for_each(|(to, from)| a[to] += b[from]),
            (Sums(a), Sums(b)) => pairs.for_each(|(to, from)| a[to].merge(&b[from])),
            (IntegerSums(a), IntegerSums(b)) => pairs.for_each(|(to, from)| a[to] += b[from]),
            (Least(a), Least(b)) => pairs.for_each(|(to, from)| a[to] = a[to].min(b[from])),
            (Greatest(a), Greatest(b)) => pairs.for_each(|(to, from)| a[to] = a[to].max(b[from])),
            (Latest(a), Latest(b)) => pairs.for_each(|(to, from)| a[to] = a[to].max(b[from])),
            (Members(a), Members(b)) => pairs.for_each(|(to, from)| a[to].merge(&b[from])),
            (Calls(_, a), Calls(_, b)) => pairs.for_each(|(to, from)| a[to].merge(&b[from])),
            _ => panic!("only sheets of the same parts are merged"),
        }
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        fn with_heap<T>(states: &[T], heap_bytes: fn(&T) -> usize) -> usize {
            size_of_val(states) + states.iter().map(heap_bytes).sum::<usize>()
        }
        size_of::<Self>()
            + match self {
                Self::Counts(counts) => size_of_val(&counts[..]),
                Self::Least(keys) | Self::Greatest(keys) => size_of_val(&keys[..]),
                Self::Sums(sums) => with_heap(sums, Sum::heap_bytes),
                Self::IntegerSums(sums) => size_of_val(&sums[..]),
                Self::Latest(pairs) => size_of_val(&pairs[..]),
                Self::Members(sets) => with_heap(sets, Members::heap_bytes),
                Self::Calls(_, states) => with_heap(states, States::heap_bytes),
            }
    }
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
    pub fn new(parts: &[Part]) -> Self {
        let column = |part: &Part| match part.kind {
            Kind::Count => Column::Counts(Vec::new()),
            Kind::Sum if !is_float(part.ty) => Column::IntegerSums(Vec::new()),
            Kind::Sum => Column::Sums(Vec::new()),
            Kind::Least => Column::Least(Vec::new()),
            Kind::Greatest => Column::Greatest(Vec::new()),
            Kind::First | Kind::Last => Column::Latest(Vec::new()),
            Kind::Members => Column::Members(Vec::new()),
            Kind::Call(call) => Column::Calls(call, Vec::new()),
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

    /// Adds cells with no rows in them, or drops the last ones, so that it has `len` in all.
    pub fn grow(&mut self, len: usize) {
        self.rows.resize(len, 0);
        self.columns.iter_mut().for_each(|column| column.grow(len));
    }

    /// Takes all rows out of a cell.
    pub fn clear(&mut self, cell: usize) {
        self.rows[cell] = 0;
        self.columns.iter_mut().for_each(|column| column.clear(cell));
    }

    /// A copy of these cells.
    pub fn select(&self, cells: impl Iterator<Item = usize> + Clone) -> Self {
        let columns = self.columns.iter().map(|column| column.select(cells.clone())).collect();
        Self { rows: cells.map(|cell| self.rows[cell]).collect(), columns }
    }

    /// Only these cells. None is copied if they are the first so many, as they mostly are.
    pub fn into_some(mut self, cells: &[usize]) -> Self {
        if 2 * cells.len() < self.len() || !cells.iter().copied().eq(0..cells.len()) {
            return self.select(cells.iter().copied());
        }
        self.grow(cells.len());
        self
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + 8 * self.len() + self.columns.iter().map(Column::bytes).sum::<usize>()
    }

    /// For each pair of cells, merges the second, which is of `other`, into the first.
    pub fn merge(&mut self, pairs: impl Iterator<Item = (usize, usize)> + Clone, other: &Self) {
        pairs.clone().for_each(|(to, from)| self.rows[to] += other.rows[from]);
        for (own, other) in self.columns.iter_mut().zip(&other.columns) {
            own.merge(pairs.clone(), other);
        }
    }

    /// Makes the states that merging lengthens as small as they can be.
    pub fn compact(&mut self, aggregate: &Aggregate) -> Result<()> {
        self.compact_some(aggregate, Compaction::All)
    }

    pub fn compact_some(&mut self, aggregate: &Aggregate, which: Compaction) -> Result<()> {
        for column in &mut self.columns {
            match column {
                Column::Members(sets) => sets.iter_mut().for_each(Members::tidy),
                Column::Calls(call, states) => {
                    calls::compact(&*aggregate.formulas[*call], states, which)?
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Whether a value with this key would be a new extreme of a cell, in this one of the parts.
    /// For a first or last value, the key is a time, as it is in [`Latest`].
    pub fn would_change(&self, part: usize, cell: usize, key: i64) -> bool {
        match &self.columns[part] {
            Column::Least(keys) => key < keys[cell],
            Column::Greatest(keys) => key > keys[cell],
            Column::Latest(latest) => key >= latest[cell].0,
            _ => false,
        }
    }
}

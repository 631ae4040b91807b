//! Partial aggregates on their way from the replicas to the client.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, Decimal128Array, Float64Array, Int64Array, RecordBatch, RecordBatchOptions,
    StringViewBuilder, TimestampMicrosecondArray,
};
use arrow::compute::cast;
use arrow::datatypes::{Field, Schema};
use foldhash::{HashMap, HashMapExt};
use serde::{Deserialize, Serialize};
use trefoil_exact::{quotient, unrank};
use trefoil_model::{ColumnType, ErrorKind, Grouping, Measure, Result, Table};

use super::names::{Names, take_integer, take_text};
use super::sheet::{Column, Part, Sheet};
use crate::cells::is_float;
use crate::scan::bug;

/// The state of a [`Grouping`] over some rows. It names groups by their tags, so it means the same
/// on every node. The default is that of no rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Totals(Option<Cells>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Cells {
    names: Names,
    /// The bucket and the group of each cell. There is at least one, and each has rows.
    keys: Vec<(i64, u32)>,
    sheet: Sheet,
}

impl Cells {
    /// The cells in order of bucket and tags.
    fn order(&self) -> Vec<usize> {
        let ranks = self.names.ranks();
        let mut order: Vec<usize> = (0..self.keys.len()).collect();
        order.sort_by_cached_key(|&cell| (self.keys[cell].0, ranks[self.keys[cell].1 as usize]));
        order
    }
}

impl Totals {
    pub(super) fn new(names: Names, keys: Vec<(i64, u32)>, sheet: Sheet) -> Self {
        Self((!keys.is_empty()).then_some(Cells { names, keys, sheet }))
    }

    /// How many pairs of a bucket and a group have rows.
    pub fn len(&self) -> usize {
        self.0.as_ref().map_or(0, |cells| cells.keys.len())
    }

    /// Whether they are of no rows.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// About the memory that they take.
    pub fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |Cells { names, keys, sheet }| {
            names.bytes() + size_of_val(&keys[..]) + sheet.bytes()
        })
    }

    /// The totals of all the rows of some others, which are of one grouping.
    pub fn merge(all: Vec<Self>) -> Self {
        let mut all: Vec<Cells> = all.into_iter().filter_map(|totals| totals.0).collect();
        if all.len() < 2 {
            return Self(all.pop());
        }
        let (mut names, mut keys, mut sheet) =
            (Names::default(), Vec::new(), all[0].sheet.emptied(0));
        let mut groups = HashMap::with_capacity(all.iter().map(|it| it.names.len()).sum());
        let mut cells = HashMap::with_capacity(all.iter().map(|it| it.keys.len()).sum());
        for other in &all {
            let group = |group: u32| {
                let next = groups.len() as u32;
                *groups.entry(other.names.get(group)).or_insert_with(|| {
                    names.push(other.names.get(group));
                    next
                })
            };
            let own_groups: Vec<u32> = (0..other.names.len() as u32).map(group).collect();
            let cell = |&(bucket, group): &(i64, u32)| {
                *cells.entry((bucket, own_groups[group as usize])).or_insert_with_key(|&key| {
                    keys.push(key);
                    keys.len() - 1
                })
            };
            let own_cells: Vec<usize> = other.keys.iter().map(cell).collect();
            sheet.grow(keys.len());
            sheet.merge(own_cells.iter().copied().zip(0..), &other.sheet);
        }
        Self::new(names, keys, sheet)
    }

    /// The answer: the start of the bucket if there is a grid, the tags, and the measures. Rows are
    /// in order of bucket and tags. As in SQL, a grouping by nothing has one row even of no rows.
    ///
    /// Counts and sums of integers are `Int64`, other sums and all means are `Float64`, and the
    /// rest have their columns' types.
    pub fn into_batch(self, table: &Table, grouping: &Grouping) -> Result<RecordBatch> {
        let parts = Part::all_for(table, grouping)?;
        let cells = self.0.unwrap_or_else(|| {
            let len = usize::from(grouping.tags.is_empty() && grouping.grid.is_none());
            let (keys, sheet) = (vec![(0, 0); len], Sheet::new(table, &parts).emptied(len));
            let mut names = Names::default();
            names.push(&[]);
            Cells { names, keys, sheet }
        });
        let order = cells.order();
        let keys = || order.iter().map(|&cell| cells.keys[cell]);

        let mut columns: Vec<ArrayRef> = Vec::new();
        if grouping.grid.is_some() {
            let starts = TimestampMicrosecondArray::from_iter_values(keys().map(|key| key.0));
            columns.push(Arc::new(starts.with_data_type(ColumnType::Timestamp.arrow())));
        }
        let mut names: Vec<&[u8]> = keys().map(|(_, group)| cells.names.get(group)).collect();
        for &column in &grouping.tags {
            columns.push(take_tags(table.columns[column].ty, &mut names)?);
        }
        for &measure in &grouping.measures {
            let needed = Part::needed_by(table, measure)?;
            let column = |part: &Part| &cells.sheet.columns[parts.partition_point(|p| p < part)];
            let states: Vec<&Column> = needed.iter().map(column).collect();
            let ty = needed.first().map_or(ColumnType::Int64, |part| part.ty(table));
            columns.push(finish(measure, ty, &cells.sheet.rows, &states, &order)?);
        }

        let field = |(at, array): (usize, &ArrayRef)| {
            Field::new(at.to_string(), array.data_type().clone(), true)
        };
        let schema = Schema::new(columns.iter().enumerate().map(field).collect::<Vec<_>>());
        let options = RecordBatchOptions::new().with_row_count(Some(order.len()));
        RecordBatch::try_new_with_options(Arc::new(schema), columns, &options).map_err(bug)
    }
}

/// Takes the next tag off each name.
fn take_tags(ty: ColumnType, names: &mut [&[u8]]) -> Result<ArrayRef> {
    if ty != ColumnType::Text {
        return from_keys(ty, names.iter_mut().map(take_integer));
    }
    let (mut texts, mut room) = (StringViewBuilder::with_capacity(names.len()), Vec::new());
    names.iter_mut().for_each(|name| texts.append_option(take_text(name, &mut room)));
    Ok(Arc::new(texts.finish()))
}

/// The numbers that have these [keys](crate::cells::key).
fn from_keys(ty: ColumnType, keys: impl Iterator<Item = Option<i64>>) -> Result<ArrayRef> {
    let wide: ArrayRef = match is_float(ty) {
        true => Arc::new(keys.map(|key| key.map(unrank)).collect::<Float64Array>()),
        false => Arc::new(keys.collect::<Int64Array>()),
    };
    cast(&wide, &ty.arrow()).map_err(bug)
}

/// A measure of each of `cells`, from the states of the parts that it needs.
fn finish(
    measure: Measure,
    ty: ColumnType,
    rows: &[u64],
    states: &[&Column],
    cells: &[usize],
) -> Result<ArrayRef> {
    let counts = if let [Column::Counts(counts), ..] = states { counts } else { rows };
    let present = cells.iter().map(|&cell| (counts[cell] > 0).then_some(cell));
    let floats = |of: &dyn Fn(usize) -> f64| {
        Arc::new(present.clone().map(|cell| cell.map(of)).collect::<Float64Array>())
    };
    Ok(match (measure, states.last()) {
        (Measure::Mean(_), Some(Column::Sums(sums))) => floats(&|at| sums[at].mean(counts[at])),
        (Measure::Mean(_), Some(Column::IntegerSums(sums))) => {
            floats(&|at| quotient(sums[at], counts[at]))
        }
        (_, Some(Column::Sums(sums))) => floats(&|at| sums[at].value()),
        (_, Some(Column::IntegerSums(sums))) if ty == ColumnType::Int64 => {
            let sums = present.map(|cell| cell.map(|at| sums[at]));
            Arc::new(sums.collect::<Decimal128Array>().with_data_type(trefoil_model::WHOLE_NUMBER))
        }
        (_, Some(Column::IntegerSums(sums))) => {
            let sums = present.map(|cell| cell.map(|at| i64::try_from(sums[at])).transpose());
            Arc::new(sums.collect::<Result<Int64Array, _>>().map_err(|_| {
                let remedy = "cast its values to numeric or double precision";
                ErrorKind::NumberOutOfRange
                    .error(format!("a sum is out of range for Int64; {remedy}"))
            })?)
        }
        (_, Some(Column::Least(keys) | Column::Greatest(keys))) => {
            from_keys(ty, present.map(|cell| cell.map(|at| keys[at])))?
        }
        (Measure::LastTime(_), Some(Column::Lasts(lasts))) => {
            let times: TimestampMicrosecondArray =
                present.map(|cell| cell.map(|at| lasts[at].0)).collect();
            Arc::new(times.with_data_type(ColumnType::Timestamp.arrow()))
        }
        (_, Some(Column::Lasts(lasts))) => from_keys(ty, cells.iter().map(|&at| lasts[at].1))?,
        (_, Some(Column::Counts(_)) | None) => {
            Arc::new(Int64Array::from_iter_values(cells.iter().map(|&at| counts[at] as i64)))
        }
    })
}

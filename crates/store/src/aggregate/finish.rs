//! From the totals of all the replicas to the rows of the answer.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, ArrowPrimitiveType, AsArray, BinaryArray, Decimal128Array, Int64Array,
    NullBufferBuilder, PrimitiveArray, RecordBatch, RecordBatchOptions, StringViewBuilder,
    TimestampMicrosecondArray, UInt32Array,
};
use arrow::compute::{cast, take};
use arrow::datatypes::{Field, Float64Type, Int64Type, Schema, TimestampMicrosecondType};
use arrow::row::{RowConverter, SortField};
use trefoil_exact::{Sum, quotient, unrank};
use trefoil_model::{ColumnType, ErrorKind, Function, Grouping, Measure, Result, Table};

use super::calls;
use super::formulas::{Aggregate, declined};
use super::groups::number_alike;
use super::names::{Names, take_integer, take_text};
use super::parts::Part;
use super::sheet::{Column, Sheet};
use super::totals::{Cells, Totals};
use crate::read::scan::bug;
use crate::value_column::is_float;

impl Totals {
    /// The answer: the start of the bucket if there is a grid, the tags, the row keys and the measures.
    /// Rows are in order of those keys. As in SQL, a grouping by nothing has one row even of no rows.
    ///
    /// Counts and sums of integers are `Int64`, other sums and all means are `Float64`, and the
    /// rest have the types of their operands. It may be [`declined`].
    pub fn into_batch(self, table: &Table, aggregate: &Aggregate) -> Result<RecordBatch> {
        if let Some(outer) = &aggregate.grouping.outer {
            let mut all = vec![Self { cells: self.cells, ..Self::default() }];
            if self.loose.is_some() {
                let loose = Self { cells: self.loose, ..Self::default() };
                let inner = loose.into_batch(table, &aggregate.inner())?;
                all.push(Self::folding(&inner, table, aggregate)?);
            }
            return Self::merge(all).into_batch(&outer.table(table), aggregate.answer());
        }
        let (grouping, parts) = (&*aggregate.grouping, Part::all_for(table, aggregate)?);
        let Grouping { tags, grid, row_keys, .. } = grouping;
        let cells = self.cells.unwrap_or_else(|| {
            let len = usize::from(tags.is_empty() && grid.is_none() && row_keys.is_empty());
            let (keys, sheet) = (vec![(0, 0); len], Sheet::new(&parts).emptied(len));
            let mut names = Names::default();
            names.push(&[]);
            Cells { names, keys, sheet, members: Vec::new() }.into()
        });
        let mut order = cells.order();
        let mut columns = cells.key_columns(&order, table, aggregate)?;
        let mut sheet = cells.sheet;
        if let Some((numbers, firsts)) = join_alike(&columns, aggregate)? {
            let mut joined = sheet.emptied(firsts.len());
            joined.merge(numbers.iter().map(|&it| it as usize).zip(order.iter().copied()), &sheet);
            (sheet, order) = (joined, (0..firsts.len()).collect());
            let firsts = UInt32Array::from(firsts);
            for column in &mut columns {
                *column = take(column, &firsts, None).map_err(bug)?;
            }
        }
        columns.extend(measures(table, aggregate, &parts, &sheet, &order)?);

        let field = |(at, array): (usize, &ArrayRef)| {
            Field::new(at.to_string(), array.data_type().clone(), true)
        };
        let schema = Schema::new(columns.iter().enumerate().map(field).collect::<Vec<_>>());
        let options = RecordBatchOptions::new().with_row_count(Some(order.len()));
        RecordBatch::try_new_with_options(Arc::new(schema), columns, &options).map_err(bug)
    }
}

/// Each of an aggregate's measures, for some cells of a sheet that has these `parts`.
pub fn measures(
    table: &Table,
    aggregate: &Aggregate,
    parts: &[Part],
    sheet: &Sheet,
    cells: &[usize],
) -> Result<Vec<ArrayRef>> {
    let column = |&it: &Measure| measure(table, aggregate, (parts, it), sheet, cells);
    aggregate.grouping.measures.iter().map(column).collect()
}

/// One of those.
pub fn measure(
    table: &Table,
    aggregate: &Aggregate,
    (parts, measure): (&[Part], Measure),
    sheet: &Sheet,
    cells: &[usize],
) -> Result<ArrayRef> {
    let needed = Part::needed_by(table, aggregate, measure)?;
    let own = parts.iter().zip(&sheet.columns).filter(|(part, _)| needed.contains(part));
    let states: Vec<&Column> = own.map(|(_, column)| column).collect();
    if let [Column::Calls(call, states)] = &states[..] {
        return calls::finish(&*aggregate.formulas[*call], states, cells);
    }
    let ty = needed.first().map_or(ColumnType::Int64, |part| part.ty);
    finish(measure, ty, &sheet.rows, &states, cells)
}

impl Cells {
    /// The cells in order of bucket and name.
    pub(super) fn order(&self) -> Vec<usize> {
        let ranks = self.names.ranks();
        let mut order: Vec<usize> = (0..self.keys.len()).collect();
        if ranks.len() == order.len() && self.keys.iter().all(|key| key.0 == self.keys[0].0) {
            (0..)
                .zip(&self.keys)
                .for_each(|(cell, key)| order[ranks[key.1 as usize] as usize] = cell);
            return order;
        }
        order.sort_by_cached_key(|&cell| (self.keys[cell].0, ranks[self.keys[cell].1 as usize]));
        order
    }

    fn key_columns(
        &self,
        cells: &[usize],
        table: &Table,
        aggregate: &Aggregate,
    ) -> Result<Vec<ArrayRef>> {
        let Grouping { tags, grid, row_keys, .. } = &*aggregate.grouping;
        let keys = || cells.iter().map(|&cell| self.keys[cell]);
        let mut columns = Vec::from_iter(grid.map(|_| times(keys().map(|key| Some(key.0)))));
        let mut names: Vec<&[u8]> = keys().map(|(_, group)| self.names.get(group)).collect();
        for &column in tags {
            columns.push(take_tags(table.columns[column].ty, &mut names)?);
        }
        if !row_keys.is_empty() {
            let field = |&key: &usize| SortField::new(aggregate.formulas[key].data_type().clone());
            let converter = RowConverter::new(row_keys.iter().map(field).collect()).map_err(bug)?;
            let rows = converter.from_binary(BinaryArray::from_iter_values(names));
            columns.extend(converter.convert_rows(&rows).map_err(bug)?);
        }
        Ok(columns)
    }
}

fn times(all: impl Iterator<Item = Option<i64>>) -> ArrayRef {
    Arc::new(
        all.collect::<TimestampMicrosecondArray>().with_data_type(ColumnType::Timestamp.arrow()),
    )
}

/// If the grouping has keys of tags or of time: which of the rows with these `keys` are one group, as
/// [`number_alike`] gives it.
fn join_alike(keys: &[ArrayRef], aggregate: &Aggregate) -> Result<Option<(Vec<u32>, Vec<u32>)>> {
    let Grouping { tags, tag_keys, grid, time_keys, formulas, .. } = &*aggregate.grouping;
    let rows = keys.first().map_or(0, |column| column.len());
    if rows == 0 || tag_keys.is_empty() && time_keys.is_empty() {
        return Ok(None);
    }
    let (starts, rest) = keys.split_at(usize::from(grid.is_some()));
    let (tag_columns, row_keys) = rest.split_at(tags.len());
    let mut all = row_keys.to_vec();
    all.extend(starts.iter().filter(|_| time_keys.is_empty()).cloned());
    all.extend(tag_columns.iter().filter(|_| tag_keys.is_empty()).cloned());
    for &key in tag_keys {
        let column = |tag| tags.iter().position(|it| it == tag).map(|at| tag_columns[at].clone());
        let columns = formulas[key].columns.iter().filter_map(column).collect();
        all.push(aggregate.formulas[key].evaluate(columns, rows)?);
    }
    if let (Some(grid), [starts]) = (grid, starts) {
        let each = starts.as_primitive::<TimestampMicrosecondType>().values();
        let ends = times(each.iter().map(|&start| Some(grid.bucket(start).last)));
        for &key in time_keys {
            let at = |times: &ArrayRef| aggregate.formulas[key].evaluate(vec![times.clone()], rows);
            let values = at(starts)?;
            if *values != *at(&ends)? {
                return Err(declined("a key of time changes within a bucket"));
            }
            all.push(values);
        }
    }
    number_alike(&all).map(Some)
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

/// The values that have these [keys](crate::value_column::key).
fn from_keys(ty: ColumnType, keys: impl Iterator<Item = Option<i64>>) -> Result<ArrayRef> {
    let wide: ArrayRef = match ty {
        ColumnType::Timestamp => return Ok(times(keys)),
        _ if is_float(ty) => collected::<Float64Type>(keys.map(|key| key.map(unrank))),
        _ => collected::<Int64Type>(keys),
    };
    cast(&wide, &ty.arrow()).map_err(bug)
}

/// Quicker than Arrow's own way, since hardly any is null.
#[inline]
fn collected<T: ArrowPrimitiveType>(all: impl Iterator<Item = Option<T::Native>>) -> ArrayRef {
    let mut nulls = Vec::new();
    let value = |(at, value): (usize, Option<T::Native>)| {
        value.unwrap_or_else(|| {
            nulls.push(at);
            T::Native::default()
        })
    };
    with_nulls::<T>(all.enumerate().map(value).collect(), nulls.into_iter())
}

fn with_nulls<T: ArrowPrimitiveType>(
    values: Vec<T::Native>,
    positions: impl Iterator<Item = usize>,
) -> ArrayRef {
    let mut nulls = NullBufferBuilder::new(values.len());
    nulls.append_n_non_nulls(values.len());
    positions.for_each(|at| nulls.set_bit(at, false));
    Arc::new(PrimitiveArray::<T>::new(values.into(), nulls.finish()))
}

/// A measure of each of `cells`, from the states of the parts that it needs.
fn finish(
    measure: Measure,
    ty: ColumnType,
    rows: &[u64],
    states: &[&Column],
    cells: &[usize],
) -> Result<ArrayRef> {
    let count = |cell: usize| match states {
        // The rows that fail the condition are zeros.
        [Column::Counts(passing), Column::Counts(values), _] => {
            rows[cell] - passing[cell] + values[cell]
        }
        [Column::Counts(counts), ..] => counts[cell],
        _ => rows[cell],
    };
    let counts = match states {
        [Column::Counts(counts)] | [Column::Counts(counts), _] => {
            Vec::from_iter(cells.iter().map(|&cell| counts[cell]))
        }
        _ => Vec::from_iter(cells.iter().map(|&cell| count(cell))),
    };
    let present = cells.iter().zip(&counts).map(|(&cell, &count)| (count > 0).then_some(cell));
    let integers = |of: &dyn Fn(usize) -> u64| {
        Arc::new(Int64Array::from_iter_values(cells.iter().map(|&at| of(at) as i64)))
    };
    Ok(match (measure.function, states.last()) {
        (Function::Mean | Function::MeanElseZero, Some(Column::Sums(sums))) => {
            let nulls = counts.iter().enumerate().filter(|it| *it.1 == 0).map(|it| it.0);
            with_nulls::<Float64Type>(Sum::means(sums, cells, &counts), nulls)
        }
        (Function::Mean | Function::MeanElseZero, Some(Column::IntegerSums(sums))) => {
            collected::<Float64Type>(
                present.map(|cell| cell.map(|at| quotient(sums[at], count(at)))),
            )
        }
        (Function::PartOfSum, Some(Column::Sums(sums))) => {
            let part = |&at: &usize| postcard::to_stdvec(&(count(at), &sums[at])).ok();
            Arc::new(cells.iter().map(part).collect::<arrow::array::LargeBinaryArray>())
        }
        // The last field is how often the sum has wrapped around.
        (Function::PartOfSum, Some(Column::IntegerSums(sums))) => {
            let part = |&at: &usize| postcard::to_stdvec(&(count(at), sums[at], 0i64)).ok();
            Arc::new(cells.iter().map(part).collect::<arrow::array::LargeBinaryArray>())
        }
        (_, Some(Column::Sums(sums))) => {
            // Only the query knows whether an overflow is an error or an infinity.
            let mut overflows = false;
            let values = collected::<Float64Type>(present.map(|cell| {
                let value = sums[cell?].checked_value();
                overflows |= value.is_none();
                value
            }));
            if overflows {
                return Err(declined("a sum overflows"));
            }
            values
        }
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
        (function, Some(Column::Latest(latest))) => {
            let flip = -i64::from(function == Function::First);
            from_keys(ty, cells.iter().map(|&at| latest[at].1.map(|key| key ^ flip)))?
        }
        (_, Some(Column::Members(sets))) => integers(&|at| sets[at].count()),
        (_, Some(Column::Counts(_)) | None) => integers(&|at| count(at)),
        (_, Some(Column::Calls(..))) => unreachable!("a call finishes itself"),
    })
}

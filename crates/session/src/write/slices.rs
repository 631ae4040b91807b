//! Cuts an Arrow batch by what its rows will take, before anything is made of them.
//!
//! With a dictionary or with views, a text is sent once however many rows have it.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, downcast_dictionary_array};
use arrow::datatypes::{ArrowNativeType, DataType};
use trefoil_model::{Error, MAX_PART_BYTES, PART_BYTES, Table, Tag, row_too_large};

use super::builder::in_column;
use super::declared::Rules;

/// Some consecutive rows, and about the memory that they will take.
pub(super) type Slice = (Range<usize>, usize);

/// The length of each row's text.
type Lengths<'a> = Box<dyn Fn(usize) -> usize + 'a>;

/// Slices of about [`PART_BYTES`], or the first row that is too large and why. `columns` has the
/// table's column for each of the batch's.
pub(super) fn slices(
    batch: &RecordBatch,
    table: &Table,
    columns: &[usize],
    rules: Option<&Rules>,
) -> Result<Vec<Slice>, (usize, Error)> {
    let as_sent = cut(batch, table, columns, &[])?;
    let Some(rules) = rules else { return Ok(as_sent) };
    let mut slices = Vec::new();
    for (Range { start, end }, _) in as_sent {
        let (slice, mut growth) = (batch.slice(start, end - start), Vec::new());
        for (array, &column) in slice.columns().iter().zip(columns) {
            rules.add_growth(column, array, &mut growth);
        }
        let finer = cut(&slice, table, columns, &growth).map_err(|it| (start + it.0, it.1))?;
        slices
            .extend(finer.into_iter().map(|(at, bytes)| (start + at.start..start + at.end, bytes)));
    }
    Ok(slices)
}

/// The same, given how much each row grows as its values are converted, if any does.
fn cut(
    batch: &RecordBatch,
    table: &Table,
    columns: &[usize],
    growth: &[usize],
) -> Result<Vec<Slice>, (usize, Error)> {
    let (mut texts, mut fixed) = (Vec::new(), table.row_bytes());
    for (array, column) in batch.columns().iter().zip(columns) {
        let tag = table.tags.contains(column).then(|| &table.columns[*column].name);
        if let Some(longest) = tag.and_then(|_| longest_if_short(array)) {
            fixed += longest;
        } else if tag.is_none() || !has_few_short_texts(array) {
            texts.extend(lengths(array).map(|lengths| (lengths, tag)));
        }
    }
    let rows = batch.num_rows();
    if texts.is_empty() && growth.is_empty() && fixed <= PART_BYTES {
        let each = PART_BYTES / fixed;
        let slices = (0..rows.max(1)).step_by(each).map(|start| start..rows.min(start + each));
        return Ok(slices.map(|rows| (rows.clone(), rows.len() * fixed)).collect());
    }

    let (mut slices, mut start, mut bytes) = (Vec::new(), 0, 0);
    for row in 0..rows {
        let mut own = fixed + growth.get(row).unwrap_or(&0);
        for (lengths, tag) in &texts {
            let length = lengths(row);
            if let Some(name) = tag {
                Tag::check_length(length).map_err(|error| (row, in_column(error, name)))?;
            }
            own += length;
        }
        if own > MAX_ROW_BYTES {
            return Err((row, row_too_large()));
        }
        if bytes + own > PART_BYTES && row > start {
            slices.push((start..row, bytes));
            (start, bytes) = (row, 0);
        }
        bytes += own;
    }
    slices.push((start..rows, bytes));
    Ok(slices)
}

/// Leaves room for what a row's tags take in a write's dictionaries.
const MAX_ROW_BYTES: usize = MAX_PART_BYTES - (2 << 20);

/// The longest tag that counts as short.
const SHORT: usize = 128;

/// The length of the longest of some plain texts, if all are short. Each is then taken to be that long.
fn longest_if_short(array: &ArrayRef) -> Option<usize> {
    let offsets = array.as_string_opt::<i32>()?.offsets();
    let longest =
        offsets.iter().zip(&offsets[1..]).fold(0, |most, (start, end)| most.max(end - start));
    Some(longest as usize).filter(|&it| it <= SHORT)
}

/// The usual form of a tag, which need not be looked at row by row.
pub(super) fn has_few_short_texts(array: &ArrayRef) -> bool {
    let Some(values) = array.as_any_dictionary_opt().map(|it| it.values()) else { return false };
    let are_short = |lengths: Lengths| (0..values.len()).all(|at| lengths(at) <= SHORT);
    values.len() <= array.len().min(1 << 14) && lengths(values).is_none_or(are_short)
}

/// Nothing for a type whose values have one small size.
fn lengths(array: &dyn Array) -> Option<Lengths<'_>> {
    fn between<O: ArrowNativeType>(offsets: &[O]) -> Lengths<'_> {
        Box::new(|row| offsets[row + 1].as_usize() - offsets[row].as_usize())
    }
    fn of_views(views: &[u128]) -> Lengths<'_> {
        Box::new(|row| views[row] as u32 as usize)
    }

    Some(match array.data_type() {
        DataType::Utf8 => between(array.as_string::<i32>().offsets()),
        DataType::LargeUtf8 => between(array.as_string::<i64>().offsets()),
        DataType::Binary => between(array.as_binary::<i32>().offsets()),
        DataType::LargeBinary => Box::new(|row| {
            // A numeric is written out on its way into a column.
            let bytes = array.as_binary::<i64>().value(row);
            bytes.len().max(trefoil_scalar::Numeric::digits_of(bytes))
        }),
        DataType::Utf8View => of_views(array.as_string_view().views()),
        DataType::BinaryView => of_views(array.as_binary_view().views()),
        &DataType::FixedSizeBinary(width) => Box::new(move |_| width as usize),
        _ => downcast_dictionary_array!(
            array => {
                let of_value = lengths(array.values())?;
                Box::new(move |row| array.key(row).map_or(0, &of_value))
            }
            _ => return None,
        ),
    })
}

//! A hash of 128 bits for each row of a batch.
//!
//! Each row is laid out at a fixed width, a column at a time, and hashed in one call. A number stands for itself. Any
//! other value has a hash, so the texts of a dictionary are hashed once. Those hashes and the nulls share one cell,
//! in which each is added with a factor for its column.

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringViewArray};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::compute::take;
use arrow::datatypes::UInt32Type;
use arrow::row::{RowConverter, SortField};
use trefoil_dialect::bounded::expanded_bytes;
use trefoil_exact::Digest;
use trefoil_model::Result;
use trefoil_sql::failure::from_arrow;

/// The rows that are laid out at once should stay in the cache.
const LAID_OUT_BYTES: usize = 32 << 10;
/// Values of the rarer types are copied to be hashed: at most so many at a time, and so many bytes unless one has more.
const STEP_ROWS: usize = 256;
const STEP_BYTES: usize = 1 << 20;

/// A column of numbers of one width.
struct Cells {
    width: usize,
    bytes: Buffer,
    nulls: Option<NullBuffer>,
}

/// Equal rows have equal hashes, however their columns are coded and their batches cut.
pub(crate) fn of(batch: &RecordBatch) -> Result<Vec<u128>> {
    let (mut hashes, mut columns) = (vec![0u128; batch.num_rows()], Vec::new());
    for (at, array) in batch.columns().iter().enumerate() {
        let array = &match array.as_dictionary_opt::<UInt32Type>() {
            Some(coded)
                if coded.values().len() >= coded.len()
                    || coded.values().data_type().is_primitive() =>
            {
                take(coded.values(), coded.keys(), None).map_err(from_arrow)?
            }
            _ => array.clone(),
        };
        let factor = Digest::of(&at.to_le_bytes()).0 | 1;
        let nulls = array.logical_nulls().filter(|nulls| nulls.null_count() > 0);
        if let Some(width) = array.data_type().primitive_width() {
            nulls
                .iter()
                .for_each(|nulls| add(&mut hashes, std::iter::repeat(0), Some(nulls), factor));
            let data = array.to_data();
            columns.push(Cells {
                width,
                bytes: data.buffers()[0].slice(data.offset() * width),
                nulls,
            });
        } else if let Some(coded) = array.as_dictionary_opt::<UInt32Type>() {
            let distinct = terms(coded.values(), factor)?;
            // A null's code may be anything.
            let term = |&code: &u32| distinct.get(code as usize).copied().unwrap_or(0);
            add(&mut hashes, coded.keys().values().iter().map(term), nulls.as_ref(), factor);
        } else {
            add(&mut hashes, terms(array, factor)?.into_iter(), nulls.as_ref(), factor);
        }
    }
    let width = size_of::<u128>() + columns.iter().map(|it| it.width).sum::<usize>();
    let step = (LAID_OUT_BYTES / width).max(8);
    let mut laid_out = vec![0; width * step.min(hashes.len())];
    for (first, hashes) in (0..).step_by(step).zip(hashes.chunks_mut(step)) {
        let (laid_out, mut at) = (&mut laid_out[..width * hashes.len()], size_of::<u128>());
        for (row, shared) in laid_out.chunks_exact_mut(width).zip(&*hashes) {
            row[..size_of::<u128>()].copy_from_slice(&shared.to_le_bytes());
        }
        for column in &columns {
            let rows = laid_out.chunks_exact_mut(width).map(|row| &mut row[at..]);
            // The usual width is a constant here, which makes each copy one move.
            match column.width {
                8 => column.lay_out(first, rows, 8),
                other => column.lay_out(first, rows, other),
            }
            at += column.width;
        }
        hashes
            .iter_mut()
            .zip(laid_out.chunks_exact(width))
            .for_each(|(hash, row)| *hash = Digest::of(row).0);
    }
    Ok(hashes)
}

fn terms(array: &ArrayRef, factor: u128) -> Result<Vec<u128>> {
    let hashes =
        array.as_string_view_opt().map_or_else(|| of_others(array), |it| Ok(of_texts(it)))?;
    Ok(hashes.into_iter().map(|hash| hash.wrapping_mul(factor)).collect())
}

fn add(
    sums: &mut [u128],
    terms: impl Iterator<Item = u128>,
    nulls: Option<&NullBuffer>,
    of_null: u128,
) {
    let rows = sums.iter_mut().zip(terms);
    let Some(nulls) = nulls else {
        return rows.for_each(|(sum, term)| *sum = sum.wrapping_add(term));
    };
    for ((sum, term), is_valid) in rows.zip(nulls) {
        *sum = sum.wrapping_add(if is_valid { term } else { of_null });
    }
}

impl Cells {
    #[inline(always)]
    fn lay_out<'a>(&self, first: usize, rows: impl Iterator<Item = &'a mut [u8]>, width: usize) {
        let cells = rows.zip(self.bytes[first * width..].chunks_exact(width));
        let Some(nulls) = &self.nulls else {
            return cells.for_each(|(out, cell)| out[..width].copy_from_slice(cell));
        };
        for (row, (out, cell)) in (first..).zip(cells) {
            if nulls.is_null(row) {
                out[..width].fill(0)
            } else {
                out[..width].copy_from_slice(cell)
            }
        }
    }
}

fn of_texts(texts: &StringViewArray) -> Vec<u128> {
    let mut above = None;
    let hash = |(&view, text): (&u128, &[u8])| {
        above.take_if(|(same, _)| *same != view);
        above.get_or_insert_with(|| (view, Digest::of(text).0)).1
    };
    texts.views().iter().zip(texts.bytes_iter()).map(hash).collect()
}

fn of_others(array: &ArrayRef) -> Result<Vec<u128>> {
    let field = SortField::new(array.data_type().clone());
    let converter = RowConverter::new(vec![field]).map_err(from_arrow)?;
    let mut hashes = Vec::with_capacity(array.len());
    while hashes.len() < array.len() {
        let mut part = array.slice(hashes.len(), STEP_ROWS.min(array.len() - hashes.len()));
        // Many rows may share one long value in the array, but each gets its own copy here.
        while part.len() > 1 && expanded_bytes(&part) > STEP_BYTES {
            part = part.slice(0, part.len() / 2);
        }
        let encoded = converter.convert_columns(&[part]).map_err(from_arrow)?;
        hashes.extend(encoded.iter().map(|row| Digest::of(row.data()).0));
    }
    Ok(hashes)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::Arc;

    use arrow::array::{BooleanArray, DictionaryArray, Int32Array, UInt32Array};

    use super::*;

    #[test]
    fn rows_have_one_hash_however_they_are_coded_and_cut_and_others_have_others() {
        let texts = StringViewArray::from(vec![Some(""), None, Some("a text that is not inline")]);
        let keys = UInt32Array::from_iter_values((0..27).map(|row| row % 3));
        let numbers = (0..27).map(|row| [Some(0), None, Some(7)][row / 3 % 3]);
        let numbers: ArrayRef = Arc::new(Int32Array::from_iter(numbers));
        let flags = (0..27).map(|row| [Some(false), None, Some(true)][row / 9]);
        let flags: ArrayRef = Arc::new(BooleanArray::from_iter(flags));
        let batch = |texts: ArrayRef| {
            let columns = [("text", texts), ("number", numbers.clone()), ("flag", flags.clone())];
            RecordBatch::try_from_iter(columns).unwrap()
        };
        let plain = of(&batch(take(&texts, &keys, None).unwrap())).unwrap();
        assert_eq!(HashSet::<&u128>::from_iter(&plain).len(), 27);
        let coded = batch(Arc::new(DictionaryArray::new(keys, Arc::new(texts))));
        for (first, rows) in [(0, 27), (5, 20), (12, 1)] {
            assert_eq!(of(&coded.slice(first, rows)).unwrap(), plain[first..first + rows]);
        }
    }
}

//! A hash of 128 bits for each row of a batch.
//!
//! Each row is laid out at a fixed width, a column at a time, and hashed in one call. A number stands for itself, and
//! any other value is its own hash, so the texts of a dictionary are hashed once.

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringViewArray};
use arrow::buffer::{Buffer, NullBuffer, ScalarBuffer};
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

/// One column, as cells of one width.
struct Cells {
    width: usize,
    bytes: Buffer,
    /// Which cell each row has, unless it has its own.
    codes: Option<ScalarBuffer<u32>>,
    nulls: Option<NullBuffer>,
}

/// Equal rows have equal hashes, however their columns are coded and their batches cut.
pub(crate) fn of(batch: &RecordBatch) -> Result<Vec<u128>> {
    let columns = batch.columns().iter().map(Cells::of).collect::<Result<Vec<_>>>()?;
    let width = columns.iter().map(|it| it.width).sum::<usize>() + columns.len().div_ceil(8).max(1);
    let (rows, step) = (batch.num_rows(), (LAID_OUT_BYTES / width).max(8));
    let (mut hashes, mut laid_out) = (Vec::with_capacity(rows), Vec::new());
    for first in (0..rows).step_by(step) {
        laid_out.clear();
        laid_out.resize(width * step.min(rows - first), 0);
        let mut at = 0;
        for (number, column) in columns.iter().enumerate() {
            let rows = (first..).zip(laid_out.chunks_exact_mut(width));
            // The usual widths are constants here, which makes each copy one move.
            match column.width {
                8 => column.lay_out(rows, at, 8),
                16 => column.lay_out(rows, at, 16),
                other => column.lay_out(rows, at, other),
            }
            if let Some(nulls) = &column.nulls {
                let rows = (first..).zip(laid_out.chunks_exact_mut(width));
                for (_, row) in rows.filter(|(row, _)| nulls.is_null(*row)) {
                    row[at..at + column.width].fill(0);
                    row[width - 1 - number / 8] |= 1 << (number % 8);
                }
            }
            at += column.width;
        }
        hashes.extend(laid_out.chunks_exact(width).map(|row| Digest::of(row).0));
    }
    Ok(hashes)
}

impl Cells {
    fn of(array: &ArrayRef) -> Result<Self> {
        let nulls = array.logical_nulls().filter(|nulls| nulls.null_count() > 0);
        if let Some(coded) = array.as_dictionary_opt::<UInt32Type>() {
            let values = coded.values();
            if values.len() >= coded.len() || values.is_empty() {
                return Self::of(&take(values, coded.keys(), None).map_err(from_arrow)?);
            }
            let distinct = Self::of(values)?;
            return Ok(Self { codes: Some(coded.keys().values().clone()), nulls, ..distinct });
        }
        let (width, bytes) = match (array.data_type().primitive_width(), array.as_string_view_opt())
        {
            (Some(width), _) => {
                let data = array.to_data();
                (width, data.buffers()[0].slice(data.offset() * width))
            }
            (_, Some(texts)) => (size_of::<u128>(), Buffer::from_vec(of_texts(texts))),
            _ => (size_of::<u128>(), Buffer::from_vec(of_others(array)?)),
        };
        Ok(Self { width, bytes, codes: None, nulls })
    }

    #[inline(always)]
    fn lay_out<'a>(
        &self,
        rows: impl Iterator<Item = (usize, &'a mut [u8])>,
        at: usize,
        width: usize,
    ) {
        let (bytes, codes) = (self.bytes.as_slice(), self.codes.as_deref());
        for (row, out) in rows {
            // A null's code may be anything.
            let cell = codes.map_or(row, |codes| codes[row] as usize) * width;
            if let Some(cell) = bytes.get(cell..cell + width) {
                out[at..at + width].copy_from_slice(cell);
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

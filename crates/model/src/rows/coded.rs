//! A column as its distinct values, and a short code for each row.
//!
//! A digit or a category is sent as a byte or two, and would be logged as several times that. So would
//! a long text that was sent once for many rows, since LZ4 looks back only 64 KiB.

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::compute::{TakeOptions, take};
use foldhash::HashMap;

/// Numbers that have more distinct values took about as many bytes to send as they do to log.
const MOST_NUMBERS: usize = 512;

/// The distinct values and the codes, if the column is of text or has few.
pub(super) fn put(array: &ArrayRef) -> Option<(ArrayRef, Vec<u8>)> {
    let (data, texts) = (array.to_data(), array.as_string_view_opt());
    let width = if texts.is_some() { 0 } else { array.data_type().primitive_width()? };
    let cell = |row: usize| match texts {
        Some(texts) => texts.value(row).as_bytes(),
        None => &data.buffers()[0][(data.offset() + row) * width..][..width],
    };
    let (mut known, mut firsts, mut codes) = (HashMap::default(), Vec::new(), Vec::new());
    for row in 0..array.len() {
        codes.push(*known.entry(data.is_valid(row).then(|| cell(row))).or_insert_with(|| {
            firsts.push(row as u32);
            firsts.len() as u32 - 1
        }));
        (texts.is_some() || firsts.len() <= MOST_NUMBERS).then_some(())?;
    }
    let width = code_bytes(firsts.len());
    let codes = codes.iter().flat_map(|code| code.to_le_bytes().into_iter().take(width));
    Some((take(array, &UInt32Array::from(firsts), None).ok()?, codes.collect()))
}

/// The column again.
pub(super) fn take_all(distinct: &ArrayRef, codes: &[u8]) -> Option<ArrayRef> {
    let code = |bytes: &[u8]| bytes.iter().rev().fold(0, |code, &it| code << 8 | u32::from(it));
    let codes = UInt32Array::from_iter_values(codes.chunks(code_bytes(distinct.len())).map(code));
    take(distinct, &codes, Some(TakeOptions { check_bounds: true })).ok()
}

fn code_bytes(distinct: usize) -> usize {
    (distinct.saturating_sub(1) | 1).ilog2() as usize / 8 + 1
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Float64Array, Int16Array, StringViewArray};

    use super::*;

    #[test]
    fn a_column_comes_back_bit_for_bit() {
        let floats = [Some(0.0), Some(-0.0), None, Some(f64::NAN), Some(-f64::NAN), Some(0.0)];
        let texts = |count: usize| (0..70_000).map(move |n| Some(format!("{:20}", n % count)));
        let columns: [(ArrayRef, usize); 6] = [
            (Arc::new(Float64Array::from_iter(floats)), 1),
            (Arc::new(Int16Array::from_iter([Some(1), None, Some(0), Some(-1)]).slice(1, 3)), 1),
            (Arc::new(StringViewArray::from_iter([Some(""), None, Some("")])), 1),
            (Arc::new(StringViewArray::from_iter(texts(256))), 1),
            (Arc::new(StringViewArray::from_iter(texts(257))), 2),
            (Arc::new(StringViewArray::from_iter(texts(65_537))), 3),
        ];
        for (column, width) in columns {
            let (distinct, codes) = put(&column).unwrap();
            assert_eq!(codes.len(), width * column.len());
            assert_eq!(&take_all(&distinct, &codes).unwrap(), &column);
        }
    }
}

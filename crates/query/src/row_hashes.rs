//! A hash of 128 bits for each row of a batch.
//!
//! It is the sum of a term for each value, so it is worked out a column at a time. A term is the value times a factor
//! that is drawn for its column: a *multilinear* hash. A number stands for itself there, and any other value has a
//! hash, so the texts of a dictionary are hashed once. Like a [`Digest`], it guards only against accidents.

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringViewArray};
use arrow::buffer::NullBuffer;
use arrow::compute::take;
use arrow::datatypes::{DataType, IntervalUnit, UInt32Type};
use arrow::row::{RowConverter, SortField};
use trefoil_dialect::bounded::expanded_bytes;
use trefoil_exact::Digest;
use trefoil_kernels::runs;
use trefoil_model::Result;
use trefoil_sql::failure::from_arrow;

/// Values of the rarer types are copied to be hashed: at most so many at a time, and so many bytes unless one has more.
const STEP_ROWS: usize = 256;
const STEP_BYTES: usize = 1 << 20;

/// Equal rows have equal hashes, however their columns are coded and their batches cut.
pub fn of(batch: &RecordBatch) -> Result<Vec<u128>> {
    let mut hashes = vec![0u128; batch.num_rows()];
    // Tags that seldom change are added together, at the end. Each change is a row, and what is added from there on.
    let mut changes = vec![(batch.num_rows(), 0)];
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
        let [factor, of_null] = [at, !at].map(|seed| Digest::of(&seed.to_le_bytes()).0 | 1);
        let nulls = array.logical_nulls().filter(|nulls| nulls.null_count() > 0);
        let (sums, nulls) = (&mut hashes[..], nulls.as_ref().map(|nulls| (nulls, of_null)));
        if let Some(coded) = array.as_dictionary_opt::<UInt32Type>() {
            let distinct = terms(coded.values(), factor)?;
            // A null's code may be anything.
            let term = |&code: &u32| distinct.get(code as usize).copied().unwrap_or(0);
            let codes = coded.keys().values();
            match runs::if_long(codes).filter(|_| nulls.is_none()) {
                Some(runs) => changes.extend(runs.iter().scan(0, |last, run| {
                    let term = term(&codes[run.start]);
                    Some((run.start, term.wrapping_sub(std::mem::replace(last, term))))
                })),
                None => add(sums, codes.iter().map(term), nulls),
            }
            continue;
        }
        let data = array.to_data();
        match array.data_type().primitive_width() {
            Some(2) => add(sums, of_numbers(data.buffer::<u16>(0), factor), nulls),
            Some(4) => add(sums, of_numbers(data.buffer::<u32>(0), factor), nulls),
            // That type is a pair, and need not be aligned as a word.
            Some(8) if *array.data_type() != DataType::Interval(IntervalUnit::DayTime) => {
                add(sums, of_numbers(data.buffer::<u64>(0), factor), nulls)
            }
            _ => add(sums, terms(array, factor)?.into_iter(), nulls),
        }
    }
    changes.sort_by_key(|&(row, _)| row);
    let (mut first, mut shared) = (0, 0_u128);
    for (row, change) in changes {
        hashes[first..row].iter_mut().for_each(|sum| *sum = sum.wrapping_add(shared));
        (first, shared) = (row, shared.wrapping_add(change));
    }
    Ok(hashes)
}

fn of_numbers<T: Copy + Into<u64>>(numbers: &[T], factor: u128) -> impl Iterator<Item = u128> {
    // Round floats differ only in their high bits, and their products would then use only the factor's low ones.
    let folded = |bits: u64| u128::from(bits ^ bits >> 40);
    numbers.iter().map(move |&number| folded(number.into()).wrapping_mul(factor))
}

fn terms(array: &ArrayRef, factor: u128) -> Result<Vec<u128>> {
    let hashes =
        array.as_string_view_opt().map_or_else(|| of_others(array), |it| Ok(of_texts(it)))?;
    Ok(hashes.into_iter().map(|hash| hash.wrapping_mul(factor)).collect())
}

/// Any `nulls` come with the term of a null.
fn add(sums: &mut [u128], terms: impl Iterator<Item = u128>, nulls: Option<(&NullBuffer, u128)>) {
    let rows = sums.iter_mut().zip(terms);
    let Some((nulls, of_null)) = nulls else {
        return rows.for_each(|(sum, term)| *sum = sum.wrapping_add(term));
    };
    for ((sum, term), is_valid) in rows.zip(nulls) {
        *sum = sum.wrapping_add(if is_valid { term } else { of_null });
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

    #[test]
    fn tags_in_long_runs_count_as_they_do_row_by_row() {
        let texts: ArrayRef = Arc::new(StringViewArray::from(vec!["a", "b", "c"]));
        let keys = |run| UInt32Array::from_iter_values((0..1000).map(|row| row / run % 3));
        let hashes = |column: &dyn Fn(u32) -> ArrayRef| {
            let columns = [1000, 70, 1, 140].map(|run| ("tag", column(run)));
            of(&RecordBatch::try_from_iter(columns).unwrap().slice(9, 990)).unwrap()
        };
        let coded = hashes(&|run| Arc::new(DictionaryArray::new(keys(run), texts.clone())));
        assert_eq!(coded, hashes(&|run| take(&texts, &keys(run), None).unwrap()));
        assert_eq!(HashSet::<u128>::from_iter(coded).len(), 18);
    }
}

//! Clears an array of all but its rows' values, before its buffers are sent as they are.
//!
//! Operators leave out a row or make a value null without touching the bytes. So a dictionary may list the tags of
//! rows that a policy hides, and a null may lie over a value that a view masks.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, BooleanArray, DictionaryArray, ListArray,
    PrimitiveArray, UInt32Array, downcast_primitive_array,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::take;
use arrow::datatypes::{DataType, UInt32Type};
use arrow::error::ArrowError;

/// The same values. Views of strings still share their buffers, and must be cast afterwards.
pub(crate) fn scrubbed(array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    if let Some(coded) = array.as_dictionary_opt() {
        return with_only_used_values(coded);
    }
    let plain = array.as_ref();
    match plain.data_type() {
        DataType::List(item) => {
            let lists = array.as_list::<i32>();
            let ranges = lists.offsets().windows(2).enumerate().map(|(row, ends)| {
                if lists.is_valid(row) { ends[0] as u32..ends[1] as u32 } else { 0..0 }
            });
            let offsets = OffsetBuffer::from_lengths(ranges.clone().map(|it| it.len()));
            let values =
                take(lists.values(), &UInt32Array::from_iter_values(ranges.flatten()), None)?;
            let nulls = lists.nulls().cloned();
            Ok(Arc::new(ListArray::try_new(item.clone(), offsets, scrubbed(&values)?, nulls)?))
        }
        // The last byte of a slice has the bits of further rows.
        DataType::Boolean => Ok(Arc::new(BooleanArray::from_iter(array.as_boolean()))),
        _ if array.null_count() == 0 => Ok(array.clone()),
        _ => downcast_primitive_array!(
            plain => Ok(with_zeros_for_nulls(plain)),
            _ => {
                let rows = (0..array.len() as u32).collect();
                take(array, &UInt32Array::new(rows, array.nulls().cloned()), None)
            }
        ),
    }
}

fn with_zeros_for_nulls<T: ArrowPrimitiveType>(array: &PrimitiveArray<T>) -> ArrayRef {
    let values = array.iter().map(Option::unwrap_or_default).collect();
    let cleared = PrimitiveArray::<T>::new(values, array.nulls().cloned());
    Arc::new(cleared.with_data_type(array.data_type().clone()))
}

fn with_only_used_values(coded: &DictionaryArray<UInt32Type>) -> Result<ArrayRef, ArrowError> {
    let (mut new_codes, mut used) = (vec![None; coded.values().len()], Vec::new());
    let mut renumber = |code: u32| {
        *new_codes[code as usize].get_or_insert_with(|| {
            used.push(code);
            used.len() as u32 - 1
        })
    };
    let codes = UInt32Array::from_iter(coded.keys().iter().map(|it| it.map(&mut renumber)));
    let values = take(coded.values(), &UInt32Array::from(used), None)?;
    Ok(Arc::new(DictionaryArray::try_new(codes, scrubbed(&values)?)?))
}

#[cfg(test)]
mod tests {
    use arrow::array::{Int64Array, RecordBatch, StringArray};
    use arrow::compute::nullif;
    use arrow::datatypes::Int64Type;
    use arrow::ipc::writer::StreamWriter;

    use super::*;

    const MARK: &str = "MARKMARK";

    fn is_marked(array: &ArrayRef) -> bool {
        let batch = RecordBatch::try_from_iter([("c", array.clone())]).unwrap();
        let mut stream = StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
        stream.write(&batch).unwrap();
        stream.get_ref().windows(MARK.len()).any(|it| it == MARK.as_bytes())
    }

    #[test]
    fn nothing_is_sent_of_a_value_that_was_made_null() {
        let number = i64::from_le_bytes(MARK.as_bytes().try_into().unwrap());
        let texts = Arc::new(StringArray::from(vec!["a", MARK, "b"]));
        let lists = [1, number, 2].map(|it| Some([Some(it)]));
        let arrays: [ArrayRef; _] = [
            Arc::new(Int64Array::from(vec![1, number, 2])),
            Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(lists)),
            Arc::new(DictionaryArray::new(UInt32Array::from(vec![2, 1, 0]), texts.clone())),
            texts,
        ];
        for array in arrays {
            let masked = nullif(&array, &BooleanArray::from(vec![false, true, false])).unwrap();
            let sent = scrubbed(&masked).unwrap();
            assert_eq!((is_marked(&masked), is_marked(&sent), &sent), (true, false, &masked));
        }
    }
}

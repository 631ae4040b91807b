//! A key as one 64-bit integer for each row, which is equal where the keys are.

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::buffer::ScalarBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, Int64Type, Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::Column;

use super::coded;
use super::names::Names;

/// The word of a null means nothing.
pub(super) type Words = ScalarBuffer<i64>;

pub(super) fn is_text(key: &PhysicalExprRef, schema: &Schema) -> bool {
    key.data_type(schema).is_ok_and(|ty| ty == DataType::Utf8View)
}

/// Whether a key is a text, a time or an integer.
pub(super) fn is_discrete(key: &PhysicalExprRef, schema: &Schema) -> bool {
    let is_integer = |ty: DataType| ty.is_signed_integer() || matches!(ty, DataType::Timestamp(..));
    is_text(key, schema) || key.data_type(schema).is_ok_and(is_integer)
}

/// Whether a key can be made words that are [`in_order`].
pub(super) fn is_ordered(key: &PhysicalExprRef, schema: &Schema) -> bool {
    is_discrete(key, schema) || key.data_type(schema).is_ok_and(|ty| ty == DataType::Float64)
}

/// A key of rows that have this schema, but may be coded. So may the key be.
pub(super) fn evaluate(
    key: &PhysicalExprRef,
    batch: &RecordBatch,
    schema: &SchemaRef,
) -> Result<ArrayRef> {
    let value = match key.is::<Column>() {
        true => key.evaluate(batch),
        false => key.evaluate(&coded::plain_for(batch, schema, [key])?),
    };
    value?.into_array(batch.num_rows())
}

/// Whether a key that has been evaluated is a text.
pub(super) fn has_names(array: &ArrayRef) -> bool {
    !array.data_type().is_primitive()
}

/// Of times or integers.
pub(super) fn of_integers(array: &ArrayRef) -> Result<Words> {
    Ok(cast(array, &DataType::Int64)?.as_primitive::<Int64Type>().values().clone())
}

/// Words that also compare as the keys do, but only with others of the same array.
pub(super) fn in_order(array: &ArrayRef) -> Result<Words> {
    if let Some(floats) = array.as_primitive_opt::<Float64Type>() {
        // The dialect has made them canonical.
        return Ok(floats.values().iter().copied().map(trefoil_exact::rank).collect());
    }
    if !has_names(array) {
        return of_integers(array);
    }
    let mut names = Names::default();
    let numbers = names.learn(array);
    let mut sorted: Vec<u32> = (0..names.len() as u32).collect();
    sorted.sort_unstable_by_key(|&number| names.get(number));
    let mut ranks = vec![0; sorted.len()];
    (0..).zip(sorted).for_each(|(rank, number)| ranks[number as usize] = rank);
    Ok(numbers.iter().map(|&number| ranks.get(number as usize).copied().unwrap_or(0)).collect())
}

/// The words of a key that is ordered, after words that tell its nulls if it has any. All nulls
/// have the same words, and come first.
pub(super) fn with_nulls(array: &ArrayRef) -> Result<(Option<Words>, Words)> {
    let words = in_order(array)?;
    let Some(nulls) = array.nulls().filter(|nulls| nulls.null_count() > 0) else {
        return Ok((None, words));
    };
    let levelled = words.iter().zip(nulls).map(|(&word, is_valid)| word * i64::from(is_valid));
    Ok((Some(nulls.iter().map(i64::from).collect()), levelled.collect()))
}

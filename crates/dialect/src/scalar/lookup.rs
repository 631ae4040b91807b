//! The functions that stand in for a join to a small table, whose columns they are given as arrays.
//!
//! With them the join is an expression of the large side's own columns. So it can be evaluated on
//! the replicas, and on their dictionaries if its keys are tags. See `trefoil_plan::joins`.

use std::cmp::Ordering;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, UInt32Array, make_comparator, new_null_array};
use arrow::compute::{SortOptions, cast, take};
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

/// `trefoil_position(a, b, ..., [a], [b], ...)`: the place at which the arrays hold just these
/// values, or null. The arrays are constants without nulls, and are sorted together.
pub static POSITION: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| Lookup::shared(true));

/// `trefoil_element(position, [value])`: what a constant array holds at such a place.
pub static ELEMENT: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| Lookup::shared(false));

/// The type in which these arrays hold values of a type. Views would drag their buffers along.
pub fn held_as(ty: &DataType) -> DataType {
    if ty.is_string() { DataType::Utf8 } else { ty.clone() }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Lookup {
    is_position: bool,
    signature: Signature,
}

impl Lookup {
    fn shared(is_position: bool) -> Arc<ScalarUDF> {
        let signature = Signature::variadic_any(Volatility::Immutable);
        Arc::new(Self { is_position, signature }.into())
    }
}

impl ScalarUDFImpl for Lookup {
    fn name(&self) -> &str {
        if self.is_position { "trefoil_position" } else { "trefoil_element" }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        match types {
            _ if self.is_position => Ok(DataType::UInt32),
            [_, DataType::List(item)] if item.data_type().is_string() => Ok(DataType::Utf8View),
            [_, DataType::List(item)] => Ok(item.data_type().clone()),
            _ => internal_err!("{} takes a position and an array", self.name()),
        }
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (values, lists) = call.args.split_at(call.args.len() / 2);
        let mut arrays = Vec::with_capacity(lists.len());
        for list in lists {
            match list {
                ColumnarValue::Scalar(ScalarValue::List(list)) if list.is_valid(0) => {
                    arrays.push(list.value(0))
                }
                ColumnarValue::Scalar(_) => {
                    return Ok(new_null_array(call.return_type(), call.number_rows).into());
                }
                ColumnarValue::Array(_) => {
                    return internal_err!("a lookup's array must be constant");
                }
            }
        }
        let values = values.iter().map(|it| it.to_array(call.number_rows));
        let values = values.collect::<Result<Vec<_>>>()?;
        Ok(ColumnarValue::Array(match self.is_position {
            true => Arc::new(positions(&values, &arrays)?),
            false => cast(&take(&arrays[0], &values[0], None)?, call.return_type())?,
        }))
    }
}

fn positions(keys: &[ArrayRef], sorted: &[ArrayRef]) -> Result<UInt32Array> {
    let mut comparators = Vec::with_capacity(keys.len());
    for (key, sorted) in keys.iter().zip(sorted) {
        let key = cast(key, sorted.data_type())?;
        comparators.push(make_comparator(&key, sorted, SortOptions::default())?);
    }
    let compare = |row: usize, place: usize| {
        comparators.iter().map(|it| it(row, place)).find(|it| it.is_ne()).unwrap_or(Ordering::Equal)
    };
    // Rows come in runs of one series, and those mostly in order. So the last place and the next are tried first.
    let (count, mut last) = (sorted[0].len(), 0usize);
    let find = |row: usize| {
        let (mut low, mut high, mut guesses) =
            (0, count, [last, last + 1, last.wrapping_sub(1)].into_iter());
        while low < high {
            let place = guesses.find(|it| (low..high).contains(it)).unwrap_or(low.midpoint(high));
            match compare(row, place) {
                Ordering::Less => high = place,
                Ordering::Greater => low = place + 1,
                Ordering::Equal => {
                    last = place;
                    return Some(place as u32);
                }
            }
        }
        last = low;
        None
    };
    Ok((0..keys[0].len()).map(find).collect())
}

//! The scalar functions that Trefoil adds or replaces.

pub mod bucket;
pub mod builtin;
pub mod epoch;
pub mod float;
pub mod gaps;
pub mod long_arrays;
pub mod lookup;
pub mod nested;
pub mod rows;
pub mod spans;

use std::sync::Arc;

use arrow::array::ArrayRef;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{ColumnarValue, ScalarUDF};

/// Every function that is defined here. Each takes the place of any other with its name.
pub fn all(zone: &str) -> Vec<Arc<ScalarUDF>> {
    let own = [
        Arc::new(bucket::Bucket::date_bin().into()),
        Arc::new(bucket::Bucket::time_bucket().into()),
        Arc::clone(&epoch::EPOCH_BUCKET),
        Arc::clone(&float::CANONICAL),
        Arc::clone(&float::RANK),
        Arc::clone(&gaps::BUCKETS),
        Arc::clone(&lookup::ELEMENT),
        Arc::clone(&lookup::POSITION),
        Arc::clone(&nested::BYTES),
        Arc::clone(&rows::FINITE),
        Arc::clone(&rows::POSITIONS),
        Arc::clone(&rows::RAISE),
        Arc::clone(&rows::SAMPLE),
        Arc::clone(&rows::SERIES),
        Arc::clone(&rows::SHIFTABLE),
        Arc::clone(&rows::SINGLE),
        Arc::clone(&spans::ROUND_TIME),
        Arc::clone(&spans::SPAN),
    ];
    builtin::all(zone).chain(own).collect()
}

/// Applies a function of arrays to an argument that may be a single value.
fn map(
    value: &ColumnarValue,
    function: impl FnOnce(&ArrayRef) -> Result<ArrayRef>,
) -> Result<ColumnarValue> {
    Ok(match value {
        ColumnarValue::Array(array) => function(array)?.into(),
        ColumnarValue::Scalar(scalar) => {
            ScalarValue::try_from_array(&function(&scalar.to_array()?)?, 0)?.into()
        }
    })
}

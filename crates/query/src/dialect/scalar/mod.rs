//! The scalar functions that Trefoil adds or replaces.

pub mod bucket;
pub mod epoch;
pub mod float;
pub mod growing;
pub mod integer;
pub mod joined;
pub mod nested;
pub mod rows;
pub mod to_timestamp;

use std::sync::Arc;

use arrow::array::ArrayRef;
use datafusion::common::config::ConfigOptions;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{ColumnarValue, ScalarUDF};

/// Every function that is defined here. Each takes the place of any other with its name.
pub fn all() -> Vec<Arc<ScalarUDF>> {
    vec![
        Arc::new(bucket::Bucket::date_bin().into()),
        Arc::new(bucket::Bucket::time_bucket().into()),
        Arc::new(to_timestamp::ToTimestamp::new(&ConfigOptions::new()).into()),
        Arc::clone(&epoch::EPOCH_BUCKET),
        Arc::clone(&float::CANONICAL),
        Arc::clone(&float::RANK),
        Arc::clone(&integer::ADD),
        Arc::clone(&integer::SUBTRACT),
        Arc::clone(&integer::MULTIPLY),
        Arc::clone(&joined::JOINED),
        Arc::clone(&nested::BYTES),
        Arc::clone(&rows::POSITIONS),
        Arc::clone(&rows::SAMPLE),
        Arc::clone(&rows::SERIES),
        Arc::clone(&rows::SHIFTABLE),
        Arc::clone(&rows::SINGLE),
    ]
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

//! `sum` and `avg` of the exact `numeric`.

use arrow::array::{ArrayRef, AsArray, LargeBinaryArray};
use arrow::datatypes::DataType;
use datafusion::common::Result;
use serde::{Deserialize, Serialize};
use trefoil_model::ErrorKind;
use trefoil_scalar::{Numeric, Value};
use trefoil_sql::failure::into_datafusion;

use super::fold::Fold;
use super::sum::Total;

#[derive(Debug)]
pub struct Numerics(pub Total);

/// A sum, unless it has become too large.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Option<Vec<u8>>", into = "Option<Vec<u8>>")]
pub struct Sum(Option<Numeric>);

impl Default for Sum {
    fn default() -> Self {
        Self(Some(0.into()))
    }
}

impl From<Option<Vec<u8>>> for Sum {
    fn from(bytes: Option<Vec<u8>>) -> Self {
        Self(bytes.as_deref().map(Numeric::decode))
    }
}

impl From<Sum> for Option<Vec<u8>> {
    fn from(sum: Sum) -> Self {
        sum.0.as_ref().map(Numeric::encode)
    }
}

impl Fold for Numerics {
    type State = (i64, Sum);
    type Rows = LargeBinaryArray;

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Rows> {
        Ok(args[0].as_binary().clone())
    }

    fn add(&self, (count, Sum(sum)): &mut Self::State, rows: &Self::Rows, row: usize) {
        *count += 1;
        sum.take_if(|sum| sum.add_encoded(rows.value(row)).is_err());
    }

    fn merge(&self, (count, Sum(sum)): &mut Self::State, (more, Sum(other)): &Self::State) {
        *count += more;
        *sum = sum.as_ref().zip(other.as_ref()).and_then(|(sum, other)| sum.plus(other).ok());
    }

    fn finish(&self, states: &mut [Self::State]) -> Result<ArrayRef> {
        let result = |(count, Sum(sum)): &Self::State| match (count, sum, self.0) {
            (0, ..) => Ok(Value::Null),
            (_, Some(sum), Total::Sum | Total::SumOrInfinity) => Ok(sum.clone().into()),
            (_, Some(sum), Total::Mean) => sum.over(&(*count).into()).map(Value::from),
            (_, None, _) => {
                Err(ErrorKind::NumberOutOfRange.error("value overflows numeric format"))
            }
        };
        let results = states.iter().map(result).collect::<trefoil_model::Result<Vec<_>>>();
        results
            .and_then(|it| trefoil_scalar::to_array(&it, &DataType::LargeBinary))
            .map_err(into_datafusion)
    }
}

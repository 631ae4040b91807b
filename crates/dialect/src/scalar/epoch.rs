//! `trefoil_epoch_bucket(time, n)`, which is `floor(extract(epoch from time) / n) * n` in one step.
//!
//! For a whole number of seconds `n`, integer division gives the very same bits, as long as the
//! time `t` in microseconds is below 2^52 in magnitude (the years 1827 to 2112). The start of a
//! bucket is computed without rounding, and rounding is monotonic, so no time falls into an earlier
//! bucket. A time before the start of a bucket is short of it by at least 1 part in 2^52, while the
//! two divisions err by less than 1 part in 2^53 each, so none falls into a later one. The limit
//! used here is half of that, and other times get the floating-point formula itself.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, AsArray, Float64Array};
use arrow::datatypes::{DataType, TimeUnit, TimestampMicrosecondType};
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::logical_expr::sort_properties::{ExprProperties, SortProperties};
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use trefoil_scalar::time::{in_seconds, is_finite};

use super::bucket::{Span, map_spans};

/// The widest bucket, in seconds: about 34 years.
pub const MAX_SECONDS: i64 = trefoil_sql::blank::MAX_WIDTH;

const MICROS: i64 = 1_000_000;

/// With the widest bucket on either side, times within this are still below 2^52.
pub const EXACT: u64 = 1 << 51;

/// The function that this module describes.
pub static EPOCH_BUCKET: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| {
    Arc::new(EpochBucket { signature: Signature::any(2, Volatility::Immutable) }.into())
});

#[derive(Debug, PartialEq, Eq, Hash)]
struct EpochBucket {
    signature: Signature,
}

impl ScalarUDFImpl for EpochBucket {
    fn name(&self) -> &str {
        "trefoil_epoch_bucket"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        match types {
            [DataType::Timestamp(TimeUnit::Microsecond, _), DataType::Int64] => {
                Ok(DataType::Float64)
            }
            _ => plan_err!("{} takes a time and a whole number of seconds", self.name()),
        }
    }

    fn output_ordering(&self, inputs: &[ExprProperties]) -> Result<SortProperties> {
        Ok(inputs[0].sort_properties)
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let ColumnarValue::Scalar(ScalarValue::Int64(Some(seconds @ 1..=MAX_SECONDS))) =
            args.args[1]
        else {
            return plan_err!("{} takes a constant from 1 to {MAX_SECONDS}", self.name());
        };
        super::map(&args.args[0], |times| {
            let times = times.as_primitive::<TimestampMicrosecondType>();
            let starts = map_spans(times, |time| Ok(span(time, seconds)))?;
            Ok(Arc::new(Float64Array::new(starts.into(), times.nulls().cloned())))
        })
    }
}

fn span(time: i64, seconds: i64) -> Span<f64> {
    if time.unsigned_abs() >= EXACT {
        let epoch = if is_finite(time) { in_seconds(time.into()) } else { time as f64 / 0.0 };
        let seconds = seconds as f64;
        return Span { start: time, length: 1, value: (epoch / seconds).floor() * seconds };
    }
    let length = seconds * MICROS;
    let index = time.div_euclid(length);
    Span { start: index * length, length: length as u64, value: (index * seconds) as f64 }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn buckets_by_integers_have_the_bits_of_the_formula() {
        let mut rng = StdRng::seed_from_u64(0);
        for seconds in [1, 7, 60, 86_400, MAX_SECONDS] {
            for _ in 0..500 {
                let (time, width) =
                    (rng.random::<i64>() >> rng.random_range(1..20), seconds * MICROS);
                let time = time / width * width + rng.random_range(-1..=1);
                let formula = (in_seconds(time.into()) / seconds as f64).floor() * seconds as f64;
                assert_eq!(span(time, seconds).value, formula, "{time} in buckets of {seconds}");
            }
        }
    }
}

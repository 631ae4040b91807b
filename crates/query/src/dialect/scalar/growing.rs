//! Bounds the functions whose result can be vastly larger than their arguments.
//!
//! Scalar functions allocate without asking the memory pool, so `repeat('x', 2000000000)` could take
//! a node down. Each of these first works out what it would make for a whole batch of rows.

use std::sync::Arc;

use arrow::array::{Array, AsArray};
use arrow::compute::cast;
use arrow::compute::kernels::length::length;
use arrow::datatypes::{DataType, FieldRef, Float64Type};
use datafusion::common::{Result, ScalarValue, resources_err};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility,
};

pub(super) const MAX_BATCH_BYTES: f64 = (64 << 20) as f64;
/// A constant may be copied into every row of a batch.
const MAX_CONSTANT_BYTES: f64 = MAX_BATCH_BYTES / 8192.0;

/// Roughly the bytes of one result, from the [`magnitudes`] of the arguments.
type Estimate = fn(&[f64]) -> f64;

pub const GROWING: [(&str, Estimate); 9] = [
    ("repeat", |args| args[0] * args[1]),
    ("lpad", |args| args[1]),
    ("rpad", |args| args[1]),
    ("replace", |args| args[0] / args[1].max(1.0) * args[2]),
    ("regexp_replace", |args| args[0] * args[2].max(1.0) / 8.0),
    ("array_repeat", |args| args[1] * 8.0),
    ("array_resize", |args| args[1] * 8.0),
    ("range", series),
    ("generate_series", series),
];

fn series(args: &[f64]) -> f64 {
    8.0 * match *args {
        [start, stop, step] if step != 0.0 => (stop - start) / step,
        [start, stop] => stop - start,
        [stop] => stop,
        _ => 0.0,
    }
}

/// The function itself, or in a wrapper if it is one of [`GROWING`].
pub fn bounded(function: Arc<ScalarUDF>) -> Arc<ScalarUDF> {
    let Some(place) = GROWING.iter().position(|(name, _)| *name == function.name()) else {
        return function;
    };
    // Otherwise the optimiser would make a constant of the result, unseen and of any size.
    let signature = Signature { volatility: Volatility::Volatile, ..function.signature().clone() };
    Arc::new(Bounded { function, place, signature }.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Bounded {
    function: Arc<ScalarUDF>,
    place: usize,
    signature: Signature,
}

impl Bounded {
    fn bytes(&self, args: &[ColumnarValue], rows: usize) -> Result<f64> {
        let args = args.iter().map(magnitudes).collect::<Result<Vec<_>>>()?;
        let mut row_args = Vec::new();
        let of_row = |row: usize| {
            row_args.clear();
            row_args.extend(args.iter().map(|arg| arg[row.min(arg.len() - 1)]));
            GROWING[self.place].1(&row_args).max(0.0)
        };
        Ok((0..rows).map(of_row).sum())
    }
}

/// For each row, or once for a constant: a text's bytes, a number, or a time in seconds. NaN stands
/// for a null, which makes nothing.
fn magnitudes(arg: &ColumnarValue) -> Result<Vec<f64>> {
    let array = arg.to_array(match arg {
        ColumnarValue::Array(array) => array.len(),
        ColumnarValue::Scalar(_) => 1,
    })?;
    let numbers = match array.data_type() {
        DataType::Interval(_) => {
            let seconds = |row| match ScalarValue::try_from_array(&array, row) {
                Ok(ScalarValue::IntervalMonthDayNano(Some(step))) => {
                    (f64::from(step.months) * 28.0 + f64::from(step.days)) * 86_400.0
                        + step.nanoseconds as f64 / 1e9
                }
                _ => f64::NAN,
            };
            return Ok((0..array.len()).map(seconds).collect());
        }
        DataType::Timestamp(..) | DataType::Date32 => {
            let seconds = DataType::Timestamp(arrow::datatypes::TimeUnit::Second, None);
            cast(&cast(&array, &seconds)?, &DataType::Int64)?
        }
        text if text.is_string() => length(&array)?,
        number if number.is_numeric() => array,
        _ => return Ok(vec![f64::NAN]),
    };
    let numbers = cast(&numbers, &DataType::Float64)?;
    Ok(numbers.as_primitive::<Float64Type>().iter().map(|n| n.unwrap_or(f64::NAN)).collect())
}

impl ScalarUDFImpl for Bounded {
    fn name(&self) -> &str {
        self.function.name()
    }

    fn aliases(&self) -> &[String] {
        self.function.aliases()
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.function.coerce_types(types)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.function.return_type(types)
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        self.function.return_field_from_args(args)
    }

    /// A small constant is left to the function itself, so that it is folded and can prune.
    fn simplify(&self, args: Vec<Expr>, _: &SimplifyContext) -> Result<ExprSimplifyResult> {
        let constants = args.iter().map(|arg| Some(arg.as_literal()?.clone().into()));
        Ok(match constants.collect::<Option<Vec<_>>>() {
            Some(constants) if self.bytes(&constants, 1)? <= MAX_CONSTANT_BYTES => {
                ExprSimplifyResult::Simplified(self.function.call(args))
            }
            _ => ExprSimplifyResult::Original(args),
        })
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        if self.bytes(&args.args, args.number_rows)? > MAX_BATCH_BYTES {
            return resources_err!("{} would make over 64 MiB for one batch of rows", self.name());
        }
        self.function.invoke_with_args(args)
    }
}

//! `to_timestamp`, with PostgreSQL's result: a `timestamptz`, rounded to the microsecond.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Float64Type, TimeUnit, TimestampMicrosecondType};
use datafusion::common::config::ConfigOptions;
use datafusion::common::{Result, exec_datafusion_err, plan_err};
use datafusion::functions::datetime::to_timestamp::ToTimestampMicrosFunc;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

/// Takes seconds since 1970, or text and its formats.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct ToTimestamp {
    /// The connection's.
    zone: Arc<str>,
    signature: Signature,
}

impl ToTimestamp {
    pub fn new(config: &ConfigOptions) -> Self {
        let zone = config.execution.time_zone.as_deref().unwrap_or("+00:00").into();
        Self { zone, signature: Signature::variadic_any(Volatility::Immutable) }
    }
}

impl ScalarUDFImpl for ToTimestamp {
    fn name(&self) -> &str {
        "to_timestamp"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn with_updated_config(&self, config: &ConfigOptions) -> Option<ScalarUDF> {
        Some(Self::new(config).into())
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        match types {
            [number, _, ..] if number.is_numeric() => plan_err!("only text has a format"),
            _ => Ok(DataType::Timestamp(TimeUnit::Microsecond, Some(Arc::clone(&self.zone)))),
        }
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let output = args.return_type().clone();
        if args.args[0].data_type().is_numeric() {
            return super::map(&args.args[0], |seconds| from_seconds(seconds, output));
        }
        // The zone is taken from the plan, since the node that runs it may be set up for another.
        let mut config = ConfigOptions::new();
        if let DataType::Timestamp(_, zone) = &output {
            config.execution.time_zone = zone.as_deref().map(String::from);
        }
        let parser = ToTimestampMicrosFunc::new_with_config(&config);
        let return_field = Arc::new(Field::new(self.name(), parser.return_type(&[])?, true));
        parser.invoke_with_args(ScalarFunctionArgs { return_field, ..args })?.cast_to(&output, None)
    }
}

fn from_seconds(seconds: &ArrayRef, output: DataType) -> Result<ArrayRef> {
    let seconds = cast(seconds, &DataType::Float64)?;
    let time = |seconds| {
        micros_of(seconds).ok_or_else(|| exec_datafusion_err!("timestamp out of range: {seconds}"))
    };
    let times =
        seconds.as_primitive::<Float64Type>().try_unary::<_, TimestampMicrosecondType, _>(time)?;
    Ok(Arc::new(times.with_data_type(output)))
}

/// The nearest whole microseconds, unless they are out of range.
pub fn micros_of(seconds: f64) -> Option<i64> {
    /// About 250,000 years, which a calendar can still show.
    const LIMIT: f64 = 8e12;
    (-LIMIT..LIMIT).contains(&seconds).then(|| {
        // The fraction is scaled alone, since the whole product would be rounded too early.
        let whole = seconds as i64;
        let fraction = (seconds - whole as f64) * 1e6;
        whole * 1_000_000 + (fraction + 0.5f64.copysign(fraction)) as i64
    })
}

//! The functions that the binder builds subqueries, frames, samples and set-returning functions from.

use std::cmp::Ordering;
use std::sync::{Arc, LazyLock};

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Float64Array, Int64Array, LargeBinaryArray, ListArray,
    TimestampMicrosecondArray,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::cast;
use arrow::datatypes::{
    DataType, Field, Float64Type, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType,
    TimestampMicrosecondType,
};
use datafusion::common::{DataFusionError, Result};
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use trefoil_model::ErrorKind;
use trefoil_scalar::{Interval, Numeric, Zone, time};
use trefoil_sql::failure::into_datafusion;

/// The most values that the series for one batch of rows may have.
const MAX_SERIES: usize = 1 << 24;

type Shared = LazyLock<Arc<ScalarUDF>>;

/// `trefoil_single(value, rows)`: the value of a subquery, or an error if that has several rows.
pub static SINGLE: Shared = LazyLock::new(|| function(Kind::Single));
/// `trefoil_raise(null, error)`: stands for a subquery that has failed, and fails if a row needs its value.
pub static RAISE: Shared = LazyLock::new(|| function(Kind::Raise));
/// `trefoil_sample(percent, seed, key...)`: whether the row with a key is in a sample.
pub static SAMPLE: Shared = LazyLock::new(|| function(Kind::Sample));
/// `trefoil_series(start, end, step)`: the values of `generate_series`, as an array.
pub static SERIES: Shared = LazyLock::new(|| function(Kind::Series));
/// `trefoil_positions(array...)`: the numbers from 1 to the length of the longest array.
pub static POSITIONS: Shared = LazyLock::new(|| function(Kind::Positions));
/// `trefoil_finite(time)`: the time, or an error if it is infinite, or nearly so.
pub static FINITE: Shared = LazyLock::new(|| function(Kind::Finite));
/// `trefoil_shiftable(time, interval)`: the time, or an error if adding the interval to it is not certain.
pub static SHIFTABLE: Shared = LazyLock::new(|| function(Kind::Shiftable));

#[derive(Debug, PartialEq, Eq, Hash)]
enum Kind {
    Finite,
    Shiftable,
    Single,
    Raise,
    Sample,
    Series,
    Positions,
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Function(Kind, Signature);

fn function(kind: Kind) -> Arc<ScalarUDF> {
    Arc::new(Function(kind, Signature::variadic_any(Volatility::Immutable)).into())
}

impl ScalarUDFImpl for Function {
    fn name(&self) -> &str {
        match self.0 {
            Kind::Single => "trefoil_single",
            Kind::Finite => "trefoil_finite",
            Kind::Raise => "trefoil_raise",
            Kind::Shiftable => "trefoil_shiftable",
            Kind::Sample => "trefoil_sample",
            Kind::Series => "trefoil_series",
            Kind::Positions => "trefoil_positions",
        }
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(match self.0 {
            Kind::Single | Kind::Finite | Kind::Raise | Kind::Shiftable => types[0].clone(),
            Kind::Sample => DataType::Boolean,
            Kind::Series => DataType::new_list(types[0].clone(), true),
            Kind::Positions => DataType::new_list(DataType::Int64, true),
        })
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let arrays = args.args.iter().map(|argument| argument.to_array(args.number_rows));
        let arrays: Vec<_> = arrays.collect::<Result<_>>()?;
        Ok(ColumnarValue::Array(match self.0 {
            Kind::Single => single(&arrays[0], arrays[1].as_primitive())?,
            Kind::Shiftable => shiftable(&arrays[0], &arrays[1])?,
            Kind::Finite => finite(&arrays[0])?,
            Kind::Raise => raise(&arrays[0], &arrays[1])?,
            Kind::Sample => sample(arrays[0].as_primitive(), &arrays[1..])?,
            Kind::Series => series(&arrays, MAX_SERIES)?,
            Kind::Positions => positions(&arrays)?,
        }))
    }
}

fn fail<T>(kind: ErrorKind, message: &str) -> Result<T> {
    Err(into_datafusion(kind.error(message)))
}

fn single(values: &ArrayRef, rows: &Int64Array) -> Result<ArrayRef> {
    if rows.iter().flatten().any(|rows| rows > 1) {
        let message = "a subquery that is used as a value returned more than one row";
        return fail(ErrorKind::Cardinality, message);
    }
    Ok(Arc::clone(values))
}

fn finite(times: &ArrayRef) -> Result<ArrayRef> {
    /// Some 220,000 years. Arrow's calendar ends at 262,000.
    const MAX_MICROS: u64 = 7_000_000_000_000_000_000;
    let mut micros =
        times.as_primitive_opt::<TimestampMicrosecondType>().into_iter().flatten().flatten();
    if micros.all(|time| time.unsigned_abs() <= MAX_MICROS) {
        return Ok(Arc::clone(times));
    }
    let message = "RANGE with an offset over infinite or very distant times is not supported";
    let hint = "Leave those rows out, as with WHERE isfinite(...).";
    Err(into_datafusion(ErrorKind::Unsupported.error(message).with_hint(hint)))
}

fn raise(nulls: &ArrayRef, errors: &ArrayRef) -> Result<ArrayRef> {
    match errors.as_string_opt::<i32>().and_then(|errors| errors.iter().flatten().next()) {
        Some(error) => Err(DataFusionError::External(error.into())),
        None => Ok(Arc::clone(nulls)),
    }
}

/// A frame's ends are found by Arrow, which has other rules for some zones, and none for an hour that
/// is skipped or repeated.
fn shiftable(times: &ArrayRef, by: &ArrayRef) -> Result<ArrayRef> {
    if let (Ok(ends), DataType::Timestamp(_, Some(zone))) =
        (arrow::compute::kernels::numeric::add(times, by), times.data_type())
    {
        let zone = Zone::of_connection(zone).map_err(into_datafusion)?;
        let [starts, ends] = [times, &ends].map(|it| it.as_primitive::<TimestampMicrosecondType>());
        let steps = by.as_primitive::<IntervalMonthDayNanoType>();
        let agrees = |((start, step), end): ((Option<i64>, Option<IntervalMonthDayNano>), _)| {
            start.zip(step).and_then(|(start, step)| time::shift(start, step.into(), zone).ok())
                == end
        };
        if starts.iter().zip(steps).zip(ends).all(agrees) {
            return Ok(Arc::clone(times));
        }
    }
    let message = "a frame of days or months is not supported at this change of the clocks";
    let hint = "Give its offset in hours, as in interval '24 hours', or SET TimeZone = 'UTC'.";
    Err(into_datafusion(ErrorKind::Unsupported.error(message).with_hint(hint)))
}

/// The hash must be the same on every node and in every version, so it is spelled out here.
fn sample(percent: &Float64Array, keys: &[ArrayRef]) -> Result<ArrayRef> {
    if !percent.iter().all(|percent| matches!(percent, Some(0.0..=100.0))) {
        return fail(
            ErrorKind::InvalidParameter,
            "a sample's percentage must be between 0 and 100",
        );
    }
    // One round of SplitMix64.
    let mix = |hash: u64, word: u64| {
        let x = (hash ^ word).wrapping_add(0x9e37_79b9_7f4a_7c15);
        let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        x ^ x >> 31
    };
    let mut hashes = vec![0; percent.len()];
    for key in keys {
        let ty = key.data_type();
        if let Some(seeds) = key.as_primitive_opt::<Float64Type>() {
            hashes
                .iter_mut()
                .zip(seeds.values())
                .for_each(|(hash, seed)| *hash = mix(*hash, seed.to_bits()));
        } else if ty.is_integer() || ty.is_temporal() {
            let numbers = cast(key, &DataType::Int64)?;
            let numbers = numbers.as_primitive::<Int64Type>().values();
            hashes
                .iter_mut()
                .zip(numbers)
                .for_each(|(hash, &number)| *hash = mix(*hash, number as u64));
        } else {
            for (hash, text) in
                hashes.iter_mut().zip(cast(key, &DataType::Utf8View)?.as_string_view())
            {
                *hash =
                    text.unwrap_or_default().bytes().map(u64::from).chain([256]).fold(*hash, mix);
            }
        }
    }
    let is_chosen = |(hash, percent): (&u64, &f64)| {
        ((hash >> 11) as f64) < percent / 100.0 * (1u64 << 53) as f64
    };
    Ok(Arc::new(BooleanArray::from(Vec::from_iter(
        hashes.iter().zip(percent.values()).map(is_chosen),
    ))))
}

/// What [`SERIES`] gives. It fails if that is over `most` values in all.
pub fn series(arguments: &[ArrayRef], most: usize) -> Result<ArrayRef> {
    let [starts, ends, steps] = [0, 1, 2].map(|at| &arguments[at]);
    let ty = starts.data_type();
    let (lengths, values): (_, ArrayRef) = match ty {
        DataType::Timestamp(_, zone) => {
            let zone = zone.as_deref().map_or(Ok(Zone::UTC), Zone::of_connection);
            let zone = zone.map_err(into_datafusion)?;
            let [starts, ends] =
                [starts, ends].map(|it| it.as_primitive::<TimestampMicrosecondType>());
            let steps = steps.as_primitive::<IntervalMonthDayNanoType>();
            let sign = |&step: &IntervalMonthDayNano| Interval::from(step).length().signum() as f64;
            let add = |&time: &i64, &step: &IntervalMonthDayNano| {
                time::shift(time, step.into(), zone).ok()
            };
            let (lengths, values) =
                walk(starts.iter().zip(ends).zip(steps), sign, add, i64::partial_cmp, most)?;
            (lengths, Arc::new(TimestampMicrosecondArray::from(values).with_data_type(ty.clone())))
        }
        DataType::LargeBinary => {
            let [starts, ends, steps] = [starts, ends, steps]
                .map(|it| it.as_binary::<i64>().iter().map(|it| it.map(Numeric::decode)));
            if starts
                .clone()
                .chain(ends.clone())
                .chain(steps.clone())
                .flatten()
                .any(|it| it.scale().is_none())
            {
                return fail(
                    ErrorKind::InvalidParameter,
                    "a series cannot have NaN or an infinity",
                );
            }
            let add = |value: &Numeric, step: &Numeric| value.plus(step).ok();
            let compare = |one: &Numeric, other: &Numeric| Some(one.compare(other));
            let (lengths, values) =
                walk(starts.zip(ends).zip(steps), |it| it.sign().to_float(), add, compare, most)?;
            (
                lengths,
                Arc::new(LargeBinaryArray::from_iter_values(values.iter().map(Numeric::encode))),
            )
        }
        // These stand for decimals, in which 0.1 is exact. So each sum is rounded to 15 digits.
        DataType::Float64 => {
            let [starts, ends, steps] =
                [starts, ends, steps].map(|it| it.as_primitive::<Float64Type>());
            let add = |&value: &f64, &step: &f64| {
                let places = 14 - value.abs().max(step.abs()).log10().floor() as i32;
                format!("{:.*}", places.clamp(0, 300) as usize, value + step)
                    .parse()
                    .ok()
                    .map(|sum: f64| sum + 0.0)
            };
            let (lengths, values) = walk(
                starts.iter().zip(ends).zip(steps),
                |&step| step,
                add,
                f64::partial_cmp,
                most,
            )?;
            (lengths, Arc::new(Float64Array::from(values)))
        }
        _ => {
            let [starts, ends, steps] = [starts, ends, steps].map(|it| cast(it, &DataType::Int64));
            let (starts, ends, steps) = (starts?, ends?, steps?);
            let [starts, ends, steps] =
                [&starts, &ends, &steps].map(|it| it.as_primitive::<Int64Type>());
            let (lengths, values) = walk(
                starts.iter().zip(ends).zip(steps),
                |&step| step as f64,
                |value, &step| value.checked_add(step),
                i64::partial_cmp,
                most,
            )?;
            (lengths, cast(&Int64Array::from(values), ty)?)
        }
    };
    list(lengths, values)
}

/// The length of each row's series, and all their values. A null gives an empty series.
fn walk<T, Step>(
    rows: impl Iterator<Item = ((Option<T>, Option<T>), Option<Step>)>,
    sign: impl Fn(&Step) -> f64,
    add: impl Fn(&T, &Step) -> Option<T>,
    compare: impl Fn(&T, &T) -> Option<Ordering>,
    most: usize,
) -> Result<(Vec<usize>, Vec<T>)> {
    let (mut lengths, mut values) = (Vec::new(), Vec::new());
    for row in rows {
        let before = values.len();
        if let ((Some(start), Some(end)), Some(step)) = row {
            let direction = sign(&step);
            if direction == 0.0 {
                return fail(ErrorKind::InvalidParameter, "step size cannot equal zero");
            }
            let all = std::iter::successors(Some(start), |value| add(value, &step));
            let is_within = if direction > 0.0 { Ordering::is_le } else { Ordering::is_ge };
            let within = all.take_while(|value| compare(value, &end).is_some_and(is_within));
            values.extend(within.take(most + 1 - before));
            if values.len() > most {
                let message =
                    format!("a series of over {most} values must be of constant integers");
                let hint = "Count with generate_series(0, n), and work out each value from that.";
                return Err(into_datafusion(ErrorKind::OutOfMemory.error(message).with_hint(hint)));
            }
        }
        lengths.push(values.len() - before);
    }
    Ok((lengths, values))
}

fn positions(arrays: &[ArrayRef]) -> Result<ArrayRef> {
    let length = |array: &ArrayRef, row| {
        let list = array.as_list_opt::<i32>().filter(|list| list.is_valid(row));
        list.map_or(0, |list| list.value_length(row) as usize)
    };
    let longest = |row| arrays.iter().map(|array| length(array, row)).max().unwrap_or(0);
    let lengths: Vec<_> = (0..arrays[0].len()).map(longest).collect();
    let values = Int64Array::from_iter_values(Vec::from_iter(
        lengths.iter().flat_map(|&length| 1..=length as i64),
    ));
    list(lengths, Arc::new(values))
}

fn list(lengths: Vec<usize>, values: ArrayRef) -> Result<ArrayRef> {
    let field = Arc::new(Field::new_list_field(values.data_type().clone(), true));
    Ok(Arc::new(ListArray::try_new(field, OffsetBuffer::from_lengths(lengths), values, None)?))
}

//! Reads values out of Arrow arrays, and builds arrays from values.

use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::*;
use arrow::error::ArrowError;
use trefoil_model::{Error, ErrorKind, Result};

use crate::time::{DAY, DateOrder, EARLIEST, LATEST, micros_of_nanos};
use crate::{Interval, Numeric, Type, Value};

/// An argument of a function, for a batch of rows.
#[derive(Clone, Debug)]
pub struct Argument {
    /// A value for each row, or just one if it is constant.
    pub values: ArrayRef,
    /// Whether one value stands for all rows.
    pub is_constant: bool,
}

impl Datum for Argument {
    fn get(&self) -> (&dyn Array, bool) {
        (&self.values, self.is_constant)
    }
}

pub(crate) fn internal(error: ArrowError) -> Error {
    ErrorKind::Internal.error(error.to_string())
}

/// The same values as the Arrow type `to`, which stands for the same SQL type.
pub(crate) fn conform(array: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let options = CastOptions { safe: false, ..Default::default() };
    let cast = |array: &ArrayRef, to: &DataType| {
        let out_of_range = |_| ErrorKind::NumberOutOfRange.error("a value is out of range");
        cast_with_options(array, to, &options).map_err(out_of_range)
    };
    let rounded = |nanos: &ArrayRef| {
        let nanos = cast(nanos, &DataType::Int64)?;
        let micros: Int64Array = nanos.as_primitive::<Int64Type>().unary(micros_of_nanos);
        Result::<ArrayRef>::Ok(Arc::new(micros))
    };
    match (array.data_type(), to) {
        (from, to) if from == to => Ok(array.clone()),
        (DataType::Null, _) => Ok(new_null_array(to, array.len())),
        // Arrow's cast to views would make empty texts of the nulls among a dictionary's values.
        (DataType::Dictionary(_, values), _)
            if !values.is_string() || array.as_any_dictionary().values().null_count() > 0 =>
        {
            conform(&cast(array, values)?, to)
        }
        (DataType::LargeList(item) | DataType::FixedSizeList(item, _), _) => {
            conform(&cast(array, &DataType::List(item.clone()))?, to)
        }
        // Arrow would cut the nanoseconds off, and a write rounds them.
        (
            DataType::Timestamp(TimeUnit::Nanosecond, _) | DataType::Time64(TimeUnit::Nanosecond),
            _,
        ) => cast(&rounded(array)?, to),
        (DataType::Duration(TimeUnit::Nanosecond), _) => {
            conform(&cast(&rounded(array)?, &DurationMicrosecondType::DATA_TYPE)?, to)
        }
        (from, DataType::LargeBinary) if from.is_decimal() => {
            let texts = cast(array, &DataType::Utf8)?;
            let read = |text: Option<&str>| text.map(Numeric::parse).transpose().map(Value::from);
            let values = texts.as_string::<i32>().iter().map(read).collect::<Result<Vec<_>>>()?;
            to_array(&values, to)
        }
        (DataType::Duration(_), _) => {
            let micros = cast(array, &DurationMicrosecondType::DATA_TYPE)?;
            let micros = micros.as_primitive::<DurationMicrosecondType>().iter();
            let span = |micros: i64| Interval::of_length(micros.into());
            let values = micros.map(|it| it.map(span).transpose().map(Value::from));
            to_array(&values.collect::<Result<Vec<_>>>()?, to)
        }
        (DataType::List(_), DataType::List(item)) => {
            let (_, offsets, items, nulls) = array.as_list::<i32>().clone().into_parts();
            let items = conform(&items, item.data_type())?;
            Ok(Arc::new(ListArray::try_new(item.clone(), offsets, items, nulls).map_err(internal)?))
        }
        _ => cast(array, to),
    }
}

/// Values of any Arrow type as the Arrow type `to`, by PostgreSQL's casts for a connection in `zone`.
pub fn convert(
    array: &ArrayRef,
    to: &DataType,
    zone: &Arc<str>,
    order: DateOrder,
) -> Result<ArrayRef> {
    let type_of = |arrow| {
        let unsupported =
            || ErrorKind::Unsupported.error(format!("SQL lacks Arrow's type {arrow}"));
        Type::of(arrow).ok_or_else(unsupported)
    };
    let (from, ty) = (type_of(array.data_type())?, type_of(to)?);
    if from.coercion(ty).is_none() {
        return Err(ErrorKind::CannotCoerce.error(format!("cannot cast type {from} to {ty}")));
    }
    if from == ty || from.element().unwrap_or(from) == Type::Unknown {
        return conform(array, to);
    }
    let argument = Argument { values: array.clone(), is_constant: false };
    conform(&crate::cast(from, ty, order).call(vec![argument], vec![from], array.len(), zone)?, to)
}

/// Gives the value in a row of one array.
pub(crate) type Reader<'a> = Box<dyn Fn(usize) -> Value<'a> + 'a>;

/// The reader of an array, which must have one of the types that [`Type::arrow`] gives.
pub(crate) fn reader(array: &dyn Array) -> Reader<'_> {
    fn each<'a, A: ArrayAccessor + 'a>(array: A, read: fn(A::Item) -> Value<'a>) -> Reader<'a> {
        Box::new(move |row| if array.is_null(row) { Value::Null } else { read(array.value(row)) })
    }
    macro_rules! primitive {
        ($ty:ty, $read:expr) => {
            each(array.as_primitive::<$ty>(), $read)
        };
    }
    match array.data_type() {
        DataType::Boolean => each(array.as_boolean(), Value::Bool),
        DataType::Int16 => primitive!(Int16Type, |it| Value::Int(it.into())),
        DataType::Int32 => primitive!(Int32Type, |it| Value::Int(it.into())),
        DataType::Int64 => primitive!(Int64Type, Value::Int),
        DataType::UInt32 => primitive!(UInt32Type, |it| Value::Int(it.into())),
        DataType::Float32 => primitive!(Float32Type, |it| Value::Float(it.into())),
        DataType::Float64 => primitive!(Float64Type, Value::Float),
        DataType::Date32 => primitive!(Date32Type, |days| Value::Int(match days {
            i32::MIN => EARLIEST,
            i32::MAX => LATEST,
            _ => days.into(),
        })),
        DataType::Time64(_) => primitive!(Time64MicrosecondType, Value::Int),
        DataType::Timestamp(..) => primitive!(TimestampMicrosecondType, Value::Int),
        DataType::Interval(_) => {
            primitive!(IntervalMonthDayNanoType, |it| Value::Interval(it.into()))
        }
        DataType::Utf8View => each(array.as_string_view(), |it| Value::Text(it.into())),
        DataType::LargeUtf8 => each(array.as_string::<i64>(), |it| Value::Text(it.into())),
        DataType::Binary => each(array.as_binary::<i32>(), |it| Value::Bytes(it.into())),
        DataType::LargeBinary => {
            each(array.as_binary::<i64>(), |it| Value::Numeric(Numeric::decode(it)))
        }
        DataType::List(_) => each(array.as_list::<i32>(), |items| {
            let read = reader(&items);
            Value::Array((0..items.len()).map(|item| read(item).owned()).collect())
        }),
        _ => Box::new(|_| Value::Null),
    }
}

impl Value<'static> {
    /// The values in an array of any Arrow type that stands for one of PostgreSQL's.
    pub fn all_of(array: &ArrayRef) -> Result<Vec<Self>> {
        let unsupported = || ErrorKind::Unsupported.error("a value has no type in PostgreSQL");
        let ty = Type::of(array.data_type()).ok_or_else(unsupported)?;
        let array = conform(array, &ty.arrow(&"+00:00".into()))?;
        let read = reader(&array);
        Ok((0..array.len()).map(|row| read(row).owned()).collect())
    }
}

/// An array of these values. It fails if a number does not fit the type.
pub fn to_array(values: &[Value], ty: &DataType) -> Result<ArrayRef> {
    fn integers<T: ArrowPrimitiveType<Native: TryFrom<i64>>>(
        values: &[Value],
        name: &str,
    ) -> Result<PrimitiveArray<T>> {
        let out_of_range = |_| ErrorKind::NumberOutOfRange.error(format!("{name} out of range"));
        let narrow = |value: &Value| value.int().try_into().map_err(out_of_range);
        values.iter().map(|value| value.non_null().map(narrow).transpose()).collect()
    }
    macro_rules! collect {
        ($array:ty, $get:expr) => {
            Arc::new(values.iter().map(|value| value.non_null().map($get)).collect::<$array>())
        };
    }
    Ok(match ty {
        DataType::Boolean => collect!(BooleanArray, Value::bool),
        DataType::Int16 => Arc::new(integers::<Int16Type>(values, "smallint")?),
        DataType::Int32 => Arc::new(integers::<Int32Type>(values, "integer")?),
        DataType::Int64 => collect!(Int64Array, Value::int),
        DataType::UInt32 => Arc::new(integers::<UInt32Type>(values, "OID")?),
        DataType::Float32 => collect!(Float32Array, |it| it.float() as f32),
        DataType::Float64 => collect!(Float64Array, Value::float),
        DataType::Date32 => {
            collect!(Date32Array, |it| it.int().clamp(i32::MIN.into(), i32::MAX.into()) as i32)
        }
        DataType::Time64(_) => collect!(Time64MicrosecondArray, Value::int),
        DataType::Timestamp(..) => Arc::new(
            integers::<TimestampMicrosecondType>(values, "timestamp")?.with_data_type(ty.clone()),
        ),
        DataType::Interval(_) => {
            let convert = |value: &Value| value.non_null().map(|it| it.interval().try_into());
            let spans = values.iter().map(|value| convert(value).transpose());
            let spans = spans.collect::<Result<Vec<Option<IntervalMonthDayNano>>>>()?;
            Arc::new(IntervalMonthDayNanoArray::from(spans))
        }
        DataType::Utf8View => collect!(StringViewArray, Value::text),
        DataType::Utf8 => collect!(StringArray, Value::text),
        DataType::LargeUtf8 => collect!(LargeStringArray, Value::text),
        DataType::Binary => collect!(BinaryArray, Value::bytes),
        DataType::LargeBinary => collect!(LargeBinaryArray, |it| it.numeric().encode()),
        DataType::List(item) => {
            let lists = || values.iter().map(|it| it.non_null().map_or(&[][..], Value::items));
            let items = to_array(&lists().flatten().cloned().collect::<Vec<_>>(), item.data_type());
            let offsets = OffsetBuffer::from_lengths(lists().map(<[_]>::len));
            let nulls: NullBuffer = values.iter().map(|value| !value.is_null()).collect();
            let nulls = (nulls.null_count() > 0).then_some(nulls);
            Arc::new(ListArray::try_new(item.clone(), offsets, items?, nulls).map_err(internal)?)
        }
        _ => new_null_array(ty, values.len()),
    })
}

/// Values that have the same bits, and sort by their bits, wherever SQL calls these equal.
///
/// It is for intervals, numerics and arrays: `'24 hours'` equals `'1 day'`, and `1.0` equals `1.00`.
pub fn key(array: &ArrayRef) -> Result<ArrayRef> {
    fn of(value: Value) -> Result<Value> {
        Ok(match value {
            Value::Interval(span) => {
                // Only what would not fit the days goes into the months.
                let (days, micros) =
                    (span.length() / i128::from(DAY), span.length() % i128::from(DAY));
                Interval::new(days / (1 << 30), days % (1 << 30), micros)?.into()
            }
            Value::Float(float) => if float.is_nan() { f64::NAN } else { float + 0.0 }.into(),
            Value::Numeric(number) => number.trimmed().into(),
            Value::Array(items) => {
                Value::Array(items.iter().cloned().map(of).collect::<Result<_>>()?)
            }
            other => other,
        })
    }
    if let Some(keys) = crate::number::short::trimmed(array) {
        return Ok(keys);
    }
    let read = reader(array);
    let keys = (0..array.len()).map(|row| of(read(row))).collect::<Result<Vec<_>>>()?;
    to_array(&keys, array.data_type())
}

/// The same array with doubles in place of any numerics, for clients that know only Arrow's types.
pub fn numerics_as_doubles(array: &ArrayRef) -> Result<ArrayRef> {
    let zone = "+00:00".into();
    let (from, to) = match array.data_type() {
        DataType::LargeBinary => (Type::Numeric, Type::Float8),
        DataType::List(item) if *item.data_type() == DataType::LargeBinary => {
            (Type::Numeric.array(), Type::Float8.array())
        }
        _ => return Ok(array.clone()),
    };
    let argument = Argument { values: array.clone(), is_constant: false };
    crate::cast(from, to, DateOrder::default()).call(vec![argument], vec![from], array.len(), &zone)
}

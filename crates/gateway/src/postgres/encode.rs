//! Writes Arrow values in PostgreSQL's text and binary formats.
//!
//! All that can fail is done once for a whole array, by casting it to the one Arrow type that
//! matches its PostgreSQL type. Writing a value then cannot fail, so a row is never left half sent.

use std::fmt::Write;

use arrow::array::timezone::Tz;
use arrow::array::{
    Array, ArrayRef, AsArray, MAX_INLINE_VIEW_LEN, PrimitiveArray, StringArray,
    TimestampMicrosecondArray,
};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::*;
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use bytes::{BufMut, BytesMut};
use pgwire::api::Type;
use trefoil_model::{ErrorKind, Result};
use trefoil_scalar::number::write_float;
use trefoil_scalar::{Interval, Numeric, Zone, time};
use trefoil_sql::literal::POSTGRES_EPOCH;

use super::outbox::with_length;
use super::types;

const SECOND: i64 = 1_000_000;
pub(super) const DAY: i64 = 86_400 * SECOND;

type Writer = Box<dyn Fn(usize, &mut BytesMut) + Send + Sync>;

macro_rules! put {
    ($out:expr, $($format:tt)*) => {
        write!($out, $($format)*).expect("a buffer takes any text")
    };
}

/// One column of a batch, ready to be written in one format.
pub(super) struct Column {
    nulls: Option<NullBuffer>,
    write: Writer,
}

impl Column {
    /// `ty` is [`types::postgres`] of the array's type.
    pub fn new(array: &ArrayRef, ty: &Type, binary: bool, zone: Tz) -> Result<Self> {
        Self::try_new(array, ty, binary, zone).map_err(|error| {
            ErrorKind::NumberOutOfRange
                .error(format!("a value cannot be sent as {ty}: {error}"))
                .with_hint("Cast it to text.")
        })
    }

    fn try_new(array: &ArrayRef, ty: &Type, binary: bool, zone: Tz) -> Result<Self, ArrowError> {
        let array = match array.data_type() {
            DataType::Dictionary(_, values) => cast(array, values)?,
            _ => array.clone(),
        };
        let write = match types::element(ty) {
            Some(element) => list_writer(&array, element, binary, zone)?,
            None if binary => binary_writer(&array, ty)?,
            None => text_writer(&array, ty, zone)?,
        };
        Ok(Self { nulls: array.logical_nulls(), write })
    }

    /// Writes a value that is not null.
    #[inline(always)]
    pub fn write(&self, row: usize, out: &mut BytesMut) {
        (self.write)(row, out)
    }

    /// Writes a value after its length, or -1 for null.
    pub fn write_with_length(&self, row: usize, out: &mut BytesMut) {
        if self.is_null(row) {
            out.put_i32(-1)
        } else {
            with_length(out, 0, |out| (self.write)(row, out))
        }
    }

    /// A value by itself, written into `scratch`.
    pub fn text<'a>(&self, row: usize, scratch: &'a mut BytesMut) -> Option<&'a [u8]> {
        if self.is_null(row) {
            return None;
        }
        scratch.clear();
        (self.write)(row, scratch);
        Some(scratch)
    }

    fn is_null(&self, row: usize) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))
    }
}

#[inline(always)]
fn put_start<const N: usize>(padded: &[u8; N], length: usize, out: &mut BytesMut) {
    let end = out.len() + length;
    out.extend_from_slice(padded);
    out.truncate(end);
}

fn text_writer(array: &ArrayRef, ty: &Type, zone: Tz) -> Result<Writer, ArrowError> {
    match *ty {
        Type::BOOL => Ok(booleans(array, *b"ft")),
        Type::INT2 | Type::INT4 | Type::INT8 | Type::OID => each::<Int64Type>(array, |it, out| {
            out.put_slice(itoa::Buffer::new().format(it).as_bytes())
        }),
        Type::FLOAT4 => each::<Float32Type>(array, |it, out| written(write_float(it, out))),
        Type::FLOAT8 => each::<Float64Type>(array, |it, out| written(write_float(it, out))),
        Type::DATE => each::<Date32Type>(array, |it, out| written(time::write_date(date(it), out))),
        Type::TIME => each::<Time64MicrosecondType>(array, |it, out| {
            written(time::write_clock(it.unsigned_abs(), out))
        }),
        Type::TIMESTAMP => timestamps(array, None),
        Type::TIMESTAMPTZ => timestamps(array, Some(Zone::of_arrow(zone))),
        Type::INTERVAL => intervals(array, |it, out| written(time::write_interval(it, out))),
        Type::BYTEA => bytes(array, |bytes, out| {
            out.put_slice(b"\\x");
            bytes.iter().for_each(|byte| put!(out, "{byte:02x}"));
        }),
        _ => texts(array),
    }
}

/// The values of an array whose binary form is a word of eight bytes.
pub(super) fn words(array: &ArrayRef) -> Option<ScalarBuffer<i64>> {
    Some(match array.data_type() {
        DataType::Int64 => array.as_primitive::<Int64Type>().values().clone(),
        DataType::Float64 => array.as_primitive::<Float64Type>().values().inner().clone().into(),
        _ => since_postgres_epoch(array.as_primitive_opt()?),
    })
}

fn since_postgres_epoch(times: &TimestampMicrosecondArray) -> ScalarBuffer<i64> {
    let from =
        |time| if matches!(time, time::EARLIEST | time::LATEST) { 0 } else { POSTGRES_EPOCH };
    times.values().iter().map(|&time| time.saturating_sub(from(time))).collect()
}

fn binary_writer(array: &ArrayRef, ty: &Type) -> Result<Writer, ArrowError> {
    match *ty {
        Type::BOOL => Ok(booleans(array, [0, 1])),
        Type::INT2 => each::<Int16Type>(array, |it, out| out.extend_from_slice(&it.to_be_bytes())),
        Type::INT4 => each::<Int32Type>(array, |it, out| out.extend_from_slice(&it.to_be_bytes())),
        Type::INT8 => each::<Int64Type>(array, |it, out| out.extend_from_slice(&it.to_be_bytes())),
        Type::OID => each::<UInt32Type>(array, |value, out| out.put_u32(value)),
        Type::INT2_VECTOR => strings(array, |text, out| vector(text, &Type::INT2, out)),
        Type::OID_VECTOR => strings(array, |text, out| vector(text, &Type::OID, out)),
        Type::REGTYPE => strings(array, |name, out| out.put_u32(types::named(name).oid())),
        Type::CHAR => strings(array, |text, out| out.put_u8(text.bytes().next().unwrap_or(0))),
        Type::FLOAT4 => {
            each::<Float32Type>(array, |it, out| out.extend_from_slice(&it.to_be_bytes()))
        }
        Type::FLOAT8 => {
            each::<Float64Type>(array, |it, out| out.extend_from_slice(&it.to_be_bytes()))
        }
        Type::DATE => each::<Date32Type>(array, |days, out| {
            let from = if time::is_finite(date(days)) { (POSTGRES_EPOCH / DAY) as i32 } else { 0 };
            out.put_i32(days.saturating_sub(from));
        }),
        Type::TIME => each::<Time64MicrosecondType>(array, |time, out| out.put_i64(time)),
        Type::TIMESTAMP | Type::TIMESTAMPTZ => {
            let times = since_postgres_epoch(&micros(array)?);
            Ok(Box::new(move |row, out| out.extend_from_slice(&times[row].to_be_bytes())))
        }
        Type::INTERVAL => intervals(array, |Interval { months, days, micros }, out| {
            out.put_i64(micros);
            out.put_i32(days);
            out.put_i32(months);
        }),
        Type::BYTEA => bytes(array, |bytes, out| out.put_slice(bytes)),
        Type::NUMERIC => strings(array, trefoil_sql::literal::write_numeric),
        _ => texts(array),
    }
}

/// The binary form of `1 2 3`, a vector of `pg_catalog`: an array whose subscripts start at 0.
fn vector(text: &str, element: &Type, out: &mut BytesMut) {
    let numbers: Vec<u64> = text.split(' ').filter_map(|number| number.parse().ok()).collect();
    [1, 0, element.oid(), numbers.len() as u32, 0].into_iter().for_each(|word| out.put_u32(word));
    for number in numbers {
        with_length(out, 0, |out| out.put_uint(number, types::size(element) as usize));
    }
}

/// Arrays have one dimension. A list of lists has the type text.
fn list_writer(
    array: &ArrayRef,
    element: &Type,
    binary: bool,
    zone: Tz,
) -> Result<Writer, ArrowError> {
    let lists = match array.data_type() {
        DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
            cast(array, &DataType::List(item.clone()))?
        }
        _ => array.clone(),
    };
    let lists = lists.as_list::<i32>();
    let (items, offsets) =
        (Column::try_new(lists.values(), element, binary, zone)?, lists.offsets().clone());
    let oid = element.oid();
    Ok(Box::new(move |row, out| {
        let range = offsets[row] as usize..offsets[row + 1] as usize;
        if !binary {
            return list_text(&items, range, out);
        }
        out.put_i32((!range.is_empty()).into());
        out.put_i32(range.clone().any(|item| items.is_null(item)).into());
        out.put_u32(oid);
        if !range.is_empty() {
            out.put_i32(range.len() as i32);
            out.put_i32(1);
        }
        range.for_each(|item| items.write_with_length(item, out));
    }))
}

fn list_text(items: &Column, range: std::ops::Range<usize>, out: &mut BytesMut) {
    let special = |byte: &u8| byte.is_ascii_whitespace() || b"{},\"\\".contains(byte);
    let mut scratch = BytesMut::new();
    out.put_u8(b'{');
    for item in range.clone() {
        if item > range.start {
            out.put_u8(b',');
        }
        match items.text(item, &mut scratch) {
            None => out.put_slice(b"NULL"),
            Some(text)
                if text.is_empty()
                    || text.eq_ignore_ascii_case(b"null")
                    || text.iter().any(special) =>
            {
                out.put_u8(b'"');
                for &byte in text {
                    out.put_slice(&[b'\\', byte][usize::from(!matches!(byte, b'"' | b'\\'))..]);
                }
                out.put_u8(b'"');
            }
            Some(text) => out.put_slice(text),
        }
    }
    out.put_u8(b'}');
}

/// A cast that fails, instead of giving null, for a value that does not fit.
fn cast(array: &ArrayRef, to: &DataType) -> Result<ArrayRef, ArrowError> {
    if array.data_type() == to {
        return Ok(array.clone());
    }
    cast_with_options(array, to, &CastOptions { safe: false, ..Default::default() })
}

fn each<T: ArrowPrimitiveType>(
    array: &ArrayRef,
    write: impl Fn(T::Native, &mut BytesMut) + Send + Sync + 'static,
) -> Result<Writer, ArrowError> {
    let array: PrimitiveArray<T> = cast(array, &T::DATA_TYPE)?.as_primitive().clone();
    Ok(Box::new(move |row, out| write(array.value(row), out)))
}

fn booleans(array: &ArrayRef, spelling: [u8; 2]) -> Writer {
    let array = array.as_boolean().clone();
    Box::new(move |row, out| out.put_u8(spelling[usize::from(array.value(row))]))
}

fn micros(array: &ArrayRef) -> Result<TimestampMicrosecondArray, ArrowError> {
    Ok(match array.as_primitive_opt::<TimestampNanosecondType>() {
        Some(nanos) => nanos.unary(|nanos| nanos.div_euclid(1000)),
        None => cast(array, &TimestampMicrosecondType::DATA_TYPE)?.as_primitive().clone(),
    })
}

/// They are spelt in their order, since each keeps the date of the one before.
fn timestamps(array: &ArrayRef, zone: Option<Zone>) -> Result<Writer, ArrowError> {
    let mut speller = time::TimestampWriter::new(zone);
    let (mut text, mut starts) = (BytesMut::with_capacity(32 * (array.len() + 1)), vec![0]);
    starts.extend(micros(array)?.values().iter().map(|&time| {
        speller.write(time, |padded, length| put_start(padded, length, &mut text));
        text.len()
    }));
    Ok(Box::new(move |row, out| out.extend_from_slice(&text[starts[row]..starts[row + 1]])))
}

fn intervals(array: &ArrayRef, write: fn(Interval, &mut BytesMut)) -> Result<Writer, ArrowError> {
    match array.data_type() {
        // The difference of two times, which PostgreSQL gives in days and the rest.
        DataType::Duration(_) => each::<DurationMicrosecondType>(array, move |micros, out| {
            write(Interval { months: 0, days: (micros / DAY) as i32, micros: micros % DAY }, out);
        }),
        _ => each::<IntervalMonthDayNanoType>(array, move |it, out| {
            write(
                Interval { months: it.months, days: it.days, micros: it.nanoseconds / 1000 },
                out,
            );
        }),
    }
}

fn bytes(array: &ArrayRef, write: fn(&[u8], &mut BytesMut)) -> Result<Writer, ArrowError> {
    let array = cast(array, &DataType::LargeBinary)?.as_binary::<i64>().clone();
    Ok(Box::new(move |row, out| write(array.value(row), out)))
}

/// The same as [`strings`] that are left as they are.
fn texts(array: &ArrayRef) -> Result<Writer, ArrowError> {
    let Some(array) = array.as_string_view_opt().cloned() else {
        return strings(array, |text, out| out.put_slice(text.as_bytes()));
    };
    Ok(Box::new(move |row, out| match array.views()[row] {
        view if view as u32 <= MAX_INLINE_VIEW_LEN => {
            put_start(&(view >> u32::BITS).to_le_bytes(), view as u32 as usize, out);
        }
        _ => out.extend_from_slice(array.value(row).as_bytes()),
    }))
}

/// Text as it is, and anything else as Arrow displays it.
fn strings(array: &ArrayRef, write: fn(&str, &mut BytesMut)) -> Result<Writer, ArrowError> {
    if let Some(array) = array.as_string_view_opt().cloned() {
        return Ok(Box::new(move |row, out| write(array.value(row), out)));
    }
    if let Some(array) = array.as_binary_opt::<i64>().cloned() {
        return Ok(Box::new(move |row, out| {
            write(&Numeric::decode(array.value(row)).to_string(), out)
        }));
    }
    let array = match array.as_string_opt::<i32>() {
        Some(array) => array.clone(),
        None => {
            let formatter = ArrayFormatter::try_new(array, &FormatOptions::new())?;
            let text = |row| formatter.value(row).try_to_string().map(Some);
            (0..array.len()).map(text).collect::<Result<StringArray, _>>()?
        }
    };
    Ok(Box::new(move |row, out| write(array.value(row), out)))
}

fn written(outcome: std::fmt::Result) {
    outcome.expect("a buffer takes any text");
}

/// A date as [`trefoil_scalar`] has it, with the same infinities as a timestamp.
fn date(days: i32) -> i64 {
    match days {
        i32::MIN => time::EARLIEST,
        i32::MAX => time::LATEST,
        _ => days.into(),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::*;

    use super::{types, *};

    fn shown(array: impl Array + 'static) -> Result<Vec<String>> {
        let array: ArrayRef = Arc::new(array);
        let ty = types::postgres(array.data_type());
        let column = Column::new(&array, &ty, false, "Asia/Kolkata".parse().unwrap())?;
        let text = |row| match column.text(row, &mut BytesMut::new()) {
            Some(text) => String::from_utf8(text.into()).unwrap(),
            None => "null".into(),
        };
        Ok((0..array.len()).map(text).collect())
    }

    #[test]
    fn floats_are_spelt_as_postgres_spells_them() {
        let doubles =
            vec![-0.0, 0.1 + 0.2, 1e14, 1e15, 1.5e-7, 5e-324, f64::NAN, f64::NEG_INFINITY];
        let expected = [
            "-0",
            "0.30000000000000004",
            "100000000000000",
            "1e+15",
            "1.5e-07",
            "5e-324",
            "NaN",
            "-Infinity",
        ];
        assert_eq!(shown(Float64Array::from(doubles)).unwrap(), expected);
        assert_eq!(shown(Float32Array::from(vec![161.2, 1e6])).unwrap(), ["161.2", "1e+06"]);
        let edges = shown(Float64Array::from(vec![1e-4, -999_999_999_999_999.9, 20.0])).unwrap();
        assert_eq!(edges, ["0.0001", "-999999999999999.9", "20"]);
        assert_eq!(shown(Float32Array::from(vec![2e-4, 999_999.0])).unwrap(), ["0.0002", "999999"]);
    }

    #[test]
    fn times_are_shown_in_the_connections_zone() {
        let times = TimestampNanosecondArray::from(vec![500_000_000, -1]);
        let zoned = ["1970-01-01 05:30:00.5+05:30", "1970-01-01 05:29:59.999999+05:30"];
        assert_eq!(shown(times.with_timezone("Europe/Paris")).unwrap(), zoned);
        assert_eq!(shown(TimestampSecondArray::from(vec![60])).unwrap(), ["1970-01-01 00:01:00"]);
        assert_eq!(shown(Date32Array::from(vec![-719_163])).unwrap(), ["0001-12-31 BC"]);
    }

    #[test]
    fn intervals_have_postgres_own_style() {
        let intervals = [(0, 0, 0), (14, 1, 0), (0, -1, 1_500_000_000)];
        let intervals =
            intervals.map(|(months, days, nanos)| IntervalMonthDayNano::new(months, days, nanos));
        let expected = ["00:00:00", "1 year 2 mons 1 day", "-1 days +00:00:01.5"];
        assert_eq!(shown(IntervalMonthDayNanoArray::from(intervals.to_vec())).unwrap(), expected);
        assert_eq!(shown(DurationSecondArray::from(vec![90_000])).unwrap(), ["1 day 01:00:00"]);
    }

    #[test]
    fn array_elements_are_quoted_where_they_could_be_misread() {
        let mut lists = ListBuilder::new(StringBuilder::new());
        lists.append_value([Some("a"), None, Some("null"), Some(""), Some("\"b,\\")]);
        assert_eq!(shown(lists.finish()).unwrap(), [r#"{a,NULL,"null","","\"b,\\"}"#]);
    }

    #[test]
    fn a_value_is_never_changed_to_fit_its_type() {
        assert_eq!(shown(NullArray::new(1)).unwrap(), ["null"]);
        assert_eq!(
            shown(UInt64Array::from(vec![u64::MAX])).unwrap_err().kind,
            ErrorKind::NumberOutOfRange
        );
    }
}

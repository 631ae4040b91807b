//! Reads a bound parameter, in PostgreSQL's text or binary format.

use arrow::array::timezone::Tz;
use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use pgwire::api::Type;
use trefoil_model::{Error, ErrorKind, Result};
use trefoil_query::session::literal::{self, Interval, POSTGRES_EPOCH, fixed};

use super::encode::DAY;
use super::request::Reader;
use super::{numeric, types};

const MAX_ELEMENTS: usize = 1 << 20;

/// A `numeric`, or a type that Arrow lacks, stays text until it is known what it is needed as.
pub(crate) fn decode(
    ty: &Type,
    bytes: Option<&[u8]>,
    binary: bool,
    zone: Tz,
) -> Result<ScalarValue> {
    let Some(bytes) = bytes else {
        return Ok(ScalarValue::try_from(decoded_type(ty)).unwrap_or(ScalarValue::Null));
    };
    let Some(element) = types::element(ty) else {
        return if binary {
            from_binary(ty, bytes)
        } else {
            from_text(ty, literal::text(bytes)?, zone)
        };
    };
    let mut values = Vec::new();
    let push = |bytes: Option<&[u8]>| {
        if values.len() == MAX_ELEMENTS {
            return Err(
                ErrorKind::TooLarge.error(format!("an array has over {MAX_ELEMENTS} elements"))
            );
        }
        decode(element, bytes, binary, zone).map(|value| values.push(value))
    };
    if binary {
        binary_elements(bytes, push)?
    } else {
        text_elements(bytes, push)?
    }
    Ok(ScalarValue::List(ScalarValue::new_list_nullable(&values, &decoded_type(element))))
}

fn decoded_type(ty: &Type) -> DataType {
    types::arrow(ty).filter(|_| *ty != Type::NUMERIC).unwrap_or(DataType::Utf8)
}

fn from_text(ty: &Type, text: &str, zone: Tz) -> Result<ScalarValue> {
    let utc = || "+00:00".parse().expect("this is an offset");
    let out_of_range =
        |_| ErrorKind::NumberOutOfRange.error(format!("it does not fit the type {ty}"));
    Ok(match *ty {
        Type::BOOL => literal::boolean(text)?.into(),
        Type::INT2 => i16::try_from(literal::integer(text)?).map_err(out_of_range)?.into(),
        Type::INT4 => i32::try_from(literal::integer(text)?).map_err(out_of_range)?.into(),
        Type::INT8 => literal::integer(text)?.into(),
        Type::OID => u32::try_from(literal::integer(text)?).map_err(out_of_range)?.into(),
        Type::FLOAT4 => literal::float::<f32>(text)?.into(),
        Type::FLOAT8 => literal::float::<f64>(text)?.into(),
        Type::BYTEA => ScalarValue::Binary(Some(bytea(text)?)),
        Type::DATE => {
            ScalarValue::Date32(Some(literal::timestamp(text, utc())?.div_euclid(DAY) as i32))
        }
        Type::TIME => ScalarValue::Time64Microsecond(Some(literal::interval(text, "")?.micros)),
        Type::TIMESTAMP => timestamp(ty, literal::timestamp(text, utc())?),
        Type::TIMESTAMPTZ => timestamp(ty, literal::timestamp(text, zone)?),
        Type::INTERVAL => interval(literal::interval(text, "s")?)?,
        _ => ScalarValue::Utf8(Some(text.into())),
    })
}

fn from_binary(ty: &Type, bytes: &[u8]) -> Result<ScalarValue> {
    let (int, long) = (
        |bytes| fixed(bytes).map(i32::from_be_bytes),
        |bytes| fixed(bytes).map(i64::from_be_bytes),
    );
    Ok(match *ty {
        Type::BOOL => (fixed(bytes)? != [0]).into(),
        Type::INT2 => i16::from_be_bytes(fixed(bytes)?).into(),
        Type::INT4 => int(bytes)?.into(),
        Type::INT8 => long(bytes)?.into(),
        Type::OID => u32::from_be_bytes(fixed(bytes)?).into(),
        Type::FLOAT4 => f32::from_be_bytes(fixed(bytes)?).into(),
        Type::FLOAT8 => f64::from_be_bytes(fixed(bytes)?).into(),
        Type::NUMERIC => ScalarValue::Utf8(Some(numeric::read(bytes)?)),
        Type::BYTEA => ScalarValue::Binary(Some(bytes.into())),
        Type::DATE => {
            ScalarValue::Date32(Some(int(bytes)?.saturating_add((POSTGRES_EPOCH / DAY) as i32)))
        }
        Type::TIME => ScalarValue::Time64Microsecond(Some(long(bytes)?)),
        Type::TIMESTAMP | Type::TIMESTAMPTZ => {
            timestamp(ty, long(bytes)?.saturating_add(POSTGRES_EPOCH))
        }
        Type::INTERVAL => {
            fixed::<16>(bytes)?;
            let (micros, days, months) =
                (long(&bytes[..8])?, int(&bytes[8..12])?, int(&bytes[12..])?);
            interval(Interval { months, days, micros })?
        }
        Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::NAME => {
            ScalarValue::Utf8(Some(literal::text(bytes)?.into()))
        }
        _ => return Err(ErrorKind::Unsupported.error(format!("a binary {ty} is not supported"))),
    })
}

fn timestamp(ty: &Type, micros: i64) -> ScalarValue {
    ScalarValue::TimestampMicrosecond(
        Some(micros),
        (*ty == Type::TIMESTAMPTZ).then(|| "+00:00".into()),
    )
}

fn interval(Interval { months, days, micros }: Interval) -> Result<ScalarValue> {
    let nanos = micros.checked_mul(1000);
    let nanos = nanos.ok_or_else(|| ErrorKind::TimeOutOfRange.error("the interval is too long"))?;
    Ok(ScalarValue::new_interval_mdn(months, days, nanos))
}

fn bytea(text: &str) -> Result<Vec<u8>> {
    let byte = |hex: &str, at| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok();
    let bytes = text
        .strip_prefix("\\x")
        .and_then(|hex| (0..hex.len()).step_by(2).map(|at| byte(hex, at)).collect());
    bytes.ok_or_else(|| ErrorKind::InvalidText.error("a bytea must be \\x and pairs of hex digits"))
}

fn binary_elements(bytes: &[u8], mut push: impl FnMut(Option<&[u8]>) -> Result<()>) -> Result<()> {
    let mut reader = Reader(bytes);
    let (dimensions, _has_nulls, _element_type) = (reader.int()?, reader.int()?, reader.int()?);
    let (count, _first_index) = match dimensions {
        0 => (0, 1),
        1 => (reader.int()?, reader.int()?),
        _ => return Err(malformed_array()),
    };
    (0..count).try_for_each(|_| push(reader.value()?))
}

/// `{a,"b c",NULL}`.
fn text_elements(bytes: &[u8], mut push: impl FnMut(Option<&[u8]>) -> Result<()>) -> Result<()> {
    let [b'{', inside @ .., b'}'] = bytes.trim_ascii() else { return Err(malformed_array()) };
    if inside.trim_ascii().is_empty() {
        return Ok(());
    }
    let mut rest = inside.iter().copied();
    // Bare spaces are dropped from both ends of an element, so `end` follows all that is not one.
    let (mut element, mut end, mut in_quotes, mut bare) = (Vec::new(), 0, false, true);
    loop {
        match rest.next() {
            Some(b'"') => (in_quotes, bare) = (!in_quotes, false),
            Some(b'\\') => {
                element.push(rest.next().ok_or_else(malformed_array)?);
                (end, bare) = (element.len(), false);
            }
            Some(b'{' | b'}') if !in_quotes => return Err(malformed_array()),
            Some(b' ') if !in_quotes => element.extend((end > 0).then_some(b' ')),
            Some(byte) if in_quotes || byte != b',' => {
                element.push(byte);
                end = element.len();
            }
            None if in_quotes => return Err(malformed_array()),
            comma => {
                push(
                    Some(&element[..end])
                        .filter(|text| !(bare && text.eq_ignore_ascii_case(b"null"))),
                )?;
                if comma.is_none() {
                    return Ok(());
                }
                element.clear();
                (end, bare) = (0, true);
            }
        }
    }
}

fn malformed_array() -> Error {
    ErrorKind::InvalidText.error("an array is malformed, or has more than one dimension")
}

#[cfg(test)]
mod tests {
    use bytes::BytesMut;

    use super::super::encode::Column;
    use super::*;

    #[test]
    fn a_value_survives_both_formats() {
        let zone = "America/New_York".parse().unwrap();
        for (ty, text) in [
            (Type::BOOL, "t"),
            (Type::INT2, "-32768"),
            (Type::INT8, "9223372036854775807"),
            (Type::FLOAT4, "-0"),
            (Type::FLOAT8, "1.7976931348623157e+308"),
            (Type::BYTEA, "\\x00ff"),
            (Type::DATE, "1969-12-31"),
            (Type::TIME, "23:59:59.25"),
            (Type::TIMESTAMP, "2027-01-04 10:00:00"),
            (Type::TIMESTAMPTZ, "2027-07-04 10:00:00.000001-04"),
            (Type::INTERVAL, "1 year -2 days +03:00:00"),
            (Type::TEXT_ARRAY, r#"{a,NULL,"NULL"," b,\"",""}"#),
            (Type::INT4_ARRAY, "{}"),
        ] {
            let encode = |value: ScalarValue, binary| {
                let column = Column::new(&value.to_array().unwrap(), &ty, binary, zone).unwrap();
                column.text(0, &mut BytesMut::new()).unwrap().to_vec()
            };
            let binary = encode(decode(&ty, Some(text.as_bytes()), false, zone).unwrap(), true);
            let again = encode(decode(&ty, Some(&binary), true, zone).unwrap(), false);
            assert_eq!(String::from_utf8(again).unwrap(), text);
        }
    }
}

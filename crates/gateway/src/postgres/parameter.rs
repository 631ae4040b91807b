//! Reads a bound parameter, in PostgreSQL's text or binary format.

use std::net::IpAddr;

use arrow::array::AsArray;
use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use pgwire::api::Type;
use trefoil_model::{ErrorKind, Result};
use trefoil_scalar::{Numeric, TimeStyle, Value, text, to_array};
use trefoil_sql::literal::{self, fixed};

use super::{spelling, types};

const MAX_ELEMENTS: usize = 1 << 20;

/// Counts the digits of long numerics. `9e16000` is short to send, but takes half a millisecond to read, in the node.
#[derive(Default)]
pub(crate) struct LongDigits(usize);

impl LongDigits {
    /// Every double has fewer.
    const SHORT: usize = 400;
    const MOST: usize = 1 << 20;

    pub fn count(&mut self, value: &ScalarValue) -> Result<()> {
        match value {
            ScalarValue::LargeBinary(Some(bytes)) => self.add(bytes),
            ScalarValue::List(list) => {
                let numerics = list.values().as_binary_opt::<i64>();
                numerics.into_iter().flatten().flatten().try_for_each(|bytes| self.add(bytes))
            }
            _ => Ok(()),
        }
    }

    fn add(&mut self, numeric: &[u8]) -> Result<()> {
        self.0 += Numeric::digits_of(numeric).saturating_sub(Self::SHORT);
        if self.0 > Self::MOST {
            let message = format!("the parameters' numerics have over {} digits", Self::MOST);
            return Err(ErrorKind::TooLarge.error(message));
        }
        Ok(())
    }
}

/// Whether a short text can take long to read as this type, so that only [`decode`] may read it.
pub(crate) fn may_be_long(ty: &DataType) -> bool {
    matches!(ty, DataType::LargeBinary | DataType::List(_))
}

/// A type that Arrow lacks stays text until it is known what it is needed as.
pub(crate) fn decode(
    ty: &Type,
    bytes: Option<&[u8]>,
    binary: bool,
    style: TimeStyle,
) -> Result<ScalarValue> {
    let Some(bytes) = bytes else {
        return Ok(ScalarValue::try_from(decoded_type(ty)).unwrap_or(ScalarValue::Null));
    };
    // The spaces at the end of a `character(n)` are padding, and are not compared.
    let padding =
        bytes.iter().rev().take_while(|&&byte| byte == b' ' && *ty == Type::BPCHAR).count();
    let bytes = &bytes[..bytes.len() - padding];
    let element = match *ty {
        Type::UUID_ARRAY => Some(&Type::UUID),
        Type::NAME_ARRAY => Some(&Type::NAME),
        Type::CHAR_ARRAY => Some(&Type::CHAR),
        _ => types::element(ty),
    };
    let Some(element) = element else {
        return if binary {
            binary_scalar(ty, bytes)
        } else {
            from_text(ty, literal::text(bytes)?, style)
        };
    };
    let (mut values, mut digits) = (Vec::new(), LongDigits::default());
    let mut push = |bytes: Option<&[u8]>| {
        if values.len() == MAX_ELEMENTS {
            return Err(
                ErrorKind::TooLarge.error(format!("an array has over {MAX_ELEMENTS} elements"))
            );
        }
        digits.count(values.push_mut(decode(element, bytes, binary, style)?))
    };
    if binary {
        binary_elements(element, bytes, push)?
    } else {
        text::for_each_element(literal::text(bytes)?, |item| push(item.map(str::as_bytes)))?
    }
    Ok(ScalarValue::List(ScalarValue::new_list_nullable(&values, &decoded_type(element))))
}

fn decoded_type(ty: &Type) -> DataType {
    types::arrow(ty).unwrap_or(DataType::Utf8)
}

fn from_text(ty: &Type, text: &str, style: TimeStyle) -> Result<ScalarValue> {
    let Some(arrow) = types::arrow(ty).filter(|_| *ty != Type::NAME) else {
        return Ok(ScalarValue::Utf8(Some(spelling::as_text(ty, text)?.into())));
    };
    // A text may be long, and the way through an array would copy it three times.
    if arrow == DataType::Utf8 {
        return Ok(text.into());
    }
    let ty = trefoil_scalar::Type::of(&arrow).unwrap_or(trefoil_scalar::Type::Text);
    scalar(text::parse(text, ty, style)?, &arrow)
}

fn binary_scalar(ty: &Type, bytes: &[u8]) -> Result<ScalarValue> {
    let arrow = types::arrow(ty).filter(|_| ![Type::NAME, Type::OID].contains(ty));
    let Some((own, arrow)) = arrow.and_then(|it| Some((trefoil_scalar::Type::of(&it)?, it))) else {
        return of_no_column(ty, bytes);
    };
    match literal::binary(bytes, own)? {
        (value, read_as) if read_as == own => scalar(value, &arrow),
        (written, _) => from_text(ty, written.text(), TimeStyle::UTC),
    }
}

/// The commonest types do without an array.
fn scalar(value: Value, ty: &DataType) -> Result<ScalarValue> {
    Ok(match (value, ty) {
        (Value::Bool(it), _) => it.into(),
        (Value::Int(it), DataType::Int16) => (it as i16).into(),
        (Value::Int(it), DataType::Int32) => (it as i32).into(),
        (Value::Int(it), DataType::Int64) => it.into(),
        (Value::Int(it), DataType::Timestamp(_, zone)) => {
            ScalarValue::TimestampMicrosecond(Some(it), zone.clone())
        }
        (Value::Float(it), DataType::Float32) => (it as f32).into(),
        (Value::Float(it), DataType::Float64) => it.into(),
        (text, DataType::Utf8) => text.text().into(),
        (value, _) => ScalarValue::try_from_array(&to_array(&[value], ty)?, 0)
            .map_err(|it| ErrorKind::Internal.error(it.to_string()))?,
    })
}

/// A binary value of a type that only a parameter can have.
fn of_no_column(ty: &Type, bytes: &[u8]) -> Result<ScalarValue> {
    let spelt =
        |text: &str| spelling::as_text(ty, text).map(|it| ScalarValue::Utf8(Some(it.into())));
    Ok(match *ty {
        Type::OID => u32::from_be_bytes(fixed(bytes)?).into(),
        Type::NAME | Type::JSON => spelt(literal::text(bytes)?)?,
        Type::JSONB if let [1, text @ ..] = bytes => spelt(literal::text(text)?)?,
        Type::UUID => spelt(&format!("{:032x}", u128::from_be_bytes(fixed(bytes)?)))?,
        // The family, the length of the mask, whether it is a `cidr`, and the length of the address.
        Type::INET | Type::CIDR if let [2, mask, _, 4, address @ ..] = bytes => {
            spelt(&format!("{}/{mask}", IpAddr::from(fixed::<4>(address)?)))?
        }
        Type::INET | Type::CIDR if let [3, mask, _, 16, address @ ..] = bytes => {
            spelt(&format!("{}/{mask}", IpAddr::from(fixed::<16>(address)?)))?
        }
        _ => return Err(ErrorKind::Unsupported.error(format!("a binary {ty} is not supported"))),
    })
}

fn binary_elements(
    element: &Type,
    bytes: &[u8],
    push: impl FnMut(Option<&[u8]>) -> Result<()>,
) -> Result<()> {
    // The bytes of a `real` would pass for an integer. Those of all kinds of text are alike.
    let check = |oid| match Type::from_oid(oid) {
        Some(sent) if types::arrow(&sent) != types::arrow(element) => {
            let message = format!("a binary array has elements of type {sent}, and not {element}");
            Err(ErrorKind::DatatypeMismatch.error(message))
        }
        _ => Ok(()),
    };
    literal::elements(bytes, check, push)
}

#[cfg(test)]
mod tests {
    use bytes::BytesMut;

    use super::super::encode::Column;
    use super::*;

    #[test]
    fn a_value_survives_both_formats() {
        let zone = "America/New_York".parse().unwrap();
        let style = TimeStyle { zone: trefoil_scalar::Zone::of_arrow(zone), ..TimeStyle::UTC };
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
            let binary = encode(decode(&ty, Some(text.as_bytes()), false, style).unwrap(), true);
            let again = encode(decode(&ty, Some(&binary), true, style).unwrap(), false);
            assert_eq!(String::from_utf8(again).unwrap(), text);
        }
    }
}

//! Values in PostgreSQL's binary format, as parameters and `COPY` have them.

use trefoil_model::{ErrorKind, Result};
use trefoil_scalar::{Interval, Type, Value};

use super::{POSTGRES_EPOCH, fixed, numeric, text};

const DAY: i64 = 86_400_000_000;

/// A value that is no array, and the type that it has been read as. That is text for a numeric.
// `COPY` calls it for each field, with a constant type.
#[inline(always)]
pub fn binary(bytes: &[u8], ty: Type) -> Result<(Value<'_>, Type)> {
    let int = |bytes| fixed(bytes).map(i32::from_be_bytes);
    let long = |bytes| fixed(bytes).map(i64::from_be_bytes);
    let value = match ty {
        Type::Numeric => return Ok((numeric(bytes)?.into(), Type::Text)),
        Type::Text | Type::Varchar => text(bytes)?.into(),
        Type::Int2 => i64::from(i16::from_be_bytes(fixed(bytes)?)).into(),
        Type::Int4 => i64::from(int(bytes)?).into(),
        Type::Int8 => long(bytes)?.into(),
        Type::Float4 => f64::from(f32::from_be_bytes(fixed(bytes)?)).into(),
        Type::Float8 => f64::from_be_bytes(fixed(bytes)?).into(),
        Type::Bytea => Value::Bytes(bytes.into()),
        Type::Bool => (fixed(bytes)? != [0]).into(),
        Type::Time if let time @ 0..=DAY = long(bytes)? => time.into(),
        Type::Date => match int(bytes)? {
            i32::MIN => i64::MIN.into(),
            i32::MAX => i64::MAX.into(),
            days => {
                trefoil_scalar::time::checked_date(i64::from(days) + POSTGRES_EPOCH / DAY)?.into()
            }
        },
        Type::Timestamp | Type::Timestamptz => match long(bytes)? {
            end @ (i64::MIN | i64::MAX) => end.into(),
            time => trefoil_scalar::time::checked_timestamp(
                i128::from(time) + i128::from(POSTGRES_EPOCH),
            )?
            .into(),
        },
        Type::Interval if bytes.len() == 16 => {
            let (micros, days, months) =
                (long(&bytes[..8])?, int(&bytes[8..12])?, int(&bytes[12..])?);
            Interval { months, days, micros }.into()
        }
        Type::Time | Type::Interval => {
            return Err(ErrorKind::InvalidBinary.error(format!("it is not a binary {ty}")));
        }
        _ => {
            let error = ErrorKind::Unsupported.error(format!("a binary {ty} is not supported"));
            return Err(error.with_hint("Use the text format, or CSV."));
        }
    };
    Ok((value, ty))
}

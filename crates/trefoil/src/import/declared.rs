//! Brings a file's columns to the types that a table declares and does not store, in the binary form of `COPY`.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryViewArray, Int32Array, Int64Array};
use bytes::BytesMut;
use tokio_postgres::types::Type;
use trefoil_model::{ColumnType, ErrorKind};
use trefoil_scalar::Numeric;
use trefoil_scalar::time::DAY;
use trefoil_sql::literal::write_numeric;

use super::encoder::Conventions;
use super::values::{Converted, plain};
use crate::exact_numbers::with_scale;
use crate::file_format::since_2000;

/// The `scale` is what the file says of an [exported](super::source::Source::scales) `numeric`.
pub fn convert(
    (array, scale): (&ArrayRef, Option<u16>),
    ty: &Type,
    Conventions { times, numbers }: &Conventions,
) -> Converted<ArrayRef> {
    let clocks = || {
        let read = times.of_clocks().read_rounded(array)?.into_iter();
        Ok(read.map(|time| time.map(|[time, _]| since_2000(time))))
    };
    let day = |time| match time {
        i64::MIN => i32::MIN,
        i64::MAX => i32::MAX,
        _ => time.div_euclid(DAY) as i32,
    };
    Ok(match *ty {
        Type::VARCHAR => plain(array, ColumnType::Text)?,
        Type::TIMESTAMP => Arc::new(Int64Array::from_iter(clocks()?)),
        Type::DATE => Arc::new(Int32Array::from_iter(clocks()?.map(|it| it.map(day)))),
        Type::NUMERIC => {
            let (texts, numbers) = (plain(array, ColumnType::Text)?, numbers.unless_typed(array));
            // A float has no scale, although Arrow writes 100 as 100.0.
            let scale = scale.or(array.data_type().is_floating().then_some(0));
            let binary = |text: &str| {
                let mut bytes = BytesMut::new();
                let respelt = numbers.respelt(text.trim(), false);
                let number = Numeric::parse(respelt.as_deref().unwrap_or("?"));
                let number = number.map_err(|it| super::numbers::explained(it, text, "numeric"))?;
                let mut number = number.to_string();
                if let Some(scale) = scale {
                    number = with_scale(&number, scale.into());
                }
                write_numeric(&number, &mut bytes);
                Ok(bytes)
            };
            let texts = texts.as_string_view().iter().enumerate();
            let binaries =
                texts.map(|(row, text)| text.map(binary).transpose().map_err(|it| (row, it)));
            Arc::new(binaries.collect::<Converted<BinaryViewArray>>()?)
        }
        _ => {
            let error =
                ErrorKind::Unsupported.error(format!("a column of type {ty} cannot be imported"));
            return Err((0, error.with_hint("Use psql's \\copy, or leave it out with --ignore.")));
        }
    })
}

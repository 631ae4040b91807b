//! How an answer's numerics are sent. Arrow has no type in which each value has its own scale.
//!
//! A column that is declared with more digits than a double has goes as decimals. Any other goes as doubles, and a
//! value that this would change is refused, unless it is a quotient or the like, and so was rounded already.
//! Nothing tells such a value from a long exact one, so a column that may have both goes as the widest decimals.

use std::sync::Arc;

use arrow::array::{ArrayRef, StringArray};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field};
use prost::Message;
use trefoil_model::{DateOrder, Error, ErrorKind, Result};
use trefoil_plan::provenance;
use trefoil_scalar::text::excerpt;
use trefoil_scalar::{Rounding, Type, Value, convert, numerics_as_doubles};

/// The precision and the scale of a [mixed](provenance::is_mixed) column.
const WIDEST: [i32; 2] = [76, 38];
/// From here up, that scale keeps more digits than a double has.
const LEAST_ROUNDED: f64 = 1e-21;

/// What was known of a column when its statement was described.
#[derive(Clone, Message)]
pub(super) struct Form {
    #[prost(uint32, tag = "1")]
    pub column: u32,
    #[prost(int32, tag = "2")]
    precision: i32,
    #[prost(int32, tag = "3")]
    scale: i32,
    #[prost(bool, tag = "4")]
    is_rounded: bool,
}

pub(super) fn holds_numerics(field: &Field) -> bool {
    Type::of(field.data_type()).is_some_and(|it| it.element().unwrap_or(it) == Type::Numeric)
        && !field.data_type().is_decimal()
}

/// The decimals for a numeric with these modifiers, if it needs them and Arrow has them.
pub(super) fn decimals(modifiers: &[i32]) -> Option<DataType> {
    match *modifiers {
        [precision, scale] if !(0..=precision).contains(&scale) => None,
        [precision @ 16..=38, scale] => Some(DataType::Decimal128(precision as u8, scale as i8)),
        [precision @ 39..=76, scale] => Some(DataType::Decimal256(precision as u8, scale as i8)),
        _ => None,
    }
}

impl Form {
    pub fn of(column: usize, field: &Field) -> Option<Self> {
        let is_mixed =
            provenance::is_mixed(field) && Type::of(field.data_type()) == Some(Type::Numeric);
        let declared = provenance::modifiers(field).try_into().ok();
        let [precision, scale] = declared.or(is_mixed.then_some(WIDEST)).unwrap_or_default();
        let (column, is_rounded) = (column as u32, provenance::is_rounded(field));
        holds_numerics(field).then_some(Self { column, precision, scale, is_rounded })
    }

    pub fn decimals(&self) -> Option<DataType> {
        decimals(&[self.precision, self.scale])
    }

    pub fn sent(&self, numerics: &ArrayRef) -> Result<ArrayRef> {
        if let Some(ty) = self.decimals() {
            let texts: ArrayRef = if [self.precision, self.scale] == WIDEST {
                let values = Value::all_of(numerics)?;
                Arc::new(values.iter().map(text_for_the_widest).collect::<Result<StringArray>>()?)
            } else {
                convert(numerics, &DataType::Utf8, &"UTC".into(), DateOrder::default())?
            };
            let options = CastOptions { safe: false, ..Default::default() };
            return cast_with_options(&texts, &ty, &options)
                .map_err(|_| unfit("NaN or so large a number", "decimal"));
        } else if !self.is_rounded {
            Value::all_of(numerics)?.iter().try_for_each(check_is_a_double)?;
        }
        numerics_as_doubles(numerics)
    }
}

fn check_is_a_double(value: &Value) -> Result<()> {
    match value {
        Value::Array(items) => items.iter().try_for_each(check_is_a_double),
        Value::Numeric(it) if !it.is_a_double() => Err(unfit(&excerpt(&it.to_string()), "double")),
        _ => Ok(()),
    }
}

/// A product of quotients has more places than fit. It is rounded, unless that keeps less of it than a double would.
fn text_for_the_widest(value: &Value) -> Result<Option<String>> {
    let Value::Numeric(number) = value else { return Ok(None) };
    let rounded = number.round(WIDEST[1].into(), Rounding::Nearest)?;
    if rounded.compare(number).is_ne() && number.to_float().abs() < LEAST_ROUNDED {
        return Err(unfit(&excerpt(&number.to_string()), "decimal"));
    }
    Ok(Some(rounded.to_string()))
}

fn unfit(value: &str, ty: &str) -> Error {
    ErrorKind::NumberOutOfRange
        .error(format!("Flight SQL sends this numeric as a {ty}, which cannot hold {value}"))
        .with_hint(
            "Cast it to text, to a type such as numeric(38, 6), or to float8 to have it rounded.",
        )
}

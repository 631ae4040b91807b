//! The types in which a client is asked for parameters, though it may send others.
//!
//! The JDBC driver converts whatever it is given to those, and checks nothing: it wraps an integer, rounds a decimal,
//! and sends milliseconds for any unit of time. It takes every kind of number only for an integer or a float. So it is
//! asked for types in which the node can tell what has happened, and a field's metadata, which comes back with the
//! values, says what the statement needs.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Float64Type, TimeUnit};
use trefoil_model::{DateOrder, ErrorKind, Result};
use trefoil_scalar::{Type, convert};
use trefoil_sql::failure::from_arrow;

use super::results::portable_type;

const TYPE: &str = "trefoil.type";
const SCALE: &str = "trefoil.scale";
/// Every decimal of so many digits has a double of its own.
const DIGITS: i32 = f64::DIGITS as i32;
/// A column with more decimals, such as a `numeric(38, 18)`, has room to spare, and its values are rarely that long.
const FULLY_USED_SCALE: i32 = 6;

/// Asks for the parameter `$number`. `scale` is that of the column of numerics that it is stored in, if any.
pub(super) fn field(number: usize, ty: &DataType, scale: Option<i32>) -> Field {
    let mut metadata = HashMap::new();
    if let Some(needed @ (Type::Int2 | Type::Int4 | Type::Float4 | Type::Numeric)) =
        Type::of(ty).map(|it| it.element().unwrap_or(it))
    {
        metadata.insert(TYPE.into(), needed.name().into());
        metadata.extend(scale.map(|it| (SCALE.into(), it.to_string())));
    }
    Field::new(format!("${number}"), asked_type(ty), true).with_metadata(metadata)
}

fn asked_type(ty: &DataType) -> DataType {
    match ty {
        DataType::Int16 | DataType::Int32 | DataType::Float32 => DataType::Float64,
        DataType::Timestamp(_, zone) => DataType::Timestamp(TimeUnit::Millisecond, zone.clone()),
        DataType::Time64(_) => DataType::Time32(TimeUnit::Millisecond),
        DataType::List(item) => DataType::new_list(asked_type(item.data_type()), true),
        other => portable_type(other),
    }
}

/// Gives the doubles that were asked for the types that the statement needs.
pub(super) fn as_needed(batch: RecordBatch) -> Result<RecordBatch> {
    let fields = batch.schema_ref().fields();
    if !fields.iter().any(|it| it.metadata().contains_key(TYPE)) {
        return Ok(batch);
    }
    let columns = fields.iter().zip(batch.columns()).enumerate().map(|(at, (field, sent))| {
        let needed = column(field, sent);
        Ok(("", needed.map_err(|it| it.context(format_args!("parameter ${}", at + 1)))?, true))
    });
    RecordBatch::try_from_iter_with_nullable(columns.collect::<Result<Vec<_>>>()?)
        .map_err(from_arrow)
}

fn column(field: &Field, sent: &ArrayRef) -> Result<ArrayRef> {
    let list = sent.as_list_opt::<i32>();
    let doubles = list.map_or(sent, |it| it.values()).as_primitive_opt::<Float64Type>();
    let needed = field.metadata().get(TYPE).and_then(|it| Type::named(it));
    let cast =
        |array: &ArrayRef, to: &DataType| convert(array, to, &"UTC".into(), DateOrder::default());
    match (needed, doubles) {
        // As text, it is read as the numeric that the statement implies.
        (Some(Type::Numeric), Some(doubles)) => {
            let scale = field.metadata().get(SCALE).and_then(|it| it.parse::<i16>().ok());
            let text = |it: Option<f64>| it.map(|it| decimal(it, scale.map(i32::from))).transpose();
            let texts = Arc::new(doubles.iter().map(text).collect::<Result<StringArray>>()?);
            let Some(list) = list else { return Ok(texts) };
            let item = Field::new_list_field(DataType::Utf8, true).into();
            let lists = ListArray::new(item, list.offsets().clone(), texts, list.nulls().cloned());
            cast(&(Arc::new(lists) as _), &DataType::Utf8)
        }
        // What does not fit stays a double, which compares as it should, and which a column refuses.
        (Some(narrow @ (Type::Int2 | Type::Int4 | Type::Float4)), Some(_)) => {
            let ty = if list.is_some() { narrow.array() } else { narrow };
            let fits = |it: &ArrayRef| {
                narrow == Type::Float4 || cast(it, sent.data_type()).is_ok_and(|it| *it == **sent)
            };
            Ok(cast(sent, &ty.arrow(&"UTC".into())).ok().filter(fits).unwrap_or(sent.clone()))
        }
        _ => Ok(sent.clone()),
    }
}

/// The decimal that a double stands for, unless digits that matter may have been rounded off it.
fn decimal(double: f64, scale: Option<i32>) -> Result<String> {
    let text = format!("{double:e}");
    let digits = text.bytes().take_while(|&it| it != b'e').filter(u8::is_ascii_digit).count();
    let holds = |decimals: i32| double.abs() * f64::EPSILON < 10f64.powi(-decimals);
    let is_sure = match scale {
        _ if !double.is_finite() => true,
        Some(scale) if holds(scale) => true,
        Some(..=FULLY_USED_SCALE) => false,
        // A float that is compared or added has all its digits, and they matter only as far as most columns go.
        None if holds(FULLY_USED_SCALE) => true,
        _ => digits <= DIGITS as usize && holds(0),
    };
    is_sure.then_some(text).ok_or_else(|| {
        ErrorKind::NumberOutOfRange
            .error(format!(
                "the driver sends a numeric as a double, and {double:e} may have lost digits"
            ))
            .with_hint("Write ?::text::numeric and set a string. For a double, write ?::float8.")
    })
}

//! Gives a statement's parameters the types that it was prepared with.

use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::ScalarValue;
use trefoil_cluster::Settings;
use trefoil_model::{DateOrder, Result};
use trefoil_sql::failure::from_datafusion;
use trefoil_sql::literal;

/// Converts each parameter as a cast in a query would. Arrow's own casts have other rules, and work in UTC.
pub(super) fn coerce(
    parameters: &[ScalarValue],
    types: &[DataType],
    settings: &Settings,
) -> Result<Vec<ScalarValue>> {
    if parameters.is_empty() {
        return Ok(Vec::new());
    }
    let zone = settings.time_zone.as_str().into();
    let convert = |(at, (value, ty)): (usize, (&ScalarValue, &DataType))| {
        convert(value, &in_zone(ty, &zone), &zone, settings.conventions.date_order)
            .map_err(|error| error.context(format_args!("parameter ${}", at + 1)))
    };
    parameters.iter().zip(types).enumerate().map(convert).collect()
}

fn convert(
    value: &ScalarValue,
    ty: &DataType,
    zone: &Arc<str>,
    order: DateOrder,
) -> Result<ScalarValue> {
    if let Some(Some(text)) = value.try_as_str() {
        literal::text(text.as_bytes())?;
        if *ty == DataType::LargeUtf8 {
            return Ok(ScalarValue::LargeUtf8(Some(text.into())));
        }
    }
    if let &ScalarValue::IntervalMonthDayNano(Some(span)) = value
        && span.nanoseconds % 1000 != 0
    {
        let rounded = trefoil_scalar::Interval::from(span).try_into()?;
        return convert(&ScalarValue::IntervalMonthDayNano(Some(rounded)), ty, zone, order);
    }
    if value.data_type() == *ty {
        return Ok(value.clone());
    }
    if value.is_null() {
        return ScalarValue::try_from(ty).map_err(from_datafusion);
    }
    let array =
        trefoil_scalar::convert(&value.to_array().map_err(from_datafusion)?, ty, zone, order)?;
    ScalarValue::try_from_array(&array, 0).map_err(from_datafusion)
}

/// The same type, with the connection's zone on any `timestamptz`. Functions take the zone from there.
pub(super) fn in_zone(ty: &DataType, zone: &Arc<str>) -> DataType {
    match ty {
        DataType::Timestamp(_, Some(_)) => {
            DataType::Timestamp(TimeUnit::Microsecond, Some(zone.clone()))
        }
        DataType::List(item) => DataType::new_list(in_zone(item.data_type(), zone), true),
        other => other.clone(),
    }
}

//! Gives a statement's parameters the types that it was prepared with.

use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::ScalarValue;
use trefoil_cluster::Settings;
use trefoil_model::{DateOrder, Result};
use trefoil_sql::failure::from_datafusion;
use trefoil_sql::literal;
use trefoil_sql::statement::{Command, Plain, Statement, Values};

use crate::Session;

impl Session {
    /// For each of a statement's parameters, the scale of the column of numerics that it is stored in, if any.
    pub async fn parameter_scales(
        &self,
        statement: &Statement,
        types: &[DataType],
    ) -> Result<Vec<Option<i32>>> {
        let mut scales = vec![None; types.len()];
        let assigned;
        let (table, names, values) = match &*statement.0 {
            _ if !types.contains(&DataType::LargeBinary) => return Ok(scales),
            Command::InsertValues(target, values) => {
                (&target.table, Vec::from_iter(&target.columns), values)
            }
            Command::Modify(update) if !update.assignments.is_empty() => {
                let pairs = update.assignments.iter();
                let (names, texts): (_, Vec<_>) =
                    pairs.map(|(name, text)| (name, text.as_deref().unwrap_or("DEFAULT"))).unzip();
                assigned = Values::of_row(&texts)?;
                (&update.table, names, &assigned)
            }
            _ => return Ok(scales),
        };
        let entry = self.find_as(&self.fresh_snapshot().await?, table, None)?;
        let columns = entry.table.declared();
        values.for_each(|cell| {
            let column = match names.get(cell.position) {
                Some(&name) => columns.iter().find(|it| it.1.name == *name),
                None => columns.get(cell.position),
            };
            if let Some((_, column)) = column
                && let Some(&Plain::Parameter(index)) = cell.plain_as(&column.ty)
                && let Some(scale) = scales.get_mut(index)
            {
                let own = column.ty.modifiers.get(1).copied().unwrap_or(i16::MAX.into());
                *scale = Some(own).max(*scale);
            }
            Ok(())
        })?;
        Ok(scales)
    }
}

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

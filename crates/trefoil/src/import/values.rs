//! Brings a file's columns to a table's types by the server's own code, so that they mean what they do to `COPY`.

use anyhow::bail;
use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use arrow::util::display::array_value_to_string;
use trefoil_model::{ColumnType, Error, ErrorKind};

/// A column's values, or the first row that has none and why.
pub type Converted<T> = Result<T, (usize, Error)>;

/// The same values, in a type that [`convert`] takes for such a column.
pub fn plain(array: &ArrayRef, to: ColumnType) -> Converted<ArrayRef> {
    let plain = simplified(array, to).map_err(|why| {
        let ty = array.data_type();
        (0, ErrorKind::BadData.error(format!("the table's column cannot take a {ty}: {why}")))
    })?;
    // Arrow's casts make a null of what they cannot convert.
    if plain.logical_null_count() != array.logical_null_count() {
        let nulls = array.logical_nulls();
        let was_null = |row| nulls.as_ref().is_some_and(|nulls| nulls.is_null(row));
        let row = (0..array.len()).position(|row| plain.is_null(row) && !was_null(row));
        return Err((row.unwrap_or(0), ErrorKind::BadData.error("it is not valid text")));
    }
    Ok(plain)
}

/// Times without a zone are left as their clocks showed them.
pub fn convert(plain: &ArrayRef, to: ColumnType) -> Converted<ArrayRef> {
    trefoil_session::convert(plain, to, trefoil_scalar::TimeStyle::UTC).map_err(|(row, error)| {
        if plain.data_type().is_string() {
            return (row, error);
        }
        let value = array_value_to_string(plain, row).unwrap_or_default();
        (row, error.context(format_args!("{value} does not fit the table's column")))
    })
}

/// Unpacks a dictionary, drops nanoseconds, and makes text of what `COPY` would take only as text.
fn simplified(array: &ArrayRef, to: ColumnType) -> anyhow::Result<ArrayRef> {
    use DataType::*;
    Ok(match (array.data_type(), to) {
        (Dictionary(_, values), _) => simplified(&cast(array, values)?, to)?,
        (Binary | LargeBinary | BinaryView, _) => {
            simplified(&cast(&cast(array, &LargeBinary)?, &LargeUtf8)?, to)?
        }
        // Arrow would write the list ["a, b"] just as it does ["a", "b"].
        (from, _) if from.is_nested() => bail!("a column holds single values"),
        (_, ColumnType::Text) => cast(array, &Utf8View)?,
        (from, ColumnType::Boolean) if from.is_numeric() => {
            let digits = convert(array, ColumnType::Int64);
            cast(digits.as_ref().unwrap_or(array), &Utf8View)?
        }
        (Boolean, to) if to != ColumnType::Boolean => cast(array, &Int64)?,
        (Timestamp(TimeUnit::Nanosecond, zone), _) => {
            let nanos = cast(array, &Int64)?;
            let micros =
                nanos.as_primitive::<Int64Type>().unary::<_, Int64Type>(|it| it.div_euclid(1000));
            cast(&micros, &Timestamp(TimeUnit::Microsecond, zone.clone()))?
        }
        _ => array.clone(),
    })
}

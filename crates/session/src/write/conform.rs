//! Brings Arrow arrays to a table's types.
//!
//! An array that already fits is kept as it is. Any other is read as [`Field`]s, so that Arrow is
//! held to the same rules as SQL and `COPY`.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Int64Array, LargeBinaryArray, StringViewArray,
    TimestampMicrosecondArray,
};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, Int64Type, TimeUnit, TimestampMicrosecondType};
use trefoil_model::{ColumnType, Error, ErrorKind, Result, Table};
use trefoil_scalar::time::micros_of_nanos;
use trefoil_scalar::{TimeStyle, Type, Value, Zone};
use trefoil_sql::literal;

use super::builder::{ArrayBuilder, Field, null_key};
use super::slices::has_few_short_texts;

/// An array of any supported type, read as fields.
pub(super) struct Fields {
    array: ArrayRef,
    /// Whether its strings are decimal numbers.
    decimal: bool,
}

impl Fields {
    /// Times without a zone are taken to be in that of `style`.
    pub fn new(array: &ArrayRef, style: TimeStyle) -> Result<Self> {
        use DataType::*;
        let convert = |to: &DataType| {
            cast(array, to).map_err(|error| ErrorKind::BadData.error(error.to_string()))
        };
        let (array, decimal) = match array.data_type() {
            Dictionary(_, values) => return Self::new(&convert(values)?, style),
            Date32 | Date64 => {
                return Self::new(&convert(&Timestamp(TimeUnit::Second, None))?, style);
            }
            Timestamp(unit, own_zone) => {
                let zone = own_zone.is_none().then_some(style.zone);
                (micros(convert(&Int64)?.as_primitive(), *unit, zone), false)
            }
            Boolean => (array.clone(), false),
            Null | Utf8 | LargeUtf8 | Utf8View => (convert(&Utf8View)?, false),
            Int8 | Int16 | Int32 | Int64 | UInt8 | UInt16 | UInt32 => (convert(&Int64)?, false),
            Float16 | Float32 | Float64 => (convert(&Float64)?, false),
            exact if exact.is_numeric() => (convert(&Utf8View)?, true),
            LargeBinary if let Some(digits) = digits_of(array.as_binary()) => (digits, true),
            other => {
                let ty = trefoil_scalar::Type::of(other).filter(|_| *other != LargeBinary);
                let ty = ty.map_or("this kind of value".into(), |ty| format!("the type {ty}"));
                return Err(ErrorKind::BadData.error(format!("no column can hold {ty}")));
            }
        };
        Ok(Self { array, decimal })
    }

    /// The same for a column of this type. As in PostgreSQL, one of text takes the text of any value.
    pub fn for_type(array: &ArrayRef, ty: ColumnType, style: TimeStyle) -> Result<Self> {
        let is_other = |it: &Type| {
            !(it.is_string() || it.is_integer() || matches!(it, Type::Unknown | Type::Numeric))
        };
        let (ColumnType::Text, Some(from)) = (ty, Type::of(array.data_type()).filter(is_other))
        else {
            return Self::new(array, style);
        };
        // The text of these can be far longer than what was sent, and no memory is reserved for it.
        if from == Type::Bytea || from.element().is_some() {
            let error =
                ErrorKind::Unsupported.error(format!("its type is text, and this is {from}"));
            return Err(error.with_hint("Cast it to text."));
        }
        let text = |value: &Value| trefoil_scalar::assign(value, from, (Type::Text, &[]), style);
        let texts = Value::all_of(array)?.iter().map(text).collect::<Result<Vec<_>>>()?;
        Self::new(&trefoil_scalar::to_array(&texts, &DataType::Utf8View)?, style)
    }

    pub fn get(&self, row: usize) -> Field<'_> {
        let array = &self.array;
        match array.data_type() {
            _ if array.is_null(row) => Field::Null,
            DataType::Boolean => Field::Boolean(array.as_boolean().value(row)),
            DataType::Int64 => Field::Integer(array.as_primitive::<Int64Type>().value(row)),
            DataType::Float64 => Field::Float(array.as_primitive::<Float64Type>().value(row)),
            DataType::Utf8View if self.decimal => Field::Number(array.as_string_view().value(row)),
            DataType::Utf8View => Field::Text(array.as_string_view().value(row).as_bytes()),
            _ => Field::Time(array.as_primitive::<TimestampMicrosecondType>().value(row)),
        }
    }
}

/// The text of each value, if all are numerics as queries give them.
fn digits_of(array: &LargeBinaryArray) -> Option<ArrayRef> {
    let digits = |bytes: &[u8]| {
        let number = trefoil_scalar::Numeric::decode(bytes);
        (number.encode() == bytes).then(|| number.to_string())
    };
    let texts = array.iter().map(|bytes| bytes.map_or(Some(None), |it| digits(it).map(Some)));
    Some(Arc::new(texts.collect::<Option<StringViewArray>>()?))
}

/// Rounds to the nearest microsecond. A time that overflows saturates, and no table accepts that.
fn micros(ticks: &Int64Array, unit: TimeUnit, zone: Option<Zone>) -> ArrayRef {
    let micros: TimestampMicrosecondArray = ticks.unary(|ticks| {
        let micros = match unit {
            TimeUnit::Second => ticks.saturating_mul(1_000_000),
            TimeUnit::Millisecond => ticks.saturating_mul(1000),
            TimeUnit::Microsecond => ticks,
            TimeUnit::Nanosecond => micros_of_nanos(ticks),
        };
        zone.and_then(|zone| zone.to_instant(micros).ok()).unwrap_or(micros)
    });
    Arc::new(micros.with_data_type(ColumnType::Timestamp.arrow()))
}

/// `array` in a type that `Rows::from_batches` takes for this column, or the first row that cannot
/// go there and why.
pub(super) fn conform(
    array: &ArrayRef,
    table: &Table,
    column: usize,
    style: TimeStyle,
) -> Result<ArrayRef, (usize, Error)> {
    let is_key = !table.values.contains(&column);
    if is_key
        && let Some(nulls) = array.logical_nulls().filter(|nulls| nulls.null_count() > 0)
        && let Some(row) = nulls.iter().position(|valid| !valid)
    {
        return Err((row, null_key()));
    }

    let ty = table.columns[column].ty;
    let is_text = match array.data_type() {
        DataType::Dictionary(_, values) => values.is_string(),
        other => other.is_string(),
    };
    if is_text && let Some(row) = row_with_zero_byte(array) {
        return Err((row, literal::text(b"\0").expect_err("it is a zero byte")));
    }
    if *array.data_type() == ty.arrow() || (is_key && is_text && ty == ColumnType::Text) {
        return Ok(array.clone());
    }
    convert(array, ty, style)
}

/// `array` in the Arrow type of a column, or the first row that such a column cannot hold and why.
pub fn convert(
    array: &ArrayRef,
    ty: ColumnType,
    style: TimeStyle,
) -> Result<ArrayRef, (usize, Error)> {
    let fields = Fields::for_type(array, ty, style).map_err(|error| (0, error))?;
    if *fields.array.data_type() == ty.arrow() {
        return Ok(fields.array);
    }
    let mut builder = ArrayBuilder::new(ty, style);
    for row in 0..array.len() {
        builder.push(fields.get(row)).map_err(|error| (row, error))?;
    }
    Ok(builder.finish())
}

/// The first row of an array of texts that PostgreSQL's clients could not read back.
fn row_with_zero_byte(array: &ArrayRef) -> Option<usize> {
    let has_zero = |texts: &ArrayRef, at: usize| {
        let text = match texts.data_type() {
            DataType::Utf8 => texts.as_string::<i32>().value(at),
            DataType::LargeUtf8 => texts.as_string::<i64>().value(at),
            _ => texts.as_string_view().value(at),
        };
        text.as_bytes().contains(&0) && texts.is_valid(at)
    };
    let Some(dictionary) = array.as_any_dictionary_opt() else {
        // Most arrays have none anywhere. A slice's buffer may be far longer than its own texts.
        if let Some(texts) = array.as_string_opt::<i32>()
            && let [first, .., end] = *texts.value_offsets()
        {
            memchr::memchr(0, &texts.value_data()[first as usize..end as usize])?;
        }
        return (0..array.len()).find(|&row| has_zero(array, row));
    };
    // One dictionary may serve any number of batches, so of a large one only what the rows name is read.
    let texts = dictionary.values();
    if texts.is_empty()
        || (has_few_short_texts(array) && !(0..texts.len()).any(|key| has_zero(texts, key)))
    {
        return None;
    }
    let mut keys = dictionary.normalized_keys().into_iter().enumerate();
    keys.position(|(row, key)| array.is_valid(row) && has_zero(texts, key))
}

#[cfg(test)]
mod tests {
    use arrow::array::*;
    use arrow::datatypes::Int8Type;
    use trefoil_sql::statement::{Command, Statement};

    use super::*;

    fn conformed(
        array: impl Array + 'static,
        column: usize,
    ) -> Result<ArrayRef, (usize, ErrorKind)> {
        let sql =
            "CREATE TABLE t (time timestamptz, k text, n int2, v float8, PRIMARY KEY (time, k))";
        let statements = Statement::parse_all(sql).unwrap();
        let Command::CreateTable { table, .. } = &*statements[0].0 else { unreachable!() };
        conform(
            &(Arc::new(array) as ArrayRef),
            table,
            column,
            TimeStyle { zone: Zone::Fixed(3600), ..TimeStyle::UTC },
        )
        .map_err(|(row, error)| (row, error.kind))
    }

    #[test]
    fn times_of_any_unit_become_microseconds_in_utc() {
        let first = |array: ArrayRef| array.as_primitive::<TimestampMicrosecondType>().value(0);
        let zoned = TimestampNanosecondArray::from(vec![-1600]).with_timezone("Asia/Tokyo");
        assert_eq!(conformed(zoned, 0).map(first), Ok(-2));
        assert_eq!(conformed(TimestampSecondArray::from(vec![3601]), 0).map(first), Ok(1_000_000));
    }

    #[test]
    fn a_dictionary_of_tags_is_kept() {
        let tags: DictionaryArray<Int8Type> = ["a", "b", "a"].into_iter().collect();
        assert_eq!(conformed(tags.clone(), 1).unwrap().data_type(), tags.data_type());
    }

    #[test]
    fn a_refusal_names_the_first_bad_row() {
        use ErrorKind::*;
        let null_entry = Arc::new(StringArray::from(vec![Some("a"), None]));
        let tags = DictionaryArray::new(Int8Array::from(vec![0, 0, 1]), null_entry);
        assert_eq!(conformed(tags, 1), Err((2, NullKey)));
        assert_eq!(conformed(UInt64Array::from(vec![1, 40_000]), 2), Err((1, NumberOutOfRange)));
        assert_eq!(conformed(StringArray::from(vec!["1", "one"]), 3), Err((1, InvalidText)));
        assert_eq!(conformed(Int64Array::from(vec![1]), 0), Err((0, BadData)));
    }
}

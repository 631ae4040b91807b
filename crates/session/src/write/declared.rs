//! Brings values to what is stored for a table that [declares](trefoil_model::Declaration) more than that: other
//! types, `NOT NULL`, defaults, and hidden columns.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, UInt8Array};
use futures::TryStreamExt;
use trefoil_cluster::Settings;
use trefoil_model::{ColumnType, Error, ErrorKind, Result, Table, Tag};
use trefoil_query::Engine;
use trefoil_scalar::{TimeStyle, Type, Value, Zone, text};
use trefoil_sql::Query;
use trefoil_sql::bucket_zones::as_run;
use trefoil_sql::literal;
use trefoil_sql::statement::{Plain, Values};

use super::builder::{ArrayBuilder, Field, in_column, null_key};
use super::computed_times::{ComputedTimes, mentions_clock};
use super::conform::convert;

/// A default is copied into any number of rows.
const MAX_DEFAULT_BYTES: usize = 1024;

/// How one table's columns take values.
pub(super) struct Rules {
    table: Arc<Table>,
    style: TimeStyle,
    /// One for each stored column.
    columns: Vec<Rule>,
    /// Whether a default has been computed, and so may be another for the next statement.
    pub has_computed: bool,
}

struct Rule {
    /// Its type and that type's modifiers, unless values are stored as they are.
    ty: Option<(Type, Vec<i32>)>,
    not_null: bool,
    /// What is stored if a row leaves it out.
    default: Value<'static>,
}

impl Rules {
    /// Those of a table whose defaults are all taken to be null, unless it needs none.
    pub fn of(table: &Arc<Table>, style: TimeStyle) -> Option<Self> {
        let rule = |at: usize| Rule {
            ty: table
                .converted(at)
                .and_then(|it| Some((Type::named(&it.name)?, it.modifiers.clone()))),
            not_null: table.declared_at(at).is_some_and(|it| it.not_null),
            // Rows without a key are numbered later.
            default: match table.hides(at) && !table.values.contains(&at) {
                true if table.is_added_tag(at) => "".into(),
                true => 0i64.into(),
                false => Value::Null,
            },
        };
        let columns = || (0..table.columns.len()).map(rule).collect();
        (!table.is_plain()).then(|| Self {
            table: table.clone(),
            style,
            columns: columns(),
            has_computed: false,
        })
    }

    /// The same, for rows whose keys come as they are stored.
    pub fn with_stored_keys(mut self) -> Self {
        self.table.tags.iter().for_each(|&tag| self.columns[tag].ty = None);
        self
    }

    /// Works out the defaults, for one statement.
    pub async fn with_defaults(
        mut self,
        engine: &Arc<Engine>,
        settings: &Settings,
        times: &ComputedTimes,
    ) -> Result<Self> {
        for (at, column) in self.table.declared() {
            let Some(texts) = column.default.as_deref().zip(as_run(&column)) else { continue };
            let array = Box::pin(self.evaluate(at, texts, engine, settings, times)).await;
            let value = array.and_then(|it| Value::all_of(&it));
            let value = value.map_err(|error| in_column(error, &column.name))?.remove(0);
            if value.heap_bytes() > MAX_DEFAULT_BYTES {
                let message = format!("its default has over {MAX_DEFAULT_BYTES} bytes");
                return Err(in_column(ErrorKind::TooLarge.error(message), &column.name));
            }
            self.columns[at].default = value;
        }
        Ok(self)
    }

    /// An expression's value, as a column stores it.
    async fn evaluate(
        &mut self,
        column: usize,
        (expression, as_run): (&str, String),
        engine: &Arc<Engine>,
        settings: &Settings,
        times: &ComputedTimes,
    ) -> Result<ArrayRef> {
        let mut array = self.builder(column);
        let (row, mut is_literal) = (Values::of_row(&[expression])?, false);
        row.for_each(|cell| {
            let field = match cell.plain_in(&self.table, column) {
                Some(Plain::Text(text)) => Field::Text(text.as_bytes()),
                Some(Plain::Number(number)) => Field::Number(number),
                Some(Plain::Boolean(value)) => Field::Boolean(*value),
                _ => return Ok(()),
            };
            is_literal = true;
            self.with_stored(column, field, |stored| array.push(stored))
        })?;
        if is_literal {
            return Ok(array.finish());
        }
        self.has_computed = true;
        let query = Query::new(&format!("SELECT ({as_run})"));
        let answer = engine.run(&query, Vec::new(), settings);
        let batches: Vec<_> = answer.await?.batches.try_collect().await?;
        match &Vec::from_iter(batches.iter().filter(|it| it.num_rows() > 0))[..] {
            [row] if row.num_rows() == 1 => {
                let (value, ty) = (row.column(0), self.table.columns[column].ty);
                if mentions_clock(expression) {
                    times.note(value, self.style);
                }
                let stored = self.array(column, value).and_then(|it| convert(&it, ty, self.style));
                stored.map_err(|(_, error)| error)
            }
            _ => Err(ErrorKind::InvalidQuery.error("its default is not one value")),
        }
    }

    fn builder(&self, column: usize) -> ArrayBuilder {
        ArrayBuilder::new(self.table.columns[column].ty, self.style)
    }

    /// The columns that get a value although a statement has only these.
    pub fn implied(&self, given: &[usize]) -> Vec<usize> {
        let is_implied = |at: &usize| !given.contains(at) && !self.columns[*at].default.is_null();
        (0..self.columns.len()).filter(is_implied).collect()
    }

    /// What is stored if a row leaves a column out, or says `DEFAULT`.
    pub fn default(&self, column: usize) -> Result<Field<'_>> {
        let field = self.field(column, &self.columns[column].default);
        self.check_null(column, matches!(field, Field::Null)).map(|()| field)
    }

    /// The same for so many rows.
    pub fn defaults(&self, column: usize, rows: usize) -> Result<ArrayRef> {
        let mut one = self.builder(column);
        one.push(self.default(column)?)?;
        arrow::compute::take(&one.finish(), &UInt8Array::from_value(0, rows), None)
            .map_err(|error| ErrorKind::Internal.error(error.to_string()))
    }

    /// Adds to the bytes of each row of an array how much longer its value is once it is stored.
    pub fn add_growth(&self, column: usize, array: &ArrayRef, bytes: &mut Vec<usize>) {
        if !self.converts(column) || self.table.columns[column].ty != ColumnType::Text {
            return;
        }
        bytes.resize(array.len(), 0);
        let from = Type::of(array.data_type()).unwrap_or_default();
        // Errors are left for the conversion itself to report.
        for (value, bytes) in Value::all_of(array).unwrap_or_default().iter().zip(bytes) {
            let stored = self.stored(column, value, from).map_or(0, |it| it.heap_bytes());
            let counted = if from.element().is_some() { 0 } else { value.heap_bytes() };
            *bytes += stored.saturating_sub(counted);
        }
    }

    /// Passes what is stored for a field to `then`.
    pub fn with_stored(
        &self,
        column: usize,
        field: Field,
        then: impl FnOnce(Field) -> Result<()>,
    ) -> Result<()> {
        self.check_null(column, matches!(field, Field::Null))?;
        let Some((ty, _)) = self.columns[column].ty else { return then(field) };
        let (value, from) = match field {
            Field::Null => return then(field),
            Field::Text(text) => (literal::text(text)?.into(), Type::Text),
            Field::Binary(bytes) if let Some(element) = ty.element() => {
                (array_from_binary(bytes, element)?, ty)
            }
            Field::Binary(bytes) => literal::binary(bytes, ty)?,
            Field::Number(number) => {
                (text::parse(number, Type::Numeric, self.style)?, Type::Numeric)
            }
            Field::Integer(value) => (value.into(), Type::Int8),
            Field::Float(value) => (value.into(), Type::Float8),
            Field::Boolean(value) => (value.into(), Type::Bool),
            Field::Time(time) => (time.into(), Type::Timestamptz),
        };
        then(self.field(column, &self.stored(column, &value, from)?))
    }

    /// What is stored for an array, or else the array if the column takes any that fits its stored type. An
    /// error comes with its row.
    pub fn array(&self, column: usize, array: &ArrayRef) -> Result<ArrayRef, (usize, Error)> {
        let first_null = array.logical_nulls().and_then(|nulls| nulls.iter().position(|it| !it));
        self.check_null(column, first_null.is_some())
            .map_err(|it| (first_null.unwrap_or(0), it))?;
        if self.columns[column].ty.is_none() {
            return Ok(array.clone());
        }
        let (from, mut stored) =
            (Type::of(array.data_type()).unwrap_or_default(), self.builder(column));
        for (row, value) in Value::all_of(array).map_err(|error| (0, error))?.iter().enumerate() {
            let value = self.stored(column, value, from).map_err(|error| (row, error))?;
            stored.push(self.field(column, &value)).map_err(|error| (row, error))?;
        }
        Ok(stored.finish())
    }

    /// Whether a column's values are converted.
    pub fn converts(&self, column: usize) -> bool {
        self.columns[column].ty.is_some()
    }

    /// Whether a column is a tag whose times are rounded to microseconds.
    pub fn rounds_tag(&self, column: usize) -> bool {
        use Type::{Time, Timestamp, Timestamptz};
        matches!(&self.columns[column].ty, Some((Time | Timestamp | Timestamptz, digits)) if digits.is_empty())
            && self.table.tags.contains(&column)
    }

    /// Whether a column that [converts](Self::converts) stores all that a text says, however it is spelt.
    pub fn keeps_all_of(&self, column: usize, text: &str) -> bool {
        use Type::*;
        let Some((ty, modifiers)) = &self.columns[column].ty else { return true };
        let read = |text: &str, ty: Type, modifiers: &[i32]| {
            trefoil_scalar::assign(&text.into(), Text, (ty, modifiers), self.style).ok()
        };
        let Some(value) = read(text, *ty, modifiers) else { return false };
        let shown = text::shown(&value, *ty, Zone::UTC);
        if shown == text {
            return true;
        }
        let has_no_nanoseconds = || super::nanoseconds_in(text.as_bytes()).unwrap_or(0) == 0;
        let widest = match ty {
            Bool => Bool,
            Int2 | Int4 | Int8 | Numeric if !is_padded(text) => Numeric,
            Date | Timestamp | Timestamptz if has_no_nanoseconds() => Timestamptz,
            Time if has_no_nanoseconds() && !text.contains(['+', '-']) => Time,
            _ => return false,
        };
        match (read(text, widest, &[]), read(&shown, widest, &[])) {
            (Some(Value::Numeric(sent)), Some(Value::Numeric(kept))) => sent.compare(&kept).is_eq(),
            (sent, kept) => sent.is_some() && sent == kept,
        }
    }

    fn stored(&self, column: usize, value: &Value, from: Type) -> Result<Value<'static>> {
        let (Some((ty, modifiers)), false) = (&self.columns[column].ty, value.is_null()) else {
            return Ok(Value::Null);
        };
        let value = trefoil_scalar::assign(value, from, (*ty, modifiers), self.style)?;
        Ok(match (value, self.table.columns[column].ty) {
            (Value::Null, _) => self.check_null(column, true).map(|()| Value::Null)?,
            // The infinities are the ends of either range.
            (Value::Int(days), ColumnType::Int32) => {
                days.clamp(i32::MIN.into(), i32::MAX.into()).into()
            }
            (value, ColumnType::Text) => {
                let text = text::shown(&value, *ty, Zone::UTC);
                if self.table.tags.contains(&column) {
                    Tag::check_length(text.len())?;
                }
                text.into()
            }
            (value, _) => value,
        })
    }

    fn field<'a>(&self, column: usize, stored: &'a Value) -> Field<'a> {
        match *stored {
            Value::Int(time) if column == self.table.time => Field::Time(time),
            Value::Int(value) => Field::Integer(value),
            Value::Float(value) => Field::Float(value),
            Value::Bool(value) => Field::Boolean(value),
            Value::Text(ref text) => Field::Text(text.as_bytes()),
            _ => Field::Null,
        }
    }

    fn check_null(&self, column: usize, is_null: bool) -> Result<()> {
        match is_null {
            true if self.columns[column].not_null => Err(not_null()),
            true if !self.table.values.contains(&column) => Err(null_key()),
            _ => Ok(()),
        }
    }
}

/// Whether a number's text has a plus or leading zeros, which may be part of a name such as `07`.
pub(super) fn is_padded(text: &str) -> bool {
    matches!(text.trim_start_matches('-').as_bytes(), [b'+', ..] | [b'0', b'0'..=b'9', ..])
}

pub(super) fn not_null() -> Error {
    ErrorKind::NullKey.error("it is declared NOT NULL").with_hint("Give every row a value for it.")
}

fn array_from_binary(bytes: &[u8], element: Type) -> Result<Value<'static>> {
    let check = |oid| match trefoil_pgcatalog::type_name(oid).and_then(Type::named) {
        Some(sent) if sent == element || sent.is_string() && element.is_string() => Ok(()),
        _ => Err(ErrorKind::DatatypeMismatch
            .error(format!("a binary array's elements are not of type {element}"))),
    };
    let (mut values, mut made) = (Vec::new(), 0);
    literal::elements(bytes, check, |item| {
        let value =
            values.push_mut(match item.map(|it| literal::binary(it, element)).transpose()? {
                None => Value::Null,
                Some((value, read_as)) if read_as == element => value.owned(),
                Some((written, _)) => text::parse(written.text(), element, TimeStyle::UTC)?.owned(),
            });
        made += value.heap_bytes();
        if made > trefoil_model::MAX_PART_BYTES {
            Err(trefoil_model::row_too_large())
        } else {
            Ok(())
        }
    })?;
    Ok(Value::Array(values.into()))
}

//! Builds [`Rows`] one field at a time. Every rule on what a column accepts is here.
//!
//! Tags are dictionary-coded as they arrive, so a repeated tag is neither checked nor copied again.
//! Neighbouring rows mostly share their time and their broader tags, so each of those columns first
//! compares a field with the one above it.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanBuilder, Float32Builder, Float64Builder, Int16Builder, Int32Builder,
    Int64Builder, StringViewBuilder, TimestampMicrosecondBuilder,
};
use foldhash::HashMap;
use trefoil_model::{
    ColumnRole, ColumnType, DISTINCT_TAG_BYTES, Error, ErrorKind, Keys, Nulls, Result, Rows, Table,
    Tag, TagColumn,
};
use trefoil_scalar::{TimeStyle, Type, Value};
use trefoil_sql::literal::{self, out_of_range};

use super::conform::Fields;
use super::declared::Rules;
use super::rounding::{RoundedOff, nanoseconds_in};

/// One value on its way into a column.
#[derive(Clone, Copy, Debug)]
pub(super) enum Field<'a> {
    Null,
    /// In the text format of the column's type.
    Text(&'a [u8]),
    /// In the binary format of the column's type.
    Binary(&'a [u8]),
    /// A decimal number that has not been rounded to any type yet.
    Number(&'a str),
    Integer(i64),
    Float(f64),
    Boolean(bool),
    Time(i64),
}

impl<'a> Field<'a> {
    fn mismatch(self, ty: ColumnType) -> Error {
        let found = match self {
            Self::Number(_) | Self::Integer(_) | Self::Float(_) => "a number",
            Self::Boolean(_) => "a boolean",
            Self::Time(_) => "a time",
            Self::Text(_) | Self::Binary(_) => "text",
            Self::Null => return null_key(),
        };
        ErrorKind::BadData.error(format!("its type is {}, and this is {found}", ty.sql_name()))
    }

    /// Fails unless a column of this type would take it, or else a tag of text.
    pub fn check(self, ty: Option<ColumnType>) -> Result<()> {
        use ColumnType::*;
        match ty {
            None => {
                self.with_text(|it| Tag::check_length(it.len()).and(literal::text(it).map(drop)))
            }
            Some(Text) => self.with_text(|it| literal::text(it).map(drop)),
            Some(ty @ (Int16 | Int32 | Int64)) => self.integer(ty).map(drop),
            Some(Float32) => self.real().map(drop),
            Some(Float64) => self.double().map(drop),
            Some(Boolean) => self.boolean().map(drop),
            Some(Timestamp) => Err(self.mismatch(Timestamp)),
        }
    }

    fn time(self, style: TimeStyle) -> Result<i64> {
        match self {
            Self::Time(time) => Ok(time),
            Self::Text(text) => literal::timestamp(literal::text(text)?, style),
            Self::Binary(bytes) => Ok(binary(bytes, Type::Timestamptz)?.int()),
            _ => Err(self.mismatch(ColumnType::Timestamp)),
        }
    }

    /// The value for an integer column of type `ty`, which it is checked to fit.
    fn integer(self, ty: ColumnType) -> Result<i64> {
        let value = match (self, ty) {
            (Self::Integer(value), _) => value,
            (Self::Text(text), _) => literal::integer(literal::text(text)?)?,
            (Self::Number(number), _) => literal::whole(number)?,
            (Self::Float(value), _) if value.fract() == 0.0 => i64::try_from(value as i128)
                .map_err(|_| out_of_range(&value.to_string(), ty.sql_name()))?,
            (Self::Float(value), _) => {
                return Err(ErrorKind::BadData.error(format!("{value} is not an integer")));
            }
            (Self::Binary(bytes), ColumnType::Int16) => binary(bytes, Type::Int2)?.int(),
            (Self::Binary(bytes), ColumnType::Int32) => binary(bytes, Type::Int4)?.int(),
            (Self::Binary(bytes), _) => binary(bytes, Type::Int8)?.int(),
            _ => return Err(self.mismatch(ty)),
        };
        let fits = match ty {
            ColumnType::Int16 => i16::try_from(value).is_ok(),
            ColumnType::Int32 => i32::try_from(value).is_ok(),
            _ => true,
        };
        if fits { Ok(value) } else { Err(out_of_range(&value.to_string(), ty.sql_name())) }
    }

    #[inline]
    fn double(self) -> Result<f64> {
        match self {
            Self::Float(value) => Ok(value),
            Self::Integer(value) => Ok(value as f64),
            Self::Text(text) if let Some(value) = short_decimal(text) => Ok(value),
            Self::Number(number) if let Some(value) = short_decimal(number.as_bytes()) => Ok(value),
            Self::Text(text) => literal::float(literal::text(text)?),
            Self::Number(number) => literal::float(number),
            Self::Binary(bytes) => Ok(binary(bytes, Type::Float8)?.float()),
            _ => Err(self.mismatch(ColumnType::Float64)),
        }
    }

    fn real(self) -> Result<f32> {
        match self {
            Self::Float(value) => {
                let narrow = value as f32;
                let lost =
                    narrow.is_finite() != value.is_finite() || (narrow == 0.0 && value != 0.0);
                if lost { Err(out_of_range(&format!("{value:e}"), "real")) } else { Ok(narrow) }
            }
            Self::Integer(value) => Ok(value as f32),
            Self::Text(text) => literal::float(literal::text(text)?),
            Self::Number(number) => literal::float(number),
            Self::Binary(bytes) => Ok(binary(bytes, Type::Float4)?.float() as f32),
            _ => Err(self.mismatch(ColumnType::Float32)),
        }
    }

    fn boolean(self) -> Result<bool> {
        match self {
            Self::Boolean(value) => Ok(value),
            Self::Text(text) => literal::boolean(literal::text(text)?),
            Self::Binary(bytes) => Ok(matches!(binary(bytes, Type::Bool)?, Value::Bool(true))),
            _ => Err(self.mismatch(ColumnType::Boolean)),
        }
    }

    /// Passes its bytes as text, not yet checked, to `then`.
    #[inline(always)]
    fn with_text<T>(self, then: impl FnOnce(&[u8]) -> Result<T>) -> Result<T> {
        match self {
            Self::Text(bytes) | Self::Binary(bytes) => then(bytes),
            Self::Number(number) => then(number.as_bytes()),
            Self::Integer(value) => then(value.to_string().as_bytes()),
            _ => Err(self.mismatch(ColumnType::Text)),
        }
    }

    #[inline(always)]
    fn unless_null<T>(self, convert: impl FnOnce(Self) -> Result<T>) -> Result<Option<T>> {
        if matches!(self, Self::Null) { Ok(None) } else { convert(self).map(Some) }
    }
}

/// The value of up to 15 digits, with a minus or a point among them. The digits and the power of ten are both exact as
/// doubles, so their quotient is correctly rounded.
#[inline]
pub(super) fn short_decimal(text: &[u8]) -> Option<f64> {
    const POWERS: [f64; 15] =
        [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14];
    let digits = text.strip_prefix(b"-").unwrap_or(text);
    if digits.len() > POWERS.len() || !digits.first()?.is_ascii_digit() {
        return None;
    }
    let (mut whole, mut point) = (0i64, None);
    for (at, &byte) in digits.iter().enumerate() {
        match byte {
            b'0'..=b'9' => whole = 10 * whole + i64::from(byte - b'0'),
            b'.' if point.is_none() => point = Some(at),
            _ => return None,
        }
    }
    let value = whole as f64 / POWERS[point.map_or(0, |at| digits.len() - 1 - at)];
    Some(if digits.len() < text.len() { -value } else { value })
}

#[inline(always)]
fn binary(bytes: &[u8], ty: Type) -> Result<Value<'_>> {
    Ok(literal::binary(bytes, ty)?.0)
}

pub(super) fn null_key() -> Error {
    ErrorKind::NullKey
        .error("it is part of the primary key, and cannot be null")
        .with_hint("Give every row a value for every column of the primary key.")
}

/// Builds an Arrow array of one column's type.
pub(super) enum ArrayBuilder {
    Timestamp(TimestampMicrosecondBuilder, TimeStyle),
    Text(StringViewBuilder),
    Int16(Int16Builder),
    Int32(Int32Builder),
    Int64(Int64Builder),
    Float32(Float32Builder),
    Float64(Float64Builder),
    Boolean(BooleanBuilder),
}

impl ArrayBuilder {
    pub fn new(ty: ColumnType, style: TimeStyle) -> Self {
        match ty {
            ColumnType::Timestamp => Self::Timestamp(
                TimestampMicrosecondBuilder::new().with_data_type(ty.arrow()),
                style,
            ),
            ColumnType::Text => Self::Text(StringViewBuilder::new()),
            ColumnType::Int16 => Self::Int16(Int16Builder::new()),
            ColumnType::Int32 => Self::Int32(Int32Builder::new()),
            ColumnType::Int64 => Self::Int64(Int64Builder::new()),
            ColumnType::Float32 => Self::Float32(Float32Builder::new()),
            ColumnType::Float64 => Self::Float64(Float64Builder::new()),
            ColumnType::Boolean => Self::Boolean(BooleanBuilder::new()),
        }
    }

    pub fn push(&mut self, field: Field) -> Result<()> {
        let integer = |ty| field.unless_null(|field| field.integer(ty));
        match self {
            Self::Timestamp(array, style) => {
                array.append_option(field.unless_null(|field| field.time(*style))?);
            }
            Self::Text(array) if matches!(field, Field::Null) => array.append_null(),
            Self::Text(array) => {
                field.with_text(|text| literal::text(text).map(|text| array.append_value(text)))?;
            }
            Self::Int16(array) => {
                array.append_option(integer(ColumnType::Int16)?.map(|it| it as i16))
            }
            Self::Int32(array) => {
                array.append_option(integer(ColumnType::Int32)?.map(|it| it as i32))
            }
            Self::Int64(array) => array.append_option(integer(ColumnType::Int64)?),
            Self::Float32(array) => array.append_option(field.unless_null(Field::real)?),
            Self::Float64(array) => array.append_option(field.unless_null(Field::double)?),
            Self::Boolean(array) => array.append_option(field.unless_null(Field::boolean)?),
        }
        Ok(())
    }

    pub fn finish(self) -> ArrayRef {
        match self {
            Self::Timestamp(mut array, _) => Arc::new(array.finish()),
            Self::Text(mut array) => Arc::new(array.finish()),
            Self::Int16(mut array) => Arc::new(array.finish()),
            Self::Int32(mut array) => Arc::new(array.finish()),
            Self::Int64(mut array) => Arc::new(array.finish()),
            Self::Float32(mut array) => Arc::new(array.finish()),
            Self::Float64(mut array) => Arc::new(array.finish()),
            Self::Boolean(mut array) => Arc::new(array.finish()),
        }
    }
}

struct TagBuilder {
    ty: ColumnType,
    column: TagColumn,
    texts: HashMap<Box<[u8]>, u32>,
    integers: HashMap<i64, u32>,
}

impl TagBuilder {
    #[inline]
    fn push(&mut self, field: Field) -> Result<()> {
        let code = if self.ty == ColumnType::Text {
            field.with_text(|text| self.text_code(text))?
        } else {
            let (value, dictionary) = (field.integer(self.ty)?, &mut self.column.dictionary);
            *self.integers.entry(value).or_insert_with(|| add(dictionary, Tag::Integer(value)))
        };
        self.column.codes.push(code);
        Ok(())
    }

    fn text_code(&mut self, text: &[u8]) -> Result<u32> {
        let TagColumn { dictionary, codes } = &mut self.column;
        // A source lists its sensors in one order each time, and that is the dictionary's.
        let is_it = |&code: &u32| matches!(dictionary.get(code as usize), Some(Tag::Text(tag)) if tag.as_bytes() == text);
        if let Some(code) =
            codes.last().and_then(|&above| [above + 1, above].into_iter().find(is_it))
        {
            return Ok(code);
        }
        if let Some(&code) = self.texts.get(text) {
            return Ok(code);
        }
        Tag::check_length(text.len())?;
        let code = add(dictionary, literal::text(text)?.into());
        self.texts.insert(text.into(), code);
        Ok(code)
    }
}

fn add(dictionary: &mut Vec<Tag>, tag: Tag) -> u32 {
    dictionary.push(tag);
    (dictionary.len() - 1) as u32
}

/// Rows of one table, from fields that come in the order of a statement's columns.
///
/// After an error its columns are of unequal length, and it must be dropped.
pub(super) struct RowsBuilder {
    table: Arc<Table>,
    style: TimeStyle,
    /// The table's column, and its role, for each position of the statement.
    targets: Vec<(usize, ColumnRole)>,
    /// How many of those the statement gives. The rest get their defaults as each row is begun.
    width: usize,
    rules: Option<Arc<Rules>>,
    row_bytes: usize,
    made_bytes: usize,
    times: Vec<i64>,
    pub rounded_off: RoundedOff,
    /// The text of the last of `times`.
    time_above: Vec<u8>,
    tags: Vec<TagBuilder>,
    /// `None` for a column that the statement leaves out.
    values: Vec<Option<ArrayBuilder>>,
}

impl RowsBuilder {
    /// `given` must include each column of the primary key that the rules give no value.
    pub fn following(
        rules: Option<Arc<Rules>>,
        table: Arc<Table>,
        given: &[usize],
        style: TimeStyle,
    ) -> Self {
        let implied = rules.as_ref().map_or(Vec::new(), |it| it.implied(given));
        let (row_bytes, columns) = (table.row_bytes(), [given, &implied].concat());
        let tag = |&column: &usize| TagBuilder {
            ty: table.columns[column].ty,
            column: TagColumn::default(),
            texts: HashMap::default(),
            integers: HashMap::default(),
        };
        let value = |column: &usize| {
            columns.contains(column).then(|| ArrayBuilder::new(table.columns[*column].ty, style))
        };
        Self {
            style,
            targets: columns.iter().map(|&column| (column, table.role(column))).collect(),
            width: given.len(),
            rules,
            row_bytes,
            made_bytes: 0,
            times: Vec::new(),
            rounded_off: RoundedOff::default(),
            time_above: Vec::new(),
            tags: table.tags.iter().map(tag).collect(),
            values: table.values.iter().map(value).collect(),
            table,
        }
    }

    /// Gives the next rows other defaults.
    pub fn follow(&mut self, rules: Rules) {
        self.rules = Some(rules.into());
    }

    pub fn has_rules(&self) -> bool {
        self.rules.is_some()
    }

    /// The number of fields in a row.
    pub fn width(&self) -> usize {
        self.width
    }

    /// The name of the column at this position of the statement.
    pub fn name(&self, position: usize) -> &str {
        &self.table.columns[self.targets[position].0].name
    }

    /// The times of the rows so far.
    pub fn times(&self) -> &[i64] {
        &self.times
    }

    pub fn is_empty(&self) -> bool {
        self.times.is_empty()
    }

    /// Whether the column at this position of the statement is part of the key.
    #[inline]
    pub fn is_key(&self, position: usize) -> bool {
        !matches!(self.targets[position].1, ColumnRole::Value(_))
    }

    /// What the last row has in the tag at this position of the statement.
    pub fn last_tag(&self, position: usize) -> &Tag {
        let ColumnRole::Tag(tag) = self.targets[position].1 else { unreachable!("it is a tag") };
        let TagColumn { dictionary, codes } = &self.tags[tag].column;
        &dictionary[codes[codes.len() - 1] as usize]
    }

    /// Whether a text there can be [repeated](Self::repeat). That of a tag whose times are rounded must be noted for each row.
    #[inline]
    pub fn may_repeat(&self, position: usize) -> bool {
        let is_rounded = |rules: &Arc<Rules>| rules.rounds_tag(self.targets[position].0);
        self.is_key(position) && !self.rules.as_ref().is_some_and(is_rounded)
    }

    /// Adds the same field of the key as the row above has.
    #[inline]
    pub fn repeat(&mut self, position: usize) {
        if position == 0 && self.width < self.targets.len() {
            self.push_implied().expect("the row above took the same defaults");
        }
        match self.targets[position].1 {
            ColumnRole::Time => {
                self.rounded_off.repeat(self.times.len());
                self.times.push(self.times[self.times.len() - 1]);
            }
            ColumnRole::Tag(tag) => {
                let codes = &mut self.tags[tag].column.codes;
                codes.push(codes[codes.len() - 1]);
            }
            ColumnRole::Value(_) => unreachable!("only fields of the key are repeated"),
        }
    }

    /// About the memory that the rows take in a replica.
    pub fn bytes(&self) -> usize {
        let distinct: usize = self.tags.iter().map(|tag| tag.column.dictionary.len()).sum();
        self.times.len() * self.row_bytes + distinct * DISTINCT_TAG_BYTES + self.made_bytes
    }

    /// The memory of the rows' texts and defaults, which may be any number of times what was sent.
    pub fn made_bytes(&self) -> usize {
        self.made_bytes
    }

    /// One for the same columns, with no rows.
    fn emptied(&self) -> Self {
        let columns: Vec<usize> =
            self.targets[..self.width].iter().map(|&(column, _)| column).collect();
        Self::following(self.rules.clone(), self.table.clone(), &columns, self.style)
    }

    /// Adds the field at `position` of a row. The caller says which row an error is in.
    #[inline]
    pub fn push(&mut self, position: usize, field: Field) -> Result<()> {
        match self.rules {
            None => self.push_stored(position, field),
            Some(_) => {
                self.push_by_rules(position, |rules, column, push| {
                    rules.with_stored(column, field, push)
                })?;
                if let (Field::Text(text), Some(row)) = (field, self.row_of_rounded_tag(position)) {
                    self.rounded_off.note_tag(row, nanoseconds_in(text).unwrap_or(0));
                }
                Ok(())
            }
        }
    }

    /// The last row, if the column at `position` is a tag whose times are rounded.
    fn row_of_rounded_tag(&self, position: usize) -> Option<usize> {
        let (column, ColumnRole::Tag(tag)) = self.targets[position] else { return None };
        self.rules.as_ref()?.rounds_tag(column).then(|| self.tags[tag].column.codes.len() - 1)
    }

    /// Says that the field which was just added was computed from a time with these nanoseconds.
    pub fn note_nanoseconds(&mut self, position: usize, nanos: i64) {
        if let Some(row) = self.row_of_rounded_tag(position) {
            self.rounded_off.note_tag(row, nanos);
        } else if matches!(self.targets[position].1, ColumnRole::Time) {
            let row = self.times.len() - 1;
            self.rounded_off.note(row, nanos, self.times[row]);
        }
    }

    /// Whether the column at this position of the statement is stored as text.
    #[inline]
    pub fn is_text(&self, position: usize) -> bool {
        self.table.columns[self.targets[position].0].ty == ColumnType::Text
    }

    /// Adds the default of the column at `position`.
    pub fn push_default(&mut self, position: usize) -> Result<()> {
        match self.rules {
            None => self.push_stored(position, Field::Null),
            Some(_) => {
                self.push_by_rules(position, |rules, column, push| push(rules.default(column)?))
            }
        }
    }

    /// Adds the one value of an array.
    pub fn push_array(&mut self, position: usize, array: &ArrayRef) -> Result<()> {
        let style = self.style;
        if self.rules.as_ref().is_some_and(|it| it.converts(self.targets[position].0)) {
            self.push_by_rules(position, |rules, column, push| {
                push(Fields::new(&rules.array(column, array).map_err(|it| it.1)?, style)?.get(0))
            })?;
        } else {
            let fields =
                Fields::for_type(array, self.table.columns[self.targets[position].0].ty, style);
            let fields = fields.map_err(|error| in_column(error, self.name(position)))?;
            self.push(position, fields.get(0))?;
        }
        self.note_source(position, array);
        Ok(())
    }

    /// Adds what `store` makes of a value, given the rules, the table's column, and a way to add a field.
    fn push_by_rules(
        &mut self,
        position: usize,
        store: impl FnOnce(&Rules, usize, &mut dyn FnMut(Field) -> Result<()>) -> Result<()>,
    ) -> Result<()> {
        let rules = self.rules.clone().expect("the caller has looked");
        if position == 0 {
            self.push_implied()?;
        }
        let stored =
            store(&rules, self.targets[position].0, &mut |field| self.store(position, field));
        stored.map_err(|error| in_column(error, self.name(position)))
    }

    fn push_implied(&mut self) -> Result<()> {
        (self.width..self.targets.len()).try_for_each(|position| self.push_default(position))
    }

    /// Adds a field that is stored as it is.
    #[inline]
    pub fn push_stored(&mut self, position: usize, field: Field) -> Result<()> {
        self.store(position, field).map_err(|error| in_column(error, self.name(position)))
    }

    #[inline]
    fn store(&mut self, position: usize, field: Field) -> Result<()> {
        match self.targets[position].1 {
            ColumnRole::Time => self.push_time(field),
            ColumnRole::Tag(tag) => {
                let tag = &mut self.tags[tag];
                let distinct = tag.column.dictionary.len();
                tag.push(field)?;
                self.made_bytes += tag.column.dictionary.get(distinct).map_or(0, Tag::text_bytes);
                Ok(())
            }
            ColumnRole::Value(value) => {
                if matches!(self.values[value], Some(ArrayBuilder::Text(_))) {
                    self.made_bytes += match field {
                        Field::Text(text) | Field::Binary(text) => text.len(),
                        Field::Number(digits) => digits.len(),
                        _ => 0,
                    };
                }
                if position >= self.width {
                    self.made_bytes += size_of::<u64>();
                }
                self.values[value].as_mut().expect("every target has a builder").push(field)
            }
        }
    }

    /// Says that the field which was just added came from this array of one value.
    fn note_source(&mut self, position: usize, sent: &ArrayRef) {
        if let Some(row) = self.row_of_rounded_tag(position) {
            self.rounded_off.note_tags(row, sent);
        } else if matches!(self.targets[position].1, ColumnRole::Time) {
            let row = self.times.len() - 1;
            self.rounded_off.note_array(row, sent, &self.times[row..]);
        }
    }

    fn push_time(&mut self, mut field: Field) -> Result<()> {
        if let Field::Binary(bytes) = &mut field {
            *bytes = self.rounded_off.note_binary(self.times.len(), bytes);
        }
        let text = if let Field::Text(text) = field { text } else { &[] };
        let time = match self.times.last() {
            Some(&above) if !text.is_empty() && text == self.time_above => {
                self.rounded_off.repeat(self.times.len());
                above
            }
            _ => {
                text.clone_into(&mut self.time_above);
                let time = field.time(self.style)?;
                self.rounded_off.note_text(self.times.len(), text, time);
                time
            }
        };
        self.times.push(time);
        Ok(())
    }

    /// Takes the rows so far, and starts again.
    pub fn take(&mut self) -> Rows {
        let empty = self.emptied();
        let Self { table, times, tags, values, .. } = std::mem::replace(self, empty);
        let mut nulls = Nulls::new(times.len());
        let array = |(builder, &column): (Option<ArrayBuilder>, &usize)| match builder {
            Some(builder) => builder.finish(),
            None => nulls.of(&table.columns[column].ty.arrow()),
        };
        let keys = Keys::new(&times, tags.into_iter().map(|tag| tag.column).collect());
        Rows::new(keys, values.into_iter().zip(&table.values).map(array).collect())
    }
}

#[cold]
pub(super) fn in_column(error: Error, name: &str) -> Error {
    error.context(format_args!("column \"{name}\""))
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn a_short_decimal_is_the_double_that_the_full_parser_gives(text in "-?[0-9]{0,16}[.]?[0-9]{0,16}[.e-]?") {
            if let Some(value) = short_decimal(text.as_bytes()) {
                assert_eq!(Ok(value.to_bits()), literal::float(&text).map(f64::to_bits));
            }
        }
    }

    #[test]
    fn a_column_takes_only_what_it_can_hold() {
        use {ColumnType::*, ErrorKind::*};
        for (ty, field, refusal) in [
            (Int16, Field::Number("32767.00"), None),
            (Int16, Field::Number("1e3"), None),
            (Int16, Field::Text(b"32768"), Some(NumberOutOfRange)),
            (Int32, Field::Number("1.5"), Some(InvalidText)),
            (Int64, Field::Float(f64::NAN), Some(BadData)),
            (Int64, Field::Float(1e19), Some(NumberOutOfRange)),
            (Int64, Field::Binary(&[0; 4]), Some(InvalidBinary)),
            (Float32, Field::Float(f64::INFINITY), None),
            (Float32, Field::Float(1e39), Some(NumberOutOfRange)),
            (Float64, Field::Boolean(true), Some(BadData)),
            (Timestamp, Field::Integer(0), Some(BadData)),
            (Text, Field::Integer(7), None),
            (Text, Field::Text(b"\xff"), Some(BadData)),
            (Text, Field::Text(b"a\0"), Some(BadData)),
            (Boolean, Field::Text(b"maybe"), Some(InvalidText)),
        ] {
            let pushed = ArrayBuilder::new(ty, TimeStyle::UTC).push(field);
            assert_eq!(pushed.err().map(|error| error.kind), refusal, "{ty:?} {field:?}");
        }
    }
}

//! A column's values as the fields of rows: counted, delimited or JSON.
//!
//! A value is written straight to its place, and mended there in the rare case that it needs quotes.

use arrow::array::timezone::Tz;
use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{FieldRef, Schema};
use bytes::{BufMut, BytesMut};
use pgwire::api::Type;
use trefoil_model::Result;
use trefoil_sql::statement::Delimited;

use super::encode::Column;
use super::outbox::with_length;
use super::types;

/// How fields are told apart.
#[derive(Clone, Copy)]
pub(crate) enum Framing<'a> {
    /// Each follows its length, as in a `DataRow` and in binary `COPY`.
    Counted {
        binary: bool,
    },
    Delimited(&'a Delimited),
    /// As `to_json` gives a value.
    Json,
}

impl<'a> Framing<'a> {
    /// What parts two fields.
    pub fn between(self) -> Option<u8> {
        match self {
            Self::Counted { .. } => None,
            Self::Delimited(format) => Some(format.delimiter),
            Self::Json => Some(b','),
        }
    }

    /// The field of a null.
    pub fn null(self) -> &'a [u8] {
        match self {
            Self::Counted { .. } => &[0xff; 4],
            Self::Delimited(format) => format.null.as_bytes(),
            Self::Json => b"null",
        }
    }
}

/// One column of a batch, ready to be written.
pub(super) struct Fields {
    nulls: Option<NullBuffer>,
    null: Box<[u8]>,
    values: Values,
}

enum Values {
    Each(Column, Frame),
    /// Where each array begins among the elements of all.
    JsonArrays(OffsetBuffer<i32>, Box<Fields>),
}

/// What a [`Framing`] comes to for one type.
enum Frame {
    Counted,
    Bare,
    Delimited(Box<Delimited>),
    JsonBoolean,
    JsonNumber,
    JsonTime { has_zone: bool },
    JsonText,
}

impl Fields {
    /// `ty` is [`types::postgres`] of the array's type.
    pub fn new(array: &ArrayRef, ty: &Type, framing: Framing, zone: Tz) -> Result<Self> {
        let values = match (framing, array.as_list_opt::<i32>()) {
            (Framing::Json, Some(lists)) => {
                let element = types::postgres(lists.values().data_type());
                let elements = Self::new(lists.values(), &element, framing, zone)?;
                Values::JsonArrays(lists.offsets().clone(), elements.into())
            }
            _ => {
                let binary = matches!(framing, Framing::Counted { binary: true });
                Values::Each(Column::new(array, ty, binary, zone)?, Frame::of(framing, ty))
            }
        };
        let nulls = array.logical_nulls().filter(|nulls| nulls.null_count() > 0);
        Ok(Self { nulls, null: framing.null().into(), values })
    }

    /// Whether no finite number needs quotes or escapes.
    pub fn spares_numbers(&self) -> bool {
        matches!(self.values, Values::Each(_, Frame::Counted | Frame::Bare | Frame::JsonNumber))
    }

    #[inline]
    pub fn write(&self, row: usize, out: &mut BytesMut) {
        match &self.values {
            _ if self.nulls.as_ref().is_some_and(|it| it.is_null(row)) => out.put_slice(&self.null),
            Values::Each(column, Frame::Counted) => {
                with_length(out, 0, |out| column.write(row, out))
            }
            Values::Each(column, Frame::Bare) => column.write(row, out),
            Values::Each(column, frame) => frame.write(column, row, out),
            Values::JsonArrays(offsets, elements) => {
                out.put_u8(b'[');
                let items = offsets[row]..offsets[row + 1];
                separated(items, b',', out, |at, out| elements.write(at as usize, out));
                out.put_u8(b']');
            }
        }
    }
}

impl Frame {
    fn of(framing: Framing, ty: &Type) -> Self {
        let is_number =
            [Type::INT2, Type::INT4, Type::INT8, Type::FLOAT4, Type::FLOAT8, Type::NUMERIC]
                .contains(ty);
        let is_time = [Type::TIMESTAMP, Type::TIMESTAMPTZ].contains(ty);
        match framing {
            Framing::Counted { .. } => Self::Counted,
            Framing::Delimited(format) if (is_number || is_time) && spares_numbers(format) => {
                Self::Bare
            }
            Framing::Delimited(format) => Self::Delimited(format.clone().into()),
            Framing::Json if *ty == Type::BOOL => Self::JsonBoolean,
            Framing::Json if is_number => Self::JsonNumber,
            Framing::Json if is_time => Self::JsonTime { has_zone: *ty == Type::TIMESTAMPTZ },
            Framing::Json => Self::JsonText,
        }
    }

    fn write(&self, column: &Column, row: usize, out: &mut BytesMut) {
        let is_string = matches!(self, Self::JsonTime { .. } | Self::JsonText);
        if is_string {
            out.extend_from_slice(b"\"");
        }
        let start = out.len();
        column.write(row, out);
        let text = &mut out[start..];
        let is_escaped = |byte: &u8| matches!(byte, ..b' ' | b'"' | b'\\');
        match self {
            Self::Delimited(format) if !is_bare(text, format) => {
                delimited_field(&cut_off(out, start), format, out);
            }
            Self::JsonBoolean if text == b"t" => out.put_slice(b"rue"),
            Self::JsonBoolean => out.put_slice(b"alse"),
            // JSON has no NaN and no infinities, so those are strings.
            Self::JsonNumber if !text.last().is_some_and(u8::is_ascii_digit) => {
                json_string(&cut_off(out, start), out);
            }
            // ISO 8601 has a T, and JavaScript needs the minutes of an offset.
            Self::JsonTime { has_zone } => {
                text.iter_mut().find(|byte| **byte == b' ').into_iter().for_each(|it| *it = b'T');
                match text {
                    [.., b'+' | b'-', _, _] if *has_zone => out.extend_from_slice(b":00\""),
                    _ => out.extend_from_slice(b"\""),
                }
            }
            Self::JsonText if text.iter().any(is_escaped) => {
                json_string(&cut_off(out, start - 1)[1..], out);
            }
            Self::JsonText => out.extend_from_slice(b"\""),
            _ => {}
        }
    }
}

fn cut_off(out: &mut BytesMut, start: usize) -> Vec<u8> {
    let end = out[start..].to_vec();
    out.truncate(start);
    end
}

fn json_string(text: &[u8], out: &mut BytesMut) {
    serde_json::to_writer(out.writer(), &String::from_utf8_lossy(text))
        .expect("a buffer takes any text");
}

/// Whether no number and no time needs quotes or escapes.
fn spares_numbers(format: &Delimited) -> bool {
    let may_occur = |byte: u8| byte.is_ascii_alphanumeric() || b"+-.: ".contains(&byte);
    !may_occur(format.delimiter)
        && !format.quoting.as_ref().is_some_and(|it| may_occur(it.quote))
        && (format.null.is_empty() || !format.null.bytes().all(may_occur))
}

/// Whether a text is read back as it is.
fn is_bare(text: &[u8], format: &Delimited) -> bool {
    let [first, second] = format.quoting.as_ref().map_or(*b"\\\t", |it| [it.quote; 2]);
    let is_special = |byte: u8| [format.delimiter, first, second, b'\n', b'\r'].contains(&byte);
    let is_ambiguous = || text == format.null.as_bytes() || text == b"\\.";
    !(text.iter().copied().any(is_special) || format.quoting.is_some() && is_ambiguous())
}

/// Writes text so that reading it back gives the same text, and never null or the end mark.
pub(crate) fn delimited_field(text: &[u8], format: &Delimited, out: &mut BytesMut) {
    if is_bare(text, format) {
        return out.put_slice(text);
    }
    let Some(quoting) = &format.quoting else {
        for &byte in text {
            match byte {
                b'\n' => out.put_slice(b"\\n"),
                b'\r' => out.put_slice(b"\\r"),
                b'\t' => out.put_slice(b"\\t"),
                _ if byte == b'\\' || byte == format.delimiter => out.put_slice(&[b'\\', byte]),
                _ => out.put_u8(byte),
            }
        }
        return;
    };
    out.put_u8(quoting.quote);
    for &byte in text {
        if byte == quoting.quote || byte == quoting.escape {
            out.put_u8(quoting.escape);
        }
        out.put_u8(byte);
    }
    out.put_u8(quoting.quote);
}

/// Writes some items with a byte between them.
fn separated<T>(
    items: impl IntoIterator<Item = T>,
    between: u8,
    out: &mut BytesMut,
    mut write: impl FnMut(T, &mut BytesMut),
) {
    for (at, item) in items.into_iter().enumerate() {
        if at > 0 {
            out.extend_from_slice(&[between]);
        }
        write(item, out);
    }
}

/// Writes the line of the columns' names.
pub(crate) fn header(schema: &Schema, format: &Delimited, out: &mut BytesMut) {
    let name = |it: &FieldRef, out: &mut _| delimited_field(it.name().as_bytes(), format, out);
    separated(schema.fields(), format.delimiter, out, name);
    out.put_u8(b'\n');
}

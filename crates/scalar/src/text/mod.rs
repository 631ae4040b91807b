//! The text form of every type, in both directions, and patterns that match texts.

mod array;
mod pattern;

use std::fmt::{self, Write};

pub use array::for_each_element;
pub(crate) use pattern::{Pattern, Patterns, is_like, like_pattern, similar_to_regex};
use trefoil_model::{Error, ErrorKind, Result};

use crate::number::{parse_float, parse_integer, write_float};
use crate::time::{self, Moment};
use crate::{Numeric, TimeStyle, Type, Value, Zone};

/// Case is changed a character at a time, so that `ß` stays as it is.
fn upper(character: char) -> char {
    let mut changed = character.to_uppercase();
    changed.next().filter(|_| changed.len() == 0).unwrap_or(character)
}

fn lower(character: char) -> char {
    character.to_lowercase().next().unwrap_or(character)
}

/// The characters that have a case and a class, which a text's collation decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Letters {
    Unicode,
    /// As in the C collation.
    Ascii,
}

impl Letters {
    pub fn include(self, character: char) -> bool {
        self == Self::Unicode || character.is_ascii()
    }

    pub fn upper(self, character: char) -> char {
        if self.include(character) { upper(character) } else { character }
    }

    pub fn lower(self, character: char) -> char {
        if self.include(character) { lower(character) } else { character }
    }
}

/// As much of a client's text as an error message should repeat.
pub fn excerpt(text: &str) -> String {
    const MOST: usize = 60;
    let shown = text[..text.floor_char_boundary(MOST)].replace('\0', "\\0");
    if text.len() > MOST { shown + "..." } else { shown }
}

pub(crate) fn invalid_input(text: &str, ty: Type) -> Error {
    let message = format!("invalid input syntax for type {ty}: \"{}\"", excerpt(text));
    ErrorKind::InvalidText.error(message)
}

/// Without the white space that may surround a value.
pub(crate) fn trim_space(text: &str) -> &str {
    text.trim_matches(is_space)
}

fn is_space(character: char) -> bool {
    character.is_ascii_whitespace() || character == '\x0b'
}

/// Reads a value of any type.
pub fn parse(text: &str, ty: Type, style: TimeStyle) -> Result<Value<'static>> {
    Ok(match ty {
        Type::Unknown | Type::Text | Type::Varchar => text.into(),
        Type::Bool => parse_bool(text)?.into(),
        Type::Int2 | Type::Int4 | Type::Int8 | Type::Oid => parse_integer(text, ty)?.into(),
        Type::Numeric => Numeric::parse(text)?.into(),
        Type::Float4 => f64::from(parse_float::<f32>(text)?).into(),
        Type::Float8 | Type::Decimal => parse_float::<f64>(text)?.into(),
        Type::Bytea => parse_bytes(text)?.into(),
        Type::Date | Type::Timestamp | Type::Timestamptz => {
            Moment::parse_in(text, ty, style.order)?.value(ty, style.zone)?.into()
        }
        Type::Time => time::parse_time(text, style.order)?.into(),
        Type::Interval => time::parse_interval(text, None)?.into(),
        Type::Array(element) => array::parse(text, *element, style)?.into(),
    })
}

/// Reads a boolean, or any start of one that is not ambiguous.
pub fn parse_bool(text: &str) -> Result<bool> {
    let word = trim_space(text).to_ascii_lowercase();
    let among = |words: [&str; 4]| words.iter().any(|it| it.starts_with(&word));
    match (among(["true", "yes", "on", "1"]), among(["false", "no", "off", "0"])) {
        (is_true, is_false) if is_true != is_false => Ok(is_true),
        _ => Err(invalid_input(text, Type::Bool)),
    }
}

/// Reads `\x` and hex digits, or bytes as they are with backslashes before octal ones.
pub(crate) fn parse_bytes(text: &str) -> Result<Vec<u8>> {
    if let Some(hex) = text.strip_prefix("\\x") {
        return parse_hex(hex);
    }
    let (mut rest, mut bytes) = (text.as_bytes(), Vec::new());
    loop {
        let (byte, length) = match *rest {
            [] => return Ok(bytes),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [b'\\', a @ b'0'..=b'3', b @ b'0'..=b'7', c @ b'0'..=b'7', ..] => {
                ((a & 7) << 6 | (b & 7) << 3 | (c & 7), 4)
            }
            [b'\\', ..] => return Err(invalid_input(text, Type::Bytea)),
            [byte, ..] => (byte, 1),
        };
        bytes.push(byte);
        rest = &rest[length..];
    }
}

pub(crate) fn parse_hex(text: &str) -> Result<Vec<u8>> {
    let pairs = text.split_ascii_whitespace().flat_map(|word| word.as_bytes().chunks(2));
    let digit = |byte: Option<&u8>| char::from(*byte?).to_digit(16);
    let bytes = pairs.map(|pair| Some((digit(pair.first())? << 4 | digit(pair.get(1))?) as u8));
    let invalid = || ErrorKind::InvalidParameter.error("invalid hexadecimal data");
    bytes.collect::<Option<_>>().ok_or_else(invalid)
}

pub(crate) fn hex(bytes: &[u8]) -> String {
    let digits = bytes.iter().flat_map(|byte| [byte >> 4, byte & 15]);
    digits.filter_map(|digit| char::from_digit(digit.into(), 16)).collect()
}

/// Writes a value as a client in `zone` is sent it. Null is written as nothing.
pub fn write(value: &Value, ty: Type, zone: Zone, out: &mut impl Write) -> fmt::Result {
    match (value, ty) {
        (Value::Null, _) => Ok(()),
        (&Value::Bool(it), _) => out.write_char(if it { 't' } else { 'f' }),
        (&Value::Int(days), Type::Date) => time::write_date(days, out),
        (&Value::Int(clock), Type::Time) => time::write_clock(clock.unsigned_abs(), out),
        (&Value::Int(it), Type::Timestamp) => time::write_timestamp(it, None, out),
        (&Value::Int(it), Type::Timestamptz) => time::write_timestamp(it, Some(zone), out),
        (Value::Int(it), _) => write!(out, "{it}"),
        (&Value::Float(it), Type::Float4) => write_float(it as f32, out),
        (&Value::Float(it), _) => write_float(it, out),
        (Value::Numeric(it), _) => write!(out, "{it}"),
        (Value::Text(it), _) => out.write_str(it),
        (Value::Bytes(it), _) => write!(out, "\\x{}", hex(it)),
        (&Value::Interval(it), _) => time::write_interval(it, out),
        (Value::Array(items), _) => array::write(items, ty.element().unwrap_or(ty), zone, out),
    }
}

/// What [`write()`] writes.
pub fn shown(value: &Value, ty: Type, zone: Zone) -> String {
    let mut text = String::new();
    write(value, ty, zone, &mut text).expect("a string takes any text");
    text
}

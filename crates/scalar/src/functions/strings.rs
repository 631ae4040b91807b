//! The operators and functions on texts and bytes. Positions count characters, from 1.

use std::collections::HashMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use md5::{Digest, Md5};
use sha2::Sha256;
use trefoil_model::{Error, ErrorKind, Result};

use super::Table;
use crate::function::{Context, check_size};
use crate::number::{out_of_range, read_by_picture, write_by_picture};
use crate::text::{self, excerpt, hex};
use crate::{Numeric, Type, Value};

/// The key words that cannot be a name without quotes.
const KEY_WORDS: &str = include_str!("key_words.txt");

fn invalid(message: impl Into<String>) -> Error {
    ErrorKind::InvalidParameter.error(message)
}

pub(super) fn add_to(table: &mut Table) {
    table.strict("||(text, text) text", |a, _| Ok([a[0].text(), a[1].text()].concat().into()));
    table.widened("||(text, any) text; ||(any, text) text", "text, text");
    table.lenient("concat(any...) text", |a, cx| join("", a, &cx.types, cx));
    table.lenient("concat_ws(text, any...) text", |a, cx| match a[0].non_null() {
        Some(separator) => join(separator.text(), &a[1..], &cx.types[1..], cx),
        None => Ok(Value::Null),
    });
    table.lenient("format(text) text; format(text, any...) text", format);

    table.strict("length char_length character_length(text) int4", |a, _| {
        Ok(a[0].text().chars().count().into())
    });
    table.strict("octet_length(text) int4; length octet_length(bytea) int4", |a, _| {
        Ok(a[0].heap_bytes().into())
    });
    table.strict("bit_length(text) int4; bit_length(bytea) int4", |a, _| {
        Ok((a[0].heap_bytes() * 8).into())
    });
    table.strict("lower(text) text", |a, cx| {
        Ok(a[0].text().chars().map(|it| cx.letters.lower(it)).collect::<String>().into())
    });
    table.strict("upper(text) text", |a, cx| {
        Ok(a[0].text().chars().map(|it| cx.letters.upper(it)).collect::<String>().into())
    });
    table.strict("initcap(text) text", |a, cx| {
        let before = std::iter::once(' ').chain(a[0].text().chars());
        let case = |(it, before): (char, char)| {
            let is_within_word = before.is_alphanumeric() && cx.letters.include(before);
            if is_within_word { cx.letters.lower(it) } else { cx.letters.upper(it) }
        };
        Ok(a[0].text().chars().zip(before).map(case).collect::<String>().into())
    });
    table.strict("ascii(text) int4", |a, _| {
        Ok(Value::Int(a[0].text().chars().next().map_or(0, |it| it as i64)))
    });
    table.strict("chr(int4) text", |a, _| match (a[0].int(), char::from_u32(a[0].int() as u32)) {
        (..=-1, _) => Err(invalid("character number must be positive")),
        (1.., Some(character)) => Ok(character.to_string().into()),
        (code, _) => {
            Err(ErrorKind::TooLarge.error(format!("a text cannot have the character {code}")))
        }
    });
    table.strict("reverse(text) text", |a, _| {
        Ok(a[0].text().chars().rev().collect::<String>().into())
    });
    table.strict("starts_with ^@(text, text) bool", |a, _| {
        Ok(a[0].text().starts_with(a[1].text()).into())
    });
    table.strict("strpos position(text, text) int4", |a, _| {
        Ok(a[0]
            .text()
            .find(a[1].text())
            .map_or(0, |at| a[0].text()[..at].chars().count() + 1)
            .into())
    });
    table.strict("quote_ident(text) text", |a, _| Ok(quote_name(a[0].text()).into()));
    table.strict("quote_literal(text) text", |a, _| Ok(quote(&a[0]).into()));
    table.lenient("quote_nullable(text) text", |a, _| Ok(quote(&a[0]).into()));
    table.widened("quote_literal quote_nullable(any) text", "text");

    parts(table);
    growing(table);
    numbers(table);
    bytes(table);
}

/// Functions that take a part of a text.
fn parts(table: &mut Table) {
    table.strict(
        "substr substring(text, int4) text; substr substring(text, int4, int4) text",
        |a, _| Ok(substring(a[0].text(), a[1].int(), a.get(2).map(Value::int))?.into()),
    );
    table.strict("left(text, int4) text", |a, _| Ok(split_at(a[0].text(), a[1].int()).0.into()));
    table.strict("right(text, int4) text", |a, _| {
        // PostgreSQL cannot negate the least integer, and then drops nothing.
        if a[1].int() == i64::from(i32::MIN) {
            return Ok(a[0].owned());
        }
        Ok(if a[1].int() == 0 { "" } else { split_at(a[0].text(), -a[1].int()).1 }.into())
    });
    table.strict("overlay(text, text, int4) text; overlay(text, text, int4, int4) text", |a, _| {
        let count = a.get(3).map_or_else(|| a[1].text().chars().count() as i64, Value::int);
        let before = substring(a[0].text(), 1, Some(a[2].int() - 1))?;
        let end = i32::try_from(a[2].int() + count).map_err(|_| out_of_range(Type::Int4))?;
        Ok([before, a[1].text(), substring(a[0].text(), end.into(), None)?].concat().into())
    });
    fn among(a: &[Value]) -> impl Fn(char) -> bool {
        move |it| a.get(1).map_or(" ", Value::text).contains(it)
    }
    table.strict("ltrim(text) text; ltrim(text, text) text", |a, _| {
        Ok(a[0].text().trim_start_matches(among(a)).into())
    });
    table.strict("rtrim(text) text; rtrim(text, text) text", |a, _| {
        Ok(a[0].text().trim_end_matches(among(a)).into())
    });
    table.strict("btrim(text) text; btrim(text, text) text", |a, _| {
        Ok(a[0].text().trim_matches(among(a)).into())
    });
    table.strict("split_part(text, text, int4) text", |a, _| {
        let (text, separator) = (a[0].text(), a[1].text());
        let parts = || text.splitn(if separator.is_empty() { 1 } else { usize::MAX }, separator);
        let at = match a[2].int() {
            0 => return Err(invalid("field position must not be zero")),
            place @ 1.. => place - 1,
            place => parts().count() as i64 + place,
        };
        Ok(parts().nth(at as usize).unwrap_or("").into())
    });
    table.strict("translate(text, text, text) text", |a, _| {
        let (mut changes, mut replacements) = (HashMap::new(), a[2].text().chars());
        for from in a[1].text().chars() {
            changes.entry(from).or_insert(replacements.next());
        }
        let change = |it| changes.get(&it).copied().unwrap_or(Some(it));
        Ok(a[0].text().chars().filter_map(change).collect::<String>().into())
    });
}

/// Functions whose result can be far larger than their arguments.
fn growing(table: &mut Table) {
    table.strict("repeat(text, int4) text", |a, _| {
        check_size(a[0].text().len() * a[1].int().max(0) as usize)?;
        Ok(a[0].text().repeat(a[1].int().max(0) as usize).into())
    });
    table.strict("replace(text, text, text) text", |a, _| match a[1].text() {
        "" => Ok(a[0].owned()),
        from => {
            check_size(a[0].text().matches(from).count() * a[2].text().len())?;
            Ok(a[0].text().replace(from, a[2].text()).into())
        }
    });
    fn padding<'a>(a: &'a [Value]) -> Result<(&'a str, String)> {
        let length = a[1].int().max(0);
        check_size(length as usize)?;
        let kept = split_at(a[0].text(), length).0;
        let fill = a.get(2).map_or(" ", Value::text).chars().cycle();
        Ok((kept, fill.take(length as usize - kept.chars().count()).collect()))
    }
    table.strict("lpad(text, int4) text; lpad(text, int4, text) text", |a, _| {
        padding(a).map(|(kept, fill)| (fill + kept).into())
    });
    table.strict("rpad(text, int4) text; rpad(text, int4, text) text", |a, _| {
        padding(a).map(|(kept, fill)| [kept, &fill].concat().into())
    });
}

/// Functions between numbers and texts.
fn numbers(table: &mut Table) {
    table.strict("to_char(numeric, text) text", |a, _| {
        Ok(write_by_picture(a[0].numeric(), None, a[1].text())?.into())
    });
    table.strict("to_char(int4, text) text", |a, _| {
        crate::number::check_shift(a[0].int(), a[1].text())?;
        Ok(write_by_picture(&a[0].int().into(), None, a[1].text())?.into())
    });
    table.widened("to_char(int8, text) text", "numeric, text");
    table.strict("to_char(float4, text) text; to_char(float8, text) text", |a, cx| {
        let float = Some((a[0].float(), if cx.types[0] == Type::Float4 { 6 } else { 15 }));
        Ok(write_by_picture(&Numeric::of_float(a[0].float(), None), float, a[1].text())?.into())
    });
    table.strict("to_number(text, text) numeric", |a, _| {
        Ok((!a[1].text().is_empty())
            .then(|| read_by_picture(a[0].text(), a[1].text()))
            .transpose()?
            .into())
    });
    table.strict("to_hex(int4) text", |a, _| Ok(format!("{:x}", a[0].int() as i32).into()));
    table.strict("to_hex(int8) text", |a, _| Ok(format!("{:x}", a[0].int()).into()));
}

fn bytes(table: &mut Table) {
    table.strict("||(bytea, bytea) bytea", |a, _| Ok([a[0].bytes(), a[1].bytes()].concat().into()));
    table.strict("md5(text) text", |a, _| Ok(hex(&Md5::digest(a[0].text())).into()));
    table.strict("md5(bytea) text", |a, _| Ok(hex(&Md5::digest(a[0].bytes())).into()));
    table.strict("sha256(bytea) bytea", |a, _| Ok(Sha256::digest(a[0].bytes()).to_vec().into()));
    table.strict("encode(bytea, text) text", |a, _| match &*a[1].text().to_lowercase() {
        "hex" => Ok(hex(a[0].bytes()).into()),
        "base64" => {
            let line = |part: &[u8]| BASE64.encode(part) + if part.len() == 57 { "\n" } else { "" };
            Ok(a[0].bytes().chunks(57).map(line).collect::<String>().into())
        }
        other => Err(unknown_encoding(other)),
    });
    table.strict("decode(text, text) bytea", |a, _| match &*a[1].text().to_lowercase() {
        "hex" => Ok(text::parse_hex(a[0].text())?.into()),
        "base64" => {
            let digits: String = a[0].text().split_ascii_whitespace().collect();
            Ok(BASE64.decode(digits).map_err(|_| invalid("invalid base64 sequence"))?.into())
        }
        other => Err(unknown_encoding(other)),
    });
}

fn unknown_encoding(name: &str) -> Error {
    let kind = if name == "escape" { ErrorKind::Unsupported } else { ErrorKind::InvalidParameter };
    kind.error(format!("unrecognized encoding: \"{}\"", excerpt(name)))
        .with_hint("Use hex or base64.")
}

/// Splits a text after so many characters, or before the last so many if the count is negative.
fn split_at(text: &str, count: i64) -> (&str, &str) {
    let mut places = text.char_indices().map(|(place, _)| place);
    text.split_at(match count {
        0.. => places.nth(count as usize).unwrap_or(text.len()),
        _ => places.nth_back((-1 - count) as usize).unwrap_or(0),
    })
}

fn substring(text: &str, start: i64, count: Option<i64>) -> Result<&str> {
    let head = match count {
        None => text,
        Some(..0) => {
            return Err(ErrorKind::InvalidSubstring.error("negative substring length not allowed"));
        }
        Some(count) => split_at(text, (start + count - 1).max(0)).0,
    };
    Ok(split_at(head, (start - 1).max(0)).1)
}

fn join(separator: &str, values: &[Value], types: &[Type], cx: &Context) -> Result<Value<'static>> {
    check_size(values.iter().map(|value| value.heap_bytes() + separator.len()).sum())?;
    let present = values.iter().zip(types).filter(|(value, _)| !value.is_null());
    let texts: Vec<_> = present.map(|(value, &ty)| text::shown(value, ty, cx.zone)).collect();
    Ok(texts.join(separator).into())
}

/// A name as it is written in SQL: in double quotes, unless it reads the same without.
pub fn quote_name(name: &str) -> String {
    let is_plain = name.starts_with(|it: char| !it.is_ascii_digit())
        && name.bytes().all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && !KEY_WORDS.split_whitespace().any(|word| word == name);
    if is_plain { name.into() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

fn quote(value: &Value) -> String {
    let Some(text) = value.non_null().map(Value::text) else { return "NULL".into() };
    let prefix = if text.contains('\\') { "E" } else { "" };
    format!("{prefix}'{}'", text.replace('\'', "''").replace('\\', "\\\\"))
}

/// `format`, whose specifiers are `%[position$][-][width]` and then `s`, `I` or `L`.
fn format(a: &[Value], cx: &Context) -> Result<Value<'static>> {
    let Some(mut rest) = a[0].non_null().map(Value::text) else { return Ok(Value::Null) };
    let (mut out, mut next) = (String::new(), 1);
    while let Some((before, after)) = rest.split_once('%') {
        out += before;
        let end = after.find(|it| !matches!(it, '0'..='9' | '$' | '-'));
        let (options, tail) =
            after.split_at(end.ok_or_else(|| invalid("unterminated format() type specifier"))?);
        let mut tail = tail.chars();
        let kind = tail.next();
        rest = tail.as_str();
        if kind == Some('%') && options.is_empty() {
            out.push('%');
            continue;
        }
        let (position, width) =
            options.split_once('$').map_or((None, options), |it| (Some(it.0), it.1));
        let at = position.map_or(next, |it| it.parse().unwrap_or(0));
        let value = a
            .get(at)
            .filter(|_| at > 0)
            .ok_or_else(|| invalid("too few arguments for format()"))?;
        next = at + 1;
        let shown = Value::from(value.non_null().map(|it| text::shown(it, cx.types[at], cx.zone)));
        let shown = match (kind, shown.non_null().map(Value::text)) {
            (Some('s'), text) => text.unwrap_or_default().into(),
            (Some('L'), _) => quote(&shown),
            (Some('I'), Some(name)) => quote_name(name),
            (Some('I'), None) => {
                return Err(ErrorKind::NullValue
                    .error("null values cannot be formatted as an SQL identifier"));
            }
            (Some('*'), _) => {
                let error =
                    ErrorKind::Unsupported.error("format() takes no width from an argument");
                return Err(error.with_hint("Use lpad or rpad."));
            }
            _ => return Err(invalid("unrecognized format() type specifier")),
        };
        let length: usize = format!("0{}", width.trim_start_matches('-'))
            .parse()
            .map_err(|_| invalid("invalid width"))?;
        check_size(length.saturating_add(out.len() + shown.len()))?;
        let fill = " ".repeat(length.saturating_sub(shown.chars().count()));
        out += &if width.starts_with('-') { shown + &fill } else { fill + &shown };
    }
    Ok((out + rest).into())
}

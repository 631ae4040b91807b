//! The types of columns.

use trefoil_model::{ErrorKind, Result, SqlType};

use crate::lexer::{Lexer, Token};

/// Each spelling, and the type's short name. Longer spellings come before those that they begin with.
const TYPES: &[(&str, &str)] = &[
    ("timestamptz", "timestamptz"),
    ("timestamp with time zone", "timestamptz"),
    ("text", "text"),
    ("varchar", "varchar"),
    ("character varying", "varchar"),
    ("double precision", "float8"),
    ("double", "float8"),
    ("float8", "float8"),
    ("float", "float"),
    ("real", "float4"),
    ("float4", "float4"),
    ("smallint", "int2"),
    ("int2", "int2"),
    ("integer", "int4"),
    ("int", "int4"),
    ("int4", "int4"),
    ("bigint", "int8"),
    ("int8", "int8"),
    ("boolean", "bool"),
    ("bool", "bool"),
    ("timestamp without time zone", "timestamp"),
    ("timestamp", "timestamp"),
    ("date", "date"),
    ("time without time zone", "time"),
    ("time", "time"),
    ("interval", "interval"),
    ("numeric", "numeric"),
    ("decimal", "numeric"),
    ("bytea", "bytea"),
];

fn spelling(lexer: &mut Lexer) -> Option<&'static str> {
    let Ok(Token::Word(first)) = lexer.peek() else { return None };
    let begins = |words: &str| {
        words.get(..first.len()).is_some_and(|start| start.eq_ignore_ascii_case(first))
    };
    TYPES.iter().find(|(words, _)| begins(words) && lexer.keywords(words)).map(|it| it.1)
}

/// Reads the name of a type, if one comes next. Gives the short name that it has without modifiers.
pub(super) fn bare_type(lexer: &mut Lexer) -> Option<&'static str> {
    spelling(lexer).map(without_modifiers)
}

fn without_modifiers(name: &'static str) -> &'static str {
    match name {
        "varchar" => "text",
        "float" => "float8",
        other => other,
    }
}

/// Reads the type of a column.
pub(super) fn column_type(lexer: &mut Lexer, column: &str) -> Result<SqlType> {
    let unsupported = || {
        ErrorKind::Unsupported
            .error(format!("column \"{column}\" has no type, or one that is not supported"))
            .with_hint("docs/tables.md lists the types. For char(n), uuid or json, use text.")
    };
    let mut name = spelling(lexer).ok_or_else(unsupported)?;
    let number = |lexer: &mut Lexer| lexer.value()?.parse::<i32>().map_err(|_| unsupported());
    let has_modifiers = lexer.peek()? == Token::Symbol(b'(');
    let modifiers = if has_modifiers { lexer.group(number)? } else { Vec::new() };
    match (name, lexer.any_of(&["with time zone", "without time zone"])) {
        ("timestamp", Some("with time zone")) => name = "timestamptz",
        (_, None) | ("timestamp" | "time", Some("without time zone")) => {}
        _ => return Err(unsupported()),
    }
    let is_array = { *lexer }.keywords("array") || lexer.peek()? == Token::Symbol(b'[');
    let (name, modifiers) = match (name, &modifiers[..]) {
        ("varchar", []) if !is_array => (name, modifiers),
        (name, []) => (without_modifiers(name), modifiers),
        ("float", [1..=24]) => ("float4", Vec::new()),
        ("float", [25..=53]) => ("float8", Vec::new()),
        ("numeric", &[precision @ 1..=1000]) => (name, vec![precision, 0]),
        ("numeric", [1..=1000, -1000..=1000]) | ("varchar", [1..=10_485_760]) => (name, modifiers),
        ("time" | "timestamp" | "timestamptz", [0..=5]) => (name, modifiers),
        ("time" | "timestamp" | "timestamptz" | "interval", [6..=i32::MAX]) => (name, Vec::new()),
        ("interval", _) => return Err(unsupported()),
        _ => {
            let message = format!("column \"{column}\" has an invalid modifier for type {name}");
            return Err(ErrorKind::InvalidParameter.error(message));
        }
    };
    let has_fields = lexer.any_of(&["year", "month", "day", "hour", "minute", "second"]).is_some();
    lexer.keywords("array");
    let has_brackets = lexer.symbol(b'[');
    if has_fields || is_array && !modifiers.is_empty() || has_brackets && !lexer.symbol(b']') {
        return Err(unsupported());
    }
    Ok(SqlType { name: [name, if is_array { "[]" } else { "" }].concat(), modifiers })
}

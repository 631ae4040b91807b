//! `COPY`, with its options in either of PostgreSQL's two syntaxes.

use std::collections::BTreeMap;

use trefoil_model::{Attempt, Error, ErrorKind, OnDuplicate, Result};

use super::query::Allowance;
use super::{Command, table_name, target, touches_files};
use crate::Shape;
use crate::lexer::{Lexer, Token};
use crate::literal;

/// How the rows of a `COPY` are written.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CopyFormat {
    /// Text or CSV.
    Delimited(Delimited),
    /// PostgreSQL's binary format.
    Binary,
    /// Arrow's IPC stream, which is only written.
    Arrow,
}

impl CopyFormat {
    /// What binary data begins with.
    pub const SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";
}

/// The options of a `COPY FROM` that PostgreSQL lacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CopyOptions {
    /// From `ATTEMPT`.
    pub attempt: Option<Attempt>,
    /// From `ON_DUPLICATE`, which takes the place of the table's option.
    pub on_duplicate: Option<OnDuplicate>,
    /// From `ON_DUPLICATE 'keep'`, which is as `ON CONFLICT DO NOTHING`.
    pub keeps_stored: bool,
}

/// The options of the two formats that have a line for each row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delimited {
    /// What separates fields.
    pub delimiter: u8,
    /// What stands for null.
    pub null: String,
    /// Whether the first line holds the columns' names.
    pub header: bool,
    /// CSV quotes its fields. Text has `None` here, and escapes with backslashes instead.
    pub quoting: Option<Quoting>,
    /// That of the data which is read, unless it is UTF-8.
    pub encoding: Option<literal::Charset>,
}

/// The options that only CSV has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Quoting {
    /// What begins and ends a quotation.
    pub quote: u8,
    /// What comes before a quote that is part of the data.
    pub escape: u8,
    /// Columns in which the null string is null even when it is quoted.
    pub force_null: Vec<String>,
    /// Columns in which it is not null even when it is bare.
    pub force_not_null: Vec<String>,
}

/// Each option's values: none, one, or a list of columns.
type Options = BTreeMap<String, Vec<String>>;

/// Parses what follows `COPY`.
pub(super) fn parse(lexer: &mut Lexer, allowance: &mut Allowance) -> Result<Command> {
    let start = *lexer;
    let (subject, from) = subject(lexer)?;
    match lexer.any_of(&["stdin", "stdout", "program"]) {
        Some("stdin" | "stdout") => {}
        None if !matches!(lexer.peek()?, Token::Text(_)) => {
            return Err(lexer.expected("STDIN or STDOUT"));
        }
        _ => return Err(touches_files()),
    }
    let mut options = options(lexer)?;
    let attempt = from.then(|| one(&mut options, "attempt")).flatten();
    let attempt = attempt.map(|text| {
        let wrong =
            || invalid("ATTEMPT is 16 random hexadecimal digits, a slash and a number".into());
        Attempt::parse(&text).ok_or_else(wrong)
    });
    let on_duplicate = from.then(|| one(&mut options, "on_duplicate")).flatten();
    let keeps_stored = on_duplicate.as_deref() == Some("keep");
    let on_duplicate = on_duplicate.filter(|_| !keeps_stored).map(|it| it.parse()).transpose()?;
    if !from && options.keys().any(|name| matches!(&**name, "force_null" | "force_not_null")) {
        return Err(invalid("FORCE_NULL and FORCE_NOT_NULL are only for COPY FROM".into()));
    }
    if options.get("encoding").is_some_and(|name| literal::names_utf8(&name.join(","))) {
        options.remove("encoding");
    } else if !from && options.contains_key("encoding") {
        return Err(ErrorKind::Unsupported.error("COPY TO writes only UTF-8"));
    }
    let format = format(options)?;
    if from && format == CopyFormat::Arrow {
        return Err(ErrorKind::Unsupported
            .error("COPY only writes Arrow")
            .with_hint("Send it by Flight SQL."));
    }
    if from {
        let mut lexer = start;
        let target = target(table_name(&mut lexer)?, &mut lexer)?;
        lexer.expect_keywords("from")?;
        let options = CopyOptions { attempt: attempt.transpose()?, on_duplicate, keeps_stored };
        return Ok(Command::CopyIn(target, format, options));
    }
    let query = match subject.split_once('(') {
        Some((table, _)) if table.trim().is_empty() => {
            // Without its brackets it can have a cached plan, and its rows need not pass through a worker.
            let inside = subject.trim().strip_prefix('(').and_then(|it| it.strip_suffix(')'));
            inside
                .filter(|it| !it.contains(';') && Shape::of(it).is_some())
                .unwrap_or(subject)
                .to_owned()
        }
        Some((table, columns)) => format!("SELECT {} FROM {table}", columns.trim_end_matches(')')),
        None => format!("SELECT * FROM {subject}"),
    };
    Ok(Command::CopyOut(allowance.parse(&query)?, format))
}

/// The text before `FROM` or `TO`, and whether it was `FROM`.
fn subject<'a>(lexer: &mut Lexer<'a>) -> Result<(&'a str, bool)> {
    let (start, mut depth) = (*lexer, 0isize);
    loop {
        let subject = lexer.since(start);
        if depth == 0
            && let Some(direction) = lexer.any_of(&["from", "to"])
        {
            return Ok((subject, direction == "from"));
        }
        match lexer.next()? {
            Token::Symbol(b'(') => depth += 1,
            Token::Symbol(b')') => depth -= 1,
            Token::End => return Err(lexer.expected("FROM or TO")),
            _ => {}
        }
    }
}

fn options(lexer: &mut Lexer) -> Result<Options> {
    let mut options = Options::new();
    let mut add = |name: String, values| match options.insert(name.clone(), values) {
        Some(_) => Err(invalid(format!("the COPY option \"{name}\" is given twice"))),
        None => Ok(()),
    };
    lexer.keywords("with");
    if lexer.peek()? == Token::Symbol(b'(') {
        lexer.group(|lexer| {
            let name = lexer.name()?;
            match lexer.peek()? {
                Token::Symbol(b',' | b')') => add(name, Vec::new()),
                Token::Symbol(b'(') => add(name, lexer.group(Lexer::name)?),
                _ => add(name, vec![lexer.value()?]),
            }
        })?;
        return Ok(options);
    }
    loop {
        if let Some(format) = lexer.any_of(&["csv", "binary"]) {
            add("format".into(), vec![format.into()])?;
        } else if let Some(flag) = lexer.any_of(&["header", "freeze"]) {
            add(flag.into(), Vec::new())?;
        } else if let Some(force) = lexer.any_of(&["force null", "force not null"]) {
            add(force.replace(' ', "_"), lexer.list(Lexer::name)?)?;
        } else if let Some(name) =
            lexer.any_of(&["delimiter", "null", "quote", "escape", "encoding"])
        {
            lexer.keywords("as");
            add(name.into(), vec![lexer.value()?])?;
        } else {
            return Ok(options);
        }
    }
}

fn format(mut options: Options) -> Result<CopyFormat> {
    // Freezing is a hint about PostgreSQL's storage.
    options.remove("freeze");
    let name = one(&mut options, "format").map_or("text".into(), |name| name.to_lowercase());
    let format = match name.as_str() {
        "binary" => CopyFormat::Binary,
        "arrow" => CopyFormat::Arrow,
        "text" => CopyFormat::Delimited(delimited(&mut options, b'\t', "\\N", None)?),
        "csv" => {
            let quote = character(&mut options, "quote", b'"')?;
            let quoting = Quoting {
                quote,
                escape: character(&mut options, "escape", quote)?,
                force_null: options.remove("force_null").unwrap_or_default(),
                force_not_null: options.remove("force_not_null").unwrap_or_default(),
            };
            CopyFormat::Delimited(delimited(&mut options, b',', "", Some(quoting))?)
        }
        _ => return Err(invalid(format!("the COPY format \"{name}\" is not text, csv or binary"))),
    };
    match options.keys().next() {
        Some(option) => Err(invalid(format!("COPY in {name} format has no option \"{option}\""))),
        None => Ok(format),
    }
}

fn delimited(
    options: &mut Options,
    delimiter: u8,
    null: &str,
    quoting: Option<Quoting>,
) -> Result<Delimited> {
    let delimiter = character(options, "delimiter", delimiter)?;
    let null = one(options, "null").unwrap_or_else(|| null.into());
    let header = match one(options, "header") {
        None => false,
        Some(value) => {
            value.is_empty()
                || literal::boolean(&value)
                    .map_err(|_| invalid("HEADER is true or false".into()))?
        }
    };
    let ambiguous = match &quoting {
        Some(quoting) => delimiter == quoting.quote,
        None => matches!(delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9'),
    };
    if ambiguous || null.bytes().any(|byte| [delimiter, b'\r', b'\n'].contains(&byte)) {
        return Err(invalid(
            "the COPY delimiter, quote and null string cannot be told apart".into(),
        ));
    }
    let encoding = one(options, "encoding").map(|name| {
        let unknown =
            || format!("the encoding \"{}\" is not supported", literal::excerpt(name.as_bytes()));
        literal::Charset::named(&name).ok_or_else(|| ErrorKind::Unsupported.error(unknown()))
    });
    Ok(Delimited { delimiter, null, header, quoting, encoding: encoding.transpose()? })
}

fn one(options: &mut Options, name: &str) -> Option<String> {
    options.remove(name).map(|values| values.join(", "))
}

fn character(options: &mut Options, name: &str, default: u8) -> Result<u8> {
    match one(options, name).as_deref().map(str::as_bytes) {
        None => Ok(default),
        Some(&[byte]) if !matches!(byte, b'\r' | b'\n') => Ok(byte),
        Some(_) => Err(invalid(format!("the COPY {name} must be one byte, and not a line break"))),
    }
}

fn invalid(message: String) -> Error {
    ErrorKind::InvalidParameter.error(message)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parsed(sql: &str) -> Result<String> {
        Ok(match parse(&mut Lexer::new(sql), &mut Allowance::default())? {
            Command::CopyOut(query, _) => crate::statement::parse_query(&query.text)?.to_string(),
            other => format!("{other:?}"),
        })
    }

    #[test]
    fn both_syntaxes_give_the_same_options() {
        for (old, new) in [
            ("BINARY", "(FORMAT binary)"),
            ("", "WITH (FORMAT 'text', DELIMITER E'\\t', NULL '\\N', HEADER false)"),
            (
                "WITH CSV HEADER DELIMITER AS ';' NULL 'x' QUOTE '''' FORCE NOT NULL a, b",
                "(format csv, header, delimiter ';', null 'x', quote '''', force_not_null (a, b))",
            ),
        ] {
            let with = |options| parsed(&format!("t (a, b) FROM STDIN {options}")).unwrap();
            assert_eq!(with(old), with(new));
        }
    }

    #[test]
    fn options_that_make_no_sense_are_refused() {
        for options in [
            "(FORMAT parquet)",
            "(FORMAT binary, HEADER)",
            "(QUOTE '\"')",
            "(DELIMITER ',,')",
            "(FORMAT csv, DELIMITER '\"')",
            "(ON_ERROR ignore)",
            "(ATTEMPT '1/1')",
            "CSV CSV",
        ] {
            let error = parsed(&format!("t FROM STDIN {options}")).unwrap_err();
            assert_eq!(error.kind, ErrorKind::InvalidParameter, "{options}");
        }
    }

    #[test]
    fn copying_a_table_out_is_a_query() {
        assert_eq!(parsed("system.nodes TO STDOUT").unwrap(), "SELECT * FROM system.nodes");
        assert_eq!(parsed("t (a, b) TO STDOUT").unwrap(), "SELECT a, b FROM t");
        assert_eq!(parsed("(select a from t) TO STDOUT").unwrap(), "SELECT a FROM t");
    }
}

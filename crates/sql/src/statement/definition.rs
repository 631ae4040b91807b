//! The columns and options of a `CREATE TABLE`. A clause that Trefoil would not honour is an error, never ignored.

use std::time::Duration;

use trefoil_model::{
    Declared, Error, ErrorKind, NamedLayout, Result, Table, TableDefinition, cut_name,
};

use super::column_type::column_type;
use super::hypertables::{Hypertable, Key};
use super::materialized::timescale_option;
use super::objects::unsupported;
use crate::lexer::{Lexer, Token};
use crate::literal::{self, excerpt};

const UNSUPPORTED_CONSTRAINTS: &[&str] =
    &["unique", "check", "foreign key", "references", "generated", "collate", "like"];
const CONSTRAINTS: &[&str] = &["primary key", "not null", "null", "default"];
const MAX_DEFAULT_BYTES: usize = 1024;

/// Parses what follows the name in a `CREATE TABLE`.
pub(super) fn table(lexer: &mut Lexer, name: &str) -> Result<Table> {
    let mut definition = TableDefinition { name: cut_name(name).into(), ..Default::default() };
    let mut columns = Vec::new();
    let mut unique = Vec::new();
    lexer.group(|lexer| {
        let Some(key) = key(lexer, false)? else {
            return element(lexer, &mut columns, &mut definition);
        };
        unique.push(key);
        Ok(())
    })?;
    let (mut wanted, mut is_hypertable) = (Hypertable::default(), None);
    options_and(lexer, &mut definition, |lexer, _| {
        let Some((option, value)) = timescale_option(lexer)? else { return Ok(false) };
        match &*option {
            "hypertable" => is_hypertable = Some(literal::boolean(&value)?),
            _ => wanted.set(&option, &value)?,
        }
        Ok(true)
    })?;
    for key in unique {
        if definition.primary_key.is_empty() {
            key.give_to(&mut definition, &columns)?;
        } else if !definition.primary_key.iter().all(|it| key.columns.contains(it)) {
            return Err(unsupported("UNIQUE besides another key"));
        }
    }
    let table = match is_hypertable {
        Some(true) => wanted.table(definition, columns)?,
        _ => Table::new(definition.with_declared(columns)?)?,
    };
    match table.converted(table.time) {
        Some(ty) => Err(unsupported(&format!("{ty} as the time of a primary key"))),
        None => Ok(table),
    }
}

/// Reads a table's constraint, if it is `UNIQUE`, or `PRIMARY KEY` where that `may_be_primary`.
pub(super) fn key(lexer: &mut Lexer, may_be_primary: bool) -> Result<Option<Key>> {
    let mut ahead = *lexer;
    let name = ahead.keywords("constraint").then(|| ahead.name()).transpose()?;
    let is_primary = may_be_primary && ahead.keywords("primary key");
    if !is_primary && !ahead.keywords("unique") {
        return Ok(None);
    }
    *lexer = ahead;
    let (columns, name) = (lexer.group(Lexer::name)?, name.map(|it| cut_name(&it).into()));
    Ok(Some(Key { columns, name, is_primary }))
}

/// Reads the options that may follow.
pub(super) fn options(lexer: &mut Lexer, definition: &mut TableDefinition) -> Result<()> {
    options_and(lexer, definition, |_, _| Ok(false))
}

/// The same, where an option may be one that `other` reads, which says whether it has.
pub(super) fn options_and(
    lexer: &mut Lexer,
    definition: &mut TableDefinition,
    mut other: impl FnMut(&mut Lexer, &mut TableDefinition) -> Result<bool>,
) -> Result<()> {
    if lexer.keywords("with") {
        let mut seen = Vec::new();
        lexer.group(|lexer| {
            if other(lexer, definition)? {
                return Ok(());
            }
            let name = lexer.name()?;
            lexer.expect_symbol(b'=')?;
            let outcome = if seen.contains(&name) {
                Err(ErrorKind::InvalidParameter.error("it is given twice"))
            } else {
                option(definition, &name, &lexer.value()?)
            };
            outcome.map_err(|error| error.context(format_args!("option \"{name}\"")))?;
            seen.push(name);
            Ok(())
        })?;
    }
    lexer.keywords("on commit preserve rows");
    let others = &["on commit", "partition by", "inherits", "using", "tablespace"];
    lexer.any_of(others).map_or(Ok(()), |it| Err(unsupported(&it.to_uppercase())))
}

pub(super) fn shards(value: &str) -> Result<u32> {
    let invalid = format!("\"{}\" is not a number of shards", excerpt(value.as_bytes()));
    value.parse().map_err(|_| ErrorKind::InvalidParameter.error(invalid))
}

/// A column, or a constraint on the table.
pub(super) fn element(
    lexer: &mut Lexer,
    columns: &mut Vec<Declared>,
    table: &mut TableDefinition,
) -> Result<()> {
    let constraint = constraint_name(lexer)?;
    if lexer.keywords("primary key") {
        return primary_key(table, constraint, lexer.group(Lexer::name)?);
    }

    let name = lexer.name()?;
    let column = columns.push_mut(Declared::new(cut_name(&name), column_type(lexer, &name)?));
    loop {
        let constraint = constraint_name(lexer)?;
        match lexer.any_of(CONSTRAINTS) {
            Some("primary key") => primary_key(table, constraint, vec![name.clone()])?,
            Some("not null") => column.not_null = true,
            Some("default") => column.default = default(lexer)?,
            Some(_) => {}
            None => return Ok(()),
        }
    }
}

/// Reads the expression that follows `DEFAULT`. It is evaluated once for all of a statement's rows.
pub(super) fn default(lexer: &mut Lexer) -> Result<Option<String>> {
    const NOT_ONCE: [&str; 6] =
        ["select", "nextval", "random", "random_normal", "gen_random_uuid", "uuid"];
    let (start, mut depth) = (*lexer, 0usize);
    loop {
        let mut ahead = *lexer;
        let is_constraint = [CONSTRAINTS, UNSUPPORTED_CONSTRAINTS, &["constraint"]]
            .iter()
            .any(|words| { ahead }.any_of(words).is_some());
        match ahead.next()? {
            Token::End => break,
            Token::Symbol(b',' | b')') if depth == 0 => break,
            _ if depth == 0 && is_constraint && !lexer.since(start).is_empty() => break,
            Token::Symbol(b'(' | b'[') => depth += 1,
            Token::Symbol(b')' | b']') => depth = depth.saturating_sub(1),
            Token::Parameter(_) => return Err(lexer.expected("a default without parameters")),
            token if token.name().is_some_and(|it| NOT_ONCE.contains(&&*it)) => {
                return Err(unsupported("a default that is random, counts or reads a table"));
            }
            _ => {}
        }
        *lexer = ahead;
    }
    match lexer.since(start).trim() {
        "" => Err(lexer.expected("an expression")),
        text if text.len() > MAX_DEFAULT_BYTES => {
            Err(ErrorKind::TooLarge
                .error(format!("a default has at most {MAX_DEFAULT_BYTES} bytes")))
        }
        text => Ok((!text.eq_ignore_ascii_case("null")).then(|| text.into())),
    }
}

/// Reads any `CONSTRAINT name`, and fails if the constraint after it is not supported.
fn constraint_name(lexer: &mut Lexer) -> Result<Option<String>> {
    let name = lexer.keywords("constraint").then(|| lexer.name()).transpose()?;
    match lexer.any_of(UNSUPPORTED_CONSTRAINTS) {
        Some(constraint) => Err(unsupported(&constraint.to_uppercase())),
        None => Ok(name.map(|it| cut_name(&it).into())),
    }
}

fn primary_key(
    table: &mut TableDefinition,
    name: Option<String>,
    columns: Vec<String>,
) -> Result<()> {
    if !table.primary_key.is_empty() {
        return Err(ErrorKind::InvalidTableDefinition
            .error("a table has only one primary key")
            .with_hint("List its columns together: PRIMARY KEY (time, ...)."));
    }
    (table.primary_key, table.declaration.key_name) = (columns, name);
    Ok(())
}

fn option(definition: &mut TableDefinition, name: &str, value: &str) -> Result<()> {
    match name {
        "layouts" => definition.layouts = layouts(value)?,
        "grains" => definition.grains = grains(value)?,
        "shard_by" => definition.shard_by = list_in(value, |lexer| lexer.name())?,
        "split_by" => definition.split_by = list_in(value, |lexer| lexer.name())?,
        "shards" => definition.shards = Some(shards(value)?),
        "time_window" => definition.time_window = Some(literal::duration(value, "s")?),
        "retention" => definition.retention = Some(literal::duration(value, "s")?),
        "max_ahead" => definition.max_ahead = Some(literal::duration(value, "s")?),
        "on_duplicate" => definition.on_duplicate = Some(value.parse()?),
        "trash_retention" => definition.trash_retention = Some(literal::duration(value, "s")?),
        _ => {
            return Err(ErrorKind::InvalidParameter.error("there is no such option").with_hint(
                "The options are layouts, grains, shard_by, split_by, shards, time_window, retention, trash_retention, max_ahead and on_duplicate.",
            ));
        }
    }
    Ok(())
}

pub(super) fn layouts(text: &str) -> Result<Vec<NamedLayout>> {
    list_in(text, |lexer| Ok((cut_name(&lexer.name()?).into(), lexer.group(Lexer::name)?)))
}

pub(super) fn grains(text: &str) -> Result<Vec<(String, Duration)>> {
    text.split(',').map(grain).collect()
}

/// A layout's name and its grain, such as `by_time = 10 seconds`.
fn grain(text: &str) -> Result<(String, Duration)> {
    let (name, length) = text.rsplit_once('=').ok_or_else(|| {
        ErrorKind::InvalidParameter
            .error("a grain needs a layout's name and a length")
            .with_hint("Write grains = 'by_time = 10 seconds, by_sensor = 1 hour'.")
    })?;
    Ok((
        cut_name(&list_in(name, |lexer| lexer.name())?[0]).into(),
        literal::duration(length.trim(), "s")?,
    ))
}

/// A list that is written inside a string.
pub(super) fn list_in<T>(text: &str, item: impl FnMut(&mut Lexer) -> Result<T>) -> Result<Vec<T>> {
    let mut lexer = Lexer::new(text);
    let items = lexer.list(item).and_then(|items| lexer.expect_end().map(|()| items));
    items.map_err(|error| Error { kind: ErrorKind::InvalidParameter, ..error })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn table(sql: &str) -> Result<Table> {
        super::table(&mut Lexer::new(&sql[1..]), "t")
    }

    #[test]
    fn every_option_reaches_the_table() {
        let table = table(
            r#"t (time timestamp with time zone NOT NULL, "Site" varchar, unit int8, value float,
                 CONSTRAINT k PRIMARY KEY (time, "Site", unit))
               WITH (layouts = 'by_time (time), By_Unit (unit, "Site")', shard_by = '"Site"',
                     shards = 8, time_window = '6 hours', retention = '90 days')"#,
        )
        .unwrap();
        assert_eq!((table.tags, table.values), (vec![1, 2], vec![3]));
        assert_eq!(
            (&*table.layouts[1].name, &*table.layouts[1].order),
            ("by_unit", &[2, 1, 0][..])
        );
        assert_eq!((table.shard_by, table.shards), (vec![1], 8));
        assert_eq!(table.time_window, Duration::from_secs(6 * 3600));
        assert_eq!(table.retention, Some(Duration::from_secs(90 * 86_400)));
    }

    #[test]
    fn what_would_not_be_honoured_is_refused() {
        use ErrorKind::*;
        for (rest, kind) in [
            (", v real DEFAULT random())", Unsupported),
            (", v serial)", Unsupported),
            (", v varchar(0))", InvalidParameter),
            (", v interval day)", Unsupported),
            (", v text, UNIQUE (v))", Unsupported),
            (", k text PRIMARY KEY)", InvalidTableDefinition),
            (") WITH (fillfactor = 70)", InvalidParameter),
            (") WITH (shards = -1)", InvalidParameter),
            (") WITH (shards = 1, shards = 2)", InvalidParameter),
            (") WITH (retention = 'long')", InvalidParameter),
            (") WITH (layouts = 'by_time time')", InvalidParameter),
            (") WITH (grains = 'by_time')", InvalidParameter),
            (") WITH (grains = 'by_time = 0 seconds')", InvalidParameter),
            (") WITH (grains = 'by_moon = 1 hour')", InvalidTableDefinition),
            (") WITH (layouts = 'by_colour (colour)')", UndefinedColumn),
        ] {
            let sql = format!("t (time timestamptz PRIMARY KEY{rest}");
            assert_eq!(table(&sql).unwrap_err().kind, kind, "{rest}");
        }
    }
}

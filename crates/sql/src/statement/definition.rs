//! `CREATE TABLE` and `ALTER TABLE`. A clause that Trefoil would not honour is an error, never ignored.

use std::time::Duration;

use trefoil_model::{
    Column, ColumnType, Error, ErrorKind, Result, Table, TableChanges, TableDefinition, cut_name,
};

use super::{Command, table_name};
use crate::lexer::{Lexer, Token};
use crate::literal::{self, excerpt};

/// Longer spellings come before those that they begin with.
const TYPES: &[(&str, ColumnType)] = &[
    ("timestamptz", ColumnType::Timestamp),
    ("timestamp with time zone", ColumnType::Timestamp),
    ("text", ColumnType::Text),
    ("varchar", ColumnType::Text),
    ("character varying", ColumnType::Text),
    ("double precision", ColumnType::Float64),
    ("double", ColumnType::Float64),
    ("float8", ColumnType::Float64),
    ("float", ColumnType::Float64),
    ("real", ColumnType::Float32),
    ("float4", ColumnType::Float32),
    ("smallint", ColumnType::Int16),
    ("int2", ColumnType::Int16),
    ("integer", ColumnType::Int32),
    ("int", ColumnType::Int32),
    ("int4", ColumnType::Int32),
    ("bigint", ColumnType::Int64),
    ("int8", ColumnType::Int64),
    ("boolean", ColumnType::Boolean),
    ("bool", ColumnType::Boolean),
];

const UNSUPPORTED_CONSTRAINTS: &[&str] =
    &["unique", "check", "foreign key", "references", "default", "generated", "collate", "like"];

/// Reads the name of a column type, if one comes next.
pub(super) fn column_type(lexer: &mut Lexer) -> Option<ColumnType> {
    let Ok(Token::Word(first)) = lexer.peek() else { return None };
    let begins = |words: &str| {
        words.get(..first.len()).is_some_and(|start| start.eq_ignore_ascii_case(first))
    };
    TYPES.iter().find(|(words, _)| begins(words) && lexer.keywords(words)).map(|&(_, ty)| ty)
}

/// Parses what follows `CREATE TABLE`.
pub(super) fn create_table(lexer: &mut Lexer) -> Result<Command> {
    let if_not_exists = lexer.keywords("if not exists");
    let name = table_name(lexer)?;
    let mut definition = TableDefinition { name: name.to_string(), ..Default::default() };
    if lexer.keywords("as") {
        return Err(ErrorKind::Unsupported
            .error("CREATE TABLE AS is not supported")
            .with_hint("Create the table with its primary key, then INSERT ... SELECT."));
    }

    let mut not_null = Vec::new();
    lexer.group(|lexer| element(lexer, &mut definition, &mut not_null))?;
    if lexer.keywords("with") {
        let mut seen = Vec::new();
        lexer.group(|lexer| {
            let name = lexer.name()?;
            lexer.expect_symbol(b'=')?;
            let outcome = if seen.contains(&name) {
                Err(ErrorKind::InvalidParameter.error("it is given twice"))
            } else {
                option(&mut definition, &name, &lexer.value()?)
            };
            outcome.map_err(|error| error.context(format_args!("option \"{name}\"")))?;
            seen.push(name);
            Ok(())
        })?;
    }

    let TableDefinition { name: own, columns, layouts, grains, .. } = &mut definition;
    let of_layouts =
        layouts.iter_mut().map(|it| &mut it.0).chain(grains.iter_mut().map(|it| &mut it.0));
    for name in columns.iter_mut().map(|it| &mut it.name).chain(of_layouts).chain([own]) {
        name.truncate(cut_name(name).len());
    }
    let table = Table::new(definition)?;
    if let Some(&value) = table.values.iter().find(|value| not_null.contains(*value)) {
        let name = &table.columns[value].name;
        return Err(unsupported(&format!("NOT NULL on \"{name}\", outside the primary key,")));
    }
    Ok(Command::CreateTable { name, table, if_not_exists })
}

/// Parses what follows `ALTER TABLE`.
pub(super) fn alter_table(lexer: &mut Lexer) -> Result<Command> {
    let if_exists = lexer.keywords("if exists");
    lexer.keywords("only");
    let name = table_name(lexer)?;
    let (mut changes, mut if_not_exists) = (TableChanges::default(), Vec::new());
    lexer.list(|lexer| {
        if !lexer.keywords("add") {
            return set_options(lexer, &mut changes);
        }
        lexer.keywords("column");
        if_not_exists.push(lexer.keywords("if not exists"));
        let (mut added, mut not_null) = (TableDefinition::default(), Vec::new());
        element(lexer, &mut added, &mut not_null)?;
        if !added.primary_key.is_empty() || !not_null.is_empty() {
            return Err(unsupported(
                "adding a column to the primary key, or one that is NOT NULL,",
            ));
        }
        changes.added_columns.extend(added.columns);
        Ok(())
    })?;
    Ok(Command::AlterTable { name, if_exists, changes, if_not_exists })
}

/// Parses `SET (...)` or `RESET (...)`.
fn set_options(lexer: &mut Lexer, changes: &mut TableChanges) -> Result<()> {
    let only_options = || {
        ErrorKind::Unsupported
            .error("ALTER TABLE only adds value columns, or sets shards, split_by and retentions")
            .with_hint(
                "Write ALTER TABLE name ADD COLUMN note text, or SET (retention = '90 days').",
            )
    };
    let is_set = lexer.any_of(&["set", "reset"]).ok_or_else(only_options)? == "set";
    if lexer.peek()? != Token::Symbol(b'(') {
        return Err(only_options());
    }
    lexer.group(|lexer| {
        let option = lexer.name()?;
        let mut value = || lexer.expect_symbol(b'=').and_then(|()| lexer.value());
        let value = is_set.then(&mut value).transpose()?;
        let duration = || value.as_deref().map(|it| literal::duration(it, "s")).transpose();
        match option.as_str() {
            "shards" => changes.shards = Some(value.as_deref().map_or(Ok(1), shards)?),
            "split_by" => {
                let names = |list| list_in(list, |lexer| lexer.name());
                changes.split_by = Some(value.as_deref().map_or(Ok(Vec::new()), names)?);
            }
            "retention" => changes.retention = Some(duration()?),
            "trash_retention" => changes.trash_retention = Some(duration()?),
            _ => return Err(only_options()),
        }
        Ok(())
    })?;
    Ok(())
}

fn shards(value: &str) -> Result<u32> {
    let invalid = format!("\"{}\" is not a number of shards", excerpt(value.as_bytes()));
    value.parse().map_err(|_| ErrorKind::InvalidParameter.error(invalid))
}

/// A column, or a constraint on the table.
fn element(
    lexer: &mut Lexer,
    definition: &mut TableDefinition,
    not_null: &mut Vec<usize>,
) -> Result<()> {
    constraint_name(lexer)?;
    if lexer.keywords("primary key") {
        return primary_key(definition, lexer.group(Lexer::name)?);
    }

    let name = lexer.name()?;
    let ty = column_type(lexer).filter(|_| !lexer.symbol(b'(') && !lexer.symbol(b'['));
    let Some(ty) = ty else {
        return Err(ErrorKind::Unsupported
            .error(format!("column \"{name}\" has no type, or one that is not supported"))
            .with_hint(
                "Use timestamptz, text, smallint, integer, bigint, real, double precision or \
                 boolean, without a length or a precision.",
            ));
    };
    loop {
        constraint_name(lexer)?;
        match lexer.any_of(&["primary key", "not null", "null"]) {
            Some("primary key") => primary_key(definition, vec![name.clone()])?,
            Some("not null") => not_null.push(definition.columns.len()),
            Some(_) => {}
            None => break,
        }
    }
    definition.columns.push(Column { name, ty });
    Ok(())
}

/// Reads past `CONSTRAINT name`, and fails if the constraint after it is not supported.
fn constraint_name(lexer: &mut Lexer) -> Result<()> {
    if lexer.keywords("constraint") {
        lexer.name()?;
    }
    lexer.any_of(UNSUPPORTED_CONSTRAINTS).map_or(Ok(()), |it| Err(unsupported(&it.to_uppercase())))
}

fn primary_key(definition: &mut TableDefinition, key: Vec<String>) -> Result<()> {
    if !definition.primary_key.is_empty() {
        return Err(ErrorKind::InvalidTableDefinition
            .error("a table has only one primary key")
            .with_hint("List its columns together: PRIMARY KEY (time, ...)."));
    }
    definition.primary_key = key;
    Ok(())
}

fn option(definition: &mut TableDefinition, name: &str, value: &str) -> Result<()> {
    match name {
        "layouts" => {
            let layout = |lexer: &mut Lexer| Ok((lexer.name()?, lexer.group(Lexer::name)?));
            definition.layouts = list_in(value, layout)?;
        }
        "grains" => definition.grains = value.split(',').map(grain).collect::<Result<_>>()?,
        "shard_by" => definition.shard_by = list_in(value, |lexer| lexer.name())?,
        "split_by" => definition.split_by = list_in(value, |lexer| lexer.name())?,
        "shards" => definition.shards = Some(shards(value)?),
        "time_window" => definition.time_window = Some(literal::duration(value, "s")?),
        "retention" => definition.retention = Some(literal::duration(value, "s")?),
        "trash_retention" => definition.trash_retention = Some(literal::duration(value, "s")?),
        _ => {
            return Err(ErrorKind::InvalidParameter.error("there is no such option").with_hint(
                "The options are layouts, grains, shard_by, split_by, shards, time_window, retention and trash_retention.",
            ));
        }
    }
    Ok(())
}

/// A layout's name and its grain, such as `by_time = 10 seconds`.
fn grain(text: &str) -> Result<(String, Duration)> {
    let (name, length) = text.rsplit_once('=').ok_or_else(|| {
        ErrorKind::InvalidParameter
            .error("a grain needs a layout's name and a length")
            .with_hint("Write grains = 'by_time = 10 seconds, by_sensor = 1 hour'.")
    })?;
    Ok((list_in(name, |lexer| lexer.name())?.remove(0), literal::duration(length.trim(), "s")?))
}

/// A list that is written inside a string.
fn list_in<T>(text: &str, item: impl FnMut(&mut Lexer) -> Result<T>) -> Result<Vec<T>> {
    let mut lexer = Lexer::new(text);
    let items = lexer.list(item).and_then(|items| lexer.expect_end().map(|()| items));
    items.map_err(|error| Error { kind: ErrorKind::InvalidParameter, ..error })
}

fn unsupported(what: &str) -> Error {
    ErrorKind::Unsupported
        .error(format!("{what} is not supported"))
        .with_hint("The primary key is a table's only constraint, and columns have no defaults.")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn table(sql: &str) -> Result<Table> {
        match create_table(&mut Lexer::new(sql))? {
            Command::CreateTable { table, .. } => Ok(table),
            other => panic!("{other:?}"),
        }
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
            (", v real NOT NULL)", Unsupported),
            (", v real DEFAULT 0)", Unsupported),
            (", v varchar(8))", Unsupported),
            (", v numeric)", Unsupported),
            (", UNIQUE (time))", Unsupported),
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

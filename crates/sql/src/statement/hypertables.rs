//! TimescaleDB's statements for hypertables, which are tables of readings here.
//!
//! Each is taken only if it has its effect, or says no more than how TimescaleDB should store the rows.

use std::time::Duration;

use trefoil_model::{
    ColumnType, Declared, ErrorKind, OnDuplicate, Result, Table, TableDefinition, cut_name,
};

use super::materialized::{arguments, constant, relation};
use super::objects::unsupported;
use super::{Command, Definition, TableName};
use crate::lexer::{Lexer, Token};
use crate::literal;

/// The functions after the first two change only how or when TimescaleDB stores rows.
const FUNCTIONS: &[&str] = &[
    "create_hypertable",
    "set_chunk_time_interval",
    "add_dimension",
    "add_compression_policy",
    "remove_compression_policy",
    "add_columnstore_policy",
    "remove_columnstore_policy",
    "add_reorder_policy",
    "remove_reorder_policy",
    "enable_chunk_skipping",
];
/// So do these options of a table.
const MOOT_OPTIONS: &[&str] = &[
    "compress",
    "compress_segmentby",
    "compress_orderby",
    "compress_chunk_time_interval",
    "enable_columnstore",
    "columnstore",
    "segmentby",
    "orderby",
    "sparse_index",
    "create_default_indexes",
];

/// What a table is to be.
#[derive(Clone, Debug, Default)]
pub struct Hypertable {
    /// Its time column, if that is named.
    pub time: Option<String>,
    /// The time that a chunk covers.
    pub time_window: Option<Duration>,
}

/// Columns that are to be unique.
#[derive(Clone, Debug)]
pub struct Key {
    /// Their names.
    pub columns: Vec<String>,
    /// What `CONSTRAINT` calls it.
    pub name: Option<String>,
    /// Whether it is a primary key, and so also refuses nulls.
    pub is_primary: bool,
}

impl Key {
    /// Makes it the key of a definition with these columns.
    pub fn give_to(&self, definition: &mut TableDefinition, columns: &[Declared]) -> Result<()> {
        let own = || {
            columns.iter().filter(|it| self.columns.iter().any(|name| cut_name(name) == it.name))
        };
        let has_time = own().any(|it| it.ty.is(ColumnType::Timestamp));
        // The tags of readings are seldom declared NOT NULL, and seldom null. A row with a null in one is refused.
        if !self.is_primary && !has_time && own().any(|it| !it.not_null) {
            return Err(unsupported("UNIQUE on a column that may be null"));
        }
        definition.primary_key.clone_from(&self.columns);
        definition.declaration.key_name.clone_from(&self.name);
        if has_time {
            definition.on_duplicate.get_or_insert(OnDuplicate::Error);
        }
        Ok(())
    }
}

impl Hypertable {
    /// As far ahead as a table can take rows. TimescaleDB takes any.
    pub const MAX_AHEAD: Duration = Duration::from_secs(100 * 365 * 86_400);

    /// The table of readings with this definition and these columns. Without a key, its rows may repeat.
    pub fn table(&self, mut definition: TableDefinition, columns: Vec<Declared>) -> Result<Table> {
        let mut times = columns.iter().filter(|it| it.ty.name.starts_with("timestamp"));
        let time = match &self.time {
            None => times.next().ok_or_else(|| unsupported("a hypertable without a time"))?,
            Some(name) => columns.iter().find(|it| it.name == cut_name(name)).ok_or_else(|| {
                ErrorKind::UndefinedColumn.error(format!("column \"{name}\" does not exist"))
            })?,
        };
        if !time.ty.is(ColumnType::Timestamp) {
            return Err(unsupported(&format!("a hypertable whose time is of type {}", time.ty))
                .with_hint("Make that column a timestamptz."));
        }
        let time = time.name.clone();
        definition.time_window = self.time_window.or(definition.time_window);
        definition.max_ahead.get_or_insert(Self::MAX_AHEAD);
        if definition.primary_key.is_empty() {
            return Table::new(definition.with_declared_and_time(columns, &time)?);
        }
        let key = &mut definition.primary_key;
        let is_time = |name: &String| {
            columns.iter().any(|it| it.name == cut_name(name) && it.ty.is(ColumnType::Timestamp))
        };
        let Some(own) = key.iter().position(|it| cut_name(it) == time) else {
            return Err(ErrorKind::InvalidTableDefinition
                .error(format!("the key of a hypertable must have its time, \"{time}\"")));
        };
        // The first time of a key is the table's.
        let first = key.iter().position(is_time).unwrap_or(own);
        key.swap(first, own);
        definition.on_duplicate.get_or_insert(OnDuplicate::Error);
        Table::new(definition.with_declared(columns)?)
    }

    /// Takes in one of TimescaleDB's options for a table.
    pub(super) fn set(&mut self, option: &str, value: &str) -> Result<()> {
        match option {
            "partition_column" => self.time = Some(value.into()),
            "chunk_interval" => self.time_window = Some(literal::duration(value, "us")?),
            moot if MOOT_OPTIONS.contains(&moot) => {}
            other => return Err(unsupported(&format!("setting timescaledb.{}", cut_name(other)))),
        }
        Ok(())
    }
}

/// Reads what follows `CREATE EXTENSION`.
pub(super) fn extension(lexer: &mut Lexer) -> Result<Command> {
    lexer.keywords("if not exists");
    check_extension(&lexer.name()?)?;
    lexer.keywords("with");
    while lexer.any_of(&["schema", "version"]).is_some() {
        lexer.value()?;
    }
    lexer.keywords("cascade");
    Ok(Command::ClearNothing("CREATE EXTENSION"))
}

pub(super) fn check_extension(name: &str) -> Result<()> {
    match ["timescaledb", "timescaledb_toolkit", "plpgsql"].contains(&name) {
        true => Ok(()),
        false => Err(unsupported(&format!("the extension \"{}\"", cut_name(name)))),
    }
}

/// Parses what follows a statement's first word, if it calls one of the functions.
pub(super) fn call(verb: &str, lexer: &mut Lexer) -> Result<Option<Definition>> {
    let ahead = &mut { *lexer };
    let is_selected = verb == "select" && (!ahead.symbol(b'*') || ahead.keywords("from"));
    if !(is_selected || verb == "call") || ahead.keywords("public") && !ahead.symbol(b'.') {
        return Ok(None);
    }
    let Ok(Token::Word(word)) = ahead.next() else { return Ok(None) };
    let found = FUNCTIONS.iter().find(|it| word.eq_ignore_ascii_case(it));
    let Some(&function) = found.filter(|_| ahead.peek() == Ok(Token::Symbol(b'('))) else {
        return Ok(None);
    };
    *lexer = *ahead;
    let (name, wanted) = match function {
        "create_hypertable" => create(lexer).map(|(name, it)| (name, Some(it)))?,
        "set_chunk_time_interval" => {
            let ([name, length], _) =
                arguments(lexer, ["hypertable", "chunk_time_interval"], ["dimension_name"])?;
            (relation(name)?, Some(Hypertable { time: None, time_window: Some(interval(length)?) }))
        }
        _ => {
            let first = lexer.group(Lexer::list_item)?[0];
            (relation(first.split_once("=>").map_or(first, |it| it.1))?, None)
        }
    };
    Ok(Some(Definition::Hypertable { name, function, wanted }))
}

/// Reads the arguments of `create_hypertable`, in its older form or with `by_range`.
fn create(lexer: &mut Lexer) -> Result<(TableName, Hypertable)> {
    let (name, time, length) = if { *lexer }.names().any(|it| it == "by_range") {
        let optional = ["create_default_indexes", "if_not_exists", "migrate_data"];
        let ([name, range], _) = arguments(lexer, ["relation", "dimension"], optional)?;
        let range = &mut Lexer::new(range);
        range.expect_keywords("by_range")?;
        let ([time], [length]) = arguments(range, ["column_name"], ["partition_interval"])?;
        range.expect_end().map(|()| (name, time, length))?
    } else {
        let optional = [
            "partitioning_column",
            "number_partitions",
            "associated_schema_name",
            "associated_table_prefix",
            "chunk_time_interval",
            "create_default_indexes",
            "if_not_exists",
            "partitioning_func",
            "migrate_data",
        ];
        let ([name, time], given) = arguments(lexer, ["relation", "time_column_name"], optional)?;
        (name, time, given[4])
    };
    let (time, time_window) = (Some(constant(time, "name")?), length.map(interval).transpose()?);
    Ok((relation(name)?, Hypertable { time, time_window }))
}

/// An interval, or a number of microseconds.
fn interval(argument: &str) -> Result<Duration> {
    match argument.trim().parse() {
        Ok(micros) => Ok(Duration::from_micros(micros)),
        Err(_) => literal::duration(&constant(argument, "interval")?, "s"),
    }
}

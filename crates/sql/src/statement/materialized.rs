//! The statements about materialized views, and TimescaleDB's functions for continuous aggregates and retention.

use std::array::from_fn;
use std::time::Duration;

use trefoil_model::{ErrorKind, Result, TableChanges, TableDefinition, cut_name};

use super::objects::{query_and_ending, unsupported};
use super::query::Allowance;
use super::{Alteration, Definition, Noun, TableName, definition, table_name};
use crate::lexer::{Lexer, Token};
use crate::{Query, literal};

const POLICIES: &[&str] = &[
    "add_continuous_aggregate_policy",
    "remove_continuous_aggregate_policy",
    "add_retention_policy",
    "remove_retention_policy",
    "drop_chunks",
];
/// The other arguments of a refresh policy. An aggregate that is always current has no use for most of them.
const OF_REFRESHES: [&str; 10] = [
    "start_offset",
    "end_offset",
    "schedule_interval",
    "if_not_exists",
    "initial_start",
    "timezone",
    "include_tiered_data",
    "buckets_per_batch",
    "max_batches_per_execution",
    "refresh_newest_first",
];
/// They only allow TimescaleDB to give older answers, or say how it stores them.
const MOOT_OPTIONS: [&str; 5] =
    ["materialized_only", "create_group_indexes", "finalized", "compress", "enable_columnstore"];

/// What such a statement does.
#[derive(Clone, Debug)]
pub enum Materialization {
    /// `CREATE MATERIALIZED VIEW`.
    Create(Box<NewMaterializedView>),
    /// `REFRESH MATERIALIZED VIEW`, and whether that is `WITH DATA`.
    Refresh(bool),
    /// `CALL refresh_continuous_aggregate`, with a query for the start and the end of its time, and for `force`.
    Store(Query),
    /// `ALTER MATERIALIZED VIEW ... COMPUTE FROM`.
    Recompute {
        /// A query for the time.
        from: Query,
        /// The aggregate's new query, after `AS`.
        query: Option<Query>,
    },
    /// `SELECT drop_chunks`, with a query for its `older_than`.
    DropChunks(Query),
    /// `SELECT` of a function that adds or removes a policy.
    Policy {
        /// Its name.
        function: &'static str,
        /// The retention that it sets, if it is about that.
        retention: Option<Option<Duration>>,
        /// If it adds one, a query for `if_not_exists`, and for the microseconds and the interval of any `start_offset`.
        arguments: Option<Query>,
    },
}

/// What follows the name in a `CREATE MATERIALIZED VIEW`.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "fields are named after their SQL")]
pub struct NewMaterializedView {
    pub if_not_exists: bool,
    /// The names of its first columns.
    pub columns: Vec<String>,
    pub is_continuous: bool,
    pub options: TableDefinition,
    pub query: Query,
    pub with_data: bool,
}

/// Parses what follows a statement's first word, if it is one of these.
pub(super) fn parse(
    verb: &str,
    lexer: &mut Lexer,
    allowance: &mut Allowance,
) -> Result<Option<Definition>> {
    let (name, action) = match verb {
        "create" if lexer.keywords("materialized view") => create(lexer, allowance)?,
        "refresh" if lexer.keywords("materialized view") => {
            lexer.keywords("concurrently");
            let name = table_name(lexer)?;
            let with_data = lexer.any_of(&["with data", "with no data"]) != Some("with no data");
            (name, Materialization::Refresh(with_data))
        }
        "call" if lexer.keywords("refresh_continuous_aggregate") => {
            let required = ["continuous_aggregate", "window_start", "window_end"];
            let ([name, start, end], [force, _]) =
                arguments(lexer, required, ["force", "options"])?;
            let (start, end, force) = (time(start), time(end), force.unwrap_or("false"));
            let query = format!(
                "SELECT {start} AS first, {end} AS last, CAST(({force}) AS boolean) AS force"
            );
            (relation(name)?, Materialization::Store(allowance.parse(&query)?))
        }
        "select" if let Some(function) = policy(lexer) => policy_call(function, lexer, allowance)?,
        "alter" if let Some(name) = recomputed(lexer) => (name, recomputation(lexer, allowance)?),
        "alter" => return moot_alteration(lexer),
        _ => return Ok(None),
    };
    Ok(Some(Definition::Materialize { name, action }))
}

fn create(lexer: &mut Lexer, allowance: &mut Allowance) -> Result<(TableName, Materialization)> {
    let if_not_exists = lexer.keywords("if not exists");
    let name = table_name(lexer)?;
    let columns = match lexer.peek()? {
        Token::Symbol(b'(') => lexer.group(|lexer| Ok(cut_name(&lexer.name()?).to_owned()))?,
        _ => Vec::new(),
    };
    let (mut options, mut is_continuous) = (TableDefinition::default(), false);
    definition::options_and(lexer, &mut options, |lexer, options| {
        match timescale_option(lexer)? {
            Some((name, value)) if name == "continuous" => {
                is_continuous = literal::boolean(&value)?
            }
            Some((name, value)) if name == "chunk_interval" => {
                options.time_window = Some(literal::duration(&value, "s")?);
            }
            Some((name, _)) => check_is_moot(&name)?,
            None => return Ok(false),
        }
        Ok(true)
    })?;
    lexer.expect_keywords("as")?;
    let (query, with_data) = match query_and_ending(lexer)? {
        (text, None | Some("with data")) => (allowance.parse(text)?, true),
        (text, Some("with no data")) => (allowance.parse(text)?, false),
        (_, Some(ending)) => return Err(unsupported(&ending.to_uppercase())),
    };
    let view =
        NewMaterializedView { if_not_exists, columns, is_continuous, options, query, with_data };
    Ok((name, Materialization::Create(view.into())))
}

/// An argument as a time. An interval counts back from now.
fn time(text: &str) -> String {
    match Lexer::new(text).keywords("interval") {
        true => format!("now() - ({text})"),
        false => format!("CAST(({text}) AS timestamptz)"),
    }
}

/// Reads `MATERIALIZED VIEW name COMPUTE FROM`, if that comes next.
fn recomputed(lexer: &mut Lexer) -> Option<TableName> {
    let mut ahead = *lexer;
    let name = ahead.keywords("materialized view").then(|| table_name(&mut ahead))?.ok()?;
    ahead.keywords("compute from").then(|| *lexer = ahead).map(|()| name)
}

/// Reads the time after `COMPUTE FROM`, and any query.
fn recomputation(lexer: &mut Lexer, allowance: &mut Allowance) -> Result<Materialization> {
    let start = *lexer;
    while lexer.peek()? != Token::End && !{ *lexer }.keywords("as") {
        match lexer.peek()? {
            Token::Symbol(b'(') => {
                _ = lexer.group(|it| match it.peek()? {
                    Token::Symbol(b')') => Ok(""),
                    _ => it.list_item(),
                })?
            }
            Token::Symbol(b')') => return Err(lexer.expected("a time")),
            _ => _ = lexer.next()?,
        }
    }
    let from = allowance.parse(&format!("SELECT {}", time(lexer.since(start))))?;
    let query = match lexer.keywords("as").then(|| query_and_ending(lexer)).transpose()? {
        Some((_, Some(ending))) => return Err(unsupported(&ending.to_uppercase())),
        text => text.map(|it| allowance.parse(it.0)).transpose()?,
    };
    Ok(Materialization::Recompute { from, query })
}

/// `ALTER MATERIALIZED VIEW name SET (timescaledb....)`, which changes nothing.
fn moot_alteration(lexer: &mut Lexer) -> Result<Option<Definition>> {
    let ahead = &mut { *lexer };
    let name = ahead.keywords("materialized view").then(|| table_name(ahead)).transpose()?;
    let Some(name) = name.filter(|_| ahead.keywords("set")) else { return Ok(None) };
    let Ok(options) = ahead.group(timescale_option) else { return Ok(None) };
    options.iter().flatten().try_for_each(|(name, _)| check_is_moot(name))?;
    *lexer = *ahead;
    let alterations = vec![Alteration::Options(TableChanges::default())];
    Ok(Some(Definition::Alter {
        noun: Noun::MaterializedView,
        name,
        if_exists: false,
        alterations,
    }))
}

/// Reads `timescaledb.name = value`, if that comes next.
pub(super) fn timescale_option(lexer: &mut Lexer) -> Result<Option<(String, String)>> {
    if lexer.any_of(&["timescaledb", "tsdb"]).is_none() {
        return Ok(None);
    }
    let name = lexer.expect_symbol(b'.').and_then(|()| lexer.name())?;
    Ok(Some((name, if lexer.symbol(b'=') { lexer.value()? } else { "true".into() })))
}

fn check_is_moot(option: &str) -> Result<()> {
    match MOOT_OPTIONS.contains(&option) {
        true => Ok(()),
        false => Err(unsupported(&format!("setting timescaledb.{} here", cut_name(option)))),
    }
}

/// Reads the name of a function for policies or chunks, if it is being called.
fn policy(lexer: &mut Lexer) -> Option<&'static str> {
    let mut ahead = *lexer;
    let Token::Word(word) = ahead.next().ok()? else { return None };
    let function = POLICIES.iter().find(|it| word.eq_ignore_ascii_case(it))?;
    (ahead.peek() == Ok(Token::Symbol(b'('))).then(|| *lexer = ahead).map(|()| *function)
}

/// Reads the arguments of such a function. Those that are passed over only say when TimescaleDB runs its job.
fn policy_call(
    function: &'static str,
    lexer: &mut Lexer,
    allowance: &mut Allowance,
) -> Result<(TableName, Materialization)> {
    if function == "drop_chunks" {
        let ([name, older_than], _) = arguments(lexer, ["relation", "older_than"], ["verbose"])?;
        let query = allowance.parse(&format!("SELECT {}", time(older_than)))?;
        return Ok((relation(name)?, Materialization::DropChunks(query)));
    }
    let mut query = |if_not_exists: Option<&str>, offset: Option<&str>| {
        let (keeps, offset) = (if_not_exists.unwrap_or("false"), offset.unwrap_or("NULL"));
        let interval = format!("CAST(({offset}) AS interval)");
        let micros = format!("CAST(extract(epoch FROM {interval}) * 1000000 AS bigint)");
        allowance.parse(&format!(
            "SELECT CAST(({keeps}) AS boolean) AS keeps, {micros} AS micros, {interval} AS span"
        ))
    };
    let (name, retention, arguments) = match function {
        "add_retention_policy" => {
            let optional = ["if_not_exists", "schedule_interval", "initial_start", "timezone"];
            let ([name, after], [keeps, ..]) =
                arguments(lexer, ["relation", "drop_after"], optional)?;
            let retention = literal::duration(&constant(after, "interval")?, "s")?;
            (name, Some(Some(retention)), keeps.map(|it| query(Some(it), None)).transpose()?)
        }
        "remove_retention_policy" => {
            (arguments(lexer, ["relation"], ["if_exists"])?.0[0], Some(None), None)
        }
        "add_continuous_aggregate_policy" => {
            let ([name], [offset, _, _, keeps, ..]) =
                arguments(lexer, ["continuous_aggregate"], OF_REFRESHES)?;
            (name, None, Some(query(keeps, offset)?))
        }
        _ => {
            let optional = ["if_not_exists", "if_exists"];
            (arguments(lexer, ["continuous_aggregate"], optional)?.0[0], None, None)
        }
    };
    Ok((relation(name)?, Materialization::Policy { function, retention, arguments }))
}

/// The texts of a call's arguments, given by position or by name. Any other is refused.
pub(super) fn arguments<'a, const N: usize, const M: usize>(
    lexer: &mut Lexer<'a>,
    required: [&str; N],
    optional: [&str; M],
) -> Result<([&'a str; N], [Option<&'a str>; M])> {
    let given = lexer.group(|lexer| {
        let mut ahead = *lexer;
        let name =
            ahead.name().ok().filter(|_| ahead.operator(&[("=>", ()), (":=", ())]).is_some());
        name.iter().for_each(|_| *lexer = ahead);
        Ok((name, lexer.list_item()?))
    })?;
    let (names, mut texts) = ([&required[..], &optional].concat(), vec![None; N + M]);
    for (at, (name, text)) in given.into_iter().enumerate() {
        let at = name.map_or(Some(at), |name| names.iter().position(|it| *it == name));
        let Some(slot @ None) = at.and_then(|at| texts.get_mut(at)) else {
            let message = format!("the function takes {}, each once", names.join(", "));
            return Err(ErrorKind::UndefinedFunction.error(message));
        };
        *slot = Some(text);
    }
    if let Some((name, _)) = required.iter().zip(&texts).find(|it| it.1.is_none()) {
        return Err(ErrorKind::UndefinedFunction.error(format!("argument {name} is missing")));
    }
    Ok((from_fn(|at| texts[at].unwrap_or_default()), from_fn(|at| texts[N + at])))
}

/// The text of a literal, which may be marked as of a type.
pub(super) fn constant(argument: &str, ty: &str) -> Result<String> {
    let lexer = &mut Lexer::new(argument);
    lexer.keywords(ty);
    let start = *lexer;
    let Token::Text(text) = lexer.next()? else {
        return Err(start.expected("a text in single quotes"));
    };
    if lexer.operator(&[("::", ())]).is_some() {
        lexer.expect_keywords(ty)?;
    }
    lexer.expect_end().map(|()| text.into_owned())
}

pub(super) fn relation(argument: &str) -> Result<TableName> {
    let text = constant(argument, "regclass")?;
    let lexer = &mut Lexer::new(&text);
    table_name(lexer).and_then(|name| lexer.expect_end().map(|()| name))
}

//! Statements about the cursors and prepared statements that a connection keeps by name.
//!
//! In PostgreSQL a cursor is a portal, and `PREPARE` makes the same kind of statement as the
//! protocol's `Parse` does. Drivers mix the two ways freely, so the gateway keeps both kinds in one
//! place, and these statements are handed to it.

use std::borrow::Cow;
use std::sync::Arc;

use trefoil_model::{Error, ErrorKind, Result};
use trefoil_scalar::Type;

use super::query::Allowance;
use super::{Command, Statement, all_or, command};
use crate::Query;
use crate::lexer::{Lexer, Token};

/// `f(value, null)` gives an argument of `EXECUTE` the type of the null, by PostgreSQL's casts for assignments.
pub const ASSIGN: &str = "assign to parameter";
/// The same, but a fraction is left for an integer column to refuse.
pub const ASSIGN_TO_COLUMN: &str = "assign to column";

/// A statement that the gateway carries out.
#[derive(Clone, Debug)]
pub enum Named {
    /// `PREPARE name (types) AS statement`.
    Prepare {
        /// Its name.
        name: String,
        /// All of its text.
        text: Arc<str>,
        /// A query whose columns have the types that were given for the parameters.
        types: Option<Statement>,
        /// What is prepared.
        statement: Statement,
    },
    /// `EXECUTE name (arguments)`.
    Execute {
        /// The prepared statement.
        name: String,
        /// What is given for its parameters.
        arguments: Arguments,
    },
    /// `DEALLOCATE`, of one statement or of all.
    Deallocate(Option<String>),
    /// `FETCH`, or `MOVE`.
    Fetch {
        /// The cursor.
        name: String,
        /// Which rows.
        direction: Direction,
        /// Whether it is `MOVE`, which sends none of them.
        skips: bool,
    },
    /// `CLOSE`, of one cursor or of all.
    Close(Option<String>),
    /// The gateway's part of `DISCARD ALL`: every cursor and every prepared statement.
    DiscardAll,
}

/// The expressions that an `EXECUTE` gives.
#[derive(Clone, Debug, Default)]
pub struct Arguments(Arc<[String]>);

impl Arguments {
    /// How many there are.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// As they were written.
    pub fn texts(&self) -> &[String] {
        &self.0
    }

    /// The text of one that is just a quoted literal.
    pub fn literal(&self, at: usize) -> Option<Cow<'_, str>> {
        let mut lexer = Lexer::new(self.0.get(at)?);
        match (lexer.next().ok()?, lexer.next().ok()?) {
            (Token::Text(text), Token::End) => Some(text),
            _ => None,
        }
    }

    /// About the memory that they take.
    pub(super) fn bytes(&self) -> usize {
        self.0.iter().map(|text| size_of::<String>() + text.len()).sum()
    }

    /// A query whose one row holds them, each as its parameter's type. The planner converts them, since
    /// it alone still has a literal's digits. A parameter that `is_for_a_column` is not rounded to an integer.
    pub fn query(&self, parameter: impl Fn(usize) -> (Type, bool)) -> Statement {
        let column = |(at, argument): (usize, &String)| {
            let (ty, is_for_a_column) = parameter(at);
            let function = if is_for_a_column { ASSIGN_TO_COLUMN } else { ASSIGN };
            format!("\"{function}\"(({argument}), CAST(NULL AS {ty})) AS \"{at}\"")
        };
        let columns = Vec::from_iter(self.0.iter().enumerate().map(column));
        Statement::new(Command::Query(Query::new(&format!("SELECT {}", columns.join(", ")))), "")
    }
}

/// The rows that a `FETCH` takes. Cursors only move forward.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// The next so many, or all the rest.
    Forward(Option<usize>),
    /// The one row that is so far ahead.
    Relative(usize),
    /// The one row with this number, counting from 1.
    Absolute(usize),
}

/// What `DECLARE` says of a cursor.
#[derive(Clone, Debug)]
pub struct Declaration {
    /// Its name.
    pub name: String,
    /// All of the statement's text.
    pub text: Arc<str>,
    /// Whether it outlives its transaction.
    pub hold: bool,
    /// Whether a `FETCH` in the simple protocol gives binary values.
    pub binary: bool,
}

impl Direction {
    /// The error for wanting a row that a cursor has passed.
    pub fn backward() -> Error {
        ErrorKind::Unsupported.error("cursor can only scan forward").with_hint(
            "Declare it again, at the same trefoil.snapshot if the rows must not change.",
        )
    }
}

pub(super) fn declare(sql: &str, lexer: &mut Lexer, allowance: &mut Allowance) -> Result<Command> {
    const OPTIONS: &[&str] = &["binary", "insensitive", "asensitive", "no scroll", "scroll"];
    let (name, mut binary) = (lexer.name()?, false);
    while let Some(option) = lexer.any_of(OPTIONS) {
        binary |= option == "binary";
        if option == "scroll" {
            return Err(Direction::backward());
        }
    }
    lexer.expect_keywords("cursor")?;
    let hold = lexer.any_of(&["with hold", "without hold"]) == Some("with hold");
    lexer.expect_keywords("for")?;
    Ok(Command::Declare(
        Declaration { name, text: sql.into(), hold, binary },
        allowance.parse(lexer.rest())?,
    ))
}

pub(super) fn fetch(lexer: &mut Lexer, skips: bool) -> Result<Named> {
    const WORDS: &[&str] =
        &["next", "first", "absolute", "relative", "forward", "prior", "last", "backward"];
    let required = |lexer: &mut Lexer| count(lexer)?.ok_or_else(|| lexer.expected("a number"));
    let direction = match lexer.any_of(WORDS) {
        Some("next") => Direction::Forward(Some(1)),
        Some("first") => Direction::Absolute(1),
        Some("absolute") => Direction::Absolute(required(lexer)?),
        Some("relative") => Direction::Relative(required(lexer)?),
        Some("forward") | None if lexer.keywords("all") => Direction::Forward(None),
        Some("forward") | None => Direction::Forward(count(lexer)?.or(Some(1))),
        Some(_) => return Err(Direction::backward()),
    };
    lexer.any_of(&["from", "in"]);
    Ok(Named::Fetch { name: lexer.name()?, direction, skips })
}

/// Reads a number of rows, if one comes next.
fn count(lexer: &mut Lexer) -> Result<Option<usize>> {
    match lexer.peek()? {
        Token::Symbol(b'-') => Err(Direction::backward()),
        Token::Symbol(b'+') | Token::Number(_) => {
            let start = *lexer;
            lexer.value()?.parse().map(Some).map_err(|_| start.expected("a number of rows"))
        }
        _ => Ok(None),
    }
}

pub(super) fn prepare(sql: &str, lexer: &mut Lexer, allowance: &mut Allowance) -> Result<Named> {
    if { *lexer }.keywords("transaction") {
        return Err(ErrorKind::Unsupported.error("prepared transactions are not supported"));
    }
    let name = lexer.name()?;
    let types = one_row(lexer, allowance, |ty| format!("CAST(NULL AS {ty})"))?;
    lexer.expect_keywords("as")?;
    let verbs = ["select", "with", "values", "table", "insert", "update", "delete"];
    if { *lexer }.any_of(&verbs).is_none() && lexer.peek()? != Token::Symbol(b'(') {
        return Err(lexer.expected("a query, an INSERT, an UPDATE or a DELETE"));
    }
    let statement = Statement::new(command(lexer.rest(), allowance)?, lexer.rest());
    Ok(Named::Prepare { name, text: sql.into(), types, statement })
}

pub(super) fn execute(lexer: &mut Lexer, allowance: &mut Allowance) -> Result<Named> {
    let name = lexer.name()?;
    let (start, mut arguments) = (*lexer, Vec::new());
    if lexer.peek()? == Token::Symbol(b'(') {
        arguments = lexer.group(|lexer| lexer.list_item().map(String::from))?;
        allowance.parse(lexer.since(start))?;
    }
    Ok(Named::Execute { name, arguments: Arguments(arguments.into()) })
}

pub(super) fn deallocate(lexer: &mut Lexer) -> Result<Named> {
    lexer.keywords("prepare");
    all_or(lexer, Lexer::name).map(Named::Deallocate)
}

/// Reads a list in parentheses, if one comes next, as a `SELECT` with a `column` for each item.
fn one_row(
    lexer: &mut Lexer,
    allowance: &mut Allowance,
    column: impl Fn(&str) -> String,
) -> Result<Option<Statement>> {
    if lexer.peek()? != Token::Symbol(b'(') {
        return Ok(None);
    }
    let items = lexer.group(Lexer::list_item)?.into_iter().enumerate();
    let columns: Vec<_> = items.map(|(at, item)| format!("{} AS \"{at}\"", column(item))).collect();
    let query = allowance.parse(&format!("SELECT {}", columns.join(", ")))?;
    Ok(Some(Statement::new(Command::Query(query), "")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_spelling_of_fetch_has_its_direction() {
        use Direction::*;
        let direction = |sql| match fetch(&mut Lexer::new(sql), false)? {
            Named::Fetch { direction, .. } => Ok(direction),
            other => panic!("{other:?}"),
        };
        for (sql, expected) in [
            ("c", Ok(Forward(Some(1)))),
            ("100 in c", Ok(Forward(Some(100)))),
            ("forward from c", Ok(Forward(Some(1)))),
            ("forward all from c", Ok(Forward(None))),
            ("all c", Ok(Forward(None))),
            ("first c", Ok(Absolute(1))),
            ("relative 3 c", Ok(Relative(3))),
            ("-1 c", Err(Direction::backward())),
            ("prior c", Err(Direction::backward())),
        ] {
            assert_eq!(direction(sql), expected, "{sql}");
        }
    }
}

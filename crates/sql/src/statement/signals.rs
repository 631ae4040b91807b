//! `pg_cancel_backend` and `pg_terminate_backend`, as an item of a query's select list.
//!
//! The query is run with the process id in that place, and its session then sends the signals.

use trefoil_model::{ErrorKind, Result};

use super::Command;
use super::query::Allowance;
use crate::lexer::{Lexer, Token, mentions};

const FUNCTIONS: &[&str] = &["pg_cancel_backend", "pg_terminate_backend"];
/// The name of the column that has the process ids.
pub const SIGNALLED: &str = "trefoil_signalled";

/// Such a call.
#[derive(Clone, Debug)]
pub struct Signalling {
    /// Whether it ends connections, and not only their statements.
    pub terminates: bool,
    /// The name of its column in the answer.
    pub name: String,
}

/// The command for a `SELECT`, if it has such a call.
pub(super) fn parse(sql: &str, allowance: &mut Allowance) -> Result<Option<Command>> {
    let (mut lexer, mut depth) = (Lexer::new(sql), 0);
    if !mentions(sql, "_backend") || !lexer.keywords("select") {
        return Ok(None);
    }
    let mut begins_item = true;
    let (before, function) = loop {
        let mut ahead = lexer;
        let is_named = !ahead.keywords("pg_catalog") || ahead.symbol(b'.');
        if let Some(function) = ahead.any_of(FUNCTIONS).filter(|_| begins_item && is_named) {
            break (std::mem::replace(&mut lexer, ahead).since(Lexer::new(sql)), function);
        } else if depth == 0 && lexer.keywords("from") {
            return Ok(None);
        }
        let token = lexer.next()?;
        match token {
            Token::End => return Ok(None),
            Token::Symbol(b'(' | b'[') => depth += 1,
            Token::Symbol(b')' | b']') => depth -= 1,
            _ => {}
        }
        begins_item = depth == 0 && token == Token::Symbol(b',');
    };
    // A second argument only says how long PostgreSQL waits for the process to end.
    let pid = lexer.group(Lexer::list_item)?[0];
    let name = if lexer.keywords("as") { lexer.name()? } else { function.into() };
    if !matches!(lexer.peek()?, Token::End | Token::Symbol(b',')) && { lexer }
        .any_of(&["from", "where"])
        .is_none()
    {
        return Err(ErrorKind::Unsupported
            .error(format!("{function} must be a whole item of the select list")));
    }
    let query = allowance
        .parse(&format!("{before} CAST(({pid}\n) AS integer) AS {SIGNALLED} {}", lexer.rest()))?;
    Ok(Some(Command::Signal(Signalling { terminates: function == FUNCTIONS[1], name }, query)))
}

//! Parses queries, within bounds on their length and depth.
//!
//! The parser bounds its own recursion, but builds `1 + 1 + 1 + ...` in a loop, into a tree that is
//! as deep as the sum is long. Cloning or dropping that tree would overflow the stack, so its depth
//! is estimated from the tokens before it is built.

use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Tokenizer;
use trefoil_model::{Error, ErrorKind, Result};

use super::clauses;
use super::grammar::Grammar;
use super::lexer::{Lexer, Token};
use crate::Query;

const MAX_QUERY_BYTES: usize = 1 << 20;
const MAX_DEPTH: usize = 1000;
const MAX_NESTING: usize = 100;

/// Words that put what came before them one level deeper in an expression.
const OPERATORS: &[&str] = &[
    "and", "or", "xor", "is", "isnull", "notnull", "not", "in", "like", "ilike", "similar",
    "rlike", "regexp", "between", "at", "collate", "operator", "overlaps", "match", "member",
    "div",
];
/// Words that do the same to a query.
const CONNECTIVES: &[&str] = &["union", "intersect", "except", "minus", "join"];
/// Words after which a comma no longer joins tables.
const CLAUSES: &[&str] = &["select", "group", "order", "window"];

/// Counts the queries of one message against [`MAX_QUERY_BYTES`].
#[derive(Default)]
pub(super) struct Allowance {
    used: usize,
}

impl Allowance {
    pub fn parse(&mut self, sql: &str) -> Result<Query> {
        self.used += sql.len();
        check_length(self.used).map(|()| Query::new(sql))
    }
}

/// Parses one query, or an `EXPLAIN` of one. A node must not call this on a text that no worker has parsed.
pub(crate) fn parse(sql: &str) -> Result<Box<ast::Statement>> {
    check_length(sql.len())?;
    if depth(sql)? > MAX_DEPTH {
        return Err(too_deep());
    }
    let tokens = || Tokenizer::new(&Grammar, sql).tokenize_with_location();
    let parsed = tokens().map_err(ParserError::from).and_then(|tokens| {
        Parser::new(&Grammar)
            .with_recursion_limit(MAX_NESTING)
            .with_tokens_with_locations(clauses::respell(tokens))
            .parse_statements()
    });
    let statements = parsed.map_err(|error| match error {
        ParserError::RecursionLimitExceeded => too_deep(),
        ParserError::TokenizerError(message) | ParserError::ParserError(message) => {
            let refusal = tokens().ok().and_then(|tokens| clauses::refusal(&tokens));
            refusal.unwrap_or_else(|| ErrorKind::Syntax.error(format!("syntax error: {message}")))
        }
    })?;
    match <[_; 1]>::try_from(statements) {
        Ok([statement]) if only_reads(&statement) => Ok(Box::new(statement)),
        Ok(_) => {
            let verb = Lexer::new(sql).name().unwrap_or_default().to_uppercase();
            Err(ErrorKind::Unsupported.error(format!("this {verb} statement is not supported")).with_hint(
                "Tables are created, dropped, written and queried. Writing a key again replaces its row.",
            ))
        }
        Err(_) => Err(ErrorKind::Syntax.error("syntax error: expected a query")),
    }
}

fn only_reads(statement: &ast::Statement) -> bool {
    match statement {
        ast::Statement::Query(_) => true,
        ast::Statement::Explain { statement, .. } => {
            matches!(**statement, ast::Statement::Query(_))
        }
        _ => false,
    }
}

/// What has been seen inside one pair of brackets.
#[derive(Default)]
struct Level {
    connectives: usize,
    /// Operators since the last comma.
    operators: usize,
    /// The deepest bracket since the last comma.
    inner: usize,
    /// The deepest of the items before the last comma.
    earlier: usize,
    in_from: bool,
}

impl Level {
    fn deepest_item(&self) -> usize {
        self.earlier.max(self.operators + self.inner)
    }

    fn depth(&self) -> usize {
        1 + self.connectives + self.deepest_item()
    }
}

/// At least the depth of the tree that the parser would build, give or take a constant factor.
fn depth(sql: &str) -> Result<usize> {
    let among = |words: &[&str], word: &str| words.iter().any(|it| it.eq_ignore_ascii_case(word));
    let mut lexer = Lexer::new(sql);
    let (mut level, mut outer) = (Level::default(), Vec::new());
    loop {
        match lexer.next()? {
            Token::End => return Ok(level.depth() + outer.iter().map(Level::depth).sum::<usize>()),
            Token::Symbol(b'(' | b'[') if outer.len() == MAX_NESTING => return Err(too_deep()),
            Token::Symbol(bracket @ (b'(' | b'[')) => {
                level.operators += usize::from(bracket == b'[');
                outer.push(std::mem::take(&mut level));
            }
            Token::Symbol(b')' | b']') => {
                let closed = std::mem::replace(&mut level, outer.pop().unwrap_or_default());
                level.inner = level.inner.max(closed.depth());
            }
            Token::Symbol(b',') => {
                level.connectives += usize::from(level.in_from);
                (level.earlier, level.operators, level.inner) = (level.deepest_item(), 0, 0);
            }
            Token::Symbol(_) => level.operators += 1,
            Token::Word(word) if among(OPERATORS, word) => level.operators += 1,
            Token::Word(word) if among(CONNECTIVES, word) => level.connectives += 1,
            Token::Word(word) if among(CLAUSES, word) => level.in_from = false,
            Token::Word(word) if word.eq_ignore_ascii_case("from") => level.in_from = true,
            _ => {}
        }
    }
}

fn check_length(bytes: usize) -> Result<()> {
    if bytes <= MAX_QUERY_BYTES {
        return Ok(());
    }
    let message = format!("a message has over {} MiB of queries", MAX_QUERY_BYTES >> 20);
    Err(ErrorKind::TooLarge.error(message))
}

fn too_deep() -> Error {
    ErrorKind::TooLarge
        .error("the query is nested too deeply")
        .with_hint("Write a long chain of ORs as an IN list, or split the query.")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deep_tree_is_refused_however_it_is_written() {
        for (start, step) in [
            ("select 1", " + 1"),
            ("select true", " or true"),
            ("select 1", "::int"),
            ("select 1", " is null"),
            ("select 1, 2", " union select 1, 2"),
            ("select 1 from t", ", t"),
            ("select ", "("),
        ] {
            let sql = format!("{start}{}", step.repeat(20_000));
            assert_eq!(parse(&sql).unwrap_err().kind, ErrorKind::TooLarge, "{step}");
        }
    }

    #[test]
    fn a_long_flat_list_is_not_deep() {
        parse(&format!("select 1 from t where a in (0{})", ", -1".repeat(20_000))).unwrap();
    }
}

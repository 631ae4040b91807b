//! Parses queries. That can take any time and any stack, so it is a worker that does it.

use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Tokenizer;
use trefoil_model::{ErrorKind, Result};

use super::clauses;
use super::grammar::Grammar;
use super::lexer::Lexer;
use crate::Query;
use crate::failure::too_deep;

const MAX_QUERY_BYTES: usize = 1 << 20;
/// The parser backtracks, so it takes long to find that brackets go deeper than a high limit.
const MAX_NESTING: usize = 100;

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
            Err(ErrorKind::Unsupported
                .error(format!("this {verb} statement is not supported"))
                .with_hint(
                    "Rows are inserted, deleted and queried. Writing a key again replaces its row.",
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

fn check_length(bytes: usize) -> Result<()> {
    if bytes <= MAX_QUERY_BYTES {
        return Ok(());
    }
    let message = format!("a message has over {} MiB of queries", MAX_QUERY_BYTES >> 20);
    Err(ErrorKind::TooLarge.error(message))
}

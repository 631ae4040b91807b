//! Parses queries. That can take any time and any stack, so a node parses only short ones itself.

use std::borrow::Cow;

use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{self, Tokenizer};
use trefoil_model::{ErrorKind, NAME_BYTES, Result};
use trefoil_scalar::Numeric;
use trefoil_scalar::text::excerpt;

use super::clauses;
use super::grammar::Grammar;
use crate::Query;
use crate::failure::too_deep;
use crate::lexer::{Lexer, Token};

const MAX_QUERY_BYTES: usize = 1 << 20;
/// The parser backtracks, so it takes long to find that brackets go deeper than a high limit.
const MAX_NESTING: usize = 100;

/// The limits of a query that a node parses itself.
const SHORT_BYTES: usize = 4 << 10;
const SHORT_TOKENS: usize = 512;
const SHORT_BRACKETS: usize = 6;
const SHORT_NUMBER_BYTES: usize = 40;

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
pub fn parse(sql: &str) -> Result<Box<ast::Statement>> {
    parse_within(sql, usize::MAX)
}

/// Parses a short query in a bounded time, so a node may call this on any text. Gives nothing for a query that
/// is long, deeply nested or wrong, or has a literal that could spell a number of many digits.
pub fn parse_short(sql: &str) -> Option<Box<ast::Statement>> {
    (sql.len() <= SHORT_BYTES).then_some(())?;
    let (mut lexer, mut brackets) = (Lexer::new(sql), 0);
    for _ in 0..SHORT_TOKENS {
        let is_allowed = match lexer.next().ok()? {
            Token::End => return parse_within(sql, 2 * SHORT_TOKENS).ok(),
            Token::Symbol(b'(' | b'[') => {
                brackets += 1;
                brackets <= SHORT_BRACKETS
            }
            Token::Symbol(b')' | b']') => {
                brackets = brackets.checked_sub(1)?;
                true
            }
            Token::Word(name) => name.len() <= NAME_BYTES,
            Token::Quoted(name) => name.len() <= NAME_BYTES,
            Token::Number(digits) => {
                digits.len() <= SHORT_NUMBER_BYTES
                    && !has_long_exponent(digits)
                    && !lexer.touches_word()
                    && !lexer.rest().starts_with('_')
            }
            Token::Text(text) => !has_long_exponent(&text),
            Token::Parameter(at) => at < SHORT_TOKENS,
            Token::Symbol(_) => true,
        };
        is_allowed.then_some(())?;
    }
    None
}

/// Whether a text reads as a number whose exponent has more than two digits.
fn has_long_exponent(text: &str) -> bool {
    let is_numeral = |it: &str| it.bytes().all(|it| it.is_ascii_digit() || b"+-._".contains(&it));
    text.trim().split_once(['e', 'E']).is_some_and(|(digits, exponent)| {
        is_numeral(digits)
            && is_numeral(exponent)
            && exponent.trim_start_matches(['+', '-']).len() > 2
    })
}

/// `fuel` is how many operands the parser may try.
fn parse_within(sql: &str, fuel: usize) -> Result<Box<ast::Statement>> {
    check_length(sql.len())?;
    let (sql, grammar) = (&*with_plain_literals(sql)?, &Grammar { fuel: fuel.into() });
    let tokens = || Tokenizer::new(grammar, sql).tokenize_with_location();
    let read = |tokens: Vec<_>| {
        clauses::check_no_stray_with(&tokens)?;
        let mut parser = Parser::new(grammar)
            .with_recursion_limit(MAX_NESTING)
            .with_tokens_with_locations(clauses::respell(tokens));
        let statements = parser.parse_statements()?;
        // It stops at a stray `END`, as one typed for `AND`, and would leave out all that follows.
        parser.expect_token(&tokenizer::Token::EOF).map(|_| statements)
    };
    let parsed = tokens().map_err(ParserError::from).and_then(read);
    let statements = parsed.map_err(|error| match error {
        ParserError::RecursionLimitExceeded => too_deep(),
        ParserError::TokenizerError(message) | ParserError::ParserError(message) => {
            let refusal = tokens().ok().and_then(|tokens| {
                clauses::refusal(&tokens)
                    .or_else(|| read(clauses::with_as(&tokens)?).ok().map(|_| bare_keyword()))
            });
            refusal.unwrap_or_else(|| ErrorKind::Syntax.error(format!("syntax error: {message}")))
        }
    })?;
    match <[_; 1]>::try_from(statements) {
        Ok([statement]) if only_reads(&statement) => Ok(Box::new(statement)),
        Ok(_) => {
            let verb = Lexer::new(sql).name().unwrap_or_default().to_uppercase();
            Err(ErrorKind::Unsupported
                .error(format!("this {verb} statement is not supported"))
                .with_hint("docs/tables.md and docs/ingest.md have the statements that there are."))
        }
        Err(_) => Err(ErrorKind::Syntax.error("syntax error: expected a query")),
    }
}

pub(super) fn bare_keyword() -> trefoil_model::Error {
    let error =
        ErrorKind::Unsupported.error("this keyword is not supported as an alias without AS");
    error.with_hint("If it is meant as one, write AS before it.")
}

/// The functions that are called without brackets.
const NILADIC: [&str; 9] = [
    "user",
    "current_user",
    "session_user",
    "current_catalog",
    "current_date",
    "current_time",
    "current_timestamp",
    "localtime",
    "localtimestamp",
];

/// The same query, with each literal that the parser would misread in a form that it knows. It takes
/// the rest of `0b11`, and of a string that is continued, for an alias, and has other escapes.
pub fn with_plain_literals(sql: &str) -> Result<Cow<'_, str>> {
    let (mut lexer, mut text, mut copied) = (Lexer::new(sql), String::new(), 0);
    loop {
        // It would take the start of a comment for a part of the operator that this touches.
        if matches!(lexer.rest().as_bytes(), [b'/', b'*', ..] | [b'-', b'-', ..]) {
            text += &sql[copied..sql.len() - lexer.rest().len()];
            text += " ";
            copied = sql.len() - lexer.rest().len();
        }
        lexer.next_start()?;
        let start = lexer;
        let plain = match lexer.next()? {
            Token::End => break,
            Token::Word("u" | "U") if lexer.rest().starts_with("&\"") => {
                let error = ErrorKind::Unsupported.error("a name with U& is not supported");
                return Err(error.with_hint("Write its characters out."));
            }
            // After a dot these are names like any other, and the parser would take them for keywords.
            Token::Symbol(b'.')
                if let Token::Word(word) = lexer.peek()?
                    && let Some(name) =
                        NILADIC.into_iter().find(|it| word.eq_ignore_ascii_case(it)) =>
            {
                lexer.next()?;
                format!(".\"{name}\"")
            }
            // It does not know these types before a literal, and would take that for a column's alias.
            Token::Word(_) | Token::Quoted(_) if let Some((cast, rest)) = typed_literal(start)? => {
                lexer = rest;
                cast
            }
            Token::Text(value) => {
                let quoted = format!("'{}'", value.replace('\'', "''"));
                match lexer.since(start) {
                    written if written == quoted || written.starts_with('$') => continue,
                    // A prefix such as `U&` must still touch it.
                    written if written.starts_with('\'') => quoted,
                    _ => format!(" {quoted}"),
                }
            }
            Token::Number(_) if lexer.rest().starts_with('_') => {
                let is_part = |byte: &u8| byte.is_ascii_digit() || b"_.eE".contains(byte);
                let mut length = start.rest().bytes().take_while(is_part).count();
                if let [b'e' | b'E', b'+' | b'-', rest @ ..] =
                    &start.rest().as_bytes()[length - 1..]
                {
                    length += 1 + rest.iter().copied().take_while(is_part).count();
                }
                let (written, rest) = start.rest().split_at(length);
                lexer = Lexer::new(rest);
                if lexer.touches_word() || Numeric::parse(written).is_err() {
                    return Err(junk(written));
                }
                written.replace('_', "")
            }
            Token::Number(digits) if lexer.touches_word() => {
                lexer.next()?;
                let written = lexer.since(start);
                let number = Numeric::parse(written).ok().filter(|_| digits == "0");
                number.ok_or_else(|| junk(written))?.to_string()
            }
            _ => continue,
        };
        text += &sql[copied..sql.len() - start.rest().len()];
        text += &plain;
        copied = sql.len() - lexer.rest().len();
    }
    Ok(if text.is_empty() { sql.into() } else { (text + &sql[copied..]).into() })
}

/// A literal after a type that the parser does not know there, as a cast, and what follows it.
fn typed_literal(mut lexer: Lexer<'_>) -> Result<Option<(String, Lexer<'_>)>> {
    let is_qualified = lexer.keywords("pg_catalog") && lexer.symbol(b'.');
    lexer.next_start()?;
    let start = lexer;
    let is_unknown = match lexer.next()? {
        Token::Word(ty) => {
            is_qualified || ["name", "bpchar"].iter().any(|it| ty.eq_ignore_ascii_case(it))
        }
        Token::Quoted(_) => true,
        _ => false,
    };
    if !is_unknown {
        return Ok(None);
    }
    let (ty, schema) = (lexer.since(start), if is_qualified { "pg_catalog." } else { "" });
    let is_unicode = matches!(lexer.next_start()?.as_bytes(), [b'u' | b'U', b'&', b'\'', ..]);
    let prefix = if is_unicode && lexer.keywords("u") && lexer.symbol(b'&') { "U&" } else { "" };
    let Token::Text(value) = lexer.next()? else { return Ok(None) };
    Ok(Some((format!(" CAST({prefix}'{}' AS {schema}{ty})", value.replace('\'', "''")), lexer)))
}

fn junk(written: &str) -> trefoil_model::Error {
    ErrorKind::Syntax.error(format!("trailing junk after the number in \"{}\"", excerpt(written)))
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

pub(super) fn check_length(bytes: usize) -> Result<()> {
    if bytes <= MAX_QUERY_BYTES {
        return Ok(());
    }
    let message = format!("a message has over {} MiB of queries", MAX_QUERY_BYTES >> 20);
    Err(ErrorKind::TooLarge.error(message))
}

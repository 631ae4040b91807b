//! `DELETE` and `TRUNCATE`. The clauses are left as text, and become those of a query for the same rows.

use trefoil_model::{ErrorKind, Result};

use super::query::{Allowance, bare_keyword};
use super::table_name::quoted;
use super::{TableName, table_name};
use crate::Query;
use crate::lexer::{Lexer, Token, is_reserved};

/// A `DELETE`, or a `TRUNCATE`.
#[derive(Debug)]
pub struct Delete {
    /// The table.
    pub table: TableName,
    /// Whether it was written as `TRUNCATE`.
    pub is_truncate: bool,
    /// A query with a row for each that is to be deleted, and no columns of the table.
    pub rows: Query,
    /// The name by which the clauses know the table, quoted.
    alias: String,
    /// All of that query from `FROM` on.
    clauses: String,
}

/// Parses what follows `DELETE`.
pub(super) fn parse(lexer: &mut Lexer, allowance: &mut Allowance) -> Result<Delete> {
    lexer.expect_keywords("from")?;
    let table = target(lexer)?;
    let is_clause = |mut ahead: Lexer| ahead.any_of(&["using", "where", "returning"]).is_some();
    // What is left of a clause, as in `DELETE FROM t LIMIT`, must not pass for an alias of all the rows.
    if let Token::Word(word) = lexer.peek()?
        && let word = word.to_ascii_lowercase()
        && word != "as"
        && !is_clause(*lexer)
        && word.bytes().all(|byte| byte.is_ascii_lowercase())
        && (word == "set" || trefoil_scalar::quote_name(&word) != word)
    {
        return Err(bare_keyword());
    }
    let has_alias = lexer.keywords("as") || !(lexer.peek()? == Token::End || is_clause(*lexer));
    if has_alias && matches!(lexer.peek()?, Token::Word(word) if is_reserved(word)) {
        return Err(lexer.expected("an alias"));
    }
    let alias = if has_alias { Some(lexer.name()?) } else { None };
    let separator = match lexer.keywords("using") {
        true => ", ",
        false if lexer.peek()? == Token::End || is_clause(*lexer) => " ",
        false => return Err(lexer.expected("USING or WHERE")),
    };
    check_clauses(*lexer)?;
    Delete::new(table, alias, &format!("{separator}{}", lexer.rest()), allowance)
}

/// Parses what follows `TRUNCATE`.
pub(super) fn truncate(lexer: &mut Lexer, allowance: &mut Allowance) -> Result<Delete> {
    lexer.keywords("table");
    let table = target(lexer)?;
    lexer.any_of(&["restart identity", "continue identity"]);
    lexer.any_of(&["cascade", "restrict"]);
    lexer.expect_end()?;
    Ok(Delete { is_truncate: true, ..Delete::new(table, None, "", allowance)? })
}

/// A table, with or without those that inherit from it, which are none.
fn target(lexer: &mut Lexer) -> Result<TableName> {
    let is_only = lexer.keywords("only");
    let is_enclosed = is_only && lexer.symbol(b'(');
    let table = table_name(lexer)?;
    if is_enclosed {
        lexer.expect_symbol(b')')?;
    } else if !is_only {
        lexer.symbol(b'*');
    }
    Ok(table)
}

/// Refuses what a query would take and a `DELETE` must not, such as `LIMIT`.
fn check_clauses(mut lexer: Lexer) -> Result<()> {
    const OF_QUERIES: &[&str] = &[
        "group by",
        "having",
        "window",
        "order by",
        "limit",
        "offset",
        "fetch",
        "for",
        "union",
        "intersect",
        "except",
        "qualify",
    ];
    let (mut depth, mut follows_dot) = (0usize, false);
    loop {
        if depth == 0 && !follows_dot {
            if lexer.any_of(&["returning", "where current of"]).is_some() {
                return Err(ErrorKind::Unsupported
                    .error("DELETE has no RETURNING, and no WHERE CURRENT OF")
                    .with_hint("Query the rows first."));
            }
            if { lexer }.any_of(OF_QUERIES).is_some() {
                return Err(lexer.expected("the end of the statement"));
            }
        }
        let token = lexer.next()?;
        follows_dot = token == Token::Symbol(b'.');
        match token {
            Token::End => return Ok(()),
            Token::Symbol(b'(') => depth += 1,
            Token::Symbol(b')') => depth = depth.saturating_sub(1),
            _ => {}
        }
    }
}

impl Delete {
    fn new(
        table: TableName,
        alias: Option<String>,
        rest: &str,
        allowance: &mut Allowance,
    ) -> Result<Self> {
        let named =
            alias.as_ref().map(|alias| format!(" AS {}", quoted(alias))).unwrap_or_default();
        let clauses = format!("FROM {}{named}{rest}", table.quoted());
        let rows = allowance.parse(&format!("SELECT 1 {clauses}"))?;
        let alias = quoted(alias.as_deref().unwrap_or(&table));
        Ok(Self { table, is_truncate: false, rows, alias, clauses })
    }

    /// The same statement, with its clauses respelled.
    pub(super) fn respelled(&self, respell: impl Fn(&str) -> Result<String>) -> Result<Self> {
        let clauses = respell(&self.clauses)?;
        let rows = Query::new(&format!("SELECT 1 {clauses}"));
        Ok(Self { table: self.table.clone(), alias: self.alias.clone(), rows, clauses, ..*self })
    }

    /// The statement, as `system.queries` shows it.
    pub fn text(&self) -> String {
        format!("DELETE {}", self.clauses)
    }

    /// A query for up to `limit` of the combinations that these columns have among the rows. Without
    /// columns, it has one row if there is any.
    pub fn combinations(&self, columns: &[String], limit: usize) -> Query {
        let columns = columns.iter().map(|name| format!("{}.{}", self.alias, quoted(name)));
        let list = Vec::from_iter(columns).join(", ");
        Query::new(&match list.is_empty() {
            true => format!("SELECT 1 {}\nLIMIT 1", self.clauses),
            false => format!("SELECT DISTINCT {list} {}\nLIMIT {limit}", self.clauses),
        })
    }
}

//! `UPDATE`, `DELETE` and `TRUNCATE`. The clauses are left as text, and become those of a query for the same rows.

use trefoil_model::{ErrorKind, Result};

use super::query::{Allowance, bare_keyword};
use super::table_name::quoted;
use super::{TableName, table_name};
use crate::Query;
use crate::lexer::{Lexer, Token, is_reserved};

/// An `UPDATE`, a `DELETE` or a `TRUNCATE`.
#[derive(Clone, Debug)]
pub struct Modification {
    /// The table.
    pub table: TableName,
    /// Whether it was written as `TRUNCATE`.
    pub is_truncate: bool,
    /// The columns that an `UPDATE` sets, each with its expression. `None` stands for `DEFAULT`.
    pub assignments: Vec<(String, Option<String>)>,
    /// A query with a row for each that is to be changed. It has those expressions, and no other column of the table.
    pub rows: Query,
    /// Whether it names other tables, so that a row may come several times.
    is_join: bool,
    /// The name by which the clauses know the table, quoted.
    alias: String,
    /// All of that query from `FROM` on.
    clauses: String,
}

/// Parses what follows `DELETE`.
pub(super) fn delete(lexer: &mut Lexer, allowance: &mut Allowance) -> Result<Modification> {
    lexer.expect_keywords("from")?;
    let (table, alias) = (target(lexer)?, alias(lexer, &["using", "where", "returning"])?);
    Modification::new(table, alias, Vec::new(), rest(lexer, "using")?, allowance)
}

/// Parses what follows `UPDATE`.
pub(super) fn update(lexer: &mut Lexer, allowance: &mut Allowance) -> Result<Modification> {
    let (table, alias) = (target(lexer)?, alias(lexer, &["set"])?);
    lexer.expect_keywords("set")?;
    let assignments = lexer.list(assignments)?.concat();
    Modification::new(table, alias, assignments, rest(lexer, "from")?, allowance)
}

/// `a = 1`, or `(a, b) = (1, 2)`.
fn assignments(lexer: &mut Lexer) -> Result<Vec<(String, Option<String>)>> {
    let is_row = lexer.peek()? == Token::Symbol(b'(');
    let names = if is_row { lexer.group(Lexer::name)? } else { vec![lexer.name()?] };
    let unsupported =
        |what| ErrorKind::Unsupported.error(format!("setting {what} is not supported"));
    if lexer.symbol(b'[') {
        return Err(unsupported("an element of an array"));
    }
    lexer.expect_symbol(b'=')?;
    let mut ahead = *lexer;
    if is_row && ahead.symbol(b'(') && ahead.keywords("select") {
        return Err(
            unsupported("several columns by one subquery").with_hint("Use UPDATE ... FROM.")
        );
    }
    if is_row {
        lexer.keywords("row");
    }
    let values = if is_row { lexer.group(expression)? } else { vec![expression(lexer)?] };
    if values.len() != names.len() {
        return Err(ErrorKind::Syntax.error("the number of columns does not match that of values"));
    }
    Ok(names.into_iter().zip(values).collect())
}

fn expression(lexer: &mut Lexer) -> Result<Option<String>> {
    if lexer.keywords("default") {
        return Ok(None);
    }
    let (start, mut depth, mut follows_dot) = (*lexer, 0usize, false);
    loop {
        let mut ahead = *lexer;
        let is_clause = !follows_dot && { ahead }.any_of(&["from", "where", "returning"]).is_some();
        let token =
            if ahead.keywords("distinct from") { Token::Symbol(b'=') } else { ahead.next()? };
        match token {
            Token::End => break,
            _ if depth == 0 && is_clause => break,
            Token::Symbol(b',' | b')') if depth == 0 => break,
            Token::Symbol(b'(' | b'[') => depth += 1,
            Token::Symbol(b')' | b']') => depth = depth.saturating_sub(1),
            _ => {}
        }
        (*lexer, follows_dot) = (ahead, token == Token::Symbol(b'.'));
    }
    match lexer.since(start).trim() {
        "" => Err(lexer.expected("an expression")),
        text => Ok(Some(text.into())),
    }
}

/// The table's alias, unless one of the `clauses` comes at once.
fn alias(lexer: &mut Lexer, clauses: &[&str]) -> Result<Option<String>> {
    let is_clause = |mut ahead: Lexer| ahead.any_of(clauses).is_some();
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
    has_alias.then(|| lexer.name()).transpose()
}

/// The clauses at the end, as they follow a table in a query. The word `join` comes before any other tables.
fn rest(lexer: &mut Lexer, join: &str) -> Result<String> {
    let is_last =
        lexer.peek()? == Token::End || { *lexer }.any_of(&["where", "returning"]).is_some();
    let separator = match lexer.keywords(join) {
        true => ", ",
        false if is_last => " ",
        false => return Err(lexer.expected(&format!("{} or WHERE", join.to_uppercase()))),
    };
    check_clauses(*lexer).map(|()| format!("{separator}{}", lexer.rest()))
}

/// Parses what follows `TRUNCATE`.
pub(super) fn truncate(lexer: &mut Lexer, allowance: &mut Allowance) -> Result<Modification> {
    lexer.keywords("table");
    let table = target(lexer)?;
    if lexer.symbol(b',') {
        target(lexer)?;
        let error =
            ErrorKind::Unsupported.error("truncating several tables at once is not supported");
        return Err(error.with_hint("Use a statement for each."));
    }
    lexer.any_of(&["restart identity", "continue identity"]);
    lexer.any_of(&["cascade", "restrict"]);
    lexer.expect_end()?;
    Ok(Modification {
        is_truncate: true,
        ..Modification::new(table, None, Vec::new(), String::new(), allowance)?
    })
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
                    .error("RETURNING and WHERE CURRENT OF are not supported")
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

impl Modification {
    fn new(
        table: TableName,
        alias: Option<String>,
        assignments: Vec<(String, Option<String>)>,
        rest: String,
        allowance: &mut Allowance,
    ) -> Result<Self> {
        let named =
            alias.as_ref().map(|alias| format!(" AS {}", quoted(alias))).unwrap_or_default();
        let clauses = format!("FROM {}{named}{rest}", table.quoted());
        let rows = allowance.parse(&query(&assignments, &clauses))?;
        let alias = quoted(alias.as_deref().unwrap_or(&table));
        Ok(Self {
            table,
            is_truncate: false,
            assignments,
            rows,
            is_join: rest.starts_with(','),
            alias,
            clauses,
        })
    }

    /// The `DELETE` of the same rows.
    pub fn as_deletion(&self) -> Self {
        Self { assignments: Vec::new(), ..self.clone() }
    }

    /// A column of the table, as an expression.
    pub fn column(&self, name: &str) -> String {
        format!("{}.{}", self.alias, quoted(name))
    }

    /// Whether it may read other rows than those that it changes.
    pub fn reads_more(&self) -> bool {
        let names = Lexer::new(&self.rows.text).names();
        self.is_join || names.filter(|it| matches!(&**it, "select" | "table")).count() > 1
    }

    /// Whether it may read its table, whose name is given, a second time.
    pub fn names_again(&self, table: &str) -> bool {
        let (mut lexer, mut times) = (Lexer::new(&self.rows.text), 0);
        while let Some(token) = lexer.next().ok().filter(|it| *it != Token::End) {
            let is_named = token.name().is_some_and(|it| trefoil_model::cut_name(&it) == table);
            times += usize::from(is_named && !lexer.symbol(b'.'));
        }
        times > 1
    }

    /// The same statement, with its clauses respelled.
    pub(super) fn respelled(&self, respell: impl Fn(&str) -> Result<String>) -> Result<Self> {
        let clauses = respell(&self.clauses)?;
        let mut assignments = self.assignments.clone();
        for text in assignments.iter_mut().flat_map(|it| &mut it.1) {
            *text = respell(text)?;
        }
        let (table, alias) = (self.table.clone(), self.alias.clone());
        let rows = Query::new(&query(&assignments, &clauses));
        Ok(Self { table, alias, assignments, rows, clauses, ..*self })
    }

    /// A query for these columns of each row, which are its key, and then for these expressions.
    pub fn keys_and(&self, key: &[String], expressions: &[String]) -> Query {
        let key = Vec::from_iter(key.iter().map(|name| format!("{}.{}", self.alias, quoted(name))));
        let distinct = if self.is_join && !key.is_empty() {
            format!("DISTINCT ON ({}) ", key.join(", "))
        } else {
            String::new()
        };
        let columns =
            key.iter().chain(expressions).enumerate().map(|(at, it)| format!("{it} AS \"{at}\""));
        Query::new(&format!(
            "SELECT {distinct}{} {}",
            Vec::from_iter(columns).join(", "),
            self.clauses
        ))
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

fn query(assignments: &[(String, Option<String>)], clauses: &str) -> String {
    let expressions = assignments.iter().flat_map(|it| &it.1).map(|text| format!(", ({text})"));
    format!("SELECT 1{} {clauses}", String::from_iter(expressions))
}

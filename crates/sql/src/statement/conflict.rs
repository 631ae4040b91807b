//! `INSERT`'s clause `ON CONFLICT`.
//!
//! Replicas carry it out as they apply the write, and they run no SQL. So it may only choose, for each column, between
//! the value that is there and the one that was sent.

use trefoil_model::{Assignment, Error, ErrorKind, Result};

use crate::lexer::{Lexer, Token};

/// The clause, before its names are looked up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conflict {
    /// What it says may conflict.
    pub arbiter: Option<Arbiter>,
    /// Each column that is set, and to what. `None` for `DO NOTHING`.
    pub assignments: Option<Vec<(String, Assignment)>>,
}

/// How it names the primary key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Arbiter {
    /// By its columns, in any order.
    Columns(Vec<String>),
    /// By `ON CONSTRAINT`.
    Constraint(String),
}

impl Conflict {
    /// Whether the clause comes next, and not a join's condition on a column called `conflict`.
    pub(super) fn begins(mut lexer: Lexer) -> bool {
        lexer.keywords("on conflict")
            && (lexer.symbol(b'(') || lexer.any_of(&["do", "on constraint"]).is_some())
    }

    /// Reads a query, up to the clause or the end.
    pub(super) fn query_before<'a>(lexer: &mut Lexer<'a>) -> Result<&'a str> {
        let start = *lexer;
        while !Self::begins(*lexer) && lexer.next()? != Token::End {}
        Ok(lexer.since(start))
    }

    /// Reads the rest of an `INSERT`, in which the row that exists is called `table`.
    pub(super) fn parse(lexer: &mut Lexer, table: &str) -> Result<Option<Self>> {
        let clause = lexer.keywords("on conflict").then(|| clause(lexer, table)).transpose()?;
        if lexer.keywords("returning") {
            let error = ErrorKind::Unsupported.error("RETURNING is not supported");
            return Err(error.with_hint("Leave it out."));
        }
        lexer.expect_end().map(|()| clause)
    }
}

fn clause(lexer: &mut Lexer, table: &str) -> Result<Conflict> {
    let arbiter = if lexer.keywords("on constraint") {
        Some(Arbiter::Constraint(lexer.name()?))
    } else if { *lexer }.symbol(b'(') {
        let columns = lexer.group(Lexer::name).ok().filter(|_| !lexer.keywords("where"));
        let error = || {
            ErrorKind::Unsupported
                .error("ON CONFLICT takes only the names of the primary key's columns")
        };
        Some(Arbiter::Columns(columns.ok_or_else(error)?))
    } else {
        None
    };
    lexer.expect_keywords("do")?;
    if lexer.keywords("nothing") {
        return Ok(Conflict { arbiter, assignments: None });
    }
    lexer.expect_keywords("update set")?;
    if arbiter.is_none() {
        let error = ErrorKind::Syntax.error("ON CONFLICT DO UPDATE must name the primary key");
        return Err(error.with_hint("Put its columns in brackets after ON CONFLICT."));
    } else if table == "excluded" {
        let error = ErrorKind::AmbiguousColumn.error("the name \"excluded\" is ambiguous");
        return Err(error.with_hint("Give the table another name with AS."));
    }
    let assignments = lexer.list(|lexer| item(lexer, table))?.concat();
    if lexer.keywords("where") {
        return Err(unsupported("ON CONFLICT DO UPDATE with WHERE"));
    } else if lexer.peek()? != Token::End && !{ *lexer }.keywords("returning") {
        return Err(unsupported("an expression in ON CONFLICT DO UPDATE"));
    }
    Ok(Conflict { arbiter, assignments: Some(assignments) })
}

/// `a = ...`, or `(a, b) = (..., ...)`.
fn item(lexer: &mut Lexer, table: &str) -> Result<Vec<(String, Assignment)>> {
    let is_row = { *lexer }.symbol(b'(');
    let columns = if is_row { lexer.group(Lexer::name)? } else { vec![lexer.name()?] };
    lexer.expect_symbol(b'=')?;
    if is_row {
        lexer.keywords("row");
        lexer.expect_symbol(b'(')?;
    }
    let mut assignments = Vec::new();
    for column in columns {
        let follows = assignments.is_empty() || lexer.symbol(b',');
        match follows.then(|| value(lexer, table, &column)).flatten() {
            Some(assignment) => assignments.push((column, assignment)),
            None => {
                return Err(unsupported(&format!(
                    "this value for \"{column}\" in ON CONFLICT DO UPDATE"
                )));
            }
        }
    }
    if is_row && !lexer.symbol(b')') {
        return Err(unsupported("an expression in ON CONFLICT DO UPDATE"));
    }
    Ok(assignments)
}

fn value(lexer: &mut Lexer, table: &str, column: &str) -> Option<Assignment> {
    use Assignment::*;
    let side = |lexer: &mut Lexer| {
        let row = lexer.name().ok()?;
        (lexer.symbol(b'.') && lexer.name().ok()? == column).then_some(())?;
        if row == "excluded" { Some(New) } else { (row == table).then_some(Old) }
    };
    if !lexer.keywords("coalesce") {
        return side(lexer);
    }
    let first = lexer.symbol(b'(').then(|| side(lexer))??;
    let second = lexer.symbol(b',').then(|| side(lexer))??;
    lexer.symbol(b')').then_some(match (first, second) {
        (New, Old) => NewUnlessNull,
        (Old, New) => OldUnlessNull,
        (same, _) => same,
    })
}

fn unsupported(what: &str) -> Error {
    ErrorKind::Unsupported.error(format!("{what} is not supported")).with_hint(
        "A column c of the table t can be set to excluded.c, coalesce(excluded.c, t.c) or \
         coalesce(t.c, excluded.c). Compute any other value in the rows that are inserted.",
    )
}

#[cfg(test)]
mod tests {
    use super::super::{Command, Statement};
    use super::*;

    fn parsed(sql: &str) -> Result<Option<Conflict>, ErrorKind> {
        match &*Statement::parse_all(sql).map_err(|error| error.kind)?[0].0 {
            Command::InsertValues(target, _) | Command::InsertQuery(target, _) => {
                Ok(target.conflict.clone())
            }
            other => panic!("{other:?}"),
        }
    }

    #[test]
    fn each_assignment_is_read_after_values_and_after_a_query() {
        use Assignment::*;
        let clause = "ON CONFLICT ON CONSTRAINT k DO UPDATE SET a = EXCLUDED.a, (b, \"C\") = \
                      ROW(o.b, coalesce(excluded.\"C\", o.\"C\")), d = COALESCE(o.d, excluded.d)";
        let expected = [("a", New), ("b", Old), ("C", NewUnlessNull), ("d", OldUnlessNull)];
        let assignments = Some(expected.map(|(name, it)| (name.into(), it)).into());
        let expected = Conflict { arbiter: Some(Arbiter::Constraint("k".into())), assignments };
        for source in ["VALUES (1)", "VALUES (1) ORDER BY 1", "SELECT 1 FROM a JOIN b ON conflict"]
        {
            let sql = format!("INSERT INTO t AS o (a) {source}");
            assert_eq!(parsed(&sql), Ok(None));
            assert_eq!(parsed(&format!("{sql} {clause}")), Ok(Some(expected.clone())));
        }
    }

    #[test]
    fn what_would_not_be_obeyed_is_refused() {
        use ErrorKind::{Syntax, Unsupported};
        for (clause, kind) in [
            ("DO UPDATE SET v = excluded.v", Syntax),
            ("DO NOTHING WHERE true", Syntax),
            ("DO NOTHING RETURNING *", Unsupported),
            ("(lower(k)) DO NOTHING", Unsupported),
            ("(k) WHERE v > 0 DO NOTHING", Unsupported),
            ("(k) DO UPDATE SET v = 1", Unsupported),
            ("(k) DO UPDATE SET v = v", Unsupported),
            ("(k) DO UPDATE SET v = other.v", Unsupported),
            ("(k) DO UPDATE SET v = excluded.w", Unsupported),
            ("(k) DO UPDATE SET v = excluded.v + t.v", Unsupported),
            ("(k) DO UPDATE SET v = excluded.v::int", Unsupported),
            ("(k) DO UPDATE SET v = coalesce(excluded.v, t.v, 0)", Unsupported),
            ("(k) DO UPDATE SET (v, w) = (excluded.v, excluded.w * 2)", Unsupported),
            ("(k) DO UPDATE SET v = excluded.v WHERE t.v < excluded.v", Unsupported),
            ("(k) DO UPDATE SET v = excluded.v RETURNING v", Unsupported),
        ] {
            let sql = format!("INSERT INTO t VALUES (1) ON CONFLICT {clause}");
            assert_eq!(parsed(&sql), Err(kind), "{clause}");
        }
    }
}

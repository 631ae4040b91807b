//! A query's text, with its `WHERE` clause cut out.
//!
//! This reads only tokens, and knows nothing of what the clause belongs to. It leaves a marker in
//! its place, and it is the ordinary planner that then shows the marker to be a condition on a scan.

use std::sync::Arc;

use super::condition::Condition;
use crate::session::{Lexer, Token};

/// Longer queries are not worth keeping.
const MAX_BYTES: usize = 16 << 10;
/// The text that the marker tests for null: Unicode's invisible separator.
pub(super) const MARK: &str = "\u{2063}";

/// The words that can follow a `WHERE` clause, and cannot continue it.
const CLAUSES: &[&str] = &["group", "having", "window", "order", "limit", "offset", "fetch"];

/// What queries that can share a plan have in common, and what one of them has of its own.
#[derive(Clone, Debug)]
pub(crate) struct Shape {
    /// The query, with the marker in place of the condition.
    pub(super) text: Arc<str>,
    /// The first `WHERE` clause that is simple enough, if any is.
    pub(super) condition: Option<Condition>,
    /// That clause without the contents of its literals, which decide no type.
    pub(super) outline: Arc<str>,
    /// The parameters that `text` still has.
    pub(super) parameters: Vec<usize>,
}

impl Shape {
    /// The shape of a `SELECT`.
    pub fn of(sql: &str) -> Option<Self> {
        let mut lexer = Lexer::new(sql);
        if sql.len() > MAX_BYTES || sql.contains(MARK) {
            return None;
        }
        lexer.any_of(&["select", "with"])?;
        let (mut cut, mut parameters, mut opens) = (None, Vec::new(), false);
        loop {
            let token = lexer.next().ok()?;
            match token {
                Token::End => break,
                Token::Parameter(parameter) => parameters.push(parameter),
                // After a bracket, it is an aggregate's `FILTER`.
                Token::Word(word)
                    if word.eq_ignore_ascii_case("where") && !opens && cut.is_none() =>
                {
                    let mut ahead = lexer;
                    if let Some(condition) = Condition::read(&mut ahead).filter(|_| ends(ahead)) {
                        let before = &sql[..sql.len() - lexer.rest().len()];
                        let after = ahead.rest().trim_ascii_start();
                        let text = [before, " '", MARK, "' IS NULL ", after].concat();
                        cut = Some((text, condition, outline(ahead.since(lexer))));
                        lexer = ahead;
                    }
                }
                _ => {}
            }
            opens = token == Token::Symbol(b'(');
        }
        let (text, condition, outline) = match cut {
            Some((text, condition, outline)) => (text.into(), Some(condition), outline.into()),
            None => (sql.into(), None, Arc::default()),
        };
        Some(Self { text, condition, outline, parameters })
    }
}

fn outline(condition: &str) -> String {
    let (mut lexer, mut outline) = (Lexer::new(condition), String::with_capacity(condition.len()));
    loop {
        let before = lexer;
        outline.push_str(match lexer.next() {
            Ok(Token::Text(_)) => " ''",
            Ok(Token::Number(_)) => " 0",
            Ok(Token::End) | Err(_) => return outline,
            Ok(_) => lexer.since(before),
        });
    }
}

fn ends(lexer: Lexer) -> bool {
    match lexer.peek() {
        Ok(Token::End | Token::Symbol(b')')) => true,
        Ok(Token::Word(word)) => CLAUSES.iter().any(|clause| clause.eq_ignore_ascii_case(word)),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clause_is_cut_out_only_if_all_of_it_is_understood() {
        for (clause, is_cut) in [
            ("a = 'x' and (t between $1 and now() - interval '1 hour' or not b in (1, -2))", true),
            ("r.\"A\" not like 'x%' and t >= '2027-01-01'::timestamptz and a = any($3)", true),
            ("a = 'x' || 'y'", false),
            ("a = 'x' 'y'", false),
            ("a = 'x' is null", false),
            ("a = e'x'", false),
            ("a = 1.5", false),
            ("a > = 1", false),
            ("a =-1", false),
            ("t > now() - interval '1' day to hour", false),
            ("t > now() at time zone 'UTC'", false),
            ("a = 'x' collate c", false),
            ("a = b", false),
            (
                "1 = 1 and ('a' = $2 or true) and t > date_trunc('day', now() - interval '1' day)",
                true,
            ),
            ("true is null", false),
            ("1 = a", false),
        ] {
            let shape = Shape::of(&format!("select 1 from r where {clause} limit $9")).unwrap();
            assert_eq!(shape.condition.is_some(), is_cut, "{clause}");
            assert_eq!(shape.text.contains(clause), !is_cut, "{clause}");
            assert_eq!(shape.parameters, [8], "{clause}");
        }
    }

    #[test]
    fn queries_that_differ_only_in_their_conditions_have_one_shape() {
        let text = |clause| {
            let sql =
                format!("select count(*) filter (where b = 1) from r where {clause} group by a");
            Shape::of(&sql).unwrap().text
        };
        assert_eq!(text("a = 'x'"), text("a in ('y', 'z') and t > now()"));
        assert!(text("a = 'x'").contains("b = 1"));
    }
}

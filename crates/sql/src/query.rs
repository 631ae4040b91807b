//! A query's text. It is parsed only when it has to be planned.

use std::sync::Arc;

use crate::Shape;
use crate::lexer::{Lexer, Token};

/// A query, or an `EXPLAIN` of one.
#[derive(Clone, Debug)]
pub struct Query {
    /// As the client sent it.
    pub text: Arc<str>,
    /// Its shape, if it may share a plan with others.
    pub shape: Option<Shape>,
}

impl Query {
    /// A query whose syntax is checked when it is prepared or run.
    pub fn new(sql: &str) -> Self {
        Self { text: sql.into(), shape: Shape::of(sql) }
    }

    /// Whether an `ORDER BY` sorts its whole answer.
    pub fn is_ordered(&self) -> bool {
        let (mut lexer, mut depth) = (Lexer::new(&self.text), 0);
        // `around` counts the brackets that have been open since the query began.
        let (mut around, mut is_ordered) = (0, false);
        while lexer.symbol(b'(') {
            (depth, around) = (depth + 1, around + 1);
        }
        loop {
            if depth <= around && lexer.keywords("order by") {
                is_ordered = true;
            } else if depth <= around && lexer.any_of(&["union", "intersect", "except"]).is_some() {
                is_ordered = false;
            }
            match lexer.next() {
                Ok(Token::Symbol(b'(')) => depth += 1,
                Ok(Token::Symbol(b')')) => (depth, around) = (depth - 1, around.min(depth - 1)),
                Ok(Token::End) | Err(_) => return is_ordered,
                Ok(_) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_order_of_the_whole_answer_counts() {
        for (sql, is_ordered) in [
            ("SELECT a FROM t ORDER BY a LIMIT 5", true),
            ("((SELECT a FROM t ORDER BY a))", true),
            ("(SELECT 1) UNION (SELECT 2) order by 1", true),
            ("(SELECT a FROM t ORDER BY a) UNION ALL (SELECT a FROM u ORDER BY a)", false),
            ("SELECT rank() OVER (ORDER BY a), 'order by' FROM t", false),
            ("WITH o AS (SELECT a FROM t ORDER BY a) SELECT * FROM o, u", false),
        ] {
            assert_eq!(Query::new(sql).is_ordered(), is_ordered, "{sql}");
        }
    }
}

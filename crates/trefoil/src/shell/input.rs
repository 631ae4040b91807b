//! Gathers lines into whole statements, and reads the commands that begin with a backslash.

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, Tokenizer};

pub const HELP: &str = "\
End a statement with a semicolon. Ctrl-C cancels it, and Ctrl-D leaves.
  \\d          list the tables, with their layouts
  \\d TABLE    list a table's columns
  \\x          show each row as a list, or stop that
  \\timing     show how long each statement took, or stop that
  \\?          show this
  \\q          leave";

/// Something that the user has asked for.
#[derive(Debug, PartialEq, Eq)]
pub enum Request {
    /// One or more whole statements.
    Sql(String),
    ToggleExpanded,
    ToggleTiming,
    Help,
    Quit,
    /// What cannot be done, and why.
    Refused(String),
}

/// The lines of a statement that has not ended yet.
#[derive(Default)]
pub struct Pending(String);

impl Pending {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds a line, and returns what it completes.
    pub fn push(&mut self, line: &str) -> Option<Request> {
        if self.is_empty() {
            match line.trim().trim_end_matches(';') {
                command if command.starts_with('\\') => return Some(backslash(command)),
                "help" => return Some(Request::Help),
                "exit" | "quit" => return Some(Request::Quit),
                _ if tokens(line).is_some_and(|tokens| tokens.is_empty()) => return None,
                _ => {}
            }
        }
        self.0.push_str(line);
        self.0.push('\n');
        // Looking at every line would take quadratic time over a long INSERT.
        if !line.contains(';') && !line.contains("*/") {
            return None;
        }
        let rest = self.0.split_off(end_of_statements(&self.0));
        let request = self.finish();
        if tokens(&rest).is_none_or(|it| !it.is_empty()) {
            self.0 = rest;
        }
        request
    }

    /// At the end of the input, the last statement needs no semicolon.
    pub fn finish(&mut self) -> Option<Request> {
        let sql = std::mem::take(&mut self.0);
        tokens(&sql).is_none_or(|it| !it.is_empty()).then_some(Request::Sql(sql))
    }
}

/// The byte after the last semicolon outside quotations and comments, or else 0.
fn end_of_statements(sql: &str) -> usize {
    let mut tokens = Vec::new();
    // A quotation or a comment that is still open leaves the tokens before it.
    let _ = Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize_with_location_into_buf(&mut tokens);
    let Some(last) = tokens.iter().rfind(|it| it.token == Token::SemiColon) else { return 0 };
    let (mut lines, at) = (sql.split_inclusive('\n'), last.span.start);
    let above: usize = lines.by_ref().take(at.line as usize - 1).map(str::len).sum();
    above + lines.flat_map(str::chars).take(at.column as usize).map(char::len_utf8).sum::<usize>()
}

/// A text's statements, if they can be told apart.
pub fn statements(sql: &str) -> Option<Vec<Vec<Token>>> {
    let tokens = tokens(sql)?;
    let each = tokens.split(|token| *token == Token::SemiColon).filter(|it| !it.is_empty());
    Some(each.map(<[Token]>::to_vec).collect())
}

/// Whether one of a text's statements is a `COPY`.
pub fn has_copy(sql: &str) -> bool {
    let is_copy =
        |it: &Vec<Token>| matches!(&it[0], Token::Word(it) if it.keyword == Keyword::COPY);
    statements(sql).is_some_and(|all| all.iter().any(is_copy))
}

/// Whether a text may hold a password or a store's key, even if it is mistyped.
pub fn may_hold_secret(text: &str) -> bool {
    let words = Vec::from_iter(text.split_whitespace()).join(" ").to_lowercase();
    let signs = [
        "password",
        "identified",
        "aws_",
        "create user",
        "create role",
        "alter user",
        "alter role",
    ];
    let has_keys_in_a_url = words.split_once("s3://").is_some_and(|(_, rest)| rest.contains('@'));
    has_keys_in_a_url || signs.iter().any(|sign| words.contains(sign))
}

/// Without spaces and comments. None inside a quotation or a comment that is still open.
fn tokens(sql: &str) -> Option<Vec<Token>> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize().ok()?;
    Some(tokens.into_iter().filter(|token| !matches!(token, Token::Whitespace(_))).collect())
}

fn backslash(command: &str) -> Request {
    match command.split_once(' ').map_or((command, ""), |(name, rest)| (name, rest.trim())) {
        ("\\d" | "\\dt", "") => Request::Sql("SELECT * FROM system.tables ORDER BY 1".into()),
        ("\\d", table) => Request::Sql(format!(
            "SELECT attname AS \"column\", format_type(atttypid, atttypmod) AS type \
             FROM pg_attribute WHERE attrelid = '{}'::regclass AND attnum > 0 ORDER BY attnum",
            table.replace('\'', "''")
        )),
        ("\\x", "") => Request::ToggleExpanded,
        ("\\timing", "") => Request::ToggleTiming,
        ("\\?", "") => Request::Help,
        ("\\q", "") => Request::Quit,
        _ => Request::Refused(format!("there is no command {command}: \\? lists them")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_statement_ends_at_a_semicolon_outside_quotations_and_comments() {
        for (text, lines_of_each) in [
            ("SELECT 1;\nSELECT 2;", vec![1, 1]),
            ("SELECT\n1\n; -- done", vec![3]),
            ("SELECT 'a;\n\\q\nb';", vec![3]),
            ("SELECT $$;\n$$; SELECT\n2;", vec![2, 2]),
            ("SELECT 'é'; /* a\nb */\n\nSELECT 2", vec![1, 1]),
            ("-- first;\n\nSELECT /* ;\n*/ 1", vec![2]),
            ("SELECT 1 -- ;\n;", vec![2]),
        ] {
            let mut pending = Pending::default();
            let mut requests = Vec::from_iter(text.lines().filter_map(|line| pending.push(line)));
            requests.extend(pending.finish());
            let lines = requests.iter().map(|request| match request {
                Request::Sql(sql) => sql.lines().count(),
                other => panic!("{other:?}"),
            });
            assert_eq!(Vec::from_iter(lines), lines_of_each, "{text}");
        }
    }
}

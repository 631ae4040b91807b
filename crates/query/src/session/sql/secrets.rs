//! Keeps passwords out of errors, logs and the `system` tables.
//!
//! The hard case is a statement that does not parse, where nothing says which part was meant as the
//! password: it may lack its quotes, or follow a misspelt keyword. So the rule is coarse. From the first
//! sign that a text is about users or holds a password, the rest of it is never shown.
//!
//! A query that runs must not be able to hide behind such a sign. Of that, only what may be a secret is left out.

use std::borrow::Cow;

use trefoil_model::Error;

use super::lexer::{Lexer, Token};

const HIDDEN: &str = "[hidden]";

/// A text that may not parse, up to the first sign of a secret.
pub(crate) fn redact(sql: &str) -> Cow<'_, str> {
    match first_sign(sql) {
        Some(end) => format!("{} {HIDDEN}", &sql[..end]).into(),
        None => sql.into(),
    }
}

/// A query, or its beginning, without the comments and the values that may hold a secret. All that says what
/// it reads and computes is shown.
pub(crate) fn without_secrets(sql: &str) -> Cow<'_, str> {
    if first_sign(sql).is_none() {
        return sql.into();
    }
    let (mut lexer, mut shown) = (Lexer::new(sql), String::new());
    // A statement about users gets into a query for want of a semicolon, or as a text for `format`.
    let (mut is_about_users, mut follows_sign, mut previous) = (false, false, "");
    loop {
        let before = lexer;
        let Ok(rest) = lexer.next_start() else { return (shown + &redact(before.rest())).into() };
        let comments = lexer.since(before);
        shown += &redact(comments);
        if first_sign(comments).is_some() {
            shown += if comments.trim_end().ends_with("*/") { " */ " } else { "\n" };
        }
        let start = lexer;
        let (token, written) = match lexer.next() {
            Ok(Token::End) => return shown.into(),
            Ok(token) => (token, lexer.since(start)),
            // It has been cut off inside a quotation.
            Err(_) if follows_sign || is_about_users => return (shown + HIDDEN).into(),
            Err(_) => return (shown + &redact(rest)).into(),
        };
        match token {
            Token::Text(_) if follows_sign || is_about_users => shown += HIDDEN,
            Token::Text(_) => {
                shown += &redact(written);
                is_about_users = awaits_a_secret(written);
            }
            Token::Word(_) | Token::Quoted(_) | Token::Number(_)
                if follows_sign && is_about_users =>
            {
                shown += HIDDEN
            }
            _ => shown += written,
        }
        is_about_users |= names_a_user((previous, written));
        let links = ["=", "by", "to"].iter().any(|it| written.eq_ignore_ascii_case(it));
        follows_sign = (follows_sign && links) || comes_before_a_secret(written.trim_matches('"'));
        previous = written;
    }
}

/// A statement that has parsed, with only its password and the values of a store's settings left out.
pub(super) fn without_password(sql: &str) -> String {
    let (mut lexer, mut shown) = (Lexer::new(sql), String::new());
    let (mut follows_keyword, mut follows_setting, mut is_value) = (false, false, false);
    loop {
        // Comments go too, since the old password may have been left in one.
        let before = lexer;
        let Ok(token) = lexer.next() else { return shown };
        let written = lexer.since(before);
        let mut start = Lexer::new(written);
        start.symbol(0);
        if start.rest().len() < written.len() && !shown.is_empty() {
            shown.push(' ');
        }
        match token {
            Token::End => return shown,
            Token::Text(_) if follows_keyword => shown.push_str(HIDDEN),
            Token::Symbol(_) => shown.push_str(start.rest()),
            _ if is_value => shown.push_str(HIDDEN),
            _ => shown.push_str(start.rest()),
        }
        follows_keyword =
            matches!(token, Token::Word(word) if word.eq_ignore_ascii_case("password"));
        is_value = match &token {
            Token::Symbol(b'=') => follows_setting,
            Token::Symbol(b'+' | b'-') => is_value,
            Token::Word(word) => follows_setting && word.eq_ignore_ascii_case("to"),
            _ => false,
        };
        follows_setting = match &token {
            Token::Word(name) => names_a_store_setting(name),
            Token::Quoted(name) => names_a_store_setting(name),
            _ => false,
        };
    }
}

/// The error of a text, without any quotation from it if it may hold a secret.
pub(crate) fn discreet(sql: &str, error: Error) -> Error {
    if !error.message.contains(['"', '\'', ':']) || first_sign(sql).is_none() {
        return error;
    }
    // Our own parser ends with what it expected, which is never from the text.
    let expected = error.message.rsplit_once("\": expected ").map(|(_, expected)| expected);
    let message = match expected.filter(|_| error.message.starts_with("syntax error at or near")) {
        Some(expected) => format!("syntax error: expected {expected}"),
        None => "the statement is not valid; it is not quoted, since it may hold a password".into(),
    };
    Error { message, ..error }
}

/// Whether a word names a setting of the store that holds backups, some of which are keys.
fn names_a_store_setting(word: &str) -> bool {
    word.get(..4).is_some_and(|start| start.eq_ignore_ascii_case("aws_"))
        && trefoil_backup::Location::is_option(&word.to_ascii_lowercase())
}

/// Where the first sign of a secret ends. This looks at words and not at tokens, because a misplaced quote
/// turns the text inside out.
fn first_sign(sql: &str) -> Option<usize> {
    let (mut previous, mut end) = ("", 0);
    for word in words(sql) {
        end += sql[end..].find(word)? + word.len();
        if names_a_user((previous, word)) || comes_before_a_secret(word) {
            return Some(end);
        }
        previous = word;
    }
    None
}

/// Whether a string may be part of a statement whose secret is in another string.
fn awaits_a_secret(text: &str) -> bool {
    let leaves_room = |end: usize| {
        let rest = text[end..].trim_end_matches(['\'', '$']);
        rest.contains('%') || rest.ends_with([' ', '='])
    };
    words(text).zip(words(text).skip(1)).any(names_a_user)
        || words(text).any(names_a_store_setting)
        || first_sign(text).is_some_and(leaves_room)
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    let parts = text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    parts.filter(|word| !word.is_empty())
}

fn names_a_user((first, second): (&str, &str)) -> bool {
    is_any(second, &["user", "role"]) && is_any(first, &["create", "alter"])
}

fn comes_before_a_secret(word: &str) -> bool {
    names_a_store_setting(word) || is_any(word, &["password", "identified"])
}

fn is_any(word: &str, these: &[&str]) -> bool {
    these.iter().any(|it| word.eq_ignore_ascii_case(it))
}

#[cfg(test)]
mod tests {
    use super::super::Statement;
    use super::*;

    #[test]
    fn no_mistake_brings_a_password_into_an_error_or_a_record() {
        for sql in [
            "CREATE USER ada PASSWORD hunter2",
            "CREATE USER ada PASSWORD \"hunter2\"",
            "CREATE USER ada PASSWROD 'hunter2'",
            "CREATE USER ada 'hunter2'",
            "CREATE USER ada PASSWORD 'it's hunter2'",
            "CREATE USER ada PASSWORD 'a' 'hunter2'",
            "CREATE USER ada PASSWORD 'a;' hunter2",
            "CREATE USER ada PASSWORD a;hunter2",
            "CREAT USER ada PASSWORD 'hunter2'",
            "ALTER USER ada SET password = 'hunter2'",
            "SELECT 1 ALTER USER ada PASSWORD 'hunter2'",
            "EXPLAIN CREATE ROLE ada PASSWORD 'hunter2'",
            "SET PASSWORD 'hunter2'",
        ] {
            if let Err(error) = Statement::parse_all(sql) {
                assert!(!format!("{error:?}").contains("hunter2"), "{sql}: {error}");
            }
            assert!(!redact(sql).contains("hunter2"), "{sql}");
        }
    }

    #[test]
    fn a_query_loses_only_what_may_be_a_secret() {
        for (sql, shown) in [
            ("SELECT /* password hunter2 */ 1 FROM t", "SELECT /* password [hidden] */ 1 FROM t"),
            ("SELECT -- alter user a\n-- hunter2\n'x'", "SELECT -- alter user [hidden]\n'x'"),
            (
                "SELECT password, 'x' AS identified FROM t",
                "SELECT password, 'x' AS identified FROM t",
            ),
            ("SELECT 'password=hunter2', 'x'", "SELECT 'password [hidden], 'x'"),
            ("SELECT password = 'hunter2', 'x'", "SELECT password = [hidden], 'x'"),
            ("SELECT * FROM alter role, t WHERE v = 1", "SELECT * FROM alter role, t WHERE v = 1"),
            (
                "SELECT f('ALTER USER a %L', 'hunter2') FROM t",
                "SELECT f('ALTER USER [hidden], [hidden]) FROM t",
            ),
            (
                "SELECT x || ' PASSWORD ' || 'hunter2'",
                "SELECT x || ' PASSWORD [hidden] || [hidden]",
            ),
            ("SELECT 1 ALTER USER a PASSWORD hunter2", "SELECT 1 ALTER USER a PASSWORD [hidden]"),
            ("SELECT 1 ALTER USER a PASSWROD 'hunter2'", "SELECT 1 ALTER USER a PASSWROD [hidden]"),
            ("SELECT 1, password = 'hunter2", "SELECT 1, password = [hidden]"),
            ("SELECT 1 /* password hunter2", "SELECT 1 /* password [hidden]"),
        ] {
            assert_eq!(without_secrets(sql), shown);
        }
    }

    #[test]
    fn the_name_of_a_stores_setting_hides_its_value_and_nothing_else() {
        for (sql, shown) in [
            ("DROP TABLE aws_region, t", "DROP TABLE aws_region, t"),
            ("SET aws_session_token TO hunter2", "SET aws_session_token TO [hidden]"),
            (
                "RESTORE FROM 's3://b' WITH (\"aws_session_token\" = +'hunter2', table = t)",
                "RESTORE FROM 's3://b' WITH (\"aws_session_token\" = +[hidden], table = t)",
            ),
        ] {
            assert_eq!(without_password(sql), shown);
        }
    }

    #[test]
    fn a_statement_that_parses_is_recorded_but_for_its_password() {
        let sql = "create user \"Ada\" /* hunter2 */ password\n$$hunter2$$ in role reader,writer";
        let statement = &Statement::parse_all(sql).unwrap()[0];
        assert_eq!(
            statement.summary(),
            "create user \"Ada\" password [hidden] in role reader,writer"
        );
        assert!(!format!("{statement:?}").contains("hunter2"));
        assert_eq!(redact("SELECT user, passwords FROM t"), "SELECT user, passwords FROM t");
    }
}

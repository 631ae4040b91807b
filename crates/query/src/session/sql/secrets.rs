//! Keeps passwords out of errors, logs and the `system` tables.
//!
//! The hard case is a statement that does not parse, where nothing says which part was meant as the
//! password: it may lack its quotes, or follow a misspelt keyword. So the rule is coarse. From the first
//! sign that a text is about users or holds a password, the rest of it is never shown.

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
    let is_any = |word: &str, these: &[&str]| these.iter().any(|it| word.eq_ignore_ascii_case(it));
    let (mut previous, mut end) = ("", 0);
    for word in sql.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_') {
        if word.is_empty() {
            continue;
        }
        end += sql[end..].find(word)? + word.len();
        let names_a_user =
            is_any(word, &["user", "role"]) && is_any(previous, &["create", "alter"]);
        if names_a_user || names_a_store_setting(word) || is_any(word, &["password", "identified"])
        {
            return Some(end);
        }
        previous = word;
    }
    None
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

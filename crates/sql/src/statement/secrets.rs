//! Keeps passwords out of errors, logs and the `system` tables.
//!
//! The hard case is a statement that does not parse, where nothing says which part was meant as the
//! password: it may lack its quotes, or follow a misspelt keyword. So the rule is coarse. From the first
//! sign that a text is about users or holds a password, the rest of it is never shown.
//!
//! A query that runs must not be able to hide behind such a sign. Of that, only what may be a secret is left out.

use std::borrow::Cow;
use std::collections::HashSet;

use trefoil_model::Error;

use crate::lexer::{Lexer, Token};

const HIDDEN: &str = "[hidden]";
const KEYWORDS: [&str; 2] = ["password", "identified"];
/// Ends a text that has been cut, and has a sign of a secret somewhere.
const CUT_SHORT: &str = " /* goes on, and may hold a password */";
/// A shorter string is found in another too often by chance.
const TELLING_BYTES: usize = 4;

/// A text that may not parse, up to the first sign of a secret.
pub fn redact(sql: &str) -> Cow<'_, str> {
    match first_sign(sql) {
        Some(end) => format!("{} {HIDDEN}", &sql[..end]).into(),
        None => sql.into(),
    }
}

/// A query, or its beginning, without the comments and the values that may hold a secret.
///
/// Any string may be a piece of a statement that the query builds, so one sign hides them all. But those of a
/// `WHERE` clause only choose rows, and say which were read or deleted. They are hidden only by a sign in the
/// same condition, or if they repeat a hidden one, or might repeat one that has been cut off. No sign hides more than parameters would.
pub fn without_secrets(sql: &str) -> Cow<'_, str> {
    if !may_hold_secret(sql) {
        return sql.into();
    }
    let (lexemes, unread) = lexemes(sql);
    let runs = || lexemes.chunk_by(|one, next| one.condition == next.condition);
    let hides_strings = |run: &[Lexeme]| {
        let text = Vec::from_iter(run.iter().map(|it| it.written)).join(" ");
        run[0].condition.is_none() || sql.ends_with(CUT_SHORT) || may_hold_secret(&text)
    };
    let hidden = runs().filter(|run| hides_strings(run)).flatten();
    let hidden = Vec::from_iter(hidden.filter_map(|it| match &it.token {
        Token::Text(text) => Some(&**text),
        _ => None,
    }));
    let joined = hidden.concat();
    let is_in = |part: &str, whole: &str| part.len() >= TELLING_BYTES && whole.contains(part);
    let known: HashSet<_> = hidden.iter().flat_map(|&it| words(it).chain([it])).collect();
    let is_repeated = |text: &str| {
        known.contains(text) || is_in(text, &joined) || hidden.iter().any(|it| is_in(it, text))
    };
    let mut shown = String::new();
    // A statement about users gets into a query for want of a semicolon.
    let (mut is_about_users, mut follows_sign, mut previous) = (false, false, "");
    for run in runs() {
        let hides_strings = hides_strings(run);
        for Lexeme { comments, token, written, .. } in run {
            shown += &redact(comments);
            if first_sign(comments).is_some() {
                shown += if comments.trim_end().ends_with("*/") { " */ " } else { "\n" };
            }
            let is_secret = match token {
                Token::Text(text) => hides_strings || is_about_users || is_repeated(text),
                Token::Word(_) | Token::Quoted(_) | Token::Number(_) => {
                    follows_sign && is_about_users
                }
                _ => false,
            };
            shown += if is_secret { HIDDEN } else { written };
            is_about_users |= names_a_user((previous, written));
            follows_sign = (follows_sign && is_any(written, &["=", "by", "to"]))
                || comes_before_a_secret(written.trim_matches('"'));
            previous = written;
        }
    }
    if !unread.is_empty() {
        shown = format!("{shown} {HIDDEN}");
    }
    shown.into()
}

/// The first bytes of a text, with a sign of a secret if the whole has one.
pub fn beginning(sql: &str, bytes: usize) -> String {
    let kept = &sql[..sql.floor_char_boundary(bytes)];
    if may_hold_secret(sql) { format!("{kept}{CUT_SHORT}") } else { kept.into() }
}

struct Lexeme<'a> {
    /// With the spaces before the token.
    comments: &'a str,
    token: Token<'a>,
    written: &'a str,
    /// In a `WHERE` clause, a number that it shares with all up to the next `AND` or `OR`.
    condition: Option<usize>,
}

/// The tokens of a text, and the rest of it if it ends inside a quotation or a comment.
fn lexemes(sql: &str) -> (Vec<Lexeme<'_>>, &str) {
    const AFTER_WHERE: [&str; 9] =
        [";", "group", "having", "order", "limit", "offset", "union", "intersect", "except"];
    let (mut lexer, mut lexemes) = (Lexer::new(sql), Vec::new());
    let (mut depth, mut depth_of_where, mut conditions) = (0, None, 0);
    loop {
        let before = lexer;
        let Ok(rest) = lexer.next_start() else { return (lexemes, before.rest()) };
        let (comments, start) = (lexer.since(before), lexer);
        let Ok(token) = lexer.next() else { return (lexemes, rest) };
        let written = lexer.since(start);
        depth += i32::from(written == "(") - i32::from(written == ")");
        depth_of_where = match depth_of_where {
            None => is_any(written, &["where"]).then_some(depth),
            Some(own) if depth < own || (depth == own && is_any(written, &AFTER_WHERE)) => None,
            within => within,
        };
        conditions += usize::from(is_any(written, &["and", "or"]));
        let condition = depth_of_where.map(|_| conditions);
        lexemes.push(Lexeme { comments, token, written, condition });
        if written.is_empty() {
            return (lexemes, "");
        }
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
pub fn discreet(sql: &str, error: Error) -> Error {
    if !error.message.contains(['"', '\'', ':']) || !may_hold_secret(sql) {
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

/// Whether a text has a sign of a secret, or its strings have one when they are joined.
fn may_hold_secret(sql: &str) -> bool {
    let mut lexer = Lexer::new(sql);
    let tokens = std::iter::from_fn(|| lexer.next().ok().filter(|it| !matches!(it, Token::End)));
    let strings =
        tokens.filter_map(|it| if let Token::Text(text) = it { Some(text) } else { None });
    // Only the lexer knows dollar quotes and comments, but it stops where a text is malformed.
    first_sign(sql).is_some()
        || join_into_a_sign(sql.split('\'').skip(1).step_by(2))
        || join_into_a_sign(strings)
        || may_have_unicode_escape(sql)
}

/// The lexer does not decode `U&'...'` and `U&"..."`, so an escape in one might spell any keyword.
fn may_have_unicode_escape(sql: &str) -> bool {
    // The tokens of a condition are searched with spaces between them.
    let opens_one = |(at, _)| {
        sql[..at].trim_end().ends_with(['u', 'U'])
            && sql[at + 1..].trim_start().starts_with(['\'', '"'])
    };
    sql.match_indices('&').any(opens_one)
        && (sql.contains('\\') || words(sql).any(|word| is_any(word, &["uescape"])))
}

fn join_into_a_sign(strings: impl Iterator<Item = impl AsRef<str>>) -> bool {
    let (mut close, mut apart) = (String::new(), String::new());
    for string in strings {
        close.push_str(string.as_ref());
        apart.extend([string.as_ref(), " "]);
    }
    close.make_ascii_lowercase();
    apart.make_ascii_lowercase();
    // The strings on either side run into a word that is in pieces.
    let is_in_pieces = |word: &&str| close.matches(word).count() > apart.matches(word).count();
    [&close, &apart].into_iter().any(|it| first_sign(it).is_some())
        || KEYWORDS.iter().any(is_in_pieces)
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    let parts = text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    parts.filter(|word| !word.is_empty())
}

fn names_a_user((first, second): (&str, &str)) -> bool {
    is_any(second, &["user", "role"]) && is_any(first, &["create", "alter"])
}

fn comes_before_a_secret(word: &str) -> bool {
    names_a_store_setting(word) || is_any(word, &KEYWORDS)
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
            ("SELECT -- alter user a\n-- hunter2\n'x'", "SELECT -- alter user [hidden]\n[hidden]"),
            ("SELECT password, 1 AS identified", "SELECT password, 1 AS identified"),
            ("SELECT 'hunter2' AS password", "SELECT [hidden] AS password"),
            ("SELECT 'password=hunter2'", "SELECT [hidden]"),
            ("SELECT * FROM alter role, t WHERE v = 1", "SELECT * FROM alter role, t WHERE v = 1"),
            (
                "SELECT f('ALTER USER a %L', 'hunter2') FROM t",
                "SELECT f([hidden], [hidden]) FROM t",
            ),
            ("SELECT 'PASS' || 'WORD ' || 'hunter2'", "SELECT [hidden] || [hidden] || [hidden]"),
            (
                "SELECT f('ALTER', x, 'USER', 'hunter2')",
                "SELECT f([hidden], x, [hidden], [hidden])",
            ),
            ("SELECT 'hunter2', f('Pass', 'word')", "SELECT [hidden], f([hidden], [hidden])"),
            ("SELECT f($$Pass$$, $a$word$a$), 'hunter2'", "SELECT f([hidden], [hidden]), [hidden]"),
            ("SELECT E'Pass\\x77ord', 'hunter2'", "SELECT [hidden], [hidden]"),
            (
                "SELECT /* it's */ f('Pass', 'word'), 'hunter2'",
                "SELECT /* it's */ f([hidden], [hidden]), [hidden]",
            ),
            ("SELECT 'a', 'unidentified', 'passwords'", "SELECT 'a', 'unidentified', 'passwords'"),
            ("SELECT 1 ALTER USER a PASSWORD hunter2", "SELECT 1 ALTER USER a PASSWORD [hidden]"),
            ("SELECT 1 ALTER USER a PASSWROD 'hunter2'", "SELECT 1 ALTER USER a PASSWROD [hidden]"),
            ("SELECT 1, password = 'hunter2", "SELECT 1, password = [hidden]"),
            ("SELECT 1 /* password hunter2", "SELECT 1 [hidden]"),
        ] {
            assert_eq!(without_secrets(sql), shown);
        }
    }

    #[test]
    fn the_error_of_a_query_does_not_quote_what_it_has_built_from_pieces() {
        let error = trefoil_model::ErrorKind::Syntax.error("\"PASSWORD hunter2\" is no number");
        let shown = discreet("SELECT ('PASS' || 'WORD ' || 'hunter2')::int", error);
        assert!(!shown.message.contains("hunter2"));
    }

    #[test]
    fn a_sign_hides_the_strings_of_no_other_condition() {
        for sql in [
            "DELETE FROM t WHERE 'create user' <> 'hunter2' AND site = 'shown'",
            "DELETE FROM t WHERE site = /* password */ lower('shown')",
            "SELECT 'PASSWORD' FROM t WHERE site IN ('shown') UNION SELECT 'hunter2'",
            "SELECT (SELECT 1 WHERE f(a) = 'shown'), 'hunter2', 'PASSWORD'",
            "SELECT 1 WHERE site = 'shown' OR password IN ('a', 'hunter2')",
            "SELECT 1 WHERE site = 'shown' AND true ALTER USER a AND 'hunter2'",
        ] {
            let shown = without_secrets(sql);
            assert!(shown.contains("'shown'") && !shown.contains("hunter2"), "{shown}");
        }
    }

    #[test]
    fn a_condition_does_not_show_a_string_that_is_hidden_elsewhere() {
        for (built, condition, secret) in [
            ("'PASSWORD ' || 'hunter2'", "p <> 'hunter2'", "hunter2"),
            ("'PASSWORD ' || '#!'", "p <> $$#!$$", "#!"),
            ("'PASSWORD ''hunter-2'''", "p <> 'hunter-2'", "hunter"),
            ("'PASSWORD ''h2'''", "p <> 'h2'", "h2"),
            ("'PASSWORD ' || 'hun' || 'ter' || '2'", "p <> 'hunter2'", "hunter2"),
            ("'PASSWORD ' || 'hunter2'", "p NOT LIKE '%hunter2%'", "hunter2"),
            ("1", "p <> 'hunter2' AND password = 'hunter2'", "hunter2"),
        ] {
            let sql = format!("SELECT {built} FROM t WHERE {condition} AND site IN ('shown', 'S')");
            let shown = without_secrets(&sql);
            assert!(shown.contains("('shown', 'S')") && !shown.contains(secret), "{shown}");
        }
    }

    #[test]
    fn a_secret_is_hidden_wherever_its_query_is_cut() {
        for sql in [
            "WITH s AS (SELECT 'hunter2' AS p, 'é' /* a */) -- b\nSELECT 'PASSWORD ' || p FROM s",
            "WITH s AS (SELECT 'hunter2' AS p) SELECT 'PASS' || 'WORD ' || p FROM s",
            "WITH s AS (SELECT 1 WHERE p <> 'hunter2') SELECT 'PASSWORD ' || 'hunter2' FROM s",
        ] {
            for bytes in 0..sql.len() {
                let kept = beginning(sql, bytes);
                assert!(!without_secrets(&kept).contains("hunter"), "{kept}");
            }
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

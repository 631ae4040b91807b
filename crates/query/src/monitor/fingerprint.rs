//! A query's kind: its text without its constants, so that all the panels of one design count as one.

use std::fmt::Write;

use trefoil_sql::lexer::{Lexer, Token};

/// Queries that agree for this long are of one kind.
const MAX_BYTES: usize = 768;

/// The text with `?` for each constant or list of constants, and without comments or extra spaces. Intervals
/// stay, since an hour does not cost what a month does. Text that cannot be read is left out.
pub(super) fn fingerprint(sql: &str) -> String {
    let (mut lexer, mut kind) = (Lexer::new(sql), String::with_capacity(MAX_BYTES.min(sql.len())));
    let mut follows_interval = false;
    while kind.len() < MAX_BYTES {
        let is_spaced = lexer.rest().starts_with(|it: char| it.is_ascii_whitespace());
        let token = lexer.next().unwrap_or(Token::End);
        if is_spaced && token != Token::End && !kind.is_empty() {
            kind.push(' ');
        }
        match &token {
            Token::End => break,
            Token::Word(word) => kind.push_str(word),
            Token::Quoted(name) => _ = write!(kind, "\"{name}\""),
            Token::Symbol(symbol) => kind.push(char::from(*symbol)),
            Token::Text(span) if follows_interval => _ = write!(kind, "'{span}'"),
            Token::Text(_) | Token::Number(_) | Token::Parameter(_) => push_constant(&mut kind),
        }
        follows_interval =
            matches!(token, Token::Word(word) if word.eq_ignore_ascii_case("interval"));
    }
    kind.truncate(kind.floor_char_boundary(MAX_BYTES));
    kind
}

fn push_constant(kind: &mut String) {
    match kind.trim_end().strip_suffix("?,") {
        Some(before) => kind.truncate(before.len() + 1),
        None => kind.push('?'),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_kind_forgets_constants_and_comments_but_not_intervals() {
        for (sql, kind) in [
            (
                " SELECT  v\n FROM t WHERE a = 'it''s' AND b>1.5 ",
                "SELECT v FROM t WHERE a = ? AND b>?",
            ),
            ("SELECT \"A\" IN ('a', 'b',$3) /* trace 17 */ x", "SELECT \"A\" IN (?) x"),
            ("SELECT now() - interval '1 day', $$secret$$", "SELECT now() - interval '1 day', ?"),
            ("SELECT 'cut off", "SELECT"),
        ] {
            assert_eq!(fingerprint(sql), kind);
        }
        assert_eq!(fingerprint(&"é".repeat(5000)).len(), MAX_BYTES);
    }
}

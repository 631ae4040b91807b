//! Parameters in a statement's text. Some drivers pass on JDBC's and ODBC's `?`, and do not number it as
//! PostgreSQL's own do.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::fmt::Write;
use std::ops::Range;

use trefoil_model::Result;

use super::{Lexer, Token};

/// The statement with `$1`, `$2` and so on in place of each `?` outside its strings, names and comments.
pub fn number_placeholders(sql: &str) -> Result<Cow<'_, str>> {
    if !sql.contains('?') {
        return Ok(sql.into());
    }
    let (mut lexer, mut numbered, mut count) = (Lexer::new(sql), String::new(), 0);
    let mut copied = lexer;
    loop {
        match lexer.next()? {
            Token::End => return Ok((numbered + copied.rest()).into()),
            Token::Symbol(b'?') => {
                let before = lexer.since(copied).strip_suffix('?').expect("it was just read");
                count += 1;
                write!(numbered, "{before} ${count} ").expect("a string takes any text");
                copied = lexer;
            }
            _ => {}
        }
    }
}

/// The parameters that occur other than as `$1::text` or `CAST($1 AS text)`.
pub(super) fn not_cast_to_text(sql: &str) -> Result<BTreeSet<usize>> {
    Ok(uses_without_a_cast(sql)?.into_iter().map(|(at, _)| at).collect())
}

/// The same text, with each such use cast to its parameter's type among these, if it has one.
pub(super) fn with_casts(sql: &str, types: &[Option<&str>]) -> Result<String> {
    let (mut cast, mut copied) = (String::new(), 0);
    for (at, place) in uses_without_a_cast(sql)? {
        if let Some(Some(ty)) = types.get(at) {
            let (before, parameter) = (&sql[copied..place.start], &sql[place.clone()]);
            write!(cast, "{before}({parameter}::{ty})").expect("a string takes any text");
            copied = place.end;
        }
    }
    Ok(cast + &sql[copied..])
}

/// The parameter of each such use, and its place in the text.
fn uses_without_a_cast(sql: &str) -> Result<Vec<(usize, Range<usize>)>> {
    let is_among = |token: &Token, words: &[&str]| matches!(token, Token::Word(word) if words.iter().any(|it| word.eq_ignore_ascii_case(it)));
    let (mut lexer, mut found) = (Lexer::new(sql), Vec::new());
    loop {
        let start = sql.len() - lexer.next_start()?.len();
        match lexer.next()? {
            Token::End => return Ok(found),
            Token::Parameter(at) => {
                let (mut ahead, text) = (lexer, ["text", "varchar"]);
                let is_cast = match [ahead.next()?, ahead.next()?, ahead.next()?] {
                    [Token::Symbol(b':'), Token::Symbol(b':'), ty] => is_among(&ty, &text),
                    [word, ty, Token::Symbol(b')')] => {
                        is_among(&word, &["as"]) && is_among(&ty, &text)
                    }
                    _ => false,
                };
                found.extend((!is_cast).then_some((at, start..sql.len() - lexer.rest().len())));
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_bare_question_marks_are_numbered() {
        let numbered = number_placeholders("SELECT ?,'?' AS \"?\" /* ? */ LIMIT?").unwrap();
        assert_eq!(numbered, "SELECT  $1 ,'?' AS \"?\" /* ? */ LIMIT $2 ");
    }
}

//! Parameters in a statement's text. Some drivers pass on JDBC's and ODBC's `?`, and do not number it as
//! PostgreSQL's own do.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::fmt::Write;
use std::ops::Range;

use trefoil_model::Result;

use crate::lexer::{Lexer, Token};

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
    let (mut cast, mut copied, plain) = (String::new(), 0, uses_as_plain_text(sql)?);
    for (at, place) in uses_without_a_cast(sql)? {
        if let Some(Some(ty)) = types.get(at).filter(|_| !plain.contains(&place.end)) {
            let (before, parameter) = (&sql[copied..place.start], &sql[place.clone()]);
            write!(cast, "{before}({parameter}::{ty})").expect("a string takes any text");
            copied = place.end;
        }
    }
    Ok(cast + &sql[copied..])
}

fn is_among(token: &Token, words: &[&str]) -> bool {
    matches!(token, Token::Word(word) if words.iter().any(|it| word.eq_ignore_ascii_case(it)))
}

/// Where each parameter ends that can lend its type to nothing, and would be refused with a cast: after
/// `ESCAPE`, in a call about a setting, and in `column = ANY ($1)`.
fn uses_as_plain_text(sql: &str) -> Result<BTreeSet<usize>> {
    let (mut lexer, mut found) = (Lexer::new(sql), BTreeSet::new());
    // For each open bracket, whether it is one of those.
    let mut brackets = Vec::new();
    // The last three tokens, with a comparison as one.
    let mut last = [Token::End, Token::End, Token::End];
    let mut is_collated = false;
    loop {
        let token = match lexer.next()? {
            Token::End => return Ok(found),
            Token::Symbol(b'=' | b'<' | b'>' | b'!') if last[2] == Token::Symbol(b'=') => continue,
            Token::Symbol(b'=' | b'<' | b'>' | b'!') => Token::Symbol(b'='),
            token => token,
        };
        // The name of a collation can follow a literal, and is no column.
        is_collated |= is_among(&token, &["collate"]);
        match token {
            Token::Symbol(b'(') => {
                let mut ahead = lexer;
                brackets.push(
                    is_among(&last[2], &["current_setting", "set_config"])
                        || matches!(
                            last,
                            [Token::Word(_) | Token::Quoted(_), Token::Symbol(b'='), _]
                        ) && is_among(&last[2], &["any", "some", "all"])
                            && !is_collated
                            && matches!(ahead.next()?, Token::Parameter(_))
                            && ahead.symbol(b')'),
                );
            }
            Token::Symbol(b')') => drop(brackets.pop()),
            Token::Parameter(_)
                if brackets.last() == Some(&true) || is_among(&last[2], &["escape"]) =>
            {
                found.insert(sql.len() - lexer.rest().len());
            }
            _ => {}
        }
        last.rotate_left(1);
        last[2] = token;
    }
}

/// The parameter of each use that is not cast to text, and its place in the text.
fn uses_without_a_cast(sql: &str) -> Result<Vec<(usize, Range<usize>)>> {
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

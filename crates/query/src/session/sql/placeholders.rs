//! JDBC's and ODBC's `?`, for drivers that pass it on and do not number it as PostgreSQL's own do.

use std::borrow::Cow;
use std::fmt::Write;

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_bare_question_marks_are_numbered() {
        let numbered = number_placeholders("SELECT ?,'?' AS \"?\" /* ? */ LIMIT?").unwrap();
        assert_eq!(numbered, "SELECT  $1 ,'?' AS \"?\" /* ? */ LIMIT $2 ");
    }
}

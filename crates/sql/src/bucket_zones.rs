//! Keeps the meaning of a column's default that has an offset as the third and last argument of `time_bucket`.
//!
//! Before format 17, `'+02:00'` lay east of Greenwich there, and now it lies west. A default is stored only as its
//! text. So a bare offset in one always has the earlier meaning, and a later one is stored as `'UTC+02:00'`.

use arrow::array::timezone::Tz;

use crate::lexer::{Lexer, Token};

/// A default that is written in format 17, as it is stored.
pub fn as_stored(default: &str) -> String {
    respelt(default, ["+", "-"])
}

/// A stored default, as it is run.
pub fn as_run(default: &str, has_format_17: bool) -> String {
    if has_format_17 { respelt(default, ["-", "+"]) } else { default.into() }
}

fn respelt(sql: &str, [plus, minus]: [&str; 2]) -> String {
    let (mut lexer, mut last, mut edits) = (Lexer::new(sql), Token::End, Vec::new());
    // For each bracket that is open, whether it is such a call's, and how many commas it has had.
    let mut calls = Vec::new();
    while let (Ok(from), Ok(token)) = (lexer.next_start(), lexer.next()) {
        match (&token, calls.last_mut()) {
            (Token::End, _) => break,
            (Token::Symbol(b'('), _) => calls.push((
                matches!(last, Token::Word(it) if it.eq_ignore_ascii_case("time_bucket")),
                0,
            )),
            (Token::Symbol(b')'), _) => _ = calls.pop(),
            (Token::Symbol(b','), Some((_, commas))) => *commas += 1,
            (Token::Text(zone), Some((true, 2)))
                if last == Token::Symbol(b',')
                    && zone.starts_with(['+', '-'])
                    && zone.parse::<Tz>().is_ok()
                    && ends_call(lexer.rest()) =>
            {
                let sign = if zone.starts_with('+') { plus } else { minus };
                let place = sql.len() - from.len()..sql.len() - lexer.rest().len();
                edits.push((
                    place,
                    format!("'UTC{sign}{}:{:0>2}'", &zone[1..3], zone[3..].trim_start_matches(':')),
                ));
            }
            _ => {}
        }
        last = token;
    }
    let mut sql = sql.to_owned();
    edits.into_iter().rev().for_each(|(place, zone)| sql.replace_range(place, &zone));
    sql
}

/// Whether at most a cast to text comes before the closing bracket. Longer calls have kept their sign.
fn ends_call(rest: &str) -> bool {
    let mut lexer = Lexer::new(rest);
    let is_cast = lexer.symbol(b':') && lexer.symbol(b':');
    (!is_cast || lexer.name().is_ok_and(|it| it == "text" || it == "varchar")) && lexer.symbol(b')')
}

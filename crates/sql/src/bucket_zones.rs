//! Keeps the meaning of a column's default that has an offset for the zone of `time_bucket`.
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
    let (mut lexer, mut last, mut edits) = (Lexer::new(sql), String::new(), Vec::new());
    // For each bracket that is open, whether it is such a call's, and how many commas it has had.
    let mut calls = Vec::new();
    while let (Ok(from), Ok(token)) = (lexer.next_start(), lexer.next()) {
        match (&token, calls.last_mut()) {
            (Token::End, _) => break,
            (Token::Symbol(b'=' | b'>' | b':'), _) => continue,
            (Token::Symbol(b'('), _) => calls.push((last == "time_bucket", 0)),
            (Token::Symbol(b')'), _) => _ = calls.pop(),
            (Token::Symbol(b','), Some((_, commas))) => *commas += 1,
            (Token::Text(zone), Some((true, commas)))
                if (last == "timezone" || last.is_empty() && *commas == 2)
                    && zone.starts_with(['+', '-'])
                    && zone.parse::<Tz>().is_ok()
                    && !is_cast_to_interval(lexer.rest()) =>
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
        last = match token {
            Token::Word(word) => word.to_ascii_lowercase(),
            Token::Quoted(name) => name.into(),
            _ => String::new(),
        };
    }
    let mut sql = sql.to_owned();
    edits.into_iter().rev().for_each(|(place, zone)| sql.replace_range(place, &zone));
    sql
}

fn is_cast_to_interval(rest: &str) -> bool {
    let mut lexer = Lexer::new(rest);
    lexer.symbol(b':') && lexer.symbol(b':') && lexer.name().is_ok_and(|it| it == "interval")
}

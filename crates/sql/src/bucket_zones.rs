//! Keeps the meaning of a column's default that has a literal time, or calls `time_bucket` or `date_bin`.
//!
//! Literals are read in UTC. That makes no difference to a new default, whose times are stored with their offsets.
//!
//! Format 17 changed the rules of those functions, above all for zones. A default is stored only as its text, which earlier formats
//! trim. So a leading space marks one that has the later rules.

use trefoil_model::Declared;

use crate::lexer::{Lexer, Token};

/// The function whose argument has the buckets from before format 17.
pub const OLD_BUCKETS: &str = "with the buckets of 0.2.0";
/// The function whose argument has its literal times read in UTC.
pub const IN_UTC: &str = "with literals in UTC";
const MARK: char = ' ';

/// A new default, as it is stored.
pub fn as_stored(default: &str) -> String {
    if has_unmarked_buckets(default) { format!("{MARK}{default}") } else { default.into() }
}

/// Whether a literal that is a column's whole default is read as a time.
pub fn takes_times(column: &Declared) -> bool {
    ["date", "time"].iter().any(|it| column.ty.name.starts_with(it))
}

/// A column's default, as it is run.
pub fn as_run(column: &Declared) -> Option<String> {
    let stored = column.default.as_deref()?;
    let mut default = stored.to_owned();
    if has_unmarked_buckets(stored) {
        default = format!("\"{OLD_BUCKETS}\"(({default}))");
    }
    // Every release has stored the value of a time that is the whole default.
    let mut lexer = Lexer::new(stored);
    let is_one_literal =
        matches!((lexer.next(), lexer.next()), (Ok(Token::Text(_)), Ok(Token::End)));
    if is_one_literal || !stored.contains(['\'', '$']) {
        return Some(default);
    }
    if takes_times(column) {
        default = format!("CAST(({default}) AS {})", column.ty);
    }
    Some(format!("\"{IN_UTC}\"(({default}))"))
}

fn has_unmarked_buckets(default: &str) -> bool {
    !default.starts_with(MARK)
        && Lexer::new(default).names().any(|it| it == "time_bucket" || it == "date_bin")
}

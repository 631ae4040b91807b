//! Keeps the meaning of a column's default that calls `time_bucket` or `date_bin`.
//!
//! Format 17 changed their rules, above all for zones. A default is stored only as its text, which earlier formats
//! trim. So a leading space marks one that has the later rules.

use crate::lexer::Lexer;

/// The function whose argument has the buckets from before format 17.
pub const OLD_BUCKETS: &str = "with the buckets of 0.2.0";
const MARK: char = ' ';

/// A new default, as it is stored.
pub fn as_stored(default: &str) -> String {
    if has_unmarked_buckets(default) { format!("{MARK}{default}") } else { default.into() }
}

/// A stored default, as it is run.
pub fn as_run(default: &str) -> String {
    match has_unmarked_buckets(default) {
        true => format!("\"{OLD_BUCKETS}\"(({default}))"),
        false => default.into(),
    }
}

fn has_unmarked_buckets(default: &str) -> bool {
    !default.starts_with(MARK)
        && Lexer::new(default).names().any(|it| it == "time_bucket" || it == "date_bin")
}

//! Respells a file's numbers as SQL has them.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::bail;
use arrow::array::{ArrayRef, AsArray, StringViewBuilder};
use trefoil_model::{ColumnType, Error, ErrorKind};
use trefoil_scalar::text::excerpt;

use super::values::{self, Converted};

#[derive(Clone, Copy, PartialEq, clap::Args)]
#[command(next_help_heading = "Numbers")]
pub struct NumberOptions {
    /// What comes before a number's decimals
    #[arg(long, default_value = ".", value_name = "CHARACTER", value_parser = mark)]
    decimal: char,

    /// What comes between its thousands. A space stands for any kind of space
    #[arg(long, value_name = "CHARACTER", value_parser = mark)]
    thousands: Option<char>,
}

fn mark(text: &str) -> anyhow::Result<char> {
    match text.parse() {
        Ok(mark @ ('.' | ',' | ' ' | '\'' | '’')) => Ok(mark),
        _ => bail!("it must be a point, a comma, an apostrophe or a space"),
    }
}

impl NumberOptions {
    /// As SQL writes numbers.
    pub const PLAIN: Self = Self { decimal: '.', thousands: None };

    pub fn check(self) -> anyhow::Result<()> {
        anyhow::ensure!(
            self.thousands != Some(self.decimal),
            "--thousands must differ from --decimal"
        );
        Ok(())
    }

    /// Brings [plain](values::plain) values to a column's type, as [`values::convert`] does.
    pub fn convert(self, plain: &ArrayRef, to: ColumnType) -> Converted<ArrayRef> {
        use ColumnType::*;
        let is_integer = matches!(to, Int16 | Int32 | Int64);
        if !plain.data_type().is_string() || !(is_integer || matches!(to, Float32 | Float64)) {
            return values::convert(plain, to);
        }
        if self == Self::PLAIN
            && let Ok(numbers) = values::convert(plain, to)
        {
            return Ok(numbers);
        }
        let (texts, mut respelt) = (values::convert(plain, Text)?, StringViewBuilder::new());
        let texts = texts.as_string_view();
        for text in texts {
            let number = text.map(|text| self.respelt(text.trim(), is_integer));
            // What cannot be respelt stays in its place, so that the first bad row is the one that is named.
            respelt.append_option(number.map(|it| it.unwrap_or_else(|| "?".into())));
        }
        let respelt: ArrayRef = Arc::new(respelt.finish());
        values::convert(&respelt, to)
            .map_err(|(row, error)| (row, explained(error, texts.value(row), to.sql_name())))
    }

    /// The flags do not apply to numbers that a file has as such.
    pub fn unless_typed(self, array: &ArrayRef) -> Self {
        if array.data_type().is_numeric() { Self::PLAIN } else { self }
    }

    pub fn respelt(self, text: &str, is_integer: bool) -> Option<String> {
        let (whole, fraction) = text.split_once(self.decimal).unzip();
        let is_mark = |it: char| {
            self.thousands.is_some_and(|mark| it == mark || mark == ' ' && it.is_whitespace())
        };
        let mut groups = whole.unwrap_or(text).split(is_mark);
        let mut number = groups.next()?.to_owned();
        let mut lead = number.trim_start_matches(['-', '+', '−']).len();
        let is_fraction = number.trim_start_matches(['-', '+', '−']) == "0";
        for group in groups {
            (!is_fraction && (1..=3).contains(&lead) && group.len() == 3).then_some(())?;
            (number, lead) = (number + group, 3);
        }
        (!number.contains('.')).then_some(())?;
        number.extend(fraction.into_iter().flat_map(|it| [".", it]));
        let number = number.replace('−', "-");
        // A table that has had a gap in a column of integers, as in pandas, writes them as 3.0.
        let whole = is_integer.then(|| trefoil_sql::literal::whole(&number).ok()).flatten();
        Some(whole.map_or(number, |it| it.to_string()))
    }
}

/// What programs write where a number is missing, besides a spreadsheet's errors.
const GAPS: [&str; 9] = ["", "-", "--", "?", "n/a", "na", "none", "null", "\\n"];

/// Whether some texts are numbers for which a flag is missing: with other marks, or with words for gaps.
pub fn lack_a_flag<'a>(texts: impl Iterator<Item = &'a str>) -> bool {
    let is_number = |text: &str| {
        let marks = [None, Some('.'), Some(','), Some(' '), Some('\''), Some('’')];
        let ways =
            ['.', ','].map(|decimal| marks.map(|thousands| NumberOptions { decimal, thousands }));
        let ways = ways.into_iter().flatten().filter(|it| it.check().is_ok());
        // An address such as 192.168.100.101 could pass for one too.
        text.parse::<std::net::Ipv4Addr>().is_err()
            && ways.filter_map(|it| it.respelt(text, false)).any(|it| it.parse::<f64>().is_ok())
    };
    let is_version = |text: &str| {
        text.split('.').count() > 2
            && text.split('.').take(3).all(|it| it.starts_with(char::is_numeric))
    };
    let (mut numbers, mut has_marks, mut words) = (0, false, 0);
    let (mut distinct, mut versions) = (HashSet::new(), HashSet::new());
    for text in texts {
        if is_number(text) {
            distinct.insert(text);
            (numbers, has_marks) = (numbers + 1, has_marks || text.contains(['.', ',']));
        } else if !text.starts_with('#') && !GAPS.iter().any(|it| it.eq_ignore_ascii_case(text)) {
            words += 1;
            versions.extend(is_version(text).then_some(text));
        }
    }
    // Beside 1.3.1, 1.2 is a version too. Among many numbers, the former is a slip.
    distinct.len() > 10 * versions.len() && numbers > words && (words == 0 || has_marks)
}

pub fn explained(error: Error, text: &str, ty: &str) -> Error {
    if error.kind != ErrorKind::InvalidText {
        return error;
    }
    let hint = match text.contains(|it: char| it.is_ascii_digit()) {
        true => "If it has other marks than 1234.5 has, give --decimal or --thousands.".into(),
        false => format!(
            "If it stands for no value, give --null \"{}\". {}",
            excerpt(text),
            super::times::NOT_DATA
        ),
    };
    error.kind.error(format!("\"{}\" is not a valid {ty}", excerpt(text))).with_hint(hint)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_is_taken_only_where_the_flags_put_it() {
        for (decimal, thousands, text, expected) in [
            (',', None, "-12,5", Some("-12.5")),
            (',', None, "1.234", None),
            (',', Some('.'), "1.234.567,5", Some("1234567.5")),
            (',', Some('.'), "12.5", None),
            (',', Some(' '), "−1\u{a0}234", Some("-1234")),
            ('.', Some(','), "1234,567", None),
            ('.', Some(','), "0,125", None),
            ('.', Some(','), "NaN", Some("NaN")),
        ] {
            assert_eq!(
                NumberOptions { decimal, thousands }.respelt(text, false).as_deref(),
                expected
            );
        }
    }
}

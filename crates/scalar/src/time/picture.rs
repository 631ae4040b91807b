//! The pictures of `to_char`, `to_timestamp` and `to_date`, such as `'YYYY-MM-DD HH24:MI'`, and
//! writing by them.

use std::fmt::Write;

use trefoil_model::{ErrorKind, Result};

use super::calendar::{MONTHS, WEEKDAYS, iso_start, weekday};
use super::*;
use crate::function::check_size;
use crate::number::{ordinal, roman};

/// The patterns, with any that begins another after that one. Each may also be in lower case.
const PATTERNS: [&str; 57] = [
    "A.D.", "A.M.", "AD", "AM", "B.C.", "BC", "CC", "DAY", "DDD", "DD", "DY", "Day", "Dy", "D",
    "FF1", "FF2", "FF3", "FF4", "FF5", "FF6", "FX", "HH24", "HH12", "HH", "IDDD", "ID", "IW",
    "IYYY", "IYY", "IY", "I", "J", "MI", "MM", "MONTH", "MON", "MS", "Month", "Mon", "OF", "P.M.",
    "PM", "Q", "RM", "SSSSS", "SSSS", "SS", "TZH", "TZM", "TZ", "US", "WW", "W", "Y,YYY", "YYYY",
    "YYY", "YY",
];

/// One piece of a picture.
#[derive(Clone, Copy)]
pub(super) enum Piece {
    Field(Field),
    /// A character, and whether it was in quotes.
    Literal(char, bool),
}

#[derive(Clone, Copy)]
pub(super) struct Field {
    pub pattern: &'static str,
    pub is_lower: bool,
    /// Whether `FM` has turned padding off.
    pub is_tight: bool,
    /// Whether `TH` follows, and then whether in lower case.
    pub ordinal: Option<bool>,
}

/// Removes a word from the front, in either case, and says whether that was lower case.
fn take(text: &mut &str, word: &str) -> Option<bool> {
    let head = text.get(..word.len()).filter(|head| head.eq_ignore_ascii_case(word))?;
    let is_lower = !head.bytes().any(|byte| byte.is_ascii_uppercase());
    (is_lower || head == word).then(|| *text = &text[word.len()..]).map(|()| is_lower)
}

pub(super) fn pieces(mut text: &str) -> Result<Vec<Piece>> {
    check_size(text.len() * 32)?;
    let (mut pieces, mut is_quoted) = (Vec::new(), false);
    while !text.is_empty() {
        if !is_quoted {
            let is_tight = take(&mut text, "FM").or_else(|| take(&mut text, "TM")).is_some();
            let mut patterns = PATTERNS.into_iter().chain(["Y"]);
            if let Some((pattern, is_lower)) =
                patterns.find_map(|it| Some((it, take(&mut text, it)?)))
            {
                let ordinal = take(&mut text, "TH");
                pieces.push(Piece::Field(Field { pattern, is_lower, is_tight, ordinal }));
                continue;
            }
        }
        let mut rest = text.chars();
        match (rest.next(), rest.clone().next()) {
            (Some('"'), _) => is_quoted = !is_quoted,
            (Some('\\'), Some(next)) if is_quoted || next == '"' => {
                pieces.push(Piece::Literal(next, is_quoted));
                rest.next();
            }
            (first, _) => pieces.extend(first.map(|it| Piece::Literal(it, is_quoted))),
        }
        text = rest.as_str();
    }
    Ok(pieces)
}

/// What `to_char` is given.
#[derive(Clone, Copy)]
pub(crate) enum Subject {
    /// A finite timestamp, and its zone if it has one.
    Timestamp(i64, Option<Zone>),
    Interval(Interval),
}

/// An offset as `+02` or `-03:30`.
pub(super) fn hours_and_minutes(offset: i64) -> String {
    let (sign, minutes) = (if offset < 0 { '-' } else { '+' }, offset.abs() / MINUTE);
    match minutes % 60 {
        0 => format!("{sign}{:02}", minutes / 60),
        rest => format!("{sign}{:02}:{rest:02}", minutes / 60),
    }
}

pub(crate) fn write_by_picture(subject: Subject, picture: &str) -> Result<String> {
    let (civil, offset) = match subject {
        Subject::Timestamp(time, zone) => {
            let offset = zone.map_or(0, |zone| zone.offset_at(time));
            (Civil::of(time.saturating_add(offset)), offset)
        }
        Subject::Interval(Interval { months, days, micros }) => {
            let (year, month) = ((months / 12).into(), (months % 12).into());
            (Civil { year, month, day: days.into(), clock: micros }, 0)
        }
    };
    let is_span = matches!(subject, Subject::Interval(_));
    let mut out = String::new();
    for piece in pieces(picture)? {
        let field = match piece {
            Piece::Field(field) => field,
            Piece::Literal(literal, _) => {
                out.push(literal);
                continue;
            }
        };
        let is_of_calendar = !matches!(field.pattern, "A.M." | "P.M." | "AM" | "PM" | "RM" | "FX");
        let text = match number(field.pattern, civil, is_span) {
            Some((number, width)) => {
                let is_fraction =
                    matches!(field.pattern, "MS" | "US") || field.pattern.starts_with("FF");
                let sign =
                    usize::from(number < 0 && !is_fraction && !field.pattern.starts_with("DD"));
                let width = if field.is_tight && !is_fraction { 0 } else { width + sign };
                let mut digits = format!("{number:0width$}");
                if field.pattern == "Y,YYY" {
                    digits = format!("{},{:03}", number / 1000, number % 1000);
                }
                let suffix = field.ordinal.map(|is_lower| ordinal(&digits, is_lower));
                digits + &suffix.unwrap_or_default()
            }
            None if field.pattern == "Q" => String::new(),
            None if is_span && is_of_calendar => {
                let message = "invalid format specification for an interval value";
                let hint = "Intervals are not tied to specific calendar dates.";
                return Err(ErrorKind::InvalidTime.error(message).with_hint(hint));
            }
            // PostgreSQL gives the letters that the zone was set with, and only its offset is known here.
            None if field.pattern == "TZ"
                && matches!(subject, Subject::Timestamp(_, Some(zone)) if zone.is_only_an_offset()) =>
            {
                let message = "TZ is not supported in a time zone that is only an offset";
                return Err(ErrorKind::Unsupported.error(message).with_hint("Use OF."));
            }
            None => {
                let (word, width) = word(field.pattern, civil, offset, subject);
                let word = if field.is_lower { word.to_lowercase() } else { word };
                format!("{word:width$}", width = if field.is_tight { 0 } else { width })
            }
        };
        out.write_str(&text).expect("a string takes any text");
    }
    Ok(out)
}

/// The value of a pattern that is a number, and its least width.
fn number(pattern: &str, civil: Civil, is_span: bool) -> Option<(i64, usize)> {
    let Civil { year, month, day, clock } = civil;
    let shown = |year: i64| if is_span || year > 0 { year } else { 1 - year };
    let last_digits = |year: i64| (shown(year) % 10i64.pow(pattern.len() as u32), pattern.len());
    let day_of_year = if is_span { (year * 12 + month) * 30 + day } else { civil.day_of_year() };
    Some(match pattern {
        "HH24" => (clock / HOUR, 2),
        "HH" | "HH12" => (Some(clock / HOUR % 12).filter(|&hour| hour != 0).unwrap_or(12), 2),
        "MI" => (clock / MINUTE % 60, 2),
        "SS" => (clock / SECOND % 60, 2),
        "MS" => (clock % SECOND / 1000, 3),
        "US" => (clock % SECOND, 6),
        "FF1" | "FF2" | "FF3" | "FF4" | "FF5" | "FF6" => {
            let digits = pattern.as_bytes()[2] - b'0';
            (clock % SECOND / 10i64.pow((6 - digits).into()), digits.into())
        }
        "SSSS" | "SSSSS" => (clock / SECOND, 0),
        "YYYY" | "Y,YYY" => (shown(year), 4),
        "YYY" | "YY" | "Y" => last_digits(year),
        "CC" if is_span => (year / 100, 2),
        "CC" => (if year > 0 { (year - 1) / 100 + 1 } else { year / 100 - 1 }, 2),
        "Q" if month != 0 => ((month - 1) / 3 + 1, 0),
        "MM" => (month, 2),
        "DDD" => (day_of_year, 3),
        "DD" => (day, 2),
        "WW" => ((day_of_year - 1) / 7 + 1, 2),
        "W" => ((day - 1) / 7 + 1, 0),
        _ if is_span => return None,
        "D" => (weekday(civil.days()) + 1, 0),
        "ID" => ((weekday(civil.days()) + 6) % 7 + 1, 0),
        "IDDD" => (civil.days() - iso_start(civil.iso_week().0) + 1, 3),
        "IW" => (civil.iso_week().1, 2),
        "IYYY" => (shown(civil.iso_week().0), 4),
        "IYY" | "IY" | "I" => last_digits(civil.iso_week().0),
        "J" => (civil.days() + JULIAN_1970, 0),
        _ => return None,
    })
}

/// The value of any other pattern, and the width to which it is padded.
fn word(pattern: &str, civil: Civil, offset: i64, subject: Subject) -> (String, usize) {
    let named = |name: &str| {
        let is_whole = pattern.len() == 5 || pattern.eq_ignore_ascii_case("day");
        let name = if is_whole { name } else { &name[..3] };
        let is_upper = !pattern.ends_with(char::is_lowercase);
        (if is_upper { name.to_uppercase() } else { name.into() }, if is_whole { 9 } else { 0 })
    };
    let either = |is_second: bool, words: [&str; 2]| (words[usize::from(is_second)].into(), 0);
    let is_afternoon = civil.clock / HOUR % 24 >= 12;
    match (pattern, subject) {
        ("AM" | "PM", _) => either(is_afternoon, ["AM", "PM"]),
        ("A.M." | "P.M.", _) => either(is_afternoon, ["A.M.", "P.M."]),
        ("AD" | "BC", _) => either(civil.year <= 0, ["AD", "BC"]),
        ("A.D." | "B.C.", _) => either(civil.year <= 0, ["A.D.", "B.C."]),
        ("MONTH" | "Month" | "MON" | "Mon", _) => named(MONTHS[civil.month as usize - 1]),
        ("DAY" | "Day" | "DY" | "Dy", _) => named(WEEKDAYS[weekday(civil.days()) as usize]),
        ("RM", _) => match (civil.month, civil.year) {
            (0, 0) => (String::new(), 0),
            (0, year) => (roman(if year > 0 { 12 } else { 1 }), 4),
            (month, _) => (roman(if month > 0 { month } else { 13 + month }), 4),
        },
        ("TZ", Subject::Timestamp(time, Some(zone))) => (zone.abbreviation_at(time), 0),
        ("TZH", _) => (hours_and_minutes(offset)[..3].into(), 0),
        ("TZM", _) => (format!("{:02}", offset.abs() / MINUTE % 60), 0),
        ("OF", _) => (hours_and_minutes(offset), 0),
        _ => (String::new(), 0),
    }
}

//! Splits the text of a date, a time or an interval into its parts, and reads the simplest of them.

use trefoil_model::{Error, ErrorKind};

use super::calendar::{MONTHS, WEEKDAYS};
use super::{HOUR, MINUTE, SECOND};
use crate::Type;
use crate::text::excerpt;

const MAX_TOKENS: usize = 25;

/// What a part looks like.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Shape {
    /// `12` or `12.5`.
    Number,
    /// `04:05:06.7`.
    Clock,
    /// Joined by dashes, slashes or points: `2027-01-04`, `4-jan-2027` or `europe/berlin`.
    Joined,
    /// `jan` or `-infinity`.
    Word,
    /// `+02`, `-1.5` or `-04:05`.
    Signed,
}

/// Why a text cannot be read.
#[derive(Debug)]
pub(super) enum Flaw {
    Syntax,
    /// A field such as the month is too large.
    Range,
    /// The zone's offset is.
    Offset,
    Other(Error),
}

pub(super) type Read<T> = Result<T, Flaw>;

impl From<Error> for Flaw {
    fn from(error: Error) -> Self {
        Self::Other(error)
    }
}

impl Flaw {
    pub fn explain(self, text: &str, ty: Type) -> Error {
        let (kind, problem) = match self {
            Self::Other(error) => return error,
            Self::Syntax => (ErrorKind::InvalidTime, format!("invalid input syntax for type {ty}")),
            Self::Range if ty == Type::Interval => {
                (ErrorKind::IntervalOutOfRange, "interval field value out of range".into())
            }
            Self::Range => (ErrorKind::TimeOutOfRange, "date/time field value out of range".into()),
            Self::Offset => {
                (ErrorKind::InvalidOffset, "time zone displacement out of range".into())
            }
        };
        kind.error(format!("{problem}: \"{}\"", excerpt(text))).with_hint(match ty {
            Type::Interval => "Write intervals like '1 day 2 hours' or '01:30:00'.",
            _ => "Write times like 2027-01-31 23:59:59.5+00.",
        })
    }
}

/// The month, from 1, that a word names.
pub(super) fn month_named(word: &str) -> Option<i64> {
    let is_it =
        |name: &&str| name.eq_ignore_ascii_case(word) || name[..3].eq_ignore_ascii_case(word);
    MONTHS.iter().position(is_it).or((word == "sept").then_some(8)).map(|at| at as i64 + 1)
}

pub(super) fn is_weekday(word: &str) -> bool {
    let is_it =
        |name: &&str| name.eq_ignore_ascii_case(word) || name[..3].eq_ignore_ascii_case(word);
    WEEKDAYS.iter().any(is_it) || ["tues", "weds", "thur", "thurs"].contains(&word)
}

/// The parts of a text, in lower case.
pub(super) fn split(text: &str) -> Read<Vec<(Shape, String)>> {
    let (bytes, mut at, mut tokens) = (text.as_bytes(), 0, Vec::new());
    let skip = |from: usize, test: &dyn Fn(u8) -> bool| {
        from + bytes[from..].iter().take_while(|&&byte| test(byte)).count()
    };
    let digits_or = |from, more: &[u8]| skip(from, &|it| it.is_ascii_digit() || more.contains(&it));
    let letters = |from| skip(from, &|it| it.is_ascii_alphabetic());
    let joined = |from, by: &[u8]| skip(from, &|it| it.is_ascii_alphanumeric() || by.contains(&it));
    while let Some(&first) = bytes.get(at) {
        let (shape, end) = match first {
            b'0'..=b'9' => match (digits_or(at, b""), &bytes[digits_or(at, b"")..]) {
                (end, [b':', ..]) => (Shape::Clock, digits_or(end, b":.")),
                (end, &[mark @ (b'-' | b'/' | b'.'), b'0'..=b'9', ..]) => {
                    match digits_or(end + 1, b"") {
                        end if bytes.get(end) == Some(&mark) => {
                            (Shape::Joined, digits_or(end, &[mark]))
                        }
                        end => (if mark == b'.' { Shape::Number } else { Shape::Joined }, end),
                    }
                }
                (end, &[mark @ (b'-' | b'/' | b'.'), ..]) => (Shape::Joined, joined(end, &[mark])),
                (end, _) => (Shape::Number, end),
            },
            b'.' => (Shape::Number, digits_or(at + 1, b"")),
            b'a'..=b'z' | b'A'..=b'Z' => {
                let word = text[at..letters(at)].to_ascii_lowercase();
                let is_keyword = month_named(&word).is_some()
                    || is_weekday(&word)
                    || ["t", "j", "jd", "d", "h", "m", "s", "y", "am", "pm"].contains(&&*word);
                match bytes.get(letters(at)) {
                    Some(b'+' | b'0'..=b'9') if is_keyword => (Shape::Word, letters(at)),
                    Some(b'-' | b'/' | b'.' | b'+' | b'0'..=b'9') => {
                        (Shape::Joined, joined(at, b"+-/_.:"))
                    }
                    _ => (Shape::Word, letters(at)),
                }
            }
            b'+' | b'-' => match skip(at + 1, &|it| it.is_ascii_whitespace()) {
                from if digits_or(from, b"") > from => (Shape::Signed, digits_or(from, b":.-")),
                from if letters(from) > from => (Shape::Word, letters(from)),
                _ => return Err(Flaw::Syntax),
            },
            _ if first.is_ascii_whitespace() || first.is_ascii_punctuation() => {
                at += 1;
                continue;
            }
            _ => return Err(Flaw::Syntax),
        };
        if tokens.len() == MAX_TOKENS {
            return Err(Flaw::Syntax);
        }
        let mut token = text[at..end].to_ascii_lowercase();
        token.retain(|it| !it.is_ascii_whitespace());
        tokens.push((shape, token));
        at = end;
    }
    Ok(tokens)
}

/// Digits, which must fit 32 bits.
pub(super) fn small_number(digits: &str) -> Read<i64> {
    large_number(digits).and_then(|it| i32::try_from(it).map(i64::from).map_err(|_| Flaw::Range))
}

pub(super) fn large_number(digits: &str) -> Read<i64> {
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(Flaw::Syntax);
    }
    digits.parse().map_err(|_| Flaw::Range)
}

/// What comes before a number's point, and its fraction if it has a point.
pub(super) fn split_fraction(text: &str) -> Read<(&str, Option<f64>)> {
    match text.split_once('.') {
        None => Ok((text, None)),
        Some((whole, digits)) => match format!("0.{digits}").parse() {
            Ok(fraction) if digits.bytes().all(|it| it.is_ascii_digit()) => {
                Ok((whole, Some(fraction)))
            }
            _ => Err(Flaw::Syntax),
        },
    }
}

/// The microseconds in a fraction of a second.
pub(super) fn micros_in(fraction: Option<f64>) -> i64 {
    (fraction.unwrap_or(0.0) * 1e6).round_ties_even() as i64
}

/// `h:m`, `h:m:s` or `m:s.f` in microseconds. `h:m` is `m:s` if `is_minutes`.
pub(super) fn clock(text: &str, is_minutes: bool) -> Read<i128> {
    let (text, fraction) = split_fraction(text)?;
    let parts =
        text.split(':').map(|part| if part.is_empty() { Ok(0) } else { large_number(part) });
    let (hours, minutes, seconds) = match parts.collect::<Read<Vec<_>>>()?[..] {
        [minutes, seconds] if is_minutes || fraction.is_some() => (0, minutes, seconds),
        [hours, minutes] => (hours, minutes, 0),
        [hours, minutes, seconds] => (hours, minutes, seconds),
        _ => return Err(Flaw::Syntax),
    };
    if minutes > 59 || seconds > 60 {
        return Err(Flaw::Range);
    }
    let rest = minutes * MINUTE + seconds * SECOND + micros_in(fraction);
    Ok(i128::from(hours) * i128::from(HOUR) + i128::from(rest))
}

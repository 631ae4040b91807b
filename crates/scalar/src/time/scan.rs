//! Reads a time by a picture, for `to_timestamp` and `to_date`.

use std::collections::HashMap;

use trefoil_model::{Error, ErrorKind, Result};

use super::calendar::{MONTHS, WEEKDAYS, is_leap, iso_start};
use super::picture::{Field, Piece, pieces};
use super::*;
use crate::number::roman;
use crate::text::excerpt;

pub(crate) fn read_by_picture(text: &str, picture: &str) -> Result<Moment> {
    let pieces = pieces(picture)?;
    let mut scan = Scan { rest: text, ..Scan::default() };
    for (at, piece) in pieces.iter().enumerate() {
        if scan.rest.is_empty() {
            break;
        }
        match *piece {
            Piece::Field(Field { pattern: "FX", .. }) => scan.is_exact = true,
            Piece::Field(field) => {
                scan.skip_spaces();
                let before_digits = match pieces.get(at + 1) {
                    Some(Piece::Field(next)) => slot(next.pattern).is_some(),
                    Some(Piece::Literal(next, _)) => next.is_ascii_digit(),
                    None => false,
                };
                scan.field(field, before_digits && !field.is_tight && field.ordinal.is_none())?;
                scan.spare = 0;
                scan.skip_spaces();
            }
            Piece::Literal(literal, is_quoted) => {
                if at == 0 {
                    scan.skip_spaces();
                }
                scan.literal(is_quoted || literal.is_alphanumeric());
            }
        }
    }
    let range = || format!("date/time field value out of range: \"{}\"", excerpt(text));
    scan.moment()?.ok_or_else(|| ErrorKind::TimeOutOfRange.error(range()))
}

/// The field that a pattern of digits fills, and the digits that it has if others follow at once.
fn slot(pattern: &'static str) -> Option<(&'static str, usize)> {
    Some(match pattern {
        "YYYY" | "YYY" | "YY" | "Y" | "IYYY" | "IYY" | "IY" | "I" => ("year", pattern.len()),
        "HH" | "HH12" | "HH24" => ("hour", 2),
        "FF1" | "FF2" | "FF3" | "FF4" | "FF5" | "FF6" => {
            ("US", (pattern.as_bytes()[2] - b'0').into())
        }
        "US" => ("US", 6),
        "SSSS" | "SSSSS" => ("SSSS", 5),
        "DDD" | "IDDD" => ("DDD", 3),
        "MS" => ("MS", 3),
        "WW" | "IW" => ("WW", 2),
        "ID" | "D" => ("D", 1),
        "CC" | "DD" | "MM" | "MI" | "SS" | "TZM" => (pattern, 2),
        "J" | "Q" | "W" => (pattern, 1),
        _ => return None,
    })
}

fn invalid(message: String) -> Error {
    ErrorKind::InvalidTime.error(message)
}

#[derive(Default)]
struct Scan<'a> {
    rest: &'a str,
    fields: HashMap<&'static str, i64>,
    /// Whether `FX` has been met, after which spaces count.
    is_exact: bool,
    /// How many more characters have been skipped than the picture has asked for.
    spare: i64,
    /// The last separator that was skipped, which may turn out to be an offset's minus.
    separator: Option<char>,
    is_iso: Option<bool>,
    is_twelve_hours: bool,
    year_digits: usize,
    zone: Option<Zone>,
}

impl Scan<'_> {
    fn skip_spaces(&mut self) {
        if !self.is_exact {
            self.spare += (self.rest.len() - self.rest.trim_start().len()) as i64;
            self.rest = self.rest.trim_start();
        }
    }

    fn literal(&mut self, is_text: bool) {
        let next = self.rest.chars().next();
        let skips = match (self.is_exact, is_text) {
            (true, _) => true,
            (false, true) => self.spare <= 0,
            (false, false) => next.is_some_and(|it| it.is_ascii() && !it.is_ascii_alphanumeric()),
        };
        self.spare -= i64::from(!skips);
        if skips {
            (self.separator, self.rest) = (next, &self.rest[next.map_or(0, char::len_utf8)..]);
        }
    }

    fn set(&mut self, name: &'static str, value: i64, pattern: &str) -> Result<()> {
        match self.fields.insert(name, value) {
            Some(old) if old != 0 && old != value => Err(invalid(format!(
                "conflicting values for \"{pattern}\" field in formatting string"
            ))),
            _ => Ok(()),
        }
    }

    fn bad_value(&self, pattern: &str) -> Error {
        invalid(format!("invalid value \"{}\" for \"{pattern}\"", excerpt(self.rest)))
    }

    /// A number and its length: of exactly `width` characters if that is given.
    fn number(&mut self, width: Option<usize>, pattern: &str) -> Result<(i64, usize)> {
        let text = self.rest.trim_start();
        let sign = usize::from(text.starts_with(['+', '-']));
        let length = sign + text[sign..].bytes().take_while(u8::is_ascii_digit).count();
        if length == sign || width.is_some_and(|width| length < width) {
            return Err(self.bad_value(pattern));
        }
        let (digits, rest) = text.split_at(width.unwrap_or(length));
        let too_large = |_| out_of_range(&format!("value for \"{pattern}\" in source string is"));
        self.rest = rest;
        Ok((digits.parse::<i32>().map_err(too_large)?.into(), digits.len()))
    }

    /// The place, from 1, of the longest of these words that comes next.
    fn choice<T: AsRef<str>>(&mut self, words: &[T], pattern: &str) -> Result<i64> {
        let comes = |word: &str| {
            self.rest.get(..word.len()).is_some_and(|it| it.eq_ignore_ascii_case(word))
        };
        let words = words.iter().map(AsRef::as_ref).zip(1..).filter(|(word, _)| comes(word));
        let (word, place) =
            words.max_by_key(|it| it.0.len()).ok_or_else(|| self.bad_value(pattern))?;
        self.rest = &self.rest[word.len()..];
        Ok(place)
    }

    fn field(&mut self, field: Field, is_fixed: bool) -> Result<()> {
        let pattern = field.pattern;
        let is_iso = pattern.starts_with('I');
        let is_dated =
            pattern.starts_with(['Y', 'D', 'W', 'R']) || pattern.to_uppercase().starts_with("MO");
        let is_weekday = matches!(pattern, "DAY" | "Day" | "DY" | "Dy");
        if (is_iso || pattern == "MM" || (is_dated && !is_weekday))
            && self.is_iso.replace(is_iso) == Some(!is_iso)
        {
            return Err(invalid("invalid combination of date conventions".into()));
        }
        self.is_twelve_hours |= matches!(pattern, "HH" | "HH12" | "AM" | "PM" | "A.M." | "P.M.");
        let (name, value) = match (pattern, slot(pattern)) {
            (_, Some((name, width))) => {
                let (value, length) = self.number(is_fixed.then_some(width), pattern)?;
                let scaled =
                    |digits: usize| value * 10i64.pow(digits.saturating_sub(length) as u32);
                let value = match name {
                    "year" => {
                        self.year_digits = width;
                        if length < 4 && width < 4 { nearest_2020(value) } else { value }
                    }
                    "US" => scaled(6),
                    "MS" => scaled(3),
                    "D" if is_iso => value % 7 + 1,
                    _ => value,
                };
                if pattern.starts_with("FF") {
                    self.fields.insert("FF", width as i64);
                }
                (name, value)
            }
            ("Y,YYY", _) => {
                let (thousands, _) = self.number(None, pattern)?;
                self.choice(&[","], pattern)?;
                self.year_digits = 4;
                ("year", thousands * 1000 + self.number(Some(3), pattern)?.0)
            }
            ("AM" | "PM", _) => ("PM", self.choice(&["am", "pm"], pattern)? - 1),
            ("A.M." | "P.M.", _) => ("PM", self.choice(&["a.m.", "p.m."], pattern)? - 1),
            ("AD" | "BC", _) => ("BC", self.choice(&["ad", "bc"], pattern)? - 1),
            ("A.D." | "B.C.", _) => ("BC", self.choice(&["a.d.", "b.c."], pattern)? - 1),
            ("MONTH" | "Month", _) => ("MM", self.choice(&MONTHS, pattern)?),
            ("MON" | "Mon", _) => ("MM", self.choice(&MONTHS.map(|it| &it[..3]), pattern)?),
            ("RM", _) => ("MM", self.choice(&(1..=12).map(roman).collect::<Vec<_>>(), pattern)?),
            ("DAY" | "Day", _) => ("D", self.choice(&WEEKDAYS, pattern)?),
            ("DY" | "Dy", _) => ("D", self.choice(&WEEKDAYS.map(|it| &it[..3]), pattern)?),
            _ => return self.offset(pattern),
        };
        if field.ordinal.is_some() {
            self.rest = self.rest.get(2..).unwrap_or_default();
        }
        self.set(name, value, pattern)
    }

    /// Reads `TZ`, `OF` or `TZH`.
    fn offset(&mut self, pattern: &str) -> Result<()> {
        let letters = self.rest.bytes().take_while(u8::is_ascii_alphabetic).count();
        if pattern == "TZ" && letters > 0 {
            if Zone::has_meant_several(&self.rest[..letters].to_lowercase()) {
                return Err(Zone::unsupported(&self.rest[..letters]));
            }
            let named = |length: usize| {
                Some((length, Zone::abbreviation(&self.rest[..length].to_lowercase())?))
            };
            let unknown = || match Zone::named(&self.rest[..letters]) {
                Err(error) if error.kind == ErrorKind::Unsupported => error,
                _ => self.bad_value(pattern),
            };
            let (length, zone) = (1..=letters.min(6)).rev().find_map(named).ok_or_else(unknown)?;
            (self.zone, self.rest) = (Some(zone), &self.rest[length..]);
            return Ok(());
        }
        let is_negative = match self.rest.strip_prefix(['+', '-', ' ']) {
            Some(rest) => std::mem::replace(&mut self.rest, rest).starts_with('-'),
            None => self.separator == Some('-') && self.spare > 0,
        };
        self.fields.insert("sign", if is_negative { -1 } else { 1 });
        let (hours, _) = self.number(None, pattern)?;
        let (hours, mut minutes) = if hours > 99 { (hours / 100, hours % 100) } else { (hours, 0) };
        if let Some(rest) = self.rest.strip_prefix(':').filter(|_| pattern != "TZH") {
            self.rest = rest;
            minutes = self.number(None, pattern)?.0;
        }
        self.set("TZH", hours, pattern).and(self.set("TZM", minutes, pattern))
    }

    fn get(&self, name: &str) -> i64 {
        self.fields.get(name).copied().unwrap_or(0)
    }

    fn year(&self) -> i64 {
        let sign = if self.get("BC") == 1 { -1 } else { 1 };
        let (year, century) = (self.get("year"), self.get("CC") * sign);
        match (year % 100, century) {
            _ if year != 0 && (century == 0 || self.year_digits > 2) => {
                year * sign + i64::from(year * sign < 0)
            }
            (_, 0) => 0,
            (0, _) if year != 0 => century * 100 + i64::from(century < 0),
            (0, 1..) => (century - 1) * 100 + 1,
            (0, _) => century * 100 + 1,
            (within, 1..) => (century - 1) * 100 + within,
            (within, _) => (century + 1) * 100 - within + 1,
        }
    }

    fn date(&self) -> Result<Option<i64>> {
        let (year, week, is_iso) = (self.year(), self.get("WW"), self.is_iso == Some(true));
        let day_of_year = if week != 0 && !is_iso { week * 7 - 6 } else { self.get("DDD") };
        let day = if self.get("W") != 0 { self.get("W") * 7 - 6 } else { self.get("DD") };
        let (month, day) =
            (Some(self.get("MM")).filter(|&it| it != 0), Some(day).filter(|&it| it != 0));
        Ok(match (month.unwrap_or(1), day.unwrap_or(1)) {
            _ if self.get("J") != 0 => Some(self.get("J") - JULIAN_1970),
            _ if is_iso && week != 0 => {
                let weekday = Some(self.get("D")).filter(|&it| it != 0).unwrap_or(2);
                Some(iso_start(year) + week * 7 - 7 + (weekday + 5) % 7)
            }
            (month, day) if day_of_year != 0 && (month <= 1 || day <= 1) => match is_iso {
                _ if year == 0 && self.get("BC") == 0 => {
                    return Err(invalid(
                        "cannot calculate day of year without year information".into(),
                    ));
                }
                true => Some(iso_start(year) + day_of_year - 1),
                false => (1..=365 + i64::from(is_leap(year)))
                    .contains(&day_of_year)
                    .then(|| days_from_civil(year, 1, day_of_year)),
            },
            (month @ 1..=12, day @ 1..) => {
                (day <= days_in_month(year, month)).then(|| days_from_civil(year, month, day))
            }
            _ => None,
        })
    }

    /// What was read, unless a field is out of range.
    fn moment(&self) -> Result<Option<Moment>> {
        let or_of_day = |name, of_day| Some(self.get(name)).filter(|&it| it != 0).unwrap_or(of_day);
        let mut hour = or_of_day("hour", self.get("SSSS") / 3600);
        if self.is_twelve_hours {
            if !(1..=12).contains(&hour) {
                return Err(invalid(format!("hour \"{hour}\" is invalid for the 12-hour clock")));
            }
            hour = hour % 12 + 12 * self.get("PM");
        }
        let parts = [
            (hour, 24, HOUR),
            (or_of_day("MI", self.get("SSSS") / 60 % 60), 60, MINUTE),
            (or_of_day("SS", self.get("SSSS") % 60), 60, SECOND),
            (self.get("MS") * 1000 + self.get("US"), SECOND, 1),
        ];
        let part = |(count, limit, unit)| (0..limit).contains(&count).then(|| count * unit);
        let clock: Option<i64> = parts.into_iter().map(part).sum();
        let clock = clock.map(|it| round_to(it, self.fields.get("FF").copied().unwrap_or(6), 0));
        let (hours, minutes) = (self.get("TZH"), self.get("TZM"));
        if !(0..16).contains(&hours) || !(0..60).contains(&minutes) {
            return Err(ErrorKind::InvalidOffset.error("time zone displacement out of range"));
        }
        let offset = |sign: &i64| Zone::Fixed((sign * (hours * 3600 + minutes * 60)) as i32);
        let sign = self.fields.get("sign").or(self.fields.contains_key("TZM").then_some(&1));
        let zone = sign.map(offset).or(self.zone);
        Ok(self.date()?.zip(clock).map(|(date, clock)| Moment::At(date, clock, zone)))
    }
}

/// The year with these last digits that is about nearest to 2020.
fn nearest_2020(year: i64) -> i64 {
    year + match year {
        ..70 | 100..520 => 2000,
        70..100 => 1900,
        _ => 1000,
    }
}

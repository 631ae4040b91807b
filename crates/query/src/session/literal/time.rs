//! Times, intervals and zones.

use std::time::Duration;

use arrow::array::timezone::Tz;
use chrono::{DateTime, NaiveDate, Offset, TimeDelta, TimeZone};
use trefoil_model::{ErrorKind, Result};

use super::{excerpt, invalid};

/// 2000-01-01, from which the binary formats count, in microseconds since 1970.
pub const POSTGRES_EPOCH: i64 = 946_684_800 * SECOND;

const SECOND: i64 = 1_000_000;
const DAY: i64 = 86_400 * SECOND;

/// A span of the calendar.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Interval {
    /// Months, whose lengths vary.
    pub months: i32,
    /// Days, whose lengths vary with daylight saving.
    pub days: i32,
    /// The rest.
    pub micros: i64,
}

/// Parses an ISO 8601 time into microseconds since 1970. If it names no zone, it is in `zone`.
pub fn timestamp(text: &str, zone: Tz) -> Result<i64> {
    let trimmed = text.trim_ascii();
    if trimmed.eq_ignore_ascii_case("epoch") {
        return Ok(0);
    }
    if trimmed.trim_start_matches(['+', '-']).eq_ignore_ascii_case("infinity") {
        return Err(ErrorKind::TimeOutOfRange.error("a time cannot be infinite"));
    }
    let mut cursor = Cursor(trimmed);
    let instant = cursor.local_time().and_then(|local| match cursor.0.trim_ascii_start() {
        "" => local_to_utc(local, zone),
        "Z" | "z" => Some(local),
        suffix => match offset(suffix) {
            Some(seconds) => Some(local - seconds * SECOND),
            None => local_to_utc(local, self::zone(suffix)?.parse().ok()?),
        },
    });
    instant.ok_or_else(|| {
        invalid(text, "a time").with_hint("Write times like 2027-01-31 23:59:59.5+00.")
    })
}

/// The instant at which clocks in `zone` show `local`. As in PostgreSQL, a reading that occurs
/// twice means the later, and one that is skipped has the offset from before the change.
pub(crate) fn local_to_utc(local: i64, zone: Tz) -> Option<i64> {
    let reading = DateTime::from_timestamp_micros(local)?.naive_utc();
    let offset = match zone.offset_from_local_datetime(&reading).latest() {
        Some(offset) => offset,
        None => zone.offset_from_utc_datetime(&reading.checked_sub_signed(TimeDelta::days(1))?),
    };
    Some(local - i64::from(offset.fix().local_minus_utc()) * SECOND)
}

/// Arrow's spelling of a zone: a name in any case, or an offset east of Greenwich. After `GMT` or
/// `UTC` an offset counts westwards, as in POSIX.
pub(crate) fn zone(name: &str) -> Option<String> {
    if ["utc", "gmt", "z"].iter().any(|utc| utc.eq_ignore_ascii_case(name)) {
        return Some("+00:00".into());
    }
    let mut known = chrono_tz::TZ_VARIANTS.iter().map(|zone| zone.name());
    if let Some(known) = known.find(|known| known.eq_ignore_ascii_case(name)) {
        return Some(known.into());
    }
    let seconds = match name.strip_prefix("GMT").or_else(|| name.strip_prefix("UTC")) {
        Some(westwards) => -offset(westwards)?,
        None => offset(name).or_else(|| offset(&format!("+{name}")))?,
    };
    let (sign, minutes) = (if seconds < 0 { '-' } else { '+' }, seconds.abs() / 60);
    Some(format!("{sign}{:02}:{:02}", minutes / 60, minutes % 60))
}

/// `+02`, `-0530` or `+05:30:15`, in seconds.
fn offset(text: &str) -> Option<i64> {
    let sign = if text.starts_with('-') { -1 } else { 1 };
    let mut cursor = Cursor(text.strip_prefix(['+', '-'])?);
    let mut seconds = cursor.number(2).filter(|&hours| hours < 16)? * 3600;
    for unit in [60, 1] {
        if cursor.skip(':') || !cursor.0.is_empty() {
            seconds += cursor.number(2).filter(|&part| part < 60)? * unit;
        }
    }
    cursor.0.is_empty().then_some(sign * seconds)
}

/// Parses `1 day 2 hours`, `1.5h` or `3 days, 04:05:06`. A bare number counts `default_unit`s.
pub fn interval(text: &str, default_unit: &str) -> Result<Interval> {
    let mut cursor = Cursor(text.trim_ascii());
    let mut sum = Interval::default();
    loop {
        cursor.add_quantity(&mut sum, default_unit).ok_or_else(|| invalid(text, "an interval"))?;
        cursor.0 = cursor.0.trim_start_matches([' ', ',']);
        if cursor.0.is_empty() {
            return Ok(sum);
        }
    }
}

/// Parses an [`interval`] that is not negative, taking a year as 365 days and a month as 30.
pub fn duration(text: &str, default_unit: &str) -> Result<Duration> {
    let micros = interval(text, default_unit).ok().and_then(|Interval { months, days, micros }| {
        let days = i64::from(months / 12) * 365 + i64::from(months % 12) * 30 + i64::from(days);
        u64::try_from(days.checked_mul(DAY)?.checked_add(micros)?).ok()
    });
    micros.map(Duration::from_micros).ok_or_else(|| {
        ErrorKind::InvalidParameter
            .error(format!("\"{}\" is not a length of time", excerpt(text.as_bytes())))
            .with_hint("Write it like '500ms', '5s', '1 hour' or '90 days'.")
    })
}

/// The text that is still to be read.
struct Cursor<'a>(&'a str);

impl<'a> Cursor<'a> {
    fn skip(&mut self, expected: char) -> bool {
        self.0.strip_prefix(expected).map(|rest| self.0 = rest).is_some()
    }

    fn take(&mut self, most: usize, test: impl Fn(&u8) -> bool) -> &'a str {
        let (taken, rest) = self.0.split_at(self.0.bytes().take(most).take_while(test).count());
        self.0 = rest;
        taken
    }

    /// One to `most` digits.
    fn number(&mut self, most: usize) -> Option<i64> {
        self.take(most, u8::is_ascii_digit).parse().ok()
    }

    /// Microseconds since 1970, as if the zone were UTC.
    fn local_time(&mut self) -> Option<i64> {
        let year = self.number(6).filter(|_| self.skip('-'))?;
        let month = self.number(2).filter(|_| self.skip('-'))?;
        let date = NaiveDate::from_ymd_opt(year as i32, month as u32, self.number(2)? as u32)?;
        let midnight = date.and_hms_opt(0, 0, 0)?.and_utc().timestamp_micros();
        if let [b' ' | b'T' | b't', b'0'..=b'9', ..] = self.0.as_bytes() {
            self.0 = &self.0[1..];
            return Some(midnight + self.clock().filter(|&time| time <= DAY)?);
        }
        Some(midnight)
    }

    /// `4:05` or `04:05:06.789`, to the nearest microsecond.
    fn clock(&mut self) -> Option<i64> {
        let hours = self.number(6).filter(|_| self.skip(':'))?;
        let minutes = self.number(2).filter(|&minutes| minutes < 60)?;
        let seconds = if self.skip(':') { self.number(2).filter(|&it| it <= 60)? } else { 0 };
        let digits = if self.skip('.') { self.take(usize::MAX, u8::is_ascii_digit) } else { "" };
        let padded = digits.bytes().chain(std::iter::repeat(b'0')).take(7);
        let tenths = padded.fold(0, |sum, digit| sum * 10 + i64::from(digit - b'0'));
        Some(((hours * 60 + minutes) * 60 + seconds) * SECOND + (tenths + 5) / 10)
    }

    /// Reads an amount and its unit, or a clock reading.
    fn add_quantity(&mut self, sum: &mut Interval, default_unit: &str) -> Option<()> {
        let sign = if !self.skip('+') && self.skip('-') { -1 } else { 1 };
        let mut ahead = Cursor(self.0);
        if let Some(micros) = ahead.clock() {
            *self = ahead;
            sum.micros = sum.micros.checked_add(sign * micros)?;
            return Some(());
        }

        let digits = self.take(15, |&byte| byte.is_ascii_digit() || byte == b'.');
        let amount = sign as f64 * digits.parse::<f64>().ok()?;
        self.0 = self.0.trim_ascii_start();
        let unit = match self.take(usize::MAX, u8::is_ascii_alphabetic).to_ascii_lowercase() {
            none if none.is_empty() => self.0.is_empty().then(|| default_unit.into())?,
            unit => unit,
        };
        let (months, days, micros) = match unit.as_str() {
            "us" | "microsecond" | "microseconds" => (0, 0, 1),
            "ms" | "millisecond" | "milliseconds" => (0, 0, 1000),
            "s" | "sec" | "secs" | "second" | "seconds" => (0, 0, SECOND),
            "m" | "min" | "mins" | "minute" | "minutes" => (0, 0, 60 * SECOND),
            "h" | "hr" | "hrs" | "hour" | "hours" => (0, 0, 3600 * SECOND),
            "d" | "day" | "days" => (0, 1, 0),
            "w" | "week" | "weeks" => (0, 7, 0),
            "mon" | "mons" | "month" | "months" => (1, 0, 0),
            "y" | "year" | "years" => (12, 0, 0),
            _ => return None,
        };
        // A fraction of each unit spills into the next smaller one.
        let months = amount * f64::from(months);
        let days = amount * f64::from(days) + months.fract() * 30.0;
        let micros = (amount * micros as f64 + days.fract() * DAY as f64).round();
        sum.months = sum.months.checked_add(i32::try_from(months as i64).ok()?)?;
        sum.days = sum.days.checked_add(i32::try_from(days as i64).ok()?)?;
        sum.micros = sum.micros.checked_add(i64::try_from(micros as i128).ok()?)?;
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_are_read_in_their_own_zone_or_else_the_connections() {
        let berlin = "Europe/Berlin".parse().unwrap();
        for (text, expected) in [
            ("2027-01-04 10:00:00+00", "2027-01-04T10:00:00Z"),
            ("2027-01-04T10:00:00.1234565Z", "2027-01-04T10:00:00.123457Z"),
            ("2027-1-4 10:00 -0530", "2027-01-04T15:30:00Z"),
            ("2027-01-04 10:00:00 asia/tokyo", "2027-01-04T01:00:00Z"),
            ("2027-01-04", "2027-01-03T23:00:00Z"),
            ("2026-03-29 02:30:00", "2026-03-29T01:30:00Z"),
            ("2026-10-25 02:30:00", "2026-10-25T01:30:00Z"),
            ("1969-12-31 23:59:59.5 UTC", "1969-12-31T23:59:59.5Z"),
        ] {
            let expected = DateTime::parse_from_rfc3339(expected).unwrap().timestamp_micros();
            assert_eq!(timestamp(text, berlin), Ok(expected), "{text}");
        }
        for text in ["", "1700000000", "2027-02-30", "2027-01-04 25:00", "2027-01-04 10:00 Mars"] {
            assert_eq!(timestamp(text, berlin).unwrap_err().kind, ErrorKind::InvalidText, "{text}");
        }
    }

    #[test]
    fn durations_take_any_unit() {
        for (text, millis) in [
            ("0", 0),
            ("250", 250),
            ("5s", 5000),
            ("1h30min", 5_400_000),
            ("1.5 days", 129_600_000),
            ("1 day, 0:00:01.5", 86_401_500),
            ("1 year", 365 * 86_400_000),
        ] {
            assert_eq!(duration(text, "ms"), Ok(Duration::from_millis(millis)), "{text}");
        }
        for text in ["", "-1s", "soon", "5 furlongs", "1 2", "999999999999999 years"] {
            assert!(duration(text, "ms").is_err(), "{text}");
        }
    }

    #[test]
    fn zones_get_arrows_spelling() {
        for (name, expected) in [
            ("utc", "+00:00"),
            ("europe/paris", "Europe/Paris"),
            ("-7", "-07:00"),
            ("GMT-02:00", "+02:00"),
        ] {
            assert_eq!(zone(name).as_deref(), Some(expected));
        }
        assert_eq!(zone("Mars/Olympus"), None);
    }
}

//! Times, intervals and zones.

use std::time::Duration;

use arrow::array::timezone::Tz;
use chrono::{DateTime, NaiveDate, Offset, TimeDelta, TimeZone};
use trefoil_model::{ErrorKind, Result};
use trefoil_scalar::time::{Moment, Unit, parse_interval};
use trefoil_scalar::{Interval, Type, Zone};

use super::{excerpt, invalid};

/// 2000-01-01, from which the binary formats count, in microseconds since 1970.
pub const POSTGRES_EPOCH: i64 = 946_684_800 * SECOND;

const SECOND: i64 = 1_000_000;
const DAY: i64 = 86_400 * SECOND;

/// Parses a time into microseconds since 1970. If it names no zone, it is in `zone`.
///
/// Nearly all that are written are in ISO 8601, so that form is read here, quickly.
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
        suffix => Some(local - offset(suffix)? * SECOND),
    });
    let instant = instant.or_else(|| {
        let moment = Moment::parse(text, Type::Timestamptz).ok()?;
        moment.value(Type::Timestamptz, Zone::of_arrow(zone)).ok()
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

/// Arrow's spelling of a connection's zone: a name in any case, or a number of hours east of
/// Greenwich. Any other offset, such as `+02:00` or `GMT+2`, counts westwards, as in POSIX.
pub(crate) fn zone(name: &str) -> Option<String> {
    if ["utc", "gmt", "z"].iter().any(|utc| utc.eq_ignore_ascii_case(name)) {
        return Some("+00:00".into());
    }
    let mut known = chrono_tz::TZ_VARIANTS.iter().map(|zone| zone.name());
    if let Some(known) = known.find(|known| known.eq_ignore_ascii_case(name)) {
        return Some(known.into());
    }
    let seconds = match (name.parse::<f64>(), Zone::named(name)) {
        (Ok(hours), _) if hours.abs() < 24.0 => (hours * 3600.0) as i32,
        (Err(_), Ok(Zone::Fixed(seconds))) if name.contains(|it: char| it.is_ascii_digit()) => {
            seconds
        }
        _ => return None,
    };
    (seconds % 60 == 0).then_some(())?;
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

/// Parses an interval that is not negative, taking a year as 365 days and a month as 30. A bare number
/// counts `default_unit`s.
pub fn duration(text: &str, default_unit: &str) -> Result<Duration> {
    let units = Unit::named(default_unit).map(|unit| (unit, unit));
    let micros = parse_interval(text, units).ok().and_then(|Interval { months, days, micros }| {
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
            ("+02:00", "-02:00"),
        ] {
            assert_eq!(zone(name).as_deref(), Some(expected));
        }
        assert_eq!(zone("Mars/Olympus"), None);
    }
}

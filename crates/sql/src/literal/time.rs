//! Times, intervals and zones.

use std::time::Duration;

use trefoil_model::{ErrorKind, Result};
use trefoil_scalar::time::{DAY, Moment, Place, SECOND, Unit, is_finite, parse_interval};
use trefoil_scalar::{Interval, TimeStyle, Type, Zone};

use super::{excerpt, invalid};

/// 2000-01-01, from which the binary formats count, in microseconds since 1970.
pub const POSTGRES_EPOCH: i64 = 946_684_800 * SECOND;

/// Parses a time that is to be saved, as a query would.
pub fn timestamp(text: &str, TimeStyle { zone, order }: TimeStyle) -> Result<i64> {
    let moment = Moment::parse_in(text, Type::Timestamptz, order);
    match moment.and_then(|moment| moment.value(Type::Timestamptz, zone)) {
        Ok(time) if is_finite(time) => Ok(time),
        Ok(_) => Err(ErrorKind::TimeOutOfRange.error("a time cannot be infinite")),
        Err(error) if error.kind == ErrorKind::Unsupported => Err(error),
        Err(_) => {
            Err(invalid(text, "a time").with_hint("Write times like 2027-01-31 23:59:59.5+00."))
        }
    }
}

/// Arrow's spelling of a connection's zone: a name in any case, or a number of hours east of
/// Greenwich. Any other offset, such as `+02:00` or `GMT+2`, counts westwards, as in POSIX.
pub(crate) fn zone(name: &str) -> Option<String> {
    if ["utc", "z"].iter().any(|utc| utc.eq_ignore_ascii_case(name)) {
        return Some("+00:00".into());
    }
    if let Some(place) = Place::named(name) {
        return Some(place.name().into());
    }
    let seconds = match (name.parse::<f64>(), Zone::named(name)) {
        (Ok(hours), _) if hours.abs() < 24.0 => (hours * 3600.0) as i32,
        (Err(_), Ok(Zone::Fixed(seconds))) if name.contains(|it: char| it.is_ascii_digit()) => {
            seconds
        }
        _ => return None,
    };
    (seconds % 60 == 0).then_some(())?;
    // `+00:00` is the zone that is called UTC, so a mere offset of zero is `-00:00`.
    let (sign, minutes) = (if seconds <= 0 { '-' } else { '+' }, seconds.abs() / 60);
    Some(format!("{sign}{:02}:{:02}", minutes / 60, minutes % 60))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_are_read_in_their_own_zone_or_else_the_connections() {
        let berlin =
            TimeStyle { zone: Zone::of_connection("Europe/Berlin").unwrap(), ..TimeStyle::UTC };
        for (text, expected) in [
            ("2027-01-04 10:00:00+00", "2027-01-04T10:00:00Z"),
            ("2027-01-04T10:00:00.1234565Z", "2027-01-04T10:00:00.123456Z"),
            ("2027-01-04 10:00:00+100", "2027-01-04T09:00:00Z"),
            ("01-02-03 00:00Z", "2003-01-02T00:00:00Z"),
            ("2027-1-4 10:00 -0530", "2027-01-04T15:30:00Z"),
            ("2027-01-04 10:00:00 asia/tokyo", "2027-01-04T01:00:00Z"),
            ("2027-01-04", "2027-01-03T23:00:00Z"),
            ("2026-03-29 02:30:00", "2026-03-29T01:30:00Z"),
            ("2026-10-25 02:30:00", "2026-10-25T01:30:00Z"),
            ("1969-12-31 23:59:59.5 UTC", "1969-12-31T23:59:59.5Z"),
        ] {
            let expected =
                chrono::DateTime::parse_from_rfc3339(expected).unwrap().timestamp_micros();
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

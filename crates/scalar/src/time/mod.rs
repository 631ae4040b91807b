//! Dates, times, intervals and time zones.
//!
//! A date is days since 1970, and a timestamp is microseconds since then: in UTC if it has a zone,
//! and otherwise as if its clock were in UTC. [`EARLIEST`] and [`LATEST`] are the infinities of both.

mod arithmetic;
mod calendar;
mod fields;
mod interval;
mod parse;
mod parse_interval;
mod picture;
mod scan;
mod tokens;
mod write;
mod zone;

pub(crate) use arithmetic::{age, difference, round_to};
pub use arithmetic::{of_epoch, shift};
pub(crate) use calendar::{Civil, days_from_civil, days_in_month};
pub use fields::{Unit, in_seconds};
pub(crate) use fields::{field_of_clock, field_of_interval, field_of_moment};
pub(crate) use fields::{truncate, truncate_interval, unit_for};
pub use interval::Interval;
pub use parse::{Moment, TimeStyle, parse_time};
pub use parse_interval::parse_interval;
pub(crate) use picture::{Subject, write_by_picture};
pub(crate) use scan::read_by_picture;
pub use trefoil_model::DateOrder;
use trefoil_model::{Error, ErrorKind, Result};
pub use write::{TimestampWriter, write_clock, write_date, write_interval, write_timestamp};
pub use zone::{Place, Zone};

/// The microseconds in a second.
pub const SECOND: i64 = 1_000_000;
/// The microseconds in a minute.
pub const MINUTE: i64 = 60 * SECOND;
/// The microseconds in an hour.
pub const HOUR: i64 = 60 * MINUTE;
/// The microseconds in a day on which no clock is changed.
pub const DAY: i64 = 24 * HOUR;

/// `-infinity`.
pub const EARLIEST: i64 = i64::MIN;
/// `infinity`.
pub const LATEST: i64 = i64::MAX;

/// The Julian day number of 1970-01-01. The first day that there is has the number 0.
const JULIAN_1970: i64 = 2_440_588;
/// The last date that there is, in the year 5874897.
const LAST_DATE: i64 = 2_145_042_905;

/// Whether a date or a timestamp is not an infinity.
pub fn is_finite(time: i64) -> bool {
    time != EARLIEST && time != LATEST
}

/// Nanoseconds to the nearest microsecond. A half goes where it does in a time that is written out.
pub fn micros_of_nanos(nanos: i64) -> i64 {
    let (seconds, fraction) = (nanos.div_euclid(1000 * SECOND), nanos.rem_euclid(1000 * SECOND));
    let micros = match fraction % 1000 {
        500 => tokens::micros_in(Some(fraction as f64 / 1e9)),
        _ => (fraction + 500) / 1000,
    };
    seconds * SECOND + micros
}

pub(crate) fn out_of_range(what: &str) -> Error {
    ErrorKind::TimeOutOfRange.error(format!("{what} out of range"))
}

/// The timestamp, if there is one such. Room is left to add any zone's offset to it.
pub fn checked_timestamp(micros: i128) -> Result<i64> {
    match i64::try_from(micros) {
        Ok(micros) if (-JULIAN_1970 * DAY..LATEST - 8 * DAY).contains(&micros) => Ok(micros),
        _ if (0..(LAST_TIMESTAMP_DAY + 1) * i128::from(DAY)).contains(&micros) => {
            let error = ErrorKind::Unsupported.error("timestamps end in the year 294246");
            Err(error.with_hint("Write 'infinity' for a time that never comes."))
        }
        _ => Err(out_of_range("timestamp")),
    }
}

/// The last day of PostgreSQL's timestamps, which count from 2000 and so reach 30 years further.
const LAST_TIMESTAMP_DAY: i128 = 106_762_939;

/// The same for a date, in days since 1970.
pub fn checked_date(days: i64) -> Result<i64> {
    if (-JULIAN_1970..=LAST_DATE).contains(&days) { Ok(days) } else { Err(out_of_range("date")) }
}

/// The timestamp that is so long after a date's midnight.
pub(crate) fn at_time(date: i64, clock: i64) -> Result<i64> {
    if !is_finite(date) {
        return Ok(date);
    }
    checked_timestamp(i128::from(date) * i128::from(DAY) + i128::from(clock))
}

/// The date of a timestamp without a zone.
pub(crate) fn date_of(local: i64) -> i64 {
    if is_finite(local) { local.div_euclid(DAY) } else { local }
}

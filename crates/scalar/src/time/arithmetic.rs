//! Adding intervals to timestamps, and the two kinds of difference between timestamps.

use trefoil_model::Result;

use super::interval::infinite;
use super::{Civil, DAY, Interval, Zone, at_time, checked_timestamp, days_in_month, is_finite};

/// A timestamp plus an interval. Months and then days are counted on the clocks of `zone`, so a day
/// may have 23 or 25 hours. For a timestamp without a zone, give UTC.
pub fn shift(mut time: i64, by: Interval, zone: Zone) -> Result<i64> {
    if !is_finite(time) {
        return Ok(time);
    }
    if by.months != 0 {
        let from = Civil::of(zone.to_local(time));
        let months = from.year * 12 + from.month - 1 + i64::from(by.months);
        let (year, month) = (months.div_euclid(12), months.rem_euclid(12) + 1);
        let to = Civil { year, month, day: from.day.min(days_in_month(year, month)), ..from };
        time = zone.to_instant(at_time(to.days(), to.clock)?)?;
    }
    if by.days != 0 {
        time = zone.to_instant(at_time(by.days.into(), zone.to_local(time))?)?;
    }
    checked_timestamp(i128::from(time) + i128::from(by.micros))
}

fn check_finite(later: i64, earlier: i64) -> Result<()> {
    match is_finite(later) && is_finite(earlier) {
        true => Ok(()),
        false if later == earlier => Err(super::out_of_range("interval")),
        false => Err(infinite()),
    }
}

/// The time that passes from one timestamp to another, in days of 24 hours and the rest.
pub(crate) fn difference(later: i64, earlier: i64) -> Result<Interval> {
    check_finite(later, earlier)?;
    let micros = later.checked_sub(earlier).ok_or_else(|| super::out_of_range("interval"))?;
    Interval::of_length(micros.into())
}

/// The difference of two readings of a clock, in years, months and days.
pub(crate) fn age(later: i64, earlier: i64, zone: Zone) -> Result<Interval> {
    check_finite(later, earlier)?;
    if later < earlier {
        return age(earlier, later, zone)?.negated();
    }
    let (to, from) = (Civil::of(zone.to_local(later)), Civil::of(zone.to_local(earlier)));
    let mut months = (to.year - from.year) * 12 + to.month - from.month;
    let mut days = to.day - from.day - i64::from(to.clock < from.clock);
    while days < 0 {
        (days, months) = (days + days_in_month(from.year, from.month), months - 1);
    }
    Interval::new(months.into(), days.into(), (to.clock - from.clock).rem_euclid(DAY).into())
}

/// Microseconds rounded to so many digits of a second, with halves going away from `origin`.
pub(crate) fn round_to(micros: i64, digits: i64, origin: i64) -> i64 {
    if !is_finite(micros) {
        return micros;
    }
    let (unit, from) = (10i64.pow(6 - digits.clamp(0, 6) as u32), micros.saturating_sub(origin));
    (from.saturating_add(from.signum() * (unit / 2)) / unit * unit).saturating_add(origin)
}

/// The timestamp that is so many seconds after 1970 began, rounded just as PostgreSQL rounds it.
pub fn of_epoch(seconds: f64) -> Result<i64> {
    const START_OF_2000: i64 = 946_684_800;
    if seconds.is_infinite() {
        return Ok(if seconds < 0.0 { super::EARLIEST } else { super::LATEST });
    }
    let micros = ((seconds - START_OF_2000 as f64) * 1e6).round_ties_even();
    let micros = if micros.abs() < 1e30 { micros as i128 } else { i64::MIN.into() };
    checked_timestamp(micros + i128::from(START_OF_2000 * super::SECOND))
}

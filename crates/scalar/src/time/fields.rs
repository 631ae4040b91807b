//! The units of time, and what `extract` and `date_trunc` do with each.

use trefoil_model::{Error, ErrorKind, Result};

use super::calendar::{monday, weekday};
use super::*;
use crate::Type;
use crate::text::excerpt;

/// A unit of time, or another field that can be extracted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[expect(missing_docs, reason = "each is named as SQL names it")]
pub enum Unit {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
    Epoch,
    DayOfWeek,
    IsoDayOfWeek,
    DayOfYear,
    IsoYear,
    Julian,
    Zone,
    ZoneHour,
    ZoneMinute,
}

impl Unit {
    /// The unit with this name, in any case. Only its first ten letters count.
    pub fn named(name: &str) -> Option<Self> {
        Some(match name.get(..10).unwrap_or(name).to_ascii_lowercase().as_str() {
            "us" | "usec" | "usecs" | "usecond" | "useconds" | "microsecon" => Self::Microsecond,
            "ms" | "msec" | "msecs" | "msecond" | "mseconds" | "millisecon" => Self::Millisecond,
            "s" | "sec" | "secs" | "second" | "seconds" => Self::Second,
            "m" | "min" | "mins" | "minute" | "minutes" => Self::Minute,
            "h" | "hr" | "hrs" | "hour" | "hours" => Self::Hour,
            "d" | "day" | "days" => Self::Day,
            "w" | "week" | "weeks" => Self::Week,
            "mon" | "mons" | "month" | "months" => Self::Month,
            "qtr" | "quarter" => Self::Quarter,
            "y" | "yr" | "yrs" | "year" | "years" => Self::Year,
            "dec" | "decs" | "decade" | "decades" => Self::Decade,
            "c" | "cent" | "century" | "centuries" => Self::Century,
            "mil" | "mils" | "millennia" | "millennium" => Self::Millennium,
            "epoch" => Self::Epoch,
            "dow" => Self::DayOfWeek,
            "isodow" => Self::IsoDayOfWeek,
            "doy" => Self::DayOfYear,
            "isoyear" => Self::IsoYear,
            "j" | "jd" | "julian" => Self::Julian,
            "timezone" => Self::Zone,
            "timezone_h" => Self::ZoneHour,
            "timezone_m" => Self::ZoneMinute,
            _ => return None,
        })
    }

    /// Its microseconds, if it is a week or less.
    pub fn micros(self) -> Option<i64> {
        [1, 1000, SECOND, MINUTE, HOUR, DAY, 7 * DAY].get(self as usize).copied()
    }

    /// Its months, if it is a month or more.
    pub(super) fn months(self) -> Option<i64> {
        [1, 3, 12, 120, 1200, 12_000]
            .get((self as usize).checked_sub(Self::Month as usize)?)
            .copied()
    }
}

/// Applies `apply` to the unit that is named, which answers `None` if the type does not have it.
pub(crate) fn unit_for<T>(
    name: &str,
    ty: Type,
    apply: impl FnOnce(Unit) -> Option<T>,
) -> Result<T> {
    let error = |kind: ErrorKind, problem: &str| -> Error {
        kind.error(format!("unit \"{}\" not {problem} for type {ty}", excerpt(name)))
    };
    let unit = Unit::named(name).ok_or_else(|| error(ErrorKind::InvalidParameter, "recognized"))?;
    apply(unit).ok_or_else(|| error(ErrorKind::Unsupported, "supported"))
}

/// The double that is nearest to so many microseconds, in seconds.
pub fn in_seconds(micros: i128) -> f64 {
    match i64::try_from(micros) {
        Ok(micros) if micros.unsigned_abs() < 1 << 53 => micros as f64 / 1e6,
        _ => format!("{micros}e-6").parse().unwrap_or(f64::NAN),
    }
}

/// A field of a time of day, or of the hours, minutes and seconds of an interval.
pub(crate) fn field_of_clock(unit: Unit, clock: i64) -> Option<f64> {
    Some(match unit {
        Unit::Microsecond => (clock % MINUTE) as f64,
        Unit::Millisecond => (clock % MINUTE) as f64 / 1e3,
        Unit::Second => in_seconds((clock % MINUTE).into()),
        Unit::Minute => (clock / MINUTE % 60) as f64,
        Unit::Hour => (clock / HOUR) as f64,
        Unit::Epoch => in_seconds(clock.into()),
        _ => return None,
    })
}

pub(crate) fn field_of_interval(unit: Unit, span: Interval) -> Option<f64> {
    let months = i64::from(span.months);
    Some(match unit {
        Unit::Day => span.days.into(),
        Unit::Week => (span.days / 7).into(),
        Unit::Month => (months % 12) as f64,
        Unit::Quarter => ((months % 12 / 3) + if months < 0 { -1 } else { 1 }) as f64,
        Unit::Year | Unit::Decade | Unit::Century | Unit::Millennium => {
            (months / unit.months()?) as f64
        }
        // A year has 365.25 days here, instead of twelve months of 30.
        Unit::Epoch => {
            in_seconds(span.length() + i128::from(months / 12) * i128::from(DAY * 21 / 4))
        }
        _ => return field_of_clock(unit, span.micros),
    })
}

/// A field of a date or a timestamp. That of an infinity is null if the field goes round and round.
pub(crate) fn field_of_moment(unit: Unit, time: i64, ty: Type, zone: Zone) -> Option<Option<f64>> {
    let is_of_zone = unit >= Unit::Zone;
    if ty == Type::Date && (is_of_zone || unit < Unit::Day) {
        return None;
    } else if !is_finite(time) {
        let grows = (Unit::Year..=Unit::Epoch).contains(&unit)
            || matches!(unit, Unit::IsoYear | Unit::Julian);
        return Some(grows.then_some(f64::INFINITY.copysign(time as f64)));
    } else if unit == Unit::Epoch {
        return Some(Some(if ty == Type::Date {
            time as f64 * 86_400.0
        } else {
            in_seconds(time.into())
        }));
    }
    let offset = if ty == Type::Timestamptz { zone.offset_at(time) } else { 0 };
    let civil = || {
        if ty == Type::Date { Civil::of_date(time) } else { Civil::of(time.saturating_add(offset)) }
    };
    // There is no year 0, and so no century 0 either.
    let counted = |year: i64, length: i64| match year {
        1.. => (year + length - 1) / length,
        _ => -((length - year) / length),
    };
    let whole = match unit {
        _ if is_of_zone && ty != Type::Timestamptz => return None,
        Unit::Zone => offset / SECOND,
        Unit::ZoneHour => offset / HOUR,
        Unit::ZoneMinute => offset / MINUTE % 60,
        Unit::Day => civil().day,
        Unit::Week => civil().iso_week().1,
        Unit::Month => civil().month,
        Unit::Quarter => (civil().month + 2) / 3,
        Unit::Decade => civil().year.div_euclid(10),
        Unit::Year | Unit::Century | Unit::Millennium => counted(civil().year, unit.months()? / 12),
        Unit::IsoYear => counted(civil().iso_week().0, 1),
        Unit::DayOfWeek => weekday(civil().days()),
        Unit::IsoDayOfWeek => (weekday(civil().days()) + 6) % 7 + 1,
        Unit::DayOfYear => civil().day_of_year(),
        Unit::Julian => {
            let fraction = civil().clock as f64 / DAY as f64;
            return Some(Some((civil().days() + JULIAN_1970) as f64 + fraction));
        }
        _ => return field_of_clock(unit, time.saturating_add(offset).rem_euclid(DAY)).map(Some),
    };
    Some(Some(whole as f64))
}

/// The start of the unit that holds a timestamp, on the clocks of `zone`.
pub(crate) fn truncate(unit: Unit, time: i64, zone: Zone) -> Option<Result<i64>> {
    if unit > Unit::Millennium || !is_finite(time) {
        return (unit <= Unit::Millennium).then_some(Ok(time));
    }
    let local = zone.to_local(time);
    // An hour that the clocks show twice stays two hours.
    if unit < Unit::Day {
        return Some(Ok(time - local.rem_euclid(unit.micros()?)));
    }
    let Civil { year, month, .. } = Civil::of(local);
    let date = match unit {
        Unit::Day => date_of(local),
        Unit::Week => monday(date_of(local)),
        Unit::Month => days_from_civil(year, month, 1),
        Unit::Quarter => days_from_civil(year, month - (month - 1) % 3, 1),
        Unit::Decade => days_from_civil(year - year.rem_euclid(10), 1, 1),
        _ => days_from_civil(year - (year - 1).rem_euclid(unit.months()? / 12), 1, 1),
    };
    Some(at_time(date, 0).and_then(|start| zone.to_instant(start)))
}

/// An interval without its parts that are smaller than the unit.
pub(crate) fn truncate_interval(unit: Unit, span: Interval) -> Option<Interval> {
    Some(match unit {
        Unit::Day => Interval { micros: 0, ..span },
        _ if unit < Unit::Day => {
            Interval { micros: span.micros - span.micros % unit.micros()?, ..span }
        }
        _ => Interval {
            months: span.months - span.months % unit.months()? as i32,
            days: 0,
            micros: 0,
        },
    })
}

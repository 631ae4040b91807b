//! Intervals, and their arithmetic.

use arrow::datatypes::IntervalMonthDayNano;
use trefoil_model::{Error, ErrorKind, Result};

use super::{DAY, SECOND, out_of_range};
use crate::number::division_by_zero;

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

pub(super) fn infinite() -> Error {
    let error = ErrorKind::Unsupported.error("an interval cannot be infinite");
    error.with_hint("Test the times with isfinite() first, or write a long interval.")
}

impl Interval {
    /// The interval with these parts, if they fit.
    pub fn new(months: i128, days: i128, micros: i128) -> Result<Self> {
        match (months.try_into(), days.try_into(), micros.try_into()) {
            (Ok(months), Ok(days), Ok(micros)) => Ok(Self { months, days, micros }),
            _ => Err(out_of_range("interval")),
        }
    }

    /// So many microseconds, as whole days and the rest.
    pub fn of_length(micros: i128) -> Result<Self> {
        Self::new(0, micros / i128::from(DAY), micros % i128::from(DAY))
    }

    /// The months, the days and the microseconds.
    pub fn parts(self) -> (i128, i128, i128) {
        (self.months.into(), self.days.into(), self.micros.into())
    }

    /// Its microseconds, with 30 days to a month and 24 hours to a day. Intervals compare by this.
    pub fn length(self) -> i128 {
        let (months, days, micros) = self.parts();
        (months * 30 + days) * i128::from(DAY) + micros
    }

    /// The sum, part by part.
    pub fn plus(self, other: Self) -> Result<Self> {
        let (own, its) = (self.parts(), other.parts());
        Self::new(own.0 + its.0, own.1 + its.1, own.2 + its.2)
    }

    /// The difference, part by part.
    pub fn minus(self, other: Self) -> Result<Self> {
        let (own, its) = (self.parts(), other.parts());
        Self::new(own.0 - its.0, own.1 - its.1, own.2 - its.2)
    }

    /// The interval with each part negated.
    pub fn negated(self) -> Result<Self> {
        let (months, days, micros) = self.parts();
        Self::new(-months, -days, -micros)
    }

    /// The product.
    pub fn times(self, factor: f64) -> Result<Self> {
        if factor.is_infinite() && self.length() != 0 {
            return Err(infinite());
        }
        self.scaled(|part| part * factor)
    }

    /// The quotient.
    pub fn over(self, divisor: f64) -> Result<Self> {
        if divisor == 0.0 { Err(division_by_zero()) } else { self.scaled(|part| part / divisor) }
    }

    /// Scales each part. A fraction of a month becomes days, and a fraction of a day becomes hours,
    /// but nothing is carried the other way.
    fn scaled(self, scale: impl Fn(f64) -> f64) -> Result<Self> {
        let to_millionths = |it: f64| (it * 1e6).round_ties_even() / 1e6;
        let (months, days) = (scale(self.months.into()), scale(self.days.into()));
        let spilt_days = to_millionths(months.fract() * 30.0);
        let seconds = to_millionths((days.fract() + spilt_days - spilt_days.trunc()) * 86_400.0);
        let carried = (seconds / 86_400.0).trunc();
        let micros = scale(self.micros as f64) + (seconds - carried * 86_400.0) * SECOND as f64;
        if !(months + days + micros).is_finite() {
            return Err(out_of_range("interval"));
        }
        let days = days.trunc() + carried + spilt_days.trunc();
        Self::new(months as i128, days as i128, micros.round_ties_even() as i128)
    }

    /// With each 24 hours as a day.
    pub fn justified_hours(self) -> Result<Self> {
        Ok(Self { months: self.months, ..Self::of_length(Self { months: 0, ..self }.length())? })
    }

    /// With each 30 days as a month.
    pub fn justified_days(self) -> Result<Self> {
        let (months, days, micros) = self.parts();
        Self::new((months * 30 + days) / 30, (months * 30 + days) % 30, micros)
    }

    /// With both, and with one sign throughout.
    pub fn justified(self) -> Result<Self> {
        let (days, micros) = (self.length() / i128::from(DAY), self.length() % i128::from(DAY));
        Self::new(days / 30, days % 30, micros)
    }
}

impl From<IntervalMonthDayNano> for Interval {
    fn from(it: IntervalMonthDayNano) -> Self {
        Self { months: it.months, days: it.days, micros: super::micros_of_nanos(it.nanoseconds) }
    }
}

impl TryFrom<Interval> for IntervalMonthDayNano {
    type Error = Error;

    fn try_from(Interval { months, days, micros }: Interval) -> Result<Self> {
        let too_long = || {
            let message = "the hours, minutes and seconds of an interval are at most 292 years";
            ErrorKind::Unsupported.error(message).with_hint("Count so long a time in days.")
        };
        Ok(Self::new(months, days, micros.checked_mul(1000).ok_or_else(too_long)?))
    }
}

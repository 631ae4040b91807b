//! The Gregorian calendar, extended backwards. The year before 1 is 0 here, and is shown as 1 BC.

use super::DAY;

pub(super) const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
pub(super) const WEEKDAYS: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

/// The calendar repeats every 400 years, which have this many days.
const ERA: i64 = 146_097;
/// From 0000-03-01 to 1970-01-01. Years are counted from March, so that a leap day comes last.
const BEFORE_1970: i64 = 719_468;

/// A date and a time of day.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Civil {
    pub year: i64,
    pub month: i64,
    pub day: i64,
    /// Microseconds since midnight.
    pub clock: i64,
}

pub(super) fn is_leap(year: i64) -> bool {
    year % 4 == 0 && (year % 100 != 0 || year % 400 == 0)
}

pub(crate) fn days_in_month(year: i64, month: i64) -> i64 {
    match month {
        2 => 28 + i64::from(is_leap(year)),
        4 | 6 | 9 | 11 => 30,
        _ => 31,
    }
}

/// Days since 1970.
pub(crate) fn days_from_civil(year: i64, month: i64, day: i64) -> i64 {
    let (year, month) = if month > 2 { (year, month - 3) } else { (year - 1, month + 9) };
    let leap_days = year.div_euclid(4) - year.div_euclid(100) + year.div_euclid(400);
    year * 365 + leap_days + (153 * month + 2) / 5 + day - 1 - BEFORE_1970
}

/// 0 for a Sunday.
pub(super) fn weekday(days: i64) -> i64 {
    (days + 4).rem_euclid(7)
}

/// The Monday on or before a day.
pub(super) fn monday(days: i64) -> i64 {
    days - (weekday(days) + 6) % 7
}

/// The Monday of the first week of an ISO 8601 year.
pub(super) fn iso_start(year: i64) -> i64 {
    monday(days_from_civil(year, 1, 4))
}

impl Civil {
    pub fn of_date(days: i64) -> Self {
        let (era, in_era) =
            ((days + BEFORE_1970).div_euclid(ERA), (days + BEFORE_1970).rem_euclid(ERA));
        let year = (in_era - in_era / 1460 + in_era / 36_524 - in_era / (ERA - 1)) / 365;
        let in_year = in_era - (365 * year + year / 4 - year / 100);
        let from_march = (5 * in_year + 2) / 153;
        Self {
            year: era * 400 + year + i64::from(from_march >= 10),
            month: (from_march + 2) % 12 + 1,
            day: in_year - (153 * from_march + 2) / 5 + 1,
            clock: 0,
        }
    }

    pub fn of(local: i64) -> Self {
        Self { clock: local.rem_euclid(DAY), ..Self::of_date(local.div_euclid(DAY)) }
    }

    pub fn days(self) -> i64 {
        days_from_civil(self.year, self.month, self.day)
    }

    /// 1 for the first of January.
    pub fn day_of_year(self) -> i64 {
        self.days() - days_from_civil(self.year, 1, 0)
    }

    /// The ISO 8601 year, and the week in it.
    pub fn iso_week(self) -> (i64, i64) {
        let year = Self::of_date(monday(self.days()) + 3).year;
        (year, (self.days() - iso_start(year)) / 7 + 1)
    }
}

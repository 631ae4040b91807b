//! The time before which an aggregate's policy has its statistics outlive a deletion of their rows.

use trefoil_model::Continuous;
use trefoil_scalar::time::shift;
use trefoil_scalar::{Interval, Zone};

const DAY: i64 = 86_400_000_000;
/// What SQL takes a month and a year to be, as it turns an interval into seconds.
const MONTH: i64 = 30 * DAY;
const YEAR: i64 = 365 * DAY + DAY / 4;

/// That time, if it has a policy. It is never before the `now() - start_offset` of a statement in this zone or in UTC.
pub(super) fn start_of(aggregate: &Continuous, now: i64, zone: Zone) -> Option<i64> {
    let length = i64::try_from(aggregate.start_offset?.as_micros()).unwrap_or(i64::MAX);
    // Of a policy from before format 20 only the length is known.
    let guesses = || {
        let (months, rest) = (12 * (length / YEAR) + length % YEAR / MONTH, length % YEAR % MONTH);
        vec![
            (months as i32, (rest / DAY) as i32, rest % DAY),
            (0, (length / DAY) as i32, length % DAY),
        ]
    };
    let intervals = aggregate.start_interval.map_or_else(guesses, |it| vec![it]);
    let start = |(months, days, micros), zone| {
        shift(now, Interval { months, days, micros }.negated().ok()?, zone).ok()
    };
    intervals.into_iter().flat_map(|it| [start(it, zone), start(it, Zone::UTC)]).max().flatten()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use trefoil_model::Grid;

    use super::*;

    #[test]
    fn no_row_that_is_older_than_the_same_interval_in_sql_comes_after_the_start() {
        let zones = [Zone::UTC, Zone::named("Europe/Paris").unwrap()];
        for (interval @ (months, days, micros), length) in [
            ((12, 0, 0), YEAR),
            ((1, 0, 0), MONTH),
            ((14, 2, 0), YEAR + 62 * DAY),
            ((0, 90, 5), 90 * DAY + 5),
        ] {
            let mut aggregate = Continuous::new(Vec::new(), Grid { width: DAY, origin: 0 }.into());
            aggregate.start_offset = Some(Duration::from_micros(length as u64));
            let ago = Interval { months, days, micros }.negated().unwrap();
            for now in (20_000..21_500).map(|day| day * DAY + DAY / 2) {
                let [utc, local] = zones.map(|zone| shift(now, ago, zone).unwrap());
                aggregate.start_interval = None;
                assert!(
                    start_of(&aggregate, now, zones[1]) >= Some(local),
                    "{interval:?} at {now}"
                );
                aggregate.start_interval = Some(interval);
                assert_eq!(start_of(&aggregate, now, zones[1]), Some(local.max(utc)));
            }
        }
    }
}

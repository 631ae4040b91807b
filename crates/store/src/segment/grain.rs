//! The *grain* at which a segment sorts time. A pure decision.
//!
//! A layout such as `(sensor, model, time)` does not sort by the exact time, but by the period of one
//! grain that holds it. Within that period it sorts by the remaining tags, and only then by time. So
//! each series has a *run* of consecutive rows there, which codes well and is read in one piece.
//!
//! A longer grain takes fewer bytes and suits long windows of few series. A shorter one suits short
//! windows of many. A layout that begins with the time is for the second kind, and the others for
//! the first. Unless the table declares a grain, it follows from how often the series report.
//!
//! Old rows are read from the disk, where a request costs more than decoding. So a layout of many groups, which
//! serves few series at a time, gives them a longer grain. Short windows of those are left to the other layouts.

use trefoil_model::{Layout, Table, TimeRange};

const SECOND: i64 = 1_000_000;
const MINUTE: i64 = 60 * SECOND;
const HOUR: i64 = 60 * MINUTE;
const LENGTHS: [i64; 9] =
    [SECOND, 5 * SECOND, 30 * SECOND, MINUTE, 5 * MINUTE, 15 * MINUTE, HOUR, 6 * HOUR, 24 * HOUR];

/// A block should have about so many runs in a layout that begins with the time, and in any other. That
/// makes runs of 20 rows or more in the first, and of 200 in the others.
const SHORT_RUNS: f64 = 200.0;
const LONG_RUNS: f64 = 20.0;
/// The same for old rows in a layout of many groups, which makes runs of 2,000 rows or more.
const OLD_RUNS: f64 = 2.0;

/// What a grain is derived from.
#[derive(Clone, Copy)]
pub struct Contents {
    pub time: TimeRange,
    pub rows: u64,
    pub series: usize,
    pub block_rows: usize,
    /// Whether they are old, and in a layout of many groups.
    pub are_read_narrowly: bool,
}

/// The grain of a segment, in microseconds.
pub fn choose(table: &Table, layout: &Layout, contents: Contents) -> i64 {
    match layout.grain {
        Some(declared) => (declared.as_micros() as i64).max(1),
        None => derive(layout.order.first() == Some(&table.time), contents),
    }
}

fn derive(begins_with_time: bool, contents: Contents) -> i64 {
    let Contents { time, rows, series, block_rows, are_read_narrowly } = contents;
    let (span, steps) = (time.last.abs_diff(time.first), rows as f64 / series.max(1) as f64 - 1.0);
    // With no second row there is no telling how often a series reports, and no run to be had.
    let interval = if steps < 0.5 { SECOND as f64 } else { span as f64 / steps };
    // Sorting by time must still tell the parts of a segment apart, however seldom its series report.
    let (runs, longest) = match begins_with_time {
        true => (SHORT_RUNS, (span as i64 / 2).max(5 * MINUTE)),
        false if are_read_narrowly => (OLD_RUNS, i64::MAX),
        false => (LONG_RUNS, i64::MAX),
    };
    let run = block_rows as f64 / runs;
    let mut lengths = LENGTHS.into_iter().filter(|&length| length <= longest);
    let enough = lengths.clone().find(|&length| length as f64 >= run * interval);
    enough.or(lengths.next_back()).unwrap_or(SECOND)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_grain_follows_from_the_order_and_from_how_often_series_report() {
        for (case, seconds, rows_of_each, expected) in [
            ("a flush of readings by the second", 29, 28.5, [30, 300]),
            ("five minutes of them", 299, 285.0, [30, 300]),
            ("ten readings a second", 299, 3_000.0, [5, 30]),
            ("a flush of one every 10 s", 20, 3.0, [300, 3_600]),
            ("an hour of them", 3_590, 360.0, [300, 3_600]),
            ("an hour of one a minute", 3_540, 60.0, [900, 21_600]),
            ("a day of one an hour", 82_800, 24.0, [21_600, 86_400]),
            ("events that each have tags of their own", 3_599, 1.0, [30, 300]),
        ] {
            let time = TimeRange { first: 0, last: seconds * SECOND };
            let rows = (100.0 * rows_of_each) as u64;
            let contents =
                Contents { time, rows, series: 100, block_rows: 4096, are_read_narrowly: false };
            let grain = |begins_with_time| derive(begins_with_time, contents) / SECOND;
            assert_eq!([true, false].map(grain), expected, "{case}");
        }
    }

    #[test]
    fn old_rows_that_are_read_narrowly_keep_each_series_together_for_an_hour() {
        let time = TimeRange { first: 0, last: 3_599 * SECOND };
        let contents = Contents {
            time,
            rows: 342_000,
            series: 100,
            block_rows: 4096,
            are_read_narrowly: true,
        };
        assert_eq!([true, false].map(|it| derive(it, contents) / SECOND), [30, 3_600]);
    }
}

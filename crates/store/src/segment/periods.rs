//! The stretches of time over which a segment summarises each series.

use serde::{Deserialize, Serialize};
use trefoil_model::{Grid, TimeRange};

/// The lengths to choose from, in microseconds. Queries' buckets and tiles are multiples of them.
const LENGTHS: [i64; 4] = [60_000_000, 300_000_000, 3_600_000_000, 86_400_000_000];
/// A summary takes as much room as some twenty rows, and as long to read. So it must stand for this
/// share of a block, which is 128 rows, or for so many where blocks have been made small.
const BLOCK_SHARE: usize = 32;
const MIN_ROWS: usize = 12;

/// Periods of one length, end to end, that cover a segment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Periods {
    start: i64,
    length: i64,
    count: u32,
}

impl Periods {
    /// The shortest that are worth having, for so many rows of so many series in `time`.
    pub fn choose(time: TimeRange, rows: u64, series: usize, block_rows: usize) -> Self {
        let least = ((block_rows / BLOCK_SHARE).max(MIN_ROWS) * series) as u64;
        let is_worthwhile = |it: &Self| rows >= least * u64::from(it.count);
        let whole = Self { start: time.first, length: time.last - time.first + 1, count: 1 };
        let mut all = LENGTHS.into_iter().filter_map(|length| Self::on_grid(time, length));
        all.find(is_worthwhile).unwrap_or(whole)
    }

    /// Those of this length that `time` touches, unless they are countless.
    pub fn on_grid(time: TimeRange, length: i64) -> Option<Self> {
        let start = Grid { width: length, origin: 0 }.bucket(time.first).first;
        let count = u32::try_from(time.last.abs_diff(start) / length as u64 + 1).ok()?;
        Some(Self { start, length, count })
    }

    /// Whether the part of `time` in each lies within one period on the grid of `length`.
    pub fn nest_in(self, length: i64, time: TimeRange) -> bool {
        let grid = Grid { width: length, origin: 0 };
        grid.bucket(time.first).contains(time.last)
            || length % self.length == 0 && self.start % self.length == 0
    }

    /// Whether they cover `time`, and end at a time that a timestamp can hold.
    pub fn cover(self, time: TimeRange) -> bool {
        let end =
            self.length.checked_mul(self.count.into()).and_then(|it| it.checked_add(self.start));
        !time.is_empty() && self.start <= time.first && end.is_some_and(|end| time.last < end)
    }

    /// That of one period.
    pub fn length(self) -> i64 {
        self.length
    }

    pub fn len(self) -> usize {
        self.count as usize
    }

    /// The period that holds `time`, or else the nearest.
    #[inline]
    pub fn of(self, time: i64) -> usize {
        (time.saturating_sub(self.start) / self.length).clamp(0, i64::from(self.count) - 1) as usize
    }

    pub fn time(self, period: usize) -> TimeRange {
        let first = self.start + period as i64 * self.length;
        TimeRange { first, last: first + (self.length - 1) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn series_that_report_seldom_get_longer_periods() {
        const SECOND: i64 = 1_000_000;
        let time = TimeRange { first: 3_610 * SECOND, last: 7_199 * SECOND };
        for (rows, start, seconds, count) in [
            (36_000, 3_600, 60, 60),
            (3_590, 3_600, 300, 12),
            (360, 3_600, 3_600, 1),
            (6, 3_610, 3_589, 1),
        ] {
            let periods = Periods::choose(time, 10 * rows, 10, 4096);
            let found = (periods.start / SECOND, periods.length / SECOND, periods.len());
            assert_eq!(found, (start, seconds, count));
            assert_eq!(periods.of(time.last), count - 1);
        }
    }
}

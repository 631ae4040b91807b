//! Which window holds a time, and how long a new one is.
//!
//! A table's windows never overlap, and each keeps the bounds that it was opened with. A new one is a span on the grid
//! of the table's `time_window`, cut short where it would meet another. Every window costs each of its replicas a
//! log, a folder and some fsyncs. So unless a `time_window` was declared, a long history of few rows gets longer ones.

use std::sync::Arc;

use trefoil_model::{Grid, TimeRange};

use crate::{TableEntry, Window};

/// The lengths that a window of sparse history may have, in `time_window`s. Each divides the one before.
const LONGER: [i64; 3] = [512, 64, 8];
/// The most rows that such a window is expected to get.
const SPARSE_ROWS: f64 = 1e6;
/// Only a table that has rows in so many `time_window`s is judged. A window is at most so many times
/// as long as those are together, so that a small sample does not decide for years.
const LEAST_EVIDENCE: f64 = 16.0;
const REACH: f64 = 4.0;
/// A window expires as a whole, so a retention must span so many.
const WINDOWS_IN_RETENTION: i64 = 16;

impl TableEntry {
    /// The window that holds `time`, if that is open or sealed.
    pub fn window_at(&self, time: i64) -> Option<&Arc<Window>> {
        self.windows.range(..=time).next_back().map(|it| it.1).filter(|it| it.time.contains(time))
    }

    /// The last window that begins before `time`, or else the first.
    pub fn window_near(&self, time: i64) -> Option<&Window> {
        self.windows.range(..time).next_back().or(self.windows.first_key_value()).map(|it| &**it.1)
    }

    /// The bounds of the window that holds `time`, or else of one of the usual length that could be opened for it.
    pub fn window_of(&self, time: i64) -> TimeRange {
        self.window_within(time, self.table.window_of(time))
    }

    /// The same for a new window that is to cover at most `bounds`. Those in the trash may come back, and so count.
    pub(crate) fn window_within(&self, time: i64, mut bounds: TimeRange) -> TimeRange {
        let (live, expired) = (&self.windows, &self.trash.windows);
        let live = [live.range(..=time).next_back(), live.range(time..).next()];
        let expired = [expired.range(..=time).next_back(), expired.range(time..).next()];
        let expired = expired.into_iter().flatten().map(|it| it.1.window.time);
        for other in live.into_iter().flatten().map(|it| it.1.time).chain(expired) {
            if other.contains(time) {
                return other;
            } else if other.last < time {
                bounds.first = bounds.first.max(other.last + 1);
            } else {
                bounds.last = bounds.last.min(other.first - 1);
            }
        }
        bounds
    }

    /// How many `time_window`s a range is long.
    pub fn in_time_windows(&self, time: TimeRange) -> f64 {
        time.length() / self.table.time_window.as_micros() as f64
    }

    /// The windows to open at the time `now` for these `missing` ones of the usual length, which are in order, if the
    /// table has about so many `rows` in each `time_window`.
    ///
    /// Only the past gets longer ones. How many rows are yet to come is unknown, and more `shards` must soon take effect.
    pub fn windows_to_open(&self, missing: &[TimeRange], rows: f64, now: i64) -> Vec<TimeRange> {
        let table = &self.table;
        let known = self.windows.values().map(|it| it.time).chain(missing.iter().copied());
        let evidence: f64 = known.map(|time| self.in_time_windows(time)).sum();
        let usual = table.time_window.as_micros() as i64;
        let suits = |&times: &i64| {
            times as f64 <= (evidence * REACH).min(SPARSE_ROWS / rows)
                && table.retention.is_none_or(|it| {
                    it.as_micros() >= (WINDOWS_IN_RETENTION * times * usual) as u128
                })
        };
        let is_judged = table.adapts_windows && evidence >= LEAST_EVIDENCE;
        let Some(times) = LONGER.into_iter().filter(|_| is_judged).find(suits) else {
            return missing.to_vec();
        };
        let grid = Grid { width: times * usual, origin: 0 };
        let past = TimeRange { first: i64::MIN, last: table.window_of(now).first - 1 };
        let lengthened = |&window: &TimeRange| match past.contains(window.last) {
            true => self.window_within(window.first, grid.bucket(window.first).intersect(past)),
            false => window,
        };
        let mut windows = Vec::from_iter(missing.iter().map(lengthened));
        windows.dedup();
        windows
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use trefoil_model::TableChanges;

    use super::*;
    use crate::example::{SECOND, TABLE, at, create_table, open_window};
    use crate::{Catalog, Change};

    const DAY: i64 = 86_400 * SECOND;

    fn set_window(seconds: Option<u64>) -> Change {
        let time_window = Some(seconds.map(Duration::from_secs));
        Change::AlterTable(TABLE, TableChanges { time_window, ..Default::default() })
    }

    fn after(changes: impl IntoIterator<Item = Change>) -> Arc<TableEntry> {
        let mut catalog = Catalog::default();
        changes.into_iter().for_each(|change| catalog.apply(at(0), &change).unwrap());
        catalog.tables[&TABLE].clone()
    }

    fn in_units(unit: i64, windows: impl IntoIterator<Item = TimeRange>) -> Vec<(i64, i64)> {
        windows.into_iter().map(|it| (it.first / unit, (it.last + 1) / unit)).collect()
    }

    #[test]
    fn windows_of_a_new_length_fill_the_gaps_between_the_old() {
        let old =
            [create_table("t", 1, None), open_window(3), open_window(12), set_window(Some(10))];
        let longer = [3, 5, 0, 11, 25].map(open_window);
        let shorter = [set_window(Some(4)), open_window(29), open_window(30), open_window(13)];
        let entry = after(old.into_iter().chain(longer).chain(shorter));
        assert_eq!(
            in_units(SECOND, entry.windows.values().map(|it| it.time)),
            [(0, 3), (3, 4), (4, 10), (10, 12), (12, 13), (13, 16), (20, 30), (30, 32)]
        );
    }

    #[test]
    fn a_new_window_leaves_room_for_those_in_the_trash() {
        let mut catalog = Catalog::default();
        let changes = [
            create_table("t", 1, Some(5)),
            open_window(1),
            Change::Expire,
            set_window(Some(100)),
            open_window(9),
        ];
        for (second, change) in [0, 0, 9, 9, 9].into_iter().zip(changes) {
            catalog.apply(at(second), &change).unwrap();
        }
        let all = catalog.tables[&TABLE].all_windows().map(|it| it.time);
        assert_eq!(in_units(SECOND, all), [(1, 2), (2, 100)]);
    }

    #[test]
    fn only_a_long_and_sparse_past_gets_longer_windows() {
        let opened = |days: std::ops::Range<i64>, rows, retention: Option<u64>, declared| {
            let retention = Some(retention.map(|days| Duration::from_secs(days * 86_400)));
            let keep = Change::AlterTable(TABLE, TableChanges { retention, ..Default::default() });
            let entry = after([create_table("t", 1, None), set_window(declared), keep]);
            let missing = Vec::from_iter(days.map(|day| entry.window_of(day * DAY)));
            in_units(DAY, entry.windows_to_open(&missing, rows, 1000 * DAY + 5))
        };
        assert_eq!(opened(10..1001, 24.0, None, None), [(0, 512), (512, 1000), (1000, 1001)]);
        assert_eq!(opened(60..90, 24.0, None, None), [(0, 64), (64, 128)]);
        assert_eq!(opened(0..16, 1e5, None, None), [(0, 8), (8, 16)]);
        assert_eq!(opened(960..976, 24.0, Some(365), None), [(960, 968), (968, 976)]);
        for (case, days, rows, retention, declared) in [
            ("dense", 900..1000, 1e6, None, None),
            ("short", 990..1000, 24.0, None, None),
            ("soon to expire", 920..1000, 24.0, Some(90), None),
            ("declared", 900..1000, 24.0, None, Some(86_400)),
        ] {
            assert_eq!(
                opened(days.clone(), rows, retention, declared).len(),
                days.count(),
                "{case}"
            );
        }
    }
}

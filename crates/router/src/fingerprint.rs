//! Which filters can share their estimates.
//!
//! A dashboard sends the same panel again and again, with a window that slides, and other dashboards
//! send it for other sites. Often the best layout depends only on the tags that it restricts and the
//! time that it spans. But not always: one turbine is best found by its region on a small site, and
//! by its sensor on a large one. So estimates are shared across values only once an [`Agreement`]
//! has shown that to be safe.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_model::{Filter, TimeRange};

/// So many filters in a row must have been suited by one layout...
const AGREEING: u32 = 32;
/// ...which cost at most one part in so many more than the best.
const NEARLY: u32 = 16;

/// What matters of a filter, with sizes to the nearest power of two. Two that collide only share
/// their estimates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FilterFingerprint(u64);

impl FilterFingerprint {
    /// The fingerprints of the filter of a query that reads at `now`: with its tags' values, and without.
    /// `work` is whatever else decides the price, such as the aggregate.
    pub fn of(filter: &Filter, work: impl Hash, now: i64) -> (Self, Self) {
        let since_first =
            |time: i64| magnitude(time.saturating_sub(filter.time.first).max(0) as u64);
        let mut general = DefaultHasher::new();
        work.hash(&mut general);
        // How long ago its time range starts, and how much of the past it covers.
        (since_first(now), since_first(filter.time.last.min(now))).hash(&mut general);
        for (column, set) in &filter.tags {
            match set.points() {
                Some(points) => (column, magnitude(points.len() as u64)).hash(&mut general),
                // An interval may hold one value or all of them, so it is like no other.
                None => (column, set).hash(&mut general),
            }
        }
        filter.tests.hash(&mut general);
        let mut exact = general.clone();
        filter.tags.hash(&mut exact);
        (Self(exact.finish()), Self(general.finish()))
    }

    /// From one to two times `life`, so that what was learnt together is not all renewed together.
    pub fn spread(self, life: Duration) -> Duration {
        life + life * u32::from(self.0 as u8) / 256
    }
}

/// Whether a scan of `window` is a dashboard's next refresh of one of `earlier`, which was `elapsed`
/// before: the window has slid along with the clock.
pub fn is_refresh(earlier: TimeRange, window: TimeRange, elapsed: Duration) -> bool {
    const SLACK: u64 = 2_000_000;
    let (elapsed, moved) = (elapsed.as_micros() as u64, window.first.saturating_sub(earlier.first));
    let end_moved = window.last.saturating_sub(earlier.last);
    moved > 0
        && elapsed.abs_diff(moved as u64) <= SLACK + elapsed / 2
        && (window.last == i64::MAX || end_moved.abs_diff(moved) <= SLACK)
}

fn magnitude(size: u64) -> u32 {
    u64::BITS - size.leading_zeros()
}

/// Whether the filters of one general fingerprint have all been suited by the same layout.
#[derive(Clone, Copy, Debug, Default)]
pub struct Agreement {
    layout: usize,
    streak: u32,
}

impl Agreement {
    /// Notes each layout's price for one more filter.
    pub fn note(&mut self, prices: &[Duration]) {
        let best = prices.iter().copied().zip(0..).min().filter(|(least, _)| !least.is_zero());
        let Some((least, layout)) = best else { return };
        *self = match prices.get(self.layout) {
            Some(&own) if own - least <= least / NEARLY => {
                Self { streak: self.streak.saturating_add(1), ..*self }
            }
            _ => Self { layout, streak: 1 },
        };
    }

    /// Whether one filter's estimates may stand for another's.
    pub fn holds(self) -> bool {
        self.streak >= AGREEING
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::{Tag, TagSet};

    use super::*;

    fn fingerprints(
        now: i64,
        seconds: i64,
        column: usize,
        values: &[&str],
    ) -> (FilterFingerprint, FilterFingerprint) {
        let time = TimeRange { first: now - seconds * 1_000_000, last: i64::MAX };
        let set = TagSet::of(values.iter().map(|&value| Tag::from(value)));
        FilterFingerprint::of(
            &Filter { time, tags: [(column, set)].into(), ..Filter::default() },
            (),
            now,
        )
    }

    #[test]
    fn an_exact_fingerprint_forgets_the_time_and_a_general_one_the_values_too() {
        let panel = fingerprints(0, 3600, 1, &["a"]);
        for (case, other, alike) in [
            ("later", fingerprints(5_000_000, 3600, 1, &["a"]), (true, true)),
            ("another value", fingerprints(0, 3600, 1, &["b"]), (false, true)),
            ("another tag", fingerprints(0, 3600, 2, &["a"]), (false, false)),
            ("a shorter window", fingerprints(0, 60, 1, &["a"]), (false, false)),
            ("more values", fingerprints(0, 3600, 1, &["a", "b", "c"]), (false, false)),
        ] {
            assert_eq!((other.0 == panel.0, other.1 == panel.1), alike, "{case}");
        }
    }

    #[test]
    fn a_refresh_is_a_window_that_has_slid_with_the_clock() {
        let seconds = |first: i64, last: i64| TimeRange {
            first: first * 1_000_000,
            last: last.saturating_mul(1_000_000),
        };
        for (case, earlier, window, expected) in [
            ("literal bounds", seconds(0, 3_600), seconds(10, 3_610), true),
            ("up to now", seconds(0, i64::MAX), seconds(11, i64::MAX), true),
            ("the same query again", seconds(0, 3_600), seconds(0, 3_600), false),
            ("another hour", seconds(0, 3_600), seconds(500, 4_100), false),
            ("another length", seconds(0, 3_600), seconds(10, 3_000), false),
            ("all of time", TimeRange::default(), TimeRange::default(), false),
        ] {
            assert_eq!(is_refresh(earlier, window, Duration::from_secs(10)), expected, "{case}");
        }
    }

    #[test]
    fn estimates_are_shared_only_while_one_layout_keeps_suiting() {
        for (case, usual, last, holds) in [
            ("always the same", [900, 50, 10], [90, 8, 7], true),
            ("nearly as good", [900, 50, 10], [900, 100, 105], true),
            ("a value that is absent says nothing", [900, 50, 10], [0, 0, 0], true),
            ("nor do many", [0, 0, 0], [900, 50, 10], false),
            ("another layout is better", [900, 50, 10], [900, 5, 10], false),
        ] {
            let mut agreement = Agreement::default();
            (0..100).for_each(|_| agreement.note(&usual.map(Duration::from_millis)));
            agreement.note(&last.map(Duration::from_millis));
            assert_eq!(agreement.holds(), holds, "{case}");
        }
    }
}

//! Which scans are one dashboard's panel, sent again and again with a window that slides.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_model::TimeRange;

/// What stays the same of a scan as its window slides. Two that collide are only routed alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ScanFingerprint(u64, [u32; 2]);

impl ScanFingerprint {
    /// That of a scan which reads at `now`, given a hash of the `rest` of it.
    pub fn new(rest: u64, window: TimeRange, now: i64) -> Self {
        // How long ago the window starts, and how much of the past it covers, to the nearest power of two.
        let since_first = |time: i64| magnitude(time.saturating_sub(window.first).max(0) as u64);
        Self(rest, [since_first(now), since_first(window.last.min(now))])
    }

    /// A number from 0 to 1 that is spread evenly over scans.
    pub(crate) fn fraction(self) -> f32 {
        f32::from(self.0 as u16) / f32::from(u16::MAX)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fingerprint_forgets_where_a_window_is_but_not_its_length() {
        let of = |now: i64, seconds: i64| {
            ScanFingerprint::new(
                7,
                TimeRange { first: now - seconds * 1_000_000, last: i64::MAX },
                now,
            )
        };
        assert_eq!(of(0, 3600), of(5_000_000, 3600));
        assert_ne!(of(0, 3600), of(0, 60));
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
}

//! How a sweep's time is cut for a call that [goes from row to row](super::Compiled::is_walk).
//!
//! Such a call keeps every row until it is told that it has all those of some time. So that comes after each *slice*,
//! which ends where a segment begins, lest its blocks be read twice.

use trefoil_model::TimeRange;

use crate::predicate::Predicate;
use crate::read::estimate::share_of_series;
use crate::version::Version;

/// A slice takes further segments until it has about so many rows.
const SLICE_ROWS: f64 = 65_536.0;

pub fn of(ranges: &[TimeRange], version: &Version, predicate: &Predicate) -> Vec<TimeRange> {
    let (share, mut slices) = (share_of_series(version, predicate), Vec::new());
    for &(mut rest) in ranges {
        let segments = version.segments.iter().filter(|it| it.time.overlaps(rest));
        let mut segments = Vec::from_iter(segments.map(|it| (it.time.first, it.data.index.rows)));
        segments.sort_unstable();
        let mut rows = 0.0;
        for (first, own) in segments {
            if rows >= SLICE_ROWS && first > rest.first {
                slices.push(TimeRange { last: first - 1, ..rest });
                (rest.first, rows) = (first, 0.0);
            }
            rows += own as f64 * share;
        }
        slices.push(rest);
    }
    slices
}

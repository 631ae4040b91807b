//! Where a flush cuts its rows, by time, into segments. A pure decision.
//!
//! In a layout that begins with tags, every block reaches over most of its segment's time, so
//! pruning by time is only as good as segments are short. So rows that are far in time from the rest
//! (late batches, corrections, a wrong clock) go into *stray* segments. And segments end where the
//! [spells](super::policy) do, so that each spell can later be merged on its own.

use trefoil_model::TimeRange;

use super::policy::{slice_of, spell_of};
use crate::rowset::range_of;

/// Rows that are spread over more spells than this are thin enough to be merged by the slice.
const MAX_SPELLS: usize = 8;

/// The times that go into one segment.
#[derive(Debug, PartialEq, Eq)]
pub struct Cut {
    pub time: TimeRange,
    pub rows: usize,
    pub stray: bool,
}

/// Cuts rows, given as ascending times with a count of each, into segments of at most `max_rows`.
/// Rows of one time are never parted.
pub fn cut(instants: &[(i64, usize)], slice: i64, max_rows: usize) -> Vec<Cut> {
    let body = body(instants);
    let mut cuts: Vec<Cut> = Vec::new();
    for alike in instants.chunk_by(|a, b| body.place(a.0) == body.place(b.0)) {
        let spells = alike.chunk_by(|a, b| spell_of(a.0, slice).contains(b.0)).count();
        let bounds_of = if spells <= MAX_SPELLS { spell_of } else { slice_of };
        let (stray, mut bounds) = (!body.0.contains(alike[0].0), range_of([]));
        for &(time, rows) in alike {
            match cuts.last_mut() {
                Some(cut) if bounds.contains(time) && cut.rows + rows <= max_rows => {
                    (cut.time.last, cut.rows) = (time, cut.rows + rows);
                }
                _ => {
                    cuts.push(Cut { time: range_of([time]), rows, stray });
                    bounds = bounds_of(time, slice);
                }
            }
        }
    }
    cuts
}

/// Rows outside this range are strays.
struct Body(TimeRange);

impl Body {
    fn place(&self, time: i64) -> (bool, bool) {
        (time < self.0.first, time > self.0.last)
    }
}

/// The middle nine tenths of the rows, and half as long again on each side.
fn body(instants: &[(i64, usize)]) -> Body {
    let total: usize = instants.iter().map(|&(_, count)| count).sum();
    let time_of_row = |row: usize| {
        let mut passed = 0;
        let holds_it = |&&(_, count): &&(i64, usize)| {
            passed += count;
            passed > row
        };
        instants.iter().find(holds_it).map_or(0, |&(time, _)| time)
    };
    let (low, high) = (time_of_row(total / 20), time_of_row(total.saturating_sub(1) - total / 20));
    let margin = high.saturating_sub(low) / 2;
    Body(TimeRange { first: low.saturating_sub(margin), last: high.saturating_add(margin) })
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: i64 = 1_000_000;

    /// Each cut's first and last second, and whether it is a stray.
    fn cuts(seconds: impl IntoIterator<Item = i64>, max_rows: usize) -> Vec<(i64, i64, bool)> {
        let instants: Vec<_> = seconds.into_iter().map(|second| (second * SECOND, 10)).collect();
        let show = |Cut { time, stray, .. }| (time.first / SECOND, time.last / SECOND, stray);
        cut(&instants, 3600 * SECOND, max_rows).into_iter().map(show).collect()
    }

    #[test]
    fn stragglers_are_cut_off() {
        let seconds = [5, 290, 310].into_iter().chain(1000..1100).chain([9000]);
        let expected = [(5, 290, true), (310, 310, true), (1000, 1099, false), (9000, 9000, true)];
        assert_eq!(cuts(seconds, 9999), expected);
    }

    #[test]
    fn a_segment_ends_with_its_spell_unless_the_rows_are_thin() {
        assert_eq!(cuts(280..310, 9999), [(280, 299, false), (300, 309, false)]);
        assert_eq!(cuts((0..7200).step_by(60), 9999), [(0, 3540, false), (3600, 7140, false)]);
    }

    #[test]
    fn a_segment_ends_when_it_is_full_but_not_within_an_instant() {
        assert_eq!(cuts(0..4, 25), [(0, 1, false), (2, 3, false)]);
        assert_eq!(cuts(0..2, 5), [(0, 0, false), (1, 1, false)]);
        assert_eq!(cuts([], 5), []);
    }
}

//! What the index knows of where some rows lie, and ruling them out by it.

use serde::{Deserialize, Serialize};
use trefoil_model::TimeRange;

use crate::rowset::range_of;
use crate::series::SelectedRanks;

/// A box around some rows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bounds {
    pub time: TimeRange,
    /// The first and last series of two stretches of ranks that between them hold every row. One
    /// would say nothing of a block that ends one instant and begins the next.
    pub series: [[u32; 2]; 2],
}

impl Bounds {
    /// The bounds of rows that have these times and lie in these stretches of ranks, of which there
    /// is at least one. The widest gap between them is left out.
    pub fn new(
        times: impl Iterator<Item = i64>,
        stretches: impl Iterator<Item = [u32; 2]>,
        series_of_rank: &[u32],
    ) -> Self {
        let mut stretches: Vec<[u32; 2]> = stretches.collect();
        stretches.sort_unstable_by_key(|ends| ends[0]);
        let first = stretches[0][0];
        let (mut gap, mut reached) = ([first, first], first);
        for [low, high] in stretches {
            if low.saturating_sub(reached) > gap[1] - gap[0] {
                gap = [reached, low];
            }
            reached = reached.max(high);
        }
        let series = |ends: [u32; 2]| ends.map(|rank| series_of_rank[rank as usize]);
        Self { time: range_of(times), series: [[first, gap[0]], [gap[1], reached]].map(series) }
    }

    /// Whether a row could lie in `time` and, if ranks are given, have one of them.
    #[inline]
    pub fn admit(&self, time: TimeRange, ranks: Option<&SelectedRanks>) -> bool {
        let [low, high] = self.series;
        self.time.overlaps(time)
            && ranks.is_none_or(|ranks| ranks.any_in(high) || ranks.any_in(low))
    }
}

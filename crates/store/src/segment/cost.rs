//! What reading some of a segment would cost, from what its index says. Nothing is read to find that.
//!
//! Rows are taken to be spread evenly over a segment's series and over its time.

use std::ops::Range;

use trefoil_model::{Cost, Grid, TimeRange};

use super::{Segment, Tier};

// Other work, in the time that it takes to decode one value.
/// Passing over a run in a block, or a series in a roster.
const KEY: f64 = 3.0;
/// Setting out to decode a run.
const RUN: f64 = 24.0;
/// Reading a value from a page, which takes no other.
const PAGED_VALUE: f64 = 0.5;
/// Decoding a summary and adding it to a total.
const SUMMARY: f64 = 24.0;
/// About the size of a summary on disk, and the pieces that one read takes in.
const SUMMARY_BYTES: u64 = 12;
const PIECES_PER_REQUEST: u64 = 8;

impl Segment {
    /// The share of its rows that are in `time`.
    pub fn share_in(&self, time: TimeRange) -> f64 {
        self.index.time.share_in(time)
    }

    /// The same for all the periods of its grain that `time` touches, whose blocks are read whole.
    pub fn share_around(&self, time: TimeRange) -> f64 {
        self.share_in(self.around(time))
    }

    fn around(&self, time: TimeRange) -> TimeRange {
        let grid = Grid { width: self.index.grain.max(1), origin: 0 };
        TimeRange { first: grid.bucket(time.first).first, last: grid.bucket(time.last).last }
    }

    /// The cost of so many blocks, for the rows in `time` of a `share` of its series.
    pub fn cost_of_blocks(&self, blocks: u64, share: f64, time: TimeRange) -> Cost {
        let (index, around) = (&self.index, self.around(time));
        let (all, part) = (index.rows as f64, blocks as f64 / index.blocks.len().max(1) as f64);
        let wanted = |time| (all * share * self.share_in(time)).min(all * part);
        let one_period =
            self.around(TimeRange { first: 0, last: 0 }).length() / index.time.length();
        let run_length =
            (all / f64::from(index.series.ranks.max(1)) * one_period.min(1.0)).max(1.0);
        // A run is decoded from its start.
        let decoded = wanted(TimeRange { first: around.first, ..time });
        let of_runs = decoded + (RUN * wanted(around) + KEY * all * part) / run_length;
        let paged = index.paged_rows as f64 / all.max(1.0);
        Cost {
            blocks,
            bytes: (self.index_extent.offset as f64 * part) as u64,
            requests: blocks.div_ceil(PIECES_PER_REQUEST),
            values: ((1.0 - paged) * of_runs + paged * PAGED_VALUE * wanted(time)) as u64,
            rows: wanted(time) as u64,
        }
    }

    /// The cost of the summaries that some of a tier's rosters have in some periods, for a `share` of its series.
    pub fn cost_of_summaries(
        &self,
        tier: Tier,
        rosters: &[usize],
        periods: Range<usize>,
        share: f64,
    ) -> Cost {
        let listed: u64 = rosters.iter().map(|&at| tier.ranks_in(at) as u64).sum();
        let wanted = (f64::from(tier.ranks) * share).max(1.0).min(listed as f64);
        let (pages, count) = ((rosters.len() * periods.len()) as u64, periods.len() as u64);
        Cost {
            blocks: pages,
            bytes: listed * count * SUMMARY_BYTES,
            requests: pages.div_ceil(PIECES_PER_REQUEST) + 1,
            values: (KEY * listed as f64 + SUMMARY * wanted * count as f64) as u64,
            rows: 0,
        }
    }
}

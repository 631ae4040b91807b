//! The price of a scan: how long it keeps one thread busy.
//!
//! What a scan would take is counted as a [`Cost`], and [`price`] turns that into time. The node that routes a scan counts by
//! [profiles](crate::Pricer), to choose a replica and admit the query. The replica counts by its plan, to order its work.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_model::Cost;

// In nanoseconds. They were fitted to processor time (see journal/prices.md). The last two also have the time
// of a disk that gives 2 GB a second, since most of a large table is not in memory.
const BLOCK: f64 = 2_900.0;
const VALUE: f64 = 2.4;
const ROW: f64 = 8.0;
const BYTE: f64 = 0.72;
const REQUEST: f64 = 18_000.0;

// Other work, in the time that it takes to decode one value: passing over a run in a block or a series in a roster,
// setting out to decode a run, and adding a summary to a total.
pub(crate) const KEY: f64 = 3.0;
pub(crate) const RUN: f64 = 24.0;
pub(crate) const SUMMARY: f64 = 24.0;
/// Taking a value from a page into a strip, for which no key and no other value is decoded.
pub(crate) const PAGED_VALUE: f64 = 0.125;
/// Strips decode so many values, and add so many rows, in the time of one that is by itself.
pub(crate) const STRIP_VALUES: f64 = 4.0;
pub(crate) const STRIP_ROWS: f64 = 12.0;
/// Making a row's columns for a fragment, and running that, takes about so many simple operations.
pub(crate) const SCAN_OPERATIONS: f64 = 3.0;
/// The bytes of a summary, and the most that one request reads.
pub(crate) const SUMMARY_BYTES: f64 = 12.0;
pub(crate) const LONGEST_REQUEST: f64 = 262_144.0;
/// A disk takes as long over so many more bytes as over one more read.
pub(crate) const BYTES_LIKE_A_READ: f64 = 32_768.0;

/// The nanoseconds that reading takes.
pub(crate) fn of_reading(bytes: f64, requests: f64) -> f64 {
    bytes * BYTE + requests * REQUEST
}

/// Even with every tile cached, a panel reads the edges of its window: about this share of it.
const EDGES: f32 = 1.0 / 64.0;

/// How long one thread takes over this work.
pub fn price(cost: Cost) -> Duration {
    let Cost { blocks, bytes, requests, values, rows } = cost;
    let parts = [(blocks, BLOCK), (values, VALUE), (rows, ROW), (bytes, BYTE), (requests, REQUEST)];
    Duration::from_nanos(parts.iter().map(|&(count, each)| count as f64 * each).sum::<f64>() as u64)
}

/// What a scan would take on one replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Quote {
    /// The blocks of rows that the filter selects, whether or not summaries would stand in for them.
    pub blocks: u64,
    /// About how many rows pass the filter.
    pub rows: u64,
    /// The price with none of its tiles cached.
    pub cold: Duration,
    /// The share of the window for which it has cached tiles, from 0 to 1.
    pub cached: f32,
    /// Whether it is likely to wait for the disk.
    pub is_from_disk: bool,
}

impl Quote {
    /// The price of the next run.
    pub fn price(&self) -> Duration {
        self.price_over(1)
    }

    /// The mean price of so many runs, of which the first fills the cache.
    pub(crate) fn price_over(&self, runs: u32) -> Duration {
        let share = (1.0 - self.cached.clamp(0.0, 1.0)) * (1.0 - EDGES) / runs as f32 + EDGES;
        Duration::from_nanos((self.cold.as_nanos() as f64 * f64::from(share)) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quote_is_dear_once_and_then_pays_for_its_edges() {
        let ms = Duration::from_millis;
        let quote = |cached| Quote { cold: ms(6_400), cached, ..Quote::default() };
        assert_eq!([0.0, 0.5, 1.0].map(|it| quote(it).price()), [6_400, 3_250, 100].map(ms));
        assert_eq!(quote(0.0).price_over(4), ms(1_675));
    }

    #[test]
    fn no_count_overflows_the_price() {
        let most = u64::MAX;
        let cold =
            price(Cost { blocks: most, bytes: most, requests: most, values: most, rows: most });
        assert!(Quote { cold, ..Quote::default() }.price() > Duration::from_secs(1 << 30));
    }
}

//! The price of a scan: how long it keeps one thread busy.
//!
//! A replica counts what a scan would take, as a [`Cost`], and [`price`] turns that into time. The
//! same price chooses the replica, admits the query and orders the work on the replica's node.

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

/// Even with every tile cached, a panel reads the edges of its window: about this share of it.
const EDGES: f32 = 1.0 / 64.0;

/// How long one thread takes over this work.
pub fn price(cost: Cost) -> Duration {
    let Cost { blocks, bytes, requests, values, rows } = cost;
    let parts = [(blocks, BLOCK), (values, VALUE), (rows, ROW), (bytes, BYTE), (requests, REQUEST)];
    Duration::from_nanos(parts.iter().map(|&(count, each)| count as f64 * each).sum::<f64>() as u64)
}

/// What one replica says that a scan would take.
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
    /// Whether this shows what the replica's own order is worth. It does not while most of the rows are
    /// in the buffer, where every layout costs the same, or are still in the order of another replica.
    pub is_settled: bool,
    /// Whether some of the replica's files are in another's order, whatever the scan selects.
    pub is_unsorted: bool,
}

impl Quote {
    /// What a replica is likely to say that is like those which said these. Any that are sorted speak alone.
    pub fn mean(mut all: Vec<Self>) -> Self {
        if all.iter().any(|quote| !quote.is_unsorted) {
            all.retain(|quote| !quote.is_unsorted);
        }
        let count = all.len().max(1) as u32;
        let mean = |of: fn(&Self) -> u64| all.iter().map(|it| of(it).div_ceil(count.into())).sum();
        Self {
            blocks: mean(|quote| quote.blocks),
            rows: mean(|quote| quote.rows),
            cold: all.iter().map(|quote| quote.cold / count).sum(),
            cached: all.iter().map(|quote| quote.cached / count as f32).sum(),
            is_settled: all.iter().all(|quote| quote.is_settled),
            is_unsorted: false,
        }
    }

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

//! When a replica would finish a scan, counted in the time that it takes to read one block.
//!
//! A node's scans take turns on its threads, so a new scan does not wait for all the work that is
//! queued: while it reads `n` blocks, each of the others reads at most `n` too. A small panel is
//! therefore barely moved by one huge scan, and does leave a node that runs dozens.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// About how long one block takes to read.
const BLOCK_TIME: Duration = Duration::from_micros(50);
/// About what a query costs besides its blocks: once, and for each partition.
const QUERY_TIME: Duration = Duration::from_micros(500);
const PARTITION_TIME: Duration = Duration::from_micros(50);

/// A follower is always a round trip or an fsync behind its leader. Only a longer wait is lag.
pub const NOTABLE_LAG: Duration = Duration::from_millis(20);

/// The scans that a node is working on. The default is an idle node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// How many there are.
    pub scans: u64,
    /// The blocks that they have yet to read.
    pub blocks: u64,
    /// The threads that they share.
    pub threads: u64,
}

/// The processor time, on all nodes together, of a query that reads so much.
pub fn query_cost(partitions: usize, blocks: u64) -> Duration {
    let times = |each: Duration, count: u64| each * u32::try_from(count).unwrap_or(u32::MAX);
    QUERY_TIME + times(PARTITION_TIME, partitions as u64) + times(BLOCK_TIME, blocks)
}

/// The predicted time to read `blocks` on a node with this load, from a replica with this lag.
pub(crate) fn finish_time(blocks: u64, load: Load, lag: Duration) -> u64 {
    let shared = load.blocks.min(blocks.saturating_mul(load.scans)) / load.threads.max(1);
    let lag = lag.saturating_sub(NOTABLE_LAG).div_duration_f64(BLOCK_TIME) as u64;
    blocks.saturating_add(shared).saturating_add(lag)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_pays_for_its_blocks_its_share_of_the_queue_and_the_lag() {
        let load = |scans, blocks| Load { scans, blocks, threads: 4 };
        for (case, blocks, load, lag_ms, expected) in [
            ("idle", 100, Load::default(), 0, 100),
            ("one huge scan takes only its turns", 100, load(1, 1_000_000), 0, 125),
            ("scans that end first cost what is left of them", 100, load(8, 40), 0, 110),
            ("a crowd", 100, load(40, 1_000_000), 0, 1100),
            ("a follower's usual wait", 100, Load::default(), 5, 100),
            ("lag", 100, Load::default(), 120, 2100),
            ("no overflow", u64::MAX, load(9, u64::MAX), 120, u64::MAX),
        ] {
            let lag = Duration::from_millis(lag_ms);
            assert_eq!(finish_time(blocks, load, lag), expected, "{case}");
        }
    }
}

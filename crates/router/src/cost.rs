//! What a scan costs, and when a replica would finish it.
//!
//! A node's scans take turns on its threads, so a new scan does not wait for all the work that is
//! queued: while it reads `n` blocks, each of the others reads at most `n` too. A small panel is
//! therefore barely moved by one huge scan, and does leave a node that runs dozens.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Class, Kind};

/// About how long one block takes to read.
const BLOCK_TIME: Duration = Duration::from_micros(50);
/// About what a query costs besides its replicas' work.
const QUERY_TIME: Duration = Duration::from_micros(600);
/// Another replica has the same summaries, but has nothing cached at first.
const MAX_DISCOUNT: u64 = 16;
/// With so many scans for each thread, no large one would end in time to be of use to a panel.
const SWAMPED_AT: u64 = 24;

/// The scans of one class that a node is working on. The default is an idle node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// How many there are.
    pub scans: u64,
    /// The blocks that they have yet to read.
    pub blocks: u64,
    /// The threads that they share.
    pub threads: u64,
}

impl Load {
    /// Whether some of the scans are waiting for a thread.
    pub fn is_saturated(self) -> bool {
        self.scans > self.threads
    }

    /// Whether to refuse a panel's large scan. Each gateway bounds only what it sends itself, and
    /// a thousand of them may all want one node.
    pub fn is_swamped(self) -> bool {
        self.scans >= SWAMPED_AT * self.threads.max(1)
    }
}

/// All that a node is working on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loads {
    /// For panels.
    pub panels: Load,
    /// For analysts.
    pub analysts: Load,
}

impl Loads {
    /// What a new scan would share the processors with. Analysts give way to panels.
    pub fn met_by(self, class: Class) -> Load {
        let Self { panels, analysts } = self;
        match class {
            Class::Panel => panels,
            Class::Analyst => Load {
                scans: panels.scans + analysts.scans,
                blocks: panels.blocks + analysts.blocks,
                ..analysts
            },
        }
    }
}

/// How long one thread takes to read so many blocks.
pub(crate) fn read_time(blocks: u64) -> Duration {
    BLOCK_TIME * u32::try_from(blocks).unwrap_or(u32::MAX)
}

/// The processor time, on all nodes together, of a query whose replicas do so much `work`.
pub fn query_cost(work: Duration) -> Duration {
    QUERY_TIME + work
}

/// The same, guessed from the blocks that it covers, for a query unlike any before it.
pub fn guessed_cost(kind: Kind, blocks: u64) -> Duration {
    query_cost(read_time(if kind == Kind::Totals { blocks / MAX_DISCOUNT } else { blocks }))
}

/// How many times less than its blocks suggest a scan should cost any replica, if queries like it
/// have `cost` so much on their best ones. That is what summaries and caches save them.
pub(crate) fn discount(blocks: u64, cost: Duration) -> u64 {
    (read_time(blocks).div_duration_f64(cost.max(QUERY_TIME)) as u64).clamp(1, MAX_DISCOUNT)
}

/// The predicted time to read `blocks` on a node with this load, from a replica that is so late.
pub(crate) fn finish_time(blocks: u64, load: Load, lateness: Duration) -> Duration {
    let shared = load.blocks.min(blocks.saturating_mul(load.scans)) / load.threads.max(1);
    read_time(blocks.saturating_add(shared)) + lateness
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_pays_for_its_blocks_its_share_of_the_queue_and_the_lateness() {
        let load = |scans, blocks| Load { scans, blocks, threads: 4 };
        for (case, blocks, load, late_ms, expected_blocks) in [
            ("idle", 100, Load::default(), 0, 100),
            ("one huge scan takes only its turns", 100, load(1, 1_000_000), 0, 125),
            ("scans that end first cost what is left of them", 100, load(8, 40), 0, 110),
            ("a crowd", 100, load(40, 1_000_000), 0, 1100),
            ("late", 100, Load::default(), 100, 2100),
            ("no overflow", u64::MAX, load(9, u64::MAX), 0, u64::MAX),
        ] {
            let found = finish_time(blocks, load, Duration::from_millis(late_ms));
            assert_eq!(found, read_time(expected_blocks), "{case}");
        }
    }
}

//! The table that cuts a node's memory into shares.
//!
//! Each share has a percentage, and some have a ceiling beyond which more would be of no use. What the
//! ceilings leave over goes to the shares without one, so a large node gives nearly all its memory to caches
//! and queries.

use std::sync::OnceLock;

const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;

/// The percentages suit a small node. A larger one serves more dashboards, and each that finds no tiles costs
/// many refreshes. So tiles first get a quarter of what it has beyond a small one, up to a limit.
const SMALL_NODE: u64 = 4 * GIB;
const MOST_FOR_TILES: u64 = GIB;
/// Buffers get a sixth of that too, up to a limit. A row that can stay in them for some minutes is written only once.
const MOST_FOR_BUFFERS: u64 = GIB;
/// Most shares are seldom full. While the process has room, tiles may borrow so many eighths more of what it has beyond
/// a small node, up to a limit.
const LENT_EIGHTHS: u64 = 3;
const MOST_LENT: u64 = 2 * GIB;

static CURRENT: OnceLock<Budget> = OnceLock::new();

/// Declares [`Share`] and its rows together, so that neither can lack one of the other's.
macro_rules! shares {
    ($($share:ident $name:literal $percent:literal $ceiling:expr, $purpose:literal;)*) => {
        /// A purpose that part of a node's memory is set aside for.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Share {
            $(#[doc = $purpose] $share,)*
        }

        const TABLE: &[Row] = &[$(Row {
            share: Share::$share, name: $name, percent: $percent, ceiling: $ceiling, purpose: $purpose
        },)*];
    };
}

shares! {
    Queries "queries" 15 None, "sorts, joins and groupings of running queries, in the node and its workers";
    Workers "workers" 7 Some(4 * GIB), "the worker processes themselves, with their plans and batches";
    Buffers "buffers" 12 Some(8 * GIB), "rows that replicas have yet to flush";
    Loads "loads" 4 Some(512 * MIB), "rows of INSERT and COPY statements that have yet to be saved";
    Messages "messages" 2 Some(256 * MIB), "long messages that are still arriving from clients";
    Log "log" 5 Some(512 * MIB), "log entries that are recent, or on their way to the disk and to peers";
    Replicas "replicas" 5 Some(6 * GIB), "what every replica keeps, even when it is idle";
    Tiles "tiles" 16 None, "cached partial aggregates, and the rows that many of them want";
    Indexes "indexes" 8 None, "cached parts of segments' indexes";
    Dictionaries "dictionaries" 6 None, "cached series dictionaries of idle replicas";
    Plans "plans" 4 Some(GIB), "cached plans, statement types and routing estimates";
    Runtime "runtime" 16 Some(8 * GIB), "code, stacks, scratch space, and what the allocator has yet to give back";
}

struct Row {
    share: Share,
    name: &'static str,
    percent: u64,
    ceiling: Option<u64>,
    purpose: &'static str,
}

impl Share {
    /// Every share, in the order of the table.
    pub fn all() -> impl Iterator<Item = Self> {
        TABLE.iter().map(|row| row.share)
    }

    /// Its size in this process's budget.
    pub fn bytes(self) -> u64 {
        Budget::current().of(self)
    }

    /// How much more its caches may hold while the process has room.
    pub fn loan(self) -> u64 {
        let beyond = Budget::current().total.saturating_sub(SMALL_NODE);
        if self == Self::Tiles { (beyond / 8 * LENT_EIGHTHS).min(MOST_LENT) } else { 0 }
    }

    /// Its name in `system.memory` and in the metrics.
    pub fn name(self) -> &'static str {
        TABLE[self as usize].name
    }

    /// What it is for, in a few words.
    pub fn purpose(self) -> &'static str {
        TABLE[self as usize].purpose
    }
}

/// A node's memory, and how it is divided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    total: u64,
    shares: [u64; TABLE.len()],
}

impl Budget {
    /// The budget of a process that has installed none, such as a test.
    const FALLBACK_BYTES: u64 = 4 * GIB;

    /// Divides `total` bytes by the table.
    pub fn new(total: u64) -> Self {
        let for_tiles = (total.saturating_sub(SMALL_NODE) / 4).min(MOST_FOR_TILES);
        let for_buffers = (total.saturating_sub(SMALL_NODE) / 6).min(MOST_FOR_BUFFERS);
        let (whole, total) = (total, total - for_tiles - for_buffers);
        let capped = |row: &Row| Some((total / 100 * row.percent).min(row.ceiling?));
        let left = total - TABLE.iter().filter_map(capped).sum::<u64>();
        let open: u64 = TABLE.iter().filter(|it| it.ceiling.is_none()).map(|it| it.percent).sum();
        let share = |at: usize| capped(&TABLE[at]).unwrap_or(left / open * TABLE[at].percent);
        let mut shares = std::array::from_fn(share);
        shares[Share::Tiles as usize] += for_tiles;
        shares[Share::Buffers as usize] += for_buffers;
        Self { total: whole, shares }
    }

    /// Makes this the process's budget. It must come before anything asks for a share.
    ///
    /// # Panics
    ///
    /// If another budget is in use already.
    pub fn install(self) {
        assert_eq!(
            *CURRENT.get_or_init(|| self),
            self,
            "a share was used before the budget was set"
        );
    }

    /// The process's budget.
    pub fn current() -> &'static Self {
        CURRENT.get_or_init(|| Self::new(Self::FALLBACK_BYTES))
    }

    /// All its bytes.
    pub fn total(&self) -> u64 {
        self.total
    }

    /// The bytes of one share.
    pub fn of(&self, share: Share) -> u64 {
        self.shares[share as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shares_add_up_to_the_total_and_grow_with_it() {
        assert_eq!(TABLE.iter().map(|row| row.percent).sum::<u64>(), 100);
        let mut smaller = Budget::new(0);
        for total in (28..42).map(|power| 1 << power) {
            let budget = Budget::new(total);
            let sum: u64 = Share::all().map(|share| budget.of(share)).sum();
            assert!(sum <= total && total - sum < 100, "{total}");
            assert!(Share::all().all(|share| budget.of(share) >= smaller.of(share)), "{total}");
            smaller = budget;
        }
    }

    #[test]
    fn a_large_node_gives_most_of_its_memory_to_caches() {
        let budget = Budget::new(256 * GIB);
        let caches = [Share::Tiles, Share::Indexes, Share::Dictionaries];
        assert!(caches.map(|share| budget.of(share)).iter().sum::<u64>() > 128 * GIB);
    }
}

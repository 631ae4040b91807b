//! What a scan really read, for `EXPLAIN ANALYZE` and `system.queries`.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trefoil_model::NodeId;
use trefoil_store::Reads;

/// The work of some of a scan's requests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reading {
    /// How many blocks were read.
    pub blocks: u64,
    /// The processor time of the replicas.
    pub work: Duration,
    /// What they read from their files.
    pub reads: Reads,
    /// The layouts that were read, by position.
    pub layouts: BTreeSet<usize>,
    /// The longest that any request waited for its reply or its failure, and the node that it went to.
    pub slowest: Option<(Duration, NodeId)>,
    /// Whether a replica was lost after some of its rows had been used, so that only starting the
    /// whole query again can help.
    pub interrupted: bool,
}

/// The work of all of a scan's requests so far.
#[derive(Debug, Default)]
pub struct ScanStats {
    reading: Mutex<Reading>,
    /// Where the query's own stats are, if these are only a worker's copy.
    pub original: Option<StatsId>,
}

impl ScanStats {
    /// An empty one, whose figures are to be added to `original`.
    pub fn copy_of(original: Option<StatsId>) -> Arc<Self> {
        Arc::new(Self { reading: Mutex::default(), original })
    }

    /// Brings a copy up to date.
    pub fn set(&self, reading: Reading) {
        *self.reading.lock() = reading;
    }

    /// The figures so far.
    pub fn get(&self) -> Reading {
        self.reading.lock().clone()
    }

    pub(crate) fn work(&self) -> Duration {
        self.reading.lock().work
    }

    pub(crate) fn add(&self, reading: Reading) {
        let mut sum = self.reading.lock();
        sum.blocks += reading.blocks;
        sum.work += reading.work;
        sum.reads += reading.reads;
        sum.layouts.extend(reading.layouts);
        sum.slowest = sum.slowest.max(reading.slowest);
        sum.interrupted |= reading.interrupted;
    }
}

/// Names a scan's stats on its gateway, for a leaf that runs elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StatsId {
    pub(crate) gateway: NodeId,
    number: u64,
}

/// The stats that other nodes may add to, for as long as their queries are remembered.
#[derive(Default)]
pub struct StatsRegistry {
    last: AtomicU64,
    shared: Mutex<HashMap<StatsId, Weak<ScanStats>>>,
}

impl StatsRegistry {
    pub fn share(&self, gateway: NodeId, stats: &Arc<ScanStats>) -> StatsId {
        let id = StatsId { gateway, number: self.last.fetch_add(1, Relaxed) };
        let mut shared = self.shared.lock();
        if shared.len() == shared.capacity() {
            shared.retain(|_, stats| stats.strong_count() > 0);
            let live = shared.len();
            shared.reserve(live);
        }
        shared.insert(id, Arc::downgrade(stats));
        id
    }

    pub(crate) fn get(&self, id: StatsId) -> Option<Arc<ScanStats>> {
        self.shared.lock().get(&id)?.upgrade()
    }

    pub(crate) fn add(&self, id: StatsId, reading: Reading) {
        if let Some(stats) = self.get(id) {
            stats.add(reading);
        }
    }
}

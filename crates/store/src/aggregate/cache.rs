//! The cells of tiles that earlier queries worked out.
//!
//! Nothing is ever invalidated, so writing pays nothing for the cache. An entry says at which stamp
//! it was true, and a query asks the replica's [changes](crate::changes) which of its slabs a write
//! has touched between that stamp and its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use quick_cache::Weighter;
use trefoil_model::{Filter, Grid, Grouping, Stamp, TagSet, TimeRange};

use super::sheet::{Part, Sheet};
use crate::series::Selection;
use crate::version::Version;

/// What an entry is expected to weigh, and what it weighs besides its cells and its filter.
const USUAL_BYTES: u64 = 16 << 10;
const KEY_BYTES: usize = 1 << 10;

/// Partial aggregates, for any number of replicas, in bounded memory. Clones share them.
#[derive(Clone)]
pub struct Cache(Arc<quick_cache::sync::Cache<Key, Arc<Slabs>, ByBytes>>);

impl Cache {
    /// A cache of about so many bytes at most.
    pub fn new(bytes: u64) -> Self {
        // An entry must fit in one shard, so there are few.
        let options = quick_cache::OptionsBuilder::new()
            .estimated_items_capacity((bytes / USUAL_BYTES) as usize + 1)
            .weight_capacity(bytes)
            .shards(4)
            .build()
            .expect("both capacities are given");
        let (hasher, lifecycle) = Default::default();
        Self(Arc::new(quick_cache::sync::Cache::with_options(options, ByBytes, hasher, lifecycle)))
    }

    /// The bytes that it holds.
    pub fn bytes(&self) -> u64 {
        self.0.weight()
    }

    pub(super) fn get(&self, key: &Key) -> Option<Arc<Slabs>> {
        self.0.get(key)
    }

    pub(super) fn put(&self, key: Key, slabs: Slabs) {
        if !slabs.slabs.is_empty() {
            self.0.insert(key, Arc::new(slabs));
        }
    }
}

/// An aggregate of one replica, but for its window and its stamp.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Key {
    replica: u64,
    filter: BTreeMap<usize, TagSet>,
    tags: Vec<usize>,
    grid: Option<Grid>,
    parts: Vec<Part>,
    /// Keeps a day's tiles from taking the place of an hour's.
    rungs: usize,
}

impl Key {
    pub fn new(
        version: &Version,
        filter: &Filter,
        grouping: &Grouping,
        parts: &[Part],
        rungs: usize,
    ) -> Self {
        Self {
            replica: version.changes.id,
            filter: filter.tags.clone(),
            tags: grouping.tags.clone(),
            grid: grouping.grid.map(|grid| Grid { origin: grid.origin % grid.width, ..grid }),
            parts: parts.to_vec(),
            rungs,
        }
    }
}

/// The cells of one tile: those of each group in its first bucket, then in the next, and so on.
pub struct Slab {
    pub time: TimeRange,
    /// How many there then were.
    pub groups: usize,
    pub sheet: Sheet,
    pub bytes: usize,
}

/// The slabs that the last query with some key used, in order of time, as they were at its stamp.
pub struct Slabs {
    pub stamp: Stamp,
    pub slabs: Vec<Arc<Slab>>,
}

impl Slabs {
    /// Those that are just as true at `stamp`, up to which `version` has applied its log.
    pub fn valid_at(
        &self,
        stamp: Stamp,
        version: &Version,
        series: Option<&Selection>,
    ) -> Vec<Arc<Slab>> {
        let Some(touched) = version.changes.between(self.stamp, stamp, series) else {
            return Vec::new();
        };
        let untouched = |slab: &&Arc<Slab>| !touched.iter().any(|time| time.overlaps(slab.time));
        self.slabs.iter().filter(untouched).cloned().collect()
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Key, Arc<Slabs>> for ByBytes {
    fn weight(&self, key: &Key, entry: &Arc<Slabs>) -> u64 {
        let filter = postcard::to_stdvec(&key.filter).map_or(0, |bytes| bytes.len())
            + key.filter.values().map(|set| size_of_val(&set.0[..])).sum::<usize>();
        (KEY_BYTES + filter + entry.slabs.iter().map(|slab| slab.bytes).sum::<usize>()) as u64
    }
}

//! A segment's list of blocks, which is in memory only while it is in use.
//!
//! At 56 bytes a block, the lists of a busy node grow by gigabytes a day. So the index keeps only the
//! bounds of each *stripe* of blocks, and the lists share one cache for the whole process.

use std::fs::File;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};

use foldhash::fast::FixedState;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use trefoil_model::{Result, TimeRange};

use super::{Bounds, Extent, malformed};
use crate::directory::unreadable;
use crate::series::SelectedRanks;

/// The blocks that the index can rule out at a stroke.
pub const STRIPE_BLOCKS: usize = 32;
const CACHE_BYTES: u64 = 256 << 20;
/// A list takes up to a megabyte, and must fit a shard of the cache many times over.
const CACHE_SHARDS: usize = 16;
/// A list of up to this many blocks is worth reading even for an estimate.
const SHORT_LIST: usize = 256;

static CACHE: LazyLock<Cache<u64, Arc<[Block]>, ByBytes, FixedState>> = LazyLock::new(|| {
    let mut options = quick_cache::OptionsBuilder::new();
    options.weight_capacity(CACHE_BYTES).estimated_items_capacity(1 << 14).shards(CACHE_SHARDS);
    let options = options.build().expect("both capacities are given");
    Cache::with_options(options, ByBytes, Default::default(), Default::default())
});

#[derive(Clone)]
struct ByBytes;

impl Weighter<u64, Arc<[Block]>> for ByBytes {
    fn weight(&self, _: &u64, list: &Arc<[Block]>) -> u64 {
        size_of_val(&**list) as u64
    }
}

/// What is known of a block without reading it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Block {
    pub extent: Extent,
    pub rows: u32,
    pub bounds: Bounds,
}

/// What the index knows of the blocks.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Blocks {
    count: usize,
    /// The rows in the largest.
    pub most_rows: u32,
    /// The bounds of each [`STRIPE_BLOCKS`] blocks.
    stripes: Vec<Bounds>,
    pub(super) extent: Extent,
    #[serde(skip)]
    key: Key,
}

/// A list's name in the cache, which no other has had in this process.
#[derive(Debug)]
struct Key(u64);

impl Default for Key {
    fn default() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self(NEXT.fetch_add(1, Ordering::Relaxed))
    }
}

impl Drop for Key {
    fn drop(&mut self) {
        CACHE.remove(&self.0);
    }
}

impl Blocks {
    /// For a list that has been written at `extent`.
    pub(super) fn new(list: &[Block], stripes: Vec<Bounds>, extent: Extent) -> Self {
        let most_rows = list.iter().map(|block| block.rows).max().unwrap_or(0);
        Self { count: list.len(), most_rows, stripes, extent, key: Key::default() }
    }

    pub fn len(&self) -> usize {
        self.count
    }

    /// The list, from the cache or else from the segment at `path`.
    pub fn list(&self, path: &Path) -> Result<Arc<[Block]>> {
        CACHE.get_or_insert_with(&self.key.0, || self.read(path).map(Arc::from))
    }

    /// The list, from the file.
    pub(super) fn read(&self, path: &Path) -> Result<Vec<Block>> {
        let bytes = self.extent.read(&File::open(path).map_err(unreadable(path))?, path)?;
        let list = postcard::from_bytes::<Vec<Block>>(&bytes).ok();
        list.filter(|list| list.len() == self.count).ok_or_else(|| malformed(path))
    }

    /// The stripes that may have rows in `time` and, if given, with one of some ranks, each as its
    /// blocks.
    pub fn stripes(&self, time: TimeRange, ranks: Option<&SelectedRanks>) -> Vec<Range<usize>> {
        let stripes = (0..).step_by(STRIPE_BLOCKS).zip(&self.stripes);
        let matching = stripes.filter(|(_, stripe)| stripe.admit(time, ranks));
        matching.map(|(first, _)| first..self.count.min(first + STRIPE_BLOCKS)).collect()
    }

    /// The blocks that may have such rows. If the list is damaged those are whole stripes, and
    /// whoever reads them will find the damage.
    pub fn matching(
        &self,
        path: &Path,
        time: TimeRange,
        ranks: Option<&SelectedRanks>,
    ) -> Vec<u32> {
        let (stripes, mut matching) = (self.stripes(time, ranks), Vec::new());
        let Some(list) = stripes.first().and_then(|_| self.list(path).ok()) else {
            return stripes.into_iter().flatten().map(|at| at as u32).collect();
        };
        for stripe in stripes {
            let (mut found, mut count) = ([0; STRIPE_BLOCKS], 0);
            for (at, block) in (stripe.start as u32..).zip(&list[stripe]) {
                found[count] = at;
                count += usize::from(block.bounds.admit(time, ranks));
            }
            matching.extend_from_slice(&found[..count]);
        }
        matching
    }

    /// How many blocks of some [`stripes`](Self::stripes) match, judging by one stripe in `stride`.
    /// No long list is read for this, and without it they are all counted.
    pub fn estimate(
        &self,
        path: &Path,
        (stripes, stride): (&[Range<usize>], usize),
        time: TimeRange,
        ranks: Option<&SelectedRanks>,
    ) -> u64 {
        let all: usize = stripes.iter().map(Range::len).sum();
        let is_short = all > 0 && self.count <= SHORT_LIST;
        let list = if is_short { self.list(path).ok() } else { CACHE.peek(&self.key.0) };
        let Some(list) = list else { return all as u64 };
        let (mut tried, mut found) = (0, 0);
        for stripe in stripes.chunks(stride).map(|some| &list[some[some.len() / 2].clone()]) {
            tried += stripe.len();
            found += stripe.iter().filter(|block| block.bounds.admit(time, ranks)).count();
        }
        (all * found).div_ceil(tried.max(1)) as u64
    }
}

//! The one type of cache: concurrent, bounded by its bytes, named, and counted.
//!
//! It is `quick_cache`, whose policy (a form of CLOCK-Pro) keeps entries that are used again through a flood of
//! entries that are not. Every cache is on a process-wide list, by which the metrics report it and the node
//! shrinks it when memory is short.

use std::hash::Hash;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use foldhash::fast::RandomState;
use parking_lot::Mutex;
use quick_cache::{Equivalent, OptionsBuilder, Weighter};

use crate::Share;

/// A cache is split into shards, each with a lock of its own. An entry must fit in one, so each shard has at
/// least this many bytes, and room for this many usual entries.
const SHARD_BYTES: u64 = 32 << 20;
const SHARD_ENTRIES: u64 = 512;
const MAX_SHARDS: u64 = 16;
/// The share for entries that have not been used again yet. A new panel's must outlast those of all the pages that
/// are opened before its next refresh.
const NEW_SHARE: f64 = 0.15;
/// Threads count hits in different cache lines, so that counting does not make them wait for each other.
const STRIPES: usize = 16;

static ALL: Mutex<Vec<Weak<dyn Listed>>> = Mutex::new(Vec::new());

/// A cache. Clones share its entries.
///
/// Its capacity can shrink at any time, so no caller may count on an entry being there.
pub struct Cache<K, V>(Arc<Inner<K, V>>);

struct Inner<K, V> {
    name: &'static str,
    share: Share,
    /// Its capacity while memory is not short.
    full_bytes: u64,
    entries: quick_cache::sync::Cache<K, (V, u64), ByBytes, RandomState>,
    lookups: [Lookups; STRIPES],
}

/// Misses, and hits.
#[derive(Default)]
#[repr(align(64))]
struct Lookups([AtomicU64; 2]);

#[derive(Clone)]
struct ByBytes;

impl<K, V> Weighter<K, (V, u64)> for ByBytes {
    fn weight(&self, _: &K, &(_, bytes): &(V, u64)) -> u64 {
        // An entry that weighed nothing would never be evicted.
        bytes.max(1)
    }
}

impl<K, V> Clone for Cache<K, V> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

impl<K: Eq + Hash + Send + Sync + 'static, V: Clone + Send + Sync + 'static> Cache<K, V> {
    /// A cache of so many `bytes`, which come out of `share`, for entries that weigh about `usual_bytes`.
    pub fn new(name: &'static str, share: Share, bytes: u64, usual_bytes: u64) -> Self {
        let entries = bytes / usual_bytes.max(1) + 1;
        let shards = (entries / SHARD_ENTRIES).min(bytes / SHARD_BYTES).clamp(1, MAX_SHARDS);
        let mut options = OptionsBuilder::new();
        options.weight_capacity(bytes).estimated_items_capacity(entries as usize);
        options.hot_allocation(1.0 - NEW_SHARE);
        let options =
            options.shards(1 << shards.ilog2()).build().expect("both capacities are given");
        let (hasher, lifecycle) = Default::default();
        let entries = quick_cache::sync::Cache::with_options(options, ByBytes, hasher, lifecycle);
        let lookups = Default::default();
        let inner = Arc::new(Inner { name, share, full_bytes: bytes, entries, lookups });
        let mut all = ALL.lock();
        all.retain(|cache| cache.strong_count() > 0);
        all.push(Arc::downgrade(&inner) as _);
        Self(inner)
    }

    /// The value for `key`. This counts as a hit or a miss, and as a use of the entry.
    pub fn get<Q: Hash + Equivalent<K> + ?Sized>(&self, key: &Q) -> Option<V> {
        let found = self.0.entries.get(key);
        self.count(found.is_some());
        Some(found?.0)
    }

    /// The value for `key`, without counting as anything.
    pub fn peek<Q: Hash + Equivalent<K> + ?Sized>(&self, key: &Q) -> Option<V> {
        Some(self.0.entries.peek(key)?.0)
    }

    /// The value for `key`, or else what `load` gives, with its bytes. Others who want the same key meanwhile
    /// block until it is loaded.
    pub fn get_or_load<Q, E>(
        &self,
        key: &Q,
        load: impl FnOnce() -> Result<(V, u64), E>,
    ) -> Result<V, E>
    where
        Q: Hash + Equivalent<K> + ToOwned<Owned = K> + ?Sized,
    {
        let mut is_hit = true;
        let found = self.0.entries.get_or_insert_with(key, || {
            is_hit = false;
            load()
        });
        self.count(is_hit);
        Ok(found?.0)
    }

    /// Adds or replaces an entry, whose key and value take so many `bytes`. One that is too large for a shard
    /// is not kept, and neither is what it replaces.
    pub fn insert(&self, key: K, value: V, bytes: u64) {
        self.0.entries.insert(key, (value, bytes));
    }

    /// Takes an entry out.
    pub fn remove<Q: Hash + Equivalent<K> + ?Sized>(&self, key: &Q) -> Option<V> {
        self.0.entries.remove(key).map(|(_, (value, _))| value)
    }

    /// The bytes that it holds.
    pub fn bytes(&self) -> u64 {
        self.0.entries.weight()
    }

    /// The bytes that it may hold now.
    pub fn capacity(&self) -> u64 {
        self.0.entries.capacity()
    }

    fn count(&self, is_hit: bool) {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static STRIPE: usize = THREADS.fetch_add(1, Relaxed) % STRIPES);
        self.0.lookups[STRIPE.with(|it| *it)].0[usize::from(is_hit)].fetch_add(1, Relaxed);
    }
}

/// The state of one cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CacheReport {
    /// Its name.
    pub name: &'static str,
    /// The share that its memory comes out of.
    pub share: Share,
    /// The bytes that it holds.
    pub bytes: u64,
    /// The bytes that it may hold now.
    pub capacity: u64,
    /// How many entries it has.
    pub entries: u64,
    /// Lookups that found their entry.
    pub hits: u64,
    /// Lookups that did not.
    pub misses: u64,
}

/// A cache of any keys and values.
trait Listed: Send + Sync {
    fn report(&self) -> CacheReport;
    /// Its share, and its full size.
    fn claim(&self) -> (Share, u64);
    fn scale(&self, fraction: f64);
}

impl<K: Eq + Hash + Send + Sync, V: Clone + Send + Sync> Listed for Inner<K, V> {
    fn report(&self) -> CacheReport {
        let count = |at: usize| self.lookups.iter().map(|it| it.0[at].load(Relaxed)).sum();
        CacheReport {
            name: self.name,
            share: self.share,
            bytes: self.entries.weight(),
            capacity: self.entries.capacity(),
            entries: self.entries.len() as u64,
            hits: count(1),
            misses: count(0),
        }
    }

    fn claim(&self) -> (Share, u64) {
        (self.share, self.full_bytes)
    }

    fn scale(&self, fraction: f64) {
        let bytes = (self.full_bytes as f64 * fraction) as u64;
        // Setting it takes the lock of every shard.
        if bytes.abs_diff(self.entries.capacity()) > self.full_bytes / 100 {
            self.entries.set_capacity(bytes);
        }
    }
}

fn listed() -> Vec<Arc<dyn Listed>> {
    ALL.lock().iter().filter_map(Weak::upgrade).collect()
}

/// The state of every cache in the process.
pub fn cache_reports() -> Vec<CacheReport> {
    listed().iter().map(|cache| cache.report()).collect()
}

/// Sets every cache's capacity to this fraction of its full size, and evicts what no longer fits. Caches that
/// together have asked for more than their share, and the part of its [loan](Share::loan) that is `lent`, are cut down to that.
pub(crate) fn scale_caches(fraction: f64, lent: f64) {
    let caches = listed();
    for cache in &caches {
        let (share, _) = cache.claim();
        let claims = caches.iter().map(|it| it.claim()).filter(|claim| claim.0 == share);
        let claimed: u64 = claims.map(|(_, bytes)| bytes).sum();
        let room = share.bytes() as f64 + lent * share.loan() as f64;
        cache.scale(fraction * (room / claimed as f64).min(1.0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_in_use_outlives_a_flood_within_the_capacity() {
        let cache = Cache::new("flooded", Share::Plans, 1000, 10);
        cache.insert(0, "in use", 10);
        for key in 1..1000 {
            cache.insert(key, "once", 10);
            assert_eq!(cache.get(&0), Some("in use"));
        }
        assert!(cache.bytes() <= 1000);
        cache.0.scale(0.1);
        assert!(cache.bytes() <= 100);
    }

    #[test]
    fn an_entry_that_is_too_large_does_not_leave_the_old_one_behind() {
        let cache = Cache::new("small", Share::Plans, 100, 10);
        cache.insert(1, "old", 10);
        cache.insert(1, "new", 1000);
        assert_eq!(cache.get(&1), None);
    }

    #[test]
    fn hits_and_misses_are_reported_under_its_name_while_it_lives() {
        let report = || cache_reports().into_iter().find(|it| it.name == "counted");
        let cache = Cache::new("counted", Share::Plans, 1000, 10);
        for _ in 0..3 {
            assert_eq!(cache.get_or_load(&1, || Ok::<_, ()>(("one", 10))), Ok("one"));
        }
        assert_eq!((cache.get(&2), cache.peek(&1)), (None, Some("one")));
        assert_eq!(report().map(|it| (it.hits, it.misses, it.bytes)), Some((2, 2, 10)));
        drop(cache);
        assert_eq!(report(), None);
    }
}

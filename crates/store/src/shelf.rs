//! Caches that are bounded by their bytes.

use std::hash::Hash;

use foldhash::fast::RandomState;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};

pub type Shelf<K, V> = Cache<K, V, ByBytes, RandomState>;

/// Weighs an entry. Each kind of entry implements [`Weighter`] for it.
#[derive(Clone)]
pub struct ByBytes;

/// For a value that comes with its weight.
impl<T> Weighter<u64, (T, u64)> for ByBytes {
    fn weight(&self, _: &u64, &(_, bytes): &(T, u64)) -> u64 {
        bytes
    }
}

/// A cache of so many `bytes`, for entries that weigh about `usual`. Each must fit one of its `shards`.
pub fn shelf<K: Eq + Hash, V: Clone>(bytes: u64, usual: u64, shards: usize) -> Shelf<K, V>
where
    ByBytes: Weighter<K, V>,
{
    let mut options = OptionsBuilder::new();
    options.weight_capacity(bytes).estimated_items_capacity((bytes / usual) as usize + 1);
    let options = options.shards(shards).build().expect("both capacities are given");
    Cache::with_options(options, ByBytes, Default::default(), Default::default())
}

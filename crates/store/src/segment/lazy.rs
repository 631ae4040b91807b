//! The parts of a segment's index that grow with it, which are in memory only while they are in use.
//!
//! On a busy node they come to gigabytes a day. So they share one cache for the whole process.

use std::any::Any;
use std::fs::File;
use std::marker::PhantomData;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use trefoil_model::Result;

use super::{Extent, malformed};
use crate::directory::unreadable;
use crate::shelf::{Shelf, shelf};

const CACHE_BYTES: u64 = 320 << 20;
const USUAL_BYTES: u64 = 20 << 10;
/// A part takes up to a megabyte, and must fit a shard of the cache many times over.
const CACHE_SHARDS: usize = 16;
/// What a part takes in memory: so many times its bytes in the file, and so many more.
const WEIGHT: (u64, u64) = (2, 256);

type Weighed = (Arc<dyn Any + Send + Sync>, u64);

static CACHE: LazyLock<Shelf<u64, Weighed>> =
    LazyLock::new(|| shelf(CACHE_BYTES, USUAL_BYTES, CACHE_SHARDS));

/// Where a `T` is in a segment's file.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Lazy<T> {
    pub(super) extent: Extent,
    #[serde(skip)]
    key: Key,
    #[serde(skip)]
    holds: PhantomData<T>,
}

/// A name in the cache, which no other has had in this process.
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

impl<T: DeserializeOwned + Send + Sync + 'static> Lazy<T> {
    pub(super) fn at(extent: Extent) -> Self {
        Self { extent, key: Key::default(), holds: PhantomData }
    }

    /// From the cache, or else from the segment at `path`.
    pub fn get(&self, path: &Path) -> Result<Arc<T>> {
        let bytes = WEIGHT.0 * u64::from(self.extent.len) + WEIGHT.1;
        let read = || self.read(path).map(|part| (Arc::new(part) as _, bytes));
        CACHE.get_or_insert_with(&self.key.0, read).map(Self::unwrap)
    }

    /// From the cache, and without counting as a use.
    pub(super) fn peek(&self) -> Option<Arc<T>> {
        CACHE.peek(&self.key.0).map(Self::unwrap)
    }

    /// From the file.
    pub(super) fn read(&self, path: &Path) -> Result<T> {
        let bytes = self.extent.read(&File::open(path).map_err(unreadable(path))?, path)?;
        postcard::from_bytes(&bytes).map_err(|_| malformed(path))
    }

    fn unwrap((part, _): Weighed) -> Arc<T> {
        part.downcast().expect("a key is of one part")
    }
}

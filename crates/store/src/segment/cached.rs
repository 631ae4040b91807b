//! The parts of a segment's index that grow with it, which are in memory only while they are in use.
//!
//! On a busy node they come to gigabytes a day. So they share one cache for the whole process.

use std::any::Any;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};

use foldhash::HashSet;
use parking_lot::Mutex;
use trefoil_model::Result;
use trefoil_resources::{Cache, Share};

use super::reads::read_each;
use super::{Extent, malformed};

const USUAL_BYTES: u64 = 8 << 10;
/// What an entry takes besides its part.
const ENTRY_BYTES: usize = 192;

/// Parts by their file's name and their offset in it.
static CACHE: LazyLock<Cache<(u64, u64), Arc<dyn Any + Send + Sync>>> =
    LazyLock::new(|| Cache::new("indexes", Share::Indexes, Share::Indexes.bytes(), USUAL_BYTES));

/// A part of a file, decoded.
pub trait Part: Any + Send + Sync {
    /// The memory that it holds.
    fn bytes(&self) -> usize;
}

/// One file's share of the cache, which is given up when this is dropped.
#[derive(Debug)]
pub struct Cached {
    /// No other has had this name in this process.
    name: u64,
    /// Those of the parts that have ever been in the cache.
    offsets: Mutex<HashSet<u64>>,
}

impl Default for Cached {
    fn default() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self { name: NEXT.fetch_add(1, Ordering::Relaxed), offsets: Mutex::default() }
    }
}

impl Drop for Cached {
    fn drop(&mut self) {
        self.offsets.get_mut().drain().for_each(|offset| _ = CACHE.remove(&(self.name, offset)));
    }
}

impl Cached {
    /// The parts at `extents` of the file at `path`. Those that are not cached are read together, and
    /// `decode` is given the position and the bytes of each.
    pub fn get_all<T: Part>(
        &self,
        path: &Path,
        extents: &[Extent],
        decode: impl Fn(usize, &[u8]) -> Option<T>,
    ) -> Result<Vec<Arc<T>>> {
        let find = |extent: &Extent| CACHE.get(&(self.name, extent.offset))?.downcast().ok();
        let mut parts: Vec<Option<Arc<T>>> = extents.iter().map(find).collect();
        let mut missing: Vec<usize> = (0..parts.len()).filter(|&at| parts[at].is_none()).collect();
        if !missing.is_empty() {
            let file = super::opened::open(path)?;
            read_each((&file, path), extents, &mut missing, |at, bytes| {
                let (part, offset) = (Arc::new(decode(at, bytes)?), extents[at].offset);
                let weight = (part.bytes() + ENTRY_BYTES) as u64;
                self.offsets.lock().insert(offset);
                CACHE.insert((self.name, offset), Arc::clone(&part) as _, weight);
                parts[at] = Some(part);
                Some(())
            })?;
        }
        parts.into_iter().collect::<Option<_>>().ok_or_else(|| malformed(path))
    }

    /// The same for one part.
    pub fn get<T: Part>(
        &self,
        path: &Path,
        extent: Extent,
        decode: impl Fn(&[u8]) -> Option<T>,
    ) -> Result<Arc<T>> {
        Ok(self.get_all(path, &[extent], |_, bytes| decode(bytes))?.remove(0))
    }

    /// Whether a part is in the cache. Asking does not count as a use.
    pub fn has(&self, extent: Extent) -> bool {
        CACHE.peek(&(self.name, extent.offset)).is_some()
    }
}

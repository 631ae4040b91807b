//! What is in use of each share.
//!
//! Caches say so by themselves. Whatever else holds a share's memory leaves a way to ask it here.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::{Share, cache_reports};

/// Gives nothing once what it measures is gone.
type Meter = Box<dyn Fn() -> Option<u64> + Send>;

static METERS: Mutex<Vec<(Share, Meter)>> = Mutex::new(Vec::new());

impl Share {
    /// Counts what `bytes` says of `holder` as part of this share, for as long as the holder lives.
    pub fn count<T: Send + Sync + 'static>(self, holder: &Arc<T>, bytes: fn(&T) -> u64) {
        let (holder, mut meters): (Weak<T>, _) = (Arc::downgrade(holder), METERS.lock());
        meters.push((self, Box::new(move || Some(bytes(&*holder.upgrade()?)))));
    }
}

/// The bytes in use of each share that has caches or counted holders. A share may be listed more than once.
pub fn usage() -> Vec<(Share, u64)> {
    let mut used = Vec::from_iter(cache_reports().iter().map(|cache| (cache.share, cache.bytes)));
    METERS
        .lock()
        .retain(|(share, meter)| meter().map(|bytes| used.push((*share, bytes))).is_some());
    used
}

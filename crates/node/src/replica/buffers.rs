//! Bounding the memory of all a node's buffers together.
//!
//! The replicas that have something to flush share one budget equally. One that has used its share
//! is flushed, and at twice its share it applies nothing more until that is done.

use std::sync::atomic::{AtomicUsize, Ordering};

use trefoil_resources::{Share, is_short};

/// While the node is short of memory, the buffers make do with this fraction of their share.
const WHEN_SHORT: usize = 4;

#[derive(Default)]
pub(super) struct Buffers {
    in_use: AtomicUsize,
}

/// Counts one buffer as in use, until it is dropped.
pub(super) struct InUse<'a>(&'a Buffers);

impl Buffers {
    pub fn count_one(&self) -> InUse<'_> {
        self.in_use.fetch_add(1, Ordering::Relaxed);
        InUse(self)
    }

    pub fn wants_flush(&self, store: &trefoil_store::Replica) -> bool {
        store.wants_flush()
            || store.buffer_bytes() >= self.share() / if is_short() { WHEN_SHORT } else { 1 }
    }

    pub fn is_full(&self, store: &trefoil_store::Replica) -> bool {
        store.is_full() || store.buffer_bytes() / 2 >= self.share()
    }

    fn share(&self) -> usize {
        Share::Buffers.bytes() as usize / self.in_use.load(Ordering::Relaxed).max(1)
    }
}

impl Drop for InUse<'_> {
    fn drop(&mut self) {
        self.0.in_use.fetch_sub(1, Ordering::Relaxed);
    }
}

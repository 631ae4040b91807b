//! Bounding the memory of all a node's buffers together.
//!
//! The replicas that have something to flush share one budget equally. One that has used its share
//! is flushed, and at twice its share it applies nothing more until that is done. One write may be
//! far larger than a share, so only a few replicas at a time apply a large one or wait to flush it.

use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::sync::{Semaphore, SemaphorePermit};
use trefoil_resources::{Budget, Share, is_short};

/// While the node is short of memory, the buffers make do with this fraction of their share.
const WHEN_SHORT: usize = 4;

/// A node has a turn at large writes for each so many bytes of its budget.
const BUDGET_FOR_A_TURN: u64 = 1 << 30;

pub(super) struct Buffers {
    in_use: AtomicUsize,
    turns: Semaphore,
}

impl Default for Buffers {
    fn default() -> Self {
        let turns = (Budget::current().total() / BUDGET_FOR_A_TURN).max(1) as usize;
        Self { in_use: AtomicUsize::default(), turns: Semaphore::new(turns) }
    }
}

/// Counts one buffer as in use, until it is dropped.
pub(super) struct InUse<'a>(&'a Buffers);

impl Buffers {
    /// Leave to apply a large write. It is kept for as long as that leaves the buffer full.
    pub async fn turn(&self) -> SemaphorePermit<'_> {
        self.turns.acquire().await.expect("it is never closed")
    }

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

//! Bounding the memory of all a node's buffers together.
//!
//! The replicas that have something to flush share one budget equally. One that has used its share
//! is flushed, and at twice its share it applies nothing more until that is done. One write may be
//! far larger than a share, so only a few replicas at a time apply a large one or wait to flush it.
//!
//! Writers are held back while all of a partition's buffers are full, but some writes are under way by then.
//! A flush may hang, so a replica applies those too if a query waits for them, on the node's *overdraft*.

use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::sync::{Semaphore, SemaphorePermit};
use trefoil_resources::{Budget, Share, is_short};

/// While the node is short of memory, the buffers make do with this fraction of their share.
const WHEN_SHORT: usize = 4;

/// A node has a turn at large writes for each so many bytes of its budget.
const BUDGET_FOR_A_TURN: u64 = 1 << 30;

/// The overdraft is half of the buffers' budget, and at most this.
const LARGEST_OVERDRAFT: u64 = 256 << 20;

pub(super) struct Buffers {
    in_use: AtomicUsize,
    overdrawn: AtomicUsize,
    turns: Semaphore,
}

impl Default for Buffers {
    fn default() -> Self {
        let turns = (Budget::current().total() / BUDGET_FOR_A_TURN).max(1) as usize;
        let (in_use, overdrawn) = Default::default();
        Self { in_use, overdrawn, turns: Semaphore::new(turns) }
    }
}

/// Counts one buffer as in use, until it is dropped.
pub(super) struct InUse<'a>(&'a Buffers);

/// What one buffer has taken since it became full.
pub(super) struct Overdraft<'a> {
    buffers: &'a Buffers,
    full_at: Option<usize>,
    bytes: usize,
}

impl Overdraft<'_> {
    /// Notes the buffer's size if it is full, and says whether the node's overdraft has room for more.
    pub fn has_room(&mut self, full_size: Option<usize>) -> bool {
        self.full_at = full_size.map(|size| self.full_at.map_or(size, |at| at.min(size)));
        let bytes = full_size.zip(self.full_at).map_or(0, |(size, at)| size - at);
        let overdrawn = &self.buffers.overdrawn;
        if bytes != self.bytes {
            overdrawn.fetch_add(bytes, Ordering::Relaxed);
            overdrawn.fetch_sub(std::mem::replace(&mut self.bytes, bytes), Ordering::Relaxed);
        }
        (overdrawn.load(Ordering::Relaxed) as u64)
            < LARGEST_OVERDRAFT.min(Share::Buffers.bytes() / 2)
    }
}

impl Drop for Overdraft<'_> {
    fn drop(&mut self) {
        self.has_room(None);
    }
}

impl Buffers {
    pub fn overdraft(&self) -> Overdraft<'_> {
        Overdraft { buffers: self, full_at: None, bytes: 0 }
    }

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_buffers_share_one_overdraft_and_give_it_back() {
        let (buffers, all) = (Buffers::default(), LARGEST_OVERDRAFT as usize);
        let (mut one, mut other) = (buffers.overdraft(), buffers.overdraft());
        assert!(one.has_room(Some(all)) && other.has_room(Some(all)));
        assert!(!one.has_room(Some(2 * all)) && !other.has_room(Some(all)));
        assert!(one.has_room(None) && !other.has_room(Some(2 * all)));
        drop(other);
        assert!(one.has_room(Some(all)));
    }
}

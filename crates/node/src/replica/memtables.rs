//! Bounding the memory of all a node's memtables together.
//!
//! The replicas that have something to flush share one budget equally. One that has used its share
//! is flushed, and at twice its share it applies nothing more until that is done. One write may be
//! far larger than a share, so only a few replicas at a time apply a large one or wait to flush it.
//!
//! Shares alone bound no sum: they shrink as replicas join, and an empty memtable takes its next entry however small its
//! share is. So all [room](super::room) for rows is first taken from one *account*, of twice the budget.
//!
//! Packed chunks may take three quarters of the budget, and spells are settled sooner as they near that. Half of what
//! they take comes off the shares, since the other chunks fill half of theirs on average.
//!
//! Writers are held back while all of a partition's memtables are full, but some writes are under way by then.
//! A flush may hang, so a replica applies those too if a query waits for them, on the node's *overdraft*.
//! And one that waits for its flush gives its turn to such a replica, if the overdraft can take its own rows.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use trefoil_model::PartitionId;
use trefoil_resources::{Account, Budget, Charge, Share, is_short};

/// While the node is short of memory, the memtables make do with this fraction of their share.
const WHEN_SHORT: usize = 4;

/// A node has a turn at large writes for each so many bytes of its budget.
const BUDGET_FOR_A_TURN: u64 = 1 << 30;

/// The overdraft is half of the memtables' budget, and at most this.
const LARGEST_OVERDRAFT: u64 = 256 << 20;

pub(super) struct Memtables {
    pub account: Arc<Account>,
    in_use: AtomicUsize,
    overdrawn: AtomicUsize,
    /// The memory of each replica's packed chunks, and of them all.
    packed: Mutex<HashMap<PartitionId, usize>>,
    all_packed: AtomicUsize,
    turns: Semaphore,
    /// The replicas that wait for a turn while a query waits for them.
    awaited: watch::Sender<usize>,
    /// Changes whenever a turn is given.
    given: watch::Sender<()>,
}

impl Default for Memtables {
    fn default() -> Self {
        let turns = (Budget::current().total() / BUDGET_FOR_A_TURN).max(1) as usize;
        let (in_use, overdrawn, packed, all_packed, awaited, given) = Default::default();
        Self {
            account: Account::new(2 * Share::Buffers.bytes() as usize),
            in_use,
            overdrawn,
            packed,
            all_packed,
            awaited,
            given,
            turns: Semaphore::new(turns),
        }
    }
}

/// Counts one memtable as in use, until it is dropped.
pub(super) struct InUse<'a>(&'a Memtables);

/// Counts one replica's packed chunks, until it is dropped.
pub(super) struct CountedPacked<'a>(&'a Memtables, PartitionId);

/// How soon a replica should settle its packed spells.
#[derive(Debug, PartialEq)]
pub(super) enum Crowding {
    /// When their late rows have come.
    Roomy,
    /// As soon as they are over, in the background.
    Tight,
    /// The same, before it packs any more.
    Full,
    /// Even if they are not over, before it packs any more.
    Overfull,
}

impl Crowding {
    /// Given what the packed chunks of one of so many replicas take, what those of all take, and what they may.
    fn of(own: usize, replicas: usize, all: usize, limit: usize) -> Self {
        match all * 8 / limit.max(1) {
            10.. if own >= limit / replicas.max(1) => Self::Overfull,
            8.. => Self::Full,
            7 => Self::Tight,
            _ => Self::Roomy,
        }
    }
}

/// Counts one replica as awaited, until it is dropped.
struct Awaited<'a>(&'a Memtables);

/// What one memtable has taken since it became full.
pub(super) struct Overdraft<'a> {
    memtables: &'a Memtables,
    full_at: Option<usize>,
    bytes: usize,
}

impl Overdraft<'_> {
    /// Notes the memtable's size if it is full, and says whether the node's overdraft has room for more.
    pub fn has_room(&mut self, full_size: Option<usize>) -> bool {
        self.full_at = full_size.map(|size| self.full_at.map_or(size, |at| at.min(size)));
        let bytes = full_size.zip(self.full_at).map_or(0, |(size, at)| size - at);
        let overdrawn = &self.memtables.overdrawn;
        if bytes != self.bytes {
            overdrawn.fetch_add(bytes, Ordering::Relaxed);
            overdrawn.fetch_sub(std::mem::replace(&mut self.bytes, bytes), Ordering::Relaxed);
        }
        overdrawn.load(Ordering::Relaxed) < overdraft_bytes()
    }

    /// Counts all that a memtable has beyond being full, which its turn has covered so far. Says whether that fitted.
    pub fn take_over(&mut self, store: &trefoil_store::Replica) -> bool {
        let size = store.buffer_bytes();
        let full_at = size.min(2 * self.memtables.share()).min(store.full_bytes());
        let others = self.memtables.overdrawn.load(Ordering::Relaxed) - self.bytes;
        let fits = others + (size - full_at) < overdraft_bytes();
        if fits {
            self.full_at = Some(full_at);
            self.has_room(Some(size));
        }
        fits
    }
}

fn packed_limit() -> usize {
    Share::Buffers.bytes() as usize / 4 * 3
}

fn overdraft_bytes() -> usize {
    LARGEST_OVERDRAFT.min(Share::Buffers.bytes() / 2) as usize
}

impl Drop for Overdraft<'_> {
    fn drop(&mut self) {
        self.has_room(None);
    }
}

impl Memtables {
    pub fn overdraft(&self) -> Overdraft<'_> {
        Overdraft { memtables: self, full_at: None, bytes: 0 }
    }

    /// Room beyond the account's limit, for a replica that a query waits for while flushes hang.
    pub fn overdraw(&self, bytes: usize) -> Option<Charge> {
        self.account.overdraw(bytes, overdraft_bytes())
    }

    /// Leave to apply a large write. It is kept for as long as that leaves the memtable full.
    pub async fn turn(&self, is_awaited: impl Future<Output = ()>) -> SemaphorePermit<'_> {
        let mut turn = pin!(async {
            let turn = self.turns.acquire().await.expect("it is never closed");
            self.given.send_replace(());
            turn
        });
        tokio::select! {
            biased;
            turn = &mut turn => return turn,
            () = is_awaited => self.awaited.send_modify(|count| *count += 1),
        }
        let _awaited = Awaited(self);
        turn.await
    }

    pub async fn until_no_turn_is_given_for(&self, time: Duration) {
        let mut given = self.given.subscribe();
        while tokio::time::timeout(time, given.changed()).await.is_ok() {}
    }

    pub async fn until_a_query_awaits_a_turn(&self) {
        let _ = self.awaited.subscribe().wait_for(|&count| count > 0).await;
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

    pub fn count_packed(&self, id: PartitionId) -> CountedPacked<'_> {
        CountedPacked(self, id)
    }

    pub fn note_packed(&self, id: PartitionId, bytes: usize) {
        let mut packed = self.packed.lock();
        let before = if bytes > 0 { packed.insert(id, bytes) } else { packed.remove(&id) };
        self.all_packed.fetch_add(bytes.wrapping_sub(before.unwrap_or(0)), Ordering::Relaxed);
    }

    pub fn crowding(&self, store: &trefoil_store::Replica) -> Crowding {
        if store.has_packed_enough() {
            return Crowding::Overfull;
        }
        let limit = packed_limit() / if is_short() { WHEN_SHORT } else { 1 };
        let (replicas, all) = (self.packed.lock().len(), self.all_packed.load(Ordering::Relaxed));
        Crowding::of(store.packed_bytes(), replicas, all, limit)
    }

    /// Whether packed chunks take so much that no replica may add to them. Settling relieves only those that have packed
    /// before, so a load over many partitions gets here.
    pub fn is_packing_closed(&self) -> bool {
        self.all_packed.load(Ordering::Relaxed) >= packed_limit() / 2 * 3
    }

    /// Whether they take more than even that explains, so that all are to be settled at once.
    pub fn has_excess_of_packs(&self) -> bool {
        self.all_packed.load(Ordering::Relaxed) >= packed_limit() * 2
    }

    fn share(&self) -> usize {
        let budget = Share::Buffers.bytes() as usize;
        let left = budget - self.all_packed.load(Ordering::Relaxed).min(budget) / 2;
        left / self.in_use.load(Ordering::Relaxed).max(1)
    }
}

impl Drop for CountedPacked<'_> {
    fn drop(&mut self) {
        self.0.note_packed(self.1, 0);
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        self.0.awaited.send_modify(|count| *count -= 1);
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
    fn only_a_replica_with_more_than_its_share_settles_a_spell_that_is_not_over() {
        use Crowding::{Full, Overfull, Roomy, Tight};
        let all = [(500, 600), (10, 750), (500, 900), (10, 2000), (500, 1000)];
        let found = all.map(|(own, all)| Crowding::of(own, 8, all, 800));
        assert_eq!(found, [Roomy, Tight, Full, Full, Overfull]);
    }

    #[test]
    fn full_buffers_share_one_overdraft_and_give_it_back() {
        let (memtables, all) = (Memtables::default(), LARGEST_OVERDRAFT as usize);
        let (mut one, mut other) = (memtables.overdraft(), memtables.overdraft());
        assert!(one.has_room(Some(all)) && other.has_room(Some(all)));
        assert!(!one.has_room(Some(2 * all)) && !other.has_room(Some(all)));
        assert!(one.has_room(None) && !other.has_room(Some(2 * all)));
        drop(other);
        assert!(one.has_room(Some(all)));
    }
}

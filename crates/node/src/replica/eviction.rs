//! Bounding what all a node's replicas keep in memory besides their memtables: series, and replacements.
//!
//! A replica must apply whatever its log has, so it cannot refuse. It waits instead, while memory is
//! taken back from whichever replica can best spare it:
//!
//! - A write wakes a dormant replica, which then holds all its series. If there is no room for those, the
//!   replicas that were written longest ago are flushed and made dormant before their time.
//! - When a table's next window opens, every series is new again. Those of the outgoing one then give way in the same
//!   manner, so they need not count against the new ones.
//! - A replaced row leaves a replacement until its segment is rewritten. If there are too many, the most marked
//!   segments are rewritten before their time.
//!
//! Only replicas that are in service give way, so nobody waits for memory that cannot come back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use trefoil_model::{ErrorKind, PartitionId, Result};
use trefoil_resources::Budget;
use trefoil_store::{all_replacement_bytes, written_series_bytes, written_series_limit};

use super::Replica;
use super::local::ReplicaContext;
use crate::runtime::threads::{Pool, blocking};

/// Applying waits while replacements take this share of the budget. Rewriting begins at half as much.
const REPLACEMENTS_SHARE: u64 = 16;
/// For how long a replica that must give way may first catch up with its log.
const CATCH_UP: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Eviction {
    replicas: Mutex<BTreeMap<PartitionId, Weak<Replica>>>,
    /// Replicas get room for their series in the order in which they ask.
    queue: tokio::sync::Mutex<()>,
    /// The series of those that have got it, and do not count as awake yet.
    waking_bytes: AtomicU64,
    /// Held by the task that rewrites marked segments.
    absorbing: Arc<tokio::sync::Mutex<()>>,
    /// Held by the task that has outgoing windows give way.
    retiring: Arc<tokio::sync::Mutex<()>>,
}

/// Room for a dormant replica's series, until it has woken.
pub(super) struct Waking<'a>(&'a Eviction, u64);

impl Drop for Waking<'_> {
    fn drop(&mut self) {
        self.0.waking_bytes.fetch_sub(self.1, Relaxed);
    }
}

impl Eviction {
    pub fn register(&self, replica: &Arc<Replica>) {
        self.replicas.lock().insert(replica.id, Arc::downgrade(replica));
    }

    /// For a replica that is being stopped. A weak reference would keep its allocation.
    pub fn unregister(&self, id: PartitionId) {
        self.replicas.lock().remove(&id);
    }

    /// The replicas that are in service, but for some. To hold one delays its removal.
    fn candidates(&self, tried: &BTreeSet<PartitionId>) -> impl Iterator<Item = Arc<Replica>> {
        let replicas = self.replicas.lock();
        let untried = replicas.iter().filter(|(id, _)| !tried.contains(id));
        let all = Vec::from_iter(untried.filter_map(|(_, replica)| replica.upgrade()));
        all.into_iter().filter(|replica| replica.progress.borrow().setback.is_none())
    }

    /// The replicas that hold series, and whose window is the one before their table's latest here.
    fn of_outgoing_windows(&self, tried: &BTreeSet<PartitionId>) -> Vec<Arc<Replica>> {
        let window = |it: &Replica| {
            let partition = it.partition.lock();
            (partition.table, partition.time)
        };
        let mut all = Vec::from_iter(self.candidates(tried).map(|it| (window(&it), it)));
        all.sort_unstable_by_key(|((_, time), _)| time.first);
        let latest = BTreeMap::from_iter(all.iter().map(|&((table, time), _)| (table, time.first)));
        all.retain(|((table, time), it)| {
            time.last.checked_add(1) == Some(latest[table]) && it.holds_series()
        });
        all.into_iter().map(|(_, replica)| replica).collect()
    }

    /// The memory of the series that would give way to new ones.
    pub fn spare_series_bytes(&self) -> u64 {
        self.of_outgoing_windows(&BTreeSet::new())
            .iter()
            .map(|it| it.store.view().series_bytes())
            .sum()
    }

    /// Makes replicas of outgoing windows dormant until the series fit, or none is left that can be.
    async fn retire_outgoing_windows(&self, flushes: &Pool) {
        let mut tried = BTreeSet::new();
        while written_series_bytes() > written_series_limit()
            && let Some(oldest) = self
                .of_outgoing_windows(&tried)
                .into_iter()
                .min_by_key(|it| it.store.view().last_write())
        {
            // Its own tasks will meet any error too, and cope with it.
            let _ = oldest.doze_now(flushes).await;
            tried.insert(oldest.id);
        }
    }

    /// Waits until there is room for so many bytes of series, or no replica is left that could make some.
    pub async fn make_room_for_series(&self, bytes: u64, flushes: &Pool) -> Waking<'_> {
        let (_turn, mut tried) = (self.queue.lock().await, BTreeSet::new());
        let limit = written_series_limit();
        let bytes = bytes.min(limit);
        loop {
            let waking = self.waking_bytes.load(Relaxed);
            if written_series_bytes() + waking + bytes <= limit {
                break;
            } else if waking > 0 {
                // Those may be counted twice, and cannot give way yet.
                sleep(PAUSE).await;
                continue;
            }
            let mut awake = self.of_outgoing_windows(&tried);
            if awake.is_empty() {
                awake.extend(self.candidates(&tried).filter(|it| it.holds_series()));
            }
            let Some(oldest) = awake.into_iter().min_by_key(|it| it.store.view().last_write())
            else {
                break;
            };
            match oldest.doze_now(flushes).await {
                Ok(true) => {}
                Ok(false) => _ = tried.insert(oldest.id),
                // A full disk may pass, and what cannot be flushed stays in memory.
                Err(error) if error.kind == ErrorKind::DiskFull => sleep(CATCH_UP).await,
                Err(_) => _ = tried.insert(oldest.id),
            }
        }
        self.waking_bytes.fetch_add(bytes, Relaxed);
        Waking(self, bytes)
    }

    /// Rewrites marked segments until the replacements take no more than `bytes`, or none is left that can be.
    async fn absorb_replacements(&self, bytes: u64, flushes: &Pool, merges: &Pool) {
        let mut tried = BTreeSet::new();
        while all_replacement_bytes() > bytes {
            let marked = self.candidates(&tried).filter(|it| it.store.replacement_bytes() > 0);
            let Some(most) = marked.max_by_key(|it| it.store.replacement_bytes()) else { return };
            match most.absorb_replacements(flushes, merges).await {
                Ok(true) => {}
                Err(error) if error.kind == ErrorKind::Corrupt => most.quarantine(error),
                // Its own tasks will meet any other error too, and cope with it.
                _ => _ = tried.insert(most.id),
            }
        }
    }
}

impl ReplicaContext {
    /// For a replica that has just applied some writes, before which the node's series took so many bytes. If they
    /// have grown too much, it waits while outgoing windows give way.
    pub(super) async fn make_room_for_new_series(&self, before: u64) {
        let retiring = &self.eviction.retiring;
        if written_series_bytes() <= written_series_limit().max(before) {
            return;
        }
        if let Ok(alone) = retiring.clone().try_lock_owned() {
            let (eviction, flushes) = (self.eviction.clone(), self.flushes.clone());
            tokio::spawn(async move {
                eviction.retire_outgoing_windows(&flushes).await;
                drop(alone);
            });
        }
        while written_series_bytes() > written_series_limit() && retiring.try_lock().is_err() {
            sleep(PAUSE).await;
        }
    }

    /// For a replica that has just made replacements. Has room made for more, and waits while there is none.
    pub(super) async fn make_room_for_replacements(&self) {
        let (limit, absorbing) =
            (Budget::current().total() / REPLACEMENTS_SHARE, &self.eviction.absorbing);
        if all_replacement_bytes() > limit / 2
            && let Ok(alone) = absorbing.clone().try_lock_owned()
        {
            let (eviction, flushes, merges) =
                (self.eviction.clone(), self.flushes.clone(), self.merges.clone());
            tokio::spawn(async move {
                eviction.absorb_replacements(limit / 2, &flushes, &merges).await;
                drop(alone);
            });
        }
        while all_replacement_bytes() > limit && absorbing.try_lock().is_err() {
            sleep(PAUSE).await;
        }
    }
}

impl Replica {
    fn holds_series(&self) -> bool {
        let view = self.store.view();
        !view.is_dormant() && view.series_bytes() > 0
    }

    /// Flushes it and makes it dormant, with nothing applied in between. Says whether that worked.
    async fn doze_now(self: &Arc<Self>, flushes: &Pool) -> Result<bool> {
        let committed = self.group.status().borrow().committed;
        let _ = self.wait_until(|applied| applied.index >= committed, CATCH_UP).await;
        let _paused = self.applying.lock().await;
        if self.progress.borrow().setback.is_some() {
            return Ok(false);
        }
        self.flush(flushes).await?;
        let replica = self.clone();
        blocking(move || replica.store.doze()).await;
        Ok(self.store.view().is_dormant())
    }

    /// Says whether it has freed any.
    async fn absorb_replacements(self: &Arc<Self>, flushes: &Pool, merges: &Pool) -> Result<bool> {
        let (replica, before) = (self.clone(), self.store.stats());
        self.flush(flushes).await?;
        let is_rewritten = merges.run(move || replica.store.absorb_replacements()).await?;
        Ok(is_rewritten || before.buffered_rows > 0)
    }
}

//! Packing, flushing and merging, behind the writes.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use trefoil_model::{ErrorKind, Fence, LogPosition, PartitionId, Result};

use super::Replica;
use super::compaction_throttle::{LONGEST_WAIT, SortOrder, sort_order};
use super::local::{LocalReplicas, ReplicaContext};
use super::memtables::Crowding;
use super::retry::Backoff;
use crate::net::call::{Call, Handlers};
use crate::runtime::clock::wall_time;
use crate::runtime::threads::{Pool, blocking};

/// A memtable that is not full is made durable once writes have paused for this long...
const FLUSH_WHEN_QUIET_FOR: Duration = Duration::from_secs(3);
/// ...and otherwise this often. Until then, no layout helps to find its rows.
const FLUSH_EVERY: Duration = Duration::from_secs(30);
/// A memtable that took this long to fill has room for as long again, so its flush can give way to queries.
const UNHURRIED_FROM: Duration = Duration::from_secs(2);
/// A packed spell waits for its late rows for about this long. Each replica picks a time of its own, since the spells
/// of all end together.
const SETTLE_AFTER: Range<Duration> = Duration::from_secs(240)..Duration::from_secs(360);
/// While the node's packed chunks take much memory, it waits only for batches that are a little late.
const SETTLE_SOON_AFTER: Duration = Duration::from_secs(30);
/// After so long without a flush, packed chunks are flushed, merging stops waiting for late rows, and the store goes dormant.
const AT_REST_AFTER: Duration = Duration::from_secs(60);
/// A replica at rest is told the time this often, for as long as it has pages that will grow old.
const PAGES_CHECKED_EVERY: Duration = Duration::from_secs(10 * 60);
/// The backlog of merges, in segments, from which a replica is overdue: that of two spells.
const HURRY_FROM: u64 = 16;
/// Work that is no part of the backlog, such as gathering an hour, is spread over up to this much longer.
const LEISURE: Duration = Duration::from_secs(15 * 60);
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(30);

/// Has a node flush its replicas of these partitions, up to the fences, and finish merging them.
#[derive(Serialize, Deserialize)]
pub(crate) struct Tidy(pub Vec<(PartitionId, Fence)>);

impl Call for Tidy {
    type Reply = Result<()>;
    const NAME: &'static str = "tidy";
    const TIMEOUT: Duration = Duration::from_secs(3600);
}

pub(super) fn serve(local: &Arc<LocalReplicas>, handlers: &mut Handlers) {
    handlers.serve(local, |local, Tidy(partitions)| async move {
        let tidy = |(partition, fence)| tidy(local.clone(), partition, fence);
        futures::stream::iter(partitions).map(tidy).buffer_unordered(8).try_collect().await
    });
}

async fn tidy(local: Arc<LocalReplicas>, partition: PartitionId, fence: Fence) -> Result<()> {
    // A replica that is out of service has nothing to tidy.
    let Ok(replica) = local.replica(partition).await else { return Ok(()) };
    if let Err(error) = replica.view(Some(fence), CATCH_UP_PATIENCE).await {
        let serves = local
            .replica(partition)
            .await
            .is_ok_and(|it| Arc::ptr_eq(&it, &replica) && it.progress.borrow().setback.is_none());
        return if serves { Err(error) } else { Ok(()) };
    }
    replica.flush(&local.context.flushes).await?;
    // If the files are damaged later, only the log can tell how far they had got.
    replica.group.save_commit().await?;
    replica.come_to_rest().await;
    match replica.merge(&local.context, true).await {
        Err(error) if error.kind == ErrorKind::Corrupt => replica.quarantine(error),
        outcome => outcome?,
    }
    Ok(())
}

impl Replica {
    pub(super) async fn keep_flushing(self: &Arc<Self>, context: &ReplicaContext) -> Result<()> {
        let (mut progress, mut backoff) = (self.progress.subscribe(), Backoff::default());
        // Replicas that began together would otherwise flush together, and crowd out the queries.
        let phase = Instant::now() + FLUSH_EVERY.mul_f64(rand::random());
        loop {
            let flushed = self.store.stats().flushed;
            // The store also flushes for reasons of its own.
            self.recharge();
            // The first parts of a write fill the memtable, and do not move the position.
            let has_rows = || self.store.buffer_bytes() > 0;
            let _ = progress.wait_for(|now| now.applied.index > flushed || has_rows()).await;
            let _in_use = context.memtables.count_one();
            let began = Instant::now();
            let turn = next_turn(phase, began);
            while !context.memtables.wants_flush(&self.store)
                && !self.awaits_flush.load(Ordering::Relaxed)
                && !self.group.status().borrow().wants_release
                && !self.group.status().borrow().is_overdue
                && Instant::now() < turn
                && tokio::time::timeout(FLUSH_WHEN_QUIET_FOR, progress.changed()).await.is_ok()
            {
            }
            self.until_sound().await;
            let is_hurried = began.elapsed() < UNHURRIED_FROM
                || self.awaits_flush.load(Ordering::Relaxed)
                || self.group.status().borrow().wants_release;
            let pool = if is_hurried { &context.flushes } else { &context.unhurried_flushes };
            self.cope(self.pack(pool, context).await, &mut backoff).await?;
        }
    }

    /// Makes the memtable durable, once there is room for more packed chunks.
    async fn pack(self: &Arc<Self>, pool: &Pool, context: &ReplicaContext) -> Result<()> {
        loop {
            let patience = match context.memtables.crowding(&self.store) {
                Crowding::Overfull => None,
                Crowding::Full => Some(Duration::ZERO),
                Crowding::Roomy | Crowding::Tight => break,
            };
            if !self.settle(patience, &context.flushes, context).await? {
                break;
            }
        }
        // Many replicas may be waiting for the pool, so each decides only in its turn.
        let (memtables, replica) = (context.memtables.clone(), self.clone());
        let pack = move || {
            replica.save_with(match memtables.is_packing_closed() {
                true => trefoil_store::Replica::flush,
                false => trefoil_store::Replica::pack,
            })?;
            memtables.note_packed(replica.id, replica.store.packed_bytes());
            Ok(())
        };
        pool.run(pack).await
    }

    /// Counts the packed chunks that a copy has brought, and settles them if the node has too many. The copy keeps
    /// its turn meanwhile, so copies cannot bring them faster than that. A failure is left to [`Self::keep_settling`].
    pub(super) async fn settle_copied_packs(self: &Arc<Self>, context: &ReplicaContext) {
        context.memtables.note_packed(self.id, self.store.packed_bytes());
        while context.memtables.is_packing_closed()
            && let Ok(true) = self.settle(None, &context.flushes, context).await
        {}
    }

    /// Writes each packed spell to a segment when its time has come, and all of them once rows have stopped coming.
    pub(super) async fn keep_settling(self: &Arc<Self>, context: &ReplicaContext) -> Result<()> {
        let (mut flushes, mut backoff) = (self.flushes.subscribe(), Backoff::default());
        let (usual, _counted) =
            (rand::random_range(SETTLE_AFTER), context.memtables.count_packed(self.id));
        let mut is_at_rest = false;
        loop {
            self.until_sound().await;
            context.memtables.note_packed(self.id, self.store.packed_bytes());
            let patience = match context.memtables.crowding(&self.store) {
                Crowding::Roomy => usual,
                _ => SETTLE_SOON_AFTER,
            };
            // A start opens all the packs that the disk has, however many those are.
            let is_excess = context.memtables.has_excess_of_packs();
            let patience = (!is_at_rest && !is_excess).then_some(patience);
            let outcome = self.settle(patience, &context.merges, context).await;
            if let Ok(false) = outcome {
                let rest = tokio::time::sleep(AT_REST_AFTER);
                is_at_rest = tokio::select! {
                    _ = flushes.changed() => false,
                    () = rest, if self.store.packed_bytes() > 0 => true,
                };
            }
            is_at_rest &= self.store.buffer_bytes() == 0;
            self.cope(outcome.map(drop), &mut backoff).await?;
        }
    }

    /// Says whether any spell was due.
    async fn settle(
        self: &Arc<Self>,
        patience: Option<Duration>,
        pool: &Pool,
        context: &ReplicaContext,
    ) -> Result<bool> {
        if !self.store.wants_settling(patience) {
            return Ok(false);
        }
        let replica = self.clone();
        let settled = pool.run(move || replica.writing(|store| store.settle(patience))).await?;
        context.memtables.note_packed(self.id, self.store.packed_bytes());
        self.flushes.send_replace(());
        Ok(settled)
    }

    pub(super) async fn keep_merging(self: &Arc<Self>, context: &ReplicaContext) -> Result<()> {
        let (mut flushes, mut backoff) = (self.flushes.subscribe(), Backoff::default());
        let mut is_at_rest = false;
        loop {
            let outcome = self.merge(context, false).await;
            if outcome.is_ok() {
                let pause = if is_at_rest { PAGES_CHECKED_EVERY } else { AT_REST_AFTER };
                tokio::select! {
                    _ = flushes.changed() => is_at_rest = false,
                    () = tokio::time::sleep(pause), if !is_at_rest || self.store.has_pages() => {
                        let replica = self.clone();
                        if is_at_rest {
                            blocking(move || replica.store.set_time(wall_time())).await;
                        } else {
                            self.come_to_rest().await;
                            blocking(move || replica.store.doze()).await;
                        }
                        is_at_rest = true;
                    }
                }
            }
            self.cope(outcome, &mut backoff).await?;
        }
    }

    fn sort_order(&self) -> SortOrder {
        let next = self.store.most_wanted_unsorted().unwrap_or_default();
        sort_order(next, self.copy_rank.load(Ordering::Relaxed))
    }

    async fn come_to_rest(self: &Arc<Self>) {
        let replica = self.clone();
        blocking(move || replica.store.come_to_rest()).await;
    }

    pub(super) async fn flush(self: &Arc<Self>, pool: &Pool) -> Result<()> {
        let replica = self.clone();
        pool.run(move || replica.save_with(trefoil_store::Replica::flush)).await
    }

    /// Makes all that has been applied durable in one way or the other, and lets the log go up to there.
    fn save_with(&self, save: fn(&trefoil_store::Replica) -> Result<LogPosition>) -> Result<()> {
        self.group.release(self.writing(save)?.index);
        self.recharge();
        self.flushes.send_replace(());
        Ok(())
    }

    /// Runs work that writers may be waiting for, and notes whether the disk had room for it.
    fn writing<T>(&self, work: impl FnOnce(&trefoil_store::Replica) -> Result<T>) -> Result<T> {
        let outcome = self.activity.during(|| work(&self.store));
        let lacks_room = outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::DiskFull);
        self.lacks_room.store(lacks_room, Ordering::Relaxed);
        outcome
    }

    /// Merges until nothing is due, giving other replicas their turn between pieces.
    ///
    /// It is [throttled](super::compaction_throttle), unless somebody waits for it, it is cheap,
    /// or it is overdue. Overdue merges do not give way to queries either, since each segment that they
    /// leave makes those dearer.
    pub(super) async fn merge(
        self: &Arc<Self>,
        context: &ReplicaContext,
        is_awaited: bool,
    ) -> Result<()> {
        let (mut flushes, deadline) = (self.flushes.subscribe(), Instant::now() + LONGEST_WAIT);
        while self.store.wants_merge() && !self.is_quarantined() {
            let is_copy =
                || !self.store.defers_sorting() && self.store.stats().foreign_segments > 0;
            let is_overdue = || match self.store.merge_backlog() {
                0 => false,
                backlog => backlog >= HURRY_FROM || Instant::now() >= deadline && !is_copy(),
            };
            let is_urgent = || is_awaited || self.store.wants_cheap_merge() || is_overdue();
            let has_backlog = self.store.merge_backlog() > 0;
            let rests_until = if has_backlog { deadline } else { deadline + LEISURE };
            let mut turn = tokio::select! {
                biased;
                _ = flushes.wait_for(|()| is_urgent() || is_copy()) => None,
                turn = context.throttle.turn(rests_until) => Some(turn),
                () = tokio::time::sleep_until(deadline), if has_backlog => None,
            };
            if is_copy() && !self.store.wants_cheap_merge() && !is_overdue() {
                let turn = || async {
                    match is_awaited {
                        true => None,
                        false => Some(context.throttle.turn_to_sort(self.sort_order()).await),
                    }
                };
                if self.sort(&context.sorts, usize::MAX, turn).await? {
                    continue;
                }
            }
            let pool = if is_overdue() { &context.hurried_merges } else { &context.merges };
            let replica = self.clone();
            let (merged, waited) = pool.run(move || with_waits(|| replica.store.merge())).await;
            turn.iter_mut().for_each(|turn| turn.waited = waited);
            if !merged? {
                break;
            }
        }
        Ok(())
    }

    /// Sorts up to so many segments side by side, each once it has its `turn`, and says whether there was any.
    pub(super) async fn sort<Turn: Future>(
        self: &Arc<Self>,
        pool: &Pool,
        most: usize,
        turn: impl Fn() -> Turn,
    ) -> Result<bool> {
        let sort = |_| {
            let (replica, turn) = (self.clone(), turn());
            let job = move || trefoil_resources::in_spare_time(|| replica.store.sort());
            async move { pool.run_in_turn(turn.await, job).await }
        };
        let unsorted = self.store.stats().foreign_segments as usize;
        let outcomes = join_all((0..unsorted.clamp(1, most.min(pool.width))).map(sort)).await;
        outcomes.into_iter().try_fold(false, |any, outcome| Ok(any | outcome?))
    }
}

/// Runs a job, and says for how much of that time its thread did not run.
fn with_waits<T>(job: impl FnOnce() -> T) -> (T, Duration) {
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let (before, began, outcome) = (used(), std::time::Instant::now(), job());
    (outcome, began.elapsed().saturating_sub(used().saturating_sub(before)))
}

/// The first moment after `now` that is a whole number of [`FLUSH_EVERY`] from `phase`.
fn next_turn(phase: Instant, now: Instant) -> Instant {
    let turns = now.checked_duration_since(phase).map(|since| since.div_duration_f64(FLUSH_EVERY));
    phase + FLUSH_EVERY * turns.map_or(0, |turns| turns as u32 + 1)
}

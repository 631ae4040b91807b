//! Refusing new series that the node has no room for.
//!
//! A replica that takes writes keeps all its series in memory, and must apply whatever its log has. So
//! the leader refuses a write that would add too many. It judges by its own node, and by what its peers
//! last said. Rows of series that a partition has already are never refused.
//!
//! Series count only once they are applied, so the room for them is claimed until then. Or else the writes
//! to many partitions could each take all that is left.
//!
//! Staged parts add their series only when they are published, which cannot be refused. So their room stays claimed until
//! then. Their coordinator also adds up what all the leaders have admitted for each node.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use trefoil_cluster::NO_ROOM_FOR_SERIES;
use trefoil_model::{Error, ErrorKind, PartitionId, Parts, Result, TransactionId};
use trefoil_resources::Budget;
use trefoil_store::{CountedSeries, written_series_bytes};

use super::Replica;
use super::local::ReplicaContext;
use crate::runtime::threads::blocking;

/// Series may take this share of the budget. Flushing and merging them takes about as much again.
const BUDGET_SHARE: u64 = 3;
/// No write's series take more than so many times its own memory.
const MOST_GROWTH: u64 = 5;
/// A smaller write is looked at without waiting for a turn.
const SMALL_BYTES: usize = 1 << 20;
/// How long a write waits for others' claims to be settled, and how often it looks.
const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(20);
/// While a node's staged parts claim less than this share of its room, small ones are not looked at.
const GUESSED_SHARE: u64 = 16;

/// The bytes of all a node's claims, for writes and for staged parts.
#[derive(Default)]
pub(super) struct Claims {
    written: Arc<AtomicU64>,
    staged: Arc<AtomicU64>,
    /// What each transaction has of the latter.
    by_transaction: Mutex<BTreeMap<TransactionId, Weak<AtomicU64>>>,
}

/// Room for the series of a write that this node has admitted, and not applied yet.
pub(super) struct Claim(u64, Arc<AtomicU64>);

impl Claims {
    /// The other leaders may be admitting as much for this node, so earlier claims count for each replica.
    fn within(&self, room: u64, bytes: u64, replicas: u64) -> Option<Claim> {
        let room = room.saturating_sub(self.staged.load(Relaxed));
        Claim::if_it_fits(bytes, &self.written, |all| bytes + replicas * all <= room)
    }

    fn of_transaction(&self, transaction: TransactionId) -> Arc<AtomicU64> {
        let mut all = self.by_transaction.lock();
        all.get(&transaction).and_then(Weak::upgrade).unwrap_or_else(|| {
            let first = Arc::default();
            all.retain(|_, it| it.strong_count() > 0);
            all.insert(transaction, Arc::downgrade(&first));
            first
        })
    }

    fn staged_within(&self, room: u64, bytes: u64) -> Option<Claim> {
        Claim::if_it_fits(bytes, &self.staged, |all| bytes + all <= room)
    }
}

impl Claim {
    /// Adds to a `total`, if the bytes that it has already pass the test.
    fn if_it_fits(bytes: u64, total: &Arc<AtomicU64>, fits: impl Fn(u64) -> bool) -> Option<Self> {
        let add = |all: u64| (bytes == 0 || fits(all)).then_some(all + bytes);
        total.fetch_update(Relaxed, Relaxed, add).ok().map(|_| Self(bytes, total.clone()))
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.1.fetch_sub(self.0, Relaxed);
    }
}

/// The new series of the parts that this leader has staged, for each open transaction.
#[derive(Default)]
pub(super) struct StagedSeries(Mutex<BTreeMap<TransactionId, NewSeries>>);

/// Dropping it gives their room back.
#[derive(Default)]
pub(super) struct NewSeries {
    claims: Vec<Claim>,
    /// The bytes of those that were found in the rows, and not just guessed.
    measured: u64,
    /// Their hashes, so that a series counts once however many parts have it.
    counted: CountedSeries,
}

/// How much memory a transaction's new series will take in a partition, and how much its nodes have for new ones.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Growth {
    pub bytes: u64,
    pub room: u64,
}

impl StagedSeries {
    pub fn take(&self, transaction: TransactionId) -> Option<NewSeries> {
        self.0.lock().remove(&transaction)
    }

    fn of<T>(&self, transaction: TransactionId, work: impl FnOnce(&mut NewSeries) -> T) -> T {
        work(self.0.lock().entry(transaction).or_default())
    }

    /// Forgets the transactions that are no longer `staged`, as when another leader has ended them.
    pub fn keep_only(&self, staged: &[TransactionId]) {
        self.0.lock().retain(|it, _| staged.contains(it));
    }
}

/// How many more bytes this node's series may take.
pub(super) fn room(context: &ReplicaContext) -> u64 {
    let (share, written) = (Budget::current().total() / BUDGET_SHARE, written_series_bytes());
    // Finding those that would [give way](super::eviction) takes a look at every replica.
    let spare = if written > share / 2 { context.eviction.spare_series_bytes() } else { 0 };
    share.saturating_sub(written.saturating_sub(spare))
}

impl Replica {
    /// How many more bytes this replica's series may take.
    fn room_for_series(&self, context: &ReplicaContext) -> u64 {
        // A dormant partition does not count, and could otherwise outgrow the node a step at a time.
        let own = self.store.view().series_bytes();
        room(context).min((Budget::current().total() / BUDGET_SHARE).saturating_sub(own))
    }

    /// Claims room for the series of rows that are to be staged, unless the transaction has claimed it already.
    pub(super) async fn count_staged_series(
        &self,
        transaction: TransactionId,
        rows: &Parts,
        context: &ReplicaContext,
    ) -> Result<Growth> {
        let (staged, claims) = (&self.inbox.staged_series, &context.claims);
        let of_peers = || self.peers_room_for_series().unwrap_or(u64::MAX);
        let least_room = || of_peers().min(self.room_for_series(context));
        let keep = |claim: Claim, measured: u64| {
            let bytes = staged.of(transaction, |it| {
                it.claims.extend((claim.0 > 0).then_some(claim));
                it.measured += measured;
                it.measured
            });
            Growth { bytes, room: of_peers().min(room(context)) }
        };
        let most = MOST_GROWTH * rows.decoded_bytes() as u64;
        if let Some(claim) = claims.staged_within(least_room() / GUESSED_SHARE, most) {
            return Ok(keep(claim, 0));
        }

        // The hashes are put back only with their claim.
        let mut counted = staged.of(transaction, |it| std::mem::take(&mut it.counted));
        let (view, sent) = (self.store.view(), rows.clone());
        let is_quick = view.is_at_hand() && rows.decoded_bytes() < SMALL_BYTES;
        let measure = move || {
            let enough = Budget::current().total() / BUDGET_SHARE;
            (view.growth_of_series(&sent, enough, &mut counted).unwrap_or(0), counted)
        };
        let (growth, counted) = match is_quick {
            true => blocking(measure).await,
            false => context.comparisons.run(measure).await,
        };
        // To wait for the transaction's own claims, in this partition or another, would be of no use.
        let own = claims.of_transaction(transaction);
        let needed = || if growth > 0 { own.load(Relaxed) + growth } else { 0 };
        let claim = |room| claims.staged_within(room, growth);
        let claim = self.wait_for_room(needed, claim, context).await?;
        staged.of(transaction, |it| {
            it.counted = counted;
            it.claims.extend(Claim::if_it_fits(growth, &own, |_| true).filter(|_| growth > 0));
        });
        Ok(keep(claim, growth))
    }

    pub(super) async fn claim_room_for_series(
        &self,
        rows: &Parts,
        context: &ReplicaContext,
    ) -> Result<Claim> {
        let least_room =
            self.peers_room_for_series().unwrap_or(u64::MAX).min(self.room_for_series(context));
        let replicas = self.partition.lock().replicas.len() as u64;
        let most = MOST_GROWTH * rows.decoded_bytes() as u64;
        if let Some(claim) = context.claims.within(least_room, most, replicas) {
            return Ok(claim);
        }
        let (view, sent) = (self.store.view(), rows.clone());
        let is_quick = view.is_at_hand() && rows.decoded_bytes() < SMALL_BYTES;
        let measure = move || {
            view.growth_of_series(
                &sent,
                Budget::current().total() / BUDGET_SHARE,
                &mut CountedSeries::default(),
            )
        };
        let growth = match is_quick {
            true => blocking(measure).await,
            false => context.comparisons.run(measure).await,
        };
        // If that cannot be told, as when the store is damaged, the log goes on without it.
        let growth = growth.unwrap_or(0);
        self.wait_for_room(|| growth, |room| context.claims.within(room, growth, replicas), context)
            .await
    }

    /// Makes a claim, given the room, once others' claims allow it. Fails at once if `growth` bytes would not fit without those.
    async fn wait_for_room(
        &self,
        growth: impl Fn() -> u64,
        claim: impl Fn(u64) -> Option<Claim>,
        context: &ReplicaContext,
    ) -> Result<Claim> {
        let room = || self.room_for_series(context);
        let least_room = || self.peers_room_for_series().unwrap_or(u64::MAX).min(room());
        if least_room() < growth() && growth() <= room() {
            // The peers were last asked at the write before this, which may be long ago.
            self.ask_peers(&context.peers).await;
        }
        let began = Instant::now();
        while growth() <= least_room() {
            if let Some(claim) = claim(least_room()) {
                return Ok(claim);
            } else if began.elapsed() > PATIENCE {
                return Err(ErrorKind::Overloaded.error("too many new series are coming at once"));
            }
            tokio::time::sleep(PAUSE).await;
        }
        Err(no_room_for_series(self.id))
    }
}

pub(crate) fn no_room_for_series(partition: PartitionId) -> Error {
    ErrorKind::OutOfMemory
        .error(format!(
            "a node of partition {partition} {NO_ROOM_FOR_SERIES}: those of the partitions that \
                 are being written may take a third of its --memory"
        ))
        .with_hint(
            "Keep ids that are new in each row out of the primary key, or give the nodes more \
                 memory. A partition stops counting a minute after its last write.",
        )
}

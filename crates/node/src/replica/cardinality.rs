//! Refusing new series that the node has no room for.
//!
//! A replica that takes writes keeps all its series in memory, and must apply whatever its log has. So
//! the leader refuses a write that would add too many. It judges by its own node, and by what its peers
//! last said. Rows of series that a partition has already are never refused.
//!
//! Series count only once they are applied, so the room for them is claimed until then. Or else the writes
//! to many partitions could each take all that is left.
//!
//! Staged parts add their series only when they are published, which cannot be refused. So the leader adds up the new
//! series of all that a partition has staged, and refuses the part that takes them past the room.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use trefoil_model::{Error, ErrorKind, Parts, Result, TransactionId};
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

/// The bytes of all a node's claims.
#[derive(Default)]
pub(super) struct Claims(Arc<AtomicU64>);

/// Room for the series of a write that this node has admitted, and not applied yet.
pub(super) struct Claim(u64, Arc<AtomicU64>);

impl Claims {
    /// The other leaders may be admitting as much for this node, so earlier claims count for each replica.
    fn within(&self, room: u64, bytes: u64, replicas: u64) -> Option<Claim> {
        let add = |all: u64| (bytes == 0 || bytes + replicas * all <= room).then_some(all + bytes);
        self.0.fetch_update(Relaxed, Relaxed, add).ok().map(|_| Claim(bytes, self.0.clone()))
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

#[derive(Default)]
struct NewSeries {
    bytes: u64,
    /// Their hashes, so that a series counts once however many parts have it.
    counted: CountedSeries,
}

impl StagedSeries {
    pub fn forget(&self, transaction: TransactionId) {
        self.0.lock().remove(&transaction);
    }

    /// Forgets the transactions that are no longer `staged`, as when another leader has ended them.
    pub fn keep_only(&self, staged: &[TransactionId]) {
        self.0.lock().retain(|it, _| staged.contains(it));
    }

    fn bytes(&self) -> u64 {
        self.0.lock().values().map(|it| it.bytes).sum()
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

    /// Fails if there would be no room for the series of these rows, together with those that are staged already.
    pub(super) async fn count_staged_series(
        &self,
        transaction: TransactionId,
        rows: &Parts,
        context: &ReplicaContext,
    ) -> Result<()> {
        let staged = &self.inbox.staged_series;
        let least_room =
            || self.peers_room_for_series().unwrap_or(u64::MAX).min(self.room_for_series(context));
        let NewSeries { bytes, mut counted } =
            staged.0.lock().remove(&transaction).unwrap_or_default();
        let most = MOST_GROWTH * rows.decoded_bytes() as u64;
        // A small transaction is taken to have only new series, which saves looking at its rows.
        if most == 0
            || (bytes + most < SMALL_BYTES as u64 && staged.bytes() + bytes + most <= least_room())
        {
            staged.0.lock().insert(transaction, NewSeries { bytes: bytes + most, counted });
            return Ok(());
        }
        // The count stands if this call is dropped.
        staged.0.lock().insert(transaction, NewSeries { bytes, ..NewSeries::default() });
        let (view, sent) = (self.store.view(), rows.clone());
        let measure = move || {
            let enough = Budget::current().total() / BUDGET_SHARE;
            (view.growth_of_series(&sent, enough, &mut counted).unwrap_or(0), counted)
        };
        let (growth, counted) = context.comparisons.run(measure).await;
        let fits = || growth == 0 || staged.bytes() + growth <= least_room();
        if !fits() {
            self.ask_peers(&context.peers).await;
        }
        if !fits() {
            return Err(self.has_no_room_for_series());
        }
        staged.0.lock().insert(transaction, NewSeries { bytes: bytes + growth, counted });
        Ok(())
    }

    pub(super) async fn claim_room_for_series(
        &self,
        rows: &Parts,
        context: &ReplicaContext,
    ) -> Result<Claim> {
        let room = || self.room_for_series(context);
        let least_room = || self.peers_room_for_series().unwrap_or(u64::MAX).min(room());
        let replicas = self.partition.lock().replicas.len() as u64;
        let claim = |bytes| context.claims.within(least_room(), bytes, replicas);
        if let Some(claim) = claim(MOST_GROWTH * rows.decoded_bytes() as u64) {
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
        if least_room() < growth && growth <= room() {
            // The peers were last asked at the write before this, which may be long ago.
            self.ask_peers(&context.peers).await;
        }
        let began = Instant::now();
        while growth <= least_room() {
            if let Some(claim) = claim(growth) {
                return Ok(claim);
            } else if began.elapsed() > PATIENCE {
                return Err(ErrorKind::Overloaded.error("too many new series are coming at once"));
            }
            tokio::time::sleep(PAUSE).await;
        }
        Err(self.has_no_room_for_series())
    }

    fn has_no_room_for_series(&self) -> Error {
        ErrorKind::OutOfMemory
            .error(format!(
                "a node of partition {} has no room for more series: those of the partitions that \
                 are being written may take a third of its --memory",
                self.id
            ))
            .with_hint(
                "Keep ids that are new in each row out of the primary key, or give the nodes more \
                 memory. A partition stops counting a minute after its last write.",
            )
    }
}

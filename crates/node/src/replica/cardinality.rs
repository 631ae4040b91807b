//! Refusing new series that the node has no room for.
//!
//! A replica that takes writes keeps all its series in memory, and must apply whatever its log has. So
//! the leader refuses a write that would add too many. It judges by its own node, and by what its peers
//! last said. Rows of series that a partition has already are never refused.
//!
//! Series count only once they are applied, so the room for them is claimed until then. Or else the writes
//! to many partitions could each take all that is left.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::Instant;
use trefoil_model::{ErrorKind, Parts, Result};
use trefoil_resources::Budget;
use trefoil_store::written_series_bytes;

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

/// How many more bytes this node's series may take.
pub(super) fn room(context: &ReplicaContext) -> u64 {
    let (share, written) = (Budget::current().total() / BUDGET_SHARE, written_series_bytes());
    // Finding those that would [give way](super::eviction) takes a look at every replica.
    let spare = if written > share / 2 { context.eviction.spare_series_bytes() } else { 0 };
    share.saturating_sub(written.saturating_sub(spare))
}

impl Replica {
    pub(super) async fn claim_room_for_series(
        &self,
        rows: &Parts,
        context: &ReplicaContext,
    ) -> Result<Claim> {
        // A dormant partition does not count, and could otherwise outgrow the node a step at a time.
        let own = self.store.view().series_bytes();
        let room =
            || room(context).min((Budget::current().total() / BUDGET_SHARE).saturating_sub(own));
        let least_room = || self.peers_room_for_series().unwrap_or(u64::MAX).min(room());
        let replicas = self.partition.lock().replicas.len() as u64;
        let claim = |bytes| context.claims.within(least_room(), bytes, replicas);
        if let Some(claim) = claim(MOST_GROWTH * rows.decoded_bytes() as u64) {
            return Ok(claim);
        }
        let (view, sent) = (self.store.view(), rows.clone());
        let is_quick = view.is_at_hand() && rows.decoded_bytes() < SMALL_BYTES;
        let measure =
            move || view.growth_of_series(&sent, Budget::current().total() / BUDGET_SHARE);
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
        Err(ErrorKind::OutOfMemory
            .error(format!(
                "a node of partition {} has no room for more series: those of the partitions that \
                 are being written may take a third of its --memory",
                self.id
            ))
            .with_hint(
                "Keep ids that are new in each row out of the primary key, or give the nodes more \
                 memory. A partition stops counting a minute after its last write.",
            ))
    }
}

//! A replica's part in the node's [account of memtables](super::memtables): it takes room before it applies rows, and
//! holds it until they are flushed.
//!
//! Room comes back by flushes alone, which wait for no replica's applying. It is taken last, after the room for series and
//! the turn at large writes, and is never held while those are waited for. So waiting for it cannot deadlock.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::timeout;
use trefoil_model::LogIndex;
use trefoil_resources::Charge;

use super::Replica;
use super::memtables::Memtables;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Once no flush has ended for this long, a replica that a query waits for may overdraw the account.
const STALLED_AFTER: Duration = Duration::from_secs(1);

impl Replica {
    /// Makes its charge what its memtable takes now.
    ///
    /// A store that is out of service is neither applied to nor flushed, so nobody must wait for its memory.
    pub(super) fn recharge(&self) {
        let mut charge = self.charge.lock();
        let is_in_service = self.progress.borrow().setback.is_none();
        charge.set(if is_in_service { self.store.buffer_bytes() } else { 0 });
    }

    /// Waits for room for the entry after `applied`, or until the store must be repaired or copied.
    ///
    /// Meanwhile it counts as full, which holds its writers back. It counts as advancing too, for as long as the node's
    /// flushes do, so that writers and queries are not refused for a queue that is getting shorter.
    pub(super) async fn await_room(
        &self,
        bytes: usize,
        applied: LogIndex,
        memtables: &Memtables,
    ) -> Option<Charge> {
        let (mut room, mut seen) =
            (pin!(memtables.account.take(bytes)), memtables.account.last_lowered());
        self.awaits_flush.store(true, Relaxed);
        self.progress.send_modify(|_| {});
        loop {
            let last_flush = memtables.account.last_lowered();
            if std::mem::replace(&mut seen, last_flush) < last_flush {
                self.progress.send_modify(|now| now.advances += 1);
            } else if applied < *self.overdue.borrow()
                && last_flush.is_none_or(|it| it.elapsed() >= STALLED_AFTER)
                && let Some(charge) = memtables.overdraw(bytes)
            {
                return Some(charge);
            }
            if let Ok(charge) = timeout(LOOK_EVERY, &mut room).await {
                return Some(charge);
            }
            if self.is_quarantined() || self.group.status().borrow().needs_checkpoint.is_some() {
                return None;
            }
        }
    }
}

//! Waiting until a replica holds every write that a query must see.
//!
//! A query usually names the last such write by its stamp, and the replica just waits until it has
//! applied that or a later one. But a stamp may have been thrown away, or be only a bound. So a
//! replica that sees no such write has the leader place a fence, and waits for that instead.
//!
//! A fence is good up to the stamp that it was placed for. The replica remembers its
//! last one, so a partition that takes no writes is fenced once, however often it is read.

use std::time::Duration;

use parking_lot::Mutex;
use trefoil_model::{Fence, LogIndex, Result, Stamp, Threshold};
use trefoil_store::View;

use super::lead::{Firmness, PlaceFence};
use super::{Progress, Replica};
use crate::net::leaders::{GroupMembers, Leaders};

/// How long a write may take from its stamp to this replica, before a fence is placed as well.
const WRITE_PATIENCE: Duration = Duration::from_millis(20);

/// How long a query waits for a flush, before the memtable is [overdrawn](super::memtables) for it.
const FLUSH_PATIENCE: Duration = Duration::from_secs(1);

/// The fences that a replica has had placed for its readers.
#[derive(Default)]
pub(super) struct OwnFences {
    /// The highest stamp that a reader has come with, which has therefore been issued.
    wanted: Mutex<Stamp>,
    /// The last fence, and the stamp up to which it is good.
    last: Mutex<Option<(Stamp, Fence)>>,
    /// Held while one is placed, so that those who come meanwhile share the next.
    turn: tokio::sync::Mutex<()>,
}

impl OwnFences {
    fn good_for(&self, stamp: Stamp) -> Option<Fence> {
        self.last.lock().filter(|&(good_to, _)| stamp <= good_to).map(|(_, fence)| fence)
    }
}

impl Replica {
    /// The replica once it has reached `threshold`.
    pub async fn view_at(
        &self,
        threshold: Threshold,
        leaders: &Leaders,
        patience: Duration,
    ) -> Result<View> {
        let (stamp, delay) = match threshold {
            Threshold::Fence(fence) => return self.view_for_query(fence, patience).await,
            Threshold::Write(stamp) => (stamp, Some(WRITE_PATIENCE)),
            Threshold::Stamp(stamp) => (stamp, None),
        };
        // The store also knows of writes from before a restart, and of those that came with a checkpoint.
        let has_it =
            |now: &Progress| now.last_write >= stamp || self.store.view().last_write() >= stamp;
        let written = self.wait_for_progress(has_it, patience);
        let fenced = async {
            if let Some(delay) = delay.filter(|_| self.own_fences.good_for(stamp).is_none()) {
                tokio::time::sleep(delay).await;
            }
            self.view_for_query(self.fence_for(stamp, leaders).await?, patience).await
        };
        tokio::select! {
            biased;
            outcome = written => outcome.map(|()| self.store.view()),
            view = fenced => view,
        }
    }

    /// Waits as a query does, until the replica has applied a committed entry.
    pub(super) async fn wait_for_entry(&self, index: LogIndex, patience: Duration) -> Result<()> {
        self.insisting_on(index, self.wait_until(|applied| applied.index >= index, patience)).await
    }

    async fn view_for_query(&self, fence: Fence, patience: Duration) -> Result<View> {
        self.insisting_on(fence.index, self.view(Some(fence), patience)).await
    }

    /// Has the entries up to `index` applied even to a full memtable, if the wait for them lasts.
    async fn insisting_on<T>(
        &self,
        index: LogIndex,
        wait: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let insist = || self.overdue.send_modify(|last| *last = index.max(*last));
        let insisting = async {
            tokio::time::sleep(FLUSH_PATIENCE).await;
            insist();
            std::future::pending().await
        };
        let outcome = tokio::select! {
            biased;
            outcome = wait => outcome,
            never = insisting => never,
        };
        // A replica on a full disk sends the query away at once, and can be ready for the next.
        outcome.inspect_err(|_| insist())
    }

    async fn fence_for(&self, stamp: Stamp, leaders: &Leaders) -> Result<Fence> {
        let fences = &self.own_fences;
        if let Some(fence) = fences.good_for(stamp) {
            return Ok(fence);
        }
        {
            let mut wanted = fences.wanted.lock();
            *wanted = stamp.max(*wanted);
        }
        let _turn = fences.turn.lock().await;
        if let Some(fence) = fences.good_for(stamp) {
            return Ok(fence);
        }
        let good_to = *fences.wanted.lock();
        let group_members = GroupMembers::from(&**self.partition.lock());
        let call = PlaceFence(self.id, Firmness::Confirmed, good_to);
        let placed = leaders.ask(&group_members, &call).await;
        let fence = placed.map_err(|unconfirmed| unconfirmed.error)?;
        *fences.last.lock() = Some((good_to, fence));
        Ok(fence)
    }
}

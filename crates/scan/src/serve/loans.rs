//! Bounding the series of dormant replicas that scans hold.
//!
//! Their cache has a bound, but a scan keeps a dictionary for as long as it reads, which a slow client can
//! make very long. So a scan borrows room for each, and waits while there is none. Scans of one partition
//! share its dictionary, and so they share the loan. A scan of a replica that is awake holds nothing between
//! batches, and borrows only if it goes on after the replica has become dormant.
//!
//! A scan never waits for a loan that only its own progress would end. But two scans of one query may
//! wait for each other, and idle cursors for nothing. So once no loan has ended for a while, there is a second
//! share to borrow from, and in the end a refusal.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use trefoil_model::{ErrorKind, PartitionId, Result};
use trefoil_resources::Budget;
use trefoil_store::View;

/// Each of the two shares is this part of the budget, or else one dictionary.
const SHARE: u64 = 8;
const OVERDRAW_AFTER: Duration = Duration::from_secs(2);
const REFUSE_AFTER: Duration = Duration::from_secs(30);

pub(crate) struct Loans {
    /// Of each share, in KiB.
    capacity: u32,
    usual: Arc<Semaphore>,
    overdraft: Arc<Semaphore>,
    current: Mutex<HashMap<PartitionId, Weak<Permit>>>,
    repaid: Notify,
    /// Whether the usual share was waited for in vain, and has had nothing back since.
    is_stuck: AtomicBool,
}

/// Room for one replica's series. One that is not dormant needs none.
#[derive(Clone, Default)]
pub(crate) struct Loan(Option<Arc<Permit>>);

impl Loan {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }
}

struct Permit {
    loans: Arc<Loans>,
    partition: PartitionId,
    room: OwnedSemaphorePermit,
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut current = self.loans.current.lock();
        if current.get(&self.partition).is_some_and(|it| it.strong_count() == 0) {
            current.remove(&self.partition);
        }
        if Arc::ptr_eq(self.room.semaphore(), &self.loans.usual) {
            self.loans.is_stuck.store(false, Relaxed);
        }
        self.loans.repaid.notify_waiters();
    }
}

impl Loans {
    pub fn new() -> Arc<Self> {
        let capacity = ((Budget::current().total() / SHARE) >> 10).min(1 << 28) as u32;
        let [usual, overdraft] = [(); 2].map(|()| Arc::new(Semaphore::new(capacity as usize)));
        let (current, repaid, is_stuck) = Default::default();
        Arc::new(Self { capacity, usual, overdraft, current, repaid, is_stuck })
    }

    /// The bytes that one scan may borrow before it begins to read.
    pub fn advance(&self) -> u64 {
        (u64::from(self.capacity) << 10) / 16
    }

    /// A loan, if it need not be waited for.
    pub fn try_take(self: &Arc<Self>, partition: PartitionId, view: &View) -> Option<Loan> {
        if !view.is_dormant() {
            return Some(Loan::default());
        }
        self.try_take_bytes(partition, view.series_bytes())
    }

    fn try_take_bytes(self: &Arc<Self>, partition: PartitionId, bytes: u64) -> Option<Loan> {
        self.shared(partition).or_else(|| {
            let room = self.usual.clone().try_acquire_many_owned(self.size(bytes)).ok()?;
            Some(self.lend(partition, room))
        })
    }

    pub async fn take(self: &Arc<Self>, partition: PartitionId, view: &View) -> Result<Loan> {
        if !view.is_dormant() {
            return Ok(Loan::default());
        }
        self.take_bytes(partition, view.series_bytes()).await
    }

    /// A loan for series that take so many bytes.
    pub async fn take_bytes(self: &Arc<Self>, partition: PartitionId, bytes: u64) -> Result<Loan> {
        if let Some(loan) = self.try_take_bytes(partition, bytes) {
            return Ok(loan);
        }
        self.wait_for(partition, self.size(bytes)).await
    }

    async fn wait_for(self: &Arc<Self>, partition: PartitionId, size: u32) -> Result<Loan> {
        let overdraw = async {
            // A scan of a year must not wait as long again for each day.
            while !self.is_stuck.load(Relaxed) {
                if timeout(OVERDRAW_AFTER, self.repaid.notified()).await.is_err() {
                    self.is_stuck.store(true, Relaxed);
                }
            }
            self.overdraft.clone().acquire_many_owned(size).await
        };
        let room = tokio::select! {
            biased;
            room = self.usual.clone().acquire_many_owned(size) => room,
            room = overdraw => room,
            () = self.stalled_for(REFUSE_AFTER) => {
                return Err(ErrorKind::OutOfMemory
                    .error("other queries hold all the memory for the series of old partitions")
                    .with_hint("Close idle cursors, or give the nodes more memory."));
            }
        };
        let room = room.expect("neither is ever closed");
        Ok(self.shared(partition).unwrap_or_else(|| self.lend(partition, room)))
    }

    /// Ends once no loan has for so long.
    async fn stalled_for(&self, time: Duration) {
        while timeout(time, self.repaid.notified()).await.is_ok() {}
    }

    /// Never nothing, since such loans would pass those who wait, and look to them like progress.
    fn size(&self, bytes: u64) -> u32 {
        (bytes >> 10).max(1).min(self.capacity.into()) as u32
    }

    fn shared(&self, partition: PartitionId) -> Option<Loan> {
        self.current.lock().get(&partition)?.upgrade().map(|permit| Loan(Some(permit)))
    }

    fn lend(self: &Arc<Self>, partition: PartitionId, room: OwnedSemaphorePermit) -> Loan {
        let permit = Arc::new(Permit { loans: self.clone(), partition, room });
        self.current.lock().insert(partition, Arc::downgrade(&permit));
        Loan(Some(permit))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_share_that_is_stuck_is_waited_for_once_and_not_for_each_partition() {
        let loans = Loans::new();
        let take = |partition| loans.wait_for(PartitionId(partition), loans.capacity);
        let idle = take(1).await.unwrap();
        drop(take(2).await.unwrap());
        assert!(take(3).now_or_never().is_some());

        drop(idle);
        let _busy = take(4).await.unwrap();
        assert!(take(5).now_or_never().is_none(), "the second share is not for everyday use");
    }
}

//! Bounds the memory of everything that clients are in the middle of sending.
//!
//! A load does not say how long it will be, so it reserves as it grows. If all of them drew on one
//! pool, many half-finished loads could empty it and wait for each other for ever, and a backfill
//! would hold up the small writes of every second. So there are three sources:
//!
//! - a load's first mebibyte comes from a pool of its own, which large loads cannot drain;
//! - the rest comes from a larger pool;
//! - when its pool is empty, one load at a time may overdraw until its batch is saved. That one
//!   always makes progress, and gives back what it holds.
//!
//! While the node is short of memory, the larger pool counts as empty. While it is [overfull](is_overfull), no load begins a batch.
//!
//! The holder of the overdraft, if its client has all but stopped sending, is [given up](Reservation::unless_stalled) once others wait.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use trefoil_model::{ErrorKind, Result};
use trefoil_resources::{OVERFULL, is_overfull, stays_overfull};

const SMALL_LOAD: usize = 1 << 20;
const MAX_WAIT: Duration = Duration::from_secs(10);
/// How often a large load looks whether the node is still short of memory.
const SHORT_PAUSE: Duration = Duration::from_millis(20);

/// A reservation that grows by less makes no progress.
const LEAST_PROGRESS: usize = 32 << 10;

/// The most encoded bytes of one write. A node may hold four copies: the call, the entry, the log's batch, and the write before.
pub(super) fn most_in_a_write() -> usize {
    trefoil_resources::Budget::current().total() as usize / 6
}

/// Fails if the encoded rows of one write are too many for this node.
pub(super) fn check_size(bytes: usize) -> Result<()> {
    let most = most_in_a_write();
    if bytes <= most {
        return Ok(());
    }
    Err(ErrorKind::TooLarge
        .error(format!(
            "the statement's rows take over {} MiB, a sixth of --memory, even when compressed",
            most >> 20
        ))
        .with_hint("Send fewer rows in each statement, or give the nodes more memory."))
}

/// Memory that the connections of one node share. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Budget {
    small: Arc<Semaphore>,
    large: Arc<Semaphore>,
    overdraft: Arc<Semaphore>,
    waiting: Arc<AtomicUsize>,
    bytes: usize,
    is_guarded: bool,
}

/// Part of a [`Budget`], given back when it is dropped.
#[derive(Debug)]
pub struct Reservation {
    budget: Budget,
    bytes: usize,
    permits: Vec<Arc<OwnedSemaphorePermit>>,
    /// What it was asked to cover when it last made progress, and when that was.
    progress: Option<(usize, Instant)>,
}

/// Counts one reservation as waiting, until it is dropped.
struct Waiting<'a>(&'a AtomicUsize);

impl<'a> Waiting<'a> {
    fn among(all: &'a AtomicUsize) -> Self {
        all.fetch_add(1, Relaxed);
        Self(all)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Budget {
    /// A budget of this many bytes, and one overdraft.
    pub fn new(bytes: usize) -> Self {
        let pool = |permits| Arc::new(Semaphore::new(permits));
        let (small, large) = (pool(bytes / 4), pool(bytes - bytes / 4));
        Self { small, large, overdraft: pool(1), waiting: Arc::default(), bytes, is_guarded: false }
    }

    /// The same, but it gives nothing while the node is overfull. That suits rows, and not messages, one of which may be a `DROP`.
    pub fn guarded(self) -> Self {
        Self { is_guarded: true, ..self }
    }

    /// The bytes that are reserved, apart from any overdraft.
    pub fn used(&self) -> u64 {
        self.bytes.saturating_sub(self.small.available_permits() + self.large.available_permits())
            as u64
    }

    /// A reservation of nothing yet.
    pub fn reservation(&self) -> Reservation {
        Reservation { budget: self.clone(), bytes: 0, permits: Vec::new(), progress: None }
    }
}

impl Reservation {
    /// Waits until it covers `bytes`, and fails with `Overloaded` if that takes too long.
    pub async fn grow_to(&mut self, bytes: usize) -> Result<()> {
        let waited = self.cover(bytes).await?;
        if waited || self.progress.is_none_or(|(before, _)| bytes >= before + LEAST_PROGRESS) {
            self.progress = Some((bytes, Instant::now()));
        }
        Ok(())
    }

    /// Waits for `more` of what it covers. Fails if it has the overdraft, has made no progress for as long
    /// as `patience`, and others are waiting.
    pub async fn unless_stalled<T>(
        &self,
        patience: Duration,
        more: impl Future<Output = T>,
    ) -> Result<T> {
        let (usize::MAX, Some((_, since))) = (self.bytes, self.progress) else {
            return Ok(more.await);
        };
        let stalled = async {
            tokio::time::sleep_until(since + patience).await;
            while self.budget.waiting.load(Relaxed) == 0 {
                tokio::time::sleep(MAX_WAIT / 20).await;
            }
        };
        tokio::select! {
            biased;
            more = more => Ok(more),
            () = stalled => Err(ErrorKind::Overloaded
                .error("the client has all but stopped sending, and others need its memory")),
        }
    }

    /// Says whether it had to wait, which is no fault of its client's.
    async fn cover(&mut self, bytes: usize) -> Result<bool> {
        /// Growing in steps keeps the list of permits short.
        const STEP: usize = 16 << 10;

        if bytes <= self.bytes {
            return Ok(false);
        }
        let began = Instant::now();
        if is_overfull() && self.budget.is_guarded && self.bytes == 0 && stays_overfull().await {
            trefoil_resources::metrics::WRITES.with(["refused"]).inc();
            return Err(ErrorKind::Overloaded.error(OVERFULL));
        }
        let bytes = bytes.next_multiple_of(STEP);
        let pool = if bytes <= SMALL_LOAD { &self.budget.small } else { &self.budget.large };
        let more = u32::try_from(bytes - self.bytes).unwrap_or(u32::MAX);
        let from_pool = async {
            while bytes > SMALL_LOAD && trefoil_resources::is_short() {
                tokio::time::sleep(SHORT_PAUSE).await;
            }
            pool.clone().acquire_many_owned(more).await
        };
        let (permit, covered) = tokio::select! {
            biased;
            Ok(permit) = from_pool => (permit, bytes),
            Ok(permit) = self.budget.overdraft.clone().acquire_owned() => (permit, usize::MAX),
            () = async {
                let _waiting = Waiting::among(&self.budget.waiting);
                tokio::time::sleep(MAX_WAIT).await;
            } => {
                trefoil_resources::metrics::WRITES.with(["refused"]).inc();
                return Err(ErrorKind::Overloaded.error("this node is receiving too much at once"));
            }
        };
        self.permits.push(permit.into());
        self.bytes = covered;
        Ok(began.elapsed() > SHORT_PAUSE)
    }

    /// Whether it has the overdraft, which covers any number of bytes.
    pub fn is_overdrawn(&self) -> bool {
        self.bytes == usize::MAX
    }

    /// Keeps what is reserved now from being given back before this is dropped too.
    pub fn pin(&self) -> Box<dyn Send + Sync> {
        Box::new(self.permits.clone())
    }

    /// Gives everything back.
    pub fn release(&mut self) {
        self.permits.clear();
        (self.bytes, self.progress) = (0, None);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn the_memory_of_a_write_that_outlives_its_statement_stays_reserved() {
        let budget = Budget::new(8 << 20);
        let mut statement = budget.reservation();
        statement.grow_to(3 << 20).await.unwrap();
        let write = statement.pin();
        drop(statement);
        assert_eq!(budget.used(), 3 << 20);
        drop(write);
        assert_eq!(budget.used(), 0);
    }

    #[tokio::test]
    async fn an_empty_pool_lets_one_load_finish_and_small_ones_pass() {
        let budget = Budget::new(8 << 20);
        let [mut first, mut second, mut small] = [(); 3].map(|()| budget.reservation());
        first.grow_to(3 << 20).await.unwrap();
        second.grow_to(3 << 20).await.unwrap();

        assert_eq!(first.grow_to(64 << 20).now_or_never(), Some(Ok(())));
        assert_eq!(second.grow_to(4 << 20).now_or_never(), None);
        assert_eq!(small.grow_to(1 << 20).now_or_never(), Some(Ok(())));
        first.release();
        assert_eq!(second.grow_to(64 << 20).now_or_never(), Some(Ok(())));
    }
}

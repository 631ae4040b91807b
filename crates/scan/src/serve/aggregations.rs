//! Runs one replica's aggregation, in turns and within the memory for queries.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use datafusion::execution::memory_pool::MemoryReservation;
use foldhash::HashMap;
use tokio::sync::{Mutex, OwnedMutexGuard};
use trefoil_model::{Error, PartitionId};
use trefoil_router::price;
use trefoil_sql::failure::from_datafusion;
use trefoil_store::{Aggregation, Branch, Totals, declined};

use super::read_ahead::ReadAhead;
use crate::messages::Failure;
use crate::scheduler::{Request, TURN};

/// The query ahead may be one that its client has stopped reading.
const MAX_WAIT: Duration = Duration::from_secs(2);
const LARGE_BYTES: usize = 4 << 20;

/// Lets aggregations that would fill the same tiles through one at a time.
///
/// A hundred dashboards may show one panel. When it is cold, on a new node or after another is lost,
/// all that arrive before the first has ended would each do all the work. That slows the first, so
/// that still more arrive, and a busy node never gets warm.
#[derive(Default)]
pub(crate) struct SingleFlight(parking_lot::Mutex<HashMap<u64, Weak<Mutex<()>>>>);

impl SingleFlight {
    async fn pass(&self, aggregation: &mut Aggregation) -> Option<OwnedMutexGuard<()>> {
        let lock = self.lock_of(aggregation.kin()?);
        let held = tokio::time::timeout(MAX_WAIT, lock.lock_owned()).await;
        aggregation.reconsider();
        aggregation.kin().and(held.ok())
    }

    /// Each kin has a lock of its own: one that has given way may hold it for long.
    fn lock_of(&self, kin: u64) -> Arc<Mutex<()>> {
        let mut all = self.0.lock();
        if all.len() == all.capacity() {
            all.retain(|_, lock| lock.strong_count() > 0);
            let live = all.len();
            all.reserve(live);
        }
        let known = all.entry(kin).or_default();
        known.upgrade().unwrap_or_else(|| {
            let lock = Arc::default();
            *known = Arc::downgrade(&lock);
            lock
        })
    }
}

/// Takes more memory for an aggregate. A large one that cannot have it is declined, since a scan can
/// spill. A small one fails, since a scan would only add to the shortage.
pub(crate) fn reserve(memory: &MemoryReservation, more: usize) -> Result<(), Error> {
    memory.try_grow(more).map_err(|error| match memory.size() + more {
        LARGE_BYTES.. => declined(error),
        _ => from_datafusion(error),
    })
}

async fn run_branch(
    mut branch: Branch,
    memory: MemoryReservation,
) -> Result<(Branch, MemoryReservation), Error> {
    loop {
        reserve(&memory, branch.bytes().saturating_sub(memory.size()))?;
        let turn_began = Instant::now();
        while turn_began.elapsed() <= TURN {
            if branch.step()? {
                return Ok((branch, memory));
            }
        }
        tokio::task::yield_now().await;
    }
}

/// One partition's aggregation.
pub(crate) struct Job {
    pub partition: PartitionId,
    pub aggregation: Aggregation,
    pub memory: Arc<MemoryReservation>,
    pub single_flight: Arc<SingleFlight>,
    pub request: Arc<Request>,
}

impl Job {
    /// Its totals, and the blocks that it read. Given the price `of_all` the request's jobs, it may take several threads.
    pub async fn finish(mut self, of_all: Option<Duration>) -> Result<(Totals, u64), Failure> {
        let _turn = self.single_flight.pass(&mut self.aggregation).await;
        let threads =
            |of_all| self.request.threads_for_piece(price(self.aggregation.cost()), of_all);
        let Some(threads @ 2..) = of_all.map(threads) else { return self.work().await };
        let (branches, partition) = (self.aggregation.branch(threads), self.partition);
        let run = |branch| run_branch(branch, self.memory.new_empty());
        let branches = self.request.join(Vec::from_iter(branches.into_iter().map(run))).await;
        let blame = |error: Error| Failure { partitions: vec![partition], ..error.into() };
        for (branch, _memory) in branches.map_err(blame)? {
            self.aggregation.join(branch);
        }
        self.work().await
    }

    async fn work(mut self) -> Result<(Totals, u64), Failure> {
        let (mut reserved, mut turn_began) = (self.aggregation.bytes(), Instant::now());
        reserve(&self.memory, reserved)?;
        let mut ahead = ReadAhead::new(self.aggregation.has_buffered_rows());
        loop {
            if ahead.is_on() {
                ahead.fetch(self.aggregation.next_fetches()).await;
            }
            let blame = |error: Error| Failure { partitions: vec![self.partition], ..error.into() };
            let totals = ahead.watch(|| self.aggregation.step()).map_err(blame)?;
            let blocks = self.aggregation.blocks_read();
            if let Some(totals) = totals {
                self.memory.shrink(reserved);
                reserve(&self.memory, totals.bytes())?;
                return Ok((totals, blocks));
            }
            if turn_began.elapsed() > TURN {
                let more = self.aggregation.bytes().saturating_sub(reserved);
                reserve(&self.memory, more)?;
                reserved += more;
                tokio::task::yield_now().await;
                turn_began = Instant::now();
            }
        }
    }
}

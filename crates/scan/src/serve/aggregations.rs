//! Runs the store's aggregations for one request, and merges their totals.

use std::sync::Arc;
use std::time::{Duration, Instant};

use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{Mutex, MutexGuard};
use trefoil_model::{Error, PartitionId};
use trefoil_sql::failure::from_datafusion;
use trefoil_store::{Aggregation, Totals, declined};

use super::morsels::TURN;
use super::read_ahead::ReadAhead;
use super::scheduler::Request;
use crate::messages::Failure;

/// Unrelated aggregations may share one, and then wait for nothing, but seldom.
const FLIGHT_LOCKS: usize = 1 << 12;
/// The query ahead may be one that its client has stopped reading.
const MAX_WAIT: Duration = Duration::from_secs(2);
const WAITING_AT_ONCE: usize = 4;
const LARGE_BYTES: usize = 4 << 20;

/// Lets aggregations that would fill the same tiles through one at a time.
///
/// A hundred dashboards may show one panel. When it is cold, on a new node or after another is lost,
/// all that arrive before the first has ended would each do all the work. That slows the first, so
/// that still more arrive, and a busy node never gets warm.
pub(crate) struct SingleFlight(Box<[Mutex<()>]>);

impl Default for SingleFlight {
    fn default() -> Self {
        Self(std::iter::repeat_with(Mutex::default).take(FLIGHT_LOCKS).collect())
    }
}

impl SingleFlight {
    async fn pass(&self, aggregation: &mut Aggregation) -> Option<MutexGuard<'_, ()>> {
        let lock = &self.0[aggregation.kin()? as usize % FLIGHT_LOCKS];
        let held = tokio::time::timeout(MAX_WAIT, lock.lock()).await;
        aggregation.reconsider();
        aggregation.kin().and(held.ok())
    }
}

/// The totals of all, and the blocks that were read. So many `lanes` of them run at once.
pub(crate) async fn run(
    all: Vec<(PartitionId, Aggregation)>,
    (single_flight, pool): (&Arc<SingleFlight>, &Arc<dyn MemoryPool>),
    (request, lanes): (&Request, usize),
) -> Result<(Totals, u64), Failure> {
    let memory = Arc::new(MemoryConsumer::new("an aggregate's totals").register(pool));
    let run = |(partition, aggregation): (_, Aggregation)| {
        let (memory, single_flight) = (memory.clone(), single_flight.clone());
        let job = Job { partition, aggregation, memory, single_flight };
        async { request.run(async { Ok(job.finish().await) }).await? }
    };
    // Those that wait for the disk need no thread, and should wait together.
    let waiting = all.iter().filter(|it| ReadAhead::new(it.1.has_buffered_rows()).is_on()).count();
    let lanes = lanes.max(waiting.min(WAITING_AT_ONCE));
    let runs: Vec<_> = all.into_iter().map(run).collect();
    let mut done = Vec::with_capacity(runs.len());
    if lanes > 1 {
        done = stream::iter(runs).buffer_unordered(lanes).try_collect().await?;
    } else {
        for run in runs {
            done.push(run.await?);
        }
    }
    let blocks = done.iter().map(|(_, blocks)| blocks).sum();
    Ok((Totals::merge(done.into_iter().map(|(totals, _)| totals).collect()), blocks))
}

/// Takes more memory for an aggregate. A large one that cannot have it is declined, since a scan can
/// spill. A small one fails, since a scan would only add to the shortage.
pub(crate) fn reserve(memory: &MemoryReservation, more: usize) -> Result<(), Error> {
    memory.try_grow(more).map_err(|error| match memory.size() + more {
        LARGE_BYTES.. => declined(error),
        _ => from_datafusion(error),
    })
}

/// One partition's aggregation.
pub(crate) struct Job {
    pub partition: PartitionId,
    pub aggregation: Aggregation,
    pub memory: Arc<MemoryReservation>,
    pub single_flight: Arc<SingleFlight>,
}

impl Job {
    /// Its totals, and the blocks that it read.
    pub async fn finish(mut self) -> Result<(Totals, u64), Failure> {
        let _turn = self.single_flight.pass(&mut self.aggregation).await;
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

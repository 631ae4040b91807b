//! Runs the store's aggregations for one request, and merges their totals.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{Mutex, MutexGuard};
use trefoil_model::{Error, PartitionId};
use trefoil_store::{Aggregation, Totals};

use super::morsels::{Backlog, TURN};
use super::scanner::Failure;
use crate::bulk::Bulk;
use crate::failure::from_datafusion;

/// Unrelated aggregations may share one, and then wait for nothing, but seldom.
const TURNSTILES: usize = 1 << 12;
/// The query ahead may be one that its client has stopped reading.
const MAX_WAIT: Duration = Duration::from_secs(2);

/// Lets aggregations that would fill the same tiles through one at a time.
///
/// A hundred dashboards may show one panel. When it is cold, on a new node or after another is lost,
/// all that arrive before the first has ended would each do all the work. That slows the first, so
/// that still more arrive, and a busy node never gets warm.
pub(super) struct Turnstiles(Box<[Mutex<()>]>);

impl Default for Turnstiles {
    fn default() -> Self {
        Self(std::iter::repeat_with(Mutex::default).take(TURNSTILES).collect())
    }
}

impl Turnstiles {
    async fn pass(&self, aggregation: &mut Aggregation) -> Option<MutexGuard<'_, ()>> {
        let turnstile = &self.0[aggregation.kin()? as usize % TURNSTILES];
        let held = tokio::time::timeout(MAX_WAIT, turnstile.lock()).await;
        aggregation.reconsider();
        aggregation.kin().and(held.ok())
    }
}

/// The totals of all, and the blocks that were read. Given `bulk` threads and a number of lanes,
/// that many run there at once.
pub(super) async fn run(
    all: Vec<(PartitionId, Aggregation)>,
    backlog: &Arc<Backlog>,
    turnstiles: &Arc<Turnstiles>,
    pool: &Arc<dyn MemoryPool>,
    bulk: Option<(&Bulk, usize)>,
) -> Result<(Totals, u64), Failure> {
    let _scan = Share::new(backlog, 1, 0);
    let memory = Arc::new(MemoryConsumer::new("an aggregate's totals").register(pool));
    let job = |(partition, aggregation): (_, Aggregation)| Job {
        share: Share::new(backlog, 0, aggregation.blocks()),
        memory: memory.clone(),
        turnstiles: turnstiles.clone(),
        partition,
        aggregation,
    };
    let jobs: Vec<Job> = all.into_iter().map(job).collect();
    let mut done = Vec::with_capacity(jobs.len());
    if let Some((bulk, lanes)) = bulk {
        let run = |job: Job| async { bulk.run_in_order(async { Ok(job.finish().await) }).await? };
        let runs: Vec<_> = jobs.into_iter().map(run).collect();
        done = stream::iter(runs).buffer_unordered(lanes).try_collect().await?;
    } else {
        for job in jobs {
            done.push(job.finish().await?);
        }
    }
    let blocks = done.iter().map(|(_, blocks)| blocks).sum();
    Ok((Totals::merge(done.into_iter().map(|(totals, _)| totals).collect()), blocks))
}

/// One partition's aggregation.
struct Job {
    partition: PartitionId,
    aggregation: Aggregation,
    share: Share,
    memory: Arc<MemoryReservation>,
    turnstiles: Arc<Turnstiles>,
}

impl Job {
    async fn finish(mut self) -> Result<(Totals, u64), Failure> {
        let _turn = self.turnstiles.pass(&mut self.aggregation).await;
        self.memory.try_grow(self.aggregation.bytes()).map_err(from_datafusion)?;
        let (expected, mut turn_began) = (self.share.blocks, Instant::now());
        loop {
            let blame = |error: Error| Failure { partitions: vec![self.partition], ..error.into() };
            let totals = self.aggregation.step().map_err(blame)?;
            let blocks = self.aggregation.blocks_read();
            if let Some(totals) = totals {
                return Ok((totals, blocks));
            }
            self.share.shrink_to(expected.saturating_sub(blocks));
            if turn_began.elapsed() > TURN {
                tokio::task::yield_now().await;
                turn_began = Instant::now();
            }
        }
    }
}

/// A part of the node's backlog, until it is dropped.
struct Share {
    backlog: Arc<Backlog>,
    scans: u64,
    blocks: u64,
}

impl Share {
    fn new(backlog: &Arc<Backlog>, scans: u64, blocks: u64) -> Self {
        backlog.scans.fetch_add(scans, Relaxed);
        backlog.blocks.fetch_add(blocks, Relaxed);
        Self { backlog: backlog.clone(), scans, blocks }
    }

    fn shrink_to(&mut self, blocks: u64) {
        self.backlog.blocks.fetch_sub(self.blocks - blocks, Relaxed);
        self.blocks = blocks;
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.backlog.scans.fetch_sub(self.scans, Relaxed);
        self.shrink_to(0);
    }
}

//! The replicas' side of a leaf: estimates scans, and runs them.
//!
//! A small scan for totals runs at once, on the thread that received it. A large one moves to the
//! *bulk* threads, and so does any fragment, whose expressions may cost anything. There they take
//! turns, so that however many of them there are, the threads that serve panels and sockets stay free.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use bytes::Bytes;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryPool;
use datafusion::physical_plan::ExecutionPlan;
use futures::future::{join_all, try_join_all};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use trefoil_model::{
    Error, ErrorKind, Estimate, Filter, Grouping, PartitionId, Result, Stamp, Threshold,
};
use trefoil_router::{Class, Load, Loads, Starvation};
use trefoil_store::{Aggregate, Cache, Totals, View};

use super::aggregations::{self, Turnstiles};
use super::formula::Formulas;
use super::morsels::{Backlog, Morsels};
use super::past::{self, Begun, Question};
use super::{fragment, tag_tests};
use crate::Cluster;
use crate::bounded::Footprint;
use crate::bulk::{self, Bulk};
use crate::failure::{contain, from_datafusion};
use crate::meter::Meter;
use crate::operators::{coded, with_stand_ins};
use crate::plan::states::States;

/// A scan gets a thread for each so many blocks, and is large if it could use two.
const BLOCKS_PER_LANE: u64 = 128;

/// Which rows to read, and what to make of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Scan {
    pub(super) stamp: Stamp,
    pub(super) filter: Filter,
    pub(super) work: Work,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Work {
    /// Run DataFusion's operators over them, and send the batches that come out.
    Fragment(Fragment),
    /// Have the store aggregate them, and send the totals with the [`Summary`].
    Totals { grouping: Arc<Grouping>, shortcuts: bool },
    /// Nothing: only how soon they could be read is of interest.
    Probe,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Fragment {
    pub operators: Bytes,
    pub columns: Vec<usize>,
    /// The session's time zone, which its functions may depend on.
    pub zone: Arc<str>,
    /// Whether it must run even if there is no block to read.
    pub needs_empty_input: bool,
    pub footprint: Footprint,
}

/// A request to scan some of one node's replicas.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Read {
    pub scan: Arc<Scan>,
    /// Each partition's threshold, and how long to wait for it if another replica could be asked.
    pub partitions: Vec<(PartitionId, Threshold, Option<Patience>)>,
}

/// When a replica that has not reached its threshold is to say so.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Patience {
    /// After waiting for so long.
    pub wait: Duration,
    /// Once its [lag](Cluster::lag) is more than this, which it may be already.
    pub lag: Option<Duration>,
}

/// A piece of the reply to a [`Read`]: any number of batches, and then how it ended.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Piece<Batch = RecordBatch> {
    Batch(Batch),
    End(Result<Summary, Failure>),
}

/// Says that a reply is complete.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Summary {
    pub blocks: u64,
    /// The processor time that it took.
    pub work: Duration,
    pub loads: Loads,
    /// Of all its partitions together, if they were asked for.
    pub totals: Option<Totals>,
}

/// Says that a reply's batches must not be used.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Failure {
    pub error: Error,
    /// The replicas at fault. None means all of them.
    pub partitions: Vec<PartitionId>,
    /// Those of them that were not waited for, and may yet catch up. Each has its lag, if that was why.
    pub behind: BTreeMap<PartitionId, Option<Duration>>,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self { error, partitions: Vec::new(), behind: BTreeMap::new() }
    }
}

/// What each replica that was asked would read, if it is in a state to say.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Estimates {
    pub replicas: Vec<Option<Estimate>>,
    pub loads: Loads,
}

/// Reads one node's replicas, for any node's queries.
pub(crate) struct Scanner {
    cluster: Arc<dyn Cluster>,
    states: Arc<States>,
    bulk: Arc<Bulk>,
    /// That of panels, and that of analysts.
    backlogs: [Arc<Backlog>; 2],
    turnstiles: [Arc<Turnstiles>; 2],
    starvation: Mutex<Starvation>,
    cache: Cache,
    formulas: Formulas,
}

impl Scanner {
    pub fn new(
        cluster: Arc<dyn Cluster>,
        states: Arc<States>,
        bulk: Arc<Bulk>,
        cache: Cache,
    ) -> Self {
        let (backlogs, turnstiles, starvation, formulas) = Default::default();
        Self { cluster, states, bulk, backlogs, turnstiles, starvation, cache, formulas }
    }

    pub(super) fn memory(&self) -> &Arc<dyn MemoryPool> {
        &self.states.runtime.memory_pool
    }

    /// A grouping, with its formulas ready to run.
    pub(super) fn compile(&self, grouping: &Arc<Grouping>) -> Result<Aggregate> {
        self.formulas.compile(grouping, &self.states)
    }

    pub(super) fn bulk(&self) -> &Bulk {
        &self.bulk
    }

    pub(super) fn loads(&self) -> Loads {
        let [panels, analysts] = self.backlogs.each_ref().map(|backlog| Load {
            scans: backlog.scans.load(Relaxed),
            blocks: backlog.blocks.load(Relaxed),
            threads: self.states.threads as u64,
        });
        Loads { panels, analysts }
    }

    /// Whether scans are waiting for threads, or panels' threads for cores.
    pub(super) fn is_saturated(&self, class: Class) -> bool {
        self.loads().met_by(class).is_saturated() || self.starvation.lock().holds(Instant::now())
    }

    fn summary(&self, blocks: u64, totals: Option<Totals>) -> Summary {
        Summary { blocks, work: Duration::ZERO, loads: self.loads(), totals }
    }

    fn backlog(&self) -> &Arc<Backlog> {
        &self.backlogs[bulk::class() as usize]
    }

    /// The threads that a scan of so many blocks could use, unless it is refused.
    fn lanes_for(&self, blocks: u64) -> Result<usize> {
        let lanes = (blocks / BLOCKS_PER_LANE) as usize;
        if lanes > 1 && bulk::class() == Class::Panel && self.loads().panels.is_swamped() {
            let message = format!("node {} has more scans than it can run", self.cluster.node());
            return Err(ErrorKind::Overloaded.error(message));
        }
        Ok(lanes)
    }

    pub(super) async fn estimate(&self, partitions: &[PartitionId], filter: &Filter) -> Estimates {
        tag_tests::prepare(filter, &self.states);
        let views = join_all(partitions.iter().map(|&id| self.cluster.view(id, None))).await;
        let estimate = |view: Result<View>| async move {
            let view = view.ok()?;
            tag_tests::evaluate(filter, &view).await;
            if view.is_at_hand() {
                return view.estimate(filter).ok();
            }
            let filter = filter.clone();
            self.bulk.run(async move { view.estimate(&filter) }).await.ok()
        };
        Estimates { replicas: join_all(views.into_iter().map(estimate)).await, loads: self.loads() }
    }

    /// Runs a scan, until it ends or the stream is dropped.
    pub(super) fn read(self: Arc<Self>, read: Read) -> BoxStream<'static, Piece> {
        tag_tests::prepare(&read.scan.filter, &self.states);
        match read.scan.work.clone() {
            Work::Totals { grouping, shortcuts } => {
                stream::once(async move { self.end(self.total(&read, grouping, shortcuts)).await })
                    .boxed()
            }
            Work::Probe => stream::once(async move {
                self.end(self.open(&read, |_| Ok(())).map_ok(|_| self.summary(0, None))).await
            })
            .boxed(),
            Work::Fragment(fragment) => {
                bulk::produce(&self.bulk.handle(bulk::class()).clone(), |pieces| async move {
                    let _ = pieces.send(self.end(self.run(&read, &fragment, &pieces)).await).await;
                })
            }
        }
    }

    /// The last piece of a reply, with what the `work` cost.
    fn end(
        &self,
        work: impl Future<Output = Result<Summary, Failure>>,
    ) -> impl Future<Output = Piece> {
        let (meter, work) = (Meter::default(), Box::pin(contain(work.map(Ok))));
        async move {
            let end = meter.measure(work).await.unwrap_or_else(|panic| Err(panic.into()));
            if bulk::class() == Class::Panel {
                self.starvation.lock().note(meter.total(), meter.took(), Instant::now());
            }
            Piece::End(end.map(|summary| Summary { work: meter.total(), ..summary }))
        }
    }

    async fn total(
        &self,
        read: &Read,
        grouping: Arc<Grouping>,
        shortcuts: bool,
    ) -> Result<Summary, Failure> {
        let cache = shortcuts.then(|| self.cache.clone());
        let aggregate = self.compile(&grouping)?;
        let question = Question { scan: read.scan.clone(), aggregate, cache };
        let (mut begun, mut put_off, mut done) = (Vec::new(), Vec::new(), Vec::new());
        for (partition, share) in self.open(read, |view| question.begin(view)).await? {
            match share {
                Begun::Planned(aggregation) => begun.push((partition, *aggregation)),
                Begun::Recalled(totals) => done.push((totals, 0)),
                Begun::PutOff(view, whole) => put_off.push((partition, view, whole)),
            }
        }
        let blocks: u64 = begun.iter().map(|(_, aggregation)| aggregation.blocks()).sum();
        let lanes = self.lanes_for(blocks)?;
        let turnstiles = &self.turnstiles[bulk::class() as usize];
        let bulk = (lanes > 1).then_some((&*self.bulk, lanes.min(self.states.threads)));
        done.push(aggregations::run(begun, self.backlog(), turnstiles, self.memory(), bulk).await?);
        let (lanes, shared) = ((self, self.states.threads), (self.backlog(), turnstiles));
        done.extend(past::run(put_off, &question, lanes, shared).await?);
        let blocks = done.iter().map(|(_, blocks)| blocks).sum();
        let totals = Totals::merge(done.into_iter().map(|(totals, _)| totals).collect());
        Ok(self.summary(blocks, Some(totals.compacted(&question.aggregate)?)))
    }

    async fn run(
        &self,
        read: &Read,
        fragment: &Fragment,
        pieces: &mpsc::Sender<Piece>,
    ) -> Result<Summary, Failure> {
        let Scan { stamp, filter, .. } = &*read.scan;
        let scans = self.open(read, |view| view.scan(*stamp, filter, &fragment.columns)).await?;
        let morsels = scans.into_iter().flat_map(|(partition, morsels)| {
            morsels.into_iter().map(move |morsel| (partition, morsel))
        });
        let morsels =
            Arc::new(Morsels::new(morsels.collect(), self.backlog().clone(), fragment.footprint));
        if morsels.count == 0 && !fragment.needs_empty_input {
            drop(morsels);
            return Ok(self.summary(0, None));
        }
        let lanes = self.lanes_for(morsels.blocks)?;
        let is_large = lanes > 1;
        let lanes = lanes.min(morsels.count).clamp(1, self.states.threads);

        let task = self.states.in_zone(&fragment.zone)?.task.clone();
        let plan = fragment::decode(&fragment.operators, &task, Some(morsels.clone()), lanes)
            .and_then(with_stand_ins)
            .map_err(from_datafusion)?;
        let lane = |lane| run_lane(plan.clone(), lane, task.clone(), pieces.clone());
        let outcome = if is_large {
            try_join_all((0..lanes).map(|index| self.bulk.run(lane(index)))).await.map(drop)
        } else {
            lane(0).await
        };
        let partitions = std::mem::take(&mut *morsels.unreadable.lock());
        outcome.map_err(|error| Failure { partitions, ..error.into() })?;

        // This scan is over, and must not count in the load that its own reply reports.
        let blocks = morsels.blocks_taken.load(Relaxed);
        drop((plan, morsels));
        Ok(self.summary(blocks, None))
    }

    /// Waits for each replica to reach its threshold, and has `begin` plan its part.
    async fn open<T>(
        &self,
        read: &Read,
        begin: impl Fn(View) -> Result<T>,
    ) -> Result<Vec<(PartitionId, T)>, Failure> {
        // Sealed replicas may be thousands, and nearly always have nothing to wait for.
        let (mut ready, mut awaited) = (Vec::new(), Vec::new());
        for one @ &(partition, threshold, _) in &read.partitions {
            let at_once = || self.cluster.view(partition, Some(threshold)).now_or_never();
            match matches!(threshold, Threshold::Fence(_)).then(at_once).flatten() {
                Some(view) => ready.push((partition, Ok(view))),
                None => awaited.push(one),
            }
        }
        let views = awaited.into_iter().map(|&(partition, threshold, patience)| async move {
            tokio::select! {
                biased;
                view = self.cluster.view(partition, Some(threshold)) => (partition, Ok(view)),
                lag = self.run_out_of(patience, partition) => (partition, Err(lag)),
            }
        });
        let (mut all, mut failure) = (Vec::new(), None::<Failure>);
        for (partition, view) in join_all(views).await.into_iter().chain(ready) {
            let view = match view {
                Ok(view) => view,
                Err(lag) => {
                    let error = ErrorKind::Unavailable.error("a replica is behind its log");
                    let failure = failure.get_or_insert(error.into());
                    failure.partitions.push(partition);
                    failure.behind.insert(partition, lag);
                    continue;
                }
            };
            if let Ok(view) = &view {
                tag_tests::evaluate(&read.scan.filter, view).await;
            }
            match view.and_then(&begin) {
                Ok(part) => all.push((partition, part)),
                Err(error) => failure.get_or_insert(error.into()).partitions.push(partition),
            }
        }
        failure.map_or(Ok(all), Err)
    }

    /// Ends when `patience` does, with the replica's lag if that is why.
    async fn run_out_of(&self, patience: Option<Patience>, id: PartitionId) -> Option<Duration> {
        let Some(Patience { wait, lag: allowed }) = patience else { return pending().await };
        let lagging = async {
            let Some(allowed) = allowed else { return pending().await };
            loop {
                let lag = self.cluster.lag(id);
                let Some(left) = allowed.checked_sub(lag) else { return lag };
                tokio::time::sleep(left + Duration::from_millis(1)).await;
            }
        };
        tokio::time::timeout(wait, lagging).await.ok()
    }
}

async fn run_lane(
    plan: Arc<dyn ExecutionPlan>,
    lane: usize,
    task: Arc<TaskContext>,
    pieces: mpsc::Sender<Piece>,
) -> Result<()> {
    let mut batches = coded::execute(&plan, lane, task).map_err(from_datafusion)?;
    while let Some(batch) = batches.next().await {
        let batch = batch.map_err(from_datafusion)?;
        if batch.num_rows() > 0 && pieces.send(Piece::Batch(batch)).await.is_err() {
            break;
        }
    }
    Ok(())
}

//! The replicas' side of a leaf: runs scans.
//!
//! Each is a request in the [scheduler](crate::scheduler) from its first step. It counts as small until it has
//! waited for its replicas and been priced. However many scans there are, the threads that serve sockets stay free.

use std::future::pending;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool};
use datafusion::physical_plan::ExecutionPlan;
use futures::future::join_all;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use trefoil_cluster::Cluster;
use trefoil_model::{ErrorKind, Grouping, PartitionId, Result, Threshold};
use trefoil_router::{Account, Class, Load};
use trefoil_sql::failure::from_datafusion;
use trefoil_store::{Aggregate, Cache, Known, Shortening, Totals, View};

use super::aggregations::SingleFlight;
use super::cells::Cells;
use super::formula::Formulas;
use super::loans::Loans;
use super::morsels::Morsels;
use super::pieces::Pieces;
use super::shares::{Question, blame};
use super::{fragment, tag_tests};
use crate::messages::{Failure, Fragment, Local, Patience, Piece, Read, Summary, Work};
use crate::operators::{group, stand_in, with_bounded_filters, with_coded_filters, with_stand_ins};
use crate::pools::{self, ScanPools};
use crate::scheduler::Request;
use crate::states::States;

/// A scan may wait in the queue for so many times its work before its replica counts as late.
const FAIR_STRETCH: u32 = 4;

/// Plans, each with the number of the lane to run, and the morsels that they read.
type Lanes = (Vec<(Arc<dyn ExecutionPlan>, usize)>, Vec<Arc<Morsels>>);

/// Reads one node's replicas, for any node's queries.
pub struct Scanner {
    pub(crate) cluster: Arc<dyn Cluster>,
    pub(crate) states: Arc<States>,
    pools: Arc<ScanPools>,
    /// Those of panels, and those of analysts.
    single_flight: [Arc<SingleFlight>; 2],
    cache: Cache,
    formulas: Formulas,
    loans: Arc<Loans>,
    /// What its replies say of this node.
    load: Mutex<Load>,
}

impl Scanner {
    /// A scanner that keeps the tiles of aggregates in `cache`.
    pub fn new(
        cluster: Arc<dyn Cluster>,
        states: Arc<States>,
        pools: Arc<ScanPools>,
        cache: Cache,
    ) -> Self {
        pools.scheduler.start();
        let (single_flight, formulas, load) = Default::default();
        Self { cluster, states, pools, single_flight, cache, formulas, loans: Loans::new(), load }
    }

    pub(crate) fn memory(&self) -> &Arc<dyn MemoryPool> {
        &self.states.runtime.memory_pool
    }

    /// A grouping, with its formulas ready to run.
    pub(crate) fn compile(&self, grouping: &Arc<Grouping>) -> Result<Aggregate> {
        self.formulas.compile(grouping, &self.states)
    }

    /// The cache for an aggregate under these settings, if it may take any shortcut.
    pub(crate) fn cache_for(&self, shortcuts: bool, tiles: bool) -> Option<Cache> {
        shortcuts.then(|| if tiles { self.cache.clone() } else { self.cache.without_tiles() })
    }

    pub(crate) fn pools(&self) -> &ScanPools {
        &self.pools
    }

    pub(crate) fn load(&self) -> Load {
        *self.load.lock()
    }

    pub(crate) fn set_load(&self, load: Load) {
        *self.load.lock() = load;
    }

    /// Whether scans are waiting for threads, or panels' threads for cores.
    pub(crate) fn is_saturated(&self, class: Class) -> bool {
        self.pools.scheduler.is_saturated(class)
    }

    /// Runs a scan, until it ends or the stream is dropped.
    pub(crate) fn read(self: Arc<Self>, read: Read) -> BoxStream<'static, Piece> {
        let has_batches = matches!(read.scan.work, Work::Fragment(_));
        let request = self.request(&read);
        let (scanner, own) = (self.clone(), request.clone());
        let start = move |pieces| {
            let work = async move { Ok(scanner.work(&read, &own, pieces).await) };
            let (work, began) = (request.spawn(work), Instant::now());
            // The task holds the request too, and may be far back in the queue.
            let request = Finishing(request);
            async move { Piece::End(self.end(&request.0, work.await, began).0) }
        };
        match has_batches {
            true => pools::produce(|pieces| start(Some(pieces)).map(Some)),
            false => stream::once(start(None)).boxed(),
        }
    }

    /// Runs a scan that has no batches, until it ends or what this returns is dropped. Its last thread is to `reply`,
    /// and is told whether the scan was large.
    pub(crate) fn read_then(
        self: Arc<Self>,
        read: Read,
        reply: impl FnOnce(Result<Summary, Failure>, bool) + Send + 'static,
    ) -> impl Send + 'static {
        let (request, began) = (self.request(&read), Instant::now());
        let (scanner, own, ending) = (self.clone(), request.clone(), request.clone());
        let work = async move { Ok(scanner.work(&read, &own, None).await) };
        let task = request.spawn_then(work, move |outcome| {
            let (end, is_large) = self.end(&ending, outcome, began);
            drop(catch_unwind(AssertUnwindSafe(|| reply(end, is_large))));
        });
        (task, Finishing(request))
    }

    fn request(&self, read: &Read) -> Arc<Request> {
        let account = Account { user: read.scan.user, class: pools::class() };
        Arc::new(self.pools.scheduler.request(account, Duration::ZERO))
    }

    async fn work(
        &self,
        read: &Read,
        request: &Arc<Request>,
        pieces: Option<mpsc::Sender<Piece>>,
    ) -> Result<Summary, Failure> {
        if trefoil_resources::is_overfull() {
            // The asker tries another replica, which it does not for `Overloaded`.
            return Err(ErrorKind::Unavailable.error(trefoil_resources::OVERFULL).into());
        }
        tag_tests::prepare(&read.scan.filter, &self.states);
        match read.scan.work.clone() {
            Work::Totals { grouping, shortcuts, tiles, known, shortening } => {
                self.total(read, request, grouping, (shortcuts, tiles, known, shortening)).await
            }
            Work::Changes { grouping, known } => self.changes(read, grouping, known).await,
            Work::Fragment(fragment) => {
                self.run(read, request, &fragment, &pieces.expect("it has batches")).await
            }
        }
    }

    /// Each of some partitions, as soon as its replica has reached its threshold or has failed to.
    pub(crate) fn reached(
        &self,
        replicas: Vec<(PartitionId, Threshold)>,
    ) -> BoxStream<'static, PartitionId> {
        let reach = |(partition, threshold)| {
            let cluster = self.cluster.clone();
            async move { cluster.view(partition, Some(threshold)).map(|_| partition).await }
        };
        FuturesUnordered::from_iter(replicas.into_iter().map(reach)).boxed()
    }

    /// The end of a reply, with what its work cost, and whether that was large.
    fn end(
        &self,
        request: &Request,
        end: Result<Result<Summary, Failure>>,
        began: Instant,
    ) -> (Result<Summary, Failure>, bool) {
        let ((queued, is_large), load) = (request.finish(), self.load());
        let (work, reads) = (request.meter.total(), request.meter.reads());
        // What has given way by design does not show that its replicas would keep others waiting.
        let fair_wait = if is_large { began.elapsed() } else { queued.min(work * FAIR_STRETCH) };
        let end = end.unwrap_or_else(|panic| Err(panic.into()));
        (end.map(|summary| Summary { work, reads, fair_wait, load, ..summary }), is_large)
    }

    async fn total(
        &self,
        read: &Read,
        request: &Arc<Request>,
        grouping: Arc<Grouping>,
        (shortcuts, tiles, known, shortening): (bool, bool, Option<Known>, Shortening),
    ) -> Result<Summary, Failure> {
        let cache = self.cache_for(shortcuts, tiles);
        let aggregate = Aggregate { known, shortening, ..self.compile(&grouping)? };
        let memory = MemoryConsumer::new("an aggregate's totals").register(self.memory()).into();
        let (scan, loans) = (read.scan.clone(), self.loans.clone());
        let single_flight = self.single_flight[pools::class() as usize].clone();
        let request = request.clone();
        let question = Question {
            scan,
            aggregate,
            cache,
            loans,
            single_flight,
            memory,
            request,
            cells: Cells::new(pools::class()),
        };
        let views = self.open(read).await?;
        let (totals, blocks) = question.answer(views).await?;
        Ok(Summary { blocks, totals: Some(totals), ..Summary::default() })
    }

    async fn changes(
        &self,
        read: &Read,
        grouping: Arc<Grouping>,
        known: Known,
    ) -> Result<Summary, Failure> {
        let aggregate = Aggregate { known: Some(known), ..self.compile(&grouping)? };
        let (scan, mut totals) = (&read.scan, Totals::default());
        for (partition, view) in self.open(read).await? {
            let changed = view.changed(scan.stamp, &scan.filter, &aggregate, Some(&self.cache));
            totals.changed.extend(changed.map_err(blame(partition))?);
        }
        Ok(Summary { totals: Some(totals), ..Summary::default() })
    }

    async fn run(
        &self,
        read: &Read,
        request: &Request,
        fragment: &Fragment,
        pieces: &mpsc::Sender<Piece>,
    ) -> Result<Summary, Failure> {
        let task = self.states.in_zone(&fragment.zone)?.task.clone();
        let (lanes, morsels) = match &fragment.local {
            Some(local) => self.local_lanes(read, request, (fragment, local), &task).await?,
            None => self.lanes(read, request, fragment, &task).await?,
        };
        let run = |(plan, lane)| run_lane(plan, lane, task.clone(), pieces.clone());
        let outcome = request.join(Vec::from_iter(lanes.into_iter().map(run))).await;
        let partitions = morsels.iter().flat_map(|it| it.unreadable.lock().clone()).collect();
        outcome.map_err(|error| Failure { partitions, ..error.into() })?;
        let blocks = morsels.iter().map(|it| it.blocks_taken.load(Relaxed)).sum();
        Ok(Summary { blocks, ..Summary::default() })
    }

    /// The lanes of a chain of operators share one plan, and one queue of morsels.
    async fn lanes(
        &self,
        read: &Read,
        request: &Request,
        fragment: &Fragment,
        task: &TaskContext,
    ) -> Result<Lanes, Failure> {
        let mut morsels = self.morsels(read, fragment, &fragment.columns);
        morsels.add(self.open(read).await?).await?;
        let ((count, price), morsels) = (morsels.size(), vec![Arc::new(morsels)]);
        if count == 0 && !fragment.needs_empty_input {
            return Ok(Lanes::default());
        }
        let lanes = request.priced_at(price).await?.min(count).max(1);
        let plan = fragment::decode(&fragment.operators, task, &morsels, lanes)
            .and_then(with_bounded_filters)
            .and_then(with_stand_ins)
            .map_err(from_datafusion)?;
        Ok(((0..lanes).map(|lane| (plan.clone(), lane)).collect(), morsels))
    }

    /// Those of a local plan have a copy each, and share its pieces.
    async fn local_lanes(
        &self,
        read: &Read,
        request: &Request,
        (fragment, local): (&Fragment, &Arc<Local>),
        task: &TaskContext,
    ) -> Result<Lanes, Failure> {
        local.sides.iter().for_each(|side| tag_tests::prepare(&side.filter, &self.states));
        let pieces = Pieces::new(local.clone(), self.loans.clone(), self.open(read).await?);
        let (mut lanes, mut morsels) = Lanes::default();
        for _ in
            0..request.priced_at(local.price.saturating_mul(read.partitions.len() as u32)).await?
        {
            let sides =
                local.sides.iter().map(|it| Arc::new(self.morsels(read, fragment, &it.columns)));
            let sides: Arc<[_]> = sides.collect();
            morsels.extend_from_slice(&sides);
            let plan = fragment::decode(&fragment.operators, task, &sides, 1)
                .and_then(group::with_whole_groups)
                .and_then(with_stand_ins)
                .and_then(with_coded_filters)
                .and_then(|plan| pieces.feed(plan, sides, fragment.footprint));
            lanes.push((plan.map_err(from_datafusion)?, 0));
        }
        Ok((lanes, morsels))
    }

    fn morsels(&self, read: &Read, fragment: &Fragment, columns: &[usize]) -> Morsels {
        Morsels::new(read.scan.clone(), columns, fragment.footprint, self.loans.clone())
    }

    /// Waits for each replica to reach its threshold.
    async fn open(&self, read: &Read) -> Result<Vec<(PartitionId, View)>, Failure> {
        // Most have nothing to wait for. But to ask about a bare stamp may send for a fence.
        let (mut ready, mut awaited) = (Vec::new(), Vec::new());
        // A view of a replica that is awake keeps its series, even once the replica has let go of them to make
        // room for the next one that is awaited. So it does its memtable, while a large commit passes through one
        // replica after another. So only a few are held meanwhile, and the others taken again.
        let (held, most) = (&AtomicU64::new(0), self.loans.advance());
        let hold = &|view: View, must_wait: bool| {
            let buffered = if must_wait { view.buffer_bytes() as u64 } else { 0 };
            let bytes = if view.is_dormant() { 0 } else { view.series_bytes() + buffered };
            let fits = bytes == 0 || held.fetch_add(bytes, Relaxed) + bytes <= most;
            if fits || read.partitions.len() == 1 { Ok(view) } else { Err(view.position().index) }
        };
        let view_at = &|partition, threshold| match read.scan.staged(partition) {
            Some(staged) => self.cluster.branch(partition, (threshold, read.scan.stamp), staged),
            None => self.cluster.view(partition, Some(threshold)),
        };
        let is_branch = &|partition| read.scan.staged(partition).is_some();
        for one @ &(partition, threshold, _) in &read.partitions {
            let at_once = || view_at(partition, threshold).now_or_never();
            let may_be_ready = !matches!(threshold, Threshold::Stamp(_)) && !is_branch(partition);
            match may_be_ready.then(at_once).flatten() {
                Some(view) => ready.push((partition, threshold, view)),
                None => awaited.push(one),
            }
        }
        let must_wait = !awaited.is_empty();
        let ready = Vec::from_iter(ready.into_iter().map(|(partition, threshold, view)| {
            (partition, threshold, Ok(view.map(|it| hold(it, must_wait))))
        }));
        let views = awaited.into_iter().map(|&(partition, threshold, patience)| async move {
            // To make a large branch takes as long on any replica, and it cannot be taken again cheaply.
            let hold = |view| if is_branch(partition) { Ok(view) } else { hold(view, true) };
            let patience = patience.filter(|_| !is_branch(partition));
            tokio::select! {
                biased;
                view = view_at(partition, threshold) => (partition, threshold, Ok(view.map(hold))),
                lag = self.run_out_of(patience, partition) => (partition, threshold, Err(lag)),
            }
        });
        let (mut all, mut failure) = (Vec::new(), None::<Failure>);
        let views = join_all(views).await;
        for (partition, threshold, view) in views.into_iter().chain(ready) {
            let view = match view {
                Ok(Ok(Ok(view))) => Ok(view),
                Ok(Ok(Err(reached))) => match self.cluster.view(partition, None).await {
                    Ok(view) if view.position().index >= reached => Ok(view),
                    _ => self.cluster.view(partition, Some(threshold)).await,
                },
                Ok(Err(error)) => Err(error),
                Err(lag) => {
                    let error = ErrorKind::Unavailable.error("a replica is behind its log");
                    let failure = failure.get_or_insert(error.into());
                    failure.partitions.push(partition);
                    failure.behind.insert(partition, lag);
                    continue;
                }
            };
            // A forced recovery since the query began may have taken rows that its snapshot had.
            let is_intact = self.cluster.catalog().check_barrier(read.scan.stamp);
            if let Ok(view) = &view {
                tag_tests::evaluate(&read.scan.filter, view).await;
            }
            match is_intact.and(view) {
                Ok(view) => all.push((partition, view)),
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

/// Takes a request out of the queue when its reply is no longer wanted.
struct Finishing(Arc<Request>);

impl Drop for Finishing {
    fn drop(&mut self) {
        self.0.finish();
    }
}

async fn run_lane(
    plan: Arc<dyn ExecutionPlan>,
    lane: usize,
    task: Arc<TaskContext>,
    pieces: mpsc::Sender<Piece>,
) -> Result<()> {
    let mut batches = stand_in::execute(&plan, lane, task).map_err(from_datafusion)?;
    while let Some(batch) = batches.next().await {
        let batch = batch.map_err(from_datafusion)?;
        if batch.num_rows() > 0 && pieces.send(Piece::Batch(batch)).await.is_err() {
            break;
        }
    }
    Ok(())
}

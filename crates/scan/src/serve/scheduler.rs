//! Runs the replicas' side of queries in the order of the node's [`Queue`], cheapest first.
//!
//! A scan's work is futures that yield after each short turn. While the scan is [small](SMALL), they
//! are polled by whoever awaits them, which saves waking another thread. Once its price or its
//! processor time says that it is not, they become tasks in the queue. *Runners*, at most one for
//! each thread that their tier's [`Concurrency`] allows, take the first task from there, poll it once, and look again.

use std::future::poll_fn;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::{Duration, Instant};

use async_task::Runnable;
use parking_lot::{Mutex, MutexGuard};
use trefoil_model::{Error, ErrorKind, NodeId, Result};
use trefoil_router::{Class, Concurrency, Load, Queue, RequestId, SMALL, Tier};
use trefoil_sql::failure::contain;
use trefoil_store::disk_stalls;

use super::idle_cores::IdleCores;
use crate::meter::{Meter, thread_time};
use crate::pools::{self, ScanPools};

/// A scan gets a thread for each so much of its price.
const PRICE_PER_LANE: Duration = Duration::from_millis(4);

pub(crate) struct Scheduler {
    node: NodeId,
    threads: usize,
    pools: Arc<ScanPools>,
    idle_cores: IdleCores,
    state: Mutex<State>,
}

struct State {
    queue: Queue<Runnable>,
    /// For each tier: how many runners there are, and how many of them are polling a task.
    runners: [usize; 3],
    busy: [usize; 3],
    concurrency: [Concurrency; 3],
    are_cores_full: bool,
}

impl State {
    /// How many runners a tier may have, if the cores are full.
    /// Priorities only share out the cores, and roughly at that. So while cheaper
    /// work is waiting for a thread, dearer work keeps only one.
    fn limit(&self, tier: Tier, now: Instant) -> Option<usize> {
        let own = |tier: Tier| self.concurrency[tier as usize].limit(now);
        let is_behind = self.queue.waiting_requests(Tier::Small) > own(Tier::Small) / 2;
        self.are_cores_full.then(|| if tier != Tier::Small && is_behind { 1 } else { own(tier) })
    }
}

/// One query's work on this node. Dropping it drops its tasks.
pub(crate) struct Request {
    scheduler: Arc<Scheduler>,
    class: Class,
    /// Whoever runs the request must measure with this all that it polls by itself.
    pub meter: Meter,
    price: OnceLock<Duration>,
    /// Once it has asked for a place in the queue: that place, unless it was refused.
    id: OnceLock<Option<RequestId>>,
}

impl Scheduler {
    pub fn new(node: NodeId, threads: usize, pools: Arc<ScanPools>) -> Arc<Self> {
        let concurrency = [Concurrency::new(threads, Instant::now()); 3];
        let state = State {
            queue: Queue::new(threads),
            runners: [0; 3],
            busy: [0; 3],
            concurrency,
            are_cores_full: false,
        };
        Arc::new(Self {
            node,
            threads,
            pools,
            idle_cores: IdleCores::default(),
            state: Mutex::new(state),
        })
    }

    /// Begins a request of the caller's class.
    pub fn request(self: &Arc<Self>) -> Request {
        let (meter, price, id) = Default::default();
        Request { scheduler: self.clone(), class: pools::class(), meter, price, id }
    }

    pub fn load(&self) -> Load {
        let queue = &mut self.state.lock().queue;
        queue.note_stalls(Instant::now());
        queue.load()
    }

    /// Whether panels' scans are waiting although there are threads, because those would get no cores.
    pub fn is_short_of_cores(&self) -> bool {
        let (state, now) = (self.state.lock(), Instant::now());
        [Tier::Small, Tier::Large].into_iter().any(|tier| {
            state.queue.ready(tier) > 0
                && state.limit(tier, now).is_some_and(|limit| limit < self.threads)
        })
    }

    fn push(self: &Arc<Self>, id: RequestId, task: Runnable, meter: Duration) {
        let mut state = self.state.lock();
        let unwanted = state.queue.push(id, task, meter, Instant::now());
        self.start_runners(state);
        // Dropping a task drops its future, which may wake other tasks, so the lock must be free.
        drop(unwanted);
    }

    /// Sees to it that each task that is ready has a runner on its way, as far as there are threads.
    fn start_runners(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        let now = Instant::now();
        let missing = Tier::ALL.map(|tier| {
            let limit = state.limit(tier, now).unwrap_or(self.threads);
            let wanted = (state.busy[tier as usize] + state.queue.ready(tier)).min(limit);
            let missing = wanted.saturating_sub(state.runners[tier as usize]);
            state.runners[tier as usize] += missing;
            (tier, missing)
        });
        drop(state);
        for (tier, missing) in missing {
            (0..missing).for_each(|_| _ = self.pools.handle(tier).spawn(self.clone().run(tier)));
        }
    }

    async fn run(self: Arc<Self>, tier: Tier) {
        while let Some((id, task)) = self.take(tier) {
            let (began, before) = (Instant::now(), thread_time());
            task.run();
            self.end_turn(tier, id, thread_time().saturating_sub(before), began);
            // A task that has yielded is woken only once its thread has, and may then be first again.
            tokio::task::yield_now().await;
        }
    }

    fn end_turn(&self, tier: Tier, id: RequestId, work: Duration, began: Instant) {
        let are_cores_full = self.idle_cores.look(began);
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.are_cores_full = are_cores_full.unwrap_or(state.are_cores_full);
        state.busy[tier as usize] -= 1;
        state.concurrency[tier as usize].note(work, now - began, now);
        state.queue.end_turn(id, now);
    }

    /// A runner's next task. If there is none, the runner must end.
    fn take(&self, tier: Tier) -> Option<(RequestId, Runnable)> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let is_spare =
            state.runners[tier as usize] > state.limit(tier, now).unwrap_or(self.threads);
        let next = if is_spare { None } else { state.queue.pop(tier, now) };
        match next {
            Some(_) => state.busy[tier as usize] += 1,
            None => state.runners[tier as usize] -= 1,
        }
        next
    }
}

impl Request {
    /// Gives it its price, before any of its work is run. Returns how many threads it is worth.
    pub fn priced_at(&self, price: Duration) -> usize {
        let lanes = self.price.get_or_init(|| price).div_duration_f64(PRICE_PER_LANE) as usize;
        lanes.clamp(1, self.scheduler.threads)
    }

    /// How many threads any request could have.
    pub fn most_threads(&self) -> usize {
        self.scheduler.threads
    }

    /// Runs some of its work, unless the request is refused, until that ends or the future is dropped.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let mut work = Box::pin(work);
        let here = poll_fn(|context| match self.size() {
            size if size <= SMALL && !disk_stalls() => work.as_mut().poll(context).map(Some),
            _ => Poll::Ready(None),
        });
        match here.await {
            Some(outcome) => outcome,
            None => self.run_in_queue(work).await,
        }
    }

    /// The same, for work that may hold its thread for long before it first yields.
    pub async fn run_in_queue<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let enter = || {
            let queue = &mut self.scheduler.state.lock().queue;
            queue.enter(self.class, self.size())
        };
        let id = self.id.get_or_init(enter).ok_or_else(|| self.refusal())?;
        let (scheduler, meter, own) =
            (self.scheduler.clone(), self.meter.clone(), self.meter.clone());
        let (runnable, task) =
            async_task::spawn(async move { own.measure(contain(work)).await }, move |task| {
                scheduler.push(id, task, meter.total())
            });
        runnable.schedule();
        task.fallible().await.unwrap_or_else(|| Err(ErrorKind::Cancelled.error("the scan is over")))
    }

    /// Whether it is so large that its threads give way to most others.
    pub fn gives_way(&self) -> bool {
        Tier::of(self.size()) != Tier::Small
    }

    /// Whether any of its work has been too large to do at once.
    pub fn is_queued(&self) -> bool {
        self.id.get().is_some()
    }

    /// Leaves the queue, and says for how long it has wanted a thread there and had none.
    pub fn finish(&self) -> Duration {
        let Some(&Some(id)) = self.id.get() else { return Duration::ZERO };
        let mut state = self.scheduler.state.lock();
        let (waited, tasks) = (state.queue.waited(id, Instant::now()), state.queue.leave(id));
        drop(state);
        drop(tasks);
        waited
    }

    fn size(&self) -> Duration {
        self.meter.total().max(self.price.get().copied().unwrap_or_default())
    }

    fn refusal(&self) -> Error {
        let node = self.scheduler.node;
        ErrorKind::Overloaded
            .error(format!("node {node} has more scans than it can run"))
            .with_hint("Try again in a moment, or ask about fewer rows.")
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        self.finish();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use super::*;

    fn scheduler() -> Arc<Scheduler> {
        Scheduler::new(NodeId(1), 1, Arc::new(ScanPools::new(1)))
    }

    /// Work that never ends, and counts its turns.
    async fn spin(turns: Arc<AtomicU64>) -> Result<()> {
        loop {
            let began = crate::meter::thread_time();
            while crate::meter::thread_time() - began < Duration::from_micros(200) {}
            turns.fetch_add(1, Relaxed);
            tokio::task::yield_now().await;
        }
    }

    #[tokio::test]
    async fn work_that_outruns_its_price_leaves_its_thread_and_gives_way_to_cheaper_work() {
        let (scheduler, turns) = (scheduler(), Arc::<AtomicU64>::default());
        let liar = scheduler.request();
        let meter = liar.meter.clone();
        let honest = async {
            while meter.total() < 10 * SMALL {
                tokio::task::yield_now().await;
            }
            let (request, turns) = (scheduler.request(), turns.clone());
            request.priced_at(2 * SMALL);
            let passed_by = request.run(async move {
                let before = turns.load(Relaxed);
                for _ in 0..20 {
                    tokio::task::yield_now().await;
                }
                Ok(turns.load(Relaxed) - before)
            });
            passed_by.await.unwrap()
        };
        tokio::select! {
            _ = meter.measure(liar.run(spin(turns.clone()))) => unreachable!("it never ends"),
            passed_by = honest => assert_eq!(passed_by, 0),
        }
        drop(liar);
        while Arc::strong_count(&turns) > 1 || scheduler.state.lock().runners != [0; 3] {
            tokio::task::yield_now().await;
        }
        assert_eq!(scheduler.load(), Load::default());
    }

    #[tokio::test]
    async fn a_request_that_would_wait_for_minutes_is_refused_at_once() {
        let scheduler = scheduler();
        let request = || {
            let request = scheduler.request();
            request.priced_at(Duration::from_secs(1));
            request
        };
        let (mut admitted, mut refusal) = (Vec::new(), None);
        while refusal.is_none() && admitted.len() < 60 {
            admitted.push(request());
            refusal = admitted.last().unwrap().run(async { Ok(()) }).await.err();
        }
        assert_eq!(refusal.map(|error| error.kind), Some(ErrorKind::Overloaded));
    }
}

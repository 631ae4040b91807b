//! The threads that do the work of a node's queries, in the order of its [`Queue`].
//!
//! Work is futures that yield after each short [turn](TURN). A thread takes the first task, polls it once, and looks
//! again. The threads that serve sockets only hand work over, so they are always free to hear the next message.
//!
//! Each [`Tier`] of sizes has threads of its own, at a priority of its own, since a thread cannot get back one that it has
//! given up. Within a node the smaller tiers take the cores first, and the larger have threads only for those that are left.
//! The priorities keep that order where a node cannot see who wants its cores, as when nodes share a host. So a huge scan
//! may spread over every core, and a small one that wakes still takes its core at once (journal/tiers-of-threads.md).

use std::cell::Cell;
use std::future::poll_fn;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::thread::Thread;
use std::time::{Duration, Instant};

use async_task::Runnable;
use futures::future::FusedFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::Handle;
use trefoil_model::{Error, ErrorKind, Result};
use trefoil_resources::Priority;
use trefoil_router::{Account, Backlog, Class, Queue, RequestId, SMALL, Starvation, Tier, Turn};
use trefoil_sql::failure::contain;

use crate::meter::Meter;
use crate::pools::{self, spawn_detached};

/// How long a task keeps its thread before it lets the others have a turn.
pub(crate) const TURN: Duration = Duration::from_micros(500);
/// A scan gets a thread for each so much of its price.
const PRICE_PER_LANE: Duration = Duration::from_millis(4);
/// A tier that is left under one core in so many gets fair turns on the threads of smaller ones, on up to that many at once.
const FAIR_PART: usize = 4;
const PRIORITIES: [Priority; 3] = [Priority::Scans, Priority::LargeScans, Priority::HugeScans];
/// For so long a thread of each tier stays with a task that yields. One of a low priority may lose its core while it has
/// the queue locked, so it should seldom have. Its priority lets the others in meanwhile.
const STAYS: [Duration; 3] = [Duration::ZERO, Duration::from_millis(1), Duration::from_millis(4)];

thread_local! {
    /// The task that has just yielded this thread.
    static YIELDED: Cell<Option<Runnable>> = const { Cell::new(None) };
}

pub(crate) struct Scheduler {
    cores: usize,
    state: Mutex<State>,
    /// Tasks that have been spawned, and not dropped.
    tasks: Arc<AtomicUsize>,
}

struct Task {
    runnable: Runnable,
    meter: Meter,
}

struct State {
    queue: Queue<Task>,
    /// The tasks of requests that have ended. A thread drops them, since whoever wakes one may hold a lock that it needs.
    unwanted: Vec<Task>,
    threads: Threads,
    /// In each tier. The last one is the first to be woken, since its caches are the warmest.
    asleep: [Vec<Thread>; 3],
    started: [usize; 3],
    starvation: Starvation,
    is_stopping: bool,
}

/// Decides how many threads work, in each tier.
#[derive(Default)]
struct Threads {
    cores: usize,
    /// Those that have a turn of their own tier, and those that have a fair turn of a larger one.
    busy: [usize; 3],
    lent: [usize; 3],
    /// Those that have been woken, and have yet to look at the queue.
    coming: [usize; 3],
}

impl Threads {
    fn fair_part(&self) -> usize {
        self.cores.div_ceil(FAIR_PART)
    }

    /// How many a tier can need at once.
    fn most(&self, tier: Tier) -> usize {
        self.cores + if tier == Tier::Huge { 0 } else { self.fair_part() }
    }

    /// The cores that each tier is left by the smaller ones, if so many tasks are ready.
    fn room(&self, ready: [usize; 3]) -> [usize; 3] {
        let mut left = self.cores;
        std::array::from_fn(|at| {
            let later = left.saturating_sub(self.busy[at] + ready[at]);
            std::mem::replace(&mut left, later)
        })
    }

    /// How many more could begin a turn.
    fn wanted(&self, ready: [usize; 3]) -> [usize; 3] {
        let room = self.room(ready);
        std::array::from_fn(|at| ready[at].min(room[at].saturating_sub(self.busy[at])))
    }

    /// The tiers from which a thread of this one may take a turn now, if any.
    fn may_take(&self, own: Tier, ready: [usize; 3]) -> Option<RangeInclusive<Tier>> {
        let is_crowded_out = self.room(ready)[Tier::Huge as usize] < self.fair_part();
        let may_lend = is_crowded_out && self.lent[own as usize] < self.fair_part();
        (self.wanted(ready)[own as usize] > 0)
            .then_some(own..=if may_lend { Tier::Huge } else { own })
    }

    /// The count of the threads of one tier that have turns of another.
    fn count(&mut self, own: Tier, of_turn: Tier) -> &mut usize {
        &mut (if of_turn == own { &mut self.busy } else { &mut self.lent })[own as usize]
    }
}

/// One query's work on this node. Dropping it drops its tasks.
pub(crate) struct Request {
    scheduler: Arc<Scheduler>,
    id: RequestId,
    class: Class,
    pub meter: Meter,
}

impl Scheduler {
    /// A scheduler that starts its threads as it needs them.
    pub fn new(cores: usize) -> Arc<Self> {
        let (unwanted, asleep, started, starvation, is_stopping) = Default::default();
        let threads = Threads { cores, ..Threads::default() };
        let queue = Queue::new(cores);
        let state = State { queue, unwanted, threads, asleep, started, starvation, is_stopping };
        Arc::new(Self { cores, state: Mutex::new(state), tasks: Arc::default() })
    }

    /// Starts all its threads now. They can have no higher priority than the thread that starts them.
    pub fn start(self: &Arc<Self>) {
        self.wake(self.state.lock(), [usize::MAX; 3]);
    }

    /// Has its threads end, and drops the tasks that they leave.
    pub fn stop(&self) {
        let mut state = self.state.lock();
        state.is_stopping = true;
        state.asleep.iter().flatten().for_each(Thread::unpark);
        let left = Vec::from_iter(std::iter::from_fn(|| {
            state.queue.pop(Tier::Small..=Tier::Huge, Instant::now())
        }));
        let left = (left, std::mem::take(&mut state.unwanted));
        drop(state);
        drop(left);
    }

    /// Begins a request.
    pub fn request(self: &Arc<Self>, account: Account, price: Duration) -> Request {
        let id = self.state.lock().queue.enter(account, price);
        Request { scheduler: self.clone(), id, class: account.class, meter: Meter::default() }
    }

    /// How many tasks have begun, and not ended.
    pub fn tasks(&self) -> usize {
        self.tasks.load(Relaxed)
    }

    /// That of the `period` since it was last taken.
    pub fn take_backlog(&self, period: Duration) -> Backlog {
        self.state.lock().queue.take_backlog(period, Instant::now())
    }

    /// Whether work of this class would wait for a thread, or panels' threads are waiting for cores.
    pub fn is_saturated(&self, class: Class) -> bool {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.queue.is_saturated(class, now) || state.starvation.holds(now)
    }

    /// Whether panels have more work than this node has threads, and that work is being done.
    pub fn is_overworked(&self) -> bool {
        let (queue, now) = (&mut self.state.lock().queue, Instant::now());
        queue.is_saturated(Class::Panel, now) && queue.is_moving(now)
    }

    /// Whether any work is being done.
    pub fn is_moving(&self) -> bool {
        self.state.lock().queue.is_moving(Instant::now())
    }

    fn push(self: &Arc<Self>, id: RequestId, task: Task) {
        let mut state = self.state.lock();
        if state.is_stopping {
            return drop((state, task));
        }
        state.push(id, task);
        self.wake_missing(state);
    }

    fn wake_missing(self: &Arc<Self>, state: MutexGuard<'_, State>) {
        let missing = state.missing();
        self.wake(state, missing);
    }

    fn wake(self: &Arc<Self>, mut state: MutexGuard<'_, State>, counts: [usize; 3]) {
        let State { asleep, started, threads, .. } = &mut *state;
        let (mut woken, mut new) = (Vec::new(), Vec::new());
        for (at, tier) in Tier::ALL.into_iter().enumerate() {
            let staying = asleep[at].len().saturating_sub(counts[at]);
            let old = asleep[at].len() - staying;
            let more = (counts[at] - old).min(threads.most(tier) - started[at]);
            woken.extend(asleep[at].drain(staying..));
            new.extend(std::iter::repeat_n(tier, more));
            started[at] += more;
            threads.coming[at] += old + more;
        }
        // A thread that is woken may take this one's core.
        drop(state);
        woken.iter().for_each(Thread::unpark);
        for tier in new {
            let thread = std::thread::Builder::new().name("scan".into());
            let (thread, scheduler) =
                (thread.stack_size(trefoil_cluster::STACK_BYTES), self.clone());
            spawn_detached(thread, move || scheduler.work(tier)).expect("threads can be started");
        }
    }

    fn work(self: Arc<Self>, tier: Tier) {
        PRIORITIES[tier as usize].take();
        let mut state = self.state.lock();
        state.threads.coming[tier as usize] -= 1;
        while !state.is_stopping {
            if let Some(task) = state.unwanted.pop() {
                MutexGuard::unlocked(&mut state, || drop(task));
                continue;
            }
            let tiers = state.threads.may_take(tier, state.queue.ready());
            state = match tiers.and_then(|tiers| state.queue.pop(tiers, Instant::now())) {
                Some(turn) => self.take(tier, turn, state),
                None => self.sleep(tier, state),
            };
        }
    }

    fn sleep<'a>(
        self: &'a Arc<Self>,
        tier: Tier,
        mut state: MutexGuard<'a, State>,
    ) -> MutexGuard<'a, State> {
        let (me, at) = (std::thread::current(), tier as usize);
        state.asleep[at].push(me.clone());
        // Its last task may have grown into the next tier, or have left that a core.
        self.wake_missing(state);
        loop {
            std::thread::park();
            let mut state = self.state.lock();
            if state.is_stopping || state.asleep[at].iter().all(|it| it.id() != me.id()) {
                state.threads.coming[at] = state.threads.coming[at].saturating_sub(1);
                return state;
            }
        }
    }

    fn take<'a>(
        self: &'a Arc<Self>,
        own: Tier,
        Turn { request, task: Task { runnable, meter }, class, tier }: Turn<Task>,
        mut state: MutexGuard<'a, State>,
    ) -> MutexGuard<'a, State> {
        *state.threads.count(own, tier) += 1;
        self.wake_missing(state);

        pools::set_class(class);
        let (until, mut next) = (Instant::now() + STAYS[own as usize], Some(runnable));
        while let Some(runnable) = next.take() {
            runnable.run();
            next = YIELDED.take();
            if Instant::now() >= until {
                break;
            }
        }
        let mut state = self.state.lock();
        state.queue.end_turn(request, meter.total(), Instant::now());
        *state.threads.count(own, tier) -= 1;
        let next = next.map(|runnable| Task { runnable, meter });
        match state.is_stopping {
            true => MutexGuard::unlocked(&mut state, || drop(next)),
            false => next.into_iter().for_each(|task| state.push(request, task)),
        }
        state
    }
}

impl State {
    fn push(&mut self, id: RequestId, task: Task) {
        self.unwanted.extend(self.queue.push(id, task, Instant::now()));
    }

    /// How many threads of each tier should be woken.
    fn missing(&self) -> [usize; 3] {
        let mut wanted = self.threads.wanted(self.queue.ready());
        wanted[0] = wanted[0].max(self.unwanted.len().min(1));
        std::array::from_fn(|at| wanted[at].saturating_sub(self.threads.coming[at]))
    }
}

/// Counts a task for as long as it lives.
struct Alive(Arc<AtomicUsize>);

impl Drop for Alive {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Request {
    /// Gives it its price. Returns how many threads it is worth, unless it is refused.
    pub async fn priced_at(&self, price: Duration) -> Result<usize> {
        if !self.scheduler.state.lock().queue.set_price(self.id, price, Instant::now()) {
            return Err(ErrorKind::Overloaded
                .error("a node has more scans than it can run")
                .with_hint("Try again in a moment, or ask about fewer rows."));
        }
        let threads = self.threads_for(price);
        if price >= 2 * PRICE_PER_LANE {
            // This turn was given to it as a small request, and its first step may be long.
            tokio::task::yield_now().await;
        }
        Ok(threads)
    }

    fn threads_for(&self, work: Duration) -> usize {
        (work.div_duration_f64(PRICE_PER_LANE) as usize).clamp(1, self.scheduler.cores)
    }

    /// How many threads any request could have.
    pub fn most_threads(&self) -> usize {
        self.scheduler.cores
    }

    /// Among how many threads to divide a `piece` of the `whole` of its work, so that it ends no later than the rest.
    pub fn threads_for_piece(&self, piece: Duration, whole: Duration) -> usize {
        let worth @ 2.. = self.threads_for(piece) else { return 1 };
        let share = piece.div_duration_f64(whole.max(piece).max(self.meter.total()));
        ((share * self.scheduler.cores as f64).round() as usize).clamp(1, worth)
    }

    /// Starts a task, which runs until it ends or the future is dropped. Its timers, and any tasks that it spawns
    /// by other means, belong to the caller's runtime.
    pub fn spawn<T: Send + 'static, Work: Future<Output = Result<T>> + Send + 'static>(
        &self,
        work: Work,
    ) -> impl Future<Output = Result<T>> + use<T, Work> {
        let task = self.spawn_then(work, std::convert::identity);
        task.fallible().map(|outcome| outcome.unwrap_or_else(pools::stopping))
    }

    /// The same, but the thread that ends the work `then` passes its outcome on. The meter has all of the work by then.
    pub fn spawn_then<T: 'static, U: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
        then: impl FnOnce(Result<T>) -> U + Send + 'static,
    ) -> async_task::Task<U> {
        let (scheduler, id, meter) = (self.scheduler.clone(), self.id, self.meter.clone());
        scheduler.tasks.fetch_add(1, Relaxed);
        let (alive, runtime) = (Alive(scheduler.tasks.clone()), Handle::current());
        let (own, mut work) = (meter.clone(), (Box::pin(contain(work)), Some(then), alive));
        let work = poll_fn(move |context| {
            let (_entered, (work, then, _alive)) = (runtime.enter(), &mut work);
            let outcome = own.measure(|| work.as_mut().poll(context));
            outcome.map(|outcome| then.take().expect("it ends only once")(outcome))
        });
        let schedule = move |runnable, info: async_task::ScheduleInfo| {
            match info.woken_while_running {
                // This is the thread that ran it, on its way out of `Runnable::run`.
                true => YIELDED.set(Some(runnable)),
                false => scheduler.push(id, Task { runnable, meter: meter.clone() }),
            }
        };
        let (runnable, task) = async_task::spawn(work, async_task::WithInfo(schedule));
        runnable.schedule();
        task
    }

    /// Runs some pieces of work side by side, and gives their outcomes in any order.
    pub async fn join<T: Send + 'static, E: From<Error> + Send + 'static>(
        &self,
        all: Vec<impl Future<Output = Result<T, E>> + Send + 'static>,
    ) -> Result<Vec<T>, E> {
        self.widen(usize::MAX, all).await
    }

    /// The same for lanes that share one list of work, of which the `first` few begin. Its price may be far too
    /// low, so the others begin only as it turns out to be worth them. One lane runs in the caller's task.
    pub async fn widen<T: Send + 'static, E: From<Error> + Send + 'static>(
        &self,
        first: usize,
        lanes: Vec<impl Future<Output = Result<T, E>> + Send + 'static>,
    ) -> Result<Vec<T>, E> {
        let (mut lanes, mut others, mut ends) =
            (lanes.into_iter(), FuturesUnordered::new(), Vec::new());
        let Some(own) = lanes.next() else { return Ok(ends) };
        let mut own = pin!(own.fuse());
        poll_fn(|context| {
            let worth = first.max(self.threads_for(2 * self.meter.total()));
            let more = worth.saturating_sub(1 + others.len() + ends.len());
            if !own.is_terminated() {
                others.extend(lanes.by_ref().take(more).map(|lane| self.spawn(lane.map(Ok))));
            }
            if let Poll::Ready(end) = own.poll_unpin(context) {
                ends.push(end?);
            }
            while let Poll::Ready(Some(end)) = others.poll_next_unpin(context) {
                ends.push(end??);
            }
            match own.is_terminated() && others.is_empty() {
                true => Poll::Ready(Ok(std::mem::take(&mut ends))),
                false => Poll::Pending,
            }
        })
        .await
    }

    /// Leaves the queue. Says for how long it has wanted a thread there and had none, and whether it was large.
    pub fn finish(&self) -> (Duration, bool) {
        let (mut state, now) = (self.scheduler.state.lock(), Instant::now());
        let Some((waited, tier, tasks)) = state.queue.leave(self.id, now) else {
            return Default::default();
        };
        if self.class == Class::Panel {
            let (work, took) = (self.meter.total(), self.meter.took() + waited);
            state.starvation.note(work, took, now);
            if took > work + work.max(SMALL) {
                trefoil_resources::note_cores_wanted();
            }
        }
        state.unwanted.extend(tasks);
        self.scheduler.wake_missing(state);
        (waited, tier > Tier::Small)
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        self.finish();
    }
}

#[cfg(test)]
mod tests;

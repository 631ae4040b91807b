//! The threads that do the work of a node's queries, in the order of its [`Queue`].
//!
//! Work is futures that yield after each short [turn](TURN). A thread takes the first task, polls it once, and looks
//! again. The threads that serve sockets only hand work over, so they are always free to hear the next message.
//!
//! There are two threads for each core. Large requests have at most one of them, so a small one finds a thread
//! even while turns overrun or wait for the disk.
//!
//! The cores may be shared with other nodes, whose queues this one cannot see, and a thread's priority cannot be
//! changed back and forth. So after each turn of a large request, a thread *offers its core* to any other that is
//! waiting for it. If one takes it, large requests get a thread fewer, and otherwise one more. They thus
//! fill the cores that are idle, and leave the others within a turn (journal/one-scheduler.md).

use std::future::poll_fn;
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
use trefoil_router::{Account, Class, Load, Queue, RequestId, Starvation, Turn};
use trefoil_sql::failure::contain;

use crate::meter::Meter;
use crate::pools::{self, spawn_detached};

/// How long a task keeps its thread before it lets the others have a turn.
pub(crate) const TURN: Duration = Duration::from_micros(500);
/// A scan gets a thread for each so much of its price.
const PRICE_PER_LANE: Duration = Duration::from_millis(4);
/// Large requests keep so many threads, and one for each so many cores. Those are their claim to cores that other
/// programs want too, and an offer may be taken although other cores are idle.
const FEWEST_FOR_LARGE: (usize, usize) = (4, 3);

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
    /// The last one is the first to be woken, since its caches are the warmest.
    asleep: Vec<Thread>,
    started: usize,
    starvation: Starvation,
    is_stopping: bool,
}

/// Decides how many threads work.
struct Threads {
    cores: usize,
    /// Those that have a turn of a small request, and of a large one.
    busy: [usize; 2],
    /// Those that have been woken, and have yet to look at the queue.
    coming: usize,
    most_for_large: usize,
}

impl Threads {
    /// How many more could begin a turn, if so many tasks of small and of large requests are ready.
    fn wanted(&self, [small, large]: [usize; 2]) -> usize {
        let small = small.min(self.cores.saturating_sub(self.busy[0]));
        let left = self.cores.saturating_sub(self.busy[0] + small).min(self.most_for_large);
        small + large.min(left.saturating_sub(self.busy[1]))
    }

    fn note_offer(&mut self, was_taken: bool) {
        let most = match was_taken {
            true => self.most_for_large.min(self.busy[1]) - 1,
            false => self.most_for_large + 1,
        };
        let fewest = FEWEST_FOR_LARGE.0.max(self.cores / FEWEST_FOR_LARGE.1);
        self.most_for_large = most.max(fewest).min(self.cores);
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
        let threads = Threads { cores, busy: [0; 2], coming: 0, most_for_large: cores };
        let queue = Queue::new(cores);
        let state = State { queue, unwanted, threads, asleep, started, starvation, is_stopping };
        Arc::new(Self { cores, state: Mutex::new(state), tasks: Arc::default() })
    }

    /// Starts all its threads now. They can have no higher priority than the thread that starts them.
    pub fn start(self: &Arc<Self>) {
        self.wake(self.state.lock(), usize::MAX);
    }

    /// Has its threads end, and drops the tasks that they leave.
    pub fn stop(&self) {
        let mut state = self.state.lock();
        state.is_stopping = true;
        state.asleep.iter().for_each(Thread::unpark);
        let left = Vec::from_iter(std::iter::from_fn(|| state.queue.pop(true, Instant::now())));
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

    pub fn load(&self) -> Load {
        let queue = &mut self.state.lock().queue;
        queue.note_stalls(Instant::now());
        queue.load()
    }

    /// Whether work of this class would wait for a thread, or panels' threads are waiting for cores.
    pub fn is_saturated(&self, class: Class) -> bool {
        self.load().is_saturated(class) || self.state.lock().starvation.holds(Instant::now())
    }

    /// Whether panels have more work than processors, and that work is being done.
    pub fn is_overworked(&self) -> bool {
        self.is_saturated(Class::Panel) && self.state.lock().queue.is_moving(Instant::now())
    }

    /// A task that `has_yielded` needs no thread woken, since its own is about to look at the queue.
    fn push(self: &Arc<Self>, id: RequestId, task: Task, has_yielded: bool) {
        let mut state = self.state.lock();
        if state.is_stopping {
            return drop((state, task));
        }
        let unwanted = state.queue.push(id, task, Instant::now());
        state.unwanted.extend(unwanted);
        let missing = if has_yielded { 0 } else { state.missing() };
        self.wake(state, missing);
    }

    fn wake(self: &Arc<Self>, mut state: MutexGuard<'_, State>, count: usize) {
        let State { asleep, started, threads, .. } = &mut *state;
        let woken = asleep.split_off(asleep.len().saturating_sub(count));
        let new = (count - woken.len()).min(2 * self.cores - *started);
        *started += new;
        threads.coming += woken.len() + new;
        // A thread that is woken may take this one's core.
        drop(state);
        woken.iter().for_each(Thread::unpark);
        for _ in 0..new {
            let thread = std::thread::Builder::new().name("scan".into());
            let (thread, scheduler) =
                (thread.stack_size(trefoil_cluster::STACK_BYTES), self.clone());
            spawn_detached(thread, move || scheduler.work()).expect("threads can be started");
        }
    }

    fn work(self: Arc<Self>) {
        Priority::Scans.take();
        let mut state = self.state.lock();
        state.threads.coming -= 1;
        while !state.is_stopping {
            if let Some(task) = state.unwanted.pop() {
                MutexGuard::unlocked(&mut state, || drop(task));
                continue;
            }
            let may_work = state.threads.wanted(state.queue.ready()) > 0;
            let has_room = state.threads.busy[1] < state.threads.most_for_large;
            match may_work.then(|| state.queue.pop(has_room, Instant::now())).flatten() {
                Some(turn) => state = self.take(turn, state),
                None => Self::sleep(&mut state),
            }
        }
    }

    fn sleep(state: &mut MutexGuard<'_, State>) {
        let me = std::thread::current();
        state.asleep.push(me.clone());
        while !state.is_stopping && state.asleep.iter().any(|it| it.id() == me.id()) {
            MutexGuard::unlocked(state, || {
                knob_policy(0);
                std::thread::park()
            });
        }
        state.threads.coming = state.threads.coming.saturating_sub(1);
    }

    fn take<'a>(
        self: &'a Arc<Self>,
        Turn { request, task, class, is_large, level }: Turn<Task>,
        mut state: MutexGuard<'a, State>,
    ) -> MutexGuard<'a, State> {
        state.threads.busy[usize::from(is_large)] += 1;
        let missing = state.missing();
        self.wake(state, missing);

        pools::set_class(class);
        knob_policy(usize::from(is_large) + usize::from(is_large && level >= knob(0, 6)));
        task.runnable.run();
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.queue.end_turn(request, task.meter.total(), now);
        state.threads.busy[usize::from(is_large)] -= 1;
        let ready @ [small, _] = state.queue.ready();
        if knob(1, 1) == 0 {
            state.threads.most_for_large = self.cores;
        } else if is_large && small == 0 && state.threads.wanted(ready) > 0 {
            state.threads.busy[1] += 1;
            MutexGuard::unlocked(&mut state, std::thread::yield_now);
            state.threads.note_offer(now.elapsed() > TURN / 2);
            state.threads.busy[1] -= 1;
        }
        state
    }
}

impl State {
    /// How many threads should be woken.
    fn missing(&self) -> usize {
        let wanted = self.threads.wanted(self.queue.ready()).max(self.unwanted.len().min(1));
        wanted.saturating_sub(self.threads.coming)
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
        (work.div_duration_f64(Duration::from_micros(knob(8, 4000) as u64)) as usize).clamp(1, self.scheduler.cores)
    }

    /// How many threads any request could have.
    pub fn most_threads(&self) -> usize {
        self.scheduler.cores
    }

    /// Among how many threads to divide a `piece` of the `whole` of its work, so that it ends no later than the rest.
    pub fn threads_for_piece(&self, piece: Duration, whole: Duration) -> usize {
        let worth @ 2.. = self.threads_for(piece) else { return 1 };
        let likely = 2 * self.scheduler.state.lock().threads.most_for_large;
        let share = piece.div_duration_f64(whole.max(piece).max(self.meter.total()));
        ((share * likely.min(self.scheduler.cores) as f64).round() as usize).clamp(1, worth)
    }

    /// Starts a task, which runs until it ends or the future is dropped. Its timers, and any tasks that it spawns
    /// by other means, belong to the caller's runtime.
    pub fn spawn<T: Send + 'static, Work: Future<Output = Result<T>> + Send + 'static>(
        &self,
        work: Work,
    ) -> impl Future<Output = Result<T>> + use<T, Work> {
        let (scheduler, id, meter) = (self.scheduler.clone(), self.id, self.meter.clone());
        scheduler.tasks.fetch_add(1, Relaxed);
        let (alive, runtime) = (Alive(scheduler.tasks.clone()), Handle::current());
        let (own, mut work) = (meter.clone(), (Box::pin(contain(work)), alive));
        let work = poll_fn(move |context| {
            let (_entered, (work, _alive)) = (runtime.enter(), &mut work);
            own.measure(|| work.as_mut().poll(context))
        });
        let schedule = move |runnable, info: async_task::ScheduleInfo| {
            scheduler.push(id, Task { runnable, meter: meter.clone() }, info.woken_while_running);
        };
        let (runnable, task) = async_task::spawn(work, async_task::WithInfo(schedule));
        runnable.schedule();
        task.fallible().map(|outcome| outcome.unwrap_or_else(pools::stopping))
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
        let Some((waited, is_large, tasks)) = state.queue.leave(self.id, now) else {
            return Default::default();
        };
        if self.class == Class::Panel {
            state.starvation.note(self.meter.total(), self.meter.took() + waited, now);
        }
        state.unwanted.extend(tasks);
        let missing = state.missing();
        self.scheduler.wake(state, missing);
        (waited, is_large)
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        self.finish();
    }
}

/// Temporary. KNOBS="0=1,2=0;;1=2" has the settings of each slot of 2.3 s.
fn knob(n: usize, default: usize) -> usize {
    static ALL: std::sync::LazyLock<Vec<[Option<usize>; 10]>> = std::sync::LazyLock::new(|| {
        let slot = |text: &str| {
            let mut all = [None; 10];
            for (n, value) in text.split(',').filter_map(|it| it.split_once('=')) {
                all[n.parse::<usize>().unwrap()] = value.parse().ok();
            }
            all
        };
        std::env::var("KNOBS").unwrap_or_default().split(';').map(slot).collect()
    });
    let slot = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as usize / 2300;
    ALL[slot % ALL.len()][n].unwrap_or(default)
}

/// Policy, niceness and slice of large turns in knobs 2 to 4, and of those from the level in knob 0 in 5 to 7.
#[allow(unsafe_code)]
fn knob_policy(tier: usize) {
    thread_local! { static LAST: std::cell::Cell<[usize; 3]> = const { std::cell::Cell::new([0, 6, 1500]) }; }
    unsafe extern "C" {
        fn syscall(n: i64, ...) -> i64;
    }
    let wanted = match tier {
        0 => [0, 6, 1500],
        1 => [knob(2, 0), knob(3, 6), knob(4, 1500)],
        _ => [knob(5, 0), knob(6, 6), knob(7, 1500)],
    };
    if LAST.replace(wanted) != wanted {
        let attr: [u64; 6] =
            [48 | (wanted[0] as u64) << 32, 0, wanted[1] as u64, wanted[2] as u64 * 1000, 0, 0];
        // SAFETY: temporary
        unsafe { syscall(314, 0, attr.as_ptr(), 0) };
    }
}

#[cfg(test)]
mod tests;

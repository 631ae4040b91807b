//! The order in which a node's threads work on scans: shortest job first, in slices.
//!
//! A *request* is one query's work on one node, made of tasks that each give up their thread after a
//! fraction of a millisecond. A free thread takes a task of the smallest request, and the oldest
//! among those of about one size. A request's size is its price, or the work that it has really done
//! if that is far more. So a cheap panel waits for no dear one, a wrong price is soon put right, and
//! nothing has to be guessed from what a statement cost before. A request that has waited for many times
//! its size is passed no more, which makes this *earliest deadline first*, with deadlines by size.
//!
//! A node may have more threads than it gets cores, and then the operating system decides what runs. So each
//! [`Tier`] of sizes has its own threads, of a lower priority than the one before, and uses only
//! [as many as get cores](crate::Concurrency). When there is more work than the threads can do, the dearest requests
//! starve, until their gateways' [shedders](crate::Shedder) give them up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::Class;

/// Work up to this price is not worth queueing: it is done on the thread that received it.
pub const SMALL: Duration = Duration::from_millis(2);
/// Each level is for requests twice as large as the one before. From this one on, which begins at two
/// seconds, they run on the analysts' threads.
const LOW: usize = 11;
/// From this one on, which begins at 32 ms, they give way to most panels.
const LARGE: usize = 5;
/// A request keeps its place until it has done so many times its price. If each fell behind the newcomers
/// as soon as it passed its price, then under overload all would be begun and none finished.
const OVERRUN: u32 = 4;
/// A request goes before those that come more than this many times its size after it, however small they
/// are. Otherwise a stream of slightly smaller ones could keep one of a few milliseconds waiting for ever.
const STRETCH: u32 = 50;
/// Each gateway bounds only what it sends itself, and a thousand of them may all want one node.
const MAX_REQUESTS_PER_THREAD: usize = 256;
/// A panel's request that would wait for longer is refused.
const PATIENCE: Duration = Duration::from_secs(30);
/// With so much of panels' work for each thread, a node has no processor to spare.
const SATURATED: Duration = Duration::from_millis(25);
/// A request that has wanted no thread for so long is waiting for its client, and is in nobody's way.
const STALLED_AFTER: Duration = Duration::from_secs(1);

/// The sets of threads that take work from the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    /// For most panels.
    Small,
    /// For dear ones.
    Large,
    /// For analysts, and whatever takes seconds.
    Lowest,
}

impl Tier {
    /// From the highest priority to the lowest.
    pub const ALL: [Self; 3] = [Self::Small, Self::Large, Self::Lowest];

    /// That of a panel's request of this size.
    pub fn of(size: Duration) -> Self {
        Self::of_level(level_of(size))
    }

    fn of_level(level: usize) -> Self {
        match level {
            ..LARGE => Self::Small,
            LARGE..LOW => Self::Large,
            _ => Self::Lowest,
        }
    }
}

impl From<Class> for Tier {
    /// Where work of that class runs if its size is not known.
    fn from(class: Class) -> Self {
        if class == Class::Panel { Self::Small } else { Self::Lowest }
    }
}

/// The work that a node has yet to do. The default is an idle node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// For a new request of each level, in units of 100 µs.
    waits: [u32; LOW + 1],
}

impl Load {
    const UNIT: Duration = Duration::from_micros(100);

    /// How long a new request of this price would wait for the work that is ahead of it.
    pub fn wait_for(&self, price: Duration) -> Duration {
        if price <= SMALL { Duration::ZERO } else { self.wait_at(level_of(price)) }
    }

    /// Whether more work of this class would have to wait for a thread.
    pub fn is_saturated(&self, class: Class) -> bool {
        self.wait_at(if class == Class::Panel { LOW - 1 } else { LOW }) > SATURATED
    }

    fn wait_at(&self, level: usize) -> Duration {
        Self::UNIT * self.waits[level.min(LOW)]
    }

    #[cfg(test)]
    pub(crate) fn of_requests(count: usize, price: Duration, threads: usize) -> Self {
        let mut queue = Queue::<()>::new(threads);
        (0..count).for_each(|_| _ = queue.enter(Class::Panel, price));
        queue.load()
    }
}

fn level_of(size: Duration) -> usize {
    (size.as_micros() / SMALL.as_micros()).checked_ilog2().map_or(0, |log| log as usize + 1)
}

/// Names a request in its queue. Later ones are greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestId(u64);

struct Request<Task> {
    class: Class,
    price: Duration,
    done: Duration,
    /// When it first wanted a thread.
    came: Option<Instant>,
    /// Those of its tasks that want a thread, and how many have one.
    ready: Vec<Task>,
    running: usize,
    /// For how long it has wanted a thread and had none: before the present wait, and since when.
    waited: Duration,
    waiting_since: Option<Instant>,
    /// Since when it has neither had a thread nor wanted one, and whether that has been found too long.
    idle_since: Option<Instant>,
    is_stalled: bool,
}

impl<Task> Request<Task> {
    fn size(&self) -> Duration {
        if self.done / OVERRUN > self.price { self.done } else { self.price }
    }

    fn level(&self) -> usize {
        level_of(self.size()) + if self.class == Class::Analyst { LOW } else { 0 }
    }

    /// Its place in the order, once it has wanted a thread. Requests of one level go by their arrival.
    fn deadline(&self) -> Option<Instant> {
        Some(self.came? + SMALL * STRETCH * (1 << level_of(self.size()).min(LOW + 4)))
    }

    /// What has outrun its price will, on average, go on for about as long again.
    fn work_left(&self) -> Duration {
        if self.is_stalled { Duration::ZERO } else { self.price.abs_diff(self.done) }
    }

    fn waited(&self, now: Instant) -> Duration {
        self.waited + self.waiting_since.map_or(Duration::ZERO, |since| now - since)
    }
}

/// Requests, by their deadlines.
type Order = BTreeSet<(Option<Instant>, RequestId)>;

/// The requests of one node. A `Task` is whatever the caller runs.
pub struct Queue<Task> {
    threads: usize,
    last_id: u64,
    requests: BTreeMap<RequestId, Request<Task>>,
    /// For each tier: the requests that have a task ready, in order, and how many tasks.
    ready: [(Order, usize); 3],
    /// For each level, with all the low ones in the last.
    work_left: [Duration; LOW + 1],
    stalls_noted: Option<Instant>,
}

impl<Task> Queue<Task> {
    /// An empty queue, for a node that has so many threads in each tier.
    pub fn new(threads: usize) -> Self {
        let (last_id, requests, ready, work_left) = Default::default();
        Self { threads: threads.max(1), last_id, requests, ready, work_left, stalls_noted: None }
    }

    /// Adds a request, unless there is far too much ahead of it.
    pub fn enter(&mut self, class: Class, price: Duration) -> Option<RequestId> {
        if self.requests.len() >= MAX_REQUESTS_PER_THREAD * self.threads
            || class == Class::Panel && self.load().wait_for(price) > PATIENCE
        {
            return None;
        }
        self.last_id += 1;
        let (done, came, ready, running, waited, waiting_since) = Default::default();
        let (idle_since, is_stalled) = (None, false);
        let request = Request {
            class,
            price,
            done,
            came,
            ready,
            running,
            waited,
            waiting_since,
            idle_since,
            is_stalled,
        };
        self.account(RequestId(self.last_id), &request, true);
        self.requests.insert(RequestId(self.last_id), request);
        Some(RequestId(self.last_id))
    }

    /// Ends a request, and gives back those of its tasks that were waiting.
    pub fn leave(&mut self, id: RequestId) -> Vec<Task> {
        let Some(request) = self.requests.remove(&id) else { return Vec::new() };
        self.account(id, &request, false);
        request.ready
    }

    /// A task wants a thread, and its request has `done` so much by now. The task is given back if the
    /// request has ended.
    pub fn push(
        &mut self,
        id: RequestId,
        task: Task,
        done: Duration,
        now: Instant,
    ) -> Option<Task> {
        let mut task = Some(task);
        self.change(id, now, |request| {
            request.done = request.done.max(done);
            request.came.get_or_insert(now);
            request.ready.extend(task.take());
        });
        task
    }

    /// The task that a thread of this tier is to run next. [`Self::end_turn`] must follow it.
    ///
    /// Of one request's tasks, it is the one that ran last. So if they are more than the threads, they end one after
    /// another, and a request that is given up half way has cached half of its partitions instead of none.
    pub fn pop(&mut self, tier: Tier, now: Instant) -> Option<(RequestId, Task)> {
        let &(_, id) = self.ready[tier as usize].0.first()?;
        let task = self.change(id, now, |request| {
            request.running += 1;
            request.ready.pop()
        });
        Some((id, task??))
    }

    /// A task has given up its thread.
    pub fn end_turn(&mut self, id: RequestId, now: Instant) {
        self.change(id, now, |request| request.running -= 1);
    }

    /// How many tasks want a thread of this tier.
    pub fn ready(&self, tier: Tier) -> usize {
        self.ready[tier as usize].1
    }

    /// How many requests those belong to.
    pub fn waiting_requests(&self, tier: Tier) -> usize {
        self.ready[tier as usize].0.len()
    }

    /// For how long a request has wanted a thread and had none.
    pub fn waited(&self, id: RequestId, now: Instant) -> Duration {
        self.requests.get(&id).map_or(Duration::ZERO, |request| request.waited(now))
    }

    /// Leaves out of the [load](Self::load) the requests that are stalled, as an idle cursor's is, until they go on.
    pub fn note_stalls(&mut self, now: Instant) {
        if self.stalls_noted.is_some_and(|noted| now - noted < STALLED_AFTER / 4) {
            return;
        }
        self.stalls_noted = Some(now);
        for request in self.requests.values_mut() {
            if request.idle_since.is_some_and(|since| now - since > STALLED_AFTER) {
                self.work_left[request.level().min(LOW)] -= request.work_left();
                request.is_stalled = true;
            }
        }
    }

    /// What other nodes should know of it.
    pub fn load(&self) -> Load {
        let mut ahead = Duration::ZERO;
        let waits = self.work_left.map(|work| {
            ahead = ahead.saturating_add(work);
            (ahead.as_micros() / Load::UNIT.as_micros() / self.threads as u128)
                .try_into()
                .unwrap_or(u32::MAX)
        });
        Load { waits }
    }

    fn change<T>(
        &mut self,
        id: RequestId,
        now: Instant,
        change: impl FnOnce(&mut Request<Task>) -> T,
    ) -> Option<T> {
        let mut request = self.requests.remove(&id)?;
        self.account(id, &request, false);
        let outcome = change(&mut request);
        request.waited = request.waited(now);
        request.waiting_since = (request.running == 0 && !request.ready.is_empty()).then_some(now);
        request.idle_since = (request.running == 0 && request.ready.is_empty()).then_some(now);
        request.is_stalled = false;
        self.account(id, &request, true);
        self.requests.insert(id, request);
        Some(outcome)
    }

    /// Adds a request to the order and to the sums, or takes it out of them.
    fn account(&mut self, id: RequestId, request: &Request<Task>, adds: bool) {
        let level = request.level();
        let (order, tasks) = &mut self.ready[Tier::of_level(level) as usize];
        let work = &mut self.work_left[level.min(LOW)];
        if adds {
            order.extend((!request.ready.is_empty()).then_some((request.deadline(), id)));
            (*tasks, *work) = (*tasks + request.ready.len(), *work + request.work_left());
        } else {
            order.remove(&(request.deadline(), id));
            (*tasks, *work) = (*tasks - request.ready.len(), *work - request.work_left());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_request_that_gets_one_thread_ends_its_tasks_one_after_another() {
        let (mut queue, now) = (Queue::new(4), Instant::now());
        let id = queue.enter(Class::Panel, 4 * SMALL).unwrap();
        (0..3).for_each(|task| _ = queue.push(id, task, Duration::ZERO, now));
        let turns = [true, false, true, false, true, false].map(|goes_on| {
            let (_, task) = queue.pop(Tier::Small, now).unwrap();
            queue.end_turn(id, now);
            goes_on.then(|| queue.push(id, task, Duration::ZERO, now));
            task
        });
        assert_eq!(turns, [2, 2, 1, 1, 0, 0]);
    }

    #[test]
    fn a_request_that_waits_for_its_client_is_no_load_until_it_goes_on() {
        let (now, mut queue) = (Instant::now(), Queue::new(1));
        let id = queue.enter(Class::Analyst, MS * 5000).unwrap();
        queue.push(id, (), MS, now);
        queue.pop(Tier::Lowest, now).unwrap();
        queue.end_turn(id, now);
        let mut is_saturated_at = |ms, goes_on: bool| {
            goes_on.then(|| queue.push(id, (), MS, now + MS * ms));
            queue.note_stalls(now + MS * ms);
            queue.load().is_saturated(Class::Analyst)
        };
        let steps = [(500, false), (1500, false), (2500, false), (3000, true), (9000, false)];
        let found = steps.map(|(ms, goes_on)| is_saturated_at(ms, goes_on));
        assert_eq!(found, [true, false, false, true, true]);
        queue.leave(id);
        assert_eq!(queue.load(), Load::default());
    }

    #[test]
    fn the_smallest_request_goes_first_and_the_oldest_among_equals() {
        let (now, mut queue) = (Instant::now(), Queue::new(1));
        for (name, price, done) in
            [("dear", 900, 0), ("older", 40, 0), ("newer", 35, 0), ("liar", 3, 200)]
        {
            let id = queue.enter(Class::Panel, MS * price).unwrap();
            queue.push(id, name, MS * done, now);
        }
        let order = std::iter::from_fn(|| queue.pop(Tier::Large, now)).map(|(_, name)| name);
        assert_eq!(Vec::from_iter(order), ["older", "newer", "liar", "dear"]);
        assert_eq!(
            [1, 50, 1_000].map(|ms| queue.load().wait_for(MS * ms).as_millis()),
            [0, 75, 1_172]
        );
    }

    #[test]
    fn a_request_is_passed_by_smaller_ones_only_for_a_while() {
        for (price, later_ms, expected) in
            [(5, 100, "small"), (5, 300, "old"), (20, 1_000, "small")]
        {
            let (now, mut queue) = (Instant::now(), Queue::new(1));
            for (name, price, came) in [("old", price, now), ("small", 3, now + MS * later_ms)] {
                let id = queue.enter(Class::Panel, MS * price).unwrap();
                queue.push(id, name, Duration::ZERO, came);
            }
            assert_eq!(queue.pop(Tier::Small, now + MS * later_ms).unwrap().1, expected);
        }
    }

    #[test]
    fn analysts_and_whatever_has_grown_very_large_run_on_the_low_threads() {
        let (now, mut queue) = (Instant::now(), Queue::new(4));
        let [study, panel] = [Class::Analyst, Class::Panel].map(|class| {
            let id = queue.enter(class, 5 * MS).unwrap();
            queue.push(id, (), MS, now);
            id
        });
        assert_eq!(Tier::ALL.map(|tier| queue.ready(tier)), [1, 0, 1]);
        assert_eq!(queue.pop(Tier::Small, now + MS), Some((panel, ())));
        queue.end_turn(panel, now + 9 * MS);
        queue.push(panel, (), 3_000 * MS, now + 9 * MS);
        assert_eq!(Tier::ALL.map(|tier| queue.ready(tier)), [0, 0, 2]);
        assert_eq!(queue.waited(panel, now + 10 * MS), 2 * MS);
        assert!(
            !queue.load().is_saturated(Class::Panel) && queue.load().is_saturated(Class::Analyst)
        );
        [study, panel].into_iter().for_each(|id| _ = queue.leave(id));
        assert_eq!((queue.load(), queue.push(panel, (), MS, now)), (Load::default(), Some(())));
    }
}

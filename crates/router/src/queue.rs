//! The order in which a node's threads work on queries: shortest job first, in turns.
//!
//! A *request* is one query's work on one node, made of tasks that each give up their thread after a
//! fraction of a millisecond. A free thread takes a task of the smallest request, and the oldest
//! among those of about one size. A request's size is its price, or the work that it has really done
//! if that is far more. So a cheap panel waits for no dear one, a wrong price is soon put right, and
//! nothing has to be guessed from what a statement cost before. An analyst's request counts as sixteen times its size.
//!
//! By that order alone, a stream of small requests could keep a larger one waiting for ever. So one turn in
//! [`FAIR_TURN`] goes round the [accounts](Account), to the oldest request of each.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use trefoil_model::UserId;

use crate::{Backlog, Class};

/// Requests up to this size go first, in the order of their arrival. Each further level is for those twice as large.
pub const SMALL: Duration = Duration::from_millis(2);
/// The first level of each [`Tier`].
const FIRST_LEVELS: [usize; 3] = [0, 3, 6];
/// From this one on, which begins at two seconds, a panel's request is no load for other panels, as no analyst's is.
const LOW: usize = 11;
/// So many levels later than a panel's comes an analyst's request of the same size.
const ANALYSTS_BEHIND: usize = 4;
/// A request keeps its place until it has done so many times its price. If each fell behind the newcomers
/// as soon as it passed its price, then under overload all would be begun and none finished.
const OVERRUN: u32 = 4;
/// One turn in so many is given out fairly, and not by size.
const FAIR_TURN: u64 = 4;
/// Each gateway bounds only what it sends itself, and a thousand of them may all want one node.
const MAX_REQUESTS_PER_THREAD: usize = 256;
/// A panel's request that would wait for longer is refused.
const PATIENCE: Duration = Duration::from_secs(30);
/// With so much of panels' work for each thread, a node has no processor to spare.
const SATURATED: Duration = Duration::from_millis(25);
/// A request that has wanted no thread for so long is waiting for its client, and is in nobody's way.
const STALLED_AFTER: Duration = Duration::from_secs(1);
/// If no turn has ended for so long, the threads are waiting for something other than processors.
const AT_A_STANDSTILL_AFTER: Duration = Duration::from_millis(250);

/// The ranges of size that have threads of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    /// Under 8 ms.
    Small,
    /// Under 64 ms.
    Large,
    /// All others.
    Huge,
}

impl Tier {
    /// The smallest first.
    pub const ALL: [Self; 3] = [Self::Small, Self::Large, Self::Huge];
}

/// Whose work a request is. Each account has an equal part of the fair turns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Account {
    /// Who sent the query.
    pub user: UserId,
    /// A user's studies have a part of their own, beside the same user's panels.
    pub class: Class,
}

fn level_of(size: Duration) -> usize {
    (size.as_micros() / SMALL.as_micros()).checked_ilog2().map_or(0, |log| log as usize + 1)
}

/// Names a request in its queue. Later ones are greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestId(u64);

/// A task that has been given a thread. [`Queue::end_turn`] must follow.
pub struct Turn<Task> {
    /// Whose task it is.
    pub request: RequestId,
    /// What to run.
    pub task: Task,
    /// That of the request.
    pub class: Class,
    /// That of the request.
    pub tier: Tier,
}

struct Request<Task> {
    account: Account,
    price: Duration,
    done: Duration,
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
    fn level(&self) -> usize {
        let size = if self.done / OVERRUN > self.price { self.done } else { self.price };
        level_of(size) + if self.account.class == Class::Analyst { ANALYSTS_BEHIND } else { 0 }
    }

    /// Whether it counts in the [`Backlog`].
    fn is_under_way(&self) -> bool {
        self.load_level() < LOW && (self.running > 0 || !self.ready.is_empty())
    }

    /// The level at which it counts as work ahead of others.
    fn load_level(&self) -> usize {
        if self.account.class == Class::Analyst { LOW } else { self.level().min(LOW) }
    }

    fn tier(&self) -> Tier {
        Tier::ALL[FIRST_LEVELS.partition_point(|&first| first <= self.level()) - 1]
    }

    /// What has outrun its price will, on average, go on for about as long again.
    fn work_left(&self) -> Duration {
        if self.is_stalled { Duration::ZERO } else { self.price.abs_diff(self.done) }
    }

    fn waited(&self, now: Instant) -> Duration {
        self.waited + self.waiting_since.map_or(Duration::ZERO, |since| now - since)
    }
}

/// What a queue keeps track of, for all its requests.
#[derive(Default)]
struct Index {
    /// The requests that have a task ready, by their levels, and in each tier by their accounts.
    by_level: BTreeSet<(usize, RequestId)>,
    by_account: [BTreeSet<(Account, RequestId)>; 3],
    /// The tasks that are ready, in each tier.
    ready: [usize; 3],
    /// For each level, with all the low ones in the last.
    work_left: [Duration; LOW + 1],
    /// The requests that count in the [`Backlog`].
    under_way: u32,
}

/// What the requests that count in the [`Backlog`] have had since it was last taken.
#[derive(Default)]
struct Usage {
    /// The sum of the times for which each had a thread or wanted one.
    under_way: Duration,
    work: Duration,
    counted_until: Option<Instant>,
}

impl Index {
    fn add<Task>(&mut self, id: RequestId, request: &Request<Task>) {
        if !request.ready.is_empty() {
            self.by_level.insert((request.level(), id));
            self.by_account[request.tier() as usize].insert((request.account, id));
        }
        self.ready[request.tier() as usize] += request.ready.len();
        self.work_left[request.load_level()] += request.work_left();
        self.under_way += u32::from(request.is_under_way());
    }

    fn remove<Task>(&mut self, id: RequestId, request: &Request<Task>) {
        if !request.ready.is_empty() {
            self.by_level.remove(&(request.level(), id));
            self.by_account[request.tier() as usize].remove(&(request.account, id));
        }
        self.ready[request.tier() as usize] -= request.ready.len();
        self.work_left[request.load_level()] -= request.work_left();
        self.under_way -= u32::from(request.is_under_way());
    }
}

/// The requests of one node. A `Task` is whatever the caller runs.
pub struct Queue<Task> {
    threads: usize,
    last_id: u64,
    requests: BTreeMap<RequestId, Request<Task>>,
    index: Index,
    usage: Usage,
    /// For each tier's threads: the turns since the last fair one, and the account that had that.
    rounds: [(u64, Account); 3],
    stalls_noted: Option<Instant>,
    last_turn_ended: Option<Instant>,
}

impl<Task> Queue<Task> {
    /// An empty queue, for a node that has so many cores.
    pub fn new(threads: usize) -> Self {
        let (last_id, requests, index, usage, rounds) = Default::default();
        let (threads, stalls_noted, last_turn_ended) = (threads.max(1), None, None);
        Self { threads, last_id, requests, index, usage, rounds, stalls_noted, last_turn_ended }
    }

    /// Adds a request. Its `price` may be no more than a first guess.
    pub fn enter(&mut self, account: Account, price: Duration) -> RequestId {
        let (done, ready, running, waited, waiting_since, idle_since, is_stalled) =
            Default::default();
        let request = Request {
            account,
            price,
            done,
            ready,
            running,
            waited,
            waiting_since,
            idle_since,
            is_stalled,
        };
        self.last_id += 1;
        self.index.add(RequestId(self.last_id), &request);
        self.requests.insert(RequestId(self.last_id), request);
        RequestId(self.last_id)
    }

    /// Gives a request its price, and says whether it may go on, as it does unless there is far too much ahead of it.
    pub fn set_price(&mut self, id: RequestId, price: Duration, now: Instant) -> bool {
        self.note_stalls(now);
        let is_hopeless = price > SMALL && self.wait_at(level_of(price)) > PATIENCE;
        let is_full = price > SMALL && self.requests.len() > MAX_REQUESTS_PER_THREAD * self.threads;
        let class = self.change(id, now, |request| {
            request.price = price;
            request.account.class
        });
        !(is_full || is_hopeless && class == Some(Class::Panel))
    }

    /// Ends a request. Says for how long it has wanted a thread and had none, and in which tier, and gives
    /// back those of its tasks that were waiting.
    pub fn leave(&mut self, id: RequestId, now: Instant) -> Option<(Duration, Tier, Vec<Task>)> {
        self.advance(now);
        let request = self.requests.remove(&id)?;
        self.index.remove(id, &request);
        Some((request.waited(now), request.tier(), request.ready))
    }

    /// A task wants a thread. It is given back if its request has ended.
    pub fn push(&mut self, id: RequestId, task: Task, now: Instant) -> Option<Task> {
        let mut task = Some(task);
        self.change(id, now, |request| request.ready.extend(task.take()));
        task
    }

    /// The task to run next of those in some `tiers`, if any is ready.
    ///
    /// Of one request's tasks, it is the one that ran last. So if they are more than the threads, they end one after
    /// another, and a request that is given up half way has cached half of its partitions instead of none.
    pub fn pop(&mut self, tiers: RangeInclusive<Tier>, now: Instant) -> Option<Turn<Task>> {
        let [first, last] = [*tiers.start() as usize, *tiers.end() as usize];
        let &(_, mut id) =
            self.index.by_level.range((FIRST_LEVELS[first], RequestId(0))..).next()?;
        tiers.contains(&self.requests[&id].tier()).then_some(())?;
        let (turns, last_served) = &mut self.rounds[first];
        *turns += 1;
        if *turns >= FAIR_TURN {
            let all = self.index.by_account[first..=last].iter();
            let after = (*last_served, RequestId(u64::MAX));
            let later = all.clone().filter_map(|it| it.range(after..).next()).min();
            (*last_served, id) = *later.or_else(|| all.filter_map(BTreeSet::first).min())?;
            *turns = 0;
        }
        self.change(id, now, |request| {
            request.running += 1;
            Turn {
                request: id,
                task: request.ready.pop().expect("only those with tasks are in the order"),
                class: request.account.class,
                tier: request.tier(),
            }
        })
    }

    /// A task has given up its thread, and its request has `done` so much by now.
    pub fn end_turn(&mut self, id: RequestId, done: Duration, now: Instant) {
        self.last_turn_ended = Some(now);
        let work = self.change(id, now, |request| {
            let work = done.saturating_sub(request.done);
            let counted = if request.is_under_way() { work } else { Duration::ZERO };
            request.running -= 1;
            request.done += work;
            counted
        });
        self.usage.work += work.unwrap_or_default();
    }

    /// Whether any work is being done. While a disk hangs, the queue can be full and the processors idle.
    pub fn is_moving(&self, now: Instant) -> bool {
        self.last_turn_ended.is_some_and(|ended| now - ended < AT_A_STANDSTILL_AFTER)
    }

    /// How many tasks want a thread, in each tier.
    pub fn ready(&self) -> [usize; 3] {
        self.index.ready
    }

    /// Whether more work of this class would have to wait for a thread.
    pub fn is_saturated(&mut self, class: Class, now: Instant) -> bool {
        self.note_stalls(now);
        self.wait_at(if class == Class::Panel { LOW - 1 } else { LOW }) > SATURATED
    }

    /// That of the `period` since it was last taken.
    pub fn take_backlog(&mut self, period: Duration, now: Instant) -> Backlog {
        self.advance(now);
        let Usage { under_way, work, .. } = &mut self.usage;
        let waited = std::mem::take(under_way).saturating_sub(std::mem::take(work));
        Backlog(waited.div_duration_f32(period.max(SMALL)))
    }

    /// Must come before any change to the requests that are under way.
    fn advance(&mut self, now: Instant) {
        let counted = self.usage.counted_until.get_or_insert(now);
        let elapsed = now.saturating_duration_since(*counted);
        *counted += elapsed;
        self.usage.under_way += elapsed * self.index.under_way;
    }

    /// Leaves out of the work ahead the requests that are stalled, as an idle cursor's is, until they go on.
    fn note_stalls(&mut self, now: Instant) {
        if self.stalls_noted.is_some_and(|noted| now - noted < STALLED_AFTER / 4) {
            return;
        }
        self.stalls_noted = Some(now);
        for request in self.requests.values_mut() {
            if request.idle_since.is_some_and(|since| now - since > STALLED_AFTER) {
                self.index.work_left[request.load_level()] -= request.work_left();
                request.is_stalled = true;
            }
        }
    }

    /// How long a new request of this level would wait for the work that is ahead of it.
    fn wait_at(&self, level: usize) -> Duration {
        let ahead = self.index.work_left[..=level.min(LOW)].iter().copied();
        ahead.fold(Duration::ZERO, Duration::saturating_add) / self.threads as u32
    }

    fn change<T>(
        &mut self,
        id: RequestId,
        now: Instant,
        change: impl FnOnce(&mut Request<Task>) -> T,
    ) -> Option<T> {
        self.advance(now);
        let request = self.requests.get_mut(&id)?;
        self.index.remove(id, request);
        let outcome = change(request);
        request.waited = request.waited(now);
        request.waiting_since = (request.running == 0 && !request.ready.is_empty()).then_some(now);
        request.idle_since = (request.running == 0 && request.ready.is_empty()).then_some(now);
        request.is_stalled = false;
        self.index.add(id, request);
        Some(outcome)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const ANY: RangeInclusive<Tier> = Tier::Small..=Tier::Huge;
    const PANELS: Account = Account { user: UserId(1), class: Class::Panel };
    const STUDIES: Account = Account { class: Class::Analyst, ..PANELS };

    #[test]
    fn a_request_that_gets_one_thread_ends_its_tasks_one_after_another() {
        let (mut queue, now) = (Queue::new(4), Instant::now());
        let id = queue.enter(PANELS, 4 * SMALL);
        (0..3).for_each(|task| _ = queue.push(id, task, now));
        let turns = [true, false, true, false, true, false].map(|goes_on| {
            let task = queue.pop(ANY, now).unwrap().task;
            queue.end_turn(id, Duration::ZERO, now);
            goes_on.then(|| queue.push(id, task, now));
            task
        });
        assert_eq!(turns, [2, 2, 1, 1, 0, 0]);
    }

    #[test]
    fn a_request_that_waits_for_its_client_is_no_load_until_it_goes_on() {
        let (now, mut queue) = (Instant::now(), Queue::new(1));
        let id = queue.enter(STUDIES, MS * 5000);
        queue.push(id, (), now);
        queue.pop(ANY, now).unwrap();
        queue.end_turn(id, MS, now);
        let mut is_saturated_at = |ms, goes_on: bool| {
            goes_on.then(|| queue.push(id, (), now + MS * ms));
            queue.is_saturated(Class::Analyst, now + MS * ms)
        };
        let steps = [(500, false), (1500, false), (2500, false), (3000, true), (9000, false)];
        let found = steps.map(|(ms, goes_on)| is_saturated_at(ms, goes_on));
        assert_eq!(found, [true, false, false, true, true]);
        queue.leave(id, now);
        assert_eq!(queue.wait_at(LOW), Duration::ZERO);
    }

    #[test]
    fn the_backlog_is_the_panels_requests_under_way_less_the_cores_that_they_get() {
        // Each request has four tasks, on four threads, which together do so much work in a second.
        for (case, account, price, requests, work, expected) in [
            ("one that has all cores", PANELS, 500, 1, 4_000, 0.0),
            ("one that other programs leave half a core", PANELS, 500, 1, 500, 0.5),
            ("ten on four cores", PANELS, 500, 10, 4_000, 6.0),
            ("ten on one core", PANELS, 500, 10, 1_000, 9.0),
            ("analysts", STUDIES, 500, 10, 1_000, 0.0),
            ("scans of many seconds", PANELS, 9_000, 10, 1_000, 0.0),
        ] {
            let (now, mut queue) = (Instant::now(), Queue::new(4));
            let _waiting_for_its_client = queue.enter(PANELS, MS);
            let ids = Vec::from_iter((0..requests).map(|_| queue.enter(account, MS * price)));
            ids.iter().flat_map(|&id| [id; 4]).for_each(|id| _ = queue.push(id, (), now));
            let (turns, later) = ([(); 4].map(|()| queue.pop(ANY, now).unwrap()), now + MS * 1_000);
            turns.iter().for_each(|turn| queue.end_turn(turn.request, MS * work, later));
            let Backlog(found) = queue.take_backlog(MS * 1_000, later);
            assert!((found - expected).abs() < 0.01, "{case}: {found}");
            ids.into_iter().for_each(|id| _ = queue.leave(id, later));
            assert_eq!(queue.take_backlog(MS * 1_000, later + MS * 1_000), Backlog(0.0), "{case}");
        }
    }

    #[test]
    fn the_smallest_request_goes_first_and_the_oldest_among_equals() {
        let (now, mut queue) = (Instant::now(), Queue::new(1));
        let liar = queue.enter(PANELS, MS * 3);
        queue.push(liar, "liar", now);
        let task = queue.pop(ANY, now).unwrap().task;
        queue.end_turn(liar, MS * 200, now);
        queue.push(liar, task, now);
        for (name, account, price) in [
            ("study", STUDIES, 20),
            ("dear", PANELS, 900),
            ("older", PANELS, 40),
            ("newer", PANELS, 35),
        ] {
            let id = queue.enter(account, MS * price);
            queue.push(id, name, now);
        }
        let order = std::iter::from_fn(|| queue.pop(ANY, now)).map(|turn| turn.task);
        assert_eq!(Vec::from_iter(order), ["older", "newer", "liar", "study", "dear"]);
        assert_eq!(
            [1, 50, 1_000].map(|ms| queue.wait_at(level_of(MS * ms)).as_millis()),
            [0, 75, 1_172]
        );
    }

    #[test]
    fn a_flood_of_small_requests_starves_no_larger_one_no_study_and_no_other_user() {
        let (now, mut queue) = (Instant::now(), Queue::new(1));
        let other = Account { user: UserId(2), ..PANELS };
        let all = [(PANELS, 50), (PANELS, 60), (STUDIES, 5), (other, 900), (PANELS, 1)];
        for (number, (account, price)) in all.into_iter().enumerate() {
            let id = queue.enter(account, MS * price);
            queue.push(id, number, now);
        }
        let mut turns = [0; 5];
        for _ in 0..240 {
            let Turn { request, task, .. } = queue.pop(ANY, now).unwrap();
            turns[task] += 1;
            queue.end_turn(request, Duration::ZERO, now);
            queue.push(request, task, now);
        }
        assert_eq!(turns, [20, 0, 20, 20, 180]);
    }

    #[test]
    fn a_fair_turn_goes_only_to_the_tiers_that_a_thread_may_take() {
        let (now, mut queue) = (Instant::now(), Queue::new(1));
        for (name, account, tasks) in [("study", STUDIES, 1), ("panel", PANELS, 20)] {
            let id = queue.enter(account, MS);
            (0..tasks).for_each(|_| _ = queue.push(id, name, now));
        }
        assert!(
            (0..10).all(|_| queue.pop(Tier::Small..=Tier::Small, now).unwrap().task == "panel")
        );
        assert!((0..=FAIR_TURN).any(|_| queue.pop(ANY, now).unwrap().task == "study"));
        assert!(queue.pop(Tier::Large..=Tier::Huge, now).is_none());
    }

    #[test]
    fn analysts_and_whatever_has_outrun_its_price_are_large() {
        let (now, mut queue) = (Instant::now(), Queue::new(4));
        let [study, panel] = [STUDIES, PANELS].map(|account| {
            let id = queue.enter(account, 5 * MS);
            queue.push(id, (), now);
            id
        });
        assert_eq!(queue.ready(), [1, 0, 1]);
        assert_eq!(queue.pop(ANY, now + MS).unwrap().request, panel);
        queue.end_turn(panel, 3_000 * MS, now + 9 * MS);
        queue.push(panel, (), now + 9 * MS);
        assert_eq!(queue.ready(), [0, 0, 2]);
        assert!(!queue.is_saturated(Class::Panel, now) && queue.is_saturated(Class::Analyst, now));
        assert_eq!(queue.leave(panel, now + 10 * MS), Some((2 * MS, Tier::Huge, vec![()])));
        queue.leave(study, now);
        assert_eq!((queue.wait_at(LOW), queue.push(panel, (), now)), (Duration::ZERO, Some(())));
    }
}

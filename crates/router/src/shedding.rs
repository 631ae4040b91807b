//! Load shedding: which of dashboards' queries a node gives up, to keep their connections free.
//!
//! The [queues](crate::Queue) keep dear work from delaying cheap work on the nodes. But dashboards share
//! small pools of connections, and each panel that is under way holds one. Once the dear ones hold them
//! all, the cheap ones wait in the client, where no scheduling can help them. So a node counts its
//! dashboards' *slow* queries, whatever they are waiting for. If there have been too many for a couple of
//! seconds, which no burst explains, it is *overloaded*. It then keeps only a few, and refuses the dearest.
//!
//! An overload can also hide. Once queries have queued in the client for nearly its whole time-out, each is
//! sent with a moment to live, and is abandoned before it looks slow. All the node's work is then wasted, and
//! no cache gets warm. So a node whose clients abandon most of their queries is overloaded too.
//!
//! Two causes of slowness pass by themselves, and refusing would only add to their harm. One is a stall,
//! such as an election, in which nothing is answered at all. The other is a lost replica, whose panels are
//! each dear once, on another.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// A query counts as slow from this age on. Under overload, it does from the second figure on, or at once
/// if that is its price.
const SLOW: Duration = Duration::from_millis(500);
const BRIEF: Duration = Duration::from_millis(120);
/// There may be too many slow queries for this long before it counts as overload.
const BURST: Duration = Duration::from_millis(1_500);
/// Under overload, no query is kept for longer.
const LONGEST: Duration = Duration::from_secs(2);
/// Overload is judged anew after each so long, and is over if fewer than one query in so many was refused.
const CALM: (Duration, u64) = (Duration::from_secs(1), 50);
/// Within one of those periods, so many abandoned queries show overload if they outnumber the others.
const MANY_ABANDONED: u64 = 32;
/// How long displaced panels excuse slowness, and how long none must have come before they can again.
const EXCUSE: Duration = Duration::from_secs(30);

/// Names a query to its [`Shedder`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct QueryId(u64);

/// The dashboards' queries on one node that have yet to begin their answers.
pub struct Shedder {
    /// How many may be slow.
    places: usize,
    last_id: u64,
    queries: BTreeMap<QueryId, Query>,
    last_answer: Option<Instant>,
    /// When the latest run of displaced panels began, and when the last of them came.
    displaced: Option<(Instant, Instant)>,
    crowded_since: Option<Instant>,
    overload: Option<Overload>,
    /// Since when it has been counting all the node's queries that ended, and those that were abandoned.
    endings: Option<(Instant, u64, u64)>,
}

struct Query {
    came: Instant,
    /// As far as it is known.
    price: Duration,
    needs_worker: bool,
}

/// The present period of an overload.
struct Overload {
    began: Instant,
    /// The last query before it.
    last_id: u64,
    refusals: u64,
}

impl Shedder {
    /// For a node with so many threads.
    pub fn new(threads: usize) -> Self {
        let (last_id, queries, last_answer, displaced, crowded_since, overload) =
            Default::default();
        let places = (threads / 2).max(2);
        Self {
            places,
            last_id,
            queries,
            last_answer,
            displaced,
            crowded_since,
            overload,
            endings: None,
        }
    }

    /// A query has come.
    pub fn enter(&mut self, now: Instant) -> QueryId {
        self.last_id += 1;
        self.queries.insert(
            QueryId(self.last_id),
            Query { came: now, price: Duration::ZERO, needs_worker: false },
        );
        QueryId(self.last_id)
    }

    /// Adds the price of some scans to a query's, and returns the queries to refuse, which may include it.
    /// It `is_displaced` if a replica that has failed would have been cheaper.
    pub fn price(
        &mut self,
        id: QueryId,
        price: Duration,
        is_displaced: bool,
        now: Instant,
    ) -> Vec<QueryId> {
        if is_displaced {
            let run = self.displaced.filter(|&(_, last)| now - last < EXCUSE);
            self.displaced = Some((run.map_or(now, |(began, _)| began), now));
        }
        let Some(Query { price: sum, .. }) = self.queries.get_mut(&id) else { return Vec::new() };
        *sum = sum.saturating_add(price);
        if self.overload.is_some() && *sum >= BRIEF { self.tick(now) } else { Vec::new() }
    }

    /// Notes that a query is about to be planned by a worker, and returns the queries to refuse. Under
    /// overload that counts as slow from the start, since stopping it later would waste a process.
    pub fn plan(&mut self, id: QueryId, now: Instant) -> Vec<QueryId> {
        self.queries.entry(id).and_modify(|query| query.needs_worker = true);
        if self.overload.is_some() { self.tick(now) } else { Vec::new() }
    }

    /// Notes the end of any query on the node, a dashboard's or not. Says whether it was one of so many
    /// that their clients have abandoned that the node is now overloaded.
    pub fn note_end(&mut self, is_abandoned: bool, now: Instant) -> bool {
        let counted = self.endings.filter(|&(since, ..)| now - since < CALM.0);
        let (since, all, abandoned) = counted.unwrap_or((now, 0, 0));
        let (all, abandoned) = (all + 1, abandoned + u64::from(is_abandoned));
        self.endings = Some((since, all, abandoned));
        let is_overloaded = is_abandoned && abandoned >= MANY_ABANDONED && 2 * abandoned > all;
        if is_overloaded {
            self.overload.get_or_insert(Overload {
                began: now,
                last_id: self.last_id,
                refusals: 0,
            });
        }
        is_overloaded
    }

    /// A query has begun its answer, or ended.
    pub fn leave(&mut self, id: QueryId, now: Instant) {
        if self.queries.remove(&id).is_some() {
            self.last_answer = Some(now);
        }
    }

    /// Whether displaced panels explain any slowness for now.
    pub fn is_excused(&self, now: Instant) -> bool {
        self.displaced.is_some_and(|(began, _)| now - began < EXCUSE)
    }

    /// Time has passed. This is needed some tens of times a second while there are queries. Returns those
    /// to refuse, which have then left.
    pub fn tick(&mut self, now: Instant) -> Vec<QueryId> {
        let is_stalled = self.last_answer.is_none_or(|last| now - last > CALM.0);
        let is_excused = self.is_excused(now);
        let slow = self.queries.values().take_while(|query| now - query.came > SLOW);
        let is_crowded = slow.take(self.places + 1).count() > self.places && !is_stalled;
        self.crowded_since = is_crowded.then(|| self.crowded_since.unwrap_or(now));

        let period = Overload { began: now, last_id: self.last_id, refusals: 0 };
        self.overload = match self.overload.take() {
            _ if is_excused => None,
            None => self.crowded_since.is_some_and(|since| now - since > BURST).then_some(period),
            Some(last) if now - last.began < CALM.0 => Some(last),
            Some(last) if now - last.began > 2 * CALM.0 => None,
            Some(last) => (last.refusals * CALM.1 > self.last_id - last.last_id).then_some(period),
        };
        let Some(overload) = &mut self.overload else { return Vec::new() };

        let slow = self.queries.iter().map(|(&id, query)| (id, now - query.came, query));
        let slow =
            slow.filter(|&(_, age, query)| query.needs_worker || age.max(query.price) >= BRIEF);
        let mut slow =
            Vec::from_iter(slow.map(|(id, age, query)| (id, age, query.price.max(BRIEF))));
        // Of those of about one price, the oldest are kept, since the replicas work on them first.
        slow.sort_by_key(|&(_, age, price)| {
            (age > LONGEST, price.as_micros().checked_ilog2(), Reverse(age))
        });
        let kept = slow.iter().take(self.places).take_while(|(_, age, _)| *age <= LONGEST).count();
        let refused = Vec::from_iter(slow[kept..].iter().map(|&(id, ..)| id));
        refused.iter().for_each(|id| _ = self.queries.remove(id));
        overload.refusals += refused.len() as u64;
        refused
    }
}

#[cfg(test)]
mod tests;

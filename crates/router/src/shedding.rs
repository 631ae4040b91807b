//! Load shedding: which queries a node refuses, once it has more than it can answer.
//!
//! The [queues](crate::Queue) keep dear work from delaying cheap work on the nodes, so as a rule nothing needs to
//! be refused. But dashboards share small pools of connections, and each panel that is under way holds one.
//! Once the dear ones hold them all, the cheap ones wait in the client, where no scheduling can help them.
//!
//! So a node has *places* for about half as many queries as such pools hold, and is *overloaded* once it has had more than
//! that for a while on busy processors. There is then one rule: **the places go to the cheapest, with an equal share for each
//! user, and the dear ones among the rest are refused,** whether they have just come or were waiting. The *dear* queries are
//! those that make up the dearer half of its work. To refuse any other would not help.
//!
//! A price can be wrong, and a query can be *stuck*. A node keeps only a few of those for its dashboards, overloaded or not.
//!
//! Costs are only compared with one another, and the rest is measured. So nothing here depends on how fast scans
//! are, on the number of threads, or on what else the machine runs.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use trefoil_model::UserId;

/// A node cannot see its clients' pools. One of 100 connections usually carries up to 300 panels a second, and so is full at a
/// mean wait of 333 ms. So there are places for the queries that are answered in about half that, within these bounds...
const PLACES: (Duration, RangeInclusive<usize>) = (Duration::from_millis(150), 12..=36);
/// ...since a burst brings no more connections. But there are always places for those that are answered in this time.
const SHORT_WAIT: Duration = Duration::from_millis(40);
/// An overloaded node gives out only those for this time, so that the panels which it admits are not late.
const ON_TIME: Duration = Duration::from_millis(80);
/// A query that is waiting loses its place only if there are so many times too many, since a refusal is best given at once.
const SLACK: f64 = 1.4;
/// A node is overloaded after so long with twice as many queries as places, and sooner or later in proportion.
const BURST: Duration = Duration::from_secs(2);
/// Rates are of about this long.
const RECENT: Duration = Duration::from_secs(1);
/// A query is stuck after so long, if one that came half as long after it has been answered. So none is in a stall.
const STUCK: Duration = Duration::from_secs(4);
/// A *stall* is a time of over [`RECENT`] in which queries wait, none is answered, and the processors are idle.
/// Nothing of its backlog is refused for so many times its length, up to a limit, unless the node is overloaded already
/// or has yet to work off the last stall.
const DRAIN: (u32, Duration) = (4, Duration::from_secs(20));
/// Clients that are no dashboards wait for each answer, and so slow down by themselves. A node has these places
/// if it has seen no refresh for so long, and its clients are not giving up.
const PATIENT: (usize, Duration) = (256, Duration::from_secs(60));
/// Beyond this many, any query is refused.
const MAX_QUERIES: usize = 4096;

/// A cost, to within a factor of two.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Magnitude(u8);

impl Magnitude {
    const UNIT: Duration = Duration::from_micros(250);
    const COUNT: usize = 24;
    const GREATEST: Self = Self(Self::COUNT as u8 - 1);

    /// That of a cost.
    pub fn of(cost: Duration) -> Self {
        let units = cost.as_micros() / Self::UNIT.as_micros();
        Self(units.checked_ilog2().map_or(0, |log| log + 1).min(Self::GREATEST.0.into()) as u8)
    }

    /// The least to expect of a statement for which this was expected, and which has just cost so much. It
    /// rises slowly, since a first sight says little of the refreshes.
    pub fn expected_after(self, last: Self) -> Self {
        last.min(Self(self.0 + 1))
    }

    /// In units, and at most 128 ms, so that one study does not outweigh a second of panels.
    fn work(self) -> f64 {
        f64::from(1_u32 << self.0.min(9))
    }
}

/// Names a query to its [`Shedder`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct QueryId(u64);

/// Who wants a query answered, and what that costs as far as is known.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    /// Whose it is.
    pub user: UserId,
    /// Whether it is known to hold a connection that panels share.
    pub is_dashboards: bool,
    /// Its cost.
    pub cost: Magnitude,
}

/// Numbers of queries, over about the last [`RECENT`].
#[derive(Default)]
struct Recent {
    /// For each cost.
    answered: [f64; Magnitude::COUNT],
    refused: f64,
    abandoned: f64,
}

/// The queries on one node that have yet to begin their answers.
pub struct Shedder {
    /// How many stuck queries it keeps, however few it answers.
    fewest_stuck: usize,
    last_id: u64,
    /// With the time at which each came.
    queries: BTreeMap<QueryId, (Demand, Instant)>,
    recent: Recent,
    now: Instant,
    /// When the latest of the queries came that have been answered.
    answered_up_to: Instant,
    last_answer: Instant,
    /// Until when it may still be working off the backlog of a stall.
    drains_until: Instant,
    /// When that stall began, until its backlog is gone.
    stall: Option<Instant>,
    last_impatient: Option<Instant>,
    is_busy: bool,
    /// For how long it has had too many queries, weighted by how many. At a [`BURST`] it is overloaded.
    arrears: Duration,
}

impl Shedder {
    /// For a node with so many threads, which has had no query yet.
    pub fn new(threads: usize, now: Instant) -> Self {
        Self {
            fewest_stuck: threads.clamp(2, 8),
            last_id: 0,
            queries: BTreeMap::new(),
            recent: Recent::default(),
            now,
            answered_up_to: now,
            last_answer: now,
            drains_until: now,
            stall: None,
            last_impatient: None,
            is_busy: false,
            arrears: Duration::ZERO,
        }
    }

    /// A query has come. Gives nothing if it is refused.
    pub fn enter(&mut self, demand: Demand, now: Instant) -> Option<QueryId> {
        self.advance(now);
        self.stall = self.stall.filter(|_| self.needs_ticks());
        self.last_id += 1;
        let id = QueryId(self.last_id);
        (self.queries.len() < MAX_QUERIES && self.admits(id, demand, now)).then_some(id)
    }

    /// More is known of a query. Says whether it may go on. If not, it has left.
    pub fn revise(&mut self, id: QueryId, demand: Demand) -> bool {
        self.queries.remove(&id).is_none_or(|(_, came)| self.admits(id, demand, came))
    }

    /// A query has begun its answer, or else its client has given up.
    pub fn leave(&mut self, id: QueryId, is_answered: bool, now: Instant) {
        self.advance(now);
        let Some((demand, came)) = self.queries.remove(&id) else { return };
        let Recent { answered, abandoned, .. } = &mut self.recent;
        if is_answered {
            answered[usize::from(demand.cost.0)] += 1.0;
            self.answered_up_to = self.answered_up_to.max(came);
            self.last_answer = now;
            return;
        }
        *abandoned += 1.0;
        if *abandoned > (*PLACES.1.start() as f64).max(answered.iter().sum::<f64>() / 4.0) {
            self.last_impatient = Some(now);
        }
    }

    /// Whether [`Self::tick`] is needed, some tens of times a second.
    pub fn needs_ticks(&self) -> bool {
        self.queries.len() > self.fewest_stuck || !self.arrears.is_zero()
    }

    /// The last `period` has passed, and the node `is_busy` if work is waiting for processors. Returns the waiting
    /// queries that are refused, which have then left.
    pub fn tick(&mut self, period: Duration, is_busy: bool, now: Instant) -> Vec<QueryId> {
        self.advance(now);
        let oldest = self.queries.values().next().map_or(now, |(_, came)| *came);
        let silent_from = oldest.max(self.last_answer);
        let silence = now.saturating_duration_since(silent_from);
        // Those that were refused count as if they had stayed, or refusing would end the overload.
        let excess =
            (self.queries.len() as f64 + self.recent.refused) / self.places(PLACES.0) as f64;
        self.stall = self.stall.filter(|_| excess > 1.0);
        let is_excused = self.stall.is_none_or(|began| self.last_answer <= began);
        if !is_busy && silence > RECENT && self.arrears < BURST && is_excused {
            self.stall = Some(silent_from);
            self.drains_until = self.drains_until.max(now + DRAIN.1.min(DRAIN.0 * silence));
        }
        self.is_busy = is_busy && now >= self.drains_until;
        if now < self.drains_until {
            self.arrears = self.arrears.saturating_sub(period);
            return Vec::new();
        }
        let arrears = self.arrears + period.mul_f64(if is_busy { excess } else { 0.0 });
        self.arrears = arrears.saturating_sub(period).min(2 * BURST);

        let mut refused = self.without_places(SLACK);
        self.recent.refused += refused.len() as f64;
        refused.iter().for_each(|id| _ = self.queries.remove(id));
        for id in self.too_many_stuck() {
            self.queries.remove(&id);
            refused.push(id);
        }
        refused
    }

    fn admits(&mut self, id: QueryId, demand: Demand, came: Instant) -> bool {
        self.last_impatient = self.last_impatient.max(demand.is_dashboards.then_some(came));
        self.queries.insert(id, (demand, came));
        let is_refused = self.without_places(1.0).contains(&id);
        if is_refused {
            self.queries.remove(&id);
            self.recent.refused += 1.0;
        }
        !is_refused
    }

    /// How many queries it has lately answered in so long.
    fn answered_in(&self, time: Duration) -> usize {
        (self.recent.answered.iter().sum::<f64>() * time.div_duration_f64(RECENT)) as usize
    }

    fn places(&self, wait: Duration) -> usize {
        let is_patient = self.last_impatient.is_none_or(|last| self.now - last > PATIENT.1);
        let usual = self.answered_in(wait).clamp(*PLACES.1.start(), *PLACES.1.end());
        self.answered_in(SHORT_WAIT).max(if is_patient { PATIENT.0 } else { usual })
    }

    /// The least cost of a dear query.
    fn dear(&self) -> Magnitude {
        let work =
            (0..).zip(self.recent.answered).map(|(cost, count)| count * Magnitude(cost).work());
        let mut left = work.clone().sum::<f64>() / 2.0;
        Magnitude(work.take_while(|work| (left -= work, left > 0.0).1).count() as u8)
    }

    /// Those that are to be refused, if there are so many `times` the places.
    fn without_places(&self, times: f64) -> Vec<QueryId> {
        if self.arrears < BURST || !self.is_busy {
            return Vec::new();
        }
        let claims = self.queries.iter().map(|(&id, (it, _))| (it.user, it.cost, id));
        let (mut refused, dear) =
            (beyond((self.places(ON_TIME) as f64 * times) as usize, claims.collect()), self.dear());
        refused.retain(|id| self.queries[id].0.cost >= dear);
        refused
    }

    /// The oldest stay, since they have the most work to lose.
    fn too_many_stuck(&self) -> Vec<QueryId> {
        let is_stuck = |came| self.now - came > STUCK && self.answered_up_to - came > STUCK / 2;
        let stuck = self.queries.iter().take_while(|(_, (_, came))| is_stuck(*came));
        let stuck = stuck.filter(|(_, (it, _))| it.is_dashboards);
        let claims = stuck.map(|(&id, (it, _))| (it.user, Magnitude::default(), id));
        beyond(self.fewest_stuck.max(self.answered_in(SHORT_WAIT)), claims.collect())
    }

    fn advance(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(self.now);
        self.now += elapsed;
        let kept = (-elapsed.div_duration_f64(RECENT)).exp();
        let Recent { answered, refused, abandoned } = &mut self.recent;
        answered.iter_mut().chain([refused, abandoned]).for_each(|count| *count *= kept);
    }
}

type Claim = (UserId, Magnitude, QueryId);

/// The queries that are left once the users have taken so many places in turn, each for its cheapest and oldest.
fn beyond(places: usize, mut claims: Vec<Claim>) -> Vec<QueryId> {
    claims.sort_unstable();
    let users = claims.chunk_by(|one, other| one.0 == other.0);
    let ranked = users.flat_map(|own| own.iter().enumerate());
    let mut ranked = Vec::from_iter(ranked.map(|(rank, &(_, cost, id))| (rank, cost, id)));
    ranked.sort_unstable();
    ranked.into_iter().skip(places).map(|(.., id)| id).collect()
}

#[cfg(test)]
mod tests;

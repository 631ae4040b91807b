//! Load shedding: which queries a node refuses, once it has more than it can answer.
//!
//! The [queues](crate::Queue) keep dear work from delaying cheap work on the nodes, so as a rule nothing needs to
//! be refused. But dashboards share small pools of connections, and each panel that is under way holds one.
//! Once the dear ones hold them all, the cheap ones wait in the client, where no scheduling can help them.
//!
//! So a node counts its queries that are under way. By Little's law that number, over the rate of its answers, is
//! their mean wait. If it stays too long while the processors are busy, the node is *overloaded*. It then has
//! *places* for as many queries as keep the mean wait short, and one rule: **a query is refused if the places
//! are taken by queries that cost no more than it does.** The processors stay busy, since the places are full.
//! The cheap queries that make up under half of the work are never refused, since that would not help.
//!
//! A price can be wrong, and a query can be *stuck*. A node keeps only a few of those for its dashboards, overloaded or not.
//!
//! Costs are only compared with one another, and the rest is measured. So nothing here depends on how fast scans
//! are, on the number of threads, or on what else the machine runs.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use trefoil_model::UserId;

/// The places keep the mean wait at the typical cost of the work, within these bounds.
const MEAN_WAIT: (Duration, Duration) = (Duration::from_millis(50), Duration::from_millis(100));
/// A node is falling behind if the mean wait is so many times that.
const BEHIND: f64 = 2.0;
/// Places never allow a longer mean wait. A pool of 100 connections for 300 panels a second is full at 333 ms.
const LONGEST_MEAN_WAIT: Duration = Duration::from_millis(225);
const FEWEST_PLACES: f64 = 8.0;
/// A node is overloaded after so long at twice that wait, and after half as long at three times or more.
const BURST: Duration = Duration::from_secs(4);
/// A query is slow after this long. Rates are of about this long too.
const SLOW: Duration = Duration::from_secs(1);
/// After a [`BURST`], a query costs at least this share of its wait, whatever its price. So what is stuck holds up no cheap one.
const WAIT_PER_COST: u32 = 16;
/// An overload is over once less than this share of the work has been refused for a [`BURST`].
const CALM_SHARE: f64 = 0.1;
/// For how long a lost replica excuses slowness. Its panels are each dear once, on another.
const EXCUSE: Duration = Duration::from_secs(30);
/// A stall, in which no query ends, excuses so many times its length. Its backlog waits in the clients.
const EXCUSE_PER_STALL: u32 = 4;
/// Clients that are no dashboards wait for each answer, and so slow down by themselves. A node has these places
/// if it has seen no refresh for so long.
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

/// Sums over about the last [`SLOW`].
#[derive(Default)]
struct Recent {
    answered: f64,
    answered_work: [f64; Magnitude::COUNT],
    refused: f64,
    refused_work: f64,
    abandoned: f64,
}

/// The queries on one node that have yet to begin their answers.
pub struct Shedder {
    /// How many stuck queries it keeps, however few it answers.
    fewest_stuck: usize,
    last_id: u64,
    /// With the time at which each came.
    queries: BTreeMap<QueryId, (Demand, Instant)>,
    by_cost: [usize; Magnitude::COUNT],
    by_user: BTreeMap<UserId, usize>,
    last_dashboard: Option<Instant>,
    recent: Recent,
    now: Instant,
    /// Since when it has had queries, and none has ended.
    waiting_since: Instant,
    last_busy: Option<Instant>,
    excused_until: Instant,
    last_displaced: Option<Instant>,
    /// How much of a [`BURST`] it has had.
    arrears: Duration,
    /// While it is overloaded: since when it has refused little.
    calm_since: Option<Instant>,
    /// Whether clients are giving up, or have during this overload. They are then not [`PATIENT`].
    is_deserted: bool,
}

impl Shedder {
    /// For a node with so many threads, which has had no query yet.
    pub fn new(threads: usize, now: Instant) -> Self {
        Self {
            fewest_stuck: threads.clamp(2, FEWEST_PLACES as usize),
            last_id: 0,
            queries: BTreeMap::new(),
            by_cost: [0; Magnitude::COUNT],
            by_user: BTreeMap::new(),
            last_dashboard: None,
            recent: Recent::default(),
            now,
            waiting_since: now,
            last_busy: None,
            excused_until: now,
            last_displaced: None,
            arrears: Duration::ZERO,
            calm_since: None,
            is_deserted: false,
        }
    }

    /// A query has come. Gives nothing if it is refused.
    pub fn enter(&mut self, demand: Demand, now: Instant) -> Option<QueryId> {
        self.advance(now);
        if self.queries.is_empty() {
            self.waiting_since = now;
        }
        self.last_id += 1;
        let id = QueryId(self.last_id);
        (self.queries.len() < MAX_QUERIES && self.admits(demand)).then(|| {
            self.add(id, demand, now);
            id
        })
    }

    /// More is known of a query. Says whether it may go on, as it does unless that was bad news. If not, it has left.
    pub fn revise(&mut self, id: QueryId, demand: Demand) -> bool {
        let Some((known, came)) = self.remove(id) else { return true };
        let may_go_on = demand.cost <= known.cost || self.admits(demand);
        may_go_on.then(|| self.add(id, demand, came)).is_some()
    }

    /// A query has begun its answer, or else its client has given up.
    pub fn leave(&mut self, id: QueryId, is_answered: bool, now: Instant) {
        self.advance(now);
        let Some((demand, _)) = self.remove(id) else { return };
        // A few slow queries are no stall.
        let stall = now - std::mem::replace(&mut self.waiting_since, now);
        if self.needs_ticks() && stall > SLOW / 2 && is_answered {
            self.excuse(now + EXCUSE.min(stall * EXCUSE_PER_STALL));
        }
        if is_answered {
            self.recent.answered += 1.0;
            self.recent.answered_work[usize::from(demand.cost.0)] += demand.cost.work();
        } else {
            self.recent.abandoned += 1.0;
        }
    }

    /// Notes a query that a replica which has failed would have answered more cheaply. Only the first of a run counts.
    pub fn note_displaced(&mut self, now: Instant) {
        if self.last_displaced.replace(now).is_none_or(|last| now - last > EXCUSE) {
            self.excuse(now + EXCUSE);
        }
    }

    /// Notes that scans have kept the processors busy for this `time`. If no query ended in it, that was no stall.
    pub fn note_work(&mut self, time: Duration) {
        self.waiting_since = (self.waiting_since + time).min(self.now);
    }

    /// Whether [`Self::tick`] is needed, some tens of times a second.
    pub fn needs_ticks(&self) -> bool {
        self.queries.len() > self.fewest_stuck || self.is_overloaded()
    }

    /// Time has passed, and the node `is_busy` if work is waiting for processors. Returns the stuck queries that
    /// are refused, which have then left.
    pub fn tick(&mut self, is_busy: bool, now: Instant) -> Vec<QueryId> {
        self.advance(now);
        self.last_busy = self.last_busy.max(is_busy.then_some(now));
        let old = self.queries.iter().take_while(|(_, (_, came))| now - *came > BURST);
        let mut stuck = Vec::new();
        for (id, (demand, came)) in Vec::from_iter(old.map(|(&id, &query)| (id, query))) {
            let cost = demand.cost.max(Magnitude::of((now - came) / WAIT_PER_COST));
            self.remove(id);
            self.add(id, Demand { cost, ..demand }, came);
            stuck.extend(demand.is_dashboards.then_some((demand.user, id)));
        }
        if !self.is_overloaded() && (self.is_stalled() || now < self.excused_until) {
            return Vec::new();
        }
        // Each user keeps the oldest, which have the most work to lose.
        stuck.sort_unstable();
        let users = stuck.chunk_by(|one, other| one.0 == other.0);
        let kept = self.fewest_stuck.max(self.under_way(1.0) as usize);
        let each = kept.div_ceil(users.clone().count().max(1));
        let refused = Vec::from_iter(users.flat_map(|own| own.iter().skip(each).map(|it| it.1)));
        refused.iter().for_each(|&id| _ = self.remove(id));
        refused
    }

    /// How many queries are under way if they wait so many `times` as long as they should.
    fn under_way(&self, times: f64) -> f64 {
        let wait =
            (Magnitude::UNIT * self.typical_cost().work() as u32).clamp(MEAN_WAIT.0, MEAN_WAIT.1);
        self.recent.answered
            * wait.mul_f64(times).clamp(MEAN_WAIT.0, LONGEST_MEAN_WAIT).div_duration_f64(SLOW)
    }

    fn places(&self, times: f64) -> f64 {
        FEWEST_PLACES.max(self.under_way(times))
    }

    fn has_place_for(&self, Demand { user, cost, .. }: Demand) -> bool {
        let (Recent { answered, refused, .. }, typical) = (&self.recent, self.typical_cost());
        // Queries come in bursts, which must not cost a middling one its place while the dearest have theirs.
        let room = (2.5 - f64::from(cost.0.saturating_sub(typical.0)) / 2.0).max(1.0);
        // A slight overload ends as it began. With as few places as a great one, it would keep itself going.
        let ease = (answered / (answered + refused).max(1.0)).powi(3);
        let places = self.places(BEHIND * room * ease) as usize;
        let ahead: usize = self.by_cost[..=usize::from(cost.0)].iter().sum();
        let own = self.by_user.get(&user).copied().unwrap_or(0);
        let users = self.by_user.len() + usize::from(own == 0);
        let is_patient = self
            .last_dashboard
            .is_none_or(|last| self.now.saturating_duration_since(last) > PATIENT.1);
        ahead < if is_patient && !self.is_deserted { places.max(PATIENT.0) } else { places }
            || own < places.div_ceil(users)
            || cost < typical
    }

    /// The cost up to which half of the work goes, of the queries that have just been answered.
    fn typical_cost(&self) -> Magnitude {
        let work = &self.recent.answered_work;
        let mut left = work.iter().sum::<f64>() / 2.0;
        let is_past_half = |work: &f64| {
            left -= work;
            left <= 0.0
        };
        Magnitude(work.iter().position(is_past_half).unwrap_or(0) as u8)
    }

    fn admits(&mut self, demand: Demand) -> bool {
        let is_full = self.is_overloaded() && self.was_busy_within(SLOW / 4);
        let admits = !is_full || self.has_place_for(demand);
        if !admits {
            self.recent.refused += 1.0;
            self.recent.refused_work += demand.cost.work();
        }
        admits
    }

    fn add(&mut self, id: QueryId, demand: Demand, came: Instant) {
        self.last_dashboard = self.last_dashboard.max(demand.is_dashboards.then_some(came));
        self.by_cost[usize::from(demand.cost.0)] += 1;
        *self.by_user.entry(demand.user).or_default() += 1;
        self.queries.insert(id, (demand, came));
    }

    fn remove(&mut self, id: QueryId) -> Option<(Demand, Instant)> {
        let query @ (Demand { user, cost, .. }, _) = self.queries.remove(&id)?;
        self.by_cost[usize::from(cost.0)] -= 1;
        match self.by_user.get_mut(&user) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.by_user.remove(&user),
        }
        Some(query)
    }

    fn is_overloaded(&self) -> bool {
        self.calm_since.is_some()
    }

    fn is_stalled(&self) -> bool {
        self.now.saturating_duration_since(self.waiting_since) > SLOW / 2
    }

    fn was_busy_within(&self, time: Duration) -> bool {
        self.last_busy.is_some_and(|last| self.now.saturating_duration_since(last) < time)
    }

    /// An overload causes stalls and failures of its own, which must not end it.
    fn excuse(&mut self, until: Instant) {
        if !self.is_overloaded() {
            self.excused_until = self.excused_until.max(until);
        }
    }

    /// Decides whether the node is overloaded.
    fn advance(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(self.now);
        self.now += elapsed;
        let kept = (-elapsed.div_duration_f64(SLOW)).exp();
        let Recent { answered, answered_work, refused, refused_work, abandoned } = &mut self.recent;
        answered_work
            .iter_mut()
            .chain([answered, refused, refused_work, abandoned])
            .for_each(|sum| *sum *= kept);

        let may_refuse = self.was_busy_within(2 * SLOW) && now >= self.excused_until;
        self.is_deserted = self.recent.abandoned > FEWEST_PLACES.max(self.recent.answered / 4.0)
            || self.is_deserted && self.is_overloaded();
        if let Some(since) = self.calm_since {
            let is_calm = self.recent.refused_work
                < CALM_SHARE * self.recent.answered_work.iter().sum::<f64>();
            if !may_refuse || is_calm && now.saturating_duration_since(since) > BURST {
                (self.calm_since, self.arrears) = (None, BURST / 2);
            } else if !is_calm {
                self.calm_since = Some(now);
            }
            return;
        }
        let excess = self.queries.len() as f64 / self.places(BEHIND) - 1.0;
        // An excuse is for waits that end in answers.
        if excess > 0.0 && self.recent.abandoned > (self.recent.answered / 50.0).max(2.0) {
            self.excused_until = self.excused_until.min(now);
        }
        self.arrears = match may_refuse && !self.is_stalled() {
            true if excess > 0.0 => self.arrears + elapsed.mul_f64(excess.min(2.0)),
            _ => self.arrears.saturating_sub(elapsed),
        };
        // Nothing excuses the waits once clients are giving up.
        if self.arrears > BURST || self.is_deserted && excess > 0.0 && self.was_busy_within(SLOW) {
            (self.calm_since, self.excused_until) = (Some(now), now);
            // It begins as a great one, since the clients have a backlog.
            self.recent.refused = self.recent.answered;
        }
    }
}

#[cfg(test)]
mod tests;

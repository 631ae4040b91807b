//! Admission: which queries start now, which wait, and which are refused.
//!
//! Running queries share the processors evenly, so while one does its work each of the others does
//! at most as much. A gate lets a query in if all that adds up to no more than its budget. This
//! bounds how long it takes once the processors are saturated, and a few dear queries keep no cheap
//! one out. The rest stand in a short *line*, cheapest first.
//!
//! Whoever does not fit in the line, or stands there for too long, is *set aside*. What that means
//! depends on why the gate is full, which the backlog's [course](spell) tells:
//!
//! - After an election or a burst, there is a backlog that will drain. It waits behind the line,
//!   so that it does not make new queries late as well, and nothing is refused.
//! - Under overload the backlog stands or grows. All of it is refused, and so is whoever is set aside
//!   from then on, at once, for as long as the gate stays full without a break.
//!
//! A query that is waiting for a lost leader or a slow client uses no processor. So its place is
//! only a lease, and lapses. Otherwise one stuck partition would shut out the queries of all others.
//! But queries that are slow for want of a processor must not make room for more, so leases hardly
//! run down while the node is saturated.

mod spell;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use self::spell::Spell;
use crate::Class;

/// A lease is at least this many times its query's cost.
const LEASE_PER_COST: u32 = 4;
/// Leases run down so many times more slowly on a saturated node.
const SLOWING: u32 = 32;
/// Overload is over once nothing has been refused for this long.
const CALM: Duration = Duration::from_secs(1);
/// Until then, a gate that has been full for so many times [`Budget::brief`] refuses.
const BRIEFS_FULL: u32 = 3;
/// A panel also waits for its stamp, its writes and the network, and no less on a small node. With the
/// budget of fewer threads than this, one would refuse panels while it had processor time to spare.
const LEAST_THREADS: usize = 2;
/// A backlog that has a known cause is kept for so many times as long.
const EXCUSED_PATIENCES: u32 = 4;
const MAX_BACKLOG: usize = 8192;

/// The limits of one gate.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// What may be done while a query runs. Those in line may cost as much again.
    pub cost: Duration,
    /// So many may run, and so many stand in line, whatever they cost.
    pub at_least: usize,
    /// How long a running query counts against the budget.
    pub lease: Duration,
    /// How long a query stands in line.
    pub brief: Duration,
    /// How long it waits in all.
    pub patience: Duration,
    /// Twice the capacity for so long is only a burst.
    pub burst: Duration,
    /// A query that runs for this long, and far longer than its cost, is held up by something.
    pub overstay: Duration,
}

impl Budget {
    /// The budget for one class on a node with so many threads.
    pub fn of(class: Class, threads: usize) -> Self {
        let ms = Duration::from_millis;
        match class {
            // A panel should be answered in 100 ms. The patience outlasts an election and its wake.
            Class::Panel => Self {
                cost: ms(6) * threads.max(LEAST_THREADS) as u32,
                at_least: threads.max(LEAST_THREADS),
                lease: ms(50),
                brief: ms(30),
                patience: ms(3_000),
                burst: ms(1_000),
                overstay: ms(200),
            },
            // Each of these can keep every thread busy, and more at once only take more memory.
            Class::Analyst => Self {
                cost: ms(100) * threads as u32,
                at_least: 4,
                lease: ms(5_000),
                brief: ms(5_000),
                patience: ms(30_000),
                burst: ms(30_000),
                overstay: ms(10_000),
            },
        }
    }
}

/// Names a query at its gate. The order is that of the line: by size of cost, and then by arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket {
    magnitude: u32,
    number: u64,
}

/// What becomes of a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It may start.
    Admitted,
    /// It may not.
    Refused,
}

/// Queries, each with its cost and the moment from which its time is counted.
struct Queries<Key> {
    each: BTreeMap<Key, (Duration, Instant)>,
    cost: Duration,
}

impl<Key: Ord> Queries<Key> {
    fn new() -> Self {
        Self { each: BTreeMap::new(), cost: Duration::ZERO }
    }

    fn insert(&mut self, key: Key, cost: Duration, since: Instant) {
        self.cost += cost;
        self.each.insert(key, (cost, since));
    }

    fn remove(&mut self, key: &Key) -> Option<(Duration, Instant)> {
        self.each.remove(key).inspect(|&(cost, _)| self.cost -= cost)
    }

    fn those(&self, test: impl Fn(Duration, Instant) -> bool) -> impl Iterator<Item = &Key> {
        self.each.iter().filter(move |&(_, &(cost, since))| test(cost, since)).map(|(key, _)| key)
    }
}

/// One class's queries on one node. Each method leaves its decisions in [`Gate::verdicts`].
pub struct Gate {
    budget: Budget,
    arrivals: u64,
    /// Their times are by a clock that is `lease_lag` behind.
    running: Queries<Ticket>,
    lease_lag: Duration,
    /// Those that have started and not yet overstayed, whatever their leases.
    timely: Queries<Ticket>,
    line: Queries<Ticket>,
    /// By arrival.
    backlog: Queries<(u64, Ticket)>,
    /// While there is a backlog.
    spell: Option<Spell>,
    /// Since when it has had no room to spare.
    full_since: Option<Instant>,
    last_refusal: Option<Instant>,
    is_excused: bool,
    verdicts: Vec<(Ticket, Verdict)>,
}

impl Gate {
    /// An empty gate.
    pub fn new(budget: Budget) -> Self {
        Self {
            budget,
            arrivals: 0,
            running: Queries::new(),
            lease_lag: Duration::ZERO,
            timely: Queries::new(),
            line: Queries::new(),
            backlog: Queries::new(),
            spell: None,
            full_since: None,
            last_refusal: None,
            is_excused: false,
            verdicts: Vec::new(),
        }
    }

    /// A query comes, which is predicted to cost so much.
    pub fn arrive(&mut self, cost: Duration, now: Instant) -> Ticket {
        self.arrivals += 1;
        let magnitude = cost.as_micros().checked_ilog2().unwrap_or(0);
        let ticket = Ticket { magnitude, number: self.arrivals };
        self.line.insert(ticket, cost, now);
        self.admit(now);
        while self.line.each.len() > self.budget.at_least && self.line.cost > self.budget.cost {
            let dearest = *self.line.each.keys().next_back().expect("it is over its length");
            self.set_aside(dearest, now);
        }
        ticket
    }

    /// A query has ended, or no longer wants to start.
    pub fn leave(&mut self, ticket: Ticket, now: Instant) {
        self.running.remove(&ticket);
        self.timely.remove(&ticket);
        self.line.remove(&ticket);
        self.backlog.remove(&(ticket.number, ticket));
        self.admit(now);
    }

    /// Time has passed. This is needed, several times in a [`Budget::brief`], while any query waits.
    /// The node was `saturated` for so much of the time since the last tick.
    pub fn tick(&mut self, now: Instant, saturated: Duration) {
        self.lease_lag += saturated - saturated / SLOWING;
        let Budget { lease, brief, patience, overstay, .. } = self.budget;
        let lapsed =
            |cost: Duration, since| now - self.lease_lag - since > lease.max(cost * LEASE_PER_COST);
        for ticket in Vec::from_iter(self.running.those(lapsed).copied()) {
            self.running.remove(&ticket);
        }
        self.admit(now);
        for ticket in Vec::from_iter(self.line.those(|_, since| now - since > brief).copied()) {
            self.set_aside(ticket, now);
        }
        let overstays = |cost: Duration, since| now - since > overstay + cost * LEASE_PER_COST;
        for ticket in Vec::from_iter(self.timely.those(overstays).copied()) {
            self.timely.remove(&ticket);
            self.spell.iter_mut().for_each(Spell::note_overstay);
        }
        let (Some(spell), Some(&(_, oldest))) =
            (&mut self.spell, self.backlog.each.values().next())
        else {
            return;
        };
        if spell.shows_overload(self.backlog.cost, &self.budget, now) && !self.is_excused
            || now - oldest > patience * if self.is_excused { EXCUSED_PATIENCES } else { 1 }
            || self.is_still_overloaded(now)
        {
            self.refuse_backlog(now);
        }
    }

    /// Says whether something is known to be slowing every query for now, such as the loss of a node. A
    /// backlog then shows no overload, and is kept for longer.
    pub fn excuse(&mut self, is_excused: bool) {
        self.is_excused = is_excused;
    }

    /// Takes the decisions that have been made since the last call.
    pub fn verdicts(&mut self) -> impl Iterator<Item = (Ticket, Verdict)> {
        self.verdicts.drain(..)
    }

    fn admit(&mut self, now: Instant) {
        loop {
            let in_line = self.line.each.iter().next().map(|(&ticket, &(cost, _))| (ticket, cost));
            let in_backlog = || self.backlog.each.iter().next().map(|(key, it)| (key.1, it.0));
            let next = in_line.or_else(in_backlog);
            let Some((ticket, cost)) = next.filter(|&(_, cost)| self.has_room_for(cost)) else {
                let is_full = next.is_some() || self.running.cost > self.budget.cost / 2;
                self.full_since = is_full.then(|| self.full_since.unwrap_or(now));
                self.spell.take_if(|_| self.backlog.each.is_empty());
                return;
            };
            self.line.remove(&ticket);
            self.backlog.remove(&(ticket.number, ticket));
            self.spell.iter_mut().for_each(|spell| spell.note_start(cost));
            self.timely.insert(ticket, cost, now);
            self.running.insert(ticket, cost, now - self.lease_lag);
            self.verdicts.push((ticket, Verdict::Admitted));
        }
    }

    fn has_room_for(&self, cost: Duration) -> bool {
        let room = self.budget.cost.max(cost * self.budget.at_least as u32) - cost;
        let meanwhile = || self.running.each.values().map(|&(other, _)| other.min(cost));
        self.running.cost <= room || meanwhile().sum::<Duration>() <= room
    }

    fn set_aside(&mut self, ticket: Ticket, now: Instant) {
        let (cost, since) = self.line.remove(&ticket).expect("it is in line");
        self.backlog.insert((ticket.number, ticket), cost, since);
        self.spell.get_or_insert_with(|| Spell::new(now));
        if self.is_still_overloaded(now) || self.backlog.each.len() > MAX_BACKLOG {
            self.refuse_backlog(now);
        }
    }

    /// Queries come in clumps, so a busy node sets some aside every second. If that alone kept an
    /// overload going, one that had begun would never end.
    fn is_still_overloaded(&self, now: Instant) -> bool {
        self.last_refusal.is_some_and(|last| now - last < CALM)
            && self.full_since.is_some_and(|since| now - since > self.budget.brief * BRIEFS_FULL)
    }

    fn refuse_backlog(&mut self, now: Instant) {
        (self.last_refusal, self.spell) = (Some(now), None);
        let refused = std::mem::replace(&mut self.backlog, Queries::new()).each.into_keys();
        self.verdicts.extend(refused.map(|(_, ticket)| (ticket, Verdict::Refused)));
    }
}

#[cfg(test)]
mod tests;

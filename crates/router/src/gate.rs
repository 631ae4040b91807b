//! Admission of analysts' queries: which start now, and which wait.
//!
//! Their work above the replicas cannot be taken in slices, and needs memory. Running queries share the
//! processors evenly, so while one does its work each of the others does at most as much. The gate lets a
//! query in if all that adds up to no more than its budget. So a few dear queries keep no cheap one out.
//! The next to start is the cheapest of the user who has the fewest running.
//!
//! A query that is waiting for a lost leader or a slow client uses no processor. So its place is
//! only a lease, and lapses. Otherwise one stuck partition would shut out the queries of all others.
//! But queries that are slow for want of a processor must not make room for more, so leases hardly
//! run down while the node is saturated.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use trefoil_model::UserId;

use crate::Magnitude;

/// What may be done on each thread while a query runs.
const BUDGET_PER_THREAD: Duration = Duration::from_millis(100);
/// So many may run whatever they cost. Each can keep every thread busy, and more only take more memory.
const AT_LEAST: u32 = 4;
const LEASE: Duration = Duration::from_secs(5);
/// A lease is at least this many times its query's cost.
const LEASE_PER_COST: u32 = 4;
/// Leases run down so many times more slowly on a saturated node.
const SLOWING: u32 = 32;
/// A query that has waited for so long is refused.
const PATIENCE: Duration = Duration::from_secs(30);

/// Names a query at its gate. The order is that of the line: by size of cost, and then by arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(Magnitude, u64);

/// What becomes of a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It may start.
    Admitted,
    /// It may not.
    Refused,
}

struct Query {
    user: UserId,
    cost: Duration,
    /// When it came. Once it runs: when it started, by a clock that is `lease_lag` behind.
    since: Instant,
}

/// The analysts' queries on one node. Each method leaves its decisions in [`Gate::verdicts`].
pub struct Gate {
    budget: Duration,
    arrivals: u64,
    running: BTreeMap<Ticket, Query>,
    lease_lag: Duration,
    line: BTreeMap<Ticket, Query>,
    verdicts: Vec<(Ticket, Verdict)>,
}

impl Gate {
    /// An empty gate, for a node with so many threads.
    pub fn new(threads: usize) -> Self {
        let (arrivals, running, lease_lag, line, verdicts) = Default::default();
        Self {
            budget: BUDGET_PER_THREAD * threads as u32,
            arrivals,
            running,
            lease_lag,
            line,
            verdicts,
        }
    }

    /// A query comes, which is predicted to cost so much.
    pub fn arrive(&mut self, user: UserId, cost: Duration, now: Instant) -> Ticket {
        self.arrivals += 1;
        let ticket = Ticket(Magnitude::of(cost), self.arrivals);
        self.line.insert(ticket, Query { user, cost, since: now });
        self.admit(now);
        ticket
    }

    /// A query has ended, or no longer wants to start.
    pub fn leave(&mut self, ticket: Ticket, now: Instant) {
        self.running.remove(&ticket);
        self.line.remove(&ticket);
        self.admit(now);
    }

    /// Time has passed. This is needed while any query waits. The node was `saturated` for so much of the
    /// time since the last tick.
    pub fn tick(&mut self, now: Instant, saturated: Duration) {
        self.lease_lag += saturated - saturated / SLOWING;
        let lease = |query: &Query| LEASE.max(query.cost.saturating_mul(LEASE_PER_COST));
        self.running.retain(|_, query| now - self.lease_lag - query.since <= lease(query));
        self.admit(now);
        let overdue = self.line.extract_if(.., |_, query| now - query.since > PATIENCE);
        self.verdicts.extend(overdue.map(|(ticket, _)| (ticket, Verdict::Refused)));
    }

    /// Takes the decisions that have been made since the last call.
    pub fn verdicts(&mut self) -> impl Iterator<Item = (Ticket, Verdict)> {
        self.verdicts.drain(..)
    }

    fn admit(&mut self, now: Instant) {
        loop {
            let mut running = BTreeMap::<UserId, usize>::new();
            self.running.values().for_each(|query| *running.entry(query.user).or_default() += 1);
            let next = self.line.iter().min_by_key(|(_, query)| running.get(&query.user));
            let Some((&ticket, _)) = next.filter(|(_, query)| self.has_room_for(query.cost)) else {
                return;
            };
            let query = self.line.remove(&ticket).expect("it is in line");
            self.running.insert(ticket, Query { since: now - self.lease_lag, ..query });
            self.verdicts.push((ticket, Verdict::Admitted));
        }
    }

    fn has_room_for(&self, cost: Duration) -> bool {
        let room = self.budget.max(cost.saturating_mul(AT_LEAST)) - cost;
        let meanwhile = self.running.values().map(|other| other.cost.min(cost));
        meanwhile.fold(Duration::ZERO, Duration::saturating_add) <= room
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const USER: UserId = UserId(1);

    #[test]
    fn dear_queries_that_fill_the_budget_keep_out_only_their_like() {
        let (now, mut gate) = (Instant::now(), Gate::new(1));
        (0..=AT_LEAST).for_each(|_| _ = gate.arrive(USER, 500 * MS, now));
        assert_eq!(gate.verdicts().count(), AT_LEAST as usize);
        (0..20).for_each(|_| _ = gate.arrive(USER, MS, now));
        assert_eq!(gate.verdicts().count(), 20);
    }

    #[test]
    fn queries_that_are_stuck_or_have_gone_away_keep_nobody_out_but_slow_ones_do() {
        for (saturated, is_admitted) in [(Duration::ZERO, true), (LEASE, false)] {
            let (start, mut gate) = (Instant::now(), Gate::new(1));
            let [.., gone, next] = [(); 6].map(|()| gate.arrive(USER, 100 * MS, start));
            assert_eq!(gate.verdicts().count(), 4);
            gate.leave(gone, start);
            gate.tick(start + LEASE, saturated);
            assert_eq!(gate.verdicts().count(), 0);
            gate.tick(start + LEASE + MS, Duration::ZERO);
            assert_eq!(gate.verdicts().next(), is_admitted.then_some((next, Verdict::Admitted)));
        }
    }

    #[test]
    fn one_users_line_holds_up_no_other_user_and_is_refused_in_the_end() {
        let (now, mut gate) = (Instant::now(), Gate::new(1));
        let [first, ..] = [(); 50].map(|()| gate.arrive(USER, PATIENCE, now));
        let other = gate.arrive(UserId(2), PATIENCE, now);
        gate.verdicts().count();
        gate.leave(first, now);
        assert!(gate.verdicts().any(|it| it == (other, Verdict::Admitted)));
        gate.tick(now + PATIENCE + MS, Duration::ZERO);
        assert!(gate.verdicts().filter(|it| it.1 == Verdict::Refused).count() >= 45);
    }
}

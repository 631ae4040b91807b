//! The log of slow and refused queries, which says where each one's time went.
//!
//! An overloaded node refuses thousands of queries a second, and logging them all would add to its load and
//! flush out the first ones, which matter most. So only a few are logged each second, separately for each class and
//! for slow and refused ones. Each entry says how many before it were left out. The [totals](super::totals) count all.
//!
//! The slowest queries of a burst end last, and so are left out of the log. `system.slow_queries` keeps those too.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trefoil_cluster::{Phase, QueryReport, Selection};
use trefoil_router::Class;

use super::{Ending, Outcome};

/// How long a query of each class takes to be slow, unless the node is told otherwise.
const SLOW_PANEL: Duration = Duration::from_millis(250);
const SLOW_ANALYST: Duration = Duration::from_secs(10);
/// Each sort of entry may come in a burst of so many, and then one at each interval.
const BURST: u32 = 20;
const INTERVAL: Duration = Duration::from_secs(1);
const MAX_KEPT: usize = 1000;
/// Of the queries that the log leaves out in each period, so many of the slowest are kept.
const SLOWEST_KEPT: usize = 20;
const PERIOD: Duration = Duration::from_secs(60);

/// A row of `system.slow_queries`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SlowQuery {
    pub query: QueryReport,
    /// How many like it were left out since the last one.
    pub skipped: u64,
}

pub(super) struct SlowLog {
    threshold: Option<Duration>,
    /// By class, and by whether they were refused.
    limits: Mutex<[[RateLimit; 2]; 2]>,
    kept: Mutex<Kept<SlowQuery>>,
}

/// The latest entries, and the slowest of those that the log has left out.
struct Kept<T> {
    latest: VecDeque<T>,
    /// Those of the present period, the slowest first. They join the latest when it has ended.
    slowest: Vec<(Duration, T)>,
    period_ends: Instant,
}

impl<T> Kept<T> {
    fn new(now: Instant) -> Self {
        Self { latest: VecDeque::new(), slowest: Vec::new(), period_ends: now + PERIOD }
    }

    fn push(&mut self, entry: T) {
        if self.latest.len() == MAX_KEPT {
            self.latest.pop_front();
        }
        self.latest.push_back(entry);
    }

    /// Keeps an entry that the log has left out, if it is among the period's slowest. Only then is it made.
    fn offer(&mut self, now: Instant, wait: Duration, entry: impl FnOnce() -> T) {
        if now >= self.period_ends {
            std::mem::take(&mut self.slowest).into_iter().for_each(|(_, it)| self.push(it));
            self.period_ends = now + PERIOD;
        }
        let rank = self.slowest.partition_point(|&(other, _)| other >= wait);
        if rank < SLOWEST_KEPT {
            self.slowest.truncate(SLOWEST_KEPT - 1);
            self.slowest.insert(rank, (wait, entry()));
        }
    }

    fn iter(&self) -> impl Iterator<Item = &T> {
        self.latest.iter().chain(self.slowest.iter().map(|(_, it)| it))
    }
}

#[derive(Default)]
struct RateLimit {
    /// When the entries so far would all have been written, at one an interval.
    paid_until: Option<Instant>,
    skipped: u64,
}

impl RateLimit {
    /// If an entry may be written now, how many were left out before it.
    fn admit(&mut self, now: Instant) -> Option<u64> {
        let paid_until = self.paid_until.map_or(now, |it| it.max(now));
        if paid_until >= now + INTERVAL * BURST {
            self.skipped += 1;
            return None;
        }
        self.paid_until = Some(paid_until + INTERVAL);
        Some(std::mem::take(&mut self.skipped))
    }
}

impl SlowLog {
    pub fn new(threshold: Option<Duration>) -> Self {
        Self { threshold, limits: Mutex::default(), kept: Mutex::new(Kept::new(Instant::now())) }
    }

    pub fn is_slow(&self, ending: &Ending<'_>) -> bool {
        let usual = if ending.class == Class::Panel { SLOW_PANEL } else { SLOW_ANALYST };
        ending.phases.total() >= self.threshold.unwrap_or(usual)
    }

    pub fn record(&self, ending: &Ending<'_>, report: impl FnOnce() -> QueryReport) {
        let (class, is_refused) = (ending.class as usize, ending.outcome == Outcome::Refused);
        let now = Instant::now();
        let admitted = self.limits.lock()[class][usize::from(is_refused)].admit(now);
        let Some(skipped) = admitted else {
            let entry = || SlowQuery { query: report(), skipped: 0 };
            return self.kept.lock().offer(now, ending.phases.total(), entry);
        };
        let query = report();
        let ms = |phase| query.phases.millis(phase);
        tracing::warn!(
            target: "trefoil::slow_query",
            id = query.id,
            class = ending.class.name(),
            outcome = ending.outcome.name(),
            total_ms = query.phases.total().as_micros() as f64 / 1000.0,
            mostly = query.phases.longest().name(),
            admission_ms = ms(Phase::Admission),
            worker_ms = ms(Phase::Worker),
            snapshot_ms = ms(Phase::Snapshot),
            planning_ms = ms(Phase::Planning),
            routing_ms = ms(Phase::Routing),
            running_ms = ms(Phase::Running),
            sending_ms = ms(Phase::Sending),
            replica_cpu_ms = query.replica_cpu.as_micros() as f64 / 1000.0,
            slowest_node = query.slowest.map(|(_, node)| node.0),
            slowest_node_ms = query.slowest.map(|(wait, _)| wait.as_micros() as f64 / 1000.0),
            layouts = query.layouts,
            blocks = query.blocks,
            rows = query.rows,
            user = query.client.as_ref().map(|client| client.user.as_str()),
            error = query.error,
            skipped,
            sql = query.sql,
            "{}",
            if is_refused { "a query was refused" } else { "a query was slow" },
        );
        self.kept.lock().push(SlowQuery { query, skipped });
    }

    pub fn rows(&self, wanted: Selection) -> Vec<SlowQuery> {
        let rows = self.kept.lock().iter().cloned().collect();
        wanted.apply(rows, |SlowQuery { query, .. }| {
            (query.client.as_ref().map(|client| client.user_id), query.phases.total())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_thinned_out_and_every_entry_is_accounted_for() {
        let (mut limit, start) = (RateLimit::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        let admitted =
            Vec::from_iter((0..10_000).chain([60_000]).filter_map(|ms| limit.admit(at(ms))));
        assert_eq!(admitted.len() as u32, BURST + 10 + 1);
        assert_eq!(admitted.len() as u64 + admitted.iter().sum::<u64>(), 10_001);
    }

    #[test]
    fn the_slowest_of_each_period_are_kept_in_whatever_order_they_end() {
        let start = Instant::now();
        let mut kept = Kept::new(start);
        for ms in (0..1000).map(|n| n * 37 % 1000) {
            kept.offer(start, Duration::from_millis(ms), || ms);
        }
        kept.offer(start + PERIOD, Duration::from_millis(1), || 1);
        assert_eq!(
            Vec::from_iter(kept.iter().copied()),
            Vec::from_iter((980..1000).rev().chain([1]))
        );
    }
}

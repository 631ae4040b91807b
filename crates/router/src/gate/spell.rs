//! Telling an overload from a backlog that will pass, as early as can be.
//!
//! A *spell* lasts for as long as there is a backlog. Its length alone says little, and so does the
//! backlog's size: clients have only so many connections, so a backlog stops growing however great
//! the overload. So their product decides. The greater the excess, the sooner it is refused.
//!
//! Two kinds of backlog are let be. One that is short or *draining* needs no help. And one may have a cause
//! other than the number of queries, such as an election, or cold caches after a node is lost. That
//! shows in the queries that did start: they *overstay*, which under mere overload the gate prevents.

use std::time::{Duration, Instant};

use super::{BRIEFS_FULL, Budget, EXCUSED_PATIENCES};

/// Something else is to blame while one start in so many has overstayed, unless the spell has lasted for
/// [`EXCUSED_PATIENCES`].
const EXCUSING_SHARE: u64 = 16;

pub(super) struct Spell {
    began: Instant,
    starts: u64,
    started_cost: Duration,
    overstays: u64,
    greatest_backlog: Duration,
}

impl Spell {
    pub fn new(began: Instant) -> Self {
        let (starts, started_cost, overstays, greatest_backlog) = Default::default();
        Self { began, starts, started_cost, overstays, greatest_backlog }
    }

    pub fn note_start(&mut self, cost: Duration) {
        self.starts += 1;
        self.started_cost += cost;
    }

    pub fn note_overstay(&mut self) {
        self.overstays += 1;
    }

    /// Given what the `backlog` costs by now.
    pub fn shows_overload(&mut self, backlog: Duration, budget: &Budget, now: Instant) -> bool {
        self.greatest_backlog = self.greatest_backlog.max(backlog);
        let is_draining = backlog < self.greatest_backlog.mul_f64(0.9);
        let length = now - self.began;
        let is_excused = length < 2 * budget.overstay
            || self.overstays * EXCUSING_SHARE >= self.starts
                && length < budget.patience * EXCUSED_PATIENCES;
        // How long it would take, at the pace of the spell so far, if nothing else were let in.
        let to_drain = length.as_secs_f64() * backlog.div_duration_f64(self.started_cost);
        !is_draining
            && !is_excused
            && to_drain > (budget.brief * BRIEFS_FULL).as_secs_f64()
            && to_drain * length.as_secs_f64() > budget.burst.as_secs_f64().powi(2)
    }
}

//! Gives the lead to another voter without leaving the outcome of any proposal unknown.
//!
//! The leader holds new proposals back, lets those in flight commit and reach the heir, and tells it
//! to stand. The held ones were never appended, so they are refused cleanly. If the heir does not
//! take over promptly, they go ahead after all, and the next attempt waits twice as long.

use crate::election::ELECTION_TICKS;

const STEADY_TICKS: usize = 5 * ELECTION_TICKS;
/// The longest that proposals are held.
const ATTEMPT_TICKS: usize = ELECTION_TICKS / 2;
const MOST_DOUBLINGS: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Urge {
    /// The heir is merely preferred, so it must first keep up for a while.
    OnceSteady,
    /// This member should not lead.
    Now,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Watching,
    Draining,
    Offered,
}

#[derive(Default)]
pub(crate) struct Handover {
    phase: Phase,
    /// For how long the heir has kept up, or the attempt has lasted.
    ticks: usize,
    failures: u32,
}

impl Handover {
    /// `urge` is given while there is an heir that keeps up.
    pub fn tick(&mut self, urge: Option<Urge>) {
        self.ticks += 1;
        let wait = if urge == Some(Urge::Now) { 1 } else { STEADY_TICKS };
        match self.phase {
            Phase::Watching if urge.is_none() => self.ticks = 0,
            Phase::Watching if self.ticks >= wait << self.failures => {
                (self.phase, self.ticks) = (Phase::Draining, 0);
            }
            Phase::Draining | Phase::Offered if self.ticks >= ATTEMPT_TICKS => {
                (self.phase, self.ticks) = (Phase::Watching, 0);
                self.failures = MOST_DOUBLINGS.min(self.failures + 1);
            }
            _ => {}
        }
    }

    pub fn holds_proposals(&self) -> bool {
        self.phase != Phase::Watching
    }

    /// Whether to tell the heir to stand now, given that it has the whole log, all committed.
    pub fn offer(&mut self) -> bool {
        let is_due = self.phase == Phase::Draining;
        if is_due {
            self.phase = Phase::Offered;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ticks_until(handover: &mut Handover, holds: bool) -> Option<usize> {
        (1..1000).find(|_| {
            handover.tick(Some(Urge::OnceSteady));
            handover.holds_proposals() == holds
        })
    }

    #[test]
    fn an_heir_that_does_not_take_over_holds_writes_briefly_and_ever_more_rarely() {
        let mut handover = Handover::default();
        (1..STEADY_TICKS).for_each(|_| handover.tick(Some(Urge::OnceSteady)));
        handover.tick(None);
        assert!(!handover.offer());
        assert_eq!(ticks_until(&mut handover, true), Some(STEADY_TICKS));
        assert!(handover.offer() && !handover.offer());
        assert_eq!(ticks_until(&mut handover, false), Some(ATTEMPT_TICKS));
        assert_eq!(ticks_until(&mut handover, true), Some(2 * STEADY_TICKS));
    }
}

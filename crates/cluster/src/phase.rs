//! Where a query's time goes. At any moment it is in exactly one phase, so the phases add up to its wait.

use std::ops::{AddAssign, Index};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// What a query is doing, or waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Waiting for its turn among the queries of its class.
    Admission,
    /// Waiting for a worker process to be free, or to start.
    Worker,
    /// Waiting for a stamp from the catalog's leader.
    Snapshot,
    /// Being parsed, bound and optimised.
    Planning,
    /// Choosing replicas, which may mean waiting for their estimates.
    Routing,
    /// Waiting for the replicas, and computing what is left above them.
    Running,
    /// Encoding rows for the client, and waiting for it to read them.
    Sending,
}

impl Phase {
    /// In the order in which a query meets them.
    pub const ALL: [Self; 7] = {
        use Phase::*;
        [Admission, Worker, Snapshot, Planning, Routing, Running, Sending]
    };

    /// Its name in the `system` tables.
    pub fn name(self) -> &'static str {
        ["admission", "worker", "snapshot", "planning", "routing", "running", "sending"]
            [self as usize]
    }
}

/// The time spent in each phase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PhaseTimes([Duration; Phase::ALL.len()]);

impl PhaseTimes {
    /// The time in all phases.
    pub fn total(&self) -> Duration {
        self.0.iter().sum()
    }

    /// The phase that took longest.
    pub fn longest(&self) -> Phase {
        Phase::ALL.into_iter().max_by_key(|&phase| self[phase]).expect("there are phases")
    }

    /// In milliseconds, to the microsecond.
    pub fn millis(&self, phase: Phase) -> f64 {
        self[phase].as_micros() as f64 / 1000.0
    }
}

impl Index<Phase> for PhaseTimes {
    type Output = Duration;

    fn index(&self, phase: Phase) -> &Duration {
        &self.0[phase as usize]
    }
}

impl AddAssign for PhaseTimes {
    fn add_assign(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(own, other)| *own += other);
    }
}

/// Times a query's phases.
#[derive(Clone, Copy)]
pub struct Stopwatch {
    /// The one that it is in.
    pub phase: Phase,
    since: Instant,
    earlier: PhaseTimes,
}

impl Stopwatch {
    /// For a query that has just begun to wait for admission.
    pub fn start(now: Instant) -> Self {
        Self { phase: Phase::Admission, since: now, earlier: PhaseTimes::default() }
    }

    /// Counts the time from `now` on as spent in `phase`.
    pub fn enter(&mut self, phase: Phase, now: Instant) {
        *self = Self { phase, since: now, earlier: self.read(now) };
    }

    /// The times up to `now`.
    pub fn read(&self, now: Instant) -> PhaseTimes {
        let mut times = self.earlier;
        times.0[self.phase as usize] += now - self.since;
        times
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_phases_add_up_to_the_wait_however_often_each_is_entered() {
        let start = Instant::now();
        let (at, mut stopwatch) = (|ms| start + Duration::from_millis(ms), Stopwatch::start(start));
        for (ms, phase) in [(2, Phase::Routing), (3, Phase::Admission), (10, Phase::Running)] {
            stopwatch.enter(phase, at(ms));
        }
        let times = stopwatch.read(at(15));
        assert_eq!((times.millis(Phase::Admission), times.millis(Phase::Running)), (9.0, 5.0));
        assert_eq!((times.total().as_millis(), times.longest()), (15, Phase::Admission));
    }
}

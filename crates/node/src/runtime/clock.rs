//! A node's two clocks: the wall clock, and the *running clock* from which stamps are made.
//!
//! The running clock is a reading of the catalog's leader's, carried forward on this machine's monotonic
//! clock. Every voter of the catalog keeps one, so the measurement of elapsed time goes on through
//! elections and rolling restarts, and is broken only when all voters are down at once.

use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trefoil_model::Stamp;

/// What a node's clocks say. It is the answer to a ping.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reading {
    /// In microseconds since 1970.
    pub wall: i64,
    pub running: Option<Running>,
}

/// What a running clock says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Running {
    pub stamp: Stamp,
    /// Whether it stood still for an unknown time, which the wall clocks have yet to account for.
    pub has_gap: bool,
}

impl Reading {
    /// What the same clocks say so much later.
    pub fn after(self, elapsed: Duration) -> Self {
        let wall = self.wall.saturating_add(elapsed.as_micros() as i64);
        Self { wall, running: self.running.map(|running| running.after(elapsed)) }
    }
}

impl Running {
    fn after(self, elapsed: Duration) -> Self {
        Self { stamp: self.stamp.plus(elapsed), ..self }
    }
}

/// Unset in a process that has yet to hear from the catalog's leader.
#[derive(Default)]
pub(crate) struct RunningClock(Mutex<Option<Setting>>);

#[derive(Clone, Copy)]
struct Setting {
    running: Running,
    at: Instant,
    suspended: Duration,
}

impl Setting {
    /// What the clock says on a machine that has by now been suspended for so long in all.
    fn read(self, suspended: Duration) -> Running {
        let Self { running, at, .. } = self;
        let has_slept = suspended > self.suspended + Duration::from_secs(5);
        Running { has_gap: running.has_gap || has_slept, ..running.after(at.elapsed()) }
    }
}

impl RunningClock {
    pub fn set(&self, running: Running) {
        *self.0.lock() = Some(Setting { running, at: Instant::now(), suspended: time_suspended() });
    }

    pub fn read(&self) -> Option<Running> {
        let setting = (*self.0.lock())?;
        Some(setting.read(time_suspended()))
    }

    pub fn reading(&self) -> Reading {
        Reading { wall: wall_time(), running: self.read() }
    }
}

/// This machine's time of day, in microseconds since the epoch.
pub fn wall_time() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
}

/// How long the machine has been suspended since it booted. Its monotonic clock leaves that out.
#[cfg(target_os = "linux")]
fn time_suspended() -> Duration {
    use rustix::time::{ClockId, clock_gettime};
    let read = |clock| Duration::try_from(clock_gettime(clock)).unwrap_or_default();
    // In this order, a pause between the two readings can only make it seem less.
    let with_sleep = read(ClockId::Boottime);
    with_sleep.saturating_sub(read(ClockId::Monotonic))
}

#[cfg(not(target_os = "linux"))]
fn time_suspended() -> Duration {
    Duration::ZERO
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_running_clock_has_a_gap_if_its_machine_was_suspended_since_it_was_set() {
        let hour = Duration::from_secs(3600);
        let running = Running { stamp: Stamp(0), has_gap: false };
        let setting = Setting { running, at: Instant::now(), suspended: hour };
        assert!(!setting.read(hour).has_gap);
        assert!(setting.read(2 * hour).has_gap);
    }
}

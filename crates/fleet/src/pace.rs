//! When the sites may send what has fallen due: at once, unless an outage holds them back.
//!
//! After an outage a site works through its backlog in order, at some multiple of the speed at which
//! it arose. That is how a fleet comes to write at twice its rate.

use std::sync::atomic::{AtomicI64, Ordering};

use parking_lot::Mutex;
use tokio::time::sleep;

use crate::clock::{self, Micros, SECOND};

/// A site that is held back looks again this often, since an outage can be cut short.
const LOOK_AGAIN: Micros = SECOND;

pub struct Pace {
    plan: Mutex<Plan>,
    /// When each site's oldest unsaved delivery fell due.
    oldest: Vec<AtomicI64>,
}

#[derive(Clone, Copy)]
struct Plan {
    outage: Outage,
    end: Micros,
}

#[derive(Clone, Copy, Debug)]
pub struct Outage {
    pub from: Micros,
    pub until: Micros,
    /// Seconds of readings sent each second, until the backlog is gone. At least two.
    pub speed: i64,
}

impl Outage {
    const NONE: Self = Self { from: 0, until: 0, speed: 2 };

    /// When a delivery that falls due then may be made.
    fn release(self, due: Micros) -> Micros {
        match due - self.from {
            ..=0 => due,
            into => due.max(self.until.saturating_add((into + self.speed - 1) / self.speed)),
        }
    }

    /// The deliveries that may be made now are those that fell due by this time.
    fn released(self, now: Micros) -> Micros {
        let worked_off = now.saturating_sub(self.until).max(0).saturating_mul(self.speed);
        now.min(self.from.saturating_add(worked_off))
    }
}

impl Pace {
    pub fn new(sites: usize) -> Self {
        let plan = Plan { outage: Outage::NONE, end: Micros::MAX };
        Self { plan: Mutex::new(plan), oldest: (0..sites).map(|_| AtomicI64::new(0)).collect() }
    }

    /// Takes the place of the last outage.
    pub fn interrupt(&self, outage: Outage) {
        self.plan.lock().outage = outage;
    }

    /// Lets the sites finish with all that has fallen due so far, and returns the time.
    pub fn end(&self) -> Micros {
        let mut plan = self.plan.lock();
        plan.end = clock::now();
        plan.end
    }

    /// The time from which a delivery's wait is counted.
    pub fn release(&self, due: Micros) -> Micros {
        self.plan.lock().outage.release(due)
    }

    /// How long ago the oldest delivery that is not yet saved fell due.
    pub fn backlog(&self) -> Micros {
        let oldest = self.oldest.iter().map(|due| due.load(Ordering::Relaxed)).min();
        oldest.map_or(0, |oldest| clock::now() - oldest)
    }

    /// Waits until a site's next delivery may be made, and returns the time by which all that may
    /// go with it fell due. Returns nothing if it falls due after the end.
    pub async fn wait(&self, site: usize, due: Micros) -> Option<Micros> {
        self.oldest[site].store(due, Ordering::Relaxed);
        loop {
            // The clock is read under the lock, so nothing later than the end is ever released.
            let (Plan { outage, end }, now) = {
                let plan = self.plan.lock();
                (*plan, clock::now())
            };
            match outage.released(now).min(end) {
                _ if due > end => return None,
                released if released >= due => return Some(released),
                _ => sleep(clock::until(outage.release(due).min(now + LOOK_AGAIN))).await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_minute_of_outage_is_followed_by_a_minute_at_twice_the_rate() {
        let outage = Outage { from: 100, until: 160, speed: 2 };
        for (due, release) in [(99, 99), (100, 100), (102, 161), (160, 190), (220, 220), (250, 250)]
        {
            assert_eq!((outage.release(due), outage.released(release)), (release, due));
        }
        assert_eq!(outage.released(159), 100);
        assert_eq!((Outage::NONE.release(7), Outage::NONE.released(7)), (7, 7));
    }
}

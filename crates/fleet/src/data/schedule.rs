//! When a site sends what.
//!
//! Each second of a site gives up to three *deliveries*: its batch, perhaps late; perhaps the same
//! batch again; and perhaps, later than both, a correction of a few rows. A site makes its
//! deliveries in the order in which they fall due, so all that it has written so far is told by the
//! last one. History is the same stream as the present, sent many deliveries to a write.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use super::{Fleet, SENSORS, Site, Version};
use crate::clock::{Micros, SECOND};

/// The table's `time_window`, in seconds. Only rows of one window are saved as a whole.
pub const TIME_WINDOW: i64 = 86_400;

const SHARE_LATE: f64 = 0.01;
const SHARE_REPEATED: f64 = 0.005;
const SHARE_OF_ROWS_CORRECTED: f64 = 0.0001;
const LATE_BY: Range<Micros> = 2 * SECOND..30 * SECOND;
const REPEATED_AFTER: Range<Micros> = SECOND / 10..5 * SECOND;
const CORRECTED_AFTER: Range<Micros> = 10 * SECOND..300 * SECOND;

// A repeat that came after the correction would undo it.
const _: () = assert!(REPEATED_AFTER.end < CORRECTED_AFTER.start);

/// Something that a site sends. Deliveries compare in the order in which they are made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Delivery {
    pub due: Micros,
    /// The second whose readings it carries.
    pub second: i64,
    pub is_correction: bool,
}

/// The deliveries of one site's second.
pub struct Plan {
    pub batch: Delivery,
    pub repeat: Option<Delivery>,
    pub correction: Option<Delivery>,
    /// The series that the correction covers, counted within the site.
    pub corrected: Range<usize>,
}

impl Site {
    pub fn plan(&self, second: i64) -> Plan {
        let mut dice = self.network.at(second).dice();
        let mut due = self.time(second) + self.send_delay;
        if dice.happens(SHARE_LATE) {
            due += dice.within(LATE_BY);
        }
        let after = |delay, is_correction| Delivery { due: due + delay, second, is_correction };
        let repeat =
            dice.happens(SHARE_REPEATED).then(|| after(dice.within(REPEATED_AFTER), false));
        let count = (self.series() as f64 * SHARE_OF_ROWS_CORRECTED + dice.unit()) as usize;
        let correction = (count > 0).then(|| after(dice.within(CORRECTED_AFTER), true));
        let first = dice.below(self.series() - count + 1);
        Plan { batch: after(0, false), repeat, correction, corrected: first..first + count }
    }
}

/// The deliveries that a site has yet to make.
pub struct Outbox {
    /// The first second that has not been planned.
    unplanned: i64,
    /// Holds no more than the seconds of one write, and the corrections of the minutes before.
    planned: BinaryHeap<Reverse<Delivery>>,
}

impl Outbox {
    pub fn new(first_second: i64) -> Self {
        Self { unplanned: first_second, planned: BinaryHeap::new() }
    }

    pub fn peek(&mut self, site: &Site) -> Delivery {
        loop {
            // Nothing falls due before its reading is taken.
            match self.planned.peek() {
                Some(&Reverse(next)) if next.due < site.time(self.unplanned) => return next,
                _ => {}
            }
            let Plan { batch, repeat, correction, .. } = site.plan(self.unplanned);
            self.planned
                .extend([Some(batch), repeat, correction].into_iter().flatten().map(Reverse));
            self.unplanned += 1;
        }
    }

    /// The next write: what is due by then, stopping short of another time window so that the
    /// write is saved as a whole or not at all.
    pub fn take(&mut self, site: &Site, due_by: Micros) -> Vec<Delivery> {
        let window = |delivery: Delivery| delivery.second.div_euclid(TIME_WINDOW);
        let first = self.peek(site);
        let mut taken = vec![];
        let mut next = first;
        while next.due <= due_by && window(next) == window(first) {
            taken.push(next);
            self.planned.pop();
            next = self.peek(site);
        }
        taken
    }

    /// Passes over all that is due by then, and returns the last of it.
    pub fn skip(&mut self, site: &Site, due_by: Micros) -> Option<Delivery> {
        let mut last = None;
        while self.peek(site).due <= due_by {
            last = self.planned.pop().map(|Reverse(delivery)| delivery);
        }
        last
    }

    /// Drops the corrections still to come for these seconds, and returns theirs. An
    /// attempt whose outcome is unknown may land at any later time, and would rightly undo them.
    pub fn withhold_corrections(&mut self, unsure: &[i64]) -> Vec<i64> {
        let mut withheld = vec![];
        self.planned.retain(|Reverse(planned)| {
            let at_risk = planned.is_correction && unsure.contains(&planned.second);
            withheld.extend(at_risk.then_some(planned.second));
            !at_risk
        });
        withheld
    }
}

/// The rows of one write, by column.
pub struct Rows {
    pub times: Vec<Micros>,
    /// Counted within the site.
    pub turbines: Vec<u16>,
    pub sensors: Vec<u16>,
    pub values: Vec<f64>,
}

impl Fleet {
    pub fn rows(&self, site_index: usize, deliveries: &[Delivery]) -> Rows {
        let site = &self.sites[site_index];
        let most = site.series() * deliveries.iter().filter(|d| !d.is_correction).count();
        let mut rows = Rows {
            times: Vec::with_capacity(most),
            turbines: Vec::with_capacity(most),
            sensors: Vec::with_capacity(most),
            values: Vec::with_capacity(most),
        };
        for &Delivery { second, is_correction, .. } in deliveries {
            let (series, version) = match is_correction {
                true => (site.plan(second).corrected, Version::Corrected),
                false => (0..site.series(), Version::Original),
            };
            let moment = self.moment(site_index, second);
            for local in series.start / SENSORS..series.end.div_ceil(SENSORS) {
                let Some(turbine) = moment.turbine(site.turbines.start + local) else { continue };
                let first = local * SENSORS;
                for sensor in series.start.saturating_sub(first)..SENSORS.min(series.end - first) {
                    if let Some(value) = turbine.reading(sensor, version) {
                        rows.sensors.push(sensor as u16);
                        rows.values.push(value);
                    }
                }
                rows.turbines.resize(rows.values.len(), local as u16);
                rows.times
                    .resize(rows.values.len(), self.time(site.turbines.start + local, second));
            }
        }
        rows
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIDNIGHT: i64 = 20_833 * TIME_WINDOW;

    #[test]
    fn batches_are_late_repeated_and_corrected_at_the_stated_rates() {
        let fleet = Fleet::new(3, 20, 1).unwrap();
        let site = &fleet.sites[0];
        let plans: Vec<Plan> = (MIDNIGHT..MIDNIGHT + 400_000).map(|s| site.plan(s)).collect();
        let near = |count: usize, share: f64| (count as f64 / 400_000.0 / share - 1.0).abs() < 0.06;
        let is_late = |plan: &&Plan| plan.batch.due > site.time(plan.batch.second) + SECOND;
        assert!(near(plans.iter().filter(is_late).count(), 0.01));
        assert!(near(plans.iter().filter(|plan| plan.repeat.is_some()).count(), 0.005));
        assert!(near(plans.iter().map(|plan| plan.corrected.len()).sum(), 0.0001 * 2_400.0));
    }

    #[test]
    fn every_delivery_is_taken_once_in_order_and_no_write_crosses_midnight() {
        let fleet = Fleet::new(3, 50, 1).unwrap();
        let (site, first, end) = (&fleet.sites[0], MIDNIGHT - 500, (MIDNIGHT + 500) * SECOND);
        let mut outbox = Outbox::new(first);
        let mut taken = vec![];
        while outbox.peek(site).due <= end {
            let write = outbox.take(site, end);
            assert!(write.iter().all(|d| (d.second < MIDNIGHT) == (write[0].second < MIDNIGHT)));
            taken.extend(write);
        }
        let plans = (first..=MIDNIGHT + 500).map(|second| site.plan(second));
        let planned = plans.flat_map(|plan| [Some(plan.batch), plan.repeat, plan.correction]);
        let mut planned: Vec<_> = planned.flatten().filter(|d| d.due <= end).collect();
        planned.sort();
        assert_eq!(taken, planned);
    }
}

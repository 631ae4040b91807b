//! What a query should find, computed by generating again every row that it covers.
//!
//! Nearly all of those rows are *settled*: the same whichever writes in flight the query saw. They
//! are tallied once. The few other seconds of each site are tallied once for each prefix of its
//! writes in flight.

use std::ops::RangeInclusive;

use foldhash::HashMap;

use super::ledger::{Ledger, SiteLedger, Span, in_flight};
use super::tally::Tally;
use crate::clock::{Micros, SECOND};
use crate::data::{Fleet, SENSORS, Version};
use crate::traffic::{Key, Measure, Query};

/// The cells of a group's keys. A query with one key leaves the second zero.
pub type Group = [u64; 2];
pub type Groups = HashMap<Group, Tally>;

pub struct Reference {
    pub settled: Groups,
    pub unsettled: Vec<Unsettled>,
}

/// A site whose writes in flight matter to the query.
pub struct Unsettled {
    /// Only those that change what the query finds.
    pub writes: Vec<Span>,
    /// What the site adds to the settled rows if the query saw none of them, the first, and so on.
    pub outcomes: Vec<Groups>,
}

pub fn reference(
    fleet: &Fleet,
    ledger: &Ledger,
    query: &Query,
    times: RangeInclusive<Micros>,
    asked: Span,
) -> Reference {
    let mut reference = Reference { settled: Groups::default(), unsettled: vec![] };
    for (site, written) in ledger.sites.iter().enumerate() {
        let scan = SiteScan::new(fleet, query, site, written);
        let open = in_flight(&written.spans, asked);
        let Some(newest) = written.last_delivery(open.end) else { continue };
        if scan.turbines.is_empty() {
            continue;
        }
        let offset = fleet.sites[site].clock_offset;
        let first = (times.start() - offset + SECOND - 1).div_euclid(SECOND);
        let last = (newest.due.min(*times.end()) - offset).div_euclid(SECOND);

        let mut in_doubt = vec![];
        for second in first.max(ledger.first_second)..=last {
            let version = scan.version(second, open.start);
            if open.is_empty() || version == scan.version(second, open.end) {
                scan.tally(second, version, &mut reference.settled);
            } else {
                in_doubt.push(second);
            }
        }
        if !in_doubt.is_empty() {
            reference.unsettled.push(scan.unsettled(&in_doubt, open));
        }
    }
    reference
}

/// The series of one site that a query covers.
struct SiteScan<'a> {
    fleet: &'a Fleet,
    query: &'a Query,
    site: usize,
    written: &'a SiteLedger,
    turbines: Vec<usize>,
    sensors: Vec<usize>,
}

impl<'a> SiteScan<'a> {
    fn new(fleet: &'a Fleet, query: &'a Query, site: usize, written: &'a SiteLedger) -> Self {
        let scope = &query.scope;
        let allows = |wanted: Option<usize>, found| wanted.is_none_or(|wanted| wanted == found);
        let turbines = fleet.sites[site].turbines.clone().filter(|&turbine| {
            allows(scope.site, site)
                && allows(scope.region, fleet.sites[site].region)
                && allows(scope.model, fleet.turbines[turbine].model)
                && allows(scope.turbine, turbine)
        });
        let sensors = scope.sensors.clone().unwrap_or_else(|| (0..SENSORS).collect());
        Self { fleet, query, site, written, turbines: turbines.collect(), sensors }
    }

    /// What the table holds of this second after so many of the site's writes.
    fn version(&self, second: i64, writes: usize) -> Option<Version> {
        let plan = self.fleet.sites[self.site].plan(second);
        if plan.correction.is_some_and(|correction| self.written.has(writes, correction)) {
            return Some(Version::Corrected);
        }
        self.written.has(writes, plan.batch).then_some(Version::Original)
    }

    fn unsettled(&self, seconds: &[i64], open: std::ops::Range<usize>) -> Unsettled {
        let outcome = |writes| {
            let mut groups = Groups::default();
            for &second in seconds {
                self.tally(second, self.version(second, writes), &mut groups);
            }
            groups
        };
        let mut unsettled = Unsettled { writes: vec![], outcomes: vec![outcome(open.start)] };
        for write in open {
            let after = outcome(write + 1);
            if unsettled.outcomes.last() != Some(&after) {
                unsettled.writes.push(self.written.spans[write]);
                unsettled.outcomes.push(after);
            }
        }
        unsettled
    }

    fn tally(&self, second: i64, version: Option<Version>, groups: &mut Groups) {
        let site = &self.fleet.sites[self.site];
        let corrected = match version {
            None => return,
            Some(Version::Original) => 0..0,
            Some(Version::Corrected) => site.plan(second).corrected,
        };
        let counts_turbines = self.query.measures.contains(&Measure::DistinctTurbines);
        let sensor_key = self.query.keys.iter().position(|&key| key == Key::Sensor);
        let (time, moment) = (site.time(second), self.fleet.moment(self.site, second));
        let mut group = Group::default();
        for &turbine in &self.turbines {
            let Some(moment) = moment.turbine(turbine) else { continue };
            for (cell, key) in group.iter_mut().zip(&self.query.keys) {
                *cell = match key {
                    Key::Time(width, _) => ((second - second % width) * SECOND) as u64,
                    Key::Site => self.site as u64,
                    Key::Turbine => turbine as u64,
                    Key::Sensor => 0,
                };
            }
            for &sensor in &self.sensors {
                let series = (turbine - site.turbines.start) * SENSORS + sensor;
                let version = if corrected.contains(&series) {
                    Version::Corrected
                } else {
                    Version::Original
                };
                let Some(value) = moment.reading(sensor, version) else { continue };
                if let Some(position) = sensor_key {
                    group[position] = sensor as u64;
                }
                let tally = groups.entry(group).or_default();
                tally.add(time, value);
                if counts_turbines {
                    tally.turbines.insert(turbine);
                }
            }
        }
    }
}

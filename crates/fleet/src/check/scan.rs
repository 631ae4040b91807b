//! The rows of one site that a query covers, generated again.

use std::ops::RangeInclusive;

use super::ledger::{Ledger, SiteLedger, Span, in_flight};
use crate::clock::{Micros, SECOND};
use crate::data::{Fleet, SENSORS, Version};
use crate::traffic::Scope;

/// Time, turbine, sensor and value.
pub type Row = (Micros, usize, usize, f64);

pub struct SiteScan<'a> {
    fleet: &'a Fleet,
    pub site: usize,
    pub written: &'a SiteLedger,
    first_second: i64,
    turbines: Vec<usize>,
    sensors: Vec<usize>,
}

impl<'a> SiteScan<'a> {
    /// One for each site that has a turbine in the scope.
    pub fn all(fleet: &'a Fleet, ledger: &'a Ledger, scope: &Scope) -> Vec<Self> {
        let allows = |wanted: Option<usize>, found| wanted.is_none_or(|wanted| wanted == found);
        let covers = |index: usize| {
            let turbine = &fleet.turbines[index];
            allows(scope.turbine, index)
                && allows(scope.model, turbine.model)
                && allows(scope.site, turbine.site)
                && allows(scope.region, fleet.sites[turbine.site].region)
        };
        let sensors = scope.sensors.clone().unwrap_or_else(|| (0..SENSORS).collect());
        Self::of(fleet, ledger, covers, &sensors)
    }

    /// One for each site that has a turbine which is covered.
    pub fn of(
        fleet: &'a Fleet,
        ledger: &'a Ledger,
        covers: impl Fn(usize) -> bool,
        sensors: &[usize],
    ) -> Vec<Self> {
        let scan = |(site, written): (usize, &'a SiteLedger)| {
            let turbines = fleet.sites[site].turbines.clone().filter(|&turbine| covers(turbine));
            let (turbines, first_second) = (turbines.collect::<Vec<_>>(), ledger.first_second);
            (!turbines.is_empty()).then(|| Self {
                fleet,
                site,
                written,
                first_second,
                turbines,
                sensors: sensors.to_vec(),
            })
        };
        ledger.sites.iter().enumerate().filter_map(scan).collect()
    }

    pub fn series(&self) -> usize {
        self.turbines.len() * self.sensors.len()
    }

    /// The seconds with rows in these times that so many of the site's writes may have delivered.
    pub fn seconds(&self, times: &RangeInclusive<Micros>, writes: usize) -> RangeInclusive<i64> {
        let newest = self.written.last_delivery(writes).map_or(0, |delivery| delivery.due);
        let site = &self.fleet.sites[self.site];
        let offset = site.clock_offset;
        let least_offset = if site.has_uneven_clocks { 0 } else { offset };
        let first = (times.start() - offset + SECOND - 1).div_euclid(SECOND);
        first.max(self.first_second)
            ..=(newest - offset).min(times.end() - least_offset).div_euclid(SECOND)
    }

    /// A bound on the rows in these times that a reader may have seen.
    pub fn most_rows(&self, times: &RangeInclusive<Micros>, reader: Span) -> usize {
        self.series() * self.seconds(times, in_flight(&self.written.spans, reader).end).count()
    }

    /// Shows `visit` the rows that a reader must have seen, whichever writes in flight it saw. Returns
    /// each different thing that the others can be, after some prefix of those writes.
    pub fn split(
        &self,
        times: &RangeInclusive<Micros>,
        reader: Span,
        mut visit: impl FnMut(Row),
    ) -> Vec<Vec<Row>> {
        let open = in_flight(&self.written.spans, reader);
        let show = |seconds: &[i64], writes, visit: &mut dyn FnMut(Row)| {
            for &second in seconds {
                let version = self.version(second, writes);
                self.rows(second, times, version, |time, turbine, sensor, value| {
                    visit((time, turbine, sensor, value));
                });
            }
        };
        let (settled, in_doubt): (Vec<i64>, Vec<i64>) = (self.seconds(times, open.end))
            .partition(|&s| self.version(s, open.start) == self.version(s, open.end));
        show(&settled, open.start, &mut visit);
        let outcome = |writes| {
            let mut rows = vec![];
            show(&in_doubt, writes, &mut |row| rows.push(row));
            rows
        };
        let mut outcomes: Vec<_> = (open.start..=open.end).map(outcome).collect();
        outcomes.dedup();
        outcomes
    }

    /// What the table holds of this second after so many of the site's writes.
    pub fn version(&self, second: i64, writes: usize) -> Option<Version> {
        let plan = self.fleet.sites[self.site].plan(second);
        if plan.correction.is_some_and(|correction| self.written.has(writes, correction)) {
            return Some(Version::Corrected);
        }
        self.written.has(writes, plan.batch).then_some(Version::Original)
    }

    /// Shows `visit` the time, turbine, sensor and value of each row of a second that is within these
    /// times, a turbine at a time.
    pub fn rows(
        &self,
        second: i64,
        times: &RangeInclusive<Micros>,
        version: Option<Version>,
        mut visit: impl FnMut(Micros, usize, usize, f64),
    ) {
        let site = &self.fleet.sites[self.site];
        let corrected = match version {
            None => return,
            Some(Version::Original) => 0..0,
            Some(Version::Corrected) => site.plan(second).corrected,
        };
        let moment = self.fleet.moment(self.site, second);
        for &turbine in &self.turbines {
            let time = self.fleet.time(turbine, second);
            let Some(moment) = moment.turbine(turbine).filter(|_| times.contains(&time)) else {
                continue;
            };
            for &sensor in &self.sensors {
                let series = (turbine - site.turbines.start) * SENSORS + sensor;
                let version = match corrected.contains(&series) {
                    true => Version::Corrected,
                    false => Version::Original,
                };
                if let Some(value) = moment.reading(sensor, version) {
                    visit(time, turbine, sensor, value);
                }
            }
        }
    }
}

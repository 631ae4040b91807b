//! The dashboards: a fixed population, each with six panels that it refreshes every ten seconds.
//!
//! The classes of panel are dealt from a deck, not drawn, so that every seed has the same mix.

use serde::Serialize;

use super::{Bucket, Edges, Key, Measure, Query, Scope, Window};
use crate::chance::{Chance, Dice, Zipf};
use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::data::{Fleet, SENSORS};

pub const REFRESH: Micros = 10 * SECOND;
const PANELS: usize = 6;
const ZIPF_EXPONENT: f64 = 1.1;

const MINUTE: i64 = 60;
const HOUR: i64 = 3_600;
const DAY: i64 = 86_400;

/// The nine kinds of panel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(into = "&'static str")]
pub enum Class {
    SiteSensor,
    Turbine,
    Latest,
    SiteOverview,
    RegionModel,
    TopTen,
    FleetSensor,
    Reporting,
    DropDown,
}

impl Class {
    /// Each class, and its percentage of the panels.
    pub const MIX: [(Self, usize); 9] = [
        (Self::SiteSensor, 25),
        (Self::Turbine, 20),
        (Self::Latest, 15),
        (Self::SiteOverview, 10),
        (Self::RegionModel, 10),
        (Self::TopTen, 10),
        (Self::FleetSensor, 8),
        (Self::Reporting, 1),
        (Self::DropDown, 1),
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::SiteSensor => "site_sensor",
            Self::Turbine => "turbine",
            Self::Latest => "latest",
            Self::SiteOverview => "site_overview",
            Self::RegionModel => "region_model",
            Self::TopTen => "top_ten",
            Self::FleetSensor => "fleet_sensor",
            Self::Reporting => "reporting",
            Self::DropDown => "drop_down",
        }
    }

    /// The p99 that it should keep within.
    pub fn target(self) -> Micros {
        match self {
            Self::FleetSensor | Self::Reporting => SECOND,
            _ => 100 * MILLISECOND,
        }
    }
}

impl From<Class> for &'static str {
    fn from(class: Class) -> Self {
        class.name()
    }
}

pub struct Dashboard {
    /// How far into each period of [`REFRESH`] it refreshes.
    pub phase: Micros,
    pub panels: Vec<(Class, Query)>,
}

/// Enough dashboards to ask about this many panels a second, in the order of their phases.
pub fn dashboards(fleet: &Fleet, seed: u64, panel_rate: f64) -> Vec<Dashboard> {
    let count = (panel_rate * (REFRESH / SECOND) as f64 / PANELS as f64).ceil() as usize;
    let mut dice = Chance::new(seed).named("dashboards").dice();
    let hundred: Vec<Class> = Class::MIX.iter().flat_map(|&(class, n)| vec![class; n]).collect();
    let panels = count * PANELS;
    let mut deck: Vec<Class> = (0..panels).map(|n| hundred[(n * 100 + 50) / panels]).collect();
    dice.shuffle(&mut deck);

    let sites = Zipf::new(fleet.sites.len(), ZIPF_EXPONENT, &mut dice);
    let sensors = Zipf::new(SENSORS, ZIPF_EXPONENT, &mut dice);
    let mut author = Author { fleet, dice, sites, sensors };
    let dashboard = |classes: &[Class]| Dashboard {
        phase: author.dice.within(0..REFRESH),
        panels: classes.iter().map(|&class| (class, author.panel(class))).collect(),
    };
    let mut dashboards: Vec<Dashboard> = deck.chunks(PANELS).map(dashboard).collect();
    dashboards.sort_by_key(|dashboard| dashboard.phase);
    dashboards
}

/// Fills in the constants of panels.
struct Author<'a> {
    fleet: &'a Fleet,
    dice: Dice,
    sites: Zipf,
    sensors: Zipf,
}

impl Author<'_> {
    fn panel(&mut self, class: Class) -> Query {
        use Measure::{Avg, Count, DistinctTurbines, Last, Max, Min};

        // Regions and models are those of a drawn turbine, so no panel is of a pair that is not built.
        let site = self.sites.draw(&mut self.dice);
        let turbines = &self.fleet.sites[site].turbines;
        let turbine = turbines.start + self.dice.below(turbines.len());
        let region = Some(self.fleet.sites[site].region);
        let model = Some(self.fleet.turbines[turbine].model);
        let (site, turbine) = (Some(site), Some(turbine));

        let edges = if self.dice.happens(0.5) { Edges::Literal } else { Edges::Relative };
        let bucket = if self.dice.happens(0.5) { Bucket::DateBin } else { Bucket::FloorOfEpoch };
        let by = |seconds| Key::Time(seconds, bucket);
        let query = |scope, seconds, keys: &[Key], measures: &[Measure]| Query {
            scope,
            window: Some(Window { seconds, edges }),
            keys: keys.to_vec(),
            measures: measures.to_vec(),
            top: None,
        };
        let all = Scope::default();
        match class {
            Class::SiteSensor => {
                let scope = Scope { site, sensors: self.sensors(1, 1), ..all };
                query(scope, HOUR, &[by(MINUTE)], &[Avg, Min, Max])
            }
            Class::Turbine => {
                // Some dashboards reach a turbine through its site's drop-down, and some do not.
                let site = site.filter(|_| self.dice.happens(0.5));
                let scope = Scope { site, turbine, sensors: self.sensors(1, 4), ..all };
                query(scope, HOUR, &[by(10), Key::Sensor], &[Avg])
            }
            Class::Latest => {
                let scope = Scope { site, sensors: self.sensors(2, 4), ..all };
                query(scope, HOUR, &[Key::Turbine, Key::Sensor], &[Last])
            }
            Class::SiteOverview => {
                query(Scope { site, ..all }, MINUTE, &[Key::Sensor], &[Avg, Min, Max, Count])
            }
            Class::RegionModel => {
                let scope = Scope { region, model, ..all };
                query(scope, 10 * MINUTE, &[Key::Sensor], &[Avg, Min, Max, Count])
            }
            Class::TopTen => {
                let scope = Scope { model, sensors: self.sensors(1, 1), ..all };
                Query { top: Some(10), ..query(scope, HOUR, &[Key::Turbine], &[Avg]) }
            }
            Class::FleetSensor => {
                let (span, step) =
                    if self.dice.happens(0.5) { (HOUR, MINUTE) } else { (DAY, 10 * MINUTE) };
                query(
                    Scope { sensors: self.sensors(1, 1), ..all },
                    span,
                    &[by(step)],
                    &[Avg, Count],
                )
            }
            Class::Reporting => query(all, 5, &[Key::Site], &[DistinctTurbines]),
            Class::DropDown => {
                Query { scope: Scope { site, ..all }, keys: vec![Key::Turbine], ..Query::default() }
            }
        }
    }

    fn sensors(&mut self, least: usize, most: usize) -> Option<Vec<usize>> {
        let count = least + self.dice.below(most - least + 1);
        let mut sensors = vec![];
        while sensors.len() < count {
            let sensor = self.sensors.draw(&mut self.dice);
            if !sensors.contains(&sensor) {
                sensors.push(sensor);
            }
        }
        Some(sensors)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_seed_has_the_stated_mix_at_the_stated_rate() {
        for seed in 0..3 {
            let dashboards = dashboards(&Fleet::new(seed, 1_000, 72).unwrap(), seed, 300.0);
            assert_eq!(dashboards.len(), 500);
            for (class, percent) in Class::MIX {
                let panels = dashboards.iter().flat_map(|dashboard| &dashboard.panels);
                assert_eq!(panels.filter(|panel| panel.0 == class).count(), percent * 30);
            }
        }
    }

    #[test]
    fn a_seed_decides_the_panels() {
        let sql = |seed| {
            let fleet = Fleet::new(seed, 100, 10).unwrap();
            let panels = dashboards(&fleet, seed, 10.0).into_iter().flat_map(|d| d.panels);
            panels.map(|(_, query)| query.sql(&fleet, 0)).collect::<Vec<_>>()
        };
        assert_eq!(sql(1), sql(1));
        assert_ne!(sql(1), sql(2));
    }
}

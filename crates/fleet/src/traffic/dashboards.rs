//! The dashboards: a fixed population, each with six panels that it refreshes every ten seconds.
//!
//! The classes of panel are dealt from decks, not drawn, so that every seed has the same mix. A
//! higher rate has the dashboards of a lower one, and more.

use serde::Serialize;

use super::varied::Source;
use super::{Bucket, Edges, Key, Layout, Measure, Mix, Popularity, Query, Scope, Window};
use crate::chance::{Chance, Dice};
use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::data::Fleet;

pub const REFRESH: Micros = 10 * SECOND;
pub(super) const PANELS: usize = 6;
const DASHBOARDS_PER_DECK: usize = 50;

const MINUTE: i64 = 60;
const HOUR: i64 = 3_600;
const DAY: i64 = 86_400;

/// The nine kinds of panel, and the three that some of them become when they [look back](look_back).
/// Varied panels have the last six: their five scopes, and the drop-downs of a newly opened page.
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
    Day,
    Week,
    Quarter,
    OfTurbine,
    OfSite,
    OfRegion,
    OfModel,
    OfFleet,
    Choices,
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

    /// Each scope of the varied pages, and its percentage of them: the same as in [`Self::MIX`].
    pub const SCOPES: [(Self, usize); 5] = [
        (Self::OfTurbine, 20),
        (Self::OfSite, 51),
        (Self::OfRegion, 10),
        (Self::OfModel, 10),
        (Self::OfFleet, 9),
    ];

    /// Each class of long panel, with its window and its buckets in seconds.
    pub const LONG: [(Self, i64, i64); 3] = [
        (Self::Day, DAY, 10 * MINUTE),
        (Self::Week, 7 * DAY, HOUR),
        (Self::Quarter, 90 * DAY, 6 * HOUR),
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::SiteSensor => "site_sensor",
            Self::Turbine | Self::OfTurbine => "turbine",
            Self::Latest => "latest",
            Self::SiteOverview => "site_overview",
            Self::RegionModel => "region_model",
            Self::TopTen => "top_ten",
            Self::FleetSensor => "fleet_sensor",
            Self::Reporting => "reporting",
            Self::DropDown | Self::Choices => "drop_down",
            Self::Day => "day",
            Self::Week => "week",
            Self::Quarter => "90_days",
            Self::OfSite => "site",
            Self::OfRegion => "region",
            Self::OfModel => "model",
            Self::OfFleet => "fleet",
        }
    }

    /// The layout in which it reads the fewest blocks, as the `routing` scenario shows.
    pub fn favours(self) -> Layout {
        match self {
            Self::Reporting => Layout::ByTime,
            Self::SiteOverview | Self::RegionModel | Self::DropDown => Layout::ByRegion,
            _ => Layout::BySensor,
        }
    }

    /// The p99 that it should keep within.
    pub fn target(self) -> Micros {
        match self {
            Self::FleetSensor
            | Self::Reporting
            | Self::Day
            | Self::Week
            | Self::Quarter
            | Self::OfFleet => SECOND,
            _ => 100 * MILLISECOND,
        }
    }
}

impl From<Class> for &'static str {
    fn from(class: Class) -> Self {
        class.name()
    }
}

#[derive(Clone)]
pub struct Dashboard {
    /// Which client it is: the same at any rate.
    pub number: usize,
    /// How far into each period of [`REFRESH`] it refreshes.
    pub phase: Micros,
    pub protocol: Protocol,
    /// Its fixed panels. A dashboard of varied ones has none, and takes those from its `source`.
    pub panels: Vec<(Class, Query)>,
    pub source: Source,
}

/// How a dashboard's driver speaks to PostgreSQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// The whole query as text, and the answer as text.
    Simple,
    /// An unnamed statement, with any bounds of time as its parameters, and a binary answer.
    Extended,
}

/// Enough dashboards to ask about this many panels a second, in the order of their phases.
pub fn dashboards(fleet: &Fleet, seed: u64, panel_rate: f64) -> Vec<Dashboard> {
    dashboards_of(Mix::Usual, fleet, seed, panel_rate)
}

pub(super) fn dashboard_count(panel_rate: f64) -> usize {
    (panel_rate * (REFRESH / SECOND) as f64 / PANELS as f64).ceil() as usize
}

/// [`dashboards`], of any mix.
pub fn dashboards_of(mix: Mix, fleet: &Fleet, seed: u64, panel_rate: f64) -> Vec<Dashboard> {
    let count = dashboard_count(panel_rate);
    let dice = Chance::new(seed).named("dashboards").dice();
    let mut author = Author { fleet, dice, popularity: Popularity::new(fleet, seed) };
    let mut deck = vec![];
    let dashboard = |number| {
        if deck.is_empty() {
            deck = mix.deck(DASHBOARDS_PER_DECK * PANELS);
            author.dice.shuffle(&mut deck);
        }
        Dashboard {
            number,
            phase: author.dice.within(0..REFRESH),
            protocol: if author.dice.happens(0.5) { Protocol::Simple } else { Protocol::Extended },
            panels: deck.drain(..PANELS).map(|class| (class, author.panel(class))).collect(),
            source: Source::default(),
        }
    };
    let mut dashboards: Vec<Dashboard> = (0..count).map(dashboard).collect();
    dashboards.sort_by_key(|dashboard| dashboard.phase);
    dashboards
}

/// Of every ten dashboards, sets one to show a day, one a week and one 90 days. That changes those
/// of their panels that follow some sensors through time or rank turbines by one.
pub fn look_back(dashboards: &mut [Dashboard]) {
    for dashboard in dashboards {
        let Some(&(long, seconds, step)) = Class::LONG.get(dashboard.number % 10) else { continue };
        for (class, query) in &mut dashboard.panels {
            use Class::{FleetSensor, SiteSensor, TopTen, Turbine};
            if matches!(class, SiteSensor | Turbine | TopTen | FleetSensor) {
                *class = long;
                query.window = query.window.map(|window| Window { seconds, ..window });
                if let Key::Time(width, _) = &mut query.keys[0] {
                    *width = step;
                }
            }
        }
    }
}

/// Fills in the constants of panels.
struct Author<'a> {
    fleet: &'a Fleet,
    dice: Dice,
    popularity: Popularity,
}

impl Author<'_> {
    fn panel(&mut self, class: Class) -> Query {
        use Measure::{Avg, Count, DistinctTurbines, Last, Max, Min};

        let Scope { region, site, model, turbine, .. } =
            self.popularity.turbine(self.fleet, &mut self.dice);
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
            _ => unreachable!("a deck has only the nine"),
        }
    }

    fn sensors(&mut self, least: usize, most: usize) -> Option<Vec<usize>> {
        Some(self.popularity.sensors(least, most, &mut self.dice))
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
    fn some_dashboards_look_back_a_day_a_week_and_90_days() {
        let mut dashboards = dashboards(&Fleet::new(1, 40, 24).unwrap(), 1, 300.0);
        look_back(&mut dashboards);
        for (long, seconds, _) in Class::LONG {
            let panels = dashboards.iter().flat_map(|d| &d.panels).filter(|panel| panel.0 == long);
            assert!((150..230).contains(&panels.clone().count()));
            assert!(panels.clone().all(|panel| panel.1.window.unwrap().seconds == seconds));
        }
    }

    #[test]
    fn a_burst_keeps_the_dashboards_that_were_there() {
        let fleet = Fleet::new(1, 100, 10).unwrap();
        let sql = |rate| {
            let first = dashboards(&fleet, 1, rate).into_iter().filter(|d| d.number < 70);
            first.flat_map(|d| d.panels).map(|(_, query)| query.sql(&fleet, 0)).collect::<Vec<_>>()
        };
        assert_eq!(sql(42.0), sql(126.0));
    }

    #[test]
    fn both_kinds_of_window_come_by_both_protocols() {
        let dashboards = dashboards(&Fleet::new(1, 100, 10).unwrap(), 1, 300.0);
        for protocol in [Protocol::Simple, Protocol::Extended] {
            for edges in [Edges::Literal, Edges::Relative] {
                let panels = dashboards.iter().filter(|d| d.protocol == protocol);
                let windows = panels.flat_map(|d| &d.panels).filter_map(|panel| panel.1.window);
                assert!((600..900).contains(&windows.filter(|w| w.edges == edges).count()));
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

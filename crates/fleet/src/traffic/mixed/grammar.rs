//! Draws the queries that take the place of two of each varied page's panels, and of five studies in eleven.

use std::ops::Range;
use std::sync::Arc;

use super::{Buckets, Category, Event, Kind, Level, Period, Query, Shape};
use crate::chance::{Chance, Dice};
use crate::clock::{Micros, SECOND};
use crate::data::{Fleet, Version};
use crate::options::Panels;
use crate::traffic::varied::{Form, Panel, SHARE_SAMPLED, Selection, Tag, Window};
use crate::traffic::{self, Bucket, Class, Popularity};

const MINUTE: Micros = 60 * SECOND;
const HOUR: Micros = 60 * MINUTE;
const DAY: Micros = 24 * HOUR;

const OF_EACH_PAGE: usize = 2;
const JOINED_OF_EACH_PAGE: usize = 3;
const STATES: [&str; 4] = ["alarm_code", "breaker_state", "pump_state", "operating_mode"];
const COUNTERS: [&str; 3] = ["energy", "revolutions", "run_hours"];
const WATCHED: [&str; 4] = ["wind_speed", "bearing_temp", "vibration", "active_power"];
/// None changes its clocks at midnight.
const ZONES: [&str; 4] = ["Europe/Berlin", "Europe/London", "America/Chicago", "Asia/Kolkata"];

pub struct Mixer {
    fleet: Arc<Fleet>,
    chance: Chance,
    popularity: Popularity,
    /// In seconds. An earlier period from before the history would cost nothing.
    longest_shift: i64,
    /// Whether it draws [joined](super::joined) queries instead.
    is_joined: bool,
}

impl Mixer {
    /// For a table that begins with so much history.
    pub fn new(fleet: Arc<Fleet>, seed: u64, history: Micros) -> Self {
        let longest_shift = (history / 2 / MINUTE).max(1) * 60;
        let popularity = Popularity::new(&fleet, seed);
        Self {
            fleet,
            chance: Chance::new(seed).named("mixed"),
            popularity,
            longest_shift,
            is_joined: false,
        }
    }

    /// The same for these panels, if they need one.
    pub fn of(panels: Panels, fleet: Arc<Fleet>, seed: u64, history: Micros) -> Option<Self> {
        let is_joined = panels == Panels::Joined;
        (is_joined || panels == Panels::Mixed)
            .then(|| Self { is_joined, ..Self::new(fleet, seed, history) })
    }

    /// Takes some panels off a dashboard's page, and returns those that it has instead. They have its scope and
    /// its range of time, and stay the same as it is refreshed and zoomed.
    pub fn replace(&self, dashboard: usize, page: &mut Vec<Panel>) -> Vec<Query> {
        let window = page.iter().filter_map(|panel| panel.window).max_by_key(|&it| length(it));
        let window = window.expect("only drop-downs have none");
        let query = |(index, panel): (usize, Panel)| {
            let members = panel.selections.iter().flat_map(|selection| &selection.members);
            let chance = self.chance.named("panel").at(dashboard as i64).at(index as i64);
            let chance = members.fold(chance, |chance, &member| chance.at(member as i64));
            let scope = panel.selections.into_iter().find(|it| it.tag != Tag::Sensor);
            let author = Author { mixer: self, chance, dice: chance.dice(), scope };
            if self.is_joined { author.joined_panel(window) } else { author.panel(window) }
        };
        let count = if self.is_joined { JOINED_OF_EACH_PAGE } else { OF_EACH_PAGE };
        // Drop-downs come first.
        page.drain(page.len() - count..).enumerate().map(query).collect()
    }

    /// The study of this number, for a table that holds these times; or else which of the usual studies it is.
    pub fn study(&self, number: usize, history: Range<Micros>) -> Result<Query, usize> {
        let usual = traffic::Kind::ALL.len();
        let (round, turn) =
            (number / (usual + Kind::STUDIES.len()), number % (usual + Kind::STUDIES.len()));
        if turn % 2 == 0 {
            return Err(round * usual + turn / 2);
        }
        let chance = self.chance.named("study").at(number as i64);
        let author = Author { mixer: self, chance, dice: chance.dice(), scope: None };
        Ok(match self.is_joined {
            true => author.joined_study(Kind::JOINED_STUDIES[turn / 2], history),
            false => author.study(Kind::STUDIES[turn / 2], history),
        })
    }
}

fn length(window: Window) -> Micros {
    let (from, to) = window.literal_bounds(0);
    to - from
}

/// Draws one query.
pub(super) struct Author<'a> {
    mixer: &'a Mixer,
    chance: Chance,
    pub dice: Dice,
    scope: Option<Selection>,
}

impl Author<'_> {
    fn panel(mut self, range: Window) -> Query {
        let kind = self.dice.pick(&Kind::PANELS);
        let several = self.mixer.popularity.sensors(2, 4, &mut self.dice);
        let (mut sensors, mut window) = (vec![several[0]], Some(range));
        let (buckets, (line, by)) = (self.buckets(range), self.tags());
        let line = self.dice.happens(0.3).then_some(line);
        let rows = self.dice.pick(&[10, 20, 50, 100]);
        let levels = [Level::Mean, Level::Mean, Level::Greatest, Level::Least, Level::Range];
        let level = self.dice.pick(&levels);
        let shape = match kind {
            Kind::Events => {
                let mut event = Event::RisePast(self.high_reading(sensors[0], 10));
                if self.dice.happens(0.7) {
                    (sensors, event) = (vec![self.sensor_of(&STATES)], Event::Change);
                }
                let log = Shape::EventLog { event, rows };
                self.dice.pick(&[log, log, Shape::EventCounts { event, by }])
            }
            Kind::Latest => {
                window = window.filter(|_| self.dice.happens(0.4));
                let is_few = matches!(self.class(), Class::OfTurbine | Class::OfSite);
                let of_each = Shape::LatestOfEach { highest: (!is_few).then_some(rows) };
                self.dice.pick(&[of_each, of_each, Shape::Newest { above: None, rows: 1 }])
            }
            Kind::Beyond => {
                let rarity = self.dice.pick(&[10, 50, 200]);
                Shape::Newest { above: Some(self.high_reading(sensors[0], rarity)), rows }
            }
            Kind::Overlay => {
                let shift = self.dice.pick(&[length(range) / SECOND, 300, 3_600, 86_400]);
                Shape::Overlay { buckets, level, shift: shift.min(self.mixer.longest_shift) }
            }
            Kind::Totals => {
                if self.dice.happens(0.6) {
                    sensors = vec![self.sensor_of(&["active_power"])];
                }
                Shape::Totals { buckets, by: line, divisor: self.dice.pick(&[1.0, 1_000.0]) }
            }
            Kind::Calendar => {
                let periods =
                    [(Period::Hour, 1), (Period::Day, 1), (Period::Day, 7), (Period::Month, 90)];
                let (period, days) = self.dice.pick(&periods);
                if let Some(Window::Moving { length, .. }) = &mut window {
                    *length = days * DAY;
                }
                let (zone, decimals) = (self.dice.pick(&ZONES), self.dice.pick(&[0, 1, 2]));
                Shape::Calendar { period, zone, by: line, level, decimals }
            }
            Kind::Joins => match self.dice.below(3) {
                0 => Shape::Lookup { by, level },
                1 => Shape::EveryBucket { seconds: buckets.0, level },
                _ => {
                    let [a, b] = [1, 5].map(|rarity| self.high_reading(sensors[0], rarity));
                    Shape::Bands { limits: [a.min(b), a.max(b)] }
                }
            },
            Kind::Timeline if self.dice.happens(0.6) => Shape::Filled { seconds: buckets.0, level },
            Kind::Timeline => {
                sensors = vec![self.sensor_of(&COUNTERS)];
                Shape::Rises { by }
            }
            _ if self.dice.happens(0.7) => {
                sensors = several;
                Shape::Union { buckets, level }
            }
            _ => {
                sensors = several[..2].to_vec();
                Shape::Pair { by, level }
            }
        };
        self.as_panel(kind, sensors, window, shape)
    }

    pub fn as_panel(
        &mut self,
        kind: Kind,
        sensors: Vec<usize>,
        window: Option<Window>,
        shape: Shape,
    ) -> Query {
        let category = Category { kind, is_fleet_wide: self.scope.is_none() };
        let (spelling, is_sampled) = (self.dice.below(6), self.dice.happens(SHARE_SAMPLED));
        Query { category, scope: self.scope.clone(), sensors, window, shape, spelling, is_sampled }
    }

    fn study(mut self, kind: Kind, history: Range<Micros>) -> Query {
        let popularity = &self.mixer.popularity;
        let mut sensors = vec![self.sensor_of(&WATCHED)];
        let above = self.high_reading(sensors[0], 3);
        let (tag, minutes, shape) = match kind {
            Kind::DailyPeaks => {
                (Tag::Model, 20..60, Shape::DailyPeaks { zone: self.dice.pick(&ZONES) })
            }
            Kind::Quantiles => {
                let fraction = self.dice.pick(&[0.05, 0.9, 0.95, 0.99]);
                let by = self.dice.pick(&[Tag::Site, Tag::Model, Tag::Turbine]);
                (Tag::Region, 10..60, Shape::Quantiles { by, fraction })
            }
            Kind::Extract => {
                sensors = popularity.sensors(2, 6, &mut self.dice);
                (Tag::Site, 2..10, Shape::Extract)
            }
            Kind::Episodes => (Tag::Site, 20..60, Shape::Episodes { above, rows: 100 }),
            _ => {
                sensors.push(self.sensor_of(&["rotor_speed", "blade_load", "winding_temp"]));
                (Tag::Site, 10..30, Shape::AfterEvents { above, seconds: self.dice.within(5..60) })
            }
        };
        self.as_study(kind, sensors, (tag, minutes), shape, history)
    }

    /// It covers one member of a tag for some minutes, which are stretched with the history as the usual studies' are.
    pub fn as_study(
        &mut self,
        kind: Kind,
        sensors: Vec<usize>,
        (tag, minutes): (Tag, Range<i64>),
        shape: Shape,
        history: Range<Micros>,
    ) -> Query {
        let (fleet, popularity) = (&*self.mixer.fleet, &self.mixer.popularity);
        let turbine = popularity.turbine(fleet, &mut self.dice).turbine.expect("it draws one");
        let stretch = ((history.end - history.start) / HOUR).clamp(1, 24);
        let span = self.dice.within(minutes.start * MINUTE..minutes.end * MINUTE) * stretch;
        let end = self.dice.within((history.start + span).min(history.end)..history.end);
        Query {
            category: Category { kind, is_fleet_wide: false },
            scope: Some(Selection {
                tag,
                members: vec![tag.of(fleet, turbine, 0)],
                form: Form::List,
            }),
            sensors,
            window: Some(Window::Zoomed(end - span, end)),
            shape,
            spelling: self.dice.below(6),
            is_sampled: true,
        }
    }

    fn class(&self) -> Class {
        match self.scope.as_ref().map(|scope| scope.tag) {
            Some(Tag::Turbine) => Class::OfTurbine,
            Some(Tag::Site) => Class::OfSite,
            Some(Tag::Region) => Class::OfRegion,
            Some(_) => Class::OfModel,
            None => Class::OfFleet,
        }
    }

    /// What a chart of this scope can have a few lines for, and what a table of it has rows for.
    pub fn tags(&self) -> (Tag, Tag) {
        match self.class() {
            Class::OfTurbine => (Tag::Turbine, Tag::Turbine),
            Class::OfSite => (Tag::Model, Tag::Turbine),
            Class::OfRegion => (Tag::Model, Tag::Site),
            _ => (Tag::Region, Tag::Site),
        }
    }

    /// Of a round width that gives the range 100 to 1,000 points. Zooming changes them and nothing else.
    pub fn buckets(&self, range: Window) -> Buckets {
        let (dice, seconds) = (&mut self.chance.named("buckets").dice(), length(range) / SECOND);
        let widths = [1, 2, 5, 10, 30, 60, 120, 300, 600].into_iter();
        let widths = Vec::from_iter(widths.filter(|it| (100..=1_000).contains(&(seconds / it))));
        Buckets(dice.pick(&widths), dice.pick(&[Bucket::DateBin, Bucket::FloorOfEpoch]))
    }

    pub fn sensor_of(&mut self, families: &[&str]) -> usize {
        let (family, all) = (self.dice.pick(families), &self.mixer.fleet.sensors);
        self.dice
            .pick(&Vec::from_iter((0..all.len()).filter(|&it| all[it].name.starts_with(family))))
    }

    /// A level that about one reading in `rarity` is above, rounded as a person would write it.
    fn high_reading(&mut self, sensor: usize, rarity: usize) -> f64 {
        let fleet = &self.mixer.fleet;
        let reading = |_| {
            let turbine = self.dice.below(fleet.turbines.len());
            let moment = fleet.moment(fleet.turbines[turbine].site, self.dice.within(0..1 << 30));
            moment.turbine(turbine)?.reading(sensor, Version::Original)
        };
        let highest = (0..rarity).filter_map(reading).reduce(f64::max).unwrap_or(0.0);
        (highest * 10.0).floor() / 10.0 + 0.0
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::traffic::REFRESH;
    use crate::traffic::varied::Grammar;

    const NOW: Micros = 1_800_000_000 * SECOND;

    #[test]
    fn a_third_of_the_panels_are_replaced_by_all_kinds_and_a_refresh_asks_the_same() {
        let fleet = Arc::new(Fleet::new(3, 100, 10).unwrap());
        let (grammar, mixer) =
            (Grammar::new(fleet.clone(), 3, 0), Mixer::new(fleet.clone(), 3, HOUR));
        let (mut left, mut drawn) = (0, vec![]);
        for number in 0..200 {
            let [first, second] = [NOW, NOW + REFRESH].map(|due| {
                let mut page = grammar.page(number, due);
                let queries = mixer.replace(number, &mut page);
                left += page.len();
                drawn.extend(queries.iter().map(|query| query.category.kind));
                Vec::from_iter(queries.iter().map(|query| query.sql(&fleet, NOW)))
            });
            assert!(first == second || number % 10 == 9);
        }
        assert_eq!(left, 2 * drawn.len());
        assert_eq!(BTreeSet::from_iter(drawn), Kind::PANELS.into());
    }

    #[test]
    fn the_usual_studies_all_keep_their_turn() {
        let mixer = Mixer::new(Arc::new(Fleet::new(3, 100, 10).unwrap()), 3, HOUR);
        let usual = (0..22).filter_map(|number| mixer.study(number, NOW - HOUR..NOW).err());
        assert!(usual.eq(0..12));
    }
}

//! Draws pages of panels, from what people put on dashboards.
//!
//! As in a dashboard tool, the panels of a page share a scope and a range of time, and each has its
//! own sensors, measures and shape. A page is a function of the seed, the dashboard's number and the
//! time, so the driver keeps none of them.

use std::sync::Arc;

use super::{
    Expression, Form, Function, Guard, Key, Measure, Panel, Running, Selection, Tag, Test, Top,
    Window,
};
use crate::chance::{Chance, Dice};
use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::data::{Fleet, Version};
use crate::traffic::dashboards::{PANELS, dashboard_count};
use crate::traffic::{Bucket, Class, Dashboard, Edges, Popularity, Protocol, REFRESH};

const MINUTE: Micros = 60 * SECOND;

/// The minutes that a page shows, each with its weight.
const RANGES: [(i64, usize); 9] =
    [(5, 10), (10, 5), (15, 15), (30, 10), (60, 30), (180, 8), (360, 10), (720, 4), (1_440, 8)];

/// The widths of bucket, in seconds, that dashboard tools round to.
const ROUND_WIDTHS: [i64; 12] = [1, 2, 5, 10, 15, 20, 30, 60, 120, 180, 300, 600];

/// One viewer in so many is browsing: opening a new page, zooming in on it, opening another.
pub(super) const BROWSING_ONE_IN: usize = 10;

/// The share of panels that can be checked. Such a panel says its snapshot in every refresh, so that
/// the answers which are kept are made in the same way as those before and after them.
pub const SHARE_SAMPLED: f64 = 0.2;

/// Thresholds are picked from this many readings of the sensor, so that they cut through its values.
const LEVELS: usize = 16;

pub struct Grammar {
    fleet: Arc<Fleet>,
    chance: Chance,
    popularity: Popularity,
    /// Where history begins. Nobody zooms in on the empty part of a chart.
    since: Micros,
}

impl Grammar {
    pub fn new(fleet: Arc<Fleet>, seed: u64, since: Micros) -> Self {
        let popularity = Popularity::new(&fleet, seed);
        Self { fleet, chance: Chance::new(seed).named("varied"), popularity, since }
    }

    /// Enough dashboards to ask about this many panels a second, in the order of their phases. They
    /// list no panels, since those can change with each refresh: see [`Self::page`].
    pub fn dashboards(&self, panel_rate: f64) -> Vec<Dashboard> {
        let dashboard = |number: usize| {
            let mut dice = self.chance.named("viewer").at(number as i64).dice();
            let protocol = pick(&mut dice, &[Protocol::Simple, Protocol::Extended]);
            let phase = dice.within(0..REFRESH);
            Dashboard { number, phase, protocol, panels: vec![], source: Default::default() }
        };
        let mut dashboards: Vec<_> = (0..dashboard_count(panel_rate)).map(dashboard).collect();
        dashboards.sort_by_key(|dashboard| dashboard.phase);
        dashboards
    }

    /// What a dashboard asks in the refresh that is due then.
    pub fn page(&self, number: usize, due: Micros) -> Vec<Panel> {
        let chance = self.chance.named("page").at(number as i64);
        if number % BROWSING_ONE_IN != BROWSING_ONE_IN - 1 {
            let page = Page::new(self, chance, number - number / BROWSING_ONE_IN);
            return (0..PANELS).map(|index| page.panel(index)).collect();
        }
        // Five panels and two drop-downs, and then the five alone, are six a refresh as for others.
        let step = due / REFRESH + (number / BROWSING_ONE_IN) as i64;
        let chance = chance.at(step / 2);
        let mut page = Page::new(self, chance, chance.named("class").dice().below(100));
        let mut panels = vec![];
        match step % 2 {
            0 => panels.extend(page.drop_downs()),
            _ => page.zoom(due),
        }
        panels.extend((0..PANELS - 1).map(|index| page.panel(index)));
        panels
    }
}

/// What the panels of a page share.
struct Page<'a> {
    grammar: &'a Grammar,
    chance: Chance,
    class: Class,
    /// One of the turbines in its scope.
    turbine: usize,
    scope: Option<Selection>,
    window: Window,
}

impl<'a> Page<'a> {
    /// Any hundred `card`s in a row have the classes in their exact shares.
    fn new(grammar: &'a Grammar, chance: Chance, card: usize) -> Self {
        let (fleet, dice) = (&*grammar.fleet, &mut chance.named("scope").dice());
        let class = nth_by_weight(&Class::SCOPES, card * 37 % 100);
        let draw = |dice: &mut Dice| {
            grammar.popularity.turbine(fleet, dice).turbine.expect("it draws a turbine")
        };
        let turbine = draw(dice);
        let tag = match class {
            Class::OfTurbine => Some(Tag::Turbine),
            Class::OfSite => Some(Tag::Site),
            Class::OfRegion => Some(Tag::Region),
            Class::OfModel => Some(Tag::Model),
            _ => None,
        };
        let scope = tag.map(|tag| {
            let own = tag.of(fleet, turbine, 0);
            if dice.happens(0.06) {
                return like(fleet, tag, own);
            }
            let forms = [
                (Form::List, 68),
                (Form::Regex, 8),
                (Form::Values, 4),
                (Form::Subquery, 10),
                (Form::Join, 10),
            ];
            let others = if dice.happens(0.25) { 1 + dice.below(3) } else { 0 };
            let mut members: Vec<_> = (0..others).map(|_| tag.of(fleet, draw(dice), 0)).collect();
            members.push(own);
            members.sort_unstable();
            members.dedup();
            Selection { tag, members, form: weighted(dice, &forms) }
        });
        let window = Window::Moving {
            length: weighted(dice, &RANGES) * MINUTE,
            delay: weighted(dice, &[(0, 80), (10, 5), (30, 5), (60, 7), (300, 3)]) * SECOND,
            edges: pick(dice, &[Edges::Literal, Edges::Relative]),
        };
        Self { grammar, chance, class, turbine, scope, window }
    }

    fn zoom(&mut self, due: Micros) {
        let dice = &mut self.chance.named("zoom").dice();
        let (from, to) = self.window.literal_bounds(due);
        let from = from.max(self.grammar.since).min(to);
        let length = dice.within((to - from) / 20..(to - from) / 2).max(5 * MINUTE);
        let end = dice.within((from + length).min(to)..to);
        let in_milliseconds = |time: Micros| time - time % MILLISECOND;
        self.window = Window::Zoomed(in_milliseconds(end - length), in_milliseconds(end));
    }

    /// The choices for two of the page's variables, each narrowed by the variable before it.
    fn drop_downs(&self) -> Vec<Panel> {
        let (fleet, dice) = (&*self.grammar.fleet, &mut self.chance.named("drop-downs").dice());
        let mut variables = [
            (Tag::Site, Tag::Region),
            (Tag::Turbine, Tag::Site),
            (Tag::Model, Tag::Site),
            (Tag::Sensor, Tag::Turbine),
        ];
        dice.shuffle(&mut variables);
        let drop_down = |&(tag, within): &(Tag, Tag)| Panel {
            class: Class::Choices,
            selections: vec![only(within, within.of(fleet, self.turbine, 0))],
            window: dice.happens(0.5).then_some(self.window),
            condition: None,
            keys: vec![Key::Tag(tag)],
            measures: vec![],
            top: Top::Nothing,
            is_sampled: dice.happens(SHARE_SAMPLED),
        };
        variables[..2].iter().map(drop_down).collect()
    }

    fn panel(&self, index: usize) -> Panel {
        let chance = self.chance.named("panel").at(index as i64);
        let mut dice = chance.dice();
        let sensors = self.grammar.popularity.sensors(4, 4, &mut dice);
        let levels = self.levels(sensors[0], &mut dice);
        Author { page: self, dice, buckets: chance.named("buckets"), sensors, levels }.panel()
    }

    /// Some values that the sensor takes, in order and rounded as a person would write them.
    fn levels(&self, sensor: usize, dice: &mut Dice) -> Vec<f64> {
        let fleet = &self.grammar.fleet;
        let reading = |_| {
            let moment = fleet.moment(fleet.turbines[self.turbine].site, dice.within(0..1 << 30));
            let value = moment.turbine(self.turbine)?.reading(sensor, Version::Original)?;
            Some((value * 10.0).round() / 10.0 + 0.0)
        };
        let mut levels: Vec<f64> = (0..LEVELS).filter_map(reading).collect();
        levels.resize(levels.len().max(1), 0.0);
        levels.sort_by(f64::total_cmp);
        levels
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Shape {
    Chart,
    Table,
    Number,
    Ranking,
    Having,
    Aggregate,
    Ratio,
    Running,
    Raw,
}

/// Draws one panel.
struct Author<'a> {
    page: &'a Page<'a>,
    dice: Dice,
    /// Apart from `dice`, so that zooming changes the buckets and nothing else.
    buckets: Chance,
    /// The first is the one that `levels` are of. Most panels show no other.
    sensors: Vec<usize>,
    levels: Vec<f64>,
}

impl Author<'_> {
    fn panel(mut self) -> Panel {
        let Page { class, turbine, .. } = *self.page;
        let shapes = [
            (Shape::Chart, 36),
            (Shape::Table, 14),
            (Shape::Number, 7),
            (Shape::Ranking, 10),
            (Shape::Having, 6),
            (Shape::Aggregate, 9),
            (Shape::Ratio, 7),
            (Shape::Running, 9),
            (Shape::Raw, if class == Class::OfTurbine { 20 } else { 0 }),
        ];
        let shape = weighted(&mut self.dice, &shapes);
        let mut panel = Panel {
            class,
            selections: self.page.scope.iter().cloned().collect(),
            window: Some(self.page.window),
            condition: self.dice.happens(0.15).then(|| self.value_test()),
            keys: vec![],
            measures: vec![],
            top: Top::Nothing,
            is_sampled: self.dice.happens(SHARE_SAMPLED),
        };
        let is_local = matches!(class, Class::OfTurbine | Class::OfSite | Class::OfRegion);
        if shape == Shape::Raw {
            panel.selections =
                vec![only(Tag::Turbine, turbine), only(Tag::Sensor, self.sensors[0])];
            panel.window = Some(at_most(self.page.window, 60 * MINUTE));
            panel.keys = vec![Key::Time];
        } else if shape == Shape::Table && is_local && self.dice.happens(0.4) {
            // An overview of every sensor has a short range of its own.
            panel.window = Some(at_most(self.page.window, 5 * MINUTE));
            panel.keys = vec![Key::Tag(Tag::Sensor)];
        } else {
            let sensors = self.sensor_selection();
            panel.keys = self.keys(shape, sensors.members.len() > 1);
            panel.selections.push(sensors);
        }
        (panel.measures, panel.top) = self.measures(shape);
        panel
    }

    fn sensor_selection(&mut self) -> Selection {
        let (tag, count) =
            (Tag::Sensor, weighted(&mut self.dice, &[(1, 70), (2, 15), (3, 8), (4, 7)]));
        if self.dice.happens(0.06) {
            return like(&self.page.grammar.fleet, tag, self.sensors[0]);
        }
        let form = weighted(&mut self.dice, &[(Form::List, 90), (Form::Regex, 10)]);
        Selection { tag, members: self.sensors[..count].to_vec(), form }
    }

    fn keys(&mut self, shape: Shape, has_several_sensors: bool) -> Vec<Key> {
        use Tag::{Model, Region, Sensor, Site, Turbine};
        // What a chart of this scope can have a few lines for, and what a table of it has rows for.
        let (lines, rows): (Tag, &[Tag]) = match self.page.class {
            Class::OfTurbine => (Turbine, &[Turbine]),
            Class::OfSite => (Model, &[Turbine, Turbine, Turbine, Model]),
            Class::OfRegion => (Model, &[Site, Site, Model]),
            Class::OfModel => (Region, &[Site, Region]),
            _ => (Region, &[Site, Region, Model]),
        };
        let (bucket, row) = (self.bucket(), Key::Tag(pick(&mut self.dice, rows)));
        let is_by_time = self.dice.happens(0.5);
        // Different sensors are never added up.
        let sensor = has_several_sensors.then_some(Key::Tag(Sensor));
        let line = sensor.or(self.dice.happens(0.2).then_some(Key::Tag(lines)));
        let keys = match shape {
            Shape::Chart | Shape::Running => [Some(bucket), line, None],
            Shape::Having | Shape::Ratio if is_by_time => [Some(bucket), line, None],
            Shape::Number => [sensor, None, None],
            Shape::Ranking if is_by_time => [Some(Key::Tag(Turbine)), sensor, None],
            // Such as the total of the turbines' means in each bucket, or the highest bucket.
            Shape::Aggregate if is_by_time && self.page.class != Class::OfTurbine => {
                [Some(bucket), sensor, Some(Key::Tag(Turbine))]
            }
            Shape::Aggregate => [Some(row), sensor, Some(bucket)],
            _ => [Some(row), sensor, None],
        };
        keys.into_iter().flatten().collect()
    }

    /// Of a width that gives the page's range 100 to 1,000 points.
    fn bucket(&self) -> Key {
        let dice = &mut self.buckets.dice();
        let (from, to) = self.page.window.literal_bounds(0);
        let seconds = (to - from) / SECOND;
        let widths = (seconds + 999) / 1_000..seconds / 100 + 1;
        let round: Vec<i64> = ROUND_WIDTHS.into_iter().filter(|w| widths.contains(w)).collect();
        let width = if dice.happens(0.8) { pick(dice, &round) } else { dice.within(widths) };
        Key::Bucket(width, pick(dice, &[Bucket::DateBin, Bucket::FloorOfEpoch]))
    }

    fn measures(&mut self, shape: Shape) -> (Vec<Measure>, Top) {
        use Function::{Avg, Count, Last, Max, Min, Sum};
        let count = weighted(&mut self.dice, &[(1, 50), (2, 25), (3, 17), (4, 8)]);
        let mut measures: Vec<Measure> = (0..count).map(|_| self.any_measure()).collect();
        // What is ranked, compared or aggregated again is a level that has one exact value.
        let function =
            weighted(&mut self.dice, &[(Avg, 5), (Max, 2), (Min, 1), (Sum, 1), (Last, 1)]);
        let level = self.measure(function);
        let top = match shape {
            Shape::Chart | Shape::Table | Shape::Number => return (measures, Top::Nothing),
            Shape::Raw => return (vec![Measure { function: Max, only: None, ..level }], Top::Raw),
            Shape::Aggregate => {
                return (vec![level], Top::Aggregate(pick(&mut self.dice, &[Sum, Avg, Max, Min])));
            }
            Shape::Ratio => {
                let whole = match self.dice.happens(0.5) {
                    true => Measure { of: Expression::One, ..Measure::plain(Count) },
                    false => Measure::plain(pick(&mut self.dice, &[Sum, Avg])),
                };
                let only = Some((self.test(), pick(&mut self.dice, &[Guard::Filter, Guard::Case])));
                return (vec![Measure { only, ..whole }, whole], Top::Ratio);
            }
            Shape::Having => {
                measures[0] = Measure::plain(pick(&mut self.dice, &[Avg, Max, Min]));
                return (measures, Top::HavingAbove(self.level(0.0, 0.8)));
            }
            Shape::Ranking => Top::Ranking {
                rows: pick(&mut self.dice, &[3, 5, 10, 10, 20, 25]),
                is_descending: self.dice.happens(0.75),
            },
            Shape::Running => {
                let mean = Running::Mean(2 + self.dice.below(18));
                Top::Running(pick(&mut self.dice, &[Running::Change, Running::Total, mean]))
            }
        };
        measures[0] = level;
        (measures, top)
    }

    fn any_measure(&mut self) -> Measure {
        let fraction = pick(&mut self.dice, &[0.05, 0.5, 0.9, 0.95, 0.99]);
        let functions = [
            (Function::Avg, 30),
            (Function::Max, 14),
            (Function::Min, 10),
            (Function::Sum, 8),
            (Function::Count, 9),
            (Function::Last, 9),
            (Function::First, 3),
            (Function::Deviation, 6),
            (Function::DistinctTurbines, 4),
            (Function::DistinctValues, 1),
            (Function::ApproximatePercentile(fraction), 6),
        ];
        let function = weighted(&mut self.dice, &functions);
        let measure = self.measure(function);
        match measure.only {
            // A count of rows, or their share, written as a sum or a mean of ones and zeros.
            Some((_, Guard::CaseElseZero)) if self.dice.happens(0.6) => {
                Measure { of: Expression::One, ..measure }
            }
            _ => measure,
        }
    }

    fn measure(&mut self, function: Function) -> Measure {
        use Function::{Avg, Count, DistinctTurbines, DistinctValues, First, Last, Sum};
        let of = match function {
            Count => Expression::One,
            DistinctTurbines | DistinctValues => Expression::Value,
            _ => self.expression(),
        };
        let guards: &[Guard] = match function {
            Sum | Avg => &[Guard::Filter, Guard::Case, Guard::CaseElseZero],
            First | Last | DistinctTurbines => &[Guard::Filter],
            _ => &[Guard::Filter, Guard::Case],
        };
        let only = self.dice.happens(0.2).then(|| (self.test(), pick(&mut self.dice, guards)));
        Measure { function, of, only }
    }

    fn expression(&mut self) -> Expression {
        let (low, high) = (self.level(0.0, 0.3), self.level(0.7, 1.0));
        let expressions = [
            (Expression::Value, 70),
            (Expression::Times(pick(&mut self.dice, &[3.6, 1.944, 0.001, 100.0])), 7),
            (Expression::Over(pick(&mut self.dice, &[1_000.0, 60.0, 3_600.0])), 6),
            (Expression::Fahrenheit, 3),
            (Expression::Absolute, 4),
            (Expression::DistanceFrom(self.level(0.3, 0.7)), 3),
            (Expression::AtLeast(low), 3),
            (Expression::Clipped(low, high), 4),
        ];
        weighted(&mut self.dice, &expressions)
    }

    fn test(&mut self) -> Test {
        if self.dice.happens(0.65) {
            return self.value_test();
        }
        let tag = match self.page.class {
            Class::OfTurbine => Tag::Sensor,
            Class::OfSite => pick(&mut self.dice, &[Tag::Model, Tag::Turbine, Tag::Sensor]),
            Class::OfRegion => pick(&mut self.dice, &[Tag::Model, Tag::Site]),
            _ => pick(&mut self.dice, &[Tag::Region, Tag::Site]),
        };
        Test::Is(tag, tag.of(&self.page.grammar.fleet, self.page.turbine, self.sensors[0]))
    }

    fn value_test(&mut self) -> Test {
        match self.dice.below(5) {
            0 | 1 => Test::Above(self.level(0.1, 0.9)),
            2 => Test::Below(self.level(0.1, 0.9)),
            _ => Test::Between(self.level(0.0, 0.1), self.level(0.9, 1.0)),
        }
    }

    /// A value of the sensor between these two quantiles.
    fn level(&mut self, from: f64, to: f64) -> f64 {
        let rank = (from + (to - from) * self.dice.unit()) * self.levels.len() as f64;
        self.levels[(rank as usize).min(self.levels.len() - 1)]
    }
}

fn only(tag: Tag, member: usize) -> Selection {
    Selection { tag, members: vec![member], form: Form::List }
}

/// A pattern that finds this member: a sensor's family, a model's maker, the start of a region's
/// name, or the number of a site or turbine.
fn like(fleet: &Fleet, tag: Tag, member: usize) -> Selection {
    let name = tag.name(fleet, member);
    let (start, end) = match tag {
        Tag::Sensor => (&name[..name.len() - "_01".len()], ""),
        Tag::Model => (&name[..1], ""),
        Tag::Region => (&name[..3], ""),
        Tag::Site | Tag::Turbine => ("", name.trim_start_matches(char::is_alphabetic)),
    };
    let members = match start {
        "" => vec![member],
        _ => (0..tag.count(fleet)).filter(|&m| tag.name(fleet, m).starts_with(start)).collect(),
    };
    Selection { tag, members, form: Form::Like(format!("{start}%{end}")) }
}

/// The end of a window, for a panel that overrides its page's range with a shorter one.
fn at_most(window: Window, most: Micros) -> Window {
    match window {
        Window::Moving { length, delay, edges } => {
            Window::Moving { length: length.min(most), delay, edges }
        }
        Window::Zoomed(from, to) => Window::Zoomed(from.max(to - most), to),
    }
}

fn pick<T: Copy>(dice: &mut Dice, choices: &[T]) -> T {
    choices[dice.below(choices.len())]
}

fn weighted<T: Clone>(dice: &mut Dice, choices: &[(T, usize)]) -> T {
    nth_by_weight(choices, dice.below(choices.iter().map(|choice| choice.1).sum()))
}

fn nth_by_weight<T: Clone>(choices: &[(T, usize)], n: usize) -> T {
    let mut passed = 0;
    let choice = choices.iter().find(|(_, weight)| {
        passed += weight;
        n < passed
    });
    choice.expect("n is less than the total weight").0.clone()
}

//! Works out a varied panel from rows, in the plainest way.

use std::cmp::Ordering;

use foldhash::HashMap;

use crate::check::scan::Row;
use crate::check::tally::quotient;
use crate::clock::{Micros, SECOND};
use crate::data::Fleet;
use crate::traffic::varied::{
    Expression, Function, Guard, Key, MOST_KEYS, Measure, Panel, Running, Test, Top,
};

/// Of any number, which leaves room for the few roundings in which this differs from exact arithmetic.
const TOLERANCE: f64 = 1e-9;

/// Of an approximate percentile, as `docs/sql.md` promises.
const SKETCH_TOLERANCE: f64 = 0.02;

/// The value of each key: a time, or the number of a tag's value. Unused places are zero.
pub type Group = [i64; MOST_KEYS];

/// What a cell should be.
#[derive(Clone, Copy, Debug)]
pub struct Expected {
    pub value: Option<f64>,
    slack: f64,
}

impl Expected {
    fn near(value: Option<f64>) -> Self {
        Self { value, slack: TOLERANCE * value.map_or(0.0, f64::abs).max(1e-3) }
    }

    pub fn allows(self, found: Option<f64>) -> bool {
        found == self.value
            || found.zip(self.value).is_some_and(|(a, b)| (a - b).abs() <= self.slack)
    }
}

/// One measure of one group.
#[derive(Clone, Default)]
pub struct Accumulator {
    count: u64,
    /// In units of 2^-64. That is exact for all but the tiniest values, so that groups tie here
    /// when they do in the cluster.
    sum: i128,
    /// The time and value of the row that is least, greatest, first or last so far.
    best: Option<(Micros, f64)>,
    /// Kept only for the functions that need them all.
    values: Vec<f64>,
}

impl Accumulator {
    fn add(&mut self, function: Function, time: Micros, value: f64) {
        self.count += 1;
        let best = self.best.get_or_insert((time, value));
        match function {
            Function::Count => {}
            Function::Sum | Function::Avg => self.sum += (value * (1u128 << 64) as f64) as i128,
            Function::Min => best.1 = best.1.min(value),
            Function::Max => best.1 = best.1.max(value),
            Function::First if (time, value) < *best => *best = (time, value),
            Function::Last if (time, value) > *best => *best = (time, value),
            Function::First | Function::Last => {}
            _ => self.values.push(value),
        }
    }

    fn finish(&self, function: Function) -> Expected {
        let mut values = self.values.clone();
        values.sort_unstable_by(f64::total_cmp);
        let count = self.count as f64;
        Expected::near(match function {
            Function::Count => Some(count),
            Function::DistinctValues | Function::DistinctTurbines => {
                values.dedup();
                Some(values.len() as f64)
            }
            _ if self.count == 0 => None,
            Function::Sum => Some(quotient(self.sum, 1)),
            Function::Avg => Some(quotient(self.sum, self.count)),
            Function::Deviation => (self.count > 1).then(|| {
                // Counted from the median, so that a constant's deviation is exactly zero.
                let offsets = values.iter().map(|value| value - values[values.len() / 2]);
                let mean = offsets.clone().sum::<f64>() / count;
                (offsets.map(|offset| (offset - mean).powi(2)).sum::<f64>() / (count - 1.0)).sqrt()
            }),
            Function::ApproximatePercentile(fraction) => {
                let rank = fraction * (count - 1.0);
                let (low, high) = (values[rank as usize], values[rank.ceil() as usize]);
                let slack = SKETCH_TOLERANCE * low.abs().max(high.abs());
                return Expected { value: Some(low + (high - low) * rank.fract()), slack };
            }
            _ => self.best.map(|(_, value)| value),
        })
    }
}

/// An aggregate of aggregates, which passes over nulls.
fn aggregate(function: Function, cells: impl Iterator<Item = Expected>) -> Expected {
    let mut all = Accumulator::default();
    cells.filter_map(|cell| cell.value).for_each(|value| all.add(function, 0, value));
    all.finish(function)
}

pub struct Evaluator<'a> {
    pub fleet: &'a Fleet,
    pub panel: &'a Panel,
}

impl Evaluator<'_> {
    /// None if the row fails the panel's condition.
    pub fn group(&self, row @ (time, turbine, sensor, _): Row) -> Option<Group> {
        let mut group = Group::default();
        for (cell, key) in group.iter_mut().zip(&self.panel.keys) {
            *cell = match *key {
                Key::Bucket(seconds, _) => time - time % (seconds * SECOND),
                Key::Time => time,
                Key::Tag(tag) => tag.of(self.fleet, turbine, sensor) as i64,
            };
        }
        self.panel.condition.is_none_or(|test| self.passes(test, row)).then_some(group)
    }

    pub fn empty(&self) -> Vec<Accumulator> {
        vec![Accumulator::default(); self.panel.measures.len()]
    }

    pub fn add(&self, group: &mut [Accumulator], row @ (time, turbine, _, value): Row) {
        for (accumulator, &Measure { function, of, only }) in
            group.iter_mut().zip(&self.panel.measures)
        {
            let value = match only.filter(|&(test, _)| !self.passes(test, row)) {
                Some((_, Guard::CaseElseZero)) => 0.0,
                Some(_) => continue,
                None if function == Function::DistinctTurbines => turbine as f64,
                None => apply(of, value),
            };
            accumulator.add(function, time, value);
        }
    }

    pub fn finish(&self, group: &[Accumulator]) -> Vec<Expected> {
        group.iter().zip(&self.panel.measures).map(|(all, m)| all.finish(m.function)).collect()
    }

    /// The rows of the answer, from the measures of every group.
    pub fn answer(&self, groups: HashMap<Group, Vec<Expected>>) -> Vec<Vec<Expected>> {
        let shown = self.panel.shown_keys().len();
        let mut rows: Vec<(Group, Vec<Expected>)> = groups.into_iter().collect();
        if self.panel.keys.is_empty() && rows.is_empty() {
            rows.push((Group::default(), self.finish(&self.empty())));
        }
        rows.sort_by(|a, b| self.order(a.0, b.0));
        match self.panel.top {
            Top::Nothing | Top::Raw => {}
            Top::Ranking { rows: most, is_descending } => {
                let sign = if is_descending { -1.0 } else { 1.0 };
                let rank =
                    |cells: &[Expected]| cells[0].value.map_or(f64::INFINITY, |v| sign * v + 0.0);
                rows.sort_by(|a, b| rank(&a.1).total_cmp(&rank(&b.1)));
                rows.truncate(most);
            }
            Top::HavingAbove(limit) => rows.retain(|row| row.1[0].value.is_some_and(|v| v > limit)),
            Top::Aggregate(function) => {
                let parts = rows.chunk_by(|a, b| a.0[..shown] == b.0[..shown]);
                let whole = |parts: &[(Group, Vec<Expected>)]| {
                    (parts[0].0, vec![aggregate(function, parts.iter().map(|part| part.1[0]))])
                };
                rows = parts.map(whole).collect();
            }
            Top::Ratio => {
                for (_, cells) in &mut rows {
                    let both = cells[0].value.zip(cells[1].value.filter(|&whole| whole != 0.0));
                    *cells = vec![Expected::near(both.map(|(part, whole)| 100.0 * part / whole))];
                }
            }
            Top::Running(running) => {
                let mut series = HashMap::<Vec<i64>, Vec<Expected>>::default();
                for (group, cells) in &mut rows {
                    let so_far = series.entry(group[1..].to_vec()).or_default();
                    so_far.push(cells[0]);
                    cells.push(run(running, so_far));
                }
            }
        }
        let row = |(group, cells): (Group, Vec<Expected>)| {
            let key = |&key: &i64| Expected { value: Some(key as f64), slack: 0.0 };
            group[..shown].iter().map(key).chain(cells).collect()
        };
        rows.into_iter().map(row).collect()
    }

    fn order(&self, a: Group, b: Group) -> Ordering {
        let by_key = |(place, key): (usize, &Key)| match *key {
            Key::Tag(tag) => {
                let name = |group: Group| tag.name(self.fleet, group[place] as usize);
                name(a).cmp(name(b))
            }
            _ => a[place].cmp(&b[place]),
        };
        self.panel.keys.iter().enumerate().map(by_key).fold(Ordering::Equal, Ordering::then)
    }

    fn passes(&self, test: Test, (_, turbine, sensor, value): Row) -> bool {
        match test {
            Test::Above(limit) => value > limit,
            Test::Below(limit) => value < limit,
            Test::Between(low, high) => (low..=high).contains(&value),
            Test::Is(tag, member) => tag.of(self.fleet, turbine, sensor) == member,
        }
    }
}

fn apply(expression: Expression, value: f64) -> f64 {
    match expression {
        Expression::Value => value,
        Expression::One => 1.0,
        Expression::Times(factor) => value * factor,
        Expression::Over(divisor) => value / divisor,
        Expression::Fahrenheit => value * 1.8 + 32.0,
        Expression::Absolute => value.abs(),
        Expression::DistanceFrom(level) => (value - level).abs(),
        Expression::AtLeast(low) => value.max(low),
        Expression::Clipped(low, high) => value.max(low).min(high),
    }
}

/// The window function at the last of these buckets.
fn run(running: Running, so_far: &[Expected]) -> Expected {
    let mut backwards = so_far.iter().rev().copied();
    match running {
        Running::Change => {
            let mut next = || backwards.next()?.value;
            Expected::near(next().zip(next()).map(|(this, previous)| this - previous))
        }
        Running::Total => aggregate(Function::Sum, backwards),
        Running::Mean(before) => aggregate(Function::Avg, backwards.take(before + 1)),
    }
}

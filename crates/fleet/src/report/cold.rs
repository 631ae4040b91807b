//! What the `cold` scenario comes to: the cost of each shape on each layout, and what three layouts
//! are worth beside one.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{Display, Formatter, Result};

use serde::Serialize;

use super::figures::Figure;
use crate::cold::{AUTO, Attempt, Draw, SHAPES};

/// A way to price an attempt. The second part says whether it is for those with shortcuts on.
type Price = (fn(&Attempt) -> Option<f64>, bool);

const COLD: Price = (|attempt| Some(attempt.cold.cost()), true);
const COLD_SCAN: Price = (COLD.0, false);
const WARM: Price = (|attempt| attempt.warm_cpu_ms, true);
const WARM_SCAN: Price = (WARM.0, false);

#[derive(Debug, Serialize)]
pub struct ColdReport {
    draws: Vec<Draw>,
}

impl ColdReport {
    /// None if the scenario was not played.
    pub fn new(draws: &[Draw]) -> Option<Self> {
        (!draws.is_empty()).then(|| Self { draws: draws.to_vec() })
    }
}

pub fn figures(draws: &[Draw]) -> Vec<Figure> {
    let is_near = |draw: &&Draw| {
        price(draw, AUTO, COLD).zip(cheapest(draw, COLD)).is_some_and(|(it, best)| it <= 1.1 * best)
    };
    let near = draws.iter().filter(is_near).count() as f64 / draws.len() as f64;
    vec![
        Figure::new("cost", geometric_mean(draws.iter().map(|draw| cheapest(draw, COLD)))),
        Figure::new("three layouts over one", worth(draws, COLD)).at_least(3.0),
        Figure::new("least lead of a layout", least_lead(draws)).at_least(2.0),
        Figure::new("routed within 10%", near).at_least(0.95),
    ]
}

fn layouts(draws: &[Draw]) -> BTreeSet<&'static str> {
    let attempts = draws.iter().flat_map(|draw| &draw.attempts);
    attempts.map(|attempt| attempt.layout).filter(|&layout| layout != AUTO).collect()
}

fn price(draw: &Draw, layout: &str, (of, shortcuts): Price) -> Option<f64> {
    of(draw.attempts.iter().find(|it| (it.layout, it.shortcuts) == (layout, shortcuts))?)
}

fn cheapest(draw: &Draw, by: Price) -> Option<f64> {
    let layouts = layouts(std::slice::from_ref(draw));
    layouts.iter().filter_map(|layout| price(draw, layout, by)).reduce(f64::min)
}

fn geometric_mean(values: impl Iterator<Item = Option<f64>>) -> Option<f64> {
    let logarithms: Vec<f64> = values.map(|value| value.map(f64::ln)).collect::<Option<_>>()?;
    Some((logarithms.iter().sum::<f64>() / logarithms.len() as f64).exp())
}

/// How much dearer the best single layout is than the best one for each query.
fn worth(draws: &[Draw], by: Price) -> Option<f64> {
    let alone = |layout| {
        geometric_mean(draws.iter().map(|it| Some(price(it, layout, by)? / cheapest(it, by)?)))
    };
    layouts(draws).into_iter().filter_map(alone).reduce(f64::min)
}

fn of_shape(draws: &[Draw], shape: &str, layout: &str, by: Price) -> Option<f64> {
    let draws = draws.iter().filter(|draw| draw.shape == shape);
    geometric_mean(draws.map(|draw| price(draw, layout, by)))
}

/// Each layout leads the other two by some factor on the shape that suits it best. This is the
/// least of those factors.
fn least_lead(draws: &[Draw]) -> Option<f64> {
    let lead = |layout: &str, shape: &str| {
        let others = layouts(draws).into_iter().filter(|&other| other != layout);
        let next = others.filter_map(|other| of_shape(draws, shape, other, COLD)).reduce(f64::min);
        Some(next? / of_shape(draws, shape, layout, COLD)?)
    };
    let greatest = |layout| SHAPES.iter().filter_map(|it| lead(layout, it.name)).reduce(f64::max);
    layouts(draws).into_iter().filter_map(greatest).reduce(f64::min)
}

impl Display for ColdReport {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let (draws, layouts) = (&self.draws[..], layouts(&self.draws));
        let megabytes: Price = (|attempt| Some(attempt.cold.bytes.max(1) as f64 / 1e6), true);
        let columns = [
            ("cold MB", megabytes),
            ("cold cost", COLD),
            ("no shortcuts", COLD_SCAN),
            ("warm CPU, ms", WARM),
            ("no shortcuts", WARM_SCAN),
        ];
        let names = Vec::from_iter(layouts.iter().copied()).join(" / ");
        writeln!(f, "== cold: {names}; the cost is MB, with 32 KiB more for each request")?;
        let heads: String = columns.iter().map(|(head, _)| format!("{head:>22}")).collect();
        writeln!(f, "{:<34}{heads}{:>13}", "", "routed cost")?;
        let filled = BTreeMap::from_iter(draws.iter().map(|draw| (draw.shape, draw.window_filled)));
        for shape in SHAPES.iter().map(|shape| shape.name) {
            let star = if filled.get(shape) == Some(&false) { "*" } else { "" };
            write!(f, "{:<34}", format!("{shape}{star}"))?;
            for (_, by) in columns {
                let cells = layouts.iter().map(|layout| number(of_shape(draws, shape, layout, by)));
                write!(f, "{:>22}", Vec::from_iter(cells).join(" / "))?;
            }
            writeln!(f, "{:>13}", number(of_shape(draws, shape, AUTO, COLD)))?;
        }
        write!(f, "{:<34}", "one layout over three")?;
        columns.iter().try_for_each(|&(_, by)| write!(f, "{:>22}", number(worth(draws, by))))?;
        if filled.values().any(|&filled| !filled) {
            write!(f, "\n* the history does not fill this window")?;
        }
        writeln!(f, "\n")
    }
}

fn number(value: Option<f64>) -> String {
    match value.filter(|value| value.is_finite()) {
        None => "-".to_owned(),
        Some(value) if value < 1.0 => format!("{value:.2}"),
        Some(value) if value < 10.0 => format!("{value:.1}"),
        Some(value) => format!("{value:.0}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cold::Reads;

    /// Megabytes on layouts `a` and `b`, and as routed.
    fn draw(shape: usize, megabytes: [u64; 3]) -> Draw {
        let attempt = |(layout, megabytes): (&'static str, u64)| {
            let cold = Reads { bytes: megabytes * 1_000_000, ..Reads::default() };
            Attempt { layout, shortcuts: true, cold, warm_cpu_ms: None }
        };
        Draw {
            shape: SHAPES[shape].name,
            sql: String::new(),
            window_filled: true,
            attempts: ["a", "b", AUTO].into_iter().zip(megabytes).map(attempt).collect(),
            answers_agree: true,
        }
    }

    #[test]
    fn layouts_are_worth_what_the_best_single_one_loses() {
        let figures = figures(&[draw(0, [1, 100, 1]), draw(1, [36, 4, 36])]);
        let values = figures.iter().map(|figure| (figure.value.unwrap() * 100.0).round() / 100.0);
        assert_eq!(Vec::from_iter(values), [2.0, 3.0, 9.0, 0.5]);
    }
}

//! Works a joined query out from a list of its readings, and the operator's tables at one time.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::evaluate::{Expected, Times};
use crate::check::scan::Row;
use crate::clock::{Micros, SECOND};
use crate::data::Fleet;
use crate::data::operations::{EVENT_KINDS, Event, Operations, Spec, start_of};
use crate::traffic::mixed::Query;
use crate::traffic::mixed::joined::{Aggregate, Function, Join, Key, Question, Term};

/// The operator's tables, with the events that had been logged up to some time.
#[derive(Clone, Copy)]
pub struct Tables {
    pub operations: Operations,
    pub as_of: Micros,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Member {
    Time(Micros),
    Number(i64),
    Text(String),
}

impl Member {
    fn expected(self) -> Expected {
        match self {
            Self::Time(time) => Expected::Time(time),
            Self::Number(number) => Expected::Exactly(number as f64),
            Self::Text(text) => Expected::Text(text),
        }
    }
}

/// One turbine, with its row in the register.
struct Asset<'a> {
    fleet: &'a Fleet,
    turbine: usize,
    spec: Spec,
}

impl Asset<'_> {
    fn member(&self, key: Key, time: Micros, event: Option<&Event>) -> Member {
        let event = || event.expect("the grammar gives such a key only to joins of events");
        match key {
            Key::Bucket(seconds) => Member::Time(start_of(seconds, time)),
            Key::Tag(tag) => {
                Member::Text(tag.name(self.fleet, tag.of(self.fleet, self.turbine, 0)).into())
            }
            Key::Owner => Member::Text(self.spec.owner.clone()),
            Key::EventId => Member::Number(event().id),
            Key::EventKind => Member::Text(EVENT_KINDS[event().kind].into()),
        }
    }
}

impl Tables {
    /// `rows` are in the order of their turbines and times.
    pub fn answer(
        &self,
        fleet: &Fleet,
        (query, question): (&Query, Question),
        times: &Times,
        rows: &[Row],
    ) -> Vec<Vec<Expected>> {
        use Expected::{Exactly, Null, Text, Time};
        let covered = (0..fleet.turbines.len()).filter(|&turbine| query.covers(fleet, turbine));
        let events =
            covered.flat_map(|it| self.operations.events(it, times.rows.clone(), self.as_of));
        let events = events.filter(|it| times.rows.contains(&it.began));
        match question {
            Question::Readings(aggregate) => self.aggregate(fleet, aggregate, rows),
            Question::NewestEvents { rows: limit } => {
                let mut events = Vec::from_iter(events);
                events.sort_by_key(|it| (Reverse(it.began), it.id));
                let shown = |it: &Event| {
                    let (turbine, kind) = (&fleet.turbines[it.turbine].name, EVENT_KINDS[it.kind]);
                    let ended = it.ended.map_or(Null, Time);
                    vec![
                        Exactly(it.id as f64),
                        Text(turbine.clone()),
                        Text(kind.into()),
                        Time(it.began),
                        ended,
                    ]
                };
                events.iter().take(limit).map(shown).collect()
            }
            Question::EventCounts { by, are_open } => {
                let mut counts = BTreeMap::<Member, f64>::new();
                for event in events.filter(|it| !are_open || it.ended.is_none()) {
                    let member = self.asset(fleet, event.turbine).member(by, 0, Some(&event));
                    *counts.entry(member).or_default() += 1.0;
                }
                counts
                    .into_iter()
                    .map(|(key, count)| vec![key.expected(), Exactly(count)])
                    .collect()
            }
        }
    }

    fn asset<'a>(&self, fleet: &'a Fleet, turbine: usize) -> Asset<'a> {
        Asset { fleet, turbine, spec: self.operations.spec(fleet, turbine) }
    }

    fn aggregate(&self, fleet: &Fleet, aggregate: Aggregate, rows: &[Row]) -> Vec<Vec<Expected>> {
        let mut groups = BTreeMap::<Vec<Member>, Vec<f64>>::new();
        for rows in rows.chunk_by(|a, b| a.1 == b.1) {
            let (asset, since) = (self.asset(fleet, rows[0].1), rows[0].0);
            let events = self.operations.events(asset.turbine, since..=Micros::MAX, self.as_of);
            let events = Vec::from_iter(events);
            for &(time, .., value) in rows {
                for event in matches(aggregate.join, (time, value), &asset.spec, &events) {
                    let keys = aggregate.keys().map(|key| asset.member(key, time, event));
                    let term = self.term(aggregate.of, &asset, time, value);
                    groups.entry(keys.collect()).or_default().push(term);
                }
            }
        }
        let measured =
            |(keys, terms): (_, Vec<f64>)| (keys, measure(aggregate.function, &terms), terms.len());
        let mut groups = Vec::from_iter(groups.into_iter().map(measured));
        if let Some(rows) = aggregate.top {
            groups.sort_by(|a, b| b.1.partial_cmp(&a.1).expect("readings are finite"));
            groups.truncate(rows);
        }
        let shown = |(keys, level, count): (Vec<Member>, f64, usize)| {
            let level = match aggregate.function {
                Function::Avg | Function::Sum => Expected::About(level),
                Function::Min | Function::Max => Expected::Exactly(level),
            };
            keys.into_iter()
                .map(Member::expected)
                .chain([level, Expected::Exactly(count as f64)])
                .collect()
        };
        groups.into_iter().map(shown).collect()
    }

    fn term(&self, term: Term, asset: &Asset, time: Micros, value: f64) -> f64 {
        let site = asset.fleet.turbines[asset.turbine].site;
        match term {
            Term::Value => value,
            Term::OfRated => value / asset.spec.rated_power,
            Term::Excess => value - asset.spec.temperature_limit,
            Term::Error => value - self.operations.forecast(site, time),
            Term::AbsoluteError => (value - self.operations.forecast(site, time)).abs(),
            Term::Earnings => {
                value * self.operations.price(asset.fleet.sites[site].region, time) / 3_600_000.0
            }
        }
    }
}

/// One item for each row that the join makes of a reading, with that row's event.
fn matches<'a>(
    join: Join,
    (time, value): (Micros, f64),
    spec: &Spec,
    events: &'a [Event],
) -> Vec<Option<&'a Event>> {
    let of_kind = |kind| events.iter().filter(move |it| it.kind == kind);
    let is_during = |it: &&Event| it.began <= time && it.ended.is_none_or(|end| time < end);
    let once_if = |passes: bool| Vec::from_iter(passes.then_some(None));
    match join {
        Join::Register | Join::Forecasts | Join::Prices => once_if(true),
        Join::AboveLimit => once_if(value > spec.temperature_limit),
        Join::During(kind) => of_kind(kind).filter(is_during).map(Some).collect(),
        Join::Before(kind, seconds) => {
            let is_soon = |it: &&Event| (it.began - seconds * SECOND..it.began).contains(&time);
            of_kind(kind).filter(is_soon).map(Some).collect()
        }
        Join::Outside(kind) => once_if(of_kind(kind).find(is_during).is_none()),
    }
}

fn measure(function: Function, terms: &[f64]) -> f64 {
    let all = terms.iter().copied();
    match function {
        Function::Avg => all.sum::<f64>() / terms.len() as f64,
        Function::Sum => all.sum(),
        Function::Min => all.fold(f64::INFINITY, f64::min),
        Function::Max => all.fold(f64::NEG_INFINITY, f64::max),
    }
}

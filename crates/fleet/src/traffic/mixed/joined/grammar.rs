//! Draws the queries that take the place of half of each varied page's panels, and of five studies in eleven.

use std::ops::Range;

use super::{Aggregate, Function, Join, Key, Question, Term};
use crate::clock::Micros;
use crate::data::operations::{EVENT_KINDS, FORECAST_SECONDS, PRICE_SECONDS};
use crate::traffic::mixed::grammar::Author;
use crate::traffic::mixed::{Kind, Query, Shape};
use crate::traffic::varied::{Tag, Window};

const POWER: [&str; 1] = ["active_power"];
const BEARINGS: [&str; 1] = ["bearing_temp"];
const WATCHED: [&str; 4] = ["active_power", "bearing_temp", "rotor_speed", "wind_speed"];

impl Author<'_> {
    pub(in crate::traffic::mixed) fn joined_panel(mut self, range: Window) -> Query {
        use Function::{Avg, Max, Min, Sum};
        let kind = self.dice.pick(&Kind::JOINED_PANELS);
        let (line, by) = self.tags();
        let (line, by) = (self.dice.pick(&[Key::Tag(line), Key::Owner]), Key::Tag(by));
        let line = self.dice.happens(0.3).then_some(line);
        let chart = |seconds| [Some(Key::Bucket(seconds)), line];
        let table = [Some(self.dice.pick(&[by, by, Key::Owner])), None];
        let (fine, event) = (chart(self.buckets(range).0), self.dice.below(EVENT_KINDS.len()));
        let rows = self.dice.pick(&[10, 20, 50, 100]);
        let ranking = |join, of, key| Aggregate {
            join,
            keys: [Some(key), None],
            function: Max,
            of,
            top: Some(rows),
        };
        let mut grouped = |join, of: &[Term], functions: &[Function], keys: &[_]| {
            let (keys, function) = (self.dice.pick(keys), self.dice.pick(functions));
            Aggregate { join, keys, function, of: self.dice.pick(of), top: None }
        };
        let turbine = Key::Tag(Tag::Turbine);
        let (families, choices): (&[&str], _) = match kind {
            Kind::Rated => (
                &POWER,
                [
                    grouped(
                        Join::Register,
                        &[Term::OfRated],
                        &[Avg, Avg, Max],
                        &[fine, fine, table],
                    ),
                    grouped(Join::Register, &[Term::OfRated], &[Avg, Min], &[fine, table]),
                    ranking(Join::Register, Term::OfRated, turbine),
                ],
            ),
            Kind::Limits => (
                &BEARINGS,
                [
                    grouped(Join::Register, &[Term::Excess], &[Max, Avg], &[fine, table]),
                    grouped(
                        Join::AboveLimit,
                        &[Term::Excess, Term::Value],
                        &[Max, Avg],
                        &[fine, table],
                    ),
                    ranking(Join::AboveLimit, Term::Excess, turbine),
                ],
            ),
            Kind::Forecast => (
                &POWER,
                [Term::Error, Term::Error, Term::AbsoluteError].map(|of| {
                    grouped(Join::Forecasts, &[of], &[Avg], &[chart(FORECAST_SECONDS), table])
                }),
            ),
            Kind::Revenue => (
                &POWER,
                [chart(PRICE_SECONDS), table, table]
                    .map(|keys| grouped(Join::Prices, &[Term::Earnings], &[Sum], &[keys])),
            ),
            Kind::During => (
                &WATCHED,
                [
                    grouped(Join::During(event), &[Term::Value], &[Avg, Min, Max], &[table]),
                    ranking(Join::During(event), Term::Value, Key::EventId),
                    ranking(Join::Before(event, 60), Term::Value, Key::EventId),
                ],
            ),
            Kind::Outside => (
                &WATCHED,
                [fine, table, table].map(|keys| {
                    grouped(Join::Outside(event), &[Term::Value], &[Avg, Avg, Max], &[keys])
                }),
            ),
            _ => {
                let by = self.dice.pick(&[Key::EventKind, Key::Owner, turbine]);
                let counts = Question::EventCounts { by, are_open: self.dice.happens(0.5) };
                let question = self.dice.pick(&[counts, Question::NewestEvents { rows }]);
                return self.as_panel(kind, vec![], Some(range), Shape::Joined(question));
            }
        };
        let (sensor, aggregate) = (self.sensor_of(families), self.dice.pick(&choices));
        self.as_panel(kind, vec![sensor], Some(range), Shape::Joined(Question::Readings(aggregate)))
    }

    pub(in crate::traffic::mixed) fn joined_study(
        mut self,
        kind: Kind,
        history: Range<Micros>,
    ) -> Query {
        use Function::{Avg, Max, Sum};
        let (turbine, event) = (Key::Tag(Tag::Turbine), self.dice.below(EVENT_KINDS.len()));
        let lead = self.dice.within(30..300);
        let (families, join, keys, function, of, top): (&[&str], _, _, _, _, _) = match kind {
            Kind::Earnings => {
                let keys = [Key::Bucket(PRICE_SECONDS), turbine].map(Some);
                (&POWER, Join::Prices, keys, Sum, Term::Earnings, None)
            }
            Kind::WorstForecasts => {
                let keys = [Key::Bucket(FORECAST_SECONDS), turbine].map(Some);
                (&POWER, Join::Forecasts, keys, Max, Term::AbsoluteError, Some(100))
            }
            Kind::LeadUp => {
                let keys = [Some(Key::EventId), None];
                (&WATCHED, Join::Before(event, lead), keys, Avg, Term::Value, None)
            }
            Kind::Availability => {
                (&POWER, Join::Outside(event), [Some(turbine), None], Avg, Term::OfRated, None)
            }
            _ => {
                let keys = [Key::Bucket(10), turbine].map(Some);
                (&BEARINGS, Join::AboveLimit, keys, Max, Term::Excess, Some(100))
            }
        };
        let shape = Shape::Joined(Question::Readings(Aggregate { join, keys, function, of, top }));
        let (sensors, tag) =
            (vec![self.sensor_of(families)], self.dice.pick(&[Tag::Region, Tag::Model]));
        self.as_study(kind, sensors, (tag, 20..60), shape, history)
    }
}

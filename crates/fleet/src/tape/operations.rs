//! The operator's tables and the joined queries, as `tests/peers/joined.py` wants them.
//!
//! The tables spare the peers what joins they can: an event has its turbine's tags, and times are seconds since 1970.

use serde_json::{Map, Value, json};

use crate::clock::{Micros, SECOND};
use crate::data::operations::{EVENT_KINDS, FORECAST_SECONDS, Operations, PRICE_SECONDS};
use crate::data::{Fleet, REGIONS};
use crate::traffic::mixed::joined::{Aggregate, Join, Key, Question};
use crate::traffic::varied::Tag;

/// The end of an event that is still open.
const OPEN: i64 = 1 << 40;

/// The rows of each table, once the log has been brought up to a time.
pub fn tables(fleet: &Fleet, operations: &Operations, until: Micros) -> Value {
    let turbines = || 0..fleet.turbines.len();
    let specs = turbines().map(|at| {
        let (spec, turbine) = (operations.spec(fleet, at), &fleet.turbines[at].name);
        json!({"turbine": turbine, "owner": spec.owner, "rated_power": spec.rated_power, "temperature_limit": spec.temperature_limit})
    });
    let forecasts = operations.periods(FORECAST_SECONDS, until).flat_map(|time| {
        fleet.sites.iter().enumerate().map(move |(at, site)| {
            json!({"site": site.name, "bucket": time / SECOND, "expected": operations.forecast(at, time)})
        })
    });
    let prices = operations.periods(PRICE_SECONDS, until).flat_map(|time| {
        REGIONS.iter().enumerate().map(move |(at, region)| {
            json!({"region": region, "bucket": time / SECOND, "price": operations.price(at, time)})
        })
    });
    let events = turbines().flat_map(|it| operations.events(it, 0..=until, until)).map(|event| {
        let tags = [Tag::Region, Tag::Site, Tag::Model, Tag::Turbine].map(|tag| {
            (tag.column_name(), json!(tag.name(fleet, tag.of(fleet, event.turbine, 0))))
        });
        let rest = [
            ("id", json!(event.id)),
            ("kind", json!(EVENT_KINDS[event.kind])),
            ("began", json!(event.began / SECOND)),
            ("ended", json!(event.ended.map_or(OPEN, |it| it / SECOND))),
        ];
        Map::from_iter(tags.into_iter().chain(rest).map(|(name, value)| (name.to_owned(), value)))
    });
    json!({
        "turbine_specs": Value::from_iter(specs),
        "forecasts": Value::from_iter(forecasts),
        "prices": Value::from_iter(prices),
        "fleet_events": Value::from_iter(events),
    })
}

/// The name of a question's shape, and its arguments.
pub fn call(question: Question) -> (&'static str, Value) {
    let aggregate @ Aggregate { function, of, top, .. } = match question {
        Question::NewestEvents { rows } => return ("newest_events", json!([rows, OPEN])),
        Question::EventCounts { by, are_open } => {
            return ("counts_of_events", json!([by.name(), are_open.then_some(OPEN)]));
        }
        Question::Readings(aggregate) => aggregate,
    };
    let keys = Value::from_iter(aggregate.keys().map(|key| match key {
        Key::Bucket(seconds) => json!(seconds),
        _ => json!(key.name()),
    }));
    let join = match aggregate.join {
        Join::Register => json!(["register"]),
        Join::AboveLimit => json!(["above_limit"]),
        Join::Forecasts => json!(["forecasts", "site", FORECAST_SECONDS]),
        Join::Prices => json!(["prices", "region", PRICE_SECONDS]),
        Join::During(kind) => json!(["during", EVENT_KINDS[kind]]),
        Join::Before(kind, seconds) => json!(["before", EVENT_KINDS[kind], seconds]),
        Join::Outside(kind) => json!(["outside", EVENT_KINDS[kind]]),
    };
    ("joined", json!([join, keys, function.name(), of.sql(), top]))
}

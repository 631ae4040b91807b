//! The queries of the `cold` scenario: eighteen shapes, from a moment of the whole fleet to hours of
//! one series, each with its constants and its place in time drawn anew.

use std::ops::Range;

use crate::chance::Dice;
use crate::clock::{self, MILLISECOND, Micros, SECOND};
use crate::data::{Fleet, MODELS, REGIONS};

const MINUTE: i64 = 60;
const HOUR: i64 = 3_600;

/// A kind of query.
pub struct Shape {
    pub name: &'static str,
    /// The length of its window, if the history is as long.
    seconds: i64,
    /// With `{window}` and the other names of [`Shape::draw`] in place of conditions.
    sql: &'static str,
}

const fn shape(name: &'static str, seconds: i64, sql: &'static str) -> Shape {
    Shape { name, seconds, sql }
}

pub const SHAPES: [Shape; 18] = [
    shape(
        "all series, 2 s, export",
        2,
        "SELECT time, turbine, sensor, value FROM readings WHERE {window}",
    ),
    shape(
        "turbines reporting, 5 s",
        5,
        "SELECT site, count(DISTINCT turbine) FROM readings WHERE {window} GROUP BY 1",
    ),
    shape(
        "all series, 10 min, totals",
        10 * MINUTE,
        "SELECT sensor, count(*), avg(value), max(value) FROM readings WHERE {window} GROUP BY 1",
    ),
    shape(
        "site, 5 s, export",
        5,
        "SELECT time, turbine, sensor, value FROM readings WHERE {site} AND {window}",
    ),
    shape(
        "site, 1 min, totals",
        MINUTE,
        "SELECT sensor, avg(value), max(value) FROM readings WHERE {site} AND {window} GROUP BY 1",
    ),
    shape(
        "region and model, 10 min, totals",
        10 * MINUTE,
        "SELECT sensor, avg(value), max(value) FROM readings \
         WHERE {region} AND {model} AND {window} GROUP BY 1",
    ),
    shape(
        "region and model, 10 min, stddev",
        10 * MINUTE,
        "SELECT sensor, stddev(value) FROM readings \
         WHERE {region} AND {model} AND {window} GROUP BY 1",
    ),
    shape(
        "sensor, 5 h by minute",
        5 * HOUR,
        "SELECT date_bin('1 minute', time, '2000-01-01'), avg(value) FROM readings \
         WHERE {sensor} AND {window} GROUP BY 1",
    ),
    shape(
        "sensor, 1 h, stddev",
        HOUR,
        "SELECT site, stddev(value) FROM readings WHERE {sensor} AND {window} GROUP BY 1",
    ),
    shape(
        "top ten, 1 h",
        HOUR,
        "SELECT turbine, avg(value) FROM readings WHERE {sensor} AND {model} AND {window} \
         GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
    ),
    shape(
        "site and sensor, 1 h by minute",
        HOUR,
        "SELECT date_bin('1 minute', time, '2000-01-01'), avg(value) FROM readings \
         WHERE {site} AND {sensor} AND {window} GROUP BY 1",
    ),
    shape(
        "turbine, 4 sensors, 1 h by 10 s",
        HOUR,
        "SELECT date_bin('10 seconds', time, '2000-01-01'), sensor, avg(value) FROM readings \
         WHERE {turbine} AND {sensors} AND {window} GROUP BY 1, 2",
    ),
    shape(
        "turbine, 1 h, stddev",
        HOUR,
        "SELECT sensor, stddev(value) FROM readings WHERE {turbine} AND {window} GROUP BY 1",
    ),
    shape(
        "turbine, 5 h by 10 min",
        5 * HOUR,
        "SELECT date_bin('10 minutes', time, '2000-01-01'), sensor, avg(value) FROM readings \
         WHERE {turbine} AND {window} GROUP BY 1, 2",
    ),
    shape(
        "one series, 5 h, export",
        5 * HOUR,
        "SELECT time, value FROM readings WHERE {turbine} AND {sensor} AND {window}",
    ),
    shape(
        "sensor above a limit, 5 h",
        5 * HOUR,
        "SELECT turbine, count(*), min(time) FROM readings \
         WHERE {wind} AND value > {limit} AND {window} GROUP BY 1",
    ),
    shape(
        "last values, site, 4 sensors",
        5 * MINUTE,
        "SELECT turbine, sensor, last(value, time) FROM readings \
         WHERE {site} AND {sensors} AND {window} GROUP BY 1, 2",
    ),
    shape(
        "last values, turbine",
        5 * MINUTE,
        "SELECT sensor, last(value, time) FROM readings WHERE {turbine} AND {window} GROUP BY 1",
    ),
];

impl Shape {
    /// Whether the history is at least as long as its window.
    pub fn fits(&self, history: &Range<Micros>) -> bool {
        self.seconds * SECOND <= history.end - history.start
    }

    /// A query of this shape about one turbine's place and model, somewhere in the history.
    pub fn draw(&self, fleet: &Fleet, history: &Range<Micros>, dice: &mut Dice) -> String {
        let length = (self.seconds * SECOND).min(history.end - history.start);
        let from = dice.within(history.start..history.end - length + 1);
        let from = from - from % MILLISECOND;
        let window = [from, from + length].map(clock::iso);

        let turbine = &fleet.turbines[dice.below(fleet.turbines.len())];
        let site = &fleet.sites[turbine.site];
        let mut sensors = Vec::from_iter(fleet.sensors.iter().map(|sensor| sensor.name.as_str()));
        dice.shuffle(&mut sensors);
        let wind = sensors.iter().find(|name| name.starts_with("wind_speed"));
        let conditions = [
            ("{window}", format!("time >= '{}' AND time < '{}'", window[0], window[1])),
            ("{region}", format!("region = '{}'", REGIONS[site.region])),
            ("{model}", format!("model = '{}'", MODELS[turbine.model])),
            ("{site}", format!("site = '{}'", site.name)),
            ("{turbine}", format!("turbine = '{}'", turbine.name)),
            ("{sensor}", format!("sensor = '{}'", sensors[0])),
            ("{sensors}", format!("sensor IN ('{}')", sensors[..4].join("', '"))),
            ("{wind}", format!("sensor = '{}'", wind.expect("turbines measure the wind"))),
            // In metres a second: a gust on most days, and the usual wind on some.
            ("{limit}", format!("{:.2}", 10.0 + 5.0 * dice.unit())),
        ];
        conditions.iter().fold(self.sql.to_owned(), |sql, (name, text)| sql.replace(name, text))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::chance::Chance;

    #[test]
    fn no_query_repeats_and_every_name_is_filled_in() {
        let (fleet, mut dice) = (Fleet::new(1, 40, 6).unwrap(), Chance::new(1).dice());
        let history = 0..6 * HOUR * SECOND;
        let shapes = SHAPES.iter().cycle().take(10 * SHAPES.len());
        let queries = BTreeSet::from_iter(shapes.map(|it| it.draw(&fleet, &history, &mut dice)));
        assert_eq!(queries.len(), 10 * SHAPES.len());
        assert!(queries.iter().all(|sql| !sql.contains('{')));
    }
}

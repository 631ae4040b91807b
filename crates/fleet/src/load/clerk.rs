//! Fills the operator's tables for joined panels, and keeps the log of events up to date while the run lasts.

use anyhow::Result;
use parking_lot::Mutex;

use crate::check::{Ledger, Logbook, Span};
use crate::client::Pool;
use crate::clock::{self, Micros, SECOND, iso};
use crate::data::operations::{EVENT_KINDS, Event, FORECAST_SECONDS, Operations, PRICE_SECONDS};
use crate::data::{Fleet, REGIONS};

/// Each with its definition. The log is an ordinary table, as an application would keep it.
const TABLES: [(&str, &str); 4] = [
    (
        "turbine_specs",
        "(turbine text PRIMARY KEY, owner text, rated_power float8, temperature_limit float8)",
    ),
    (
        "forecasts",
        "(period timestamptz, location text, expected float8, PRIMARY KEY (period, location)) \
         WITH (max_ahead = '2 days', shards = 1)",
    ),
    (
        "prices",
        "(period timestamptz, market text, price float8, PRIMARY KEY (period, market)) \
         WITH (max_ahead = '2 days', shards = 1)",
    ),
    (
        "fleet_events",
        "(id bigint PRIMARY KEY, turbine text, kind text, began timestamptz, ended timestamptz)",
    ),
];
const ROWS_PER_INSERT: usize = 5_000;
/// Forecasts and prices are saved for so long ahead, which no run may outlast.
const AHEAD: Micros = 86_400 * SECOND;
/// An event is logged so long after it begins or ends.
const DELAY: Micros = SECOND;
/// A change of the log that keeps failing for this long ends the run.
const PATIENCE: Micros = 120 * SECOND;

pub struct Clerk<'a> {
    fleet: &'a Fleet,
    pool: &'a Pool,
    ledger: &'a Mutex<Ledger>,
    operations: Operations,
    /// The log is known to have every event up to this time.
    logged: Micros,
}

impl<'a> Clerk<'a> {
    /// Creates and fills the tables. With `replaces`, it drops those that are there.
    pub async fn start(
        (fleet, operations): (&'a Fleet, Operations),
        pool: &'a Pool,
        ledger: &'a Mutex<Ledger>,
        replaces: bool,
    ) -> Result<Self> {
        let clerk = Self { fleet, pool, ledger, operations, logged: clock::now() - DELAY };
        for ((table, definition), rows) in TABLES.into_iter().zip(clerk.first_rows()) {
            if replaces {
                pool.ask(&format!("DROP TABLE IF EXISTS {table}")).await?;
            }
            pool.ask(&format!("CREATE TABLE {table} {definition}")).await?;
            for rows in rows.chunks(ROWS_PER_INSERT) {
                pool.ask(&format!("INSERT INTO {table} VALUES {}", rows.join(", "))).await?;
            }
        }
        ledger.lock().logbook =
            Some(Logbook { operations, spans: vec![], ends: vec![clerk.logged] });
        Ok(clerk)
    }

    fn first_rows(&self) -> [Vec<String>; TABLES.len()] {
        let Self { fleet, operations, .. } = self;
        let specs = fleet.turbines.iter().enumerate().map(|(at, turbine)| {
            let spec = operations.spec(fleet, at);
            format!(
                "('{}', '{}', {}, {})",
                turbine.name, spec.owner, spec.rated_power, spec.temperature_limit
            )
        });
        let by_period =
            |seconds, names: Vec<&str>, value: fn(&Operations, usize, Micros) -> f64| {
                let rows = operations.periods(seconds, self.logged + AHEAD).flat_map(|time| {
                    let row = move |(at, name)| {
                        format!("('{}', '{name}', {})", iso(time), value(operations, at, time))
                    };
                    names.iter().enumerate().map(row)
                });
                rows.collect()
            };
        let sites = fleet.sites.iter().map(|it| it.name.as_str()).collect();
        [
            specs.collect(),
            by_period(FORECAST_SECONDS, sites, Operations::forecast),
            by_period(PRICE_SECONDS, REGIONS.into(), Operations::price),
            self.events(0, self.logged).iter().map(|it| self.row(it)).collect(),
        ]
    }

    /// Logs what has happened each second, as one transaction. It ends only if that keeps failing.
    pub async fn keep_logging(&mut self) -> anyhow::Error {
        loop {
            tokio::time::sleep(clock::until(self.logged + DELAY + SECOND)).await;
            let (sent, note) = (clock::now(), |change: &dyn Fn(&mut Logbook)| {
                self.ledger.lock().logbook.iter_mut().for_each(change)
            });
            note(&|book| {
                book.spans.push(Span { sent, done: Micros::MAX });
                book.ends.push(sent - DELAY);
            });
            if let Err(error) = self.save(sent - DELAY).await {
                return error;
            }
            note(&|book| book.spans.iter_mut().rev().take(1).for_each(|it| it.done = clock::now()));
            self.logged = sent - DELAY;
        }
    }

    /// Brings the log up to a time. Sending this twice does no harm, so it is sent again after any error.
    pub async fn save(&self, until: Micros) -> Result<()> {
        let events = self.events(self.logged + 1, until);
        let (new, earlier): (Vec<_>, Vec<_>) = events.iter().partition(|it| it.began > self.logged);
        let new = Vec::from_iter(new.into_iter().map(|it| self.row(it)));
        let ends =
            earlier.iter().filter_map(|it| Some(format!("({}, '{}')", it.id, iso(it.ended?))));
        let (ends, mut sql) = (Vec::from_iter(ends), String::new());
        if !new.is_empty() {
            sql += &format!(
                "INSERT INTO fleet_events VALUES {} ON CONFLICT DO NOTHING; ",
                new.join(", ")
            );
        }
        if !ends.is_empty() {
            sql += &format!(
                "UPDATE fleet_events AS e SET ended = v.ended::timestamptz FROM (VALUES {}) AS v (id, ended) WHERE e.id = v.id",
                ends.join(", ")
            );
        }
        let deadline = clock::now() + PATIENCE;
        while !sql.is_empty()
            && let Err(error) = self.pool.ask(&sql).await
        {
            if clock::now() > deadline {
                return Err(error);
            }
            tokio::time::sleep(clock::until(clock::now() + SECOND / 10)).await;
        }
        Ok(())
    }

    /// Those that overlap two times, as they are at the second.
    fn events(&self, from: Micros, until: Micros) -> Vec<Event> {
        let turbines = 0..self.fleet.turbines.len();
        let mut events =
            Vec::from_iter(turbines.flat_map(|it| self.operations.events(it, from..=until, until)));
        events.sort_by_key(|it| it.began);
        events
    }

    fn row(&self, event: &Event) -> String {
        let (turbine, kind) = (&self.fleet.turbines[event.turbine].name, EVENT_KINDS[event.kind]);
        let ended = event.ended.map_or("NULL".into(), |it| format!("'{}'", iso(it)));
        format!("({}, '{turbine}', '{kind}', '{}', {ended})", event.id, iso(event.began))
    }
}

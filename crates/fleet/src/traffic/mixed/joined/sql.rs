//! A joined query as SQL. It is written as people first write it: the join, and then the grouping.

use super::{Aggregate, Function, Join, Key, Question, Term};
use crate::data::operations::{EVENT_KINDS, FORECAST_SECONDS, PRICE_SECONDS};
use crate::traffic::mixed::sql::Writer;
use crate::traffic::query::interval;
use crate::traffic::varied::ASSETS;

const REGISTER: &str = " JOIN turbine_specs USING (turbine)";

impl Writer<'_> {
    /// What comes between `SELECT` and `FROM`, and what follows.
    pub(in crate::traffic::mixed) fn joined(&self, question: Question) -> (String, String) {
        match question {
            Question::Readings(aggregate) => self.aggregate(aggregate),
            Question::NewestEvents { rows } => (
                "id, turbine, kind, began, ended".into(),
                format!("{} ORDER BY began DESC, id LIMIT {rows}", self.events("")),
            ),
            Question::EventCounts { by, are_open } => {
                let events = self.events(if by == Key::Owner { REGISTER } else { "" });
                let test = if are_open { " AND ended IS NULL" } else { "" };
                (format!("{}, count(*)", by.sql()), format!("{events}{test} GROUP BY 1 ORDER BY 1"))
            }
        }
    }

    fn aggregate(&self, aggregate: Aggregate) -> (String, String) {
        let Aggregate { join, function, of, top, .. } = aggregate;
        let needs_register = matches!(join, Join::Register | Join::AboveLimit)
            || matches!(of, Term::OfRated | Term::Excess)
            || aggregate.keys().any(|it| it == Key::Owner);
        let (table, test) = join.clauses(self.query.spelling);
        let joins = format!("{table}{}", if needs_register { REGISTER } else { "" });
        let source = match self.query.spelling % 3 {
            0 => {
                let (rows, test) =
                    (self.rows(&self.query.sensors, 0), test.map(|it| format!(" WHERE {it}")));
                let columns = "time, region, site, model, turbine, value";
                format!("(SELECT {columns} FROM {rows}) AS r{joins}{}", test.unwrap_or_default())
            }
            _ => {
                let rows = self.rows_with(" AS r", &joins, &self.query.sensors, 0);
                format!("{rows}{}", test.map_or(String::new(), |it| format!(" AND {it}")))
            }
        };
        let keys = Vec::from_iter(aggregate.keys().map(Key::sql));
        let places = Vec::from_iter((1..=keys.len()).map(|it| it.to_string())).join(", ");
        let order = top.map_or(places.clone(), |rows| format!("level DESC, {places} LIMIT {rows}"));
        (
            format!("{}, {}({}) AS level, count(*)", keys.join(", "), function.name(), of.sql()),
            format!("{source} GROUP BY {places} ORDER BY {order}"),
        )
    }

    /// The scope's events that began in the window.
    fn events(&self, join: &str) -> String {
        let window = self.window_on("began", 0).expect("it has a window");
        match &self.query.scope {
            None => format!("fleet_events{join} WHERE {window}"),
            Some(scope) => format!(
                "fleet_events JOIN {ASSETS} USING (turbine){join} WHERE {} AND {window}",
                scope.of_assets()
            ),
        }
    }
}

impl Join {
    /// What it adds to `FROM`, apart from the register, and to `WHERE`.
    fn clauses(self, spelling: usize) -> (String, Option<String>) {
        let during = |kind: usize| {
            let end = match spelling % 2 {
                0 => "(ended IS NULL OR time < ended)",
                _ => "time < coalesce(ended, timestamptz 'infinity')",
            };
            format!("kind = '{}' AND time >= began AND {end}", EVENT_KINDS[kind])
        };
        let events = || " JOIN fleet_events USING (turbine)".to_owned();
        let by_period = |table: &str, key: &str, seconds| {
            format!(" JOIN {table} ON {key} AND period = {}", Key::Bucket(seconds).sql())
        };
        match self {
            Self::Register => (String::new(), None),
            Self::AboveLimit => (String::new(), Some("value > temperature_limit".into())),
            Self::Forecasts => (by_period("forecasts", "location = site", FORECAST_SECONDS), None),
            Self::Prices => (by_period("prices", "market = region", PRICE_SECONDS), None),
            Self::During(kind) => (events(), Some(during(kind))),
            Self::Before(kind, seconds) => {
                let (kind, lead) = (EVENT_KINDS[kind], interval(seconds));
                (
                    events(),
                    Some(format!("kind = '{kind}' AND time >= began - {lead} AND time < began")),
                )
            }
            Self::Outside(kind) => {
                let found = format!(
                    "SELECT 1 FROM fleet_events AS e WHERE e.turbine = r.turbine AND {}",
                    during(kind)
                );
                (String::new(), Some(format!("NOT EXISTS ({found})")))
            }
        }
    }
}

impl Key {
    fn sql(self) -> String {
        match self {
            Self::Bucket(seconds) => {
                format!("date_bin({}, time, timestamptz '1970-01-01T00:00:00Z')", interval(seconds))
            }
            _ => self.name().into(),
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Bucket(_) => "bucket",
            Self::Tag(tag) => tag.column_name(),
            Self::Owner => "owner",
            Self::EventId => "id",
            Self::EventKind => "kind",
        }
    }
}

impl Function {
    pub fn name(self) -> &'static str {
        match self {
            Self::Avg => "avg",
            Self::Sum => "sum",
            Self::Min => "min",
            Self::Max => "max",
        }
    }
}

impl Term {
    pub fn sql(self) -> &'static str {
        match self {
            Self::Value => "value",
            Self::OfRated => "value / rated_power",
            Self::Excess => "value - temperature_limit",
            Self::Error => "value - expected",
            Self::AbsoluteError => "abs(value - expected)",
            Self::Earnings => "value * price / 3600000",
        }
    }
}

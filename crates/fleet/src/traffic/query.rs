//! A query, described once: the cluster gets it as SQL, and the checker works it out by itself.

use crate::clock::{self, MILLISECOND, Micros, SECOND};
use crate::data::{Fleet, MODELS, REGIONS};

/// A filter, a grouping and some aggregates of `value`.
#[derive(Clone, Debug, Default)]
pub struct Query {
    pub scope: Scope,
    pub window: Option<Window>,
    /// One or two. Rows are in their order, unless there is a `top`.
    pub keys: Vec<Key>,
    pub measures: Vec<Measure>,
    /// Only this many rows: those with the greatest first measure, which must be a float.
    pub top: Option<usize>,
}

/// The series that a query covers. What is not given is not restricted.
#[derive(Clone, Debug, Default)]
pub struct Scope {
    pub region: Option<usize>,
    pub site: Option<usize>,
    pub model: Option<usize>,
    pub turbine: Option<usize>,
    pub sensors: Option<Vec<usize>>,
}

/// A span of time that ends now.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub seconds: i64,
    pub edges: Edges,
}

/// Whose "now" a window ends at.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Edges {
    /// The client's: `BETWEEN` two literals.
    Literal,
    /// The server's: `> now() - interval`. The query returns `now()` as well, for the checker.
    Relative,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Key {
    /// Buckets of this many seconds.
    Time(i64, Bucket),
    Site,
    Turbine,
    Sensor,
}

/// How a time bucket is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bucket {
    DateBin,
    FloorOfEpoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measure {
    Count,
    Sum,
    Avg,
    Min,
    Max,
    Last,
    DistinctTurbines,
}

impl Window {
    /// The bounds, both included, of a literal window that is due then. Browsers count milliseconds.
    pub fn literal_bounds(self, due: Micros) -> (Micros, Micros) {
        let end = due - due.rem_euclid(MILLISECOND);
        (end - self.seconds * SECOND, end)
    }

    /// Without a time at which it is due, literal bounds are left to two parameters.
    fn sql(self, due: Option<Micros>) -> String {
        match (self.edges, due) {
            (Edges::Relative, _) => format!("time > now() - {}", interval(self.seconds)),
            (Edges::Literal, None) => "time BETWEEN $1 AND $2".to_owned(),
            (Edges::Literal, Some(due)) => {
                let (from, to) = self.literal_bounds(due);
                format!("time BETWEEN '{}' AND '{}'", clock::iso(from), clock::iso(to))
            }
        }
    }
}

impl Query {
    /// Whether its last column is `now()`.
    pub fn returns_now(&self) -> bool {
        self.window.is_some_and(|window| window.edges == Edges::Relative)
    }

    pub fn sql(&self, fleet: &Fleet, due: Micros) -> String {
        self.text(fleet, Some(due))
    }

    /// Its SQL with parameters in place of any literal times, and those times.
    pub fn statement(&self, fleet: &Fleet, due: Micros) -> (String, Vec<Micros>) {
        let literal = self.window.filter(|window| window.edges == Edges::Literal);
        let bounds = literal.map(|window| window.literal_bounds(due));
        (self.text(fleet, None), bounds.map_or(vec![], |(from, to)| vec![from, to]))
    }

    fn text(&self, fleet: &Fleet, due: Option<Micros>) -> String {
        let mut columns: Vec<String> = self.keys.iter().map(|key| key.sql()).collect();
        columns.extend(self.measures.iter().map(|measure| measure.sql().to_owned()));
        columns.extend(self.returns_now().then(|| "now() AS as_of".to_owned()));
        let columns = columns.join(", ");

        let mut filters = self.scope.sql(fleet);
        filters.extend(self.window.map(|window| window.sql(due)));
        let filter = match filters.is_empty() {
            true => String::new(),
            false => format!(" WHERE {}", filters.join(" AND ")),
        };

        let keys: Vec<String> = (1..=self.keys.len()).map(|n| n.to_string()).collect();
        let keys = keys.join(", ");
        let order = match self.top {
            Some(top) => format!("{} DESC, {keys} LIMIT {top}", self.keys.len() + 1),
            None => keys.clone(),
        };
        match self.measures.is_empty() {
            true => format!("SELECT DISTINCT {columns} FROM readings{filter} ORDER BY {order}"),
            false => {
                format!("SELECT {columns} FROM readings{filter} GROUP BY {keys} ORDER BY {order}")
            }
        }
    }
}

impl Scope {
    pub(super) fn sql(&self, fleet: &Fleet) -> Vec<String> {
        let sensors = self.sensors.as_deref().map(|sensors| {
            let names = sensors.iter().map(|&sensor| format!("'{}'", fleet.sensors[sensor].name));
            let names = names.collect::<Vec<_>>().join(", ");
            if sensors.len() == 1 {
                format!("sensor = {names}")
            } else {
                format!("sensor IN ({names})")
            }
        });
        let filters = [
            self.region.map(|region| format!("region = '{}'", REGIONS[region])),
            self.site.map(|site| format!("site = '{}'", fleet.sites[site].name)),
            self.model.map(|model| format!("model = '{}'", MODELS[model])),
            self.turbine.map(|turbine| format!("turbine = '{}'", fleet.turbines[turbine].name)),
            sensors,
        ];
        filters.into_iter().flatten().collect()
    }
}

impl Key {
    pub(super) fn sql(self) -> String {
        match self {
            Self::Time(seconds, Bucket::DateBin) => format!(
                "date_bin({}, time, timestamptz '1970-01-01T00:00:00Z') AS bucket",
                interval(seconds)
            ),
            Self::Time(seconds, Bucket::FloorOfEpoch) => {
                format!("floor(extract(epoch from time)/{seconds})*{seconds} AS bucket")
            }
            Self::Site => "site".to_owned(),
            Self::Turbine => "turbine".to_owned(),
            Self::Sensor => "sensor".to_owned(),
        }
    }
}

impl Measure {
    fn sql(self) -> &'static str {
        match self {
            Self::Count => "count(*)",
            Self::Sum => "sum(value)",
            Self::Avg => "avg(value)",
            Self::Min => "min(value)",
            Self::Max => "max(value)",
            Self::Last => "last(value, time)",
            Self::DistinctTurbines => "count(DISTINCT turbine)",
        }
    }

    pub fn is_integer(self) -> bool {
        matches!(self, Self::Count | Self::DistinctTurbines)
    }
}

pub(super) fn interval(seconds: i64) -> String {
    let (size, unit) = [(86_400, "day"), (3_600, "hour"), (60, "minute")]
        .into_iter()
        .find(|(size, _)| seconds % size == 0)
        .unwrap_or((1, "second"));
    format!("interval '{} {unit}{}'", seconds / size, if seconds == size { "" } else { "s" })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn windows_and_buckets_are_written_as_dashboards_write_them() {
        let fleet = Fleet::new(1, 10, 2).unwrap();
        let sql = |edges, bucket| {
            let query = Query {
                scope: Scope { site: Some(1), sensors: Some(vec![0, 4]), ..Scope::default() },
                window: Some(Window { seconds: 3_600, edges }),
                keys: vec![Key::Time(10, bucket), Key::Sensor],
                measures: vec![Measure::Avg],
                top: None,
            };
            query.sql(&fleet, 1_800_000_000_123_456)
        };
        assert_eq!(
            sql(Edges::Literal, Bucket::FloorOfEpoch),
            "SELECT floor(extract(epoch from time)/10)*10 AS bucket, sensor, avg(value) \
             FROM readings WHERE site = 'site-0001' \
             AND sensor IN ('active_power_01', 'alarm_code_01') \
             AND time BETWEEN '2027-01-15T07:00:00.123Z' AND '2027-01-15T08:00:00.123Z' \
             GROUP BY 1, 2 ORDER BY 1, 2"
        );
        assert_eq!(
            sql(Edges::Relative, Bucket::DateBin),
            "SELECT date_bin(interval '10 seconds', time, timestamptz '1970-01-01T00:00:00Z') \
             AS bucket, sensor, avg(value), now() AS as_of FROM readings WHERE site = 'site-0001' \
             AND sensor IN ('active_power_01', 'alarm_code_01') \
             AND time > now() - interval '1 hour' GROUP BY 1, 2 ORDER BY 1, 2"
        );
    }
}

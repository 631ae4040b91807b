//! A mixed query as SQL, in the ways that people write each shape.

use super::{Buckets, Event, Level, Period, Query, Shape};
use crate::clock::{self, Micros, SECOND};
use crate::data::Fleet;
use crate::traffic::query::interval;
use crate::traffic::varied::{ASSETS, Tag, Window};
use crate::traffic::{Bucket, Edges, Key, Scope};

/// One query in six reads the table through this.
pub const CREATE_VIEW: &str = "CREATE VIEW telemetry AS \
    SELECT time, region, site, model, turbine, sensor, value, value / 1000 AS thousands FROM readings";

impl Query {
    pub fn sql(&self, fleet: &Fleet, due: Micros) -> String {
        Writer { query: self, fleet, due: Some(due) }.text()
    }

    /// Its SQL with parameters in place of any literal times, and those times.
    pub fn statement(&self, fleet: &Fleet, due: Micros) -> (String, Vec<Micros>) {
        let literal =
            self.window.filter(|it| !matches!(it, Window::Moving { edges: Edges::Relative, .. }));
        let bounds = literal.map(|window| window.literal_bounds(due));
        let text = Writer { query: self, fleet, due: None }.text();
        (text, bounds.map_or(vec![], |(from, to)| vec![from, to]))
    }
}

pub(super) struct Writer<'a> {
    pub query: &'a Query,
    fleet: &'a Fleet,
    /// Without it, literal bounds are two parameters.
    due: Option<Micros>,
}

impl Writer<'_> {
    fn text(&self) -> String {
        let (columns, rest) = self.select();
        let sample =
            if self.query.is_sampled { ", trefoil_snapshot(), now() AS as_of" } else { "" };
        format!("SELECT {columns}{sample} FROM {rest}")
    }

    /// What comes between `SELECT` and `FROM`, and what follows.
    fn select(&self) -> (String, String) {
        let Query { sensors, shape, spelling, .. } = self.query;
        let rows = self.rows(sensors, 0);
        let key =
            |by: Option<Tag>| by.map_or(String::new(), |tag| format!(", {}", tag.column_name()));
        let keys = |by: Option<Tag>| if by.is_some() { "1, 2" } else { "1" };
        match *shape {
            Shape::Joined(question) => self.joined(question),
            Shape::EventLog { event, rows: limit } => (
                "time, turbine, value, previous".into(),
                format!("{} ORDER BY time DESC, turbine LIMIT {limit}", events(&rows, event)),
            ),
            Shape::EventCounts { event, by } => (
                format!("{}, count(*)", by.column_name()),
                format!("{} GROUP BY 1 ORDER BY 1", events(&rows, event)),
            ),
            Shape::LatestOfEach { highest } => {
                let order =
                    highest.map_or("turbine".into(), |n| format!("value DESC, turbine LIMIT {n}"));
                ("turbine, time, value".into(), format!("{} ORDER BY {order}", self.latest(&rows)))
            }
            Shape::Newest { above, rows: limit } => {
                let test = above.map_or(String::new(), |level| format!(" AND value > {level}"));
                (
                    "time, turbine, value".into(),
                    format!("{rows}{test} ORDER BY time DESC, turbine LIMIT {limit}"),
                )
            }
            Shape::Overlay { buckets, level, shift } => {
                let (earlier, by) = (self.rows(sensors, shift), interval(shift));
                let earlier =
                    format!("(SELECT time + {by} AS time, value FROM {earlier}) AS shifted");
                let [recent, earlier] =
                    [rows, earlier].map(|rows| chart(buckets, "", level, &rows));
                (
                    "bucket, recent.level, earlier.level AS before".into(),
                    format!(
                        "({recent}) AS recent LEFT JOIN ({earlier}) AS earlier USING (bucket) ORDER BY 1"
                    ),
                )
            }
            Shape::Totals { buckets, by, divisor } => {
                let (bucket, key, keys) = (buckets.sql(), key(by), keys(by));
                let unit = if divisor == 1.0 { String::new() } else { format!(" / {divisor}") };
                (
                    format!("bucket{key}, sum(mean){unit}"),
                    format!(
                        "(SELECT {bucket}{key}, avg(value) AS mean FROM {rows} GROUP BY {keys}, turbine) \
                         AS means GROUP BY {keys} ORDER BY {keys}"
                    ),
                )
            }
            Shape::Calendar { period, zone, by, level, decimals } => {
                let (start, level) = (period.start(zone, *spelling), level.sql());
                (
                    format!("{start}{}, round(({level})::numeric, {decimals})", key(by)),
                    format!("{rows} GROUP BY {0} ORDER BY {0}", keys(by)),
                )
            }
            Shape::Lookup { by, level } => (
                format!("{}, avg(level)", by.asset_column()),
                format!(
                    "({}) AS levels JOIN {ASSETS} USING (turbine) GROUP BY 1 ORDER BY 1",
                    table(Tag::Turbine, level, &rows)
                ),
            ),
            Shape::EveryBucket { seconds, level } => {
                let ([from, to], width) =
                    (self.bounds().expect("it has a window"), interval(seconds));
                let first =
                    format!("date_bin({width}, {from}, timestamptz '1970-01-01T00:00:00Z')");
                let levels = chart(Buckets(seconds, Bucket::DateBin), "", level, &rows);
                (
                    "bucket, level".into(),
                    format!(
                        "generate_series({first}, {to}, {width}) AS axis(bucket) \
                         LEFT JOIN ({levels}) AS levels USING (bucket) ORDER BY 1"
                    ),
                )
            }
            Shape::Bands { limits: [low, high] } => (
                "band, count(*)".into(),
                format!(
                    "(SELECT value FROM {rows}) AS r JOIN (VALUES (1, -1e9, {low}), (2, {low}, {high}), \
                     (3, {high}, 1e9)) AS bands(band, low, high) ON value >= low AND value < high \
                     GROUP BY 1 ORDER BY 1"
                ),
            ),
            Shape::Union { buckets, level } => {
                let charts = sensors.iter().map(|&sensor| {
                    let name = format!(", '{}' AS metric", self.fleet.sensors[sensor].name);
                    chart(buckets, &name, level, &self.rows(&[sensor], 0))
                });
                let charts = Vec::from_iter(charts).join(" UNION ALL ");
                ("bucket, metric, level".into(), format!("({charts}) AS metrics ORDER BY 1, 2"))
            }
            Shape::Pair { by, level } => {
                let [a, b] = [0, 1].map(|at| table(by, level, &self.rows(&[sensors[at]], 0)));
                let by = by.column_name();
                (
                    format!("{by}, a.level, b.level AS other"),
                    format!("({a}) AS a JOIN ({b}) AS b USING ({by}) ORDER BY 1"),
                )
            }
            Shape::Filled { seconds, level } => {
                let ([from, to], width) =
                    (self.bounds().expect("it has a window"), interval(seconds));
                let bucket = format!("time_bucket_gapfill({width}, time, {from}, {to})");
                (
                    format!("{bucket}, locf({})", level.sql()),
                    format!("{rows} AND time < {to} GROUP BY 1 ORDER BY 1"),
                )
            }
            Shape::Rises { by } => (
                "member, sum(rise)".into(),
                format!(
                    "(SELECT {} AS member, delta(counter_agg(time, value)) AS rise FROM {rows} \
                     GROUP BY 1, turbine) AS counters GROUP BY 1 ORDER BY 1",
                    by.column_name()
                ),
            ),
            Shape::DailyPeaks { zone } => {
                let day = Period::Day.start(zone, spelling / 2);
                let rows =
                    format!("(SELECT turbine, {day} AS day, time, value FROM {rows}) AS dated");
                let peaks = first_of_each("turbine, day", "value DESC, time", &rows, *spelling);
                ("turbine, day, time, value".into(), format!("{peaks} ORDER BY 1, 2"))
            }
            Shape::Quantiles { by, fraction } => {
                let [median, other] = [0.5, fraction]
                    .map(|it| format!("percentile_cont({it}) WITHIN GROUP (ORDER BY value)"));
                (
                    format!("{}, {median}, {other} AS other", by.column_name()),
                    format!("{rows} GROUP BY 1 ORDER BY 1"),
                )
            }
            Shape::Extract => {
                let columns = sensors.iter().map(|&sensor| {
                    format!(
                        ", max(value) FILTER (WHERE sensor = '{0}') AS {0}",
                        self.fleet.sensors[sensor].name
                    )
                });
                (
                    format!("time, turbine{}", String::from_iter(columns)),
                    format!("{rows} GROUP BY 1, 2 ORDER BY 1, 2"),
                )
            }
            Shape::Episodes { above, rows: limit } => (
                "turbine, min(time), max(time), count(*)".into(),
                format!(
                    "(SELECT turbine, time, value, sum(CASE WHEN value > {above} THEN 0 ELSE 1 END) \
                     OVER (PARTITION BY turbine ORDER BY time) AS episode FROM {rows}) AS numbered \
                     WHERE value > {above} GROUP BY turbine, episode ORDER BY 4 DESC, 1, 2 LIMIT {limit}"
                ),
            ),
            Shape::AfterEvents { above, seconds } => (
                "e.turbine, e.time, avg(r.value), count(*)".into(),
                format!(
                    "(SELECT turbine, time FROM {}) AS e JOIN (SELECT turbine, time, value FROM {}) AS r \
                     ON r.turbine = e.turbine AND r.time >= e.time AND r.time < e.time + {} \
                     GROUP BY 1, 2 ORDER BY 1, 2",
                    events(&self.rows(&sensors[..1], 0), Event::RisePast(above)),
                    self.rows(&sensors[1..], 0),
                    interval(seconds)
                ),
            ),
        }
    }

    /// The turbine, time and value of each turbine's last row.
    fn latest(&self, rows: &str) -> String {
        let Query { scope, sensors, spelling, .. } = self.query;
        if spelling % 3 != 0 {
            return first_of_each("turbine", "time DESC", rows, *spelling);
        }
        let chosen =
            scope.as_ref().map_or(String::new(), |it| format!(" WHERE {}", it.of_assets()));
        let filters = self.filters(sensors, 0).join(" AND ");
        format!(
            "{ASSETS} AS a CROSS JOIN LATERAL (SELECT time, value FROM readings \
             WHERE turbine = a.turbine AND {filters} ORDER BY time DESC LIMIT 1) AS newest{chosen}"
        )
    }

    /// The scope's rows of some sensors, in the window or so many seconds before it.
    pub fn rows(&self, sensors: &[usize], shift: i64) -> String {
        self.rows_with("", "", sensors, shift)
    }

    /// The same, with some text after the table's name, and more joins.
    pub fn rows_with(&self, alias: &str, joins: &str, sensors: &[usize], shift: i64) -> String {
        let (join, scope) =
            self.query.scope.as_ref().map(|it| it.clauses(self.fleet)).unwrap_or_default();
        let filters = Vec::from_iter(scope.into_iter().chain(self.filters(sensors, shift)));
        let table = if self.query.spelling == 5 { "telemetry" } else { "readings" };
        format!("{table}{alias}{join}{joins} WHERE {}", filters.join(" AND "))
    }

    fn filters(&self, sensors: &[usize], shift: i64) -> Vec<String> {
        let mut filters =
            Scope { sensors: Some(sensors.into()), ..Scope::default() }.sql(self.fleet);
        filters.extend(self.window_on("time", shift));
        filters
    }

    /// The condition that a column is in the window, or so many seconds before it.
    pub fn window_on(&self, time: &str, shift: i64) -> Option<String> {
        let shifted = |it| if shift == 0 { it } else { format!("{it} - {}", interval(shift)) };
        self.bounds().map(|it| it.map(shifted)).map(|[from, to]| match self.query.window {
            Some(Window::Moving { edges: Edges::Relative, delay: 0, .. }) if shift == 0 => {
                format!("{time} > {from}")
            }
            Some(Window::Moving { edges: Edges::Relative, .. }) => {
                format!("{time} > {from} AND {time} <= {to}")
            }
            _ => format!("{time} BETWEEN {from} AND {to}"),
        })
    }

    fn bounds(&self) -> Option<[String; 2]> {
        let ago = |span| match span {
            0 => "now()".into(),
            _ => format!("now() - {}", interval(span / SECOND)),
        };
        Some(match (self.query.window?, self.due) {
            (Window::Moving { length, delay, edges: Edges::Relative }, _) => {
                [length + delay, delay].map(ago)
            }
            (_, None) => ["$1", "$2"].map(String::from),
            (window, Some(due)) => <[_; 2]>::from(window.literal_bounds(due))
                .map(|time| format!("timestamptz '{}'", clock::iso(time))),
        })
    }
}

fn events(rows: &str, event: Event) -> String {
    let test = match event {
        Event::Change => "value <> previous".into(),
        Event::RisePast(level) => format!("value > {level} AND previous <= {level}"),
    };
    format!(
        "(SELECT time, site, turbine, value, lag(value) OVER (PARTITION BY turbine ORDER BY time) \
         AS previous FROM {rows}) AS steps WHERE {test}"
    )
}

fn first_of_each(keys: &str, order: &str, rows: &str, spelling: usize) -> String {
    match spelling % 2 {
        0 => format!(
            "(SELECT DISTINCT ON ({keys}) {keys}, time, value FROM {rows} ORDER BY {keys}, {order}) AS firsts"
        ),
        _ => format!(
            "(SELECT {keys}, time, value, row_number() OVER (PARTITION BY {keys} ORDER BY {order}) AS place \
             FROM {rows}) AS placed WHERE place = 1"
        ),
    }
}

fn chart(buckets: Buckets, constant: &str, level: Level, rows: &str) -> String {
    format!("SELECT {}{constant}, {} AS level FROM {rows} GROUP BY 1", buckets.sql(), level.sql())
}

fn table(by: Tag, level: Level, rows: &str) -> String {
    format!("SELECT {}, {} AS level FROM {rows} GROUP BY 1", by.column_name(), level.sql())
}

impl Buckets {
    fn sql(self) -> String {
        Key::Time(self.0, self.1).sql()
    }
}

impl Level {
    fn sql(self) -> &'static str {
        match self {
            Self::Mean => "avg(value)",
            Self::Least => "min(value)",
            Self::Greatest => "max(value)",
            Self::Range => "max(value) - min(value)",
        }
    }
}

impl Period {
    fn start(self, zone: &str, spelling: usize) -> String {
        let unit = match self {
            // Going through the local time would merge the two hours of autumn that are called alike.
            Self::Hour => return format!("date_trunc('hour', time, '{zone}')"),
            Self::Day => "day",
            Self::Month => "month",
        };
        match spelling % 2 {
            0 => format!("date_trunc('{unit}', time, '{zone}')"),
            _ => format!("date_trunc('{unit}', time AT TIME ZONE '{zone}') AT TIME ZONE '{zone}'"),
        }
    }
}

//! Works a mixed query out from a list of its rows, in the plainest way.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use arrow::array::timezone::Tz;
use chrono::{Datelike, NaiveTime, TimeZone, Timelike};

use super::joined::Tables;
use crate::check::Cell;
use crate::check::scan::Row;
use crate::clock::{Micros, SECOND};
use crate::data::Fleet;
use crate::traffic::Bucket;
use crate::traffic::mixed::{Buckets, Event, Level, Period, Query, Shape};
use crate::traffic::varied::Tag;

/// Sums are made in doubles here, and exactly by the cluster.
const TOLERANCE: f64 = 1e-9;

/// What a cell must be.
#[derive(Clone, Debug)]
pub enum Expected {
    Null,
    Text(String),
    Time(Micros),
    Exactly(f64),
    About(f64),
    /// About this, and then rounded to so many decimals.
    Rounded(f64, i32),
}

impl Expected {
    pub fn allows(&self, cell: Cell) -> bool {
        let number = cell.float().or(cell.count().map(|count| count as f64));
        let slack = |value: f64| TOLERANCE * value.abs().max(1.0);
        match *self {
            Self::Null => matches!(cell, Cell::Null),
            Self::Text(ref text) => cell.text() == Some(text),
            Self::Time(time) => cell.time() == Some(time),
            Self::Exactly(value) => number == Some(value),
            Self::About(value) => number.is_some_and(|it| (it - value).abs() <= slack(value)),
            Self::Rounded(value, decimals) => {
                let round = |it: f64| (it * 10f64.powi(decimals)).round() / 10f64.powi(decimals);
                [-1.0, 1.0].iter().any(|side| number == Some(round(value + side * slack(value))))
            }
        }
    }
}

/// The times that a query covers.
pub struct Times {
    pub rows: RangeInclusive<Micros>,
    /// Its window's two ends as it names them, where `rows` may leave out the first, and go on past the last.
    pub ends: [Micros; 2],
}

impl Times {
    pub fn earlier(&self, seconds: i64) -> RangeInclusive<Micros> {
        self.rows.start() - seconds * SECOND..=self.ends[1] - seconds * SECOND
    }
}

/// `rows` are in the order of their turbines, sensors and times.
pub fn answer(
    fleet: &Fleet,
    query: &Query,
    times: &Times,
    rows: &[Row],
    tables: Option<Tables>,
) -> Vec<Vec<Expected>> {
    use Expected::{About, Exactly, Null, Rounded, Text, Time};
    let all = || rows.iter().copied();
    let of_sensor = |at: usize| all().filter(move |row| row.2 == query.sensors[at]);
    let name = |tag: Tag, row: &Row| tag.name(fleet, tag.of(fleet, row.1, row.2));
    let turbine = |row: &Row| Text(name(Tag::Turbine, row).into());
    let count = |rows: &[Row]| Exactly(rows.len() as f64);
    let keyed = |first, line: Option<&str>, last| {
        [Some(first), line.map(|it| Text(it.into())), Some(last)].into_iter().flatten().collect()
    };
    match query.shape {
        Shape::Joined(question) => tables.expect("a run with joined queries has them").answer(
            fleet,
            (query, question),
            times,
            rows,
        ),
        Shape::EventLog { event, rows: limit } => {
            let mut events = events(rows, event);
            events.sort_by_key(|(row, _)| Reverse(row.0));
            let shown = |(row, before): &(Row, f64)| {
                vec![Time(row.0), turbine(row), Exactly(row.3), Exactly(*before)]
            };
            events.iter().take(limit).map(shown).collect()
        }
        Shape::EventCounts { event, by } => {
            let groups = group(events(rows, event).into_iter().map(|it| it.0), |row| name(by, row));
            groups.iter().map(|(&key, rows)| vec![Text(key.into()), count(rows)]).collect()
        }
        Shape::LatestOfEach { highest } => {
            let mut latest = Vec::from_iter(series(rows).filter_map(<[Row]>::last));
            if let Some(limit) = highest {
                latest.sort_by(|a, b| b.3.partial_cmp(&a.3).expect("readings are finite"));
                latest.truncate(limit);
            }
            latest.iter().map(|row| vec![turbine(row), Time(row.0), Exactly(row.3)]).collect()
        }
        Shape::Newest { above, rows: limit } => {
            let mut rows = Vec::from_iter(all().filter(|row| above.is_none_or(|it| row.3 > it)));
            rows.sort_by_key(|row| Reverse(row.0));
            rows.iter()
                .take(limit)
                .map(|row| vec![Time(row.0), turbine(row), Exactly(row.3)])
                .collect()
        }
        Shape::Overlay { buckets, level, shift } => {
            let chart = |times: RangeInclusive<Micros>, shift| {
                group(all().filter(|row| times.contains(&row.0)), |row| {
                    start(buckets, row.0 + shift * SECOND)
                })
            };
            let (recent, earlier) =
                (chart(times.rows.clone(), 0), chart(times.earlier(shift), shift));
            let shown = |(time, rows): (&Micros, &Vec<Row>)| {
                let before = earlier.get(time).map_or(Null, |rows| About(measure(level, rows)));
                vec![bucket(buckets, *time), About(measure(level, rows)), before]
            };
            recent.iter().map(shown).collect()
        }
        Shape::Totals { buckets, by, divisor } => {
            let groups = group(all(), |row| (start(buckets, row.0), by.map(|tag| name(tag, row))));
            let shown = |((time, line), rows): (_, Vec<Row>)| {
                let total: f64 = series(&rows).map(|rows| measure(Level::Mean, rows)).sum();
                keyed(bucket(buckets, time), line, About(total / divisor))
            };
            groups.into_iter().map(shown).collect()
        }
        Shape::Calendar { period, zone, by, level, decimals } => {
            let start = start_of(period, zone);
            let groups = group(all(), |row| (start(row.0), by.map(|tag| name(tag, row))));
            let shown = |((time, line), rows): (_, Vec<Row>)| {
                keyed(Time(time), line, Rounded(measure(level, &rows), decimals))
            };
            groups.into_iter().map(shown).collect()
        }
        Shape::Lookup { by, level } => {
            let levels = series(rows).map(|rows| (0, rows[0].1, 0, measure(level, rows)));
            let groups = group(levels, |row| by.asset_name(by.of(fleet, row.1, 0)));
            groups
                .into_iter()
                .map(|(key, rows)| vec![Text(key), About(measure(Level::Mean, &rows))])
                .collect()
        }
        Shape::EveryBucket { seconds, level } => {
            let buckets = Buckets(seconds, Bucket::DateBin);
            let groups = group(all(), |row| start(buckets, row.0));
            let axis = (start(buckets, times.ends[0])..=times.ends[1])
                .step_by((seconds * SECOND) as usize);
            let level = |time| groups.get(&time).map_or(Null, |rows| About(measure(level, rows)));
            axis.map(|time| vec![Time(time), level(time)]).collect()
        }
        Shape::Bands { limits } => {
            let groups = group(all(), |row| 1 + limits.iter().filter(|&&it| row.3 >= it).count());
            groups.iter().map(|(&band, rows)| vec![Exactly(band as f64), count(rows)]).collect()
        }
        Shape::Union { buckets, level } => {
            let groups = group(all(), |row| (start(buckets, row.0), name(Tag::Sensor, row)));
            let shown = |((time, sensor), rows): (_, Vec<Row>)| {
                keyed(bucket(buckets, time), Some(sensor), About(measure(level, &rows)))
            };
            groups.into_iter().map(shown).collect()
        }
        Shape::Pair { by, level } => {
            let [a, b] = [0, 1].map(|at| group(of_sensor(at), |row| name(by, row)));
            let shown = |(key, rows): (&str, Vec<Row>)| {
                Some(vec![
                    Text(key.into()),
                    About(measure(level, &rows)),
                    About(measure(level, b.get(key)?)),
                ])
            };
            a.into_iter().filter_map(shown).collect()
        }
        Shape::Filled { seconds, level } => {
            let (buckets, [from, to], mut last) =
                (Buckets(seconds, Bucket::DateBin), times.ends, Null);
            let groups = group(all().filter(|row| row.0 < to), |row| start(buckets, row.0));
            let shown = |time| {
                last = groups.get(&time).map_or(last.clone(), |rows| About(measure(level, rows)));
                vec![Time(time), last.clone()]
            };
            (start(buckets, from)..to).step_by((seconds * SECOND) as usize).map(shown).collect()
        }
        Shape::Rises { by } => {
            let rise =
                |pair: &[Row]| pair[1].3 - if pair[1].3 < pair[0].3 { 0.0 } else { pair[0].3 };
            let shown = |(key, rows): (&str, Vec<Row>)| {
                vec![
                    Text(key.into()),
                    About(series(&rows).flat_map(|it| it.windows(2)).map(rise).sum()),
                ]
            };
            group(all(), |row| name(by, row)).into_iter().map(shown).collect()
        }
        Shape::DailyPeaks { zone } => {
            let start = start_of(Period::Day, zone);
            let shown = |((_, day), rows): (_, Vec<Row>)| {
                let peak =
                    rows.iter().fold(&rows[0], |peak, row| if row.3 > peak.3 { row } else { peak });
                vec![turbine(peak), Time(day), Time(peak.0), Exactly(peak.3)]
            };
            group(all(), |row| (row.1, start(row.0))).into_iter().map(shown).collect()
        }
        Shape::Quantiles { by, fraction } => {
            let shown = |(key, mut rows): (&str, Vec<Row>)| {
                rows.sort_by(|a, b| a.3.total_cmp(&b.3));
                let at = |fraction: f64| {
                    let rank = fraction * (rows.len() - 1) as f64;
                    let (below, above) = (rows[rank as usize].3, rows[rank.ceil() as usize].3);
                    About(below + (above - below) * rank.fract())
                };
                vec![Text(key.into()), at(0.5), at(fraction)]
            };
            group(all(), |row| name(by, row)).into_iter().map(shown).collect()
        }
        Shape::Extract => {
            let shown = |rows: Vec<Row>| {
                let value = |&sensor| {
                    rows.iter().find(|row| row.2 == sensor).map_or(Null, |row| Exactly(row.3))
                };
                [Time(rows[0].0), turbine(&rows[0])]
                    .into_iter()
                    .chain(query.sensors.iter().map(value))
                    .collect()
            };
            group(all(), |row| (row.0, row.1)).into_values().map(shown).collect()
        }
        Shape::Episodes { above, rows: limit } => {
            let runs = series(rows).flat_map(|rows| rows.split(|row| row.3 <= above));
            let mut runs = Vec::from_iter(runs.filter(|run| !run.is_empty()));
            runs.sort_by_key(|run| Reverse(run.len()));
            let shown = |run: &&[Row]| {
                vec![turbine(&run[0]), Time(run[0].0), Time(run[run.len() - 1].0), count(run)]
            };
            runs.iter().take(limit).map(shown).collect()
        }
        Shape::AfterEvents { above, seconds } => {
            let readings = group(of_sensor(1), |row| row.1);
            let shown = |(event, _): (Row, f64)| {
                let own = readings.get(&event.1)?;
                let place = |time| own.partition_point(|row| row.0 < time);
                let after = &own[place(event.0)..place(event.0 + seconds * SECOND)];
                let mean = (!after.is_empty()).then(|| measure(Level::Mean, after))?;
                Some(vec![turbine(&event), Time(event.0), About(mean), count(after)])
            };
            let events = events(&Vec::from_iter(of_sensor(0)), Event::RisePast(above));
            events.into_iter().filter_map(shown).collect()
        }
    }
}

fn group<K: Ord>(
    rows: impl Iterator<Item = Row>,
    key: impl Fn(&Row) -> K,
) -> BTreeMap<K, Vec<Row>> {
    let mut groups = BTreeMap::<K, Vec<Row>>::new();
    rows.for_each(|row| groups.entry(key(&row)).or_default().push(row));
    groups
}

fn series(rows: &[Row]) -> impl Iterator<Item = &[Row]> {
    rows.chunk_by(|a, b| (a.1, a.2) == (b.1, b.2))
}

/// Each with the value before it.
fn events(rows: &[Row], event: Event) -> Vec<(Row, f64)> {
    let steps = series(rows).flat_map(|rows| rows.windows(2)).map(|pair| (pair[1], pair[0].3));
    let happened = |&(row, before): &(Row, f64)| match event {
        Event::Change => row.3 != before,
        Event::RisePast(level) => row.3 > level && before <= level,
    };
    steps.filter(happened).collect()
}

fn measure(level: Level, rows: &[Row]) -> f64 {
    let values = || rows.iter().map(|row| row.3);
    match level {
        Level::Mean => values().sum::<f64>() / rows.len() as f64,
        Level::Least => values().fold(f64::INFINITY, f64::min),
        Level::Greatest => values().fold(f64::NEG_INFINITY, f64::max),
        Level::Range => measure(Level::Greatest, rows) - measure(Level::Least, rows),
    }
}

fn start(Buckets(seconds, _): Buckets, time: Micros) -> Micros {
    time - time.rem_euclid(seconds * SECOND)
}

fn bucket(Buckets(_, style): Buckets, start: Micros) -> Expected {
    match style {
        Bucket::DateBin => Expected::Time(start),
        Bucket::FloorOfEpoch => Expected::Exactly((start / SECOND) as f64),
    }
}

fn start_of(period: Period, zone: &str) -> impl Fn(Micros) -> Micros {
    let zone: Tz = zone.parse().expect("the grammar names places");
    move |time| {
        let local = zone.timestamp_nanos(time * 1_000);
        let day = match period {
            Period::Hour => {
                return (local.timestamp() - i64::from(local.minute() * 60 + local.second()))
                    * SECOND;
            }
            Period::Day => local.date_naive(),
            Period::Month => local.date_naive().with_day(1).expect("each month has one"),
        };
        zone.from_local_datetime(&day.and_time(NaiveTime::MIN)).unwrap().timestamp_micros()
    }
}

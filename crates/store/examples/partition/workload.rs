//! The log of one partition of the generated fleet, and the scans that its dashboards make.

use std::sync::Arc;

use anyhow::Result;
use arrow::array::Float64Array;
use trefoil_fleet::data::{Fleet, MODELS, Outbox, REGIONS};
use trefoil_model::{
    Assignment, Column, ColumnType, Filter, Function, Grid, Grouping, Keys, Measure, OnConflict,
    Rows, Stamp, Table, TableDefinition, Tag, TagColumn, TagSet, TimeRange, WriteId,
};
use trefoil_store::{Aggregate, Write};

use crate::Arguments;

pub const SECOND: i64 = 1_000_000;
/// A midnight.
pub const START: i64 = 20_833 * 86_400;
const COLUMNS: [&str; 7] = ["time", "region", "site", "model", "turbine", "sensor", "value"];

pub struct Query {
    pub name: &'static str,
    pub filter: Filter,
    pub columns: Vec<usize>,
    /// What its panel makes of the rows.
    pub grouping: Aggregate,
}

pub struct Workload {
    pub fleet: Fleet,
    pub table: Arc<Table>,
    pub writes: Vec<Write>,
    pub queries: Vec<Query>,
}

impl Workload {
    pub fn new(arguments: &Arguments) -> Result<Self> {
        let fleet = Fleet::new(arguments.seed, arguments.turbines, arguments.sites)?;
        let is_uneven = arguments.uneven_clocks;
        let fleet = if is_uneven { fleet.with_uneven_clocks(arguments.seed) } else { fleet };
        let mut outboxes: Vec<Outbox> = fleet.sites.iter().map(|_| Outbox::new(START)).collect();
        let mut writes = Vec::new();
        for round in 1..=arguments.seconds / arguments.write_seconds {
            let now = (START + round * arguments.write_seconds) * SECOND;
            for (site, outbox) in outboxes.iter_mut().enumerate() {
                let rows = rows(&fleet, site, outbox, now);
                let sequence = writes.len() as u64;
                let id = WriteId { writer: 1, sequence, settled_below: sequence };
                let jitter = (sequence.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 54) as i64;
                writes.push(Write {
                    id,
                    stamp: Stamp(now + site as i64 * SECOND / arguments.sites as i64 + jitter),
                    rows,
                });
            }
        }
        let queries = queries(&fleet, (START + arguments.seconds) * SECOND);
        Ok(Self { fleet, table: Arc::new(table()?), writes, queries })
    }
}

pub fn position(name: &str) -> usize {
    COLUMNS.iter().position(|&other| other == name).expect("a column")
}

pub fn table() -> Result<Table> {
    let names = |names: &[&str]| names.iter().map(|&name| name.to_owned()).collect();
    let ty = |name| match name {
        "time" => ColumnType::Timestamp,
        "value" => ColumnType::Float64,
        _ => ColumnType::Text,
    };
    Ok(Table::new(TableDefinition {
        name: "readings".into(),
        columns: COLUMNS.map(|name| Column { name: name.into(), ty: ty(name) }).into(),
        primary_key: names(&COLUMNS[..6]),
        layouts: vec![
            ("by_time".into(), names(&["time", "site"])),
            ("by_region".into(), names(&["region", "model", "time"])),
            ("by_sensor".into(), names(&["sensor", "model", "time"])),
        ],
        shard_by: names(&["site"]),
        ..TableDefinition::default()
    })?)
}

/// All that a site has to send by `now`.
pub fn rows(fleet: &Fleet, at: usize, outbox: &mut Outbox, now: i64) -> Rows {
    fn column<'a>(names: impl IntoIterator<Item = &'a str>, codes: Vec<u32>) -> TagColumn {
        TagColumn { dictionary: names.into_iter().map(Tag::from).collect(), codes }
    }

    let site = &fleet.sites[at];
    let sent = fleet.rows(at, &outbox.take(site, now));
    let turbines = &fleet.turbines[site.turbines.clone()];
    let widen = |codes: &[u16]| codes.iter().map(|&code| code.into()).collect();
    let models = sent.turbines.iter().map(|&at| turbines[usize::from(at)].model as u32).collect();
    let tags = vec![
        column([REGIONS[site.region]], vec![0; sent.times.len()]),
        column([site.name.as_str()], vec![0; sent.times.len()]),
        column(MODELS, models),
        column(turbines.iter().map(|turbine| turbine.name.as_str()), widen(&sent.turbines)),
        column(fleet.sensors.iter().map(|sensor| sensor.name.as_str()), widen(&sent.sensors)),
    ];
    let on_conflict = OnConflict::Update([Assignment::New].into());
    Rows {
        keys: Keys::new(&sent.times, tags),
        values: vec![Arc::new(Float64Array::from(sent.values))],
        on_conflict,
        rounded: Default::default(),
    }
}

fn queries(fleet: &Fleet, now: i64) -> Vec<Query> {
    let query = |name, seconds: i64, tags: &[(&str, &[&str])], columns: &[&str]| {
        let set = |values: &[&str]| TagSet::of(values.iter().map(|&value| value.into()));
        let tags = tags.iter().map(|&(tag, values)| (position(tag), set(values))).collect();
        let filter = Filter {
            time: TimeRange { first: now - seconds * SECOND, last: now },
            tags,
            ..Filter::default()
        };
        let (has, value) = (|name| columns.contains(&name), position("value"));
        let columns: Vec<usize> = columns.iter().map(|&name| position(name)).collect();
        let width = if has("sensor") { 10 * SECOND } else { 60 * SECOND };
        let measures = [
            Measure::of(Function::Mean, value),
            Measure::of(Function::Min, value),
            Measure::of(Function::Max, value),
        ];
        let grouping = Grouping {
            tags: columns.iter().copied().filter(|column| (1..value).contains(column)).collect(),
            grid: has("time").then_some(Grid { width, origin: 0 }),
            measures: measures.into_iter().filter(|_| has("value")).collect(),
            ..Grouping::default()
        };
        Query { name, filter, columns, grouping: grouping.into() }
    };
    let one = &fleet.turbines[fleet.turbines.len() / 2];
    let home = &fleet.sites[one.site];
    let site = ("site", &[home.name.as_str()][..]);
    let turbine = ("turbine", &[one.name.as_str()][..]);
    let region = ("region", &[REGIONS[home.region]][..]);
    let model = ("model", &[MODELS[one.model]][..]);
    let sensor = ("sensor", &["active_power_01"][..]);
    let sensors = ("sensor", &["energy_01", "oil_temp_02", "rotor_speed_01", "wind_speed_01"][..]);
    let mut past = query("all series, 10 s, half an hour ago", 1800, &[], &["site", "turbine"]);
    past.filter.time.last = past.filter.time.first + 10 * SECOND;
    vec![
        query("site and sensor, an hour", 3600, &[site, sensor], &["time", "value"]),
        query(
            "turbine, four sensors, an hour",
            3600,
            &[turbine, sensors],
            &["time", "sensor", "value"],
        ),
        query("site, 60 s", 60, &[site], &["sensor", "value"]),
        query("region and model, 10 min", 600, &[region, model], &["sensor", "value"]),
        query("sensor and model, an hour", 3600, &[sensor, model], &["turbine", "value"]),
        query("sensor, an hour", 3600, &[sensor], &["time", "value"]),
        query("all series, 10 s", 10, &[], &["site", "turbine"]),
        past,
        query("every value", now / SECOND, &[], &["value"]),
    ]
}

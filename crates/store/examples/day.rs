//! Measures long panels, from cold, on one partition that has a whole day and has been reopened.
//!
//! ```text
//! cargo run --release -p trefoil-store --example day -- [TURBINES]
//! ```
//!
//! Each series reports every five seconds, which is the least that gives it a summary a minute. So the
//! summaries are as many as the real fleet's, of a fifth of the rows. Segments are cut as a busy
//! partition's are, into five minutes each.

use std::sync::Arc;

use anyhow::Result;
use arrow::array::Float64Array;
use cpu_time::ThreadTime;
use trefoil_model::{
    Column, ColumnType, Filter, Function, Grid, Grouping, Keys, LogIndex, LogPosition, Measure,
    Rows, Stamp, Table, TableDefinition, Tag, TagColumn, TagSet, Term, WriteId,
};
use trefoil_store::{Cache, Options, Replica, Write};

const SECOND: i64 = 1_000_000;
const SENSORS: u32 = 120;
const FLUSHES: i64 = 288;
const REPORTS: i64 = 60;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

fn main() -> Result<()> {
    let turbines: u32 = std::env::args().nth(1).map_or(Ok(125), |count| count.parse())?;
    let (dir, table) = (tempfile::tempdir()?, Arc::new(table()?));
    let segment_bytes = (turbines * SENSORS) as usize * REPORTS as usize * 24 * 2;
    let options = Options { segment_bytes, ..Options::default() };
    let layout = table.layouts[0].clone();
    let open =
        || Replica::open_on_trust(dir.path(), table.clone(), layout.clone(), options.clone());

    let (replica, mut merging) = (open()?, 0.0);
    for report in 0..FLUSHES * REPORTS {
        let position = LogPosition { index: LogIndex(report as u64 + 1), term: Term(1) };
        replica.apply(position, Some(&write(report, turbines)))?;
        if (report + 1) % REPORTS == 0 {
            replica.flush()?;
        }
    }
    replica.come_to_rest();
    while let (true, took) = timed(|| replica.merge())? {
        merging += took;
    }
    let stats = replica.stats();
    println!("{} rows, {} segments, {} bytes", stats.rows, stats.segments, stats.bytes);
    println!("merging and rolling up: {merging:.0} ms");

    let filter = Filter { tags: [(2, TagSet::of([Tag::Integer(7)]))].into(), ..Filter::default() };
    println!("opening: {:.2} ms", timed(open)?.1);
    let replica = open()?;
    println!("the first estimate: {:.2} ms", timed(|| replica.view().estimate(&filter))?.1);
    for minutes in [1, 10, 60, 360, 1_440] {
        let grid = Some(Grid { width: minutes * 60 * SECOND, origin: 0 });
        let grouping = Grouping {
            grid,
            measures: vec![Measure::of(Function::Mean, 3)],
            ..Grouping::default()
        }
        .into();
        let replica = open()?;
        let panel = || {
            let (view, cache) = (replica.view(), Cache::new(0));
            let mut aggregation =
                view.aggregate(Stamp(i64::MAX - 1), &filter, &grouping, Some(&cache))?;
            while aggregation.step()?.is_none() {}
            anyhow::Ok(())
        };
        let (first, second) = (timed(panel)?.1, timed(panel)?.1);
        println!("one sensor by {minutes:>4} minutes: {first:6.2} ms, and then {second:6.2} ms");
    }
    Ok(())
}

/// What `work` returns, and its CPU time in milliseconds.
fn timed<T, E>(work: impl Fn() -> Result<T, E>) -> Result<(T, f64), E> {
    let start = ThreadTime::now();
    Ok((work()?, start.elapsed().as_secs_f64() * 1e3))
}

fn table() -> Result<Table> {
    use ColumnType::{Float64, Int32, Timestamp};
    let columns = [("time", Timestamp), ("turbine", Int32), ("sensor", Int32), ("value", Float64)];
    Ok(Table::new(TableDefinition {
        name: "readings".into(),
        columns: columns.map(|(name, ty)| Column { name: name.into(), ty }).into(),
        primary_key: ["time", "turbine", "sensor"].map(String::from).into(),
        layouts: vec![("by_sensor".into(), ["sensor", "time"].map(String::from).into())],
        ..TableDefinition::default()
    })?)
}

fn write(report: i64, turbines: u32) -> Write {
    let (time, all) = (report * 5 * SECOND, 0..turbines * SENSORS);
    let tag = |count: u32, code: fn(u32) -> u32| TagColumn {
        dictionary: (0..count.into()).map(Tag::Integer).collect(),
        codes: all.clone().map(code).collect(),
    };
    let tags = vec![tag(turbines, |id| id / SENSORS), tag(SENSORS, |id| id % SENSORS)];
    let value = |id: u32| (i64::from(id) + report * report % 31) as f64 / 10.0;
    let values = Arc::new(Float64Array::from_iter_values(all.clone().map(value)));
    let id = WriteId { writer: 1, sequence: report as u64, settled_below: report as u64 };
    let rows = Rows::new(Keys::new(&vec![time; all.len()], tags), vec![values]);
    Write { id, stamp: Stamp(time + 1), rows }
}

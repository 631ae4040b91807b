//! Measures one partition in each of its three layouts, on one thread, in CPU time.
//!
//! ```text
//! cargo run --release -p trefoil-store --example partition -- --help
//! ```

mod formulas;
mod live;
mod panels;
mod rebuild;
mod sights;
mod workload;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use arrow::array::AsArray;
use arrow::datatypes::Float64Type;
use clap::Parser;
use cpu_time::ThreadTime;
use trefoil_kernels::lanes::Isa;
use trefoil_model::{
    Filter, Layout, LogIndex, LogPosition, ReplicaStats, Stamp, Term, TimeRange, WriteId,
};
use trefoil_store::{Cache, Options, Replica, View, Write};

use crate::workload::{Query, Workload};

const RESENT_WRITES: usize = 24;
const REFRESH: i64 = 10_000_000;
const REFRESHES: i64 = 30;
/// For how long a spell's late rows are awaited.
const PATIENCE: Duration = Duration::from_secs(300);
const CACHE_BYTES: u64 = 64 << 20;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// The defaults are one of twelve shards of a thousand turbines, for an hour.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 83)]
    turbines: usize,
    #[arg(long, default_value_t = 6)]
    sites: usize,
    #[arg(long, default_value_t = 3600)]
    seconds: i64,
    /// Have the turbines of two sites in five keep their own time
    #[arg(long)]
    uneven_clocks: bool,
    /// The seconds of one site in each write: 1 for a live fleet, more for loading history
    #[arg(long, default_value_t = 1)]
    write_seconds: i64,
    /// Flush after this many seconds of stamps, even if the memtable is not yet large
    #[arg(long, default_value_t = 30)]
    flush_seconds: u64,
    #[arg(long, default_value_t = Options::default().block_rows)]
    block_rows: usize,
    /// Measure only the layout of this name
    #[arg(long)]
    layout: Option<String>,
    /// Measure only the queries whose names begin so
    #[arg(long, default_value = "")]
    query: String,
    /// Run each query this many times, and show the quickest
    #[arg(long, default_value_t = 5)]
    repeats: usize,
    /// Instead of scanning, have varied dashboards refresh during so many of the last seconds
    #[arg(long)]
    live: Option<i64>,
    /// The panels a second of the whole fleet, and the partitions like this one that it has
    #[arg(long, default_value_t = 300.0)]
    panel_rate: f64,
    #[arg(long, default_value_t = 12)]
    shards: usize,
    /// Have the dashboards ask so many copies of the partition in turn, as they do on a node, where less stays near the processor
    #[arg(long, default_value_t = 1)]
    copies: usize,
    /// Keep what has been written before the dashboards begin in this folder, or take it from there
    #[arg(long)]
    history: Option<PathBuf>,
    /// Let two days pass after loading, so that the rows are stored for their size
    #[arg(long)]
    aged: bool,
    /// Only apply, flush and merge
    #[arg(long)]
    load_only: bool,
    /// Instead of scanning, write everything again with other values
    #[arg(long)]
    correct: bool,
    /// Instead of scanning, rebuild each other layout from each one
    #[arg(long)]
    rebuild: bool,
    /// Instead of scanning, time first sights, of rows in files and of those in the memtable
    #[arg(long)]
    sights: bool,
    /// The instructions to use, if not the quickest: `avx2` or `portable`
    #[arg(long)]
    vectors: Option<String>,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if let Some(name) = &arguments.vectors {
        Isa::all().find(|it| it.name() == name).context("this processor lacks those")?.choose();
    }
    if let Some(seconds) = arguments.live {
        return live::measure(&arguments, seconds);
    }
    let workload = Workload::new(&arguments)?;
    let mut digests = Vec::new();
    for layout in &workload.table.layouts {
        if arguments.layout.as_ref().is_some_and(|name| *name != layout.name) {
            continue;
        }
        let dir = tempfile::tempdir()?;
        let options = Options { block_rows: arguments.block_rows, ..Options::default() };
        let replica =
            Replica::open(dir.path(), Arc::clone(&workload.table), layout.clone(), options)?;
        let age = Duration::from_secs(arguments.flush_seconds);
        load(&replica, layout, &workload.writes, age, !arguments.sights)?;
        if arguments.aged {
            grow_old(&replica)?;
        }
        if arguments.sights {
            sights::measure(&replica.view(), &workload.fleet, &arguments)?;
            continue;
        }
        if arguments.correct {
            load(&replica, layout, &corrections(&workload), age, true)?;
        }
        if arguments.load_only || arguments.correct {
            continue;
        }
        if arguments.rebuild {
            let mut others =
                workload.table.layouts.iter().filter(|other| other.name != layout.name);
            others.try_for_each(|lost| rebuild::measure(&replica, &workload.table, lost))?;
            continue;
        }
        println!(
            "  {:<34}{:>10}{:>8}{:>13}{:>10}{:>12}{:>10}{:>12}",
            "query",
            "rows",
            "blocks",
            "estimate us",
            "scan ms",
            "grouped ms",
            "cold ms",
            "refresh ms"
        );
        for query in
            workload.queries.iter().filter(|query| query.name.starts_with(&arguments.query))
        {
            measure(&replica.view(), query, arguments.repeats)?;
        }
        resend(&replica, &workload)?;
        digests.push(replica.view().audit()?);
    }
    ensure!(digests.iter().all(|audit| *audit == digests[0]), "the layouts disagree");
    Ok(())
}

/// Runs `work`, and adds its CPU time to `total`.
fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = ThreadTime::now();
    let outcome = work();
    *total += start.elapsed();
    outcome
}

/// The least CPU time that `work` takes, and what it returns.
fn quickest<T>(repeats: usize, work: impl Fn() -> Result<T>) -> Result<(Duration, T)> {
    let (mut least, mut outcome) = (Duration::MAX, work()?);
    for _ in 0..repeats {
        let mut time = Duration::ZERO;
        outcome = timed(&mut time, &work)?;
        least = least.min(time);
    }
    Ok((least, outcome))
}

fn load(
    replica: &Replica,
    layout: &Layout,
    writes: &[Write],
    age: Duration,
    comes_to_rest: bool,
) -> Result<()> {
    let [mut encoding, mut decoding, mut applying, mut flushing, mut merging] = [Duration::ZERO; 5];
    let (mut flushed, mut packing, mut most_packed) = (writes[0].stamp, Duration::ZERO, 0);
    let mut logged = 0;
    for (index, write) in (replica.applied().index.0 + 1..).zip(writes) {
        let position = LogPosition { index: LogIndex(index), term: Term(1) };
        let encoded = timed(&mut encoding, || write.rows.encode())?;
        let (id, stamp, part) = (write.id, write.stamp, &encoded);
        logged += encoded.size();
        if !timed(&mut applying, || replica.apply_sheets(position, (id, stamp), part, stamp))? {
            let decoded = Write { rows: timed(&mut decoding, || encoded.decode())?, ..*write };
            timed(&mut applying, || replica.apply(position, Some(&decoded)))?;
        }
        if replica.wants_flush() || write.stamp >= flushed.plus(age) {
            flushed = write.stamp;
            timed(&mut packing, || replica.pack())?;
            most_packed = most_packed.max(replica.packed_bytes());
            while timed(&mut flushing, || replica.settle(Some(PATIENCE)))? {}
            while timed(&mut merging, || replica.merge())? {}
        }
    }
    if comes_to_rest {
        timed(&mut flushing, || replica.flush())?;
        replica.come_to_rest();
    }
    while timed(&mut merging, || replica.merge())? {}
    let stats = replica.stats();
    let each = |time: Duration| time.as_nanos() as f64 / stats.rows as f64;
    let bytes = stats.bytes as f64 / stats.rows as f64;
    let ReplicaStats { rows, series, segments, .. } = stats;
    println!(
        "{}: {rows} rows, {series} series, {segments} segments, {bytes:.3} bytes a row",
        layout.name
    );
    let [encoding, decoding, applying, packing, flushing, merging] =
        [encoding, decoding, applying, packing, flushing, merging].map(each);
    print!("  ns a row: encode {encoding:.1}, decode {decoding:.1}, apply {applying:.1}, ");
    println!("pack {packing:.1}, flush {flushing:.1}, merge {merging:.1}");
    println!("  in the log: {:.2} bytes a row", logged as f64 / rows as f64);
    println!("  packed at most: {:.1} MB", most_packed as f64 / 1e6);
    Ok(())
}

fn grow_old(replica: &Replica) -> Result<()> {
    replica.set_time((workload::START + 3 * 86_400) * workload::SECOND);
    let mut time = Duration::ZERO;
    while timed(&mut time, || replica.merge())? {}
    let ReplicaStats { rows, bytes, segments, .. } = replica.stats();
    let [bytes, time] = [bytes as f64, time.as_nanos() as f64].map(|it| it / rows as f64);
    println!("  when old: {segments} segments, {bytes:.3} bytes a row, for {time:.1} ns a row");
    Ok(())
}

/// All the writes again, a millisecond apart, with every value changed.
fn corrections(workload: &Workload) -> Vec<Write> {
    let last = workload.writes[workload.writes.len() - 1].stamp;
    let correct = |(sequence, write): (u64, &Write)| {
        let (mut rows, stamp) = (write.rows.clone(), Stamp(last.0 + 1000 * sequence as i64));
        let changed = |value: f64| if value == 0.0 { 1.0 } else { 2.0 * value };
        let values = rows.values[0].as_primitive::<Float64Type>();
        rows.values[0] = Arc::new(values.unary::<_, Float64Type>(changed));
        Write { id: WriteId { writer: 2, sequence, settled_below: sequence }, stamp, rows }
    };
    (1..).zip(&workload.writes).map(correct).collect()
}

/// Sends some old writes again as they were, and then others with every value changed.
fn resend(replica: &Replica, workload: &Workload) -> Result<()> {
    let mut stamp = workload.writes[workload.writes.len() - 1].stamp;
    let mut old = workload.writes[workload.writes.len() / 4..].iter();
    for (name, change) in [("repeated", 0.0), ("replaced", 1.0)] {
        let (mut time, mut rows) = (Duration::ZERO, 0);
        for write in old.by_ref().take(RESENT_WRITES) {
            let position =
                LogPosition { index: LogIndex(replica.applied().index.0 + 1), term: Term(1) };
            stamp.0 += 1;
            let id = WriteId { writer: 0, sequence: position.index.0, settled_below: 0 };
            let mut write = Write { id, stamp, rows: write.rows.clone() };
            let values = write.rows.values[0].as_primitive::<Float64Type>();
            write.rows.values[0] = Arc::new(values.unary::<_, Float64Type>(|value| value + change));
            timed(&mut time, || replica.apply(position, Some(&write)))?;
            rows += write.rows.len();
        }
        let (each, whole) = (time.as_nanos() as f64 / rows as f64, time / RESENT_WRITES as u32);
        println!("  old rows {name}: {each:.0} ns a row, {whole:.1?} a write");
    }
    Ok(())
}

fn measure(view: &View, query: &Query, repeats: usize) -> Result<()> {
    let (estimating, estimate) = quickest(repeats, || Ok(view.estimate(&query.filter)?))?;
    let (scanning, rows) = quickest(repeats, || {
        let batches =
            view.scan(Stamp(i64::MAX), &query.filter, &query.columns)?.into_iter().flatten();
        batches.map(|batch| Ok(batch?.num_rows())).sum::<Result<usize>>()
    })?;
    // A panel without shortcuts, with an empty cache, and refreshed every ten seconds for a while.
    let panel = |cache: Option<&Cache>, refreshes_ago: i64| {
        let TimeRange { first, last } = query.filter.time;
        let shift = refreshes_ago * REFRESH + REFRESH / 2;
        let time = TimeRange { first: first - shift, last: last - shift };
        let filter = Filter { time, ..query.filter.clone() };
        let mut aggregation = view.aggregate(Stamp(i64::MAX), &filter, &query.grouping, cache)?;
        while aggregation.step()?.is_none() {}
        Ok(())
    };
    let (grouped, ()) = quickest(repeats, || panel(None, 0))?;
    let (cold, ()) = quickest(repeats, || panel(Some(&Cache::new(CACHE_BYTES)), 0))?;
    let (cache, mut refreshing) = (Cache::new(CACHE_BYTES), Duration::ZERO);
    panel(Some(&cache), REFRESHES)?;
    for ago in (0..REFRESHES).rev() {
        timed(&mut refreshing, || panel(Some(&cache), ago))?;
    }
    println!(
        "  {:<34}{rows:>10}{:>8}{:>13.1}{:>10.3}{:>12.3}{:>10.3}{:>12.3}",
        query.name,
        estimate.blocks,
        estimating.as_secs_f64() * 1e6,
        scanning.as_secs_f64() * 1e3,
        grouped.as_secs_f64() * 1e3,
        cold.as_secs_f64() * 1e3,
        refreshing.as_secs_f64() * 1e3 / REFRESHES as f64,
    );
    Ok(())
}

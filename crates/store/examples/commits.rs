//! Measures what transactions cost one replica: publishing a large commit, with and without preparing it, and making a branch.
//!
//! ```text
//! cargo run --release -p trefoil-store --example commits -- [MILLIONS OF ROWS]
//! ```

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use arrow::array::Float64Array;
use rand::prelude::*;
use tempfile::TempDir;
use trefoil_model::{
    Column, ColumnType, Filter, Keys, LogIndex, LogPosition, NodeId, Part, PartChange, PartNumbers,
    Rows, Stamp, Table, TableDefinition, Tag, TagColumn, TagSet, Term, TransactionId, WriteId,
};
use trefoil_store::{Options, Publish, Replica, Write};

const SECOND: i64 = 1_000_000;
const SENSORS: u32 = 100;
const SERIES: u32 = 10_000;
const ROWS_IN_A_PART: usize = 500_000;
const TRANSACTION: TransactionId = TransactionId { began: Stamp(1), node: NodeId(1) };

/// A second and a series.
type Key = (u32, u32);

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

fn main() -> Result<()> {
    let millions: u32 = std::env::args().nth(1).map_or(Ok(10), |count| count.parse())?;
    let seconds = 0..millions * 1_000_000 / SERIES;
    let by_time =
        Vec::from_iter(seconds.flat_map(|second| (0..SERIES).map(move |it| (second, it))));
    let (mut by_series, mut shuffled) = (by_time.clone(), by_time.clone());
    by_series.sort_unstable_by_key(|&(second, series)| (series, second));
    shuffled.shuffle(&mut StdRng::seed_from_u64(1));
    for (order, keys) in [("by time", by_time), ("by series", by_series), ("shuffled", shuffled)] {
        for prepares in [false, true] {
            let bench = Bench::new()?;
            let (new, again) =
                (bench.commit(&keys, 0.0, prepares)?, bench.commit(&keys, 0.5, prepares)?);
            println!("preparing + publishing, {order}: new rows {new}, changed rows {again}");
        }
    }
    for series in [1_000, 10_000, 100_000, 1_000_000] {
        Bench::new()?.branches(series)?;
    }
    Ok(())
}

struct Bench {
    replica: Replica,
    _dir: TempDir,
}

impl Bench {
    fn new() -> Result<Self> {
        use ColumnType::{Float64, Int32, Timestamp};
        let columns =
            [("time", Timestamp), ("turbine", Int32), ("sensor", Int32), ("value", Float64)];
        let table = Arc::new(Table::new(TableDefinition {
            name: "readings".into(),
            columns: columns.map(|(name, ty)| Column { name: name.into(), ty }).into(),
            primary_key: ["time", "turbine", "sensor"].map(String::from).into(),
            layouts: vec![("by_sensor".into(), ["sensor", "time"].map(String::from).into())],
            ..TableDefinition::default()
        })?);
        let (dir, layout) = (tempfile::tempdir()?, table.layouts[0].clone());
        Ok(Self {
            replica: Replica::open(dir.path(), table, layout, Options::default())?,
            _dir: dir,
        })
    }

    fn next(&self) -> LogPosition {
        LogPosition { index: LogIndex(self.replica.applied().index.0 + 1), term: Term(1) }
    }

    fn next_stamp(&self) -> Stamp {
        Stamp(self.replica.view().last_write().0.max(0) + SECOND)
    }

    fn stage(&self, number: u32, rows: &Rows) -> Result<()> {
        let part = Part { number, change: PartChange::Rows(rows.encode()?), guard: None };
        Ok(self.replica.stage(self.next(), TRANSACTION, &[part])?)
    }

    /// How long preparing and publishing take. As in a node, another thread flushes, and a full memtable waits for that.
    fn commit(&self, keys: &[Key], offset: f64, prepares: bool) -> Result<String> {
        let mut parts = PartNumbers::default();
        for (number, keys) in (0..).zip(keys.chunks(ROWS_IN_A_PART)) {
            self.stage(number, &rows(keys, offset))?;
            parts.push(number);
        }
        self.replica.flush()?;
        let began = Instant::now();
        if prepares {
            self.replica.prepare((TRANSACTION, &parts), self.next_stamp(), || true)?;
        }
        let preparing = began.elapsed();
        let (replica, is_done) = (&self.replica, AtomicBool::new(false));
        let (at, stamp, pause) =
            (self.next(), Stamp(self.next_stamp().0 + SECOND), Duration::from_millis(1));
        std::thread::scope(|threads| {
            threads.spawn(|| {
                while !is_done.load(Relaxed) {
                    match replica.wants_flush() {
                        true => drop(replica.flush().expect("it flushes")),
                        false => std::thread::sleep(pause),
                    }
                }
            });
            let publish = Publish { transaction: TRANSACTION, stamp, parts: &parts, tables: &[] };
            let began = Instant::now();
            while !replica.publish_next(at, publish).expect("it publishes") {
                while replica.is_full() {
                    std::thread::sleep(pause);
                }
            }
            is_done.store(true, Relaxed);
            Ok(format!("{preparing:.2?} + {:.2?}", began.elapsed()))
        })
    }

    /// Times a branch with one row, and a scan of that row's series. Half of the replica's four million rows
    /// are in a segment, the others are in its memtable, and most of them are newer than the old snapshot.
    fn branches(&self, series: u32) -> Result<()> {
        let (seconds, mut old) = (4_000_000 / series, None);
        for second in 0..seconds {
            let (sequence, stamp) =
                (second.into(), self.next_stamp().min(Stamp(600 * SECOND + i64::from(second))));
            let id = WriteId { writer: 1, sequence, settled_below: sequence };
            let rows = rows(&Vec::from_iter((0..series).map(|it| (second, it))), 0.0);
            self.replica.apply(self.next(), Some(&Write { id, stamp, rows }))?;
            old.get_or_insert(stamp);
            if second + 1 == seconds / 2 {
                self.replica.flush()?;
            }
        }
        self.stage(0, &rows(&[(0, 5)], 0.5))?;
        self.stage(1, &rows(&[(0, series + 5)], 0.5))?;
        let view = self.replica.view();
        let time = |part: u32, snapshot: Stamp| -> Result<Duration> {
            let turbine = Tag::Integer((part * series / SENSORS).into());
            let tags = [(1, TagSet::of([turbine])), (2, TagSet::of([Tag::Integer(5)]))].into();
            let (filter, mut times) = (Filter { tags, ..Filter::default() }, Vec::new());
            for _ in 0..21 {
                let began = Instant::now();
                let mut branch = view.branch(TRANSACTION, snapshot)?;
                branch.extend(&self.replica, &view, &PartNumbers::from_iter([part]))?;
                let batches = branch.view().scan(snapshot, &filter, &[3])?.into_iter().flatten();
                anyhow::ensure!(
                    batches.collect::<Result<Vec<_>, _>>()?.iter().any(|it| it.num_rows() > 0)
                );
                drop(branch);
                times.push(began.elapsed());
            }
            times.sort();
            Ok(times[times.len() / 2])
        };
        let (now, old) = (view.last_write(), old.expect("there was a write"));
        let (changed, at_old, new) = (time(0, now)?, time(0, old)?, time(1, now)?);
        println!(
            "a branch of {series} series: a changed row {changed:.2?}, at an old snapshot {at_old:.2?}, a new series {new:.2?}"
        );
        Ok(())
    }
}

fn rows(keys: &[Key], offset: f64) -> Rows {
    let tag = |code: fn(u32) -> u32| {
        let codes = Vec::from_iter(keys.iter().map(|it| code(it.1)));
        let dictionary = (0..=codes.iter().copied().max().unwrap_or(0).into()).map(Tag::Integer);
        TagColumn { dictionary: dictionary.collect(), codes }
    };
    let times = Vec::from_iter(keys.iter().map(|it| i64::from(it.0) * SECOND));
    let value =
        |&(second, series): &Key| f64::from(series + second % 31 * (second % 7)) / 4.0 + offset;
    let values = Arc::new(Float64Array::from_iter_values(keys.iter().map(value)));
    Rows::new(Keys::new(&times, vec![tag(|it| it / SENSORS), tag(|it| it % SENSORS)]), vec![values])
}

//! Long runs, as machines make them: with clocks of their own, gaps, late writes and corrections.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::prelude::*;
use trefoil_model::ColumnType::{Float64, Int32, Int64, Text, Timestamp};
use trefoil_model::{Filter, Stamp, Table, Tag, TagSet, TimeRange};
use trefoil_store::{Options, Reads, Replica};

use crate::histories::seeds;
use crate::model::{Cell, EPOCH, Model, Row, SECOND, open, scan, stage, table};

/// How the machines of a fleet report.
#[derive(Clone, Copy)]
pub struct Habits {
    pub machines: i64,
    pub sensors: i64,
    /// The chance that a reading is missing.
    pub loss: f64,
    /// Whether each machine stamps each second's readings with a millisecond of its own.
    pub is_uneven: bool,
    /// The chance that a write comes late, and that it corrects an earlier row.
    pub disorder: f64,
}

/// A table of machines and their sensors, with so many of four kinds of value.
pub fn machines(values: usize) -> Arc<Table> {
    let key = [("time", Timestamp), ("machine", Int32), ("sensor", Int32)];
    let all = [("level", Float64), ("count", Int64), ("note", Text), ("noise", Float64)];
    let layouts: [(_, &[_]); 3] =
        [("x", &["time"]), ("y", &["machine", "time"]), ("z", &["sensor", "time"])];
    table(&[&key, &all[..values]].concat(), 3, &layouts)
}

/// Appends a write for each machine in each of some seconds.
pub fn report(model: &mut Model, habits: Habits, seconds: Range<i64>, rng: &mut StdRng) {
    let (width, mut sent, mut late) = (model.table.columns.len(), Vec::<Row>::new(), Vec::new());
    for (second, machine) in seconds.flat_map(|it| (0..habits.machines).map(move |at| (it, at))) {
        let offset = if habits.is_uneven { rng.random_range(0..1000) * 1000 } else { 0 };
        let mut rows = Vec::new();
        for sensor in 0..habits.sensors {
            // The last sensor reports at a tenth of the rate.
            if rng.random_bool(habits.loss) || sensor + 1 == habits.sensors && second % 10 != 0 {
                continue;
            }
            let key = [EPOCH + second * SECOND + offset, machine, sensor].map(Cell::Integer);
            let level = (100 * sensor + second / 9 + rng.random_range(0..3)) as f64 / 10.0;
            let level = match rng.random_bool(habits.disorder / 4.0) {
                true => [Cell::Null, Cell::double(f64::NAN)].choose(rng).unwrap().clone(),
                false => Cell::double(level),
            };
            let note = Cell::Text(format!("state {}", second / 50));
            let values = [level, Cell::Integer(7 * second), note, Cell::double(rng.random())];
            rows.push(key.into_iter().chain(values).take(width).collect::<Row>());
        }
        sent.extend(rows.iter().cloned());
        // Some rows are corrected several times.
        let recent = &sent[sent.len().saturating_sub(*[3, 9999].choose(rng).unwrap())..];
        if let Some(old) = recent.choose(rng).filter(|_| rng.random_bool(habits.disorder)) {
            rows.push([&old[..3], &[Cell::double(rng.random())], &old[4..]].concat());
        }
        if rng.random_bool(habits.disorder / 4.0) {
            late.push(rows);
            continue;
        }
        model.write(SECOND / habits.machines, &rows);
        late.pop_if(|_| rng.random_bool(0.1)).into_iter().for_each(|rows| model.write(1, &rows));
    }
}

fn settle(replica: &Replica) {
    replica.flush().unwrap();
    replica.come_to_rest();
    while replica.merge().unwrap() {}
}

#[test]
fn any_part_of_any_run_is_read_as_it_was_at_any_stamp() {
    for seed in seeds(0..6) {
        println!("seed {seed}");
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut table = Table::clone(&machines(1 + seed as usize % 3));
        table.layouts[1].grain = [None, Some(Duration::from_secs(77))][seed as usize % 2];
        let mut model = Model::new(&Arc::new(table));
        let (loss, is_uneven) = (*[0.0, 0.03, 0.4].choose(rng).unwrap(), seed % 3 > 0);
        let habits = Habits { machines: 3, sensors: 6, loss, is_uneven, disorder: 0.1 };
        report(&mut model, habits, 0..330, rng);
        // The smaller makes the writer take a few series at a time.
        let (block_rows, segment_bytes) = *[(4096, 1 << 30), (300, 200_000)].choose(rng).unwrap();
        let options = Options { block_rows, segment_bytes, ..Options::default() };

        let dirs = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let replicas =
            [0, 1, 2].map(|at| open(dirs[at].path(), &model.table, at, &options).unwrap());
        for replica in &replicas[..2] {
            for entries in 1..=model.log.len() {
                model.apply(replica, entries);
                if rng.random_bool(0.01) {
                    replica.flush().unwrap();
                }
            }
        }
        settle(&replicas[1]);
        replicas[2].install(stage(&replicas[0].checkpoint().unwrap()).path()).unwrap();
        settle(&replicas[2]);

        for view in replicas.iter().map(Replica::view) {
            assert_eq!(view.audit().unwrap(), replicas[0].view().audit().unwrap());
            for _ in 0..12 {
                let stamp =
                    model.stamp_at(rng.random_range(1..=2 * model.log.len()).min(model.log.len()));
                let first = EPOCH + rng.random_range(-9..330) * SECOND + rng.random_range(-1..=1);
                let last = first + [0, SECOND / 2, 7 * SECOND, 200 * SECOND].choose(rng).unwrap();
                let tag =
                    (rng.random_range(1..=2), TagSet::of([Tag::Integer(rng.random_range(0..3))]));
                let tags = rng.random_bool(0.5).then_some(tag).into_iter().collect();
                let filter = Filter { time: TimeRange { first, last }, tags, ..Filter::default() };
                model.check(&view, stamp, &filter, &Vec::from_iter(0..model.table.columns.len()));
            }
        }
    }
}

/// A settled replica of five minutes of orderly machines.
fn settled(values: usize, layout: usize, is_uneven: bool) -> (Model, Replica, tempfile::TempDir) {
    let (mut model, dir) = (Model::new(&machines(values)), tempfile::tempdir().unwrap());
    let habits = Habits { machines: 4, sensors: 60, loss: 0.03, is_uneven, disorder: 0.0 };
    report(&mut model, habits, 0..300, &mut StdRng::seed_from_u64(1));
    // The writer takes the sensors a few at a time, as it does those of a large partition.
    let options = Options { segment_bytes: 8 << 20, ..Options::default() };
    let replica = open(dir.path(), &model.table, layout, &options).unwrap();
    model.catch_up(&replica);
    settle(&replica);
    (model, replica, dir)
}

#[test]
fn a_machines_clock_is_stored_once_for_all_its_sensors_in_every_layout() {
    for layout in [0, 2] {
        let [even, uneven] = [false, true].map(|it| settled(1, layout, it).1.stats());
        assert!(even.bytes < even.rows * 3 / 5, "{even:?}");
        // Ten bits for the time of each row would be 1.25 bytes.
        assert!(uneven.bytes < even.bytes + even.rows / 10, "{even:?} {uneven:?}");
    }
}

#[test]
fn a_scan_reads_only_the_columns_and_the_series_that_it_wants() {
    let (model, replica, _dir) = settled(4, 2, true);
    let bytes_for = |filter: &Filter, columns: &[usize]| {
        let before = Reads::of_this_thread();
        scan(&model.table, &replica.view(), Stamp(i64::MAX), filter, columns).unwrap();
        (Reads::of_this_thread() - before).bytes
    };
    let (all, file) = (Filter::default(), replica.stats().bytes);
    let one = Filter { tags: [(2, TagSet::of([Tag::Integer(7)]))].into(), ..all.clone() };
    assert!(bytes_for(&all, &[3]) < file / 10);
    assert!((file * 3 / 4..file).contains(&bytes_for(&all, &[6])));
    assert!(bytes_for(&one, &[3, 4, 5, 6]) < file / 10);
}

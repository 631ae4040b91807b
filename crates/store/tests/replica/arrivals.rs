//! Batches that come after their tiles were cached.

use std::sync::Arc;
use std::time::Duration;

use rand::prelude::*;
use trefoil_model::ColumnType::{Float64, Int32, Timestamp};
use trefoil_model::{Deletion, Filter, Function, Grid, Grouping, Measure, Stamp, Table, TimeRange};
use trefoil_store::{Cache, Options, Replica};

use crate::aggregates::{aggregate, rows};
use crate::groupings::{by, expected, panel};
use crate::histories::seeds;
use crate::model::{Cell, EPOCH, Model, Row, SECOND, open, table};
use crate::random::Random;
use crate::strips::{reading, time_of};

const SITES: i64 = 3;
const MACHINES: i64 = 9;
const SENSORS: i64 = 5;

fn readings() -> Arc<Table> {
    let columns = [("time", Timestamp), ("machine", Int32), ("sensor", Int32), ("double", Float64)];
    table(&columns, 3, &[])
}

/// Small batches then make frames.
fn options() -> Options {
    Options { block_rows: 64, ..Options::default() }
}

/// Without a `clock`, every machine reports on the whole second.
fn batch(clock: Option<u64>, site: i64, second: i64, rng: &mut StdRng) -> Vec<Row> {
    let mut all = Vec::new();
    for machine in site * MACHINES..(site + 1) * MACHINES {
        let time = clock.map(|it| time_of(it, machine, second, rng));
        let Some(time) = time.unwrap_or(Some(EPOCH + second * SECOND)) else { continue };
        all.extend((0..SENSORS).map(|it| reading(time, machine, it, false, rng)[..4].to_vec()));
    }
    all
}

/// Holds an answer against the model, and returns the blocks that were read for it.
fn check(
    (model, replica, cache): (&Model, &Replica, &Cache),
    (stamp, time): (Stamp, TimeRange),
    grouping: &Grouping,
) -> u64 {
    model.catch_up(replica);
    let filter = Filter { time, ..Filter::default() };
    let (totals, blocks) =
        aggregate(&replica.view(), stamp, &filter, grouping, Some(cache)).unwrap();
    let expected = expected(model, stamp, &filter, grouping);
    assert_eq!(rows(totals, &model.table, grouping), expected, "{filter:?} {grouping:?}");
    blocks
}

#[test]
fn a_late_batch_is_all_that_is_read_unless_it_replaces_rows_or_has_left_the_memtable() {
    let (mut model, dir) = (Model::new(&readings()), tempfile::tempdir().unwrap());
    let replica = open(dir.path(), &model.table, 0, &options()).unwrap();
    let (rng, cache, late) = (&mut StdRng::seed_from_u64(1), Cache::new(1 << 20), [33, 44]);
    for second in 0..70 {
        for site in (0..SITES).filter(|&site| site > 0 || !late.contains(&second)) {
            model.write(SECOND / SITES + 1, &batch(None, site, second, rng));
        }
    }
    model.write(9 * SECOND, &[]);
    let grouping =
        by(vec![2], None, [Function::Sum, Function::Max].map(|it| Measure::of(it, 3)).into());
    let time = TimeRange { first: EPOCH, last: EPOCH + 60 * SECOND - 1 };
    let blocks = |model: &Model| check((model, &replica, &cache), (model.stamp(), time), &grouping);
    assert!(blocks(&model) > 100);
    model.write(1, &batch(None, 0, late[0], rng));
    assert_eq!([blocks(&model), blocks(&model)], [1, 0]);
    model.write(1, &batch(None, 0, late[0], rng));
    assert!(blocks(&model) > 20);
    model.write(1, &batch(None, 0, late[1], rng));
    model.catch_up(&replica);
    replica.flush().unwrap();
    assert!(blocks(&model) > 0);
}

#[test]
fn refreshes_give_the_bits_of_a_scan_whatever_happens_to_late_batches() {
    for seed in seeds(0..8) {
        println!("seed {seed}");
        let (mut random, mut model) = (Random::new(seed), Model::new(&readings()));
        let (dir, cache) = (tempfile::tempdir().unwrap(), Cache::new(16 << 20));
        let replica = open(dir.path(), &model.table, 0, &options()).unwrap();
        let mut panels = Vec::from_iter((0..3).map(|_| panel(&mut random, &model.table).1));
        let extremes = [Function::Mean, Function::Min, Function::Last].map(|it| Measure::of(it, 3));
        let grid = Some(Grid { width: 7 * SECOND, origin: 0 });
        panels.extend([by(vec![1], None, extremes.into()), by(vec![2], grid, extremes.into())]);
        let (rng, mut late, mut sent) = (&mut random.rng, Vec::new(), Vec::<Row>::new());
        // A spell ends on the way.
        model.write(242 * SECOND, &[]);
        for second in 240..380 {
            let mut writes =
                Vec::from_iter((0..SITES).map(|it| batch(Some(seed % 4), it, second, rng)));
            late.extend(writes.extract_if(.., |_| rng.random_bool(0.15)));
            writes.extend(late.extract_if(.., |_| rng.random_bool(0.1)));
            sent.extend(writes.iter().flatten().cloned());
            // Most corrections are of what has just come, and some come with it.
            for count in [1, 1, 40].into_iter().filter(|_| second % 3 == 0) {
                let recent = &sent[sent.len().saturating_sub(*[40, 3_000].choose(rng).unwrap())..];
                let Some(mut row) = recent.choose(rng).cloned() else { continue };
                row[3] = Cell::double(rng.random_range(-100..900).into());
                match writes.last_mut().filter(|_| rng.random_bool(0.2)) {
                    Some(last) => last.push(row),
                    None => writes.extend(rng.random_bool(0.3).then(|| vec![row; count])),
                }
            }
            let before = model.stamp();
            writes.iter().for_each(|rows| model.write(1, rows));
            model.write(SECOND, &[]);
            model.catch_up(&replica);
            match rng.random_range(0..100) {
                0..8 => _ = replica.pack().unwrap(),
                8 => _ = replica.settle(Some(Duration::ZERO)).unwrap(),
                9 => _ = replica.flush().unwrap(),
                10 => {
                    let first = EPOCH + (second - rng.random_range(0..20)) * SECOND;
                    let time = TimeRange { first, last: first + SECOND };
                    model.delete(1, Deletion { time, ..Deletion::default() }, 2);
                }
                _ => {}
            }
            let stamp = if rng.random_bool(0.1) { before } else { model.stamp() };
            let first = EPOCH + (second - 110) * SECOND + 123;
            let asked = (stamp, TimeRange { first, last: i64::MAX });
            check((&model, &replica, &cache), asked, panels.choose(rng).unwrap());
        }
    }
}

//! Series side by side, with every kind of clock, held against the model's rows.

use rand::prelude::*;
use trefoil_model::ColumnType::{Float32, Float64, Int32, Int64, Timestamp};
use trefoil_model::{Filter, Grid, TimeRange};
use trefoil_store::{Cache, Options};

use crate::aggregates::{aggregate, rows};
use crate::groupings::{compiled, expected, panel};
use crate::histories::seeds;
use crate::model::{Cell, EPOCH, Model, Row, SECOND, open, table};
use crate::random::Random;

const MACHINES: i64 = 21;
const SENSORS: i64 = 14;
const SECONDS: i64 = 90;

/// When a machine takes its readings of a second, if it does.
pub fn time_of(clock: u64, machine: i64, second: i64, rng: &mut StdRng) -> Option<i64> {
    let offset = match if clock == 5 { machine as u64 % 5 } else { clock } {
        0 => 0,
        1 => machine * 1_000,
        2 => rng.random_range(0..1_000) * 1_000,
        // Around the whole second, so that two readings can fall in one.
        3 => rng.random_range(-900..900),
        _ => Some(rng.random_range(0..SECOND)).filter(|_| rng.random_bool(0.2))?,
    };
    ((second / 9 + machine) % 11 != 0).then_some(EPOCH + second * SECOND + offset)
}

pub fn reading(time: i64, machine: i64, sensor: i64, is_odd: bool, rng: &mut StdRng) -> Row {
    let level = f64::from(rng.random_range(-40..200)) + (sensor * 100) as f64;
    let double = match sensor % 5 {
        0 => level,
        1 => level / 10.0,
        2 => f64::from((level / 100.0) as f32),
        3 => f64::from(rng.random_range(1f32..2.0)),
        _ => rng.random::<f64>(),
    };
    let odd = [f64::NAN, -0.0, f64::INFINITY, 1e300, 1e-300].choose(rng).copied().unwrap();
    let mut row = Vec::from([time, machine, sensor].map(Cell::Integer));
    row.push(Cell::double(if is_odd && rng.random_bool(0.003) { odd } else { double }));
    row.push(Cell::Integer(((level / 10.0) as f32).to_bits().into()));
    row.push(Cell::Integer((level as i64) << (sensor * 4)));
    if is_odd && rng.random_bool(0.003) {
        row[rng.random_range(3..6)] = Cell::Null;
    }
    row
}

#[test]
fn strips_give_the_bits_of_a_scan_with_any_clocks() {
    let keys = [("time", Timestamp), ("machine", Int32), ("sensor", Int32)];
    let values = [("double", Float64), ("real", Float32), ("big", Int64)];
    let layouts: [(_, &[_]); 3] =
        [("x", &["time"]), ("y", &["sensor", "time"]), ("z", &["machine", "time"])];
    let table = table(&[keys, values].concat(), 3, &layouts);
    for seed in seeds(0..12) {
        println!("seed {seed}");
        let (mut random, mut model) = (Random::new(seed), Model::new(&table));
        let dir = tempfile::tempdir().unwrap();
        let replica = open(dir.path(), &table, seed as usize / 4 % 3, &Options::default()).unwrap();
        let (is_odd, mut sent) = (random.rng.random(), Vec::<Row>::new());
        for second in 0..SECONDS {
            let (rng, mut batch) = (&mut random.rng, Vec::new());
            for machine in 0..MACHINES {
                let Some(time) = time_of(seed % 6, machine, second, rng) else { continue };
                let sensors = Vec::from_iter((0..SENSORS).filter(|_| rng.random_bool(0.97)));
                batch.extend(sensors.into_iter().map(|it| reading(time, machine, it, is_odd, rng)));
            }
            model.write(SECOND, &batch);
            sent.extend(batch.into_iter().step_by(50));
            if let Some(mut correction) = sent.choose(rng).cloned() {
                correction[3] = Cell::double(second as f64);
                model.write(1, &[correction]);
            }
            if second == 40 || second == 75 {
                model.catch_up(&replica);
                replica.flush().unwrap();
            }
        }
        model.catch_up(&replica);
        for _ in 0..12 {
            let (_, mut grouping, _) = panel(&mut random, &table);
            let rng = &mut random.rng;
            let (width, origin) =
                (rng.random_range(1..8) * SECOND, [0, 0, 400_000][rng.random_range(0..3)]);
            grouping.grid = grouping.grid.map(|_| Grid { width, origin });
            let first = EPOCH + rng.random_range(-5 * SECOND..SECONDS * SECOND);
            let time = TimeRange { first, last: first + rng.random_range(0..SECONDS * SECOND) };
            let (filter, stamp) = (Filter { time, ..Filter::default() }, model.stamp());
            let cache = Cache::new(1 << 20).without_tiles();
            let (totals, _) =
                aggregate(&replica.view(), stamp, &filter, &grouping, Some(&cache)).unwrap();
            let expected = expected(&model, stamp, &filter, &grouping);
            assert_eq!(rows(totals, &table, &grouping), expected, "{filter:?} {grouping:?}");
        }
    }
}

#[test]
fn branches_give_the_bits_of_a_scan() {
    let table = table(
        &[("time", Timestamp), ("machine", Int32), ("sensor", Int32), ("double", Float64)],
        3,
        &[],
    );
    let (mut random, mut model, dir) =
        (Random::new(1), Model::new(&table), tempfile::tempdir().unwrap());
    let options = Options { block_rows: 16, ..Options::default() };
    let replica = open(dir.path(), &table, 0, &options).unwrap();
    for second in 0..SECONDS {
        let mut row =
            |at: i64| reading(EPOCH + second * SECOND, at / 10, at % 10, false, &mut random.rng);
        model.write(SECOND, &Vec::from_iter((0..100).map(|at| row(at)[..4].to_vec())));
        if second % 40 == 39 {
            model.catch_up(&replica);
            replica.flush().unwrap();
        }
    }
    model.catch_up(&replica);
    let (filter, stamp, mut branched) = (Filter::default(), model.stamp(), 0);
    for round in 0..40 {
        let ((_, grouping, _), cache) = (panel(&mut random, &table), Cache::new(1 << 20));
        let cache = Some(&cache).filter(|_| round % 4 > 0);
        let mut whole =
            replica.view().aggregate(stamp, &filter, &compiled(&grouping), cache).unwrap();
        for mut branch in whole.branch(3) {
            while !branch.step().unwrap() {}
            whole.join(branch);
            branched += 1;
        }
        let totals = std::iter::repeat_with(|| whole.step().unwrap()).flatten().next().unwrap();
        assert_eq!(
            rows(totals, &table, &grouping),
            expected(&model, stamp, &filter, &grouping),
            "{grouping:?}"
        );
    }
    assert!(branched > 10, "only {branched} branches");
}

//! Percentiles, deviations and distinct values whose states the store makes itself, held against those of each cell's values.

use std::collections::BTreeMap;

use arrow::array::AsArray;
use arrow::datatypes::Float64Type;
use rand::prelude::*;
use serde::{Deserialize, Serialize};
use trefoil_exact::{Distinct, Moments, Sketch, rank};
use trefoil_model::ColumnType::{Float64, Int32, Timestamp};
use trefoil_model::{
    Condition, Filter, Formula, Function, Grid, Grouping, Measure, Operand, TimeRange, ValueSet,
};
use trefoil_store::{Aggregate, Cache, Compiled, Options, Outline, Step};

use self::formulas::{OfValue, State};
use crate::groupings::by;
use crate::histories::seeds;
use crate::model::{Cell, EPOCH, Model, SECOND, open, table};
use crate::strips::time_of;

#[allow(dead_code)]
#[path = "../../examples/partition/formulas.rs"]
mod formulas;

const MACHINES: i64 = 60;
const SENSORS: i64 = 5;
const SECONDS: i64 = 420;
const VALUE: usize = 3;

/// A state, a level, a noisy reading, a counter and a float.
fn reading([second, machine, sensor]: [i64; 3], rng: &mut StdRng) -> f64 {
    let decimal = match sensor {
        0 => f64::from(machine % 7 == second / 100),
        1 => f64::from(rng.random_range(0..3) + 9 * machine as i32) / 10.0,
        2 => f64::from(rng.random_range(-20_000..20_000)) / 100.0,
        3 => (machine * 15_013 + 4 * second) as f64 / 10.0,
        _ => f64::from(rng.random_range(1f32..3.0)),
    };
    if machine / 20 == 1 { f64::from(decimal as f32) } else { decimal }
}

fn result_of<S: State>(values: &[f64]) -> Option<u64> {
    let mut state = S::default();
    values.iter().for_each(|&value| state.add(&[value]));
    state.result().map(f64::to_bits)
}

#[test]
fn states_made_from_strips_are_those_of_each_cells_values() {
    let columns = [("time", Timestamp), ("machine", Int32), ("sensor", Int32), ("value", Float64)];
    let table = table(&columns, 3, &[("y", &["sensor", "time"])]);
    for seed in seeds(0..3) {
        println!("seed {seed}");
        let (rng, mut model) = (&mut StdRng::seed_from_u64(seed), Model::new(&table));
        let dir = tempfile::tempdir().unwrap();
        let replica = open(dir.path(), &table, 0, &Options::default()).unwrap();
        replica.set_time_offset(EPOCH - model.stamp().0);
        let mut live = BTreeMap::new();
        for second in 0..SECONDS {
            let mut batch = Vec::new();
            for machine in 0..MACHINES {
                let Some(time) = time_of(seed % 3, machine, second, rng) else { continue };
                let value = |it| ([time, machine, it], reading([second, machine, it], rng));
                batch.extend((0..SENSORS).map(value));
            }
            let older = [
                EPOCH + rng.random_range(0..=second) * SECOND,
                second % MACHINES,
                second % SENSORS,
            ];
            let correction = live.range(older..).next().map(|(&key, _)| (key, second as f64 / 8.0));
            for rows in [batch, Vec::from_iter(correction)].into_iter().filter(|it| !it.is_empty())
            {
                let row = |(key, value): &([i64; 3], f64)| {
                    key.map(Cell::Integer).into_iter().chain([Cell::double(*value)]).collect()
                };
                model.write(SECOND / 2, &Vec::from_iter(rows.iter().map(row)));
                live.extend(rows);
            }
            if second % 30 == 19 {
                model.catch_up(&replica);
                if second % 90 == 79 {
                    replica.flush().map(drop)
                } else {
                    replica.pack().map(drop)
                }
                .unwrap();
            }
        }
        model.catch_up(&replica);
        let cache = Cache::new(64 << 20);
        for round in 0..16 {
            let steps = [Step::Multiply(1.8), Step::Add(-32.0), Step::Absolute];
            let steps = &steps[..rng.random_range(0..=steps.len())];
            let formulas: [Box<dyn Compiled>; 3] = [
                Box::new(OfValue::<Sketch>::new(steps, Some(Outline::Sketch))),
                Box::new(OfValue::<Moments>::new(steps, Some(Outline::Moments))),
                Box::new(OfValue::<Distinct>::new(&[], Some(|_| Outline::Distinct))),
            ];
            let formula = |at: usize| {
                let (text, zone, constants) = (format!("{at} {steps:?}"), "UTC".into(), Vec::new());
                Formula {
                    columns: vec![VALUE],
                    constants,
                    code: text.clone().into(),
                    zone,
                    text: text.into(),
                }
            };
            let function = Function::Call { needs_only_latest: false };
            let measure = |at| Measure { function, of: Operand::Formula(at), only: None };
            let width = [1, 7, 100, 0][round % 4] * SECOND;
            let (grid, tags) = (
                (width > 0).then_some(Grid { width, origin: 0 }),
                [&[][..], &[2], &[2], &[1, 2]][if width == SECOND { 1 } else { round / 4 }],
            );
            let least = rng.random_bool(0.4).then(|| rng.random_range(0.0..50.0));
            let above = |least| ValueSet { column: VALUE, keys: vec![[rank(least), i64::MAX]] };
            let grouping = Grouping {
                tags: tags.into(),
                grid,
                condition: Condition {
                    on_values: least.map(above).into_iter().collect(),
                    ..Condition::default()
                },
                formulas: (0..3).map(formula).collect(),
                measures: (0..3).map(measure).collect(),
                ..Grouping::default()
            };
            let aggregate = Aggregate { formulas: formulas.into(), ..grouping.into() };
            let first = EPOCH + rng.random_range(-5 * SECOND..100 * SECOND);
            let time =
                TimeRange { first, last: first + rng.random_range(200 * SECOND..500 * SECOND) };

            let mut cells = BTreeMap::<_, Vec<f64>>::new();
            for (key, &value) in
                live.iter().filter(|it| time.contains(it.0[0]) && least <= Some(*it.1))
            {
                let bucket = grid.map(|it| it.bucket(key[0]).first);
                cells
                    .entry((bucket, Vec::from_iter(tags.iter().map(|&it| key[it]))))
                    .or_default()
                    .push(value);
            }
            let results = |values: &Vec<f64>| {
                let own = Vec::from_iter(values.iter().map(|&it| Step::apply_all(steps, it)));
                [
                    result_of::<Sketch>(&own),
                    result_of::<Moments>(&own),
                    result_of::<Distinct>(values),
                ]
            };
            let expected = Vec::from_iter(cells.values().map(results));
            for cache in [cache.without_tiles(), cache.clone(), cache.clone()] {
                let (filter, view) = (Filter { time, ..Filter::default() }, replica.view());
                let mut work =
                    view.aggregate(model.stamp(), &filter, &aggregate, Some(&cache)).unwrap();
                let totals = std::iter::repeat_with(|| work.step().unwrap()).flatten().next();
                let batch = totals.unwrap().into_batch(&table, &aggregate).unwrap();
                let column =
                    |at| batch.column(batch.num_columns() - 3 + at).as_primitive::<Float64Type>();
                let mut columns = [0, 1, 2].map(|at| column(at).iter());
                let row = |_| columns.each_mut().map(|it| it.next().flatten().map(f64::to_bits));
                assert!(
                    (0..batch.num_rows()).map(row).eq(expected.iter().copied()),
                    "round {round}"
                );
            }
        }
    }
}

/// A count that takes 64 KiB.
#[derive(Default, Serialize, Deserialize)]
struct Bulky(usize, #[serde(skip)] [[[u64; 32]; 32]; 8]);

impl State for Bulky {
    fn add(&mut self, values: &[f64]) {
        self.0 += values.len();
    }

    fn merge(&mut self, others: &[&[u8]]) -> Option<()> {
        others.iter().try_for_each(|it| postcard::from_bytes(it).ok().map(|it: usize| self.0 += it))
    }

    fn without(self, _: &Self) -> Option<Self> {
        None
    }

    fn result(&self) -> Option<f64> {
        Some((self.0 + self.1[0][0][0] as usize) as f64)
    }
}

#[test]
fn states_that_are_too_large_for_each_tile_are_made_once_for_the_whole_window() {
    const SERIES: i64 = 200;
    let table = table(&[("time", Timestamp), ("machine", Int32), ("value", Float64)], 2, &[]);
    let (mut model, dir) = (Model::new(&table), tempfile::tempdir().unwrap());
    let replica = open(dir.path(), &table, 0, &Options::default()).unwrap();
    replica.set_time_offset(EPOCH - model.stamp().0);
    for second in 0..300 {
        let row = |machine| crate::aggregates::reading(second, machine, 1.0);
        model.write(SECOND, &Vec::from_iter((0..SERIES).map(row)));
    }
    model.catch_up(&replica);
    let (code, zone, text, constants) = Default::default();
    let function = Function::Call { needs_only_latest: false };
    let grouping = Grouping {
        formulas: vec![Formula { columns: vec![2], constants, code, zone, text }],
        ..by(vec![1], None, vec![Measure { function, of: Operand::Formula(0), only: None }])
    };
    let call: Box<dyn Compiled> = Box::new(OfValue::<Bulky>::new(&[], None));
    let aggregate = Aggregate { formulas: [call].into(), ..grouping.into() };
    let time = TimeRange { first: EPOCH, last: EPOCH + 300 * SECOND };
    let (filter, cache) = (Filter { time, ..Filter::default() }, Cache::new(64 << 20));
    let mut work =
        replica.view().aggregate(model.stamp(), &filter, &aggregate, Some(&cache)).unwrap();
    assert!(work.kin().is_some(), "it sets out to make tiles");
    let totals = std::iter::repeat_with(|| work.step().unwrap()).flatten().next();
    assert!(work.kin().is_none());
    let batch = totals.unwrap().into_batch(&table, &aggregate).unwrap();
    assert_eq!(
        batch.column(1).as_primitive::<Float64Type>().values()[..],
        [300.0; SERIES as usize]
    );
}

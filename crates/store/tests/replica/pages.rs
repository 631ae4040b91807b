//! Segments that store their numbers as pages, held against the model's rows.

use std::path::Path;

use rand::prelude::*;
use trefoil_exact::rank;
use trefoil_model::{
    Condition, Filter, Function, Grid, Grouping, Measure, Tag, TagSet, TimeRange, ValueSet,
};
use trefoil_store::{Cache, Options, Replica};

use crate::aggregates::{aggregate, rows};
use crate::groupings::{by, expected, panel};
use crate::histories::seeds;
use crate::inspection::segments_in;
use crate::model::{Cell, EPOCH, Model, SECOND, open, stage};
use crate::random::Random;
use crate::runs::{Habits, machines, report};

/// The layouts of [`machines`] that begin with the time and with the sensor.
const BY_TIME: usize = 0;
const BY_SENSOR: usize = 2;

/// The share of a replica's stored rows that are in blocks of pages.
pub fn paged_share(dir: &Path) -> f64 {
    let all = segments_in(dir, 0).unwrap();
    let [paged, rows] = all.iter().fold([0; 2], |[a, b], it| [a + it.paged_rows, b + it.rows]);
    paged as f64 / rows as f64
}

fn settle(replica: &Replica) {
    replica.flush().unwrap();
    replica.come_to_rest();
    while replica.merge().unwrap() {}
}

#[test]
fn pages_give_the_rows_and_the_aggregates_of_any_stamp_through_flushes_merges_and_copies() {
    for seed in seeds(0..8) {
        println!("seed {seed}");
        let mut random = Random::new(seed);
        let (mut model, rng) = (Model::new(&machines(1 + seed as usize % 4)), &mut random.rng);
        let (loss, is_uneven) = (*[0.0, 0.03, 0.3].choose(rng).unwrap(), seed % 3 > 0);
        // Corrections have all their digits, so many of them leave some blocks packed.
        let (disorder, least_share) = [(0.002, 0.6), (0.1, 0.2)][seed as usize / 4 % 2];
        let habits = Habits { machines: 27, sensors: 3, loss, is_uneven, disorder };
        report(&mut model, habits, 0..330, rng);
        // The smaller makes the writer take a few series at a time.
        let segment_bytes = *[1 << 30, 2 << 20].choose(rng).unwrap();
        let (options, table) = (Options { segment_bytes, ..Options::default() }, &model.table);

        let dirs = [(); 4].map(|()| tempfile::tempdir().unwrap());
        let replicas = [(0, BY_SENSOR), (1, BY_SENSOR), (2, BY_TIME), (3, BY_SENSOR)]
            .map(|(at, layout)| open(dirs[at].path(), table, layout, &options).unwrap());
        for replica in &replicas[..2] {
            for entries in 1..=model.log.len() {
                model.apply(replica, entries);
                rng.random_bool(0.0005).then(|| replica.flush().unwrap());
            }
            replica.flush().unwrap();
        }
        settle(&replicas[1]);
        for at in [2, 3] {
            replicas[at].install(stage(&replicas[at - 1].checkpoint().unwrap()).path()).unwrap();
            settle(&replicas[at]);
        }
        for dir in [&dirs[0], &dirs[1], &dirs[3]] {
            assert!(paged_share(dir.path()) > least_share, "{}", paged_share(dir.path()));
        }

        for view in replicas.iter().map(Replica::view) {
            assert_eq!(view.audit().unwrap(), replicas[0].view().audit().unwrap());
            for _ in 0..12 {
                let (mut grouping, rng) = (panel(&mut random, table).1, &mut random.rng);
                let (width, origin) =
                    (rng.random_range(1..50) * SECOND, [0, 0, 400_000].choose(rng));
                grouping.grid = grouping.grid.map(|_| Grid { width, origin: *origin.unwrap() });
                let entries = rng.random_range(1..=4 * model.log.len()).min(model.log.len());
                let first = EPOCH + rng.random_range(-9 * SECOND..330 * SECOND);
                let last = first + [SECOND / 2, 7 * SECOND, 300 * SECOND].choose(rng).unwrap();
                let some = TagSet::of((0..27).filter(|_| rng.random()).map(Tag::Integer));
                let tags = rng.random_bool(0.5).then_some((1, some)).into_iter().collect();
                let filter = Filter { time: TimeRange { first, last }, tags, ..Filter::default() };
                let (stamp, cache) = (model.stamp_at(entries), Cache::new(1 << 20).without_tiles());
                model.check(&view, stamp, &filter, &Vec::from_iter(0..table.columns.len()));
                let (totals, _) =
                    aggregate(&view, stamp, &filter, &grouping, Some(&cache)).unwrap();
                let expected = expected(&model, stamp, &filter, &grouping);
                assert_eq!(rows(totals, table, &grouping), expected, "{filter:?} {grouping:?}");
            }
        }
    }
}

#[test]
fn summaries_are_passed_over_only_while_they_leave_a_condition_open_in_most_blocks() {
    const SPELLS: i64 = 6;
    let (mut model, dir) = (Model::new(&machines(1)), tempfile::tempdir().unwrap());
    let replica = open(dir.path(), &model.table, BY_SENSOR, &Options::default()).unwrap();
    for second in 0..SPELLS * 300 {
        let row = |machine: i64| {
            let keys = [EPOCH + second * SECOND, machine, 0].map(Cell::Integer);
            [&keys[..], &[Cell::double((10 * (machine % 8) + second % 3) as f64)]].concat()
        };
        model.write(SECOND, &Vec::from_iter((0..32).map(row)));
        if second % 300 == 299 {
            model.catch_up(&replica);
            replica.flush().unwrap();
        }
    }
    assert_eq!(paged_share(dir.path()), 1.0);
    let blocks = |least: f64, cache: Option<&Cache>| {
        let on_values = vec![ValueSet { column: 3, keys: vec![[rank(least), i64::MAX]] }];
        let grouping = Grouping {
            condition: Condition { on_values, ..Condition::default() },
            ..by(vec![1], None, vec![Measure::of(Function::Mean, 3)])
        };
        let (stamp, filter) = (model.stamp(), Filter::default());
        let (totals, blocks) =
            aggregate(&replica.view(), stamp, &filter, &grouping, cache).unwrap();
        assert_eq!(
            rows(totals, &model.table, &grouping),
            expected(&model, stamp, &filter, &grouping)
        );
        blocks
    };
    let cache = &Cache::new(1 << 20).without_tiles();
    let (of_rows, of_summaries) = (blocks(35.0, None), blocks(35.0, Some(cache)));
    assert_eq!(blocks(31.0, Some(cache)), of_rows + of_summaries / SPELLS as u64);
}

#[test]
fn only_recent_rows_of_enough_like_series_are_stored_as_pages() {
    const DAY: i64 = 86_400 * SECOND;
    let tenths = |machine: i64, rng: &mut StdRng| (machine + rng.random_range(0..9)) as f64 / 10.0;
    let unlike = |machine: i64, rng: &mut StdRng| if machine % 8 == 0 { rng.random() } else { 0.5 };
    let noise = |_, rng: &mut StdRng| rng.random();
    type Value = fn(i64, &mut StdRng) -> f64;
    for (case, layout, count, age, value, expected) in [
        ("a fleet", BY_SENSOR, 20, 0, tenths as Value, 1.0),
        ("of doubles with all their digits", BY_SENSOR, 20, 0, noise, 1.0),
        ("a day ago", BY_SENSOR, 20, DAY, tenths, 1.0),
        ("two days ago", BY_SENSOR, 20, 2 * DAY, tenths, 0.0),
        ("different sensors side by side", BY_TIME, 20, 0, tenths, 0.0),
        ("a few machines", BY_SENSOR, 3, 0, tenths, 0.0),
        ("lanes with no scale in common", BY_SENSOR, 16, 0, unlike, 0.0),
    ] {
        let (mut model, dir) = (Model::new(&machines(1)), tempfile::tempdir().unwrap());
        let rng = &mut StdRng::seed_from_u64(1);
        for time in (0..100).map(|second| EPOCH + second * SECOND) {
            let row = |at: i64| {
                let keys = [time, at / 2, at % 2].map(Cell::Integer);
                [&keys[..], &[Cell::double(value(at / 2, rng))]].concat()
            };
            model.write(SECOND, &Vec::from_iter((0..2 * count).map(row)));
        }
        let replica = open(dir.path(), &model.table, layout, &Options::default()).unwrap();
        replica.set_time_offset(EPOCH + age - model.stamp().0);
        model.catch_up(&replica);
        settle(&replica);
        assert_eq!(paged_share(dir.path()), expected, "{case}");
        model.check_all(&replica.view());
    }
}

#[test]
fn pages_are_packed_once_their_rows_are_old_even_if_nothing_is_written() {
    const HOUR: i64 = 3_600 * SECOND;
    let (mut model, dir) = (Model::new(&machines(1)), tempfile::tempdir().unwrap());
    let habits = Habits { machines: 16, sensors: 3, loss: 0.03, is_uneven: true, disorder: 0.002 };
    report(&mut model, habits, 0..300, &mut StdRng::seed_from_u64(1));
    let replica = open(dir.path(), &model.table, BY_SENSOR, &Options::default()).unwrap();
    model.catch_up(&replica);
    settle(&replica);
    replica.doze();
    let (bytes, audit) = (replica.stats().bytes, replica.view().audit().unwrap());
    replica.set_time(EPOCH + 25 * HOUR);
    assert!(replica.has_pages() && !replica.wants_merge());
    replica.set_time(EPOCH + 27 * HOUR);
    assert!(replica.wants_merge() && replica.merge_backlog() == 0);
    while replica.merge().unwrap() {}
    assert!(!replica.has_pages() && replica.stats().bytes < bytes);
    assert_eq!(replica.view().audit().unwrap(), audit);
    model.check_all(&replica.view());
}

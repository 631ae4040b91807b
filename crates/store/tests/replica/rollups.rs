//! Long windows over replicas that have rollups, and that go dormant.

use std::fs;
use std::path::{Path, PathBuf};

use rand::prelude::*;
use trefoil_model::{
    ColumnType, ErrorKind, Filter, Function, Grid, Grouping, Measure, Stamp, Tag, TagSet, TimeRange,
};
use trefoil_store::{Arrangement, Cache, Options, Reads, Replica, Scrub, View};

use crate::aggregates::{aggregate, reading, rows};
use crate::groupings::{by, expected, panel};
use crate::histories::seeds;
use crate::model::{Cell, EPOCH, Model, Row, SECOND, open, stage, table};
use crate::random::Random;

const HOUR: i64 = 3_600 * SECOND;

fn files(dir: &Path, kind: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|found| found == kind)).collect()
}

fn settle(model: &Model, replica: &Replica) {
    model.catch_up(replica);
    replica.flush().unwrap();
    replica.come_to_rest();
    while replica.merge().unwrap() {}
    replica.doze();
}

/// Bursts of rows over a few days, and late rows and corrections for any of them, while the replicas
/// settle, doze, restart and copy one another.
#[test]
fn rollups_give_the_bits_of_a_scan_whatever_has_happened() {
    let mut rollups = 0;
    for seed in seeds(0..12) {
        println!("seed {seed}");
        let mut random = Random::new(seed);
        random.tag_values = 2;
        let table = random.table();
        let mut model = Model::new(&table);
        let options = Options { block_rows: 5, ..random.options() };
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let reopen = |at: usize| open(dirs[at].path(), &table, at, &options).unwrap();
        let mut replicas = [0, 1].map(reopen);
        let panels = [(); 6].map(|()| panel(&mut random, &table));
        let (cache, mut now, mut sent) = (Cache::new(16 << 20), EPOCH, Vec::<Row>::new());
        let (series, mut old_view) = (2i64.pow(table.tags.len() as u32), replicas[0].view());

        for _ in 0..200 {
            let at = usize::from(random.rng.random_bool(0.2));
            match random.rng.random_range(0..100) {
                0..10 => {
                    let (began, mut burst) = (now, Vec::new());
                    now += [0, HOUR / 5, HOUR, 9 * HOUR].choose(&mut random.rng).unwrap();
                    for _ in 0..random.rng.random_range(1..120) {
                        now += 3 * SECOND;
                        let begun = series.min(2 + (now - EPOCH) / (9 * HOUR));
                        burst.extend((0..begun).map(|series| random.row(&table, now, series)));
                    }
                    model.write(now - began, &burst);
                    sent.extend(burst);
                }
                10..25 if !sent.is_empty() => {
                    let again = |_| {
                        let key = &sent.choose(&mut random.rng).unwrap()[..=table.tags.len()];
                        let mut row = random.row(&table, 0, 1);
                        row[..key.len()].clone_from_slice(key);
                        let late = i64::from(random.rng.random_bool(0.2));
                        row[0] = Cell::Integer(key[0].integer().unwrap() - late);
                        row
                    };
                    model.write(1, &(0..3).map(again).collect::<Vec<_>>());
                }
                25..33 => settle(&model, &replicas[at]),
                33..37 => drop(replicas[at].flush().unwrap()),
                37..39 => replicas[at].doze(),
                39 => {
                    old_view = replicas[1 - at].view();
                    replicas[at] = reopen(at);
                }
                40 => {
                    let checkpoint = replicas[1 - at].checkpoint().unwrap();
                    replicas[at].install(stage(&checkpoint).path()).unwrap();
                }
                41..44 => old_view = replicas[at].view(),
                _ => {
                    model.catch_up(&replicas[at]);
                    let (view, stamp) = random.snapshot(&model, &replicas[at], &old_view);
                    let (filter, grouping, length) = panels.choose(&mut random.rng).unwrap();
                    let time = TimeRange { first: now - length * 200, last: i64::MAX };
                    let longer = |grid: Grid| Grid { width: grid.width * 30, ..grid };
                    let grouping = Grouping { grid: grouping.grid.map(longer), ..grouping.clone() };
                    let filter = Filter { time, ..filter.clone() };
                    let reached = model.stamp_at(view.position().index.0 as usize);
                    let expected = expected(&model, stamp.min(reached), &filter, &grouping);
                    for cache in [&cache, &Cache::new(0)] {
                        let whole = view.whole(stamp, &filter, &grouping.clone().into());
                        let recalled = whole.as_ref().and_then(|whole| cache.recall(whole));
                        let totals = recalled.unwrap_or_else(|| {
                            aggregate(&view, stamp, &filter, &grouping, Some(cache)).unwrap().0
                        });
                        whole.into_iter().for_each(|whole| cache.remember(whole, totals.clone()));
                        let found = rows(totals, &table, &grouping);
                        assert_eq!(found, expected, "{stamp} {filter:?} {grouping:?}");
                    }
                }
            }
        }
        replicas[0].view().audit().unwrap();
        rollups += files(dirs[0].path(), "rollup").len();
    }
    assert!(rollups > 20, "there were only {rollups}");
}

/// Each file keeps the order and the cohorts that it was written with, so a replica comes to hold many kinds.
#[test]
fn shortcuts_give_the_bits_of_a_scan_while_layouts_and_cohorts_keep_changing() {
    use ColumnType::{Float64, Int32, Timestamp};
    let columns =
        [("time", Timestamp), ("a", Int32), ("b", Int32), ("c", Int32), ("value", Float64)];
    let table = table(&columns, 4, &[("x", &["a", "time"])]);
    let options = Options { block_rows: 100, segment_bytes: 100_000, ..Options::default() };
    let measures =
        vec![Measure::of(Function::Sum, 4), Measure::of(Function::Min, 4), Measure::ROWS];
    for seed in seeds(0..4) {
        println!("seed {seed}");
        let (mut model, dir, rng) =
            (Model::new(&table), tempfile::tempdir().unwrap(), &mut Random::new(seed).rng);
        let (mut replica, mut now) = (open(dir.path(), &table, 0, &options).unwrap(), 0);
        let row = |second: i64, series: i64, value: i64| {
            let key =
                [EPOCH + (MIDNIGHT + second) * SECOND, series % 2, series / 2 % 3, series / 6];
            key.map(Cell::Integer)
                .into_iter()
                .chain([Cell::double(value as f64 / 10.0)])
                .collect::<Row>()
        };
        for round in 0..12 {
            let at = |second| (0..36 + round).map(move |id| row(second, id, second * id % 977));
            model.write(1, &Vec::from_iter((now..now + 900).step_by(10).flat_map(at)));
            // The first of these replaces a least value.
            model.write(
                1,
                &[0, 7].map(|id| row(rng.random_range(0..=now / 10) * 10, id, round + 1)),
            );
            now += 900;
            model.catch_up(&replica);
            replica.flush().unwrap();
            if rng.random_ratio(1, 5) {
                replica = open(dir.path(), &table, 0, &options).unwrap();
            }

            let mut layout = table.layouts[0].clone();
            layout.order.shuffle(rng);
            replica.defer_sorting(true);
            replica.rearrange(Arrangement {
                layout,
                cohort_tags: (1..3).filter(|_| rng.random()).collect(),
            });
            (0..rng.random_range(0..3)).for_each(|_| _ = replica.sort().unwrap());
            settle(&model, &replica);
            for tags in [vec![], vec![1], vec![2], vec![1, 2], vec![3]] {
                let grid =
                    Some(Grid { width: [600 * SECOND, HOUR][round as usize % 2], origin: 0 });
                let (stamp, filter, grouping) =
                    (Stamp(i64::MAX - 1), Filter::default(), by(tags, grid, measures.clone()));
                let (totals, _) =
                    aggregate(&replica.view(), stamp, &filter, &grouping, Some(&Cache::new(0)))
                        .unwrap();
                assert_eq!(
                    rows(totals, &table, &grouping),
                    expected(&model, stamp, &filter, &grouping)
                );
            }
        }
        assert!(replica.stats().foreign_segments > 0 && !files(dir.path(), "rollup").is_empty());
        while replica.sort().unwrap() {}
        assert_eq!(replica.stats().foreign_segments, 0);
        replica.view().audit().unwrap();
    }
}

/// So many series that have reported at these seconds after a midnight, in a replica that has settled.
fn a_day(dir: &Path, series: i64, seconds: impl Iterator<Item = i64>) -> (Model, Replica) {
    use ColumnType::{Float64, Int32, Timestamp};
    let table = table(&[("time", Timestamp), ("a", Int32), ("value", Float64)], 2, &[]);
    let mut model = Model::new(&table);
    let value = |second: i64, series: i64| (second + series) as f64 / 10.0;
    let at = |second| (0..series).map(move |id| reading(MIDNIGHT + second, id, value(second, id)));
    model.write(1, &seconds.flat_map(at).collect::<Vec<_>>());
    let replica = open(dir, &table, 0, &Options { block_rows: 20, ..Options::default() }).unwrap();
    settle(&model, &replica);
    (model, replica)
}

/// The seconds from the epoch of the tests to its next midnight.
const MIDNIGHT: i64 = 86_400 - EPOCH / SECOND % 86_400;

/// Checks an aggregate by buckets of so many seconds, and says how many blocks it read.
fn blocks(model: &Model, view: &View, filter: &Filter, seconds: i64) -> u64 {
    let measures =
        vec![Measure::of(Function::Sum, 2), Measure::of(Function::Min, 2), Measure::ROWS];
    let grid = Some(Grid { width: seconds * SECOND, origin: 0 });
    let grouping = by(vec![1], grid, measures);
    let (stamp, cache) = (Stamp(i64::MAX - 1), Cache::new(0));
    let (totals, blocks) = aggregate(view, stamp, filter, &grouping, Some(&cache)).unwrap();
    assert_eq!(rows(totals, &model.table, &grouping), expected(model, stamp, filter, &grouping));
    blocks
}

#[test]
fn a_day_is_read_from_the_longest_summaries_that_fit_its_buckets() {
    let dir = tempfile::tempdir().unwrap();
    let (mut model, replica) = a_day(dir.path(), 1, (0..86_400).step_by(5));
    let read = |model: &Model, seconds| blocks(model, &replica.view(), &Filter::default(), seconds);
    assert_eq!(
        [60, 600, 7_200, 86_400].map(|seconds| read(&model, seconds)),
        [1_440, 1_440, 24, 1]
    );
    // Only a layout that does not begin with the time has each series by ten minutes.
    let (other_dir, options) =
        (tempfile::tempdir().unwrap(), Options { block_rows: 20, ..Options::default() });
    let other = open(other_dir.path(), &model.table, 1, &options).unwrap();
    settle(&model, &other);
    assert_eq!(blocks(&model, &other.view(), &Filter::default(), 600), 144);

    // A correction costs a look at the memtable. Of the least value, also the minutes and then one's rows.
    model.write(1, &[reading(MIDNIGHT + 50, 0, 7.0)]);
    model.catch_up(&replica);
    assert_eq!(read(&model, 86_400), 2);
    model.write(1, &[reading(MIDNIGHT, 0, 7.0)]);
    model.catch_up(&replica);
    assert_eq!(read(&model, 7_200), 24 + 1 + 60 + 1);
}

#[test]
fn a_rollup_has_its_cohorts_by_the_minute_with_their_strays_and_whatever_is_corrected() {
    use ColumnType::{Float64, Int32, Timestamp};
    let columns = [("time", Timestamp), ("a", Int32), ("b", Int32), ("value", Float64)];
    let table = table(&columns, 3, &[("x", &["a", "time"])]);
    let (mut model, dir) = (Model::new(&table), tempfile::tempdir().unwrap());
    let row = |second: i64, series: i64, value: f64| {
        let key = [EPOCH + (MIDNIGHT + second) * SECOND, series % 2, series / 2];
        key.map(Cell::Integer).into_iter().chain([Cell::double(value)]).collect::<Row>()
    };
    let options = Options { block_rows: 100, segment_bytes: 50_000, ..Options::default() };
    let replica = open(dir.path(), &model.table, 0, &options).unwrap();
    let at =
        |second| (0..60).map(move |id| row(second, id, (second * id % 977) as f64 / 10.0 + 1.0));
    model.write(1, &(0..1_800).step_by(10).flat_map(at).collect::<Vec<_>>());
    model.catch_up(&replica);
    replica.flush().unwrap();
    // Too few to be merged or to have summaries by the minute.
    model.write(1, &[row(5, 0, 0.5), row(125, 1, 0.25)]);
    settle(&model, &replica);

    let check = |model: &Model| {
        let measures = [Function::Sum, Function::Min].map(|it| Measure::of(it, 3)).into();
        let grouping = by(vec![1], Some(Grid { width: 60 * SECOND, origin: 0 }), measures);
        let (stamp, all) = (Stamp(i64::MAX - 1), Filter::default());
        let before = Reads::of_this_thread();
        let found =
            aggregate(&replica.view(), stamp, &all, &grouping, Some(&Cache::new(0))).unwrap().0;
        assert_eq!(rows(found, &model.table, &grouping), expected(model, stamp, &all, &grouping));
        (Reads::of_this_thread() - before).requests
    };
    assert_eq!(files(dir.path(), "segment").len(), 7);
    assert!(check(&model) < 7);
    // The least of a minute goes, in a series whose own summary is of five minutes.
    model.write(1, &[row(5, 0, 50.0), row(125, 1, 50.0), row(660, 0, 50.0)]);
    model.catch_up(&replica);
    check(&model);
}

#[test]
fn many_series_are_rolled_up_a_part_at_a_time() {
    let dir = tempfile::tempdir().unwrap();
    let (mut model, _) = a_day(dir.path(), 1, 0..1);
    let options = Options { segment_bytes: 40_000, ..Options::default() };
    let replica = open(dir.path(), &model.table, 0, &options).unwrap();
    for second in (60..86_400).step_by(1_200) {
        let one = |id: i64| reading(MIDNIGHT + second, id, (second * id % 977) as f64);
        model.write(1, &(0..1_400).map(one).collect::<Vec<_>>());
    }
    settle(&model, &replica);
    let tags = [(1, TagSet::of([0, 255, 256, 1_279, 1_280, 1_399].map(Tag::Integer)))].into();
    let filter = Filter { tags, ..Filter::default() };
    let read = |seconds| blocks(&model, &replica.view(), &filter, seconds);
    assert_eq!([read(3_600), read(86_400)], [24 * 4, 4], "they are in four rosters");
}

#[test]
fn harm_to_a_rollup_is_found_and_never_served() {
    let dir = tempfile::tempdir().unwrap();
    let (model, replica) = a_day(dir.path(), 2, (0..900).step_by(5));
    let (stamp, all) = (model.stamp(), Filter::default());
    let grouping =
        Grouping { measures: vec![Measure::of(Function::Sum, 2)], ..Grouping::default() };
    let [path] = &files(dir.path(), "rollup")[..] else { panic!("there should be one") };
    let bytes = fs::read(path).unwrap();
    for at in 0..bytes.len() {
        let mut harmed = bytes.clone();
        harmed[at] ^= 1 << (at % 8);
        fs::write(path, harmed).unwrap();
        let (view, mut scrub) = (replica.view(), Scrub::default());
        assert_eq!(view.audit().unwrap_err().kind, ErrorKind::Corrupt);
        let mut steps = std::iter::repeat_with(|| scrub.step(&view));
        assert!(steps.find(|step| !matches!(step, Ok(true))).unwrap().is_err());
        match aggregate(&view, stamp, &all, &grouping, Some(&Cache::new(0))) {
            Ok((totals, _)) => assert_eq!(
                rows(totals, &model.table, &grouping),
                expected(&model, stamp, &all, &grouping)
            ),
            Err(error) => assert_eq!(error.kind, ErrorKind::Corrupt),
        }
    }
}

#[test]
fn a_replica_that_is_opened_on_trust_reads_only_its_manifest_until_it_is_needed() {
    let dir = tempfile::tempdir().unwrap();
    let (model, replica) = a_day(dir.path(), 2, (0..900).step_by(5));
    let (stats, layout) = (replica.stats(), model.table.layouts[0].clone());
    let on_trust = || {
        Replica::open_on_trust(dir.path(), model.table.clone(), layout.clone(), Options::default())
    };
    assert!(!on_trust().unwrap().view().is_at_hand());
    blocks(&model, &on_trust().unwrap().view(), &Filter::default(), 60);

    let others = ["segment", "series", "rollup"].map(|kind| files(dir.path(), kind)).concat();
    others.iter().for_each(|path| fs::write(path, "").unwrap());
    let replica = on_trust().unwrap();
    assert_eq!(replica.stats(), stats);
    assert_eq!(replica.view().estimate(&Filter::default()).unwrap_err().kind, ErrorKind::Corrupt);
    fs::remove_file(&others[0]).unwrap();
    assert_eq!(on_trust().err().unwrap().kind, ErrorKind::Corrupt);
}

//! Sliding windows, held against the same aggregates without any shortcut.

use rand::prelude::*;
use trefoil_model::ColumnType::{Float32, Float64, Int32, Int64, Timestamp};
use trefoil_model::{
    Deletion, Filter, Function, Grid, Grouping, Measure, Outer, Tag, TagSet, TimeRange,
};
use trefoil_store::{Aggregate, Best, Cache, Known, Options};

use crate::aggregates::{aggregate, rows};
use crate::groupings::{by, compiled, formula, panel, total_of};
use crate::histories::seeds;
use crate::model::{Cell, EPOCH, Model, Row, SECOND, open, table};
use crate::random::Random;
use crate::strips::{reading, time_of};

const MACHINES: i64 = 70;
const SENSORS: i64 = 5;
/// Each viewer of a panel after the first finds its tiles.
const VIEWERS: usize = 2;

fn only(values: impl IntoIterator<Item = i64>) -> TagSet {
    TagSet::of(values.into_iter().map(Tag::Integer))
}

/// One second's rows, with a site before the machine, and one of the three values.
fn batch(second: i64, (clock, value, is_odd): (u64, usize, bool), rng: &mut StdRng) -> Vec<Row> {
    let mut batch = Vec::new();
    // The last few machines begin later.
    for machine in 0..MACHINES - 3 + (second / 20).min(3) {
        let Some(time) = time_of(clock, machine, second, rng) else { continue };
        for sensor in 0..SENSORS {
            let row = reading(time, machine, sensor, is_odd, rng);
            let site = [Cell::Integer(machine / 40)];
            let row = [&row[..1], &site, &row[1..3], &row[3 + value..][..1]].concat();
            batch.extend((second == 0 || rng.random_bool(0.97)).then_some(row));
        }
    }
    batch
}

fn model(value: usize) -> Model {
    let keys = [("time", Timestamp), ("site", Int32), ("machine", Int32), ("sensor", Int32)];
    let value = [("value", [Float64, Float32, Int64][value])];
    let layouts: [(_, &[_]); 3] =
        [("x", &["time"]), ("y", &["sensor", "time"]), ("z", &["machine", "time"])];
    Model::new(&table(&[&keys[..], &value].concat(), 4, &layouts))
}

#[test]
fn edges_give_the_bits_of_a_scan_with_any_clocks_whatever_has_happened() {
    for seed in seeds(0..12) {
        println!("seed {seed}");
        let (mut random, value) = (Random::new(seed), [0, 0, 1, 0, 2][seed as usize % 5]);
        let (mut model, dir) = (model(value), tempfile::tempdir().unwrap());
        let (table, cache) = (model.table.clone(), Cache::new(256 << 20));
        let replica = open(dir.path(), &table, seed as usize / 4, &Options::default()).unwrap();
        let panels = [(); 6].map(|()| {
            let (mut filter, mut grouping) = (Filter::default(), panel(&mut random, &table).1);
            let rng = &mut random.rng;
            grouping.grid =
                grouping.grid.map(|it| Grid { width: rng.random_range(1..8) * SECOND, ..it });
            filter.tags.extend(
                rng.random_bool(0.3).then(|| (2, only((3..MACHINES).filter(|it| it % 19 > 1)))),
            );
            filter.tags.extend(
                rng.random_bool(0.6).then(|| (3, only((0..SENSORS).choose_multiple(rng, 2)))),
            );
            (filter, grouping, rng.random_range(5..40) * SECOND)
        });
        let (shape, mut sent, mut late) =
            ((seed % 6, value, seed % 4 == 3), Vec::<Row>::new(), Vec::new());
        for second in 0..90 {
            let rng = &mut random.rng;
            let mut fresh = batch(second, shape, rng);
            sent.extend(fresh.iter().step_by(31).cloned());
            if rng.random_bool(0.1) {
                std::mem::swap(&mut fresh, &mut late);
            }
            model.write(SECOND, &fresh);
            for pair in Vec::from_iter(sent.choose_multiple(rng, 6)).chunks_exact(2) {
                model.write(1, &[[&pair[0][..4], &pair[1][4..]].concat()]);
            }
            if rng.random_bool(0.05) {
                let (first, tags) = (
                    EPOCH + rng.random_range(0..=second) * SECOND,
                    [(2, only([second % MACHINES]))],
                );
                let time = TimeRange { first, last: first + 7 * SECOND };
                model.delete(1, Deletion { time, tags: tags.into(), ..Deletion::default() }, 0);
            }
            model.catch_up(&replica);
            match rng.random_range(0..20) {
                0 | 1 => drop(replica.flush().unwrap()),
                2 => drop(replica.merge().unwrap()),
                _ => {}
            }
            for (filter, grouping, length) in panels.choose_multiple(rng, 2) {
                let ago = *[0, 0, 0, 1, 2, 30].choose(rng).unwrap();
                let (view, stamp) =
                    (replica.view(), model.stamp_at(model.log.len().saturating_sub(ago)));
                let last = EPOCH + second * SECOND - rng.random_range(-SECOND..4 * SECOND);
                let filter =
                    Filter { time: TimeRange { first: last - length, last }, ..filter.clone() };
                let ask = |cache| {
                    rows(
                        aggregate(&view, stamp, &filter, grouping, cache).unwrap().0,
                        &table,
                        grouping,
                    )
                };
                let expected = ask(None);
                for _ in 0..VIEWERS {
                    assert_eq!(ask(Some(&cache)), expected, "{stamp} {filter:?} {grouping:?}");
                }
            }
        }
    }
}

#[test]
fn first_sights_of_some_sensors_give_the_bits_of_a_scan_with_any_clocks() {
    for seed in seeds(0..6) {
        println!("seed {seed}");
        let (mut random, mut model, dir) =
            (Random::new(seed), model(0), tempfile::tempdir().unwrap());
        let (table, cache) = (model.table.clone(), Cache::new(256 << 20));
        let replica = open(dir.path(), &table, seed as usize, &Options::default()).unwrap();
        for second in 0..400 {
            model.write(SECOND, &batch(second, (seed % 6, 0, seed % 4 == 3), &mut random.rng));
            if second % 130 == 129 {
                model.catch_up(&replica);
                replica.flush().unwrap();
            }
        }
        model.catch_up(&replica);
        let check = |grouping: &Grouping, sensors: TagSet, [first, last]: [i64; 2]| {
            let time = TimeRange { first: EPOCH + first, last: EPOCH + last };
            let filter = Filter { time, tags: [(3, sensors)].into(), ..Filter::default() };
            let ask = |cache| {
                aggregate(&replica.view(), model.stamp(), &filter, grouping, cache).unwrap()
            };
            assert_eq!(
                rows(ask(Some(&cache)).0, &table, grouping),
                rows(ask(None).0, &table, grouping),
                "{filter:?} {grouping:?}"
            );
        };
        for origin in 0..3 {
            let grid = Some(Grid { width: 7 * SECOND, origin });
            let grouping = by(vec![], grid, vec![Measure::of(Function::Max, 4)]);
            check(&grouping, only([1]), [100 * SECOND, 380 * SECOND]);
        }
        for _ in 0..10 {
            let (grouping, rng) = (panel(&mut random, &table).1, &mut random.rng);
            let time =
                [rng.random_range(0..200 * SECOND), rng.random_range(280 * SECOND..420 * SECOND)];
            check(&grouping, only([1, rng.random_range(0..SENSORS)]), time);
        }
    }
}

#[test]
fn overviews_of_all_sensors_give_the_bits_of_a_scan() {
    for seed in seeds(0..3) {
        println!("seed {seed}");
        let (mut random, mut model, dir) =
            (Random::new(seed), model(0), tempfile::tempdir().unwrap());
        let (table, cache) = (model.table.clone(), Cache::new(1 << 30));
        let replica = open(dir.path(), &table, seed as usize % 3, &Options::default()).unwrap();
        let mut panels = [(); 3].map(|()| {
            let site = random.rng.random_bool(0.4).then(|| (1, only([0, 3, 4])));
            (
                Filter { tags: site.into_iter().collect(), ..Filter::default() },
                panel(&mut random, &table).1,
            )
        });
        let measures = [Function::Mean, Function::Max].map(|it| Measure::of(it, 4));
        panels[0] = (Filter::default(), by(vec![3], None, measures.into()));
        let mut sent = Vec::<Row>::new();
        for second in 0..24 {
            let (rng, mut fresh) = (&mut random.rng, Vec::new());
            for machine in 0..190 {
                let Some(time) = time_of([2, 5, 1][seed as usize % 3], machine, second, rng) else {
                    continue;
                };
                fresh.extend((0..110).map(|sensor| {
                    let keys = [time, machine / 40, machine, sensor].map(Cell::Integer);
                    [&keys, &reading(time, machine, sensor % 5, seed % 4 == 1, rng)[3..4]].concat()
                }));
            }
            fresh.retain(|_| second == 0 || rng.random_bool(0.97));
            sent.extend(fresh.iter().step_by(97).cloned());
            model.write(SECOND, &fresh);
            for pair in Vec::from_iter(sent.choose_multiple(rng, 12)).chunks_exact(2) {
                model.write(1, &[[&pair[0][..4], &pair[1][4..]].concat()]);
            }
            if second < 16 {
                continue;
            }
            model.catch_up(&replica);
            (second % 4 == 0).then(|| replica.flush().unwrap());
            for (filter, grouping) in &panels {
                let first = EPOCH + rng.random_range(0..12 * SECOND);
                let time = TimeRange { first, last: first + rng.random_range(SECOND..7 * SECOND) };
                let filter = Filter { time, ..filter.clone() };
                let ask = |cache| {
                    aggregate(&replica.view(), model.stamp(), &filter, grouping, cache).unwrap()
                };
                let expected = rows(ask(None).0, &table, grouping);
                for (totals, _) in [(); VIEWERS].map(|()| ask(Some(&cache))) {
                    assert_eq!(rows(totals, &table, grouping), expected, "{filter:?} {grouping:?}");
                }
            }
        }
    }
}

#[test]
fn a_series_may_report_far_more_often_than_its_neighbours() {
    let (mut model, dir, rng) =
        (model(0), tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(1));
    let replica = open(dir.path(), &model.table, 1, &Options::default()).unwrap();
    for second in 0..60 {
        let mut batch = batch(second, (0, 0, false), rng);
        // One machine reports one sensor 500 times a second.
        let at = |at: i64| [EPOCH + second * SECOND + at * 1_000, 0, 0, 0].map(Cell::Integer);
        batch.extend((1..500).map(|it| [&at(it)[..], &[Cell::double(it as f64)]].concat()));
        model.write(SECOND, &batch);
    }
    model.catch_up(&replica);
    let (cache, grouping) =
        (Cache::new(256 << 20), by(vec![3], None, vec![Measure::of(Function::Sum, 4)]));
    for second in 0..20 {
        let time = TimeRange { first: EPOCH + second * SECOND + 1, last: EPOCH + 50 * SECOND };
        let filter = Filter { time, ..Filter::default() };
        let ask =
            |cache| aggregate(&replica.view(), model.stamp(), &filter, &grouping, cache).unwrap().0;
        assert_eq!(
            rows(ask(Some(&cache)), &model.table, &grouping),
            rows(ask(None), &model.table, &grouping)
        );
    }
}

/// An asker keeps a chart's buckets, and asks for those that have changed. A table has its core mended instead.
#[test]
fn long_windows_stay_right_as_they_slide_over_corrections_and_late_rows() {
    for seed in seeds(0..4) {
        println!("seed {seed}");
        let (mut random, mut model, dir) =
            (Random::new(seed), model(0), tempfile::tempdir().unwrap());
        let (table, cache) = (model.table.clone(), Cache::new(256 << 20));
        let replica = open(dir.path(), &table, seed as usize, &Options::default()).unwrap();
        let mut panels = [0, 0, 0, 1, 7, 30].map(|width| {
            let grid = (width > 0).then_some(Grid { width: width * SECOND, origin: 0 });
            let grouping = Grouping { grid, ..panel(&mut random, &table).1 };
            (grouping, random.rng.random_range(200..700) * SECOND, None::<(Known, Vec<Row>)>)
        });
        let (mut sent, rng) = (Vec::<Row>::new(), &mut random.rng);
        for second in 0..1_000 {
            let mut fresh = batch(second, (2 * (seed % 2), 0, false), rng);
            fresh.retain(|row| row[2] < Cell::Integer(4));
            sent.extend(fresh.iter().cloned());
            model.write(SECOND, &fresh[usize::from(second % 3 == 0)..]);
            let recent =
                &sent[sent.len().saturating_sub(20 * *[20, 300, 700].choose(rng).unwrap())..];
            let (row, other) = (recent.choose(rng).unwrap(), recent.choose(rng).unwrap());
            model.write(
                1,
                &Vec::from_iter(rng.random_bool(0.15).then(|| [&row[..4], &other[4..]].concat())),
            );
            if second < 600 || second % 10 != 3 {
                continue;
            }
            model.catch_up(&replica);
            rng.random_bool(0.3).then(|| replica.flush().unwrap());
            let (view, stamp) = (replica.view(), model.stamp());
            for (grouping, length, kept) in &mut panels {
                let time = TimeRange { first: stamp.0 - *length, last: stamp.0 };
                let (filter, mut asked) =
                    (Filter { time, ..Filter::default() }, compiled(grouping));
                let (known, mut found) = kept.take().unzip();
                asked.known = known.zip(grouping.grid).map(|(it, grid)| {
                    Known::new(it.stamp, grid.whole_buckets(it.time.intersect(time)))
                });
                let gaps = view.changed(stamp, &filter, &asked, Some(&cache)).unwrap().into();
                asked.known = asked.known.map(|it| Known { stamp, gaps, ..it });
                let mut work = view.aggregate(stamp, &filter, &asked, Some(&cache)).unwrap();
                let totals =
                    std::iter::repeat_with(|| work.step().unwrap()).flatten().next().unwrap();
                let is_known = |row: &Row| {
                    let has = |time: &TimeRange| time.contains(row[0].integer().unwrap());
                    asked.known.as_ref().is_some_and(|it| has(&it.time) && !it.gaps.iter().any(has))
                };
                let found = found.get_or_insert_default();
                found.retain(is_known);
                found.extend(
                    rows(totals, &table, grouping).unwrap().into_iter().filter(|it| !is_known(it)),
                );
                found.sort_by_key(|row| grouping.grid.and_then(|_| row[0].integer()));
                let plain = aggregate(&view, stamp, &filter, grouping, None).unwrap().0;
                assert_eq!(
                    Some(&*found),
                    rows(plain, &table, grouping).as_ref(),
                    "{second} {grouping:?}"
                );
                *kept = grouping
                    .grid
                    .map(|grid| (Known::new(stamp, grid.whole_buckets(time)), found.clone()));
            }
        }
    }
}

/// A table's last tiles end where its refreshes did, so their lengths follow the pace of those.
#[test]
fn tables_stay_right_at_any_pace_of_refreshes() {
    for seed in seeds(0..4) {
        println!("seed {seed}");
        let (mut random, mut model, dir) =
            (Random::new(seed), model(0), tempfile::tempdir().unwrap());
        let (table, cache) = (model.table.clone(), Cache::new(256 << 20));
        let replica = open(dir.path(), &table, seed as usize, &Options::default()).unwrap();
        let mut panels = [(); 4].map(|()| Grouping { grid: None, ..panel(&mut random, &table).1 });
        panels[0] = total_of(4);
        panels[1] = Grouping { tags: vec![2, 3], ..total_of(4) };
        let (mut sent, mut late, mut due, rng) =
            (Vec::<Row>::new(), Vec::new(), 560, &mut random.rng);
        for second in 0..1_000 {
            let mut fresh = batch(second, (2 * (seed % 2), 0, false), rng);
            fresh.retain(|row| row[2] < Cell::Integer(4));
            sent.extend(fresh.iter().cloned());
            if rng.random_bool(0.03) {
                std::mem::swap(&mut fresh, &mut late);
            }
            model.write(SECOND, &fresh);
            let recent = &sent[sent.len().saturating_sub(20 * 300)..];
            let (row, other) = (recent.choose(rng).unwrap(), recent.choose(rng).unwrap());
            model.write(
                1,
                &Vec::from_iter(rng.random_bool(0.2).then(|| [&row[..4], &other[4..]].concat())),
            );
            if second < due {
                continue;
            }
            due += [1, 3, 6, 10, 10, 10, 14, 19, 40].choose(rng).unwrap();
            model.catch_up(&replica);
            rng.random_bool(0.2).then(|| replica.flush().unwrap());
            for (grouping, length) in panels.iter().flat_map(|it| [(it, 170), (it, 550)]) {
                let ago = *[0, 0, 0, 0, 0, 9, 50].choose(rng).unwrap();
                let (view, stamp) = (replica.view(), model.stamp_at(model.log.len() - ago));
                let time = TimeRange { first: stamp.0 - length * SECOND, last: stamp.0 };
                let filter = Filter { time, ..Filter::default() };
                let [plain, tiled] = [None, Some(&cache)].map(|cache| {
                    rows(
                        aggregate(&view, stamp, &filter, grouping, cache).unwrap().0,
                        &table,
                        grouping,
                    )
                });
                assert_eq!(tiled, plain, "{second} {length} {grouping:?}");
            }
        }
    }
}

/// One aggregate is ranked by different measures in turn, and sometimes not at all, so its cores have different columns.
#[test]
fn a_ranking_has_every_measure_of_its_best_groups_as_it_slides_over_corrections() {
    for seed in seeds(0..3) {
        println!("seed {seed}");
        let (mut model, dir, rng) =
            (model(0), tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(seed));
        let (table, cache) = (model.table.clone(), Cache::new(256 << 20));
        let replica = open(dir.path(), &table, seed as usize % 3, &Options::default()).unwrap();
        let mut grouping = Grouping { tags: vec![2], ..total_of(4) };
        let functions = [Function::Mean, Function::Max, Function::Last];
        grouping.measures.extend(functions.map(|it| Measure::of(it, 4)));
        let (mut sent, mut measure) = (Vec::<Row>::new(), None);
        for second in 0..500 {
            let mut fresh = batch(second, (2, 0, false), rng);
            fresh.retain(|row| row[3] == Cell::Integer(0));
            sent.extend(fresh.iter().cloned());
            model.write(SECOND, &fresh);
            let (row, other) = (sent.choose(rng).unwrap(), sent.choose(rng).unwrap());
            model.write(1, &[[&row[..4], &other[4..]].concat()]);
            if second < 200 || second % 5 != 3 {
                continue;
            }
            model.catch_up(&replica);
            if rng.random_bool(0.3) {
                measure = Some(rng.random_range(0..5)).filter(|&it| it < 4);
            }
            let (view, stamp, mut asked) = (replica.view(), model.stamp(), compiled(&grouping));
            let time = TimeRange { first: stamp.0 - 200 * SECOND, last: stamp.0 };
            let filter = Filter { time, ..Filter::default() };
            asked.shortening.best = measure.map(|measure| Best {
                groups: 4,
                measure,
                is_descending: seed % 2 == 0,
                nulls_first: false,
                then_by_tags: true,
            });
            let [plain, tiled] = [None, Some(&cache)].map(|cache| {
                let mut work = view.aggregate(stamp, &filter, &asked, cache).unwrap();
                let totals = std::iter::repeat_with(|| work.step().unwrap()).flatten().next();
                rows(totals.unwrap(), &table, &grouping).unwrap()
            });
            assert_eq!(tiled, plain, "{second} {measure:?}");
            assert_eq!(plain.len() == 4, measure.is_some());
        }
    }
}

#[test]
fn groups_that_a_formula_joins_do_not_take_the_names_that_their_scope_has_kept() {
    let (mut model, dir, rng) =
        (model(0), tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(1));
    let replica = open(dir.path(), &model.table, 1, &Options::default()).unwrap();
    model.write(SECOND, &batch(0, (0, 0, false), rng));
    model.catch_up(&replica);
    // The first two machines are both odd, so their names cannot stand for the two joined groups.
    let machines = only((1..MACHINES).filter(|&it| it != 2));
    let filter = Filter { tags: [(2, machines)].into(), ..Filter::default() };
    let (each, cache) = (by(vec![2], None, vec![Measure::ROWS]), Cache::new(1 << 20));
    let mut joined = each.clone();
    joined.tag_keys = vec![formula(&mut joined, "odd", 2)];
    for (grouping, groups) in [(&each, 59), (&joined, 2), (&each, 59)] {
        let [plain, cached] = [None, Some(&cache)].map(|cache| {
            let totals = aggregate(&replica.view(), model.stamp(), &filter, grouping, cache);
            rows(totals.unwrap().0, &model.table, grouping).unwrap()
        });
        assert_eq!((cached.len(), cached), (groups, plain));
    }
}

#[test]
fn a_series_may_come_between_the_slices_of_an_outer_aggregate() {
    let (mut model, dir, rng) =
        (model(0), tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(1));
    let replica = open(dir.path(), &model.table, 1, &Options::default()).unwrap();
    let batches = Vec::from_iter((0..600).map(|second| batch(second, (2, 0, false), rng)));
    batches.iter().for_each(|batch| model.write(SECOND, batch));
    model.catch_up(&replica);
    replica.flush().unwrap();
    let (cache, start) = (Cache::new(256 << 20), (EPOCH / (60 * SECOND) + 1) * 60 * SECOND);
    let time = TimeRange { first: start, last: start + 480 * SECOND - 1 };
    let filter = Filter { time, ..Filter::default() };
    let chart = |tags, width| {
        by(tags, Some(Grid { width, origin: 0 }), vec![Measure::of(Function::Max, 4)])
    };
    let total = by(Vec::new(), None, vec![Measure::of(Function::Sum, 5)]);
    let outer = Outer { grouping: total.clone().into(), types: vec![Float64], ..Outer::default() };
    let nested = Grouping { outer: Some(outer.into()), ..chart(vec![1, 2, 3], SECOND) };
    let nested = Aggregate { outer: Some(compiled(&total).into()), ..compiled(&nested) };
    let begun = [None, Some(&cache)]
        .map(|cache| replica.view().aggregate(model.stamp(), &filter, &nested, cache).unwrap());

    let mut newcomer = batches[599][0].clone();
    newcomer[2] = Cell::Integer(MACHINES);
    model.write(1, &[newcomer]);
    model.catch_up(&replica);
    for viewer in 0..VIEWERS as i64 {
        let grouping = chart(vec![1], 7 * SECOND + viewer);
        aggregate(&replica.view(), model.stamp(), &filter, &grouping, Some(&cache)).unwrap();
    }
    let [plain, cached] = begun.map(|mut it| {
        let totals = std::iter::repeat_with(|| it.step().unwrap()).flatten().next();
        totals.unwrap().into_batch(&model.table, &nested).unwrap()
    });
    assert_eq!(plain, cached);
}

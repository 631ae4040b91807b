//! Grouped aggregates, with every shortcut and with none, held against the model's rows.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::Arc;

use rand::prelude::*;
use trefoil_model::{
    ColumnType, ErrorKind, Filter, Function, Grid, Grouping, Measure, Result, Stamp, Table, Tag,
    TagSet, TimeRange,
};
use trefoil_store::{Cache, Options, Replica, Totals, View};

use crate::groupings::{by, compiled, expected, panel};
use crate::histories::seeds;
use crate::model::{Cell, EPOCH, Model, Row, SECOND, cell, open, stage, table};
use crate::random::Random;

/// Panels that are refreshed again and again, while every series reports each second or two, late
/// rows and corrections come, and the replicas flush, merge, restart and copy one another.
#[test]
fn shortcuts_give_the_bits_of_a_scan_whatever_has_happened() {
    let (mut with, mut without) = (0, 0);
    for seed in seeds(0..10) {
        println!("seed {seed}");
        let mut random = Random::new(seed);
        random.tag_values = 2;
        let table = random.table();
        let panels = [(); 4].map(|()| panel(&mut random, &table));
        let blocks = refresh_panels(random, &table, &panels, 20 * SECOND);
        (with, without) = (with + blocks[0], without + blocks[1]);
    }
    assert!(with * 5 < without * 4, "shortcuts were hardly taken: {with} blocks, or {without}");
}

/// The same where there are few cohorts of many series, and some panels leave them whole.
#[test]
fn summaries_of_cohorts_give_the_bits_of_a_scan_whatever_has_happened() {
    for seed in seeds(0..4) {
        println!("seed {seed}");
        let (mut random, table) = (Random::new(seed), table_of_cohorts());
        random.tag_values = 2;
        // The tag that each filters by, and the one that it groups by.
        let panels = [(1, 1), (1, 1), (1, 1), (1, 2), (3, 1)].map(|tags| {
            let (_, mut grouping, length) = panel(&mut random, &table);
            let (mut filter, rng) = (Filter::default(), &mut random.rng);
            if tags.0 > 1 || rng.random() {
                filter.tags.insert(tags.0, TagSet::of([Tag::Integer(-20)]));
            }
            grouping.tags = vec![tags.1];
            (filter, grouping, length)
        });
        refresh_panels(random, &table, &panels, SECOND);
    }
}

/// Its cohorts keep only the first of six tags.
fn table_of_cohorts() -> Arc<Table> {
    use ColumnType::{Float64, Int32, Text, Timestamp};
    let tags = ["a", "b", "c", "d", "e", "f"].map(|name| (name, Int32));
    let values = [("note", Text), ("value", Float64), ("number", Int32)];
    let layouts: [(_, &[_]); 3] = [("x", &["time"]), ("y", &["a", "time"]), ("z", &["time", "f"])];
    table(&[&[("time", Timestamp)], &tags[..], &values].concat(), 7, &layouts)
}

/// A new series begins each `interval`. Returns the blocks that were read with shortcuts, and without.
fn refresh_panels(
    mut random: Random,
    table: &Arc<Table>,
    panels: &[(Filter, Grouping, i64)],
    interval: i64,
) -> [u64; 2] {
    let (mut model, first_layout) = (Model::new(table), random.rng.random_range(0..3));
    let homes = [(); 2].map(|()| (tempfile::tempdir().unwrap(), random.options()));
    let reopen = |at: usize| open(homes[at].0.path(), table, first_layout + at, &homes[at].1);
    let mut replicas: Vec<Replica> = (0..2).map(|at| reopen(at).unwrap()).collect();
    let (cache, mut blocks) = (Cache::new(16 << 20), [0; 2]);
    let mut fleet = Fleet { now: EPOCH, interval, sent: Vec::new() };
    let mut old_view = replicas[0].view();

    for _ in 0..300 {
        let at = usize::from(random.rng.random_bool(0.2));
        match random.rng.random_range(0..100) {
            0..35 => fleet.write(&mut random, &mut model),
            35..43 => drop(replicas[at].flush().unwrap()),
            43..48 => drop(replicas[at].merge().unwrap()),
            48 => {
                old_view = replicas[1 - at].view();
                drop(replicas.remove(at));
                replicas.insert(at, reopen(at).unwrap());
            }
            49 => {
                let checkpoint = replicas[1 - at].checkpoint().unwrap();
                replicas[at].install(stage(&checkpoint).path()).unwrap();
            }
            50..52 => old_view = replicas[at].view(),
            _ => {
                model.catch_up(&replicas[at]);
                let (view, stamp) = random.snapshot(&model, &replicas[at], &old_view);
                let (filter, grouping, length) = panels.choose(&mut random.rng).unwrap();
                let last = [fleet.now, i64::MAX][random.rng.random_range(0..2)];
                let time = TimeRange { first: fleet.now - length, last };
                let filter = Filter { time, ..filter.clone() };
                let reached = model.stamp_at(view.position().index.0 as usize);
                let expected = expected(&model, stamp.min(reached), &filter, grouping);
                for (cache, blocks) in [Some(&cache), None].into_iter().zip(&mut blocks) {
                    let (totals, read) = aggregate(&view, stamp, &filter, grouping, cache).unwrap();
                    let found = rows(totals, table, grouping);
                    assert_eq!(found, expected, "{stamp} {filter:?} {grouping:?}");
                    *blocks += read;
                }
            }
        }
    }
    blocks
}

struct Fleet {
    now: i64,
    interval: i64,
    sent: Vec<Row>,
}

impl Fleet {
    fn write(&mut self, random: &mut Random, model: &mut Model) {
        let (table, mut rows, began) = (&model.table, Vec::new(), self.now);
        let series = random.tag_values.pow(table.tags.len() as u32);
        for _ in 0..*[0, 1, 3, 20].choose(&mut random.rng).unwrap() {
            self.now += [SECOND, SECOND, SECOND + 1, 2 * SECOND].choose(&mut random.rng).unwrap();
            // Series begin one after another, so that groups come to be while tiles are cached.
            for series in 0..series.min(1 + (self.now - EPOCH) / self.interval) {
                let row = random.row(table, self.now, series);
                rows.extend(random.rng.random_bool(0.9).then_some(row));
            }
        }
        self.sent.extend(rows.iter().cloned());
        for _ in 0..*[0, 0, 1, 12].choose(&mut random.rng).unwrap() {
            let late = self.now - random.rng.random_range(-5 * SECOND..400 * SECOND);
            let series = random.rng.random_range(0..series);
            let mut row = random.row(table, late, series);
            let recent = *[5, usize::MAX].choose(&mut random.rng).unwrap();
            let earlier = &self.sent[self.sent.len().saturating_sub(recent)..];
            if let Some(earlier) = earlier.choose(&mut random.rng)
                && random.rng.random_bool(0.7)
            {
                row[..=table.tags.len()].clone_from_slice(&earlier[..=table.tags.len()]);
            }
            self.sent.push(row.clone());
            rows.push(row);
        }
        model.write((self.now - began).max(1), &rows);
    }
}

pub fn aggregate(
    view: &View,
    stamp: Stamp,
    filter: &Filter,
    grouping: &Grouping,
    cache: Option<&Cache>,
) -> Result<(Totals, u64)> {
    let mut aggregation = view.aggregate(stamp, filter, &compiled(grouping), cache)?;
    loop {
        if let Some(totals) = aggregation.step()? {
            return Ok((totals, aggregation.blocks_read()));
        }
    }
}

/// The answer, or nothing if a sum is out of range.
pub fn rows(totals: Totals, table: &Table, grouping: &Grouping) -> Option<Vec<Row>> {
    let batch = match totals.into_batch(table, &compiled(grouping)) {
        Err(error) if error.kind == ErrorKind::NumberOutOfRange => return None,
        Err(error) if error == trefoil_store::declined("a sum overflows") => return None,
        batch => batch.unwrap(),
    };
    let row = |row: usize| batch.columns().iter().map(|array| cell(array, row)).collect();
    Some((0..batch.num_rows()).map(row).collect())
}

/// Two series that have reported each second for ten minutes, and a replica that has it all.
fn ten_minutes() -> (Model, Replica, tempfile::TempDir) {
    use ColumnType::{Float64, Int32, Timestamp};
    let table = table(&[("time", Timestamp), ("a", Int32), ("value", Float64)], 2, &[]);
    let (mut model, dir) = (Model::new(&table), tempfile::tempdir().unwrap());
    for second in 1..=600 {
        model.write(SECOND, &[reading(second, 0, 1.5), reading(second, 1, 0.1)]);
    }
    let replica = open(dir.path(), &table, 0, &Options { block_rows: 2, ..Options::default() });
    let replica = replica.unwrap();
    model.catch_up(&replica);
    replica.flush().unwrap();
    (model, replica, dir)
}

pub fn reading(second: i64, series: i64, value: f64) -> Row {
    vec![Cell::Integer(EPOCH + second * SECOND), Cell::Integer(series), Cell::double(value)]
}

#[test]
fn a_refresh_reads_only_what_is_new() {
    let (mut model, replica, _dir) = ten_minutes();
    let grouping = Grouping {
        measures: vec![Measure::of(Function::Last, 2), Measure::ROWS],
        ..Default::default()
    };
    let time = TimeRange { first: EPOCH, last: i64::MAX };
    let (filter, cache) = (Filter { time, ..Filter::default() }, Cache::new(1 << 20));
    let blocks = |model: &Model| {
        model.catch_up(&replica);
        aggregate(&replica.view(), model.stamp(), &filter, &grouping, Some(&cache)).unwrap().1
    };
    assert_eq!([blocks(&model), blocks(&model)], [600, 1]);
    model.write(1, &[reading(130, 1, 7.0)]);
    assert_eq!([blocks(&model), blocks(&model)], [1, 1]);
}

#[test]
fn an_edge_that_slides_through_a_block_sees_a_correction_only_from_its_stamp_on() {
    use ColumnType::{Float64, Int32, Timestamp};
    let table = table(&[("time", Timestamp), ("a", Int32), ("value", Float64)], 2, &[]);
    let (mut model, dir) = (Model::new(&table), tempfile::tempdir().unwrap());
    for second in 1..=600 {
        let values = [0, 1].map(|series| reading(second, series, (second * 2 + series) as f64));
        model.write(SECOND, &values);
    }
    let replica = open(dir.path(), &table, 0, &Options::default()).unwrap();
    model.catch_up(&replica);
    replica.flush().unwrap();
    let grouping = by(vec![1], None, vec![Measure::of(Function::Sum, 2)]);
    let cache = Cache::new(1 << 20);
    let blocks = |model: &Model, stamp, second: i64| {
        model.catch_up(&replica);
        let time = TimeRange { first: EPOCH + second * SECOND + 1, last: EPOCH + 540 * SECOND - 1 };
        let filter = Filter { time, ..Filter::default() };
        let found = aggregate(&replica.view(), stamp, &filter, &grouping, Some(&cache)).unwrap();
        assert_eq!(rows(found.0, &table, &grouping), expected(model, stamp, &filter, &grouping));
        found.1
    };
    let before = model.stamp();
    assert_eq!([2, 3, 13, 23, 33].map(|second| blocks(&model, before, second) > 0), [true; 5]);
    model.write(1, &[reading(57, 1, 0.25)]);
    for (stamp, second) in [(model.stamp(), 43), (model.stamp(), 53), (before, 53)] {
        blocks(&model, stamp, second);
    }
}

#[test]
fn summaries_stand_in_for_whole_minutes_even_with_a_replaced_row() {
    let (mut model, replica, _dir) = ten_minutes();
    let grouping = Grouping {
        measures: vec![Measure::of(Function::Sum, 2), Measure::of(Function::Max, 2)],
        ..Default::default()
    };
    let blocks = |model: &Model| {
        model.catch_up(&replica);
        let (stamp, filter, cache) = (Stamp(i64::MAX), Filter::default(), Cache::new(1 << 20));
        let found = aggregate(&replica.view(), stamp, &filter, &grouping, Some(&cache)).unwrap();
        assert_eq!(
            rows(found.0, &model.table, &grouping),
            expected(model, stamp, &filter, &grouping)
        );
        found.1
    };
    assert_eq!(blocks(&model), 11);
    model.write(1, &[reading(130, 1, 7.0)]);
    assert_eq!(blocks(&model), 12);

    // Once the greatest value of a minute has gone, only that minute's rows can say what is next.
    model.catch_up(&replica);
    replica.flush().unwrap();
    model.write(1, &[reading(700, 0, 1.0), reading(701, 0, 9.0), reading(702, 0, 2.0)]);
    model.catch_up(&replica);
    replica.flush().unwrap();
    model.write(1, &[reading(701, 0, 0.5)]);
    assert_eq!(blocks(&model), 16);
}

#[test]
fn a_cohorts_summaries_stand_in_for_its_series_even_when_its_extremes_are_replaced() {
    let table = table_of_cohorts();
    let (mut model, dir) = (Model::new(&table), tempfile::tempdir().unwrap());
    let row = |second: i64, series: i64, value: f64| {
        let tags = [series % 2, 0, 0, 0, 0, series].map(Cell::Integer);
        let values = [Cell::Null, Cell::double(value), Cell::Null];
        [&[Cell::Integer(EPOCH + second * SECOND)], &tags[..], &values].concat()
    };
    for second in 0..300 {
        let value = |series: i64| (second * 600 + series) as f64;
        model.write(1, &Vec::from_iter((0..600).map(|it| row(second, it, value(it)))));
    }
    let replica = open(dir.path(), &table, 0, &Options::default()).unwrap();
    let blocks = |model: &Model, seconds: Range<i64>| {
        model.catch_up(&replica);
        let measures = vec![
            Measure::ROWS,
            Measure::of(Function::Sum, 8),
            Measure::of(Function::Min, 8),
            Measure::of(Function::Max, 8),
        ];
        let grouping = by(vec![1], None, measures);
        let (first, last) = (EPOCH + seconds.start * SECOND, EPOCH + seconds.end * SECOND - 1);
        let filter = Filter { time: TimeRange { first, last }, ..Filter::default() };
        let stamp = Stamp(i64::MAX);
        let found = aggregate(&replica.view(), stamp, &filter, &grouping, Some(&Cache::new(0)));
        let (totals, blocks) = found.unwrap();
        assert_eq!(rows(totals, &table, &grouping), expected(model, stamp, &filter, &grouping));
        blocks
    };
    assert_eq!(blocks(&model, 20..120), 100);
    replica.flush().unwrap();
    assert_eq!([blocks(&model, 20..120), blocks(&model, 0..9_000)], [10, 1]);
    model.write(1, &[row(20, 0, 5e4), row(119, 599, 5e4), row(0, 1, 5e4), row(299, 598, 5e4)]);
    blocks(&model, 20..120);
    blocks(&model, 0..9_000);
}

#[test]
fn stems_are_counted_whole_unless_their_last_tag_matters() {
    let table = table_of_cohorts();
    let (mut model, dir) = (Model::new(&table), tempfile::tempdir().unwrap());
    for second in 0..20 {
        let row = |series: i64| {
            let key = [EPOCH + second * SECOND, 0, series / 50, 0, 0, 0, series % 50];
            [&key.map(Cell::Integer)[..], &[Cell::Null, Cell::Null, Cell::Null]].concat()
        };
        model.write(SECOND, &Vec::from_iter((second..2_000 - 50 * second).map(row)));
    }
    let replica = open(dir.path(), &table, 0, &Options::default()).unwrap();
    model.catch_up(&replica);
    let only = |tag, value| BTreeMap::from([(tag, TagSet::of([Tag::Integer(value)]))]);
    for (tags, tag) in [(only(1, 0), 2), (only(2, 1), 6), (only(6, 7), 2)] {
        for measures in [vec![], vec![Measure::ROWS]] {
            let grouping = by(vec![tag], None, measures);
            let (filter, stamp) =
                (Filter { tags: tags.clone(), ..Filter::default() }, model.stamp());
            let found = aggregate(&replica.view(), stamp, &filter, &grouping, Some(&Cache::new(0)));
            let expected = expected(&model, stamp, &filter, &grouping);
            assert_eq!(rows(found.unwrap().0, &table, &grouping), expected, "{filter:?} by {tag}");
        }
    }
}

#[test]
fn any_of_a_summarys_values_can_be_replaced() {
    let (mut model, replica, _dir) = ten_minutes();
    let rng = &mut StdRng::seed_from_u64(1);
    let values = [-0.0, 0.1, 0.2, 0.2, 0.2, 7.5, -3.0, 1e300, f64::INFINITY, f64::NAN];
    let measures = vec![
        Measure::of(Function::Sum, 2),
        Measure::of(Function::Min, 2),
        Measure::of(Function::Max, 2),
        Measure::of(Function::Count, 2),
    ];
    let cache = Cache::new(0);
    for minute in 20..120 {
        let some = &values[..rng.random_range(2..=values.len())];
        let mut any = |at: i64| reading(60 * minute + at / 2, at % 2, *some.choose(rng).unwrap());
        model.write(1, &(0..8).map(&mut any).collect::<Vec<_>>());
        model.catch_up(&replica);
        replica.flush().unwrap();
        for at in 0..8 {
            model.write(1, &[any((at * 3 + minute) % 8)]);
            model.catch_up(&replica);
            let tags = if at % 2 == 0 { vec![1] } else { vec![] };
            let grouping = by(tags, None, measures.clone());
            let first = EPOCH + 60 * minute * SECOND;
            let filter = Filter { time: TimeRange { first, last: i64::MAX }, ..Filter::default() };
            let found = aggregate(&replica.view(), model.stamp(), &filter, &grouping, Some(&cache));
            let expected = expected(&model, model.stamp(), &filter, &grouping);
            assert_eq!(rows(found.unwrap().0, &model.table, &grouping), expected, "{minute} {at}");
        }
    }
}

#[test]
fn the_last_values_are_found_without_reading_the_past() {
    let (model, replica, _dir) = ten_minutes();
    let grouping = by(vec![1], None, vec![Measure::of(Function::Last, 2)]);
    let cache = Cache::new(1 << 20);
    let found =
        aggregate(&replica.view(), model.stamp(), &Filter::default(), &grouping, Some(&cache));
    assert_eq!(found.unwrap().1, 1);
}

#[test]
fn a_series_that_has_fallen_silent_is_not_searched_for_to_the_end_every_time() {
    let (mut model, replica, _dir) = ten_minutes();
    model.write(1, &[reading(1, 2, 4.0)]);
    model.catch_up(&replica);
    replica.flush().unwrap();
    let grouping = by(vec![1], None, vec![Measure::of(Function::Last, 2)]);
    let (stamp, filter, cache) = (model.stamp(), Filter::default(), Cache::new(1 << 20));
    let expected = expected(&model, stamp, &filter, &grouping);
    let blocks = [(); 2].map(|()| {
        let found = aggregate(&replica.view(), stamp, &filter, &grouping, Some(&cache)).unwrap();
        assert_eq!(rows(found.0, &model.table, &grouping), expected);
        found.1
    });
    assert!(blocks[0] > 180 && blocks[1] < 10, "{blocks:?}");
}

#[test]
fn totals_of_parts_merge_into_those_of_the_whole() {
    let (model, replica, _dir) = ten_minutes();
    let measures = vec![
        Measure::of(Function::Mean, 2),
        Measure::of(Function::Min, 2),
        Measure::of(Function::Last, 2),
    ];
    let grid = Some(Grid { width: 100 * SECOND, origin: 0 });
    let grouping = by(vec![1], grid, measures);
    let part = |(first, last): (i64, i64)| {
        let time = TimeRange { first: EPOCH + first * SECOND, last: EPOCH + last * SECOND };
        let filter = Filter { time, ..Filter::default() };
        aggregate(&replica.view(), model.stamp(), &filter, &grouping, None).unwrap().0
    };
    let merged = Totals::merge([(351, 600), (900, 999), (0, 20), (21, 350)].map(part).into());
    let expected = expected(&model, model.stamp(), &Filter::default(), &grouping);
    assert_eq!(rows(merged, &model.table, &grouping), expected);
}

#[test]
fn series_that_lie_far_apart_find_their_groups() {
    let (mut model, replica, _dir) = ten_minutes();
    model.write(1, &(0..300).map(|series| reading(601, series, series as f64)).collect::<Vec<_>>());
    model.catch_up(&replica);
    let tags = [(1, TagSet::of([1, 70, 299].map(Tag::Integer)))].into();
    let filter = Filter { tags, ..Filter::default() };
    let grouping = by(vec![1], None, vec![Measure::of(Function::Max, 2)]);
    let found = aggregate(&replica.view(), model.stamp(), &filter, &grouping, None).unwrap();
    let expected = expected(&model, model.stamp(), &filter, &grouping);
    assert_eq!(rows(found.0, &model.table, &grouping), expected);
}

#[test]
fn of_two_that_were_planned_cold_the_second_can_use_the_tiles_of_the_first() {
    let (model, replica, _dir) = ten_minutes();
    let grouping = Grouping {
        measures: vec![Measure::of(Function::Last, 2), Measure::ROWS],
        ..Default::default()
    };
    let (view, filter, cache) = (replica.view(), Filter::default(), Cache::new(1 << 20));
    let plan = |()| view.aggregate(model.stamp(), &filter, &compiled(&grouping), Some(&cache));
    let [mut first, mut second] = [(); 2].map(plan).map(|planned| planned.unwrap());
    assert!(first.kin().is_some() && first.kin() == second.kin());
    while first.step().unwrap().is_none() {}
    second.reconsider();
    assert_eq!((second.blocks(), second.kin()), (1, None));
    let expected = expected(&model, model.stamp(), &filter, &grouping);
    let totals = std::iter::repeat_with(|| second.step().unwrap()).flatten().next().unwrap();
    assert_eq!(rows(totals, &model.table, &grouping), expected);
}

#[test]
fn a_crowd_of_series_that_was_grouped_before_takes_in_a_new_one() {
    let (mut model, replica, _dir) = ten_minutes();
    let grouping = by(vec![1], None, vec![Measure::ROWS]);
    let tags = [(1, TagSet(vec![(Bound::Excluded(Tag::Integer(0)), Bound::Unbounded)]))].into();
    let (filter, cache) = (Filter { tags, ..Filter::default() }, Cache::new(64 << 20));
    for (second, series) in [(601, 0..5_000), (602, 7..9), (603, 4_999..5_002)] {
        model.write(SECOND, &series.map(|series| reading(second, series, 1.0)).collect::<Vec<_>>());
        model.catch_up(&replica);
        let found = aggregate(&replica.view(), model.stamp(), &filter, &grouping, Some(&cache));
        let expected = expected(&model, model.stamp(), &filter, &grouping);
        assert_eq!(rows(found.unwrap().0, &model.table, &grouping), expected);
    }
}

#[test]
fn a_grouping_with_too_many_cells_is_declined() {
    let (model, replica, _dir) = ten_minutes();
    let grouping = Grouping { grid: Some(Grid { width: 1, origin: 0 }), ..Grouping::default() };
    let planned =
        replica.view().aggregate(model.stamp(), &Filter::default(), &grouping.into(), None);
    assert_eq!(planned.err().unwrap().kind, ErrorKind::TooLarge);
}

//! What tiles and summaries save, counted in blocks. `aggregates` has the random tests of their answers.

use trefoil_exact::rank;
use trefoil_model::{
    ColumnType, Condition, Filter, Function, Grid, Grouping, Measure, TimeRange, ValueSet,
};
use trefoil_store::{Aggregate, Cache, Known, Options, Replica};

use crate::aggregates::{aggregate, reading, rows};
use crate::groupings::{by, expected};
use crate::model::{EPOCH, Model, SECOND, open, table};

/// An hour of two series, in blocks of a few rows. The first is an alarm that is raised once.
struct Hour {
    model: Model,
    replica: Replica,
    cache: Cache,
    _dir: tempfile::TempDir,
}

fn seconds(first: i64, end: i64) -> TimeRange {
    TimeRange { first: EPOCH + first * SECOND, last: EPOCH + end * SECOND - 1 }
}

/// Its buckets are too short for summaries.
fn chart() -> Grouping {
    by(
        Vec::new(),
        Some(Grid { width: 10 * SECOND, origin: 0 }),
        vec![Measure::of(Function::Sum, 2)],
    )
}

impl Hour {
    fn new() -> Self {
        use ColumnType::{Float64, Int32, Timestamp};
        let table = table(&[("time", Timestamp), ("a", Int32), ("value", Float64)], 2, &[]);
        let (mut model, dir) = (Model::new(&table), tempfile::tempdir().unwrap());
        for minute in 0..60 {
            let both = |at: i64| [reading(at, 0, f64::from(at == 700)), reading(at, 1, 5.0)];
            model.write(
                60 * SECOND,
                &Vec::from_iter((60 * minute..60 * minute + 60).flat_map(both)),
            );
        }
        let options = Options { block_rows: 10, ..Options::default() };
        let replica = open(dir.path(), &table, 0, &options).unwrap();
        model.catch_up(&replica);
        replica.flush().unwrap();
        Self { model, replica, cache: Cache::new(16 << 20), _dir: dir }
    }

    /// Checks an answer, and returns the blocks that were read for it.
    fn blocks(&self, grouping: &Grouping, time: TimeRange) -> u64 {
        let Self { model, replica, cache, .. } = self;
        let filter = Filter { time, ..Filter::default() };
        model.catch_up(replica);
        let found = aggregate(&replica.view(), model.stamp(), &filter, grouping, Some(cache));
        let (totals, blocks) = found.unwrap();
        let expected = expected(model, model.stamp(), &filter, grouping);
        assert_eq!(rows(totals, &model.table, grouping), expected);
        blocks
    }
}

#[test]
fn windows_of_one_aggregate_share_their_tiles_and_do_not_push_one_another_out() {
    let hour = Hour::new();
    assert!(hour.blocks(&chart(), seconds(0, 3_000)) >= 600);
    for _ in 0..2 {
        for time in [seconds(2_400, 3_000), seconds(130, 470), seconds(0, 3_000)] {
            assert_eq!(hour.blocks(&chart(), time), 0, "{time:?}");
        }
    }
}

#[test]
fn a_correction_has_rows_read_only_if_it_takes_an_extreme_away_and_then_only_its_buckets() {
    let mut hour = Hour::new();
    let measures = [Function::Mean, Function::Min, Function::Max, Function::Last];
    let chart = Grouping { measures: measures.map(|it| Measure::of(it, 2)).into(), ..chart() };
    hour.blocks(&chart, seconds(0, 3_000));
    for value in [4.0, 9.0] {
        hour.model.write(1, &[reading(1_234, 1, value), reading(77, 3, value)]);
    }
    assert_eq!(hour.blocks(&chart, seconds(0, 3_000)), 0);
    hour.model.write(1, &[reading(1_234, 1, 8.0)]);
    assert!((1..10).contains(&hour.blocks(&chart, seconds(0, 3_000))));
}

#[test]
fn a_correction_of_one_group_has_only_that_groups_rows_read_again() {
    let mut hour = Hour::new();
    let all = (0..300).flat_map(|at| (2..40).map(move |series| reading(at, series, at as f64)));
    hour.model.write(1, &Vec::from_iter(all));
    hour.model.catch_up(&hour.replica);
    hour.replica.flush().unwrap();
    for (grid, value) in [(None, 1e3), (Some(Grid { width: 7 * SECOND, origin: 0 }), -1e3)] {
        let measures = [Function::Mean, Function::Max, Function::First];
        let grouping = by(vec![1], grid, measures.map(|it| Measure::of(it, 2)).into());
        let first_sight = hour.blocks(&grouping, seconds(0, 300));
        for at in (3..300).step_by(10) {
            hour.model.write(1, &[reading(at, 2 + at % 7, value)]);
        }
        let again = hour.blocks(&grouping, seconds(0, 300));
        // Each second takes four blocks, and a series is in one of them.
        assert!(again < first_sight / 3, "{again} of {first_sight}");
    }
}

#[test]
fn least_and_greatest_settle_a_condition_on_the_value_except_where_it_changes() {
    let hour = Hour::new();
    let on_values = vec![ValueSet { column: 2, keys: vec![[rank(0.5), i64::MAX]] }];
    let condition = Condition { on_values, ..Condition::default() };
    let plain = by(vec![1], None, vec![Measure::of(Function::Mean, 2)]);
    let measures =
        vec![Measure { only: Some(0), ..Measure::ROWS }, Measure::of(Function::Distinct, 1)];
    let filtered = Grouping { conditions: vec![condition.clone()], measures, ..plain.clone() };
    for grouping in [Grouping { condition, ..plain }, filtered] {
        // Only the minute of the alarm is read by its rows.
        assert!((1..150).contains(&hour.blocks(&grouping, seconds(0, 3_000))));
    }
}

#[test]
fn a_last_value_beside_a_mean_reads_only_the_last_rows_of_each_tile() {
    let measures = [Function::Mean, Function::Last].map(|function| Measure::of(function, 2));
    assert!(Hour::new().blocks(&by(vec![1], None, measures.into()), seconds(0, 3_000)) < 300);
}

#[test]
fn a_few_silent_series_are_searched_for_by_themselves() {
    let mut hour = Hour::new();
    hour.model.write(SECOND, &Vec::from_iter((1..40).map(|series| reading(4_000, series, 1.0))));
    for measures in [vec![], vec![Measure::of(Function::Last, 2)]] {
        let grouping = by(vec![1], None, measures);
        let blocks = hour.blocks(&grouping, TimeRange::default());
        assert!(blocks < 100);
        // It makes no tiles, not even at the second sight, which is when large ones are kept.
        for _ in 0..2 {
            assert_eq!(hour.blocks(&grouping, TimeRange::default()), blocks);
        }
    }
}

#[test]
fn a_ranking_of_many_groups_has_tiles_too() {
    let mut hour = Hour::new();
    hour.model.write(1, &Vec::from_iter((2..30_000).map(|series| reading(1_000, series, 1.0))));
    let ranking = by(vec![1], None, vec![Measure::of(Function::Mean, 2)]);
    assert!(hour.blocks(&ranking, seconds(30, 3_000)) > 0);
    assert_eq!(hour.blocks(&ranking, seconds(30, 3_000)), 0);
}

#[test]
fn old_buckets_are_dropped_once_the_asker_has_known_them_for_a_minute_if_they_are_large() {
    for (tags, are_large) in [(vec![1], true), (Vec::new(), false)] {
        let (mut hour, chart) = (Hour::new(), Grouping { tags, ..chart() });
        let noise = |at: i64| reading(at / 30 * 10, 2 + at % 30, (at as f64).sqrt());
        hour.model.write(1, &Vec::from_iter((0..10_800).map(noise)));
        let filter = Filter { time: seconds(0, 3_600), ..Filter::default() };
        // Large ones are kept only once a second asker has lacked them.
        assert!(hour.blocks(&chart, filter.time) > 500);
        assert_eq!(hour.blocks(&chart, filter.time) > 500, are_large);
        let at_first = hour.cache.bytes() as f64;
        let mut share_after = |passed: i64| {
            let known = Known::new(hour.model.stamp(), seconds(0, 3_500));
            hour.model.write(passed * SECOND, &[reading(3_599, 0, 2.0)]);
            hour.model.catch_up(&hour.replica);
            let (view, asked) =
                (hour.replica.view(), Aggregate { known: Some(known), ..chart.clone().into() });
            let mut work =
                view.aggregate(hour.model.stamp(), &filter, &asked, Some(&hour.cache)).unwrap();
            while work.step().unwrap().is_none() {}
            hour.cache.bytes() as f64 / at_first
        };
        assert!(share_after(30) > 0.9);
        let expected = if are_large { 0.15..0.3 } else { 0.9..f64::MAX };
        assert!(expected.contains(&share_after(40)));
        assert_eq!(hour.blocks(&chart, filter.time) > 500, are_large);
    }
}

#[test]
fn known_buckets_are_neither_read_nor_sent_but_a_change_in_them_is_reported() {
    let mut hour = Hour::new();
    let known = Known::new(hour.model.stamp(), seconds(10, 2_990));
    let ask = |Hour { model, replica, cache, .. }: &Hour| {
        model.catch_up(replica);
        let filter = Filter { time: seconds(0, 3_000), ..Filter::default() };
        let asked = Aggregate { known: Some(known.clone()), ..chart().into() };
        let mut work =
            replica.view().aggregate(model.stamp(), &filter, &asked, Some(cache)).unwrap();
        let totals = std::iter::repeat_with(|| work.step().unwrap()).flatten().next().unwrap();
        assert!(work.blocks_read() < 200 && totals.len() == 2);
        assert_eq!(
            replica.view().changed(model.stamp(), &filter, &asked, Some(cache)),
            Ok(totals.changed.clone())
        );
        totals.changed
    };
    assert_eq!(ask(&hour), []);
    hour.model.write(1, &[reading(2_995, 0, 1.0)]);
    assert_eq!(ask(&hour), []);
    hour.model.write(1, &[reading(77, 2, 1.0)]);
    assert_eq!(ask(&hour), [seconds(70, 80)]);
}

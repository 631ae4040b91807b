//! Uneven input, at one size and at four times that. Memory must stay level, and time must not be quadratic.

use std::fs;
use std::ops::Bound::Excluded;
use std::time::Duration;

use cpu_time::ThreadTime;
use trefoil_fuzz::peak_of;
use trefoil_model::ColumnType::{Float64, Int64, Text, Timestamp};
use trefoil_model::{ColumnType, Deletion, Filter, OnConflict, Stamp, Tag, TagSet};
use trefoil_store::{Options, Replica};

use crate::model::{Cell, EPOCH, Model, Row, SECOND, open, scan, stage, table};
use crate::parts::apply;

const MIB: usize = 1 << 20;

/// A table with the key `(time, a, b)`, and a replica of it that is sorted by series.
fn empty(values: &[ColumnType]) -> (Model, Replica, tempfile::TempDir) {
    let names = Vec::from_iter((0..values.len()).map(|at| format!("v{at}")));
    let mut columns = vec![("time", Timestamp), ("a", Int64), ("b", Int64)];
    columns.extend(names.iter().map(String::as_str).zip(values.iter().copied()));
    let layouts: [(_, &[_]); 2] = [("by_a", &["a", "b", "time"]), ("by_time", &["time"])];
    let (model, dir) = (Model::new(&table(&columns, 3, &layouts)), tempfile::tempdir().unwrap());
    let replica = open(dir.path(), &model.table, 0, &Options::default()).unwrap();
    (model, replica, dir)
}

fn row(micros: i64, [a, b]: [i64; 2], values: &[Cell]) -> Row {
    [&[EPOCH + micros, a, b].map(Cell::Integer), values].concat()
}

fn flush(model: &mut Model, replica: &Replica, rows: impl Iterator<Item = Row>) {
    model.write(1, &Vec::from_iter(rows));
    model.catch_up(replica);
    replica.flush().unwrap();
}

fn check_at(stamp: Stamp, model: &Model, replica: &Replica) {
    let (all, columns) = (Filter::default(), Vec::from_iter(0..model.table.columns.len()));
    let found = scan(&model.table, &replica.view(), stamp, &all, &columns).unwrap();
    assert!(found == model.expected(stamp, &all, &columns), "the rows differ at {stamp}");
}

fn peak_of_merging(model: &Model, replica: &Replica) -> usize {
    replica.come_to_rest();
    let peak = peak_of(|| while replica.merge().unwrap() {});
    assert_eq!(replica.stats().segments, 1);
    replica.view().audit().unwrap();
    let entries = model.log.len();
    [1, entries / 2, entries]
        .into_iter()
        .for_each(|it| check_at(model.stamp_at(it), model, replica));
    peak
}

/// `slack` is what the larger may take besides, since smaller input need not fill every buffer.
fn check_level(n: i64, slack: usize, peak: impl Fn(i64) -> usize) {
    let [small, large] = [n, 4 * n].map(peak);
    assert!(large <= small + slack, "{} MiB grew to {}", small / MIB, large / MIB);
}

fn time_of(work: impl FnOnce()) -> Duration {
    let start = ThreadTime::now();
    work();
    start.elapsed()
}

#[test]
fn merging_two_loads_that_interleave_takes_memory_in_proportion_at_most() {
    check_level(100_000, 24 * MIB, |rows| {
        let (mut model, _, dir) = empty(&[Int64]);
        let options = Options { block_rows: 256, ..Options::default() };
        let replica = open(dir.path(), &model.table, 1, &options).unwrap();
        for first in [0, 1] {
            let at = |n: i64| row(n * (200 * SECOND / rows), [0, 0], &[Cell::Integer(n % 100)]);
            flush(&mut model, &replica, (first..rows).step_by(2).map(at));
        }
        peak_of_merging(&model, &replica)
    });
}

#[test]
fn the_versions_of_one_long_text_among_short_rows_are_not_merged_all_at_once() {
    check_level(48, 32 * MIB, |versions| {
        let (mut model, replica, _dir) = empty(&[Text]);
        for version in 0..versions {
            let long = row(SECOND, [9, 9], &[Cell::Text(format!("{version:4}").repeat(MIB / 4))]);
            let short = (0..400).map(|n| row(n * 9000 + version, [n % 4, 0], &[Cell::Null]));
            model.write(1, &Vec::from_iter(short.chain([long])));
            if (version + 1) % (versions / 4) == 0 {
                model.catch_up(&replica);
                replica.flush().unwrap();
            }
        }
        peak_of_merging(&model, &replica)
    });
}

#[test]
fn a_part_may_keep_all_the_text_of_the_earlier_parts_of_its_write() {
    // The part that keeps it is the write's last, or is followed by another.
    for parts_after in [0, 1] {
        check_level(48, 32 * MIB, |texts| {
            let (mut model, mut replica, dir) = empty(&[Int64, Text]);
            flush(&mut model, &replica, [row(0, [0, 0], &[Cell::Null, Cell::Null])].into_iter());
            let (before, rule) = (model.stamp(), OnConflict::set(&model.table, &[3]));
            for n in 0..texts {
                let text = Cell::Text(format!("{n:4}").repeat(MIB / 4));
                model.upsert(1, &[row(n % 5, [n, 0], &[Cell::Integer(0), text])], rule.clone());
            }
            // Each key comes twice. Some rows change nothing, and some have new series.
            let short = |n: i64| {
                let key = n % (texts + 3);
                row(key % 5, [key, 0], &[Cell::Integer(n % 7), Cell::Null])
            };
            model.upsert(1, &Vec::from_iter((0..2 * texts + 6).map(short)), rule.clone());
            let oversize = model.stamp();
            (0..parts_after).for_each(|_| model.upsert(1, &[short(1)], rule.clone()));

            let parts = &model.log[1..];
            apply(&replica, 2, parts, Stamp(oversize.0 - 3));
            replica.flush().unwrap();
            let peak = peak_of(|| apply(&replica, 2, parts, oversize));
            for _ in 0..2 {
                check_at(before, &model, &replica);
                apply(&replica, 2, parts, model.stamp());
                check_at(model.stamp(), &model, &replica);
                assert!(replica.verdict(parts[parts.len() - 1].id).is_some());
                assert_eq!(replica.view().audit().unwrap().digest, replica.stats().digest);
                drop(replica);
                replica = open(dir.path(), &model.table, 0, &Options::default()).unwrap();
            }
            peak
        });
    }
}

#[test]
fn salvage_decodes_few_rows_of_a_wide_table_at_once() {
    check_level(12_000, 24 * MIB, |rows| {
        let (mut model, donor, _dir) = empty(&[Float64; 200]);
        let mut values = vec![Cell::Null; 200];
        values[0] = Cell::double(1.0);
        let at = |n: i64| row(n / 200 * SECOND, [0, n % 200], &values);
        flush(&mut model, &donor, (0..rows).map(at));
        let [own, lent] = [(); 2].map(|()| stage(&donor.pin_files().unwrap()));
        let files = fs::read_dir(own.path()).unwrap().map(|it| it.unwrap().path());
        let segments = files.filter(|it| it.extension().is_some_and(|it| it == "segment"));
        segments.for_each(|path| fs::remove_file(path).unwrap());

        let (table, layout) = (model.table.clone(), model.table.layouts[0].clone());
        let replica = Replica::open_damaged(own.path(), table, layout, Options::default()).unwrap();
        let damage = replica.damage().unwrap();
        let peak = peak_of(|| replica.salvage(&damage, &[lent.path().into()]).unwrap());
        assert_eq!(replica.view().audit().unwrap().digest, donor.stats().digest);
        peak
    });
}

#[test]
fn tags_take_about_as_long_in_falling_order_as_in_rising() {
    const METERS: i64 = 300_000;
    let (mut model, replica, _dir) = empty(&[Int64]);
    let [rising, falling] = [1, -1].map(|kind: i64| {
        let at = |n: i64| row(0, [kind, (kind * n).rem_euclid(METERS)], &[Cell::Null]);
        model.write(1, &Vec::from_iter((0..METERS).map(at)));
        time_of(|| model.catch_up(&replica))
    });
    assert!(falling < 8 * rising, "{falling:?} against {rising:?}");
    model.write(
        1,
        &Vec::from_iter((0..METERS).step_by(97).map(|n| row(0, [-1, n], &[Cell::Integer(n)]))),
    );
    model.catch_up(&replica);
    check_at(model.stamp(), &model, &replica);
}

#[test]
fn deleting_all_but_many_keys_takes_about_as_long_as_writing_them() {
    let (mut model, replica, _dir) = empty(&[Int64]);
    model.write(1, &Vec::from_iter((0..100_000).map(|n| row(0, [0, n], &[Cell::Null]))));
    let writing = time_of(|| model.catch_up(&replica));
    let between = |n: i64| (Excluded(Tag::Integer(5 * n)), Excluded(Tag::Integer(5 * n + 5)));
    let tags = [(2, TagSet((0..20_000).rev().map(between).collect()))].into();
    model.delete(1, Deletion { tags, ..Deletion::default() }, 0);
    let deleting = time_of(|| model.catch_up(&replica));
    assert!(deleting < 20 * writing, "{deleting:?} against {writing:?}");
    check_at(model.stamp(), &model, &replica);
}

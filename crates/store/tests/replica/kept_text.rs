//! Short writes that change rows with much text.

use std::ops::Range;

use trefoil_model::ColumnType::{Int64, Text, Timestamp};
use trefoil_model::{MAX_KEPT_TEXT_BYTES, OnConflict};
use trefoil_store::{Replica, Verdict, Write};

use crate::model::{Cell, EPOCH, Model, Row, open, position, table};

/// So many rows have just the text that a part may keep.
const MOST: i64 = 8;

fn rows(series: Range<i64>, number: i64, text: &Cell) -> Vec<Row> {
    let row =
        |id| [EPOCH, id, number].map(Cell::Integer).into_iter().chain([text.clone()]).collect();
    series.map(row).collect()
}

/// Runs `test` on a replica that has twice as many such rows, in its memtable and then in a segment.
fn with_long_rows(test: impl Fn(&mut Model, &Replica)) {
    let columns = [("time", Timestamp), ("k", Int64), ("number", Int64), ("note", Text)];
    let text = Cell::Text("x".repeat(MAX_KEPT_TEXT_BYTES / MOST as usize));
    for is_flushed in [false, true] {
        let (dir, mut model) = (tempfile::tempdir().unwrap(), Model::new(&table(&columns, 2, &[])));
        let replica = open(dir.path(), &model.table, 0, &Default::default()).unwrap();
        model.write(1, &rows(0..2 * MOST, 0, &text));
        model.catch_up(&replica);
        if is_flushed {
            replica.flush().unwrap();
            replica.doze();
        }
        test(&mut model, &replica);
        model.check_all(&replica.view());
        assert_eq!(replica.stats().series, 2 * MOST as u64);
    }
}

/// A write of the number alone, which the model takes to change nothing.
fn without_effect(model: &mut Model, series: Range<i64>) -> Write {
    let mut scratch = Model::new(&model.table);
    scratch.upsert(1, &rows(series, 1, &Cell::Null), OnConflict::set(&model.table, &[2]));
    model.write(1, &[]);
    Write { rows: scratch.log.remove(0).rows, ..model.log[model.log.len() - 1].clone() }
}

#[test]
fn a_write_may_keep_text_up_to_the_limit() {
    with_long_rows(|model, replica| {
        model.upsert(1, &rows(0..MOST, 1, &Cell::Null), OnConflict::set(&model.table, &[2]));
        model.catch_up(replica);
    });
}

#[test]
fn a_write_that_would_keep_more_changes_no_row_and_adds_no_series() {
    for end in [MOST + 1, 3 * MOST] {
        with_long_rows(|model, replica| {
            let write = without_effect(model, 0..end);
            replica.apply(position(2), Some(&write)).unwrap();
            assert_eq!(replica.verdict(write.id), Some(Verdict::TooMuchText));
        });
    }
}

#[test]
fn no_part_is_applied_if_a_later_one_would_keep_too_much() {
    with_long_rows(|model, replica| {
        let [first, last] = [0..1, 1..MOST + 2].map(|series| without_effect(model, series));
        let parts = [&first, &last].map(|part| part.rows.encode().unwrap());
        let admit = |parts| replica.admit_parts(position(3), (last.id, last.stamp), parts).unwrap();
        assert_eq!((admit(&parts[..1]), replica.verdict(last.id)), (true, None));
        assert_eq!((admit(&parts), replica.verdict(last.id)), (false, Some(Verdict::TooMuchText)));
        assert_eq!((replica.applied(), replica.view().last_write()), (position(3), last.stamp));
    });
}

//! Cached cells that are mended after small corrections, held against the model's rows.

use rand::prelude::*;
use trefoil_model::ColumnType::{Float32, Float64, Int16, Int32, Int64, Timestamp};
use trefoil_model::{Deletion, Filter, Grouping, TimeRange};
use trefoil_store::Cache;

use crate::aggregates::{aggregate, rows};
use crate::groupings::{expected, panel, total_of};
use crate::histories::seeds;
use crate::model::{Cell, EPOCH, Model, Row, SECOND, open, table};
use crate::random::Random;

/// The other random tests mostly have tables with text, whose writes are never described row by row.
#[test]
fn mended_cells_have_the_bits_of_a_scan() {
    let (mut asked, mut unread) = (0, 0);
    for seed in seeds(10..36) {
        println!("seed {seed}");
        let (mut random, dir) = (Random::new(seed), tempfile::tempdir().unwrap());
        random.tag_values = 2;
        let keys = [("time", Timestamp), ("a", Int32), ("b", Int32)];
        let values = [("double", Float64), ("real", Float32), ("small", Int16), ("big", Int64)];
        let table = table(&[&keys[..], &values].concat(), 3, &[]);
        let (mut model, cache) = (Model::new(&table), Cache::new(16 << 20));
        let mut panels = Vec::from_iter((0..8).map(|_| panel(&mut random, &table)));
        panels.push((Filter::default(), Grouping { tags: vec![1, 2], ..total_of(3) }, 0));
        let row = |at: i64| random.row(&table, EPOCH + at / 4 * 3 * SECOND, at);
        let first = Vec::from_iter((0..160).map(row));
        model.write(1_000 * SECOND, &first);
        random.sent = first;
        let replica = open(dir.path(), &table, 0, &random.options()).unwrap();

        for _ in 0..40 {
            (0..random.rng.random_range(1..4)).for_each(|_| correct(&mut random, &mut model));
            model.catch_up(&replica);
            if random.rng.random_bool(0.2) {
                replica.flush().unwrap();
            }
            for (filter, grouping, _) in &panels {
                let time = TimeRange { first: EPOCH, last: EPOCH + 180 * SECOND - 1 };
                let filter = Filter { time, ..filter.clone() };
                let (view, stamp) = random.snapshot(&model, &replica, &replica.view());
                let (totals, blocks) =
                    aggregate(&view, stamp, &filter, grouping, Some(&cache)).unwrap();
                let expected = expected(&model, stamp, &filter, grouping);
                assert_eq!(rows(totals, &table, grouping), expected, "{filter:?} {grouping:?}");
                (asked, unread) = (asked + 1, unread + u32::from(blocks == 0));
            }
        }
    }
    assert!(unread * 5 > asked, "only {unread} of {asked} answers had no rows read");
}

/// Mostly writes a few rows, by any rule. Their keys are often those of the write before.
fn correct(random: &mut Random, model: &mut Model) {
    let table = model.table.clone();
    let like_a_sent = |random: &mut Random| -> Row {
        let recent = *[3, usize::MAX].choose(&mut random.rng).unwrap();
        let (mut row, sent) = (random.row(&table, 0, 0), &random.sent);
        let earlier = sent[sent.len().saturating_sub(recent)..].choose(&mut random.rng).unwrap();
        row[..3].clone_from_slice(&earlier[..3]);
        row[3..].iter_mut().filter(|_| random.rng.random_bool(0.2)).for_each(|it| *it = Cell::Null);
        row
    };
    let row = like_a_sent(random);
    let time = row[0].integer().unwrap();
    let rows = match random.rng.random_range(0..20) {
        0 => {
            let time = TimeRange { first: time, last: time + SECOND };
            return model.delete(1, Deletion { time, ..Deletion::default() }, 0);
        }
        // Too many to be described row by row, and perhaps in a cell that was empty.
        1 | 2 => {
            let time = time + random.rng.random_range(0..60 * SECOND);
            Vec::from_iter((0..40).map(|at| [&[Cell::Integer(time + at)], &row[1..]].concat()))
        }
        _ => Vec::from_iter((0..random.rng.random_range(1..4)).map(|_| like_a_sent(random))),
    };
    model.upsert(1, &rows, random.on_conflict(&table));
    random.sent.extend(rows);
}

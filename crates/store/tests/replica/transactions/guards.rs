//! Whether a transaction's rows have been changed by others.

use std::collections::BTreeSet;

use rand::prelude::*;
use trefoil_model::{Deletion, OnConflict, Stamp};
use trefoil_store::Options;

use super::branches::{replace, row};
use super::history::{Edit, Entry, History, Home, disturb, rows_of};
use crate::histories::seeds;
use crate::model::{Model, Row, SECOND};
use crate::random::{Random, every_type};

/// The same edit without the rows that it would write again with the values that they have.
fn without_repeats(edit: Edit, model: &Model) -> Edit {
    let mut after = model.clone();
    edit.perform(&mut after, 1);
    let Edit::Rows(mut rows, rule) = edit else { return edit };
    let width = 1 + model.table.tags.len();
    let same = &BTreeSet::from_iter(rows_of(model)) & &BTreeSet::from_iter(rows_of(&after));
    let same = BTreeSet::from_iter(same.iter().map(|row| &row[..width]));
    if rule != OnConflict::Nothing {
        rows.retain(|row| !same.contains(&row[..width]));
    }
    Edit::Rows(rows, rule)
}

fn covers(edit: &Edit, key: &Row) -> bool {
    match edit {
        Edit::Rows(rows, _) => rows.iter().any(|row| row.starts_with(key)),
        Edit::Range(Deletion { time, tags, .. }) => {
            time.contains(key[0].integer().unwrap())
                && tags.iter().all(|(&column, set)| set.contains(&key[column].tag()))
        }
    }
}

/// The record of repeats may blame rows that lie between two repeated ones. Without repeats a guard is exact.
#[test]
fn a_guard_misses_no_change_and_passes_rows_that_nobody_touched() {
    let mut outcomes = [0, 0];
    for seed in seeds(0..24) {
        println!("seed {seed}");
        let (mut random, has_repeats) = (Random::new(seed), seed % 3 == 0);
        let table = random.table();
        let (mut history, mut homes) = (History::new(&table), Home::three(&table, &mut random));
        for _ in 0..50 {
            let mut edit = Edit::random(&mut random, &history.model);
            if !has_repeats {
                edit = without_repeats(edit, &history.model);
            }
            match edit {
                Edit::Rows(ref rows, _) if rows.is_empty() => {}
                _ if random.rng.random() => history.write(&edit, SECOND),
                _ => {
                    let mut other = history.begin();
                    history.stage(&mut other, &[edit], None);
                    history.commit(&other);
                }
            }

            let (mut transaction, since) = (history.begin(), history.snapshot(&mut random));
            let mut guarded = Edit::random(&mut random, &history.model);
            if let Edit::Rows(rows, _) = &mut guarded {
                *rows = rows.choose_multiple(&mut random.rng, 3).cloned().collect();
            }
            history.stage(&mut transaction, &[Edit::random(&mut random, &history.model)], None);
            history.stage(&mut transaction, std::slice::from_ref(&guarded), Some(since));
            let later = history.touched.iter().filter(|it| it.0 > since);
            let is_changed = later.flat_map(|it| &it.1).any(|key| covers(&guarded, key));
            for at in 0..3 {
                history.catch_up(&homes[at].replica);
                disturb(&mut homes, at, &mut random);
                history.catch_up(&homes[at].replica);
                let view = homes[at].replica.view();
                let passes =
                    view.is_unchanged(transaction.id, &transaction.numbers(), None).unwrap();
                if is_changed || !has_repeats {
                    assert_eq!(passes, !is_changed, "{guarded:?} since {since}");
                }
                outcomes[usize::from(passes)] += 1;
            }
            history.log(Entry::Discard(transaction.id));
        }
    }
    assert!(outcomes[0] > outcomes[1] / 10 && outcomes[1] > outcomes[0] / 10, "{outcomes:?}");
}

#[test]
fn each_kind_of_change_is_found_in_memory_in_files_and_after_a_restart() {
    let delete = |row| Edit::Rows(vec![row], OnConflict::DeleteAsRead(Stamp::default()));
    let (stored, absent, other) = (|it| row(0, 1, it), |it| row(0, 2, it), |it| row(0, 3, it));
    let cases = [
        ("another row changed", vec![replace([other(2.0)])], true),
        ("another row repeated", vec![replace([other(1.0)])], true),
        ("a later row of the series", vec![replace([row(1, 1, 1.0)])], true),
        ("passed over", vec![Edit::Rows(vec![stored(2.0)], OnConflict::Nothing)], true),
        ("an absent row deleted", vec![delete(absent(0.0))], true),
        ("changed", vec![replace([stored(2.0)])], false),
        ("repeated", vec![replace([stored(1.0)])], false),
        ("changed back", vec![replace([stored(2.0)]), replace([stored(1.0)])], false),
        ("deleted", vec![delete(stored(0.0))], false),
        ("deleted in a range", vec![Edit::Range(Deletion::default())], false),
        ("added", vec![replace([absent(1.0)])], false),
        ("added and deleted", vec![replace([absent(1.0)]), delete(absent(0.0))], false),
    ];
    for (case, edits, passes) in cases {
        let table = every_type();
        let (mut history, mut home) =
            (History::new(&table), Home::new(&table, 0, Options::default()));
        let mut transaction = history.begin();
        history.write(&replace([stored(1.0), other(1.0)]), 1);
        let read = history.model.stamp();
        history.stage(&mut transaction, &[replace([stored(5.0), absent(5.0)])], Some(read));
        edits.iter().for_each(|edit| history.write(edit, 1));
        history.catch_up(&home.replica);
        let check = |home: &Home| {
            home.replica.view().is_unchanged(transaction.id, &transaction.numbers(), None).unwrap()
        };
        assert_eq!(check(&home), passes, "{case}");
        home.replica.flush().unwrap();
        home.replica.doze();
        assert_eq!(check(&home), passes, "{case}, flushed");
        home.crash();
        assert_eq!(check(&home), passes, "{case}, restarted");
    }
}

#[test]
fn a_branch_refuses_a_part_only_if_its_snapshot_has_other_values_than_the_part_has_read() {
    for (case, value, is_held, passes) in [
        ("changed", 2.0, false, false),
        ("repeated", 1.0, false, true),
        ("changed after a held snapshot", 2.0, true, true),
    ] {
        let table = every_type();
        let (mut history, home) = (History::new(&table), Home::new(&table, 0, Options::default()));
        let mut transaction = history.begin();
        history.write(&replace([row(0, 1, 1.0)]), 1);
        let read = history.model.stamp();
        history.stage(&mut transaction, &[replace([row(0, 1, 5.0)])], Some(read));
        history.write(&replace([row(0, 1, value)]), 1);
        history.catch_up(&home.replica);
        let view = home.replica.view();
        let snapshot = if is_held { read } else { view.last_write() };
        let mut branch = view.branch(transaction.id, snapshot).unwrap();
        branch.extend(&home.replica, &view, &transaction.numbers()).unwrap();
        assert_eq!(branch.check_guards(&view).is_ok(), passes, "{case}");
    }
}

#[test]
fn a_guard_below_the_horizon_fails_unless_a_check_has_moved_it_up() {
    let table = every_type();
    let (mut history, home) = (History::new(&table), Home::new(&table, 0, Options::default()));
    let (mut transaction, read) = (history.begin(), history.model.stamp());
    history.stage(&mut transaction, &[replace([row(0, 1, 1.0)])], Some(read));
    history.write(&replace([row(0, 2, 1.0)]), 600 * SECOND);
    let checked = history.model.stamp();
    history.write(&replace([row(0, 2, 2.0)]), 600 * SECOND);
    history.catch_up(&home.replica);
    let check = |passed| {
        home.replica.view().is_unchanged(transaction.id, &transaction.numbers(), passed).unwrap()
    };
    assert_eq!([None, Some((0, checked)), Some((1, checked))].map(check), [false, false, true]);
}

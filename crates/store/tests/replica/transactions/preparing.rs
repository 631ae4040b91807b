//! Preparing a commit changes how long publishing takes, and nothing else.

use rand::prelude::*;
use trefoil_model::{ColumnType, Deletion, OnConflict, Stamp};
use trefoil_store::{Cache, Options};

use super::branches::{check, replace, row};
use super::history::{Edit, Entry, History, Home, Open, disturb, rows_in, rows_of};
use crate::histories::seeds;
use crate::model::{Cell, EPOCH, SECOND};
use crate::random::{Random, every_type};

fn prepare(history: &History, home: &Home, transaction: &Open) {
    history.catch_up(&home.replica);
    let parts = (transaction.id, &transaction.numbers());
    home.replica.prepare(parts, history.model.stamp(), || true).unwrap();
    assert!(home.replica.has_prepared(transaction.id));
}

/// Applies the log, which ends with a commit of several parts. Says whether all of them were applied at once.
fn adopts(history: &History, home: &Home) -> bool {
    while home.replica.applied().index.0 + 1 < history.entries.len() as u64 {
        history.step(&home.replica);
    }
    history.step(&home.replica);
    let is_adopted = !history.step(&home.replica);
    history.catch_up(&home.replica);
    is_adopted
}

/// The last replica never prepares. An audit covers the stamps of all rows, also of those that were replaced.
#[test]
fn a_replica_that_prepares_ends_up_with_the_rows_and_stamps_of_one_that_does_not() {
    let mut outcomes = [0, 0];
    for seed in seeds(0..12) {
        println!("seed {seed}");
        let mut random = Random::new(seed);
        let table = random.table();
        let (mut history, mut homes) = (History::new(&table), Home::three(&table, &mut random));
        let caches = [(); 3].map(|()| Cache::new(16 << 20));
        for _ in 0..12 {
            let mut transaction = history.begin();
            for _ in 0..random.rng.random_range(2..6) {
                let [own, other] = [(); 2].map(|()| Edit::random(&mut random, &history.model));
                history.stage(&mut transaction, &[own], None);
                if random.rng.random_bool(0.3) {
                    history.write(&other, *[1, 100 * SECOND].choose(&mut random.rng).unwrap());
                }
            }
            homes[..2].iter().for_each(|home| prepare(&history, home, &transaction));
            if random.rng.random() {
                let mut edit = Edit::random(&mut random, &history.model);
                if let (Edit::Rows(rows, _), true) = (&mut edit, random.rng.random()) {
                    rows.truncate(2);
                }
                history.write(&edit, SECOND);
            }
            if random.rng.random_bool(0.1) {
                random.add_column(&mut history.model);
                let widen = |edit: &mut Edit| {
                    let Edit::Rows(rows, _) = edit else { return };
                    rows.iter_mut().for_each(|row| row.push(Cell::Null));
                };
                transaction.live.values_mut().for_each(widen);
            }
            history.catch_up(&homes[1].replica);
            disturb(&mut homes, 1, &mut random);

            let before = history.model.clone();
            history.commit(&transaction);
            outcomes[usize::from(adopts(&history, &homes[0]))] += 1;
            for at in 0..3 {
                history.catch_up(&homes[at].replica);
                if random.rng.random() {
                    disturb(&mut homes, at, &mut random);
                }
                let replica = &homes[at].replica;
                history.catch_up(replica);
                replica.add_columns_of(&history.model.table);
                check(&mut random, &replica.view(), &history.model, &caches[at]);
                assert_eq!(
                    rows_in(&before.table, &replica.view(), before.stamp()),
                    rows_of(&before)
                );
                assert!(!replica.has_prepared(transaction.id));
            }
            let audits = homes.each_ref().map(|home| home.replica.view().audit().unwrap());
            assert_eq!(audits, [audits[2]; 3]);
        }
    }
    assert!(outcomes[0] > outcomes[1] / 10 && outcomes[1] > outcomes[0], "{outcomes:?}");
}

/// A replica with two rows, and a prepared commit that changes the first and adds a series.
fn prepared() -> (History, Home, Open) {
    let table = every_type();
    let (mut history, home) = (History::new(&table), Home::new(&table, 0, Options::default()));
    let mut transaction = history.begin();
    history.write(&replace([row(0, 1, 1.0), row(0, 2, 1.0)]), 1);
    history.stage(&mut transaction, &[replace([row(0, 1, 2.0)]), replace([row(5, 3, 2.0)])], None);
    prepare(&history, &home, &transaction);
    (history, home, transaction)
}

#[test]
fn prepared_work_is_void_only_if_others_have_changed_what_it_rests_on() {
    for (case, edit, is_adopted) in [
        ("another row", replace([row(0, 2, 3.0)]), true),
        ("a later row", replace([row(9, 1, 3.0)]), true),
        ("its new series, at another time", replace([row(9, 3, 3.0)]), true),
        ("a row that it changes", replace([row(0, 1, 3.0)]), false),
        ("a row that it adds", replace([row(5, 3, 3.0)]), false),
        ("another new series", replace([row(9, 4, 3.0)]), false),
        ("a deletion of all", Edit::Range(Deletion::default()), false),
    ] {
        let (mut history, home, transaction) = prepared();
        history.write(&edit, 1);
        history.commit(&transaction);
        assert_eq!(adopts(&history, &home), is_adopted, "{case}");
        let view = home.replica.view();
        assert_eq!(
            rows_in(&history.model.table, &view, view.last_write()),
            rows_of(&history.model),
            "{case}"
        );
        view.audit().unwrap();
    }
}

#[test]
fn rows_that_were_adopted_are_found_by_later_writes_and_by_guards() {
    let (mut history, home, transaction) = prepared();
    let (mut other, read) = (history.begin(), history.model.stamp());
    history.stage(&mut other, &[replace([row(5, 3, 4.0)])], Some(read));
    history.commit(&transaction);
    assert!(adopts(&history, &home));
    assert!(!home.replica.view().is_unchanged(other.id, &other.numbers(), None).unwrap());
    assert!(home.replica.view().check_scan(Stamp(history.model.stamp().0 - 1), &[]).is_err());

    history.write(&Edit::Rows(vec![row(5, 3, 9.0)], OnConflict::Nothing), 1);
    history.catch_up(&home.replica);
    assert_eq!(home.replica.view().audit().unwrap().rows, 3);
}

#[test]
fn merges_wait_for_a_prepared_commit_whose_files_go_if_it_is_discarded() {
    let (mut history, home, transaction) = prepared();
    let segments = home.replica.stats().segments as usize;
    assert!(home.files("segment").len() > segments);
    for second in 1..12 {
        history.write(&replace([row(second, 2, 1.0)]), 1);
        history.catch_up(&home.replica);
        home.replica.flush().unwrap();
    }
    assert!(home.replica.wants_merge() && !home.replica.merge().unwrap());

    history.log(Entry::Discard(transaction.id));
    history.catch_up(&home.replica);
    assert_eq!(home.files("segment").len(), home.replica.stats().segments as usize);
    assert!(home.replica.merge().unwrap());
}

#[test]
fn writers_are_held_back_for_their_own_merges_and_not_for_those_of_a_large_commit() {
    for prepares in [false, true] {
        let (table, options) = (every_type(), Options { buffer_bytes: 1, ..Options::default() });
        let (mut history, home) = (History::new(&table), Home::new(&table, 0, options));
        let (mut transaction, replica) = (history.begin(), &home.replica);
        let flush_each_step = |history: &History| {
            while history.step(replica) {
                replica.flush().unwrap();
            }
            (replica.merge_backlog(), replica.merge_backlog_of_writers())
        };
        history.stage(
            &mut transaction,
            &Vec::from_iter((0..20).map(|it| replace([row(0, it, 1.0)]))),
            None,
        );
        if prepares {
            prepare(&history, &home, &transaction);
        }
        history.commit(&transaction);
        assert_eq!(flush_each_step(&history), (19, 0));
        (20..25).for_each(|it| history.write(&replace([row(0, it, 1.0)]), 1));
        assert_eq!(flush_each_step(&history), (24, 5));

        while replica.merge().unwrap() {}
        (25..45).for_each(|it| history.write(&replace([row(0, it, 1.0)]), 1));
        let (all, of_writers) = flush_each_step(&history);
        assert!(all > 10 && of_writers == all);
    }
}

#[test]
fn a_prepared_commit_may_replace_all_rows_by_wider_ones() {
    let table = every_type();
    let (mut history, mut home) = (History::new(&table), Home::new(&table, 2, Options::default()));
    let mut transaction = history.begin();
    history.write(&replace((0..300).map(|at| row(at / 3, at % 3, 1.0))), 1);
    history.model.add_column(ColumnType::Int64);
    let wide = (0..300).map(|at| [row(at / 6, at % 6, 2.0), vec![Cell::Integer(at)]].concat());
    history.stage(&mut transaction, &[Edit::Range(Deletion::default()), replace(wide)], None);
    prepare(&history, &home, &transaction);
    let before = history.model.clone();
    history.commit(&transaction);
    assert!(adopts(&history, &home));

    home.crash();
    history.catch_up(&home.replica);
    home.replica.add_columns_of(&history.model.table);
    for _ in 0..2 {
        for model in [&history.model.until(Stamp(EPOCH)), &before, &history.model] {
            assert_eq!(rows_in(&model.table, &home.replica.view(), model.stamp()), rows_of(model));
        }
        while home.replica.merge().unwrap() {}
    }
    assert_eq!(home.replica.view().audit().unwrap().rows, 300);
}

//! A transaction's view of its own parts.

use rand::prelude::*;
use trefoil_model::{Deletion, ErrorKind, Filter, OnConflict, Stamp};
use trefoil_store::{Cache, Options, Replica, TransactionBranch, Verdict, View};

use super::history::{Edit, Entry, History, Home, Open, disturb, rows_in, rows_of};
use crate::aggregates::{aggregate, rows};
use crate::groupings::{expected, panel};
use crate::histories::seeds;
use crate::model::{Cell, EPOCH, Model, Row, SECOND, scan, to_rows};
use crate::random::{Random, every_type};

fn branch_of(replica: &Replica, transaction: &Open, snapshot: Stamp) -> TransactionBranch {
    let view = replica.view();
    let mut branch = view.branch(transaction.id, snapshot).unwrap();
    branch.extend(replica, &view, &transaction.numbers()).unwrap();
    branch
}

/// Holds scans, a count and aggregates of a view at its last stamp against a model.
pub fn check(random: &mut Random, view: &View, model: &Model, cache: &Cache) {
    let (table, stamp) = (&model.table, view.last_write());
    assert_eq!(rows_in(table, view, stamp), rows_of(model));
    let (filter, columns) = (random.filter(table), Vec::from_iter(0..table.columns.len()));
    let wanted = model.expected(model.stamp(), &filter, &columns);
    assert_eq!(scan(table, view, stamp, &filter, &columns).unwrap(), wanted, "{filter:?}");
    let range = Deletion { time: filter.time, tags: filter.tags, ..Deletion::default() };
    assert_eq!(view.content_of(&range, stamp, || true).unwrap().rows, wanted.len() as u64);
    for cache in [None, Some(cache), Some(cache)] {
        let (filter, grouping, _) = panel(random, table);
        let totals = aggregate(view, stamp, &filter, &grouping, cache).unwrap().0;
        let wanted = expected(model, model.stamp(), &filter, &grouping);
        assert_eq!(rows(totals, table, &grouping), wanted, "{filter:?} {grouping:?}");
    }
}

#[test]
fn a_branch_has_the_rows_of_its_snapshot_and_its_parts_whatever_came_later() {
    for seed in seeds(0..16) {
        println!("seed {seed}");
        let mut random = Random::new(seed);
        let table = random.table();
        let (mut history, mut homes) = (History::new(&table), Home::three(&table, &mut random));
        let (mut transaction, cache) = (history.begin(), Cache::new(16 << 20));
        let mut kept: [Option<TransactionBranch>; 3] = Default::default();
        for _ in 0..60 {
            let (edit, at) =
                (Edit::random(&mut random, &history.model), random.rng.random_range(0..3));
            match random.rng.random_range(0..20) {
                0..10 => {
                    history.write(&edit, *[1, SECOND, 90 * SECOND].choose(&mut random.rng).unwrap())
                }
                10..17 => history.stage(&mut transaction, &[edit], None),
                17 => drop(transaction.live.pop_last()),
                18 if random.rng.random_bool(0.3) => {
                    history.commit_if_any(&mut transaction);
                    random.add_column(&mut history.model);
                    kept = Default::default();
                }
                _ => {
                    let before = history.branch(&transaction, history.model.stamp());
                    history.commit_if_any(&mut transaction);
                    kept = Default::default();
                    assert_eq!(rows_of(&history.model), rows_of(&before));
                }
            }
            history.catch_up(&homes[at].replica);
            disturb(&mut homes, at, &mut random);
            let replica = &homes[at].replica;
            history.catch_up(replica);
            if !replica.knows_columns_of(&history.model.table) {
                replica.add_columns_of(&history.model.table);
            }

            let (view, numbers) = (replica.view(), transaction.numbers());
            let earlier = kept[at].take().filter(|it| it.leads_to(&view, &numbers));
            let mut branch = earlier.filter(|_| random.rng.random()).unwrap_or_else(|| {
                view.branch(transaction.id, history.snapshot(&mut random)).unwrap()
            });
            branch.extend(replica, &view, &numbers).unwrap();
            check(
                &mut random,
                &branch.view(),
                &history.branch(&transaction, branch.snapshot()),
                &cache,
            );
            kept[at] = Some(branch);
            check(&mut random, &replica.view(), &history.model, &cache);
        }
        for home in &homes {
            history.catch_up(&home.replica);
            assert_eq!(
                home.replica.view().audit().unwrap(),
                homes[0].replica.view().audit().unwrap()
            );
        }
    }
}

impl History {
    /// Commits a transaction, unless it has no part, and begins the next.
    fn commit_if_any(&mut self, transaction: &mut Open) {
        if !transaction.live.is_empty() {
            self.commit(transaction);
            *transaction = self.begin();
        }
    }
}

/// A row of [`every_type`], whose values are null but for the first.
pub fn row(second: i64, series: i64, value: f64) -> Row {
    let (time, name) = (Cell::Integer(EPOCH + second * SECOND), Cell::Text(format!("a{series}")));
    let mut row = vec![time, name, Cell::Integer(1), Cell::Integer(series), Cell::double(value)];
    row.resize(every_type().columns.len(), Cell::Null);
    row
}

pub fn replace(rows: impl IntoIterator<Item = Row>) -> Edit {
    Edit::Rows(rows.into_iter().collect(), OnConflict::Replace)
}

#[test]
fn a_small_branch_writes_no_file_and_leaves_its_replica_as_it_was() {
    let table = every_type();
    let (mut history, home) = (History::new(&table), Home::new(&table, 0, Options::default()));
    let mut transaction = history.begin();
    history.write(&replace([row(0, 1, 1.0)]), 1);
    history.stage(&mut transaction, &[replace([row(0, 1, 2.0), row(0, 2, 3.0)])], None);
    history.catch_up(&home.replica);
    let described = |it: &Replica| (it.stats(), it.view().tag_values().unwrap());
    let before = described(&home.replica);

    let view = branch_of(&home.replica, &transaction, history.model.stamp()).view();
    assert_eq!(rows_in(&table, &view, view.last_write()), [row(0, 1, 2.0), row(0, 2, 3.0)]);
    assert_eq!(described(&home.replica), before);
    assert_eq!((before.0.rows, before.0.series), (1, 1));
    assert_eq!(std::fs::read_dir(home.dir.path()).unwrap().count(), 0);
}

/// A replica with so many series, each of which has a name and a number of its own.
fn with_series(count: i64) -> (History, Home) {
    let table = every_type();
    let (mut history, home) = (History::new(&table), Home::new(&table, 0, Options::default()));
    history.write(&replace((0..count).map(|series| row(0, series, 1.0))), 1);
    history.catch_up(&home.replica);
    home.replica.flush().unwrap();
    (history, home)
}

#[test]
fn a_few_new_series_cost_a_branch_no_copy_whether_its_replica_is_awake_or_dormant() {
    let (mut history, home) = with_series(20_000);
    let (replica, cache, mut random) = (&home.replica, Cache::new(16 << 20), Random::new(1));
    let listed = replica.view().tag_values().unwrap();
    for (series, is_dormant) in [(-1, false), (-2, true), (7, true)] {
        let mut transaction = history.begin();
        history.stage(&mut transaction, &[replace([row(0, series, 2.0), row(0, 5, 3.0)])], None);
        history.catch_up(replica);
        if is_dormant {
            replica.flush().unwrap();
            replica.doze();
            assert!(replica.view().is_dormant(), "series without rows keep no replica awake");
        }
        let branch = branch_of(replica, &transaction, history.model.stamp());
        assert!(branch.bytes() < 10_000, "{}", branch.bytes());
        assert_eq!(branch.view().is_dormant(), series == 7);

        // Another write takes the same series, at another time, and a further one.
        let expected = history.branch(&transaction, branch.snapshot());
        history.write(&replace([row(1, series, 4.0), row(1, series - 100, 5.0)]), 1);
        if series != -1 {
            history.stage(&mut transaction, &[replace([row(2, series - 200, 6.0)])], None);
            history.catch_up(replica);
            branch_of(replica, &transaction, history.model.stamp());
        }
        history.catch_up(replica);
        check(&mut random, &branch.view(), &expected, &cache);
        check(&mut random, &replica.view(), &history.model, &cache);
        assert_eq!(replica.view().tag_values().unwrap(), listed);
    }
}

#[test]
fn many_new_series_or_a_new_listed_value_stay_out_of_the_replicas_dictionary() {
    for (count, new) in [(20_000, 5000), (2000, 1)] {
        let (mut history, home) = with_series(count);
        let mut transaction = history.begin();
        let rows = (count..count + new).map(|series| row(0, series, 2.0));
        history.stage(&mut transaction, &[replace(rows)], None);
        history.catch_up(&home.replica);
        let view = branch_of(&home.replica, &transaction, history.model.stamp()).view();
        assert_eq!(rows_in(&every_type(), &view, view.last_write()).len() as i64, count + new);
        assert_eq!(home.replica.stats().series as i64, count);
    }
}

#[test]
fn rollbacks_together_leave_few_series_behind_and_commits_use_up_none_of_that_room() {
    let (mut history, home) = with_series(20_000);
    let (replica, mut committed) = (&home.replica, 20_000);
    for round in 0..12 {
        let (mut transaction, first, commits) = (history.begin(), 20_000 + 500 * round, round < 5);
        let rows = (first..first + 500).map(|series| row(0, series, 2.0));
        history.stage(&mut transaction, &[replace(rows)], None);
        history.catch_up(replica);
        let view = branch_of(replica, &transaction, history.model.stamp()).view();
        assert_eq!(rows_in(&every_type(), &view, view.last_write()).len(), committed + 500);
        if commits {
            committed += 500;
            assert_eq!(replica.stats().series as usize, committed, "it has made no copy");
            history.commit(&transaction);
        } else {
            history.log(Entry::Discard(transaction.id));
        }
        history.catch_up(replica);
    }
    assert!(replica.stats().series as usize <= committed + committed / 15);
}

#[test]
fn a_large_branch_keeps_its_rows_in_files_that_go_with_it() {
    let (table, options) = (every_type(), Options { buffer_bytes: 50_000, ..Options::default() });
    let (mut history, mut home) = (History::new(&table), Home::new(&table, 0, options));
    let mut transaction = history.begin();
    for second in 0..40 {
        let rows = (0..2000).map(|at| row(second * 20 + at / 100, at % 100, at as f64));
        history.stage(&mut transaction, &[replace(rows)], None);
    }
    history.catch_up(&home.replica);

    let branch = branch_of(&home.replica, &transaction, history.model.stamp());
    let view = branch.view();
    assert!(branch.bytes() < 150_000, "{}", branch.bytes());
    drop(branch);
    assert_eq!(
        scan(&table, &view, view.last_write(), &Filter::default(), &[]).unwrap().len(),
        80_000
    );
    assert!(!home.files("segment").is_empty());
    drop(view);
    assert_eq!(home.files("segment"), [] as [std::path::PathBuf; 0]);

    // The files of a branch that a crash ends are orphans.
    std::mem::forget(branch_of(&home.replica, &transaction, history.model.stamp()));
    home.crash();
    assert_eq!((home.files("segment").len(), home.replica.stats().rows), (0, 0));
}

#[test]
fn a_branch_is_based_on_later_snapshots_only_until_the_next_write() {
    let table = every_type();
    let (mut history, home) = (History::new(&table), Home::new(&table, 0, Options::default()));
    let mut transaction = history.begin();
    history.write(&replace([row(0, 1, 1.0)]), 1);
    history.stage(&mut transaction, &[replace([row(0, 2, 2.0)])], None);
    history.catch_up(&home.replica);
    let written = history.model.stamp();
    let branch = branch_of(&home.replica, &transaction, Stamp(written.0 + 1));
    let serves = |later| branch.is_based_on(&home.replica.view(), Stamp(written.0 + later));
    assert_eq!([-1, 0, 1, 20].map(serves), [false, true, true, true]);

    history.write(&replace([row(0, 1, 3.0)]), 10);
    history.catch_up(&home.replica);
    assert_eq!([-1, 10, 20].map(serves), [false, false, false]);
}

#[test]
fn a_branch_of_parts_that_are_gone_or_of_a_snapshot_below_the_horizon_is_refused() {
    let table = every_type();
    let (mut history, home) = (History::new(&table), Home::new(&table, 0, Options::default()));
    let (mut transaction, old) = (history.begin(), history.model.stamp());
    history.write(&replace([row(0, 1, 1.0)]), 1000 * SECOND);
    history.catch_up(&home.replica);
    history.stage(&mut transaction, &[replace([row(0, 2, 2.0)])], None);

    let view = home.replica.view();
    assert_eq!(view.branch(transaction.id, old).err().unwrap().kind, ErrorKind::SnapshotTooOld);
    let mut branch = view.branch(transaction.id, history.model.stamp()).unwrap();
    let refusal = branch.extend(&home.replica, &view, &transaction.numbers()).unwrap_err();
    assert_eq!(refusal.kind, ErrorKind::Conflict);
}

#[test]
fn rows_are_judged_against_the_branch_and_against_each_other() {
    let table = every_type();
    let (mut history, home) = (History::new(&table), Home::new(&table, 0, Options::default()));
    let mut transaction = history.begin();
    history.write(&replace([row(0, 1, 1.0), row(0, 2, 1.0)]), 1);
    let snapshot = history.model.stamp();
    let deletion = Edit::Rows(vec![row(0, 2, 0.0)], OnConflict::DeleteAsRead(snapshot));
    history.stage(&mut transaction, &[deletion, replace([row(0, 3, 1.0)])], None);
    history.write(&replace([row(0, 4, 1.0)]), 1);
    history.catch_up(&home.replica);
    let view = branch_of(&home.replica, &transaction, snapshot).view();

    let verdict = |rule: OnConflict, is_rounded: bool, parts: &[&[i64]]| {
        let part = |series: &&[i64]| {
            let all = Vec::from_iter(series.iter().map(|&it| row(0, it, 9.0)));
            let mut rows = to_rows(&table, &all, rule.clone());
            rows.rounded.numbers.extend(series.iter().filter(|_| is_rounded).map(|&it| it as u32));
            rows.encode().unwrap()
        };
        view.verdict_on(&Vec::from_iter(parts.iter().map(part))).unwrap()
    };
    let passes = Verdict::Applied { added: 0 };
    assert_eq!(verdict(OnConflict::Fail, false, &[&[2, 4], &[5]]), passes);
    for parts in [&[&[1][..]][..], &[&[3]], &[&[5, 5]], &[&[5], &[6, 5]]] {
        assert_eq!(verdict(OnConflict::Fail, false, parts), Verdict::Unexpected, "{parts:?}");
    }
    let counted = verdict(OnConflict::Nothing, false, &[&[1, 2, 2, 3], &[2, 4, 5]]);
    assert_eq!(counted, Verdict::Applied { added: 3 });
    assert_eq!(verdict(OnConflict::Replace, false, &[&[1, 3]]), passes);
    let collisions = trefoil_model::Collisions::of(vec![1, 3]);
    assert_eq!(
        verdict(OnConflict::Replace, true, &[&[1, 2], &[3, 4]]),
        Verdict::Collided(collisions)
    );
}

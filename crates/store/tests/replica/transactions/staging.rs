//! Keeping staged parts through flushes, crashes, copies and damage, and publishing them once.

use std::fs;

use rand::prelude::*;
use trefoil_model::{Deletion, ErrorKind, Filter, PartNumbers, Stamp, TableId};
use trefoil_store::{Options, Owner, Publish, Reach, Replica, Scrub, exported_files};

use super::branches::{replace, row};
use super::history::{Edit, Entry, History, Home, Open, disturb, rows_in, rows_of};
use crate::histories::seeds;
use crate::model::{SECOND, position, stage};
use crate::random::{Random, every_type};

#[test]
fn commits_are_published_whole_and_once_whatever_happens_at_each_part() {
    for seed in seeds(0..16) {
        println!("seed {seed}");
        let mut random = Random::new(seed);
        let table = random.table();
        let (mut history, mut homes) = (History::new(&table), Home::three(&table, &mut random));
        let mut open = [(); 3].map(|()| history.begin());
        for _ in 0..40 {
            let edits = [(); 3].map(|()| Edit::random(&mut random, &history.model));
            let transaction = open.choose_mut(&mut random.rng).unwrap();
            match random.rng.random_range(0..20) {
                0..4 => {
                    history.write(&edits[0], *[1, 200 * SECOND].choose(&mut random.rng).unwrap())
                }
                4..12 => history.stage(transaction, &edits[..random.rng.random_range(1..=3)], None),
                12 => drop(transaction.live.pop_first()),
                13 | 14 => {
                    // A coordinator or a new leader sends an entry again, however late.
                    let is_repeatable =
                        |it: &&Entry| matches!(it, Entry::Stage(..) | Entry::Publish(..));
                    let again =
                        history.entries.iter().filter(is_repeatable).choose(&mut random.rng);
                    again.cloned().into_iter().for_each(|entry| history.log(entry));
                }
                ending => {
                    match ending == 15 || transaction.live.is_empty() {
                        true => history.log(Entry::Discard(transaction.id)),
                        false => history.commit(transaction),
                    }
                    *transaction = history.begin();
                }
            }
            let at = random.rng.random_range(0..3);
            for _ in 0..8 {
                if history.step(&homes[at].replica) {
                    disturb(&mut homes, at, &mut random);
                }
                check_a_snapshot(&history, &homes[at].replica, &mut random);
            }
        }

        for home in &homes {
            history.catch_up(&home.replica);
            assert_eq!(
                rows_in(&table, &home.replica.view(), history.model.stamp()),
                rows_of(&history.model)
            );
            assert_eq!(
                home.replica.view().audit().unwrap(),
                homes[0].replica.view().audit().unwrap()
            );
            assert_eq!(home.replica.reach().staged, homes[0].replica.reach().staged);
        }
        let left = homes[0].replica.view().staged_transactions();
        left.into_iter().for_each(|id| history.log(Entry::Discard(id)));
        for home in &homes {
            history.catch_up(&home.replica);
            home.replica.flush().unwrap();
            assert_eq!((home.files("staged").len(), home.replica.buffer_bytes()), (0, 0));
        }
    }
}

/// Reads a replica at one of the last snapshots that it has reached.
fn check_a_snapshot(history: &History, replica: &Replica, random: &mut Random) {
    let (view, table) = (replica.view(), &history.model.table);
    let readable = view.last_write().horizon()..=view.last_write();
    let reached = history.snapshots.iter().rev().filter(|it| readable.contains(it));
    if let Some(&stamp) = reached.take(3).choose(&mut random.rng) {
        assert_eq!(rows_in(table, &view, stamp), rows_of(&history.model.until(stamp)));
    }
}

/// A replica with one row, and a transaction that has staged three parts with a row each.
fn three_parts() -> (History, Home, Open) {
    let table = every_type();
    let (mut history, home) = (History::new(&table), Home::new(&table, 0, Options::default()));
    let mut transaction = history.begin();
    history.write(&replace([row(0, 0, 1.0)]), 1);
    history.stage(&mut transaction, &[1, 2, 3].map(|it| replace([row(0, it, 2.0)])), None);
    history.catch_up(&home.replica);
    (history, home, transaction)
}

#[test]
fn staged_parts_take_memory_until_a_flush_and_are_in_no_export() {
    let (mut history, home, mut transaction) = three_parts();
    home.replica.flush().unwrap();
    let before = home.replica.stats();
    history.stage(&mut transaction, &[replace([row(0, 4, 2.0)])], None);
    history.catch_up(&home.replica);
    let (view, after) = (home.replica.view(), home.replica.stats());
    assert_eq!((after.rows, after.series, after.digest), (1, 1, before.digest));
    assert!(home.replica.buffer_bytes() > 0 && view.last_write() == history.model.stamp());
    home.replica.flush().unwrap();
    assert_eq!((home.replica.buffer_bytes(), home.files("staged").len()), (0, 2));
    assert_eq!(Reach::read(home.dir.path(), Owner::NONE).unwrap().staged[&transaction.id].len(), 4);

    let (view, stamp, dir) =
        (home.replica.view(), history.model.stamp(), home.dir.path().join("export"));
    let definition = (stamp, history.model.table.clone());
    home.replica.export(&view, definition, view.content_at(stamp).unwrap(), &dir).unwrap();
    assert!(exported_files(&dir).unwrap().iter().all(|file| !file.name.ends_with("staged")));
    assert!(Reach::read(&dir, Owner::NONE).unwrap().staged.is_empty());
}

#[test]
fn no_snapshot_lies_between_the_parts_of_a_commit() {
    let (mut history, mut home, transaction) = three_parts();
    history.commit(&transaction);
    history.catch_up(&home.replica);
    home.replica.flush().unwrap();
    home.crash();
    for back in [1, 2] {
        let stamp = Stamp(history.model.stamp().0 - back);
        let refusal = home.replica.view().scan(stamp, &Filter::default(), &[]).err().unwrap();
        assert_eq!(refusal.kind, ErrorKind::InvalidParameter);
    }
}

#[test]
fn a_commit_that_lacks_a_part_changes_no_row_and_is_not_noted() {
    for (numbers, rows, is_noted) in [([0, 2], 3, true), ([0, 3], 1, false)] {
        let (history, mut home, transaction) = three_parts();
        let (stamp, parts) = (Stamp(history.model.stamp().0 + 9), PartNumbers::from_iter(numbers));
        let publish =
            Publish { transaction: transaction.id, stamp, parts: &parts, tables: &[TableId(7)] };
        while !home.replica.publish_next(position(3), publish).unwrap() {}
        home.replica.flush().unwrap();
        home.crash();
        let reach = home.replica.reach();
        assert_eq!((home.replica.stats().rows, reach.last_write), (rows, Some(stamp)));
        assert_eq!(reach.last_commits.get(&TableId(7)), is_noted.then_some(&stamp));
        assert!(reach.staged.is_empty());
    }
}

#[test]
fn a_commit_that_the_log_has_lost_is_taken_back_and_can_be_published_again() {
    for is_flushed in [false, true] {
        let (mut history, mut home, transaction) = three_parts();
        // This deletion is counted before a write whose stamp the take-back forgets.
        let mut other = history.begin();
        history.stage(&mut other, &[Edit::Range(Deletion::default())], None);
        history.write(&replace([row(0, 9, 1.0)]), 1);
        history.catch_up(&home.replica);
        let (before, table) = (rows_of(&history.model), history.model.table.clone());
        history.commit(&transaction);
        assert!(history.step(&home.replica) && history.step(&home.replica));
        if is_flushed {
            home.replica.flush().unwrap();
        }
        assert_eq!(home.replica.view().unfinished_write(), Some(history.model.stamp()));

        home.replica.take_back_unfinished_write().unwrap();
        home.crash();
        assert_eq!(rows_in(&table, &home.replica.view(), history.model.stamp()), before);
        history.catch_up(&home.replica);
        assert_eq!(
            rows_in(&table, &home.replica.view(), history.model.stamp()),
            rows_of(&history.model)
        );
        history.commit(&other);
        history.catch_up(&home.replica);
        assert_eq!(home.replica.view().audit().unwrap().rows, 0);
    }
}

/// Flips a bit at some share of the length of a replica's one file of staged parts.
fn damage(home: &Home, share: f64) {
    let [path] = &home.files("staged")[..] else { panic!("one flush makes one file") };
    let mut bytes = fs::read(path).unwrap();
    let at = ((bytes.len() - 1) as f64 * share) as usize;
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn every_reader_finds_a_damaged_part() {
    for share in [0.0, 0.2, 0.5, 1.0] {
        let (history, home, transaction) = three_parts();
        home.replica.flush().unwrap();
        damage(&home, share);
        let (view, parts) = (home.replica.view(), &transaction.numbers());
        let (id, stamp) = (transaction.id, Stamp(history.model.stamp().0 + 3));
        let publish = Publish { transaction: id, stamp, parts, tables: &[] };
        let peer = Home::new(&history.model.table, 1, Options::default());
        for outcome in [
            view.audit().map(drop),
            Scrub::default().step(&view).map(drop),
            view.branch(id, stamp).unwrap().extend(&home.replica, &view, parts).map(drop),
            peer.replica.install(stage(&home.replica.pin_files().unwrap()).path()).map(drop),
            (0..3).try_for_each(|_| home.replica.publish_next(position(3), publish).map(drop)),
        ] {
            assert_eq!(outcome.unwrap_err().kind, ErrorKind::Corrupt, "{share}");
        }
    }
}

#[test]
fn damaged_parts_are_salvaged_from_a_peer_whose_other_parts_are_damaged() {
    let (mut history, mut home, transaction) = three_parts();
    let peer = Home::new(&history.model.table, 1, Options::default());
    history.catch_up(&peer.replica);
    for (home, share) in [(&home, 0.2), (&peer, 0.9)] {
        home.replica.flush().unwrap();
        damage(home, share);
    }
    let (found, donor) =
        (home.replica.damage().unwrap(), stage(&peer.replica.pin_files().unwrap()));
    assert!(found.files_needed(donor.path()).unwrap().iter().any(|it| it.ends_with("staged")));
    assert_eq!(home.replica.salvage(&found, &[]).unwrap_err().kind, ErrorKind::Corrupt);
    home.replica.salvage(&found, &[donor.path().into()]).unwrap();
    assert!(home.replica.damage().unwrap().is_empty());

    home.crash();
    history.commit(&transaction);
    history.catch_up(&home.replica);
    let found = rows_in(&history.model.table, &home.replica.view(), history.model.stamp());
    assert_eq!(found, rows_of(&history.model));
}

#[test]
fn a_damaged_part_needs_no_peer_if_the_log_will_not_publish_it() {
    let (mut history, mut home, transaction) = three_parts();
    home.replica.flush().unwrap();
    damage(&home, 0.2);
    let mut found = home.replica.damage().unwrap();
    found.note_end(transaction.id, &transaction.numbers());
    found.note_end(history.begin().id, &PartNumbers::default());
    assert_eq!(home.replica.salvage(&found, &[]).unwrap_err().kind, ErrorKind::Corrupt);

    found.note_end(transaction.id, &PartNumbers::default());
    home.replica.salvage(&found, &[]).unwrap();
    home.replica.flush().unwrap();
    home.crash();
    home.replica.view().audit().unwrap();
    history.log(Entry::Discard(transaction.id));
    history.catch_up(&home.replica);
    let found = rows_in(&history.model.table, &home.replica.view(), history.model.stamp());
    assert_eq!(found, rows_of(&history.model));
}

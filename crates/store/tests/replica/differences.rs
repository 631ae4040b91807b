//! A replica that is behind takes from a peer's checkpoint only the stretches of time that differ.

use std::fs;

use rand::Rng;
use trefoil_model::{Deletion, ErrorKind, Filter, Stamp, TimeRange};
use trefoil_store::{MANIFEST_NAME, Predecessor, Replica, still_to_copy};

use crate::histories::seeds;
use crate::model::{Cell, EPOCH, Model, Row, SECOND, open, stage};
use crate::random::{Random, every_type};

const HOUR: i64 = 3600 * SECOND;

/// Returns how many of the peer's segments it has done without. `None` if it had to take them all after all.
pub fn take_what_differs(replica: &Replica, peer: &Replica) -> Option<usize> {
    let checkpoint = peer.lend(usize::MAX).unwrap();
    let (own, staging) = (replica.checkpoint().unwrap(), stage(&checkpoint));
    let (own, mut spared) = (Predecessor::Behind(own.into()), 0);
    let place = |name: &str| staging.path().join(name);
    let files = Vec::from_iter(checkpoint.files().into_iter().filter(|it| it.0 != MANIFEST_NAME));
    files.iter().for_each(|(name, _)| fs::remove_file(place(name)).unwrap());
    let needed = still_to_copy(staging.path(), &own).unwrap();
    for (name, path) in &files {
        match needed.contains(name) {
            true => _ = fs::copy(path, place(name)).unwrap(),
            false => spared += usize::from(name.ends_with(".segment")),
        }
    }
    let Err(error) = replica.install_over(&own, staging.path(), &drop) else { return Some(spared) };
    assert_eq!(error.kind, ErrorKind::Mismatch, "{error}");
    replica.install(stage(&checkpoint).path()).unwrap();
    None
}

fn settle(model: &Model, replica: &Replica) {
    model.catch_up(replica);
    replica.flush().unwrap();
    replica.come_to_rest();
    while replica.merge().unwrap() {}
}

/// A row of [`every_type`].
fn row(time: i64, series: i64, value: f64) -> Row {
    let (time, text) = (Cell::Integer(EPOCH + time), Cell::Text("a".into()));
    let mut row = vec![time, text, Cell::Integer(1), Cell::Integer(series), Cell::double(value)];
    row.resize(every_type().columns.len(), Cell::Null);
    row
}

/// Two replicas in different layouts, with a segment in each of eight hours.
fn eight_hours() -> (Model, [Replica; 2], [tempfile::TempDir; 2]) {
    let (mut model, dirs) =
        (Model::new(&every_type()), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let rows = (0..8 * 20).map(|at| row(at / 20 * HOUR + at % 10 * SECOND, at % 20 / 10, 1.0));
    model.write(1, &Vec::from_iter(rows));
    let replicas =
        [0, 1].map(|at| open(dirs[at].path(), &model.table, at, &Default::default()).unwrap());
    replicas.iter().for_each(|replica| settle(&model, replica));
    assert_eq!(replicas[1].stats().segments, 8);
    (model, replicas, dirs)
}

fn delete(model: &mut Model, first: i64, last: i64) {
    let time = TimeRange { first: EPOCH + first, last: EPOCH + last };
    model.delete(1, Deletion { time, ..Deletion::default() }, 0);
}

#[test]
fn only_the_hours_that_have_changed_are_fetched_however_long_ago_that_was() {
    for absence in [SECOND, 2 * Stamp::HORIZON_LAG.as_micros() as i64] {
        let (mut model, [behind, peer], _dirs) = eight_hours();
        model.write(1, &[row(HOUR, 0, 2.0), row(9 * HOUR, 7, 2.0)]);
        delete(&mut model, 2 * HOUR, 3 * HOUR + 4 * SECOND);
        settle(&model, &peer);
        model.write(absence, &[]);
        settle(&model, &peer);

        assert_eq!(take_what_differs(&behind, &peer), Some(5), "after {absence} µs");
        model.check_all(&behind.view());
        assert_eq!(behind.view().audit(), peer.view().audit());
        assert_eq!(behind.stats().segments - behind.stats().foreign_segments, 5);
    }
}

#[test]
fn an_hour_that_was_changed_and_changed_back_is_fetched_for_its_snapshots() {
    let (mut model, [behind, peer], _dirs) = eight_hours();
    model.write(1, &[row(HOUR, 0, 2.0), row(2 * HOUR, 5, 2.0)]);
    let between = model.stamp();
    model.write(1, &[row(HOUR, 0, 1.0)]);
    let time = TimeRange { first: EPOCH + 2 * HOUR, last: EPOCH + 2 * HOUR };
    let tags = [(3, trefoil_model::TagSet::of([Cell::Integer(5).tag()]))].into();
    model.delete(1, Deletion { time, tags, ..Deletion::default() }, 0);
    settle(&model, &peer);
    assert_eq!(behind.view().digest(), peer.view().digest());

    assert_eq!(take_what_differs(&behind, &peer), Some(6));
    model.check(&behind.view(), between, &Filter::default(), &[0, 3, 4]);
    assert_eq!(behind.view().audit(), peer.view().audit());
}

#[test]
fn a_replica_with_other_rows_keeps_nothing_although_no_stamp_shows_it() {
    let (model, [_, peer], _dirs) = eight_hours();
    let (mut other, dir) = (Model::new(&model.table), tempfile::tempdir().unwrap());
    let mut rows = model.expected(model.stamp(), &Filter::default(), &Vec::from_iter(0..11));
    rows[70][4] = Cell::double(3.0);
    other.write(1, &rows);
    let wrong = open(dir.path(), &model.table, 0, &Default::default()).unwrap();
    settle(&other, &wrong);

    assert_eq!(take_what_differs(&wrong, &peer), None);
    model.check_all(&wrong.view());
}

#[test]
fn every_readable_snapshot_is_right_whatever_was_missed() {
    let (mut copies, mut whole, mut spared) = (0, 0, 0);
    for seed in seeds(0..12) {
        println!("seed {seed}");
        let mut random = Random::new(seed);
        let mut model = Model::new(&random.table());
        let homes = [(); 2].map(|()| (tempfile::tempdir().unwrap(), random.options()));
        let reopen = |model: &Model, at: usize| {
            open(homes[at].0.path(), &model.table, at, &homes[at].1).unwrap()
        };
        let mut replicas = [0, 1].map(|at| reopen(&model, at));
        for _ in 0..12 {
            let away = random.rng.random_range(0..2);
            for present in [&[0, 1][..], &[1 - away]] {
                for _ in 0..random.rng.random_range(1..8) {
                    random.write_or_delete(&mut model);
                    for replica in present.iter().map(|&at| &replicas[at]) {
                        model.catch_up(replica);
                        match random.rng.random_range(0..6) {
                            0..3 => _ = replica.flush().unwrap(),
                            3 => _ = replica.merge().unwrap(),
                            _ => {}
                        }
                    }
                }
            }
            let outcome = take_what_differs(&replicas[away], &replicas[1 - away]);
            (copies, whole) = (copies + 1, whole + usize::from(outcome.is_none()));
            spared += outcome.unwrap_or(0);
            if random.rng.random() {
                replicas[away] = reopen(&model, away);
            }
            assert_eq!(replicas[0].view().audit(), replicas[1].view().audit());
            (0..4).for_each(|_| random.check(&model, &replicas[away].view()));
        }
    }
    println!("{copies} copies have done without {spared} segments, and {whole} were whole");
    assert!(spared > copies && 10 * whole < copies);
}

//! Crashes, and disks that lie.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use trefoil_model::{ColumnType, ErrorKind, Filter, PartitionId, Result};
use trefoil_store::{MANIFEST_NAME, Options, Owner, Predecessor, Replica, Scrub, still_to_copy};

use crate::model::{Cell, EPOCH, Model, open, position, scan, stage, table};

const OPTIONS: Options = Options {
    page_lanes: 5,
    block_rows: 8,
    buffer_bytes: 1 << 20,
    segment_bytes: 1 << 20,
    owner: Owner::NONE,
    window: None,
};

fn new_model() -> Model {
    let columns =
        [("time", ColumnType::Timestamp), ("tag", ColumnType::Int32), ("v", ColumnType::Float64)];
    Model::new(&table(&columns, 2, &[]))
}

/// Writes some new rows and corrects some old ones, and flushes.
fn grow(model: &mut Model, replica: &Replica) {
    let round = model.log.len() as i64;
    let row = |n: i64| {
        let value = Cell::double((n * round) as f64 / 10.0);
        vec![Cell::Integer(EPOCH + round * 4 + n / 4), Cell::Integer(n % 4), value]
    };
    model.write(1, &(0..18).map(row).collect::<Vec<_>>());
    model.catch_up(replica);
    replica.flush().unwrap();
}

fn filled(dir: &Path, flushes: usize) -> (Model, Replica) {
    let mut model = new_model();
    let replica = open(dir, &model.table, 1, &OPTIONS).unwrap();
    (0..flushes).for_each(|_| grow(&mut model, &replica));
    (model, replica)
}

fn contents(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

/// Does each kind of harm to each file in turn, and undoes it after `check`.
fn with_each_harm(dir: &Path, check: impl Fn()) {
    for (path, bytes) in contents(dir) {
        for at in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1 << (at % 8);
            for harmed in [&flipped, &bytes[..at]] {
                fs::write(&path, harmed).unwrap();
                check();
            }
        }
        fs::remove_file(&path).unwrap();
        check();
        fs::write(&path, bytes).unwrap();
    }
}

#[track_caller]
fn assert_corrupt<T>(outcome: Result<T>) {
    assert_eq!(outcome.err().map(|error| error.kind), Some(ErrorKind::Corrupt));
}

#[test]
fn any_harm_to_any_file_is_found_and_never_served() {
    let dir = tempfile::tempdir().unwrap();
    let (model, replica) = filled(dir.path(), 2);
    let (stamp, all) = (model.stamp(), Filter::default());
    let expected = model.expected(stamp, &all, &[0, 1, 2]);
    with_each_harm(dir.path(), || {
        assert_corrupt(replica.view().audit());
        assert_corrupt(scrub(&replica));
        match scan(&model.table, &replica.view(), stamp, &all, &[0, 1, 2]) {
            Ok(rows) => assert_eq!(rows, expected),
            failure => assert_corrupt(failure),
        }
        let reopened = open(dir.path(), &model.table, 1, &OPTIONS);
        assert_corrupt(reopened.and_then(|replica| replica.view().audit()));
    });
    replica.view().audit().unwrap();
    scrub(&replica).unwrap();
}

fn scrub(replica: &Replica) -> Result<()> {
    let mut scrub = Scrub::default();
    while scrub.step(&replica.view())? {}
    Ok(())
}

#[test]
fn a_reader_raises_the_alarm_but_not_over_files_that_have_been_replaced() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let ((model, peer), (_, replica)) = (filled(dirs[0].path(), 2), filled(dirs[1].path(), 2));
    let (alarms, heard) = mpsc::channel();
    let listen = || {
        let alarms = alarms.clone();
        replica.on_damage(move |error| alarms.send(error.kind).unwrap());
    };
    let old = replica.view();
    let read_old =
        || assert_corrupt(scan(&model.table, &old, model.stamp(), &Filter::default(), &[2]));
    contents(dirs[1].path()).keys().for_each(|path| fs::write(path, "").unwrap());

    listen();
    read_old();
    assert_eq!(heard.try_recv(), Ok(ErrorKind::Corrupt));
    listen();
    replica.install(stage(&peer.checkpoint().unwrap()).path()).unwrap();
    listen();
    read_old();
    assert!(heard.try_recv().is_err());
    model.check_all(&replica.view());
}

#[test]
fn a_wreck_keeps_its_files_until_a_sound_checkpoint_has_replaced_them() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let ((model, peer), _) = (filled(dirs[0].path(), 2), filled(dirs[1].path(), 1));
    fs::write(dirs[1].path().join(MANIFEST_NAME), "harmed").unwrap();
    let before = contents(dirs[1].path());
    let layout = model.table.layouts[1].clone();
    let wreck = Replica::wrecked(dirs[1].path(), model.table.clone(), layout, OPTIONS).unwrap();

    let staging = stage(&peer.checkpoint().unwrap());
    with_each_harm(staging.path(), || assert_corrupt(wreck.install(staging.path())));
    assert_eq!(contents(dirs[1].path()), before);

    wreck.install(staging.path()).unwrap();
    assert_eq!(contents(dirs[1].path()).len(), contents(staging.path()).len());
    model.check_all(&open(dirs[1].path(), &model.table, 1, &OPTIONS).unwrap().view());
}

#[test]
fn a_copy_that_is_taken_up_again_keeps_only_the_segments_that_are_whole() {
    let dir = tempfile::tempdir().unwrap();
    let (_, peer) = filled(dir.path(), 2);
    let staging = stage(&peer.checkpoint().unwrap());
    let whole = contents(staging.path());
    let segments_to_copy = || {
        let names = still_to_copy(staging.path(), &Predecessor::Replaced).unwrap().into_iter();
        let segments = names.filter(|name| name.ends_with(".segment"));
        segments.map(|name| staging.path().join(name)).collect::<Vec<_>>()
    };
    assert!(segments_to_copy().is_empty());

    let (path, bytes) = whole.first_key_value().unwrap();
    for at in 0..bytes.len() {
        let mut flipped = bytes.clone();
        flipped[at] ^= 1;
        for harmed in [&flipped, &bytes[..at]] {
            fs::write(path, harmed).unwrap();
            assert_eq!(segments_to_copy(), std::slice::from_ref(path));
            assert!(!path.exists());
        }
    }
}

#[test]
fn a_harmed_checkpoint_is_refused_and_the_replica_stays_as_it_was() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let ((_, peer), (model, replica)) = (filled(dirs[0].path(), 1), filled(dirs[1].path(), 2));
    let staging = stage(&peer.checkpoint().unwrap());
    let before = contents(dirs[1].path());
    with_each_harm(staging.path(), || {
        for predecessor in [Predecessor::Replaced, Predecessor::Nothing] {
            assert_corrupt(replica.install_over(&predecessor, staging.path(), &drop));
        }
    });
    assert_eq!(contents(dirs[1].path()), before);
    assert_eq!(replica.applied(), position(2));
    model.check_all(&replica.view());
}

#[test]
fn a_merge_or_a_correction_that_meets_harm_fails_and_changes_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let (mut model, replica) = filled(dir.path(), 3);
    let before = contents(dir.path());
    let segments =
        || before.iter().filter(|(path, _)| path.extension().is_some_and(|e| e == "segment"));
    segments().for_each(|(path, bytes)| fs::write(path, vec![0; bytes.len()]).unwrap());

    model.write(1, &[vec![Cell::Integer(EPOCH), Cell::Integer(0), Cell::Null]]);
    assert_corrupt(replica.merge());
    assert_corrupt(replica.apply(position(4), model.log.last()));

    segments().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    assert_eq!(contents(dir.path()), before);
    model.catch_up(&replica);
    model.check_all(&replica.view());
}

#[test]
fn a_crash_on_either_side_of_a_new_manifest_leaves_one_state_and_no_orphans() {
    let dir = tempfile::tempdir().unwrap();
    let (mut model, replica) = filled(dir.path(), 2);
    let before = contents(dir.path());
    grow(&mut model, &replica);
    assert!(replica.merge().unwrap());
    let after = contents(dir.path());
    drop(replica);

    for (state, leftovers, applied) in [(&before, &after, 2), (&after, &before, 3)] {
        for (path, bytes) in leftovers {
            fs::write(path, &bytes[..bytes.len() / 2]).unwrap();
        }
        state.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        let replica = open(dir.path(), &model.table, 1, &OPTIONS).unwrap();
        assert_eq!((replica.applied(), &contents(dir.path())), (position(applied), state));
        model.catch_up(&replica);
        model.check_all(&replica.view());
    }
}

#[test]
fn a_flush_that_cannot_write_loses_nothing_and_can_be_tried_again() {
    let dir = tempfile::tempdir().unwrap();
    let (mut model, replica) = filled(dir.path(), 1);
    let before = contents(dir.path());
    model.write(1, &[vec![Cell::Integer(EPOCH), Cell::Integer(0), Cell::Null]]);
    model.catch_up(&replica);

    let next_manifest = dir.path().join("manifest.next");
    std::os::unix::fs::symlink("/dev/full", &next_manifest).unwrap();
    assert_eq!(replica.flush().unwrap_err().kind, ErrorKind::DiskFull);
    fs::remove_file(next_manifest).unwrap();
    assert_eq!(contents(dir.path()), before);
    model.check_all(&replica.view());

    assert_eq!(replica.flush().unwrap(), position(2));
    drop(replica);
    model.check_all(&open(dir.path(), &model.table, 1, &OPTIONS).unwrap().view());
}

#[test]
fn merged_files_stay_until_their_last_reader_has_gone() {
    let dir = tempfile::tempdir().unwrap();
    let (model, replica) = filled(dir.path(), 3);
    let (view, checkpoint) = (replica.view(), replica.checkpoint().unwrap());
    assert!(replica.merge().unwrap());
    model.check_all(&view);
    drop(view);
    stage(&checkpoint);
    drop(checkpoint);
    assert_eq!(contents(dir.path()).len(), 3, "a manifest, a series file and one segment");
}

#[test]
fn a_replica_without_rows_keeps_its_position_in_one_file() {
    let (dir, model) = (tempfile::tempdir().unwrap(), new_model());
    let replica = open(dir.path(), &model.table, 0, &OPTIONS).unwrap();
    replica.flush().unwrap();
    assert_eq!(contents(dir.path()).len(), 0);
    replica.apply(position(1), None).unwrap();
    replica.flush().unwrap();
    assert_eq!(contents(dir.path()).len(), 1);
    assert_eq!(open(dir.path(), &model.table, 0, &OPTIONS).unwrap().applied(), position(1));
}

#[test]
fn the_files_of_another_partition_or_cluster_are_neither_opened_nor_installed() {
    let dir = tempfile::tempdir().unwrap();
    let (model, replica) = filled(dir.path(), 1);
    drop(replica);
    let before = contents(dir.path());
    for owner in
        [Owner { cluster: 7, ..Owner::NONE }, Owner { partition: PartitionId(7), ..Owner::NONE }]
    {
        let options = Options { owner, ..OPTIONS };
        assert_corrupt(open(dir.path(), &model.table, 1, &options));
        let elsewhere = tempfile::tempdir().unwrap();
        assert_corrupt(
            open(elsewhere.path(), &model.table, 1, &options).unwrap().install(dir.path()),
        );
        assert_eq!(contents(dir.path()), before);
    }
}

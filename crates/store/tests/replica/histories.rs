//! Random histories of writes, flushes, merges, restarts and copies, on three layouts at once.

use std::ops::Range;

use rand::Rng;
use trefoil_model::{Audit, ErrorKind, Filter, Stamp};
use trefoil_store::{Replica, View};

use crate::inspection::segments_in;
use crate::model::{Cell, EPOCH, Model, SECOND, open, position, stage};
use crate::random::{Random, every_type};

/// These, unless `TREFOIL_SEEDS=100..5000` asks for others.
pub fn seeds(usual: Range<u64>) -> Range<u64> {
    let Ok(seeds) = std::env::var("TREFOIL_SEEDS") else { return usual };
    let (first, end) = seeds.split_once("..").expect("a range of seeds");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn every_layout_answers_as_the_model_does_whatever_has_happened_to_it() {
    for seed in seeds(0..16) {
        println!("seed {seed}");
        run_history(seed);
    }
}

fn run_history(seed: u64) {
    let mut random = Random::new(seed);
    let table = random.table();
    let mut model = Model::new(&table);
    let homes = [(); 3].map(|()| (tempfile::tempdir().unwrap(), random.options()));
    let reopen = |at: usize| open(homes[at].0.path(), &table, at, &homes[at].1).unwrap();
    let mut replicas: Vec<Replica> = (0..3).map(reopen).collect();
    let mut old_views: [Option<View>; 3] = Default::default();

    for _ in 0..250 {
        let at = random.rng.random_range(0..3);
        match random.rng.random_range(0..100) {
            0..30 => random.write(&mut model),
            30..35 => model.catch_up(&replicas[at]),
            35..45 => catch_up_foreseeing(&model, &replicas[at]),
            45..62 => {
                model.apply(&replicas[at], random.rng.random_range(0..=model.log.len()));
                model.apply(&replicas[at], model.log.len().saturating_sub(1));
                assert_eq!(replicas[at].flush().unwrap(), replicas[at].applied());
                if model.log.len().is_multiple_of(2) {
                    replicas[at].doze();
                }
            }
            62 => replicas[at].come_to_rest(),
            63..72 => assert_eq!(replicas[at].wants_merge(), replicas[at].merge().unwrap()),
            72..76 => {
                let flushed = replicas.remove(at).stats().flushed;
                old_views[at] = None;
                replicas.insert(at, reopen(at));
                assert_eq!(replicas[at].applied().index, flushed);
            }
            76..78 => {
                let peer = &replicas[(at + 1) % 3];
                let checkpoint = peer.checkpoint().unwrap();
                model.catch_up(peer);
                peer.flush().unwrap();
                peer.merge().unwrap();
                let installed = replicas[at].install(stage(&checkpoint).path()).unwrap();
                assert_eq!((installed, installed), (checkpoint.position(), replicas[at].applied()));
            }
            78..82 => {
                if let Some(view) = old_views[at].replace(replicas[at].view()) {
                    random.check(&model, &view);
                }
            }
            82..84 => assert_alike(&model, &replicas),
            _ => random.check(&model, &replicas[at].view()),
        }
    }

    assert_alike(&model, &replicas);
    for replica in &replicas {
        replica.flush().unwrap();
        while replica.merge().unwrap() {}
        assert_eq!(replica.stats().foreign_segments, 0);
        model.check_all(&replica.view());
    }
    assert_alike(&model, &replicas);
}

/// Catches up, and checks that the replica can tell beforehand which writes will change nothing.
fn catch_up_foreseeing(model: &Model, replica: &Replica) {
    for at in replica.applied().index.0 as usize..model.log.len() {
        let (write, before) = (&model.log[at], replica.view());
        model.apply(replica, at + 1);
        let is_retry = write.id.sequence != at as u64;
        if !is_retry {
            let after = replica.view();
            assert_eq!(before.holds(&write.rows).unwrap(), before.digest() == after.digest());
            assert!(after.holds(&write.rows).unwrap());
        }
    }
}

fn assert_alike(model: &Model, replicas: &[Replica]) {
    let audit = |replica: &Replica| {
        model.catch_up(replica);
        let (audit, stats) = (replica.view().audit().unwrap(), replica.stats());
        assert_eq!((audit.rows, audit.digest), (stats.rows, stats.digest));
        audit
    };
    let audits: Vec<Audit> = replicas.iter().map(audit).collect();
    assert_eq!(audits, [audits[0]; 3]);
    assert_eq!(audits[0].rows, model.expected(model.stamp(), &Filter::default(), &[]).len() as u64);
}

/// A row of [`every_type`], whose values are null but for the first.
fn row(second: i64, value: Cell) -> Vec<Cell> {
    let time = Cell::Integer(EPOCH + second * SECOND);
    let mut row = vec![time, Cell::Text("a".into()), Cell::Integer(1), Cell::Integer(2), value];
    row.resize(every_type().columns.len(), Cell::Null);
    row
}

/// The audit of a replica that has applied these writes, each so many seconds after the last.
fn audit_of(writes: &[(i64, Cell)]) -> Audit {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Model::new(&every_type()));
    writes.iter().for_each(|(later, value)| model.write(later * SECOND, &[row(0, value.clone())]));
    let replica = open(dir.path(), &model.table, 0, &Default::default()).unwrap();
    model.catch_up(&replica);
    replica.view().audit().unwrap()
}

#[test]
fn an_audit_tells_apart_what_a_snapshot_could() {
    let [zero, minus_zero] = [0.0, -0.0].map(Cell::double);
    let plain = audit_of(&[(2, zero.clone())]);
    assert_ne!(audit_of(&[(2, minus_zero.clone())]).digest, plain.digest);
    assert_ne!(audit_of(&[(2, Cell::Null)]).digest, plain.digest);
    assert_eq!(audit_of(&[(2, zero.clone()), (1, zero.clone())]), plain);
    for other in [audit_of(&[(1, zero.clone())]), audit_of(&[(1, minus_zero), (1, zero)])] {
        assert_eq!(other.digest, plain.digest);
        assert_ne!(other.history, plain.history);
    }
}

#[test]
fn replaced_rows_stay_until_the_horizon_passes_them_and_then_go() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Model::new(&every_type()));
    let replica = open(dir.path(), &model.table, 0, &Default::default()).unwrap();
    let settle = |model: &Model| {
        model.catch_up(&replica);
        replica.flush().unwrap();
        while replica.merge().unwrap() {}
        segments_in(dir.path(), 0).unwrap().iter().map(|segment| segment.rows).sum::<u64>()
    };
    model.write(1, &[row(0, Cell::double(1.0))]);
    let first = model.stamp();
    settle(&model);
    model.write(1, &[row(0, Cell::double(2.0))]);
    model.write(Stamp::HORIZON_LAG.as_micros() as i64 - 1, &[]);
    assert_eq!(settle(&model), 2);
    model.check(&replica.view(), first, &Filter::default(), &[4]);

    model.write(1, &[]);
    assert_eq!(settle(&model), 1);
    let refusal = replica.view().scan(first, &Filter::default(), &[]).err().unwrap();
    assert_eq!(refusal.kind, ErrorKind::SnapshotTooOld);
    model.check_all(&replica.view());
}

#[test]
fn a_write_that_breaks_the_rules_is_refused_and_changes_nothing() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Model::new(&every_type()));
    let replica = open(dir.path(), &model.table, 0, &Default::default()).unwrap();
    model.write(1, &[row(0, Cell::Null)]);
    model.catch_up(&replica);
    model.write(1, &[row(1, Cell::Null)]);

    let mut bad = [(); 3].map(|()| model.log[1].clone());
    bad[0].stamp = model.log[0].stamp;
    bad[1].rows.keys.tags[0].codes[0] = 7;
    bad[2].rows.values.swap(0, 1);
    for write in &bad {
        assert_eq!(replica.apply(position(2), Some(write)).unwrap_err().kind, ErrorKind::Internal);
    }
    model.catch_up(&replica);
    model.check_all(&replica.view());
}

//! Replicas that forget the series whose rows are all gone.

use std::fs;
use std::ops::Bound::{Excluded, Unbounded};

use rand::prelude::*;
use trefoil_model::ColumnType::{Int64, Timestamp};
use trefoil_model::{Deletion, Stamp, Tag, TagSet};
use trefoil_store::{Cache, Options, Replica};

use crate::aggregates::{aggregate, rows};
use crate::groupings::{expected, panel};
use crate::histories::seeds;
use crate::model::{Cell, EPOCH, Model, SECOND, open, stage, table};
use crate::random::Random;

const BEYOND_THE_HORIZON: i64 = Stamp::HORIZON_LAG.as_micros() as i64 + SECOND;

fn settle(model: &Model, replica: &Replica) {
    model.catch_up(replica);
    replica.flush().unwrap();
    while replica.merge().unwrap() {}
    assert!(!replica.wants_merge());
}

#[test]
fn a_queue_keeps_only_the_series_of_its_recent_jobs() {
    const JOBS: i64 = 10_000;
    let mut model = Model::new(&table(&[("time", Timestamp), ("id", Int64), ("v", Int64)], 2, &[]));
    let dir = tempfile::tempdir().unwrap();
    let replica = open(dir.path(), &model.table, 0, &Options::default()).unwrap();
    for first in (0..6).map(|round| round * JOBS) {
        let job = |id| [EPOCH, id, id].map(Cell::Integer).to_vec();
        model.write(BEYOND_THE_HORIZON, &Vec::from_iter((first..first + JOBS).map(job)));
        let before = model.stamp();
        let done = TagSet(vec![(Unbounded, Excluded(Tag::Integer(first + JOBS - 10)))]);
        model.delete(1, Deletion { tags: [(1, done)].into(), ..Deletion::default() }, 0);
        settle(&model, &replica);
        assert!(replica.stats().series <= JOBS as u64 + 10);
        for stamp in [before, model.stamp()] {
            model.check(&replica.view(), stamp, &Default::default(), &[0, 1, 2]);
        }
    }
    assert_eq!(replica.view().tag_values().unwrap(), [None], "as its peers say");
}

#[test]
fn one_that_forgets_answers_as_its_peer_does_and_can_be_salvaged_from_it() {
    let mut forgetful = 0;
    for seed in seeds(0..16) {
        println!("seed {seed}");
        let mut random = Random::new(seed);
        let (table, cache) = (random.table(), Cache::new(1 << 24));
        let (mut model, dirs) =
            (Model::new(&table), [(); 2].map(|()| tempfile::tempdir().unwrap()));
        let eager = Options { block_rows: 4, ..Options::default() };
        let mut replica = open(dirs[0].path(), &table, seed as usize, &eager).unwrap();
        let peer = open(dirs[1].path(), &table, 1, &Options::default()).unwrap();
        for round in 0..12 {
            let first = random.rng.random_range(0..200);
            let series = first..first + [90, 0, 10][round % 3];
            let time = EPOCH + random.rng.random_range(0..3) * SECOND;
            let written = Vec::from_iter(series.map(|series| random.row(&table, time, series)));
            model.write(if round % 2 == 1 { BEYOND_THE_HORIZON } else { 1 }, &written);
            if round % 3 == 0 {
                model.delete(1, Deletion::default(), 0);
            }
            let earlier = replica.view();
            [&replica, &peer].into_iter().for_each(|it| settle(&model, it));
            [earlier, replica.view()].iter().for_each(|view| model.check_all(view));
            assert_eq!(replica.stats().digest, peer.stats().digest);
            assert_eq!(replica.view().tag_values().unwrap(), peer.view().tag_values().unwrap());
            // The same panels each time, so that they meet what is cached.
            let mut panels = Random::new(seed);
            for _ in 0..20 {
                let ((filter, grouping, _), stamp) = (panel(&mut panels, &table), model.stamp());
                let totals = aggregate(&replica.view(), stamp, &filter, &grouping, Some(&cache));
                let wanted = expected(&model, stamp, &filter, &grouping);
                assert_eq!(rows(totals.unwrap().0, &table, &grouping), wanted);
                model.check(&replica.view(), stamp, &filter, &[0]);
            }
            if random.rng.random_bool(0.3) {
                drop(replica);
                replica = open(dirs[0].path(), &table, seed as usize, &eager).unwrap();
            }
        }
        forgetful += usize::from(replica.stats().series < peer.stats().series);

        let [damaged, sound] = if seed % 2 == 0 { [&replica, &peer] } else { [&peer, &replica] };
        let files = fs::read_dir(damaged.dir()).unwrap().map(|it| it.unwrap().path());
        let segments = files.filter(|it| it.extension().is_some_and(|it| it == "segment"));
        segments.for_each(|path| fs::write(path, "").unwrap());
        let donor = stage(&sound.pin_files().unwrap());
        damaged.salvage(&damaged.damage().unwrap(), &[donor.path().into()]).unwrap();
        model.check_all(&damaged.view());
    }
    assert!(forgetful > 0);
}

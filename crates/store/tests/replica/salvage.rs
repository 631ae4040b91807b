//! Replicas that are all damaged, in different places, mend one another.

use std::fs;
use std::path::PathBuf;

use rand::prelude::*;
use trefoil_model::{ErrorKind, Filter, Result};
use trefoil_store::{MANIFEST_NAME, Options, Replica};

use crate::model::{Model, open, position, scan, stage};
use crate::random::Random;

/// Three replicas of a random history. The first is behind the others, and has a memtable.
struct Partition {
    model: Model,
    options: Options,
    replicas: [Replica; 3],
    _dirs: [tempfile::TempDir; 3],
}

impl Partition {
    fn new(random: &mut Random) -> Self {
        Self::made_by(Random::write, random)
    }

    fn made_by(step: fn(&mut Random, &mut Model), random: &mut Random) -> Self {
        let (mut model, options) = (Model::new(&random.table()), random.options());
        let dirs = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let replicas =
            [0, 1, 2].map(|at| open(dirs[at].path(), &model.table, at, &options).unwrap());
        (0..60).for_each(|_| step(random, &mut model));
        for (replica, flushed) in replicas.iter().zip([56, 58, 60]) {
            for entries in 1..=flushed {
                model.apply(replica, entries);
                if entries == flushed || random.rng.random_bool(0.2) {
                    replica.flush().unwrap();
                    while random.rng.random_bool(0.5) && replica.merge().unwrap() {}
                }
            }
        }
        model.apply(&replicas[0], 57);
        Self { model, options, replicas, _dirs: dirs }
    }

    /// Salvages the first from the others, of which it is given only the files that it asks for.
    fn salvage(&self) -> Result<()> {
        let damage = self.replicas[0].damage()?;
        assert!(!damage.is_empty());
        let donors = [1, 2].map(|at| stage(&self.replicas[at].pin_files().unwrap()));
        for donor in &donors {
            let needed = damage.files_needed(donor.path())?;
            for entry in fs::read_dir(donor.path())? {
                let name = entry?.file_name().into_string().unwrap();
                if name != MANIFEST_NAME && !needed.contains(&name) {
                    fs::remove_file(donor.path().join(name))?;
                }
            }
        }
        self.replicas[0].salvage(&damage, &donors.each_ref().map(|donor| donor.path().into()))
    }
}

fn segments_of(replica: &Replica) -> Vec<PathBuf> {
    let paths = fs::read_dir(replica.dir()).unwrap().map(|entry| entry.unwrap().path());
    let mut segments: Vec<_> =
        paths.filter(|it| it.extension().is_some_and(|it| it == "segment")).collect();
    segments.sort();
    segments
}

/// Flips one bit, anywhere after the magic of the largest segment.
fn harm(replica: &Replica, random: &mut Random) {
    let path =
        segments_of(replica).into_iter().max_by_key(|it| fs::metadata(it).unwrap().len()).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    let at = random.rng.random_range(8..bytes.len());
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_salvaged_replica_has_its_whole_history_and_goes_on_from_its_log() {
    salvage_each(0..30, Random::write);
}

#[test]
fn so_has_one_whose_history_has_deletions() {
    salvage_each(0..8, Random::write_or_delete);
}

fn salvage_each(seeds: std::ops::Range<u64>, step: fn(&mut Random, &mut Model)) {
    let mut salvaged = 0;
    for seed in seeds.clone() {
        let mut random = Random::new(seed);
        let partition = Partition::made_by(step, &mut random);
        let Partition { model, replicas: [replica, _, ahead], options, .. } = &partition;
        let sound = ahead.view().audit().unwrap();
        partition.replicas.iter().for_each(|replica| harm(replica, &mut random));
        // The three places may overlap.
        if let Err(error) = partition.salvage() {
            assert!(error.message.contains("damaged in all 3 copies"), "seed {seed}: {error}");
            continue;
        }
        salvaged += 1;
        model.check_all(&replica.view());

        let reopened = open(replica.dir(), &model.table, 0, options).unwrap();
        for stamp in model.log[..56].iter().map(|write| write.stamp) {
            match scan(&model.table, &reopened.view(), stamp, &Filter::default(), &[0]) {
                Ok(rows) => assert_eq!(rows, model.expected(stamp, &Filter::default(), &[0])),
                Err(error) => assert!(stamp < model.stamp().horizon(), "seed {seed}: {error}"),
            }
        }
        model.catch_up(&reopened);
        assert_eq!(reopened.view().audit().unwrap(), sound, "seed {seed}");
        (0..10).for_each(|_| random.check(model, &reopened.view()));
    }
    assert!(salvaged > seeds.end / 2, "only {salvaged} were salvaged");
}

#[test]
fn rows_that_are_lost_everywhere_leave_the_replica_as_it_was() {
    let mut random = Random::new(1);
    let partition = Partition::new(&mut random);
    for path in partition.replicas.iter().flat_map(segments_of) {
        fs::write(path, b"").unwrap();
    }
    let before = segments_of(&partition.replicas[0]);
    assert_eq!(partition.salvage().unwrap_err().kind, ErrorKind::Corrupt);
    assert_eq!(segments_of(&partition.replicas[0]), before);
}

#[test]
fn a_donor_with_other_rows_is_found_out_by_the_digest() {
    let mut partition = Partition::new(&mut Random::new(1));
    let mut other = Model::new(&partition.model.table);
    other.log = partition.model.log.clone();
    other.log[..56]
        .iter_mut()
        .for_each(|write| write.rows.keys.times.iter_mut().for_each(|time| *time ^= 1));
    let dir = tempfile::tempdir().unwrap();
    partition.replicas[1] = open(dir.path(), &other.table, 1, &partition.options).unwrap();
    for (index, write) in (1..).zip(&other.log) {
        partition.replicas[1].apply(position(index), Some(write)).unwrap();
    }
    partition.replicas[1].flush().unwrap();

    segments_of(&partition.replicas[0]).iter().for_each(|path| fs::write(path, b"").unwrap());
    assert_eq!(partition.salvage().unwrap_err().kind, ErrorKind::Corrupt);
}

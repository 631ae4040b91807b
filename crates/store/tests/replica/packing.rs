//! Frames that stay in the memtable, packed, through restarts, copies, exports and damage, until their spell is settled.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use rand::prelude::*;
use trefoil_model::ColumnType::{Float32, Float64, Int32, Int64, Timestamp};
use trefoil_model::{
    Deletion, ErrorKind, Filter, Function, Grouping, Measure, Stamp, Table, Tag, TagSet, TimeRange,
};
use trefoil_store::{Cache, MANIFEST_NAME, Options, Predecessor, Replica, View};

use crate::aggregates::{aggregate, rows};
use crate::differences::take_what_differs;
use crate::groupings::{expected, panel};
use crate::histories::seeds;
use crate::inspection::{inspected, live_rows, segments_in};
use crate::model::{Cell, EPOCH, Model, Row, SECOND, open, position, scan, stage, table};
use crate::random::Random;
use crate::strips::{reading, time_of};

const SENSORS: i64 = 5;
const PATIENCE: Option<Duration> = Some(Duration::from_secs(60));

fn readings() -> Arc<Table> {
    let keys = [("time", Timestamp), ("machine", Int32), ("sensor", Int32)];
    let values = [("double", Float64), ("real", Float32), ("big", Int64)];
    let layouts: [(_, &[_]); 3] =
        [("x", &["time"]), ("y", &["sensor", "time"]), ("z", &["machine", "time"])];
    table(&[keys, values].concat(), 3, &layouts)
}

fn options() -> Options {
    Options { block_rows: 64, ..Options::default() }
}

/// Machines whose batches may be late, and are corrected.
struct Site {
    random: Random,
    model: Model,
    machines: i64,
    clock: u64,
    is_odd: bool,
    second: i64,
    late: Vec<Row>,
    sent: Vec<Row>,
}

impl Site {
    fn new(seed: u64, machines: i64, is_odd: bool) -> Self {
        let (random, mut model) = (Random::new(seed), Model::new(&readings()));
        // The first spell ends soon, and no row is later than its stamp.
        let (second, late, sent) = (270, Vec::new(), Vec::new());
        model.write((second + 2) * SECOND, &[]);
        Self { random, model, machines, clock: seed % 6, is_odd, second, late, sent }
    }

    /// Writes the readings of so many seconds, one after another or all at once.
    fn report(&mut self, seconds: i64) {
        let (rng, width) = (&mut self.random.rng, self.model.table.columns.len());
        let (is_bulk, mut batch) = (rng.random_bool(0.3), Vec::new());
        for left in (0..seconds).rev() {
            let start = batch.len();
            for machine in 0..self.machines {
                let Some(time) = time_of(self.clock, machine, self.second, rng) else { continue };
                let sensors = Vec::from_iter((0..SENSORS).filter(|_| rng.random_bool(0.97)));
                batch
                    .extend(sensors.iter().map(|&it| reading(time, machine, it, self.is_odd, rng)));
            }
            batch.iter_mut().for_each(|row| row.resize(width, Cell::Null));
            self.second += 1;
            if rng.random_bool(0.1) {
                let own = batch.split_off(start);
                batch.extend(std::mem::replace(&mut self.late, own));
            }
            self.sent.extend(batch[start..].iter().step_by(20).cloned());
            let recent = &self.sent[self.sent.len().saturating_sub(400)..];
            if let Some(mut correction) = recent.choose(rng).cloned() {
                correction[3] = Cell::double(self.second as f64);
                correction.resize(width, Cell::Null);
                batch.push(correction);
            }
            if !is_bulk || left == 0 {
                batch.iter_mut().for_each(|row| row.resize(width, Cell::Null));
                let later = if is_bulk { seconds } else { 1 } * SECOND;
                self.model.write(later, &std::mem::take(&mut batch));
            }
        }
    }

    fn filter(&mut self) -> Filter {
        let (rng, mut filter) = (&mut self.random.rng, Filter::default());
        if rng.random_bool(0.7) {
            let first = EPOCH + rng.random_range(265 * SECOND..(self.second + 1) * SECOND);
            filter.time = TimeRange { first, last: first + rng.random_range(0..40 * SECOND) };
        }
        for (column, values) in [(1, self.machines), (2, SENSORS)] {
            let share = *[1.0, 1.0, 0.2, 0.8].choose(rng).unwrap();
            let some = (0..values).filter(|_| rng.random_bool(share)).map(Tag::Integer);
            filter.tags.extend((share < 1.0).then(|| (column, TagSet::of(some))));
        }
        filter
    }

    fn delete(&mut self) {
        let Filter { time, tags, .. } = self.filter();
        let time = TimeRange { last: time.last.min(time.first.saturating_add(9 * SECOND)), ..time };
        self.model.delete(1, Deletion { time, tags, ..Deletion::default() }, 2);
    }

    /// Holds a scan and a panel against the model.
    fn check(&mut self, view: &View, cache: &Cache) {
        let (filter, table) = (self.filter(), Arc::clone(&self.model.table));
        let reached = self.model.stamp_at(view.position().index.0 as usize);
        let stamp = self.random.stamp(&self.model, view).min(reached);
        let stamp = if self.random.rng.random() { stamp } else { reached };
        self.model.check(view, stamp, &filter, &Vec::from_iter(0..table.columns.len()));
        let (_, grouping, _) = panel(&mut self.random, &table);
        let (totals, _) = aggregate(view, stamp, &filter, &grouping, Some(cache)).unwrap();
        let expected = expected(&self.model, stamp, &filter, &grouping);
        assert_eq!(rows(totals, &table, &grouping), expected, "{filter:?} {grouping:?}");
    }

    /// Exports a replica at a recent stamp, and checks what another makes of that.
    fn check_export(&mut self, replica: &Replica) {
        let (view, dir, table) = (replica.view(), tempfile::tempdir().unwrap(), &self.model.table);
        let stamp = self.random.stamp(&self.model, &view).min(view.last_write());
        let (content, export) = (view.content_at(stamp).unwrap(), dir.path().join("export"));
        replica.export(&view, (stamp, Arc::clone(table)), content, &export).unwrap();
        let target = open(&dir.path().join("target"), table, 1, &options()).unwrap();
        let installed = Stamp(stamp.0 + 1);
        target.install_export(&export, content, position(3), installed).unwrap();
        let columns = Vec::from_iter(0..table.columns.len());
        let found = scan(table, &target.view(), installed, &Filter::default(), &columns).unwrap();
        assert!(found == self.model.expected(stamp, &Filter::default(), &columns));
    }
}

fn files(replica: &Replica, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(replica.dir()).unwrap().map(|entry| entry.unwrap().path());
    let mut own =
        Vec::from_iter(paths.filter(|it| it.extension().is_some_and(|it| it == extension)));
    own.sort();
    own
}

#[test]
fn packed_rows_answer_as_the_model_does_whatever_has_happened_to_them() {
    let mut checks_of_packed = 0;
    for seed in seeds(0..40) {
        println!("seed {seed}");
        let mut site = Site::new(seed, [3, 21, 40][seed as usize % 5 % 3], seed % 4 == 3);
        let (dirs, cache) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), Cache::new(16 << 20));
        let reopen = |at: usize, table: &Arc<Table>| {
            open(dirs[at].path(), table, seed as usize + at, &options()).unwrap()
        };
        let mut replicas = Vec::from_iter((0..2).map(|at| reopen(at, &site.model.table)));
        for step in 0..90 {
            let at = site.random.rng.random_range(0..2);
            let replica = &replicas[at];
            match site.random.rng.random_range(0..100) {
                _ if step == 70 && seed % 2 == 0 => {
                    site.model.add_column(Float64);
                    replicas.iter().for_each(|it| it.add_columns_of(&site.model.table));
                }
                0..25 => {
                    let seconds = *[1, 3, 9, 40].choose(&mut site.random.rng).unwrap();
                    site.report(seconds);
                    site.model.catch_up(replica);
                }
                25..29 => site.delete(),
                29..50 => {
                    site.model.catch_up(replica);
                    assert_eq!(replica.pack().unwrap(), replica.applied());
                    assert_eq!(replica.buffer_bytes(), 0);
                    replica.doze();
                }
                50..55 => {
                    assert_eq!(replica.wants_settling(PATIENCE), replica.settle(PATIENCE).unwrap())
                }
                55 => _ = replica.settle(None).unwrap(),
                56 => _ = replica.flush().unwrap(),
                57..60 => _ = replica.merge().unwrap(),
                60..67 => {
                    let flushed = replicas.remove(at).stats().flushed;
                    replicas.insert(at, reopen(at, &site.model.table));
                    assert_eq!(replicas[at].applied().index, flushed);
                }
                67..70 => {
                    replica.install(stage(&replicas[1 - at].pin_files().unwrap()).path()).unwrap();
                }
                70..73 if !replica.view().is_unwritten() => site.check_export(replica),
                _ => {
                    checks_of_packed += usize::from(replica.packed_bytes() > 0);
                    site.check(&replica.view(), &cache);
                }
            }
        }
        replicas.iter().for_each(|replica| site.model.catch_up(replica));
        let audit = replicas[0].view().audit().unwrap();
        replicas[1].flush().unwrap();
        assert_eq!((replicas[1].packed_bytes(), files(&replicas[1], "pack")), (0, Vec::new()));
        assert_eq!(replicas[1].view().audit().unwrap(), audit);
        replicas.iter().for_each(|replica| site.model.check_all(&replica.view()));
    }
    assert!(checks_of_packed > 100, "only {checks_of_packed} checks met packed rows");
}

#[test]
fn a_spell_is_written_once_with_its_corrections_when_rows_have_moved_on() {
    // The clocks of the second site lie around whole seconds, so a frame crosses the end of a spell.
    for seed in [0, 3] {
        let (mut site, dir) = (Site::new(seed, 21, false), tempfile::tempdir().unwrap());
        let replica = open(dir.path(), &site.model.table, 1, &options()).unwrap();
        let mut settled_at = Vec::new();
        while site.second < 700 {
            site.report(30);
            site.model.catch_up(&replica);
            replica.pack().unwrap();
            settled_at.extend(
                replica.settle(Some(Duration::from_secs(80))).unwrap().then_some(site.second),
            );
        }
        assert_eq!(settled_at, [390, 690]);
        // Corrections that came later still are in small segments.
        let large = segments_in(dir.path(), 0).unwrap().into_iter().filter(|it| it.rows > 100);
        let spells = large.map(|segment| {
            [segment.time.first, segment.time.last].map(|time| (time - EPOCH) / (300 * SECOND))
        });
        assert_eq!(Vec::from_iter(spells), [[0, 0], [1, 1]]);
        site.model.check_all(&replica.view());
    }
}

#[test]
fn replacements_survive_the_packing_and_settling_that_run_beside_them() {
    for seed in [0, 3] {
        let (mut site, dir) = (Site::new(seed, 8, false), tempfile::tempdir().unwrap());
        for round in 0..100 {
            site.report(5);
            (0..usize::from(round % 20 == 7)).for_each(|_| site.delete());
        }
        let (model, done) = (&site.model, AtomicBool::new(false));
        let replica = open(dir.path(), &model.table, seed as usize, &options()).unwrap();
        let steps: [&(dyn Fn() + Sync); 3] = [
            &|| _ = replica.pack().unwrap(),
            &|| {
                _ = replica
                    .settle((replica.packed_bytes() < 50_000).then_some(Duration::ZERO))
                    .unwrap()
            },
            &|| _ = replica.merge().unwrap(),
        ];
        std::thread::scope(|scope| {
            let threads = steps.map(|step| {
                scope.spawn(|| {
                    while !done.load(Relaxed) {
                        step();
                        std::thread::sleep(Duration::from_millis(1));
                    }
                })
            });
            let applying = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
                for entries in 1..=model.log.len() {
                    model.apply(&replica, entries);
                    while replica.buffer_bytes() > 20_000 && !threads[0].is_finished() {
                        std::thread::yield_now();
                    }
                }
            }));
            done.store(true, Relaxed);
            applying.unwrap();
        });
        while replica.settle(None).unwrap() {}
        let audit = replica.view().audit().unwrap();
        drop(replica);
        let replica = open(dir.path(), &model.table, 0, &options()).unwrap();
        model.catch_up(&replica);
        assert_eq!(replica.view().audit().unwrap(), audit);
        model.check_all(&replica.view());
    }
}

#[test]
fn damaged_packs_are_found_and_are_salvaged_from_peers_whose_other_packs_are_damaged() {
    let mut site = Site::new(2, 8, false);
    let dirs = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let table = Arc::clone(&site.model.table);
    let replicas = [0, 1, 2].map(|at| open(dirs[at].path(), &table, at, &options()).unwrap());
    for _ in 0..16 {
        site.report(30);
        for replica in &replicas {
            site.model.catch_up(replica);
            replica.pack().unwrap();
        }
    }
    assert!(replicas[2].settle(None).unwrap());
    let sound = replicas[0].view().audit().unwrap();
    for (replica, at) in replicas.iter().zip([0, 1, 14]) {
        let path = &files(replica, "pack")[at];
        let mut bytes = fs::read(path).unwrap();
        *bytes.iter_mut().nth_back(99).unwrap() ^= 1;
        fs::write(path, bytes).unwrap();
        assert_eq!(replica.view().audit().unwrap_err().kind, ErrorKind::Corrupt);
    }
    fs::remove_file(&files(&replicas[0], "pack")[1]).unwrap();

    drop(replicas);
    let replicas = [0, 1, 2].map(|at| {
        let (dir, layout) = (dirs[at].path(), table.layouts[at].clone());
        let refusal = Replica::open_on_trust(dir, Arc::clone(&table), layout.clone(), options());
        assert_eq!(refusal.err().unwrap().kind, ErrorKind::Corrupt);
        Replica::open_damaged(dir, Arc::clone(&table), layout, options()).unwrap()
    });
    let damage = replicas[0].damage().unwrap();
    assert_eq!(replicas[0].salvage(&damage, &[]).unwrap_err().kind, ErrorKind::Corrupt);
    let donors = [1, 2].map(|at| {
        let (all, donor) =
            (stage(&replicas[at].pin_files().unwrap()), tempfile::tempdir().unwrap());
        let fetch = |name: &str| fs::copy(all.path().join(name), donor.path().join(name)).unwrap();
        fetch(MANIFEST_NAME);
        damage.files_needed(donor.path()).unwrap().iter().for_each(|name| _ = fetch(name));
        donor
    });
    replicas[0].salvage(&damage, &donors.each_ref().map(|donor| donor.path().into())).unwrap();
    let mended = open(dirs[0].path(), &table, 0, &options()).unwrap();
    assert!(mended.packed_bytes() > 0, "only the damaged times are written again");
    assert_eq!(mended.view().audit().unwrap(), sound);
    site.model.check_all(&mended.view());
}

/// Three replicas that have packed the same 200 s at once, and are opened after `harm` has had each one's pack.
fn with_harmed_packs(
    harm: impl Fn(usize, &mut [u8]),
) -> (Site, [Replica; 3], [tempfile::TempDir; 3]) {
    let (mut site, dirs) = (Site::new(2, 8, false), [(); 3].map(|()| tempfile::tempdir().unwrap()));
    let table = Arc::clone(&site.model.table);
    (0..10).for_each(|_| site.report(20));
    let replicas = [0, 1, 2].map(|at| {
        let replica = open(dirs[at].path(), &table, at, &options()).unwrap();
        site.model.catch_up(&replica);
        replica.pack().unwrap();
        let [path] = &files(&replica, "pack")[..] else { panic!("one flush makes one pack") };
        drop(replica);
        let mut bytes = fs::read(path).unwrap();
        harm(at, &mut bytes);
        fs::write(path, bytes).unwrap();
        Replica::open_damaged(
            dirs[at].path(),
            Arc::clone(&table),
            table.layouts[at].clone(),
            options(),
        )
        .unwrap()
    });
    (site, replicas, dirs)
}

#[test]
fn one_wrong_byte_anywhere_in_a_pack_is_mended_without_a_peer_and_costs_no_snapshot() {
    for twelfths in (0..=12).step_by(3) {
        let place = |at: usize, len: usize| (len - 1) * twelfths / 12 / (at + 1);
        let (site, replicas, _dirs) =
            with_harmed_packs(|at, bytes| bytes[place(at, bytes.len())] ^= [1, 0x30, 0xff][at]);
        for replica in replicas {
            replica.salvage(&replica.damage().unwrap(), &[]).unwrap();
            for stamp in [site.model.stamp_at(site.model.log.len() / 2), site.model.stamp()] {
                site.model.check(&replica.view(), stamp, &Filter::default(), &[0, 1, 2, 3, 4, 5]);
            }
        }
    }
}

#[test]
fn packs_that_are_ruined_at_different_places_mend_one_another() {
    let ruin = |at: usize, bytes: &mut [u8]| {
        let start = bytes.len() * [5, 7, 9][at] / 10;
        bytes[start..][..200].fill(0x55);
    };
    let (site, replicas, _dirs) = with_harmed_packs(ruin);
    let damage = replicas[0].damage().unwrap();
    assert_eq!(replicas[0].salvage(&damage, &[]).unwrap_err().kind, ErrorKind::Corrupt);
    let donors = [1, 2].map(|at| stage(&replicas[at].pin_files().unwrap()));
    replicas[0].salvage(&damage, &donors.each_ref().map(|donor| donor.path().into())).unwrap();
    site.model.check_all(&replicas[0].view());
}

#[test]
fn an_inspection_shows_the_flushed_rows_wherever_they_lie_and_names_what_it_cannot_read() {
    let mut with_packs = 0;
    for seed in 0..6 {
        let (mut site, dir) = (Site::new(seed, 21, false), tempfile::tempdir().unwrap());
        let table = Arc::clone(&site.model.table);
        let replica = open(dir.path(), &table, seed as usize, &options()).unwrap();
        let mut expected = Vec::new();
        for round in 0..6 {
            site.report(30);
            site.model.catch_up(&replica);
            replica.pack().unwrap();
            (0..round % 2).for_each(|_| site.delete());
            site.model.catch_up(&replica);
            if round == 2 { replica.flush() } else { replica.pack() }.unwrap();
            let found = inspected(dir.path(), usize::MAX).unwrap();
            expected =
                site.model.expected(site.model.stamp(), &Filter::default(), &[0, 1, 2, 3, 4, 5]);
            assert!(
                found.failures.is_empty() && live_rows(&found, &table) == expected,
                "seed {seed}"
            );
        }

        let size = |path: &PathBuf| fs::metadata(path).unwrap().len();
        for extension in ["segment", "pack"] {
            let Some(path) = files(&replica, extension).into_iter().max_by_key(size) else {
                continue;
            };
            with_packs += usize::from(extension == "pack");
            let sound = fs::read(&path).unwrap();
            let mut bytes = sound.clone();
            let at = if extension == "pack" { sound.len() * 3 / 4 } else { sound.len() / 4 };
            bytes[at..][..40].iter_mut().for_each(|it| *it ^= 0xff);
            fs::write(&path, bytes).unwrap();
            let found = inspected(dir.path(), usize::MAX).unwrap();
            let [failure] = &found.failures[..] else { panic!("{:?}", found.failures) };
            assert!(failure.message.contains(path.to_str().unwrap()), "{failure}");
            let shown = live_rows(&found, &table);
            assert!(shown.len() > expected.len() / 2 && shown.len() < expected.len());
            assert!(shown.iter().all(|row| expected.binary_search(row).is_ok()));
            fs::write(&path, sound).unwrap();
        }
        fs::remove_file(dir.path().join(MANIFEST_NAME)).unwrap();
        assert_eq!(inspected(dir.path(), 0).unwrap_err().kind, ErrorKind::Corrupt);
    }
    assert!(with_packs >= 3, "only {with_packs} histories ended with a pack");
}

#[test]
fn packed_rows_are_lent_as_they_are_to_a_new_replica_and_to_one_that_is_behind() {
    // With the fifth kind of clock, too few machines report at once to make frames.
    for seed in seeds(0..6).filter(|seed| seed % 6 != 4) {
        let mut site = Site::new(seed, 8, false);
        let (dirs, table) = ([(); 3].map(|()| tempfile::tempdir().unwrap()), readings());
        let [donor, behind, new] =
            [0, 1, 2].map(|at| open(dirs[at].path(), &table, at, &options()).unwrap());
        for round in 0..24 {
            site.report(30);
            for replica in [&donor, &behind].into_iter().take(if round < 16 { 2 } else { 1 }) {
                site.model.catch_up(replica);
                replica.pack().unwrap();
                replica.settle(PATIENCE).unwrap();
            }
        }
        site.delete();
        site.report(30);
        site.model.catch_up(&donor);
        let (packs, lent) = (files(&donor, "pack"), donor.lend(usize::MAX).unwrap());
        assert!(!packs.is_empty() && packs.iter().all(|it| files(&donor, "pack").contains(it)));
        assert_eq!(lent.position(), donor.applied());
        new.install_over(&Predecessor::Nothing, stage(&lent).path(), &drop).unwrap();
        assert!(take_what_differs(&behind, &donor).is_some());
        assert!(new.packed_bytes() > 0 && behind.packed_bytes() > 0);

        site.report(30);
        site.model.catch_up(&donor);
        for replica in [new, behind] {
            site.model.catch_up(&replica);
            site.model.check_all(&replica.view());
            while replica.settle(None).unwrap() || replica.merge().unwrap() {}
            assert_eq!((replica.packed_bytes(), replica.stats().foreign_segments), (0, 0));
            assert_eq!(replica.view().audit().unwrap(), donor.view().audit().unwrap());
        }
    }
}

#[test]
fn packed_rows_are_lent_in_segments_if_they_are_many_or_their_file_is_damaged() {
    for (most_bytes, is_damaged, is_packed) in
        [(1 << 20, false, true), (1000, false, false), (1 << 20, true, false)]
    {
        let (mut site, dirs) =
            (Site::new(2, 8, false), [(); 2].map(|()| tempfile::tempdir().unwrap()));
        let [donor, new] =
            [0, 1].map(|at| open(dirs[at].path(), &readings(), at, &options()).unwrap());
        (0..20).for_each(|_| site.report(30));
        site.model.catch_up(&donor);
        donor.pack().unwrap();
        if is_damaged {
            let path = &files(&donor, "pack")[0];
            let mut bytes = fs::read(path).unwrap();
            bytes[100] ^= 1;
            fs::write(path, bytes).unwrap();
        }
        new.install(stage(&donor.lend(most_bytes).unwrap()).path()).unwrap();
        assert_eq!(new.packed_bytes() > 0, is_packed);
        site.model.check_all(&new.view());
    }
}

#[test]
fn a_late_frame_in_a_later_pack_is_not_taken_for_the_last() {
    let (mut model, dir) = (Model::new(&readings()), tempfile::tempdir().unwrap());
    let replica = open(dir.path(), &model.table, 1, &options()).unwrap();
    let rng = &mut StdRng::seed_from_u64(1);
    model.write(100 * SECOND, &[]);
    for seconds in [Vec::from_iter((1..30).filter(|&it| it != 12)), vec![0, 12, 30, 31]] {
        for second in seconds {
            let row = |at| reading(EPOCH + second * SECOND, at / SENSORS, at % SENSORS, false, rng);
            model.write(SECOND, &Vec::from_iter((0..40 * SENSORS).map(row)));
        }
        model.catch_up(&replica);
        replica.pack().unwrap();
    }
    assert!(replica.packed_bytes() > 0 && replica.stats().segments == 0);
    let time = TimeRange { first: EPOCH, last: EPOCH + 29 * SECOND };
    let (filter, cache) = (Filter { time, ..Filter::default() }, Cache::new(0).without_tiles());
    let measures = vec![Measure::of(Function::First, 5), Measure::of(Function::Last, 5)];
    let grouping = Grouping { tags: vec![1, 2], measures, ..Grouping::default() };
    let (totals, _) =
        aggregate(&replica.view(), model.stamp(), &filter, &grouping, Some(&cache)).unwrap();
    let expected = expected(&model, model.stamp(), &filter, &grouping);
    assert_eq!(rows(totals, &model.table, &grouping), expected);
}

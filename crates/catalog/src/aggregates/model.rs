//! Seeded histories of writes, jobs, expiries and restorations on the real catalog, in which any step may be late or never come.
//!
//! The raw table has one cell for each half second, and windows of a second. A bucket has three cells, so every other
//! one straddles two windows. Each snapshot is answered by every later catalog, from what has been logged below its stamp.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use trefoil_model::{Grid, GroupKey, Materialized, TableChanges, View, ViewSource};

use super::*;
use crate::Change;
use crate::example::{SECOND, TABLE, create_table, open_window};

pub(crate) const VIEW: TableId = TableId(2);
pub(crate) const CELL: i64 = SECOND / 2;
pub(crate) const BUCKETS: i64 = 4;

/// The stamp of the last write to each cell of a bucket, or 0.
type Value = [i64; 3];

/// A rule to leave out, to show that the histories need it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    None,
    OpenNowIsEnough,
    JobsAreNotFenced,
}

enum Pending {
    Write {
        cell: i64,
        stamp: Option<Stamp>,
    },
    Job {
        number: u64,
        time: TimeRange,
        next: i64,
    },
    /// A job's commit of a bucket that it has computed at a stamp. The job goes on after it, unless it has given up waiting.
    Store {
        number: u64,
        bucket: i64,
        read: Stamp,
        then: Option<Box<Pending>>,
    },
}

#[derive(Default)]
pub(crate) struct World {
    pub catalog: Catalog,
    pub now: Stamp,
    raw: BTreeSet<(Stamp, i64)>,
    /// Each with its bucket, and the stamp that it was computed at.
    stored: BTreeSet<(Stamp, i64, Stamp)>,
    pending: Vec<Pending>,
    /// Each snapshot, with the catalogs that it was answered by.
    snapshots: Vec<(Stamp, Vec<Catalog>)>,
}

pub(crate) fn time_of(bucket: i64) -> TimeRange {
    TimeRange { first: 3 * CELL * bucket, last: 3 * CELL * (bucket + 1) - 1 }
}

impl World {
    pub fn new(format: u8) -> Self {
        Self::with_keys(format, Vec::new())
    }

    pub fn with_keys(format: u8, keys: Vec<GroupKey>) -> Self {
        let mut world = Self { now: Stamp(10 * SECOND), ..Self::default() };
        world.change(Change::SetFormat { format, nodes_version: 0 });
        world.change(create_table("t", 1, None));
        let Change::CreateTable { mut table, request } = create_table("v", 1, None) else {
            panic!()
        };
        let (written, columns, used, stored) = Default::default();
        let sources = vec![ViewSource { written, table: "t".into(), columns, used, stored }];
        let (text, zone, date_order) = Default::default();
        let grid = Grid { width: 3 * CELL, origin: 0 }.into();
        Arc::make_mut(&mut Arc::make_mut(&mut table).declaration).materialized =
            Some(Materialized {
                view: View { text, sources, zone, date_order, has_old_buckets: true },
                is_populated: true,
                continuous: Some(Continuous::new(keys, grid)),
            });
        world.change(Change::CreateTable { table, request });
        world
    }

    pub fn stamp(&mut self) -> Stamp {
        self.now.0 += 1;
        self.now
    }

    pub fn change(&mut self, change: Change) {
        let stamp = self.stamp();
        let _ = self.catalog.apply(stamp, &change);
    }

    fn computed(&self, bucket: i64, stamp: Stamp) -> Value {
        let last = |cell| self.raw.iter().rfind(|it| it.0 <= stamp && it.1 == cell);
        [0, 1, 2].map(|at| last(3 * bucket + at).map_or(0, |it| it.0.0))
    }

    fn advance(&mut self, step: Pending, rng: &mut SmallRng, flaw: Flaw) -> Option<Pending> {
        match step {
            Pending::Write { cell, stamp: None } => {
                self.change(open_window(cell / 2));
                self.catalog.tables[&TABLE].windows.get(&(cell / 2 * SECOND))?;
                Some(Pending::Write { cell, stamp: Some(self.stamp()) })
            }
            Pending::Write { cell, stamp: Some(stamp) } => {
                self.catalog.tables[&TABLE].windows.get(&(cell / 2 * SECOND))?;
                let times = TimeRange { first: cell * CELL, last: cell * CELL }.into();
                let judged = if flaw == Flaw::OpenNowIsEnough { self.stamp() } else { stamp };
                if let Some(closed) = self.catalog.to_reopen(TABLE, &times, judged) {
                    self.change(Change::Upkeep(Upkeep::Reopen(TABLE, closed)));
                    return Some(Pending::Write { cell, stamp: None });
                }
                let write = Footprint { times, ..Footprint::default() };
                self.catalog.check_footprint(TABLE, &write, stamp).ok()?;
                self.raw.insert((stamp, cell));
                None
            }
            Pending::Job { number, time, next } if !time.overlaps(time_of(next)) => {
                self.change(Change::Upkeep(Upkeep::Finish(VIEW, number)));
                None
            }
            Pending::Job { number, time, next } => {
                let then = rng
                    .random_bool(0.8)
                    .then(|| Pending::Job { number, time, next: next + 1 }.into());
                Some(Pending::Store { number, bucket: next, read: self.stamp(), then })
            }
            Pending::Store { number, bucket, read, then } => {
                let expect = Change::Upkeep(Upkeep::Expect(VIEW, number, time_of(bucket)));
                let stamp = self.stamp();
                (self.catalog.apply(stamp, &expect).is_ok() || flaw == Flaw::JobsAreNotFenced)
                    .then_some(())?;
                self.stored.insert((stamp, bucket, read));
                then.map(|job| *job)
            }
        }
    }

    fn step(&mut self, rng: &mut SmallRng, flaw: Flaw) {
        match rng.random_range(0..100) {
            0..8 => self
                .pending
                .push(Pending::Write { cell: rng.random_range(0..3 * BUCKETS), stamp: None }),
            8..16 => {
                let next = rng.random_range(0..BUCKETS);
                let last = time_of(next + rng.random_range(0..2)).last;
                let time = TimeRange { last, ..time_of(next) };
                let number = rng.random();
                self.change(Change::Upkeep(Upkeep::Begin(VIEW, number, time)));
                self.pending.push(Pending::Job { number, time, next });
            }
            16..19 => self.change(Change::Expire),
            19..21 => {
                let retention = Some(Some(Duration::from_secs(rng.random_range(5..14))));
                self.change(Change::AlterTable(
                    TABLE,
                    TableChanges { retention, ..Default::default() },
                ));
            }
            21 if rng.random_bool(0.2) => self.change(Change::DropTable(VIEW)),
            22..24 => self.change(Change::RestoreTable { table: VIEW, name: "v".into() }),
            24 if rng.random_bool(0.3) => self.change(Change::RestoreWindows(TABLE)),
            25..35 if self.catalog.tables[&VIEW].dropped.is_none() => {
                let stamp = self.stamp();
                self.snapshots.push((stamp, vec![self.catalog.clone()]));
                let earlier = rng.random_range(0..self.snapshots.len());
                self.snapshots[earlier].1.push(self.catalog.clone());
            }
            _ if !self.pending.is_empty() => {
                // Mostly the latest, so that some steps are very late.
                let at = if rng.random_bool(0.8) {
                    self.pending.len() - 1
                } else {
                    rng.random_range(0..self.pending.len())
                };
                let step = self.pending.remove(at);
                let next = self.advance(step, rng, flaw);
                self.pending.splice(at..at, next);
            }
            _ => {}
        }
    }

    /// The raw rows of a bucket that a snapshot sees.
    fn seen(&self, bucket: i64, stamp: Stamp, catalog: &Catalog) -> Value {
        let (raw, all) = (catalog.tables[&TABLE].as_of(stamp), self.computed(bucket, stamp));
        let is_kept = |at: i64| raw.windows.contains_key(&((3 * bucket + at) / 2 * SECOND));
        [0, 1, 2].map(|at| if is_kept(at) { all[at as usize] } else { 0 })
    }

    fn answer(&self, bucket: i64, stamp: Stamp, catalog: &Catalog) -> Value {
        let view = catalog.tables[&VIEW].table_as_of(stamp);
        let (stored, computed) = view.continuous().unwrap().holdings.stored_and_computed();
        let has = |times: &TimeSet| times.iter().any(|it| it.overlaps(time_of(bucket)));
        match self.stored.iter().rfind(|it| it.0 <= stamp && it.1 == bucket) {
            _ if has(&computed) => self.seen(bucket, stamp, catalog),
            Some(&(.., read)) if has(&stored) => self.seen(bucket, read, &self.catalog),
            _ => [0; 3],
        }
    }
}

/// How many answers were of buckets that had outlived some of their rows, or what went wrong.
fn history(seed: u64, flaw: Flaw) -> Result<usize, String> {
    let (mut world, rng, mut outlived) = (World::new(18), &mut SmallRng::seed_from_u64(seed), 0);
    (0..600).for_each(|_| world.step(rng, flaw));
    for &(stamp, ref catalogs) in &world.snapshots {
        for (bucket, catalog) in
            (0..BUCKETS).flat_map(|it| catalogs.iter().map(move |catalog| (it, catalog)))
        {
            let (answer, all) =
                (world.answer(bucket, stamp, catalog), world.computed(bucket, stamp));
            let is_kept = world.seen(bucket, stamp, catalog) == all;
            if answer != world.answer(bucket, stamp, &catalogs[0]) || answer != all {
                return Err(format!(
                    "seed {seed}: bucket {bucket} at {stamp} is {answer:?}, of {all:?}"
                ));
            }
            outlived += usize::from(!is_kept && answer == all);
        }
    }
    Ok(outlived)
}

#[test]
fn every_bucket_equals_all_the_rows_that_were_ever_saved_for_it() {
    let outlived: usize = (0..500).map(|seed| history(seed, Flaw::None).unwrap()).sum();
    assert!(outlived > 1000, "only {outlived} answers came after an expiry");
}

#[test]
fn each_rule_is_needed() {
    for flaw in [Flaw::OpenNowIsEnough, Flaw::JobsAreNotFenced] {
        assert!((0..2000).any(|seed| history(seed, flaw).is_err()), "{flaw:?}");
    }
}

#[test]
fn a_recovery_keeps_only_the_buckets_that_cannot_be_computed_again() {
    let mut world = World::new(18);
    (0..6).for_each(|second| world.change(open_window(second)));
    world.change(Change::Upkeep(Upkeep::Begin(VIEW, 1, TimeRange { first: 0, ..time_of(3) })));
    world.change(Change::Upkeep(Upkeep::Finish(VIEW, 1)));
    let retention = Some(Some(Duration::from_secs(7)));
    world.change(Change::AlterTable(TABLE, TableChanges { retention, ..Default::default() }));
    world.change(Change::Expire);
    world.change(Change::Recover);
    let holdings = &world.catalog.tables[&VIEW].table.continuous().unwrap().holdings;
    let buckets = |both: [i64; 2]| TimeSet::from_iter(both.map(time_of));
    assert_eq!(holdings.stored_and_computed(), (buckets([0, 1]), buckets([2, 3])));
}

#[test]
fn a_snapshot_knows_that_a_bucket_is_stored_although_a_job_has_begun_since() {
    let mut world = World::new(18);
    world.change(open_window(0));
    let begin = |job| Change::Upkeep(Upkeep::Begin(VIEW, job, time_of(0)));
    let reopen = Change::Upkeep(Upkeep::Reopen(TABLE, time_of(0).into()));
    [begin(1), Change::Upkeep(Upkeep::Finish(VIEW, 1))].into_iter().for_each(|it| world.change(it));
    let backup = world.stamp();
    [reopen, begin(2)].into_iter().for_each(|it| world.change(it));
    let view = world.catalog.tables[&VIEW].table_as_of(backup);
    assert_eq!(view.continuous().unwrap().holdings.last_stored(), time_of(0).into());
}

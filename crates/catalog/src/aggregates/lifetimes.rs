//! Seeded histories of what operators do to an aggregate and its table: both retentions, the trash, tables made anew,
//! and the upgrade from an earlier format.
//!
//! Rows lie in partitions, as they really do, so a window that is opened again is empty. Each step happens at once.
//! No row is deleted, so a bucket that was stored may never lack one again, unless its own window has expired. In the
//! present format, no bucket is ever given by a part of its rows.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use trefoil_model::{PartitionId, TableChanges};

use super::model::{BUCKETS, CELL, VIEW, World, time_of};
use super::*;
use crate::example::{SECOND, TABLE, create_table, open_window_of};
use crate::{Change, Redefinition, TrashItem};

/// Each is known by the stamp of its write.
type Rows = BTreeSet<Stamp>;

#[derive(Default)]
struct Life {
    world: World,
    /// Of both tables, by bucket.
    rows: BTreeMap<(PartitionId, i64), Rows>,
    /// All that the first table has taken, by bucket.
    written: BTreeMap<i64, Rows>,
    /// What each bucket has stored, and where.
    promised: BTreeMap<i64, (PartitionId, Rows)>,
}

impl Life {
    fn new(format: u8) -> Self {
        Self { world: World::new(format), ..Self::default() }
    }

    fn aggregate(&self) -> &Continuous {
        self.world.catalog.tables[&VIEW].table.continuous().unwrap()
    }

    fn raw(&self) -> Option<TableId> {
        self.world.catalog.table_at("t", self.world.now).map(|it| it.id)
    }

    /// The table from which a query of the aggregate computes buckets.
    fn followed(&self) -> Option<TableId> {
        let (World { catalog, now, .. }, view) = (&self.world, &self.world.catalog.tables[&VIEW]);
        let raw = catalog.raw_table_of(&view.table, *now).filter(|_| view.dropped.is_none());
        raw.map(|it| it.id)
    }

    fn partition(&self, table: TableId, time: i64) -> Option<PartitionId> {
        Some(self.world.catalog.tables[&table].window_at(time)?.partitions[0].id)
    }

    fn computed(&self, bucket: i64) -> Rows {
        self.rows_of(self.followed(), bucket)
    }

    fn rows_of(&self, table: Option<TableId>, bucket: i64) -> Rows {
        let cells = 3 * bucket..3 * bucket + 3;
        let of = |cell| self.rows.get(&(self.partition(table?, cell * CELL)?, bucket));
        cells.filter_map(of).flatten().copied().collect()
    }

    fn stored(&self, bucket: i64) -> Rows {
        let partition = self.partition(VIEW, time_of(bucket).first);
        partition.and_then(|it| self.rows.get(&(it, bucket))).cloned().unwrap_or_default()
    }

    /// Opens its window even if it is then refused.
    fn write(&mut self, cell: i64) -> Option<()> {
        let (table, time) = (self.raw()?, cell * CELL);
        self.world.change(open_window_of(table, time / SECOND));
        let partition = self.partition(table, time)?;
        let times = TimeSet::from(TimeRange { first: time, last: time });
        self.world.change(Change::Upkeep(Upkeep::Reopen(table, times.clone())));
        let (write, stamp) = (Footprint { times, ..Footprint::default() }, self.world.stamp());
        self.world.catalog.check_footprint(table, &write, stamp).ok()?;
        self.rows.entry((partition, cell / 3)).or_default().insert(stamp);
        if table == TABLE {
            self.written.entry(cell / 3).or_default().insert(stamp);
        }
        Some(())
    }

    fn fill(&mut self, bucket: i64) -> Option<()> {
        let (time, World { catalog, now, .. }) = (time_of(bucket), &self.world);
        let (job, view) = (now.0 as u64, &catalog.tables[&VIEW]);
        (self.followed().is_some() && has(&catalog.retained_buckets(view, *now), bucket))
            .then_some(())?;
        self.world.change(Change::Upkeep(Upkeep::Begin(VIEW, job, time)));
        self.aggregate().holdings.is_filled_by(job, time).then_some(())?;
        self.world.change(open_window_of(VIEW, time.first / SECOND));
        let (partition, rows) = (self.partition(VIEW, time.first)?, self.computed(bucket));
        self.rows.insert((partition, bucket), rows.clone());
        self.world.change(Change::Upkeep(Upkeep::Finish(VIEW, job)));
        self.promised.insert(bucket, (partition, rows));
        Some(())
    }

    fn keep(&mut self, table: TableId, millis: Option<u64>) {
        let retention = Some(millis.map(Duration::from_millis));
        let changes = TableChanges { retention, ..Default::default() };
        self.world.change(Change::AlterTable(table, changes));
        self.world.change(Change::Expire);
    }

    fn purge(&mut self, mut is_chosen: impl FnMut(&TrashItem) -> bool) {
        let trash = self.world.catalog.trash();
        let keys = trash.iter().filter(|it| is_chosen(it)).map(TrashItem::key);
        self.world.change(Change::Purge(keys.collect()));
    }

    fn step(&mut self, rng: &mut SmallRng) {
        let others = self.world.catalog.tables.keys().copied().filter(|&it| it != VIEW);
        let any = *Vec::from_iter(others).choose(rng).unwrap();
        let table = self.raw().filter(|_| rng.random_bool(0.7)).unwrap_or(any);
        match rng.random_range(0..40) {
            0..10 => _ = self.write(rng.random_range(0..3 * BUCKETS)),
            10..22 => _ = self.fill(rng.random_range(0..BUCKETS)),
            22..27 => self.keep(table, Some(rng.random_range(4..14) * 1000)),
            27..30 => self.keep(VIEW, *[None, None, Some(5750), Some(7750)].choose(rng).unwrap()),
            30..32 => {
                self.purge(|it| (it.entry.id != VIEW || it.window.is_some()) && rng.random());
            }
            32 => {
                self.world.change(Change::DropTable(*[VIEW, table].choose(rng).unwrap()));
                // Once it follows no table, it has only the buckets that were stored then.
                if !self.aggregate().is_following && self.world.catalog.format < 18 {
                    let held = self.aggregate().holdings.held();
                    self.promised.retain(|&bucket, _| has(&held, bucket));
                }
            }
            33 => self.world.change(create_table("t", 1, None)),
            34..36 => self.world.change(Change::RestoreTable { table: any, name: "t".into() }),
            36 => self.world.change(Change::RestoreTable { table: any, name: "old".into() }),
            37 => self.world.change(Change::RestoreWindows(table)),
            38 if self.world.catalog.format >= 18 => {
                let (entry, now) = (&self.world.catalog.tables[&table], self.world.now);
                let missed = entry.windows_missed_at(now, time_of(rng.random_range(0..BUCKETS)));
                self.world.change(Change::Redefine(vec![Redefinition::Outdate(table, missed)]));
            }
            _ => self.world.change(Change::RestoreTable { table: VIEW, name: "v".into() }),
        }
    }

    fn answer(&self, bucket: i64) -> Rows {
        let holdings = &self.aggregate().holdings;
        let (stored, computed) = match self.followed() {
            Some(_) => holdings.stored_and_computed(),
            None => (holdings.last_stored(), TimeSet::default()),
        };
        match (has(&computed, bucket), has(&stored, bucket)) {
            (true, _) => self.computed(bucket),
            (_, true) => self.stored(bucket),
            _ => Rows::new(),
        }
    }

    /// How many buckets have rows that the table lacks, or what is wrong.
    fn check(&self) -> Result<usize, String> {
        let (holdings, mut outlived) = (&self.aggregate().holdings, 0);
        for bucket in 0..BUCKETS {
            let (answer, own) = (self.answer(bucket), self.partition(VIEW, time_of(bucket).first));
            let promised = self.promised.get(&bucket).filter(|it| Some(it.0) == own);
            let is_live = self.followed().is_some() && !has(&holdings.finals(), bucket);
            if promised.is_some_and(|it| !it.1.is_subset(&answer))
                || is_live && answer != self.computed(bucket)
            {
                return Err(format!("bucket {bucket} is {answer:?}, and was {promised:?}"));
            }
            outlived += usize::from(!answer.is_subset(&self.computed(bucket)));
        }
        Ok(outlived)
    }

    /// Fails if the aggregate has a row of another table, or lacks a row that is older than one which it has.
    fn check_whole(&mut self) -> Result<(), String> {
        for bucket in 0..BUCKETS {
            let (answer, holdings) = (self.answer(bucket), &self.aggregate().holdings);
            let is_void =
                self.rows_of(Some(TABLE), bucket).is_empty() && !has(&holdings.finals(), bucket);
            let written = self.written.entry(bucket).or_default();
            if !written.iter().take(answer.len()).eq(&answer) {
                return Err(format!("bucket {bucket} is {answer:?}, of {written:?}"));
            }
            // A bucket of which nothing is left begins anew.
            if is_void && answer.is_empty() {
                written.clear();
            }
        }
        Ok(())
    }
}

fn has(times: &TimeSet, bucket: i64) -> bool {
    times.iter().any(|it| it.overlaps(time_of(bucket)))
}

/// Takes so many steps in an earlier format, and then some in the present one.
fn history(seed: u64, (format, earlier): (u8, usize)) -> Result<usize, String> {
    let (mut life, rng) = (Life::new(format), &mut SmallRng::seed_from_u64(seed));
    (0..earlier).for_each(|_| life.step(rng));
    // Only what the earlier format has kept is promised.
    let kept = BTreeMap::from_iter((0..BUCKETS).map(|it| (it, life.answer(it))));
    life.promised.retain(|bucket, it| it.1.is_subset(&kept[bucket]));
    life.world.change(Change::SetFormat { format: 18, nodes_version: 0 });
    let step = |step| {
        let whole = if earlier == 0 { life.check_whole() } else { Ok(()) };
        let outlived = whole.and(life.check());
        life.step(rng);
        outlived.map_err(|error| format!("seed {seed}, step {step}: {error}"))
    };
    (0..300).map(step).sum()
}

#[test]
fn no_stored_bucket_loses_a_row_and_none_is_shown_in_part() {
    let outlived: usize = (0..300).map(|seed| history(seed, (18, 0)).unwrap()).sum();
    assert!(outlived > 10_000, "only {outlived} answers had rows that the table lacked");
}

#[test]
fn the_upgrade_costs_no_stored_bucket_a_row() {
    for (seed, format) in (0..300).flat_map(|seed| [(seed, 15), (seed, 17)]) {
        history(seed, (format, 1 + seed as usize % 150)).unwrap();
    }
}

#[test]
fn the_upgrade_tells_a_window_in_the_trash_from_one_that_a_refused_row_opened() {
    let mut life = Life::new(15);
    (0..3 * BUCKETS).for_each(|cell| life.write(cell).unwrap());
    (0..BUCKETS).for_each(|bucket| life.fill(bucket).unwrap());
    life.keep(TABLE, Some(4000));
    life.purge(|it| it.window.as_ref().is_some_and(|it| it.time.first == 0));
    life.keep(TABLE, None);
    assert_eq!(life.write(0), None);
    (1..BUCKETS).for_each(|bucket| life.fill(bucket).unwrap());
    life.keep(TABLE, Some(4000));

    life.world.change(Change::SetFormat { format: 17, nodes_version: 0 });
    assert_eq!(life.check(), Ok(4));
    life.keep(TABLE, None);
    assert_eq!((life.check(), life.aggregate().holdings.finals()), (Ok(1), time_of(0).into()));
}

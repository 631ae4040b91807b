//! Seeded histories in which raw rows are deleted, dropped and expired under an aggregate of two series, whose buckets straddle
//! windows and may fail. Both tables have a retention and a trash, and any commit may come long after its statement.
//!
//! The rule: each acknowledged row counts in its group once, unless a statement was meant to take it out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use trefoil_model::format::VERSION;
use trefoil_model::{
    Column, ColumnType, GroupKey, Groups, Keys, OnConflict, PartitionId, TableChanges, Tag,
    TagColumn, TagSet,
};

use super::model::{BUCKETS, CELL, VIEW, World, time_of};
use super::*;
use crate::example::{SECOND, TABLE, open_window_of};
use crate::{Change, Redefinition, Transition, TrashItem};

/// A bucket and a series.
type Group = (i64, i64);
/// Each is known by the stamp of its write.
type Rows = BTreeSet<Stamp>;

#[derive(Clone, Copy)]
struct Row {
    time: i64,
    series: i64,
    partition: PartitionId,
    /// Whether the aggregate's query fails on it.
    is_bad: bool,
    deleted: Option<Stamp>,
}

/// A rule to leave out, to show that the histories need it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    None,
    OldJudgementsHold,
    FinalBucketsAreNotKept,
    CorrectionsAreNotKept,
}

enum Commit {
    Write(Row, Stamp),
    End(Vec<Transition>),
    /// The rows to delete, those of them that are meant to leave their groups, and the changes that go with that.
    Removal(Rows, Rows, Vec<Redefinition>),
}

struct Farm {
    world: World,
    flaw: Flaw,
    raw: BTreeMap<Stamp, Row>,
    stored: BTreeMap<(PartitionId, Group, Stamp), Rows>,
    expected: BTreeMap<Group, Rows>,
    /// Those that were frozen while the aggregate's own retention had no use for them.
    given_up: BTreeSet<i64>,
    pending: Vec<Commit>,
}

fn groups() -> impl Iterator<Item = Group> {
    (0..BUCKETS).flat_map(|bucket| [(bucket, 0), (bucket, 1)])
}

fn tag_of(series: i64) -> Tag {
    series.to_string().as_str().into()
}

fn keeping((bucket, series): Group, is_whole: bool) -> Redefinition {
    let own = (!is_whole).then(|| (1, TagSet::of([tag_of(series)])));
    Redefinition::KeepGroups(VIEW, Groups(own.into_iter().collect()), time_of(bucket).into())
}

fn is_kept(holdings: &Holdings, (bucket, series): Group) -> bool {
    let mut all = holdings.kept_groups().filter(|it| it.1.contains(time_of(bucket).first));
    all.any(|it| it.0.0[&1].contains(&tag_of(series)))
}

impl Row {
    fn group(&self) -> Group {
        (self.time / (3 * CELL), self.series)
    }
}

impl Farm {
    fn new(flaw: Flaw) -> Self {
        let mut world = World::with_keys(VERSION, vec![GroupKey { column: 1, tag: Some(1) }]);
        let tag =
            trefoil_model::Edit::ReserveTag(Column { name: "s".into(), ty: ColumnType::Text });
        world.change(Change::Redefine(vec![Redefinition::Edit(TABLE, tag)]));
        assert_eq!(world.catalog.tables[&TABLE].table.tags, [1]);
        let (raw, stored, expected, given_up, pending) = Default::default();
        Self { world, flaw, raw, stored, expected, given_up, pending }
    }

    fn entry(&self, table: TableId) -> &Arc<TableEntry> {
        &self.world.catalog.tables[&table]
    }

    fn holdings(&self) -> &Holdings {
        &self.entry(VIEW).table.continuous().unwrap().holdings
    }

    fn partition(&self, table: TableId, time: i64, stamp: Stamp) -> Option<PartitionId> {
        Some(self.entry(table).as_of(stamp).window_at(time)?.id())
    }

    fn computed(&self, group: Group, stamp: Stamp) -> Rows {
        let is_seen = |&(&saved, row): &(&Stamp, &Row)| {
            saved <= stamp
                && row.group() == group
                && row.deleted.is_none_or(|it| stamp < it)
                && self.partition(TABLE, row.time, stamp) == Some(row.partition)
        };
        self.raw.iter().filter(is_seen).map(|it| *it.0).collect()
    }

    fn stored(&self, group: Group, stamp: Stamp) -> Rows {
        let own = self.partition(VIEW, time_of(group.0).first, stamp);
        let last =
            own.and_then(|it| self.stored.range((it, group, Stamp(0))..=(it, group, stamp)).last());
        last.map(|it| it.1.clone()).unwrap_or_default()
    }

    fn answer(&self, group: Group, stamp: Stamp) -> Rows {
        let view = self.entry(VIEW).table_as_of(stamp);
        let (holdings, time) = (&view.continuous().unwrap().holdings, time_of(group.0).first);
        let (stored, computed) = holdings.stored_and_computed();
        match stored.contains(time) || is_kept(holdings, group) {
            true => self.stored(group, stamp),
            false if computed.contains(time) => self.computed(group, stamp),
            false => Rows::new(),
        }
    }

    fn is_retained(&self, bucket: i64) -> bool {
        let World { catalog, now, .. } = &self.world;
        catalog.retained_buckets(self.entry(VIEW), *now).contains(time_of(bucket).first)
    }

    fn fill(&mut self, bucket: i64) -> Option<()> {
        let (time, job) = (time_of(bucket), self.world.now.0 as u64);
        (self.entry(VIEW).dropped.is_none() && self.is_retained(bucket)).then_some(())?;
        self.world.change(Change::Upkeep(Upkeep::Begin(VIEW, job, time)));
        self.holdings().is_filled_by(job, time).then_some(())?;
        self.world.change(open_window_of(VIEW, time.first / SECOND));
        let stamp = self.world.stamp();
        let own = self.partition(VIEW, time.first, stamp)?;
        let both = [0, 1].map(|series| match is_kept(self.holdings(), (bucket, series)) {
            true => self.stored((bucket, series), stamp),
            false => self.computed((bucket, series), stamp),
        });
        both.iter().flatten().all(|it| !self.raw[it].is_bad).then_some(())?;
        self.stored
            .extend((0..).zip(both).map(|(series, rows)| ((own, (bucket, series), stamp), rows)));
        self.world.change(Change::Upkeep(Upkeep::Finish(VIEW, job)));
        Some(())
    }

    /// Stores what some changes need, as far as it can, and says whether that is all.
    fn store_for(&mut self, changes: &[Redefinition]) -> bool {
        let stale = |this: &Self| {
            let all = changes.iter().flat_map(|it| this.world.catalog.stale_buckets(it));
            all.fold(TimeSet::default(), |all, it| all.union(&it.1))
        };
        let before = stale(self);
        (0..BUCKETS)
            .filter(|&it| before.contains(time_of(it).first))
            .for_each(|it| _ = self.fill(it));
        stale(self).is_empty()
    }

    fn write(&mut self, time: i64, series: i64, is_bad: bool) -> Option<Commit> {
        let tag = TagColumn { dictionary: vec![tag_of(series)], codes: vec![0] };
        let (keys, frozen) = (Keys::new(&[time], vec![tag]), self.world.catalog.frozen(TABLE));
        let is_taken = frozen.iter().all(|it| it.check(&keys, &OnConflict::Replace).is_ok());
        let group = (time / (3 * CELL), series);
        assert!(
            is_taken || self.holdings().finals().contains(time) || is_kept(self.holdings(), group)
        );
        let judged = Some(self.world.stamp()).filter(|_| is_taken)?;
        self.world.change(open_window_of(TABLE, time / SECOND));
        let partition = self.partition(TABLE, time, self.world.now)?;
        Some(Commit::Write(Row { time, series, partition, is_bad, deleted: None }, judged))
    }

    fn delete(&mut self, group: Group, rng: &mut SmallRng) -> Option<Commit> {
        let mut rows = self.computed(group, self.world.now);
        rows.retain(|it| self.raw[it].is_bad || rng.random_bool(0.6));
        let time = time_of(group.0).first;
        let is_passed_over =
            self.flaw == Flaw::FinalBucketsAreNotKept && self.holdings().expired().contains(time);
        let keep = Vec::from_iter((!is_passed_over).then(|| keeping(group, rng.random_bool(0.1))));
        match self.store_for(&keep) {
            _ if rows.is_empty() => None,
            true => Some(Commit::Removal(rows, Rows::new(), keep)),
            false => rows
                .iter()
                .all(|it| self.raw[it].is_bad)
                .then(|| Commit::Removal(rows.clone(), rows, Vec::new())),
        }
    }

    fn close_empty_windows(&mut self) -> Option<Commit> {
        let has_rows = |id| self.raw.values().any(|it| it.partition == id && it.deleted.is_none());
        let empty = self.entry(TABLE).partitions().filter(|it| !has_rows(it.id));
        let closing = Vec::from_iter(empty.map(|it| it.to_closing()));
        self.world.change(Change::Transitions(closing.clone()));
        Some(Commit::End(closing))
    }

    fn commit(&mut self, commit: Commit) -> Option<()> {
        let point = |row: &Row| TimeRange { first: row.time, last: row.time };
        match commit {
            Commit::End(closed) => {
                self.world.change(Change::Upkeep(Upkeep::EndWindows(TABLE, closed)))
            }
            Commit::Write(row, judged) => {
                let (times, now) = (TimeSet::from(point(&row)), self.world.stamp());
                let read = Some(if self.flaw == Flaw::OldJudgementsHold { now } else { judged });
                let write = Footprint { times: times.clone(), read, deletes: false };
                self.world.catalog.check_footprint(TABLE, &write, now).ok()?;
                (self.partition(TABLE, row.time, now) == Some(row.partition)).then_some(())?;
                let reopen = self.entry(TABLE).window_at(row.time)?.partitions[0].to_open();
                self.world.change(Change::Transitions(vec![reopen]));
                self.world.change(Change::Upkeep(Upkeep::Reopen(TABLE, times)));
                self.raw.insert(self.world.now, row);
                self.expected.entry(row.group()).or_default().insert(self.world.now);
            }
            Commit::Removal(rows, meant, changes) => {
                rows.iter().all(|it| self.raw[it].deleted.is_none()).then_some(())?;
                self.store_for(&changes);
                let reopen =
                    Upkeep::Reopen(TABLE, rows.iter().map(|it| point(&self.raw[it])).collect());
                let all = Change::Together(vec![Change::Upkeep(reopen), Change::Redefine(changes)]);
                let stamp = self.world.stamp();
                self.world.catalog.apply(stamp, &all).ok()?;
                rows.iter().for_each(|it| self.raw.get_mut(it).unwrap().deleted = Some(stamp));
                self.expected.values_mut().for_each(|it| it.retain(|row| !meant.contains(row)));
            }
        }
        Some(())
    }

    /// A client deletes a group from the aggregate.
    fn correct(&mut self, group: Group) -> Option<()> {
        let (time, holdings) = (time_of(group.0).first, self.holdings());
        (holdings.deletable().contains(time) || is_kept(holdings, group)).then_some(())?;
        let needs_keeping =
            !holdings.live().contains(time) && self.flaw != Flaw::CorrectionsAreNotKept;
        let own = self.partition(VIEW, time, self.world.now)?;
        self.world
            .change(Change::Redefine(Vec::from_iter(needs_keeping.then(|| keeping(group, false)))));
        self.stored.insert((own, group, self.world.now), Rows::new());
        self.expected.remove(&group).map(drop)
    }

    fn force_refresh(&mut self, bucket: i64) {
        if !self.holdings().kept_within(time_of(bucket)).is_empty() {
            self.world.change(Change::Upkeep(Upkeep::Release(VIEW, time_of(bucket))));
            for group in [(bucket, 0), (bucket, 1)] {
                self.expected.insert(group, self.computed(group, self.world.now));
            }
        }
    }

    fn retain(&mut self, table: TableId, millis: Option<u64>) {
        let retention = Some(millis.map(Duration::from_millis));
        self.world
            .change(Change::AlterTable(table, TableChanges { retention, ..Default::default() }));
        self.world.change(Change::Expire);
    }

    fn step(&mut self, rng: &mut SmallRng) {
        let group = (rng.random_range(0..BUCKETS), rng.random_range(0..2));
        let mut commit = None;
        match rng.random_range(0..100) {
            0..22 => {
                let time = time_of(group.0).first + CELL * rng.random_range(0..3);
                commit = self.write(time, group.1, rng.random_bool(0.03));
            }
            22..30 => commit = self.delete(group, rng),
            30..32 => {
                let oldest = self.entry(TABLE).windows.values().take(rng.random_range(1..3));
                let mut drop =
                    vec![Redefinition::DropWindows(TABLE, oldest.map(|it| it.id()).collect())];
                // The same transaction may thin a bucket too.
                let mut thinned = Rows::new();
                if let Some(Commit::Removal(rows, meant, keep)) = self.delete(group, rng)
                    && meant.is_empty()
                {
                    thinned = rows;
                    drop.extend(keep);
                }
                commit = self.store_for(&drop).then(|| Commit::Removal(thinned, Rows::new(), drop));
            }
            32..44 => _ = self.fill(group.0),
            44..50 => {
                self.retain(TABLE, rng.random_bool(0.5).then(|| rng.random_range(4..12) * 1000))
            }
            50..53 => self.retain(VIEW, *[None, None, Some(5750), Some(7750)].choose(rng).unwrap()),
            53 if rng.random_bool(0.3) => {
                let trash = self.world.catalog.trash();
                let raw = trash.iter().filter(|it| it.entry.id == TABLE);
                self.world.change(Change::Purge(raw.map(TrashItem::key).collect()));
            }
            72 if rng.random_bool(0.5) => {
                let missed = self.entry(TABLE).windows_missed_at(self.world.now, time_of(group.0));
                self.world.change(Change::Redefine(vec![Redefinition::Outdate(TABLE, missed)]));
            }
            54 => self.world.change(Change::DropTable(VIEW)),
            55..59 => self.world.change(Change::RestoreTable { table: VIEW, name: "v".into() }),
            59..62 => self.world.change(Change::RestoreWindows(TABLE)),
            62..64 => _ = self.correct(group),
            64..68 => self.force_refresh(group.0),
            68..72 => commit = self.close_empty_windows(),
            _ if !self.pending.is_empty() => {
                let next = self.pending.remove(rng.random_range(0..self.pending.len()));
                self.commit(next);
            }
            _ => {}
        }
        self.pending.extend(commit);
    }

    /// The buckets that are past the aggregate's retention, and of which it has nothing.
    fn unwanted(&self) -> Vec<i64> {
        let known = self.holdings().last_stored().intersect(&self.entry(VIEW).live_times());
        let known = known.union(&self.entry(VIEW).trashed_times());
        (0..BUCKETS)
            .filter(|&it| !self.is_retained(it) && !known.contains(time_of(it).first))
            .collect()
    }

    /// How many groups count a row that the table lacks, or what is wrong. Some were `unwanted` before the last step.
    fn check(&mut self, unwanted: &[i64]) -> Result<usize, String> {
        let (now, mut outlived) = (self.world.stamp(), 0);
        for group in groups() {
            let (expected, time) =
                (self.expected.get(&group).cloned().unwrap_or_default(), time_of(group.0).first);
            let has_outlived = !expected.is_subset(&self.computed(group, now));
            let is_frozen = self.holdings().frozen().contains(time);
            if (has_outlived || is_frozen)
                && [unwanted, &self.unwanted()].concat().contains(&group.0)
            {
                self.given_up.insert(group.0);
            }
            if self.given_up.contains(&group.0) || self.entry(VIEW).trashed_times().contains(time) {
                continue;
            }
            let answer = self.answer(group, now);
            if answer != expected {
                return Err(format!("{group:?} is {answer:?}, of {expected:?}"));
            }
            outlived += usize::from(has_outlived);
        }
        Ok(outlived)
    }
}

fn history(seed: u64, flaw: Flaw) -> Result<usize, String> {
    let (mut farm, rng) = (Farm::new(flaw), &mut SmallRng::seed_from_u64(seed));
    let (mut outlived, mut snapshots) = (0, Vec::new());
    let answers = |farm: &Farm, stamp| Vec::from_iter(groups().map(|it| farm.answer(it, stamp)));
    for step in 0..250 {
        let unwanted = farm.unwanted();
        farm.step(rng);
        outlived +=
            farm.check(&unwanted).map_err(|error| format!("seed {seed}, step {step}: {error}"))?;
        snapshots.push((farm.world.now, answers(&farm, farm.world.now)));
        let (stamp, then) = snapshots.choose(rng).unwrap();
        if farm.entry(TABLE).check_readable(*stamp).is_ok() && answers(&farm, *stamp) != *then {
            return Err(format!("seed {seed}, step {step}: the answer at {stamp} has changed"));
        }
    }
    Ok(outlived)
}

#[test]
fn each_acknowledged_row_counts_once_unless_a_statement_was_meant_to_take_it_out() {
    let outlived: usize = (0..300).map(|seed| history(seed, Flaw::None).unwrap()).sum();
    assert!(outlived > 30_000, "only {outlived} answers had rows that the table lacked");
}

#[test]
fn each_rule_of_keeping_is_needed() {
    for flaw in [Flaw::OldJudgementsHold, Flaw::FinalBucketsAreNotKept, Flaw::CorrectionsAreNotKept]
    {
        assert!((0..400).any(|seed| history(seed, flaw).is_err()), "{flaw:?}");
    }
}

#[test]
fn a_snapshot_has_its_kept_groups_after_their_windows_have_gone_for_good() {
    let mut farm = Farm::new(Flaw::None);
    let write = farm.write(0, 0, false).unwrap();
    farm.commit(write);
    let (rows, keep) = (farm.computed((0, 0), farm.world.now), vec![keeping((0, 0), false)]);
    farm.commit(Commit::Removal(rows.clone(), Rows::new(), keep)).unwrap();
    let (snapshot, ids) = (farm.world.stamp(), vec![farm.entry(TABLE).windows[&0].id()]);
    let end =
        vec![Redefinition::DropWindows(TABLE, ids.clone()), Redefinition::Outdate(TABLE, ids)];
    farm.commit(Commit::Removal(Rows::new(), Rows::new(), end)).unwrap();
    assert_eq!(farm.answer((0, 0), snapshot), rows);

    farm.world.now = farm.world.now.plus(3 * Stamp::HORIZON_LAG);
    farm.world.change(Change::Expire);
    assert_eq!(
        (farm.holdings().kept_groups().count(), farm.answer((0, 0), farm.world.now)),
        (0, rows)
    );
}

#[test]
fn a_deletion_that_was_worked_out_before_a_policy_was_set_is_refused() {
    let mut world = World::new(VERSION);
    let before = world.stamp();
    let policy = trefoil_model::Edit::StartInterval(Duration::from_secs(1), (0, 0, SECOND));
    world.change(Change::Redefine(vec![Redefinition::Edit(VIEW, policy)]));
    for (read, passes) in [(None, false), (Some(before), false), (Some(world.stamp()), true)] {
        let deletion = Footprint { times: time_of(0).into(), read, deletes: true };
        assert_eq!(world.catalog.check_footprint(TABLE, &deletion, world.now).is_ok(), passes);
    }
}

#[test]
fn a_dropped_window_claims_no_room_and_is_purged_whatever_the_retention() {
    let mut world = World::new(VERSION);
    world.change(Change::DropTable(VIEW));
    world.change(Change::Purge(world.catalog.trash().iter().map(TrashItem::key).collect()));
    (0..9).for_each(|second| world.change(open_window_of(TABLE, second)));
    let all = world.catalog.tables[&TABLE].windows.values().map(|it| it.id()).collect();
    let claim = world.catalog.tables[&TABLE].claim();
    world.change(Change::Redefine(vec![Redefinition::DropWindows(TABLE, all)]));
    assert!(world.catalog.tables[&TABLE].claim() < claim);

    world.change(open_window_of(TABLE, 4));
    let outdated = Vec::from_iter(world.catalog.trash().iter().map(|it| it.is_outdated));
    assert_eq!((outdated.len(), outdated.iter().filter(|it| **it).count()), (9, 1));
    assert_eq!(world.catalog.trash_problems().count(), 0);

    world.now = world.now.plus(world.catalog.tables[&TABLE].table.window_grace());
    world.change(Change::Expire);
    assert_eq!((world.catalog.trash().len(), world.catalog.partitions().count()), (0, 1));
}

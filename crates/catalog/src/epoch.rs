//! Epochs: the periods between a cluster's forced recoveries.
//!
//! A cluster that is restored from copies, or carries on without the catalog's majority, may have
//! forgotten changes that some disk still remembers. Versions of the catalog, ids and positions in logs
//! would then each have two meanings. So such a recovery begins a new epoch, and nodes of different
//! epochs exchange nothing but introductions. Versions are compared only within one epoch.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_model::format::{Until15, since_15};
use trefoil_model::{Error, ErrorKind, Result, Stamp, Table, TableId};

use crate::stamps::LEASE;
use crate::{Catalog, ClusterId, Partition, Window};

/// The first id of an epoch is a multiple of this, so ids that were given out and forgotten are not
/// used again, and one can tell from an id whether it is older than a recovery.
const ID_GAP: u64 = 1_000_000;
/// Stamps are never this far ahead of clocks that are right.
const BEHIND: Duration = Duration::from_secs(10);
/// A year. There is room for a hundred thousand leaps.
const LEAP_MICROS: u64 = 365 * 86_400 * 1_000_000;
/// After a recovery, stamps to read at are this far apart. Twice that divides a millisecond, so that a stamp which is
/// some time before another is of the same epoch.
const READ_STEP: i64 = 20;
/// An epoch's stamps to read at differ from those of the first, and of so many before it.
const EPOCHS_AVOIDED: usize = 4;
const BEFORE_RECOVERY: &str = "is from before the cluster was recovered";

/// The stamps at which the queries of an epoch read: every `step`th, with one `remainder`.
///
/// A restored cluster cannot know which stamps it has issued and forgotten, and clocks that are slow lead it
/// over those again. So the stamps that clients may pin say which epoch they are of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadStamps {
    /// The distance from each to the next.
    pub step: i64,
    /// What is left of each when it is divided by the step.
    pub remainder: i64,
}

impl ReadStamps {
    /// The first that is not below `stamp`.
    pub fn from(self, stamp: Stamp) -> Stamp {
        Stamp(stamp.0 + (self.remainder - stamp.0).rem_euclid(self.step))
    }

    /// Every second one of these, from the first or from the second on.
    pub(crate) fn half(self, is_second: bool) -> Self {
        Self { step: 2 * self.step, remainder: self.remainder + self.step * i64::from(is_second) }
    }

    pub(crate) fn contains(self, stamp: Stamp) -> bool {
        stamp.0.rem_euclid(self.step) == self.remainder
    }
}

/// What a disk is to a recovery. Where a recovery's disks differ, the later kind here counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Basis {
    /// A copy that an operator has trusted, to replace the cluster that it came from.
    #[default]
    Copies,
    /// A disk that the earlier epoch was running on.
    Originals,
    /// A copy that an operator has trusted, to begin a cluster of its own.
    Clone,
}

/// An epoch, as the random ids of the recoveries that led to it. A new cluster has had none.
///
/// A count would not do: two recoveries that were made from the same copy would have the same one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    ids: Vec<u64>,
    passwords: Until15<Vec<u64>>,
    bases: Vec<Basis>,
    /// When the last recovery was made, by its nodes' clocks, but always after the one before it.
    #[serde(deserialize_with = "since_15")]
    began: i64,
}

impl Epoch {
    /// How many recoveries led to it.
    pub fn number(&self) -> usize {
        self.ids.len()
    }

    /// Tells it from every other epoch of its cluster.
    pub fn id(&self) -> u64 {
        self.ids.last().copied().unwrap_or(0)
    }

    /// The id that a cluster has in this epoch, given the one that it was `founded` with.
    pub fn cluster_id(&self, founded: ClusterId) -> ClusterId {
        /// It is odd, so that different epochs give different ids, and large, so that they look different.
        const SPREAD: u128 = 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835;
        ClusterId(founded.0 ^ u128::from(self.id()).wrapping_mul(SPREAD))
    }

    /// Whether one or more recoveries led from the `earlier` epoch to this one.
    pub fn follows(&self, earlier: &Self) -> bool {
        self != earlier && self.ids.starts_with(&earlier.ids)
    }

    /// The first epoch has the even stamps, and each later one a share of the odd ones that its id picks.
    pub fn read_stamps(&self) -> ReadStamps {
        let mut taken = Vec::new();
        for &id in &self.ids {
            let recent = &taken[taken.len().saturating_sub(EPOCHS_AVOIDED)..];
            let free = || (1..READ_STEP).step_by(2).filter(|it| !recent.contains(it));
            let chosen = free().nth((id % free().count() as u64) as usize);
            taken.push(chosen.expect("it is within the count"));
        }
        let later = |&remainder| ReadStamps { step: READ_STEP, remainder };
        taken.last().map_or(ReadStamps { step: 2, remainder: 0 }, later)
    }

    /// The epoch that a recovery with this random id begins.
    pub fn next(&self, id: u64) -> Self {
        let mut next = self.clone();
        next.ids.push(id);
        next.bases.push(Basis::default());
        next
    }

    /// An id for the next epoch, close to a `random` one, whose stamps to read at have been out of use for
    /// longest. Each machine remembers the remainders that were `used` on it, the latest last.
    pub fn next_id(&self, random: u64, used: &[&[i64]]) -> u64 {
        let idle_for = |id: &u64| {
            let remainder = self.next(*id).read_stamps().remainder;
            let ages =
                used.iter().filter_map(|all| all.iter().rev().position(|&it| it == remainder));
            ages.min().unwrap_or(usize::MAX)
        };
        let ids = (0..READ_STEP as u64).map(|more| random.wrapping_add(more));
        ids.max_by_key(idle_for).expect("there are some")
    }

    /// Notes what the last recovery was made from, and when.
    pub fn note_recovery(&mut self, basis: Basis, now: i64) {
        self.bases.last_mut().into_iter().for_each(|last| *last = basis);
        self.began = self.began.max(now);
    }

    /// The id of the recovery that cloned its cluster, if one did.
    fn cloning(&self) -> Option<u64> {
        self.bases.iter().rposition(|&it| it == Basis::Clone).map(|at| self.ids[at])
    }

    /// Whether its cluster began as a clone of another.
    pub fn is_clone(&self) -> bool {
        self.cloning().is_some()
    }

    /// Whether a clone was made on the way from either epoch to the other.
    pub fn is_stranger_to(&self, other: &Self) -> bool {
        self.cloning() != other.cloning()
    }

    /// Whether the nodes of the `other` epoch must give way to this one.
    ///
    /// Of any two that are no strangers, just one replaces the other, whatever the clocks said. They only choose
    /// between separate recoveries, of which the later is taken for what the operator wants.
    pub fn replaces(&self, other: &Self) -> bool {
        let rank = |it: &Self| (it.began, it.number(), it.id());
        !self.is_stranger_to(other) && rank(self) > rank(other)
    }

    /// Whether a cluster that was `founded` with one id has the `named` one, or has replaced the one that had it.
    pub fn succeeds(&self, founded: ClusterId, named: ClusterId) -> bool {
        let up_to = |number: usize| Self {
            ids: self.ids[..number].to_vec(),
            bases: self.bases[..number].to_vec(),
            ..Self::default()
        };
        let mut line = (0..=self.number()).map(up_to).filter(|it| !it.is_stranger_to(self));
        line.any(|epoch| epoch.cluster_id(founded) == named)
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "epoch {} ({:08x})", self.number(), self.id() as u32)
    }
}

impl Catalog {
    /// Begins the next epoch, whose stamps all lie above [`Self::recovered`].
    ///
    /// No disk remembers how far beyond `highest` stamps were issued. Stamps follow the clocks, so if `now` is
    /// right it is above those, and a snapshot that was pinned at one of them is refused. Clocks that are
    /// behind even `highest` say nothing, and stamps then leap by one to two years, while the time does not.
    /// The leap depends on `id`, so that two recoveries from one copy do not issue the same stamps either.
    pub fn begin_epoch(&mut self, id: u64, highest: Stamp, now: i64) {
        // There is no "rest", so that whoever adds a field must decide what a recovery does to it.
        let Self {
            // The recovery's plan has made these true of the disks that take part.
            nodes: _,
            founder: _,
            voters: _,
            leaving_voters: _,
            nodes_version: _,
            // These hold as they are.
            removed_addresses: _,
            former_addresses: _,
            expected_nodes: _,
            partitions_placed: _,
            users: _,
            audit: _,
            capacities: _,
            format: _,
            secrets: _,
            requests: _,
            recovered: _,
            version,
            tables,
            last_id,
            time,
            epoch,
            changed,
        } = self;
        let highest = highest.max(*changed);
        let clocks = Stamp(now - time.offset());
        let ceiling = match clocks.plus(BEHIND) < highest {
            true => highest.plus(Duration::from_micros(LEAP_MICROS + id % LEAP_MICROS)),
            false => highest.max(clocks.plus(LEASE)),
        };
        if highest != Stamp::default() {
            time.skip(highest, ceiling);
            tables.values_mut().for_each(|entry| Arc::make_mut(entry).skip(highest, ceiling));
        }
        *epoch = epoch.next(id);
        *last_id = (*last_id / ID_GAP + 2) * ID_GAP;
        *changed = ceiling;
        *version += 1;
        self.note_recovery(ceiling);
    }

    /// Ends all that rests on what the partitions held before a forced recovery at `stamp`.
    pub(crate) fn note_recovery(&mut self, stamp: Stamp) {
        self.recovered = stamp;
        self.forget_former_disks();
        self.abandon_restores();
    }

    /// A restore from a backup must not go on to show a table whose partitions may have lost its rows.
    pub fn abandon_restores(&mut self) {
        self.tables.retain(|_, entry| entry.restoring.is_none());
    }

    /// Gives a table the columns of a `wider` definition, which the catalog has forgotten and a replica has
    /// not. Otherwise the next column to be added would take the place of one, and with it its values.
    pub fn recall_columns(&mut self, id: TableId, mut wider: Table, stamp: Stamp) {
        let Some(entry) = self.tables.get_mut(&id).map(Arc::make_mut) else { return };
        wider.name_unnamed_columns();
        entry
            .columns_added
            .extend(wider.columns[entry.table.columns.len()..].iter().map(|_| stamp));
        entry.table = wider.into();
    }

    /// Fails if a pinned snapshot is from before a forced recovery, given a `fresh` stamp. One that was
    /// forgotten, or is from a separate recovery of the same copies, may be above the recovery's own.
    pub fn check_pin_is_of_this_epoch(&self, pinned: Stamp, fresh: Stamp) -> Result<()> {
        let is_foreign = || !self.epoch.read_stamps().contains(pinned) || pinned.horizon() > fresh;
        if self.epoch.number() > 0 && is_foreign() {
            let other = format!("snapshot {pinned} {BEFORE_RECOVERY}, or was never issued");
            return Err(ErrorKind::SnapshotTooOld.error(other));
        }
        self.check_not_before_recovery(pinned)
    }

    /// Fails if a snapshot is from before a forced recovery, which may have changed its answer.
    pub fn check_not_before_recovery(&self, snapshot: Stamp) -> Result<()> {
        if snapshot > self.recovered || self.recovered == Stamp::default() {
            return Ok(());
        }
        Err(ErrorKind::SnapshotTooOld.error(format!("snapshot {snapshot} {BEFORE_RECOVERY}")))
    }

    /// Whether a snapshot was refused because of a forced recovery, and not for its age.
    pub fn is_refusal_after_recovery(error: &Error) -> bool {
        error.kind == ErrorKind::SnapshotTooOld && error.message.contains(BEFORE_RECOVERY)
    }

    /// The same partitions as [`Self::partitions`], to be changed.
    pub fn partitions_mut(&mut self) -> impl Iterator<Item = &mut Partition> {
        let tables = self.tables.values_mut().map(Arc::make_mut);
        let windows = tables.flat_map(|entry| {
            let expired = entry.trash.windows.values_mut().map(|expired| &mut expired.window);
            expired.chain(entry.windows.values_mut()).map(Arc::<Window>::make_mut)
        });
        windows.flat_map(|window| &mut window.partitions).map(Arc::make_mut)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::example::{SECOND, TABLE, at, catalog_with_windows};
    use crate::{Change, RestoreStep};

    const DAY: i64 = 86_400;

    fn read_stamp(catalog: &Catalog, near: Stamp) -> Stamp {
        catalog.epoch.read_stamps().from(near)
    }

    /// The copy is from second 1000, and the clocks say 1880.
    fn restored_with_slow_clocks(copy: &Catalog, id: u64) -> Catalog {
        let mut catalog = copy.clone();
        catalog.begin_epoch(id, at(1000), 1880 * SECOND + copy.time.offset());
        catalog
    }

    #[test]
    fn a_snapshot_from_before_a_recovery_is_refused_with_clocks_behind_the_copies() {
        let recovered = |id, now| {
            let mut catalog = catalog_with_windows(1);
            catalog.begin_epoch(id, at(1000), now * SECOND);
            catalog
        };
        let (one, other) = (0x1234_5678_9abc_def0, 0x0fed_cba9_8765_4321);
        for now in [0, 880, 985] {
            let catalog = recovered(one, now);
            let fresh = read_stamp(&catalog, Stamp(catalog.recovered.0 + 600 * SECOND));
            let of_a_rival = Stamp(recovered(other, now).recovered.0 + SECOND);
            for pin in [at(1000), at(1060), at(30 * DAY), of_a_rival] {
                let refusal = catalog.check_pin_is_of_this_epoch(pin, fresh).unwrap_err();
                assert_eq!(refusal.kind, ErrorKind::SnapshotTooOld);
            }
            assert_eq!(catalog.check_pin_is_of_this_epoch(fresh, fresh), Ok(()));
            assert_eq!(catalog.time.at(catalog.recovered), 1000 * SECOND);
        }
    }

    #[test]
    fn a_snapshot_from_before_a_recovery_is_refused_with_slow_clocks_that_are_past_the_copies() {
        for id in 0..30 {
            let mut earlier = vec![catalog_with_windows(1)];
            for _ in 0..=EPOCHS_AVOIDED {
                let catalog = restored_with_slow_clocks(earlier.last().unwrap(), id);
                for near in (0..100).map(|micros| Stamp(at(1990).0 + micros)) {
                    let check =
                        |of| catalog.check_pin_is_of_this_epoch(read_stamp(of, near), at(2000));
                    assert_eq!(check(&catalog), Ok(()));
                    assert!(earlier.iter().all(|it| check(it).is_err()), "a stamp is issued again");
                }
                earlier.push(catalog);
            }
        }
    }

    #[test]
    fn ten_recoveries_on_the_same_machines_share_no_stamps_whichever_copies_they_are_from() {
        for random in 0..100 {
            for chain in [1, 3, 10] {
                let (mut epoch, mut used) = (Epoch::default(), Vec::new());
                for turn in 0..10 {
                    let copy = if turn % chain == 0 { Epoch::default() } else { epoch };
                    epoch = copy.next(copy.next_id(random, &[&[], &used]));
                    assert!(!used.contains(&epoch.read_stamps().remainder));
                    used.push(epoch.read_stamps().remainder);
                }
            }
        }
    }

    #[test]
    #[should_panic(expected = "a stamp is issued again")]
    fn a_snapshot_from_over_nine_recoveries_ago_is_refused_with_slow_clocks() {
        let mut catalog = restored_with_slow_clocks(&catalog_with_windows(1), 0);
        let (pin, mut used) = (read_stamp(&catalog, at(1990)), Vec::new());
        for random in 0..10 {
            used.push(catalog.epoch.read_stamps().remainder);
            catalog = restored_with_slow_clocks(&catalog, catalog.epoch.next_id(random, &[&used]));
            let outcome = catalog.check_pin_is_of_this_epoch(pin, at(2000));
            assert!(outcome.is_err(), "a stamp is issued again");
        }
    }

    #[test]
    #[should_panic(expected = "two recoveries issue the same stamp")]
    fn a_snapshot_from_a_recovery_of_the_same_copies_on_other_machines_is_refused_with_slow_clocks()
    {
        let restored = |id| restored_with_slow_clocks(&catalog_with_windows(1), id);
        let pin = read_stamp(&restored(0), at(1990));
        for id in 1..100 {
            let outcome = restored(id).check_pin_is_of_this_epoch(pin, at(2000));
            assert!(outcome.is_err(), "two recoveries issue the same stamp");
        }
    }

    #[test]
    fn recoveries_use_up_none_of_the_time_in_the_trash() {
        for change in [Change::DropTable(TABLE), Change::Expire] {
            let mut catalog = catalog_with_windows(1);
            catalog.apply(at(100), &change).unwrap();
            let left = |it: &Catalog| it.trash()[0].kept_until.0 - it.changed.0;
            let before = left(&catalog);
            for days in [2, 9] {
                catalog.begin_epoch(7, catalog.changed, days * DAY * SECOND);
                catalog.apply(catalog.changed, &Change::Expire).unwrap();
                assert_eq!(left(&catalog), before);
            }
            catalog.apply(Stamp(catalog.changed.0 + before + 1), &Change::Expire).unwrap();
            assert!(catalog.trash().is_empty());
        }
    }

    #[test]
    fn a_restore_from_a_backup_that_spans_a_recovery_shows_no_table() {
        let mut catalog = catalog_with_windows(1);
        let table = Table { name: "other".into(), ..Table::clone(&catalog.tables[&TABLE].table) };
        catalog.apply(at(1), &Change::Restore(99, RestoreStep::Begin(vec![table.into()]))).unwrap();
        catalog.apply(at(2), &Change::Recover).unwrap();
        let finish = Change::Restore(
            99,
            RestoreStep::Finish { tables: 1, users: Vec::new(), decoys: None, by: None },
        );
        assert!(catalog.apply(at(3), &finish).is_err());
    }

    #[test]
    fn two_recoveries_from_one_copy_both_follow_it_and_neither_follows_the_other() {
        let first = Epoch::default();
        let (one, other) = (first.next(7), first.next(8));
        assert!(one.follows(&first) && other.next(9).follows(&first));
        assert!(!one.follows(&one) && !first.follows(&one));
        assert!(!one.follows(&other) && !other.next(9).follows(&one));
    }

    #[test]
    fn of_two_epochs_just_one_replaces_the_other_unless_a_clone_lies_between_them() {
        let after = |epoch: &Epoch, id, basis, now| {
            let mut next = epoch.next(id);
            next.note_recovery(basis, now);
            next
        };
        let first = Epoch::default();
        let restored = after(&first, 9, Basis::Copies, 100);
        let with_slow_clocks = after(&restored, 8, Basis::Originals, 50);
        let restored_again = after(&first, 7, Basis::Copies, 200);
        let clone = after(&restored, 6, Basis::Clone, 300);
        let lines = [
            vec![after(&first, 4, Basis::Clone, 500)],
            vec![clone.clone(), after(&clone, 5, Basis::Copies, 400)],
            vec![first, restored, with_slow_clocks, restored_again],
        ];
        let all =
            || (0..).zip(&lines).flat_map(|(line, it)| (0..).zip(it).map(move |it| (line, it)));
        for (line, (place, epoch)) in all() {
            for (other_line, (other_place, other)) in all() {
                let expected = line == other_line && place > other_place;
                assert_eq!(epoch.replaces(other), expected, "{epoch} and {other}");
            }
        }
    }
}

//! The trash, where expired windows and dropped tables wait for a grace period before they are purged.
//!
//! Something in the trash takes no rows, and new snapshots do not see it. In every other way its
//! partitions are like the rest: they stay on their nodes, and are sealed, repaired and moved. So
//! restoring one changes only the catalog. No statement reaches it, so an expired window can become [outdated].
//!
//! A snapshot must keep its answer whatever is trashed or restored after it. So a table remembers
//! between which stamps it, or one of its windows, was absent, until the horizon has passed them.

mod dropped;
mod outdated;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_model::format::since_18;
use trefoil_model::{
    Declared, ErrorKind, PartitionId, Result, Stamp, Table, TableId, TimeRange, TimeSet,
};

use crate::retention::has_expired;
use crate::{Catalog, Partition, TableEntry, Window};

/// A table's windows that are in the trash, and the record of what has come back from it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trash {
    /// Those that can return, by their first microsecond. They overlap no live window.
    pub(crate) windows: BTreeMap<i64, Expired>,
    /// Windows that have been restored.
    window_absences: Vec<(Absence, i64)>,
    /// Each time that the table itself was restored, with the name that it had before.
    table_absences: Vec<(Absence, String)>,
    /// Windows that were restored although they are too old, and until when they do not expire.
    pub(crate) spared: BTreeMap<i64, Stamp>,
    /// When a window last expired or was restored. Later snapshots see just the live ones.
    pub(crate) changed: Stamp,
    /// Snapshots below this would see something that has been purged.
    pub(crate) readable_from: Option<Stamp>,
    /// The stamps that forced recoveries have leapt over. They are no running time.
    skipped: Vec<std::ops::Range<Stamp>>,
    /// The windows that cannot return, by their first microsecond and the stamp at which they expired.
    #[serde(default, deserialize_with = "since_18")]
    outdated: BTreeMap<(i64, Stamp), Arc<Window>>,
    /// Each column that was dropped or renamed after one of the windows had expired: when, its position, and what it was.
    #[serde(default, deserialize_with = "since_18")]
    former_columns: Vec<(Stamp, usize, Declared)>,
    /// The ids of the windows that were [dropped].
    #[serde(default, deserialize_with = "since_18")]
    dropped: BTreeSet<PartitionId>,
}

/// A window that is in the trash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Expired {
    /// Snapshots from this stamp on lack it.
    at: Stamp,
    pub window: Arc<Window>,
}

/// The stamps at which something was in the trash.
type Absence = std::ops::Range<Stamp>;

/// Names a window or a table in the trash. It no longer does once that has been restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrashKey {
    table: TableId,
    window: Option<i64>,
    trashed: Stamp,
}

/// A window or a table in the trash.
#[derive(Clone, Debug)]
pub struct TrashItem {
    /// The table, or the one that the window belongs to.
    pub entry: Arc<TableEntry>,
    /// The window, unless it is the whole table.
    pub window: Option<Arc<Window>>,
    /// When it expired or was dropped.
    pub trashed: Stamp,
    /// When it is purged, unless its room is needed sooner. An outdated window also stays while the retention covers it.
    pub kept_until: Stamp,
    /// Whether it is a window that cannot return to its table.
    pub is_outdated: bool,
}

impl TrashItem {
    /// Its name in a [`Change::Purge`](crate::Change::Purge).
    pub fn key(&self) -> TrashKey {
        let window = self.window.as_ref().map(|window| window.time.first);
        TrashKey { table: self.entry.id, window, trashed: self.trashed }
    }

    /// Its partitions.
    pub fn partitions(&self) -> impl Iterator<Item = &Arc<Partition>> {
        let of_table = self.window.is_none().then(|| self.entry.partitions());
        of_table.into_iter().flatten().chain(self.window.iter().flat_map(|it| &it.partitions))
    }
}

impl Trash {
    /// All its windows, each with the stamp at which it expired.
    pub(crate) fn all(&self) -> impl Iterator<Item = (Stamp, &Arc<Window>)> {
        let outdated = self.outdated.iter().map(|(key, window)| (key.1, window));
        outdated.chain(self.windows.values().map(|it| (it.at, &it.window)))
    }

    pub(crate) fn all_mut(&mut self) -> impl Iterator<Item = &mut Arc<Window>> {
        self.outdated.values_mut().chain(self.windows.values_mut().map(|it| &mut it.window))
    }

    pub(crate) fn starting_at(&self, first: i64) -> impl Iterator<Item = &Arc<Window>> {
        let outdated = self.outdated.range(any_expiry(first)).map(|it| it.1);
        self.windows.get(&first).map(|it| &it.window).into_iter().chain(outdated)
    }

    pub(crate) fn starting_at_mut(&mut self, first: i64) -> impl Iterator<Item = &mut Arc<Window>> {
        let outdated = self.outdated.range_mut(any_expiry(first)).map(|it| it.1);
        self.windows.get_mut(&first).map(|it| &mut it.window).into_iter().chain(outdated)
    }

    /// Forgets all its windows.
    pub(crate) fn clear(&mut self) {
        (self.windows, self.outdated, self.former_columns) = Default::default();
    }

    fn oldest_expiry(&self) -> Option<Stamp> {
        self.all().map(|it| it.0).min()
    }

    /// A table that is renamed counts as absent for no time.
    pub(crate) fn note_former_name(&mut self, until: Stamp, name: &str) {
        self.table_absences.retain(|(absence, _)| until.horizon() < absence.end);
        self.table_absences.push((until..until, name.into()));
    }

    /// Whatever the grace period, snapshots from before `trashed` must stay readable.
    fn kept_until(&self, trashed: Stamp, grace: Duration) -> Stamp {
        let since = self.skipped.iter().filter(|leap| trashed <= leap.start);
        let skipped: u64 = since.map(|leap| leap.end.0.abs_diff(leap.start.0)).sum();
        trashed.plus(grace.max(Stamp::HORIZON_LAG)).plus(Duration::from_micros(skipped))
    }
}

impl Catalog {
    /// All that is in the trash, in the order in which it is given up for room: the copies that refreshes have
    /// replaced, and then the oldest first.
    pub fn trash(&self) -> Vec<TrashItem> {
        let mut items = Vec::new();
        for entry in self.tables.values() {
            items.extend(entry.trash.all().map(|(trashed, window)| TrashItem {
                entry: entry.clone(),
                window: Some(window.clone()),
                trashed,
                kept_until: entry.trash.kept_until(trashed, entry.table.window_grace()),
                is_outdated: entry.trash.outdated.contains_key(&(window.time.first, trashed)),
            }));
            items.extend(entry.dropped.filter(|_| !entry.is_purged()).map(|trashed| TrashItem {
                entry: entry.clone(),
                window: None,
                trashed,
                kept_until: self.kept_until(entry, trashed),
                is_outdated: false,
            }));
        }
        let latest = BTreeMap::from_iter(self.tables.values().map(|it| (it.first_id(), it.id)));
        let is_replaced =
            |it: &TableEntry| !self.replays_before(17) && it.id < latest[&it.first_id()];
        items.sort_by_key(|item| (!is_replaced(&item.entry), item.trashed));
        items
    }

    /// When a table that was dropped at a stamp is purged. A view stays for as long as its tables do in the trash.
    fn kept_until(&self, entry: &TableEntry, dropped: Stamp) -> Stamp {
        let own = |it: &TableEntry, dropped| it.trash.kept_until(dropped, it.table.table_grace());
        let is_tied = entry.table.query().is_some()
            && !self.replays_before(18)
            && self.successor_of(entry.id).is_none();
        let sources = if is_tied { self.dropped_sources(entry) } else { Vec::new() };
        sources
            .iter()
            .filter_map(|it| Some(own(it, it.dropped?)))
            .fold(own(entry, dropped), Stamp::max)
    }

    /// Whether a table was dropped, and neither an operator nor a snapshot can want it any more, or it belongs to
    /// a restore that has stopped.
    pub(crate) fn is_forgettable(&self, entry: &TableEntry, now: Stamp) -> bool {
        let is_over = |dropped| match entry.is_purged() {
            true => entry.trash.kept_until(dropped, Duration::ZERO) < now,
            false => {
                entry.trash.kept_until(dropped, entry.table.table_grace()) < now
                    && self.kept_until(entry, dropped) < now
            }
        };
        entry.dropped.is_some_and(is_over) || entry.restoring.is_some_and(|lease| lease < now)
    }

    pub(crate) fn purge(&mut self, key: &TrashKey) {
        let goes = |it: &Arc<TableEntry>| it.dropped == Some(key.trashed) && !it.is_purged();
        if !self.replays_before(17)
            && self.replays_before(18)
            && key.window.is_none()
            && self.tables.get(&key.table).is_some_and(goes)
        {
            self.give_up_expired_of(key.table);
        }
        let Some(entry) = self.tables.get_mut(&key.table).map(Arc::make_mut) else { return };
        let trash = &mut entry.trash;
        match key.window {
            Some(first) if trash.windows.get(&first).is_some_and(|it| it.at == key.trashed) => {
                trash.windows.remove(&first);
            }
            Some(first) if trash.outdated.contains_key(&(first, key.trashed)) => {
                trash.outdated.remove(&(first, key.trashed));
            }
            None if entry.dropped == Some(key.trashed) => {
                entry.windows.clear();
                trash.clear();
            }
            _ => return,
        }
        trash.readable_from = trash.readable_from.max(Some(key.trashed));
    }

    /// Brings a dropped table back as `name`. Doing so a second time does nothing.
    pub(crate) fn restore_table(&mut self, stamp: Stamp, id: TableId, name: &str) -> Result<()> {
        let entry = self.tables.get(&id).filter(|entry| !entry.is_purged());
        let entry = entry.ok_or_else(|| ErrorKind::UndefinedTable.error("it has been purged"))?;
        let Some(dropped) = entry.dropped else { return Ok(()) };
        if self.table_at(name, stamp).is_some() {
            return Err(ErrorKind::DuplicateTable
                .error(format!("table \"{name}\" already exists"))
                .with_hint("Give the old one another name: RESTORE TABLE name AS other."));
        }
        if let Some(successor) = self.successor_of(id).filter(|_| !self.replays_before(17)) {
            // It becomes a view of its own. Grants that were revoked since the refresh do not come back.
            let rights = successor.table.declaration.rights.clone();
            self.last_id += 1;
            let first_id = TableId(self.last_id);
            let entry = Arc::make_mut(self.table_mut(id)?);
            entry.lineage.copy_of = Some(first_id);
            let own = &mut Arc::make_mut(&mut Arc::make_mut(&mut entry.table).declaration).rights;
            Arc::make_mut(own).narrow_to(&rights);
        }
        let entry = Arc::make_mut(self.table_mut(id)?);
        entry.trash.table_absences.push((dropped..stamp, entry.table.name.clone()));
        entry.table = renamed(&entry.table, name);
        entry.dropped = None;
        if self.replays_before(18) {
            return Ok(());
        }
        self.name_sources(stamp);
        self.check_columns_remain(&self.tables[&id].table, stamp)
    }

    /// The latest copy of a materialized view, if this is one that a refresh has put in the trash.
    pub(crate) fn successor_of(&self, id: TableId) -> Option<&Arc<TableEntry>> {
        let first = self.tables.get(&id).filter(|it| it.dropped.is_some())?.first_id();
        self.tables.values().rfind(|it| it.id > id && it.lineage.copy_of == Some(first))
    }

    /// Brings all of a table's expired windows back. They expire again after another grace period,
    /// unless the table's retention has been raised by then.
    pub(crate) fn restore_windows(&mut self, stamp: Stamp, id: TableId) -> Result<()> {
        let entry = Arc::make_mut(self.table_mut(id)?);
        entry.check_none_is_outdated()?;
        let until = entry.trash.kept_until(stamp, entry.table.table_grace());
        for first in Vec::from_iter(entry.trash.windows.keys().copied()) {
            entry.restore_window(stamp, first);
            entry.trash.spared.insert(first, until);
        }
        Ok(())
    }

    /// Gives the windows of a table that are past its retention a grace period before they expire.
    pub(crate) fn spare_expired_windows(&mut self, stamp: Stamp, id: TableId) -> Result<()> {
        let now = self.time.for_retention(stamp);
        let TableEntry { table, windows, trash, .. } = Arc::make_mut(self.table_mut(id)?);
        let until = trash.kept_until(stamp, table.table_grace());
        let expired = windows.iter().filter(|(_, window)| has_expired(table, window.time, now));
        trash.spared.extend(expired.map(|(&first, _)| (first, until)));
        Ok(())
    }

    /// Brings back the windows that can return and are within their retention again, because the time has been set
    /// back or the retention raised. So a row that is accepted never belongs to such a window.
    pub(crate) fn restore_unexpired(&mut self, stamp: Stamp) {
        let now = self.time.for_retention(stamp);
        for entry in self.tables.values_mut() {
            let newest_first = entry.trash.windows.values().rev().map(|it| &it.window);
            let covered = newest_first.take_while(|it| !has_expired(&entry.table, it.time, now));
            let returning = covered.filter(|it| entry.retains(it, now));
            for first in Vec::from_iter(returning.map(|it| it.time.first)) {
                Arc::make_mut(entry).restore_window(stamp, first);
            }
        }
    }
}

impl Trash {
    /// The time of each window that can return, and when it expired.
    pub(crate) fn expiries(&self) -> impl Iterator<Item = (TimeRange, Stamp)> {
        self.windows.values().map(|it| (it.window.time, it.at))
    }

    /// When a table that has lately been restored was dropped.
    pub(crate) fn last_drop(&self) -> Option<Stamp> {
        self.table_absences.iter().rfind(|it| !it.0.is_empty()).map(|it| it.0.start)
    }

    /// The starts of the windows that were restored at just this stamp.
    pub(crate) fn restored_at(&self, stamp: Stamp) -> impl Iterator<Item = i64> {
        self.window_absences.iter().filter(move |it| it.0.end == stamp).map(|it| it.1)
    }
}

fn any_expiry(first: i64) -> std::ops::RangeInclusive<(i64, Stamp)> {
    (first, Stamp(i64::MIN))..=(first, Stamp(i64::MAX))
}

/// The starts of those among some windows, which do not overlap one another, that have any of a time.
fn overlapping(windows: &BTreeMap<i64, Arc<Window>>, time: TimeRange) -> impl Iterator<Item = i64> {
    windows.range(..=time.last).rev().take_while(move |it| it.1.time.overlaps(time)).map(|it| *it.0)
}

fn renamed(table: &Table, name: &str) -> Arc<Table> {
    Arc::new(Table { name: name.into(), ..table.clone() })
}

impl TableEntry {
    /// The name by which a snapshot at `stamp` knows the table, if it sees it.
    pub fn name_at(&self, stamp: Stamp) -> Option<&str> {
        if stamp < self.created
            || self.restoring.is_some()
            || self.dropped.is_some_and(|dropped| dropped <= stamp)
        {
            return None;
        }
        match self.trash.table_absences.iter().find(|(absence, _)| stamp < absence.end) {
            None => Some(&self.table.name),
            Some((absence, former_name)) => (stamp < absence.start).then_some(former_name),
        }
    }

    /// Its definition, with the name and the columns that a snapshot at `stamp` sees.
    pub fn table_as_of(&self, stamp: Stamp) -> Arc<Table> {
        let mut table = match self.columns_added.iter().rev().take_while(|&&at| at > stamp).count()
        {
            0 => self.table.clone(),
            later => self.table.without_last_columns(later).into(),
        };
        if let Some(former) = self.former_declaration(stamp) {
            Arc::make_mut(&mut table).declaration = former.into();
        }
        self.date_holdings(&mut table, stamp);
        match self.name_at(stamp).filter(|name| *name != table.name) {
            Some(name) => renamed(&table, name),
            None => table,
        }
    }

    /// The table as a snapshot at `stamp` sees it, whatever has expired or been restored since.
    pub fn as_of(self: &Arc<Self>, stamp: Stamp) -> Arc<Self> {
        let mut then = self.clone();
        let table = self.table_as_of(stamp);
        if !Arc::ptr_eq(&table, &self.table) {
            Arc::make_mut(&mut then).table = table;
        }
        if stamp < self.trash.changed {
            let windows = &mut Arc::make_mut(&mut then).windows;
            let mut expired_since = Vec::from_iter(self.trash.all().filter(|it| stamp < it.0));
            // A window that overlaps an outdated one was opened after that had expired.
            expired_since.sort_by_key(|it| std::cmp::Reverse(it.0));
            for (_, window) in expired_since {
                for later in Vec::from_iter(overlapping(windows, window.time)) {
                    windows.remove(&later);
                }
                windows.insert(window.time.first, window.clone());
            }
            for (_, first) in self.trash.window_absences.iter().filter(|it| it.0.contains(&stamp)) {
                windows.remove(first);
            }
        }
        then
    }

    /// The table with the windows in its trash that no live one overlaps, for a deletion of rows that were read there.
    pub fn with_expired(&self) -> Arc<Self> {
        let (mut windows, mut expired) = (self.windows.clone(), Vec::from_iter(self.trash.all()));
        expired.sort_by_key(|it| std::cmp::Reverse(it.0));
        for (_, window) in expired {
            if overlapping(&windows, window.time).next().is_none() {
                windows.insert(window.time.first, window.clone());
            }
        }
        Arc::new(Self { windows, ..self.clone() })
    }

    /// The times of its windows that can return from the trash.
    pub fn trashed_times(&self) -> TimeSet {
        self.trash.expiries().map(|it| it.0).collect()
    }

    /// Fails if a snapshot at `stamp` would see rows that have been purged.
    pub fn check_readable(&self, stamp: Stamp) -> Result<()> {
        if self.trash.readable_from.is_none_or(|from| from <= stamp) {
            return Ok(());
        }
        let name = &self.table.name;
        Err(ErrorKind::SnapshotTooOld
            .error(format!("rows that table \"{name}\" had at the snapshot have been purged")))
    }

    /// Whether it was dropped, and is only remembered so that older snapshots can be refused.
    pub fn is_purged(&self) -> bool {
        self.dropped.is_some() && self.dropped <= self.trash.readable_from
    }

    pub(crate) fn trash_window(&mut self, stamp: Stamp, first: i64) {
        let Some(window) = self.windows.remove(&first) else { return };
        self.trash.dropped.remove(&window.id());
        self.trash.windows.insert(first, Expired { at: stamp, window });
        self.trash.changed = stamp;
    }

    pub(crate) fn restore_window(&mut self, stamp: Stamp, first: i64) {
        let Some(Expired { at, window }) = self.trash.windows.remove(&first) else { return };
        self.windows.insert(first, window);
        self.trash.window_absences.push((at..stamp, first));
        self.trash.changed = stamp;
    }

    /// Notes that stamps leap ahead, and keeps that from using up any grace period.
    pub(crate) fn skip(&mut self, from: Stamp, to: Stamp) {
        self.trash
            .spared
            .values_mut()
            .for_each(|until| until.0 = until.0.saturating_add(to.0 - from.0));
        match self.dropped.is_some() || self.trash.oldest_expiry().is_some() {
            true => self.trash.skipped.push(from..to),
            false => self.trash.skipped.clear(),
        }
    }

    /// Whether a window's grace period is over at the stamp `now`, whose `time` is that which retention goes by.
    fn is_overdue(&self, (expired, window): (Stamp, &Window), now: Stamp, time: i64) -> bool {
        self.trash.kept_until(expired, self.table.window_grace()) < now
            && !self.retains(window, time)
    }

    pub(crate) fn has_overdue_windows(&self, now: Stamp, time: i64) -> bool {
        self.trash.all().any(|(expired, window)| self.is_overdue((expired, window), now, time))
    }

    /// Forgets the windows whose grace period is over, and records that no snapshot needs.
    pub(crate) fn forget_overdue(&mut self, now: Stamp, time: i64) {
        let mut windows = std::mem::take(&mut self.trash.windows);
        let mut outdated = std::mem::take(&mut self.trash.outdated);
        windows.retain(|_, it| !self.is_overdue((it.at, &it.window), now, time));
        outdated.retain(|key, window| !self.is_overdue((key.1, window), now, time));
        let trash = &mut self.trash;
        (trash.windows, trash.outdated) = (windows, outdated);
        let left = BTreeSet::from_iter(trash.all().map(|it| it.1.id()));
        trash.dropped.retain(|id| left.contains(id));
        let oldest = trash.oldest_expiry();
        trash.former_columns.retain(|it| oldest.is_some_and(|oldest| oldest < it.0));
        trash.window_absences.retain(|(absence, _)| now.horizon() < absence.end);
        trash.table_absences.retain(|(absence, _)| now.horizon() < absence.end);
        trash.spared.retain(|_, until| now < *until);
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::TableChanges;

    use super::*;
    use crate::Change;
    use crate::example::{SECOND, TABLE, at, catalog_with_windows, create_table, seen_at};

    const DAY: i64 = 86_400;

    fn apply(catalog: &mut Catalog, second: i64, change: Change) {
        catalog.apply(at(second), &change).unwrap();
    }

    fn set_time(catalog: &mut Catalog, second: i64, time: i64) {
        apply(catalog, second, Change::SetTime(catalog.time.accepting(at(second), time * SECOND)));
        apply(catalog, second + 1, Change::Expire);
    }

    #[test]
    fn windows_come_back_with_the_right_time_and_every_snapshot_keeps_its_answer() {
        let mut catalog = catalog_with_windows(2);
        set_time(&mut catalog, 10, 100 * DAY);
        assert_eq!(catalog.trash().len(), 2);
        set_time(&mut catalog, 20, 20);
        assert!(catalog.trash().is_empty());
        set_time(&mut catalog, 30, 60);
        let seen = [10, 11, 19, 20, 31].map(|second| seen_at(&catalog, at(second)));
        assert_eq!(seen, [&[0, 1][..], &[], &[], &[0, 1], &[1]]);
    }

    #[test]
    fn a_restored_window_that_is_too_old_is_spared_for_a_grace_period() {
        let mut catalog = catalog_with_windows(1);
        apply(&mut catalog, 100, Change::Expire);
        apply(&mut catalog, 200, Change::RestoreWindows(TABLE));
        assert!(!catalog.has_anything_to_expire(at(199 + DAY)));
        assert!(catalog.has_anything_to_expire(at(200 + DAY)));
        apply(&mut catalog, 200 + DAY, Change::Expire);
        assert_eq!((seen_at(&catalog, at(200 + DAY)), catalog.trash().len()), (vec![], 1));
    }

    #[test]
    fn raising_the_retention_restores_the_windows_that_it_covers() {
        let mut catalog = catalog_with_windows(3);
        apply(&mut catalog, 100, Change::Expire);
        let retention = Some(Some(Duration::from_secs(100)));
        let changes = TableChanges { retention, ..TableChanges::default() };
        apply(&mut catalog, 101, Change::AlterTable(TABLE, changes));
        assert_eq!(seen_at(&catalog, at(101)), [1, 2]);
    }

    #[test]
    fn a_table_that_is_restored_under_another_name_keeps_its_old_one_for_older_snapshots() {
        let mut catalog = catalog_with_windows(1);
        apply(&mut catalog, 10, Change::DropTable(TABLE));
        apply(&mut catalog, 20, create_table("t", 1, None));
        let restore = |name: &str| Change::RestoreTable { table: TABLE, name: name.into() };
        assert_eq!(
            catalog.apply(at(25), &restore("t")).unwrap_err().kind,
            ErrorKind::DuplicateTable
        );
        apply(&mut catalog, 30, restore("old"));
        apply(&mut catalog, 31, restore("old"));

        let is_first = |name, second| catalog.table_at(name, at(second)).map(|it| it.id == TABLE);
        assert_eq!(
            [9, 10, 30].map(|second| is_first("t", second)),
            [Some(true), None, Some(false)]
        );
        assert_eq!([9, 29, 30].map(|second| is_first("old", second)), [None, None, Some(true)]);
        assert_eq!(catalog.tables[&TABLE].as_of(at(9)).table.name, "t");
    }

    #[test]
    fn a_snapshot_that_would_see_purged_rows_is_refused() {
        for change in [Change::Expire, Change::DropTable(TABLE)] {
            let mut catalog = catalog_with_windows(1);
            apply(&mut catalog, 100, change);
            let keys = catalog.trash().iter().map(TrashItem::key).collect();
            apply(&mut catalog, 101, Change::Purge(keys));
            assert_eq!((catalog.partitions().count(), catalog.trash().len()), (0, 0));
            let is_readable = |second| catalog.tables[&TABLE].check_readable(at(second)).is_ok();
            assert_eq!([99, 100].map(is_readable), [false, true]);
        }
    }

    #[test]
    fn a_purge_that_was_planned_before_a_restore_does_nothing() {
        let mut catalog = catalog_with_windows(1);
        apply(&mut catalog, 10, Change::DropTable(TABLE));
        let keys = catalog.trash().iter().map(TrashItem::key).collect();
        apply(&mut catalog, 11, Change::RestoreTable { table: TABLE, name: "t".into() });
        apply(&mut catalog, 12, Change::Purge(keys));
        assert_eq!(seen_at(&catalog, at(12)), [0]);
    }

    #[test]
    fn the_grace_period_goes_by_running_time_which_no_setting_of_the_time_shortens() {
        let mut catalog = catalog_with_windows(1);
        apply(&mut catalog, 10, Change::DropTable(TABLE));
        set_time(&mut catalog, 20, 100 * DAY);
        assert!(!catalog.has_anything_to_expire(at(10 + DAY)));
        assert_eq!(catalog.partitions().count(), 1);
        apply(&mut catalog, 11 + DAY, Change::Expire);
        assert!(catalog.tables.is_empty());
    }
}

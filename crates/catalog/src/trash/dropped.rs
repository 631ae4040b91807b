//! Windows that `drop_chunks` has put in the trash, whatever the retention, and emptied ones whose room was needed.
//!
//! Such a window is like an expired one, except that no retention brings it back or keeps it from being purged. The
//! table takes new rows for its time, and the window is then [outdated](super::outdated).

use std::sync::Arc;

use trefoil_model::{Error, ErrorKind, PartitionId, Result, Stamp, TableId, TimeRange, TimeSet};

use crate::retention::has_expired;
use crate::{Catalog, Partition, Phase, TableEntry, Transition, Window};

impl Catalog {
    /// What a write is told whose window of some time has left its table. If it was dropped, the write can open another.
    pub fn window_has_left(&self, table: TableId, time: TimeRange) -> Error {
        let now = self.time.for_retention(self.changed);
        match self.tables.get(&table).is_some_and(|it| !has_expired(&it.table, time, now)) {
            true => ErrorKind::Conflict
                .error("the window of some rows has been dropped meanwhile")
                .with_hint("Run the transaction again."),
            false => crate::window_has_expired(),
        }
    }

    /// Puts those of some windows in the trash that are still live.
    pub(crate) fn drop_windows(
        &mut self,
        stamp: Stamp,
        table: TableId,
        windows: &[PartitionId],
    ) -> Result<()> {
        let times = self.table_mut(table)?.times_of(windows);
        for id in Vec::from_iter(self.aggregates_of(table).map(|it| it.0.id)) {
            self.change_aggregate(id, |this, it| {
                let stale = this.unstored(id, &it.holdings.buckets_of(&times));
                it.holdings.hold_for_drop(stamp, &stale);
            });
        }
        let entry = Arc::make_mut(self.table_mut(table)?);
        let changed = entry.trash.changed.max(stamp);
        for first in Vec::from_iter(entry.windows_among(windows).map(|it| it.time.first)) {
            entry.trash_window(stamp, first);
        }
        // A transaction sees its own change at its snapshot, which may be old.
        entry.trash.changed = changed;
        entry.trash.dropped.extend(windows);
        self.reconcile_aggregates_of(stamp, table);
        Ok(())
    }

    /// Drops the empty windows that have stayed `closed`, and whose emptiness every aggregate has stored. Their buckets do not become final.
    pub(crate) fn end_windows(&mut self, stamp: Stamp, table: TableId, closed: &[Transition]) {
        let Some(entry) = self.tables.get(&table).filter(|it| it.dropped.is_none()) else { return };
        let is_closed = |it: &Arc<Partition>| {
            !matches!(it.phase, Phase::Open { .. }) && closed.contains(&it.to_closing())
        };
        let is_stored = |time: TimeRange| {
            let mut all = self.aggregates_of(table);
            all.all(|it| self.unstored(it.0.id, &it.1.buckets_of(&time.into())).is_empty())
        };
        let ending = entry.windows.values().filter(|it| it.partitions.iter().all(is_closed));
        let ids = Vec::from_iter(ending.filter(|it| is_stored(it.time)).map(|it| it.id()));
        let times = entry.times_of(&ids);
        for id in Vec::from_iter(self.aggregates_of(table).map(|it| it.0.id)) {
            self.change_aggregate(id, |_, it| it.holdings.lose_empty_windows(stamp, &times));
        }
        if !ids.is_empty() {
            self.drop_windows(stamp, table, &ids).expect("the table has just been found");
        }
    }
}

impl TableEntry {
    fn windows_among(&self, ids: &[PartitionId]) -> impl Iterator<Item = &Arc<Window>> {
        self.windows.values().filter(|it| ids.contains(&it.id()))
    }

    /// The times of those of some windows that are live.
    pub fn times_of(&self, windows: &[PartitionId]) -> TimeSet {
        self.windows_among(windows).map(|it| it.time).collect()
    }

    /// The times of the dropped windows that can return.
    pub(crate) fn dropped_times(&self) -> TimeSet {
        let all = self.trash.windows.values().map(|it| &it.window);
        all.filter(|it| self.trash.dropped.contains(&it.id())).map(|it| it.time).collect()
    }

    /// Whether a window in the trash would be live but for being there, at the time `now`.
    pub(crate) fn retains(&self, window: &Window, now: i64) -> bool {
        !has_expired(&self.table, window.time, now) && !self.trash.dropped.contains(&window.id())
    }

    /// Gets a dropped window out of the way of a new one.
    pub(crate) fn outdate_dropped(&mut self, time: TimeRange) {
        let dropped = self.trash.dropped.clone();
        self.outdate_windows(|it| it.time.overlaps(time) && dropped.contains(&it.id()));
    }
}

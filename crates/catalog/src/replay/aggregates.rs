//! What became of aggregates' buckets in formats 15 and 17.

use std::sync::Arc;

use trefoil_model::{Continuous, Holdings, Stamp, TableId, TimeRange, TimeSet};

use crate::{Catalog, TableEntry};

impl TableEntry {
    /// The times of its raw table's windows that an aggregate counts on. One in the trash keeps its outdated buckets
    /// so, for their windows to come back with it, unless a part of them is `emptied`.
    fn left_to_compute_from(&self, holdings: &Holdings, raw: &Self, emptied: &TimeSet) -> TimeSet {
        let whole =
            self.dropped.map(|_| holdings.renewable_from(&raw.all_times().without(emptied)));
        raw.live_times().iter().chain(whole.unwrap_or_default().iter()).collect()
    }
}

impl Catalog {
    /// Brings every aggregate in line with whatever has just been changed.
    pub(super) fn replay_aggregates(&mut self, stamp: Stamp) {
        if !self.replays_before(17) {
            self.match_columns(stamp);
            let missed = self.tables_at(stamp).filter_map(|it| self.missed_windows(it, stamp));
            for (raw, windows) in Vec::from_iter(missed) {
                let raw = self.tables.get_mut(&raw).expect("it has just been found");
                windows.iter().for_each(|&first| Arc::make_mut(raw).restore_window(stamp, first));
            }
        }
        let rules =
            if self.replays_before(17) { Self::reconcile_until_17 } else { Self::reconcile_17 };
        self.change_aggregates(|this, entry, it| rules(this, entry, it, stamp));
    }

    /// An aggregate's final buckets that may be revived, since its table has other windows for them.
    fn replaced_buckets(&self, id: TableId) -> TimeSet {
        let found = || {
            let entry = self.tables.get(&id)?;
            let Continuous { holdings, source, .. } =
                entry.table.continuous().filter(|it| it.is_following)?;
            let raw = self.tables.get(&(*source)?)?;
            Some(holdings.replaced_by(raw.id, &raw.live_times()))
        };
        found().unwrap_or_default()
    }

    /// Opens final buckets whose stored rows the raw rows gave at the stamp `read`.
    pub(crate) fn revive(&mut self, stamp: Stamp, id: TableId, read: Stamp, buckets: &TimeSet) {
        self.change_aggregate(id, |this, it| {
            if let Some(raw) = it.source.and_then(|id| this.tables.get(&id))
                && it.switched <= read
                && raw.check_readable(read).is_ok()
            {
                let buckets = buckets.intersect(&this.replaced_buckets(id));
                let expired = raw.as_of(read).live_times().without(&raw.live_times());
                let buckets = buckets.without(&it.holdings.buckets_of(&expired));
                it.holdings.revive(stamp, &buckets, &raw.live_times());
            }
        });
    }

    /// Keeps the buckets of some times final, for a deletion of all rows that a raw table has there in its trash.
    pub(crate) fn keep_final(&mut self, stamp: Stamp, raw: TableId, times: &TimeSet) {
        self.change_aggregates(|this, entry, it| {
            let is_away = entry.dropped.is_some() && it.source == Some(raw);
            if let Some(table) = this.tables.get(&raw).filter(|_| is_away) {
                let left = entry.left_to_compute_from(&it.holdings, table, times);
                it.holdings.lose_windows(stamp, raw, &left, &TimeSet::default());
            }
            it.holdings.forget_emptied(stamp, raw, times);
        });
    }

    /// If an aggregate has just come back to a table, the starts of the windows that it would have kept from expiring.
    fn missed_windows(&self, entry: &TableEntry, stamp: Stamp) -> Option<(TableId, Vec<i64>)> {
        let Continuous { holdings, source, switched, .. } =
            entry.table.continuous().filter(|it| !it.is_following)?;
        let raw = self.raw_table_of(&entry.table, stamp)?;
        let was_away = |expired| match source {
            Some(id) => *id == raw.id && *switched <= expired,
            None => entry.lineage.restored.is_some_and(|it| it.time <= self.time.at(expired)),
        };
        let writable = holdings.buckets_of(&self.accepted_times(&raw.table, stamp).into());
        let needed =
            self.retained_buckets(entry, stamp).without(&holdings.held().without(&writable));
        let is_missed = |&(time, expired): &(TimeRange, Stamp)| {
            was_away(expired) && !needed.intersect(&time.into()).is_empty()
        };
        Some((raw.id, raw.trash.expiries().filter(is_missed).map(|it| it.0.first).collect()))
    }

    /// Must come before a table is purged whole, after which nothing tells which of its windows had expired.
    pub(crate) fn give_up_expired_of(&mut self, raw: TableId) {
        let Some(live) = self.tables.get(&raw).map(|it| it.live_times()) else { return };
        let windows = |id| if id == raw { live.clone() } else { TimeSet::all() };
        self.change_aggregates(|this, _, it| it.holdings.forget_purged(this.changed, windows));
    }

    /// Runs once, as format 17 begins.
    pub(crate) fn upgrade_aggregates(&mut self, stamp: Stamp) {
        self.upgrade_columns();
        self.change_aggregates(|this, entry, aggregate| {
            let Some(raw) = aggregate.source.and_then(|id| this.tables.get(&id)) else { return };
            for (window, expired) in raw.trash.expiries() {
                aggregate.holdings.upgrade(raw.id, window, expired);
            }
            let (aside, purged) =
                (raw.trashed_times(), this.expired_buckets(raw, &aggregate.holdings, stamp));
            aggregate.holdings.upgrade_trashed(
                stamp,
                &entry.trashed_times(),
                (raw.id, &aside),
                &purged,
            );
        });
    }

    fn reconcile_17(&self, entry: &TableEntry, aggregate: &mut Continuous, stamp: Stamp) {
        if entry.restoring.is_some() {
            if entry.created == stamp {
                self.take_in(entry, aggregate);
            }
            return;
        }
        let Continuous { holdings, source, switched, is_following, .. } = aggregate;
        let raw = self.raw_table_of(&entry.table, stamp).filter(|_| entry.dropped.is_none());
        let is_another = raw.is_some_and(|it| *source != Some(it.id));
        // Writes to either table may have been missed or lost, so it trusts no bucket that can be computed again.
        let starts_over =
            raw.is_some() && (is_another || !*is_following || *switched < self.barrier());
        if starts_over {
            holdings.keep_former(stamp);
        }

        let trashed = entry.trashed_times();
        holdings.unshelve(stamp, &entry.live_times(), &trashed);
        let last = source.and_then(|id| self.tables.get(&id)).filter(|_| !is_another);
        let expired =
            raw.filter(|_| !starts_over).map(|raw| self.expired_buckets(raw, holdings, stamp));
        let left = last.map(|it| entry.left_to_compute_from(holdings, it, &TimeSet::default()));
        let left = left.unwrap_or_default();
        let windows = raw.map(|it| it.live_times()).unwrap_or_default();
        let former = source.unwrap_or(entry.id);
        holdings.lose_windows(stamp, former, &left, &expired.unwrap_or_default());
        // A table that has been purged whole opens no other windows, and a backup may have its own.
        holdings.forget_purged(stamp, |id| {
            let table = self.tables.get(&id).filter(|it| !it.is_purged() && id != entry.id);
            table.map_or_else(TimeSet::all, |it| it.all_times())
        });
        let retained = TimeRange { last: i64::MAX, ..self.accepted_times(&entry.table, stamp) };
        let kept = entry.all_times().iter().chain([retained]).collect();
        holdings.forget_unstored(&holdings.buckets_of(&kept), None);

        if starts_over || *is_following != raw.is_some() {
            (*switched, *is_following) = (stamp, raw.is_some());
        }
        let Some(raw) = raw else { return };
        if is_another {
            for former in holdings.former_tables() {
                let times = self.copied_times(aggregate, raw, former);
                aggregate.holdings.hand_over(former, raw.id, &times);
            }
        }
        aggregate.source = Some(raw.id);
        let holdings = &mut aggregate.holdings;
        let returned = holdings.returned(raw.id, &windows);
        holdings.thaw(stamp, &returned);
        holdings.shelve(stamp, &trashed);
        holdings.gain_windows(stamp, &windows);
        holdings.reopen(stamp, &if starts_over { TimeSet::all() } else { returned });
    }

    /// An aggregate from a backup may have another cluster's ids and stamps. Its buckets are known to come from
    /// the table that is restored with it, and from [its copies](super::copies).
    fn take_in(&self, entry: &TableEntry, aggregate: &mut Continuous) {
        let Continuous { holdings, source, switched, is_following, .. } = aggregate;
        let mut together = self.tables_of_restore(entry.request);
        *source = together.find(|it| entry.table.reads(&it.table.name)).map(|it| it.id);
        (*switched, *is_following) = Default::default();
        holdings.forget_purged(entry.created, |_| TimeSet::default());
        holdings.forget_stamps_below(Stamp(i64::MAX));
    }

    /// The rules by which logs from before format 17 are replayed.
    fn reconcile_until_17(&self, entry: &TableEntry, aggregate: &mut Continuous, stamp: Stamp) {
        let Continuous { holdings, source, switched, is_following, .. } = aggregate;
        if entry.restoring.is_some() {
            (*source, *switched, *is_following) = Default::default();
            return holdings.forget_stamps_below(Stamp(i64::MAX));
        }
        if let Some(raw) = source.and_then(|id| self.tables.get(&id)) {
            let restored = raw.trash.restored_at(stamp).filter_map(|first| raw.windows.get(&first));
            let restored = restored.map(|it| it.time).collect();
            holdings.thaw(stamp, &restored);
            holdings.reopen_until_17(stamp, &restored);
        }
        let raw = self.raw_table_of(&entry.table, stamp).filter(|_| entry.dropped.is_none());
        let Some(raw) = raw else {
            if std::mem::take(is_following) {
                *switched = stamp;
            }
            return;
        };
        let windows = raw.live_times();
        if !*is_following || *source != Some(raw.id) || *switched < self.barrier() {
            (*source, *switched, *is_following) = (Some(raw.id), stamp, true);
            holdings.keep_former(stamp);
            holdings.follow_times(stamp, &windows);
            holdings.reopen_until_17(stamp, &TimeSet::all());
        }
        let expired = entry.trash.expiries().filter(|it| it.1 == stamp);
        holdings.reopen_until_17(stamp, &expired.map(|it| it.0).collect());
        holdings.follow_times(stamp, &windows);
    }
}

//! Tells each aggregate's holdings, after every change, what has become of its windows and of its raw table's.
//!
//! An aggregate follows the table that it is [tied](crate::ties) to, also while either is in the trash. Without such
//! a table, all its stored buckets are final.

use trefoil_model::{Continuous, Holdings, Stamp, TableId, TimeRange, TimeSet};

use crate::{Catalog, Fix, TableEntry};

impl TableEntry {
    pub(crate) fn live_times(&self) -> TimeSet {
        self.windows.values().map(|it| it.time).collect()
    }

    /// The times of its windows that are live, or can return from the trash.
    pub(crate) fn all_times(&self) -> TimeSet {
        self.live_times().iter().chain(self.trashed_times().iter()).collect()
    }
}

impl Catalog {
    /// Brings every aggregate in line with whatever has just been changed.
    pub(crate) fn reconcile_aggregates(&mut self, stamp: Stamp) {
        self.change_aggregates(|this, entry, it| this.reconcile(entry, it, stamp));
    }

    /// The same for those of one table, so that a transaction sees what its own change means for them.
    pub(crate) fn reconcile_aggregates_of(&mut self, stamp: Stamp, raw: TableId) {
        for id in Vec::from_iter(self.aggregates_of(raw).map(|it| it.0.id)) {
            self.change_aggregate(id, |this, it| this.reconcile(&this.tables[&id], it, stamp));
        }
    }

    pub(crate) fn change_aggregates(
        &mut self,
        change: impl Fn(&Self, &TableEntry, &mut Continuous),
    ) {
        let aggregates = self.tables.values().filter(|it| it.table.continuous().is_some());
        for id in Vec::from_iter(aggregates.map(|it| it.id)) {
            self.change_aggregate(id, |this, it| change(this, &this.tables[&id], it));
        }
    }

    /// The buckets that lie wholly past a raw table's retention, and those of its dropped windows.
    pub(crate) fn expired_buckets(
        &self,
        raw: &TableEntry,
        holdings: &Holdings,
        stamp: Stamp,
    ) -> TimeSet {
        let last = self.accepted_times(&raw.table, stamp).first - 1;
        let past = holdings.buckets_within(TimeRange { last, ..TimeRange::default() });
        past.union(&holdings.buckets_of(&raw.dropped_times()))
    }

    fn reconcile(&self, entry: &TableEntry, aggregate: &mut Continuous, stamp: Stamp) {
        let Continuous { holdings, source, switched, is_following, policy_set, .. } = aggregate;
        if entry.restoring.is_some() {
            // One from a backup may have another cluster's ids and stamps, and a backup has no trash.
            if entry.created == stamp {
                (*source, *switched, *is_following, *policy_set) = Default::default();
                holdings.forget_purged(stamp, |_| TimeSet::default());
                holdings.forget_stamps_below(Stamp(i64::MAX));
            }
            return;
        }
        let raw = self.tied_table(entry).filter(|_| !entry.is_purged());
        // Writes to either table may have been missed or lost, so it trusts no bucket that can be computed again.
        let starts_over = raw.is_some() && (!*is_following || *switched < self.barrier());
        if starts_over {
            holdings.keep_former(stamp);
        }
        if starts_over || *is_following != raw.is_some() {
            (*switched, *is_following) = (stamp, raw.is_some());
        }
        *source = raw.map(|it| it.id).or(*source);

        let trashed = entry.trashed_times();
        holdings.unshelve(stamp, &entry.live_times(), &trashed);
        let windows = raw.map(|it| it.live_times()).unwrap_or_default();
        let expired =
            raw.filter(|_| !starts_over).map(|raw| self.expired_buckets(raw, holdings, stamp));
        let table = source.unwrap_or(entry.id);
        holdings.lose_windows(stamp, table, &windows, &expired.unwrap_or_default());
        holdings.forget_purged(stamp, |id| {
            raw.filter(|it| it.id == id).map(|it| it.all_times()).unwrap_or_default()
        });
        holdings.forget_needless_groups(stamp);
        let retained = TimeRange { last: i64::MAX, ..self.accepted_times(&entry.table, stamp) };
        let kept = entry.all_times().iter().chain([retained]).collect();
        holdings.forget_unstored(
            &holdings.buckets_of(&kept),
            self.has(Fix::KEPT_GROUPS).then_some(stamp),
        );

        let Some(raw) = raw else { return };
        let returned = holdings.returned(raw.id, &windows);
        holdings.thaw(stamp, &returned);
        holdings.shelve(stamp, &trashed);
        holdings.gain_windows(stamp, &windows);
        holdings.reopen(stamp, &if starts_over { TimeSet::all() } else { returned });
    }
}

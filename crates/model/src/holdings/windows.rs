//! What becomes of the buckets as windows come and go, be they the raw table's or the aggregate's own.
//!
//! A table's windows never overlap, those that can return from its trash included, and the holdings hear of every change of the catalog.
//! So a table and a time name one window for as long as that exists, and no later window can pass for it.

use std::collections::BTreeSet;

use super::{Bucket, Holdings, LONG_AGO, MANY_PIECES, Raw};
use crate::{Stamp, TableId, TimeRange, TimeSet};

impl Holdings {
    pub(super) fn raw_times(&self, state: Raw) -> TimeSet {
        self.raw.times_where(|it| it.0 == state)
    }

    /// Takes note of those among the raw table's windows that are new.
    pub fn gain_windows(&mut self, stamp: Stamp, windows: &TimeSet) {
        self.gain_windows_as(stamp, windows, Bucket::Outdated);
    }

    pub(super) fn gain_windows_as(&mut self, stamp: Stamp, windows: &TimeSet, state: Bucket) {
        let new = windows.intersect(&self.raw_times(Raw::Absent));
        if !new.is_empty() {
            self.raw.update(&new, |_| (Raw::Kept, LONG_AGO));
            // Its writes would otherwise reopen it a bucket at a time.
            self.reopen_as(stamp, &new, state);
            self.note_change(stamp);
        }
    }

    /// Takes note that only these windows of a table are `left` to compute from. The others' buckets become final
    /// if they are stored. So do those that have `expired`, or they would be computed from a part of their rows.
    /// An outdated one keeps what it has, unless this table has a window to compute it from.
    pub fn lose_windows(
        &mut self,
        stamp: Stamp,
        table: TableId,
        left: &TimeSet,
        expired: &TimeSet,
    ) {
        let lost = self.raw_times(Raw::Kept).without(left);
        if lost.is_empty() {
            return;
        }
        let buckets = self.buckets_of(&lost);
        let outdated = self.to_renew_in(&TimeSet::all());
        let outdated = outdated.intersect(&buckets).without(&self.buckets_of(left));
        if !outdated.is_empty() {
            self.keep_former(stamp);
            self.step(stamp, &outdated, |_| true, Bucket::Held);
        }
        self.step(stamp, &buckets, |it| it == Bucket::Shelved, Bucket::Held);
        self.step(stamp, &buckets, |it| matches!(it, Bucket::Filling(_)), Bucket::Outdated);
        let finals = lost.intersect(&self.held().iter().chain(expired.iter()).collect());
        self.raw.update(&lost, |_| (Raw::Absent, stamp));
        self.raw.update(&finals, |_| (Raw::Aside(table), stamp));
        self.note_change(stamp);
    }

    /// Holds some buckets as they were last stored, since their raw windows are being dropped. They were right
    /// until the same commit deleted some of their rows.
    pub fn hold_for_drop(&mut self, stamp: Stamp, buckets: &TimeSet) {
        let buckets = buckets.intersect(&self.live());
        self.step(
            stamp,
            &buckets,
            |it| matches!(it, Bucket::Outdated | Bucket::Filling(_)),
            Bucket::Held,
        );
    }

    /// Takes note that the raw table's windows of some times have gone, and had no rows.
    pub fn lose_empty_windows(&mut self, stamp: Stamp, times: &TimeSet) {
        let lost = times.intersect(&self.raw_times(Raw::Kept));
        if !lost.is_empty() {
            self.raw.update(&lost, |_| (Raw::Absent, stamp));
            self.note_change(stamp);
        }
    }

    /// The tables whose windows final buckets are known to come from.
    pub fn former_tables(&self) -> BTreeSet<TableId> {
        let table = |(_, (raw, _))| if let Raw::Aside(id) = raw { Some(id) } else { None };
        self.raw.within(TimeRange::default()).filter_map(table).collect()
    }

    /// Lets the buckets take rows again of which nothing is left: no raw row, and no stored one at the `kept` times.
    /// Since format 20 it has the change's `stamp`, so that a snapshot which still sees a window of one computes nothing from that.
    pub fn forget_unstored(&mut self, kept: &TimeSet, stamp: Option<Stamp>) {
        let unstored = self.raw_times(Raw::Gone).without(&self.held().intersect(kept));
        if !unstored.is_empty() {
            let others = self.raw.times_where(|it| matches!(it.0, Raw::Kept | Raw::Aside(_)));
            let empty = unstored.without(&self.buckets_of(&others));
            if let Some(stamp) = stamp {
                let lately =
                    self.raw.times_where(|it| it.0 == Raw::Absent && it.1 > stamp.horizon());
                if !self.buckets_of(&empty).intersect(&lately).is_empty() {
                    self.keep_former(stamp);
                }
            }
            self.raw.update(&empty, |(_, since)| (Raw::Absent, since));
        }
    }

    /// Gives up the windows that have been purged, given the times of all that each table has, in its trash or not.
    pub fn forget_purged(&mut self, stamp: Stamp, windows_of: impl Fn(TableId) -> TimeSet) {
        for id in self.former_tables() {
            let purged = self.raw_times(Raw::Aside(id)).without(&windows_of(id));
            self.forget_emptied(stamp, id, &purged);
        }
    }

    /// Gives up some times of a table's expired windows, whose buckets then stay final if those come back.
    pub fn forget_emptied(&mut self, stamp: Stamp, table: TableId, times: &TimeSet) {
        let emptied = self.returned(table, times);
        if !emptied.is_empty() {
            self.raw.update(&emptied, |(_, since)| (Raw::Gone, since));
            self.bridge_gaps(stamp);
            self.note_change(stamp);
        }
    }

    /// Keeps a sparse history from growing without bound, by making empty buckets between purged windows final.
    pub(super) fn bridge_gaps(&mut self, stamp: Stamp) {
        let aside = self.raw.times_where(|it| matches!(it.0, Raw::Aside(_)));
        let (gone, empty) = (self.raw_times(Raw::Gone), self.deletable().without(&aside));
        let is_empty = |gap| TimeSet::from(gap).without(&empty).is_empty();
        let bridges = gone.coarsened(MANY_PIECES / 2, is_empty).without(&gone);
        self.raw.update(&bridges, |_| (Raw::Gone, stamp));
    }

    /// Those of a table's windows that final buckets were computed from.
    pub fn returned(&self, table: TableId, windows: &TimeSet) -> TimeSet {
        windows.intersect(&self.raw_times(Raw::Aside(table)))
    }

    /// Opens the bucket of a time and all later ones, even if they are final. Their stored rows no longer count.
    pub fn recompute_from(&mut self, stamp: Stamp, time: i64) {
        let later = self.buckets_of(&TimeRange { first: time, last: i64::MAX }.into());
        let buckets = later.without(&self.live());
        self.thaw(stamp, &buckets);
        self.step(stamp, &buckets, |_| true, Bucket::Open);
        self.release_groups(stamp, &later);
    }

    /// Takes note that the rows of these times are back. Their buckets must then be [reopened](Self::reopen).
    pub fn thaw(&mut self, stamp: Stamp, times: &TimeSet) {
        if !times.is_empty() {
            self.keep_former(stamp);
            self.raw.update(times, |_| (Raw::Kept, LONG_AGO));
        }
    }

    /// A bucket's rows lie in the window that has its start.
    pub fn stored_in(&self, windows: &TimeSet) -> TimeSet {
        let from = |first| self.buckets_within(TimeRange { first, last: i64::MAX });
        let own = |it: TimeRange| self.buckets_of(&it.into()).intersect(&from(it.first)).hull();
        windows.iter().filter_map(own).collect()
    }

    /// Takes note that these of the aggregate's own windows are in its trash.
    pub fn shelve(&mut self, stamp: Stamp, trashed: &TimeSet) {
        let buckets = self.stored_in(trashed).without(&self.finals());
        self.step(stamp, &buckets, |it| it == Bucket::Held, Bucket::Shelved);
        self.step(stamp, &buckets, |it| matches!(it, Bucket::Filling(_)), Bucket::Open);
    }

    /// Takes note of its own windows that are no longer `trashed`, but `live` again or purged.
    pub fn unshelve(&mut self, stamp: Stamp, live: &TimeSet, trashed: &TimeSet) {
        self.step(stamp, &self.stored_in(live), |it| it == Bucket::Shelved, Bucket::Held);
        let others = TimeSet::all().without(&self.stored_in(trashed));
        self.step(stamp, &others, |it| it == Bucket::Shelved, Bucket::Open);
    }

    /// The buckets of these of its own windows that were stored, and must be again.
    pub fn to_renew_in(&self, windows: &TimeSet) -> TimeSet {
        let begun =
            self.buckets.times_where(|it| matches!(it.0, Bucket::Outdated | Bucket::Filling(_)));
        self.stored_in(windows).intersect(&begun)
    }

    /// The buckets for which these of its own windows do not have the right rows.
    pub fn outdated_in(&self, windows: &TimeSet) -> TimeSet {
        let right = self.buckets.times_where(|it| matches!(it.0, Bucket::Held | Bucket::Shelved));
        self.stored_in(windows).without(&right)
    }
}

//! What becomes of the buckets as windows come and go, be they the raw table's or the aggregate's own.
//!
//! A table's windows never overlap, those in its trash included, and the holdings hear of every change of the catalog.
//! So a table and a time name one window for as long as that exists, and no later window can pass for it.

use std::collections::BTreeSet;

use super::{Bucket, Holdings, LONG_AGO, MANY_PIECES, Raw};
use crate::{Stamp, TableId, TimeRange, TimeSet};

impl Holdings {
    fn raw_times(&self, state: Raw) -> TimeSet {
        self.raw.times_where(|it| it.0 == state)
    }

    /// Takes note of those among the raw table's windows that are new.
    pub fn gain_windows(&mut self, stamp: Stamp, windows: &TimeSet) {
        self.gain_windows_as(stamp, windows, Bucket::Outdated);
    }

    fn gain_windows_as(&mut self, stamp: Stamp, windows: &TimeSet, state: Bucket) {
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

    /// The times of the outdated buckets that these windows cover whole. A gap may be a window that has been purged.
    pub fn renewable_from(&self, windows: &TimeSet) -> TimeSet {
        let incomplete =
            self.buckets_of(&TimeSet::all().without(&self.raw_times(Raw::Kept).intersect(windows)));
        self.to_renew_in(&TimeSet::all()).without(&incomplete)
    }

    /// The tables whose windows final buckets are known to come from.
    pub fn former_tables(&self) -> BTreeSet<TableId> {
        let table = |(_, (raw, _))| if let Raw::Aside(id) = raw { Some(id) } else { None };
        self.raw.within(TimeRange::default()).filter_map(table).collect()
    }

    /// Takes note that another table has the windows that a `former` one had at some times.
    pub fn hand_over(&mut self, former: TableId, to: TableId, times: &TimeSet) {
        let times = self.returned(former, times);
        self.raw.update(&times, |(_, since)| (Raw::Aside(to), since));
    }

    /// Lets the buckets take rows again of which nothing is left: no raw row, and no stored one at the `kept` times.
    pub fn forget_unstored(&mut self, kept: &TimeSet) {
        let unstored = self.raw_times(Raw::Gone).without(&self.held().intersect(kept));
        if !unstored.is_empty() {
            let others = self.raw.times_where(|it| matches!(it.0, Raw::Kept | Raw::Aside(_)));
            let empty = unstored.without(&self.buckets_of(&others));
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
    fn bridge_gaps(&mut self, stamp: Stamp) {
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

    /// The final buckets for which a table's windows stand in the place of all that have expired.
    /// Only their rows can tell whether the buckets can be computed again.
    pub fn replaced_by(&self, table: TableId, windows: &TimeSet) -> TimeSet {
        let expired = self.raw.times_where(|it| [Raw::Gone, Raw::Aside(table)].contains(&it.0));
        self.finals().without(&self.buckets_of(&expired.without(windows)))
    }

    /// Opens final buckets, whose rows are all in these windows.
    pub fn revive(&mut self, stamp: Stamp, buckets: &TimeSet, windows: &TimeSet) {
        self.thaw(stamp, buckets);
        self.raw.update(&buckets.without(windows), |_| (Raw::Absent, stamp));
        self.reopen(stamp, &buckets.intersect(windows));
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

/// Before format 17 the holdings knew only the times of windows. These rules are part of that format.
impl Holdings {
    /// Opens the buckets of some times, and forgets that they were stored.
    pub fn reopen_until_17(&mut self, stamp: Stamp, times: &TimeSet) {
        self.reopen_as(stamp, times, Bucket::Open);
    }

    /// Takes note of its own windows that are in the trash as format 17 begins. Their buckets were opened, and so did
    /// not become final when raw windows expired. Those are `aside` in a table's trash, or were at the `purged` times.
    pub fn upgrade_trashed(
        &mut self,
        stamp: Stamp,
        trashed: &TimeSet,
        (table, aside): (TableId, &TimeSet),
        purged: &TimeSet,
    ) {
        let lost = self
            .stored_in(trashed)
            .without(&self.settled())
            .intersect(&self.raw_times(Raw::Absent));
        if !lost.is_empty() {
            self.keep_former(stamp);
            self.raw.update(&lost.intersect(purged).without(&self.live()), |_| (Raw::Gone, stamp));
            self.raw.update(&lost.intersect(aside), |_| (Raw::Aside(table), stamp));
            let buckets = self.buckets_of(&lost).intersect(&self.finals());
            self.step(stamp, &buckets, |_| true, Bucket::Held);
        }
    }

    /// Takes note of the times for which the raw table now has windows.
    pub fn follow_times(&mut self, stamp: Stamp, windows: &TimeSet) {
        let lost = self.raw_times(Raw::Kept).without(windows);
        if lost.is_empty() && windows.intersect(&self.raw_times(Raw::Absent)).is_empty() {
            return;
        }
        self.gain_windows_as(stamp, windows, Bucket::Open);
        self.raw.update(&lost, |_| (Raw::Absent, stamp));
        self.raw.update(&lost.intersect(&self.held()), |_| (Raw::Gone, stamp));
        self.bridge_gaps(stamp);
        self.note_change(stamp);
    }

    /// Takes note of a raw window that is in the trash as format 17 begins. One that may have `expired` after its
    /// buckets became final need not be the one that they came from, so its rows are compared if it comes back.
    pub fn upgrade(&mut self, table: TableId, window: TimeRange, expired: Stamp) {
        self.raw.update(&window.into(), |it| match it {
            (Raw::Gone, since) if expired <= since => (Raw::Aside(table), since),
            other => other,
        });
    }
}

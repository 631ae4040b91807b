//! The steps that only the catalog's logs from before format 18 take.

use super::{Bucket, Holdings, Raw};
use crate::{Stamp, TableId, TimeRange, TimeSet};

/// In format 17 an aggregate went on to any table that had the name of its own.
impl Holdings {
    /// The times of the outdated buckets that these windows cover whole. A gap may be a window that has been purged.
    pub fn renewable_from(&self, windows: &TimeSet) -> TimeSet {
        let incomplete =
            self.buckets_of(&TimeSet::all().without(&self.raw_times(Raw::Kept).intersect(windows)));
        self.to_renew_in(&TimeSet::all()).without(&incomplete)
    }

    /// Takes note that another table has the windows that a `former` one had at some times.
    pub fn hand_over(&mut self, former: TableId, to: TableId, times: &TimeSet) {
        let times = self.returned(former, times);
        self.raw.update(&times, |(_, since)| (Raw::Aside(to), since));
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

    /// Has all live buckets computed again. Whatever is stored for one counts until then, should its table go.
    pub fn outdate_live(&mut self, stamp: Stamp) {
        self.step(stamp, &self.live(), |_| true, Bucket::Outdated);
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

//! The groups that an aggregate keeps as they were stored, in buckets whose other groups go on following the raw rows.
//!
//! A kept group is never computed, so it takes no rows. A job that stores its bucket again copies it.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Bucket, Holdings, LONG_AGO, Raw};
use crate::timeline::Timeline;
use crate::{Stamp, Tag, TagSet, TimeSet};

/// What an entry, a range of time and an end of a range of tags are taken to add to the catalog.
const ENTRY_BYTES: usize = 512;
const RANGE_BYTES: usize = 32;
const BOUND_BYTES: usize = 12;

/// Those groups of an aggregate that have one of some values in each of some keys. The default is all groups.
///
/// The keys are named by their positions in the aggregate, which stay the same whichever table it follows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Groups(pub BTreeMap<usize, TagSet>);

impl Groups {
    /// About what their values add to the catalog.
    pub fn bytes(&self) -> usize {
        let of_bound = |bound: &Bound<Tag>| match bound {
            Bound::Included(Tag::Text(text)) | Bound::Excluded(Tag::Text(text)) => text.len(),
            _ => 0,
        };
        let ranges = self.0.values().flat_map(|it| &it.0);
        ranges.map(|(low, high)| 2 * BOUND_BYTES + of_bound(low) + of_bound(high)).sum()
    }
}

/// Some groups, and since when they have been kept in each bucket.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Kept {
    groups: Arc<Groups>,
    since: Timeline<Option<Stamp>>,
}

impl Kept {
    fn buckets(&self) -> TimeSet {
        self.since.times_where(|it| it.is_some())
    }
}

impl Holdings {
    /// The groups that are kept, each with its buckets. None is all groups, since that is a state of the bucket.
    pub fn kept_groups(&self) -> impl Iterator<Item = (&Arc<Groups>, TimeSet)> {
        self.groups.iter().map(|it| (&it.groups, it.buckets()))
    }

    /// The buckets that have such groups.
    pub fn partly_kept(&self) -> TimeSet {
        self.partly_kept_after(Stamp(i64::MIN))
    }

    fn partly_kept_after(&self, stamp: Stamp) -> TimeSet {
        let each = self.groups.iter().map(|it| it.since.times_where(|since| since > Some(stamp)));
        Vec::from_iter(each).iter().flat_map(TimeSet::iter).collect()
    }

    /// The buckets of which some or all groups cannot be computed again.
    pub fn frozen(&self) -> TimeSet {
        self.finals().union(&self.partly_kept())
    }

    /// Those of them that may have had another group frozen after a stamp.
    pub fn frozen_after(&self, stamp: Stamp) -> TimeSet {
        let is_later = |since| since > stamp || !self.remembers(stamp);
        let expired = self.raw.times_where(|(raw, since)| raw.is_final() && is_later(since));
        let kept = self.buckets.times_where(|it| it.0 == Bucket::Kept && is_later(it.1));
        self.buckets_of(&expired).union(&kept).union(&self.partly_kept_after(stamp))
    }

    /// The buckets that are computed from the raw rows, or will be once expired windows return.
    pub fn keepable(&self) -> TimeSet {
        let never = self.purged().union(&self.wholly_kept());
        self.live().union(&self.expired()).without(&never)
    }

    /// The buckets that have lost a raw window for good.
    fn purged(&self) -> TimeSet {
        self.buckets_of(&self.raw_times(Raw::Gone))
    }

    /// About what the catalog would hold for kept groups, if these were added.
    pub fn bytes_with(&self, more: &[(Groups, TimeSet)]) -> usize {
        let own = |it: &Kept| ENTRY_BYTES + it.groups.bytes() + RANGE_BYTES * it.since.pieces();
        let added = |(groups, buckets): &(Groups, TimeSet)| {
            let is_new = self.groups.iter().all(|it| *it.groups != *groups);
            usize::from(is_new) * (ENTRY_BYTES + groups.bytes())
                + 2 * RANGE_BYTES * buckets.iter().len()
        };
        self.groups.iter().map(own).chain(more.iter().map(added)).sum()
    }

    /// Has some groups of some buckets stay as they are stored, whatever becomes of their raw rows.
    pub fn keep_groups(&mut self, stamp: Stamp, groups: &Groups, buckets: &TimeSet) {
        let buckets = buckets.intersect(&self.keepable());
        if groups.0.is_empty() {
            if !buckets.intersect(&self.expired()).is_empty() {
                self.keep_former(stamp);
            }
            return self.step(stamp, &buckets, |_| true, Bucket::Kept);
        }
        if buckets.is_empty() {
            return;
        }
        let all = Arc::make_mut(&mut self.groups);
        let at = all.iter().position(|it| *it.groups == *groups).unwrap_or_else(|| {
            all.push(Kept { groups: groups.clone().into(), since: Timeline::always(None) });
            all.len() - 1
        });
        all[at].since.update(&buckets, |since| since.or(Some(stamp)));
        self.note_change(stamp);
    }

    /// Has the kept groups of some buckets computed again.
    pub(super) fn release_groups(&mut self, stamp: Stamp, buckets: &TimeSet) {
        let buckets = buckets.intersect(&self.partly_kept());
        if !buckets.is_empty() {
            self.keep_former(stamp);
            self.date_groups(&buckets, |_| None);
            self.reopen(stamp, &buckets);
        }
    }

    /// Forgets the kept groups of buckets that are final for good, once no snapshot can see them live.
    pub fn forget_needless_groups(&mut self, stamp: Stamp) {
        if !self.groups.is_empty() {
            let long_ago = stamp.horizon().horizon();
            let gone = self.raw.times_where(|(raw, since)| raw == Raw::Gone && since < long_ago);
            self.date_groups(&self.buckets_of(&gone), |_| None);
        }
    }

    /// Forgets the groups that were kept after a stamp.
    pub(super) fn rewind_groups(&mut self, stamp: Stamp) {
        self.date_groups(&TimeSet::all(), |since| Some(since).filter(|&it| it <= stamp));
    }

    /// Gives all that was kept before a stamp the latest such stamp, so that a transaction of any age can tell what it has missed.
    pub(super) fn merge_stamps_of_groups(&mut self, below: Stamp) {
        let all = self.groups.iter().flat_map(|it| it.since.within(Default::default()));
        let latest = all.filter_map(|it| it.1).filter(|&it| it < below).max();
        // Another cluster's stamps say nothing here.
        let latest = latest.filter(|_| below < Stamp(i64::MAX)).unwrap_or(LONG_AGO);
        self.date_groups(&TimeSet::all(), |since| Some(if since < below { latest } else { since }));
    }

    fn date_groups(&mut self, buckets: &TimeSet, change: impl Fn(Stamp) -> Option<Stamp>) {
        if self.groups.is_empty() {
            return;
        }
        let mut all = Vec::clone(&self.groups);
        all.iter_mut().for_each(|it| it.since.update(buckets, |since| since.and_then(&change)));
        all.retain(|it| !it.buckets().is_empty());
        if all != *self.groups {
            self.groups = all.into();
        }
    }
}

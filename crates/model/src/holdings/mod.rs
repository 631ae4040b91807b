//! Which of its buckets a continuous aggregate holds in its own partitions.
//!
//! ```text
//!         begin              finish               its rows expire
//!   Open ───────▶ Filling ───────────▶ Held ─────────────────────▶ final
//!     ▲              │                  │                            │
//!     └──────────────┴──────────────────┘ a write is about to come   │
//!     └──────────────────────────────────────────────────────────────┘ its rows are restored
//! ```
//!
//! A query reads the held buckets from the aggregate's partitions, and computes the others from the raw rows.
//! Each step is a change of the catalog, and so has a stamp. A write to the raw table is logged only if its buckets
//! were open at its own stamp. So the raw rows of a bucket that is held have not changed since its filling began.
//! Whatever is stored for an open bucket is read only if it has no raw table, and the next filling replaces it.
//!
//! A final bucket is never filled. It is opened only when the very windows that it was computed from are back, or
//! when a user asks for that. A bucket is also final while it is *kept* through a deletion of its raw rows.
//! Mostly just some of its [groups] are kept. A group that is final or kept is *frozen*, and takes no rows.

mod groups;
mod replay;
mod windows;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::groups::Groups;
use crate::timeline::Timeline;
use crate::{Buckets, Stamp, TableId, TimeRange, TimeSet};

/// Stands for any stamp that is far below the horizon, so that neighbouring pieces become one.
const LONG_AGO: Stamp = Stamp(0);
/// Beyond this many pieces, a timeline gives up detail.
const MANY_PIECES: usize = 1024;
/// A query computes at most about so many separate ranges.
const MAX_COMPUTED: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Bucket {
    Open,
    /// By the job that has drawn this number.
    Filling(u64),
    Held,
    /// Stored and right, but in a window that is in the aggregate's trash.
    Shelved,
    /// Open, but with the rows that were last stored, which count if its raw rows go.
    Outdated,
    /// Stored, and to stay so although raw rows have been deleted or its own have been corrected.
    Kept,
}

impl Bucket {
    fn is_open(self) -> bool {
        matches!(self, Self::Open | Self::Outdated)
    }
}

/// What has become of the raw table's windows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Raw {
    Kept,
    Absent,
    /// They are lost for good, which makes their buckets final. Before format 17, they may be in the trash.
    Gone,
    /// Their buckets are final, but they can return from this table's trash.
    Aside(TableId),
}

impl Raw {
    fn is_final(self) -> bool {
        matches!(self, Self::Gone | Self::Aside(_))
    }
}

/// The state of every bucket. Each state comes with the stamp since which it has lasted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    /// The buckets.
    pub grid: Buckets,
    buckets: Timeline<(Bucket, Stamp)>,
    raw: Timeline<(Raw, Stamp)>,
    /// The stamp of the last change.
    changed: Stamp,
    /// What it was until each of the rare changes after which an earlier snapshot cannot turn to the raw rows instead.
    former: Vec<(Stamp, Holdings)>,
    #[serde(default, deserialize_with = "crate::format::since_18")]
    groups: Arc<Vec<groups::Kept>>,
}

impl Holdings {
    /// It holds nothing, and takes the raw table to have rows at any time.
    pub fn new(grid: Buckets) -> Self {
        let buckets = Timeline::always((Bucket::Open, LONG_AGO));
        let raw = Timeline::always((Raw::Kept, LONG_AGO));
        Self { grid, buckets, raw, changed: LONG_AGO, former: Vec::new(), groups: Arc::default() }
    }

    /// The buckets that have any of these times.
    pub fn buckets_of(&self, times: &TimeSet) -> TimeSet {
        let widened = |TimeRange { first, last }| TimeRange {
            first: self.grid.bucket(first).first,
            last: self.grid.bucket(last).last,
        };
        times.iter().map(widened).collect()
    }

    /// The buckets that have no other times than these.
    pub fn buckets_within(&self, time: TimeRange) -> TimeSet {
        let time = TimeSet::from(time);
        time.without(&self.buckets_of(&TimeSet::all().without(&time)))
    }

    /// The buckets that are stored, and right or final.
    pub fn held(&self) -> TimeSet {
        self.buckets.times_where(|it| matches!(it.0, Bucket::Held | Bucket::Kept))
    }

    /// The same, with those that wait in the aggregate's own trash.
    pub fn right(&self) -> TimeSet {
        self.held().union(&self.buckets.times_where(|it| it.0 == Bucket::Shelved))
    }

    /// The buckets that are stored, though a write may have come since.
    pub fn last_stored(&self) -> TimeSet {
        self.buckets.times_where(|it| !matches!(it.0, Bucket::Open | Bucket::Shelved))
    }

    /// The buckets that can no longer be computed, since some of their raw rows have expired.
    pub fn expired(&self) -> TimeSet {
        self.buckets_of(&self.raw.times_where(|it| it.0.is_final()))
    }

    /// The buckets that follow no write: the [expired](Self::expired) ones, and those that are [kept](Self::keep).
    pub fn finals(&self) -> TimeSet {
        self.expired().union(&self.wholly_kept())
    }

    fn wholly_kept(&self) -> TimeSet {
        self.buckets.times_where(|it| it.0 == Bucket::Kept)
    }

    /// The buckets that no job need store, or can.
    pub fn settled(&self) -> TimeSet {
        self.held().iter().chain(self.finals().iter()).collect()
    }

    /// The buckets that are computed from raw rows, or could be.
    pub fn live(&self) -> TimeSet {
        self.buckets_of(&self.raw.times_where(|it| it.0 == Raw::Kept)).without(&self.finals())
    }

    /// The buckets that clients may delete: the final ones, and empty ones among them.
    pub fn deletable(&self) -> TimeSet {
        self.held().without(&self.live())
    }

    /// The buckets that a query reads as they are stored, and those that it computes.
    pub fn stored_and_computed(&self) -> (TimeSet, TimeSet) {
        let (held, finals) = (self.held(), self.finals());
        let avoids =
            |times: &TimeSet, gap: TimeRange| TimeSet::from(gap).intersect(times).is_empty();
        let computed = self.live().without(&held);
        let computed = computed.coarsened(1, |gap| avoids(&held, gap) && avoids(&finals, gap));
        let computed = computed.coarsened(MAX_COMPUTED, |gap| avoids(&finals, gap));
        (held.without(&computed), computed)
    }

    /// The same, for a query that sees changes to the raw rows at these times which are not saved yet.
    pub fn stored_and_computed_with(&self, changed: &TimeSet) -> (TimeSet, TimeSet) {
        let ((stored, computed), finals) = (self.stored_and_computed(), self.finals());
        let changed = self.buckets_of(&changed.coarsened(MAX_COMPUTED, |_| true)).without(&finals);
        (stored.without(&changed), computed.iter().chain(changed.iter()).collect())
    }

    /// The buckets that are not settled, and have been left alone since this stamp.
    pub fn waiting_since(&self, stamp: Stamp) -> TimeSet {
        self.buckets.times_where(|it| it.1 <= stamp).without(&self.settled())
    }

    /// What a snapshot at `stamp` may go by, if that is not this itself.
    pub fn as_of(&self, stamp: Stamp) -> Option<Self> {
        (stamp < self.changed).then_some(())?;
        let later = self.former.iter().find(|it| stamp < it.0).map_or(self, |it| &it.1);
        let (mut then, all) = (later.without_history(), &TimeSet::all());
        // Whatever was stored for such a bucket then must count in a backup that is restored without the raw table.
        then.buckets.update(all, |(state, since)| match state {
            _ if since <= stamp => (state, since),
            Bucket::Open => (Bucket::Open, LONG_AGO),
            _ => (Bucket::Outdated, LONG_AGO),
        });
        then.raw.update(all, |it| if it.1 > stamp { (Raw::Kept, LONG_AGO) } else { it });
        then.rewind_groups(stamp);
        Some(then)
    }

    fn without_history(&self) -> Self {
        Self {
            buckets: self.buckets.clone(),
            raw: self.raw.clone(),
            groups: self.groups.clone(),
            ..Self::new(self.grid.clone())
        }
    }

    /// Whether it still knows which of its states began before `stamp`.
    fn remembers(&self, stamp: Stamp) -> bool {
        stamp > self.changed.horizon()
    }

    /// Whether a write to the raw rows of these times may have this stamp, by holdings that have every change below it.
    /// Being open now is not enough, since a query in between may have read a bucket as held.
    pub fn was_open_at(&self, times: &TimeSet, stamp: Stamp) -> bool {
        let is_open = |(_, (state, since))| {
            (Bucket::is_open(state) || state == Bucket::Kept) && since < stamp
        };
        let are_open = |it: &TimeSet| it.iter().flat_map(|it| self.buckets.within(it)).all(is_open);
        let gone = || self.raw.times_where(|(raw, since)| raw.is_final() && since < stamp);
        self.remembers(stamp)
            && (are_open(times) || are_open(&times.without(&self.buckets_of(&gone()))))
    }

    /// Those of some times that must be [reopened](Self::reopen) before they are written.
    pub fn closed_among(&self, times: &TimeSet) -> TimeSet {
        times.without(&self.buckets.times_where(|it| it.0.is_open())).without(&self.finals())
    }

    /// Whether a deletion from its own partitions may have this stamp, given the one at which it was worked out.
    /// That keeps a client's late deletion from buckets that have become live again.
    pub fn may_delete(&self, times: &TimeSet, read: Stamp, stamp: Stamp) -> bool {
        let is_free = |(state, since)| match state {
            Bucket::Open | Bucket::Outdated => since < stamp,
            Bucket::Filling(_) => since < read,
            Bucket::Held | Bucket::Shelved | Bucket::Kept => false,
        };
        let others = times.without(&self.buckets.times_where(is_free));
        let are_final =
            |it: &Self| others.without(&it.deletable().union(&it.partly_kept())).is_empty();
        self.remembers(read) && are_final(self) && self.as_of(read).iter().all(are_final)
    }

    /// Whether a job still has all the buckets of some time, so that their raw rows are as they were when it began.
    pub fn is_filled_by(&self, job: u64, time: TimeRange) -> bool {
        self.buckets.within(time).all(|it| it.1.0 == Bucket::Filling(job))
    }

    /// The buckets that a job still has.
    pub fn given_to(&self, job: u64) -> TimeSet {
        self.buckets.times_where(|it| it.0 == Bucket::Filling(job))
    }

    /// Gives a job those buckets of some time that can be stored, and are not yet.
    pub fn begin(&mut self, stamp: Stamp, job: u64, time: TimeRange) {
        let buckets = self.buckets_within(time).without(&self.finals());
        let is_wanted = |it| matches!(it, Bucket::Open | Bucket::Outdated | Bucket::Filling(_));
        self.step(stamp, &buckets, is_wanted, Bucket::Filling(job));
    }

    /// Holds the buckets that a job still has.
    pub fn finish(&mut self, stamp: Stamp, job: u64) {
        self.step(stamp, &TimeSet::all(), |it| it == Bucket::Filling(job), Bucket::Held);
    }

    /// Opens the buckets of some times, but for final ones.
    pub fn reopen(&mut self, stamp: Stamp, times: &TimeSet) {
        self.reopen_as(stamp, times, Bucket::Outdated);
    }

    /// As format 18 [keeps](Self::keep_groups) all groups. It passes over buckets that are final or in the aggregate's trash.
    pub fn keep(&mut self, stamp: Stamp, buckets: &TimeSet) {
        let buckets = buckets.intersect(&self.live()).intersect(&self.last_stored());
        self.step(stamp, &buckets, |_| true, Bucket::Kept);
    }

    /// The buckets within some time that have kept groups, and can be computed again.
    pub fn kept_within(&self, time: TimeRange) -> TimeSet {
        self.frozen().without(&self.expired()).intersect(&self.buckets_within(time))
    }

    /// Opens the buckets that are [kept within](Self::kept_within) some time, with all their groups.
    pub fn release(&mut self, stamp: Stamp, time: TimeRange) {
        let buckets = self.kept_within(time);
        let whole = buckets.intersect(&self.wholly_kept());
        if !whole.is_empty() {
            self.keep_former(stamp);
            self.step(stamp, &whole, |_| true, Bucket::Outdated);
        }
        self.release_groups(stamp, &buckets);
    }

    fn reopen_as(&mut self, stamp: Stamp, times: &TimeSet, state: Bucket) {
        let mut buckets = self.buckets_of(times);
        if self.buckets.pieces() > MANY_PIECES {
            let pieces = self.buckets.within(TimeRange::default()).map(|it| it.0);
            buckets = pieces.filter(|&piece| times.iter().any(|it| it.overlaps(piece))).collect();
        }
        self.step(stamp, &buckets.without(&self.finals()), |it| !it.is_open(), state);
    }

    fn step(&mut self, stamp: Stamp, buckets: &TimeSet, from: impl Fn(Bucket) -> bool, to: Bucket) {
        let buckets = buckets.intersect(&self.buckets.times_where(|it| from(it.0)));
        if !buckets.is_empty() {
            self.buckets.update(&buckets, |_| (to, stamp));
            self.note_change(stamp);
        }
    }

    /// Must come before a change after which an earlier snapshot cannot turn to the raw rows instead.
    pub fn keep_former(&mut self, stamp: Stamp) {
        self.former.push((stamp, self.without_history()));
        self.note_change(stamp);
    }

    fn note_change(&mut self, stamp: Stamp) {
        self.forget_stamps_below(stamp.horizon().horizon());
        self.changed = stamp;
    }

    /// Takes all that happened before a stamp to have happened long ago.
    pub fn forget_stamps_below(&mut self, stamp: Stamp) {
        let (kept, all) = (|since| if since < stamp { LONG_AGO } else { since }, &TimeSet::all());
        self.buckets.update(all, |(state, since)| (state, kept(since)));
        self.raw.update(all, |(raw, since)| (raw, kept(since)));
        self.merge_stamps_of_groups(stamp);
        self.former.retain(|it| it.0 >= stamp);
        self.changed = kept(self.changed);
    }
}

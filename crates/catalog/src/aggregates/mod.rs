//! Keeps the [`Holdings`] of each continuous aggregate true, whatever happens to it or to its raw table.
//!
//! The holdings are part of the aggregate's definition. So a backup has them, and a cached plan ends when they change.

mod frozen;
mod keeping;
#[cfg(test)]
mod lifetimes;
#[cfg(test)]
pub(crate) mod model;
mod recompute;
mod reconcile;
#[cfg(test)]
mod thinning;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{
    Continuous, Error, ErrorKind, Holdings, Problem, Result, Severity, Stamp, Table, TableId,
    TableKind, TimeRange, TimeSet,
};

pub use self::frozen::Frozen;
pub use self::keeping::kept_buckets_were_written;
pub use self::recompute::Recomputation;
use crate::{Catalog, Fix, TableEntry};

/// An hour, in microseconds.
const OVERDUE: i64 = 3_600_000_000;

/// A change to which buckets are held.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Upkeep {
    /// Opens the buckets of these times in all of a raw table's aggregates, for a write that is about to come.
    Reopen(TableId, TimeSet),
    /// Has the job that has drawn this number fill some buckets of an aggregate.
    Begin(TableId, u64, TimeRange),
    /// Says that the job has stored them all.
    Finish(TableId, u64),
    /// Only logs of format 17 have it.
    Revive(TableId, Stamp, TimeSet),
    /// Only logs of format 17 have it.
    KeepFinal(TableId, TimeSet),
    /// Opens the buckets within some time that an aggregate has [kept](Holdings::keep_groups), for a forced refresh.
    Release(TableId, TimeRange),
    /// Changes nothing, but fails unless a job still has all the buckets of some time. It is committed with their rows.
    Expect(TableId, u64, TimeRange),
    /// Ends a table's windows that were found empty after these transitions had closed them. Since format 20.
    EndWindows(TableId, Vec<crate::Transition>),
}

/// Where a write or a deletion falls.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    /// The times of its rows, and perhaps more.
    pub times: TimeSet,
    /// For an aggregate's own rows and for a deletion, the stamp at which it was worked out. For other rows, one up to
    /// which they have been held against all that is [`Frozen`].
    pub read: Option<Stamp>,
    /// Whether it only removes rows.
    pub deletes: bool,
}

impl Catalog {
    /// A continuous aggregate's raw table, if a snapshot at `stamp` sees that.
    pub fn raw_table_of(&self, aggregate: &Table, stamp: Stamp) -> Option<&Arc<TableEntry>> {
        let source = aggregate.query()?.sources.first()?;
        self.table_at(&source.table, stamp).filter(|entry| {
            let table = &entry.table;
            table.columns.starts_with(&source.stored)
                && table.declaration.kind == TableKind::Readings
                && table.materialized().is_none()
        })
    }

    /// The aggregates that follow a table's writes, or once did.
    fn followers(&self, raw: TableId) -> impl Iterator<Item = (&TableEntry, &Continuous)> {
        let all = self.tables.values().filter_map(|it| Some((&**it, it.table.continuous()?)));
        all.filter(move |(_, it)| it.source == Some(raw))
    }

    /// Those that do now, be they live or in the trash.
    pub fn aggregates_of(&self, raw: TableId) -> impl Iterator<Item = (&TableEntry, &Holdings)> {
        self.followers(raw).filter(|it| it.1.is_following).map(|it| (it.0, &it.1.holdings))
    }

    /// Whether the [`Footprint`]s of a table's writes matter.
    pub fn watches_writes(&self, table: TableId) -> bool {
        self.aggregates_of(table).next().is_some()
            || self.tables.get(&table).is_some_and(|it| it.table.continuous().is_some())
    }

    /// `None` if writes of these times may be logged with this stamp, by a catalog that has every change below it.
    /// Otherwise they need a new one, once the times that this returns have been [reopened](Upkeep::Reopen).
    pub fn to_reopen(&self, table: TableId, times: &TimeSet, stamp: Stamp) -> Option<TimeSet> {
        let agrees = |it: &Continuous| match it.is_following {
            true => it.holdings.was_open_at(times, stamp),
            false => it.switched < stamp,
        };
        self.followers(table).any(|it| !agrees(it.1)).then(|| {
            let closed =
                Vec::from_iter(self.aggregates_of(table).map(|it| it.1.closed_among(times)));
            closed.iter().flat_map(TimeSet::iter).collect()
        })
    }

    /// Fails if no aggregate could take a write into account, or if it would spoil one's stored buckets.
    pub fn check_footprint(&self, table: TableId, write: &Footprint, stamp: Stamp) -> Result<()> {
        if let Some(own) = self.tables.get(&table).and_then(|it| it.table.continuous())
            && !write.times.is_empty()
            && write.read.is_some_and(|read| !own.holdings.may_delete(&write.times, read, stamp))
        {
            return Err(buckets_have_changed());
        }
        let aggregates = self.followers(table).filter(|it| it.1.is_following);
        let meets = |buckets: TimeSet| !write.times.intersect(&buckets).is_empty();
        for (view, aggregate @ Continuous { holdings, .. }) in aggregates {
            let judged = write.read.unwrap_or(Stamp(i64::MIN));
            let has_changed = match (self.has(Fix::KEPT_GROUPS), write.deletes) {
                (false, false) if meets(holdings.expired()) => {
                    return Err(frozen::refusal(view, true));
                }
                (false, _) => false,
                (true, false) => meets(holdings.frozen_after(judged)),
                (true, true) => aggregate.has_policy_after(judged) && !write.times.is_empty(),
            };
            if has_changed {
                return Err(buckets_have_changed());
            }
        }
        Ok(())
    }

    /// The buckets of an aggregate that are within its own retention, or were stored in a window that still is.
    pub fn retained_buckets(&self, aggregate: &TableEntry, stamp: Stamp) -> TimeSet {
        let Some(Continuous { holdings, .. }) = aggregate.table.continuous() else {
            return TimeSet::default();
        };
        let time = TimeRange { last: i64::MAX, ..self.accepted_times(&aggregate.table, stamp) };
        let oldest = TimeSet::from_iter(aggregate.window_at(time.first).map(|it| it.time));
        holdings.buckets_within(time).iter().chain(holdings.to_renew_in(&oldest).iter()).collect()
    }

    /// The buckets for which an aggregate's own windows that are past its retention do not have the right rows.
    fn outdated_past_retention(
        &self,
        view: &TableEntry,
        holdings: &Holdings,
        stamp: Stamp,
    ) -> TimeSet {
        let retained = self.accepted_times(&view.table, stamp).first;
        let all = view.windows.values().map(|it| it.time);
        let old = all.chain(view.trash.expiries().map(|it| it.0)).filter(|it| it.last < retained);
        holdings.outdated_in(&old.collect())
    }

    /// Whether an aggregate keeps a window of its raw table from expiring.
    pub(crate) fn is_needed(&self, raw: &TableEntry, window: TimeRange, stamp: Stamp) -> bool {
        // Beyond its own retention it stores nothing. But a bucket that may get rows must not become final, and an
        // outdated one must be computed again if its window comes back before it is purged.
        let may_compute = |(view, holdings): (&TableEntry, &Holdings)| {
            let buckets = holdings.buckets_of(&window.into()).without(&holdings.finals());
            let writable = self.accepted_times(&raw.table, stamp).into();
            let outdated = self.outdated_past_retention(view, holdings, stamp);
            [writable, outdated].iter().any(|it| !buckets.intersect(it).is_empty())
        };
        self.aggregate_that_needs(raw, window, stamp).is_some()
            || !self.replays_before(17) && self.aggregates_of(raw.id).any(may_compute)
    }

    /// Whether later windows no longer wait for one that is needed, as they would for ever if its query fails.
    pub(crate) fn is_passed_over(&self, raw: &Table, window: TimeRange, stamp: Stamp) -> bool {
        !self.replays_before(17)
            && window.last.saturating_add(OVERDUE) < self.accepted_times(raw, stamp).first
    }

    /// An aggregate that still needs a window of its raw table, because it has yet to store its buckets, or
    /// because one of those reaches into the retention and may get more rows.
    fn aggregate_that_needs(
        &self,
        raw: &TableEntry,
        window: TimeRange,
        stamp: Stamp,
    ) -> Option<&TableEntry> {
        let needs = |&(view, holdings): &(&TableEntry, &Holdings)| {
            let buckets = holdings.buckets_of(&window.into());
            let wanted = buckets.intersect(&self.retained_buckets(view, stamp));
            let writable = self.accepted_times(&raw.table, stamp).into();
            !wanted.without(&holdings.settled().without(&writable)).is_empty()
        };
        self.aggregates_of(raw.id).find(needs).map(|it| it.0)
    }

    /// The aggregates that have kept a window from expiring for an hour. Each attempt at its buckets changes the catalog.
    pub fn aggregate_problems(&self) -> impl Iterator<Item = Problem> {
        self.tables.values().filter_map(|raw| {
            let expires = raw.table.retention.is_some() && raw.dropped.is_none();
            let oldest = raw.windows.values().next().filter(|_| expires)?.time;
            let view = self.aggregate_that_needs(raw, oldest, self.changed)?;
            let end = view.table.continuous()?.holdings.buckets_of(&oldest.into()).hull()?.last;
            let kept = self.accepted_times(&raw.table, self.changed).first;
            (end.saturating_add(OVERDUE) < kept).then(|| {
                let (raw, name) = (&raw.table.name, &view.table.name);
                let message = match view.dropped {
                    None => format!("rows of \"{raw}\" cannot expire until \"{name}\" has stored their buckets. If that lasts, a node's log says why"),
                    Some(_) => format!("rows of \"{raw}\" cannot expire while \"{name}\" is in the trash. Restore it, or run PURGE TRASH OF {name}"),
                };
                Severity::Warning.problem("aggregate_behind", message)
            })
        })
    }

    /// Fails if a step may not be taken.
    pub(crate) fn check_upkeep(&self, step: &Upkeep) -> Result<()> {
        let Upkeep::Expect(id, job, time) = *step else { return Ok(()) };
        let aggregate = self.tables.get(&id).and_then(|it| it.table.continuous());
        let is_filling = aggregate.is_some_and(|it| it.holdings.is_filled_by(job, time));
        if is_filling { Ok(()) } else { Err(buckets_have_changed()) }
    }

    pub(crate) fn keep_up(&mut self, stamp: Stamp, step: &Upkeep) {
        match *step {
            Upkeep::Expect(..) => {}
            Upkeep::EndWindows(table, ref closed) => self.end_windows(stamp, table, closed),
            Upkeep::Reopen(raw, ref times) => {
                for id in Vec::from_iter(self.aggregates_of(raw).map(|it| it.0.id)) {
                    self.change_aggregate(id, |this, it| match this.replays_before(17) {
                        true => it.holdings.reopen_until_17(stamp, times),
                        false => it.holdings.reopen(stamp, times),
                    });
                }
            }
            Upkeep::Begin(id, job, time) => {
                self.change_aggregate(id, |_, it| it.holdings.begin(stamp, job, time));
            }
            Upkeep::Finish(id, job) => self.change_aggregate(id, |_, it| {
                if it.is_following {
                    it.holdings.finish(stamp, job);
                }
            }),
            Upkeep::Release(id, time) => {
                self.change_aggregate(id, |_, it| it.holdings.release(stamp, time));
            }
            Upkeep::Revive(id, read, ref buckets) => self.revive(stamp, id, read, buckets),
            Upkeep::KeepFinal(raw, ref times) => self.keep_final(stamp, raw, times),
        }
    }

    pub(crate) fn change_aggregate(
        &mut self,
        id: TableId,
        change: impl FnOnce(&Self, &mut Continuous),
    ) {
        let Some(before) = self.tables.get(&id).and_then(|it| it.table.continuous()) else {
            return;
        };
        let mut after = before.clone();
        change(self, &mut after);
        if after != *before
            && let Some(entry) = self.tables.get_mut(&id).map(Arc::make_mut)
            && let Some(aggregate) = Arc::make_mut(&mut entry.table).continuous_mut()
        {
            let before = std::mem::replace(aggregate, after);
            self.note_thawing(id, &before.holdings.finals());
        }
    }
}

/// What a write is told that was worked out before an aggregate froze or released some of its buckets.
pub fn buckets_have_changed() -> Error {
    let error = ErrorKind::Conflict.error("the aggregate's buckets have changed meanwhile");
    error.with_hint("Run the statement again.")
}

impl TableEntry {
    /// Gives the definition that a snapshot sees the holdings that it may go by. Those of a former declaration are out of date.
    pub(crate) fn date_holdings(&self, then: &mut Arc<Table>, stamp: Stamp) {
        let Some(Continuous { holdings, .. }) = self.table.continuous() else { return };
        let is_former = !Arc::ptr_eq(&then.declaration, &self.table.declaration);
        if let Some(holdings) =
            holdings.as_of(stamp).or_else(|| is_former.then(|| holdings.clone()))
            && let Some(aggregate) = Arc::make_mut(then).continuous_mut()
        {
            aggregate.holdings = holdings;
        }
    }
}

//! Which windows of a table are copies, by way of a backup, of those that an aggregate's buckets came from.
//!
//! A restored table has a new id, and may be in another cluster. Its aggregate must follow it all the same, though
//! its rows differ, or the restore would undo a mistake in the table alone. Any other table must give the stored rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{Continuous, SnapshotId, Stamp, Table, TableId, TimeRange, TimeSet};

use crate::{Catalog, Phase, TableEntry};

/// Tells a table from those of any cluster, by the random number of the request that made it.
type Identity = (u64, TableId);

/// The table that a backup's rows came from. For a continuous aggregate, that is its raw table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Original {
    table: Identity,
    /// The same, unless that was itself restored from a backup.
    first: Identity,
    /// The time of the backup that was taken of that one, if it is another.
    parted: Option<i64>,
    /// Windows that were opened after the backup have higher ids.
    last_id: u64,
}

impl Original {
    /// That of a table in a backup of 0.2.0 of which only the name is known. It is none of this cluster's own tables.
    pub fn by_name(table: &Table) -> Self {
        let raw = table.continuous().and(table.query()).and_then(|it| it.sources.first());
        let name = raw.map_or(&table.name, |it| &it.table);
        let fnv = |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
        let table = (name.bytes().fold(0, fnv), TableId(0));
        Self { table, first: table, parted: None, last_id: 0 }
    }
}

/// What a table knows of the backup that it was restored from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Restored {
    /// The backups of 0.2.0 do not say.
    original: Option<Original>,
    /// When that was taken.
    pub(super) time: i64,
    /// Windows that were opened after the restore have higher ids.
    last_id: u64,
}

impl TableEntry {
    pub(crate) fn identity(&self) -> Identity {
        (self.request, self.id)
    }

    /// Whether it has come from a backup of that table, or of a copy of it.
    pub(crate) fn is_copy_of(&self, table: Identity) -> bool {
        let original = self.lineage.restored.and_then(|it| it.original);
        self.table.continuous().is_none()
            && original.is_some_and(|it| [it.table, it.first].contains(&table))
    }

    /// An id up to which none of its windows has taken the place of one that a backup saw, given a `known` one.
    /// Unless they are purged by hand, windows go oldest first. So one that is still there vouches for all later ones.
    fn last_id_given(&self, known: u64, is_earlier: impl Fn(Stamp) -> bool) -> u64 {
        let windows = || self.all_windows().map(|it| (it.time.first, it.partitions[0].id.0));
        let oldest = windows().filter(|it| it.1 <= known).min();
        let Some(oldest) = oldest.filter(|_| self.trash.readable_from.is_none_or(is_earlier))
        else {
            return known;
        };
        let doubtful = windows().filter(|it| *it < oldest).map(|it| it.1 - 1).min();
        doubtful.or(windows().map(|it| it.1).max()).unwrap_or(known).max(known)
    }

    /// The times before `end` of the windows that it has had since `last_id` was the latest.
    fn windows_until(&self, last_id: u64, end: i64) -> TimeSet {
        let old = self.all_windows().filter(|it| it.partitions[0].id.0 <= last_id);
        old.map(|it| TimeRange { last: it.time.last.min(end), ..it.time }).collect()
    }
}

impl Catalog {
    /// What a backup records of a table.
    pub fn original_of(&self, entry: &TableEntry) -> Option<Original> {
        let id = entry.table.continuous().map_or(Some(entry.id), |it| it.source)?;
        let raw = self.tables.get(&id)?;
        let first =
            raw.lineage.restored.and_then(|it| it.original).map_or(raw.identity(), |it| it.first);
        let parted = raw.lineage.restored.and_then(|it| it.original?.parted.or(Some(it.time)));
        Some(Original { table: raw.identity(), first, parted, last_id: self.last_id })
    }

    /// The same for a table in a backup that 0.2.0 took of this cluster, as far as that can still be told.
    /// That has so many `partitions` of the table of each name.
    pub fn original_then(
        &self,
        table: &Table,
        backup: SnapshotId,
        partitions: &BTreeMap<String, usize>,
    ) -> Option<Original> {
        let is_earlier = |stamp| self.snapshot_id(stamp).0 <= backup.0;
        let had_name = |it: &&Arc<TableEntry>| {
            it.table.name == table.name
                && is_earlier(it.created)
                && !it.dropped.is_some_and(is_earlier)
        };
        let raw = match table.continuous() {
            Some(aggregate) => self.tables.get(&aggregate.source?),
            None => self.tables.values().find(had_name),
        };
        let raw = raw.filter(|it| is_earlier(it.created))?;
        // Each of its partitions had taken a later id than its own, and so had each later table.
        let name = match table.continuous() {
            Some(it) => {
                table.query()?.sources.first().filter(|_| it.is_following).map(|it| &it.table)
            }
            None => Some(&table.name),
        };
        let later = self.tables.values().filter(|it| it.id > raw.id && is_earlier(it.created));
        let taken = later.count() + name.and_then(|it| partitions.get(it)).unwrap_or(&0);
        let known = self.last_id_known_by(is_earlier)?.max(raw.id.0 + taken as u64);
        // Only if a window has expired since can another have taken its place.
        let last_id = match raw.trash.changed == Stamp::default() || is_earlier(raw.trash.changed) {
            true => self.last_id,
            false => raw.last_id_given(known, is_earlier),
        };
        Some(Original { table: raw.identity(), first: raw.identity(), parted: None, last_id })
    }

    /// Whether a table has the past of the one that an aggregate last read, if that can be told.
    pub(super) fn shares_past(&self, aggregate: &TableEntry, raw: &TableEntry) -> Option<bool> {
        let ancestors = |entry: &TableEntry| match entry.lineage.restored {
            None => vec![Some(entry.identity())],
            Some(Restored { original, .. }) => {
                let all = [
                    Some(entry.identity()),
                    original.map(|it| it.table),
                    original.map(|it| it.first),
                ];
                all.map(|it| it.filter(|it| it.1 != TableId(0))).into()
            }
        };
        let last = match aggregate.table.continuous()?.source {
            Some(id) => self.tables.get(&id)?,
            None => aggregate.lineage.restored.and(Some(aggregate))?,
        };
        let (ours, theirs) = (ancestors(last), ancestors(raw));
        let is_shared = ours.iter().any(|it| it.is_some() && theirs.contains(it));
        (is_shared || ours.iter().chain(&theirs).all(Option::is_some)).then_some(is_shared)
    }

    /// The highest id of a table or a partition that has a stamp which `is_earlier`.
    fn last_id_known_by(&self, is_earlier: impl Fn(Stamp) -> bool) -> Option<u64> {
        let tables = self.tables.values().filter(|it| is_earlier(it.created));
        let partitions =
            tables.clone().flat_map(|it| it.all_windows()).flat_map(|it| &it.partitions);
        let open =
            partitions.filter(|it| matches!(it.phase, Phase::Open { since } if is_earlier(since)));
        open.map(|it| it.id.0).chain(tables.map(|it| it.id.0)).max()
    }

    pub(crate) fn note_originals(&mut self, request: u64, time: i64, all: &[Option<Original>]) {
        let own = self.tables.values_mut().filter(|it| it.request == request);
        for (entry, &original) in own.zip(all).filter(|it| it.0.restoring.is_some()) {
            Arc::make_mut(entry).lineage.restored =
                Some(Restored { original, time, last_id: self.last_id });
        }
    }

    /// The times at which an aggregate's raw table has the windows of a `former` one, or the same of a third. An
    /// aggregate that was restored alone is its own former table. Buckets that began after the backup are left out,
    /// and so are those that had become final by expiry.
    pub(super) fn copied_times(
        &self,
        aggregate: &Continuous,
        raw: &TableEntry,
        former: TableId,
    ) -> TimeSet {
        let is_last = aggregate.source.is_none_or(|it| it == former);
        let former = self.tables.get(&former);
        let is_itself = former.is_some_and(|it| it.table.continuous().is_some());
        let theirs = former.and_then(|it| it.lineage.restored);
        let their_original = theirs.and_then(|it| it.original);
        let is_copy = |own: &Restored| match own.original.zip(former) {
            Some((Original { table, .. }, former)) => {
                table == former.identity()
                    || their_original.is_some_and(|it| [it.table, it.first].contains(&table))
            }
            None => is_last,
        };
        let end = |it: Restored| aggregate.holdings.grid.bucket(it.time).last;
        let as_copy_of_first = |own: Restored| {
            let Original { first, parted, .. } = own.original?;
            let is_theirs = first == former?.identity() || their_original?.table == first;
            is_theirs.then_some(Restored { time: parted?, ..own })
        };
        let own = raw.lineage.restored;
        let copied = match (
            theirs.zip(their_original),
            own.filter(is_copy).or_else(|| as_copy_of_first(own?)),
        ) {
            (Some((theirs, original)), _) if original.table == raw.identity() => {
                raw.windows_until(original.last_id, end(theirs))
            }
            (_, Some(own)) => raw.windows_until(own.last_id, end(own)),
            _ => TimeSet::default(),
        };
        copied.without(
            &former.map(|it| it.trashed_times()).filter(|_| !is_itself).unwrap_or_default(),
        )
    }
}

//! Which windows of a table were copies, by way of a backup, of those that an aggregate's buckets came from.

use trefoil_model::{Continuous, TableId, TimeRange, TimeSet};

use crate::originals::Restored;
use crate::{Catalog, Original, TableEntry};

impl TableEntry {
    /// The times before `end` of the windows that it has had since `last_id` was the latest.
    fn windows_until(&self, last_id: u64, end: i64) -> TimeSet {
        let old = self.all_windows().filter(|it| it.partitions[0].id.0 <= last_id);
        old.map(|it| TimeRange { last: it.time.last.min(end), ..it.time }).collect()
    }
}

impl Catalog {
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

//! Whether two catalogs are of one history.
//!
//! Versions only count changes, so a catalog that went on from a disk that had lost some has the same ones with
//! other meanings. The stamp of each change tells those apart, and a catalog remembers the last few thousand.

use std::collections::BTreeMap;
use std::sync::Arc;

use trefoil_model::{Stamp, TableId};

use crate::Catalog;

const REMEMBERED_VERSIONS: usize = 4096;

/// What an id was given to.
#[derive(PartialEq)]
enum Bearer {
    Table { request: u64 },
    Partition { table: TableId, first: i64, shard: u32 },
}

impl Catalog {
    pub(crate) fn begin_version(&mut self, stamp: Stamp) {
        let past = Arc::make_mut(&mut self.past);
        past.push_front(std::mem::replace(&mut self.changed, stamp));
        past.truncate(REMEMBERED_VERSIONS);
        self.version += 1;
        self.transactions.revision = None;
    }

    /// The stamp of the change that made a version, unless that is yet to come or has been forgotten.
    pub fn stamp_of(&self, version: u64) -> Option<Stamp> {
        match self.version.checked_sub(version)? {
            0 => Some(self.changed),
            age => self.past.get(age as usize - 1).copied(),
        }
    }

    /// Whether the two are of one epoch, and neither can have come of the other.
    pub fn has_forked_from(&self, other: &Self) -> bool {
        let (early, late) =
            if self.version < other.version { (self, other) } else { (other, self) };
        if early.epoch != late.epoch || early.version == 0 {
            return false;
        }
        if let Some(stamp) = late.stamp_of(early.version) {
            return stamp != early.changed;
        }
        // Along one history stamps rise, and each id is given once.
        let given = BTreeMap::from_iter(late.bearers());
        early.changed > *late.past.back().unwrap_or(&late.changed)
            || early.bearers().any(|(id, bearer)| {
                id > late.last_id || given.get(&id).is_some_and(|it| *it != bearer)
            })
    }

    fn bearers(&self) -> impl Iterator<Item = (u64, Bearer)> {
        let tables =
            self.tables.values().map(|it| (it.id.0, Bearer::Table { request: it.request }));
        tables.chain(self.partitions().map(|it| {
            (it.id.0, Bearer::Partition { table: it.table, first: it.time.first, shard: it.shard })
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Change;
    use crate::example::catalog_with_windows;

    #[test]
    fn a_fork_shows_by_its_stamps_or_else_by_its_ids() {
        let after = |catalog: &Catalog, step, changes| {
            let mut next = catalog.clone();
            (0..changes)
                .for_each(|_| next.apply(Stamp(next.changed.0 + step), &Change::Expire).unwrap());
            next
        };
        let common = catalog_with_windows(1);
        let (lost, sound) = (after(&common, 1, 1), after(&common, 2, 1));
        let mut with_a_table = lost.clone();
        Arc::make_mut(with_a_table.tables.values_mut().next().unwrap()).request += 1;
        for changes in [1, 2, REMEMBERED_VERSIONS + 1, REMEMBERED_VERSIONS + 2] {
            let kept = after(&common, 2, changes);
            assert!(!kept.has_forked_from(&common) && !sound.has_forked_from(&kept));
            assert_eq!(lost.has_forked_from(&kept), changes <= REMEMBERED_VERSIONS + 1);
            assert!(kept.has_forked_from(&with_a_table));
        }
    }
}

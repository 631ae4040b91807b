//! The condition on which a commit may take raw rows from an aggregate: each bucket that is to outlive them is stored, and right.

use trefoil_model::{Error, ErrorKind, Result, TableId, TimeSet};

use crate::{Catalog, Change, Redefinition, TableEntry};

impl Change {
    fn definitions(&self) -> impl Iterator<Item = &Redefinition> {
        self.leaves().into_iter().flat_map(|leaf| match leaf {
            Self::Redefine(all) => &all[..],
            _ => &[],
        })
    }

    /// The buckets in which it has aggregates keep some or all groups.
    pub(crate) fn kept_buckets(&self) -> impl Iterator<Item = (TableId, &TimeSet)> {
        self.definitions().filter_map(Redefinition::kept_buckets)
    }
}

impl Redefinition {
    /// The aggregate and the buckets in which it keeps some or all groups, if it does.
    pub fn kept_buckets(&self) -> Option<(TableId, &TimeSet)> {
        match self {
            Self::Keep(aggregate, buckets) | Self::KeepGroups(aggregate, _, buckets) => {
                Some((*aggregate, buckets))
            }
            _ => None,
        }
    }
}

impl Catalog {
    /// The buckets that each aggregate must store before a change can be made.
    pub fn stale_buckets(&self, change: &Redefinition) -> Vec<(TableId, TimeSet)> {
        let mut all = match change {
            Redefinition::Keep(id, buckets) => {
                let aggregate = self.tables.get(id).and_then(|it| it.table.continuous());
                let stale = aggregate.map(|it| it.holdings.live().without(&it.holdings.held()));
                vec![(*id, stale.unwrap_or_default().intersect(buckets))]
            }
            Redefinition::KeepGroups(id, _, buckets) => vec![(*id, self.unstored(*id, buckets))],
            Redefinition::DropWindows(table, windows) => {
                let times =
                    self.tables.get(table).map(|it| it.times_of(windows)).unwrap_or_default();
                let each = self.aggregates_of(*table).map(|it| (it.0.id, it.1.buckets_of(&times)));
                each.map(|(id, buckets)| (id, self.unstored(id, &buckets))).collect()
            }
            _ => Vec::new(),
        };
        all.retain(|it| !it.1.is_empty());
        all
    }

    /// The buckets of an aggregate that are within its own retention, or whose own windows have them or could return without them.
    pub fn wanted_buckets(&self, aggregate: &TableEntry) -> TimeSet {
        let Some(it) = aggregate.table.continuous() else { return TimeSet::default() };
        let outdated = self.outdated_past_retention(aggregate, &it.holdings, self.changed);
        self.retained_buckets(aggregate, self.changed).union(&outdated).union(&it.holdings.right())
    }

    /// Those of some [wanted](Self::wanted_buckets) buckets of an aggregate whose stored rows may lack a raw row.
    pub fn unstored(&self, aggregate: TableId, buckets: &TimeSet) -> TimeSet {
        let entry = self.tables.get(&aggregate);
        let Some((entry, it)) = entry.and_then(|it| Some((it, it.table.continuous()?))) else {
            return TimeSet::default();
        };
        let stale = it.holdings.live().without(&it.holdings.right());
        buckets.intersect(&stale).intersect(&self.wanted_buckets(entry))
    }

    /// Fails if a change would freeze [stale](Self::stale_buckets) buckets. This comes before any part of the change, since
    /// the deletion that is committed with it reopens them all.
    pub(crate) fn check_kept_buckets(&self, change: &Change) -> Result<()> {
        match change.definitions().all(|it| self.stale_buckets(it).is_empty()) {
            true => Ok(()),
            false => Err(kept_buckets_were_written()),
        }
    }
}

/// What a commit is told that would keep [stale](Catalog::stale_buckets) buckets. It can be sent again once they are stored.
pub fn kept_buckets_were_written() -> Error {
    ErrorKind::Conflict
        .error("buckets that an aggregate must keep are being written meanwhile")
        .with_hint("Run the transaction again once those writes have ended.")
}

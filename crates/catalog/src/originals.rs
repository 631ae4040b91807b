//! Which table a backup's rows came from, so that a restored view finds its own tables, and their row security.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{Table, TableId};

use crate::{Catalog, TableEntry};

/// Tells a table from those of any cluster, by the random number of the request that made it.
type Identity = (u64, TableId);

/// The table that a backup's rows came from. For a continuous aggregate of format 17, that is its raw table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Original {
    pub(crate) table: Identity,
    /// The same, unless that was itself restored from a backup.
    pub(crate) first: Identity,
    /// Only for [replay](crate::replay): the time of the backup that was taken of the first table, if that is another.
    pub(crate) parted: Option<i64>,
    /// Only for replay: windows that were opened after the backup have higher ids.
    pub(crate) last_id: u64,
}

/// What a table knows of the backup that it was restored from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Restored {
    /// Backups from before format 17 do not say.
    pub original: Option<Original>,
    /// When the backup was taken.
    pub time: i64,
    /// Windows that were opened after the restore have higher ids.
    pub last_id: u64,
}

impl TableEntry {
    pub(crate) fn identity(&self) -> Identity {
        (self.request, self.id)
    }

    /// What a backup records of it.
    pub fn original(&self) -> Original {
        let (table, earlier) = (self.identity(), self.lineage.restored.and_then(|it| it.original));
        Original { table, first: earlier.map_or(table, |it| it.first), parted: None, last_id: 0 }
    }

    /// Whether it has come from a backup of that table, or of a copy of it.
    pub(crate) fn is_copy_of(&self, table: Identity) -> bool {
        let original = self.lineage.restored.and_then(|it| it.original);
        self.table.continuous().is_none()
            && original.is_some_and(|it| [it.table, it.first].contains(&table))
    }
}

impl Catalog {
    /// The [first id](TableEntry::first_id) of the very table that was backed up, if this cluster has it.
    pub fn find_original(&self, original: Original) -> Option<TableId> {
        let entry = self.tables.get(&original.table.1)?;
        (entry.identity() == original.table).then(|| entry.first_id())
    }

    /// Whether the table that a backup has as `saved`, under a `name`, has row security now, be it in the trash.
    ///
    /// That is the very table, whatever has replaced it, and the table of that name. Once the very table has been
    /// dropped, any that has come from its backups or has its columns may be it too.
    pub(crate) fn guards(&self, saved: &Table, name: &str, original: Option<Original>) -> bool {
        let very = original.and_then(|it| self.find_original(it));
        let lasting = || self.tables.values().filter(|it| it.restoring.is_none());
        let mut own = Vec::from_iter(lasting().filter(|it| Some(it.first_id()) == very));
        let mut next = 0;
        while let Some(entry) = own.get(next) {
            own.extend(self.successors(entry).into_iter().flatten());
            next += 1;
        }
        let live = Vec::from_iter(own.iter().copied().filter(|it| it.dropped.is_none()));
        let may_be_it = |entry: &&Arc<TableEntry>| {
            let is_copy =
                original.is_some_and(|it| entry.is_copy_of(it.table) || entry.is_copy_of(it.first));
            is_copy
                || saved.declared().iter().all(|it| entry.table.declared_named(&it.1.name).is_ok())
        };
        let candidates = match live.is_empty() {
            true => own.into_iter().chain(lasting().filter(may_be_it)).collect(),
            false => live,
        };
        let named = self.table_at(name, self.changed);
        candidates.into_iter().chain(named).any(|it| it.table.declaration.rights.has_row_security)
    }

    pub(crate) fn note_originals(&mut self, request: u64, time: i64, all: &[Option<Original>]) {
        let own = self.tables.values_mut().filter(|it| it.request == request);
        for (entry, &original) in own.zip(all).filter(|it| it.0.restoring.is_some()) {
            Arc::make_mut(entry).lineage.restored =
                Some(Restored { original, time, last_id: self.last_id });
        }
    }
}

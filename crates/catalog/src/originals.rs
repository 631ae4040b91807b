//! Which table a backup's rows came from, so that a restored view finds its own tables, and their row security.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::TableId;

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

    pub(crate) fn note_originals(&mut self, request: u64, time: i64, all: &[Option<Original>]) {
        let own = self.tables.values_mut().filter(|it| it.request == request);
        for (entry, &original) in own.zip(all).filter(|it| it.0.restoring.is_some()) {
            Arc::make_mut(entry).lineage.restored =
                Some(Restored { original, time, last_id: self.last_id });
        }
    }
}

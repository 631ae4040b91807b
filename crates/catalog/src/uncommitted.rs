//! Changes of tables that wait for their transaction's `COMMIT`, and that only it sees until then.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{ErrorKind, Result, Stamp, TableId};

use crate::trash::renamed;
use crate::{Catalog, Change};

/// One such change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Uncommitted {
    /// The table, which has this name, is dropped.
    Drop(TableId, String),
    /// A new table takes the name of one that is dropped.
    Replace {
        /// The name that it takes.
        name: String,
        /// The name that it has meanwhile.
        stand_in: String,
    },
}

impl Catalog {
    /// The catalog as it looks, at `stamp`, to the transaction that has made these changes.
    pub fn with_uncommitted(&self, changes: &[Uncommitted], stamp: Stamp) -> Self {
        let mut seen = self.clone();
        for change in changes {
            match change {
                Uncommitted::Drop(table, _) => _ = seen.tables.remove(table),
                Uncommitted::Replace { name, stand_in } => {
                    let Some(mut entry) = self.table_at(stand_in, stamp).cloned() else { continue };
                    Arc::make_mut(&mut entry).table = renamed(&entry.table, name);
                    seen.tables.insert(entry.id, entry);
                }
            }
        }
        seen
    }

    /// The one change that makes them all, given the tables at `stamp`.
    pub fn commit_of(&self, changes: &[Uncommitted], stamp: Stamp) -> Result<Change> {
        let mut steps = Vec::new();
        for change in changes {
            match change {
                Uncommitted::Drop(table, _) => {
                    steps.extend(self.tables.get(table).map(|it| Change::DropTable(it.id)));
                }
                Uncommitted::Replace { name, stand_in } => {
                    let gone = format!("the new table \"{name}\" was dropped meanwhile");
                    let entry = self.table_at(stand_in, stamp);
                    let table = entry.ok_or_else(|| ErrorKind::UndefinedTable.error(gone))?.id;
                    // At one stamp, these two only change its name.
                    steps.push(Change::DropTable(table));
                    steps.push(Change::RestoreTable { table, name: name.clone() });
                }
            }
        }
        Ok(Change::Together(steps))
    }
}

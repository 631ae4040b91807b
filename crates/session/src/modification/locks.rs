//! Keeps a transaction from deleting rows that PostgreSQL's lock on their table would have kept out until its commit.
//!
//! Here their writers are [held back](crate::holding) only for a while, so such rows may have missed a copy.

use std::collections::BTreeMap;

use trefoil_catalog::Redefinition;
use trefoil_model::{ColumnEdit, Edit, Result, Stamp, TableId};

use crate::Session;

/// When a transaction first renamed or truncated each table, or changed its columns.
pub(crate) type Locks = BTreeMap<TableId, Stamp>;

/// The table that a change locks, if it can still be deleted from.
pub(crate) fn locked_by(change: &Redefinition) -> Option<TableId> {
    use ColumnEdit::{Drop, Rename};
    match change {
        Redefinition::Edit(
            id,
            Edit::Move(..) | Edit::Show(..) | Edit::Column(_, Drop | Rename(_)),
        ) => Some(*id),
        _ => None,
    }
}

impl Session {
    /// Takes note of a lock, once the table is held.
    pub(crate) async fn note_lock(&mut self, table: TableId) -> Result<()> {
        if self.defers_deletions(table) && !self.current().locks.contains_key(&table) {
            let stamp = self.engine.cluster().snapshot(None).await?.stamp;
            self.current().locks.insert(table, stamp);
        }
        Ok(())
    }

    /// Fails if others have written to a table since it was locked.
    pub(super) async fn check_lock(&self, table: TableId) -> Result<()> {
        let Some(&since) = self.open().and_then(|it| it.locks.get(&table)) else { return Ok(()) };
        self.engine.cluster().check_unwritten(self.sender.author, &[(table, since)]).await
    }
}

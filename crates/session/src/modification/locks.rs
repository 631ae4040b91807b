//! Keeps a transaction from deleting rows that PostgreSQL's lock on their table would have kept out until its commit.
//!
//! Here their writers are [held back](crate::holding) only for a while, so such rows may have missed a copy.

use std::collections::BTreeMap;

use datafusion::common::ScalarValue;
use trefoil_catalog::Redefinition;
use trefoil_cluster::Settings;
use trefoil_model::{ColumnEdit, Deletion, Edit, ErrorKind, Result, SnapshotId, Stamp, TableId};
use trefoil_sql::statement::Modification;

use crate::Session;

/// When a transaction first renamed or truncated each table, or changed its columns.
pub(crate) type Locks = BTreeMap<TableId, (Stamp, SnapshotId)>;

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
            let now = self.engine.cluster().snapshot(None).await?;
            self.current().locks.insert(table, (now.stamp, now.id()));
        }
        Ok(())
    }

    /// Fails if others have written among the rows that a deletion may mean, since its table was locked.
    pub(super) async fn check_lock(
        &self,
        delete: &Modification,
        parameters: &[ScalarValue],
        (settings, table): (&Settings, TableId),
    ) -> Result<()> {
        let Some(&(since, id)) = self.open().and_then(|it| it.locks.get(&table)) else {
            return Ok(());
        };
        let cluster = self.engine.cluster();
        let conflict = match cluster.check_unwritten(self.sender.author, &[(table, since)]).await {
            Err(error) if error.kind == ErrorKind::Conflict && !delete.reads_more() => error,
            outcome => return outcome,
        };
        let running = self.engine.queries().begin(&delete.text().into(), &settings.client);
        let compare = async {
            let now = self.fresh_snapshot().await?;
            let stored =
                Settings { snapshot: Some(now.id()), unsaved: Vec::new(), ..settings.clone() };
            let planned =
                self.engine.plan_deletion(running.part(), &delete.rows, parameters, &stored);
            // All the series that its plan reads, whatever else the condition asks of them.
            let rows = Deletion { listed: Vec::new(), ..planned.await?.0 };
            let then = cluster.snapshot(Some(id)).await?;
            let counted = cluster.count_to_delete(&then, table, rows).await?;
            self.deferred.count_again(table, counted, &now).await
        };
        let outcome = running.until_irrevocable(compare).await;
        running.finish(None);
        outcome.map(drop).map_err(|it| if it.kind == ErrorKind::Cancelled { it } else { conflict })
    }
}

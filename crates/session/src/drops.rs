//! `DROP TABLE` inside a transaction, which waits for its `COMMIT`, or for the end of its message or pipeline.
//!
//! Until then the table is only hidden from that connection, so no rollback, hang-up or crash can cost
//! it. If the transaction makes a new table of the same name, that gets another name for the time being:
//! it is a *stand-in*. The commit drops the one and renames the other, in one change of the catalog.

use std::sync::Arc;

use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use trefoil_catalog::{Change, EventKind, Uncommitted};
use trefoil_cluster::{Cluster, Snapshot, find_table};
use trefoil_model::{ErrorKind, NAME_BYTES, Result, Table, cut_name};
use trefoil_sql::statement::{Command, TableName};

use super::{Access, Session};

/// One transaction's changes. When they are given up, in whichever way, their stand-ins are dropped.
pub(super) struct Drops {
    cluster: Arc<dyn Cluster>,
    /// Oldest first.
    pub changes: Vec<Uncommitted>,
}

impl Drops {
    pub fn new(cluster: Arc<dyn Cluster>) -> Self {
        Self { cluster, changes: Vec::new() }
    }

    fn has_dropped(&self, table: &str) -> bool {
        let is_it = |name| cut_name(name) == cut_name(table);
        self.changes.iter().any(|it| matches!(it, Uncommitted::Drop(_, name) if is_it(name)))
    }

    /// Whether giving up all the changes undoes this command too.
    pub fn would_undo(&self, command: &Command) -> bool {
        let is_replaced = |table: &str| {
            self.changes.iter().any(
                |it| matches!(it, Uncommitted::Replace { name, .. } if name == cut_name(table)),
            )
        };
        match command {
            Command::DropTables { .. } => true,
            Command::CreateTable { name, .. } => self.has_dropped(name),
            _ => matches!(command.changed_tables(), [table] if is_replaced(table)),
        }
    }

    /// Gives up the changes from `first` on. A task drops their stand-ins, whether or not it is waited for.
    fn give_up(&mut self, first: usize) -> Option<JoinHandle<()>> {
        let stand_ins = Vec::from_iter(self.changes.drain(first..).filter_map(|it| match it {
            Uncommitted::Replace { stand_in, .. } => Some(stand_in),
            Uncommitted::Drop(..) => None,
        }));
        let cluster = (!stand_ins.is_empty()).then(|| self.cluster.clone())?;
        Some(Handle::try_current().ok()?.spawn(async move {
            let dropped = async {
                let Snapshot { stamp, catalog } = cluster.snapshot(None).await?;
                let tables = stand_ins.iter().filter_map(|name| catalog.table_at(name, stamp));
                let drops = tables.map(|entry| Change::DropTable(entry.id)).collect();
                cluster.change(Change::Together(drops)).await
            };
            if let Err(error) = dropped.await {
                tracing::warn!(%error, tables = ?stand_ins, "uncommitted tables are left behind");
            }
        }))
    }

    /// Undoes the changes from `first` on.
    pub async fn undo(&mut self, first: usize) {
        if let Some(task) = self.give_up(first) {
            let _ = task.await;
        }
    }
}

impl Drop for Drops {
    fn drop(&mut self) {
        self.give_up(0);
    }
}

impl Session {
    /// Makes the changes that wait for the end of their message.
    pub(super) async fn commit_implicit_drops(&mut self) -> Result<()> {
        let Some(open) = self.implicit.as_mut().filter(|it| !it.drops.changes.is_empty()) else {
            return Ok(());
        };
        let drops = std::mem::replace(&mut open.drops, Drops::new(self.engine.cluster().clone()));
        self.settle();
        Box::pin(self.commit_drops(drops)).await
    }

    pub(super) async fn drop_tables(&mut self, names: &[TableName], if_exists: bool) -> Result<()> {
        self.check_writable()?;
        let (snapshot, mut drops) = (self.fresh_snapshot().await?, Vec::new());
        for name in names {
            match find_table(&snapshot, name) {
                Ok((id, table)) => drops.push(Uncommitted::Drop(id, table.name.clone())),
                Err(_) if if_exists => {}
                Err(error) => return Err(error),
            }
        }
        if self.transaction.is_some() || self.is_in_message {
            self.current().drops.changes.append(&mut drops);
        }
        if drops.is_empty() {
            return Ok(());
        }
        let change = snapshot.catalog.commit_of(&drops, snapshot.stamp)?;
        self.define(self.engine.cluster().change(change)).await
    }

    /// Creates a table, which the statement calls `name`.
    pub(super) async fn create_table(&mut self, name: &str, mut table: Table) -> Result<()> {
        self.check_writable()?;
        // The catalog's own check knows of no stand-in, and of no longer name that this one stands for.
        if find_table(&self.fresh_snapshot().await?, name).is_ok() {
            return Err(ErrorKind::DuplicateTable.error(format!("table \"{name}\" already exists")));
        }
        let cluster = self.engine.cluster();
        let open = self.transaction.as_mut().or(self.implicit.as_deref_mut());
        let Some(open) = open.filter(|it| it.drops.has_dropped(name)) else {
            return self.define(cluster.create_table(table)).await;
        };
        let suffix = format!("_uncommitted_{:016x}", rand::random::<u64>());
        let stand_in =
            [&name[..name.floor_char_boundary(NAME_BYTES - suffix.len())], &suffix].concat();
        let name = std::mem::replace(&mut table.name, stand_in.clone());
        open.drops.changes.push(Uncommitted::Replace { name, stand_in });
        let created = cluster.create_table(table).await;
        self.variables.settings.recency.note_write();
        created
    }

    /// Makes the changes of a transaction that has ended with `COMMIT`.
    pub(super) async fn commit_drops(&self, mut drops: Drops) -> Result<()> {
        let names = drops.changes.iter().filter_map(|it| match it {
            Uncommitted::Drop(_, name) => Some(trefoil_scalar::quote_name(name)),
            Uncommitted::Replace { .. } => None,
        });
        let summary = format!("COMMIT of DROP TABLE {}", Vec::from_iter(names).join(", "));
        let entry = self.engine.audit().begin(EventKind::Statement, &self.client, &summary).await?;
        // While the outcome is open, a stand-in may have become the table, and must not be dropped.
        let changes = std::mem::take(&mut drops.changes);
        let commit = async {
            self.require(Access::Admin, || summary.clone())?;
            let Snapshot { stamp, catalog } = drops.cluster.snapshot(None).await?;
            self.change_catalog(drops.cluster.change(catalog.commit_of(&changes, stamp)?)).await
        };
        let outcome = commit.await;
        if outcome.as_ref().is_err_and(|error| error.kind != ErrorKind::OutcomeUnknown) {
            drops.changes = changes;
        }
        self.record(entry, outcome).await
    }
}

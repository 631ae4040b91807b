//! Refreshes of plain materialized views that come before their transaction's first read.
//!
//! They read tables, but cannot fix its snapshot, since its queries must see what they have stored. So those that follow one
//! another share a snapshot of their own, and a deletion fails if it may take rows that they have missed.

use std::collections::BTreeMap;

use trefoil_cluster::recency;
use trefoil_model::{ErrorKind, Result, SnapshotId, Stamp, TableId};
use trefoil_sql::statement::{Command, Definition, Materialization, Statement};

use crate::Session;
use crate::replacements::named_in;
use crate::upkeep::sql_name;

/// What they have read.
#[derive(Default)]
pub(super) struct Refreshed {
    /// That of the last, unless anything has been read or written since.
    pub snapshot: Option<SnapshotId>,
    /// Each with the stamp at which each view last read it. A refresh keeps a view's name, and not its id.
    sources: BTreeMap<TableId, BTreeMap<String, Stamp>>,
}

impl Session {
    /// Gives a statement its snapshot, if it is such a refresh. It may follow definitions that the transaction's own `lacks`.
    pub(super) async fn isolate_refresh(
        &mut self,
        statement: &Statement,
        lacks: bool,
    ) -> Result<()> {
        if matches!(*statement.0, Command::Savepoint(_) | Command::Release(_) | Command::Set { .. })
        {
            return Ok(());
        }
        let earlier = self.current().held.refreshed.snapshot.take();
        let Some((view, sources)) = self.sources_of_refresh(statement).await? else {
            return Ok(());
        };
        let (is_serializable, open) = (self.is_serializable(), self.current());
        let reads_new_table = sources.iter().any(|&it| open.definitions.creates(it));
        if open.held.has_read && reads_new_table && lacks {
            return Err(ErrorKind::Unsupported
                .error("reading what was made after the transaction's first read is not supported")
                .with_hint("COMMIT first, or use READ COMMITTED."));
        } else if open.held.has_read {
            return Ok(());
        }
        let cluster = &**self.engine.cluster();
        let snapshot = match earlier.filter(|_| !reads_new_table) {
            None => recency::current_snapshot(cluster, &self.variables.settings).await?,
            earlier => cluster.snapshot(earlier).await?,
        };
        let held = &mut self.current().held;
        held.refreshed.snapshot = Some(snapshot.id());
        for table in sources {
            held.refreshed.sources.entry(table).or_default().insert(view.clone(), snapshot.stamp);
            if is_serializable {
                held.reads.note_table(table, snapshot.stamp);
            }
        }
        Ok(())
    }

    async fn sources_of_refresh(
        &mut self,
        statement: &Statement,
    ) -> Result<Option<(String, Vec<TableId>)>> {
        let Command::Define(definition) = &*statement.0 else { return Ok(None) };
        let (Definition::Materialize { name, action: Materialization::Refresh(true) }, true) =
            (&**definition, self.defers())
        else {
            return Ok(None);
        };
        self.current().held.reads.begin();
        let snapshot = self.fresh_snapshot().await?;
        let view = self.find_as(&snapshot, name, None).ok();
        Ok(view.filter(|it| it.table.continuous().is_none()).map(|view| {
            let all = named_in(&sql_name(&view.table), &snapshot).into_iter();
            (
                sql_name(&view.table),
                all.filter(|it| it.1.is_none() && it.0 != view.id).map(|it| it.0).collect(),
            )
        }))
    }

    /// Fails a deletion that has just found its rows, if others have written to its table since a refresh read that.
    pub(crate) async fn check_refreshed(&self, statement: &Statement) -> Result<()> {
        let deletes = matches!(&*statement.0, Command::Modify(it) if it.assignments.is_empty());
        let read = self.open().filter(|_| deletes).and_then(|open| {
            let table = self.written_by(&statement.0)?.id;
            Some((table, *open.held.refreshed.sources.get(&table)?.values().min()?))
        });
        match read.filter(|it| self.deferred.has(it.0)) {
            Some(read) => self.engine.cluster().check_unwritten(self.sender.author, &[read]).await,
            None => Ok(()),
        }
    }
}

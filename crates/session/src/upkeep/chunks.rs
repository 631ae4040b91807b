//! TimescaleDB's `drop_chunks`, which puts a table's oldest windows in the trash as if they had expired.

use trefoil_catalog::{Fix, Redefinition, TableEntry};
use trefoil_cluster::Snapshot;
use trefoil_model::{ErrorKind, Privilege, Result, TableKind, TimeSet};
use trefoil_sql::statement::{Command, Statement};

use super::filler::{column_name, ends_of, sql_name};
use crate::Session;

impl Session {
    /// Drops the windows that end before a time, as do all their buckets. Returns their starts.
    pub(crate) async fn drop_chunks(
        &mut self,
        snapshot: &Snapshot,
        entry: &TableEntry,
        older_than: i64,
    ) -> Result<Vec<i64>> {
        self.check_writable()?;
        let table = &entry.table;
        if table.declaration.kind != TableKind::Readings || table.query().is_some() {
            let message = format!("\"{}\" is not a table of readings", table.name);
            return Err(ErrorKind::WrongObjectType.error(message));
        }
        let aggregates = Vec::from_iter(snapshot.catalog.aggregates_of(entry.id));
        let ends =
            aggregates.iter().map(|it| it.1.grid.bucket(older_than.min(snapshot.now())).first);
        let end = ends.fold(older_than, i64::min);
        let windows = Vec::from_iter(entry.windows.values().take_while(|it| it.time.last < end));
        let times = TimeSet::from_iter(windows.iter().map(|it| it.time));
        let Some(time) = times.hull() else { return Ok(Vec::new()) };

        self.check_aggregates_are_committed(snapshot, entry.id, |_| true)?;
        for (aggregate, holdings) in &aggregates {
            let written = self.times_unstorable(aggregate.id, entry.id, true).await?;
            self.store_to_keep(aggregate.id, &holdings.buckets_of(&times), &written).await?;
        }
        let committed = self.engine.cluster().catalog();
        // A table that only this connection sees has no trash, and no aggregate.
        let has_trash = committed.tables.get(&entry.id).is_some_and(|it| it.restoring.is_none());
        if has_trash && committed.has(Fix::KEPT_GROUPS) {
            if self.require_on(table, Privilege::Delete)?.is_some() {
                let message = format!("permission denied: \"{}\" has row policies", table.name);
                return Err(ErrorKind::Forbidden.error(message));
            }
            let ids = windows.iter().map(|it| it.id()).collect();
            self.define_unchecked(vec![Redefinition::DropWindows(entry.id, ids)]);
        } else {
            let (name, at) = (sql_name(table), column_name(table, table.time));
            let deletion =
                Statement::parse_all(&format!("DELETE FROM {name} WHERE {at} BETWEEN $1 AND $2"))?;
            let Command::Modify(deletion) = &*deletion[0].0 else { unreachable!("it is a DELETE") };
            Box::pin(self.modify(deletion, ends_of(time))).await?;
        }
        self.commit_if_alone().await?;
        Ok(windows.iter().map(|it| it.time.first).collect())
    }
}

//! TimescaleDB's `drop_chunks`, which deletes the rows of a table's oldest windows and keeps their statistics.

use trefoil_catalog::TableEntry;
use trefoil_cluster::Snapshot;
use trefoil_model::{ErrorKind, Result, TableKind, TimeRange};
use trefoil_sql::statement::{Command, Statement};

use super::filler::{column_name, ends_of, sql_name};
use crate::Session;

impl Session {
    /// Empties the windows that end before a time, as do all their buckets. Returns their starts.
    pub(crate) async fn drop_chunks(
        &mut self,
        snapshot: &Snapshot,
        entry: &TableEntry,
        older_than: i64,
    ) -> Result<Vec<i64>> {
        let table = &entry.table;
        if table.declaration.kind != TableKind::Readings || table.query().is_some() {
            let message = format!("\"{}\" is not a table of readings", table.name);
            return Err(ErrorKind::WrongObjectType.error(message));
        }
        let aggregates = Vec::from_iter(snapshot.catalog.aggregates_of(entry.id));
        let ends =
            aggregates.iter().map(|it| it.1.grid.bucket(older_than.min(snapshot.now())).first);
        let end = ends.fold(older_than, i64::min);
        let windows = entry.windows.values().map(|it| it.time).take_while(|it| it.last < end);
        let windows = Vec::from_iter(windows);
        let Some((first, last)) = windows.first().zip(windows.last()) else {
            return Ok(Vec::new());
        };
        let time = TimeRange { first: first.first, last: last.last };

        self.check_aggregates_are_committed(snapshot, entry.id, |_| true)?;
        let written = self.times_written_before(entry.id);
        for (aggregate, holdings) in aggregates {
            let keep = self.keeping(aggregate.id, &holdings.live(), time, &written).await?;
            self.define_unchecked(Vec::from_iter(keep));
        }
        let (name, at) = (sql_name(table), column_name(table, table.time));
        let deletion =
            Statement::parse_all(&format!("DELETE FROM {name} WHERE {at} BETWEEN $1 AND $2"))?;
        let Command::Modify(deletion) = &*deletion[0].0 else { unreachable!("it is a DELETE") };
        Box::pin(self.modify(deletion, ends_of(time))).await?;
        self.commit_if_alone().await?;
        Ok(windows.iter().map(|it| it.first).collect())
    }
}

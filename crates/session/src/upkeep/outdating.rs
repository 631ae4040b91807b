//! Outdates the windows in the trash that an `UPDATE` or a `DELETE` has missed, since no statement reaches the trash.

use datafusion::common::ScalarValue;
use trefoil_catalog::Redefinition;
use trefoil_cluster::Settings;
use trefoil_model::{ErrorKind, PartitionId, Result, Stamp, TableId, TimeRange};
use trefoil_sql::statement::Modification;

use crate::Session;

impl Session {
    /// For a statement that has `read` its table at a stamp, with these settings.
    pub(crate) async fn outdate_for(
        &mut self,
        statement: &Modification,
        (parameters, settings): (&[ScalarValue], &Settings),
        table: TableId,
        read: Stamp,
    ) -> Result<()> {
        if self.windows_missed(table, read, TimeRange::default()).is_empty() {
            return Ok(());
        }
        let snapshot =
            settings.snapshot.or(Some(self.engine.cluster().catalog().snapshot_id(read)));
        let clearance = self.cleared_settings().clearance.clone();
        let settings = Settings { clearance, snapshot, aggregate_part: None, ..settings.clone() };
        let running = self.engine.queries().begin(&statement.text().into(), &settings.client);
        let planned =
            self.engine.plan_deletion(running.part(), &statement.rows, parameters, &settings).await;
        running.finish(None);
        let time = match planned {
            // Its condition says nothing of the time.
            Err(error) if matches!(error.kind, ErrorKind::Unsupported | ErrorKind::TooLarge) => {
                TimeRange::default()
            }
            planned => planned?.0.time,
        };
        let missed = self.windows_missed(table, read, time);
        if !missed.is_empty() {
            self.define_unchecked(vec![Redefinition::Outdate(table, missed)]);
        }
        Ok(())
    }

    /// The windows at some time that were in the trash at a stamp, or that the transaction has dropped.
    fn windows_missed(&self, table: TableId, read: Stamp, time: TimeRange) -> Vec<PartitionId> {
        let catalog = self.engine.cluster().catalog();
        let Some(entry) = catalog.tables.get(&table) else { return Vec::new() };
        let mut missed = entry.windows_missed_at(read, time);
        for change in self.variables.settings.uncommitted.iter() {
            if let Redefinition::DropWindows(_, ids) = change {
                let windows = entry.windows.values().filter(|it| it.time.overlaps(time));
                missed.extend(windows.map(|it| it.id()).filter(|id| ids.contains(id)));
            }
        }
        missed
    }
}

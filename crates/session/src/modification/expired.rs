//! Has a `DELETE` reach its table's windows in the trash, or a longer retention would bring the rows back.
//!
//! That is a step of its own, after the rows that clients can see. The statement's count leaves these out.

use datafusion::common::ScalarValue;
use futures::TryFutureExt;
use trefoil_catalog::{Catalog, Change};
use trefoil_cluster::{Cluster, Settings, Snapshot};
use trefoil_model::{Deletion, Error, ErrorKind, Result, TableId, TimeRange, TimeSet};
use trefoil_sql::Query;
use trefoil_sql::statement::Modification;

use super::TRIES;
use crate::Session;

/// The times of a table's expired windows.
pub(crate) fn times(catalog: &Catalog, table: TableId) -> TimeSet {
    catalog.tables.get(&table).map(|it| it.trashed_times()).unwrap_or_default()
}

/// Purges the expired windows that a deletion covers, and has the others log it. Says whether it found any rows.
pub(crate) async fn delete_series(
    cluster: &dyn Cluster,
    table: TableId,
    rows: &Deletion,
) -> Result<bool> {
    loop {
        let trashed = times(&cluster.catalog(), table).intersect(&rows.time.into());
        if trashed.is_empty() {
            return Ok(false);
        }
        match Box::pin(try_delete_series(cluster, table, rows)).await {
            Err(_) if has_lost(cluster, table, &trashed) => {}
            outcome => return outcome.map_err(may_be_left),
        }
    }
}

async fn try_delete_series(cluster: &dyn Cluster, table: TableId, rows: &Deletion) -> Result<bool> {
    let covers = |it: TimeRange| rows.time.contains(it.first) && rows.time.contains(it.last);
    let mut covered = cluster.catalog().trash();
    covered.retain(|it| it.entry.id == table && it.window.iter().any(|it| covers(it.time)));
    let purges = !covered.is_empty() && rows.tags.is_empty() && rows.listed.is_empty();
    if purges {
        cluster.change(Change::Purge(covered.iter().map(|it| it.key()).collect())).await?;
    }
    let Snapshot { stamp, catalog } = cluster.snapshot(None).await?;
    if !catalog.has_format_17() {
        return Ok(purges);
    }
    let expired = Snapshot { stamp, catalog: catalog.with_only_expired(table).into() };
    let counted = cluster.count_to_delete(&expired, table, rows.clone()).await?;
    let deletes = counted.total() > 0;
    cluster.delete(counted).await.map(|()| purges || deletes)
}

impl Session {
    /// Deletes by their keys the expired rows that the statement would have, had none expired `before` it.
    pub(super) async fn delete_expired_rows(
        &self,
        statement: &Modification,
        parameters: &[ScalarValue],
        settings: &Settings,
        &(table, ref before): &(TableId, Snapshot),
    ) -> Result<()> {
        let cluster = &**self.engine.cluster();
        let waits = self.defers_deletions(table) && settings.aggregate_part.is_none();
        let (mut snapshot, mut tries) = (before.clone(), 0);
        loop {
            let (then, now) = (times(&snapshot.catalog, table), times(&cluster.catalog(), table));
            let trashed = TimeSet::from_iter(then.iter().chain(now.iter()));
            if trashed.is_empty() || !snapshot.catalog.has_format_17() {
                return Ok(());
            }
            // No cache may mix up what this reads with what clients do.
            let mut settings =
                self.at_held_snapshot(std::borrow::Cow::Borrowed(settings)).into_owned();
            (settings.with_expired, settings.plan_cache, settings.tiles) =
                (Some(table), false, false);
            settings.snapshot.get_or_insert(snapshot.id());
            let deleted =
                self.modify_rows(statement, parameters.into(), &settings, Some(trashed.clone()));
            let outcome = match waits {
                true => deleted.await.map(drop),
                false => {
                    self.deferred.in_doubt_during(table, None, deleted.map_ok(|_| false)).await
                }
            };
            let Err(error) = outcome else { return Ok(()) };
            tries += 1;
            if tries == TRIES
                || error.kind != ErrorKind::Conflict && !has_lost(cluster, table, &trashed)
            {
                return Err(if waits { error } else { may_be_left(error) });
            }
            snapshot = self.fresh_snapshot().await?;
        }
    }
}

/// A query for keys, which need not read any that are later than these times.
pub(super) fn not_beyond(keys: &Query, times: &TimeSet) -> Query {
    let last = crate::write::show(times.hull().unwrap_or_default().last);
    Query::new(&format!("SELECT * FROM ({}\n) AS keys WHERE \"0\" <= '{last}'", keys.text))
}

/// Whether a window has left the trash, as it does when it is purged under a reader.
fn has_lost(cluster: &dyn Cluster, table: TableId, trashed: &TimeSet) -> bool {
    !trashed.without(&times(&cluster.catalog(), table)).is_empty()
}

fn may_be_left(error: Error) -> Error {
    let message = format!("{error}; the rows are deleted, but expired ones may be in the trash");
    ErrorKind::OutcomeUnknown.error(message).with_hint("Run it again, or PURGE TRASH OF the table.")
}

//! Has a `DELETE` of series reach its table's windows in the trash, or a longer retention would bring the rows back.
//!
//! That is a step of its own, after the rows that clients can see. The statement's count leaves these out.
//! One by values has no such step: expired rows have missed every `UPDATE`, so it could take some that it did not mean.

use trefoil_catalog::{Catalog, Change};
use trefoil_cluster::{Cluster, Snapshot};
use trefoil_model::{Deletion, Error, ErrorKind, Result, TableId, TimeRange, TimeSet};
use trefoil_sql::statement::Modification;

/// Whether what a statement has come to holds for expired rows too. A subquery has not seen those, so its
/// bounds do not, and only the series that it has picked whole do.
pub(super) fn is_meant_by(statement: &Modification, rows: &Deletion) -> bool {
    !statement.reads_more() || rows.time == TimeRange::default() && !rows.listed.is_empty()
}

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

/// Whether a window has left the trash, as it does when it is purged under a reader.
fn has_lost(cluster: &dyn Cluster, table: TableId, trashed: &TimeSet) -> bool {
    !trashed.without(&times(&cluster.catalog(), table)).is_empty()
}

fn may_be_left(error: Error) -> Error {
    let message = format!("{error}; the rows are deleted, but expired ones may be in the trash");
    ErrorKind::OutcomeUnknown.error(message).with_hint("Run it again, or PURGE TRASH OF the table.")
}

//! Has a `DELETE` of series reach its table's windows in the trash, or a longer retention would bring the rows back.
//!
//! That is a step of its own, after the rows that clients can see. The statement's count leaves these out.
//! One by values has no such step: expired rows have missed every `UPDATE`, so it could take some that it did not mean.
//! Nor are rows deleted that have missed a copy. The catalog [notes](Missed) both, and such windows come back only if asked for.

use std::sync::Arc;

use trefoil_catalog::{Catalog, Change, Missed};
use trefoil_cluster::{Cluster, Snapshot};
use trefoil_model::{Deletion, Error, ErrorKind, Result, Stamp, TableId, TimeRange, TimeSet};
use trefoil_sql::statement::{Command, Definition, Modification, Statement};

use crate::Session;
use crate::replacements::named_in;

/// What a deletion means for its table's expired windows.
pub(crate) struct Reach {
    /// Its times that were in the trash when it ran.
    pub times: TimeSet,
    /// Its rows, if they are whole series.
    series: Option<Arc<Deletion>>,
    /// Whether it follows those windows if they come back. One that waits for its commit fails instead.
    follows: bool,
}

impl Reach {
    pub(super) fn new(
        catalog: &Catalog,
        table: TableId,
        time: TimeRange,
        series: Option<Arc<Deletion>>,
    ) -> Self {
        Self { times: times(catalog, table).intersect(&time.into()), series, follows: false }
    }

    /// Fails if one of those windows is back, with rows that the deletion has not seen.
    pub fn check_still_expired(&self, catalog: &Catalog, table: TableId) -> Result<()> {
        let live = catalog.tables.get(&table).into_iter().flat_map(|it| it.windows.values());
        match TimeSet::from_iter(live.map(|it| it.time)).intersect(&self.times).is_empty() {
            true => Ok(()),
            false => Err(ErrorKind::Conflict
                .error("expired rows cannot come back between a deletion and its commit")),
        }
    }
}

/// Whether a statement makes a copy of rows.
pub(crate) fn stores_its_query(statement: &Statement) -> bool {
    match &*statement.0 {
        Command::Define(it) => matches!(**it, Definition::CreateTableAs { with_data: true, .. }),
        command => matches!(command, Command::InsertQuery(..)),
    }
}

impl Session {
    /// The tables that such a statement is about to read, if any may have expired rows. Its copy may take the name of one.
    pub(crate) async fn expiring_sources(&self, statement: &Statement) -> Result<Vec<TableId>> {
        let known = self.latest_known();
        let expires = |it: &(TableId, Option<usize>)| {
            let entry = known.catalog.tables.get(&it.0).filter(|_| it.1.is_none());
            entry.is_some_and(|it| it.table.retention.is_some() || self.brings_back_rows(it.id))
        };
        if !statement.source().is_some_and(|it| named_in(it, &known).iter().any(expires)) {
            return Ok(Vec::new());
        }
        let sources = self.sources_of(statement, &self.fresh_snapshot().await?).await;
        let whole = sources.into_iter().filter(|it| it.1.is_none());
        whole.map(|it| self.check_brings_back_no_rows(it.0).map(|()| it.0)).collect()
    }

    /// Whether the transaction's definitions will bring back expired windows of a table.
    fn brings_back_rows(&self, table: TableId) -> bool {
        let (catalog, own) =
            (self.engine.cluster().catalog(), &self.variables.settings.uncommitted);
        let trashed = times(&catalog, table);
        let comes_back = |seen: Catalog| {
            let mut live = seen.tables.get(&table).into_iter().flat_map(|it| it.windows.values());
            live.any(|it| trashed.contains(it.time.first))
        };
        !own.is_empty()
            && !trashed.is_empty()
            && comes_back(catalog.with_uncommitted(own, catalog.changed))
    }

    /// Until then they are in the trash, where they count as having missed any copy, and take no changes.
    pub(super) fn check_brings_back_no_rows(&self, table: TableId) -> Result<()> {
        if !self.brings_back_rows(table) {
            return Ok(());
        }
        Err(ErrorKind::Unsupported
            .error("the statement is not supported while its transaction brings back expired rows")
            .with_hint("COMMIT the longer retention first."))
    }

    /// Keeps later deletions from the expired rows of tables that have been copied.
    pub(crate) async fn spare_expired(&self, tables: Vec<TableId>) -> Result<()> {
        for table in tables {
            let noted = note(&**self.engine.cluster(), table, Missed::Copy, &TimeSet::all()).await;
            noted.map_err(|error| ErrorKind::OutcomeUnknown.error(error.message))?;
        }
        Ok(())
    }

    /// Has a deletion of series reach the trash, so that it has `missed` nothing.
    pub(super) async fn delete_expired(
        &self,
        table: (TableId, Stamp),
        rows: Arc<Deletion>,
        waits: bool,
        missed: &mut TimeRange,
    ) -> Result<()> {
        *missed = Deletion::of_nothing().time;
        let (catalog, time) = (self.engine.cluster().catalog(), rows.time);
        let mut reach =
            Reach { follows: !waits, ..Reach::new(&catalog, table.0, time, Some(rows)) };
        let back = catalog.tables.get(&table.0);
        let back = back.map(|it| it.times_back_since(table.1)).unwrap_or_default();
        reach.times = reach.times.iter().chain(back.intersect(&time.into()).iter()).collect();
        self.deferred.delete_expired(table, reach, waits).await
    }
}

async fn note(
    cluster: &dyn Cluster,
    table: TableId,
    missed: Missed,
    times: &TimeSet,
) -> Result<()> {
    match cluster.catalog().missing(table, missed, times) {
        Some(change) => cluster.change(change).await.map(drop),
        None => Ok(()),
    }
}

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
pub(crate) async fn delete(cluster: &dyn Cluster, table: TableId, reach: &Reach) -> Result<bool> {
    let Some(rows) = &reach.series else {
        let noted = note(cluster, table, Missed::Deletion, &reach.times).await;
        return noted.map(|()| false).map_err(may_be_left);
    };
    let back = if reach.follows { reach.times.clone() } else { TimeSet::default() };
    loop {
        let trashed = times(&cluster.catalog(), table).intersect(&rows.time.into());
        if trashed.is_empty() && back.is_empty() {
            return Ok(false);
        }
        match Box::pin(try_delete_series(cluster, table, rows, &back)).await {
            Err(_) if has_lost(cluster, table, &trashed) => {}
            outcome => return outcome.map_err(may_be_left),
        }
    }
}

async fn try_delete_series(
    cluster: &dyn Cluster,
    table: TableId,
    rows: &Deletion,
    back: &TimeSet,
) -> Result<bool> {
    let spared = cluster.catalog().tables.get(&table).map(|it| it.times_that_missed(Missed::Copy));
    let spared = spared.unwrap_or_default();
    let covers = |it: TimeRange| rows.time.intersect(it) == it && !spared.contains(it.first);
    let mut covered = cluster.catalog().trash();
    covered.retain(|it| it.entry.id == table && it.window.iter().any(|it| covers(it.time)));
    let takes_all_series = rows.tags.is_empty() && rows.listed.is_empty();
    let purges = !covered.is_empty() && takes_all_series;
    if purges {
        cluster.change(Change::Purge(covered.iter().map(|it| it.key()).collect())).await?;
    }
    let Snapshot { stamp, catalog } = cluster.snapshot(None).await?;
    let expired = Snapshot { stamp, catalog: catalog.with_only_expired(table, back).into() };
    let mut counted = cluster.count_to_delete(&expired, table, rows.clone()).await?;
    let kept = counted.partitions.extract_if(.., |it| spared.contains(it.0.time.first));
    let kept = TimeSet::from_iter(kept.map(|it| it.0.time));
    note(cluster, table, Missed::Deletion, &kept).await?;
    // A part of a window goes as a whole one does, or its buckets would be computed again from what is left.
    let emptied = counted.partitions.iter().filter_map(|it| takes_all_series.then_some(it.0.time));
    let emptied = TimeSet::from_iter(emptied).intersect(&rows.time.into());
    if let Some(change) = catalog.keeping_final(table, emptied) {
        cluster.change(change).await?;
    }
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

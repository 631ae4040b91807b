//! What an `UPDATE` or a `DELETE` changes in the catalog, besides its rows.
//!
//! It outdates the expired windows that it has missed, since no statement reaches the trash. And an aggregate keeps
//! those of its buckets through a deletion that lie before its policy's `start_offset`.

use datafusion::common::ScalarValue;
use trefoil_catalog::{Catalog, Redefinition, TableEntry, kept_buckets_were_written};
use trefoil_cluster::{Settings, Snapshot};
use trefoil_model::{Continuous, Error, ErrorKind, Result, Stamp, TableId, TimeRange, TimeSet};
use trefoil_sql::statement::Modification;

use crate::Session;

/// How often a deletion, or its commit, tries to store the buckets that must be kept.
const STORING_TRIES: usize = 5;
/// Before the try with this number, counted from 0, it holds back the writers of the raw table.
const TRY_THAT_HOLDS: usize = 1;

impl Session {
    /// The changes that must be committed with a statement, which has `read` its table at a stamp and found so many `rows`.
    pub(crate) async fn consequences_of(
        &mut self,
        statement: &Modification,
        parameters: &[ScalarValue],
        table: TableId,
        read: Stamp,
        rows: u64,
    ) -> Result<Vec<Redefinition>> {
        let catalog = self.engine.cluster().catalog();
        let Some(entry) = catalog.tables.get(&table) else { return Ok(Vec::new()) };
        let deletes = statement.assignments.is_empty() && rows > 0;
        let keepers = if deletes { keepers(&catalog, table, read) } else { Vec::new() };
        if deletes && !self.transaction.definitions.is_empty() {
            let keeps = |aggregate: &TableEntry| {
                aggregate.table.continuous().is_some_and(|it| it.start_offset.is_some())
                    || keepers.iter().any(|it| it.0 == aggregate.id)
            };
            self.check_aggregates_are_committed(&self.fresh_snapshot().await?, table, keeps)?;
        }
        if keepers.is_empty() && entry.windows_missed_at(read, TimeRange::default()).is_empty() {
            return Ok(Vec::new());
        }
        let time = self.time_meant_by(statement, parameters).await;
        let missed = Some(entry.windows_missed_at(read, time)).filter(|it| !it.is_empty());
        let mut changes = Vec::from_iter(missed.map(|it| Redefinition::Outdate(table, it)));
        for (aggregate, buckets) in keepers {
            // No query of a TRUNCATE has needed to know the transaction's writes.
            let written = match statement.is_truncate {
                true => self.transaction.times_written(table).await?,
                false => self.times_written_before(table),
            };
            changes.extend(self.keeping(aggregate, &buckets, time, &written).await?);
        }
        Ok(changes)
    }

    /// Covers the times of a table's rows that the transaction had changed before this statement, which must be one that reads.
    pub(super) fn times_written_before(&self, table: TableId) -> TimeSet {
        let own = self.variables.settings.own_writes.get(&table);
        own.map(|it| it.times.clone()).unwrap_or_default()
    }

    /// Fails if the transaction has made or changed an aggregate of a table that `keeps` buckets, since those are stored and
    /// kept by what is committed. The snapshot is the transaction's own.
    pub(super) fn check_aggregates_are_committed(
        &self,
        Snapshot { catalog, stamp }: &Snapshot,
        table: TableId,
        keeps: impl Fn(&TableEntry) -> bool,
    ) -> Result<()> {
        use Redefinition::{Edit, Recompute, Show};
        let changes = self.transaction.definitions.list();
        let changes =
            changes.iter().filter(|it| matches!(it, Show { .. } | Edit(..) | Recompute(..)));
        let mut changed = changes.filter_map(|it| catalog.tables.get(&it.table()?));
        let found = changed.find(|entry| {
            entry.dropped.is_none()
                && entry.table.continuous().is_some()
                && catalog.raw_table_of(&entry.table, *stamp).is_some_and(|it| it.id == table)
                && keeps(entry)
        });
        found.map_or(Ok(()), |aggregate| Err(cannot_keep(aggregate, "it")))
    }

    /// The change that has an aggregate keep those of some buckets which a deletion's time meets. It stores them first.
    /// They would lack whatever the transaction has `written` to them, so that is refused.
    pub(super) async fn keeping(
        &mut self,
        aggregate: TableId,
        buckets: &TimeSet,
        deleted: TimeRange,
        written: &TimeSet,
    ) -> Result<Option<Redefinition>> {
        let (cluster, mut tries) = (self.engine.cluster().clone(), 0);
        let (mut kept, mut unstorable) = (TimeSet::default(), TimeSet::default());
        let mut written = written.clone();
        for change in self.transaction.definitions.list() {
            if let Redefinition::Keep(id, earlier) = change
                && id == aggregate
            {
                written = written.without(&earlier);
            }
        }
        loop {
            let catalog = cluster.catalog();
            let Some(entry) = catalog.tables.get(&aggregate) else { return Ok(None) };
            let Some(Continuous { holdings, .. }) = entry.table.continuous() else {
                return Ok(None);
            };
            let wanted =
                holdings.buckets_of(&deleted.into()).intersect(buckets).intersect(&holdings.live());
            if entry.dropped.is_none() && !wanted.intersect(&written).is_empty() {
                return Err(cannot_keep(entry, "their rows"));
            }
            // The commit stores a bucket again if a late row has reached it since it was held.
            kept = kept.iter().chain(wanted.intersect(&holdings.held()).iter()).collect();
            let storable = catalog.retained_buckets(entry, catalog.changed).without(&unstorable);
            let left = wanted.without(&kept).intersect(&storable);
            if left.is_empty() || entry.dropped.is_some() {
                return Ok((!kept.is_empty()).then_some(Redefinition::Keep(aggregate, kept)));
            }
            let failed = self.store_to_keep(aggregate, &left, tries).await?;
            // The deletion may be of the very rows that fail the aggregate's query.
            unstorable = unstorable.iter().chain(failed.iter()).collect();
            tries += 1;
        }
    }

    /// Stores again the buckets that some changes keep and that late rows have reached, so that they can be committed.
    pub(crate) async fn store_stale(
        &mut self,
        changes: &[Redefinition],
        tries: usize,
    ) -> Result<()> {
        let catalog = self.engine.cluster().snapshot(None).await?.catalog;
        for change in changes {
            if let Redefinition::Keep(aggregate, buckets) = change {
                let stale = catalog.stale_buckets(*aggregate, buckets);
                self.store_to_keep(*aggregate, &stale, tries).await?;
            }
        }
        Ok(())
    }

    /// Tries to store some buckets, after so many earlier `tries`. Returns those whose rows fail the aggregate's query.
    async fn store_to_keep(
        &mut self,
        aggregate: TableId,
        buckets: &TimeSet,
        tries: usize,
    ) -> Result<TimeSet> {
        if tries == STORING_TRIES {
            return Err(kept_buckets_were_written());
        } else if tries == TRY_THAT_HOLDS {
            let catalog = self.engine.cluster().catalog();
            let raw = catalog.tables.get(&aggregate).and_then(|it| it.table.continuous()?.source);
            self.hold_tables(Vec::from_iter(raw)).await;
        }
        let mut failed = Vec::new();
        for time in buckets.iter() {
            match Box::pin(self.store_buckets(aggregate, time)).await {
                Err(error) if error.kind.sqlstate().starts_with("22") => failed.push(time),
                outcome => outcome?,
            }
        }
        Ok(failed.into_iter().collect())
    }

    /// The times outside which a statement's condition holds for no row. All of time is always right.
    async fn time_meant_by(
        &self,
        statement: &Modification,
        parameters: &[ScalarValue],
    ) -> TimeRange {
        let settings = Settings::clone(&self.cleared_settings());
        let running = self.engine.queries().begin(&statement.text().into(), &settings.client);
        let planned =
            self.engine.plan_deletion(running.part(), &statement.rows, parameters, &settings).await;
        running.finish(None);
        planned.map_or_else(|_| TimeRange::default(), |it| it.0.time)
    }
}

fn cannot_keep(aggregate: &TableEntry, what: &str) -> Error {
    let name = &aggregate.table.name;
    ErrorKind::ActiveTransaction
        .error(format!(
            "\"{name}\" cannot keep its buckets in a transaction that has changed {what}"
        ))
        .with_hint("COMMIT first, and then delete the rows.")
}

/// Each aggregate of a table that has live buckets before its `start_offset`, with those buckets.
fn keepers(catalog: &Catalog, table: TableId, stamp: Stamp) -> Vec<(TableId, TimeSet)> {
    let all = catalog.aggregates_of(table).filter_map(|(entry, holdings)| {
        let offset = i64::try_from(entry.table.continuous()?.start_offset?.as_micros()).ok()?;
        let last = catalog.time.at(stamp).saturating_sub(offset) - 1;
        // As in TimescaleDB, a policy covers only the buckets that lie wholly after its start.
        let earlier = holdings.buckets_of(&TimeRange { last, ..TimeRange::default() }.into());
        let ended = TimeRange { last: catalog.time.at(stamp), ..TimeRange::default() };
        let buckets =
            earlier.intersect(&holdings.buckets_within(ended)).intersect(&holdings.live());
        (!buckets.is_empty()).then_some((entry.id, buckets))
    });
    all.collect()
}

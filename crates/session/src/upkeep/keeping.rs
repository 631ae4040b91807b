//! Has aggregates keep what a [`Watch`] has seen, in the statement's own commit.
//!
//! The buckets are stored first. If one cannot be, the statement fails. The catalog checks them again at the commit,
//! since a late row may have come.

use std::collections::BTreeMap;
use std::sync::Arc;

use trefoil_catalog::{Fix, Redefinition, TableEntry, kept_buckets_were_written};
use trefoil_cluster::{Counted, Settings, Snapshot};
use trefoil_model::{
    AggregatePart, Deletion, Error, ErrorKind, Groups, Result, TableId, Tag, TagSet, TimeRange,
    TimeSet,
};
use trefoil_sql::Query;
use trefoil_sql::statement::{Modification, TableName};

use super::filler::{rows_of, sql_name};
use super::touched::fitting;
use super::watch::{Cause, Watch, Watched, times_of};
use crate::Session;

/// How often a statement, or its commit, tries to store the buckets that must be kept.
const STORING_TRIES: usize = 5;
/// Before the try with this number, counted from 0, it holds back the writers of the raw table.
const TRY_THAT_HOLDS: usize = 1;

impl Session {
    /// Keeps the groups of the rows that a watch has seen, if their statement has had a good `outcome`.
    pub(crate) async fn keep_watched<T>(
        &mut self,
        watch: Option<Arc<Watch>>,
        outcome: Result<T>,
    ) -> Result<T> {
        let (outcome, mut changes) = (outcome?, Vec::new());
        let Some(watch) = &watch else { return Ok(outcome) };
        for watched in &watch.aggregates {
            let series = watched.seen.lock().series.as_ref().map(|it| (it.buckets(), it.values()));
            if let Some((times, tags)) = series
                && self.ignores(watch, watched, &times, tags).await?
            {
                continue;
            }
            let (mut buckets, rows) = {
                let seen = watched.seen.lock();
                let buckets = seen.touched.buckets().intersect(&watched.buckets);
                match watched.cause {
                    Cause::Thinning(_) => (buckets, seen.rows.clone()),
                    Cause::Correction => (buckets, None),
                    Cause::Move(..) => (buckets.intersect(&seen.left_frozen.all()), None),
                }
            };
            match (self.store_to_keep(watched.entry.id, &buckets, &watched.written).await, rows) {
                (Err(error), Some(rows)) if is_of_the_query(&error) => {
                    buckets = self.store_around_faults(watch, watched, &buckets, &rows).await?;
                }
                (stored, _) => stored?,
            }
            let all = watched.seen.lock().touched.to_keep(&buckets, &watched.aggregate().holdings);
            changes.extend(all.into_iter().filter_map(|it| keeping(watched, it)));
        }
        self.define_unchecked(changes);
        Ok(outcome)
    }

    /// The same for a deletion whose rows are not listed. It keeps all groups that the condition covers, in the windows that lose rows.
    pub(crate) async fn keep_range(&mut self, watch: &Watch, deletion: &Counted) -> Result<()> {
        let (tags, mut changes) = (deletion.rows.filter().tags, Vec::new());
        for watched in &watch.aggregates {
            if watched.may_leave_out()
                && self.ignores(watch, watched, &times_of(deletion), tags.clone()).await?
            {
                continue;
            }
            let time = watched.unended().intersect(deletion.rows.time);
            if !time.is_empty() {
                let catalog = self.latest_known().catalog;
                let snapshot = Snapshot { stamp: deletion.stamp, catalog };
                let rows = Deletion { time, ..Deletion::clone(&deletion.rows) };
                if self.rows()?.count_to_delete(&snapshot, watch.table.id, rows).await?.1 > 0 {
                    return Err(watched.has_not_ended());
                }
            }
            let holdings = &watched.aggregate().holdings;
            let buckets = holdings.buckets_of(&times_of(deletion)).intersect(&watched.buckets);
            self.store_to_keep(watched.entry.id, &buckets, &watched.written).await?;
            let keys = watched.keys.iter().filter_map(|it| Some((it.0, tags.get(&it.1)?.clone())));
            changes.extend(keeping(watched, fitting(Groups(keys.collect()), buckets, holdings)));
        }
        self.define_unchecked(changes);
        Ok(())
    }

    /// Covers the times of a table's rows whose changes in this transaction an aggregate's stored buckets would lack.
    /// They leave out the statement that is running. Unless it `reads_nothing`, its settings know them.
    pub(super) async fn times_unstorable(
        &self,
        aggregate: TableId,
        table: TableId,
        reads_nothing: bool,
    ) -> Result<TimeSet> {
        let own = self.variables.settings.own_writes.get(&table).map(|it| it.times.clone());
        let mut times = match reads_nothing {
            true => self.transaction.times_written(table).await?,
            false => own.unwrap_or_default(),
        };
        // The rows that it has deleted from these are meant to stay in them.
        for change in self.transaction.definitions.list() {
            if let Some((_, kept)) = change.kept_buckets().filter(|it| it.0 == aggregate) {
                times = times.without(kept);
            }
        }
        Ok(times.union(&self.transaction.times_of_values(table)))
    }

    /// Fails if a statement deletes so many `rows` under a policy that its own transaction has made.
    pub(crate) async fn check_may_lose(
        &self,
        statement: &Modification,
        table: TableId,
        rows: u64,
    ) -> Result<()> {
        if !statement.assignments.is_empty() || rows == 0 || self.transaction.definitions.is_empty()
        {
            return Ok(());
        }
        let keeps =
            |it: &TableEntry| it.table.continuous().is_some_and(|it| it.start_offset.is_some());
        self.check_aggregates_are_committed(&self.fresh_snapshot().await?, table, keeps)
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

    /// Stores some buckets of an aggregate, or fails. They would lack whatever the transaction has `written` to them.
    pub(super) async fn store_to_keep(
        &mut self,
        aggregate: TableId,
        buckets: &TimeSet,
        written: &TimeSet,
    ) -> Result<()> {
        let (mut left, catalog) = (buckets.clone(), self.engine.cluster().catalog());
        let Some(entry) = catalog.tables.get(&aggregate).filter(|_| !left.is_empty()) else {
            return Ok(());
        };
        let what = format!("a statement through which \"{}\" must keep buckets", entry.table.name);
        catalog.require(Fix::KEPT_GROUPS, &what)?;
        if !left.intersect(written).is_empty() {
            return Err(cannot_keep(entry, "their rows"));
        }
        for tries in 0.. {
            // The commit stores a bucket again if a late row has reached it since it was held.
            left = self.engine.cluster().catalog().unstored(aggregate, &left);
            if left.is_empty() {
                break;
            }
            self.try_to_store(aggregate, &left, tries).await?;
        }
        Ok(())
    }

    /// Stores again the buckets that some changes keep and that late rows have reached, so that they can be committed.
    pub(crate) async fn store_stale(
        &mut self,
        changes: &[Redefinition],
        tries: usize,
    ) -> Result<()> {
        if tries == STORING_TRIES {
            return Err(kept_buckets_were_written());
        }
        for change in changes {
            let catalog = self.engine.cluster().snapshot(None).await?.catalog;
            for (aggregate, stale) in catalog.stale_buckets(change) {
                self.try_to_store(aggregate, &stale, tries).await.map_err(|error| {
                    let kind =
                        if is_of_the_query(&error) { ErrorKind::Conflict } else { error.kind };
                    Error { kind, ..error }
                })?;
            }
        }
        Ok(())
    }

    /// Stores an aggregate's buckets that have kept groups, before a statement reads those to change their keys. To store
    /// them afterwards would change the rows under it.
    pub(crate) async fn store_before_moving(
        &self,
        fresh: &Snapshot,
        name: &TableName,
    ) -> Result<()> {
        let entry = self.find_as(&self.variables.settings.view(fresh.clone()), name, None)?;
        let kept = entry.table.continuous().map(|it| it.holdings.partly_kept()).unwrap_or_default();
        for time in fresh.catalog.unstored(entry.id, &kept).iter() {
            self.store_buckets(entry.id, time).await?;
        }
        Ok(())
    }

    /// Tries to store some buckets, after so many earlier `tries`.
    async fn try_to_store(
        &mut self,
        aggregate: TableId,
        buckets: &TimeSet,
        tries: usize,
    ) -> Result<()> {
        let catalog = self.engine.cluster().catalog();
        let Some(entry) = catalog.tables.get(&aggregate) else { return Ok(()) };
        let name = &entry.table.name;
        let refusal = |why: &str, way_out: String| {
            let message =
                format!("\"{name}\" cannot store the buckets that it must keep, since {why}");
            Err(ErrorKind::NotPopulated.error(message).with_hint(way_out))
        };
        if entry.dropped.is_some() {
            return refusal(
                "it is in the trash",
                format!("Restore it, or give it up: PURGE TRASH OF {name}."),
            );
        } else if !buckets.without(&catalog.retained_buckets(entry, catalog.changed)).is_empty() {
            let way_out = format!("Raise that, or give them up: PURGE TRASH OF {name}.");
            return refusal("they are past its retention", way_out);
        } else if tries == STORING_TRIES {
            return Err(kept_buckets_were_written());
        } else if tries == TRY_THAT_HOLDS {
            self.hold_tables(Vec::from_iter(entry.table.continuous().and_then(|it| it.source)))
                .await;
        }
        for time in buckets.iter() {
            Box::pin(self.store_buckets(aggregate, time)).await.map_err(|error| {
                let message = format!(
                    "\"{name}\" cannot store the buckets that it must keep: {}",
                    error.message
                );
                let hint = "Correct the rows on which its query fails, or first delete just those.";
                if is_of_the_query(&error) {
                    error.kind.error(message).with_hint(hint)
                } else {
                    error
                }
            })?;
        }
        Ok(())
    }

    /// Stores what it can of some buckets, and returns that. Each deleted row of another must fail the aggregate's query
    /// by itself, so that no statistic could have counted it.
    async fn store_around_faults(
        &mut self,
        watch: &Watch,
        watched: &Watched,
        buckets: &TimeSet,
        rows: &[(i64, Vec<Tag>)],
    ) -> Result<TimeSet> {
        let (grid, mut left) = (&watched.aggregate().holdings.grid, buckets.clone());
        let mut stored = TimeSet::default();
        while let Some(first) = rows.iter().find(|it| left.contains(it.0)) {
            let bucket = grid.bucket(first.0).into();
            left = left.without(&bucket);
            match self.store_to_keep(watched.entry.id, &bucket, &watched.written).await {
                Ok(()) => stored = stored.union(&bucket),
                Err(error) if is_of_the_query(&error) => {
                    for (time, tags) in rows.iter().filter(|it| bucket.contains(it.0)) {
                        let values = tags.iter().map(|it| TagSet::of([it.clone()]));
                        let series = watch.table.table.tags.iter().copied().zip(values).collect();
                        let row = AggregatePart::OfSeries(
                            TimeRange { first: *time, last: *time },
                            series,
                        );
                        match self.has_groups(watch, watched, row, "*").await {
                            Err(own) if is_of_the_query(&own) => {}
                            passed => return passed.and(Err(error)),
                        }
                    }
                }
                Err(error) => return Err(error),
            }
        }
        Ok(stored)
    }

    /// Whether an aggregate counts no row of some series at some times.
    async fn ignores(
        &self,
        watch: &Watch,
        watched: &Watched,
        times: &TimeSet,
        tags: BTreeMap<usize, TagSet>,
    ) -> Result<bool> {
        let Some(time) = times.hull() else { return Ok(true) };
        match self.has_groups(watch, watched, AggregatePart::OfSeries(time, tags), "1").await {
            Err(error) if is_of_the_query(&error) => Ok(false),
            has_groups => has_groups.map(|it| !it),
        }
    }

    /// Whether a part of an aggregate has a row, among the committed ones that a statement has read. It computes these `columns`.
    async fn has_groups(
        &self,
        watch: &Watch,
        watched: &Watched,
        part: AggregatePart,
        columns: &str,
    ) -> Result<bool> {
        let catalog = self.engine.cluster().catalog();
        let entry = catalog.tables.get(&watched.entry.id);
        // One that is in the trash cannot be asked.
        let Some(entry) = entry.filter(|it| it.name_at(watch.read).is_some()) else {
            return Ok(true);
        };
        let sql =
            format!("SELECT {columns} FROM {} LIMIT 1", sql_name(&entry.table_as_of(watch.read)));
        let (aggregate_part, snapshot) =
            (Some((entry.id, part)), Some(catalog.snapshot_id(watch.read)));
        let settings =
            Settings { aggregate_part, snapshot, plan_cache: false, ..Settings::default() };
        let answer = self.engine.run(&Query::new(&sql), Vec::new(), &settings).await?;
        Ok(!rows_of(answer).await?.is_empty())
    }
}

fn keeping(watched: &Watched, (groups, buckets): (Groups, TimeSet)) -> Option<Redefinition> {
    (!buckets.is_empty()).then_some(Redefinition::KeepGroups(watched.entry.id, groups, buckets))
}

/// Whether an aggregate's query has failed on the values of some rows.
pub(super) fn is_of_the_query(error: &Error) -> bool {
    error.kind.sqlstate().starts_with("22")
}

fn cannot_keep(aggregate: &TableEntry, what: &str) -> Error {
    let name = &aggregate.table.name;
    ErrorKind::ActiveTransaction
        .error(format!(
            "\"{name}\" cannot keep its buckets in a transaction that has changed {what}"
        ))
        .with_hint("COMMIT first, and then delete the rows.")
}

//! Running an `UPDATE` or a `DELETE`.
//!
//! Either can be a query for the rows' keys, and a write of those that fails if one of the rows has changed since.
//! But most deletions are of whole series in a range of time, which needs no row to be sent.
//!
//! For those, a worker [plans](trefoil_plan::deletion) the query for its rows, and says which times and values of tags
//! that reads. Conditions on tags that come to no such values, as with a function or a subquery, are settled
//! by running a query for the combinations of tags that pass. All of it happens at one snapshot.
//!
//! It is one entry of `system.queries` throughout, and can be cancelled until it is handed to the logs.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::ScalarValue;
use futures::TryStreamExt;
use trefoil_catalog::TableEntry;
use trefoil_cluster::{Commit, Counted, Phase, Settings, Snapshot};
use trefoil_model::{
    AggregatePart, Deletion, ErrorKind, Fit, Privilege, Result, Table, TableId, TableKind, Tag,
    stored_name,
};
use trefoil_query::Running;
use trefoil_scalar::Type;
use trefoil_sql::Query;
use trefoil_sql::modes::Isolation;
use trefoil_sql::statement::{ASSIGN, Modification, Noun};

use super::moving::changes_key;
use super::upkeep::Watch;
use super::write::{Ingest, check_not_materialized, insert};
use super::{Access, Outcome, Session};

/// How often a statement reads its rows before it gives way to those who keep changing them.
pub(super) const TRIES: usize = 30;
/// They go into each partition's log.
const MAX_COMBINATIONS: usize = 100_000;
const MAX_COMBINATION_BYTES: usize = 8 << 20;
/// A deletion of no more rows than this can go by their keys, so that only a change of those rows conflicts with it.
const MAX_LISTED_ROWS: u64 = 100_000;

impl Session {
    pub(super) async fn modify(
        &mut self,
        statement: &Modification,
        parameters: Vec<ScalarValue>,
    ) -> Result<Outcome> {
        self.check_may_change(&statement.table)?;
        let fresh = self.snapshot_in_turn(&statement.table).await?;
        self.variables.settings.clear_by(&self.engine.cluster().catalog());
        let snapshot = self.variables.settings.view(fresh.clone());
        let entry = self.find_as(&snapshot, &statement.table, None)?;
        if self.is_isolated() {
            let moved = changes_key(statement, &entry.table).then(|| entry.table.shown_columns());
            let named = [entry.table.tags.clone(), moved.unwrap_or_default()].concat();
            self.check_not_added(&entry, &named, &fresh)?;
        }
        let settings =
            &Box::pin(self.settings_to_modify(statement, &parameters, (&snapshot, &entry))).await?;
        if changes_key(statement, &entry.table) {
            let steps = self.begin_steps();
            let rows = Box::pin(self.move_rows(statement, &parameters, settings, fresh)).await;
            return self.end_steps(steps, rows).await.map(|rows| Outcome::Counted("UPDATE", rows));
        } else if !statement.assignments.is_empty() {
            let rows =
                Box::pin(self.modify_rows(statement, &parameters, settings, Some(fresh))).await?;
            return Ok(Outcome::Counted("UPDATE", rows));
        }

        self.transaction.replacements.note_deletion(entry.id);
        if statement.is_truncate && self.defers() {
            self.require_on(&entry.table, Privilege::Truncate)?;
            self.reserve_tables(vec![entry.id]).await?;
            // Rows that came after a snapshot would be left. A serializable commit also counts as having come after all others.
            let held = self.held_stamp();
            if held.is_some() || self.modes().isolation == Isolation::Serializable {
                self.transaction.replacements.note_emptying(entry.id, held);
            } else {
                self.transaction.replacements.note_early_emptying(entry.id);
            }
        }
        let running = self.engine.queries().begin(&statement.text().into(), &settings.client);
        let in_range =
            Box::pin(self.delete_range(&running, statement, &parameters, settings)).await;
        running.finish(in_range.as_ref().err());
        let rows = match in_range? {
            Some(rows) => rows,
            None => Box::pin(self.modify_rows(statement, &parameters, settings, None)).await?,
        };
        Ok(match statement.is_truncate {
            true => Outcome::Done("TRUNCATE TABLE"),
            false => Outcome::Counted("DELETE", rows),
        })
    }

    /// The settings for a statement's queries. In a continuous aggregate, it may change only buckets that would not be computed again.
    async fn settings_to_modify(
        &self,
        statement: &Modification,
        parameters: &[ScalarValue],
        (snapshot, entry): (&Snapshot, &TableEntry),
    ) -> Result<Settings> {
        let settings = self.at_held_snapshot(Cow::Borrowed(&self.variables.settings)).into_owned();
        if entry.table.continuous().is_none() {
            return check_not_materialized(&entry.table).map(|()| settings);
        }
        self.require_on(&entry.table, privilege_for(statement))?;
        if let Some(raw) = snapshot.catalog.raw_table_of(&entry.table, snapshot.stamp)
            && raw.table.declaration.rights.has_row_security
            && self.require_on(&raw.table, privilege_for(statement))?.is_some()
        {
            let message = format!("permission denied: \"{}\" has row policies", raw.table.name);
            return Err(ErrorKind::Forbidden.error(message));
        }
        let of = |part| Settings {
            aggregate_part: Some((entry.id, part)),
            plan_cache: false,
            ..settings.clone()
        };
        let live =
            self.engine.run(&statement.rows, parameters.into(), &of(AggregatePart::Live)).await?;
        if live.batches.try_any(|batch| std::future::ready(batch.num_rows() > 0)).await? {
            let name = &entry.table.name;
            return Err(ErrorKind::WrongObjectType
                .error(format!("cannot change buckets of \"{name}\" whose raw rows are still kept"))
                .with_hint("Change those rows in the table, and leave their buckets out. system.continuous_aggregates says which buckets are final."));
        }
        Ok(of(AggregatePart::Deletable))
    }

    /// Changes rows by their keys. In `READ COMMITTED` it reads them again if one has changed before it had the locks.
    /// Its first try is at the `fresh` snapshot, if it has one.
    async fn modify_rows(
        &mut self,
        statement: &Modification,
        parameters: &[ScalarValue],
        settings: &Settings,
        mut fresh: Option<Snapshot>,
    ) -> Result<u64> {
        let (rows, mut tries) = (self.rows()?, if self.is_isolated() { 1 } else { TRIES });
        let before = rows.savepoint();
        loop {
            tries -= 1;
            let mut watch = None;
            let count = self
                .try_to_modify_rows(
                    [statement; 2],
                    parameters.into(),
                    settings,
                    fresh.take(),
                    &mut watch,
                )
                .await;
            match Box::pin(self.keep_watched(watch, count)).await {
                Err(error) if error.kind == ErrorKind::Conflict && tries > 0 => {
                    rows.roll_back_to(before)
                }
                count => return Ok(count? as u64),
            }
        }
    }

    /// Runs a `statement` that is the client's, or else a step of the one that it has `asked` for.
    /// If it leaves a `watch`, it has not committed, and what that has seen must be [kept](Self::keep_watched).
    pub(super) async fn try_to_modify_rows(
        &mut self,
        [statement, asked]: [&Modification; 2],
        parameters: Vec<ScalarValue>,
        settings: &Settings,
        fresh: Option<Snapshot>,
        watch: &mut Option<Arc<Watch>>,
    ) -> Result<usize> {
        let (name, privilege) = (&statement.table, privilege_for(statement));
        let load = match fresh {
            Some(snapshot) => self.load_in_transaction_at(snapshot, name, privilege),
            None => self.load_in_transaction(name, privilege).await,
        }?;
        let (query, columns) = new_rows(statement, load.table())?;
        let deletes = statement.assignments.is_empty();
        let load = load
            .of_stored_rows(&columns, deletes)
            .moving_if(deletes && !asked.assignments.is_empty());
        load.check_rights()?;
        let (table, read) = load.stored_rows_read();
        let settings = insert::at_snapshot_of(&load, settings);
        let answer = self.engine.run(&query, parameters.clone(), &settings).await?;
        *watch = Box::pin(self.watch(asked, table, read)).await?;
        let mut ingest = Ingest::of_columns(load.watched_by(watch.clone()), columns);
        let rows = ingest
            .append_all(answer, (&self.engine, &settings), (&query, &parameters))
            .await? as u64;
        Box::pin(self.check_may_lose(asked, table, rows)).await?;
        Box::pin(self.outdate_for(asked, (&parameters, &settings), table, read)).await?;
        ingest.load.set_commits(self.commits_by_rows() && watch.is_none());
        ingest.finish().await
    }

    /// Deletes whole series in one range of time, and returns the number of rows. Does nothing if they are to go by their keys.
    async fn delete_range(
        &mut self,
        running: &Running,
        delete: &Modification,
        parameters: &[ScalarValue],
        settings: &Settings,
    ) -> Result<Option<u64>> {
        let (cluster, transaction) = (self.engine.cluster().clone(), self.rows()?);
        let (mut is_locked, mut is_held) = (false, false);
        loop {
            let count = self.count(running, delete, parameters.into(), settings, &*transaction);
            let (table, counted, rows) = match running.until_irrevocable(count).await {
                Err(error)
                    if matches!(error.kind, ErrorKind::Unsupported | ErrorKind::TooLarge) =>
                {
                    return Ok(None);
                }
                found => found?,
            };
            Box::pin(self.check_may_lose(delete, table, rows)).await?;
            Box::pin(self.outdate_for(delete, (parameters, settings), table, counted.stamp))
                .await?;
            let watch = Box::pin(self.watch(delete, table, counted.stamp)).await?;
            let watch = watch.filter(|it| it.meets(&counted));
            let can_list = rows <= MAX_LISTED_ROWS && self.can_list(table);
            if let Some(watch) = watch.as_ref().filter(|_| !can_list) {
                Box::pin(self.keep_range(watch, &counted)).await?;
            }
            let is_alone = watch.is_none()
                && self.commits_by_rows()
                && transaction.is_empty()
                && !self.is_isolated();
            // A list lacks the series that are new since, so a blind deletion would take only some of a later commit's rows.
            let may_be_blind = is_alone && counted.rows.listed.is_empty();
            // The rows of an ordinary table wait for their locks, as an `UPDATE` of them would.
            let kind =
                cluster.catalog().tables.get(&table).map(|it| it.table.declaration.kind.clone());
            let is_blind = delete.is_truncate || kind == Some(TableKind::Readings);
            if may_be_blind && !is_blind && !can_list && !is_locked {
                transaction.lock_table(table).await?;
                is_locked = true;
                continue;
            } else if may_be_blind && (is_blind || !can_list) {
                let blindly =
                    cluster.delete(Counted { sender: Some(self.sender.clone()), ..counted });
                return self.in_doubt_during(blindly).await.map(|()| Some(rows));
            } else if rows == 0 && counted.mends.is_empty() {
                return Ok(Some(0));
            } else if can_list {
                return Ok(None);
            } else if is_held {
                return transaction.delete(table, counted).await.map(|()| Some(rows));
            } else if is_alone {
                // Most ranges are in the past, where nobody writes.
                match self.in_doubt_during(commit_guarded(&*transaction, table, counted)).await {
                    Err(error) if error.kind == ErrorKind::Conflict => {}
                    outcome => return outcome.map(|()| Some(rows)),
                }
            }
            // Any write in the range after the count would fail the commit, so it is counted again once writers wait.
            transaction.lock_table(table).await?;
            self.hold_tables(vec![table]).await;
            is_held = true;
        }
    }

    /// Whether the user may delete a table's rows by their keys, which takes reading them.
    fn can_list(&self, table: TableId) -> bool {
        let catalog = self.latest_known().catalog;
        catalog.tables.get(&table).is_some_and(|entry| {
            let may =
                |it| trefoil_cluster::require_on(&catalog, &self.client, &entry.table, it).is_ok();
            entry.check_whole().is_ok() && may(Privilege::Select) && may(Privilege::Delete)
        })
    }

    /// Finds the committed rows, and how many rows the transaction sees in their range. It changes nothing.
    async fn count(
        &self,
        running: &Running,
        delete: &Modification,
        parameters: Vec<ScalarValue>,
        settings: &Settings,
        transaction: &dyn trefoil_cluster::Transaction,
    ) -> Result<(TableId, Counted, u64)> {
        let mut snapshot = self.fresh_snapshot().await?;
        self.require(Access::Write, || {
            trefoil_sql::statement::writing_to(&delete.table.to_string())
        })?;
        let noun = settings.aggregate_part.as_ref().map_or(Noun::Table, |_| Noun::MaterializedView);
        let entry = self.find_as(&snapshot, &delete.table, Some(noun))?;
        let (id, table) = (entry.id, &entry.table);
        if table.continuous().is_none() {
            check_not_materialized(table)?;
        }
        let clearance = self.cleared_settings().clearance.clone();
        let settings = Settings {
            snapshot: settings.snapshot.or(Some(snapshot.id())),
            clearance,
            ..settings.clone()
        };
        if self.require_on(table, privilege_for(delete))?.is_some()
            || settings.clearance.scope(id).is_some()
        {
            return Err(ErrorKind::Unsupported.error("each row must be held against the policies"));
        }

        let (mut rows, fit) =
            self.engine.plan_deletion(running.part(), &delete.rows, &parameters, &settings).await?;
        if fit == Fit::Loose {
            return Err(ErrorKind::Unsupported.error("it goes by its rows' keys"));
        } else if fit == Fit::Listed {
            self.list_combinations(running, &mut rows, (delete, table), parameters, &settings)
                .await?;
        }
        running.enter(Phase::Running);
        if self.held_for(id).is_some() {
            snapshot = settings.view(self.engine.cluster().snapshot(settings.snapshot).await?);
        }
        let (counted, rows) = transaction.count_to_delete(&snapshot, id, rows).await?;
        Ok((id, counted, rows))
    }

    async fn list_combinations(
        &self,
        running: &Running,
        rows: &mut Deletion,
        (delete, table): (&Modification, &Table),
        parameters: Vec<ScalarValue>,
        settings: &Settings,
    ) -> Result<()> {
        let names = Vec::from_iter(rows.listed.iter().map(|&at| table.columns[at].name.as_str()));
        let stored = Vec::from_iter(rows.listed.iter().map(|&at| stored_name(table, at)));
        let query = delete.combinations(&stored, MAX_COMBINATIONS + 1);
        let (mut answer, mut bytes) =
            (self.engine.run_as(running.part(), &query, parameters, settings).await?, 0);
        while let Some(batch) = answer.batches.try_next().await? {
            let columns = batch.columns()[..names.len()].iter().map(tags_in);
            let columns = columns.collect::<Result<Vec<_>>>()?;
            let length = |tag: &Tag| if let Tag::Text(text) = tag { text.len() } else { 8 };
            bytes += columns.iter().flatten().map(length).sum::<usize>();
            let combination = |row: usize| columns.iter().map(|tags| tags[row].clone()).collect();
            rows.combinations.extend((0..batch.num_rows()).map(combination));
            if rows.combinations.len() > MAX_COMBINATIONS || bytes > MAX_COMBINATION_BYTES {
                return Err(ErrorKind::TooLarge
                    .error(format!(
                        "too many combinations of {} meet the condition",
                        names.join(", ")
                    ))
                    .with_hint("Use several statements, or compare each tag with constants."));
            }
        }
        if rows.combinations.is_empty() {
            *rows = Deletion::of_nothing();
        }
        Ok(())
    }
}

/// Commits a deletion by itself, unless its rows have been written since their count. The transaction is then left as it was.
async fn commit_guarded(
    transaction: &dyn trefoil_cluster::Transaction,
    table: TableId,
    counted: Counted,
) -> Result<()> {
    let before = transaction.savepoint();
    let outcome = async {
        transaction.delete(table, counted).await?;
        transaction.commit(Commit::default()).await
    };
    outcome.await.inspect_err(|_| transaction.roll_back_to(before))
}

fn privilege_for(statement: &Modification) -> Privilege {
    match statement.assignments.is_empty() {
        true if statement.is_truncate => Privilege::Truncate,
        true => Privilege::Delete,
        false => Privilege::Update,
    }
}

/// The query for the rows that a statement writes, and the table's column for each of its own.
pub(super) fn new_rows(statement: &Modification, table: &Table) -> Result<(Query, Vec<usize>)> {
    let mut columns = [&[table.time], &table.tags[..]].concat();
    let key = stored_key(table);
    let (assigned, expressions): (Vec<_>, Vec<_>) =
        assignments(statement, table)?.into_iter().unzip();
    columns.extend(assigned);
    Ok((statement.keys_and(&key, &expressions), columns))
}

/// The names by which a query selects all that tells a table's rows apart.
pub(super) fn stored_key(table: &Table) -> Vec<String> {
    [table.time].iter().chain(&table.tags).map(|&at| stored_name(table, at)).collect()
}

/// The columns that a statement sets, each with the expression for its new value.
pub(super) fn assignments(statement: &Modification, table: &Table) -> Result<Vec<(usize, String)>> {
    let mut all = Vec::<(usize, String)>::new();
    for (name, expression) in &statement.assignments {
        let at = table.declared_named(name)?;
        if all.iter().any(|it| it.0 == at) {
            return Err(ErrorKind::Syntax.error(format!("column \"{name}\" is set twice")));
        }
        let column = table.declared_at(at).expect("it has just been found");
        let value = expression.clone().or_else(|| trefoil_sql::bucket_zones::as_run(&column));
        let (value, ty) = (
            value.as_deref().unwrap_or("NULL"),
            Type::named(&column.ty.name).unwrap_or(Type::Text),
        );
        all.push((at, format!("\"{ASSIGN}\"(({value}), CAST(NULL AS {ty}))")));
    }
    Ok(all)
}

fn tags_in(column: &ArrayRef) -> Result<Vec<Tag>> {
    let as_type = |ty| cast(column, &ty).map_err(|it| ErrorKind::Internal.error(it.to_string()));
    if column.data_type().is_integer() {
        let integers = as_type(DataType::Int64)?;
        return Ok(integers
            .as_primitive::<Int64Type>()
            .iter()
            .flatten()
            .map(Tag::Integer)
            .collect());
    }
    Ok(as_type(DataType::Utf8View)?.as_string_view().iter().flatten().map(Tag::from).collect())
}

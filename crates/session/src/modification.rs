//! Running an `UPDATE` or a `DELETE`.
//!
//! Either can be a query for the rows' keys, and a write of those that a partition refuses if one of the rows has
//! changed since. But most deletions are of whole series in a range of time, which needs no row to be sent.
//!
//! For those, a worker [plans](trefoil_plan::deletion) the query for its rows, and says which times and values of tags
//! that reads. Conditions on tags that come to no such values, as with a function or a subquery, are settled
//! by running a query for the combinations of tags that pass. All of it happens at one snapshot.
//!
//! It is one entry of `system.queries` throughout, and can be cancelled until it is handed to the logs.

pub(crate) mod locks;

use std::borrow::Cow;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::ScalarValue;
use futures::TryStreamExt;
use trefoil_cluster::{Counted, Phase, Settings, Snapshot};
use trefoil_model::{
    AggregatePart, Deletion, ErrorKind, Fit, Privilege, Result, Table, TableId, Tag, stored_name,
};
use trefoil_query::Running;
use trefoil_scalar::Type;
use trefoil_sql::Query;
use trefoil_sql::statement::{ASSIGN, Modification, Noun};

use super::write::{check_not_materialized, follows_unsaved, insert};
use super::{Access, Outcome, Session};

/// How often a statement reads its rows before it gives way to those who keep changing them.
const TRIES: usize = 10;
/// They go into each partition's log.
const MAX_COMBINATIONS: usize = 100_000;
const MAX_COMBINATION_BYTES: usize = 8 << 20;
const MAX_LISTED_ROWS: u64 = 100_000;
/// After other deletions it lists more, since a second deletion of series would have the first saved early.
const MAX_LATER_LISTED_ROWS: u64 = 1_000_000;

impl Session {
    pub(super) async fn modify(
        &mut self,
        statement: &Modification,
        parameters: Vec<ScalarValue>,
    ) -> Result<Outcome> {
        // A series of deletions is far quicker if it passes over the deleted rows afterwards. But those may fail it.
        let unsaved = &mut self.variables.settings.unsaved;
        if statement.assignments.is_empty()
            && !statement.reads_more()
            && matches!(&unsaved[..], [only] if self.deferred.only_deletes_keys(only.table))
        {
            let (unsaved, began) =
                (std::mem::take(unsaved), self.progress.lock().effects.advance());
            match Box::pin(self.modify_as_shown(statement, parameters.clone())).await {
                Err(error)
                    if error.kind.sqlstate().starts_with("22")
                        && self.progress.lock().has_saved_nothing() =>
                {
                    self.deferred.roll_back(began);
                    self.variables.settings.unsaved = unsaved;
                }
                outcome => return outcome,
            }
        }
        Box::pin(self.modify_as_shown(statement, parameters)).await
    }

    async fn modify_as_shown(
        &mut self,
        statement: &Modification,
        parameters: Vec<ScalarValue>,
    ) -> Result<Outcome> {
        self.check_may_change(&statement.table)?;
        let is_update = !statement.assignments.is_empty();
        let (mut settings, before) =
            Box::pin(self.settings_to_modify(statement, &parameters)).await?;
        if !is_update {
            // It may be saved early, and so before the check at its end.
            Box::pin(self.check_lock(statement, &parameters, (&settings, before.0))).await?;
        }
        // One that reads its transaction's snapshot must delete no row that came later.
        let mut by_series = !is_update && self.guard().is_none();
        if by_series && settings.unsaved.iter().any(|it| it.table == before.0) {
            by_series =
                Box::pin(self.is_too_large_to_list(statement, &parameters, (&settings, before.0)))
                    .await;
            if by_series {
                self.save_deferred().await?;
                settings.unsaved.clear();
            }
        }
        let (settings, before) = (&settings, &before);
        let changes = self.consequences_of(statement, &parameters, before.0, before.1.stamp, 1);
        let changes = Box::pin(changes).await?;
        if !changes.is_empty() {
            let table = &before.1.catalog.tables[&before.0].table;
            self.require_on(table, privilege_for(statement))?;
            self.engine.cluster().change(trefoil_catalog::Change::Redefine(changes)).await?;
        }
        let outcome = |rows| match statement.is_truncate {
            true => Outcome::Done("TRUNCATE TABLE"),
            false => Outcome::Counted(if is_update { "UPDATE" } else { "DELETE" }, rows),
        };
        let mut rows = match by_series {
            true => self.delete_series(statement, &parameters, settings).await?,
            false => None,
        };
        let (mut tries, mut settings) = (1, Cow::Borrowed(settings));
        let rows = loop {
            if let Some(rows) = rows {
                break rows;
            }
            let began = self.progress.lock().effects.advance();
            match Box::pin(self.modify_rows(statement, parameters.clone(), &settings)).await {
                Err(error) if error == follows_unsaved() => {
                    self.deferred.roll_back(began);
                    Box::pin(self.save_deferred()).await?;
                    Box::pin(self.renew_first_read()).await?;
                    settings.to_mut().unsaved.clear();
                }
                // It then takes into account what came meanwhile.
                Err(error)
                    if error.kind == ErrorKind::Conflict
                        && tries < TRIES
                        && self.may_read_again() =>
                {
                    tries += 1
                }
                count => rows = Some(count? as u64),
            }
        };
        let settings = &*settings;
        let waits = settings.aggregate_part.is_none() && self.defers_deletions(before.0);
        if !is_update && rows > 0 {
            Box::pin(self.check_lock(statement, &parameters, (settings, before.0))).await?;
            self.progress.lock().effects.advance();
        }
        if statement.is_truncate && waits {
            Box::pin(self.note_lock(before.0)).await?;
        }
        if !is_update && waits && self.deferred.is_empty() {
            self.deferred.begin(before.0, before.1.stamp)?;
            self.progress.lock().effects.advance();
        }
        Ok(outcome(rows))
    }

    /// The settings for a statement's queries, and its table as it begins. In a continuous aggregate, it may delete only buckets that would not be computed again.
    async fn settings_to_modify(
        &mut self,
        statement: &Modification,
        parameters: &[ScalarValue],
    ) -> Result<(Settings, (TableId, Snapshot))> {
        let (settings, snapshot) = (self.variables.settings.clone(), self.fresh_snapshot().await?);
        let entry = self.find_as(&snapshot, &statement.table, None)?;
        let before = (entry.id, snapshot.clone());
        self.engine.cluster().turnstile().until_open(entry.id, self.sender.author).await;
        if self.defers_change((entry.id, &entry.table), statement) {
            self.require_on(&entry.table, privilege_for(statement))?;
            self.take_turn(entry.id).await;
        }
        if entry.table.continuous().is_none() || !statement.assignments.is_empty() {
            return check_not_materialized(&entry.table).map(|()| (settings, before));
        }
        self.require_on(&entry.table, privilege_for(statement))?;
        if let Some(raw) = snapshot.catalog.raw_table_of(&entry.table, snapshot.stamp)
            && raw.table.declaration.rights.has_row_security
            && self.require_on(&raw.table, Privilege::Delete)?.is_some()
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
                .error(format!("cannot delete buckets of \"{name}\" whose raw rows are still kept"))
                .with_hint("Delete those rows from the table first. system.continuous_aggregates says which buckets are final."));
        }
        Ok((of(AggregatePart::Deletable), before))
    }

    fn may_read_again(&self) -> bool {
        !self.is_isolated() && self.progress.lock().has_saved_nothing()
    }

    async fn modify_rows(
        &self,
        statement: &Modification,
        parameters: Vec<ScalarValue>,
        settings: &Settings,
    ) -> Result<usize> {
        let load = self.load_in_turn(&statement.table, privilege_for(statement)).await?;
        let mut statement = statement.clone();
        for (name, value) in statement.assignments.iter_mut().filter(|it| it.1.is_none()) {
            let column = load.table().declared_at(load.table().declared_named(name)?);
            *value = column.and_then(|it| trefoil_sql::bucket_zones::as_run(&it));
        }
        let (query, columns) = new_rows(&statement, load.table())?;
        let load = load.of_stored_rows(&columns, statement.assignments.is_empty());
        let settings = &self.at_held_snapshot(Cow::Borrowed(settings));
        let load = load.deferring_in(self, &statement);
        insert::of_stored_rows(load, &self.engine, settings, columns, &query, parameters).await
    }

    /// Returns the number of rows. Does nothing, unless the statement is about whole series in one range of time.
    async fn delete_series(
        &mut self,
        delete: &Modification,
        parameters: &[ScalarValue],
        settings: &Settings,
    ) -> Result<Option<u64>> {
        let running =
            self.engine.queries().begin(&delete.text().into(), &self.variables.settings.client);
        let (turnstile, mut passes) = (self.engine.cluster().turnstile(), Vec::new());
        let count = async {
            let (table, counted) = loop {
                let found = self.count(&running, delete, parameters.into(), settings).await?;
                passes.push(turnstile.enter(found.0));
                if !turnstile.is_closed(found.0, self.sender.author) {
                    break found;
                }
                passes.clear();
                passes.push(turnstile.until_open(found.0, self.sender.author).await);
            };
            let waits = self.defers_deletions(table) && settings.aggregate_part.is_none();
            Ok(((table, counted), waits))
        };
        let counted = running.until_irrevocable(count).await;
        let outcome = match counted {
            Ok(((table, counted), false)) => {
                let (total, now) = (counted.total(), self.progress.lock().effects.now);
                self.deferred.delete((table, now), counted).await.map(|()| Some(total))
            }
            Ok(((_, counted), true)) if counted.partitions.is_empty() => Ok(Some(0)),
            Ok(((table, counted), true)) if self.goes_by_keys(table, &counted) => Ok(None),
            Ok(((table, counted), true)) => {
                self.deferred.add_series(table, counted).await.map(Some)
            }
            Err(error) if matches!(error.kind, ErrorKind::Unsupported | ErrorKind::TooLarge) => {
                Ok(None)
            }
            Err(error) => Err(error),
        };
        running.finish(outcome.as_ref().err());
        if let Ok(Some(_)) = outcome {
            self.progress.lock().effects.advance();
        }
        outcome
    }

    /// Whether a deletion that follows other changes to its table must go by series, and so cannot wait behind them.
    async fn is_too_large_to_list(
        &self,
        delete: &Modification,
        parameters: &[ScalarValue],
        (settings, table): (&Settings, TableId),
    ) -> bool {
        if self.deferred.only_deletes_keys(table) {
            return false;
        }
        let running = self.engine.queries().begin(&delete.text().into(), &settings.client);
        let stored = Settings { unsaved: Vec::new(), ..settings.clone() };
        let counted = self.count(&running, delete, parameters.into(), &stored).await;
        running.finish(None);
        counted.is_ok_and(|(table, counted)| !self.can_list(table, &counted))
    }

    /// Whether a deletion of series that waits is to list its rows' keys instead.
    fn goes_by_keys(&self, table: TableId, counted: &Counted) -> bool {
        match self.deferred.has(table) {
            true => {
                counted.total() <= MAX_LATER_LISTED_ROWS || !self.deferred.only_deletes_keys(table)
            }
            false => self.can_list(table, counted),
        }
    }

    /// Whether a deletion that waits should go by its rows' keys, which makes it one write with the rows that follow it.
    fn can_list(&self, table: TableId, counted: &Counted) -> bool {
        let catalog = self.engine.cluster().catalog();
        let may = |privilege| {
            let entry = catalog.tables.get(&table);
            entry.is_some_and(|it| {
                trefoil_cluster::require_on(&catalog, &self.client, &it.table, privilege).is_ok()
            })
        };
        let is_readable = catalog.tables.get(&table).is_some_and(|it| it.check_whole().is_ok());
        is_readable
            && counted.total() <= MAX_LISTED_ROWS
            && may(Privilege::Select)
            && may(Privilege::Delete)
    }

    /// Finds the rows, and changes nothing.
    async fn count(
        &self,
        running: &Running,
        delete: &Modification,
        parameters: Vec<ScalarValue>,
        settings: &Settings,
    ) -> Result<(TableId, Counted)> {
        let cluster = self.engine.cluster();
        let snapshot = self.fresh_snapshot().await?;
        self.require(Access::Write, || {
            trefoil_sql::statement::writing_to(&delete.table.to_string())
        })?;
        let noun = settings.aggregate_part.map_or(Noun::Table, |_| Noun::MaterializedView);
        let entry = self.find_as(&snapshot, &delete.table, Some(noun))?;
        let (id, table) = (entry.id, &entry.table);
        if table.continuous().is_none() {
            check_not_materialized(table)?;
        }
        let clearance = self.cleared_settings().clearance.clone();
        let settings = Settings { snapshot: Some(snapshot.id()), clearance, ..settings.clone() };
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
        Ok((id, cluster.count_to_delete(&snapshot, id, rows).await?))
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
    let (key, mut expressions) =
        (Vec::from_iter(columns.iter().map(|&at| stored_name(table, at))), Vec::new());
    for (name, expression) in &statement.assignments {
        let at = table.declared_named(name)?;
        if !table.values.contains(&at) {
            let message =
                format!("changing \"{name}\", which is in the primary key, is not supported");
            return Err(ErrorKind::Unsupported
                .error(message)
                .with_hint("INSERT the new rows, and DELETE the old."));
        } else if columns.contains(&at) {
            return Err(ErrorKind::Syntax.error(format!("column \"{name}\" is set twice")));
        }
        let column = table.declared_at(at).expect("it has just been found");
        let value = expression.as_deref().or(column.default.as_deref()).unwrap_or("NULL");
        let ty = Type::named(&column.ty.name).unwrap_or(Type::Text);
        expressions.push(format!("\"{ASSIGN}\"(({value}), CAST(NULL AS {ty}))"));
        columns.push(at);
    }
    Ok((statement.keys_and(&key, &expressions), columns))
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

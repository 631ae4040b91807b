//! Running a `DELETE`.
//!
//! A worker [plans](trefoil_plan::deletion) the query for its rows, and says which times and values of tags
//! that reads. Conditions on tags that come to no such values, as with a function or a subquery, are settled
//! by running a query for the combinations of tags that pass. All of it happens at one snapshot.
//!
//! It is one entry of `system.queries` throughout, and can be cancelled until it is handed to the logs.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::ScalarValue;
use futures::TryStreamExt;
use trefoil_cluster::{Counted, Phase, Settings};
use trefoil_model::{Deletion, ErrorKind, Result, Table, Tag};
use trefoil_query::Running;
use trefoil_sql::statement::{Delete, Noun};

use super::{Access, Outcome, Session};

/// They go into each partition's log.
const MAX_COMBINATIONS: usize = 100_000;
const MAX_COMBINATION_BYTES: usize = 8 << 20;

impl Session {
    pub(super) async fn delete(
        &self,
        delete: &Delete,
        parameters: Vec<ScalarValue>,
    ) -> Result<Outcome> {
        self.check_writable()?;
        let running =
            self.engine.queries().begin(&delete.text().into(), &self.variables.settings.client);
        let outcome =
            match running.until_irrevocable(self.count(&running, delete, parameters)).await {
                Ok(counted) => self.log(counted).await,
                Err(error) => Err(error),
            };
        running.finish(outcome.as_ref().err());
        outcome.map(|total| match delete.is_truncate {
            true => Outcome::Done("TRUNCATE TABLE"),
            false => Outcome::Counted("DELETE", total),
        })
    }

    /// Finds the rows, and changes nothing.
    async fn count(
        &self,
        running: &Running,
        delete: &Delete,
        parameters: Vec<ScalarValue>,
    ) -> Result<Counted> {
        let cluster = self.engine.cluster();
        let snapshot = self.fresh_snapshot().await?;
        self.require(Access::Write, || {
            trefoil_sql::statement::writing_to(&delete.table.to_string())
        })?;
        let entry = self.find_as(&snapshot, &delete.table, Some(Noun::Table))?;
        let (id, table) = (entry.id, &entry.table);
        let settings =
            Settings { snapshot: Some(snapshot.id()), ..self.variables.settings.clone() };

        let (mut rows, is_exact) =
            self.engine.plan_deletion(running.part(), &delete.rows, &parameters, &settings).await?;
        if !is_exact {
            self.list_combinations(running, &mut rows, (delete, table), parameters, &settings)
                .await?;
        }
        running.enter(Phase::Running);
        cluster.count_to_delete(&snapshot, id, rows).await
    }

    async fn log(&self, counted: Counted) -> Result<u64> {
        let total = counted.total();

        self.progress.lock().deleting = total > 0;
        let outcome = self.engine.cluster().delete(counted).await;
        self.variables.settings.recency.note_write();
        let kind = outcome.as_ref().err().map(|error| error.kind);
        let mut progress = self.progress.lock();
        progress.changed |=
            progress.deleting && matches!(kind, None | Some(ErrorKind::OutcomeUnknown));
        progress.deleting = false;
        outcome.map(|()| total)
    }

    async fn list_combinations(
        &self,
        running: &Running,
        rows: &mut Deletion,
        (delete, table): (&Delete, &Table),
        parameters: Vec<ScalarValue>,
        settings: &Settings,
    ) -> Result<()> {
        let names = Vec::from_iter(rows.listed.iter().map(|&at| table.columns[at].name.as_str()));
        let stored = Vec::from_iter(rows.listed.iter().copied().map(trefoil_model::stored_name));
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

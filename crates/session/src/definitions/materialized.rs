//! Creating and refreshing materialized views.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Int32Array};
use datafusion::common::ScalarValue;
use trefoil_catalog::Redefinition;
use trefoil_cluster::{Answer, Settings, Snapshot};
use trefoil_model::{
    AggregatePart, Bucketing, Continuous, Declared, ErrorKind, Holdings, Materialized, Result,
    SqlType, TEMPORARY, Table, TableChanges, TableDefinition, TableId, TimeRange, View,
};
use trefoil_plan::bucketing::refusal;
use trefoil_sql::Query;
use trefoil_sql::lexer::{Lexer, Token};
use trefoil_sql::statement::{Alteration, Materialization, NewMaterializedView, Noun, TableName};

use super::create::{columns_of, schema_of};
use super::{MAX_TRIES, Uncommitted};
use crate::replacements::behind;
use crate::upkeep::{Filler, rows_of, sql_name};
use crate::{Outcome, Session, answer_of};

/// By default, a window of a continuous aggregate has so many buckets: 30 days of ten minutes.
const BUCKETS_IN_A_WINDOW: u32 = 4320;
const LONGEST_WINDOW: Duration = Duration::from_secs(360 * 86_400);
/// A stored bucket must not depend on who reads it.
const OF_THE_CONNECTION: [&str; 6] =
    ["current_user", "session_user", "current_role", "user", "current_schema", "current_setting"];

/// What a function that adds or removes a policy returns. In TimescaleDB that is the number of a job.
pub(crate) fn policy_answer(function: &str) -> Answer {
    let job = Int32Array::from(vec![function.starts_with("add").then_some(1000)]);
    answer_of([(function, Arc::new(job) as ArrayRef)])
}

impl Session {
    pub(super) async fn materialize(
        &mut self,
        snapshot: &Snapshot,
        (name, action): (&TableName, &Materialization),
        parameters: Vec<ScalarValue>,
        done: Outcome,
    ) -> Result<Outcome> {
        let aggregate = |this: &Self| {
            let entry = Some(this.find_as(snapshot, name, None)?);
            entry.filter(|it| it.table.continuous().is_some()).ok_or_else(|| {
                ErrorKind::WrongObjectType
                    .error(format!("\"{name}\" is not a continuous aggregate"))
            })
        };
        match action {
            Materialization::Create(view) => match self.free_name(snapshot, name) {
                Err(error) if view.if_not_exists && error.kind == ErrorKind::DuplicateTable => {}
                name => {
                    let rows = self.create_materialized(snapshot, name?, view).await?;
                    return Ok(rows.map_or(done, |rows| Outcome::Counted("SELECT", rows)));
                }
            },
            Materialization::Refresh(with_data) => self.refresh(name, *with_data).await?,
            Materialization::Store(query) => {
                let (id, settings) = (aggregate(self)?.id, &self.variables.settings);
                let ends = rows_of(self.engine.run(query, parameters, settings).await?).await?;
                let end = |at: usize| match ends.first()?[at] {
                    ScalarValue::TimestampMicrosecond(time, _) => time,
                    _ => None,
                };
                let last = end(1).map_or(i64::MAX, |it| it.saturating_sub(1));
                let time = TimeRange { first: end(0).unwrap_or(i64::MIN), last };
                Filler::new(&self.engine, &self.loads, id).fill_now(time).await?;
            }
            Materialization::Policy { function, retention, if_not_exists } => {
                let mut keeps = false;
                if let Some(query) = if_not_exists {
                    let answer =
                        self.engine.run(query, parameters, &self.variables.settings).await?;
                    keeps = rows_of(answer).await? == [[ScalarValue::from(true)]];
                }
                match *retention {
                    None => _ = aggregate(self)?,
                    _ if keeps && self.find_as(snapshot, name, None)?.table.retention.is_some() => {
                    }
                    retention => {
                        let id = self.find_as(snapshot, name, None)?.id;
                        let options = TableChanges { retention, ..TableChanges::default() };
                        let changes = self.alter(id, &[Alteration::Options(options)]).await?;
                        self.redefine(changes).await?;
                    }
                }
                return Ok(Outcome::Rows(policy_answer(function)));
            }
        }
        Ok(done)
    }

    /// Returns how many rows it has stored, if it was to store any.
    async fn create_materialized(
        &mut self,
        snapshot: &Snapshot,
        name: TableName,
        new: &NewMaterializedView,
    ) -> Result<Option<u64>> {
        let (view, sources, prepared) = self.view_of(snapshot, &new.query).await?;
        let tables =
            sources.iter().filter_map(|it| snapshot.catalog.table_at(&it.0, snapshot.stamp));
        let tables = Vec::from_iter(tables.map(|it| &*it.table));
        if schema_of(&name) == TEMPORARY || tables.iter().any(|it| it.schema() == TEMPORARY) {
            let message = "a materialized view cannot be temporary, or read what is";
            return Err(ErrorKind::Unsupported.error(message));
        }
        let columns = columns_of(&prepared.schema, &new.columns)?;
        let stored = TableDefinition { name: str::to_owned(&name), ..new.options.clone() };
        let (mut stored, continuous) = match new.is_continuous {
            true => continuous(stored, columns, (&view, &tables), prepared.bucketing)?,
            false => (stored.with_declared(columns)?, None),
        };
        let is_populated = new.with_data || new.is_continuous;
        stored.declaration.materialized = Some(Materialized { view, is_populated, continuous });
        let table = Table::new(stored)?.moved(schema_of(&name), &name);
        let mut created = self.create_unseen(&table).await?;
        let mut rows = None;
        if new.with_data && !new.is_continuous {
            let settings =
                self.at_held_snapshot(Cow::Borrowed(&self.variables.settings)).into_owned();
            let Snapshot { stamp, catalog } =
                settings.view(self.engine.cluster().snapshot(settings.snapshot).await?);
            let trace = table.query().map(|it| catalog.tracing(created.new_table(), it, stamp));
            rows =
                Some(self.fill_unseen(name, &created, (&new.query, Vec::new(), &settings)).await?);
            created.append(Vec::from_iter(trace).into());
        }
        let id = created.new_table();
        created.append(vec![Redefinition::Tie(id, sources)].into());
        self.redefine(created).await?;
        if rows.is_some() {
            self.spare_expired(tables_behind(&table, snapshot)).await?;
        }
        Ok(rows)
    }

    async fn refresh(&mut self, name: &TableName, with_data: bool) -> Result<()> {
        let (mut tries, mut met) = (if self.defers() { 1 } else { MAX_TRIES }, BTreeSet::new());
        while let Err(error) = self.refresh_once(name, with_data, &mut met).await {
            tries -= 1;
            if tries == 0 || error.kind != ErrorKind::Conflict {
                return Err(error);
            }
        }
        Ok(())
    }

    /// Fills a copy of a plain materialized view, which then takes its place at one stamp. Earlier tries have `met` some copies.
    async fn refresh_once(
        &mut self,
        name: &TableName,
        with_data: bool,
        met: &mut BTreeSet<TableId>,
    ) -> Result<()> {
        let settings = self.at_held_snapshot(Cow::Borrowed(&self.variables.settings)).into_owned();
        let snapshot = settings.view(self.engine.cluster().snapshot(settings.snapshot).await?);
        let old = self.find_as(&snapshot, name, Some(Noun::MaterializedView))?;
        if old.table.continuous().is_some() {
            if !with_data {
                return Err(
                    ErrorKind::Unsupported.error("a continuous aggregate cannot be emptied")
                );
            }
            let filler = Filler::new(&self.engine, &self.loads, old.id);
            return filler.fill_now(TimeRange::default()).await;
        }
        // The third was begun after the second was made, and so after this statement was. It has all that ours must.
        met.insert(old.id);
        if met.len() > 2 && old.table.materialized().is_some_and(|it| it.is_populated == with_data)
        {
            self.variables.settings.recency.note_write();
            return Ok(());
        }
        let mut copy = Table::clone(&old.table);
        let materialized = Arc::make_mut(&mut copy.declaration).materialized.iter_mut();
        materialized.for_each(|it| it.is_populated = with_data);
        let created = self.create_unseen(&copy).await?;
        let supersede = Redefinition::Supersede(old.id, old.table.clone(), created.new_table());
        let mut changes = Uncommitted::from(vec![supersede]);
        let trace = copy
            .query()
            .map(|it| snapshot.catalog.tracing(created.new_table(), it, snapshot.stamp));
        changes.append(created);
        changes.append(Vec::from_iter(trace).into());
        if with_data {
            let settings = Settings {
                aggregate_part: Some((old.id, AggregatePart::Computed(TimeRange::default()))),
                plan_cache: false,
                ..settings
            };
            let query = Query::new(&format!("SELECT * FROM {}", sql_name(&copy)));
            let name = TableName::new(copy.schema(), copy.own_name());
            self.fill_unseen(name, &changes, (&query, Vec::new(), &settings)).await?;
        }
        self.redefine(changes).await?;
        if with_data {
            self.spare_expired(tables_behind(&copy, &snapshot)).await?;
        }
        Ok(())
    }
}

fn tables_behind(view: &Table, snapshot: &Snapshot) -> Vec<TableId> {
    let read = view.query().into_iter().flat_map(|it| behind(&it.sources, snapshot));
    read.filter(|it| it.1.is_none()).map(|it| it.0).collect()
}

/// The table that stores a continuous aggregate. By default it is sharded and sorted like its raw table, as far as it has the same tags.
fn continuous(
    mut stored: TableDefinition,
    mut columns: Vec<Declared>,
    (view, sources): (&View, &[&Table]),
    bucketing: Option<Result<Bucketing>>,
) -> Result<(TableDefinition, Option<Continuous>)> {
    if sources.iter().any(|it| it.query().is_some()) {
        return Err(refusal("of a view or of another aggregate"));
    }
    // An array is stored as text, which has only one NaN.
    if columns.iter().any(|it| matches!(&*it.ty.name, "float4[]" | "float8[]")) {
        return Err(refusal("with an array of floats").with_hint("Cast its elements to numeric."));
    }
    let mut words = Lexer::new(&view.text);
    while !words.rest().is_empty() {
        if let Some(word) = words.any_of(&OF_THE_CONNECTION) {
            return Err(refusal(&format!("with {word}")));
        }
        if let Token::Quoted(name) = words.next()?
            && OF_THE_CONNECTION.contains(&&*name)
            && words.symbol(b'(')
        {
            return Err(refusal(&format!("with {name}")));
        }
    }
    let (Some(Bucketing { grid, column: time, mut keys }), [raw]) =
        (bucketing.transpose()?, sources)
    else {
        return Err(refusal("of anything but one table"));
    };
    keys.sort_by_key(|key| {
        raw.tags.iter().position(|&it| Some(it) == key.tag).unwrap_or(usize::MAX)
    });

    let shown = columns.len();
    stored.primary_key = vec![columns[time].name.clone()];
    for key in &keys {
        if key.tag.is_none() {
            let name = format!("trefoil_key_{}", key.column + 1);
            columns.push(Declared::new(name, SqlType::named("text")));
        } else if let Some(ty) = key.tag.and_then(|tag| raw.converted(tag)) {
            columns[key.column].ty = ty.clone();
        }
        let at = if key.tag.is_some() { key.column } else { columns.len() - 1 };
        stored.primary_key.push(columns[at].name.clone());
    }
    let own_name = |&at: &usize| {
        let own = keys.iter().find(|key| key.tag == Some(at)).map(|key| key.column);
        Some(columns[own.or((at == raw.time).then_some(time))?].name.clone())
    };
    let has_all_tags = raw.tags.iter().all(|tag| own_name(tag).is_some());
    if has_all_tags && stored.layouts.is_empty() {
        let order = |it: &trefoil_model::Layout| it.order.iter().filter_map(own_name).collect();
        stored.layouts = raw.layouts.iter().map(|it| (it.name.clone(), order(it))).collect();
    }
    if has_all_tags && stored.shards.is_none() && stored.shard_by.is_empty() {
        stored.shards = Some(raw.shards);
        stored.shard_by = raw.shard_by.iter().filter_map(own_name).collect();
    }
    let window =
        Duration::from_micros(grid.bucket(0).length() as u64).saturating_mul(BUCKETS_IN_A_WINDOW);
    stored.time_window.get_or_insert(window.min(LONGEST_WINDOW).max(raw.time_window));

    let hidden = shown..columns.len();
    let mut stored = stored.with_declared(columns)?;
    stored.declaration.columns.extend(hidden.map(|at| (at, None)));
    let (holdings, (source, switched, is_following)) = (Holdings::new(grid), Default::default());
    Ok((stored, Some(Continuous { keys, holdings, source, switched, is_following })))
}

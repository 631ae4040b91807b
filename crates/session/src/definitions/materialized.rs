//! Creating and refreshing materialized views.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Int32Array, StringArray};
use datafusion::common::ScalarValue;
use trefoil_catalog::{Catalog, Change, Fix, Recomputation, Redefinition, TableEntry, Upkeep};
use trefoil_cluster::{Answer, Settings, Snapshot};
use trefoil_model::{
    AggregatePart, Bucketing, Continuous, Declared, Edit, ErrorKind, Materialized, Result, SqlType,
    TEMPORARY, Table, TableChanges, TableDefinition, TableId, TimeRange, View,
};
use trefoil_plan::bucketing::refusal;
use trefoil_sql::Query;
use trefoil_sql::lexer::{Lexer, Token};
use trefoil_sql::statement::{Alteration, Materialization, NewMaterializedView, Noun, TableName};

use super::Uncommitted;
use super::create::{columns_of, schema_of};
use crate::upkeep::{rows_of, sql_name};
use crate::{Outcome, Session, answer_of};

/// By default, a window of a continuous aggregate has so many buckets: 30 days of ten minutes.
const BUCKETS_IN_A_WINDOW: u32 = 4320;
const LONGEST_WINDOW: Duration = Duration::from_secs(360 * 86_400);
/// A stored bucket must not depend on who reads it.
const OF_THE_CONNECTION: [&str; 6] =
    ["current_user", "session_user", "current_role", "user", "current_schema", "current_setting"];

const DROP_CHUNKS: &str = "drop_chunks";

/// A row for each window that has been dropped, with its start in UTC.
fn chunks_answer(starts: &[i64]) -> Answer {
    let text =
        |&start: &i64| chrono::DateTime::from_timestamp_micros(start).map(|it| it.to_string());
    answer_of([(
        DROP_CHUNKS,
        Arc::new(StringArray::from_iter(starts.iter().map(text))) as ArrayRef,
    )])
}

/// What a function that adds or removes a policy returns. In TimescaleDB that is the number of a job.
pub(crate) fn policy_answer(function: &str) -> Answer {
    if function == DROP_CHUNKS {
        return chunks_answer(&[]);
    }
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
                let (entry, ends) = (aggregate(self)?, self.row_of(query, parameters).await?);
                self.variables.settings.clearance.check_may_read(snapshot, &entry)?;
                let last = time_in(&ends[1]).map_or(i64::MAX, |it| it.saturating_sub(1));
                let time = TimeRange { first: time_in(&ends[0]).unwrap_or(i64::MIN), last };
                let has_kept = |it: &Continuous| !it.holdings.kept_within(time).is_empty();
                if ends[2] == true.into() && entry.table.continuous().is_some_and(has_kept) {
                    Box::pin(self.leave_transaction("a forced refresh of kept buckets")).await?;
                    self.engine
                        .cluster()
                        .change(Change::Upkeep(Upkeep::Release(entry.id, time)))
                        .await?;
                    self.variables.settings.recency.note_write();
                }
                self.store_buckets(entry.id, time).await?;
            }
            Materialization::Recompute { from, query } => {
                let (entry, row) = (aggregate(self)?, self.row_of(from, parameters).await?);
                let changes = self
                    .recomputation(snapshot, &entry, required_time(&row[0])?, query.as_ref())
                    .await?;
                self.redefine(changes.into()).await?;
            }
            Materialization::DropChunks(query) => {
                let (entry, row) =
                    (self.find_as(snapshot, name, None)?, self.row_of(query, parameters).await?);
                let starts = self.drop_chunks(snapshot, &entry, required_time(&row[0])?).await?;
                return Ok(Outcome::Rows(chunks_answer(&starts)));
            }
            Materialization::Policy { function, retention, arguments } => {
                let row = match arguments {
                    Some(query) => self.row_of(query, parameters).await?,
                    None => Vec::new(),
                };
                let (entry, edit, has_one) = match *retention {
                    None => {
                        let entry = aggregate(self)?;
                        let has_one =
                            entry.table.continuous().is_some_and(|it| it.start_offset.is_some());
                        (entry, policy(&snapshot.catalog, &row)?, has_one)
                    }
                    Some(new) => {
                        let entry = self.find_as(snapshot, name, None)?;
                        let has_one = entry.table.retention.is_some();
                        (
                            entry,
                            Edit::Options(TableChanges {
                                retention: Some(new),
                                ..TableChanges::default()
                            }),
                            has_one,
                        )
                    }
                };
                if !(has_one && row.first() == Some(&true.into())) {
                    if has_one && function.starts_with("add") {
                        check_is_same_policy(&entry.table, &edit)?;
                    }
                    let changes = match edit {
                        Edit::Options(options) => {
                            self.alter(entry.id, &[Alteration::Options(options)]).await?
                        }
                        edit => vec![Redefinition::Edit(entry.id, edit)].into(),
                    };
                    self.redefine(changes).await?;
                }
                return Ok(Outcome::Rows(policy_answer(function)));
            }
        }
        Ok(done)
    }

    /// The one row of a query for a statement's arguments.
    async fn row_of(
        &self,
        query: &Query,
        parameters: Vec<ScalarValue>,
    ) -> Result<Vec<ScalarValue>> {
        let answer = self.engine.run(query, parameters, &self.variables.settings).await?;
        let row = <[_; 1]>::try_from(rows_of(answer).await?).map(|[row]| row);
        row.map_err(|_| ErrorKind::InvalidParameter.error("an argument must be a single value"))
    }

    /// The changes that have an aggregate compute its buckets from a time on, perhaps by a new query.
    async fn recomputation(
        &self,
        snapshot: &Snapshot,
        entry: &TableEntry,
        from: i64,
        query: Option<&Query>,
    ) -> Result<Vec<Redefinition>> {
        let recompute =
            |query| Redefinition::Recompute(entry.id, Recomputation { from, query }.into());
        let Some(query) = query else { return Ok(vec![recompute(None)]) };
        let (view, sources, prepared) = self.view_of(snapshot, query).await?;
        let (old, tables) = (&*entry.table, tables_named(snapshot, &sources)?);
        let stored_names = old.declared().into_iter().map(|it| old.columns[it.0].name.clone());
        let names = Vec::from_iter(stored_names.take(prepared.schema.fields().len()));
        let definition = TableDefinition { name: old.name.clone(), ..Default::default() };
        let columns = columns_of(&prepared.schema, &names)?;
        let (definition, mut new) =
            continuous(definition, columns, (&view, &tables), prepared.bucketing, Some(old))?;
        let (table, new) = (Table::new(definition)?, new.take().expect("it is an aggregate"));
        let types = |it: &Table| Vec::from_iter(it.declared().into_iter().map(|it| it.1.ty));
        let difference = if old.continuous().is_none_or(|it| it.holdings.grid != new.holdings.grid)
        {
            "has other buckets"
        } else if types(old) != types(&table) {
            "has other columns or types"
        } else if (&old.columns, old.time, &old.tags) != (&table.columns, table.time, &table.tags) {
            "has other keys, or other tags among them,"
        } else {
            return Ok(vec![
                recompute(Some((view, new.keys))),
                Redefinition::Tie(entry.id, sources),
            ]);
        };
        Err(ErrorKind::InvalidTableDefinition
            .error(format!("the query {difference} than \"{}\" has stored", old.name))
            .with_hint("Create another aggregate, and a view that unites the two."))
    }

    /// Returns how many rows it has stored, if it was to store any.
    async fn create_materialized(
        &mut self,
        snapshot: &Snapshot,
        name: TableName,
        new: &NewMaterializedView,
    ) -> Result<Option<u64>> {
        let (view, sources, prepared) = self.view_of(snapshot, &new.query).await?;
        let tables = tables_named(snapshot, &sources)?;
        if schema_of(&name) == TEMPORARY {
            return Err(cannot_be_temporary());
        }
        let columns = columns_of(&prepared.schema, &new.columns)?;
        let stored = TableDefinition { name: str::to_owned(&name), ..new.options.clone() };
        let (mut stored, continuous) = match new.is_continuous {
            true => continuous(stored, columns, (&view, &tables), prepared.bucketing, None)?,
            false => (stored.with_declared(columns)?, None),
        };
        let is_populated = new.with_data || new.is_continuous;
        stored.declaration.materialized = Some(Materialized { view, is_populated, continuous });
        let table = self.placed(snapshot, &Table::new(stored)?, &name)?;
        let mut created = self.create_unseen(&table).await?;
        let mut rows = None;
        if new.with_data && !new.is_continuous {
            let settings =
                self.at_held_snapshot(Cow::Borrowed(&self.variables.settings)).into_owned();
            let settings = self.for_storing(settings)?;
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
        Ok(rows)
    }

    /// Fills a copy of a plain materialized view, which then takes its place at one stamp.
    async fn refresh(&mut self, name: &TableName, with_data: bool) -> Result<()> {
        let view =
            self.find_as(&self.fresh_snapshot().await?, name, Some(Noun::MaterializedView))?;
        if view.table.continuous().is_none() {
            // As in PostgreSQL, it waits for the end of another transaction's refresh.
            self.rows()?.lock_table(view.first_id()).await?;
        }
        let settings = self.at_held_snapshot(Cow::Borrowed(&self.variables.settings)).into_owned();
        let snapshot = settings.view(self.engine.cluster().snapshot(settings.snapshot).await?);
        let old = self.find_as(&snapshot, name, Some(Noun::MaterializedView))?;
        if old.table.continuous().is_some() {
            if !with_data {
                return Err(
                    ErrorKind::Unsupported.error("a continuous aggregate cannot be emptied")
                );
            }
            settings.clearance.check_may_read(&snapshot, &old)?;
            return self.store_buckets(old.id, TimeRange::default()).await;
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
            let settings = self.as_owner_of(&copy, settings)?;
            let query = Query::new(&format!("SELECT * FROM {}", sql_name(&copy)));
            let name = TableName::new(copy.schema(), copy.own_name());
            self.fill_unseen(name, &changes, (&query, Vec::new(), &settings)).await?;
        }
        self.redefine(changes).await
    }
}

/// The tables that a materialized view's names mean.
fn tables_named<'a>(
    snapshot: &'a Snapshot,
    sources: &[(String, TableId)],
) -> Result<Vec<&'a Table>> {
    let tables = sources.iter().filter_map(|it| snapshot.catalog.table_at(&it.0, snapshot.stamp));
    let tables = Vec::from_iter(tables.map(|it| &*it.table));
    if tables.iter().any(|it| it.schema() == TEMPORARY) {
        Err(cannot_be_temporary())
    } else {
        Ok(tables)
    }
}

fn cannot_be_temporary() -> trefoil_model::Error {
    ErrorKind::Unsupported.error("a materialized view cannot be temporary, or read what is")
}

fn time_in(value: &ScalarValue) -> Option<i64> {
    if let ScalarValue::TimestampMicrosecond(time, _) = *value { time } else { None }
}

fn required_time(value: &ScalarValue) -> Result<i64> {
    time_in(value).ok_or_else(|| ErrorKind::InvalidParameter.error("the time cannot be null"))
}

/// Sets the `start_offset` that a row of a policy's arguments has. Null stands for none.
fn policy(catalog: &Catalog, row: &[ScalarValue]) -> Result<Edit> {
    let [_, ScalarValue::Int64(Some(micros)), ScalarValue::IntervalMonthDayNano(Some(span))] = row
    else {
        return Ok(Edit::StartOffset(None));
    };
    let negative = |_| ErrorKind::InvalidParameter.error("start_offset cannot be negative");
    let offset = Duration::from_micros(u64::try_from(*micros).map_err(negative)?);
    Ok(match catalog.has(Fix::KEPT_GROUPS) {
        true => Edit::StartInterval(offset, (span.months, span.days, span.nanoseconds / 1000)),
        false => Edit::StartOffset(Some(offset)),
    })
}

/// A second policy would expire rows, or let deletions take statistics, that the first was set to keep.
fn check_is_same_policy(table: &Table, edit: &Edit) -> Result<()> {
    let policies = |it: &Table| (it.retention, it.continuous().and_then(|it| it.start_offset));
    if policies(&table.edited(edit)?) == policies(table) {
        return Ok(());
    }
    let hint = match edit {
        Edit::Options(_) => "To change it, run ALTER TABLE name SET (retention = ...).",
        _ => "To change it, run remove_continuous_aggregate_policy first.",
    };
    let message = format!("\"{}\" already has another such policy", table.name);
    Err(ErrorKind::DuplicateObject.error(message).with_hint(hint))
}

/// The table that stores a continuous aggregate. By default it is sharded and sorted like its raw table, as far as it has the same tags.
/// Its keys are in the order of the raw table's tags, or of those of a table that it is to be `like`.
fn continuous(
    mut stored: TableDefinition,
    mut columns: Vec<Declared>,
    (view, sources): (&View, &[&Table]),
    bucketing: Option<Result<Bucketing>>,
    like: Option<&Table>,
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
    if let Some(old) = like.and_then(Table::continuous) {
        keys.sort_by_key(|key| old.keys.iter().position(|it| it.column == key.column));
    }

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
    Ok((stored, Some(Continuous::new(keys, grid))))
}

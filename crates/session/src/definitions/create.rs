//! `CREATE TABLE`, `CREATE VIEW` and `CREATE SCHEMA`.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::Schema;
use datafusion::common::ScalarValue;
use trefoil_catalog::Redefinition;
use trefoil_cluster::{Settings, Snapshot};
use trefoil_model::{
    ColumnEdit, Declared, Edit, ErrorKind, Namespace, Result, SqlType, TEMPORARY, Table,
    TableDefinition, TableId, View, ViewSource, cut_name,
};
use trefoil_plan::provenance;
use trefoil_query::PreparedQuery;
use trefoil_scalar::Type;
use trefoil_sql::lexer::{Lexer, Token, mentions};
use trefoil_sql::statement::{Definition, Noun, TableName, Target};
use trefoil_sql::{Query, bucket_zones};

use super::{Uncommitted, find};
use crate::upkeep::rows_of;
use crate::write::{self, insert};
use crate::{Outcome, Session};

/// Every node holds all views.
const MAX_VIEW_BYTES: usize = 256 << 10;
const MAX_VIEW_COLUMNS: usize = 1600;
const CLOCK_WORDS: [&str; 4] = ["now", "today", "tomorrow", "yesterday"];

pub(super) fn schema(
    snapshot: &Snapshot,
    name: &str,
    if_not_exists: bool,
) -> Result<Vec<Redefinition>> {
    let exists = Namespace::named(name).is_some()
        || snapshot.catalog.schemas_at(snapshot.stamp).contains(name);
    match exists {
        true if if_not_exists => Ok(Vec::new()),
        true => Err(ErrorKind::DuplicateSchema.error(format!("schema \"{name}\" already exists"))),
        false if name.is_empty() || name.starts_with("pg_") => {
            Err(ErrorKind::InvalidParameter.error(format!("the name \"{name}\" is reserved")))
        }
        false => Ok(vec![Redefinition::CreateSchema(name.into())]),
    }
}

impl Session {
    /// The name that a new table gets, which must be free.
    pub(super) fn free_name(&self, snapshot: &Snapshot, written: &TableName) -> Result<TableName> {
        let name = self.new_name(snapshot, written)?;
        // The catalog's own check knows of no longer name that this one stands for.
        match snapshot.catalog.table_in(schema_of(&name), written, snapshot.stamp) {
            Some(other) => Err(ErrorKind::DuplicateTable
                .error(format!("{} \"{written}\" already exists", other.table.noun()))),
            None => Ok(name),
        }
    }

    pub(crate) async fn create_table(&mut self, name: &TableName, table: &Table) -> Result<()> {
        self.check_writable()?;
        let snapshot @ Snapshot { catalog, stamp } = &self.fresh_snapshot().await?;
        let name = self.free_name(snapshot, name)?;
        let mut table = self.placed(snapshot, table, &name)?;
        // Clients find a key by its name, so one that is taken gives way to the usual one.
        let is_taken = |key: &str| {
            let all = catalog.tables_at(*stamp).map(|it| &it.table);
            let mut beside = all.filter(|it| it.schema() == schema_of(&name));
            key == &*name || beside.any(|it| it.own_name() == key || it.key_name() == key)
        };
        // The usual one follows a rename, and so leaves room for that of a new table.
        let key_name = &mut std::sync::Arc::make_mut(&mut table.declaration).key_name;
        key_name.take_if(|it| is_taken(it) || it.strip_suffix("_pkey") == Some(&name));
        for (at, column) in table.declared().into_iter().filter(|it| it.1.default.is_some()) {
            let default = self.fixed_default(&column).await?;
            table = table.edited(&Edit::Column(at, ColumnEdit::Default(default)))?;
        }
        self.check_defaults(&table).await?;
        if !self.defers() && table.schema() != TEMPORARY && self.is_admin() {
            return self.define(self.engine.cluster().create_table(table)).await;
        }
        let created = self.create_unseen(&table).await?;
        self.redefine(created).await
    }

    pub(super) async fn create_unseen(&self, table: &Table) -> Result<Uncommitted> {
        let created = Uncommitted::create(self.engine.cluster(), table).await;
        self.variables.settings.recency.note_write();
        created
    }

    /// A column's default, in which a literal time no longer depends on who writes, or when.
    pub(super) async fn fixed_default(&self, column: &Declared) -> Result<Option<String>> {
        let Some(text) = &column.default else { return Ok(None) };
        let is_time = bucket_zones::takes_times(column);
        let query = |text: &str| match is_time {
            true => format!("SELECT CAST(({text}) AS {})", column.ty),
            false => format!("SELECT ({text})"),
        };
        let may_be_time = |place: &Range<usize>, _: &str| is_time || place.len() < text.len();
        let fixed =
            self.with_times_fixed(text, &self.variables.settings, query, may_be_time).await?;
        Ok(Some(bucket_zones::as_stored(&fixed)))
    }

    /// SQL in which those `chosen` literals that its `query` reads as times are spelt so that everyone reads them as these settings do.
    pub(crate) async fn with_times_fixed(
        &self,
        sql: &str,
        settings: &Settings,
        query: impl Fn(&str) -> String,
        chosen: impl Fn(&Range<usize>, &str) -> bool,
    ) -> Result<String> {
        let mut strings = strings_in(sql);
        strings.retain(|(place, text)| chosen(place, text));
        if strings.is_empty() {
            return Ok(sql.into());
        }
        let settings = &Settings { plan_cache: false, ..settings.clone() };
        let times = self.engine.prepare(&Query::new(&query(sql)), &[], settings).await?.loose.times;
        strings.retain(|(_, text)| times.iter().any(|it| it.0 == *text));
        // The planner knows a literal only by its text. Spaces tell equal ones apart, and change no time.
        let mut seen = BTreeSet::new();
        for (_, text) in &mut strings {
            while !seen.insert(text.clone()) {
                text.push(' ');
            }
        }
        let apart = Query::new(&query(&with_strings(sql, &strings)));
        let times = self.engine.prepare(&apart, &[], settings).await?.loose.times;
        let mut fixed = Vec::new();
        for (place, text) in strings {
            let mut values = BTreeSet::new();
            for (_, ty) in BTreeSet::from_iter(times.iter().filter(|it| it.0 == text)) {
                let query = Query::new(&format!("SELECT CAST({} AS {ty})::text", quoted(&text)));
                let answer = self.engine.run(&query, Vec::new(), settings).await?;
                values.insert(rows_of(answer).await?[0][0].to_string());
            }
            if values.len() > 1 {
                let message =
                    format!("a definition that reads one '{text}' as two types is not supported");
                return Err(ErrorKind::Unsupported.error(message).with_hint("Cast it."));
            }
            fixed.extend(values.pop_first().map(|value| (place, value)));
        }
        Ok(with_strings(sql, &fixed))
    }

    /// Fails if a table's defaults cannot be worked out, or do not fit their columns.
    pub(super) async fn check_defaults(&self, table: &Table) -> Result<()> {
        write::check_defaults(self, Arc::new(table.clone()).as_written()).await
    }

    pub(super) async fn create_table_as(
        &mut self,
        snapshot: &Snapshot,
        definition: &Definition,
        parameters: Vec<ScalarValue>,
    ) -> Result<Outcome> {
        let Definition::CreateTableAs { name, if_not_exists, options, columns, query, with_data } =
            definition
        else {
            unreachable!("it is called for this statement");
        };
        let done = Outcome::Done(definition.tag());
        let name = match self.free_name(snapshot, name) {
            Err(error) if *if_not_exists && error.kind == ErrorKind::DuplicateTable => {
                return Ok(done);
            }
            name => name?,
        };
        let settings = self.at_held_snapshot(Cow::Borrowed(&self.variables.settings)).into_owned();
        let types = Vec::from_iter(parameters.iter().map(|it| Some(it.data_type())));
        let uncached = Settings { plan_cache: false, ..settings.clone() };
        let prepared = self.engine.prepare(query, &types, &uncached).await?;
        let mut stored = TableDefinition { name: str::to_owned(&name), ..*options.clone() };
        let fields = prepared.schema.fields().iter().enumerate();
        let quotients = fields.filter(|it| provenance::is_rounded(it.1)).map(|it| it.0);
        let means = prepared.loose.types.iter().filter(|it| it.1.starts_with("numeric"));
        stored.declaration.rounded = quotients.chain(means.map(|it| it.0)).collect();
        let columns = stored_columns(&prepared, columns)?;
        let table = Table::new(stored.with_declared(columns)?)?;
        let created = self.create_unseen(&self.placed(snapshot, &table, &name)?).await?;
        if !with_data {
            return self.redefine(created).await.map(|()| done);
        }
        let rows = self.fill_unseen(name, &created, (query, parameters, &settings)).await?;
        self.redefine(created).await.map(|()| Outcome::Counted("SELECT", rows))
    }

    /// Saves a query's rows in the table that some changes would show, and returns their number.
    pub(super) async fn fill_unseen(
        &self,
        name: TableName,
        created: &Uncommitted,
        (query, parameters, settings): (&Query, Vec<ScalarValue>, &Settings),
    ) -> Result<u64> {
        // The query must not see the new table, which could hide one that it reads.
        let load = self.load_unseen(&name, created.list()).await?;
        let target = Target { table: name, columns: Vec::new(), conflict: None };
        let rows = insert::query(load, &self.engine, settings, &target, query, parameters).await;
        Ok(rows.map_err(super::uncommitted::never_seen)? as u64)
    }

    /// A query as a view keeps it, and the tables that its names mean now.
    pub(super) async fn view_of(
        &self,
        snapshot: &Snapshot,
        query: &Query,
    ) -> Result<(View, Vec<(String, TableId)>, PreparedQuery)> {
        // Its names must mean the same tables here as they do to the planner.
        let settings = Settings {
            snapshot: Some(snapshot.id()),
            plan_cache: false,
            ..self.variables.settings.clone()
        };
        let mut prepared = self.engine.prepare(query, &[], &settings).await?;
        if !prepared.parameters.is_empty() {
            return Err(ErrorKind::InvalidQuery.error("a view cannot have parameters"));
        }
        if query.text.len() > MAX_VIEW_BYTES || prepared.schema.fields().len() > MAX_VIEW_COLUMNS {
            let most = format!("{} KiB and {MAX_VIEW_COLUMNS} columns", MAX_VIEW_BYTES >> 10);
            return Err(ErrorKind::TooLarge.error(format!("a view has at most {most}")));
        }
        if let Some(name) = &prepared.loose.system_table {
            let message = format!("a view of \"{name}\" without its schema is not supported");
            return Err(ErrorKind::Unsupported
                .error(message)
                .with_hint(format!("Write system.{name}.")));
        }
        // A view keeps the zone and the order in which its other literals are read.
        let reads_clock =
            |_: &Range<usize>, text: &str| CLOCK_WORDS.iter().any(|it| mentions(text, it));
        let text = self
            .with_times_fixed(&query.text, &self.variables.settings, str::to_owned, reads_clock)
            .await?;
        let Settings { time_zone: zone, conventions, .. } = settings;
        let date_order = conventions.date_order;
        let ids = Vec::from_iter(prepared.sources.iter().filter_map(|it| {
            Some((
                it.table.clone(),
                snapshot.catalog.table_at(&it.table, snapshot.stamp)?.first_id(),
            ))
        }));
        let sources = std::mem::take(&mut prepared.sources);
        Ok((View { text, sources, zone, date_order, has_old_buckets: false }, ids, prepared))
    }

    pub(super) async fn create_view(
        &self,
        snapshot: &Snapshot,
        name: &TableName,
        or_replace: bool,
        names: &[String],
        query: &Query,
    ) -> Result<Uncommitted> {
        let (view, sources, prepared) = self.view_of(snapshot, query).await?;
        let is_temporary = |it: &ViewSource| {
            snapshot
                .catalog
                .table_at(&it.table, snapshot.stamp)
                .is_some_and(|it| it.table.schema() == TEMPORARY)
        };
        let name = match (view.sources.iter().any(is_temporary), name.schema.as_deref()) {
            (false, _) => self.new_name(snapshot, name)?,
            (true, None | Some(TEMPORARY)) => TableName::new(TEMPORARY, cut_name(name)),
            (true, Some(_)) => {
                let message = "a view of a temporary table must be temporary";
                return Err(ErrorKind::InvalidTableDefinition.error(message));
            }
        };
        let columns = columns_of(&prepared.schema, names)?;
        let conventions = self.variables.settings.conventions;
        if or_replace && find(snapshot, conventions.search_path, &name).is_ok() {
            let old = self.find_as(snapshot, &name, Some(Noun::View))?;
            let edit = Redefinition::Edit(old.id, Edit::Query(view, columns));
            return Ok(vec![edit, Redefinition::Tie(old.id, sources)].into());
        }
        self.free_name(snapshot, &name)?;
        let stored = TableDefinition { name: str::to_owned(&name), ..Default::default() };
        let table = Table::new(stored.with_view(view, columns))?;
        let mut created = self.create_unseen(&self.placed(snapshot, &table, &name)?).await?;
        let id = created.new_table();
        created.append(vec![Redefinition::Tie(id, sources)].into());
        Ok(created)
    }
}

pub(super) fn schema_of(name: &TableName) -> &str {
    name.schema.as_deref().expect("a new table's name has been given its schema")
}

/// The columns of a query's answer, of which the first have other `names`.
pub(super) fn columns_of(answer: &Schema, names: &[String]) -> Result<Vec<Declared>> {
    if names.len() > answer.fields().len() {
        return Err(ErrorKind::Syntax.error("more columns are named than the query has"));
    }
    let mut columns = Vec::<Declared>::new();
    for (at, field) in answer.fields().iter().enumerate() {
        let name = cut_name(names.get(at).unwrap_or(field.name()));
        if columns.iter().any(|it| it.name == name) {
            return Err(
                ErrorKind::DuplicateColumn.error(format!("column \"{name}\" is named twice"))
            );
        }
        let ty = Type::of(field.data_type()).ok_or_else(|| {
            ErrorKind::Unsupported.error(format!("the type of column \"{name}\" is not supported"))
        })?;
        let base =
            Some(ty.name()).filter(|it| !["unknown", "varchar"].contains(it)).unwrap_or("text");
        let brackets = if ty.element().is_some() { "[]" } else { "" };
        columns.push(Declared::new(name, SqlType::named([base, brackets].concat())));
    }
    Ok(columns)
}

/// The columns of a table that holds a query's answer, with the types that PostgreSQL would give them.
fn stored_columns(query: &PreparedQuery, names: &[String]) -> Result<Vec<Declared>> {
    let mut columns = columns_of(&query.schema, names)?;
    for (Declared { ty, .. }, field) in columns.iter_mut().zip(query.schema.fields()) {
        ty.modifiers = provenance::modifiers(field);
        let is_varchar = Type::of(field.data_type()) == Some(Type::Varchar);
        if is_varchar || ty.name == "text" && !ty.modifiers.is_empty() {
            ty.name = "varchar".into();
        }
    }
    for (at, name) in &query.loose.types {
        columns[*at].ty.name.clone_from(name);
    }
    Ok(columns)
}

/// The quoted literals of some SQL, each with its place.
fn strings_in(sql: &str) -> Vec<(Range<usize>, String)> {
    let (mut lexer, mut strings) = (Lexer::new(sql), Vec::new());
    while let Ok(from) = lexer.next_start() {
        match lexer.next() {
            Ok(Token::End) | Err(_) => break,
            Ok(Token::Text(text)) => {
                strings.push((sql.len() - from.len()..sql.len() - lexer.rest().len(), text.into()));
            }
            Ok(_) => {}
        }
    }
    strings
}

/// SQL with other literals in some places, which ascend.
fn with_strings(sql: &str, strings: &[(Range<usize>, String)]) -> String {
    let mut sql = sql.to_owned();
    strings.iter().rev().for_each(|(place, text)| sql.replace_range(place.clone(), &quoted(text)));
    sql
}

fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

//! Gives a key or a time to a table that was made without: `ADD PRIMARY KEY`, a unique index, and `create_hypertable`.
//!
//! Rows are stored by their keys, so they are copied to a new table, which takes the old one's name at the commit.
//! No statement reaches the trash, so a table that has expired windows there is refused.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use trefoil_catalog::{Expected, Redefinition, TableEntry, table_was_dropped};
use trefoil_cluster::Snapshot;
use trefoil_model::{
    Declared, Edit, ErrorKind, OnDuplicate, Result, Rights, Table, TableChanges, TableDefinition,
    TableId, TableKind,
};
use trefoil_sql::Query;
use trefoil_sql::statement::{Alteration, Hypertable, Key, TableName};

use super::Uncommitted;
use crate::Session;
use crate::upkeep::sql_name;

impl Session {
    pub(super) async fn make_hypertable(
        &mut self,
        entry: &TableEntry,
        wanted: &Hypertable,
    ) -> Result<()> {
        let table = &entry.table;
        let is_its_time =
            |name: &String| table.declared_named(name).is_ok_and(|it| it == table.time);
        if table.declaration.kind == TableKind::Readings && wanted.time.iter().all(is_its_time) {
            let max_ahead = (wanted.time.is_some() && table.max_ahead.is_none())
                .then_some(Some(Hypertable::MAX_AHEAD));
            let options = TableChanges {
                time_window: wanted.time_window.map(Some),
                max_ahead,
                ..Default::default()
            };
            let changes = self.alter(entry.id, &[Alteration::Options(options)]).await?;
            return self.redefine(changes).await;
        } else if wanted.time.is_none() || table.query().is_some() {
            return Err(
                ErrorKind::WrongObjectType.error(format!("\"{}\" is not a hypertable", table.name))
            );
        } else if table.retention.is_some() || table.max_ahead == Some(Hypertable::MAX_AHEAD) {
            // Its rows would expire by the other time.
            let message = format!("\"{}\" is already a hypertable, with another time", table.name);
            return Err(ErrorKind::DuplicateObject
                .error(message)
                .with_hint("To give it another time, copy its rows to a new table."));
        }
        let (mut definition, columns) = definition_of(table);
        definition.primary_key = names_of(table, table.key());
        self.replace_by_copy(entry, wanted.table(definition, columns)?).await.map(drop)
    }

    /// Returns the id that the table has afterwards.
    pub(super) async fn add_key(&mut self, id: TableId, key: &Key) -> Result<TableId> {
        let (snapshot, entry) = (self.fresh_snapshot().await?, self.entry(id).await?);
        self.check_owns(&snapshot, &entry)?;
        let table = &entry.table;
        let wanted =
            key.columns.iter().map(|it| table.declared_named(it)).collect::<Result<Vec<_>>>()?;
        if table.query().is_some() {
            return Err(
                ErrorKind::WrongObjectType.error(format!("\"{}\" is not a table", table.name))
            );
        } else if !table.has_no_key() {
            return match key.is_primary {
                false if table.key().iter().all(|it| wanted.contains(it)) => {
                    self.refuse_duplicates(&entry).await.map(|()| id)
                }
                false => Err(ErrorKind::Unsupported
                    .error("a unique index besides another key is not supported")),
                true => {
                    Err(ErrorKind::InvalidTableDefinition.error("a table has only one primary key"))
                }
            };
        }
        let (mut definition, columns) = definition_of(table);
        key.give_to(&mut definition, &columns)?;
        let new = match table.declaration.kind {
            TableKind::Readings => {
                let time = names_of(table, vec![table.time]).pop();
                Hypertable { time, time_window: None }.table(definition, columns)?
            }
            _ => Table::new(definition.with_declared(columns)?)?,
        };
        self.replace_by_copy(&entry, new).await
    }

    /// Has a table's key act as a unique index. Only that of readings may let a row be written twice.
    async fn refuse_duplicates(&mut self, entry: &TableEntry) -> Result<()> {
        if entry.table.declaration.kind != TableKind::Readings {
            return Ok(());
        }
        let options = TableChanges { on_duplicate: Some(OnDuplicate::Error), ..Default::default() };
        let changes = self.alter(entry.id, &[Alteration::Options(options)]).await?;
        self.redefine(changes).await
    }

    /// Copies a table's rows to a new one with the same columns, which gets its name, its rights and its views.
    async fn replace_by_copy(&mut self, old: &TableEntry, new: Table) -> Result<TableId> {
        let (schema, name) = (old.table.schema(), old.table.own_name());
        let places =
            BTreeMap::from_iter(old.table.shown_columns().into_iter().zip(new.shown_columns()));
        let mut new = new.moved(schema, name);
        let declaration = Arc::make_mut(&mut new.declaration);
        declaration.comment.clone_from(&old.table.declaration.comment);
        declaration.rights = moved_rights(&old.table.declaration.rights, &places)?.into();
        let views = retied_views(&self.fresh_snapshot().await?, &old.table, &new, &places)?;

        self.reserve_tables(vec![old.id]).await?;
        self.prepare_snapshot(true, true).await?;
        let held = self.held_stamp();
        self.transaction.replacements.note_whole_copy(old.id, held);
        // A window that expires after the copy's snapshot is in the copy.
        let fresh = self.fresh_snapshot().await?;
        let entry = fresh.catalog.tables.get(&old.id).ok_or_else(table_was_dropped)?;
        entry.check_copy_is_whole(held.unwrap_or(fresh.stamp))?;
        let mut settings =
            self.at_held_snapshot(Cow::Borrowed(&self.variables.settings)).into_owned();
        settings.snapshot.get_or_insert(fresh.id());
        let created = self.create_unseen(&new).await?;
        let query = Query::new(&format!("SELECT * FROM {}", sql_name(&old.table)));
        self.fill_unseen(TableName::new(schema, name), &created, (&query, Vec::new(), &settings))
            .await?;

        let (id, aside) = (created.new_table(), old.name_once_replaced());
        let mut changes = Uncommitted::from(vec![
            Redefinition::Expect(old.id, Expected::Definition(old.table.clone())),
            Redefinition::Edit(old.id, Edit::Move(schema.into(), aside)),
        ]);
        changes.append(created);
        changes.append(views.into());
        // The oldest window may have rows that are past the retention, which a table with it would not have taken.
        let retention =
            TableChanges { retention: old.table.retention.map(Some), ..Default::default() };
        changes.append(vec![Redefinition::Edit(id, Edit::Options(retention))].into());
        self.redefine_as_signed(changes).await?;
        self.redefine(vec![Redefinition::Drop(old.id)].into()).await.map(|()| id)
    }
}

/// The options and the columns of a table, for another with another key.
fn definition_of(table: &Table) -> (TableDefinition, Vec<Declared>) {
    let has_time = table.declaration.kind == TableKind::Readings;
    let definition = TableDefinition {
        name: table.own_name().into(),
        shards: Some(table.shards).filter(|&it| it > 1),
        time_window: (has_time && !table.adapts_windows).then_some(table.time_window),
        trash_retention: table.trash_retention,
        max_ahead: table.max_ahead,
        ..TableDefinition::default()
    };
    let key = table.key();
    let column = |(at, it): (usize, Declared)| Declared {
        place: None,
        not_null: it.not_null || key.contains(&at),
        ..it
    };
    (definition, table.declared().into_iter().map(column).collect())
}

fn names_of(table: &Table, columns: Vec<usize>) -> Vec<String> {
    columns.into_iter().filter_map(|at| Some(table.declared_at(at)?.name)).collect()
}

/// The same rights, for columns at other `places`.
fn moved_rights(rights: &Rights, places: &BTreeMap<usize, usize>) -> Result<Rights> {
    if !rights.policies.is_empty() && places.iter().any(|(old, new)| old != new) {
        return Err(ErrorKind::Unsupported
            .error("a table with policies cannot get another key")
            .with_hint("Drop them first."));
    }
    let grants =
        rights.column_grants.iter().filter_map(|&(to, it, at)| Some((to, it, *places.get(&at)?)));
    Ok(Rights { column_grants: grants.collect(), ..rights.clone() })
}

/// The changes that have the views of the `old` table read the `new` one.
fn retied_views(
    Snapshot { stamp, catalog }: &Snapshot,
    old: &Table,
    new: &Table,
    places: &BTreeMap<usize, usize>,
) -> Result<Vec<Redefinition>> {
    let retied = |entry: &Arc<TableEntry>| {
        let mut view = entry.table.view().cloned().ok_or_else(|| {
            let message =
                format!("materialized view \"{}\" depends on the table", entry.table.name);
            ErrorKind::DependentObjects
                .error(message)
                .with_hint("Give the table its key before you create that.")
        })?;
        for source in view.sources.iter_mut().filter(|it| it.table == old.name) {
            // A list of aliases counts columns, so a dropped one keeps its place. The view does not use it, so any column can stand in.
            source
                .columns
                .iter_mut()
                .for_each(|(at, _)| *at = *places.get(at).unwrap_or(&new.time));
            source.used.retain_mut(|at| places.get(at).map(|new| *at = *new).is_some());
            source.stored.clone_from(&new.columns);
        }
        let columns = entry.table.declared().into_iter().map(|it| it.1).collect();
        Ok(Redefinition::Edit(entry.id, Edit::Query(view, columns)))
    };
    catalog.views_of(&old.name, *stamp).map(retied).collect()
}

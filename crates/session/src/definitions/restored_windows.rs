//! `RESTORE WINDOWS OF t AS u`, which copies the rows of a table's expired windows to a new table.
//!
//! The trash stays as it is, so no snapshot loses a row.

use std::collections::BTreeMap;
use std::sync::Arc;

use trefoil_catalog::{Redefinition, TableEntry};
use trefoil_cluster::{Settings, Snapshot};
use trefoil_model::{
    AggregatePart, Declared, Edit, ErrorKind, OnDuplicate, Result, Rights, Table, TableDefinition,
    stored_name,
};
use trefoil_scalar::quote_name;
use trefoil_sql::Query;
use trefoil_sql::statement::TableName;

use super::Uncommitted;
use super::create::schema_of;
use crate::Session;
use crate::upkeep::sql_name;

impl Session {
    pub(super) async fn copy_expired_windows(
        &self,
        snapshot: &Snapshot,
        name: &TableName,
        new_name: &TableName,
    ) -> Result<Uncommitted> {
        let entry = &snapshot.catalog.tables[&self.find_as(snapshot, name, None)?.id];
        let (layers, mut columns) = (entry.trashed_layers(), entry.trashed_columns());
        // Rows in the trash have missed whatever has filled a column since.
        columns.values_mut().for_each(|it| it.not_null = false);
        if layers.is_empty() {
            let error =
                ErrorKind::UndefinedTable.error(format!("the trash has no window of \"{name}\""));
            return Err(error.with_hint("system.trash lists what it has."));
        }
        let new_name = self.free_name(snapshot, new_name)?;
        let copy = definition_of_copy(snapshot, entry, &columns)?;
        let created = self.create_unseen(&copy.moved(schema_of(&new_name), &new_name)).await?;

        let (table, mut settings) = (&entry.table, self.variables.settings.clone());
        (settings.plan_cache, settings.shortcuts) = (false, false);
        settings.aggregate_part = table.continuous().map(|_| (entry.id, AggregatePart::STORED));
        let mut selected = Vec::new();
        for (&at, column) in &columns {
            let name = table.declared_at(at).map_or_else(|| stored_name(table, at), |it| it.name);
            selected.push(quote_name(&name).to_string());
            // This query alone sees a column that has been dropped.
            if table.hides(at) {
                let shown =
                    Edit::Show(table.columns[at].name.clone(), Declared { name, ..column.clone() });
                settings.uncommitted.push(Redefinition::Edit(entry.id, shown));
            }
        }
        let query = Query::new(&format!("SELECT {} FROM {}", selected.join(", "), sql_name(table)));
        for layer in layers {
            let trashed_windows = Some((entry.id, layer));
            let settings = Settings { snapshot: None, trashed_windows, ..settings.clone() };
            self.fill_unseen(new_name.clone(), &created, (&query, Vec::new(), &settings)).await?;
        }
        Ok(created)
    }
}

/// A table like another, with these columns, and with no retention and no grants. The copy of an aggregate has no key.
/// If policies hide any of the rows, it is for admins alone.
fn definition_of_copy(
    Snapshot { stamp, catalog }: &Snapshot,
    entry: &TableEntry,
    columns: &BTreeMap<usize, Declared>,
) -> Result<Table> {
    let table = &*entry.table;
    let (mut copy, raw) = match table.continuous() {
        Some(_) => {
            let definition = TableDefinition { name: table.name.clone(), ..Default::default() };
            let definition = definition.with_declared(columns.values().cloned().collect())?;
            (Table::new(definition)?, catalog.raw_table_of(table, *stamp))
        }
        None => {
            let mut copy = Table { retention: None, max_ahead: None, ..table.clone() };
            let declaration = Arc::make_mut(&mut copy.declaration);
            declaration.columns.extend(columns.iter().map(|(&at, it)| (at, Some(it.clone()))));
            declaration.notes.dropped.retain(|at| !columns.contains_key(at));
            // Of two windows of one time, the later has the later values.
            (declaration.key_name, declaration.on_duplicate) = (None, OnDuplicate::Replace);
            (copy, None)
        }
    };
    let mut sources = [table].into_iter().chain(raw.map(|it| &*it.table));
    let has_row_security = sources.any(|it| it.declaration.rights.has_row_security);
    Arc::make_mut(&mut copy.declaration).rights =
        Rights { has_row_security, ..Rights::default() }.into();
    Ok(copy)
}

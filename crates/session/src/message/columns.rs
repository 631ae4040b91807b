//! Keeps the values that a transaction moves to a column which it has added.
//!
//! Nobody else can read that column, and a failure takes it away. So a write that may overwrite the old values waits
//! for the commit, and that shows the column first, even if other definitions follow the rows.

use trefoil_catalog::{Catalog, Redefinition, TableEntry};
use trefoil_model::{ColumnEdit, Edit, ErrorKind, Privilege, Result, RightsEdit, Table, TableId};
use trefoil_sql::statement::{Command, Modification};

use crate::effects::Moment;
use crate::{Replacements, Session};

impl Session {
    /// The stored names of the columns that the transaction has added to a table.
    fn new_columns(&self, table: TableId) -> Vec<String> {
        let changes = self.open().map_or(Vec::new(), |it| it.definitions.list()).into_iter();
        Vec::from_iter(changes.filter_map(|change| match change {
            Redefinition::Edit(id, Edit::Show(stored, _)) if id == table => Some(stored),
            _ => None,
        }))
    }

    /// For each column that an `UPDATE` sets, whether it is one of them.
    fn sets_new_columns(&self, (id, table): (TableId, &Table), update: &Modification) -> Vec<bool> {
        let new = self.new_columns(id);
        let set = update.assignments.iter().filter_map(|it| table.declared_named(&it.0).ok());
        set.map(|at| new.contains(&table.columns[at].name)).collect()
    }

    pub(crate) fn may_fill_new_column(&self, entry: &TableEntry, write: &Command) -> bool {
        match write {
            Command::Modify(update) => {
                self.sets_new_columns((entry.id, &entry.table), update).contains(&true)
            }
            _ => !self.new_columns(entry.id).is_empty(),
        }
    }

    /// Whether a new column may have values from a table.
    pub(super) fn has_moved_from(&self, table: TableId) -> bool {
        let mut moved = self.open().into_iter().flat_map(|it| &it.replacements.moved);
        moved.any(|(&to, from)| {
            from.iter().any(|it| it.0 == table) && !self.new_columns(to).is_empty()
        })
    }

    /// Whether an `UPDATE` may overwrite values that have been moved. One that only fills new columns does not.
    pub(super) fn may_overwrite_moved(
        &self,
        table: (TableId, &Table),
        update: &Modification,
    ) -> bool {
        (!self.new_columns(table.0).is_empty() || self.has_moved_from(table.0))
            && self.sets_new_columns(table, update).contains(&false)
    }

    /// The changes that show new columns before a commit's rows. Fails if one would then be seen by users whom the transaction shuts out.
    pub(super) fn columns_to_show_first(
        &self,
        changes: &[Redefinition],
        replacements: &Replacements,
        catalog: &Catalog,
    ) -> Result<Vec<Redefinition>> {
        let mut filled = changes.to_vec();
        filled.retain(|it| self.shows_filled_column(it, changes, catalog));
        if filled.is_empty() {
            return Ok(filled);
        }
        let losses = self.deferred.losses(catalog)?;
        let is_closed = |id| changes.iter().any(|it| it.table() == Some(id) && may_hide_rows(it));
        for id in filled.iter().filter_map(Redefinition::table).filter(|&it| is_closed(it)) {
            if replacements.moved.get(&id).is_some_and(|it| !it.is_disjoint(&losses)) {
                let message = format!(
                    "moving values to a new column of \"{}\" is not supported in a transaction that restricts who may read it",
                    catalog.tables[&id].table.name
                );
                return Err(ErrorKind::Unsupported.error(message).with_hint(
                    "Commit the REVOKE or the change of row security first, and then add the column.",
                ));
            }
        }
        filled.retain(|it| !losses.is_empty() && !it.table().is_some_and(is_closed));
        Ok(filled)
    }

    /// Whether a change gives a table that all can see a column which is to last, and which may have been written.
    fn shows_filled_column(
        &self,
        change: &Redefinition,
        all: &[Redefinition],
        catalog: &Catalog,
    ) -> bool {
        let &Redefinition::Edit(id, Edit::Show(ref stored, _)) = change else { return false };
        let entry = catalog.tables.get(&id).filter(|it| it.restoring.is_none());
        let Some(at) = entry.and_then(|it| it.table.column(stored)) else { return false };
        let drops =
            [Redefinition::Drop(id), Redefinition::Edit(id, Edit::Column(at, ColumnEdit::Drop))];
        !drops.iter().any(|it| all.contains(it))
            && (self.deferred.writes_column(id, at) || self.has_saved_rows_in(id))
    }

    fn has_saved_rows_in(&self, table: TableId) -> bool {
        self.progress.lock().effects.since(Moment::default()).any(|it| it.table() == Some(table))
    }
}

fn may_hide_rows(change: &Redefinition) -> bool {
    let Redefinition::Edit(_, Edit::Rights(edit)) = change else { return false };
    match edit {
        RightsEdit::Revoke(privileges, _) => privileges.contains(&Privilege::Select),
        RightsEdit::RowSecurity(is_on) => *is_on,
        RightsEdit::DropPolicy(_) => true,
        RightsEdit::Grant(..) | RightsEdit::CreatePolicy(..) => false,
    }
}

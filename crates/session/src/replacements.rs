//! Which of a transaction's definitions would lose what others write before its end.
//!
//! PostgreSQL makes those writers wait, and they then write to what has taken the place of the table or the column.
//! Here they go on, so the commit fails instead. A drop or a renaming that puts nothing in its place needs no such
//! care: the outcome is that of the writes having come first.

use std::collections::BTreeMap;

use trefoil_catalog::{Catalog, Redefinition};
use trefoil_model::{Stamp, TableId};
use trefoil_sql::statement::Command;

#[derive(Default)]
pub(super) struct Replacements {
    /// When each table's definition was first changed, which is when PostgreSQL would have locked it.
    since: BTreeMap<TableId, Stamp>,
    /// Whether the transaction has written rows that may come from a table.
    has_copied: bool,
    /// Whether its client may have been told of a change before the commit.
    pub is_interactive: bool,
}

impl Replacements {
    pub fn may_copy(command: &Command) -> bool {
        match command {
            Command::InsertQuery(..) => true,
            Command::Modify(it) => !it.assignments.is_empty(),
            Command::Define(it) => it.query().is_some(),
            _ => false,
        }
    }

    pub fn note_copy(&mut self) {
        self.has_copied = true;
    }

    pub fn note(&mut self, changes: &[Redefinition], stamp: Stamp) {
        for table in changes.iter().filter_map(Redefinition::table) {
            self.since.entry(table).or_insert(stamp);
        }
    }

    /// The tables that nobody else may have written to, and since when, if these changes are to be made.
    pub fn of(&self, changes: &[Redefinition], before: &Catalog) -> Vec<(TableId, Stamp)> {
        if !self.has_copied && !self.is_interactive {
            return Vec::new();
        }
        let now = Stamp(before.changed.0 + 1);
        let after = before.with_uncommitted(changes, now);
        let is_replaced = |id: &TableId| {
            let entry = before.tables.get(id).filter(|it| it.table.query().is_none())?;
            let heir = after.table_at(entry.name_at(now)?, now);
            if heir.is_some_and(|it| it.id != *id) {
                return Some(true);
            }
            let Some(kept) = after.tables.get(id).filter(|it| it.dropped.is_none()) else {
                return Some(self.has_copied);
            };
            let mut columns = entry.table.declared().into_iter();
            Some(columns.any(|(at, column)| match kept.table.declared_named(&column.name) {
                Ok(heir) => heir != at,
                Err(_) => self.has_copied && kept.table.hides(at),
            }))
        };
        let replaced = self.since.iter().filter(|it| is_replaced(it.0) == Some(true));
        replaced.map(|(&id, &since)| (id, since)).collect()
    }
}

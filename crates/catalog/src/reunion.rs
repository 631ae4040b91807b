//! What happens when a view that was parted from its tables meets a table of the same name.
//!
//! A view knows its tables by name, and their columns by position. While both are live, nothing can come between
//! them. But one that is in the trash, or that has come back without a table, may find another under that name. So:
//!
//! - It loses its grants as soon as another table takes the name, since they would open that table.
//! - It does not get to read a table whose columns are not where it looks for them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_model::{ErrorKind, Result, Stamp, Table, TableId, ViewSource};

use crate::{Catalog, Change, RestoreStep, TableEntry};

type Tables = BTreeMap<TableId, Arc<TableEntry>>;

/// A parted view, and the table that one of its names leads to after a change.
struct Meeting<'a> {
    view: &'a TableEntry,
    source: &'a ViewSource,
    table: &'a TableEntry,
    /// Whether that may be another table than the view was made for.
    is_stranger: bool,
}

impl Change {
    /// Whether it can give a table a name.
    pub(crate) fn may_name(&self) -> bool {
        match self {
            Self::Once(_, change) => change.may_name(),
            Self::Together(changes) => changes.iter().any(Self::may_name),
            Self::CreateTable { .. } | Self::Redefine(_) | Self::RestoreTable { .. } => true,
            Self::Restore(_, step) => matches!(step, RestoreStep::Finish { .. }),
            _ => false,
        }
    }
}

impl Catalog {
    /// Refuses a change that has turned `before` into this, if a view would then answer wrongly or go by the
    /// wrong grants. Only the leader asks, since 0.2.0 has logged such changes.
    pub fn check_reunions(&self, before: &Self, stamp: Stamp, change: &Change) -> Result<()> {
        if !change.may_name() {
            return Ok(());
        }
        let meetings = self.meetings(&before.tables, stamp);
        for Meeting { view, source, table, .. } in &meetings {
            if let (None, Some(column)) = (view.dropped, misplaced(source, &table.table)) {
                let (view, table) = (&view.table.name, &table.table.name);
                return Err(ErrorKind::InvalidTableDefinition
                    .error(format!(
                        "the restored view \"{view}\" reads a column \"{column}\" of \"{table}\" \
                         that has been dropped or moved"
                    ))
                    .with_hint(format!(
                        "Create the view again, or give \"{table}\" another name."
                    )));
            }
        }
        if self.has_format_17() {
            return Ok(());
        }
        let opened = self.opened_by(&meetings, stamp);
        let has_wrong_grants = |it: &&Arc<TableEntry>| {
            opened.contains(&it.id) && !it.table.declaration.rights.grants.is_empty()
                || before.successor_of(it.id).is_some()
        };
        self.tables_at(stamp).find(has_wrong_grants).map_or(Ok(()), |view| {
            let name = &view.table.name;
            Err(ErrorKind::Unsupported
                .error(format!(
                    "the restored view \"{name}\" would open rows that were not granted"
                ))
                .with_hint("Run FINISH UPGRADE first, or create the view again."))
        })
    }

    /// Takes their grants from the views that a change has led to other tables.
    pub(crate) fn revoke_from_strangers(&mut self, before: &Tables, stamp: Stamp) {
        for id in self.opened_by(&self.meetings(before, stamp), stamp) {
            let entry = self.tables.get_mut(&id).expect("it has just been found");
            if !entry.table.declaration.rights.grants.is_empty() {
                let mut table = Table::clone(&entry.table);
                Arc::make_mut(&mut Arc::make_mut(&mut table.declaration).rights).grants.clear();
                Arc::make_mut(entry).redefine(stamp, table);
            }
        }
    }

    fn meetings<'a>(&'a self, before: &Tables, stamp: Stamp) -> Vec<Meeting<'a>> {
        let (named_before, named) = (by_name(before, stamp), by_name(&self.tables, stamp));
        let mut meetings = Vec::new();
        for view in self.tables.values().filter(|it| it.restoring.is_none()) {
            let Some((query, was)) = view.table.query().zip(before.get(&view.id)) else { continue };
            // A new view waits for its commit under another name, and is tied to its tables by their ids.
            let is_from_backup = was.restoring.is_some() && was.table.name == view.table.name;
            let is_from_trash = was.dropped.is_some() && view.dropped.is_none();
            let parted = view.dropped.or(view.trash.last_drop());
            for source in &query.sources {
                let Some(&table) = named.get(&*source.table) else { continue };
                let former = named_before.get(&*source.table);
                let takes_name = former.is_none_or(|it| it.first_id() != table.first_id());
                let was_loose =
                    was.restoring.is_none() && former.is_none() && was.table.reads(&source.table);
                let is_stranger = if is_from_backup && table.request != view.request {
                    true
                } else if takes_name && (view.dropped.is_some() || was_loose) {
                    // Any other that has had the name since they parted has cost the view its grants already.
                    let returns = before.get(&table.id).filter(|it| it.table.name == source.table);
                    let dropped = returns.and_then(|it| it.dropped);
                    dropped.zip(parted).is_none_or(|(dropped, parted)| dropped < parted)
                } else if is_from_trash {
                    // It may have taken the name before the upgrade to format 17.
                    table.lineage.copy_of.is_none() && Some(table.created) >= was.dropped
                } else {
                    continue;
                };
                meetings.push(Meeting { view, source, table, is_stranger });
            }
        }
        meetings
    }

    /// The views that would give rows of a stranger, through any other views.
    fn opened_by(&self, meetings: &[Meeting], stamp: Stamp) -> BTreeSet<TableId> {
        let mut next =
            Vec::from_iter(meetings.iter().filter(|it| it.is_stranger).map(|it| it.view));
        let mut opened = BTreeSet::new();
        while let Some(TableEntry { id, table, .. }) = next.pop() {
            // A plain materialized view keeps its own rows, until an admin refreshes it.
            let passes_rows_on = table.view().is_some() || table.continuous().is_some();
            if passes_rows_on && opened.insert(*id) {
                let is_meant = self.table_at(&table.name, stamp).is_none_or(|it| it.id == *id);
                let readers = self.tables.values().filter(|it| {
                    it.restoring.is_none()
                        && it.table.reads(&table.name)
                        && (is_meant || it.dropped.is_some())
                });
                next.extend(readers.map(|it| &**it));
            }
        }
        opened
    }
}

pub(crate) fn by_name(tables: &Tables, stamp: Stamp) -> BTreeMap<&str, &TableEntry> {
    tables.values().filter_map(|it| Some((it.name_at(stamp)?, &**it))).collect()
}

/// A column for which a view would read another of this table. If not even the stored columns agree, it reads none.
fn misplaced<'a>(source: &'a ViewSource, table: &Table) -> Option<&'a str> {
    table.columns.starts_with(&source.stored).then_some(())?;
    let is_in_place = |(at, name): &(usize, String)| match table.declared_named(name) {
        Ok(found) => found == *at,
        // It has been renamed, which only its stored name can show.
        Err(_) => table.view().is_none() && !table.hides(*at),
    };
    let mut used = source.columns.iter().filter(|it| source.used.contains(&it.0));
    used.find(|it| !is_in_place(it)).map(|it| &*it.1)
}

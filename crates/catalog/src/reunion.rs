//! What happens when a view that was parted from its tables meets a table of the same name.
//!
//! A view knows its tables by name, and their columns by position. While both are live, nothing can come between
//! them. But one that is in the trash, or that has come back without a table, may find another under that name. So:
//!
//! - It loses its grants if it meets a table that is not known to be its own, since they would open that table.
//! - It does not get to read a table whose columns are not where it looks for them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_model::{ErrorKind, Result, SqlType, Stamp, Table, TableId, ViewSource};

use crate::{Catalog, Change, RestoreStep, TableEntry};

type Tables = BTreeMap<TableId, Arc<TableEntry>>;

/// A parted view, and the table that one of its names leads to after a change.
struct Meeting<'a> {
    view: &'a TableEntry,
    source: &'a ViewSource,
    table: &'a TableEntry,
    /// Whether that may be another table than the view was made for.
    is_stranger: bool,
    /// Whether the view has just found its columns by their names, as an aggregate can.
    is_matched: bool,
    /// Whether it is from a backup of a view that reads just the same of that table.
    is_vouched_for: bool,
}

impl Change {
    /// Whether it can give a table a name, or begins the record of what names lead to.
    pub(crate) fn may_name(&self) -> bool {
        match self {
            Self::Once(_, change) | Self::Filled(_, change) => change.may_name(),
            Self::Together(changes) => changes.iter().any(Self::may_name),
            Self::CreateTable { .. } | Self::Redefine(_) | Self::RestoreTable { .. } => true,
            Self::SetFormat { .. } => true,
            Self::Restore(_, step) => matches!(step, RestoreStep::Finish { .. }),
            _ => false,
        }
    }
}

impl Catalog {
    /// Refuses a change that has turned `before` into this, if a view would then answer wrongly.
    /// Only the leader asks, since 0.2.0 has logged such changes.
    pub fn check_reunions(&self, before: &Self, stamp: Stamp, change: &Change) -> Result<()> {
        self.check_returned(before, change)?;
        if !change.may_name() {
            return Ok(());
        }
        let meetings = self.meetings(&before.tables, stamp);
        for meeting @ Meeting { view, table, .. } in &meetings {
            if let Some(column) = meeting.misplaced() {
                let (view, table) = (&view.table.name, &table.table.name);
                return Err(ErrorKind::InvalidTableDefinition
                    .error(format!(
                        "the restored view \"{view}\" reads a column \"{column}\" of \"{table}\" \
                         that has been dropped or moved, or has another type"
                    ))
                    .with_hint(format!(
                        "Create the view again, or give \"{table}\" another name."
                    )));
            }
        }
        Ok(())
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

    /// Notes which tables the names of each live view lead to.
    pub(crate) fn tie_views(&mut self, stamp: Stamp) {
        let (named, mut ties) = (by_name(&self.tables, stamp), Vec::new());
        for view in named.values().filter(|_| !self.replays_before(17)) {
            for (at, source) in view.table.query().iter().flat_map(|it| &it.sources).enumerate() {
                let table = named.get(&*source.table).map(|it| it.first_id());
                let new = table.filter(|it| view.lineage.ties.get(&at) != Some(it));
                ties.extend(new.map(|table| (view.id, at, table)));
            }
        }
        for (view, at, table) in ties {
            let view = self.tables.get_mut(&view).expect("it has just been found");
            Arc::make_mut(view).lineage.ties.insert(at, table);
        }
    }

    fn meetings<'a>(&'a self, before: &Tables, stamp: Stamp) -> Vec<Meeting<'a>> {
        let (named_before, named) = (by_name(before, stamp), by_name(&self.tables, stamp));
        let mut meetings = Vec::new();
        for &view in named.values() {
            let Some((query, was)) = view.table.query().zip(before.get(&view.id)) else { continue };
            let Some(former) = was.table.query().filter(|it| it.text == query.text) else {
                continue;
            };
            // A new view waits for its commit under another name, and is tied to its tables by their ids.
            let is_from_backup = was.restoring.is_some() && was.table.name == view.table.name;
            for (at, (source, former)) in query.sources.iter().zip(&former.sources).enumerate() {
                let Some(&table) = named.get(&*source.table) else { continue };
                let was_parted =
                    was.dropped.is_some() || !named_before.contains_key(&*former.table);
                // Two that come from one backup have never been parted.
                let is_stranger = if is_from_backup && table.request != view.request {
                    true
                } else if was.restoring.is_none() && was_parted {
                    let presumed =
                        self.replays_before(17).then(|| presumed_ties(was, before, stamp));
                    presumed.as_ref().unwrap_or(&was.lineage.ties).get(&at)
                        != Some(&table.first_id())
                } else {
                    continue;
                };
                let is_matched =
                    view.table.continuous().is_some() && source.stored != former.stored;
                let is_vouched_for = is_from_backup
                    && before.values().filter(|it| view.is_copy_of(it.identity())).any(|it| {
                        it.lineage.ties.get(&at) == Some(&table.first_id())
                            && it.table.query().and_then(|it| it.sources.get(at)) == Some(source)
                    });
                meetings.push(Meeting {
                    view,
                    source,
                    table,
                    is_stranger,
                    is_matched,
                    is_vouched_for,
                });
            }
        }
        meetings
    }

    /// The views that would give rows of a stranger, through any other views, at once or after a refresh.
    fn opened_by(&self, meetings: &[Meeting], stamp: Stamp) -> BTreeSet<TableId> {
        let mut next =
            Vec::from_iter(meetings.iter().filter(|it| it.is_stranger).map(|it| it.view));
        let mut opened = BTreeSet::new();
        while let Some(view) = next.pop() {
            if opened.insert(view.id) {
                let readers = self.tables.values().filter(|it| {
                    let sources = it.table.query().map_or(0, |it| it.sources.len());
                    let name = view.name_at(stamp).filter(|_| it.name_at(stamp).is_some());
                    name.is_some_and(|name| it.table.reads(name))
                        || it.lineage.ties.range(..sources).any(|tie| *tie.1 == view.first_id())
                });
                next.extend(readers.map(|it| &**it));
            }
        }
        opened
    }
}

/// The tables that a view was last dropped from, as far as a catalog of format 15 shows that. It remembers
/// names only up to the horizon. Before that, only one that was dropped with the view is sure to have kept its name.
pub(crate) fn presumed_ties(
    view: &TableEntry,
    tables: &Tables,
    now: Stamp,
) -> BTreeMap<usize, TableId> {
    let own = |(at, source): (usize, &ViewSource)| {
        let dropped = view.dropped.or(view.trash.last_drop());
        let then = Stamp(dropped?.0 - 1);
        let mut named = tables.values().filter(|it| it.name_at(then) == Some(&source.table));
        let table = named.find(|it| now.horizon() < then || it.dropped == dropped)?;
        let is_certain = named.all(|it| it.dropped != dropped)
            && view.table_as_of(then).query() == view.table.query();
        is_certain.then(|| (at, table.first_id()))
    };
    view.table.query().iter().flat_map(|it| &it.sources).enumerate().filter_map(own).collect()
}

pub(crate) fn by_name(tables: &Tables, stamp: Stamp) -> BTreeMap<&str, &TableEntry> {
    tables.values().filter_map(|it| Some((it.name_at(stamp)?, &**it))).collect()
}

/// Whether two types differ at most in the lengths that they allow.
pub(crate) fn is_alike(one: &SqlType, other: &SqlType) -> bool {
    one.name == other.name || [one, other].iter().all(|it| matches!(&*it.name, "text" | "varchar"))
}

impl Meeting<'_> {
    /// Whether a stranger may yet be the view's own table, or have that one's past.
    fn may_be_a_copy(&self) -> bool {
        let (view, table) = (&self.view.lineage, &self.table.lineage);
        view.ties.is_empty() || view.restored.is_some() || table.restored.is_some()
    }

    /// A column that the view could not read, or for which it would read another. If not even the stored columns agree, it reads none.
    fn misplaced(&self) -> Option<&str> {
        let (view, source, table) = (&self.view.table, self.source, &self.table.table);
        (!self.is_matched && table.columns.starts_with(&source.stored)).then_some(())?;
        let is_in_place = |(at, name): &(usize, String)| match table.declared_at(*at) {
            // A plain materialized view has rows of its own, and only its refresh fails.
            None => view.view().is_none() && view.continuous().is_none() && table.hides(*at),
            Some(column) => {
                // A view follows renames, which only a stored name can show.
                let was_renamed = table.view().is_none() && table.columns[*at].name != column.name;
                let name = view.declaration.notes.read.get(at).map_or(name, |it| &it.0);
                let is_taken = || table.declared().iter().any(|it| it.1.name == *name);
                let noted = view.declaration.notes.read.get(at);
                !self.is_stranger
                    || self.is_vouched_for
                    || noted.is_none_or(|it| is_alike(&it.1, &column.ty))
                        && (column.name == *name
                            || was_renamed && self.may_be_a_copy() && !is_taken())
            }
        };
        let mut used = source.columns.iter().filter(|it| source.used.contains(&it.0));
        used.find(|it| !is_in_place(it)).map(|it| &*it.1)
    }
}

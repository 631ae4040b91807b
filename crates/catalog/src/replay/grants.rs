//! In format 17 a view that had been parted from its tables went on to any of the same names, and then lost its grants.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_model::{Stamp, Table, TableId, ViewSource};

use crate::ties::{Tables, by_name};
use crate::{Catalog, TableEntry};

impl Catalog {
    /// Takes their grants from the views that a change has led to other tables.
    pub(super) fn revoke_from_strangers(&mut self, before: &Tables, stamp: Stamp) {
        for id in self.opened_by(self.meeting_strangers(before, stamp), stamp) {
            let entry = self.tables.get_mut(&id).expect("it has just been found");
            if !entry.table.declaration.rights.grants.is_empty() {
                let mut table = Table::clone(&entry.table);
                Arc::make_mut(&mut Arc::make_mut(&mut table.declaration).rights).grants.clear();
                Arc::make_mut(entry).redefine(stamp, table);
            }
        }
    }

    /// The parted views that a change has led to a table which may be another than they were made for.
    fn meeting_strangers(&self, before: &Tables, stamp: Stamp) -> Vec<&TableEntry> {
        let (named_before, named) = (by_name(before, stamp), by_name(&self.tables, stamp));
        let mut views = Vec::new();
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
                if is_from_backup && table.request != view.request
                    || was.restoring.is_none()
                        && was_parted
                        && was.lineage.ties.get(&at) != Some(&table.first_id())
                {
                    views.push(view);
                }
            }
        }
        views
    }

    /// The views that would give rows of a stranger, through any other views, at once or after a refresh.
    fn opened_by<'a>(&'a self, mut next: Vec<&'a TableEntry>, stamp: Stamp) -> BTreeSet<TableId> {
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

//! A view holds its tables by their ids, and never reads another table of the same name.
//!
//! The ids are its *ties*. The names in its [sources](trefoil_model::ViewSource) are a cache of those: in a live view
//! each is the present name of the tied table, or empty while that table is in the trash or gone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_model::{ErrorKind, Result, Stamp, Table, TableId};

use crate::{Catalog, Change, RestoreStep, TableEntry};

pub(crate) type Tables = BTreeMap<TableId, Arc<TableEntry>>;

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
    /// Ties each live view to the tables that it names, which is news for one that has just got its query.
    pub(crate) fn tie_views(&mut self, stamp: Stamp) {
        let (named, mut ties) = (by_name(&self.tables, stamp), Vec::new());
        for view in named.values() {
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

    /// Gives each live view the names of its tied tables. It must follow whatever may part or unite the two.
    pub(crate) fn name_sources(&mut self, stamp: Stamp) {
        let live = self.tables_at(stamp).map(|it| (it.first_id(), it.table.name.clone()));
        let names = BTreeMap::from_iter(live);
        let is_live_view =
            |it: &&mut Arc<TableEntry>| it.table.query().is_some() && it.name_at(stamp).is_some();
        for view in self.tables.values_mut().filter(is_live_view) {
            let name =
                |at| Some(names.get(view.lineage.ties.get(&at)?).cloned().unwrap_or_default());
            let named = view.table.with_source_names(|at, _| name(at));
            if named != *view.table {
                Arc::make_mut(view).redefine(stamp, named);
            }
        }
    }

    /// Whether a plain view, whose source at a position was once this table, is now tied to an unrelated one.
    pub fn has_left_source(&self, view: &TableEntry, at: usize, table: &TableEntry) -> bool {
        view.table.view().is_some()
            && view.lineage.ties.get(&at).is_some_and(|it| *it != table.first_id())
            && self.successors(table).is_none()
    }

    /// The table that a continuous aggregate is tied to, be it live or in the trash.
    pub(crate) fn tied_table(&self, aggregate: &TableEntry) -> Option<&Arc<TableEntry>> {
        self.tables.get(aggregate.lineage.ties.get(&0)?).filter(|it| !it.is_purged())
    }

    /// The tables in the trash that a view is tied to, through any other views there.
    pub(crate) fn dropped_sources(&self, view: &TableEntry) -> Vec<&Arc<TableEntry>> {
        let (mut next, mut seen) = (Vec::from_iter(view.lineage.ties.values()), BTreeSet::new());
        let mut sources = Vec::new();
        while let Some(&first_id) = next.pop() {
            let latest = self.tables.values().rfind(|it| it.first_id() == first_id);
            if let Some(source) = latest.filter(|it| it.dropped.is_some() && !it.is_purged())
                && seen.insert(first_id)
            {
                next.extend(source.lineage.ties.values());
                sources.push(source);
            }
        }
        sources
    }

    /// Unties the aggregates in the trash that read a column which is being dropped.
    pub(crate) fn untie_from_column(&mut self, stamp: Stamp, table: TableId, column: usize) {
        for view in self.tables.values_mut().filter(|it| it.dropped.is_some()) {
            let source = view.table.continuous().and(view.table.query()).map(|it| &it.sources[0]);
            if view.lineage.ties.get(&0) == Some(&table)
                && source.is_some_and(|it| it.used.contains(&column))
            {
                Arc::make_mut(view).untie(stamp, |_| true);
            }
        }
    }

    /// Fails if a plain view that has just come back reads a column that has been dropped.
    pub(crate) fn check_columns_remain(&self, view: &Table, stamp: Stamp) -> Result<()> {
        for source in view.view().iter().flat_map(|it| &it.sources) {
            let Some(table) = self.table_at(&source.table, stamp) else { continue };
            let is_gone =
                |it: &&(usize, String)| source.used.contains(&it.0) && table.table.hides(it.0);
            if let Some((_, column)) = source.columns.iter().find(is_gone) {
                let (view, table) = (&view.name, &source.table);
                let message = format!(
                    "the view \"{view}\" reads a column \"{column}\" of \"{table}\" that has been dropped"
                );
                let error = ErrorKind::InvalidTableDefinition.error(message);
                return Err(error.with_hint("Create the view again."));
            }
        }
        Ok(())
    }
}

impl TableEntry {
    /// Leaves the sources at some positions without a table for good.
    pub(crate) fn untie(&mut self, stamp: Stamp, is_chosen: impl Fn(usize) -> bool) {
        self.lineage.ties.retain(|&at, _| !is_chosen(at));
        self.redefine(stamp, self.table.with_source_names(|at, _| is_chosen(at).then(String::new)));
    }
}

pub(crate) fn by_name(tables: &Tables, stamp: Stamp) -> BTreeMap<&str, &TableEntry> {
    tables.values().filter_map(|it| Some((it.name_at(stamp)?, &**it))).collect()
}

//! Format 17 led an aggregate to the columns of a table that had been made anew.
//!
//! It knows them by their positions and stored names, which differ if one of the old table's was ever dropped or renamed.

use std::collections::BTreeMap;
use std::sync::Arc;

use trefoil_model::{Declared, SqlType, Stamp, Table, TableKind};

use crate::{Catalog, TableEntry};

impl Catalog {
    pub(super) fn match_columns(&mut self, stamp: Stamp) {
        let matched = |it: &Arc<TableEntry>| Some((it.id, self.matched(it, stamp)?));
        for (id, table) in Vec::from_iter(self.tables_at(stamp).filter_map(matched)) {
            let entry = self.tables.get_mut(&id).expect("it has just been found");
            Arc::make_mut(entry).redefine(stamp, table);
        }
        // Its table's entry will be gone after a purge, and is not in a backup of the aggregate alone.
        let news = |it: &Arc<TableEntry>| {
            let raw = self.raw_table_of(&it.table, stamp)?;
            // A table that was made anew has yet to be held against the names.
            let is_stranger = it.table.continuous()?.source != Some(raw.id)
                && (raw.lineage.restored.is_none() || differs_from_notes(&it.table, &raw.table))
                && self.shares_past(it, raw) != Some(true);
            (!is_stranger || it.table.declaration.notes.read.is_empty()).then_some(())?;
            let read = columns_at(&raw.table, &it.table.query()?.sources[0].used);
            (read != it.table.declaration.notes.read).then_some((it.id, read))
        };
        let aggregates = self.tables_at(stamp).filter(|it| it.table.continuous().is_some());
        for (id, read) in Vec::from_iter(aggregates.filter_map(news)) {
            let entry = Arc::make_mut(self.tables.get_mut(&id).expect("it has just been found"));
            Arc::make_mut(&mut Arc::make_mut(&mut entry.table).declaration).notes.read = read;
        }
    }

    /// An aggregate of format 15, with notes of what it reads of its `raw` table.
    fn noting_columns(aggregate: &Table, raw: &Table) -> Option<Arc<Table>> {
        let source = aggregate.continuous().and(aggregate.query())?.sources.first()?;
        raw.columns.starts_with(&source.stored).then_some(())?;
        let mut noted = aggregate.clone();
        Arc::make_mut(&mut noted.declaration).notes.read = columns_at(raw, &source.used);
        Some(noted.into())
    }

    /// Runs as format 17 begins, so that one in the trash has notes too.
    pub(super) fn upgrade_columns(&mut self) {
        let noted = |it: &Arc<TableEntry>| {
            let raw = self.tables.get(&it.table.continuous()?.source?)?;
            Some((it.id, Self::noting_columns(&it.table, &raw.table)?))
        };
        for (id, table) in Vec::from_iter(self.tables.values().filter_map(noted)) {
            Arc::make_mut(self.tables.get_mut(&id).expect("it has just been found")).table = table;
        }
    }

    /// An aggregate that reads the table which has its raw table's name, if it does not yet, and that has all it needs.
    fn matched(&self, entry: &TableEntry, stamp: Stamp) -> Option<Table> {
        let aggregate = &*entry.table;
        let last = aggregate.continuous()?.source.and_then(|id| self.tables.get(&id));
        let source = aggregate.query()?.sources.first()?;
        let raw @ TableEntry { id, table, lineage, .. } = &**self.table_at(&source.table, stamp)?;
        let is_plain = table.declaration.kind == TableKind::Readings && table.query().is_none();
        let (noted, fits) =
            (&aggregate.declaration.notes.read, table.columns.starts_with(&source.stored));
        // Another table may have the same stored columns, and the names in other places.
        let is_new = aggregate.continuous()?.source != Some(*id) && !noted.is_empty();
        let is_read = |it: &&(usize, Declared)| noted.values().any(|read| read.0 == it.1.name);
        let is_as_created = || {
            table
                .declared()
                .iter()
                .filter(is_read)
                .all(|(at, it)| table.columns[*at].name == it.name)
        };
        let is_made_anew = || match (lineage.restored, self.shares_past(entry, raw)) {
            (None, is_shared) => is_shared != Some(true),
            (_, is_shared) => is_shared == Some(false) && differs_from_notes(aggregate, table),
        };
        (is_plain && (!fits || is_new && is_made_anew() && is_as_created())).then_some(())?;

        let declared = table.declared();
        let find = |(at, name): &(usize, String)| {
            let last = last.and_then(|it| it.table.declared_at(*at));
            let last = last.map(|it| (it.name, it.ty));
            let is_same = |it: &Declared| match last.as_ref().or(noted.get(at)) {
                Some((name, ty)) => it.name == *name && it.ty == *ty,
                None => it.name == *name,
            };
            let (found, _) = declared.iter().find(|it| is_same(&it.1))?;
            (table.columns.get(*found)?.ty == source.stored.get(*at)?.ty).then_some((*at, *found))
        };
        let places = BTreeMap::from_iter(source.columns.iter().filter_map(find));

        let mut matched = aggregate.clone();
        for tag in matched.continuous_mut()?.keys.iter_mut().filter_map(|it| it.tag.as_mut()) {
            *tag = *places.get(tag).filter(|it| table.tags.contains(it))?;
        }
        let source = matched.query_mut()?.sources.first_mut()?;
        source.used =
            source.used.iter().map(|it| places.get(it).copied()).collect::<Option<_>>()?;
        source.used.contains(&table.time).then_some(())?;
        // One that it does not use may be missing. Any stands in for it, so that the others keep their order.
        for (at, _) in &mut source.columns {
            *at = places.get(at).copied().unwrap_or(table.time);
        }
        source.stored.clone_from(&table.columns);
        let read = columns_at(table, &source.used);
        Arc::make_mut(&mut matched.declaration).notes.read = read;
        (matched != *aggregate).then_some(matched)
    }
}

/// Whether a table has the name of an aggregate's column in another place, or another type in its own.
fn differs_from_notes(aggregate: &Table, table: &Table) -> bool {
    let noted = &aggregate.declaration.notes.read;
    let differs =
        |(at, column): &(usize, Declared)| {
            noted.iter().any(|(place, (name, ty))| {
                if place == at { !is_alike(ty, &column.ty) } else { *name == column.name }
            })
        };
    table.declared().iter().any(differs)
}

fn columns_at<'a>(
    table: &Table,
    places: impl IntoIterator<Item = &'a usize>,
) -> BTreeMap<usize, (String, SqlType)> {
    places
        .into_iter()
        .filter_map(|&at| table.declared_at(at).map(|it| (at, (it.name, it.ty))))
        .collect()
}

/// Whether two types differ at most in the lengths that they allow.
fn is_alike(one: &SqlType, other: &SqlType) -> bool {
    one.name == other.name || [one, other].iter().all(|it| matches!(&*it.name, "text" | "varchar"))
}

//! Leads an aggregate to the columns of a table that has been made anew.
//!
//! It knows them by their positions and stored names, which differ if one of the old table's was ever dropped or renamed.

use std::collections::BTreeMap;
use std::sync::Arc;

use trefoil_model::{Declared, Stamp, Table, TableKind};

use crate::{Catalog, TableEntry};

impl Catalog {
    /// Since format 17.
    pub(super) fn match_columns(&mut self, stamp: Stamp) {
        let matched = |it: &Arc<TableEntry>| Some((it.id, self.matched(&it.table, stamp)?));
        for (id, table) in Vec::from_iter(self.tables_at(stamp).filter_map(matched)) {
            let entry = self.tables.get_mut(&id).expect("it has just been found");
            Arc::make_mut(entry).redefine(stamp, table);
        }
    }

    /// An aggregate that reads the table which has its raw table's name, if it does not yet, and that has all it needs.
    fn matched(&self, aggregate: &Table, stamp: Stamp) -> Option<Table> {
        let last = aggregate.continuous()?.source.and_then(|id| self.tables.get(&id));
        let source = aggregate.query()?.sources.first()?;
        let table = &self.table_at(&source.table, stamp)?.table;
        let is_plain = table.declaration.kind == TableKind::Readings && table.query().is_none();
        (is_plain && !table.columns.starts_with(&source.stored)).then_some(())?;

        let declared = table.declared();
        let find = |(at, name): &(usize, String)| {
            let last = last.and_then(|it| it.table.declared_at(*at));
            let is_same = |it: &Declared| match &last {
                Some(last) => it.name == last.name && it.ty == last.ty,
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
        Some(matched)
    }
}

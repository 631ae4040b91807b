//! The tables that have taken another's place.
//!
//! A refresh replaces a materialized view by a copy, and a new key does so to a table. Earlier snapshots still read the
//! replaced one, but no statement can name it to change its rights. So those of its *successor* bind it too.

use std::collections::BTreeSet;
use std::sync::Arc;

use trefoil_model::{Edit, Grantee, Rights, RightsEdit, Table, TableId, cut_name};

use crate::{Catalog, Redefinition, TableEntry};

impl TableEntry {
    /// The name that it gets as a copy with another key takes its own. That name is what marks it as replaced.
    pub fn name_once_replaced(&self) -> String {
        cut_name(&format!("{}{}", self.mark_of_replaced(), self.table.own_name())).into()
    }

    fn mark_of_replaced(&self) -> String {
        format!("replaced_{}_", self.id.0)
    }

    fn name_unless_replaced(&self) -> (&str, &str) {
        let name = self.table.own_name();
        (self.table.schema(), name.strip_prefix(&self.mark_of_replaced()).unwrap_or(name))
    }

    /// The [place](Table::place_of) in a successor of the column that it has at a position.
    pub fn place_in(&self, successor: &Table, at: usize) -> Option<usize> {
        match self.table.materialized() {
            Some(_) => self.table.place_of(at),
            None => successor.column(&self.table.declared_at(at)?.name),
        }
    }
}

impl Catalog {
    /// What may have taken a table's place, or `None` if it has not been replaced. Each has a higher id.
    ///
    /// The copy with another key is a table that appeared as this one was dropped, and stores all its columns. One
    /// transaction may have made several such, and there is none once the copy has been purged.
    pub fn successors(&self, entry: &TableEntry) -> Option<Vec<&Arc<TableEntry>>> {
        let dropped = entry.dropped?;
        if entry.table.materialized().is_some() {
            return self.successor_of(entry.id).map(|latest| vec![latest]);
        }
        entry.table.own_name().starts_with(&entry.mark_of_replaced()).then_some(())?;
        let columns = entry.table.declared();
        let is_copy = |it: &&Arc<TableEntry>| {
            (it.created, it.restoring) == (dropped, None)
                && it.table.query().is_none()
                && columns.iter().all(|(_, column)| it.table.column(&column.name).is_some())
        };
        Some(self.tables.range(entry.id..).skip(1).map(|it| it.1).filter(is_copy).collect())
    }

    /// Some tables, and all that they have replaced.
    pub fn with_predecessors(&self, mut ids: BTreeSet<TableId>) -> BTreeSet<TableId> {
        for entry in self.tables.values().rev() {
            let mut successors = self.successors(entry).unwrap_or_default();
            // One transaction has given keys to several tables with these columns.
            if successors.len() > 1 {
                successors.retain(|it| it.name_unless_replaced() == entry.name_unless_replaced());
            }
            ids.extend(successors.iter().any(|it| ids.contains(&it.id)).then_some(entry.id));
        }
        ids
    }

    /// The changes that go with the return of a table from the trash. If it was replaced, they take away whatever has
    /// been withdrawn from its successors since.
    pub fn withdrawn_since_replacement(&self, entry: &TableEntry) -> Vec<Redefinition> {
        let (own, kept) = (&entry.table.declaration.rights, self.surviving_rights(entry));
        let grants = own.grants.difference(&kept.grants);
        let columns = own.column_grants.difference(&kept.column_grants);
        let policies = own.policies.keys().filter(|it| !kept.policies.contains_key(*it));
        let edits = grants
            .map(|&(to, it)| RightsEdit::Revoke(vec![it], vec![to]))
            .chain(
                columns.map(|&(to, it, at)| RightsEdit::Columns(false, vec![(it, at)], vec![to])),
            )
            .chain(policies.cloned().map(RightsEdit::DropPolicy))
            .chain(
                (kept.has_row_security && !own.has_row_security)
                    .then_some(RightsEdit::RowSecurity(true)),
            )
            .chain((kept.owner != own.owner).then_some(RightsEdit::Owner(kept.owner)));
        edits.map(|it| Redefinition::Edit(entry.id, Edit::Rights(it))).collect()
    }

    /// Those of a table's rights that all its successors have too.
    fn surviving_rights(&self, entry: &TableEntry) -> Rights {
        let mut rights = Rights::clone(&entry.table.declaration.rights);
        let Some(successors) = self.successors(entry) else { return rights };
        if successors.is_empty() {
            return Rights { has_row_security: true, ..Rights::default() };
        }
        for (number, successor) in successors.into_iter().enumerate() {
            let later = self.surviving_rights(successor);
            let is_kept = |&(to, privilege, at): &(Grantee, _, usize)| {
                let place = entry.place_in(&successor.table, at);
                let mut alike =
                    later.column_grants.iter().filter(|it| (it.0, it.1) == (to, privilege));
                place.is_some() && alike.any(|it| successor.table.place_of(it.2) == place)
            };
            rights.grants.retain(|it| later.grants.contains(it));
            rights.column_grants.retain(is_kept);
            rights.policies.retain(|name, it| later.policies.get(name) == Some(it));
            rights.has_row_security |= later.has_row_security;
            rights.owner = later.owner.filter(|_| number == 0 || rights.owner == later.owner);
        }
        rights
    }
}

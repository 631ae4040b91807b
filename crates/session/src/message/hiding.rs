//! Keeps a transaction's rows from the users whom its own definitions will keep from them.
//!
//! Definitions wait for the commit, so such rows must too. The commit then narrows what users see before it saves
//! new values, and widens that only after its deletions.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_catalog::{Catalog, Redefinition};
use trefoil_model::{
    Edit, Error, ErrorKind, Grantee, Privilege, Result, Rights, RightsEdit, Table, TableId,
};

use crate::Session;
use crate::effects::Effect;

impl Session {
    /// The tables that are read through those which `pick` finds in the transaction's definitions.
    fn tables_behind(
        &self,
        pick: fn(&[Redefinition], &Catalog) -> Vec<TableId>,
    ) -> BTreeSet<TableId> {
        let Some(open) = self.open().filter(|it| !it.definitions.is_empty()) else {
            return BTreeSet::new();
        };
        let catalog = self.engine.cluster().catalog();
        let picked = pick(&open.definitions.list(), &catalog);
        picked.into_iter().flat_map(|id| behind(id, &catalog)).collect()
    }

    /// Whether the transaction takes away a right by which somebody reads a table.
    pub(crate) fn narrows_rights_to(&self, table: TableId) -> bool {
        self.tables_behind(narrowed).contains(&table)
    }

    /// Whether it may hide a table's new rows from somebody who would see them now.
    pub(super) fn may_hide_rows_of(&self, table: TableId) -> bool {
        self.narrows_rights_to(table) || self.tables_behind(replaced_views).contains(&table)
    }

    /// Fails if saving what waits, and what is being `loaded`, would show it to users who are about to lose their rights.
    pub(crate) fn check_may_save_early(&self, loaded: Option<TableId>) -> Result<()> {
        let hidden = self.tables_behind(narrowed);
        if hidden.is_empty()
            || !loaded.is_some_and(|it| hidden.contains(&it))
                && !Writes::to(&hidden, &self.deferred.effects()).add_values()
        {
            return Ok(());
        }
        Err(ErrorKind::Unsupported
            .error("the transaction's rows can wait no longer, and would be seen by users whose rights it takes away")
            .with_hint("COMMIT the change of rights first."))
    }
}

/// The kinds of change that wait for some tables.
#[derive(Default)]
struct Writes {
    insert: bool,
    update: bool,
    delete: bool,
}

impl Writes {
    fn to(tables: &BTreeSet<TableId>, effects: &[Effect]) -> Self {
        let mut writes = Self::default();
        for effect in effects.iter().filter(|it| it.table().is_some_and(|id| tables.contains(&id)))
        {
            match effect {
                Effect::Deleted(_) => writes.delete = true,
                Effect::Updated(_) => writes.update = true,
                _ => writes.insert = true,
            }
        }
        writes
    }

    fn add_values(&self) -> bool {
        self.insert || self.update
    }

    fn lose_values(&self) -> bool {
        self.delete || self.update
    }
}

/// A table or a view, and all whose changes it shows at once.
fn behind(id: TableId, catalog: &Catalog) -> BTreeSet<TableId> {
    let (mut next, mut found) = (Vec::from_iter(catalog.tables.get(&id)), BTreeSet::new());
    while let Some(entry) = next.pop() {
        let is_live = entry.table.view().is_some() || entry.table.continuous().is_some();
        if found.insert(entry.id) && is_live {
            let sources = entry.table.query().into_iter().flat_map(|it| &it.sources);
            next.extend(sources.filter_map(|it| catalog.table_at(&it.table, catalog.changed)));
        }
    }
    found
}

/// How some changes, taken together, let somebody read less of a table or a view.
struct Narrowing {
    table: TableId,
    revoked: Vec<Grantee>,
    policies_hide: bool,
    /// Whether it gains a policy too.
    policies_show: bool,
}

fn narrowings(changes: &[Redefinition], catalog: &Catalog) -> Vec<Narrowing> {
    let mut all = BTreeMap::<TableId, Table>::new();
    for change in changes {
        if let Redefinition::Edit(id, edit @ Edit::Rights(_)) = change
            && let Some(entry) = catalog.tables.get(id).filter(|it| it.restoring.is_none())
            && let Ok(edited) = all.get(id).unwrap_or(&entry.table).edited(edit)
        {
            all.insert(*id, edited);
        }
    }
    let has_more = |one: &Rights, other: &Rights| {
        one.policies.iter().any(|(name, it)| other.policies.get(name) != Some(it))
    };
    let compare = |(table, edited): (TableId, Table)| {
        let [old, new] =
            [&*catalog.tables[&table].table, &edited].map(|it| &*it.declaration.rights);
        let revoked = old.grants.difference(&new.grants).filter(|it| it.1 == Privilege::Select);
        Narrowing {
            table,
            revoked: revoked.map(|it| it.0).collect(),
            policies_hide: new.has_row_security && (!old.has_row_security || has_more(old, new)),
            policies_show: old.has_row_security && has_more(new, old),
        }
    };
    all.into_iter().map(compare).filter(|it| it.policies_hide || !it.revoked.is_empty()).collect()
}

fn narrowed(changes: &[Redefinition], catalog: &Catalog) -> Vec<TableId> {
    narrowings(changes, catalog).iter().map(|it| it.table).collect()
}

fn replaced_views(changes: &[Redefinition], catalog: &Catalog) -> Vec<TableId> {
    changes.iter().filter_map(|it| replaced_view(it, catalog)).collect()
}

/// The view that a change gives another query, if somebody reads it by a grant. That may show more rows, or fewer.
fn replaced_view(change: &Redefinition, catalog: &Catalog) -> Option<TableId> {
    let Redefinition::Edit(id, Edit::Query(new, _)) = change else { return None };
    catalog.tables.get(id)?.table.view().filter(|old| old.text != new.text)?;
    let mut granted = catalog
        .tables_at(catalog.changed)
        .filter(|it| !it.table.declaration.rights.grants.is_empty());
    granted.any(|it| behind(it.id, catalog).contains(id)).then_some(*id)
}

/// Whether a view's new query could show values that the commit removes. Fails if it must also precede new rows.
pub(super) fn views_follow_rows(
    changes: &[Redefinition],
    catalog: &Catalog,
    effects: &[Effect],
) -> Result<bool> {
    let mut follow = false;
    for change in changes {
        let Redefinition::Edit(_, Edit::Query(new, _)) = change else { continue };
        let Some(view) = replaced_view(change, catalog) else { continue };
        let sources =
            new.sources.iter().filter_map(|it| catalog.table_at(&it.table, catalog.changed));
        let new = Writes::to(&sources.flat_map(|it| behind(it.id, catalog)).collect(), effects);
        if !Writes::to(&behind(view, catalog), effects).insert {
            follow |= new.lose_values();
        } else if new.delete {
            let name = &catalog.tables[&view].table.name;
            return Err(has_no_safe_order(&format!("the granted view \"{name}\"")));
        }
    }
    Ok(follow)
}

fn has_no_safe_order(what: &str) -> Error {
    ErrorKind::Unsupported
        .error(format!(
            "a transaction cannot replace {what} and both delete and write rows behind it"
        ))
        .with_hint(
            "Users could see either during the commit. Replace it in a transaction of its own.",
        )
}

/// The changes that must precede the commit's new values. Those that cannot be made twice are taken out of the rest.
pub(super) fn take_early(
    changes: &mut Vec<Redefinition>,
    catalog: &Catalog,
    effects: &[Effect],
) -> Result<Vec<Redefinition>> {
    use RightsEdit::{Grant, Revoke};
    let writes = |id| Writes::to(&behind(id, catalog), effects);
    let mut early = Vec::new();
    for Narrowing { table, revoked, policies_hide, policies_show } in narrowings(changes, catalog) {
        let writes = writes(table);
        if !writes.add_values() {
            continue;
        } else if policies_hide && policies_show && writes.delete {
            let name = &catalog.tables[&table].table.name;
            return Err(has_no_safe_order(&format!("a policy of \"{name}\"")));
        }
        if !revoked.is_empty() {
            early.push(Redefinition::Edit(
                table,
                Edit::Rights(Revoke(vec![Privilege::Select], revoked)),
            ));
        }
        // All of them at one stamp, or a query in between would get too few rows.
        early.extend(changes.extract_if(.., |it| {
            policies_hide && matches!(it, Redefinition::Edit(id, Edit::Rights(edit)) if *id == table && !matches!(edit, Grant(..) | Revoke(..)))
        }));
    }
    let is_of_view = |it: &Redefinition| {
        matches!(it, Redefinition::Edit(_, Edit::Query(..)) | Redefinition::Tie(..))
    };
    // A new query may need any other kind of definition.
    if changes
        .iter()
        .all(|it| is_of_view(it) || matches!(it, Redefinition::Edit(_, Edit::Rights(_))))
        && replaced_views(changes, catalog).into_iter().any(|id| writes(id).insert)
        && !views_follow_rows(changes, catalog, effects)?
    {
        early.extend(changes.extract_if(.., |it| is_of_view(it)));
    }
    Ok(early)
}

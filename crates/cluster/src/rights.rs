//! Holds a client against its user's roles, and against the rights on tables.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_catalog::{Catalog, TableEntry};
use trefoil_model::{
    Client, Error, ErrorKind, Holder, Privilege, Result, Role, Scope, Stamp, Table, TableId,
};

/// The client's user, if that still exists.
pub fn holder<'a>(catalog: &Catalog, client: &'a Client) -> Result<Holder<'a>> {
    let name = &client.user;
    let Some(user) = catalog.users.of(client) else {
        let message = format!("user \"{name}\" has been dropped, locked or given a new password");
        return Err(ErrorKind::LoginRefused.error(message));
    };
    Ok(Holder { name, id: user.id, role: user.role() })
}

/// Fails unless the client's user still exists, and has `role`.
pub fn require(catalog: &Catalog, client: &Client, role: Option<Role>) -> Result<()> {
    let Holder { name, role: held, .. } = holder(catalog, client)?;
    match role.filter(|_| held < role).map(Role::name) {
        None => Ok(()),
        Some(role) => Err(ErrorKind::Forbidden
            .error(format!("permission denied: user \"{name}\" lacks the role {role}"))
            .with_hint(format!("Ask an admin to GRANT {role} TO \"{name}\"."))),
    }
}

/// Fails unless the client has a privilege on a table. Returns the rows that it holds for, unless those are all.
pub fn require_on(
    catalog: &Catalog,
    client: &Client,
    table: &Table,
    privilege: Privilege,
) -> Result<Option<Scope>> {
    let (user, rights) = (holder(catalog, client)?, &table.declaration.rights);
    if !rights.allow(user, privilege) {
        return Err(lacks(privilege, table));
    }
    match rights.scope(user, privilege) {
        Some(_) if privilege == Privilege::Truncate => {
            Err(denied(table).with_hint("Its policies keep some rows from you. Use DELETE."))
        }
        scope => Ok(scope),
    }
}

fn denied(table: &Table) -> Error {
    ErrorKind::Forbidden.error(format!("permission denied for {} \"{}\"", table.noun(), table.name))
}

fn lacks(privilege: Privilege, table: &Table) -> Error {
    denied(table).with_hint(format!("Ask an admin to GRANT {} on it.", privilege.name()))
}

/// What a user's queries may read. The default is everything. Users with equal ones share plans and results.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Clearance(Option<Arc<Limits>>);

#[derive(Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Limits {
    /// The tables and views that it may name, unless it may name all.
    granted: Option<BTreeSet<TableId>>,
    /// The rows that it sees of each table that hides some, however it comes to read that.
    scopes: BTreeMap<TableId, Scope>,
    /// The materialized views in which rows that are hidden from it may count.
    withheld: BTreeSet<TableId>,
}

impl Limits {
    /// A continuous aggregate gets the scope of its raw table, if it groups by all the tags of that. Any other stored view is withheld.
    fn extend_to_stored_views(&mut self, catalog: &Catalog) {
        for entry in catalog.tables.values().filter(|it| it.table.materialized().is_some()) {
            // Renames pass a dropped view by.
            let stamp = Stamp(entry.dropped.map_or(i64::MAX, |it| it.0 - 1));
            if self.scopes.get(&entry.id).is_some_and(|own| own.0.is_empty()) {
                self.withheld.insert(entry.id);
            }
            if !self.hides_rows_behind(&entry.table, catalog, stamp) {
                continue;
            }
            let own_scope = entry.table.continuous().and_then(|aggregate| {
                aggregate
                    .scope_like(self.scopes.get(&catalog.raw_table_of(&entry.table, stamp)?.id)?)
            });
            match own_scope {
                Some(scope) => _ = self.scopes.entry(entry.id).or_insert(scope),
                None => _ = self.withheld.insert(entry.id),
            }
        }
    }

    /// Whether a view reads a table that has a scope, through any other views, or one whose policies are unknown since it is gone.
    fn hides_rows_behind(&self, view: &Arc<Table>, catalog: &Catalog, stamp: Stamp) -> bool {
        let (mut views, mut seen) = (vec![view.clone()], BTreeSet::new());
        while let Some(view) = views.pop() {
            for source in view.query().iter().flat_map(|it| &it.sources) {
                let entry = catalog.table_at(&source.table, stamp);
                let Some(entry) = entry.filter(|it| !self.scopes.contains_key(&it.id)) else {
                    return true;
                };
                views.extend(seen.insert(entry.id).then(|| entry.table_as_of(stamp)));
            }
        }
        false
    }
}

impl Clearance {
    /// That of a client. One whose user is gone may name no table.
    pub fn of(catalog: &Catalog, client: &Client) -> Self {
        let Ok(user) = holder(catalog, client) else {
            return Self(Some(Limits { granted: Some([].into()), ..Limits::default() }.into()));
        };
        // Dropped tables count too, since an earlier snapshot can read them.
        // A materialized view's earlier copies go by the rights of its latest.
        let copies = catalog.tables.values().filter(|it| it.restoring.is_none());
        let latest = BTreeMap::from_iter(copies.filter_map(|it| Some((it.copy_of?, it))));
        let all = || {
            let with_latest = catalog.tables.values().map(|it| (it, latest.get(&it.first_id())));
            with_latest
                .map(|(it, latest)| (it.id, &latest.map_or(it, |it| *it).table.declaration.rights))
        };
        let granted = || all().filter(|it| it.1.allow(user, Privilege::Select)).map(|it| it.0);
        let scopes = all().filter_map(|(id, it)| Some((id, it.scope(user, Privilege::Select)?)));
        let mut limits = Limits {
            granted: user.role.is_none().then(|| granted().collect()),
            scopes: scopes.collect(),
            withheld: BTreeSet::new(),
        };
        if !limits.scopes.is_empty() {
            limits.extend_to_stored_views(catalog);
        }
        Self((limits != Limits::default()).then(|| limits.into()))
    }

    /// Fails unless a query may name a table or a view. What a view reads in turn needs no grant.
    pub fn check_may_name(&self, entry: &TableEntry) -> Result<()> {
        match self.0.as_ref().and_then(|it| it.granted.as_ref()) {
            Some(all) if !all.contains(&entry.id) => Err(lacks(Privilege::Select, &entry.table)),
            _ => Ok(()),
        }
    }

    /// Fails for a materialized view that cannot apply the policies of the tables that it reads, however a query comes to it.
    pub fn check_not_withheld(&self, entry: &TableEntry) -> Result<()> {
        match self.0.as_ref().is_some_and(|it| it.withheld.contains(&entry.id)) {
            true => {
                Err(denied(&entry.table).with_hint("Rows that policies keep from you count in it."))
            }
            false => Ok(()),
        }
    }

    /// The rows of a table that it sees, unless those are all.
    pub fn scope(&self, table: TableId) -> Option<&Scope> {
        self.0.as_ref()?.scopes.get(&table)
    }

    /// Whether it may read every row of a table.
    pub fn covers(&self, entry: &TableEntry) -> bool {
        self.check_may_name(entry).and(self.check_not_withheld(entry)).is_ok()
            && self.scope(entry.id).is_none()
    }

    /// Fails unless it may read every row of every table, which `what` may count or quote.
    pub fn check_covers_all(&self, what: &str) -> Result<()> {
        let message = format!("permission denied: {what} is for users who may read all rows");
        self.0.as_ref().map_or(Ok(()), |_| Err(ErrorKind::Forbidden.error(message)))
    }
}

//! Holds a client against its user's roles, and against the rights on tables.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_catalog::{Catalog, TableEntry};
use trefoil_model::{
    Client, Error, ErrorKind, Holder, Privilege, Result, Role, Scope, Table, TableId,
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
}

impl Clearance {
    /// That of a client. One whose user is gone may name no table.
    pub fn of(catalog: &Catalog, client: &Client) -> Self {
        let Ok(user) = holder(catalog, client) else {
            return Self(Some(Limits { granted: Some([].into()), ..Limits::default() }.into()));
        };
        // Dropped tables count too, since an earlier snapshot can read them.
        let all = || catalog.tables.values().map(|it| (it.id, &it.table.declaration.rights));
        let granted = || all().filter(|it| it.1.allow(user, Privilege::Select)).map(|it| it.0);
        let scopes = all().filter_map(|(id, it)| Some((id, it.scope(user, Privilege::Select)?)));
        let limits = Limits {
            granted: user.role.is_none().then(|| granted().collect()),
            scopes: scopes.collect(),
        };
        Self((limits != Limits::default()).then(|| limits.into()))
    }

    /// Fails unless a query may name a table or a view. What a view reads in turn needs no grant.
    pub fn check_may_name(&self, entry: &TableEntry) -> Result<()> {
        match self.0.as_ref().and_then(|it| it.granted.as_ref()) {
            Some(all) if !all.contains(&entry.id) => Err(lacks(Privilege::Select, &entry.table)),
            _ => Ok(()),
        }
    }

    /// The rows of a table that it sees, unless those are all.
    pub fn scope(&self, table: TableId) -> Option<&Scope> {
        self.0.as_ref()?.scopes.get(&table)
    }

    /// Whether it may read every row of a table.
    pub fn covers(&self, entry: &TableEntry) -> bool {
        self.check_may_name(entry).is_ok() && self.scope(entry.id).is_none()
    }

    /// Fails unless it may read every row of every table, which `what` may count or quote.
    pub fn check_covers_all(&self, what: &str) -> Result<()> {
        let message = format!("permission denied: {what} is for users who may read all rows");
        self.0.as_ref().map_or(Ok(()), |_| Err(ErrorKind::Forbidden.error(message)))
    }
}

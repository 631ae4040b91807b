//! Holds a client against its user's roles, and against the rights on tables.

mod clearance;
mod grant;
#[cfg(test)]
mod model;
mod reach;

use trefoil_catalog::Catalog;
use trefoil_model::{Client, Error, ErrorKind, Holder, Privilege, Result, Role, Scope, Table};

pub use self::clearance::Clearance;

/// The client's user if that still exists, or else the role that it has set.
pub fn holder<'a>(catalog: &'a Catalog, client: &'a Client) -> Result<Holder<'a>> {
    catalog.users.holder(client)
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
    require_on_columns(catalog, client, table, (privilege, None))
}

/// The same, but if columns are given, grants on those will do.
pub fn require_on_columns(
    catalog: &Catalog,
    client: &Client,
    table: &Table,
    (privilege, columns): (Privilege, Option<&[usize]>),
) -> Result<Option<Scope>> {
    let (user, rights) = (holder(catalog, client)?, &table.declaration.rights);
    if !rights.allow(user, privilege)
        && !columns.is_some_and(|it| rights.allow_columns(user, privilege, it))
    {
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

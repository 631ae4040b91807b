//! What the catalog says of grants and row policies.

use trefoil_model::{FIRST_USER, Grantee, Policy, Privilege, Role, Table};

use super::{Rows, array, row};
use crate::DATABASE;
use crate::catalog::Catalog;

pub(super) fn table_privileges(rows: &mut Rows, catalog: &Catalog) {
    let all_of =
        |role| Privilege::ALL.map(|it| (role >= it.role()).then_some((Grantee::Role(role), it)));
    for (_, table) in &catalog.database.tables {
        let mut grants = table.declaration.rights.grants.clone();
        grants.extend(Role::ALL.into_iter().flat_map(all_of).flatten());
        for (grantee, privilege) in grants {
            let Some(grantee) = name_of(grantee, catalog) else { continue };
            row!(rows, grantor: FIRST_USER, grantee: if grantee == "public" { "PUBLIC" } else { grantee },
                table_catalog: DATABASE, table_schema: table.schema(), table_name: table.own_name(),
                privilege_type: privilege.name(), is_grantable: "NO", with_hierarchy: "NO");
        }
    }
}

pub(super) fn pg_policies(rows: &mut Rows, catalog: &Catalog) {
    for (_, table) in &catalog.database.tables {
        for (name, policy) in shown(table, catalog) {
            let roles = policy.grantees.iter().filter_map(|&it| name_of(it, catalog));
            let is_check = policy.command == Some(Privilege::Insert);
            row!(rows, schemaname: table.schema(), tablename: table.own_name(), policyname: &**name,
                permissive: "PERMISSIVE", roles: array(roles), cmd: policy.command.map_or("ALL", Privilege::name),
                qual: (!is_check).then_some(&*policy.condition), with_check: is_check.then_some(&*policy.condition));
        }
    }
}

/// A condition names values of tags, so only admins see the policies of others.
fn shown<'a>(
    table: &'a Table,
    catalog: &Catalog,
) -> impl Iterator<Item = (&'a String, &'a Policy)> {
    let user = catalog.holder(&catalog.database.current_user);
    let policies = table.declaration.rights.policies.iter();
    policies.filter(move |it| {
        user.is_some_and(|user| user.role == Some(Role::Admin) || it.1.is_for(user))
    })
}

/// A user that has been dropped has none.
fn name_of(grantee: Grantee, catalog: &Catalog) -> Option<&str> {
    match grantee {
        Grantee::Public => Some("public"),
        Grantee::Role(role) => Some(role.name()),
        Grantee::User(id) => {
            catalog.database.users.iter().find(|it| it.id == id).map(|it| &*it.name)
        }
    }
}

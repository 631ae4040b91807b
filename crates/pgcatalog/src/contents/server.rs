//! What `pg_catalog` says of the server as a whole: its types, schemas, settings and users.

use trefoil_model::{InventoryKind, Role};

use super::procedures::oid_of;
use super::{Rows, array, row};
use crate::DATABASE;
use crate::catalog::{Catalog, DATABASE_OID, OWNER, PG_CATALOG, role_oid};
use crate::types::{self, Alias, PSEUDO_TYPES, TYPES, Ty};

/// The access methods. That of tables has the oid of PostgreSQL's `heap`.
pub(super) const TREFOIL: i64 = 2;
pub(super) const BTREE: i64 = 403;
/// The language of all functions.
pub(super) const INTERNAL: i64 = 12;
const DEFAULT_TABLESPACE: i64 = 1663;
const UTF8: i64 = 6;

pub(super) fn pg_type(rows: &mut Rows, _: &Catalog) {
    for it in TYPES {
        let element = match it.ty.alias {
            Some(Alias::Name) => Some(Ty { alias: Some(Alias::Char), ..it.ty }),
            _ => it.ty.element(),
        };
        let plain = (it.oid, it.name.into(), it.length, it.category, element.map_or(0, Ty::oid));
        let of_array = (it.array_oid, format!("_{}", it.name), -1, "A", it.oid);
        for (oid, name, length, category, element) in [plain, of_array] {
            let (stem, array) = if oid == it.oid { (it.stem, it.array_oid) } else { ("array_", 0) };
            let function = |suffix| oid_of(&[stem, suffix].concat());
            row!(rows, oid: oid, typname: name, typnamespace: PG_CATALOG, typowner: OWNER,
                typlen: length, typbyval: types::is_by_value(length), typtype: "b", typcategory: category,
                typisdefined: true, typdelim: ",", typelem: element, typarray: array,
                typinput: function("in"), typoutput: function("out"), typreceive: function("recv"),
                typsend: function("send"), typalign: types::alignment(length),
                typstorage: types::storage(length), typtypmod: -1i64, typcollation: it.ty.collation_oid());
        }
    }
    for (oid, name) in PSEUDO_TYPES {
        row!(rows, oid: oid, typname: name, typnamespace: PG_CATALOG, typowner: OWNER, typlen: -1i64,
            typtype: "p", typcategory: "P", typisdefined: true, typdelim: ",", typalign: "i",
            typstorage: "p", typtypmod: -1i64);
    }
}

pub(super) fn pg_namespace(rows: &mut Rows, catalog: &Catalog) {
    for (oid, name) in catalog.schemas() {
        row!(rows, oid: oid, nspname: name, nspowner: catalog.owner_of_schema(name).0);
    }
}

pub(super) fn pg_database(rows: &mut Rows, _: &Catalog) {
    row!(rows, oid: DATABASE_OID, datname: DATABASE, datdba: OWNER, encoding: UTF8, datlocprovider: "c",
        datallowconn: true, datconnlimit: -1i64, dattablespace: DEFAULT_TABLESPACE, datcollate: "C",
        datctype: "C");
}

pub(super) fn pg_tablespace(rows: &mut Rows, _: &Catalog) {
    row!(rows, oid: DEFAULT_TABLESPACE, spcname: "pg_default", spcowner: OWNER);
}

pub(super) fn pg_am(rows: &mut Rows, _: &Catalog) {
    row!(rows, oid: TREFOIL, amname: "trefoil", amtype: "t");
    row!(rows, oid: BTREE, amname: "btree", amtype: "i");
}

pub(super) fn pg_language(rows: &mut Rows, _: &Catalog) {
    row!(rows, oid: INTERNAL, lanname: "internal", lanowner: OWNER);
}

pub(super) fn pg_collation(rows: &mut Rows, _: &Catalog) {
    for (oid, name, provider) in [(100i64, "default", "d"), (950, "C", "c"), (951, "POSIX", "c")] {
        let locale = (provider == "c").then_some(name);
        row!(rows, oid: oid, collname: name, collnamespace: PG_CATALOG, collowner: OWNER,
            collprovider: provider, collisdeterministic: true, collencoding: -1i64,
            collcollate: locale, collctype: locale);
    }
}

pub(super) fn pg_settings(rows: &mut Rows, catalog: &Catalog) {
    for (name, value) in &catalog.database.settings {
        row!(rows, name: &**name, setting: &**value, vartype: "string", pending_restart: false);
    }
}

pub(super) fn pg_prepared_statements(rows: &mut Rows, catalog: &Catalog) {
    for it in &catalog.database.inventory {
        if let InventoryKind::Statement { parameters, from_sql, runs } = &it.kind {
            // PostgreSQL counts a plan as generic if there is no parameter to plan with.
            let generic = if parameters.is_empty() { *runs } else { 0 };
            row!(rows, name: &*it.name, statement: it.text.as_deref(), prepare_time: it.created,
                parameter_types: array(parameters.iter().map(|&oid| i64::from(oid))),
                from_sql: *from_sql, generic_plans: i64::from(generic), custom_plans: i64::from(runs - generic));
        }
    }
}

pub(super) fn pg_cursors(rows: &mut Rows, catalog: &Catalog) {
    for it in &catalog.database.inventory {
        if let InventoryKind::Cursor { hold, binary } = it.kind {
            row!(rows, name: &*it.name, statement: it.text.as_deref(), creation_time: it.created,
                is_holdable: hold, is_binary: binary, is_scrollable: false);
        }
    }
}

pub(super) fn pg_roles(rows: &mut Rows, catalog: &Catalog) {
    for (oid, name) in catalog.roles() {
        let user = catalog.database.users.iter().find(|user| user.name == name);
        let is_admin = catalog.strongest_role(name) == Some(Role::Admin);
        row!(rows, oid: oid, rolname: name, rolsuper: is_admin, rolinherit: true, rolcreaterole: is_admin,
            rolcreatedb: false, rolcanlogin: user.is_some_and(|user| user.can_login), rolreplication: false,
            rolconnlimit: user.and_then(|user| user.connection_limit).map_or(-1, i64::from),
            rolpassword: "********", rolbypassrls: false);
    }
}

pub(super) fn pg_user(rows: &mut Rows, catalog: &Catalog) {
    for ((oid, name), user) in catalog.roles().skip(Role::ALL.len()).zip(&catalog.database.users) {
        if user.can_login {
            row!(rows, usename: name, usesysid: oid, usecreatedb: false, userepl: false,
                usesuper: user.role == Some(Role::Admin), usebypassrls: false, passwd: "********");
        }
    }
}

pub(super) fn pg_auth_members(rows: &mut Rows, catalog: &Catalog) {
    for ((oid, _), user) in catalog.roles().skip(Role::ALL.len()).zip(&catalog.database.users) {
        let teams = user.member_of.iter().map(|&it| catalog.owner(Some(it)).0);
        for role in user.roles.iter().copied().map(role_oid).chain(teams) {
            row!(rows, roleid: role, member: oid, grantor: OWNER, inherit_option: true);
        }
    }
}

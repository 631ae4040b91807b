//! What `pg_catalog` says of comments, defaults, the tables that views need, and the queries that are running.

use super::{Rows, row};
use crate::DATABASE;
use crate::catalog::{Catalog, DATABASE_OID};

const PG_CLASS: i64 = 1259;
const PG_REWRITE: i64 = 2618;

pub(super) fn pg_description(rows: &mut Rows, catalog: &Catalog) {
    for it in catalog.relations() {
        for number in 0..=it.declared.len() as i64 {
            if let Some(text) = it.comment(number) {
                row!(rows, objoid: it.oid, classoid: PG_CLASS, objsubid: number, description: text);
            }
        }
    }
}

pub(super) fn pg_attrdef(rows: &mut Rows, catalog: &Catalog) {
    for it in catalog.relations() {
        for (at, column) in it.declared.iter().enumerate() {
            if let Some(text) = &column.default {
                row!(rows, adrelid: it.oid, adnum: at + 1, adbin: text.trim_start());
            }
        }
    }
}

/// A view's rule has the oid after its own.
pub(super) fn pg_rewrite(rows: &mut Rows, catalog: &Catalog) {
    for it in catalog.relations().filter(|it| it.view().is_some()) {
        row!(rows, oid: it.oid + 1, rulename: "_RETURN", ev_class: it.oid, ev_type: "1",
            ev_enabled: "O", is_instead: true);
    }
}

pub(super) fn pg_depend(rows: &mut Rows, catalog: &Catalog) {
    for (oid, view) in catalog.relations().filter_map(|it| Some((it.oid, it.view()?))) {
        let is_read = |name: &str| view.sources.iter().any(|it| it.table == name);
        let sources = catalog.users_relations().filter(|(_, table)| is_read(&table.name));
        for (needed, how) in sources.map(|(it, _)| (it.oid, "n")).chain([(oid, "i")]) {
            row!(rows, classid: PG_REWRITE, objid: oid + 1, refclassid: PG_CLASS, refobjid: needed,
                deptype: how);
        }
    }
}

pub(super) fn pg_stat_activity(rows: &mut Rows, catalog: &Catalog) {
    for it in &catalog.database.activity {
        let user = catalog.roles().find(|role| role.1 == it.user).map(|role| role.0);
        let query = it.query.as_ref();
        row!(rows, datid: DATABASE_OID, datname: DATABASE, pid: i64::from(it.pid), usesysid: user,
            usename: &*it.user, application_name: &*it.application, client_addr: it.address.ip().to_string(),
            client_port: i64::from(it.address.port()), backend_start: it.since.1, state_change: it.since.0,
            state: &*it.state, query_id: query.map(|it| it.0), query_start: query.map(|it| it.1),
            query: query.map_or("", |it| &it.2), backend_type: "client backend");
    }
}

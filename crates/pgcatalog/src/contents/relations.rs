//! What `pg_catalog` says of tables, their columns and their primary keys.
//!
//! Sizes and statistics are shown as PostgreSQL shows those of a table that was never analysed.

use super::server::{BTREE, TREFOIL};
use super::{Rows, array, row};
use crate::catalog::{Catalog, Kind, primary_key};
use crate::types;

pub(super) fn pg_class(rows: &mut Rows, catalog: &Catalog) {
    for it in catalog.relations() {
        let (kind, method) = match it.kind {
            Kind::Table => ("r", TREFOIL),
            Kind::View => ("v", 0),
            Kind::Materialized => ("m", TREFOIL),
            Kind::Index => ("i", BTREE),
        };
        let has_key = it.has_key();
        row!(rows, oid: it.oid, relname: &*it.name, relnamespace: it.schema, relowner: catalog.owner_of(it).0,
            relam: method, reltuples: -1.0, relhasindex: has_key, relkind: kind,
            relpersistence: if it.is_temporary() { "t" } else { "p" }, relhasrules: it.view().is_some(),
            relnatts: it.columns.len(), relispopulated: it.is_populated(), relrowsecurity: it.has_row_security(),
            relreplident: if has_key { "d" } else { "n" }, reloptions: it.options().map(array));
    }
}

pub(super) fn pg_attribute(rows: &mut Rows, catalog: &Catalog) {
    for it in catalog.relations() {
        for (at, (column, &not_null)) in it.columns.iter().zip(&it.not_null).enumerate() {
            let (oid, is_array) = (column.ty.oid(), column.ty.element().is_some());
            let length = types::by_oid(oid).filter(|_| !is_array).map_or(-1, |(ty, _)| ty.length);
            let declared = it.declared.get(at);
            row!(rows, attrelid: it.oid, attname: &*column.name, atttypid: oid, attstattarget: -1i64,
                attlen: length, attnum: at + 1, attndims: i64::from(is_array), attcacheoff: -1i64,
                atttypmod: declared.map_or(-1, |it| types::modifier(&it.ty)), attbyval: types::is_by_value(length),
                atthasdef: declared.is_some_and(|it| it.default.is_some()),
                attalign: types::alignment(length), attstorage: types::storage(length),
                attnotnull: not_null, attislocal: true, attcollation: column.ty.collation_oid());
        }
    }
}

pub(super) fn pg_index(rows: &mut Rows, catalog: &Catalog) {
    for (index, table) in catalog.indexes() {
        let (width, zeros) = (index.columns.len(), array(index.columns.iter().map(|_| 0i64)));
        row!(rows, indexrelid: index.oid, indrelid: index.oid - 1, indnatts: width, indnkeyatts: width,
            indisunique: true, indisprimary: true, indimmediate: true, indisvalid: true,
            indisready: true, indislive: true, indkey: array(primary_key(table)),
            indcollation: array(index.columns.iter().map(|column| column.ty.collation_oid())),
            indclass: zeros.clone(), indoption: zeros);
    }
}

pub(super) fn pg_constraint(rows: &mut Rows, catalog: &Catalog) {
    for (index, table) in catalog.indexes() {
        row!(rows, oid: index.oid + 1, conname: &*index.name, connamespace: index.schema, contype: "p",
            convalidated: true, conrelid: index.oid - 1, conindid: index.oid, confupdtype: " ",
            confdeltype: " ", confmatchtype: " ", conislocal: true, connoinherit: true,
            conkey: array(primary_key(table)));
    }
}

pub(super) fn pg_tables(rows: &mut Rows, catalog: &Catalog) {
    for it in catalog.relations().filter(|it| it.kind == Kind::Table) {
        row!(rows, schemaname: it.schema_name(), tablename: &*it.name, tableowner: catalog.owner_of(it).1,
            hasindexes: it.has_key(), hasrules: false, hastriggers: false, rowsecurity: it.has_row_security());
    }
}

pub(super) fn pg_views(rows: &mut Rows, catalog: &Catalog) {
    for it in catalog.relations().filter(|it| it.kind == Kind::View) {
        row!(rows, schemaname: it.schema_name(), viewname: &*it.name, viewowner: catalog.owner_of(it).1,
            definition: catalog.definition(it));
    }
}

pub(super) fn pg_matviews(rows: &mut Rows, catalog: &Catalog) {
    for it in catalog.relations().filter(|it| it.kind == Kind::Materialized) {
        row!(rows, schemaname: it.schema_name(), matviewname: &*it.name, matviewowner: catalog.owner_of(it).1,
            hasindexes: false, ispopulated: it.is_populated(), definition: catalog.definition(it));
    }
}

pub(super) fn pg_indexes(rows: &mut Rows, catalog: &Catalog) {
    for (index, table) in catalog.indexes() {
        row!(rows, schemaname: table.schema(), tablename: table.own_name(), indexname: &*index.name,
            indexdef: index.index_definition(true));
    }
}

/// Every count is null, since none is kept.
pub(super) fn pg_stat_user_tables(rows: &mut Rows, catalog: &Catalog) {
    for it in catalog.relations().filter(|it| it.takes_rows()) {
        row!(rows, relid: it.oid, schemaname: it.schema_name(), relname: &*it.name);
    }
}

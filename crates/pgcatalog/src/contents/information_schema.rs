//! The SQL standard's views of the same tables, columns and keys.

use trefoil_scalar::Type;

use super::{Rows, row};
use crate::catalog::{Catalog, Kind, Relation};
use crate::{DATABASE, types};

fn yes_or_no(yes: bool) -> &'static str {
    if yes { "YES" } else { "NO" }
}

fn tables_and_views(catalog: &Catalog) -> impl Iterator<Item = &Relation> {
    catalog.relations().filter(|it| it.kind != Kind::Index)
}

pub(super) fn catalog_name(rows: &mut Rows, _: &Catalog) {
    row!(rows, catalog_name: DATABASE);
}

pub(super) fn character_sets(rows: &mut Rows, _: &Catalog) {
    row!(rows, character_set_name: "UTF8", character_repertoire: "UCS", form_of_use: "UTF8",
        default_collate_catalog: DATABASE);
}

pub(super) fn schemata(rows: &mut Rows, catalog: &Catalog) {
    for (_, name) in catalog.schemas() {
        row!(rows, catalog_name: DATABASE, schema_name: name, schema_owner: catalog.owner_of_schema(name).1);
    }
}

pub(super) fn tables(rows: &mut Rows, catalog: &Catalog) {
    for it in tables_and_views(catalog) {
        row!(rows, table_catalog: DATABASE, table_schema: it.schema_name(), table_name: &*it.name,
            table_type: if it.kind != Kind::Table { "VIEW" } else if it.is_temporary() { "LOCAL TEMPORARY" } else { "BASE TABLE" },
            is_insertable_into: yes_or_no(it.takes_rows()), is_typed: "NO");
    }
}

pub(super) fn views(rows: &mut Rows, catalog: &Catalog) {
    for it in catalog.relations().filter(|it| it.kind == Kind::View) {
        row!(rows, table_catalog: DATABASE, table_schema: it.schema_name(), table_name: &*it.name,
            view_definition: catalog.definition(it), check_option: "NONE", is_updatable: "NO", is_insertable_into: "NO");
    }
}

pub(super) fn columns(rows: &mut Rows, catalog: &Catalog) {
    for it in tables_and_views(catalog) {
        for (at, (column, &not_null)) in it.columns.iter().zip(&it.not_null).enumerate() {
            let Some((entry, is_array)) = types::by_oid(column.ty.oid()) else { continue };
            let base = column.ty.base;
            let bits = match base {
                Type::Int2 | Type::Int4 | Type::Int8 => Some(entry.length * 8),
                Type::Float4 => Some(f32::MANTISSA_DIGITS.into()),
                Type::Float8 => Some(f64::MANTISSA_DIGITS.into()),
                _ => None,
            };
            let is_text = base.is_string() && column.ty.alias.is_none();
            let declared = it.declared.get(at);
            let modifier =
                |nth| declared.and_then(|it| it.ty.modifiers.get(nth)).map(|&it| i64::from(it));
            let (length, digits) =
                (modifier(0).filter(|_| is_text), modifier(0).filter(|_| base == Type::Numeric));
            let time_digits = match base {
                Type::Date => Some(0),
                Type::Time | Type::Timestamp | Type::Timestamptz | Type::Interval => {
                    modifier(0).or(Some(6))
                }
                _ => None,
            };
            row!(rows, table_catalog: DATABASE, table_schema: it.schema_name(), table_name: &*it.name,
                column_default: declared.and_then(|it| it.default.as_deref()).map(str::trim_start), character_maximum_length: length,
                column_name: &*column.name, ordinal_position: at + 1, is_nullable: yes_or_no(!not_null),
                data_type: if is_array { "ARRAY" } else { entry.sql_name },
                character_octet_length: length.map(|it| 4 * it).or(is_text.then_some(1 << 30)),
                numeric_precision: bits.or(digits),
                numeric_precision_radix: bits.map(|_| 2i64).or((base == Type::Numeric).then_some(10)),
                numeric_scale: base.is_integer().then_some(0).or(modifier(1)),
                datetime_precision: time_digits, udt_catalog: DATABASE,
                udt_schema: "pg_catalog", udt_name: [if is_array { "_" } else { "" }, entry.name].concat(),
                dtd_identifier: (at + 1).to_string(), is_self_referencing: "NO", is_identity: "NO",
                identity_cycle: "NO", is_generated: "NEVER", is_updatable: yes_or_no(it.takes_rows()));
        }
    }
}

/// Adds a row about a table's primary key, with some further columns.
macro_rules! key_row {
    ($rows:expr, $index:expr, $table:expr $(, $column:ident: $value:expr)*) => {
        row!($rows, constraint_catalog: DATABASE, constraint_schema: $table.schema(),
            constraint_name: &*$index.name, table_catalog: DATABASE, table_schema: $table.schema(),
            table_name: $table.own_name() $(, $column: $value)*)
    };
}

pub(super) fn table_constraints(rows: &mut Rows, catalog: &Catalog) {
    for (index, table) in catalog.indexes() {
        key_row!(rows, index, table, constraint_type: "PRIMARY KEY", is_deferrable: "NO",
            initially_deferred: "NO", enforced: "YES");
    }
}

pub(super) fn constraint_table_usage(rows: &mut Rows, catalog: &Catalog) {
    for (index, table) in catalog.indexes() {
        key_row!(rows, index, table);
    }
}

pub(super) fn key_column_usage(rows: &mut Rows, catalog: &Catalog) {
    for (index, table) in catalog.indexes() {
        for (at, column) in index.columns.iter().enumerate() {
            key_row!(rows, index, table, column_name: &*column.name, ordinal_position: at + 1);
        }
    }
}

pub(super) fn constraint_column_usage(rows: &mut Rows, catalog: &Catalog) {
    for (index, table) in catalog.indexes() {
        for column in &index.columns {
            key_row!(rows, index, table, column_name: &*column.name);
        }
    }
}

//! The rows of each relation. One that is not named here has none.

mod descriptions;
mod information_schema;
mod operators;
pub(crate) mod procedures;
mod relations;
mod rights;
mod server;

use std::rc::Rc;

use trefoil_scalar::Type;

use crate::Value;
use crate::catalog::{Catalog, Relation};
use crate::eval::Row;

/// Adds a row, of which only some columns are given.
macro_rules! row {
    ($rows:expr, $($column:ident: $value:expr),* $(,)?) => {
        $rows.push([$((stringify!($column), crate::Value::from($value))),*])
    };
}
use row;

/// A relation's rows, as they are gathered.
struct Rows<'a> {
    relation: &'a Relation,
    defaults: Vec<Value>,
    rows: Vec<Row>,
}

impl Rows<'_> {
    fn push(&mut self, given: impl IntoIterator<Item = (&'static str, Value)>) {
        let mut row = self.defaults.clone();
        for (name, value) in given {
            let at = self.relation.columns.iter().position(|column| column.name == name);
            row[at.unwrap_or_else(|| panic!("{} has no column {name}", self.relation.name))] =
                value;
        }
        self.rows.push(Rc::from(row));
    }
}

pub(crate) fn rows(relation: &Relation, catalog: &Catalog) -> Vec<Row> {
    let defaults = relation.columns.iter().zip(&relation.not_null).map(|(column, not_null)| {
        match column.ty.base {
            _ if !not_null => Value::Null,
            Type::Bool => false.into(),
            Type::Float4 | Type::Float8 => 0.0.into(),
            Type::Text | Type::Varchar => "".into(),
            Type::Array(_) => Vec::<Value>::new().into(),
            _ => Value::Int(0),
        }
    });
    let mut rows = Rows { relation, defaults: defaults.collect(), rows: Vec::new() };
    let fill: fn(&mut Rows, &Catalog) = match &*relation.name {
        "pg_class" => relations::pg_class,
        "pg_attribute" => relations::pg_attribute,
        "pg_index" => relations::pg_index,
        "pg_constraint" => relations::pg_constraint,
        "pg_tables" => relations::pg_tables,
        "pg_matviews" => relations::pg_matviews,
        "pg_views" => relations::pg_views,
        "pg_indexes" => relations::pg_indexes,
        "pg_stat_user_tables" => relations::pg_stat_user_tables,
        "pg_description" => descriptions::pg_description,
        "pg_attrdef" => descriptions::pg_attrdef,
        "pg_rewrite" => descriptions::pg_rewrite,
        "pg_depend" => descriptions::pg_depend,
        "pg_stat_activity" => descriptions::pg_stat_activity,
        "pg_proc" => procedures::pg_proc,
        "pg_operator" => operators::pg_operator,
        "pg_cast" => operators::pg_cast,
        "pg_aggregate" => procedures::pg_aggregate,
        "pg_type" => server::pg_type,
        "pg_namespace" => server::pg_namespace,
        "pg_database" => server::pg_database,
        "pg_tablespace" => server::pg_tablespace,
        "pg_am" => server::pg_am,
        "pg_language" => server::pg_language,
        "pg_collation" => server::pg_collation,
        "pg_settings" => server::pg_settings,
        "pg_prepared_statements" => server::pg_prepared_statements,
        "pg_cursors" => server::pg_cursors,
        "pg_roles" => server::pg_roles,
        "pg_user" => server::pg_user,
        "pg_auth_members" => server::pg_auth_members,
        "information_schema_catalog_name" => information_schema::catalog_name,
        "character_sets" => information_schema::character_sets,
        "schemata" => information_schema::schemata,
        "tables" => information_schema::tables,
        "views" => information_schema::views,
        "columns" => information_schema::columns,
        "table_constraints" => information_schema::table_constraints,
        "key_column_usage" => information_schema::key_column_usage,
        "constraint_column_usage" => information_schema::constraint_column_usage,
        "constraint_table_usage" => information_schema::constraint_table_usage,
        "table_privileges" | "role_table_grants" => rights::table_privileges,
        "pg_policies" => rights::pg_policies,
        _ => |_, _| {},
    };
    fill(&mut rows, catalog);
    rows.rows
}

fn array<T: Into<Value>>(items: impl IntoIterator<Item = T>) -> Value {
    items.into_iter().map(Into::into).collect::<Vec<Value>>().into()
}

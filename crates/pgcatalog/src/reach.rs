//! Which queries are this crate's to answer.

use std::ops::ControlFlow;

use sqlparser::ast::{
    Expr, Ident, ObjectName, Query, TableFactor, Visit, Visitor, visit_relations,
};
use trefoil_model::Table;

use crate::catalog::{BUILT_IN, PG_CATALOG, Relation};
use crate::types::{Alias, TypeName};
use crate::{DATABASE, Database, functions};

/// Whether a name in a `FROM` clause is that of a relation of `pg_catalog` or `information_schema`.
pub fn is_catalog_relation(schema: Option<&str>, name: &str) -> bool {
    built_in(schema, name).is_some()
}

/// The relation that format 12 lacked. Its bare name is refused if it may also be that of a user's table.
pub const NEWER_RELATION: &str = "pg_stat_activity";

/// Whether a column of such a relation is of the type `name`.
pub fn holds_names(schema: Option<&str>, relation: &str, column: &str) -> bool {
    let mut columns = built_in(schema, relation).into_iter().flat_map(|it| &it.columns);
    columns.any(|it| it.name == column && it.ty.alias == Some(Alias::Name))
}

pub(crate) fn built_in(schema: Option<&str>, name: &str) -> Option<&'static Relation> {
    let is_in =
        |it: &Relation| schema.map_or(it.schema == PG_CATALOG, |schema| schema == it.schema_name());
    BUILT_IN.iter().find(|it| it.name == name && is_in(it))
}

/// Whether a query uses a relation, a function or a type of the catalog, and reads no other table.
pub fn reads_only_the_catalog(query: &Query) -> bool {
    let mut reach = Reach::default();
    query.visit(&mut reach).is_continue() && reach.uses_the_catalog
}

impl Database {
    /// Whether a query has a name that would be the catalog's, if `search_path` did not lead to a
    /// user's table first, or for [`NEWER_RELATION`] at all.
    pub fn hides_the_catalog_from(&self, query: &Query) -> bool {
        let searched = self.searched();
        let earlier = &searched[..searched.iter().take_while(|&&it| it != "pg_catalog").count()];
        let hides = |table: &Table, name: &str| {
            let schemas = if name == NEWER_RELATION { &searched } else { earlier };
            table.own_name() == name && schemas.contains(&table.schema())
        };
        let visit = |name: &ObjectName| match relation_name(name) {
            (None, name) if self.tables.iter().any(|it| hides(&it.1, &name)) => {
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        };
        visit_relations(query, visit).is_break()
    }
}

/// What an identifier stands for: as written if it is quoted, and otherwise in lower case.
pub(crate) fn folded(name: &Ident) -> String {
    if name.quote_style.is_some() { name.value.clone() } else { name.value.to_ascii_lowercase() }
}

/// A relation's schema, if that is given, and its own name.
pub(crate) fn relation_name(name: &ObjectName) -> (Option<String>, String) {
    let mut parts: Vec<_> = name.0.iter().filter_map(|part| part.as_ident().map(folded)).collect();
    let own = parts.pop().unwrap_or_default();
    if parts.len() == 2 && parts[0] == DATABASE {
        parts.remove(0);
    }
    ((!parts.is_empty()).then(|| parts.join(".")), own)
}

/// A function's name, with its schema unless that is `pg_catalog`.
pub(crate) fn function_name(name: &ObjectName) -> String {
    match relation_name(name) {
        (Some(schema), name) if schema != "pg_catalog" => format!("{schema}.{name}"),
        (_, name) => name,
    }
}

#[derive(Default)]
struct Reach {
    uses_the_catalog: bool,
    ctes: Vec<String>,
}

impl Visitor for Reach {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        self.ctes.extend(ctes.map(|cte| folded(&cte.alias.name)));
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<()> {
        match table {
            TableFactor::Table { name, args: None, .. } => match relation_name(name) {
                (None, name) if self.ctes.contains(&name) => {}
                (schema, name) if is_catalog_relation(schema.as_deref(), &name) => {
                    self.uses_the_catalog = true;
                }
                _ => return ControlFlow::Break(()),
            },
            TableFactor::Table { name, .. } => {
                let name = function_name(name);
                self.uses_the_catalog |=
                    name == "pg_get_keywords" || functions::needs_the_catalog(&name);
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        self.uses_the_catalog |= match expr {
            Expr::Function(call) => functions::needs_the_catalog(&function_name(&call.name)),
            Expr::Cast { data_type, .. } => TypeName::parse(&data_type.to_string())
                .is_some_and(|name| matches!(name.entry.ty.alias, Some(Alias::Reg(_)))),
            _ => false,
        };
        ControlFlow::Continue(())
    }
}

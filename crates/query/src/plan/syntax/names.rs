//! Names output columns as PostgreSQL does: `count`, `avg`, `?column?`, and any of them twice.
//!
//! DataFusion needs the names in one `SELECT` to differ, and lets an alias hide an input column in
//! clauses where PostgreSQL does not. A name that would do either harm is *marked*: it gets a suffix
//! that no query would write, which is taken off again as the answer leaves.

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{FieldRef, Schema, SchemaRef};
use datafusion::sql::sqlparser::ast::{
    Expr, Ident, OrderByExpr, Select, SelectItem, SetExpr, TrimWhereField, Visit,
    WildcardAdditionalOptions, visit_expressions,
};

use super::{folded, is_keyword_for_function};
use crate::failure::from_arrow;

/// Unicode's invisible separator. The column's position follows it.
const MARK: char = '\u{2063}';

/// Gives an alias to each column that DataFusion would name otherwise, or refuse as a repeat.
pub(super) fn assign(select: &mut Select, order: &[OrderByExpr]) {
    let is_wildcard = |item: &SelectItem| {
        matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..))
    };
    let has_wildcard = select.projection.iter().any(is_wildcard);
    let has_all_columns = select.projection.iter().any(
        |item| matches!(item, SelectItem::Wildcard(options) if *options == WildcardAdditionalOptions::default()),
    );

    // The names that the query spells out have the first claim.
    let (mut taken, mut derived) = (HashSet::new(), Vec::new());
    for (at, item) in select.projection.iter_mut().enumerate() {
        match written(item) {
            Some(name) => {
                let is_in_wildcard = has_all_columns && matches!(item, SelectItem::UnnamedExpr(_));
                if is_in_wildcard || !taken.insert(name.clone()) {
                    set_alias(item, format!("{name}{MARK}{at}"));
                }
            }
            None => derived.extend(name_of(item).map(|name| (at, name))),
        }
    }
    if derived.is_empty() {
        return;
    }
    mentioned(&select.distinct, &mut taken);
    mentioned(&select.group_by, &mut taken);
    mentioned(&select.having, &mut taken);
    mentioned(&select.qualify, &mut taken);
    for key in order.iter().filter(|key| !matches!(key.expr, Expr::Identifier(_))) {
        mentioned(key, &mut taken);
    }
    for (at, name) in derived {
        let is_free = !has_wildcard && taken.insert(name.clone());
        let alias = if is_free { name } else { format!("{name}{MARK}{at}") };
        set_alias(&mut select.projection[at], alias);
    }
}

/// Changes an item's expression, but not its name.
pub(super) fn keeping_name(item: &mut SelectItem, change: impl FnOnce(&mut SelectItem)) {
    let name = name_of(item);
    change(item);
    if let Some(name) = name.filter(|name| name_of(item).as_ref() != Some(name)) {
        set_alias(item, name);
    }
}

/// The columns as a client sees them.
pub(crate) fn unmarked(schema: &SchemaRef) -> SchemaRef {
    if !schema.fields().iter().any(|field| field.name().contains(MARK)) {
        return schema.clone();
    }
    let unmark = |field: &FieldRef| {
        let name = field.name().split(MARK).next().unwrap_or_default();
        field.as_ref().clone().with_name(name)
    };
    Arc::new(Schema::new(schema.fields().iter().map(unmark).collect::<Vec<_>>()))
}

/// The rows as a client sees them.
pub(crate) fn unmarked_rows(batch: RecordBatch) -> trefoil_model::Result<RecordBatch> {
    let schema = unmarked(batch.schema_ref());
    if Arc::ptr_eq(&schema, batch.schema_ref()) {
        return Ok(batch);
    }
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(schema, batch.columns().to_vec(), &options)
        .map_err(from_arrow)
}

/// The name of an item that has an alias, or is a column.
pub(super) fn written(item: &SelectItem) -> Option<String> {
    match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(folded(alias)),
        SelectItem::UnnamedExpr(expr) => column(expr),
        _ => None,
    }
}

fn column(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Identifier(name) if !is_keyword_for_function(name) => Some(folded(name)),
        Expr::CompoundIdentifier(parts) => parts.last().map(folded),
        Expr::Nested(inner) => column(inner),
        _ => None,
    }
}

fn name_of(item: &SelectItem) -> Option<String> {
    let SelectItem::UnnamedExpr(expr) = item else { return written(item) };
    Some(own_name(expr).unwrap_or_else(|| last_resort(expr)))
}

/// A name that an expression keeps through a cast.
fn own_name(expr: &Expr) -> Option<String> {
    let name = match expr {
        Expr::Identifier(name) => return Some(folded(name)),
        Expr::Function(call) => return call.name.0.last()?.as_ident().map(folded),
        Expr::Nested(expr) | Expr::Cast { expr, .. } | Expr::Collate { expr, .. } => {
            return own_name(expr);
        }
        Expr::CompoundFieldAccess { root, .. } => return own_name(root),
        Expr::Case { else_result, .. } => return own_name(else_result.as_ref()?),
        Expr::Subquery(query) => {
            let SetExpr::Select(select) = &*query.body else { return None };
            return name_of(select.projection.first()?);
        }
        Expr::Array(_) => "array",
        Expr::AtTimeZone { .. } => "timezone",
        Expr::Ceil { .. } => "ceil",
        Expr::Exists { negated: false, .. } => "exists",
        Expr::Extract { .. } => "extract",
        Expr::Floor { .. } => "floor",
        Expr::Overlay { .. } => "overlay",
        Expr::Position { .. } => "position",
        Expr::Substring { shorthand: true, .. } => "substr",
        Expr::Substring { .. } => "substring",
        Expr::Trim { trim_where: Some(TrimWhereField::Leading), .. } => "ltrim",
        Expr::Trim { trim_where: Some(TrimWhereField::Trailing), .. } => "rtrim",
        Expr::Trim { .. } => "btrim",
        other => return column(other),
    };
    Some(name.into())
}

fn last_resort(expr: &Expr) -> String {
    let ty = match expr {
        Expr::Nested(inner) => return last_resort(inner),
        Expr::Cast { data_type, .. } => data_type.to_string().to_lowercase(),
        Expr::TypedString(literal) => literal.data_type.to_string().to_lowercase(),
        Expr::Case { .. } => return "case".into(),
        Expr::Interval(_) => return "interval".into(),
        _ => return "?column?".into(),
    };
    match ty.split(['(', '[']).next().unwrap_or_default() {
        "smallint" => "int2",
        "int" | "integer" => "int4",
        "bigint" => "int8",
        "real" => "float4",
        "float" | "double" | "double precision" => "float8",
        "decimal" => "numeric",
        "boolean" => "bool",
        "timestamp with time zone" => "timestamptz",
        "timestamp without time zone" => "timestamp",
        other => other,
    }
    .into()
}

fn mentioned(clause: &impl Visit, names: &mut HashSet<String>) {
    let _ = visit_expressions(clause, |expr| {
        names.extend(column(expr));
        ControlFlow::<()>::Continue(())
    });
}

fn set_alias(item: &mut SelectItem, name: String) {
    let placeholder = SelectItem::Wildcard(WildcardAdditionalOptions::default());
    *item = match std::mem::replace(item, placeholder) {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
            SelectItem::ExprWithAlias { expr, alias: Ident::with_quote('"', name) }
        }
        other => other,
    };
}

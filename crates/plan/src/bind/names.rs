//! Names output columns as PostgreSQL does: `count`, `avg`, `?column?`, and any of them twice.
//!
//! The columns of a plan must have different names. So a name that is repeated is *marked*: it gets a
//! suffix that no query would write, which is taken off again as the answer leaves. The suffix
//! also carries a type that Arrow holds as text, since the optimiser keeps nothing as well as a name.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{FieldRef, Schema, SchemaRef};
use datafusion::sql::sqlparser::ast::{AccessExpr, BinaryOperator, Expr};
use trefoil_dialect::typing::Label;
use trefoil_pgcatalog::TYPE_OID;
use trefoil_sql::failure::from_arrow;

use super::folded;

/// Unicode's invisible separator. The column's position follows it.
const MARK: char = '\u{2063}';

/// The same names, with a mark on each repeat, and on each that comes with the OID of a type.
pub(super) fn marked<'a>(names: impl Iterator<Item = (&'a str, Option<u32>)>) -> Vec<String> {
    let mut taken = HashSet::new();
    let mark = |(at, (name, oid))| match oid {
        Some(oid) => format!("{name}{MARK}{at}{MARK}{oid}"),
        None if taken.insert(name) => String::from(name),
        None => format!("{name}{MARK}{at}"),
    };
    names.enumerate().map(mark).collect()
}

/// The columns as a client sees them.
pub(crate) fn unmarked(schema: &SchemaRef) -> SchemaRef {
    if !schema.fields().iter().any(|field| field.name().contains(MARK)) {
        return schema.clone();
    }
    let unmark = |field: &FieldRef| {
        let mut parts = field.name().split(MARK);
        let field = field.as_ref().clone().with_name(parts.next().unwrap_or_default());
        match parts.nth(1).filter(|oid| Label::SHOWN.iter().any(|it| it.oid().to_string() == *oid))
        {
            Some(oid) => field.with_metadata([(TYPE_OID.into(), oid.into())].into()),
            None => field,
        }
    };
    Arc::new(Schema::new(schema.fields().iter().map(unmark).collect::<Vec<_>>()))
}

/// The rows as a client sees them.
pub fn unmarked_rows(batch: RecordBatch) -> trefoil_model::Result<RecordBatch> {
    let schema = unmarked(batch.schema_ref());
    if Arc::ptr_eq(&schema, batch.schema_ref()) {
        return Ok(batch);
    }
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(schema, batch.columns().to_vec(), &options)
        .map_err(from_arrow)
}

/// The name of an expression without an alias. `subquery` is that of the last subquery in it.
pub(super) fn of(expr: &Expr, subquery: &str) -> String {
    own_name(expr, subquery).unwrap_or_else(|| last_resort(expr))
}

/// A name that an expression keeps through a cast.
fn own_name(expr: &Expr, subquery: &str) -> Option<String> {
    let name = match expr {
        Expr::Identifier(name) => return Some(folded(name)),
        Expr::Function(call) => return call.name.0.last()?.as_ident().map(folded),
        Expr::Nested(expr) | Expr::Cast { expr, .. } | Expr::Collate { expr, .. } => {
            return own_name(expr, subquery);
        }
        Expr::CompoundIdentifier(parts) => return parts.last().map(folded),
        Expr::CompoundFieldAccess { root, access_chain } => {
            return match access_chain.first() {
                Some(AccessExpr::Dot(column)) => own_name(column, subquery),
                _ => own_name(root, subquery),
            };
        }
        Expr::Case { else_result, .. } => return own_name(else_result.as_ref()?, subquery),
        Expr::Subquery(_) => subquery,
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
        Expr::BinaryOp { op: BinaryOperator::Overlaps, .. } => "overlaps",
        _ => return None,
    };
    Some(name.into())
}

fn last_resort(expr: &Expr) -> String {
    let ty = match expr {
        Expr::Nested(inner)
        | Expr::Collate { expr: inner, .. }
        | Expr::CompoundFieldAccess { root: inner, .. } => return last_resort(inner),
        Expr::Cast { data_type, .. } => data_type.to_string().to_lowercase(),
        Expr::TypedString(literal) => literal.data_type.to_string().to_lowercase(),
        Expr::Case { .. } => return "case".into(),
        Expr::Interval(_) => return "interval".into(),
        _ => return "?column?".into(),
    };
    if let Some(name) = trefoil_dialect::typing::short_name(&ty) {
        return name.into();
    }
    ty.trim_start_matches("pg_catalog.")
        .split(['(', '['])
        .next()
        .unwrap_or_default()
        .replace('"', "")
}

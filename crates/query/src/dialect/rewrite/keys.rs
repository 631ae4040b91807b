//! Sort keys that leave no tie between rows that differ.

use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, SortExpr};

use super::{floats, unaliased};
use crate::dialect::scalar::float::RANK;

/// The same keys, with floats in PostgreSQL's order.
pub fn canonical(keys: Vec<SortExpr>, schema: &DFSchema) -> Result<Vec<SortExpr>> {
    keys.into_iter()
        .map(|key| Ok(SortExpr { expr: floats::canonical(unaliased(key.expr), schema)?, ..key }))
        .collect()
}

/// Adds a key for each of `values` that is not a key already: ascending, with nulls last.
///
/// Floats go by their rank, which tells -0 from 0 and one NaN from another, as a client can.
pub fn break_ties(
    keys: &mut Vec<SortExpr>,
    values: impl IntoIterator<Item = Expr>,
    schema: &DFSchema,
) -> Result<()> {
    for value in values {
        let value = unaliased(value);
        if matches!(value, Expr::Literal(..)) || value.get_type(schema)?.is_null() {
            continue;
        }
        let key = if floats::is_raw(&value, schema)? { RANK.call(vec![value]) } else { value };
        if keys.iter().all(|existing| existing.expr != key) {
            keys.push(key.sort(true, false));
        }
    }
    Ok(())
}

pub fn columns(schema: &DFSchema) -> impl Iterator<Item = Expr> {
    schema.columns().into_iter().map(Expr::Column)
}

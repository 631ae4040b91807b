//! Sort keys that leave no tie between rows that differ.

use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, SortExpr};

use super::expressions::unaliased;
use super::floats;
use crate::scalar::float::RANK;
use crate::scalar::nested::BYTES;

/// The same keys, with floats in PostgreSQL's order.
pub fn canonical(keys: Vec<SortExpr>, schema: &DFSchema) -> Result<Vec<SortExpr>> {
    keys.into_iter()
        .map(|key| {
            let expr = flat(floats::canonical(unaliased(key.expr), schema)?, schema)?;
            Ok(SortExpr { expr, ..key })
        })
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
        let ty = value.get_type(schema)?;
        if floats::has_spellings(&ty) {
            let key = flat(floats::canonical(value.clone(), schema)?, schema)?;
            keys.extend(keys.iter().all(|it| it.expr != key).then(|| key.sort(true, false)));
        }
        let key = if ty.is_floating() && floats::is_raw(&value, schema)? {
            RANK.call(vec![value])
        } else {
            flat(value, schema)?
        };
        if keys.iter().all(|existing| existing.expr != key) {
            keys.push(key.sort(true, false));
        }
    }
    Ok(())
}

fn flat(key: Expr, schema: &DFSchema) -> Result<Expr> {
    Ok(if key.get_type(schema)?.is_nested() { BYTES.call(vec![key]) } else { key })
}

pub fn columns(schema: &DFSchema) -> impl Iterator<Item = Expr> {
    schema.columns().into_iter().map(Expr::Column)
}

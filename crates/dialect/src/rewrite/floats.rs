//! Makes floats compare as in PostgreSQL: -0 equals 0, and all NaNs are equal and above infinity.
//!
//! Intervals and numerics also have several forms of one value, and are made canonical in the same places.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, JoinConstraint, Result, ScalarValue};
use datafusion::logical_expr::{
    BinaryExpr, Case, Expr, ExprSchemable, Join, LogicalPlan, Operator, Projection,
};

use super::expressions::keeping_name;
use crate::scalar::epoch::EPOCH_BUCKET;
use crate::scalar::float::CANONICAL;

/// Whether values of a type can be equal although they are shown differently, as 1.0 and 1.00 are.
pub fn has_spellings(ty: &DataType) -> bool {
    match ty {
        DataType::List(item) => can_be_raw(item.data_type()),
        _ => matches!(ty, DataType::Interval(_) | DataType::LargeBinary),
    }
}

/// Whether an expression could have other bits than a value that it equals, as -0 or an unusual NaN has.
pub fn is_raw(expr: &Expr, schema: &DFSchema) -> Result<bool> {
    Ok(match expr {
        Expr::Alias(alias) => is_raw(&alias.expr, schema)?,
        Expr::Literal(ScalarValue::Float64(Some(value)), _) => {
            trefoil_exact::canonical(*value).to_bits() != value.to_bits()
        }
        Expr::Cast(cast) if cast.field.data_type().is_floating() => {
            !cast.expr.get_type(schema)?.is_integer()
        }
        Expr::ScalarFunction(call)
            if [CANONICAL.name(), EPOCH_BUCKET.name(), "date_part", "extract"]
                .contains(&call.name()) =>
        {
            false
        }
        _ => can_be_raw(&expr.get_type(schema)?),
    })
}

/// Whether values of a type can be equal although their bits differ.
pub fn can_be_raw(ty: &DataType) -> bool {
    ty.is_floating() || has_spellings(ty)
}

/// An expression that has the same bits wherever SQL calls the values of this one equal.
pub fn canonical(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    Ok(wrap(expr, schema)?.data)
}

fn wrap(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    Ok(match is_raw(&expr, schema)? {
        true => Transformed::yes(CANONICAL.call(vec![expr])),
        false => Transformed::no(expr),
    })
}

/// As [`canonical`], for an expression that is one of a node's columns.
pub fn canonical_column(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    match is_raw(&expr, schema)? {
        true => keeping_name(expr, |expr| Ok(CANONICAL.call(vec![expr]))),
        false => Ok(expr),
    }
}

/// The same plan with every float column made canonical.
pub fn canonical_columns(plan: Arc<LogicalPlan>) -> Result<Arc<LogicalPlan>> {
    let schema = plan.schema();
    let has_floats = schema.fields().iter().any(|field| can_be_raw(field.data_type()));
    if !has_floats {
        return Ok(plan);
    }
    let columns =
        schema.columns().into_iter().map(|column| canonical_column(column.into(), schema));
    let columns = columns.collect::<Result<_>>()?;
    Ok(Arc::new(LogicalPlan::Projection(Projection::try_new(columns, plan)?)))
}

/// Makes the operands canonical, if the expression is a comparison.
pub fn comparison(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    use Operator::*;
    let subquery = match &mut expr {
        // The optimiser can lift this out of a subquery's aggregate only while the column is bare.
        Expr::BinaryExpr(BinaryExpr { left, op: Eq, right })
            if is_correlation(left, right) || is_correlation(right, left) =>
        {
            return Ok(Transformed::no(expr));
        }
        Expr::Case(Case { expr: Some(operand), when_then_expr, .. }) => {
            let mut transformed = false;
            for side in when_then_expr.iter_mut().map(|branch| &mut branch.0).chain([operand]) {
                let wrapped = wrap(std::mem::take(side), schema)?;
                (**side, transformed) = (wrapped.data, transformed || wrapped.transformed);
            }
            return Ok(Transformed::new_transformed(expr, transformed));
        }
        Expr::BinaryExpr(BinaryExpr {
            op: Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom,
            ..
        })
        | Expr::Between(_)
        | Expr::InList(_) => None,
        Expr::InSubquery(test) => Some(&mut test.subquery.subquery),
        Expr::SetComparison(test) => Some(&mut test.subquery.subquery),
        _ => return Ok(Transformed::no(expr)),
    };
    let mut transformed = false;
    if let Some(subquery) = subquery {
        *subquery = canonical_columns(Arc::clone(subquery))?;
        transformed = true;
    }
    let mut result = expr.map_children(|operand| wrap(operand, schema))?;
    result.transformed |= transformed;
    Ok(result)
}

fn is_correlation(inner: &Expr, outer: &Expr) -> bool {
    matches!(inner, Expr::Column(_)) && outer.contains_outer()
}

/// Makes the keys of `USING`, `INTERSECT` and `EXCEPT` canonical. Those of `ON` are comparisons.
pub fn join(mut join: Join) -> Result<LogicalPlan> {
    for (left, right) in &mut join.on {
        for (key, side) in [(left, &join.left), (right, &join.right)] {
            if is_raw(key, side.schema())? {
                *key = CANONICAL.call(vec![key.clone()]);
                // `USING` is for bare columns, and has done its work of resolving names.
                join.join_constraint = JoinConstraint::On;
            }
        }
    }
    Ok(LogicalPlan::Join(join))
}

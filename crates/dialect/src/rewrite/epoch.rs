//! Finds the time buckets that dashboards write as `floor(extract(epoch from time) / n) * n`.

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, cast, lit};

use super::expressions::constant;
use crate::called;
use crate::scalar::epoch::{EPOCH_BUCKET, MAX_SECONDS};
use crate::typing::blanks;

pub fn bucket(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let found = operands(&expr, "*")
        .and_then(|(left, right)| parts(left, right).or_else(|| parts(right, left)));
    if let Some((time, seconds)) = found
        && let DataType::Timestamp(TimeUnit::Microsecond, _) = time.get_type(schema)?
    {
        return Ok(Transformed::yes(EPOCH_BUCKET.call(vec![time.clone(), seconds])));
    }
    Ok(Transformed::no(expr))
}

/// The time and the width, if these are the two factors of a bucket.
fn parts<'a>(floor: &'a Expr, factor: &Expr) -> Option<(&'a Expr, Expr)> {
    let (epoch, divisor) = operands(arguments(floor, "floor")?.first()?, "/")?;
    let [part, time] = arguments(epoch, "extract").or(arguments(epoch, "date_part"))? else {
        return None;
    };
    let is_epoch = constant(part)?.try_as_str()??.eq_ignore_ascii_case("epoch");
    let width = seconds(divisor)?;
    (is_epoch && seconds(factor)? == width).then_some((time, width))
}

fn seconds(expr: &Expr) -> Option<Expr> {
    if let Expr::Cast(blank) = expr
        && *blank.field.data_type() == DataType::Float64
        && blanks::is_width(&blank.expr)
    {
        return Some(cast((*blank.expr).clone(), DataType::Int64));
    }
    let ScalarValue::Float64(Some(seconds)) = constant(expr)? else { return None };
    (seconds.fract() == 0.0 && (1.0..=MAX_SECONDS as f64).contains(&seconds))
        .then(|| lit(seconds as i64))
}

fn operands<'a>(expr: &'a Expr, operator: &str) -> Option<(&'a Expr, &'a Expr)> {
    let [left, right] = arguments(expr, operator)? else { return None };
    Some((left, right))
}

fn arguments<'a>(expr: &'a Expr, function: &str) -> Option<&'a [Expr]> {
    // A decimal that the query casts to a double is the same number.
    let expr = match expr {
        Expr::Cast(cast) if *cast.field.data_type() == DataType::Float64 => &cast.expr,
        other => other,
    };
    called(expr).filter(|(name, _)| *name == function).map(|(_, arguments)| arguments)
}

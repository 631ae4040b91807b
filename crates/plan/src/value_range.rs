//! From a condition on a value to a [`ValueRange`], which lets a replica pass over minutes and rows.
//!
//! A value range may be wider than its condition, which is checked again. So it takes in its own ends, and
//! both zeros.

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use trefoil_dialect::CANONICAL;
use trefoil_exact::rank;
use trefoil_model::{ColumnRole, ColumnType, Table, ValueRange};

/// The value range of a predicate that compares a value with a constant.
pub(super) fn of(table: &Table, predicate: &Expr) -> Option<ValueRange> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = predicate else { return None };
    let column = match &**left {
        Expr::ScalarFunction(call) if call.func == *CANONICAL => &call.args[0],
        other => other,
    };
    // A `real` is compared with most constants as a double, and a time outside the key is stored as an integer.
    let keeps_order = |ty: &DataType| {
        matches!(ty, DataType::Float64 | DataType::Timestamp(TimeUnit::Microsecond, _))
    };
    let column = match column {
        Expr::Cast(cast) if keeps_order(cast.field.data_type()) => cast.expr.try_as_col()?,
        other => other.try_as_col()?,
    };
    let column = table.column(&column.name)?;
    let ColumnRole::Value(value) = table.role(column) else { return None };
    let (least, greatest) = keys_equal_to(table.columns[column].ty, right.as_literal()?)?;
    Some(match op {
        Operator::Eq => ValueRange { value, least, greatest },
        Operator::Gt | Operator::GtEq => ValueRange { value, least, greatest: i64::MAX },
        Operator::Lt | Operator::LtEq => ValueRange { value, least: i64::MIN, greatest },
        _ => return None,
    })
}

fn keys_equal_to(ty: ColumnType, constant: &ScalarValue) -> Option<(i64, i64)> {
    let float = match (ty, constant) {
        (ColumnType::Float32 | ColumnType::Float64, &ScalarValue::Float64(Some(float))) => float,
        (ColumnType::Float32, &ScalarValue::Float32(Some(float))) => float.into(),
        (
            ColumnType::Int64,
            &ScalarValue::Int64(Some(integer))
            | &ScalarValue::TimestampMicrosecond(Some(integer), _),
        ) => return Some((integer, integer)),
        (ColumnType::Int32, &ScalarValue::Int32(Some(it))) => return Some((it.into(), it.into())),
        _ => return None,
    };
    match float {
        0.0 => Some((rank(-0.0), rank(0.0))),
        _ => (!float.is_nan()).then(|| (rank(float), rank(float))),
    }
}

//! `INTERSECT ALL` and `EXCEPT ALL`, which DataFusion plans without counting the copies of a row.
//!
//! It makes them a semi-join or an anti-join on all columns. Numbering the copies of each row on
//! both sides, and joining on that number too, pairs the copies off one to one.

use std::sync::Arc;

use datafusion::common::{Column, JoinType, NullEquality, Result};
use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Distinct, Expr, Join, LogicalPlan, Projection, Window};

use super::{floats, keys};

/// Whether a join was made for one of the two. Without `ALL`, its left side is made distinct.
pub fn is_set_operation_with_all(join: &Join) -> bool {
    matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti)
        && join.null_equality == NullEquality::NullEqualsNull
        && !matches!(*join.left, LogicalPlan::Distinct(Distinct::All(_)))
}

pub fn count_copies(join: Join) -> Result<LogicalPlan> {
    let (left, left_copy) = number_copies(join.left, "__left_copy")?;
    let (right, right_copy) = number_copies(join.right, "__right_copy")?;
    let on = join.on.into_iter().chain([(left_copy, right_copy)]).collect();
    let schema = Arc::clone(left.schema());
    let numbered = LogicalPlan::Join(Join { left, right, on, schema, ..join });
    let columns = keys::columns(&join.schema).collect();
    Ok(LogicalPlan::Projection(Projection::try_new(columns, Arc::new(numbered))?))
}

fn number_copies(side: Arc<LogicalPlan>, name: &str) -> Result<(Arc<LogicalPlan>, Expr)> {
    let side = floats::canonical_columns(side)?;
    let mut number = WindowFunction::new(row_number_udwf(), Vec::new());
    number.params.partition_by = keys::columns(side.schema()).collect();
    let window = Window::try_new(vec![Expr::from(number).alias(name)], side)?;
    Ok((Arc::new(LogicalPlan::Window(window)), Column::from_name(name).into()))
}

//! `INTERSECT ALL` and `EXCEPT ALL`, which DataFusion plans without counting the copies of a row.
//!
//! It makes them a semi-join or an anti-join on all columns. Numbering the copies of each row on
//! both sides, and joining on that number too, pairs the copies off one to one.

use std::sync::Arc;

use arrow::datatypes::FieldRef;
use datafusion::common::{Column, JoinType, NullEquality, Result};
use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Expr, Join, LogicalPlan, Projection, Window};

use super::{floats, keys};
use crate::scalar::nested::BYTES;

/// Whether a join was made for one of the two, and its left side may have copies of a row.
/// Without `ALL`, that side is grouped by all its columns.
pub fn is_set_operation_with_all(join: &Join) -> bool {
    matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti)
        && join.null_equality == NullEquality::NullEqualsNull
        && !matches!(&*join.left, LogicalPlan::Aggregate(groups) if groups.aggr_expr.is_empty())
}

pub fn count_copies(join: Join) -> Result<LogicalPlan> {
    let (left, left_copy) = number_copies(join.left, "__left_copy")?;
    let (right, right_copy) = number_copies(join.right, "__right_copy")?;
    let on = join.on.into_iter().chain([(left_copy, right_copy)]).collect();
    let schema = Arc::clone(left.schema());
    let numbered = floats::join(Join { left, right, on, schema, ..join })?;
    // A float is shown in its canonical form, and a numeric or an interval as the query gave it.
    let shown = |(column, field): (Expr, &FieldRef)| match field.data_type().is_floating() {
        true => floats::canonical_column(column, &join.schema),
        false => Ok(column),
    };
    let columns = keys::columns(&join.schema).zip(join.schema.fields()).map(shown);
    let columns = columns.collect::<Result<_>>()?;
    Ok(LogicalPlan::Projection(Projection::try_new(columns, Arc::new(numbered))?))
}

/// Copies that are spelt differently, as 1.0 and 1.00 are, are numbered in the order of their spellings.
fn number_copies(side: Arc<LogicalPlan>, name: &str) -> Result<(Arc<LogicalPlan>, Expr)> {
    let schema = Arc::clone(side.schema());
    let mut number = WindowFunction::new(row_number_udwf(), Vec::new());
    let mut columns: Vec<_> = keys::columns(&schema).collect();
    for (at, (column, field)) in keys::columns(&schema).zip(schema.fields()).enumerate() {
        if floats::has_spellings(field.data_type()) {
            let spelling = format!("{name}_spelling_{at}");
            columns.push(BYTES.call(vec![column.clone()]).alias(&spelling));
            number.params.order_by.push(Expr::from(Column::from_name(spelling)).sort(true, false));
        }
        number.params.partition_by.push(match floats::is_raw(&column, &schema)? {
            true => {
                let key = format!("{name}_key_{at}");
                columns.push(floats::canonical(column, &schema)?.alias(&key));
                Column::from_name(key).into()
            }
            false => column,
        });
    }
    let side = Arc::new(LogicalPlan::Projection(Projection::try_new(columns, side)?));
    let window = Window::try_new(vec![Expr::from(number).alias(name)], side)?;
    Ok((Arc::new(LogicalPlan::Window(window)), Column::from_name(name).into()))
}

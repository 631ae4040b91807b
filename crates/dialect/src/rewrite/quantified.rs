//! `x > ALL (SELECT ...)` and `x > ANY (SELECT ...)`.
//!
//! DataFusion moves the comparison into the subquery, and then lifts it out again into a join. If
//! both sides are called `t.x`, it ends up comparing the column with itself.

use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Expr, LogicalPlan, SubqueryAlias};

/// Gives the subquery another name, if its column has the same as one on the other side.
pub fn rename_subquery(mut expr: Expr) -> Result<Transformed<Expr>> {
    let Expr::SetComparison(test) = &mut expr else { return Ok(Transformed::no(expr)) };
    let compared = Column::from(test.subquery.subquery.schema().qualified_field(0));
    if !test.expr.column_refs().contains(&compared) {
        return Ok(Transformed::no(expr));
    }
    let renamed = SubqueryAlias::try_new(Arc::clone(&test.subquery.subquery), "__quantified")?;
    test.subquery.subquery = Arc::new(LogicalPlan::SubqueryAlias(renamed));
    Ok(Transformed::yes(expr))
}

//! Puts the constant of a comparison on the right.
//!
//! When DataFusion merges the conditions on one column, it takes `'a' = x` and `x = 'a'` for two
//! different values, and so for a contradiction.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

pub fn constant_last(mut expr: Expr) -> Transformed<Expr> {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    if let Expr::BinaryExpr(BinaryExpr {
        left,
        op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq),
        right,
    }) = &mut expr
        && !reads_a_row(left)
        && reads_a_row(right)
        && let Some(swapped) = op.swap()
    {
        std::mem::swap(left, right);
        *op = swapped;
        return Transformed::yes(expr);
    }
    Transformed::no(expr)
}

fn reads_a_row(expr: &Expr) -> bool {
    let reads = |expr: &Expr| {
        Ok(matches!(
            expr,
            Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::ScalarSubquery(_)
        ))
    };
    !matches!(expr.exists(reads), Ok(false))
}

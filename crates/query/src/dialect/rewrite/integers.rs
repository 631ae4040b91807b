//! Makes integer `+`, `-` and `*` fail when they overflow, as in PostgreSQL.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, cast, lit};
use datafusion::sql::sqlparser::ast::BinaryOperator;

use crate::dialect::scalar::integer::{ADD, MULTIPLY, SUBTRACT};

pub fn checked(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let integer = |operand: &Expr| operand.get_type(schema).ok().filter(DataType::is_integer);
    Ok(match expr {
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: op @ (Operator::Plus | Operator::Minus | Operator::Multiply),
            right,
        }) if integer(&right).is_some_and(|ty| integer(&left) == Some(ty)) => {
            let function = match op {
                Operator::Plus => &ADD,
                Operator::Minus => &SUBTRACT,
                _ => &MULTIPLY,
            };
            Transformed::yes(function.call(vec![*left, *right]))
        }
        Expr::Negative(operand) if integer(&operand).is_some() => {
            let zero = lit(ScalarValue::new_zero(&operand.get_type(schema)?)?);
            Transformed::yes(SUBTRACT.call(vec![zero, *operand]))
        }
        other => Transformed::no(other),
    })
}

/// Lets the difference of two row numbers or ranks be negative. DataFusion's have no sign.
#[derive(Debug)]
pub struct SignedDifference;

impl ExprPlanner for SignedDifference {
    fn plan_binary_op(
        &self,
        mut expr: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        let is_unsigned = |it: &Expr| it.get_type(schema).is_ok_and(|ty| ty.is_unsigned_integer());
        if expr.op == BinaryOperator::Minus && is_unsigned(&expr.right) && is_unsigned(&expr.left) {
            expr.left = cast(expr.left, DataType::Int64);
            expr.right = cast(expr.right, DataType::Int64);
        }
        Ok(PlannerResult::Original(expr))
    }
}

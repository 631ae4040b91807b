//! Keeps `IN` lists out of the reach of a simplification that forgets nulls.
//!
//! DataFusion joins two lists over one operand as if they were sets: `x IN (1, 2) AND x IN (3, 4)`
//! becomes `false`. That is right only if the items are constants, none of them is null, and `x` is
//! not null either. So other items are taken out of a list, and tests of an `x` that may be null are
//! hidden while the simplifier runs. It makes lists of equalities and brings lists together as it
//! folds constants, so the query's text does not tell which tests it will join.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::Operator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, LogicalPlan, ScalarUDF, Volatility, create_udf,
};

use super::expressions::constant;
use super::rule::{Inner, Rewritten};

/// Gives its argument. It is in a plan only while the simplifier runs.
static HIDDEN: LazyLock<ScalarUDF> = LazyLock::new(|| {
    let same = Arc::new(|arguments: &[ColumnarValue]| Ok(arguments[0].clone()));
    let test = DataType::Boolean;
    create_udf("trefoil_hidden", vec![test.clone()], test, Volatility::Immutable, same)
});

/// DataFusion's simplifier, which is not shown the tests that it could join wrongly.
pub(super) fn simplify_with_nulls(plan: LogicalPlan, simplify: Inner) -> Rewritten {
    let hidden = hide_tests(plan)?;
    let simplified = simplify(hidden.data)?;
    if !hidden.transformed {
        return Ok(simplified);
    }
    simplified.data.map_expressions(|expr| {
        expr.transform_up(|part| match part {
            Expr::ScalarFunction(mut call) if *call.func == *HIDDEN => {
                Ok(Transformed::yes(call.args.remove(0)))
            }
            other => Ok(Transformed::no(other)),
        })
    })
}

fn hide_tests(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let has_joined_tests = plan.apply_expressions(|expr| {
        expr.apply(|part| {
            Ok(if joins_tests(part) {
                TreeNodeRecursion::Stop
            } else {
                TreeNodeRecursion::Continue
            })
        })
    })?;
    if has_joined_tests != TreeNodeRecursion::Stop {
        return Ok(Transformed::no(plan));
    }
    let schema = match &plan {
        LogicalPlan::TableScan(scan) => {
            DFSchema::try_from_qualified_schema(scan.table_name.clone(), &scan.source.schema())?
        }
        other => merge_schema(&other.inputs()),
    };
    let names = NamePreserver::new(&plan);
    let hide = |expr: Expr| {
        let mut tests = 0;
        expr.apply(|part| {
            tests += usize::from(tests_nullable(part, &schema));
            Ok(TreeNodeRecursion::Continue)
        })?;
        if tests < 2 {
            return Ok(Transformed::no(expr));
        }
        let name = names.save(&expr);
        let hidden = expr.transform_up(|part| match tests_nullable(&part, &schema) {
            true => Ok(Transformed::yes(HIDDEN.call(vec![part]))),
            false => Ok(Transformed::no(part)),
        })?;
        Ok(hidden.update_data(|expr| name.restore(expr)))
    };
    plan.map_expressions(|expr| match expr {
        Expr::GroupingSet(_) => expr.map_children(hide),
        _ => hide(expr),
    })
}

/// Whether an expression joins tests, or may be simplified to one that does.
fn joins_tests(expr: &Expr) -> bool {
    matches!(expr, Expr::Case(_) | Expr::BinaryExpr(BinaryExpr { op: And | Or, .. }))
}

/// Whether it is a test that may end up in a list, of a value that may be null.
fn tests_nullable(test: &Expr, schema: &DFSchema) -> bool {
    let may_be_null = |it: &Expr| it.any_column_refs() && it.nullable(schema).unwrap_or(true);
    match test {
        // In a cached plan, a parameter or a subquery's value is not yet known to be a null.
        Expr::InList(list) => list.expr.nullable(schema).unwrap_or(true),
        Expr::Like(like) => may_be_null(&like.expr),
        Expr::BinaryExpr(BinaryExpr { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }) => {
            may_be_null(left) || may_be_null(right)
        }
        _ => false,
    }
}

pub fn only_constants(expr: Expr) -> Transformed<Expr> {
    match expr {
        Expr::InList(list) if !list.list.iter().all(is_known) && !list.expr.is_volatile() => {
            Transformed::yes(split(list))
        }
        _ => Transformed::no(expr),
    }
}

fn is_known(item: &Expr) -> bool {
    constant(item).is_some_and(|value| !value.is_null())
}

/// `x IN (1, 2, y)` as `x IN (1, 2) OR x = y`.
fn split(InList { expr, list, negated }: InList) -> Expr {
    let (known, others): (Vec<_>, Vec<_>) = list.into_iter().partition(is_known);
    let mut tests: Vec<_> = others.into_iter().map(|item| (*expr).clone().eq(item)).collect();
    if !known.is_empty() {
        tests.push(expr.in_list(known, false));
    }
    let any = any_of(tests);
    if negated { !any } else { any }
}

/// A balanced tree, since a list can be far longer than an expression may be deep.
fn any_of(mut tests: Vec<Expr>) -> Expr {
    match tests.len() {
        1 => tests.swap_remove(0),
        count => {
            let second_half = tests.split_off(count / 2);
            any_of(tests).or(any_of(second_half))
        }
    }
}

//! Keeps `IN` lists out of the reach of a simplification that forgets nulls.
//!
//! DataFusion joins two lists over one operand as if they were sets: `x IN (1, 2) AND x IN (3, 4)`
//! becomes `false`. That is right only if the items are constants, none of them is null, and `x` is
//! not null either. So other items are taken out of a list, and a null `x` is dealt with first.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, when};

use super::constant;

pub fn protect(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    match expr {
        Expr::InList(list) if !list.list.iter().all(is_known) && !list.expr.is_volatile() => {
            Ok(Transformed::yes(split(list)))
        }
        Expr::BinaryExpr(BinaryExpr { ref left, op: Operator::And | Operator::Or, ref right })
            if is_list(left) && is_list(right) =>
        {
            match operand(&expr) {
                Some(operand) if operand.nullable(schema)? && !operand.is_volatile() => {
                    when(operand.clone().is_not_null(), expr).end().map(Transformed::yes)
                }
                _ => Ok(Transformed::no(expr)),
            }
        }
        _ => Ok(Transformed::no(expr)),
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

/// Whether the optimiser might make a list of a test.
fn is_list(test: &Expr) -> bool {
    match test {
        Expr::Not(inner) => is_list(inner),
        Expr::BinaryExpr(BinaryExpr { op, .. }) => matches!(op, Operator::And | Operator::Or),
        _ => matches!(test, Expr::InList(_)),
    }
}

/// The one operand of all the lists and equalities in a test, which is null whenever that is.
fn operand(test: &Expr) -> Option<&Expr> {
    match test {
        Expr::Not(inner) => operand(inner),
        Expr::InList(list) => Some(&list.expr),
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
            Operator::And | Operator::Or => operand(left).filter(|&x| operand(right) == Some(x)),
            Operator::Eq | Operator::NotEq => Some(if is_known(left) { right } else { left }),
            _ => None,
        },
        _ => None,
    }
}

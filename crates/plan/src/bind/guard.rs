//! Keeps a correlated subquery from failing for the rows that a `CASE`, `AND` or `OR` leads past it.
//!
//! The subquery becomes a join, which is computed before the `CASE` is. So one that can fail is given
//! a *guard*: the condition for a row to reach it. Only the rows that meet it ask for a value.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{
    BinaryExpr, Case, Expr, LogicalPlan, Operator, binary_expr, cast, lit, when,
};
use trefoil_dialect::called;

use super::Binder;
use super::subquery::{outcomes_of_any, split};

/// The way to a part of an expression.
#[derive(Default)]
struct Path {
    /// The conditions on the way, each with whether it must be true, or else anything but true.
    turns: Vec<(Expr, bool)>,
    /// The subqueries that every row on this way has needed already, and the columns that hold them.
    computed: Vec<(Column, Column)>,
}

impl Path {
    /// Notes a condition on the way, but for any parts that call `random()`, which a guard would draw again.
    fn turn(&mut self, condition: &Expr, is_taken: bool) {
        let parts = split_binary(condition, if is_taken { Operator::And } else { Operator::Or });
        let parts = parts.into_iter().filter(|it| !it.is_volatile());
        self.turns.extend(parts.map(|it| (it.clone(), is_taken)));
    }

    /// A `CASE` of integers, whose conditions the optimiser leaves in their order.
    fn guard(&self) -> Option<Expr> {
        let stop = |(condition, is_taken): &(Expr, bool)| {
            let stops = if *is_taken { condition.clone().is_not_true() } else { condition.clone() };
            (Box::new(stops), Box::new(lit(0i32)))
        };
        let case = Case::new(None, self.turns.iter().map(stop).collect(), Some(lit(1i32).into()));
        (!self.turns.is_empty()).then(|| cast(Expr::Case(case), DataType::Boolean))
    }
}

fn can_fail(expr: &Expr) -> bool {
    super::contains(expr, |it| matches!(it, Expr::ScalarFunction(_)) && !super::is_constant(it))
}

/// Whether a plan has a call that can fail in a select list or an aggregate.
pub(super) fn computes(plan: &LogicalPlan) -> Result<bool> {
    plan.exists(|node| {
        let is_list = matches!(node, LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_));
        Ok(is_list && node.expressions().iter().any(can_fail))
    })
}

/// A test that is made only for the rows that meet a guard, and is null for the others.
fn only_if(guard: Expr, test: Expr) -> Result<Expr> {
    Ok(cast(when(guard, cast(test, DataType::Int32)).end()?, DataType::Boolean))
}

/// A guard that lets more rows pass, since it has only those of its conditions that are `usable`.
pub(super) fn weakened(guard: Expr, usable: impl Fn(&Expr) -> bool) -> Option<Expr> {
    let Expr::Cast(outer) = guard else { return None };
    let Expr::Case(mut case) = *outer.expr else { return None };
    // A later condition may fail for the rows that an earlier one stops.
    let mut unprotected = Vec::new();
    case.when_then_expr.retain(|(stops, _)| {
        let columns = Vec::from_iter(stops.column_refs().into_iter().cloned());
        let is_kept = usable(stops)
            && !(can_fail(stops) && columns.iter().any(|it| unprotected.contains(it)));
        unprotected.extend(columns.into_iter().filter(|_| !is_kept));
        is_kept
    });
    (!case.when_then_expr.is_empty()).then(|| cast(Expr::Case(case), DataType::Boolean))
}

/// A join's condition, whose calls are made only for the rows that meet a guard. `is_outer` says whether
/// a part of it uses only those rows. An equality stays one, so that it can be the join's key, as it can
/// also if every branch of an `OR` has it.
pub(super) fn behind(
    guard: &Expr,
    condition: &Expr,
    is_outer: &impl Fn(&Expr) -> bool,
) -> Result<Expr> {
    let is_mixed = |side: &Expr| {
        can_fail(side)
            && !is_outer(side)
            && super::contains(side, |it| matches!(it, Expr::Column(_)) && is_outer(it))
    };
    match condition {
        _ if !can_fail(condition) => Ok(condition.clone()),
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) => {
            Ok(binary_expr(behind(guard, left, is_outer)?, *op, behind(guard, right, is_outer)?))
        }
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: op @ (Operator::Eq | Operator::IsNotDistinctFrom),
            right,
        }) if is_outer(left) != is_outer(right) && !is_mixed(left) && !is_mixed(right) => {
            let side = |side: &Expr| match can_fail(side) && is_outer(side) {
                true => when(guard.clone(), side.clone()).end(),
                false => Ok(side.clone()),
            };
            Ok(binary_expr(side(left)?, *op, side(right)?))
        }
        _ => only_if(guard.clone(), condition.clone()),
    }
}

impl Binder<'_> {
    /// Guards the subqueries of a `WHERE` or the like, in which null stops a row as false does.
    ///
    /// If rows are [kept](Self::keep) by it, its plain parts and its tests for a subquery's rows are
    /// applied first. They protect the others without a guard, but for columns of queries further out.
    pub(super) fn filter_with_guards(&mut self, condition: Expr, is_kept: bool) -> Result<Expr> {
        if !condition.column_refs().into_iter().any(|column| self.needs_guard(column)) {
            return Ok(condition);
        }
        self.guard_conjuncts(condition, is_kept, &mut Default::default())
    }

    /// The first path has only the earlier parts that are not applied first. The second has plain ones too.
    fn guard_conjuncts(
        &mut self,
        condition: Expr,
        is_kept: bool,
        paths: &mut [Path; 2],
    ) -> Result<Expr> {
        if let Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) = condition {
            let left = self.guard_conjuncts(*left, is_kept, paths)?;
            return Ok(left.and(self.guard_conjuncts(*right, is_kept, paths)?));
        }
        let needs_all =
            !is_kept || condition.column_refs().iter().any(|it| self.reaches_further_out(it));
        let condition = self.guard_along(condition, &mut paths[usize::from(needs_all)])?;
        let mut parts = Vec::new();
        split(condition.clone(), &mut parts);
        for part in parts.into_iter().filter(|it| !is_kept || self.as_test(it).is_none()) {
            let is_plain = !part.column_refs().iter().any(|it| self.is_subquery(it));
            paths[usize::from(is_plain)..].iter_mut().for_each(|path| path.turn(&part, true));
        }
        Ok(condition)
    }

    /// The same expression, with a guard on each subquery that needs one.
    pub(super) fn with_guards(&mut self, expr: Expr) -> Result<Expr> {
        if !expr.column_refs().into_iter().any(|column| self.needs_guard(column)) {
            return Ok(expr);
        }
        let guarded = self.guard_along(expr.clone(), &mut Path::default())?;
        self.inherit_meaning(&guarded, &expr);
        Ok(guarded)
    }

    fn guard_along(&mut self, expr: Expr, path: &mut Path) -> Result<Expr> {
        let is_coalesce = matches!(called(&expr), Some(("first_present", _)));
        // The optimiser would turn a `CASE` of booleans into `AND`s and `OR`s, which run on all rows.
        let is_test = matches!(expr, Expr::Case(_)) && self.type_of(&expr)? == DataType::Boolean;
        let held = |result: Expr| if is_test { cast(result, DataType::Int32) } else { result };
        match expr {
            Expr::Column(column) if self.needs_guard(&column) => {
                if let Some((_, holder)) = path.computed.iter().find(|it| it.0 == column) {
                    return Ok(holder.clone().into());
                }
                let holder = match path.guard() {
                    Some(guard) => self.guarded(&column, guard)?,
                    None => column.clone(),
                };
                path.computed.push((column, holder.clone()));
                Ok(holder.into())
            }
            // What an `IN` looks for is also tested for null, outside its subquery.
            _ if outcomes_of_any(&expr).is_some() => {
                let guard = path.guard().filter(|_| can_fail(&expr));
                let any =
                    expr.map_children(|it| self.guard_along(it, path).map(Transformed::yes))?.data;
                match guard {
                    Some(guard) => only_if(guard, any),
                    None => Ok(any),
                }
            }
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: op @ (Operator::And | Operator::Or),
                right,
            }) => {
                let left = self.guard_along(*left, path)?;
                let (turns, computed) = (path.turns.len(), path.computed.len());
                for test in split_binary(&left, op) {
                    let decides =
                        if op == Operator::Or { test.clone() } else { test.clone().is_false() };
                    path.turn(&decides, false);
                }
                let right = self.guard_along(*right, path)?;
                path.turns.truncate(turns);
                path.computed.truncate(computed);
                Ok(binary_expr(left, op, right))
            }
            // Only a `CASE` that draws has an operand.
            Expr::Case(Case { expr: operand, when_then_expr, else_expr })
                if operand.as_ref().is_none_or(|it| **it == lit(true)) =>
            {
                let (turns, mut branches) = (path.turns.len(), Vec::new());
                let mut for_every_row = None;
                for (when, then) in when_then_expr {
                    let when = self.guard_along(*when, path)?;
                    let computed = path.computed.len();
                    for_every_row.get_or_insert(computed);
                    let before = path.turns.len();
                    path.turn(&when, true);
                    let then = self.guard_along(*then, path)?;
                    path.turns.truncate(before);
                    path.turn(&when, false);
                    path.computed.truncate(computed);
                    branches.push((when.into(), held(then).into()));
                }
                let otherwise =
                    else_expr.map(|it| self.guard_along(*it, path).map(held)).transpose()?;
                path.turns.truncate(turns);
                path.computed.truncate(for_every_row.unwrap_or(0));
                let case = Expr::Case(Case::new(operand, branches, otherwise.map(Box::new)));
                Ok(if is_test { cast(case, DataType::Boolean) } else { case })
            }
            // A `coalesce` of what looked like plain columns.
            Expr::ScalarFunction(mut call) if is_coalesce => {
                let (turns, mut for_every_row) = (path.turns.len(), None);
                for argument in &mut call.args {
                    *argument = self.guard_along(std::mem::take(argument), path)?;
                    for_every_row.get_or_insert(path.computed.len());
                    path.turn(&argument.clone().is_not_null(), false);
                }
                path.turns.truncate(turns);
                path.computed.truncate(for_every_row.unwrap_or(0));
                Ok(Expr::ScalarFunction(call))
            }
            _ => Ok(expr.map_children(|it| self.guard_along(it, path).map(Transformed::yes))?.data),
        }
    }
}

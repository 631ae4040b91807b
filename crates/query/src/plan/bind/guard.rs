//! Keeps a correlated subquery from failing for the rows that a `CASE` leads past it.
//!
//! The subquery becomes a join, which is computed before the `CASE` is. So one that can fail is given
//! a *guard*: the condition for a row to reach it. Only the rows that meet it ask for a value.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Case, Expr, cast, lit};

use super::Binder;
use crate::dialect::called;

/// The way to a part of an expression.
#[derive(Default)]
struct Path {
    /// The conditions on the way, each with whether it must be true, or else anything but true.
    turns: Vec<(Expr, bool)>,
    /// The subqueries that every row on this way has needed already, and the columns that hold them.
    computed: Vec<(Column, Column)>,
}

impl Path {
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

impl Binder<'_> {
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
            Expr::Case(Case { expr: None, when_then_expr, else_expr }) => {
                let (turns, mut branches) = (path.turns.len(), Vec::new());
                let mut for_every_row = None;
                for (when, then) in when_then_expr {
                    let when = self.guard_along(*when, path)?;
                    let computed = path.computed.len();
                    for_every_row.get_or_insert(computed);
                    path.turns.push((when.clone(), true));
                    let then = self.guard_along(*then, path)?;
                    path.turns.pop();
                    path.turns.push((when.clone(), false));
                    path.computed.truncate(computed);
                    branches.push((when.into(), held(then).into()));
                }
                let otherwise =
                    else_expr.map(|it| self.guard_along(*it, path).map(held)).transpose()?;
                path.turns.truncate(turns);
                path.computed.truncate(for_every_row.unwrap_or(0));
                let case = Expr::Case(Case::new(None, branches, otherwise.map(Box::new)));
                Ok(if is_test { cast(case, DataType::Boolean) } else { case })
            }
            // A `coalesce` of what looked like plain columns.
            Expr::ScalarFunction(mut call) if is_coalesce => {
                let (turns, mut for_every_row) = (path.turns.len(), None);
                for argument in &mut call.args {
                    *argument = self.guard_along(std::mem::take(argument), path)?;
                    for_every_row.get_or_insert(path.computed.len());
                    path.turns.push((argument.clone().is_not_null(), false));
                }
                path.turns.truncate(turns);
                path.computed.truncate(for_every_row.unwrap_or(0));
                Ok(Expr::ScalarFunction(call))
            }
            // Only a `CASE` that draws has an operand, and a guard would draw again.
            Expr::Case(_) => Ok(expr),
            _ => Ok(expr.map_children(|it| self.guard_along(it, path).map(Transformed::yes))?.data),
        }
    }
}

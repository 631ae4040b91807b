//! The names that one `SELECT` makes visible, and the calls in it that are not made row by row.

use sqlparser::ast::Expr;
use trefoil_model::{ErrorKind, Result};
use trefoil_scalar::Type;

use super::aggregate::{Aggregate, Window};
use super::{Binder, Compute, Cursor, Origin, Scalar};
use crate::Value;
use crate::types::Ty;

/// A column of an item in a `FROM` clause.
#[derive(Clone)]
pub(super) struct Visible {
    pub table: String,
    pub name: String,
    pub ty: Ty,
    pub cursor: Cursor,
    pub at: usize,
    /// Whether `USING` has merged it into another, so that only its qualified name finds it.
    pub is_merged: bool,
}

/// Calls whose results are put in a row of their own, from which the expressions around them read.
pub(super) struct Hoisted<T> {
    pub cursor: Cursor,
    pub calls: Vec<T>,
}

impl<T> Hoisted<T> {
    pub fn add(&mut self, call: T, ty: Ty) -> Scalar {
        self.calls.push(call);
        Scalar { origin: Origin::Computed, ..Scalar::column(ty, self.cursor, self.calls.len() - 1) }
    }
}

pub(super) struct Scope {
    pub columns: Vec<Visible>,
    /// The oid of each relation in its `FROM` clause, by its alias. That is its column `tableoid`.
    pub relations: Vec<(String, i64)>,
    /// Whether the select list, or a later clause, is being bound. Only those can hoist calls.
    pub may_hoist: bool,
    pub aggregates: Hoisted<Aggregate>,
    pub windows: Hoisted<Window>,
    /// The functions that return sets.
    pub sets: Hoisted<Compute<Vec<Value>>>,
    pub group_by: Vec<Expr>,
    /// The columns that are used outside any aggregate and any expression of `GROUP BY`.
    pub ungrouped: Vec<Visible>,
}

impl Binder {
    pub(super) fn open_scope(&mut self) {
        let aggregates = Hoisted { cursor: self.new_cursor(), calls: Vec::new() };
        let windows = Hoisted { cursor: self.new_cursor(), calls: Vec::new() };
        let sets = Hoisted { cursor: self.new_cursor(), calls: Vec::new() };
        let (columns, relations, may_hoist, group_by, ungrouped) = Default::default();
        self.scopes.push(Scope {
            columns,
            relations,
            may_hoist,
            aggregates,
            windows,
            sets,
            group_by,
            ungrouped,
        });
    }

    /// The innermost scope. Every expression is bound within one.
    pub(super) fn scope(&mut self) -> &mut Scope {
        self.scopes.last_mut().expect("a scope is open")
    }

    /// Binds something in which no call can be hoisted, and whose columns need not be grouped by.
    pub(super) fn row_by_row<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let may_hoist = std::mem::take(&mut self.scope().may_hoist);
        let bound = bind(self)?;
        self.scope().may_hoist = may_hoist;
        Ok(bound)
    }

    /// Finds a column in the innermost scope that has it.
    pub(super) fn column(&mut self, table: Option<&str>, name: &str) -> Result<Scalar> {
        let shown = table.map_or_else(|| name.into(), |table| format!("{table}.{name}"));
        for depth in (0..self.scopes.len()).rev() {
            let mut relations = self.scopes[depth].relations.iter();
            if name == "tableoid"
                && let Some(&(_, oid)) =
                    relations.find(|it| table.is_none_or(|table| it.0 == table))
            {
                return Ok(Scalar::constant(Type::Oid, oid.into()));
            }
            let mut found = self.scopes[depth].columns.iter().filter(|it| {
                it.name == name && table.map_or(!it.is_merged, |table| it.table == table)
            });
            match (found.next().cloned(), found.next()) {
                (Some(column), None) => return Ok(self.read(depth, column)),
                (None, _) => {}
                _ => {
                    let message = format!("column reference \"{shown}\" is ambiguous");
                    return Err(ErrorKind::InvalidQuery.error(message));
                }
            }
        }
        Err(ErrorKind::UndefinedColumn.error(format!("column \"{shown}\" does not exist")))
    }

    /// Reads a column of the scope at this depth.
    pub(super) fn read(&mut self, depth: usize, column: Visible) -> Scalar {
        self.reads.push(column.cursor);
        let scalar = Scalar::column(column.ty.implicit(), column.cursor, column.at);
        if self.scopes[depth].may_hoist {
            self.scopes[depth].ungrouped.push(column);
        }
        scalar
    }
}

//! The gate: only read-only queries, and `EXPLAIN` of them, reach the planner.
//!
//! It also bounds how deep a plan can get. Much of planning and execution recurses, and a stack
//! overflow, unlike a panic, would take the whole node down.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Query, SetExpr, Statement, TableFactor, Visit, Visitor,
};
use trefoil_model::{Error, ErrorKind, Result};

/// How deeply expressions may nest. A chain such as `a OR b OR c` counts one for each operator.
const MAX_DEPTH: usize = 200;
/// How many `SELECT`s and tables one statement may have.
const MAX_RELATIONS: usize = 200;

/// What a statement wants of its query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Wanted {
    Rows,
    /// `EXPLAIN`.
    Plan,
    /// `EXPLAIN ANALYZE`.
    Analysis,
}

/// Checks a statement, and returns the query in it.
pub(crate) fn admit(statement: &Statement) -> Result<(&Statement, Wanted)> {
    let (query, wanted) = match statement {
        Statement::Explain { statement, analyze, options, .. } => {
            let analyze = *analyze
                || options.iter().flatten().any(|option| {
                    let argument = option.arg.as_ref().map(|arg| arg.to_string().to_lowercase());
                    option.name.value.eq_ignore_ascii_case("analyze")
                        && !matches!(argument.as_deref(), Some("false" | "off" | "0"))
                });
            (&**statement, if analyze { Wanted::Analysis } else { Wanted::Plan })
        }
        other => (other, Wanted::Rows),
    };
    if !matches!(query, Statement::Query(_)) {
        return Err(not_a_query());
    }
    match query.visit(&mut Gate::default()) {
        ControlFlow::Continue(()) => Ok((query, wanted)),
        ControlFlow::Break(error) => Err(error),
    }
}

fn not_a_query() -> Error {
    ErrorKind::Unsupported.error("only a read-only query can be run or explained here")
}

#[derive(Default)]
struct Gate {
    depth: usize,
    relations: usize,
}

impl Gate {
    fn count_relation(&mut self) -> ControlFlow<Error> {
        self.relations += 1;
        if self.relations <= MAX_RELATIONS {
            return ControlFlow::Continue(());
        }
        let message = format!("a query has at most {MAX_RELATIONS} SELECTs and tables");
        ControlFlow::Break(ErrorKind::TooLarge.error(message))
    }
}

impl Visitor for Gate {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        let mut bodies = vec![&*query.body];
        while let Some(body) = bodies.pop() {
            match body {
                SetExpr::SetOperation { left, right, .. } => bodies.extend([&**left, &**right]),
                SetExpr::Select(select) if select.into.is_none() => self.count_relation()?,
                SetExpr::Query(_) | SetExpr::Values(_) | SetExpr::Table(_) => {
                    self.count_relation()?;
                }
                _ => return ControlFlow::Break(not_a_query()),
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, _: &TableFactor) -> ControlFlow<Error> {
        self.count_relation()
    }

    fn pre_visit_expr(&mut self, _: &Expr) -> ControlFlow<Error> {
        self.depth += 1;
        if self.depth <= MAX_DEPTH {
            return ControlFlow::Continue(());
        }
        let error = ErrorKind::TooLarge.error(format!("expressions nest at most {MAX_DEPTH} deep"));
        ControlFlow::Break(error.with_hint("Write a long chain of ORs as an IN list."))
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<Error> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }
}

//! The gate: only read-only queries, and `EXPLAIN` of them, reach the planner.
//!
//! It also bounds how deep a plan can get. Much of planning and execution recurses, and a stack
//! overflow, unlike a panic, would take the whole node down.

use std::collections::HashMap;
use std::ops::ControlFlow;

use arrow::datatypes::SchemaRef;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast::{
    Expr, ObjectName, ObjectNamePart, Query, SetExpr, Statement, TableFactor, Visit, Visitor,
};
use trefoil_model::{Error, ErrorKind, Result};

use super::bind::names;
use crate::explain;

/// The stack that a thread needs to plan and run the deepest query that is let through.
pub const STACK_BYTES: usize = 16 << 20;

/// How deeply expressions may nest. A chain such as `a OR b OR c` counts one for each operator.
const MAX_DEPTH: usize = 200;
/// The same, summed over a statement's subqueries, whose expressions the optimiser may splice together.
const MAX_SPLICED_DEPTH: usize = 500;
/// How many `SELECT`s and tables one statement may have.
const MAX_RELATIONS: usize = 200;
/// The same, counting a CTE's at each use. CTEs that each use the one before twice double this.
const MAX_EXPANDED_RELATIONS: usize = 1000;

/// What a statement wants of its query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Wanted {
    Rows,
    /// `EXPLAIN`.
    Plan,
    /// `EXPLAIN ANALYZE`.
    Analysis,
}

impl Wanted {
    /// The columns of the answer, for a query with this plan.
    pub fn schema(self, plan: &LogicalPlan) -> SchemaRef {
        if self == Self::Rows { names::unmarked(plan.schema().inner()) } else { explain::schema() }
    }
}

/// A statement that has passed the gate.
#[derive(Clone, Copy)]
pub(crate) struct Admitted<'a> {
    pub query: &'a Statement,
    pub wanted: Wanted,
    /// Whether it plainly names a user's table. If not, it still may.
    pub reads_table: bool,
}

/// Checks a statement, and finds the query in it.
pub(crate) fn admit(statement: &Statement) -> Result<Admitted<'_>> {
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
    let mut gate = Gate::default();
    match query.visit(&mut gate) {
        ControlFlow::Continue(()) => Ok(Admitted { query, wanted, reads_table: gate.reads_table }),
        ControlFlow::Break(error) => Err(error),
    }
}

fn not_a_query() -> Error {
    ErrorKind::Unsupported.error("only a read-only query can be run or explained here")
}

#[derive(Default)]
struct Gate {
    depth: usize,
    spliced_depth: usize,
    relations: usize,
    reads_table: bool,
    /// The queries that are being visited, outermost first.
    open: Vec<Extent>,
    /// The names of CTEs, by where their queries are in the tree.
    cte_names: HashMap<*const Query, String>,
    cte_relations: HashMap<String, usize>,
}

#[derive(Default)]
struct Extent {
    depth: usize,
    expanded_relations: usize,
}

fn at_most(limit: usize, found: usize, what: &str) -> ControlFlow<Error> {
    if found <= limit {
        return ControlFlow::Continue(());
    }
    let error = ErrorKind::TooLarge.error(format!("a query has at most {limit} {what}"));
    ControlFlow::Break(error.with_hint("Simplify it: a long chain of ORs can be an IN list."))
}

impl Gate {
    fn count_relation(&mut self) -> ControlFlow<Error> {
        self.relations += 1;
        at_most(MAX_RELATIONS, self.relations, "SELECTs and tables")?;
        self.expand(1)
    }

    fn expand(&mut self, relations: usize) -> ControlFlow<Error> {
        let Some(query) = self.open.last_mut() else { return ControlFlow::Continue(()) };
        query.expanded_relations += relations;
        at_most(
            MAX_EXPANDED_RELATIONS,
            query.expanded_relations,
            "SELECTs and tables, with those of its CTEs",
        )
    }
}

impl Visitor for Gate {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        self.open.push(Extent::default());
        for cte in query.with.iter().flat_map(|with| &with.cte_tables) {
            self.cte_names.insert(&raw const *cte.query, cte.alias.name.value.to_lowercase());
        }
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

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        let Extent { depth, expanded_relations } = self.open.pop().unwrap_or_default();
        match self.cte_names.remove(&std::ptr::from_ref(query)) {
            Some(name) => {
                let largest_of_that_name = self.cte_relations.entry(name).or_default();
                *largest_of_that_name = expanded_relations.max(*largest_of_that_name);
            }
            None => self.expand(expanded_relations)?,
        }
        self.spliced_depth += depth;
        at_most(
            MAX_SPLICED_DEPTH,
            self.spliced_depth,
            "levels of expressions across its subqueries",
        )
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<Error> {
        if let TableFactor::Table { name, args: None, .. } = table
            && let [ObjectNamePart::Identifier(name)] = &name.0[..]
        {
            let name = name.value.to_lowercase();
            let mut ctes = self.cte_names.values().chain(self.cte_relations.keys());
            self.reads_table |= ctes.all(|cte| *cte != name);
        }
        self.count_relation()
    }

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<Error> {
        let name = name.0.last().and_then(|part| part.as_ident());
        let cte = name.and_then(|name| self.cte_relations.get(&name.value.to_lowercase()));
        self.expand(cte.copied().unwrap_or(0))
    }

    fn pre_visit_expr(&mut self, _: &Expr) -> ControlFlow<Error> {
        self.depth += 1;
        if let Some(query) = self.open.last_mut() {
            query.depth = query.depth.max(self.depth);
        }
        at_most(MAX_DEPTH, self.depth, "levels in an expression")
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<Error> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }
}

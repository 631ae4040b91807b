//! The gate: only read-only queries, and `EXPLAIN` of them, reach the planner.

use std::collections::HashSet;
use std::ops::ControlFlow;

use arrow::datatypes::SchemaRef;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast::{
    Expr, ObjectNamePart, Query, SetExpr, Statement, TableFactor, UtilityOption, Visit, Visitor,
};
use trefoil_model::{Error, ErrorKind, Namespace, Result};
use trefoil_scalar::text::excerpt;
use trefoil_sql::failure::too_deep;

use super::bind::names;
use crate::explain;

/// How deeply expressions may nest, where a chain such as `a OR b OR c` counts one for each operator.
/// A deeper one would harm nothing, but its client would wait for minutes of planning.
const MAX_DEPTH: usize = 200;

/// How often a statement may scan tables. The node keeps each scan's route for as long as it runs.
pub const MAX_SCANS: usize = 1000;

/// What a statement wants of its query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wanted {
    /// Its answer.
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
pub struct Admitted<'a> {
    /// The query, without any `EXPLAIN`.
    pub query: &'a Statement,
    /// What is wanted of it.
    pub wanted: Wanted,
    /// Whether it plainly names a user's table. If not, it still may.
    pub reads_table: bool,
}

/// Checks a statement, and finds the query in it.
pub fn admit(statement: &Statement) -> Result<Admitted<'_>> {
    let (query, wanted) = match statement {
        Statement::Explain { query_plan: true, .. }
        | Statement::Explain { estimate: true, .. }
        | Statement::Explain { format: Some(_), .. } => {
            return Err(only_text("this form of EXPLAIN"));
        }
        Statement::Explain { statement, analyze, options, .. } => {
            let analyze = options.iter().flatten().try_fold(*analyze, analyzes_after)?;
            (&**statement, if analyze { Wanted::Analysis } else { Wanted::Plan })
        }
        other => (other, Wanted::Rows),
    };
    if !matches!(query, Statement::Query(_)) {
        return Err(not_a_query());
    }
    let mut gate = Gate::default();
    match query.visit(&mut gate) {
        ControlFlow::Continue(()) => Ok(Admitted { query, wanted, reads_table: gate.scans > 0 }),
        ControlFlow::Break(error) => Err(error),
    }
}

/// Checks one more option of `EXPLAIN`, and says whether the query is then to be run.
fn analyzes_after(analyzes: bool, option: &UtilityOption) -> Result<bool> {
    let value = option.arg.as_ref().map_or("on".into(), |it| it.to_string().to_lowercase());
    let value = value.trim_matches(['\'', '"']);
    let flag = || trefoil_scalar::text::parse_bool(value);
    match &*option.name.value.to_lowercase() {
        "analyze" | "analyse" => flag(),
        "format" if value == "text" => Ok(analyzes),
        // These choose among the details of PostgreSQL's plans. Ours always show all that they have.
        "verbose" | "costs" | "settings" | "buffers" | "wal" | "timing" | "summary" => {
            flag().map(|_| analyzes)
        }
        _ => Err(only_text(&format!("EXPLAIN ({})", excerpt(&option.to_string())))),
    }
}

fn only_text(what: &str) -> Error {
    ErrorKind::Unsupported
        .error(format!("{what} is not supported"))
        .with_hint("Write EXPLAIN or EXPLAIN ANALYZE, which give text.")
}

fn not_a_query() -> Error {
    ErrorKind::Unsupported.error("only a read-only query can be run or explained here")
}

#[derive(Default)]
struct Gate {
    depth: usize,
    /// How often it plainly names a user's table.
    scans: usize,
    cte_names: HashSet<String>,
}

impl Visitor for Gate {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        let ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        self.cte_names.extend(ctes.map(|cte| cte.alias.name.value.to_lowercase()));
        let mut bodies = vec![&*query.body];
        while let Some(body) = bodies.pop() {
            match body {
                SetExpr::SetOperation { left, right, .. } => bodies.extend([&**left, &**right]),
                SetExpr::Select(select) if select.into.is_none() => {}
                SetExpr::Query(_) | SetExpr::Values(_) | SetExpr::Table(_) => {}
                _ => return ControlFlow::Break(not_a_query()),
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<Error> {
        if let TableFactor::Table { name, args: None, .. } = table {
            let folded = |part: &ObjectNamePart| part.as_ident().map(|it| it.value.to_lowercase());
            let is_scan = match &Vec::from_iter(name.0.iter().filter_map(folded))[..] {
                [name] => !self.cte_names.contains(name),
                [.., schema, _] => {
                    Namespace::named(schema).is_none_or(|it| it == Namespace::Public)
                }
                [] => false,
            };
            self.scans += usize::from(is_scan);
        }
        if self.scans > MAX_SCANS {
            let message = format!("a query scans tables at most {MAX_SCANS} times");
            return ControlFlow::Break(ErrorKind::TooLarge.error(message));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, _: &Expr) -> ControlFlow<Error> {
        self.depth += 1;
        if self.depth > MAX_DEPTH {
            ControlFlow::Break(too_deep())
        } else {
            ControlFlow::Continue(())
        }
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<Error> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }
}

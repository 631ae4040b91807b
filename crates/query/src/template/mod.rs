//! Generic plans, which are made once and then run by the node with other literals each time.
//!
//! A dashboard sends the same query again and again, with other times, sites and sensors. So the
//! literals of its conditions are taken out of the text (`shape`), and the rest is planned and
//! optimised as usual, with placeholders for those literals, for `now()`, and for the results of the
//! subqueries that are run first. Such a plan cannot depend on their values, having never seen them.
//!
//! A template is one such plan for each of those subqueries, and one for the query. Each is a
//! [`fragment`]. A [`run`] fills in a fragment's conditions and makes filters of them. A [`reader`] has
//! the replicas reduce its scans, and finishes it on whole batches, in [`steps`]. Whatever is in doubt or
//! too large at any point is left to a worker, which then plans the query in full.
//!
//! Building a template means planning a client's text, which a node risks only if that is [`simple`], as most panels are.
//! A worker *rehearses* any other. If building it was quick, the node does the very same thing, and the worker is free again
//! before any row is read. What the node runs is judged by its real values and
//! rows, and must be [bounded](trefoil_dialect::bounded).

mod basis;
mod cache;
mod copies;
mod fragment;
mod reader;
mod results;
mod run;
mod simple;
mod small_tables;
mod steps;
mod weight;

use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::SchemaRef;
pub(crate) use basis::Basis;
pub(crate) use cache::{Declaration, Key, PlanCache, Slot};
pub(crate) use copies::Copies;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Volatility, lit};
use datafusion::sql::sqlparser::ast;
use fragment::Fragment;
pub(crate) use run::{Arguments, Declined, Run, RunCaches};
use serde::{Deserialize, Serialize};
pub(crate) use simple::Simple;
use trefoil_cluster::{Clearance, Snapshot};
use trefoil_dialect::fill::placeholder;
use trefoil_dialect::parameters;
use trefoil_plan::inputs::{self, Input, Purpose};
use trefoil_plan::joins::{self, Rewrites, Sizes};
use trefoil_plan::logical::Planner;
use trefoil_plan::statement::{self, Wanted};
use trefoil_plan::subqueries;
use trefoil_scan::meter;
use trefoil_sql::Shape;
use trefoil_sql::statement::{parse_query, with_cut_names};

/// A node repeats no rehearsal that took more processor time than this.
const MAX_REHEARSAL: Duration = Duration::from_millis(50);
/// A run reads its inputs one after the other.
const MAX_SUBQUERIES: usize = 16;

/// What a worker has found out, with which a node builds the same template as it did.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Rehearsal {
    pub tables: Basis,
    pub sizes: Sizes,
    pub rewrites: Rewrites,
}

/// A query's generic plans, before its joins have been rewritten.
#[derive(Clone)]
pub(crate) struct Draft {
    pub tables: Basis,
    /// Its scalar subqueries, innermost first, and then the query itself.
    pub plans: Vec<LogicalPlan>,
    /// The processor time that making this took.
    cost: Duration,
}

/// A query's generic plans, ready to be run.
pub(crate) struct Template {
    tables: Basis,
    /// In the order in which they are run, each with the number by which later ones refer to it.
    inputs: Vec<(usize, Fragment, Purpose)>,
    query: Fragment,
    /// The columns of its answer.
    schema: SchemaRef,
    cost: Duration,
}

impl Draft {
    /// The plans for a shape, if it can have a template. `planner` must be a generic one.
    pub fn of(shape: &Shape, values: &[ScalarValue], planner: &Planner) -> Option<Self> {
        let began = meter::thread_time();
        let query = parse_query(&with_cut_names(&shape.text, planner.snapshot?)).ok()?;
        let draft = Self::of_tree(&query, shape, values, planner)?;
        Some(Self { cost: meter::thread_time() - began, ..draft })
    }

    /// The same, given the syntax of the shape's text.
    pub fn of_tree(
        query: &ast::Statement,
        shape: &Shape,
        values: &[ScalarValue],
        planner: &Planner,
    ) -> Option<Self> {
        let admitted = statement::admit(query).ok().filter(|it| it.reads_table)?;
        let plan = planner.plan(admitted.query, &parameters::types_of(values)).ok()?;
        let tables = Basis::of(&plan, planner.named.take())?;
        let mut plan = generic(plan, shape, values).ok()?;
        let mut plans = Vec::new();
        while let Some(subquery) = subqueries::innermost(&plan).ok()? {
            let ty = subquery.schema().field(0).data_type().clone();
            let value = inputs::reference(plans.len(), 0, ty);
            plan = subqueries::substitute(plan, &subquery, &value).ok()?;
            plans.push(Arc::unwrap_or_clone(subquery));
            (plans.len() <= MAX_SUBQUERIES).then_some(())?;
        }
        plans.push(plan);
        plans.iter().all(steps::may_suit).then_some(())?;
        let plans = plans.into_iter().map(|it| planner.optimize(it).ok()).collect::<Option<_>>()?;
        Some(Self { tables, plans, cost: Duration::ZERO })
    }

    /// Whether it needs the sizes of its scans to be finished.
    pub fn has_joins(&self) -> bool {
        self.plans.iter().any(joins::has_any)
    }

    /// The template, with its joins rewritten as far as is `allowed`.
    pub fn finish(self, sizes: &Sizes, allowed: Rewrites, planner: &Planner) -> Option<Template> {
        let (began, scalars) = (meter::thread_time(), self.plans.len() - 1);
        let schema = Wanted::Rows.schema(self.plans.last()?);
        // The scalar subqueries have the first numbers, but run after their own joins' inputs.
        let scalar = |plan: &LogicalPlan| Input { plan: plan.clone(), purpose: Purpose::Value };
        let mut all: Vec<_> = self.plans[..scalars].iter().map(scalar).collect();
        let mut inputs = Vec::new();
        for (number, plan) in self.plans.into_iter().enumerate() {
            let known = all.len();
            let plan = joins::rewrite(plan, sizes, allowed, &mut all).ok()?;
            for (number, Input { plan, purpose }) in all.iter().cloned().enumerate().skip(known) {
                let plan = planner.optimize_analyzed(plan).ok()?;
                inputs.push((number, Fragment::of(plan)?, purpose));
            }
            let fragment = Fragment::of(match plan.transformed {
                true => planner.optimize_analyzed(plan.data).ok()?,
                false => plan.data,
            })?;
            if number == scalars {
                let cost = self.cost + (meter::thread_time() - began);
                return Some(Template {
                    tables: self.tables,
                    inputs,
                    query: fragment,
                    schema,
                    cost,
                });
            }
            inputs.push((number, fragment, Purpose::Value));
        }
        None
    }
}

impl Rehearsal {
    /// Whether it was made with the tables as they are defined at a snapshot.
    pub fn holds_at(&self, snapshot: &Snapshot, clearance: &Clearance) -> bool {
        self.tables.holds_at(snapshot, clearance)
    }

    /// Builds the template that the worker did, at a snapshot at which the rehearsal holds.
    pub fn repeat(
        &self,
        shape: &Shape,
        values: &[ScalarValue],
        planner: &Planner,
    ) -> Option<Template> {
        Draft::of(shape, values, planner)?.finish(&self.sizes, self.rewrites, planner)
    }
}

impl Template {
    /// Whether a node can safely build it too.
    pub fn is_quick_to_build(&self) -> bool {
        self.cost <= MAX_REHEARSAL
    }

    /// About the memory that it takes.
    fn bytes(&self) -> u64 {
        self.inputs.iter().map(|(_, it, _)| it).chain([&self.query]).map(Fragment::bytes).sum()
    }
}

/// The plan with placeholders for the functions that read the stamp, and with values for the
/// parameters that are in its key.
fn generic(plan: LogicalPlan, shape: &Shape, values: &[ScalarValue]) -> Result<LogicalPlan> {
    let replacement = |expr: &Expr| match expr {
        Expr::ScalarFunction(call) if call.func.signature().volatility == Volatility::Stable => {
            let ty = expr.get_type(&datafusion::common::DFSchema::empty()).ok()?;
            Some(placeholder(format!("${}", call.name()), ty, false))
        }
        Expr::Placeholder(parameter) => {
            let at = parameters::position(parameter)?;
            let value = values.get(at)?;
            (shape.parameters.contains(&at) || parameter.field.is_none())
                .then(|| lit(value.clone()))
        }
        _ => None,
    };
    let plan = plan.transform_up_with_subqueries(|node| {
        let names = NamePreserver::new(&node);
        node.map_expressions(|expr| {
            if !expr.exists(|expr| Ok(replacement(expr).is_some()))? {
                return Ok(Transformed::no(expr));
            }
            let name = names.save(&expr);
            let swap = |it| Ok(replacement(&it).map_or(Transformed::no(it), Transformed::yes));
            Ok(expr.transform_up(swap)?.update_data(|expr| name.restore(expr)))
        })
    });
    Ok(plan?.data)
}

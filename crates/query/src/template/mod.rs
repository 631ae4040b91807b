//! Plans that are made once, and run with another `WHERE` clause each time.
//!
//! A dashboard sends the same query again and again, with other times, sites and sensors. Those say
//! only which rows are read. `SELECT ... FROM t WHERE c` is the same query without the clause, over
//! the rows of `t` that pass `c`. So the clause is cut out of the text ([`shape`]), and the rest is
//! planned and optimised as usual. That plan cannot depend on the clause, having never seen it.
//!
//! A run reads its own clause ([`condition`]) and makes a filter of it ([`binding`]). If the plan is
//! a [`tail`] over the store's groups, that is all the planning there is. Any other still gets a
//! physical plan, which depends on how many rows there are. Whatever is in doubt at any step is
//! declined, and the query is then planned in full.
//!
//! Building a template means planning a client's text, which a node must not risk. So a worker
//! *rehearses* it first. If that was quick and the plan is [bounded](crate::bounded), the node does
//! the very same thing, and from then on runs the query by itself. Other templates stay in workers.

mod binding;
mod cache;
mod condition;
mod recent;
mod regroup;
mod shape;
mod tail;

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, SchemaRef};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan, Volatility, lit};
use futures::StreamExt;
use trefoil_catalog::TableEntry;
use trefoil_model::{Filter, Result, Table};
use trefoil_router::Kind;

use binding::{Arguments, Scope};
pub(crate) use cache::{Declaration, Key, PlanCache, Sighting, Venue};
pub(crate) use shape::Shape;
use tail::Tail;

use crate::bounded::Footprint;
use crate::execution::{Execution, needs_worker};
use crate::failure::from_datafusion;
use crate::leaf::FEW_GROUPS;
use crate::plan::bind::names;
use crate::plan::logical::Planner;
use crate::plan::statement::{self, Wanted};
use crate::plan::states::ZoneStates;
use crate::plan::table::UserTable;
use crate::plan::{filter, native, parameters};
use crate::session::parse_query;
use crate::{Answer, Distribute, Snapshot, bounded, meter};

/// A node repeats no rehearsal that took more processor time than this.
const MAX_REHEARSAL: Duration = Duration::from_millis(50);
/// Nor does it work on more than this much in one step, as a tail does on all its groups.
const MAX_TAIL_BYTES: usize = 128 << 20;

/// An optimised plan with one scan, which lacks its condition.
pub(crate) struct Template {
    scope: Scope,
    plan: LogicalPlan,
    /// With what it makes of each group, if that is bounded.
    tail: Option<(Arc<Tail>, Option<Footprint>)>,
    /// Whether `plan` is bounded.
    is_bounded: bool,
    /// The processor time that building this took.
    cost: Duration,
    /// The columns of its answer.
    schema: SchemaRef,
}

/// A template's scan, for one run.
pub(crate) struct Bound {
    entry: Arc<TableEntry>,
    snapshot: Snapshot,
    predicate: Option<Expr>,
    filter: Filter,
}

impl Template {
    /// The template for a shape, if it can have one.
    pub fn build(
        shape: &Shape,
        values: &[ScalarValue],
        planner: &Planner,
        states: &ZoneStates,
    ) -> Option<Self> {
        let began = meter::thread_time();
        let query = parse_query(&shape.text).ok()?;
        let plan =
            planner.plan(statement::admit(&query).ok()?.query, &parameters::types_of(values));
        let plan = parameters::bind(plan.ok()?, values).ok()?;
        let [scan] = &scans_of(&plan)[..] else { return None };
        let table = UserTable::of(scan)?.entry.table.clone();
        let (plan, alias) = match shape.condition {
            Some(_) => without_marker(plan)?,
            None => (plan, String::new()),
        };
        let scope = Scope::new(table, alias, states.zone.clone())?;

        let plan = planner.analyze(plan).ok()?;
        let plan = planner.optimize_analyzed(timeless(plan)?).ok()?;
        // There, `now()` would have been folded into a bound on the scan.
        let has_now = |expr: &Expr| any(expr, |expr| matches!(expr, Expr::Placeholder(_)));
        if scans_of(&plan).iter().flat_map(|scan| &scan.filters).any(has_now) {
            return None;
        }
        let native = native::rewrite(plan.clone(), states, |_, _, _| true).ok()?;
        let tail = Tail::of(&native.data, &states.narrow)
            .map(|it| (Arc::new(it), bounded::plan(&native.data)));
        let (schema, is_bounded) = (Wanted::Rows.schema(&plan), bounded::plan(&plan).is_some());
        Some(Self { scope, schema, plan, tail, is_bounded, cost: meter::thread_time() - began })
    }

    /// It is for the node too if that can safely build it again, and would have a use for it.
    pub fn venue(&self) -> Venue {
        let is_useful = self.is_bounded || matches!(self.tail, Some((_, Some(_))));
        if is_useful && self.cost <= MAX_REHEARSAL { Venue::Node } else { Venue::Workers }
    }

    /// The template's table, unless it is defined otherwise at this snapshot.
    pub fn entry_at<'a>(&self, snapshot: &'a Snapshot) -> Option<&'a Arc<TableEntry>> {
        entry_of(&self.scope.table, snapshot)
    }

    /// The scan of a query that has this template's shape, if its condition is exactly a filter.
    pub fn bind(
        &self,
        shape: &Shape,
        parameters: &[ScalarValue],
        snapshot: &Snapshot,
    ) -> Option<Bound> {
        let (entry, now) = (self.entry_at(snapshot)?.as_of(snapshot.stamp), snapshot.now());
        let predicate = match &shape.condition {
            Some(condition) => Some(self.scope.bind(condition, Arguments { now, parameters })?),
            None => None,
        };
        let (filter, residual) =
            filter::boxed(&entry.table, self.scope.zone(), predicate.as_slice());
        residual.is_empty().then(|| Bound { entry, snapshot: snapshot.clone(), predicate, filter })
    }

    /// Starts the query. In a node, this fails with [`needs_worker`] if it is too much to do there.
    pub async fn answer(&self, bound: Bound, execution: &mut Execution) -> Result<Answer> {
        let (now, is_worker) = (self.scope.now(bound.snapshot.now()), execution.host.is_worker());
        if let Some((tail, footprint)) = &self.tail
            && (is_worker || footprint.is_some())
            && execution.distribute != Distribute::On
            && execution.native
        {
            let footprint = footprint.filter(|_| !is_worker);
            let run = run_tail(tail, footprint, &bound, now.clone(), execution);
            if let Some(batch) = run.await? {
                let batches = futures::stream::iter(batch.map(names::unmarked_rows)).boxed();
                return Ok(Answer { schema: self.schema.clone(), batches });
            }
            execution.native = false;
        }
        if !is_worker && !self.is_bounded {
            return Err(needs_worker());
        }
        let plan = self.fill(bound, now).map_err(from_datafusion)?;
        Box::pin(execution.clone().answer_optimized(plan)).await
    }

    /// The optimised plan of one run.
    fn fill(&self, bound: Bound, now: ScalarValue) -> datafusion::common::Result<LogicalPlan> {
        let Bound { entry, snapshot, predicate, .. } = bound;
        let table = UserTable::new(entry, snapshot.stamp, self.scope.zone().clone());
        let source = provider_as_source(Arc::new(table));
        let plan = self.plan.clone().transform_up(|node| {
            Ok(match node {
                LogicalPlan::TableScan(mut scan) => {
                    scan.source = source.clone();
                    scan.filters.extend(predicate.clone());
                    Transformed::yes(LogicalPlan::TableScan(scan))
                }
                other => replace(other, |expr| {
                    matches!(expr, Expr::Placeholder(_)).then(|| lit(now.clone()))
                })?,
            })
        });
        plan.data()
    }
}

/// The whole answer, which is at most one batch, unless the store cannot give the groups.
async fn run_tail(
    tail: &Arc<Tail>,
    footprint: Option<Footprint>,
    Bound { entry, snapshot, filter, .. }: &Bound,
    now: ScalarValue,
    Execution { host, bulk, .. }: &Execution,
) -> Result<Option<Option<RecordBatch>>> {
    let route = host.route(entry, filter, Some(&tail.grouping), snapshot.stamp, false).await?;
    if !native::holds_for(&tail.grouping, route.times) {
        return Ok(None);
    }
    let routes = std::slice::from_ref(&route);
    let class = host.proceed(Some(snapshot.stamp), routes, Some(Kind::Totals)).await?;
    let (tail, threads) = (tail.clone(), bulk.clone());
    let work = async move {
        let Some(groups) = route.groups(&tail.grouping, &tail.schema).await? else {
            return Ok(None);
        };
        if footprint.is_some_and(|it| it.bytes_for(&groups.batch) > MAX_TAIL_BYTES) {
            return Err(needs_worker());
        }
        let are_few = groups.batch.num_rows() <= FEW_GROUPS;
        let finish = async move {
            let answer = tail.run(groups.batch.clone(), &now).map_err(from_datafusion);
            drop(groups);
            answer
        };
        if are_few { finish.await } else { threads.run(finish).await }.map(Some)
    };
    bulk.run_as(class, work).await
}

/// A table at a snapshot, if it still has this definition.
fn entry_of<'a>(table: &Arc<Table>, snapshot: &'a Snapshot) -> Option<&'a Arc<TableEntry>> {
    snapshot.catalog.table_at(&table.name, snapshot.stamp).filter(|entry| entry.table == *table)
}

/// The tables that a plan reads, if it reads users' tables and nothing else.
pub(crate) fn tables_of(plan: &LogicalPlan) -> Option<Vec<Arc<Table>>> {
    let table = |scan| Some(UserTable::of(scan)?.entry.table.clone());
    let mut tables: Vec<_> = scans_of(plan).iter().map(table).collect::<Option<_>>()?;
    tables.sort_by(|one, other| one.name.cmp(&other.name));
    tables.dedup();
    Some(tables).filter(|tables| !tables.is_empty())
}

/// All of a plan's scans, those of its subqueries included.
fn scans_of(plan: &LogicalPlan) -> Vec<TableScan> {
    let mut scans = Vec::new();
    let walk = plan.apply_with_subqueries(|node| {
        if let LogicalPlan::TableScan(scan) = node {
            scans.push(scan.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    });
    walk.map_or(Vec::new(), |_| scans)
}

/// The plan without the marker, and what it calls its table, if the marker filters the scan itself.
fn without_marker(plan: LogicalPlan) -> Option<(LogicalPlan, String)> {
    let (marker, mut alias) = (lit(shape::MARK).is_null(), None);
    let plan = plan.transform_up(|node| {
        let LogicalPlan::Filter(filter) = &node else { return Ok(Transformed::no(node)) };
        let (name, below) = match &*filter.input {
            LogicalPlan::SubqueryAlias(alias) => (Some(&alias.alias), &*alias.input),
            other => (None, other),
        };
        match below {
            LogicalPlan::TableScan(scan) if filter.predicate == marker => {
                alias = Some(name.unwrap_or(&scan.table_name).table().to_owned());
                Ok(Transformed::yes((*filter.input).clone()))
            }
            _ => Ok(Transformed::no(node)),
        }
    });
    Some((plan.ok()?.data, alias?))
}

/// The plan with a parameter for each `now()` that it selects, if nothing else in it would be worked
/// out before it runs: no other reading of the clock, and no subquery.
fn timeless(plan: LogicalPlan) -> Option<LogicalPlan> {
    let now = |expr: &Expr| match expr {
        Expr::ScalarFunction(call) if call.name() == "now" => {
            let field = Field::new("", call.func.return_type(&[]).ok()?, true);
            Some(Expr::Placeholder(Placeholder::new_with_field("$now".into(), Some(field.into()))))
        }
        _ => None,
    };
    let is_unknown = |expr: &Expr| matches!(expr, Expr::Placeholder(_));
    let is_timely = |expr: &Expr| match expr {
        Expr::ScalarFunction(call) => call.func.signature().volatility == Volatility::Stable,
        _ => false,
    };
    let has = |plan: &LogicalPlan, test: &dyn Fn(&Expr) -> bool| {
        let walk = plan.apply_with_subqueries(|node| {
            let is_nested =
                matches!(node, LogicalPlan::Subquery(_) | LogicalPlan::RecursiveQuery(_));
            let found = is_nested || node.expressions().iter().any(|expr| any(expr, test));
            Ok(if found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
        });
        !matches!(walk, Ok(TreeNodeRecursion::Continue))
    };
    if has(&plan, &is_unknown) {
        return None;
    }
    let plan = plan.transform_up(|node| match node {
        LogicalPlan::Projection(_) => replace(node, now),
        other => Ok(Transformed::no(other)),
    });
    plan.data().ok().filter(|plan| !has(plan, &is_timely))
}

/// Replaces parts of one node's expressions, which keep their names.
fn replace(
    node: LogicalPlan,
    with: impl Fn(&Expr) -> Option<Expr>,
) -> datafusion::common::Result<Transformed<LogicalPlan>> {
    let names = NamePreserver::new(&node);
    node.map_expressions(|expr| {
        if !any(&expr, |expr| with(expr).is_some()) {
            return Ok(Transformed::no(expr));
        }
        let name = names.save(&expr);
        let swap = |expr| Ok(with(&expr).map_or(Transformed::no(expr), Transformed::yes));
        Ok(expr.transform_up(swap)?.update_data(|expr| name.restore(expr)))
    })
}

fn any(expr: &Expr, test: impl Fn(&Expr) -> bool) -> bool {
    expr.exists(|expr| Ok(test(expr))).unwrap_or(true)
}

//! The one decision of what may run inside a node: whether it is *bounded*.
//!
//! A node cannot interrupt an expression, and cannot survive one that asks for too much memory. So
//! it evaluates only those whose time and memory for one row are known beforehand to be small: a
//! constant, plus a few times the text that the row holds. Replicas are sent only such fragments,
//! and a cached plan stays in the node only if it is one. Everything else runs in a worker.
//!
//! The decision errs in one direction. What it does not know is not bounded, and is merely slower.
//!
//! `rules` judges one operation, `expression` adds them up, and [`plan`] does that for a whole chain
//! of logical operators. `scan` does it for physical ones. The state that an operator keeps between
//! batches is another matter, and is counted in the memory pool.

mod expression;
mod rules;
mod text;

use std::sync::{Arc, LazyLock};

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction};
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{Expr, GroupingSet, LogicalPlan, lit};
use datafusion::physical_expr::aggregate::LoweredAggregateBuilder;
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use trefoil_model::Filter;

pub use self::expression::{Footprint, is_fixed, is_plain};
pub use self::text::expanded_bytes;
pub use self::text::{constant_bytes, is_small_pattern, widest_row};

/// A logical plan has more steps, some of which only rename.
const MAX_STEPS: usize = 16;
/// Each row is grouped once for each set, and an operator asks for memory only after it has done so.
pub const MAX_GROUPING_SETS: usize = 8;
/// What a panel does to its groups for a rate, a running total, a moving average or a gap.
const WINDOW_FUNCTIONS: &str =
    "avg count dense_rank first lag last lead max min rank row_number sum";
const MAX_WINDOWS: usize = 8;
/// A node routes by a filter, remembers it and searches its indexes by it, each in one step.
const MAX_FILTER_BYTES: usize = 2 << 20;

/// Whether a filter is small enough to give to nodes. A parameter's array can make one of any size.
pub fn is_small_filter(filter: &Filter) -> bool {
    let bytes = postcard::experimental::serialized_size(filter);
    bytes.is_ok_and(|bytes| bytes <= MAX_FILTER_BYTES)
}

/// What a logical plan makes of each row that it scans, if it is one bounded chain over one scan.
pub fn plan(top: &LogicalPlan) -> Option<Footprint> {
    let chain = std::iter::successors(Some(top), |step| step.inputs().pop());
    let (chain, mut footprint) = (Vec::from_iter(chain.take(MAX_STEPS)), Footprint::default());
    matches!(chain.last()?, LogicalPlan::TableScan(_)).then_some(())?;
    for step in chain.into_iter().rev() {
        add_step(&mut footprint, step)?;
        footprint.end_operator();
    }
    Some(footprint)
}

/// What the topmost node of a plan adds to a footprint, if it is bounded for each row that it is given.
/// How many rows a join may make of those is for its caller to check.
pub fn step(mut footprint: Footprint, node: &LogicalPlan) -> Option<Footprint> {
    match node {
        LogicalPlan::Join(join) => {
            let both = join.left.schema().join(join.right.schema()).ok()?;
            let keys = join.on.iter().flat_map(|(left, right)| [left, right]);
            for expr in keys.chain(&join.filter) {
                footprint.add_key(&lower(expr, &both)?, both.as_arrow())?;
            }
        }
        LogicalPlan::Union(_) => {}
        _ => add_step(&mut footprint, node)?,
    }
    Some(footprint)
}

/// An expression as it is run, and judged. Making that evaluates nothing.
pub fn lower(expr: &Expr, input: &DFSchema) -> Option<Arc<dyn PhysicalExpr>> {
    try_lower(expr, input).ok()
}

/// The same, with the reason if there is none.
pub fn try_lower(
    expr: &Expr,
    input: &DFSchema,
) -> datafusion::common::Result<Arc<dyn PhysicalExpr>> {
    // Each new one builds a whole set of options.
    static PROPS: LazyLock<ExecutionProps> = LazyLock::new(|| ExecutionProps {
        config_options: Some(Arc::default()),
        ..ExecutionProps::new()
    });
    create_physical_expr(expr, input, &PROPS, &PhysicalPlanningContext::default())
}

fn add_step(all: &mut Footprint, step: &LogicalPlan) -> Option<()> {
    let (props, context) = (ExecutionProps::new(), PhysicalPlanningContext::default());
    let input = match (step, &step.inputs()[..]) {
        (LogicalPlan::TableScan(scan), _) => DFSchema::try_from(scan.source.schema()).ok()?.into(),
        (_, [input]) => Arc::clone(input.schema()),
        _ => return None,
    };
    let lower = |expr: &Expr| lower(&filled(expr)?, &input);
    let columns = input.as_arrow();
    match step {
        LogicalPlan::TableScan(scan) => {
            let mut predicates = scan.filters.iter().cloned().map(unnormalize_col);
            predicates.try_for_each(|predicate| all.add(&lower(&predicate)?, columns))
        }
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Limit(_) => Some(()),
        LogicalPlan::Filter(filter) => all.add(&lower(&filter.predicate)?, columns),
        LogicalPlan::Projection(projection) => {
            projection.expr.iter().try_for_each(|column| all.add(&lower(column)?, columns))
        }
        LogicalPlan::Sort(sort) => {
            sort.expr.iter().try_for_each(|key| all.add_key(&lower(&key.expr)?, columns))
        }
        LogicalPlan::Aggregate(aggregate) => {
            for key in &aggregate.group_expr {
                keys_in(key)?.into_iter().try_for_each(|key| all.add_key(&lower(key)?, columns))?;
            }
            aggregate.aggr_expr.iter().try_for_each(|call| {
                let call = LoweredAggregateBuilder::new(call, &input, columns, &props, &context);
                let call = call.build().ok()?;
                all.add_aggregate(&call.aggregate, call.filter.as_ref(), columns)
            })
        }
        LogicalPlan::Window(window) if window.window_expr.len() <= MAX_WINDOWS => {
            let mut inputs = window.window_expr.iter().map(window_inputs);
            inputs
                .try_for_each(|it| it?.iter().try_for_each(|it| all.add_key(&lower(it)?, columns)))
        }
        _ => None,
    }
}

/// Whether a plan has a window function. That takes all its rows in one step, so it is bounded only
/// if they are known to be few.
pub fn needs_few_rows(plan: &LogicalPlan) -> bool {
    plan.exists(|step| Ok(matches!(step, LogicalPlan::Window(_)))).unwrap_or(true)
}

/// All that a call of a window function reads, if it takes a fixed time for each row.
fn window_inputs(call: &Expr) -> Option<Vec<Expr>> {
    let Expr::WindowFunction(call) = call.clone().unalias() else { return None };
    let WindowFunction { fun, params } = *call;
    let is_plain = !params.distinct && params.null_treatment != Some(NullTreatment::IgnoreNulls);
    (is_plain && WINDOW_FUNCTIONS.split(' ').any(|name| name == fun.name())).then_some(())?;
    let order = params.order_by.into_iter().map(|key| key.expr);
    let keys = params.partition_by.into_iter().chain(order);
    Some(params.args.into_iter().chain(keys).chain(params.filter.map(|it| *it)).collect())
}

/// The keys that one item of a `GROUP BY` has, unless they make too many sets.
fn keys_in(item: &Expr) -> Option<Vec<&Expr>> {
    let Expr::GroupingSet(sets) = item else { return Some(vec![item]) };
    let count = match sets {
        GroupingSet::Rollup(keys) => keys.len() + 1,
        GroupingSet::Cube(keys) => 2usize.checked_pow(keys.len() as u32)?,
        GroupingSet::GroupingSets(sets) => sets.len(),
    };
    (count <= MAX_GROUPING_SETS).then(|| sets.distinct_expr())
}

/// The expression with a null for each placeholder. It is judged again once it has their values.
fn filled(expr: &Expr) -> Option<Expr> {
    let filled = expr.clone().transform_up(|expr| match &expr {
        Expr::Placeholder(parameter) if let Some(field) = &parameter.field => {
            Ok(Transformed::yes(lit(ScalarValue::try_new_null(field.data_type())?)))
        }
        _ => Ok(Transformed::no(expr)),
    });
    filled.ok().map(|filled| filled.data)
}

//! Window functions: rows that tie in a window's `ORDER BY` go by the other columns.
//!
//! There are three kinds of call.
//!
//! - Some treat tied rows alike: `rank`, or `sum` over a `RANGE` frame. They are left as they are.
//! - Some count rows: `row_number`, `lag`, or anything over a `ROWS` frame. Their `ORDER BY` gets
//!   the other columns as further keys.
//! - Some read a frame in order while its ends depend on which rows tie, so that more keys would
//!   change the frame: `last_value` over a `RANGE` frame. Rows are first numbered in the total
//!   order, and the call becomes an aggregate that goes by those numbers (see `by_position`).
//!
//! No call is left with a `FILTER` or `IGNORE NULLS`, because DataFusion drops both when it sends a
//! window to another node.

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction};
use datafusion::logical_expr::{
    Expr, ExprSchemable, Filter, LogicalPlan, Projection, Window, WindowFrame, WindowFrameBound,
    WindowFrameUnits, WindowFunctionDefinition, when,
};

use super::aggregates::ORDERED;
use super::expressions::unaliased;
use super::{by_position, floats, keys, window_keys};
use crate::scalar::rows::FINITE;

/// Tells whether an expression over a plan's columns depends only on a table's time column.
pub type IsTableTime = fn(&Expr, &LogicalPlan) -> bool;

/// Window functions that give tied rows the same result.
pub const RANKS: [&str; 4] = ["rank", "dense_rank", "percent_rank", "cume_dist"];

/// Window functions that count rows, and have no use for a frame.
pub const COUNTERS: [&str; 4] = ["row_number", "ntile", "lag", "lead"];

/// Leaves the windows of a `SELECT` only the columns that it uses, so that no others are read and
/// sorted just to break ties. Rows that differ only in those are interchangeable.
pub fn drop_unused_columns(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Projection(projection) = &plan else { return Ok(Transformed::no(plan)) };
    let mut layers = Vec::new();
    let mut source = &projection.input;
    if let LogicalPlan::Filter(qualify) = &**source {
        layers.push(&**source);
        source = &qualify.input;
    }
    while let LogicalPlan::Window(window) = &**source {
        layers.push(&**source);
        source = &window.input;
    }
    if !matches!(layers.last(), Some(LogicalPlan::Window(_))) {
        return Ok(Transformed::no(plan));
    }

    let mut used = HashSet::new();
    for layer in layers.iter().copied().chain([&plan]) {
        layer.apply_expressions(|expr| expr.apply(|expr| note_use(expr, &mut used)))?;
    }
    let is_used = |column: &Column| used.iter().any(|seen| refers_to(seen, column));
    let columns = source.schema().columns().into_iter().filter(is_used).map(Expr::Column);
    let mut input =
        LogicalPlan::Projection(Projection::try_new(columns.collect(), Arc::clone(source))?);
    for layer in layers.into_iter().rev() {
        input = match layer {
            LogicalPlan::Filter(filter) => {
                LogicalPlan::Filter(Filter::try_new(filter.predicate.clone(), Arc::new(input))?)
            }
            window => LogicalPlan::Window(Window::try_new(window.expressions(), Arc::new(input))?),
        };
    }
    let projection = Projection::try_new(projection.expr.clone(), Arc::new(input))?;
    Ok(Transformed::yes(LogicalPlan::Projection(projection)))
}

fn note_use(expr: &Expr, used: &mut HashSet<Column>) -> Result<TreeNodeRecursion> {
    let subquery = match expr {
        Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => {
            used.insert(column.clone());
            return Ok(TreeNodeRecursion::Continue);
        }
        Expr::ScalarSubquery(subquery) => subquery,
        Expr::Exists(test) => &test.subquery,
        Expr::InSubquery(test) => &test.subquery,
        Expr::SetComparison(test) => &test.subquery,
        _ => return Ok(TreeNodeRecursion::Continue),
    };
    for outer in &subquery.outer_ref_columns {
        note_use(outer, used)?;
    }
    Ok(TreeNodeRecursion::Continue)
}

fn refers_to(reference: &Column, column: &Column) -> bool {
    reference.name == column.name
        && match (&reference.relation, &column.relation) {
            (Some(left), Some(right)) => left.resolved_eq(right),
            _ => true,
        }
}

pub fn window(
    Window { input, window_expr, schema: output }: Window,
    is_table_time: IsTableTime,
) -> Result<LogicalPlan> {
    let mut columns: Vec<Expr> = keys::columns(input.schema()).collect();
    let given = columns.len();
    let window_expr = window_expr
        .into_iter()
        .map(|call| over_finite_times(call, &input, is_table_time))
        .collect();
    let (input, window_expr) = window_keys::simplify(input, window_expr)?;
    let schema = input.schema();
    let mut layers = Layers::default();
    for (expr, (qualifier, field)) in window_expr.into_iter().zip(output.iter().skip(given)) {
        let result = match unaliased(expr) {
            Expr::WindowFunction(call) => {
                let mut rewrite = |call| rewrite_call(call, schema, &columns[..given], &mut layers);
                match for_null_keys(&call, schema)? {
                    Some((is_null, other)) => {
                        when(is_null, rewrite(other)?).otherwise(rewrite(*call)?)?
                    }
                    None => rewrite(*call)?,
                }
            }
            other => other,
        };
        columns.push(result.alias_qualified(qualifier.cloned(), field.name()));
    }
    let mut plan = input;
    for calls in [layers.counting, layers.framed].into_iter().flatten() {
        plan = Arc::new(LogicalPlan::Window(Window::try_new(calls, plan)?));
    }
    Ok(LogicalPlan::Projection(Projection::try_new(columns, plan)?))
}

/// DataFusion lets a frame run to the end of its partition if it cannot add the offset to a time, as
/// to an infinite one. So such a row is made an error. A table's own time is never infinite.
fn over_finite_times(expr: Expr, input: &LogicalPlan, is_table_time: IsTableTime) -> Expr {
    use WindowFrameBound::{Following, Preceding};
    let mut expr = unaliased(expr);
    let is_interval = |bound: &WindowFrameBound| matches!(bound, Preceding(by) | Following(by) if matches!(by, ScalarValue::IntervalMonthDayNano(Some(_))));
    if let Expr::WindowFunction(call) = &mut expr
        && let (frame, [key]) = (&call.params.window_frame, &mut call.params.order_by[..])
        && (is_interval(&frame.start_bound) || is_interval(&frame.end_bound))
        && !is_table_time(&key.expr, input)
    {
        key.expr = FINITE.call(vec![std::mem::take(&mut key.expr)]);
    }
    expr
}

/// A test for the rows whose key is null, and another call that is right for those.
///
/// DataFusion takes a `RANGE` frame that ends before its row to need no later rows. But a null's
/// frame ends with the last null, and would have only those that had come by the end of its batch.
fn for_null_keys(
    call: &WindowFunction,
    schema: &DFSchema,
) -> Result<Option<(Expr, WindowFunction)>> {
    let frame = &call.params.window_frame;
    let ends_before = matches!(frame.end_bound, WindowFrameBound::Preceding(_));
    let [key] = &call.params.order_by[..] else { return Ok(None) };
    if frame.units != WindowFrameUnits::Range || !ends_before || !key.expr.nullable(schema)? {
        return Ok(None);
    }
    let (mut other, start) = (call.clone(), frame.start_bound.clone());
    other.params.window_frame =
        WindowFrame::new_bounds(frame.units, start, WindowFrameBound::CurrentRow);
    Ok(Some((key.expr.clone().is_null(), other)))
}

/// Calls, in the window nodes that will compute them. The calls of a node share their keys.
#[derive(Default)]
struct Layers {
    /// These go first: their order also serves the others, which may use their results.
    counting: Vec<Vec<Expr>>,
    framed: Vec<Vec<Expr>>,
    calls: usize,
}

impl Layers {
    /// Adds a call, and returns the column that will hold its results.
    fn add(&mut self, call: WindowFunction, is_counting: bool) -> Expr {
        let nodes = if is_counting { &mut self.counting } else { &mut self.framed };
        let shares_keys = |node: &&mut Vec<Expr>| {
            matches!(super::expressions::bare(&node[0]), Expr::WindowFunction(other)
                if other.params.partition_by == call.params.partition_by
                    && other.params.order_by == call.params.order_by)
        };
        let node = nodes.iter_mut().find(shares_keys);
        // Several calls often need the same numbering. Those that draw must each do so.
        let is_same = |other: &&Expr| {
            matches!(super::expressions::bare(other), Expr::WindowFunction(other) if **other == call)
                && !other.is_volatile()
        };
        if let Some(Expr::Alias(earlier)) = node.as_ref().and_then(|node| node.iter().find(is_same))
        {
            return Expr::Column(Column::from_name(&earlier.name));
        }
        self.calls += 1;
        let name = format!("__window_{}", self.calls);
        let call = Expr::from(call).alias(&name);
        match node {
            Some(node) => node.push(call),
            None => nodes.push(vec![call]),
        }
        Expr::Column(Column::from_name(name))
    }
}

/// Adds what a call needs to `layers`, and returns its result in terms of their columns.
/// Ties go by `columns`.
fn rewrite_call(
    mut call: WindowFunction,
    schema: &DFSchema,
    columns: &[Expr],
    layers: &mut Layers,
) -> Result<Expr> {
    let name = call.fun.name().to_owned();
    let params = &mut call.params;
    for key in
        params.partition_by.iter_mut().chain(params.args.iter_mut().filter(|_| params.distinct))
    {
        *key = floats::canonical(std::mem::take(key), schema)?;
    }
    params.order_by = keys::canonical(std::mem::take(&mut params.order_by), schema)?;
    if RANKS.contains(&name.as_str()) {
        return Ok(layers.add(call, false));
    }

    let is_counter = COUNTERS.contains(&name.as_str());
    let is_ordered = ORDERED.contains(&name.as_str());
    let frame = &params.window_frame;
    let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
    let counts_rows =
        is_counter || if is_whole { is_ordered } else { frame.units == WindowFrameUnits::Rows };
    if is_counter || is_whole {
        params.window_frame = rows(None, is_counter.then_some(WindowFrameBound::CurrentRow));
    }

    let mut total_order = params.order_by.clone();
    let others = columns.iter().filter(|column| !params.partition_by.contains(column)).cloned();
    keys::break_ties(&mut total_order, others, schema)?;
    if counts_rows {
        params.order_by.clone_from(&total_order);
    }

    let skips_nulls = params.null_treatment == Some(NullTreatment::IgnoreNulls);
    let is_aggregate = matches!(call.fun, WindowFunctionDefinition::AggregateUDF(_));
    if (is_ordered && (is_aggregate || !counts_rows)) || (skips_nulls && !is_aggregate) {
        let mut numbering = WindowFunction::new(row_number_udwf(), Vec::new());
        numbering.params.partition_by.clone_from(&call.params.partition_by);
        numbering.params.order_by = total_order;
        numbering.params.window_frame = rows(None, Some(WindowFrameBound::CurrentRow));
        let position = layers.add(numbering, true);
        return by_position::rewrite(call, position, schema, |call| layers.add(call, false));
    }
    if let Some(filter) = call.params.filter.take_if(|_| is_aggregate) {
        // These aggregates pass over a row whose first argument is null, or whose time is.
        let index = usize::from(["first", "last"].contains(&name.as_str()));
        let arg = &mut call.params.args[index];
        *arg = when(*filter, std::mem::take(arg)).end()?;
    }
    Ok(layers.add(call, counts_rows))
}

/// A `ROWS` frame. An end that is not given is unbounded.
pub fn rows(start: Option<WindowFrameBound>, end: Option<WindowFrameBound>) -> WindowFrame {
    WindowFrame::new_bounds(
        WindowFrameUnits::Rows,
        start.unwrap_or(WindowFrameBound::Preceding(ScalarValue::UInt64(None))),
        end.unwrap_or(WindowFrameBound::Following(ScalarValue::UInt64(None))),
    )
}

//! What a template does to the results of its scans: a list of steps, each on whole batches.
//!
//! DataFusion's operators would have to be planned again for each run, and bring streams, metrics
//! and reservations that cost more than a few hundred rows do. Nor can one be stopped in the middle
//! of a large join. A step here uses the same expressions and kernels as they would, but has all its
//! rows before it begins. So it knows what it would cost, and can leave the query to a worker instead.

mod join;
mod regroup;
mod unnest;
mod window;

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use arrow::compute::{
    LexicographicalComparator, SortColumn, SortOptions, concat_batches, filter_record_batch,
    lexsort_to_indices, take_record_batch,
};
use arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, FetchType, LogicalPlan, SkipType, SortExpr};
use datafusion::physical_expr::PhysicalExpr;
use join::Join;
use regroup::Regroup;
use trefoil_dialect::bounded::{self, Footprint};
use trefoil_dialect::fill::{Filler, Values, has_placeholder};
use trefoil_model::Grouping;
use trefoil_plan::inputs::MAX_ROWS;
use trefoil_plan::table::{GroupedTable, UserTable, scans_of};
use trefoil_plan::{aggregate_pushdown, nullable};
use trefoil_scan::operators::order_on_words;
use trefoil_scan::route::FEW_GROUPS;
use trefoil_scan::states::ZoneStates;
use trefoil_sql::failure::{from_datafusion, into_datafusion};
use unnest::Unnest;
use window::Window;

use super::small_tables::Scanned;
use crate::execution::needs_worker;

/// A node makes no more than this in all the steps of one fragment, and a quarter of it on the threads
/// that take clients' requests. They cannot be interrupted, so slow calls [count too](Footprint::work_for).
const MAX_BYTES: usize = 256 << 20;

type Formula = Arc<dyn PhysicalExpr>;
type SortKeys = Vec<(Formula, SortOptions)>;

/// A whole plan. Each step takes its inputs from a stack, and leaves its result there.
#[derive(Default)]
pub(super) struct Steps {
    pub leaves: Vec<Leaf>,
    steps: Vec<(Step, Footprint)>,
    /// The same plan, if it is a bounded chain over rows. DataFusion can run that on any number.
    pub stream: Option<LogicalPlan>,
    /// If its only leaf has a group for each row: what counts those, to see whether they are few.
    pub count: Option<Arc<Grouping>>,
    /// Whether they [leave nothing to the replicas](Self::over_a_copy).
    pub are_over_a_copy: bool,
}

/// Where a plan's batches come from.
pub(super) enum Leaf {
    Groups(GroupedTable),
    Scan(Scanned),
    /// A bounded chain that reduces one scan. DataFusion plans it for each run, and pushes it down.
    Chain(LogicalPlan),
    Constant(RecordBatch),
}

enum Step {
    /// Takes the next leaf's batch.
    Read,
    Project(Vec<Formula>, SchemaRef),
    Filter(Formula),
    Regroup(Regroup),
    Sort(SortKeys, Option<usize>),
    Limit {
        skip: usize,
        fetch: usize,
    },
    Window(Window),
    Join(Join),
    Unnest(Unnest),
    /// Of so many batches.
    Union(usize, SchemaRef),
    /// A projection or a filter that has placeholders, and is compiled for each run.
    Generic(LogicalPlan),
}

/// Whether a plan that has only been bound has nothing that steps are sure to lack.
pub(super) fn may_suit(plan: &LogicalPlan) -> bool {
    // Optimising a large plan takes long, and would be done again for the query alone.
    const MAX_NODES: usize = 128;
    const MAX_DEPTH: usize = 64;
    fn is_too_deep(expr: &Expr, depth: usize) -> bool {
        let stop_if =
            |it| Ok(if it { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue });
        let below = || expr.apply_children(|operand| stop_if(is_too_deep(operand, depth + 1)));
        depth > MAX_DEPTH || !matches!(below(), Ok(TreeNodeRecursion::Continue))
    }
    let mut nodes = 0;
    let is_unsuited = |node: &LogicalPlan| {
        nodes += 1;
        Ok(nodes > MAX_NODES
            || matches!(node, LogicalPlan::RecursiveQuery(_))
            || node.expressions().iter().any(|it| it.is_volatile() || is_too_deep(it, 0)))
    };
    matches!(plan.exists(is_unsuited), Ok(false))
}

impl Steps {
    /// The steps for an optimised plan, if a node may run it. If it may `push_aggregates`, the store is left
    /// the aggregates that it can work out.
    pub fn of(plan: &LogicalPlan, states: &ZoneStates, push_aggregates: bool) -> Option<Self> {
        let mut steps = Self::default();
        let rewritten =
            aggregate_pushdown::rewrite(plan.clone(), states, |_, _, _| push_aggregates).ok()?;
        let has_steps = steps.add(&rewritten.data, states).is_some();
        if !has_steps {
            (steps.leaves, steps.steps) = Default::default();
        }
        // DataFusion has more operators, and a chain of them may be bounded too.
        if !has_steps || is_over_rows(&rewritten.data) {
            steps.stream = bounded::plan(plan).map(|_| plan.clone());
        }
        (has_steps || steps.stream.is_some()).then_some(steps)
    }

    /// The steps for a plan over one scan, which take the rows that pass its predicates. They are for when those are few,
    /// and the node has a copy of the table.
    pub fn over_a_copy(plan: &LogicalPlan, states: &ZoneStates) -> Option<Self> {
        let mut steps = Self { are_over_a_copy: true, ..Self::default() };
        steps.add(plan, states).map(|()| steps)
    }

    /// The same chain, over its scan's [rows as groups](aggregate_pushdown::rows).
    pub fn over_rows_as_groups(&self, states: &ZoneStates) -> Option<Self> {
        let plan = self.stream.as_ref()?;
        let (rows, count) = aggregate_pushdown::rows::as_groups(scans_of(plan).first()?, states)?;
        let rewritten = plan.clone().transform_up(|node| match node {
            LogicalPlan::TableScan(_) => Ok(Transformed::yes(rows.clone())),
            other => Ok(Transformed::no(other)),
        });
        let mut steps = Self { stream: self.stream.clone(), count: Some(count), ..Self::default() };
        steps.add(&rewritten.ok()?.data, states).map(|()| steps)
    }

    /// Whether there is nothing to do but to run the [`stream`](Self::stream).
    pub fn are_only_a_stream(&self) -> bool {
        self.stream.is_some() && matches!(self.leaves[..], [] | [Leaf::Chain(_)])
    }

    /// The leaves that are read by a route, each with the number of its scan.
    pub fn routed(&self) -> impl Iterator<Item = (usize, &Leaf)> {
        self.leaves.iter().filter_map(|leaf| match leaf {
            Leaf::Groups(table) => Some((table.rows.place, leaf)),
            Leaf::Scan(scan) => Some((scan.place, leaf)),
            Leaf::Chain(_) | Leaf::Constant(_) => None,
        })
    }

    /// The most rows that may be expected to pass a scan's filter, if they are to be gathered whole.
    pub fn most_rows(&self, scan: &Scanned) -> u64 {
        let gives_all = !scan.has_predicates();
        (if gives_all && self.stream.is_some() { FEW_GROUPS } else { self.most_gathered() }) as u64
    }

    /// The most rows that are gathered of a scan.
    pub fn most_gathered(&self) -> usize {
        if self.are_over_a_copy { FEW_GROUPS } else { MAX_ROWS }
    }

    /// A batch for each leaf, given those of the [`routed`](Self::routed) ones and those of the chains.
    pub fn batches(
        &self,
        mut routed: impl Iterator<Item = RecordBatch>,
        chains: Vec<RecordBatch>,
    ) -> Vec<RecordBatch> {
        let mut chains = chains.into_iter();
        let batch = |leaf: &Leaf| match leaf {
            Leaf::Groups(_) | Leaf::Scan(_) => routed.next(),
            Leaf::Chain(_) => chains.next(),
            Leaf::Constant(rows) => Some(rows.clone()),
        };
        self.leaves.iter().filter_map(batch).collect()
    }

    fn add(&mut self, plan: &LogicalPlan, states: &ZoneStates) -> Option<()> {
        let mut before = self.steps.last().map_or_else(Footprint::default, |it| it.1.successor());
        let leaf = match plan {
            LogicalPlan::TableScan(scan) if let Some(groups) = GroupedTable::of(scan) => {
                Leaf::Groups(groups.clone())
            }
            LogicalPlan::Values(values) => {
                let rows = constant(&values.values, plan)?;
                rows.columns().iter().try_for_each(|it| before.add_constants(it).map(drop))?;
                Leaf::Constant(rows)
            }
            LogicalPlan::EmptyRelation(empty) => {
                let rows = vec![Vec::new(); usize::from(empty.produce_one_row)];
                Leaf::Constant(constant(&rows, plan)?)
            }
            LogicalPlan::TableScan(scan) => Leaf::Scan(Scanned::of(scan)?),
            _ if !self.are_over_a_copy
                && is_over_rows(plan)
                && reduces(plan)
                && let Some(footprint) = bounded::plan(plan) =>
            {
                before = before.after(&footprint);
                Leaf::Chain(plan.clone())
            }
            LogicalPlan::Unnest(unnest) => {
                let (unnest, input) = Unnest::of(unnest)?;
                self.add(&input, states)?;
                self.steps.push((Step::Unnest(unnest), self.steps.last()?.1.successor()));
                return Some(());
            }
            LogicalPlan::SubqueryAlias(alias) => return self.add(&alias.input, states),
            _ => {
                plan.inputs().into_iter().try_for_each(|input| self.add(input, states))?;
                if let (LogicalPlan::Sort(sort), Some(Leaf::Groups(groups))) =
                    (plan, self.leaves.last_mut())
                {
                    groups.best = groups.best.or_else(|| aggregate_pushdown::ranking::best(sort));
                }
                let footprint = bounded::step(self.steps.last()?.1.successor(), plan)?;
                let step = match plan.expressions().iter().any(has_placeholder) {
                    true => Step::Generic(plan.clone()),
                    false => Step::of(plan, states)?,
                };
                self.steps.push((step, footprint));
                return Some(());
            }
        };
        self.leaves.push(leaf);
        self.steps.push((Step::Read, before));
        Some(())
    }

    /// The result for a batch of each leaf. Fails with [`needs_worker`] if that is too much work.
    pub fn run(
        &self,
        leaves: Vec<RecordBatch>,
        values: Values,
        is_urgent: bool,
    ) -> trefoil_model::Result<RecordBatch> {
        let (mut leaves, mut stack, mut bytes) = (leaves.into_iter(), Vec::new(), 0usize);
        let mut filler = Filler::new(values);
        for (step, footprint) in &self.steps {
            let compiled;
            let (step, footprint) = match step {
                Step::Read => {
                    stack.extend(leaves.next());
                    continue;
                }
                Step::Generic(node) => {
                    compiled =
                        Step::filled(node, footprint, &mut filler).ok_or_else(needs_worker)?;
                    (&compiled.0, &compiled.1)
                }
                step => (step, footprint),
            };
            let inputs = stack.split_off(stack.len() - step.inputs());
            bytes += inputs.iter().map(|rows| footprint.work_for(rows)).sum::<usize>();
            let room = if is_urgent { MAX_BYTES / 4 } else { MAX_BYTES }
                .checked_sub(bytes)
                .ok_or_else(needs_worker)?;
            stack.push(step.run(&inputs, footprint, room).map_err(from_datafusion)?);
        }
        stack.pop().ok_or_else(needs_worker)
    }
}

/// Whether a plan is a chain over the rows of a table, in which no step needs all its input at once.
fn is_over_rows(plan: &LogicalPlan) -> bool {
    match (plan, &plan.inputs()[..]) {
        (LogicalPlan::TableScan(scan), _) => UserTable::of(scan).is_some(),
        (LogicalPlan::Window(_), _) => false,
        (_, [input]) => is_over_rows(input),
        _ => false,
    }
}

/// Whether the replicas would send far fewer rows for a chain than its scan has.
pub(super) fn reduces(plan: &LogicalPlan) -> bool {
    let does = |node: &LogicalPlan| match node {
        LogicalPlan::Sort(sort) => Ok(sort.fetch.is_some()),
        other => Ok(matches!(other, LogicalPlan::Aggregate(_) | LogicalPlan::Limit(_))),
    };
    plan.exists(does).unwrap_or(true)
}

/// Rows of literals, as a batch with a plan's columns.
fn constant(rows: &[Vec<Expr>], plan: &LogicalPlan) -> Option<RecordBatch> {
    let schema = nullable(plan.schema().as_arrow());
    let column = |(at, field): (usize, &arrow::datatypes::FieldRef)| {
        let ty = Some(field.data_type()).filter(|ty| bounded::is_plain(ty))?;
        if rows.is_empty() {
            return Some(arrow::array::new_empty_array(ty));
        }
        let values =
            rows.iter().map(|row| row.get(at)?.clone().unalias().as_literal()?.cast_to(ty).ok());
        ScalarValue::iter_to_array(values.collect::<Option<Vec<_>>>()?).ok()
    };
    let columns = schema.fields().iter().enumerate().map(column).collect::<Option<_>>()?;
    batch(&schema, columns, rows.len()).ok()
}

fn batch(schema: &SchemaRef, columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    Ok(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?)
}

fn evaluate(formula: &Formula, rows: &RecordBatch) -> Result<ArrayRef> {
    match rows.num_rows() {
        0 => Ok(arrow::array::new_empty_array(&formula.data_type(rows.schema_ref())?)),
        count => formula.evaluate(rows)?.into_array_of_size(count),
    }
}

fn too_large<T>() -> Result<T> {
    Err(into_datafusion(needs_worker()))
}

fn sort_keys(keys: &[SortExpr], input: &DFSchema) -> Option<SortKeys> {
    let key = |key: &SortExpr| {
        Some((bounded::lower(&key.expr, input)?, SortOptions::new(!key.asc, key.nulls_first)))
    };
    keys.iter().map(key).collect()
}

/// The rows in the order of some keys, or only the first so many.
fn sorted(rows: &RecordBatch, by: &SortKeys, fetch: Option<usize>) -> Result<RecordBatch> {
    const MANY_ROWS: usize = 512;
    let key = |(formula, options): &(Formula, SortOptions)| {
        Ok(SortColumn { values: evaluate(formula, rows)?, options: Some(*options) })
    };
    let (keys, count) = (by.iter().map(key).collect::<Result<Vec<_>>>()?, rows.num_rows());
    // Groups come in the order of their buckets and tags, which is what most panels want.
    let order = LexicographicalComparator::try_new(&keys)?;
    if rows.num_columns() == 0 || (1..count).all(|row| order.compare(row - 1, row).is_le()) {
        return Ok(rows.slice(0, count.min(fetch.unwrap_or(count))));
    }
    let order =
        match (count >= MANY_ROWS && fetch.is_none()).then(|| order_on_words(rows, by)).flatten() {
            Some(order) => order?.into(),
            None => lexsort_to_indices(&keys, fetch)?,
        };
    Ok(take_record_batch(rows, &order)?)
}

impl Step {
    /// The step for a plan's topmost node.
    fn of(plan: &LogicalPlan, states: &ZoneStates) -> Option<Self> {
        let (input, props) = (plan.inputs().first()?.schema(), states.narrow.execution_props());
        Some(match plan {
            LogicalPlan::Aggregate(aggregate) => Self::Regroup(Regroup::of(aggregate, props)?),
            LogicalPlan::Sort(sort) => Self::Sort(sort_keys(&sort.expr, input)?, sort.fetch),
            LogicalPlan::Limit(limit) => {
                match (limit.get_skip_type().ok()?, limit.get_fetch_type().ok()?) {
                    (SkipType::Literal(skip), FetchType::Literal(fetch)) => {
                        Self::Limit { skip, fetch: fetch.unwrap_or(usize::MAX) }
                    }
                    _ => return None,
                }
            }
            LogicalPlan::Window(window) => Self::Window(Window::of(window, props)?),
            LogicalPlan::Join(join) => Self::Join(Join::of(join)?),
            LogicalPlan::Union(union) => {
                Self::Union(union.inputs.len(), nullable(union.schema.as_arrow()))
            }
            other => Self::for_each_row(other)?,
        })
    }

    fn for_each_row(plan: &LogicalPlan) -> Option<Self> {
        let formula = |expr: &Expr| bounded::lower(expr, plan.inputs().first()?.schema());
        Some(match plan {
            LogicalPlan::Projection(projection) => {
                let columns = projection.expr.iter().map(formula).collect::<Option<_>>()?;
                Self::Project(columns, nullable(plan.schema().as_arrow()))
            }
            LogicalPlan::Filter(filter) => Self::Filter(formula(&filter.predicate)?),
            _ => return None,
        })
    }

    /// The step for a generic node with a run's values, if it is bounded with those.
    fn filled(
        node: &LogicalPlan,
        generic: &Footprint,
        filler: &mut Filler,
    ) -> Option<(Self, Footprint)> {
        let mut exprs = Vec::new();
        node.apply_expressions(|expr| {
            exprs.push(filler.expr(expr.clone())?);
            Ok(TreeNodeRecursion::Continue)
        })
        .ok()?;
        let input = node.inputs().first()?.schema();
        let mut formulas: Vec<_> =
            exprs.iter().map(|it| bounded::lower(it, input)).collect::<Option<_>>()?;
        let mut footprint = generic.successor();
        formulas.iter().try_for_each(|it| footprint.add(it, input.as_arrow()))?;
        let step = match node {
            LogicalPlan::Projection(_) => {
                Self::Project(formulas, nullable(node.schema().as_arrow()))
            }
            LogicalPlan::Filter(_) => Self::Filter(formulas.pop()?),
            _ => return None,
        };
        Some((step, footprint))
    }

    fn inputs(&self) -> usize {
        match self {
            Self::Join(_) => 2,
            &Self::Union(count, _) => count,
            _ => 1,
        }
    }

    /// A step may make `room` bytes beside what its footprint has counted.
    fn run(
        &self,
        inputs: &[RecordBatch],
        footprint: &Footprint,
        room: usize,
    ) -> Result<RecordBatch> {
        let (rows, count) = (&inputs[0], inputs[0].num_rows());
        match self {
            Self::Project(formulas, schema) => {
                let columns = formulas.iter().map(|formula| evaluate(formula, rows));
                batch(schema, columns.collect::<Result<_>>()?, count)
            }
            Self::Filter(predicate) => match evaluate(predicate, rows)?.as_boolean_opt() {
                Some(passes) => Ok(filter_record_batch(rows, passes)?),
                // It is of the type that holds only nulls.
                None => Ok(rows.slice(0, 0)),
            },
            Self::Regroup(regroup) => regroup.run(rows, room),
            Self::Sort(keys, fetch) => sorted(rows, keys, *fetch),
            Self::Limit { skip, fetch } => {
                Ok(rows.slice(count.min(*skip), count.saturating_sub(*skip).min(*fetch)))
            }
            Self::Window(window) => window.run(rows, room),
            Self::Join(join) => join.run(rows, &inputs[1], footprint, room),
            Self::Unnest(unnest) => unnest.run(rows, room),
            Self::Union(_, schema) => Ok(concat_batches(schema, inputs)?),
            Self::Read | Self::Generic(_) => too_large(),
        }
    }
}

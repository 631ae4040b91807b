//! An operator that passes rows on unchanged, to make up for four failings of DataFusion's.
//!
//! It drops a sort when it can prove that the rows are in order already, from what it knows of
//! constants, equal columns and orders. Around windows, unions and joins that knowledge is wrong:
//! a column is still taken for a constant after nulls have been put in it, a moving count for one
//! that only rises, and a join for sorted by the keys of both its sides. It also moves sorts and
//! limits through a subquery's limit. So in all these places the plan is made to *forget* it.
//!
//! And a window that needs whole partitions gathers all its input without asking for memory. So
//! that memory is *reserved* for it, as the rows go by.
//!
//! And a nested loop join that runs out of memory reads its left side again, to spill it, and then
//! loses or repeats the rows that have no match. So that side can be read only *once*.
//!
//! And a union reads all its branches at once. Where memory is short, they are read *in turn*.
//!
//! One more kind marks the top of what a replica runs in *pieces*.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::common::{Result, internal_err, resources_err};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::joins::NestedLoopJoinExec;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::unnest::UnnestExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{
    ChildStats, ChildrenPropertiesMode, DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning,
    PlanProperties, ReplaceChildrenOptions, Statistics, StatisticsArgs,
};
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use futures::{StreamExt, TryStreamExt, stream};

use crate::leaf::LeafExec;

/// A window holds its input twice, as it came and in one piece, and each result as a `ScalarValue`.
const COPIES: usize = 2;
const RESULT_BYTES_PER_ROW: usize = 80;

type Plan = Arc<dyn ExecutionPlan>;

/// What a barrier is for. As an optimiser's rule, it puts such barriers where they are needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BarrierKind {
    /// Its rule runs before sorts are planned.
    Forget,
    /// Its rule runs last.
    Reserve,
    /// Its rule runs last too.
    Once,
    /// It has no rule of its own, and is only in plans for little memory.
    InTurn,
    /// It has no rule either, and is only in fragments that have a local plan.
    Pieces,
}

impl PhysicalOptimizerRule for BarrierKind {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        match self {
            Self::Forget => forget(plan.transform_up(limit_before_projecting)?.data, true),
            Self::Reserve => self.below_each::<WindowAggExec>(plan),
            Self::Once => self.below_each::<NestedLoopJoinExec>(plan),
            Self::InTurn | Self::Pieces => Ok(plan),
        }
    }

    fn name(&self) -> &str {
        match self {
            Self::Forget => "forget_order",
            Self::Reserve => "reserve_for_windows",
            Self::Once => "read_once",
            Self::InTurn => "read_in_turn",
            Self::Pieces => "in_pieces",
        }
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// The order of a plan's rows `is_read` by the client and by a limit, and so must stay known there.
fn forget(plan: Plan, is_read: bool) -> Result<Plan> {
    let reads_order = plan.is::<GlobalLimitExec>() || is_read && plan.is::<ProjectionExec>();
    let mut plan = plan.map_children(|it| forget(it, reads_order).map(Transformed::yes))?.data;
    let is_window = plan.is::<WindowAggExec>() || plan.is::<BoundedWindowAggExec>();
    if is_window || makes_grouping_sets(&plan) || is_top_k(&plan) {
        plan = BarrierKind::Forget.below(plan)?;
    }
    let is_limit = plan.is::<GlobalLimitExec>() || plan.is::<SortExec>() && plan.fetch().is_some();
    let misleads = is_window
        || plan.children().len() > 1
        || plan.is::<UnnestExec>()
        || is_limit && !is_read
        || makes_groups_in_order(&plan);
    Ok(if misleads { BarrierKind::Forget.above(plan) } else { plan })
}

/// A limit does not say what order it needs. Its sort is kept only if its input has an order, which
/// that has not once a projection has left out the first key. So the limit goes right above the sort.
fn limit_before_projecting(plan: Plan) -> Result<Transformed<Plan>> {
    if !plan.is::<GlobalLimitExec>() || !plan.children()[0].is::<ProjectionExec>() {
        return Ok(Transformed::no(plan));
    }
    let projection = plan.children()[0].clone();
    let limit = limit_before_projecting(over(plan, projection.children()[0].clone())?)?;
    over(projection, limit.data).map(Transformed::yes)
}

/// The same operator over another first input.
fn over(plan: Plan, input: Plan) -> Result<Plan> {
    let mut inputs: Vec<_> = plan.children().into_iter().cloned().collect();
    inputs[0] = input;
    let options = ReplaceChildrenOptions::new(ChildrenPropertiesMode::Recompute);
    plan.replace_children(inputs, options)
}

/// Whether it is a barrier that does nothing once the plan is made.
pub(crate) fn only_forgets(plan: &Plan) -> bool {
    kind_of(plan) == Some(BarrierKind::Forget)
}

pub(crate) fn kind_of(plan: &Plan) -> Option<BarrierKind> {
    Some(plan.downcast_ref::<BarrierExec>()?.kind)
}

fn makes_grouping_sets(plan: &Plan) -> bool {
    plan.downcast_ref::<AggregateExec>().is_some_and(|aggregate| {
        *aggregate.mode() == AggregateMode::Partial && aggregate.group_expr().has_grouping_set()
    })
}

/// Rows in the order of a unique key need no sort by further keys. DataFusion drops that sort, loses
/// track of the unique key when it moves columns, and then rejects its own plan.
fn makes_groups_in_order(plan: &Plan) -> bool {
    plan.downcast_ref::<AggregateExec>().is_some_and(|aggregate| {
        *aggregate.mode() != AggregateMode::Partial && plan.properties().output_ordering().is_some()
    })
}

/// A sort that is dropped as needless can take its `LIMIT` with it.
fn is_top_k(plan: &Plan) -> bool {
    plan.is::<SortExec>() && plan.fetch().is_some() && !plan.children()[0].is::<LeafExec>()
}

impl BarrierKind {
    /// Puts one of this kind above an operator.
    pub fn above(self, input: Plan) -> Plan {
        let known = PlanProperties::clone(input.properties());
        let properties = Arc::new(match self {
            Self::Forget | Self::Pieces => {
                known.with_eq_properties(EquivalenceProperties::new(input.schema()))
            }
            Self::InTurn => known
                .with_eq_properties(EquivalenceProperties::new(input.schema()))
                .with_partitioning(Partitioning::UnknownPartitioning(1)),
            Self::Reserve | Self::Once => known,
        });
        Arc::new(BarrierExec { kind: self, input, properties, was_read: AtomicBool::new(false) })
    }

    fn below_each<Operator: ExecutionPlan>(self, plan: Plan) -> Result<Plan> {
        let place = |plan: Plan| match plan.is::<Operator>() {
            true => self.below(plan).map(Transformed::yes),
            false => Ok(Transformed::no(plan)),
        };
        Ok(plan.transform_up(place)?.data)
    }

    /// Puts one of this kind between an operator and its first input.
    pub fn below(self, plan: Plan) -> Result<Plan> {
        let input = plan.children()[0].clone();
        if input.downcast_ref::<BarrierExec>().is_some_and(|barrier| barrier.kind == self) {
            return Ok(plan);
        }
        over(plan, self.above(input))
    }
}

#[derive(Debug)]
struct BarrierExec {
    kind: BarrierKind,
    input: Plan,
    properties: Arc<PlanProperties>,
    was_read: AtomicBool,
}

/// `EXPLAIN` calls it a `RelayExec`.
impl DisplayAs for BarrierExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "RelayExec: {}", self.kind.name())
    }
}

impl ExecutionPlan for BarrierExec {
    fn name(&self) -> &str {
        "RelayExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn maintains_input_order(&self) -> Vec<bool> {
        vec![!matches!(self.kind, BarrierKind::Forget | BarrierKind::InTurn)]
    }

    fn benefits_from_input_partitioning(&self) -> Vec<bool> {
        vec![false]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        Ok(self.kind.above(children[0].clone()))
    }

    fn child_stats_requests(&self, lane: Option<usize>) -> Vec<ChildStats> {
        vec![ChildStats::At(lane.filter(|_| self.kind != BarrierKind::InTurn))]
    }

    /// Only a guess at the size, by which a join chooses the side to keep in memory.
    fn statistics_from_inputs(
        &self,
        inputs: &[Arc<Statistics>],
        _: &StatisticsArgs,
    ) -> Result<Arc<Statistics>> {
        Ok(Arc::new(Statistics::clone(&inputs[0]).to_inexact()))
    }

    fn execute(&self, lane: usize, task: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        if self.kind == BarrierKind::Once && self.was_read.swap(true, Relaxed) {
            return resources_err!("a join without an equality needs more memory than it may have");
        }
        if self.kind == BarrierKind::InTurn {
            let (input, lanes) =
                (self.input.clone(), self.input.properties().partitioning.partition_count());
            let each = stream::iter(0..lanes).map(move |lane| input.execute(lane, task.clone()));
            return Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), each.try_flatten())));
        }
        let batches = self.input.execute(lane, task.clone())?;
        if self.kind != BarrierKind::Reserve {
            return Ok(batches);
        }
        let reservation = MemoryConsumer::new("a window function").register(task.memory_pool());
        let batches = batches.map(move |batch| {
            let batch = batch?;
            let results = RESULT_BYTES_PER_ROW * batch.num_rows();
            reservation.try_grow(COPIES * get_record_batch_memory_size(&batch) + results)?;
            Ok(batch)
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

/// Ships a barrier to another node, as part of a stage.
#[derive(Debug)]
pub struct BarrierCodec;

impl PhysicalExtensionCodec for BarrierCodec {
    fn try_encode(
        &self,
        plan: Plan,
        bytes: &mut Vec<u8>,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        let Some(barrier) = plan.downcast_ref::<BarrierExec>() else {
            return internal_err!("{} cannot be shipped", plan.name());
        };
        bytes.push(barrier.kind as u8);
        Ok(())
    }

    fn try_decode(
        &self,
        bytes: &[u8],
        inputs: &[Plan],
        _: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Plan> {
        match (bytes, inputs) {
            ([0], [input]) => Ok(BarrierKind::Forget.above(input.clone())),
            ([1], [input]) => Ok(BarrierKind::Reserve.above(input.clone())),
            ([2], [input]) => Ok(BarrierKind::Once.above(input.clone())),
            ([4], [input]) => Ok(BarrierKind::Pieces.above(input.clone())),
            _ => internal_err!("a relay does not decode"),
        }
    }
}

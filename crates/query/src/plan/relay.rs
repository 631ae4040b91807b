//! An operator that passes rows on unchanged, to make up for two failings of DataFusion's.
//!
//! It drops a sort when it can prove that the rows are in order already, from what it knows of
//! constants, equal columns and orders. Around windows, unions and outer joins that knowledge
//! is wrong: a column is still taken for a constant after nulls have been put in it, and a moving
//! count for one that only rises. So there the plan is made to *forget* it.
//!
//! And a window that needs whole partitions gathers all its input without asking for memory. So
//! that memory is *reserved* for it, as the rows go by.

use std::fmt;
use std::sync::Arc;

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::common::{Result, internal_err};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{
    ChildrenPropertiesMode, DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties,
    ReplaceChildrenOptions,
};
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use futures::StreamExt;

use crate::leaf::LeafExec;

/// A window holds its input twice, as it came and in one piece, and each result as a `ScalarValue`.
const COPIES: usize = 2;
const RESULT_BYTES_PER_ROW: usize = 80;

type Plan = Arc<dyn ExecutionPlan>;

/// What a relay is for. As an optimiser's rule, it puts such relays where they are needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Duty {
    /// Its rule runs before sorts are planned.
    Forget,
    /// Its rule runs last.
    Reserve,
}

impl PhysicalOptimizerRule for Duty {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let place = |plan: Plan| {
            let gathers = plan.is::<WindowAggExec>();
            let is_window = gathers || plan.is::<BoundedWindowAggExec>();
            Ok(match self {
                Self::Forget if is_window => Transformed::yes(self.above(self.below(plan)?)),
                Self::Forget if makes_grouping_sets(&plan) || is_top_k(&plan) => {
                    Transformed::yes(self.below(plan)?)
                }
                Self::Forget
                    if is_outer_join(&plan)
                        || plan.is::<UnionExec>()
                        || only_skips(&plan)
                        || makes_groups_in_order(&plan) =>
                {
                    Transformed::yes(self.above(plan))
                }
                Self::Reserve if gathers => Transformed::yes(self.below(plan)?),
                _ => Transformed::no(plan),
            })
        };
        Ok(plan.transform_up(place)?.data)
    }

    fn name(&self) -> &str {
        match self {
            Self::Forget => "forget_order",
            Self::Reserve => "reserve_for_windows",
        }
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// Whether it is a relay that does nothing once the plan is made.
pub(crate) fn only_forgets(plan: &Plan) -> bool {
    plan.downcast_ref::<RelayExec>().is_some_and(|relay| relay.duty == Duty::Forget)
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

/// A later sort would be moved below an `OFFSET` that has no `LIMIT`, and other rows be skipped.
fn only_skips(plan: &Plan) -> bool {
    plan.is::<GlobalLimitExec>() && plan.fetch().is_none()
}

fn is_outer_join(plan: &Plan) -> bool {
    let by_hash = plan.downcast_ref::<HashJoinExec>().map(HashJoinExec::join_type);
    let by_loop = plan.downcast_ref::<NestedLoopJoinExec>().map(NestedLoopJoinExec::join_type);
    by_hash.or(by_loop).is_some_and(|kind| kind.is_outer())
}

impl Duty {
    fn above(self, input: Plan) -> Plan {
        let known = PlanProperties::clone(input.properties());
        let properties = Arc::new(match self {
            Self::Forget => known.with_eq_properties(EquivalenceProperties::new(input.schema())),
            Self::Reserve => known,
        });
        Arc::new(RelayExec { duty: self, input, properties })
    }

    fn below(self, plan: Plan) -> Result<Plan> {
        let input = plan.children()[0].clone();
        if input.downcast_ref::<RelayExec>().is_some_and(|relay| relay.duty == self) {
            return Ok(plan);
        }
        let options = ReplaceChildrenOptions::new(ChildrenPropertiesMode::Recompute);
        plan.replace_children(vec![self.above(input)], options)
    }
}

#[derive(Debug)]
struct RelayExec {
    duty: Duty,
    input: Plan,
    properties: Arc<PlanProperties>,
}

impl DisplayAs for RelayExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "RelayExec: {}", self.duty.name())
    }
}

impl ExecutionPlan for RelayExec {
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
        vec![self.duty == Duty::Reserve]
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
        Ok(self.duty.above(children[0].clone()))
    }

    fn execute(&self, lane: usize, task: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let batches = self.input.execute(lane, task.clone())?;
        if self.duty == Duty::Forget {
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

/// Ships a relay to another node, as part of a stage.
#[derive(Debug)]
pub(crate) struct RelayCodec;

impl PhysicalExtensionCodec for RelayCodec {
    fn try_encode(
        &self,
        plan: Plan,
        bytes: &mut Vec<u8>,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        let Some(relay) = plan.downcast_ref::<RelayExec>() else {
            return internal_err!("{} cannot be shipped", plan.name());
        };
        bytes.push(u8::from(relay.duty == Duty::Reserve));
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
            ([0], [input]) => Ok(Duty::Forget.above(input.clone())),
            ([1], [input]) => Ok(Duty::Reserve.above(input.clone())),
            _ => internal_err!("a relay does not decode"),
        }
    }
}

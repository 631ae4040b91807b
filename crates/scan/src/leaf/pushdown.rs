//! Moves operators into the leaf below them, to run on the replicas.
//!
//! An operator can move if running it on any split of the rows, and uniting the results, is as good
//! as running it on all: filters, projections and the partial half of an aggregate. A top-k or a
//! limit is copied instead, since the best k of all are among the best k of each part.
//!
//! A replica runs them inside its node, so only what is `bounded` moves.
//!
//! The rule runs first, before anything has been repartitioned, so those operators are still adjacent.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::physical_expr::OrderingRequirements;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ChildrenPropertiesMode, ExecutionPlan, ReplaceChildrenOptions};

use super::LeafExec;
use crate::serve::footprint;

type Plan = Arc<dyn ExecutionPlan>;

/// The optimiser's rule that moves operators into the fragments of leaves.
#[derive(Debug)]
pub struct PushIntoLeaves;

impl PhysicalOptimizerRule for PushIntoLeaves {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let push = |plan| Ok(push(&plan)?.map_or(Transformed::no(plan), Transformed::yes));
        Ok(plan.transform_up(push)?.data)
    }

    fn name(&self) -> &str {
        "push_into_leaves"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

pub(super) fn push(plan: &Plan) -> Result<Option<Plan>> {
    let [input] = plan.children()[..] else { return Ok(None) };
    let Some(leaf) = input.downcast_ref::<LeafExec>() else { return Ok(None) };
    let below = leaf.fragment().clone();
    // With no replica to run it, an aggregate stays here, to say what no rows come to.
    if !leaf.has_partitions() {
        return Ok(None);
    }
    let pushed = |fragment: Plan| -> Option<Plan> {
        footprint::of(&fragment)?;
        Some(Arc::new(leaf.with_fragment(fragment)))
    };
    if can_move(plan) {
        return Ok(pushed(over(plan, below)?));
    }
    let copy: Plan = if let Some(sort) = plan.downcast_ref::<SortExec>()
        && sort.fetch().is_some()
    {
        let copy = SortExec::new(sort.expr().clone(), below).with_preserve_partitioning(true);
        Arc::new(copy.with_fetch(sort.fetch()))
    } else if let Some(limit) = plan.downcast_ref::<GlobalLimitExec>()
        && let Some(fetch) = limit.fetch()
    {
        Arc::new(LocalLimitExec::new(below, fetch.saturating_add(limit.skip())))
    } else {
        return Ok(None);
    };
    pushed(copy).map(|leaf| over(plan, leaf)).transpose()
}

fn can_move(plan: &Plan) -> bool {
    let Some(aggregate) = plan.downcast_ref::<AggregateExec>() else {
        return plan.is::<FilterExec>() || plan.is::<ProjectionExec>();
    };
    let needs_order =
        matches!(aggregate.required_input_ordering()[..], [Some(OrderingRequirements::Hard(_))]);
    *aggregate.mode() == AggregateMode::Partial && !needs_order
}

fn over(plan: &Plan, input: Plan) -> Result<Plan> {
    let options = ReplaceChildrenOptions::new(ChildrenPropertiesMode::Recompute);
    plan.clone().replace_children(vec![input], options)
}

//! Slower plans that need less memory, for a query that has run out of it.
//!
//! A sort with a limit keeps that many rows, and cannot spill. So it becomes a whole sort, which can. And
//! a union reads all its branches at once, each of which holds replies that cannot spill. So it reads
//! them [in turn](BarrierKind::InTurn). A join keeps all of one side, so it is run [in shares](in_shares).

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::union::UnionExec;
use trefoil_scan::barrier::BarrierKind;
use trefoil_scan::memory::LastResort;
use trefoil_scan::operators::in_shares;
use trefoil_scan::states::ZoneStates;

/// A sort that keeps no more rows than this would need as much memory to spill.
const FEW_ROWS: usize = 1000;

type Plan = Arc<dyn ExecutionPlan>;

/// Whether [`state`] has another plan for a query.
pub fn helps(plan: &LogicalPlan) -> bool {
    let is_changed = |node: &LogicalPlan| match node {
        LogicalPlan::Sort(sort) => sort.fetch > Some(FEW_ROWS),
        LogicalPlan::Join(join) => !join.on.is_empty() && is_repeatable(plan),
        other => matches!(other, LogicalPlan::Union(_)),
    };
    plan.exists(|node| Ok(is_changed(node))).unwrap_or(false)
}

/// Whether any part of a plan can be run again, and then gives the same rows.
fn is_repeatable(plan: &LogicalPlan) -> bool {
    let differs = |node: &LogicalPlan| {
        Ok(matches!(node, LogicalPlan::RecursiveQuery(_))
            || node.expressions().iter().any(Expr::is_volatile))
    };
    !plan.exists(differs).unwrap_or(true)
}

/// A state that makes such a plan, for one thread, and runs it.
pub fn state(ZoneStates { narrow, memory, .. }: &ZoneStates, plan: &LogicalPlan) -> SessionState {
    let memory_pool = Arc::new(LastResort(memory.clone()));
    let runtime = RuntimeEnv { memory_pool, ..RuntimeEnv::clone(narrow.runtime_env()) };
    let mut rules = narrow.physical_optimizers().to_vec();
    rules.insert(0, Arc::new(Rule::First));
    rules.push(Arc::new(Rule::Last));
    rules.extend(is_repeatable(plan).then(|| Arc::new(Rule::Shares) as _));
    SessionStateBuilder::new_from_existing(narrow.clone())
        .with_physical_optimizer_rules(rules)
        .with_runtime_env(Arc::new(runtime))
        .build()
}

#[derive(Debug)]
enum Rule {
    /// Reads unions in turn, and keeps large sorts from being copied to the replicas.
    First,
    /// Takes the limits out of those sorts. Any later rule might put them back.
    Last,
    /// Lets joins divide their keys.
    Shares,
}

impl Rule {
    fn apply(&self, plan: Plan) -> Result<Transformed<Plan>> {
        let sort = plan.downcast_ref::<SortExec>().zip(plan.fetch().filter(|&it| it > FEW_ROWS));
        Ok(Transformed::yes(match (self, sort) {
            (Self::First, Some(_)) => BarrierKind::Forget.below(plan)?,
            (Self::First, None) if plan.is::<UnionExec>() => BarrierKind::InTurn.above(plan),
            (Self::Last, Some((sort, rows))) => {
                let whole = SortExec::new(sort.expr().clone(), sort.input().clone())
                    .with_preserve_partitioning(sort.preserve_partitioning());
                Arc::new(LocalLimitExec::new(Arc::new(whole), rows))
            }
            (Self::Shares, _) if let Some(join) = in_shares(&plan) => join,
            _ => return Ok(Transformed::no(plan)),
        }))
    }
}

impl PhysicalOptimizerRule for Rule {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        Ok(plan.transform_up(|plan| self.apply(plan))?.data)
    }

    fn name(&self) -> &str {
        "low_memory"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

//! A function as a rule of DataFusion's optimiser.

use std::fmt;

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

/// What a rule makes of one node.
pub type Rewritten = Result<Transformed<LogicalPlan>>;

type Rewrite = dyn Fn(LogicalPlan, &dyn OptimizerConfig) -> Rewritten + Send + Sync;

/// A named function that the optimiser gives each node of a plan.
pub struct Rule {
    name: String,
    order: Option<ApplyOrder>,
    rewrite: Box<Rewrite>,
}

impl Rule {
    /// One that is given a node after its inputs.
    pub fn bottom_up(name: &str, rewrite: fn(LogicalPlan) -> Rewritten) -> Self {
        let order = Some(ApplyOrder::BottomUp);
        Self { name: name.into(), order, rewrite: Box::new(move |plan, _| rewrite(plan)) }
    }

    /// One that takes the name and the place of another, which it is given to run on a node.
    pub(super) fn around(
        inner: impl OptimizerRule + Send + Sync + 'static,
        rewrite: impl Fn(LogicalPlan, Inner) -> Rewritten + Send + Sync + 'static,
    ) -> Self {
        Self {
            name: inner.name().into(),
            order: inner.apply_order(),
            rewrite: Box::new(move |plan, config| rewrite(plan, &|it| inner.rewrite(it, config))),
        }
    }
}

/// The rule that another is [around](Rule::around).
pub(super) type Inner<'a> = &'a dyn Fn(LogicalPlan) -> Rewritten;

impl fmt::Debug for Rule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)
    }
}

impl OptimizerRule for Rule {
    fn name(&self) -> &str {
        &self.name
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.order
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Rewritten {
        (self.rewrite)(plan, config)
    }
}

//! Rewrites a plan so that it has only one right answer.
//!
//! SQL leaves the engine free wherever rows tie. Each such place gets more sort keys, until rows
//! that still tie are identical and it cannot matter which is taken. This happens once, after types
//! are settled and before the optimiser runs: the keys then follow from the text of the query
//! alone, and not from statistics or the shape of the cluster, and the optimiser must respect them.
//!
//! The same pass mends what DataFusion gets wrong: `lists`, `multisets`, `quantified` and `sides`.

mod aggregates;
mod by_position;
mod epoch;
mod expressions;
mod filter_columns;
mod floats;
mod guards;
mod keys;
mod lists;
mod multisets;
mod null_safe_joins;
mod quantified;
mod rule;
mod sides;
mod sorts;
mod view_barriers;
mod volatile;
mod window_keys;
mod windows;

use std::sync::Arc;

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};
use datafusion::optimizer::AnalyzerRule;

pub use filter_columns::SplitFilterColumns;
pub use floats::{can_be_raw, has_spellings};
pub use guards::{guard, keep_group_keys};
pub use null_safe_joins::null_safe_joins;
pub use rule::{Rewritten, Rule};
pub use sorts::series_column;
pub use view_barriers::{calls_to_fill, with_barriers, without_barriers};
pub use {aggregates::ORDERED, windows::COUNTERS, windows::IsTableTime, windows::RANKS};

#[derive(Debug)]
pub struct OneAnswer {
    pub is_table_time: IsTableTime,
}

impl AnalyzerRule for OneAnswer {
    fn name(&self) -> &str {
        "one_answer"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        plan.transform_down_up_with_subqueries(windows::drop_unused_columns, |plan| {
            rewrite_node(rewrite_expressions(plan)?, self.is_table_time).map(Transformed::yes)
        })
        .data()
    }
}

fn rewrite_node(plan: LogicalPlan, is_table_time: IsTableTime) -> Result<LogicalPlan> {
    match plan {
        LogicalPlan::Sort(sort) => sorts::sort(sort),
        LogicalPlan::Limit(limit) => sorts::limit(limit),
        LogicalPlan::Window(window) => windows::window(window, is_table_time),
        LogicalPlan::Aggregate(aggregate) => aggregates::aggregate(aggregate),
        LogicalPlan::Distinct(Distinct::On(distinct)) => aggregates::distinct_on(distinct),
        LogicalPlan::Distinct(Distinct::All(input)) => aggregates::distinct(input),
        LogicalPlan::Join(join) if multisets::is_set_operation_with_all(&join) => {
            multisets::count_copies(join)
        }
        LogicalPlan::Join(join) => floats::join(join),
        other => Ok(other),
    }
}

/// Rewrites the expressions of one node, keeping the names by which other nodes know them.
fn rewrite_expressions(plan: LogicalPlan) -> Result<LogicalPlan> {
    let schema: Arc<DFSchema> = match plan.inputs()[..] {
        [] if matches!(plan, LogicalPlan::Values(_)) => Arc::new(DFSchema::empty()),
        [] => return Ok(plan),
        [input] => Arc::clone(input.schema()),
        ref inputs => Arc::new(merge_schema(inputs)),
    };
    let names = NamePreserver::new(&plan);
    let rewrite = |expr: Expr| {
        if matches!(expr, Expr::Column(_)) {
            return Ok(Transformed::no(expr));
        }
        let name = names.save(&expr);
        let rewritten = expr.transform_up(|expr| {
            epoch::bucket(expr, &schema)?
                .transform_data(|expr| Ok(sides::constant_last(expr)))?
                .transform_data(|expr| floats::comparison(expr, &schema))?
                .transform_data(|expr| Ok(lists::only_constants(expr)))?
                .transform_data(quantified::rename_subquery)?
                .transform_data(|expr| Ok(sorts::exists(expr)))
        })?;
        Ok(if rewritten.transformed {
            rewritten.update_data(|e| name.restore(e))
        } else {
            rewritten
        })
    };
    plan.map_expressions(|expr| match expr {
        Expr::GroupingSet(_) => expr.map_children(rewrite),
        _ => rewrite(expr),
    })
    .data()
}

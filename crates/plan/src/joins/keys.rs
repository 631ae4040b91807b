//! Tells a join's computed keys apart by name.
//!
//! DataFusion makes each a column, under a name that leaves out its casts. So `f(x)` and `f(x::bigint)`
//! would be two columns with one name, which it refuses.

use std::collections::HashSet;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan};

/// The same plan, ready for its operators to be chosen. The optimiser would not see through the names.
pub fn with_distinct_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rename = |plan| {
        let LogicalPlan::Join(mut join) = plan else { return Ok(Transformed::no(plan)) };
        let mut names = HashSet::new();
        let keys = join.on.iter_mut().flat_map(|(left, right)| [left, right]);
        for (at, key) in keys.enumerate().filter(|(_, key)| !matches!(key, Expr::Column(_))) {
            if !names.insert(key.schema_name().to_string()) {
                *key = std::mem::take(key).alias(format!("__join_key_{at}"));
            }
        }
        Ok(Transformed::yes(LogicalPlan::Join(join)))
    };
    Ok(plan.transform_up(rename)?.data)
}

//! Operators that stand in for DataFusion's where the keys are times, numbers and tags.
//!
//! DataFusion compares and hashes a text afresh at each row, and works out a window one row at a
//! time. But a tag has few values, and a time is an integer. So these turn each key into a column
//! of `words`, tags by way of their `names`, and then `sort`, `join`, `group` and find
//! `window`s on those alone. Between them, and from the replicas, tags stay [`coded`].
//!
//! A stand-in is put into a finished plan. It gives the rows that its original would, and has all
//! of its properties. None of them spills: what is too large for memory goes to the original after
//! all. Stages are shipped as DataFusion's own operators, and use none.

pub mod coded;
mod filter;
mod frames;
mod gather;
pub(crate) mod group;
pub(crate) mod join;
mod keys;
pub(crate) mod names;
pub(crate) mod sort;
pub mod stand_in;
#[cfg(test)]
mod tests;
pub(crate) mod window;
mod words;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
pub(crate) use filter::{with_bounded_filters, with_coded_filters};
pub use join::in_shares;
pub use sort::order_on_words;
pub use window::with_results;

use crate::operators::stand_in::{Plan, StandIn};

/// The same plan, with a stand-in for each operator that has one.
pub fn with_stand_ins(plan: Plan) -> Result<Plan> {
    let replace = |plan: Plan| {
        let stand_in = if sort::suits(&plan) {
            StandIn::plan(plan, sort::run)
        } else if window::suits(&plan) {
            window::stand_in(&plan, None)?
        } else if let Some(leading) = window::for_leading_rows(&plan) {
            leading
        } else if let Some(sliced) = join::in_slices(&plan) {
            sliced
        } else if join::suits(&plan) {
            StandIn::plan(plan, join::run)
        } else if group::suits(&plan) {
            group::stand_in(plan)?
        } else {
            return Ok(Transformed::no(plan));
        };
        Ok(Transformed::yes(stand_in))
    };
    Ok(plan.transform_up(replace)?.data)
}

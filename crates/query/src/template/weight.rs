//! What the caches of templates and of their results count for an entry.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Expr;
use trefoil_dialect::{bounded, constant_in};
use trefoil_model::Filter;

/// About what an entry takes beside its text and its plan.
pub(super) const ENTRY_BYTES: u64 = 512;
/// About the memory of each part of an expression.
pub(super) const PART_BYTES: u64 = 150;

/// About the memory of some predicates.
pub(super) fn of_predicates(predicates: &[Expr]) -> u64 {
    let mut bytes = 0;
    for predicate in predicates {
        let _ = predicate.apply(|part| {
            bytes += PART_BYTES + constant_in(part).map_or(0, bounded::constant_bytes) as u64;
            Ok(TreeNodeRecursion::Continue)
        });
    }
    bytes
}

/// The same with a filter.
pub(super) fn of_scan(filter: &Filter, predicates: &[Expr]) -> u64 {
    let values = filter.tags.values().map(|set| set.0.len() as u64).sum::<u64>();
    let tests = postcard::experimental::serialized_size(&filter.tests).unwrap_or(0);
    PART_BYTES * values + tests as u64 + of_predicates(predicates)
}

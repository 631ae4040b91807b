//! Trefoil's SQL: the functions and rewrites that make an answer independent of row order.
//!
//! Replicas hold the same rows in different orders, and threads deliver them in any order. An
//! ordinary engine lets that show in two ways. It rounds as it adds, and when rows tie it keeps the
//! one that came first. So the aggregates here are exact (`aggregate`), and every plan is rewritten
//! until no tie is left (`rewrite`). Plans keep to DataFusion's own nodes, and to functions that
//! any node finds by name. `docs/sql.md` has the rules as users see them.

mod aggregate;
pub mod bounded;
pub mod fill;
pub mod parameters;
mod rewrite;
mod scalar;
pub mod typing;

use std::sync::Arc;

use datafusion::execution::SessionStateBuilder;

pub use aggregate::all as aggregates;
pub use aggregate::{
    COUNT_DISTINCT, FIRST_VALUE, Framed, InParts, LAST, MAX, MIN, SUM, charging_frames_to,
    in_parts, is_of_parts, keep_the_same, undivided,
};
pub use aggregate::{STEP_COUNT, STEPS, closing, from_bits, is_walk, notable_steps};
pub use rewrite::{COUNTERS, ORDERED, RANKS};
pub use rewrite::{IsTableTime, Rewritten, Rule};
pub use rewrite::{
    calls_to_fill, can_be_raw, has_spellings, series_column, with_barriers, without_barriers,
};
pub use scalar::bucket::Bucket;
pub use scalar::builtin::called;
pub use scalar::epoch;
pub use scalar::float::{CANONICAL, RANK};
pub use scalar::gaps::{BUCKETS, buckets};
pub use scalar::long_arrays::{
    KeyConstant, array_in, constant_in, held_by, holder_of, without_holders,
};
pub use scalar::lookup::{ELEMENT, POSITION, held_as};
pub use scalar::nested::BYTES;
pub use scalar::rows::{POSITIONS, RAISE, SAMPLE, SERIES, SHIFTABLE, SINGLE, series};
pub use scalar::spans::{ROUND_TIME, SPAN};

/// The rules of DataFusion's two optimisers that are switched off.
pub const UNTRUSTED: &[&str] = &[
    // It takes the groups of a join for unique in some of their keys, and then drops their copies.
    "eliminate_join",
    // It drops groups as it goes, by comparisons of its own, and keeps the first of equals.
    "LimitAggregation",
    // It mistakes one aggregate for another that lies below it, and no table has exact statistics.
    "aggregate_statistics",
    // The rest are for sources, types and plans that Trefoil has not, so they could only do harm.
    "extract_leaf_expressions",
    "push_down_leaf_projections",
    "FilterPushdown",
    "FilterPushdown(Post)",
    "LimitedDistinctAggregation",
    "LimitPushPastWindows",
    "PushdownSort",
    "TopKRepartition",
    "WindowTopN",
];

/// Turns a builder with DataFusion's default features into one for Trefoil's SQL.
///
/// Every session state, on gateways and on the replicas that work for them, must come from here.
/// Give the builder its configuration first.
pub fn install(
    mut builder: SessionStateBuilder,
    is_table_time: IsTableTime,
) -> SessionStateBuilder {
    // Of two functions with one name, the later is kept.
    builder.aggregate_functions().get_or_insert_default().extend(aggregate::all());
    let options = builder.config().get_or_insert_default().options();
    let functions = scalar::all(options.execution.time_zone.as_deref().unwrap_or("+00:00"));
    builder.scalar_functions().get_or_insert_default().extend(functions);
    // The binder has the other series, and gives this one only integers.
    builder.table_functions().get_or_insert_default().retain(|name, _| name == "generate_series");

    builder
        .analyzer()
        .get_or_insert_default()
        .rules
        .push(Arc::new(rewrite::OneAnswer { is_table_time }));
    let rules = &mut builder.optimizer().get_or_insert_default().rules;
    rewrite::guard(rules);
    rules.retain(|rule| !UNTRUSTED.contains(&rule.name()));
    let finds_keys = rules.iter().position(|rule| rule.name() == "extract_equijoin_predicate");
    rules.insert(
        finds_keys.unwrap_or(0),
        Arc::new(Rule::bottom_up("null_safe_joins", rewrite::null_safe_joins)),
    );
    let prunes = rules.iter().position(|rule| rule.name() == "optimize_projections");
    rules.insert(
        prunes.unwrap_or(0),
        Arc::new(Rule::bottom_up("keep_group_keys", rewrite::keep_group_keys)),
    );
    let physical = builder.physical_optimizers().get_or_insert_default();
    physical.rules.retain(|rule| !UNTRUSTED.contains(&rule.name()));
    for at in (0..physical.rules.len()).rev() {
        if physical.rules[at].name() == "ProjectionPushdown" {
            physical.rules.insert(at, Arc::new(rewrite::SplitFilterColumns));
        }
    }

    let options = builder.config().get_or_insert_default().options_mut();
    // It skips rows that seem not to beat the running min or max, by another order than ours.
    options.optimizer.enable_aggregate_dynamic_filter_pushdown = false;
    // It would interleave a union's branches, and then fail when a later rule changes them.
    options.optimizer.prefer_existing_union = true;
    // Its logical and physical planners disagree on whether `x IS NOT TRUE` can be null.
    options.execution.skip_physical_aggregate_schema_check = true;
    // A LIMIT on a sorted subquery takes the subquery's first rows, as it does in PostgreSQL.
    options.sql_parser.enable_subquery_sort_elimination = false;
    builder
}

//! Keeps DataFusion's optimiser from undoing exactness, or bringing ties back.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, FunctionalDependencies, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlan, Projection};
use datafusion::optimizer::OptimizerRule;
use datafusion::optimizer::common_subexpr_eliminate::CommonSubexprEliminate;
use datafusion::optimizer::eliminate_duplicated_expr::EliminateDuplicatedExpr;
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::push_down_limit::PushDownLimit;
use datafusion::optimizer::simplify_expressions::SimplifyExpressions;
use datafusion::optimizer::single_distinct_to_groupby::SingleDistinctToGroupBy;

use super::lists::simplify_with_nulls;
use super::rule::{Rewritten, Rule};
use super::sides::push_down_comparisons;
use super::view_barriers::around_barriers;
use super::volatile::around_volatile;

/// Limits the rules that could change an answer to the nodes where they cannot.
pub fn guard(rules: &mut [Arc<dyn OptimizerRule + Send + Sync>]) {
    let push_down = Rule::around(PushDownFilter::new(), push_down_comparisons);
    let push_down = guarded(Rule::around(push_down, around_volatile), filters_no_grand_total);
    let all = [
        Rule::around(push_down, around_barriers),
        Rule::around(SimplifyExpressions::new(), simplify_with_nulls),
        guarded(PushDownLimit::new(), counts_within_a_bigint),
        guarded(CommonSubexprEliminate::new(), |plan| {
            has_no_window(plan) && repeats_no_placeholder(plan) && has_no_twin_times(plan)
        }),
        guarded(SingleDistinctToGroupBy::new(), |plan| {
            has_no_plain_sum(plan) && shows_no_spelling(plan)
        }),
        guarded(EliminateDuplicatedExpr::new(), |plan| {
            is_not_a_sort(plan) && has_no_twin_times(plan)
        }),
    ]
    .map(Arc::new);
    for rule in rules {
        if let Some(guarded) = all.iter().find(|guarded| guarded.name() == rule.name()) {
            *rule = guarded.clone();
        }
    }
}

/// The rule computes `count(DISTINCT x)` by grouping on `x` first, which is much quicker and can
/// spill. But it turns a `sum(y)` in the same query into a sum of sums, each of them rounded.
fn has_no_plain_sum(plan: &LogicalPlan) -> bool {
    let survives = |expr: &Expr| {
        matches!(expr, Expr::AggregateFunction(call)
            if call.params.distinct || ["min", "max"].contains(&call.func.name()))
    };
    matches!(plan, LogicalPlan::Aggregate(aggregate) if aggregate.aggr_expr.iter().all(survives))
}

/// The same rule would put 1.0 and 1.00 in two groups, unless the argument has been made canonical.
fn shows_no_spelling(plan: &LogicalPlan) -> bool {
    let ty = |field: &arrow::datatypes::FieldRef| super::has_spellings(field.data_type());
    let LogicalPlan::Aggregate(aggregate) = plan else { return true };
    !aggregate.schema.fields().iter().rev().take(aggregate.aggr_expr.len()).any(ty)
}

/// The rule adds an offset to its limit, and to the offset below it, and lets the sum wrap around.
fn counts_within_a_bigint(plan: &LogicalPlan) -> bool {
    let limits = std::iter::successors(Some(plan), |node| node.inputs().pop());
    let limits = limits.take_while(|node| matches!(node, LogicalPlan::Limit(_)));
    let counts = limits.flat_map(|limit| [limit.skip(), limit.fetch()]).flatten().flatten();
    i64::try_from(counts.fold(0, usize::saturating_add)).is_ok()
}

/// The rule drops sort keys that it believes earlier keys to determine. It goes on believing that
/// after an `unnest` has made it false.
fn is_not_a_sort(plan: &LogicalPlan) -> bool {
    !matches!(plan, LogicalPlan::Sort(_))
}

/// The rule takes a placeholder that a node has twice for a common expression, and makes a column of it.
/// But some functions' arguments, such as a bucket's origin or a lookup's arrays, must stay constants.
fn repeats_no_placeholder(plan: &LogicalPlan) -> bool {
    let repeats = |node: &LogicalPlan| {
        let mut seen = HashSet::new();
        let mut is_repeat =
            |expr: &Expr| Ok(matches!(expr, Expr::Placeholder(it) if !seen.insert(it.id.clone())));
        let is_scan = matches!(node, LogicalPlan::TableScan(_));
        Ok(!is_scan
            && node.expressions().iter().any(|it| it.exists(&mut is_repeat).unwrap_or(true)))
    };
    matches!(plan.exists(repeats), Ok(false))
}

/// The rules take a `timestamp` constant for the `timestamptz` of the same microseconds, and so `max` of the one for
/// `max` of the other.
fn has_no_twin_times(plan: &LogicalPlan) -> bool {
    let mut zoned = HashMap::new();
    let mut is_twin = |expr: &Expr| match expr.as_literal() {
        Some(ScalarValue::TimestampMicrosecond(time, zone)) => {
            Ok(*zoned.entry(*time).or_insert(zone.is_some()) != zone.is_some())
        }
        _ => Ok(false),
    };
    !matches!(plan, LogicalPlan::Aggregate(_))
        || !plan.expressions().iter().any(|it| it.exists(&mut is_twin).unwrap_or(true))
}

/// The rule computes what adjacent windows share below all of them, even if that is the result of
/// one, or a whole call that is there twice.
fn has_no_window(plan: &LogicalPlan) -> bool {
    matches!(plan.exists(|node| Ok(matches!(node, LogicalPlan::Window(_)))), Ok(false))
}

/// The rule moves a condition without columns below an aggregate. But a grand total is there even
/// if no row is, and would then escape the condition.
fn filters_no_grand_total(plan: &LogicalPlan) -> bool {
    let LogicalPlan::Filter(filter) = plan else { return true };
    match &*filter.input {
        LogicalPlan::Aggregate(aggregate) => {
            !matches!(aggregate.group_expr[..], [] | [Expr::GroupingSet(_)])
        }
        below => filters_no_grand_total(below),
    }
}

/// Hides from an aggregate which of its input's columns DataFusion believes to determine others.
///
/// The rule that prunes columns, which this must run just before, drops keys that seem to follow from
/// other keys. After a join and a `DISTINCT`, that belief is wrong, and groups would be merged.
pub fn keep_group_keys(plan: LogicalPlan) -> Rewritten {
    let LogicalPlan::Aggregate(mut aggregate) = plan else { return Ok(Transformed::no(plan)) };
    let schema = aggregate.input.schema();
    let is_at_risk = aggregate.group_expr.len() > 1 && !schema.functional_dependencies().is_empty();
    if is_at_risk {
        let columns = super::keys::columns(schema).collect();
        let schema =
            DFSchema::clone(schema).with_functional_dependencies(FunctionalDependencies::empty())?;
        let input = Projection::try_new_with_schema(columns, aggregate.input, Arc::new(schema))?;
        aggregate.input = Arc::new(LogicalPlan::Projection(input));
    }
    Ok(Transformed::new_transformed(LogicalPlan::Aggregate(aggregate), is_at_risk))
}

/// A rule that is given only the nodes that pass a test.
fn guarded(
    rule: impl OptimizerRule + Send + Sync + 'static,
    test: fn(&LogicalPlan) -> bool,
) -> Rule {
    Rule::around(
        rule,
        move |plan, rule| if test(&plan) { rule(plan) } else { Ok(Transformed::no(plan)) },
    )
}

//! How much work a plan leaves after its leaves, and so where that work should run.
//!
//! What counts is not the rows that are scanned but those that come out of the leaves: a billion
//! rows summed by minute leave a few thousand, which one thread finishes before a second could start.

use arrow::datatypes::DataType;
use datafusion::common::JoinType;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator, Sort, TableScan};
use trefoil_cluster::Distribute;
use trefoil_dialect::bounded;
use trefoil_model::ColumnRole;

use super::aggregate_pushdown::inline;
use super::joins::comparison;
use super::table::{GroupedTable, UserTable};

/// From this many rows on, more threads repay the cost of repartitioning.
const WIDE_ROWS: u64 = 1_000_000;
/// From this many rows on, more nodes repay the cost of shipping stages and shuffling.
const STAGED_ROWS: u64 = 4_000_000;
/// Guesses, for want of statistics: the values of a tag, and the buckets of time in a chart.
const TAG_VALUES: u64 = 100;
const TIME_BUCKETS: u64 = 1000;

/// Where the part of a plan above its leaves runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Size {
    /// On one thread of the gateway.
    Narrow,
    /// The same, but with many rows. It has a join by time, which does best as one stream.
    Streamed,
    /// On several threads of the gateway.
    Wide,
    /// In stages, across nodes.
    Staged,
}

impl Size {
    /// Whether a plan of this size can do with one lane, once the replicas send only so many rows.
    pub fn allows_one_lane_for(self, rows: u64) -> bool {
        self != Self::Staged || rows < STAGED_ROWS
    }

    /// Whether it is worth trying if a plan of this size has a part that is [local](trefoil_scan::leaf::localize).
    pub fn may_be_local(self, plan: &LogicalPlan) -> bool {
        let is_foreign = |node: &LogicalPlan| match node {
            LogicalPlan::TableScan(scan) => Ok(UserTable::of(scan).is_none()),
            other => Ok(other.inputs().is_empty()),
        };
        let suits = |node: &LogicalPlan| {
            let has_key = match node {
                LogicalPlan::Join(join) => !join.on.is_empty(),
                LogicalPlan::Aggregate(it) => !it.group_expr.is_empty() && self != Self::Staged,
                other => matches!(other, LogicalPlan::Window(_)),
            };
            Ok(has_key && !node.exists(is_foreign)?)
        };
        plan.exists(suits).unwrap_or(false)
    }
}

/// The size of a plan whose scans have been routed.
pub fn of(plan: &LogicalPlan, distribute: Distribute) -> Size {
    let any = |test: fn(&LogicalPlan) -> bool| plan.exists(|node| Ok(test(node))).unwrap_or(true);
    let shuffles = any(|node| {
        use LogicalPlan::{Aggregate, Join, Sort, Window};
        matches!(node, Aggregate(_) | Join(_) | Sort(_) | Window(_))
    });
    let tied_to_gateway = any(|node| match node {
        LogicalPlan::TableScan(scan) => {
            UserTable::of(scan).is_none() && GroupedTable::of(scan).is_none()
        }
        other => matches!(other, LogicalPlan::RecursiveQuery(_)) || has_long_limit(other),
    });
    match decide(if shuffles { rows_from_leaves(plan) } else { 0 }, !tied_to_gateway, distribute) {
        Size::Wide | Size::Staged if distribute != Distribute::On && any(joins_by_time) => {
            Size::Streamed
        }
        size => size,
    }
}

/// Whether a node joins two scans on their times, or anything on a range of time.
fn joins_by_time(node: &LogicalPlan) -> bool {
    let LogicalPlan::Join(join) = node else { return false };
    let is_time_of_scan = |key: &Expr, side| {
        let key = inline::all(std::slice::from_ref(key), side).and_then(|mut it| it.pop());
        let time = scan_under(side).and_then(UserTable::of).map(|it| it.entry.table.as_ref());
        let name = time.map(|table| &table.columns[table.time].name);
        name.is_some() && key.as_ref().and_then(Expr::try_as_col).map(|it| &it.name) == name
    };
    let is_time =
        |expr: &Expr| matches!(expr.get_type(join.left.schema()), Ok(DataType::Timestamp(..)));
    let bounds_time = |test: &Expr| {
        use Operator::{Gt, GtEq, Lt, LtEq};
        let compared = comparison(test, &join.left, &join.right);
        matches!(compared, Some((left, Lt | LtEq | Gt | GtEq, _)) if is_time(left))
    };
    let is_range = (join.join_type == JoinType::Inner || join.join_type.is_outer())
        && !join.on.iter().any(|(left, _)| is_time(left))
        && join.filter.iter().flat_map(split_conjunction).any(bounds_time);
    let are_times = |(left, right): &(Expr, Expr)| {
        is_time_of_scan(left, &join.left) && is_time_of_scan(right, &join.right)
    };
    is_range || join.on.iter().any(are_times)
}

/// Whether a node counts more rows than a shipped plan can say. DataFusion cuts the count to 32 bits.
fn has_long_limit(node: &LogicalPlan) -> bool {
    let (Ok(skip), Ok(fetch)) = (node.skip(), node.fetch()) else { return true };
    u32::try_from(skip.unwrap_or(0).saturating_add(fetch.unwrap_or(0))).is_err()
}

fn decide(rows: u64, movable: bool, distribute: Distribute) -> Size {
    match distribute {
        Distribute::On if movable => Size::Staged,
        Distribute::Auto if movable && rows >= STAGED_ROWS => Size::Staged,
        _ if rows >= WIDE_ROWS => Size::Wide,
        _ => Size::Narrow,
    }
}

fn rows_from_leaves(plan: &LogicalPlan) -> u64 {
    let rows = plan.inputs().into_iter().map(rows_from_leaves).fold(0, u64::saturating_add);
    match plan {
        LogicalPlan::TableScan(scan) => {
            UserTable::of(scan).and_then(UserTable::route).map_or(0, |route| route.rows)
        }
        // Too few rows to matter, whether or not the replicas reduce them.
        _ if rows < WIDE_ROWS => rows,
        LogicalPlan::Aggregate(aggregate) => match scan_under(&aggregate.input) {
            Some(scan) if bounded::plan(plan).is_some() => {
                let values = aggregate.group_expr.iter().map(|key| distinct_values(key, scan));
                rows.min(values.fold(1, u64::saturating_mul))
            }
            _ => rows,
        },
        LogicalPlan::Sort(Sort { input, fetch: Some(fetch), .. })
            if scan_under(input).is_some() && bounded::plan(plan).is_some() =>
        {
            rows.min(*fetch as u64)
        }
        _ => rows,
    }
}

/// The scan whose leaf will take in everything from `plan` down.
fn scan_under(plan: &LogicalPlan) -> Option<&TableScan> {
    match plan {
        LogicalPlan::TableScan(scan) => Some(scan),
        LogicalPlan::Filter(_) | LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
            scan_under(plan.inputs().first()?)
        }
        _ => None,
    }
}

fn distinct_values(key: &Expr, scan: &TableScan) -> u64 {
    let Some(route) = UserTable::of(scan).and_then(UserTable::route) else { return 1 };
    let table = &route.entry.table;
    let bare = key.clone().unalias().try_as_col().and_then(|column| table.column(&column.name));
    let Some(column) = bare else { return TIME_BUCKETS };
    match table.role(column) {
        ColumnRole::Tag(_) => {
            let listed = route.filter.tags.get(&column).and_then(|set| set.points());
            listed.map_or(TAG_VALUES, |values| values.len() as u64)
        }
        ColumnRole::Time | ColumnRole::Value(_) => u64::MAX,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_large_plans_pay_for_threads_and_stages() {
        for (rows, movable, distribute, expected) in [
            (1000, true, Distribute::Auto, Size::Narrow),
            (WIDE_ROWS, true, Distribute::Auto, Size::Wide),
            (STAGED_ROWS, true, Distribute::Auto, Size::Staged),
            (STAGED_ROWS, false, Distribute::Auto, Size::Wide),
            (STAGED_ROWS, true, Distribute::Off, Size::Wide),
            (0, true, Distribute::On, Size::Staged),
            (0, false, Distribute::On, Size::Narrow),
        ] {
            assert_eq!(decide(rows, movable, distribute), expected, "{rows} {distribute:?}");
        }
    }
}

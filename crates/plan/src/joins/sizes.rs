//! Which side of a join is the small one, judged from the replicas' estimates of its scans.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinType, Result};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, FetchType, LogicalPlan};
use serde::{Deserialize, Serialize};
use trefoil_model::{Filter, Table};

use crate::aggregate_pushdown::inline;
use crate::inputs::MAX_ROWS;
use crate::table::{UserTable, scans_of};

/// A side is run first only if the other is so many times as large. Otherwise both run at once.
const RATIO: u64 = 4;
/// A guess at the groups of an aggregate by tags and buckets, for want of statistics.
const GROUPS: u64 = 10_000;
/// A value of the last tag that has under one row in so many is taken to be one that few machines have.
const SENSORS: u64 = 512;
/// A side that reads so many times the rows of a small table is not run twice to prune that.
const DEARER: u64 = 64;
/// A larger table than this is taken for readings too, and not for years of events or forecasts.
const MAX_NARROWED_ROWS: u64 = 100 * MAX_ROWS as u64;

/// About how many rows pass the filter of each scan, by the name that it has in the plan. With that is a hash of its
/// table and filter, but for the last tag.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sizes(BTreeMap<String, (u64, u64)>);

impl Sizes {
    /// Records the estimate for the scan with this name.
    pub fn note(&mut self, scan: &str, (table, filter): (&Table, &Filter), rows: u64) {
        let mut filter = filter.clone();
        filter.tags.retain(|column, _| Some(column) != table.tags.last() || table.tags.len() == 1);
        let known = self.0.entry(scan.into()).or_default();
        *known = (
            rows.max(known.0),
            BuildHasherDefault::<DefaultHasher>::new().hash_one((&table.name, filter)),
        );
    }

    /// The same plan, whose scans know their estimates.
    pub(super) fn noted_in(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let note = |mut node: LogicalPlan| {
            if let LogicalPlan::TableScan(scan) = &mut node
                && let Some(mut table) = UserTable::of(scan).cloned()
            {
                table.joined_rows = self.0.get(scan.table_name.table()).map(|it| it.0);
                scan.source = provider_as_source(Arc::new(table));
            }
            Ok(Transformed::yes(node))
        };
        Ok(plan.transform_up(note)?.data)
    }

    /// Whether running a much smaller side first is likely to spare the other more than that costs.
    pub(super) fn repays_pruning(
        &self,
        small: &LogicalPlan,
        large: &LogicalPlan,
        is_on_time: bool,
    ) -> bool {
        let (own, other) = (self.rows_read(small), self.rows_read(large));
        let hash = |plan| Some(self.0.get(inline::scan_under(plan)?.table_name.table())?.1);
        // Such as one sensor of some turbines and all their sensors, which have the same turbines and times.
        let are_twins = is_on_time
            && hash(small).is_some()
            && hash(small) == hash(large)
            && other / SENSORS <= own;
        !are_twins && (other > MAX_ROWS as u64 || own / DEARER <= other)
    }

    /// Whether a plan gives few rows, and either gives or reads far fewer than another.
    pub(super) fn is_much_smaller(&self, small: &LogicalPlan, large: &LogicalPlan) -> bool {
        let is_less = |small: u64, large: u64| small.saturating_mul(RATIO) <= large && large > 0;
        self.rows(small) <= MAX_ROWS as u64
            && (is_less(self.rows(small), self.rows(large))
                || is_less(self.rows_read(small), self.rows_read(large)))
    }

    /// Whether a plan reads a small table whole, and another a range of time. That may have few rows now, but
    /// the plan is kept for later ranges.
    pub(super) fn stays_smaller(&self, small: &LogicalPlan, large: &LogicalPlan) -> bool {
        self.rows(small).max(self.rows_read(small)) <= MAX_ROWS as u64
            && !bounds_time(small)
            && bounds_time(large)
    }

    /// Whether a plan is worth running before another, to which it is joined by time. An ordinary table's estimate
    /// takes no account of times, and only a few of its rows may be within the other's.
    pub(super) fn is_smaller(&self, small: &LogicalPlan, large: &LogicalPlan) -> bool {
        let (own, other) = (self.rows_read(small), self.rows_read(large));
        self.stays_smaller(small, large)
            || own < other && (self.is_much_smaller(small, large) || super::is_ordinary(small))
    }

    /// Whether a plan is likely to be the smaller once it has only the machines and the times of another.
    pub(super) fn may_be_narrowed(&self, small: &LogicalPlan, large: &LogicalPlan) -> bool {
        let is_whole_table = inline::scan_under(small).is_some() && !bounds_time(small);
        self.is_smaller(small, large)
            || is_whole_table && bounds_time(large) && self.rows_read(small) <= MAX_NARROWED_ROWS
    }

    /// About how many rows a plan gives.
    pub(super) fn rows(&self, plan: &LogicalPlan) -> u64 {
        let inputs: Vec<_> = plan.inputs().into_iter().map(|input| self.rows(input)).collect();
        let all = inputs.iter().copied().fold(0, u64::saturating_add);
        match plan {
            LogicalPlan::TableScan(_) => self.rows_read(plan),
            LogicalPlan::Values(values) => values.values.len() as u64,
            LogicalPlan::EmptyRelation(_) => 1,
            LogicalPlan::Aggregate(aggregate) if aggregate.group_expr.is_empty() => 1,
            // A key that is the time itself, or a value, may leave a group for each row.
            LogicalPlan::Aggregate(aggregate) => {
                let is_fine = |key: &Expr| {
                    use crate::origin::{Origin, of};
                    key.try_as_col().is_some() && of(key, &aggregate.input) != Some(Origin::Tags)
                };
                if aggregate.group_expr.iter().any(is_fine) { all } else { all.min(GROUPS) }
            }
            LogicalPlan::Sort(sort) => sort.fetch.map_or(all, |fetch| all.min(fetch as u64)),
            LogicalPlan::Limit(limit) => match limit.get_fetch_type() {
                Ok(FetchType::Literal(Some(fetch))) => all.min(fetch as u64),
                _ => all,
            },
            LogicalPlan::Join(join) => match join.join_type {
                JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => inputs[0],
                _ if join.on.is_empty() => inputs[0].saturating_mul(inputs[1]),
                _ => inputs[0].max(inputs[1]),
            },
            LogicalPlan::Unnest(_) => all.saturating_mul(100),
            _ => all,
        }
    }

    fn rows_read(&self, plan: &LogicalPlan) -> u64 {
        match plan {
            LogicalPlan::TableScan(scan) => {
                self.0.get(scan.table_name.table()).map_or(u64::MAX, |it| it.0)
            }
            _ => {
                plan.inputs().into_iter().map(|it| self.rows_read(it)).fold(0, u64::saturating_add)
            }
        }
    }
}

/// Whether a plan reads only a range of some table's time.
fn bounds_time(plan: &LogicalPlan) -> bool {
    scans_of(plan).iter().any(|scan| {
        let table = UserTable::of(scan).map(|it| &it.entry.table);
        let time = table.map(|table| &table.columns[table.time].name);
        scan.filters.iter().flat_map(Expr::column_refs).any(|it| Some(&it.name) == time)
    })
}

/// Whether a plan gives the same rows each time that it is run at one snapshot.
pub(super) fn is_repeatable(plan: &LogicalPlan) -> bool {
    let varies = |node: &LogicalPlan| {
        let is_foreign =
            matches!(node, LogicalPlan::TableScan(scan) if UserTable::of(scan).is_none());
        Ok(is_foreign || node.expressions().iter().any(Expr::is_volatile))
    };
    matches!(plan.exists(varies), Ok(false))
}

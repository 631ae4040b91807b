//! Queries that want only the first or the last few buckets of time, or rows.
//!
//! `GROUP BY bucket ORDER BY bucket DESC LIMIT 5` has the same answer on any latest run of whole buckets
//! that gives five rows, and so has `ORDER BY time DESC LIMIT 5`. So it is tried on a short time, and then on more and more until it has enough.
//! The tries together read little more than the last one, whose tiles a refresh finds in the cache.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, FetchType, LogicalPlan};
use trefoil_model::{Grid, TimeRange};

use super::aggregate_pushdown::{self, inline};
use super::table::UserTable;

/// Each try covers so many times as many buckets as the one before.
const GROWTH: i64 = 8;
/// Rows are taken as buckets of a second, and the first try has so many.
const SECONDS: Grid = Grid { width: 1_000_000, origin: 0 };
const FIRST_SECONDS: usize = 3;

/// What a plan needs of its only scan: the buckets at one end of time that give it so many rows.
#[derive(Clone, Copy)]
pub struct End {
    grid: Grid,
    are_latest: bool,
    /// The buckets of the first try.
    buckets: usize,
    /// Whether they are the scan's own rows.
    pub is_of_rows: bool,
    /// How many rows are wanted.
    pub rows: usize,
}

impl End {
    /// The buckets that an optimised plan wants, if it wants no more. Its window, if it has one, must have been left to
    /// the store `as_steps`.
    pub fn of(mut plan: &LogicalPlan, as_steps: bool) -> Option<Self> {
        let mut limit = None;
        let sort = loop {
            match plan {
                LogicalPlan::Sort(sort) if sort.fetch.is_some() => break sort,
                LogicalPlan::Limit(it) if limit.is_none() => {
                    let FetchType::Literal(Some(fetch)) = it.get_fetch_type().ok()? else {
                        return None;
                    };
                    limit = Some(fetch);
                }
                // Any of its rows may come first, so it needs them all.
                LogicalPlan::Sort(_) if limit.is_some() => return None,
                LogicalPlan::Sort(_)
                | LogicalPlan::Projection(_)
                | LogicalPlan::SubqueryAlias(_) => {}
                _ => return None,
            }
            plan = plan.inputs()[0];
        };
        let first = sort.expr.first()?;
        let (mut key, mut plan) = (first.expr.clone(), &*sort.input);
        let (are_latest, rows, mut is_of_rows) = (!first.asc, limit.or(sort.fetch)?, true);
        let aggregate = loop {
            key = inline::all(&[key], plan)?.pop()?;
            match inline::source(plan) {
                LogicalPlan::Filter(having) => plan = &having.input,
                LogicalPlan::Aggregate(aggregate) if is_of_rows => break aggregate,
                LogicalPlan::Window(window) if as_steps && are_latest && is_of_rows => {
                    (plan, is_of_rows) = (&window.input, false);
                }
                LogicalPlan::TableScan(scan) if scan.fetch.is_none() => {
                    let table = &UserTable::of(scan)?.entry.table;
                    let end = Self {
                        grid: SECONDS,
                        are_latest,
                        buckets: FIRST_SECONDS,
                        is_of_rows,
                        rows,
                    };
                    return (key.try_as_col()?.name == table.columns[table.time].name)
                        .then_some(end);
                }
                _ => return None,
            }
        };
        (!matches!(aggregate.group_expr[..], [Expr::GroupingSet(_)])).then_some(())?;
        let [column] = Vec::from_iter(key.column_refs())[..] else { return None };
        let group = aggregate.group_expr.get(aggregate.schema.maybe_index_of_column(column)?)?;
        let key = key.clone().transform_up(|part| match part {
            Expr::Column(_) => Ok(Transformed::yes(group.clone())),
            other => Ok(Transformed::no(other)),
        });
        // Each group must lie within one bucket, and the sort must go by those same buckets.
        let table = UserTable::of(inline::scan_under(&aggregate.input)?)?;
        let grids = inline::all(&[key.ok()?.data, group.clone()], &aggregate.input)?;
        let grid = aggregate_pushdown::grid_of(&grids[0], table)
            .filter(|&it| aggregate_pushdown::grid_of(&grids[1], table) == Some(it))?;
        Some(Self { grid, are_latest, buckets: rows.checked_add(1)?, is_of_rows: false, rows })
    }

    /// The ranges of time to try in turn, before all of the `times` that the table may have rows at.
    pub fn tries(self, times: TimeRange, now: i64) -> impl Iterator<Item = TimeRange> {
        let first = i64::try_from(self.buckets).ok().and_then(|it| it.checked_mul(self.grid.width));
        let lengths = std::iter::successors(first, |length| length.checked_mul(GROWTH));
        let (all, end) = (TimeRange::default(), now.clamp(times.first.min(times.last), times.last));
        // A try that covers a good part of all would save too little.
        let is_short =
            move |length: &i64| length.saturating_mul(2) < end.saturating_sub(times.first);
        lengths.take_while(is_short).map(move |length| match self.are_latest {
            true => TimeRange { first: self.grid.bucket(end - length).first, ..all },
            false => TimeRange { last: self.grid.bucket(times.first + length).last, ..all },
        })
    }
}

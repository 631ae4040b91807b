//! Queries that want only the first or the last rows in time, and so need not read the rest.
//!
//! `ORDER BY time DESC LIMIT 10` has the same answer on any latest part of the table that holds ten
//! of its rows, whatever breaks the ties. So has `max(time)`, with one. The replicas' indexes
//! suggest where to cut, by bisection, a count proves that enough rows lie beyond the cut, and the
//! scan is then given the cut as one more predicate. It is routed like any other, so the layout that
//! starts with the time gets it. Estimates only choose the cut: they cannot change the answer.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, TableScan, lit};
use trefoil_model::{Filter, TimeRange};
use trefoil_scan::route::Route;

use super::table::UserTable;

/// Fewer rows are scanned sooner than a cut is found.
const LARGE_ROWS: u64 = 250_000;
/// The first cut aims for at least this many rows, and each later one for this many times more.
const FIRST_GOAL: u64 = 1000;
const GROWTH: u64 = 16;
/// Bisection stops at this many microseconds.
const PRECISION: u64 = 1_000_000;

/// What a plan needs of its only scan: so many rows, from one end of time.
pub struct TopNByTime {
    scan: TableScan,
    latest: bool,
    /// How many rows are wanted.
    pub rows: u64,
}

impl TopNByTime {
    /// The top N that an optimised plan wants, if it wants no more, of a scan that is large.
    pub fn of(mut plan: &LogicalPlan, route: &Route) -> Option<Self> {
        if route.rows < LARGE_ROWS && !has_many_windows(route) {
            return None;
        }
        loop {
            let [input] = plan.inputs()[..] else { return None };
            if let Some((key, latest, rows)) = wanted(plan)
                && let Some(scan) = scan_of_time(key, input)
            {
                // The count would be of other rows than the query then finds.
                let is_volatile = scan.filters.iter().any(Expr::is_volatile);
                return (!is_volatile).then(|| Self { scan: scan.clone(), latest, rows });
            }
            plan = input;
        }
    }

    /// The numbers of rows to aim for, in turn. Together they are well under a whole scan.
    pub fn goals(&self, route: &Route) -> impl Iterator<Item = u64> + use<> {
        let first = match route.rows < LARGE_ROWS {
            true => self.rows.max(1),
            false => self.rows.saturating_mul(4).max(FIRST_GOAL),
        };
        let most = route.rows / GROWTH;
        std::iter::successors(Some(first), |goal| goal.checked_mul(GROWTH))
            .take_while(move |&goal| goal <= most)
    }

    /// The cut nearest to the wanted end that seems to leave `goal` rows.
    pub async fn find_cut(&self, route: &Route, goal: u64) -> i64 {
        let TimeRange { first, last } = route.times;
        let (mut near, mut far) = if self.latest { (last, first) } else { (first, last) };
        // A window that is asked must be woken, so those far from the wanted end are tried last.
        let mut reach = route.entry.table.time_window.as_micros() as u64;
        while near.abs_diff(far) > PRECISION {
            let cut = match (reach <= near.abs_diff(far) / 2, self.latest) {
                (true, true) => near.saturating_sub_unsigned(reach - 1),
                (true, false) => near.saturating_add_unsigned(reach - 1),
                (false, _) => near.midpoint(far),
            };
            reach = reach.saturating_mul(2);
            let time = route.filter.time.intersect(self.beyond(cut));
            match route.estimate_rows(&Filter { time, ..route.filter.clone() }).await {
                rows if rows < goal => near = cut,
                rows if rows < goal.saturating_mul(4) => return cut,
                _ => far = cut,
            }
        }
        far
    }

    /// A plan that counts the scan's rows from the wanted end to `cut`.
    pub fn count(&self, cut: i64) -> Result<LogicalPlan> {
        let rows = LogicalPlanBuilder::from(self.scan_to(cut));
        rows.aggregate(Vec::<Expr>::new(), [count(lit(1i64))])?.build()
    }

    /// The plan that this was found in, reading only as far as `cut`.
    pub fn narrow(&self, plan: LogicalPlan, cut: i64) -> Result<LogicalPlan> {
        let narrowed = plan.transform_up(|node| match node {
            LogicalPlan::TableScan(_) => Ok(Transformed::yes(self.scan_to(cut))),
            other => Ok(Transformed::no(other)),
        })?;
        Ok(narrowed.data)
    }

    fn beyond(&self, cut: i64) -> TimeRange {
        let all = TimeRange::default();
        if self.latest { TimeRange { first: cut, ..all } } else { TimeRange { last: cut, ..all } }
    }

    fn scan_to(&self, cut: i64) -> LogicalPlan {
        let mut scan = self.scan.clone();
        let table = UserTable::of(&scan).expect("an edge is of a user's table");
        let field = scan.source.schema().field(table.entry.table.time).clone();
        let DataType::Timestamp(_, zone) = field.data_type() else { unreachable!("it is a time") };
        let time = Expr::Column(Column::from_name(field.name()));
        let cut = lit(ScalarValue::TimestampMicrosecond(Some(cut), zone.clone()));
        scan.filters.push(if self.latest { time.gt_eq(cut) } else { time.lt_eq(cut) });
        LogicalPlan::TableScan(scan)
    }
}

/// Each window costs something to open, however few rows it has.
fn has_many_windows(route: &Route) -> bool {
    route.targets.iter().any(|target| target.is_long_ago)
}

/// If a node needs only the rows with the least or the greatest of some key: the key, whether the
/// greatest, and how many.
fn wanted(node: &LogicalPlan) -> Option<(&Expr, bool, u64)> {
    match node {
        LogicalPlan::Sort(sort) => {
            let key = sort.expr.first()?;
            Some((&key.expr, !key.asc, sort.fetch? as u64))
        }
        LogicalPlan::Aggregate(aggregate) if aggregate.group_expr.is_empty() => {
            let [only] = &aggregate.aggr_expr[..] else { return None };
            let Expr::AggregateFunction(call) = bare(only) else { return None };
            let is_extreme = ["min", "max"].contains(&call.func.name());
            (is_extreme && call.params.filter.is_none()).then_some((
                call.params.args.first()?,
                call.func.name() == "max",
                1,
            ))
        }
        _ => None,
    }
}

/// The scan whose time column `key` is, if each of the scan's rows is one of `plan`'s.
fn scan_of_time<'a>(key: &Expr, plan: &'a LogicalPlan) -> Option<&'a TableScan> {
    let column = bare(key).try_as_col()?;
    let at = plan.schema().maybe_index_of_column(column)?;
    match plan {
        LogicalPlan::TableScan(scan) => {
            let table = &UserTable::of(scan)?.entry.table;
            (table.columns[table.time].name == column.name).then_some(scan)
        }
        LogicalPlan::Projection(projection) => {
            scan_of_time(&projection.expr[at], &projection.input)
        }
        LogicalPlan::SubqueryAlias(alias) => {
            let column = Column::from(alias.input.schema().qualified_field(at));
            scan_of_time(&column.into(), &alias.input)
        }
        _ => None,
    }
}

fn bare(expr: &Expr) -> &Expr {
    match expr {
        Expr::Alias(alias) => bare(&alias.expr),
        other => other,
    }
}

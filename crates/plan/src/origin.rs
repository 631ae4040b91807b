//! Traces an expression down a plan, to the columns of the table that it is made of.

use datafusion::common::Column;
use datafusion::logical_expr::{Expr, LogicalPlan};
use trefoil_model::ColumnRole;

use super::aggregate_pushdown::inline::source;
use super::table::UserTable;

/// Each subquery that uses a column twice doubles the search.
const MAX_STEPS: usize = 256;

/// The columns of a table's key that an expression depends on, if it depends on no others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    Tags,
    Time,
}

/// What an expression over a plan's columns is a function of, where a filter on it would reach.
pub fn of(expr: &Expr, plan: &LogicalPlan) -> Option<Origin> {
    of_expr(expr, plan, &mut { MAX_STEPS })
}

/// Whether it is a function of a table's time.
pub(crate) fn is_time(expr: &Expr, plan: &LogicalPlan) -> bool {
    of(expr, plan) == Some(Origin::Time)
}

fn of_expr(expr: &Expr, plan: &LogicalPlan, steps: &mut usize) -> Option<Origin> {
    let columns = expr.column_refs().into_iter();
    common(columns.map(|it| of_column(plan.schema().maybe_index_of_column(it)?, plan, steps)))
}

fn common(mut origins: impl Iterator<Item = Option<Origin>>) -> Option<Origin> {
    let first = origins.next()??;
    origins.all(|origin| origin == Some(first)).then_some(first)
}

fn of_column(at: usize, plan: &LogicalPlan, steps: &mut usize) -> Option<Origin> {
    *steps = steps.checked_sub(1)?;
    match plan {
        LogicalPlan::TableScan(scan) => {
            let table = &UserTable::of(scan)?.entry.table;
            match table.role(table.column(plan.schema().field(at).name())?) {
                ColumnRole::Tag(_) => Some(Origin::Tags),
                ColumnRole::Time => Some(Origin::Time),
                ColumnRole::Value(_) => None,
            }
        }
        LogicalPlan::Projection(it) => of_expr(&it.expr[at], &it.input, steps),
        LogicalPlan::Aggregate(it) if !matches!(it.group_expr[..], [Expr::GroupingSet(_)]) => {
            of_expr(it.group_expr.get(at)?, &it.input, steps)
        }
        LogicalPlan::Sort(sort) if sort.fetch.is_some() => None,
        LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Window(_)
        | LogicalPlan::Union(_) => common(plan.inputs().into_iter().map(|input| {
            (at < input.schema().fields().len()).then(|| of_column(at, input, steps))?
        })),
        LogicalPlan::Join(join) => {
            let column = Column::from(plan.schema().qualified_field(at));
            let mut sides = [&join.left, &join.right].into_iter();
            sides.find_map(|it| of_column(it.schema().maybe_index_of_column(&column)?, it, steps))
        }
        _ => None,
    }
}

/// Whether each of a plan's rows is made of one row of a table, or of tables that are united.
pub(crate) fn is_rows_of_scan(plan: &LogicalPlan) -> bool {
    match source(plan) {
        LogicalPlan::TableScan(scan) => scan.fetch.is_none(),
        LogicalPlan::Filter(filter) => is_rows_of_scan(&filter.input),
        LogicalPlan::Union(union) => union.inputs.iter().all(|input| is_rows_of_scan(input)),
        _ => false,
    }
}

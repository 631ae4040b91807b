//! Finds a table that is joined to its own `max(time) ... GROUP BY tags`, by those tags and that time.
//!
//! A row that matches is the latest of its group, among the rows that the aggregate reads. If the
//! aggregate reads every row of the other side, it is then also the latest of its series there. So that
//! side needs only the latest row of each series, which the store finds without reading the past.

use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::expr_rewriter::unnormalize_cols;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, TableScan};
use trefoil_dialect::LAST;
use trefoil_model::Table;

use super::Sides;
use crate::aggregate_pushdown::inline;
use crate::table::UserTable;

/// The large side with only the latest row of each series, if no other can match.
pub(super) fn rows_to_join(sides: &Sides) -> Option<LogicalPlan> {
    let LogicalPlan::Aggregate(aggregate) = inline::source(sides.small) else { return None };
    let (scan, other) = (inline::scan_under(sides.large)?, inline::scan_under(&aggregate.input)?);
    let entry = &UserTable::of(scan)?.entry;
    let table = &*entry.table;
    (sides.may_prune() && entry.id == UserTable::of(other)?.entry.id && !table.tags.is_empty())
        .then_some(())?;

    // What the join equates, in terms of the table's columns on both sides.
    let keys = inline::all(&aggregate.group_expr, &aggregate.input)?;
    let outputs = [keys.clone(), inline::all(&aggregate.aggr_expr, &aggregate.input)?].concat();
    let pair = |&(own, other): &(&Expr, &Expr)| {
        let own = inline::all(std::slice::from_ref(own), sides.large)?.pop()?;
        let other = inline::all(std::slice::from_ref(other), sides.small)?.pop()?;
        Some((own, outputs.get(aggregate.schema.maybe_index_of_column(other.try_as_col()?)?)?))
    };
    let pairs: Vec<_> = sides.keys.iter().filter_map(pair).collect();
    let time = Expr::from(Column::from_name(&table.columns[table.time].name));
    let is_last_time = |(own, other): &(Expr, &Expr)| {
        matches!(other, Expr::AggregateFunction(call) if *own == time
            && call.func.name() == "max" && call.params.args == [time.clone()] && call.params.filter.is_none())
    };
    let is_matched_tag = |key: &Expr| {
        let column = key.try_as_col().and_then(|it| table.column(&it.name));
        column.is_some_and(|it| table.tags.contains(&it)) && pairs.contains(&(key.clone(), key))
    };
    (pairs.iter().any(is_last_time) && keys.iter().all(is_matched_tag)).then_some(())?;

    // A matching row has the time and the keys of a row that the aggregate read, so it passes the
    // aggregate's predicates on those. Any other predicate must be one of its own.
    let mut predicates = unnormalize_cols(scan.filters.iter().cloned());
    for predicate in unnormalize_cols(other.filters.iter().cloned()) {
        let is_shared =
            |column: &Column| keys.iter().chain([&time]).any(|it| it.try_as_col() == Some(column));
        if !predicates.contains(&predicate) {
            predicate.column_refs().into_iter().all(is_shared).then_some(())?;
            predicates.push(predicate);
        }
    }
    let rows = latest_rows(scan, table, predicates).ok()?;
    let replaced = (**sides.large).clone().transform_up(|node| match node {
        LogicalPlan::TableScan(_) => Ok(Transformed::yes(rows.clone())),
        other => Ok(Transformed::no(other)),
    });
    Some(replaced.ok()?.data)
}

/// A scan's columns, for the latest row of each series that passes some predicates.
fn latest_rows(
    scan: &TableScan,
    table: &Table,
    predicates: Vec<Expr>,
) -> datafusion::common::Result<LogicalPlan> {
    let named = |name: &str| Expr::from(Column::new(Some(scan.table_name.clone()), name));
    let mut rows = LogicalPlanBuilder::scan(scan.table_name.clone(), scan.source.clone(), None)?;
    if let Some(condition) = conjunction(predicates) {
        rows = rows.filter(condition)?;
    }
    let tags: Vec<_> = table.tags.iter().map(|&tag| named(&table.columns[tag].name)).collect();
    let (mut calls, mut columns) = (Vec::new(), Vec::new());
    for name in scan.projected_schema.fields().iter().map(|field| field.name()) {
        if tags.contains(&named(name)) {
            columns.push(named(name));
            continue;
        }
        let last = Column::from_name(format!("latest#{}", calls.len()));
        calls.push(
            LAST.call(vec![named(name), named(&table.columns[table.time].name)]).alias(&last.name),
        );
        columns.push(Expr::from(last).alias_qualified(Some(scan.table_name.clone()), name));
    }
    rows.aggregate(tags, calls)?.project(columns)?.build()
}

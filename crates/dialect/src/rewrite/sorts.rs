//! `ORDER BY`, `LIMIT` and `OFFSET`: ties go by the other columns, from left to right.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::datasource::DefaultTableSource;
use datafusion::functions_table::generate_series::GenerateSeriesTable;
use datafusion::logical_expr::{Expr, FetchType, Limit, LogicalPlan, Sort, SortExpr};

use super::expressions::bare;
use super::keys;

pub fn sort(Sort { expr, input, fetch }: Sort) -> Result<LogicalPlan> {
    let expr = total_order(expr, &input)?;
    Ok(LogicalPlan::Sort(Sort { expr, input, fetch }))
}

/// Sorts the input of a limit, if the query does not.
pub fn limit(mut limit: Limit) -> Result<LogicalPlan> {
    let wants_nothing = matches!(limit.get_fetch_type(), Ok(FetchType::Literal(Some(0))));
    if !wants_nothing && !is_sorted(&limit.input) {
        let expr = total_order(Vec::new(), &limit.input)?;
        if !expr.is_empty() {
            limit.input =
                Arc::new(LogicalPlan::Sort(Sort { expr, input: limit.input, fetch: None }));
        }
    }
    Ok(LogicalPlan::Limit(limit))
}

/// Takes the sort out of `EXISTS (... LIMIT n)` again. It cannot matter there which rows are kept,
/// and the optimiser cannot turn a sorted subquery into a join.
pub fn exists(mut expr: Expr) -> Transformed<Expr> {
    if let Expr::Exists(test) = &mut expr
        && let LogicalPlan::Limit(limit) = &*test.subquery.subquery
        && let LogicalPlan::Sort(sort) = &*limit.input
    {
        let limit = Limit { input: Arc::clone(&sort.input), ..limit.clone() };
        test.subquery.subquery = Arc::new(LogicalPlan::Limit(limit));
        return Transformed::yes(expr);
    }
    Transformed::no(expr)
}

fn total_order(given: Vec<SortExpr>, input: &LogicalPlan) -> Result<Vec<SortExpr>> {
    let schema = input.schema();
    let mut settled: Vec<usize> =
        given.iter().filter_map(|key| position(&key.expr, input)).collect();
    let mut order = keys::canonical(given, schema)?;
    for (index, column) in keys::columns(schema).enumerate() {
        if is_unique(input, &settled) {
            break;
        }
        if !is_literal(input, index) {
            keys::break_ties(&mut order, [column], schema)?;
            settled.push(index);
        }
    }
    Ok(order)
}

/// Whether the plan's rows come in an order that the query asked for.
fn is_sorted(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Sort(_) | LogicalPlan::Limit(_) => true,
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => is_sorted(plan.inputs()[0]),
        LogicalPlan::TableScan(_) => series_column(plan).is_some(),
        // It counts, one row at a time, and perhaps only the limit will stop it.
        LogicalPlan::RecursiveQuery(query) => {
            let is_last_round = |plan: &LogicalPlan| matches!(plan, LogicalPlan::TableScan(_));
            is_one_row(source(&query.static_term)) && is_last_round(source(&query.recursive_term))
        }
        _ => false,
    }
}

/// The column of a series of integers, if a plan has a row for each. It has them in the series' order.
pub fn series_column(plan: &LogicalPlan) -> Option<Expr> {
    match plan {
        LogicalPlan::Projection(projection) => series_column(&projection.input),
        LogicalPlan::TableScan(scan) => {
            let table = &scan.source.downcast_ref::<DefaultTableSource>()?.table_provider;
            table.downcast_ref::<GenerateSeriesTable>().and(keys::columns(plan.schema()).next())
        }
        _ => None,
    }
}

/// The node of which a plan has at most one row for each row.
fn source(plan: &LogicalPlan) -> &LogicalPlan {
    match plan {
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) => source(plan.inputs()[0]),
        other => other,
    }
}

fn is_one_row(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Values(values) => values.values.len() == 1,
        other => matches!(other, LogicalPlan::EmptyRelation(_)),
    }
}

/// Whether no two rows can agree in these columns, because they include all of a `GROUP BY`.
///
/// This spares the usual panel any extra keys.
fn is_unique(plan: &LogicalPlan, columns: &[usize]) -> bool {
    match plan {
        LogicalPlan::Aggregate(aggregate) => {
            !matches!(aggregate.group_expr[..], [Expr::GroupingSet(_)])
                && (0..aggregate.group_expr.len()).all(|group| columns.contains(&group))
        }
        LogicalPlan::Projection(projection) => {
            let source = |&column: &usize| position(&projection.expr[column], &projection.input);
            is_unique(&projection.input, &columns.iter().filter_map(source).collect::<Vec<_>>())
        }
        LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => {
            is_unique(plan.inputs()[0], columns)
        }
        _ => false,
    }
}

/// Spares `SELECT 1 FROM t LIMIT 1` from reading all of `t`.
fn is_literal(plan: &LogicalPlan, column: usize) -> bool {
    matches!(plan, LogicalPlan::Projection(projection)
        if matches!(bare(&projection.expr[column]), Expr::Literal(..)))
}

/// Which of the plan's columns an expression is, if it is one.
fn position(expr: &Expr, plan: &LogicalPlan) -> Option<usize> {
    plan.schema().maybe_index_of_column(bare(expr).try_as_col()?)
}

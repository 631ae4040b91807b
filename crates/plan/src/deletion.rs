//! Which rows a `DELETE` means, found from the plan of a query for them.
//!
//! The optimiser hands the scan every condition that it can, and has it give the rest of the plan only
//! the columns that are needed there. If those, and the columns of conditions that fit no filter, are all
//! tags, then the statement is about whole series within the filter's time.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::expr_rewriter::unnormalize_cols;
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan, TableSource};
use trefoil_dialect::bounded;
use trefoil_model::{Deletion, Error, ErrorKind, Fit, Result};
use trefoil_sql::failure::from_datafusion;

use super::filter;
use super::table::UserTable;

/// What a plan that has not been optimised reads first, which is the table after `DELETE FROM`.
pub fn target(plan: &LogicalPlan) -> Result<Arc<dyn TableSource>> {
    let mut is_volatile = false;
    let visit = |node: &LogicalPlan| {
        is_volatile |= node.expressions().iter().any(Expr::is_volatile);
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(visit).map_err(from_datafusion)?;
    match (is_volatile, scans(plan)?.first()) {
        (false, Some(scan)) => Ok(scan.source.clone()),
        _ => Err(unsupported("the condition of a DELETE cannot depend on chance".into())),
    }
}

/// Whether a plan that has not been optimised reads its [`target`] again, for the values that a subquery uses.
pub fn reads_target_twice(plan: &LogicalPlan) -> Result<bool> {
    let target = target(plan)?;
    Ok(scans(plan)?.iter().filter(|it| Arc::ptr_eq(&it.source, &target)).count() > 1)
}

/// The rows of `target` that an optimised plan gives.
pub fn of(plan: &LogicalPlan, target: &Arc<dyn TableSource>) -> Result<(Deletion, Fit)> {
    let own = Vec::from_iter(scans(plan)?.into_iter().filter(|it| Arc::ptr_eq(&it.source, target)));
    let (scan, table) = match (&own[..], own.first().and_then(|scan| UserTable::of(scan))) {
        ([], _) if gives_nothing(plan) => return Ok((Deletion::of_nothing(), Fit::Exact)),
        ([scan], Some(table)) => (scan, table),
        _ => return Err(unsupported("this DELETE's subqueries are too involved".into())),
    };
    let predicates = unnormalize_cols(scan.filters.iter().cloned());
    let (filter, residual) = filter::boxed(&table.entry.table, &table.zone, &predicates);
    if !bounded::is_small_filter(&filter) {
        return Err(ErrorKind::TooLarge.error("a DELETE names too many values of tags"));
    }
    let table = &table.entry.table;
    let above = scan.projected_schema.fields().iter().map(|field| field.name());
    let in_residual = residual.iter().flat_map(Expr::column_refs).map(|column| &column.name);
    let mut listed = BTreeSet::new();
    for name in above.chain(in_residual) {
        match table.column(name) {
            Some(column) if table.tags.contains(&column) => _ = listed.insert(column),
            _ => {
                let (time, tags) = (filter.time, filter.tags);
                return Ok((Deletion { time, tags, ..Deletion::default() }, Fit::Loose));
            }
        }
    }
    let (time, tags, listed) = (filter.time, filter.tags, Vec::from_iter(listed));
    let is_exact = residual.is_empty() && matches!(beneath_names(plan), LogicalPlan::TableScan(_));
    let (listed, fit) = if is_exact { (Vec::new(), Fit::Exact) } else { (listed, Fit::Listed) };
    Ok((Deletion { time, tags, listed, ..Deletion::default() }, fit))
}

fn scans<'a>(plan: &'a LogicalPlan) -> Result<Vec<&'a TableScan>> {
    let mut scans = Vec::new();
    let visit = |node: &'a LogicalPlan| {
        if let LogicalPlan::TableScan(scan) = node {
            scans.push(scan);
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply(visit).map_err(from_datafusion)?;
    Ok(scans)
}

fn beneath_names(plan: &LogicalPlan) -> &LogicalPlan {
    match plan {
        LogicalPlan::Projection(projection) => beneath_names(&projection.input),
        LogicalPlan::SubqueryAlias(alias) => beneath_names(&alias.input),
        other => other,
    }
}

fn gives_nothing(plan: &LogicalPlan) -> bool {
    matches!(beneath_names(plan), LogicalPlan::EmptyRelation(empty) if !empty.produce_one_row)
}

/// The session then deletes the rows by their keys.
fn unsupported(message: String) -> Error {
    ErrorKind::Unsupported.error(message)
}

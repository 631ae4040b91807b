//! Conditions on tags that are not [bounded](trefoil_dialect::bounded), and so cannot be sent to the replicas.
//!
//! A worker evaluates one on the distinct tags of the rows that the rest of the filter selects, which
//! the store finds from its summaries. The scan is then given the tags that passed, as a join's is.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::expr_rewriter::unnormalize_cols;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use trefoil_dialect::POSITION;
use trefoil_scan::serve::tag_tests::tags_read;

use super::inputs::{Input, Purpose, Repeats, array_of, reference};
use super::table::UserTable;

const MAX_INPUTS: usize = 8;

/// Rewrites the scans of an optimised plan, and adds what must run first to `inputs`. None of it may be
/// optimised again, or the conditions would be moved back into the scans.
pub fn rewrite(plan: LogicalPlan, inputs: &mut Vec<Input>) -> Result<Transformed<LogicalPlan>> {
    plan.transform_up(|node| {
        let LogicalPlan::TableScan(scan) = &node else { return Ok(Transformed::no(node)) };
        let Some(source) = UserTable::of(scan) else { return Ok(Transformed::no(node)) };
        let table = &source.entry.table;
        let mut all = unnormalize_cols(scan.filters.iter().flat_map(split_conjunction).cloned());
        let residual = source.split(all.clone()).1;
        let unsent =
            Vec::from_iter(residual.iter().filter(|it| tags_read(table, it).is_some()).cloned());
        let condition = conjunction(unsent.clone()).filter(|_| inputs.len() < MAX_INPUTS);
        let Some((tags, condition)) = condition.and_then(|it| Some((tags_read(table, &it)?, it)))
        else {
            return Ok(Transformed::no(node));
        };

        let named = |&tag: &usize| Expr::from(Column::from_name(&table.columns[tag].name));
        let array = |(at, &tag): (usize, &usize)| {
            reference(inputs.len(), at, array_of(&table.columns[tag].ty.arrow()))
        };
        let position = POSITION
            .call(tags.iter().map(named).chain(tags.iter().enumerate().map(array)).collect());
        let sent = all.iter().filter(|it| !residual.contains(it)).cloned().collect();
        let (name, rows) = (scan.table_name.clone(), scan.source.clone());
        let rows = LogicalPlanBuilder::scan_with_filters(name, rows, Some(tags.clone()), sent)?;
        let plan = rows
            .aggregate(tags.iter().map(named), Vec::<Expr>::new())?
            .filter(condition)?
            .build()?;
        inputs.push(Input {
            plan,
            purpose: Purpose::Lookup { keys: tags.len(), repeats: Repeats::Any },
        });

        all.retain(|predicate| !unsent.contains(predicate));
        all.push(position.is_not_null());
        let mut scan = scan.clone();
        scan.filters = all;
        Ok(Transformed::yes(LogicalPlan::TableScan(scan)))
    })
}

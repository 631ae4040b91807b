//! What the aggregates of a plan do with the rows that its joins give them.

use std::collections::HashSet;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, TableReference};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan};

use super::path::{Path, origin_of};
use super::window::with_any_width;
use crate::aggregate_pushdown::constants::steadiness;

#[derive(Default)]
pub(super) struct Uses {
    /// The scans whose joined rows are aggregated.
    pub grouped: HashSet<TableReference>,
    /// The columns of small sides that meet those scans' values within one expression, as in `value * price`, and that
    /// are found by tags and buckets. The store needs those, to aggregate the rows before they are joined.
    pub mixed: HashSet<Column>,
}

impl Uses {
    pub fn of(plan: &LogicalPlan) -> Self {
        let mut uses = Self::default();
        let _ = plan.apply(|node| {
            if let LogicalPlan::Aggregate(aggregate) = node
                && let Some(path) = Path::to_largest(&aggregate.input)
            {
                uses.grouped.insert(path.scan.table_name.clone());
                aggregate.aggr_expr.iter().for_each(|call| uses.note(&path, call, 0));
                for (level, &(node, _)) in path.nodes.iter().enumerate() {
                    let condition = match node {
                        LogicalPlan::Filter(filter) => Some(&filter.predicate),
                        LogicalPlan::Join(join) => join.filter.as_ref(),
                        _ => None,
                    };
                    let parts = condition.into_iter().flat_map(split_conjunction);
                    parts.for_each(|part| uses.note(&path, part, level));
                }
            }
            Ok(TreeNodeRecursion::Continue)
        });
        uses
    }

    fn note(&mut self, path: &Path, expr: &Expr, level: usize) {
        let is_steady = |expr: &Expr| steadiness(&with_any_width(expr), path.table).is_some();
        let Some(expr) = path.traced(expr, level) else { return };
        let mut columns = HashSet::new();
        // A call's filter, and a `CASE` that chooses what it takes, can stay above the joins.
        let _ = expr.apply(|part| match part {
            _ if is_steady(part) => Ok(TreeNodeRecursion::Jump),
            Expr::AggregateFunction(call) if call.params.args.len() == 1 => {
                Ok(TreeNodeRecursion::Continue)
            }
            Expr::Case(case)
                if matches!(&case.when_then_expr[..], [(guard, _)] if is_steady(guard))
                    && case.expr.is_none() =>
            {
                Ok(TreeNodeRecursion::Continue)
            }
            _ => {
                let (table, read) = (&path.table.entry.table, part.column_refs());
                if read
                    .iter()
                    .filter_map(|it| table.column(&it.name))
                    .any(|it| table.values.contains(&it))
                {
                    columns.extend(read);
                }
                Ok(TreeNodeRecursion::Jump)
            }
        });
        for (level, at) in columns.into_iter().filter_map(origin_of) {
            let Some((_, join, side)) = path.joins().find(|it| it.0 == level) else { continue };
            let mut keys =
                join.on.iter().map(|(left, right)| path.traced([left, right][side], level));
            let other = [&join.right, &join.left][side].schema();
            if at < other.fields().len() && keys.all(|key| key.is_some_and(|it| is_steady(&it))) {
                self.mixed.insert(other.qualified_field(at).into());
            }
        }
    }
}

//! Narrows the small side of a join to the machines that a query is about, which is known as semi-join reduction.
//!
//! A panel shows one site, and the register or the log that it joins has the whole fleet. If the query lists the keys of
//! the join, the small side gets the same list. If it picks its series by other tags, the store is first asked which keys those have.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, JoinType, Result};
use datafusion::logical_expr::expr_rewriter::unnormalize_cols;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, Join, LogicalPlan, LogicalPlanBuilder, Operator,
};
use trefoil_dialect::{MAX, POSITION, called};
use trefoil_scan::serve::tag_tests::tags_read;

use super::path::{Path, with_sides};
use super::sizes::{self, Sizes};
use super::{Rewriter, Sides, among, is_filtered, is_plain_key, select, window};
use crate::aggregate_pushdown::inline::with_columns;
use crate::inputs::{Bound, Input, MAX_ROWS, Purpose, reference};

/// A small side of up to so many rows is not worth narrowing at all, and one of up to so many not worth a query.
const FEW_ROWS: u64 = 64;
pub(super) const SOME_ROWS: u64 = 4096;

/// Moves a test for a match by tags, as in `turbine IN (SELECT ...)`, down to its scan. The joins that it passes then know the scope.
pub(super) fn with_test_at_scan(
    node: LogicalPlan,
    sizes: &Sizes,
) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Join(join) = &node else { return Ok(Transformed::no(node)) };
    let moved = || {
        let is_a_filter = join.join_type == JoinType::LeftSemi
            && join.filter.is_none()
            && sizes.rows(&join.right) <= MAX_ROWS as u64
            && sizes::is_repeatable(&join.right);
        let path = Path::to_largest(&join.left).filter(|_| is_a_filter)?;
        (path.joins().next().is_some() && path.padded_levels().next().is_none()).then_some(())?;
        let key = |(own, other): &(Expr, Expr)| {
            let own = path.traced_between(own, 0, path.nodes.len())?;
            tags_read(&path.table.entry.table, &own).and(own.try_as_col())?;
            Some((own, other.clone()))
        };
        let on = join.on.iter().map(key).collect::<Option<_>>()?;
        let sides = [Arc::new(LogicalPlan::TableScan(path.scan.clone())), Arc::clone(&join.right)];
        path.over(LogicalPlan::Join(with_sides(&Join { on, ..join.clone() }, sides).ok()?)).ok()
    };
    Ok(moved().map_or(Transformed::no(node), Transformed::yes))
}

impl Rewriter<'_> {
    /// What a row of the small side must pass to have any match, unless it matters even without.
    pub(super) fn tests_of_small(&mut self, sides: &Sides) -> Result<Vec<Expr>> {
        let Sides { small, large, .. } = sides;
        let Some(path) = Path::to_largest(large).filter(|_| sides.may_prune_small()) else {
            return Ok(Vec::new());
        };
        let (table, rows) = (&*path.table.entry.table, self.sizes.rows(small));
        let mut conditions = conditions_of(&path);
        let lists_all = |part: &Expr| Ok(self.whole_registers.contains(part));
        conditions.retain(|it| matches!(it.exists(lists_all), Ok(false)));
        let tag = |&(own, other): &(&Expr, &Expr)| {
            let key =
                path.traced(own, 0).filter(|_| rows > FEW_ROWS && is_plain_key(own, large))?;
            let column = table.column(&key.try_as_col()?.name)?;
            table.tags.contains(&column).then(|| (key, other.clone()))
        };
        let mut keys = Vec::from_iter(sides.keys.iter().filter_map(tag));
        let mut tests = Vec::new();
        for (key, other) in &keys {
            let lists = conditions.iter().filter(|it| lists_values_of(it, key));
            tests.extend(lists.filter_map(|it| with_columns(it.clone(), |_| Some(other.clone()))));
        }

        // The last tag is mostly the sensor, which every machine has.
        let picks_machines = |condition: &Expr| {
            tags_read(table, condition)
                .into_iter()
                .flatten()
                .any(|it| Some(&it) != table.tags.last())
        };
        let is_by_time = sides.limits_time() || window::has_buckets(sides, &path);
        let is_worth_a_query =
            tests.is_empty() && rows > SOME_ROWS && (is_by_time || !is_filtered(small));
        keys.retain(|_| is_worth_a_query && conditions.iter().any(picks_machines));
        let needs_latest = is_worth_a_query && window::lacks_an_end(sides, &path);
        let mut latest = None;
        if !keys.is_empty() || needs_latest {
            let time = Expr::from(Column::from_name(&table.columns[table.time].name));
            let calls = Vec::from_iter(needs_latest.then(|| MAX.call(vec![time])));
            let (name, source) = (path.scan.table_name.clone(), path.scan.source.clone());
            keys.dedup_by(|next, kept| next.0 == kept.0);
            let groups = LogicalPlanBuilder::scan_with_filters(name, source, None, conditions)?
                .aggregate(keys.iter().map(|it| it.0.clone()), calls)?
                .build()?;
            let (input, columns) = (self.inputs.len(), groups.schema().columns());
            let columns = Vec::from_iter(columns.into_iter().map(Expr::from));
            // Unless a tag is a key twice.
            if columns.len() == keys.len() + usize::from(needs_latest) {
                let mut bounds = vec![Bound::Values; keys.len()];
                for (at, (_, other)) in keys.iter().enumerate() {
                    tests.push(among(other, (input, at), &columns[at].get_type(groups.schema())?));
                }
                if let Some(time) = columns.last().filter(|_| needs_latest) {
                    latest = Some(reference(input, keys.len(), time.get_type(groups.schema())?));
                    bounds.push(Bound::Greatest);
                }
                let plan = select(&Arc::new(groups), columns)?;
                self.add(Input { plan, purpose: Purpose::Bounds(bounds) });
            }
        }
        tests.extend(window::tests_of_small(sides, &path, latest));
        Ok(tests)
    }
}

/// The conditions on its key that all the scan's rows pass which reach the top of a path. None can fail for another row.
fn conditions_of(path: &Path) -> Vec<Expr> {
    let mut all = unnormalize_cols(path.scan.filters.iter().flat_map(split_conjunction).cloned());
    for (level, (node, _)) in path.nodes.iter().enumerate() {
        if let LogicalPlan::Filter(filter) = node {
            let parts = split_conjunction(&filter.predicate).into_iter();
            all.extend(parts.filter_map(|it| path.traced(it, level)));
        }
    }
    let table = &path.table.entry.table;
    let is_of_key =
        |column: &Column| table.column(&column.name).is_some_and(|it| !table.values.contains(&it));
    all.retain(|it| it.any_column_refs() && it.column_refs().into_iter().all(is_of_key));
    all.retain(cannot_fail);
    all
}

/// Whether a condition only compares columns, as they are, with constants.
fn cannot_fail(condition: &Expr) -> bool {
    use Operator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
    let walk = condition.apply(|part| {
        let is_safe = match part {
            _ if !part.any_column_refs() && !part.is_volatile() => {
                return Ok(TreeNodeRecursion::Jump);
            }
            Expr::BinaryExpr(BinaryExpr { op, .. }) => {
                matches!(op, And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq)
            }
            Expr::Column(_) | Expr::Not(_) | Expr::IsNull(_) | Expr::IsNotNull(_) => true,
            Expr::InList(_) | Expr::Between(_) | Expr::Like(_) => true,
            other => called(other).is_some_and(|(name, _)| {
                [POSITION.name(), "any", "~", "~~", "starts_with"].contains(&name)
            }),
        };
        Ok(if is_safe { TreeNodeRecursion::Continue } else { TreeNodeRecursion::Stop })
    });
    !matches!(walk, Ok(TreeNodeRecursion::Stop) | Err(_))
}

/// Whether a condition asks for a column to be one of some constants.
fn lists_values_of(condition: &Expr, column: &Expr) -> bool {
    let is_tested = |value: &Expr, constants: &[Expr]| {
        value == column && !constants.iter().any(Expr::any_column_refs)
    };
    let is_call = |call: &Expr, name: &str| match called(call) {
        Some((own, [value, constants @ ..])) => own == name && is_tested(value, constants),
        _ => false,
    };
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            lists_values_of(left, column) && lists_values_of(right, column)
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
            is_tested(left, std::slice::from_ref(&**right))
        }
        Expr::InList(list) => !list.negated && is_tested(&list.expr, &list.list),
        Expr::IsNotNull(position) => is_call(position, POSITION.name()),
        other => is_call(other, "any"),
    }
}

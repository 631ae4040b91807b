//! Joins with a small side, which is run first as an [input](super::inputs).
//!
//! If the large side is joined by its tags, the join disappears. A test for a match (`IN`, `EXISTS`)
//! becomes a filter on those tags. So does an inner join to a side whose keys are unique, and the
//! columns of that side become lookups by the tags. What is left is a plan over one table, which the
//! replicas filter on their dictionaries and aggregate in tiles like any other.
//!
//! Any other join stays, but its large side is pruned by the small one's keys and times. This is
//! known as sideways information passing. A join to `max(time)` needs only the `latest` rows.
//! The small side is narrowed to the query's `scope` and `window`, and a join on `ranges` is cut into spans. Columns that are
//! `mixed` with the large side's values are looked up, so that an aggregate can be begun below the join.
//! Estimates only choose among these plans, which all give the same rows.

mod keys;
mod latest;
mod mixed;
pub(crate) mod path;
pub(crate) mod ranges;
mod scope;
mod sizes;
mod uses;
mod window;

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, JoinType, NullEquality, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, ExprSchemable, Filter, Join, LogicalPlan, Operator, Projection,
    TableScan,
};
pub use keys::with_distinct_keys;
use serde::{Deserialize, Serialize};
pub use sizes::Sizes;
use trefoil_cluster::{Distribute, Settings};
use trefoil_dialect::{ELEMENT, POSITION, bounded};

use super::aggregate_pushdown::inline;
use super::inputs::{self, Bound, Input, Purpose, Repeats, array_of, reference};
use super::origin::{self, Origin};
use super::table::{UserTable, scans_of};
use uses::Uses;

/// A query runs at most so many inputs, one after the other.
const MAX_INPUTS: usize = 16;
/// A small side may be run again for each join above it, so it may have only so many scans.
const MAX_SMALL_SCANS: usize = 4;
/// The joins of a plan with more scans than this are left as they are.
const MAX_SCANS: usize = 32;

/// How far joins may be rewritten. Each level assumes more than the last, and includes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rewrites {
    /// Joins stay as they were written.
    None,
    /// Pruning, which needs the small side to be small.
    Bounds,
    /// Tests for a match, which need its keys to be few enough to send.
    Filters,
    /// Lookups of some columns beside a join, which need each key to have one value of those.
    Constants,
    /// Inner and outer joins, which also need its keys to be unique.
    Lookups,
}

impl Rewrites {
    /// How far a connection's settings let its queries' joins be rewritten.
    pub fn allowed_by(settings: &Settings) -> Self {
        let is_plain = !settings.shortcuts || settings.distribute == Distribute::On;
        if is_plain { Self::None } else { Self::Lookups }
    }
}

/// Whether a plan has a join that might be rewritten, so that its scans' sizes are worth finding.
pub fn has_any(plan: &LogicalPlan) -> bool {
    let has = |test: fn(&LogicalPlan) -> bool| plan.exists(|it| Ok(test(it))).unwrap_or(false);
    has(|node| matches!(node, LogicalPlan::Join(_)))
        && !has(|node| matches!(node, LogicalPlan::RecursiveQuery(_)))
        && scans_of(plan).len() <= MAX_SCANS
}

/// Rewrites the joins of an optimised plan, and adds what must run first to `inputs`. What has been
/// changed or added needs to be optimised again.
pub fn rewrite(
    plan: LogicalPlan,
    sizes: &Sizes,
    allowed: Rewrites,
    inputs: &mut Vec<Input>,
) -> Result<Transformed<LogicalPlan>> {
    if allowed == Rewrites::None || !has_any(&plan) {
        return Ok(Transformed::no(plan));
    }
    let mut plan = sizes.noted_in(plan)?;
    if allowed >= Rewrites::Filters {
        plan = plan.transform_up(|node| scope::with_test_at_scan(node, sizes))?.data;
    }
    let (uses, whole_registers) = (Uses::of(&plan), Vec::new());
    let mut rewriter = Rewriter { sizes, allowed, inputs, uses, whole_registers };
    plan.transform_up(|node| match node {
        LogicalPlan::Join(join) if rewriter.inputs.len() < MAX_INPUTS => rewriter.join(join),
        other => Ok(Transformed::no(other)),
    })
}

struct Rewriter<'a> {
    sizes: &'a Sizes,
    allowed: Rewrites,
    inputs: &'a mut Vec<Input>,
    uses: Uses,
    /// The keys of the lookups in large tables that have not been narrowed, which most likely have every machine.
    whole_registers: Vec<Expr>,
}

/// A join as seen with one of its sides for the small one.
struct Sides<'a> {
    join: &'a Join,
    small: &'a Arc<LogicalPlan>,
    large: &'a Arc<LogicalPlan>,
    /// Its equalities, each with the large side's key first.
    keys: Vec<(&'a Expr, &'a Expr)>,
    /// Its kind, were the large side the left one.
    kind: JoinType,
}

impl<'a> Sides<'a> {
    fn of(join: &'a Join, is_left_small: bool) -> Self {
        let (left, right, pairs) = (&join.left, &join.right, join.on.iter());
        let (small, large, keys, kind) = match is_left_small {
            true => (left, right, pairs.map(|(a, b)| (b, a)).collect(), join.join_type.swap()),
            false => (right, left, pairs.map(|(a, b)| (a, b)).collect(), join.join_type),
        };
        Self { join, small, large, keys, kind }
    }

    /// The join's two sides, with other rows for the large one.
    fn with_large(&self, rows: Arc<LogicalPlan>) -> [Arc<LogicalPlan>; 2] {
        let small = Arc::clone(self.small);
        if std::ptr::eq(self.small, &self.join.left) { [small, rows] } else { [rows, small] }
    }

    /// Whether the small side limits the large one's time, and its table's key does not rule out several rows for a match.
    fn may_be_of_events(&self) -> bool {
        let (small, keys) = (unfiltered(self.small), &self.keys);
        let is_key = |scan: &TableScan| {
            let (table, others) =
                (&UserTable::of(scan)?.entry.table, keys.iter().map(|it| it.1.clone()));
            let others = inline::all(&Vec::from_iter(others), small)?;
            let is_joined =
                |at: usize| others.contains(&Column::from_name(&table.columns[at].name).into());
            Some(table.hides(table.time) && table.tags.iter().all(|&tag| is_joined(tag)))
        };
        self.limits_time() && inline::scan_under(small).and_then(is_key) != Some(true)
    }

    fn limits_time(&self) -> bool {
        let is_an_end =
            |part| ranges::end_in(part, self).is_some_and(|it| origin::is_time(it.0, self.large));
        self.join.filter.iter().flat_map(split_conjunction).any(is_an_end)
    }

    /// Whether the small side's rows matter only if they match.
    fn may_prune_small(&self) -> bool {
        use JoinType::{Inner, Left, LeftAnti, LeftMark, LeftSemi, RightSemi};
        matches!(self.kind, Inner | Left | LeftAnti | LeftMark | LeftSemi | RightSemi)
            && self.join.null_equality == NullEquality::NullEqualsNothing
    }

    fn only_tests(&self) -> bool {
        matches!(self.kind, JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark)
    }

    /// Whether the large side's rows matter only if they match.
    fn may_prune(&self) -> bool {
        use JoinType::{Inner, LeftSemi, Right, RightAnti, RightMark, RightSemi};
        matches!(self.kind, Inner | LeftSemi | Right | RightSemi | RightAnti | RightMark)
    }
}

impl Rewriter<'_> {
    fn join(&mut self, mut join: Join) -> Result<Transformed<LogicalPlan>> {
        if join.null_aware || !sizes::is_repeatable(&LogicalPlan::Join(join.clone())) {
            return Ok(Transformed::no(LogicalPlan::Join(join)));
        }
        for is_left_small in [true, false] {
            if let Some(rows) = latest::rows_to_join(&Sides::of(&join, is_left_small)) {
                *(if is_left_small { &mut join.right } else { &mut join.left }) = rows.into();
                return Ok(Transformed::yes(LogicalPlan::Join(join)));
            }
        }
        for is_left_small in [false, true] {
            if let Some(plan) = self.as_constants(&Sides::of(&join, is_left_small))? {
                return Ok(Transformed::yes(plan));
            }
        }
        // Whether the left side is the one that has been narrowed, if either has.
        let mut narrowed = None;
        for is_left_small in [false, true] {
            let sides = Sides::of(&join, is_left_small);
            if self.sizes.may_be_narrowed(sides.small, sides.large)
                && scans_of(sides.small).len() <= MAX_SMALL_SCANS
                && let Some(test) = conjunction(self.tests_of_small(&sides)?)
            {
                let rows = filter(sides.small, test)?;
                *(if is_left_small { &mut join.left } else { &mut join.right }) = rows;
                narrowed = Some(is_left_small);
                break;
            }
        }
        let mut is_changed = narrowed.is_some();
        for is_left_small in [false, true] {
            let sides = Sides::of(&join, is_left_small);
            if self.sizes.stays_smaller(sides.small, sides.large)
                && scans_of(sides.small).len() <= MAX_SMALL_SCANS
                && let Some(plan) = self.as_lookup(&sides)?
            {
                return Ok(Transformed::yes(plan));
            }
        }
        for is_left_small in [false, true] {
            let sides = Sides::of(&join, is_left_small);
            let is_smaller = || self.sizes.is_smaller(sides.small, sides.large);
            if !narrowed.map_or_else(is_smaller, |it| it == is_left_small)
                || scans_of(sides.small).len() > MAX_SMALL_SCANS
            {
                continue;
            }
            if let Some(plan) = self.with_lookups(&sides)? {
                return Ok(Transformed::yes(plan));
            }
            if let Some(plan) = self.by_spans(&sides)? {
                return Ok(Transformed::yes(plan));
            }
            break;
        }
        let mut is_pruned = false;
        // The left side comes first, since a subquery that it has pruned may still become a filter.
        for is_left_small in [true, false] {
            let sides = Sides::of(&join, is_left_small);
            if scans_of(sides.small).len() > MAX_SMALL_SCANS {
                continue;
            }
            let is_much_smaller = self.sizes.is_much_smaller(sides.small, sides.large);
            if (is_much_smaller || sides.only_tests())
                && let Some(plan) = self.as_lookup(&sides)?
            {
                return Ok(Transformed::yes(plan));
            }
            let is_on_time = sides
                .keys
                .iter()
                .any(|(key, _)| origin::of(key, sides.large) == Some(Origin::Time));
            if is_much_smaller
                && self.sizes.repays_pruning(sides.small, sides.large, is_on_time)
                && !is_pruned
                && let Some(pruned) = self.pruned(&sides, true)?
            {
                *(if is_left_small { &mut join.right } else { &mut join.left }) = pruned;
                (is_changed, is_pruned) = (true, true);
            }
        }
        Ok(Transformed::new_transformed(LogicalPlan::Join(join), is_changed))
    }

    /// An inner join to just one row, such as a CTE of a dashboard's bounds, with constants for that row.
    fn as_constants(&mut self, sides: &Sides) -> Result<Option<LogicalPlan>> {
        let Sides { join, small, large, keys, kind } = sides;
        let is_one_row = match inline::source(small) {
            LogicalPlan::EmptyRelation(empty) => empty.produce_one_row,
            LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.is_empty(),
            _ => false,
        };
        let qualifies = is_one_row
            && *kind == JoinType::Inner
            && self.allowed >= Rewrites::Filters
            && (keys.is_empty() || join.null_equality == NullEquality::NullEqualsNothing)
            && small.schema().fields().iter().all(|field| bounded::is_plain(field.data_type()));
        if !qualifies {
            return Ok(None);
        }
        let input = self.add(Input { plan: LogicalPlan::clone(small), purpose: Purpose::Value });
        let value = |column: Column| match small.schema().maybe_index_of_column(&column) {
            Some(at) => {
                let value = reference(input, at, small.schema().field(at).data_type().clone());
                value.alias_qualified(column.relation, column.name)
            }
            None => column.into(),
        };
        let values = join.schema.columns().into_iter().map(value).collect();
        let plan =
            Arc::new(LogicalPlan::Projection(Projection::try_new(values, Arc::clone(large))?));
        let equalities = keys.iter().map(|&(own, other)| own.clone().eq(other.clone()));
        let condition = conjunction(equalities.chain(join.filter.clone()));
        Ok(Some(Arc::unwrap_or_clone(condition.map_or(Ok(plan.clone()), |it| filter(&plan, it))?)))
    }

    /// The join as a filter and a projection of its large side, if it can be one.
    fn as_lookup(&mut self, sides: &Sides) -> Result<Option<LogicalPlan>> {
        let Sides { join, small, large, keys, kind } = sides;
        let is_tag =
            |key, plan| origin::of(key, plan) == Some(Origin::Tags) && is_plain_key(key, plan);
        let adds_columns = matches!(kind, JoinType::Inner | JoinType::Left);
        let qualifies = match adds_columns {
            // Above an aggregate, the join is the cheaper way.
            true => self.allowed >= Rewrites::Lookups && origin::is_rows_of_scan(large),
            false => self.allowed >= Rewrites::Filters && sides.only_tests(),
        } && !keys.is_empty()
            && keys.iter().all(|(key, _)| is_tag(key, large))
            && (join.filter.is_none() || *kind == JoinType::Inner)
            && !sides.may_be_of_events()
            && join.null_equality == NullEquality::NullEqualsNothing;
        let mut columns: Vec<Expr> = keys.iter().map(|&(_, key)| key.clone()).collect();
        let all = small.schema().columns().into_iter().map(Expr::Column).filter(|_| adds_columns);
        columns.extend(all.filter(|it| keys.iter().all(|(_, key)| *key != it)));
        let types =
            columns.iter().map(|it| it.get_type(small.schema())).collect::<Result<Vec<_>>>()?;
        if !qualifies || !types.iter().all(bounded::is_plain) {
            return Ok(None);
        }
        let mut plan = select(small, columns.clone())?;
        if !adds_columns && self.sizes.rows(small) > inputs::MAX_PRUNING_KEYS as u64 {
            let keys = plan.schema().columns().into_iter().map(Expr::Column).collect();
            plan = LogicalPlan::Aggregate(Aggregate::try_new(plan.into(), keys, Vec::new())?);
        }
        let has_few_keys = !adds_columns && keys.iter().all(|(_, key)| is_tag(key, small));
        if !has_few_keys && self.sizes.rows(small) > inputs::MAX_ROWS as u64 {
            return Ok(None);
        }
        let repeats = if adds_columns { Repeats::None } else { Repeats::Any };
        let purpose = Purpose::Lookup { keys: keys.len(), repeats };
        let input = self.add(Input { plan, purpose });

        let large = &self.pruned(sides, false)?.unwrap_or_else(|| Arc::clone(large));
        let array = |at: usize| reference(input, at, array_of(&types[at]));
        if !is_filtered(small) && self.sizes.rows(small) > scope::SOME_ROWS {
            self.whole_registers.push(array(0));
        }
        let own_keys = keys.iter().map(|&(key, _)| key.clone());
        let position = POSITION.call(own_keys.chain((0..keys.len()).map(array)).collect());
        let rows = match kind {
            JoinType::Inner | JoinType::LeftSemi => filter(large, position.clone().is_not_null())?,
            JoinType::LeftAnti => filter(large, position.clone().is_null())?,
            _ => Arc::clone(large),
        };
        let value = |column: Column| -> Result<Expr> {
            if large.schema().has_column(&column) {
                return Ok(column.into());
            }
            let value = match columns.iter().position(|it| it.try_as_col() == Some(&column)) {
                Some(at) if at < keys.len() && *kind == JoinType::Inner => keys[at].0.clone(),
                Some(at) => ELEMENT.call(vec![position.clone(), array(at)]),
                // It is the mark.
                None => position.clone().is_not_null(),
            };
            let ty = join.schema.qualified_field_from_column(&column)?.1.data_type();
            Ok(value.cast_to(ty, large.schema())?.alias_qualified(column.relation, column.name))
        };
        let values = join.schema.columns().into_iter().map(value).collect::<Result<_>>()?;
        let plan = LogicalPlan::Projection(Projection::try_new(values, rows)?);
        Ok(Some(match &join.filter {
            Some(condition) => {
                LogicalPlan::Filter(Filter::try_new(condition.clone(), plan.into())?)
            }
            None => plan,
        }))
    }

    /// The large side with only the rows that are within the small side's times, and perhaps its keys.
    fn pruned(&mut self, sides: &Sides, by_keys: bool) -> Result<Option<Arc<LogicalPlan>>> {
        let Sides { join, small, large, keys, .. } = sides;
        let equalities = keys.iter().map(|&(own, other)| (own, Operator::Eq, other));
        let conditions = join.filter.iter().flat_map(split_conjunction);
        let comparisons = conditions.filter_map(|it| comparison(it, large, small));
        // With all of a table for its small side, a join of so many keys would prune nothing.
        let has_few =
            self.sizes.rows(small) <= inputs::MAX_PRUNING_KEYS as u64 || is_filtered(small);
        let (mut columns, mut bounds, mut tests) = (Vec::new(), Vec::new(), Vec::new());
        for (own, op, other) in equalities.chain(comparisons) {
            // A null matches a null there, and is within no bounds.
            let may_be_null = own.nullable(large.schema())?;
            if may_be_null && join.null_equality == NullEquality::NullEqualsNull {
                continue;
            }
            let may_list = by_keys && has_few && is_plain_key(own, large);
            let wanted: &[Bound] = match (origin::of(own, large), op) {
                (Some(Origin::Tags), Operator::Eq) if may_list => &[Bound::Values],
                // A node's copy of such a table is searched by any of its columns.
                (None, Operator::Eq)
                    if may_list && own.try_as_col().is_some() && is_ordinary(large) =>
                {
                    &[Bound::Values]
                }
                (Some(Origin::Time), Operator::Eq) => &[Bound::Least, Bound::Greatest],
                (Some(Origin::Time), Operator::Gt | Operator::GtEq) => &[Bound::Least],
                (Some(Origin::Time), Operator::Lt | Operator::LtEq) => &[Bound::Greatest],
                _ => &[],
            };
            let ty = other.get_type(small.schema())?;
            for &bound in wanted {
                let value = |ty| reference(self.inputs.len(), columns.len(), ty);
                tests.push(match bound {
                    Bound::Least => own.clone().gt_eq(value(ty.clone())),
                    Bound::Greatest => own.clone().lt_eq(value(ty.clone())),
                    Bound::Values => among(own, (self.inputs.len(), columns.len()), &ty),
                });
                columns.push(other.clone());
                bounds.push(bound);
            }
        }
        let Some(test) = conjunction(tests).filter(|_| sides.may_prune()) else { return Ok(None) };
        self.add(Input { plan: select_beside(small, columns)?, purpose: Purpose::Bounds(bounds) });
        filter(large, test).map(Some)
    }

    fn add(&mut self, input: Input) -> usize {
        self.inputs.push(input);
        self.inputs.len() - 1
    }
}

/// Whether two values of a key are equal just if they sort the same.
fn is_plain_key(key: &Expr, plan: &LogicalPlan) -> bool {
    key.get_type(plan.schema()).is_ok_and(|ty: DataType| ty.is_string() || ty.is_integer())
}

/// The test that a key is among the [values](Bound::Values) of one column of an input, unless those are too many.
fn among(key: &Expr, (input, column): (usize, usize), ty: &DataType) -> Expr {
    let values = reference(input, column, array_of(ty));
    values.clone().is_null().or(POSITION.call(vec![key.clone(), values]).is_not_null())
}

/// A side of a join as it was before it was narrowed.
fn unfiltered(side: &LogicalPlan) -> &LogicalPlan {
    if let LogicalPlan::Filter(filter) = side { &filter.input } else { side }
}

/// Whether a plan has the rows of one table that has no time in its key.
fn is_ordinary(plan: &LogicalPlan) -> bool {
    inline::scan_under(unfiltered(plan)).and_then(UserTable::of).is_some_and(UserTable::is_ordinary)
}

fn is_filtered(plan: &LogicalPlan) -> bool {
    let is_whole_table = |scan: &datafusion::logical_expr::TableScan| scan.filters.is_empty();
    !matches!(inline::source(plan), LogicalPlan::TableScan(scan) if is_whole_table(scan))
}

/// A condition as the comparison of an expression of one side with an expression of the other.
pub(crate) fn comparison<'a>(
    condition: &'a Expr,
    own: &LogicalPlan,
    other: &LogicalPlan,
) -> Option<(&'a Expr, Operator, &'a Expr)> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return None };
    let is_of = |expr: &Expr, plan: &LogicalPlan| {
        expr.column_refs().iter().all(|column| plan.schema().has_column(column))
    };
    let both = [(&**left, *op, &**right), (&**right, op.swap()?, &**left)];
    both.into_iter().find(|(left, _, right)| is_of(left, own) && is_of(right, other))
}

fn select(plan: &Arc<LogicalPlan>, columns: Vec<Expr>) -> Result<LogicalPlan> {
    let named = columns.into_iter().enumerate().map(|(at, it)| it.alias(format!("input#{at}")));
    Projection::try_new(named.collect(), plan.clone()).map(LogicalPlan::Projection)
}

/// The same, followed by all the plan's own columns. The input then has the very scan that the join has, whose rows are kept.
fn select_beside(plan: &Arc<LogicalPlan>, mut columns: Vec<Expr>) -> Result<LogicalPlan> {
    let own = plan.schema().columns().into_iter().map(Expr::from);
    columns.extend(own.filter(|_| origin::is_rows_of_scan(plan)));
    select(plan, columns)
}

fn filter(plan: &Arc<LogicalPlan>, test: Expr) -> Result<Arc<LogicalPlan>> {
    Ok(Arc::new(LogicalPlan::Filter(Filter::try_new(test, plan.clone())?)))
}

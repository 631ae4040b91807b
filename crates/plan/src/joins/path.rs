//! The way from an aggregate down to the largest scan whose rows it reads, through joins, filters and projections.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, JoinType, Result, internal_datafusion_err};
use datafusion::logical_expr::{
    Expr, Filter, Join, LogicalPlan, Projection, SubqueryAlias, TableScan,
};

use crate::aggregate_pushdown::inline::with_columns;
use crate::table::{GroupedTable, UserTable};

/// Each projection that uses a column twice doubles an expression.
const MAX_COLUMNS_TRACED: usize = 256;
/// How the name begins of a column that comes from another side of a join. No table's column starts so.
const FOREIGN: &str = "\u{2063}foreign ";

pub(crate) struct Path<'a> {
    /// From the top down, each with the position of the input that leads on.
    pub nodes: Vec<(&'a LogicalPlan, usize)>,
    pub scan: &'a TableScan,
    pub table: &'a UserTable,
}

impl<'a> Path<'a> {
    /// The path to the largest table of readings, if its joins may be rewritten and none has been aggregated yet.
    pub fn to_largest(top: &'a LogicalPlan) -> Option<Self> {
        let (mut best, mut unseen) = (None::<Self>, vec![(top, Vec::new())]);
        while let Some((node, nodes)) = unseen.pop() {
            let inputs = match node {
                LogicalPlan::TableScan(scan) if GroupedTable::of(scan).is_some() => return None,
                LogicalPlan::TableScan(scan) => {
                    let least = best.as_ref().and_then(|it| it.table.joined_rows);
                    let suits = |it: &&UserTable| {
                        it.joined_rows > least && !it.entry.table.hides(it.entry.table.time)
                    };
                    let table = UserTable::of(scan).filter(suits).filter(|_| scan.fetch.is_none());
                    best = table.map(|table| Self { nodes, scan, table }).or(best);
                    continue;
                }
                LogicalPlan::Projection(_)
                | LogicalPlan::SubqueryAlias(_)
                | LogicalPlan::Filter(_) => 0..1,
                LogicalPlan::Join(join) => match join.join_type {
                    JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => 0..1,
                    JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => 1..2,
                    _ => 0..2,
                },
                _ => continue,
            };
            for at in inputs.rev() {
                unseen.push((node.inputs()[at], [&nodes[..], &[(node, at)]].concat()));
            }
        }
        let varies = |it: &(&LogicalPlan, _)| it.0.expressions().iter().any(Expr::is_volatile);
        best.filter(|it| !it.nodes.iter().any(varies))
    }

    /// Its joins, each with its level and the position of the input that leads on.
    pub fn joins(&self) -> impl Iterator<Item = (usize, &'a Join, usize)> {
        self.nodes.iter().enumerate().filter_map(|(level, &(node, side))| match node {
            LogicalPlan::Join(join) => Some((level, join, side)),
            _ => None,
        })
    }

    /// The levels of the joins that may add rows in which the scan's columns are all null.
    pub fn padded_levels(&self) -> impl Iterator<Item = usize> {
        use JoinType::{Full, Left, Right};
        let pads = |join: &Join, side| {
            matches!((join.join_type, side), (Full, _) | (Left, 1) | (Right, 0))
        };
        self.joins().filter(move |&(_, join, side)| pads(join, side)).map(|it| it.0)
    }

    /// An expression that is evaluated just above one level, in terms of the scan's columns, by their bare names, and of
    /// [foreign](origin_of) ones. A join's own conditions count as just above it.
    pub fn traced(&self, expr: &Expr, level: usize) -> Option<Expr> {
        let expr = self.traced_between(expr, level, self.nodes.len())?;
        with_columns(expr, |column| Some(Column::from_name(&column.name).into()))
    }

    /// The same, but only as far as the columns of a lower level.
    pub fn traced_between(&self, expr: &Expr, from: usize, to: usize) -> Option<Expr> {
        let (mut expr, left) = (expr.clone().unalias_nested().data, Cell::new(MAX_COLUMNS_TRACED));
        for (level, &(node, side)) in self.nodes.iter().enumerate().take(to).skip(from) {
            let input = node.inputs()[side].schema();
            let definition = |column: &Column| match node {
                _ if origin_of(column).is_some() => Some(column.clone().into()),
                LogicalPlan::Projection(it) => {
                    let definition = &it.expr[it.schema.maybe_index_of_column(column)?];
                    let spent = definition.column_refs_counts().values().sum::<usize>();
                    left.set(left.get().checked_sub(spent.saturating_sub(1))?);
                    Some(definition.clone().unalias_nested().data)
                }
                LogicalPlan::SubqueryAlias(it) => {
                    let at = it.schema.maybe_index_of_column(column)?;
                    Some(Column::from(input.qualified_field(at)).into())
                }
                LogicalPlan::Join(_) if !input.has_column(column) => {
                    // A mark, and what only the join's own conditions read, have no position.
                    let at = node.inputs()[1 - side].schema().maybe_index_of_column(column);
                    let name = format!("{FOREIGN}{level} {}", at.unwrap_or(usize::MAX));
                    Some(Column::from_name(name).into())
                }
                _ => Some(column.clone().into()),
            };
            expr = with_columns(expr, definition)?;
        }
        Some(expr).filter(|it| !it.is_volatile() && !has_subquery(it))
    }

    /// The type of an expression over the columns of a level.
    pub fn type_at(&self, column: &Column, level: usize) -> Option<DataType> {
        let schema = self.nodes.get(level)?.0.schema();
        Some(schema.field(schema.maybe_index_of_column(column)?).data_type().clone())
    }

    /// The same nodes over other rows, which have the scan's columns.
    pub fn over(&self, rows: LogicalPlan) -> Result<LogicalPlan> {
        self.nodes.iter().rev().try_fold(rows, |rows, &(node, side)| {
            let (mut rows, mut sides) = (Some(rows), 0..);
            let replace = |input| {
                let is_next = sides.next() == Some(side);
                Ok(Transformed::yes(rows.take_if(|_| is_next).unwrap_or(input)))
            };
            Ok(node.clone().map_children(replace)?.data)
        })
    }

    /// The same nodes over other rows, with only the columns that it takes to give the `wanted` ones. `rows` is told which
    /// of the scan's those are. Any further columns that it gives are passed all the way up, and take the place
    /// of the expressions that `passed_up` knows.
    pub fn rebuilt(
        &self,
        wanted: BTreeSet<Column>,
        further: &[String],
        passed_up: impl Fn(&Expr) -> Option<Expr>,
        rows: impl FnOnce(BTreeSet<Column>) -> Result<LogicalPlan>,
    ) -> Result<LogicalPlan> {
        let replaced = |expr: &Expr| {
            let replace = |it| Ok(passed_up(&it).map_or(Transformed::no(it), Transformed::yes));
            expr.clone().transform_down(replace).map_or_else(|_| expr.clone(), |it| it.data)
        };
        let column = |projection: &Projection, at: usize| replaced(&projection.expr[at]).unalias();
        let (mut wanted, mut kept) = (wanted, Vec::new());
        for &(node, side) in &self.nodes {
            let at = wanted.iter().filter_map(|it| node.schema().maybe_index_of_column(it));
            let (at, input) = (BTreeSet::from_iter(at), node.inputs()[side].schema());
            wanted = match node {
                LogicalPlan::Projection(it) => {
                    let columns = Vec::from_iter(at.iter().map(|&at| column(it, at)));
                    columns
                        .iter()
                        .flat_map(Expr::column_refs)
                        .filter(|it| input.has_column(it))
                        .cloned()
                        .collect()
                }
                LogicalPlan::SubqueryAlias(_) => {
                    at.iter().map(|&at| input.qualified_field(at).into()).collect()
                }
                _ => {
                    let own = Vec::from_iter(node.expressions().iter().map(replaced));
                    wanted.extend(own.iter().flat_map(Expr::column_refs).cloned());
                    wanted.into_iter().filter(|it| input.has_column(it)).collect()
                }
            };
            kept.push(at);
        }
        wanted.retain(|column| !further.contains(&column.name));
        let mut plan = rows(wanted)?;
        for (&(node, side), kept) in self.nodes.iter().zip(kept).rev() {
            let input = Arc::new(plan);
            plan = match node {
                LogicalPlan::Projection(it) => {
                    let named = |at: usize| {
                        let (table, field) = it.schema.qualified_field(at);
                        column(it, at).alias_qualified(table.cloned(), field.name())
                    };
                    let further = further.iter().map(|name| Column::from_name(name).into());
                    let columns = kept.into_iter().map(named).chain(further).collect();
                    LogicalPlan::Projection(Projection::try_new(columns, input)?)
                }
                LogicalPlan::SubqueryAlias(it) => {
                    LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(input, it.alias.clone())?)
                }
                LogicalPlan::Filter(it) => {
                    LogicalPlan::Filter(Filter::try_new(replaced(&it.predicate), input)?)
                }
                LogicalPlan::Join(it) => {
                    let mut sides = [it.left.clone(), it.right.clone()];
                    sides[side] = input;
                    let join = Join { filter: it.filter.as_ref().map(replaced), ..it.clone() };
                    LogicalPlan::Join(with_sides(&join, sides)?)
                }
                _ => return Err(internal_datafusion_err!("a path has no such node")),
            };
        }
        Ok(plan)
    }
}

/// The same join of other sides.
pub(super) fn with_sides(join: &Join, [left, right]: [Arc<LogicalPlan>; 2]) -> Result<Join> {
    let Join { on, filter, join_type, join_constraint, null_equality, null_aware, .. } =
        join.clone();
    Join::try_new(left, right, on, filter, join_type, join_constraint, null_equality, null_aware)
}

/// For a foreign column of a [traced](Path::traced) expression: the level of its join, and its position in the other side.
pub(crate) fn origin_of(column: &Column) -> Option<(usize, usize)> {
    let (level, at) = column.name.strip_prefix(FOREIGN)?.split_once(' ')?;
    Some((level.parse().ok()?, at.parse().ok()?))
}

/// Whether a [traced](Path::traced) expression reads another side of a join.
pub(crate) fn is_foreign(expr: &Expr) -> bool {
    expr.column_refs().into_iter().any(|column| origin_of(column).is_some())
}

fn has_subquery(expr: &Expr) -> bool {
    use Expr::{Exists, InSubquery, ScalarSubquery, SetComparison};
    let is_one = |it: &Expr| {
        Ok(matches!(it, Exists(_) | InSubquery(_) | ScalarSubquery(_) | SetComparison(_)))
    };
    expr.exists(is_one).unwrap_or(true)
}

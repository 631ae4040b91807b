//! Finds the aggregates that the store can work out by itself, from its summaries if it has them.
//!
//! One qualifies if it reads a scan whose predicates fit the filter or can be checked on groups
//! ([`residual`]), its keys are tags and at most one [`grid`] of time, and its [`functions`] can be
//! had from the store's measures. It then reads a scan of the groups in place of the rows. Mostly that
//! leaves it nothing to do, and it becomes a projection. A window that only picks the [`latest`] rows
//! reads such a scan too.

mod functions;
mod grid;
mod inline;
mod latest;
mod residual;

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Projection, TableScan,
};
use trefoil_model::{Grouping, Measure, Table, TimeRange, WHOLE_NUMBER};

use super::table::{GroupedTable, UserTable};
use grid::Time;

/// The same plan, with each such aggregate left to the store if `admits` its scan.
pub(crate) fn rewrite(
    plan: LogicalPlan,
    admits: impl Fn(&UserTable, &TableScan, &Grouping) -> bool,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_up(|node| {
        if let LogicalPlan::Aggregate(aggregate) = &node
            && let Some(scan) = inline::scan_under(&aggregate.input)
            && let Some(table) = UserTable::of(scan)
            && let Some(found) = Found::in_aggregate(aggregate, table)
            && admits(table, scan, &found.request.grouping)
        {
            return found.plan(aggregate, table, scan).map(Transformed::yes);
        }
        if let LogicalPlan::Filter(filter) = &node
            && let Some((scan, request, columns)) = latest::find(filter)
            && let Some(table) = UserTable::of(scan)
            && admits(table, scan, &request.grouping)
        {
            let (input, schema) = (request.scan(table, scan)?, scan.projected_schema.clone());
            let rows = Projection::try_new_with_schema(named(columns, &schema), input, schema)?;
            return node.transform_up(|below| match below {
                LogicalPlan::TableScan(_) => {
                    Ok(Transformed::yes(LogicalPlan::Projection(rows.clone())))
                }
                other => Ok(Transformed::no(other)),
            });
        }
        Ok(Transformed::no(node))
    })
}

/// Whether a grouping that was found here is right for rows of these times.
pub(crate) fn holds_for(grouping: &Grouping, times: TimeRange) -> bool {
    grouping.grid.is_none() || times.is_empty() || times.intersect(grid::TIMES) == times
}

/// What the store is asked for. Its buckets and tags have the names of the table's own columns.
#[derive(Clone)]
struct Request<'a> {
    table: &'a Table,
    grouping: Grouping,
    /// What each group of the answer must pass.
    checks: Vec<Expr>,
}

impl<'a> Request<'a> {
    fn new(table: &'a Table) -> Self {
        Self { table, grouping: Grouping::default(), checks: Vec::new() }
    }

    fn column(&self, expr: &Expr) -> Option<usize> {
        self.table.column(&expr.try_as_col()?.name)
    }

    fn tag(&self, expr: &Expr) -> Option<usize> {
        self.column(expr).filter(|column| self.table.tags.contains(column))
    }

    fn group_by(&mut self, tag: usize) {
        position_in(&mut self.grouping.tags, tag);
    }

    /// Asks for a measure, and returns its column.
    fn measure(&mut self, measure: Measure) -> Expr {
        Column::from_name(measure_name(position_in(&mut self.grouping.measures, measure))).into()
    }

    /// A scan of the answer, to stand in for one of the rows.
    fn scan(self, rows: &UserTable, scan: &TableScan) -> Result<Arc<LogicalPlan>> {
        let schema = Arc::new(self.schema(&scan.source.schema()));
        let groups = GroupedTable { rows: rows.clone(), grouping: Arc::new(self.grouping), schema };
        let source = provider_as_source(Arc::new(groups));
        let mut plan = LogicalPlanBuilder::scan(scan.table_name.clone(), source, None)?;
        if let Some(check) = conjunction(self.checks) {
            plan = plan.filter(check)?;
        }
        plan.build().map(Arc::new)
    }

    /// The columns of the answer, given those of the rows.
    fn schema(&self, rows: &Schema) -> Schema {
        let Grouping { grid, tags, measures } = &self.grouping;
        let time = grid.map(|_| self.table.time);
        let keys = time.iter().chain(tags).map(|&column| rows.field(column).clone());
        let measures = measures.iter().enumerate().map(|(at, &measure)| {
            let of = |column: usize| rows.field(column).data_type().clone();
            let ty = match measure {
                Measure::Rows | Measure::Count(_) => {
                    return Field::new(measure_name(at), DataType::Int64, false);
                }
                Measure::Sum(column) if of(column) == DataType::Int64 => WHOLE_NUMBER,
                Measure::Sum(column) if of(column).is_integer() => DataType::Int64,
                Measure::Sum(_) | Measure::Mean(_) => DataType::Float64,
                Measure::Min(column) | Measure::Max(column) | Measure::Last(column) => of(column),
                Measure::LastTime(_) => of(self.table.time),
            };
            Field::new(measure_name(at), ty, true)
        });
        Schema::new(keys.chain(measures).collect::<Vec<_>>())
    }
}

/// An aggregate, in terms of the answer to a request.
struct Found<'a> {
    request: Request<'a>,
    keys: Vec<Expr>,
    /// Either all are columns, or all are still aggregate functions.
    functions: Vec<Expr>,
}

impl<'a> Found<'a> {
    fn in_aggregate(aggregate: &Aggregate, source: &'a UserTable) -> Option<Self> {
        let table = &*source.entry.table;
        let time = Time { name: &table.columns[table.time].name, zone: &source.zone };
        let mut request = Request::new(table);
        let mut keys = inline::all(&aggregate.group_expr, &aggregate.input)?;
        for (key, written) in keys.iter_mut().zip(&aggregate.group_expr) {
            if let Some(tag) = request.tag(key) {
                request.group_by(tag);
                continue;
            }
            let grid = time.grid(key)?;
            if *request.grouping.grid.get_or_insert(grid) != grid {
                return None;
            }
            // The start of a bucket's start is that start.
            if time.start(key).is_some()
                && written.get_type(aggregate.input.schema()).ok()? == time.ty()
            {
                *key = Column::from_name(time.name).into();
            }
        }
        let calls = inline::all(&aggregate.aggr_expr, &aggregate.input)?;
        let (request, functions) = functions::translate(request, &calls)?;
        Some(Self { request: residual::absorb(request, source.residual())?, keys, functions })
    }

    fn plan(
        self,
        aggregate: &Aggregate,
        rows: &UserTable,
        scan: &TableScan,
    ) -> Result<LogicalPlan> {
        let Self { request, keys, functions } = self;
        let regroups = matches!(functions.first(), Some(Expr::AggregateFunction(_)));
        let (input, schema) = (request.scan(rows, scan)?, aggregate.schema.clone());
        let key_count = keys.len();
        let mut exprs = named([keys, functions].concat(), &schema);
        Ok(if regroups {
            let functions = exprs.split_off(key_count);
            LogicalPlan::Aggregate(Aggregate::try_new_with_schema(input, exprs, functions, schema)?)
        } else {
            LogicalPlan::Projection(Projection::try_new_with_schema(exprs, input, schema)?)
        })
    }
}

/// Expressions, under the names of a schema's columns.
fn named(exprs: Vec<Expr>, schema: &DFSchema) -> Vec<Expr> {
    let pairs = exprs.into_iter().zip(schema.iter());
    pairs.map(|(expr, (table, field))| expr.alias_qualified(table.cloned(), field.name())).collect()
}

/// It starts with an invisible character, as no column of a table would.
fn measure_name(at: usize) -> String {
    format!("\u{2063}measure {at}")
}

/// Where an item is in a list, to which it is added if it is missing.
fn position_in<T: PartialEq>(list: &mut Vec<T>, item: T) -> usize {
    list.iter().position(|known| *known == item).unwrap_or_else(|| {
        list.push(item);
        list.len() - 1
    })
}

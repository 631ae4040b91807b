//! Finds the aggregates that the store can work out by itself, from its summaries if it has them.
//!
//! One qualifies if it reads a scan whose predicates all fit the filter, its keys are tags and at
//! most one [`grid`](super::grid) of time, and each of its functions is a [`Measure`]. It is replaced by a scan of
//! the groups, under a projection that gives them its own columns. `count(DISTINCT tag)` and the like
//! stay as they are, but read each combination of tags once instead of once for each row.

use std::cell::Cell;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{
    Aggregate, Cast, Expr, LogicalPlan, LogicalPlanBuilder, Projection, TableScan,
};
use trefoil_model::{ColumnRole, Grouping, Measure, Table, TimeRange};

use super::grid::{self, Time};
use super::table::{GroupedTable, UserTable};

/// Each subquery that uses a column twice doubles an expression. Those that qualify are small.
const MAX_INLINING_STEPS: usize = 32;

/// The same plan, with each such aggregate left to the store if `admits` its scan.
pub(crate) fn rewrite(
    plan: LogicalPlan,
    admits: impl Fn(&UserTable, &TableScan, &Grouping) -> bool,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_up(|node| {
        let LogicalPlan::Aggregate(aggregate) = &node else { return Ok(Transformed::no(node)) };
        let Some(scan) = scan_under(&aggregate.input) else { return Ok(Transformed::no(node)) };
        let found = UserTable::of(scan).and_then(|table| Some((table, find(aggregate, table)?)));
        match found {
            Some((table, found)) if admits(table, scan, &found.grouping) => {
                found.plan(aggregate, table, scan).map(Transformed::yes)
            }
            _ => Ok(Transformed::no(node)),
        }
    })
}

/// Whether a grouping that was found here is right for rows of these times.
pub(crate) fn holds_for(grouping: &Grouping, times: TimeRange) -> bool {
    grouping.grid.is_none() || times.is_empty() || times.intersect(grid::TIMES) == times
}

/// An aggregate in terms of a grouping's columns, which have the names of the table's time and tags.
struct Found {
    grouping: Grouping,
    keys: Vec<Expr>,
    functions: Vec<Expr>,
    /// Whether those are still aggregate functions, and not the columns of measures.
    regroups: bool,
    /// The type of each measure.
    types: Vec<DataType>,
}

fn find(aggregate: &Aggregate, source: &UserTable) -> Option<Found> {
    let table = &*source.entry.table;
    let time = Time { name: &table.columns[table.time].name, zone: &source.zone };
    let inlined = |exprs: &[Expr]| -> Option<Vec<Expr>> {
        exprs
            .iter()
            .map(|expr| inline(expr.clone(), &aggregate.input, &Cell::new(MAX_INLINING_STEPS)))
            .collect()
    };
    let (keys, mut functions) = (inlined(&aggregate.group_expr)?, inlined(&aggregate.aggr_expr)?);
    let mut grouping = Grouping { tags: Vec::new(), grid: None, measures: Vec::new() };
    for key in &keys {
        if let Some(tag) = tag(key, table) {
            position_in(&mut grouping.tags, tag);
        } else {
            let grid = time.grid(key)?;
            if *grouping.grid.get_or_insert(grid) != grid {
                return None;
            }
        }
    }

    let calls = functions.iter().map(plain_call).collect::<Option<Vec<_>>>()?;
    let counted: Option<Vec<_>> = calls.iter().map(|call| distinct_tag(call, table)).collect();
    if let Some(tags) = counted.filter(|tags| !tags.is_empty()) {
        tags.into_iter().for_each(|tag| _ = position_in(&mut grouping.tags, tag));
        return Some(Found { grouping, keys, functions, regroups: true, types: Vec::new() });
    }
    let measures = calls.iter().map(|call| measure(call, table)).collect::<Option<Vec<_>>>()?;
    let (mut types, fields) = (Vec::new(), &aggregate.schema.fields()[keys.len()..]);
    for ((function, measure), field) in functions.iter_mut().zip(measures).zip(fields) {
        let at = position_in(&mut grouping.measures, measure);
        types.extend((at == types.len()).then(|| field.data_type().clone()));
        *function = Column::from_name(measure_name(at)).into();
    }
    Some(Found { grouping, keys, functions, regroups: false, types })
}

impl Found {
    fn plan(
        self,
        aggregate: &Aggregate,
        rows: &UserTable,
        scan: &TableScan,
    ) -> Result<LogicalPlan> {
        let (Self { grouping, keys, functions, regroups, types }, all) =
            (self, scan.source.schema());
        let time = grouping.grid.map(|_| rows.entry.table.time);
        let columns = time.iter().chain(&grouping.tags).map(|&at| all.field(at).clone());
        let measures =
            types.into_iter().zip(&grouping.measures).enumerate().map(|(at, (ty, measure))| {
                Field::new(
                    measure_name(at),
                    ty,
                    !matches!(measure, Measure::Rows | Measure::Count(_)),
                )
            });
        let schema = Arc::new(Schema::new(columns.chain(measures).collect::<Vec<_>>()));
        let groups = GroupedTable { rows: rows.clone(), grouping: Arc::new(grouping), schema };
        let source = provider_as_source(Arc::new(groups));
        let input =
            Arc::new(LogicalPlanBuilder::scan(scan.table_name.clone(), source, None)?.build()?);

        let (key_count, schema) = (keys.len(), aggregate.schema.clone());
        let named = keys.into_iter().chain(functions).zip(schema.iter());
        let mut exprs: Vec<Expr> = named
            .map(|(expr, (qualifier, field))| {
                expr.alias_qualified(qualifier.cloned(), field.name())
            })
            .collect();
        Ok(if regroups {
            let functions = exprs.split_off(key_count);
            LogicalPlan::Aggregate(Aggregate::try_new_with_schema(input, exprs, functions, schema)?)
        } else {
            LogicalPlan::Projection(Projection::try_new_with_schema(exprs, input, schema)?)
        })
    }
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

/// The scan of which `plan` has one row for each row.
fn scan_under(plan: &LogicalPlan) -> Option<&TableScan> {
    match plan {
        LogicalPlan::TableScan(scan) if scan.fetch.is_none() => Some(scan),
        LogicalPlan::Projection(projection) => scan_under(&projection.input),
        LogicalPlan::SubqueryAlias(alias) => scan_under(&alias.input),
        _ => None,
    }
}

/// An expression over the columns of `plan`, in terms of those of the scan under it.
fn inline(expr: Expr, plan: &LogicalPlan, steps_left: &Cell<usize>) -> Option<Expr> {
    let source = |column: &Column| {
        steps_left.set(steps_left.get().checked_sub(1)?);
        let at = plan.schema().maybe_index_of_column(column)?;
        match plan {
            LogicalPlan::Projection(projection) => {
                inline(projection.expr[at].clone(), &projection.input, steps_left)
            }
            LogicalPlan::SubqueryAlias(alias) => inline(
                Column::from(alias.input.schema().qualified_field(at)).into(),
                &alias.input,
                steps_left,
            ),
            _ => Some(Column::from_name(&column.name).into()),
        }
    };
    let mut is_whole = true;
    let inlined = expr.transform_up(|expr| {
        Ok(Transformed::yes(match expr {
            Expr::Alias(alias) => *alias.expr,
            Expr::Column(column) => source(&column).unwrap_or_else(|| {
                is_whole = false;
                column.into()
            }),
            other => other,
        }))
    });
    inlined.ok().filter(|_| is_whole).map(|inlined| inlined.data)
}

fn column(expr: &Expr, table: &Table) -> Option<usize> {
    table.column(&expr.try_as_col()?.name)
}

fn tag(expr: &Expr, table: &Table) -> Option<usize> {
    column(expr, table).filter(|column| table.tags.contains(column))
}

/// A call that sees all of its group's rows, in no particular order.
fn plain_call(expr: &Expr) -> Option<&AggregateFunction> {
    let Expr::AggregateFunction(call) = expr else { return None };
    let params = &call.params;
    (params.filter.is_none() && params.order_by.is_empty() && params.null_treatment.is_none())
        .then_some(call)
}

/// The tag that a call takes, if it cannot tell how many rows have each of its values.
fn distinct_tag(call: &AggregateFunction, table: &Table) -> Option<usize> {
    let [argument] = &call.params.args[..] else { return None };
    let ignores_repeats = match call.func.name() {
        "count" => call.params.distinct,
        name => ["min", "max"].contains(&name),
    };
    tag(argument, table).filter(|_| ignores_repeats)
}

fn measure(call: &AggregateFunction, table: &Table) -> Option<Measure> {
    let number = |expr| {
        let is_number = |&column: &usize| table.columns[column].ty.arrow().is_numeric();
        column(expr, table).filter(|column| table.values.contains(column)).filter(is_number)
    };
    // Sums are of the widest type of their kind, which changes no value.
    let widened = |expr| match expr {
        &Expr::Cast(Cast { ref expr, ref field }) => number(expr).filter(|&column| {
            let is_float = table.columns[column].ty.arrow().is_floating();
            *field.data_type() == if is_float { DataType::Float64 } else { DataType::Int64 }
        }),
        other => number(other),
    };
    if call.params.distinct {
        return None;
    }
    Some(match (call.func.name(), &call.params.args[..]) {
        ("count", [Expr::Literal(value, _)]) if !value.is_null() => Measure::Rows,
        ("count", [argument]) => match table.role(column(argument, table)?) {
            ColumnRole::Value(_) => Measure::Count(number(argument)?),
            ColumnRole::Time | ColumnRole::Tag(_) => Measure::Rows,
        },
        ("sum", [argument]) => Measure::Sum(widened(argument)?),
        ("avg", [argument]) => Measure::Mean(widened(argument)?),
        ("min", [argument]) => Measure::Min(number(argument)?),
        ("max", [argument]) => Measure::Max(number(argument)?),
        ("last", [argument, time]) if column(time, table) == Some(table.time) => {
            Measure::Last(number(argument)?)
        }
        _ => return None,
    })
}

//! Finds an aggregate over joined rows that the store can begin before they are joined. This is known as eager aggregation.
//!
//! The rows of the largest scan are grouped by all that the joins, the filters and the keys above read of them: mostly some tags and
//! a bucket of time. The rows of one such group would all meet the same fate. So one row stands for them, with the tags of
//! one of their series and the start of their bucket, and carries their count and the parts of the [`calls`]. The joins stay as
//! they are, whatever their kind and however many matches they find, and the aggregate above puts the parts together.

mod calls;

use std::collections::BTreeSet;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, LogicalPlanBuilder, Projection, lit};
use trefoil_dialect::{MIN, SPAN, called};
use trefoil_scan::states::ZoneStates;

use super::grid::Time;
use super::{Found, Request, Written, calendar, named, position_in};
use crate::joins::path::{Path, is_foreign};
use crate::table::UserTable;
use calls::{Calls, Divided};

/// Such an aggregate, in terms of the answer to a request.
pub(super) struct Early<'a> {
    pub path: Path<'a>,
    /// Its functions are the parts.
    pub found: Found<'a>,
    calls: Vec<Divided>,
    /// The value column that some keys read, and the part that has one row's value of it.
    sample: Option<(String, usize)>,
    /// The part that counts the rows, if there is a group even of none.
    count: Option<usize>,
    /// The key that finds the start of a row's span. No row's time stands for it, so its column is passed up like a part.
    span: Option<usize>,
}

/// What the scan's rows must agree in, to be one group.
struct Keys<'a> {
    request: Request<'a>,
    all: Vec<Expr>,
    /// The one value column that they may read, since a row's value of it must stand for the group.
    value: Option<usize>,
}

/// Whether an expression finds the start of a row's span.
fn is_span(expr: &Expr) -> bool {
    called(expr).is_some_and(|it| it.0 == SPAN.name())
}

impl Keys<'_> {
    /// Adds what makes a traced expression the same throughout a group. That `is_key` if rows are matched or grouped by it.
    fn add(&mut self, expr: &Expr, is_key: bool) -> Option<()> {
        let mut is_whole = true;
        let walk = expr.apply(|part| {
            if !part.any_column_refs() || self.take(part, is_key && std::ptr::eq(part, expr)) {
                return Ok(TreeNodeRecursion::Jump);
            }
            is_whole &= part.try_as_col().is_none() || is_foreign(part);
            Ok(TreeNodeRecursion::Continue)
        });
        (walk.is_ok() && is_whole).then_some(())
    }

    /// Makes an expression one of the keys, if it is likely to leave far fewer groups than rows.
    fn take(&mut self, expr: &Expr, is_key: bool) -> bool {
        let Request { table, states, .. } = self.request;
        let time = Time { name: &table.columns[table.time].name, zone: &states.zone };
        if is_foreign(expr) || matches!(expr, Expr::AggregateFunction(_)) {
            return false;
        }
        if is_span(expr) {
            // Only one key's column can be passed up.
            if self.all.iter().any(|it| is_span(it) && it != expr) {
                return false;
            }
        } else if self.request.only_tags(expr).is_none()
            && calendar::grid_beneath(&time, expr).is_none()
        {
            let [column] = Vec::from_iter(expr.column_refs())[..] else { return false };
            let value = table.column(&column.name).filter(|it| table.values.contains(it));
            let is_coarse = is_key || self.request.type_of(expr) == Some(DataType::Boolean);
            if value.is_none() || !is_coarse || self.value.is_some_and(|it| Some(it) != value) {
                return false;
            }
            self.value = value;
        }
        position_in(&mut self.all, expr.clone());
        true
    }
}

impl<'a> Early<'a> {
    pub fn find(aggregate: &'a Aggregate, states: &'a ZoneStates) -> Option<Self> {
        let path = Path::to_largest(&aggregate.input)?;
        let request = Request::new(path.table, path.scan, states)?;
        let mut divider = Calls::new(&path, aggregate.input.schema());
        let calls = aggregate.aggr_expr.iter().map(|call| divider.divide(call));
        let calls: Vec<_> = calls.collect::<Option<_>>()?;
        // Where the joins have all become lookups, the store can mostly do the whole of it.
        (path.joins().next().is_some() || divider.spares_formulas).then_some(())?;

        let mut keys = Keys { request, all: Vec::new(), value: None };
        for key in grouping_set_to_exprlist(&aggregate.group_expr).ok()? {
            keys.add(&path.traced(key, 0)?, true)?;
        }
        divider.read_above.iter().try_for_each(|it| keys.add(&path.traced(it, 0)?, false))?;
        for (level, &(node, side)) in path.nodes.iter().enumerate() {
            let condition = match node {
                LogicalPlan::Filter(filter) => Some(&filter.predicate),
                LogicalPlan::Join(join) => {
                    for (left, right) in &join.on {
                        keys.add(&path.traced([left, right][side], level)?, true)?;
                    }
                    join.filter.as_ref()
                }
                _ => None,
            };
            condition.into_iter().try_for_each(|it| keys.add(&path.traced(it, level)?, false))?;
        }

        let sample = keys.value.map(|at| {
            let name = &keys.request.table.columns[at].name;
            (name.clone(), divider.part(MIN.call(vec![Column::from_name(name).into()])))
        });
        let count = keys.all.is_empty().then(|| divider.count());
        let span = keys.all.iter().position(is_span);
        let found =
            Found::of(Written { scan: path.scan, keys: keys.all, calls: divider.parts }, states)?;
        (!found.regroups()).then_some(Self { path, found, calls, sample, count, span })
    }

    pub fn plan(self, aggregate: &Aggregate, rows: &UserTable) -> Result<LogicalPlan> {
        let Self { path, found, calls, sample, count, span } = self;
        let Found { request, schema, keys, mut functions } = found;
        functions.extend(span.map(|at| keys[at].clone()));
        let names = Vec::from_iter((0..functions.len()).map(calls::part_name));
        let passed_up = |expr: &Expr| {
            names.last().filter(|_| is_span(expr)).map(|name| Column::from_name(name).into())
        };
        let groups = |wanted: BTreeSet<Column>| {
            let mut groups = LogicalPlanBuilder::from(request.scan(schema, rows, path.scan)?);
            if let Some(count) = count {
                groups = groups.filter(functions[count].clone().gt(lit(0i64)))?;
            }
            let standing_for = |column: Column| {
                let value = match &sample {
                    Some((name, at)) if *name == column.name => functions[*at].clone(),
                    _ => Column::from_name(&column.name).into(),
                };
                value.alias_qualified(Some(path.scan.table_name.clone()), column.name)
            };
            let parts = functions.iter().zip(&names).map(|(it, name)| it.clone().alias(name));
            let columns = wanted.into_iter().map(standing_for).chain(parts).collect();
            Projection::try_new(columns, groups.build()?.into()).map(LogicalPlan::Projection)
        };
        let above = aggregate.group_expr.iter().chain(calls.iter().map(|it| &it.above));
        let input = path.rebuilt(
            above.flat_map(Expr::column_refs).cloned().collect(),
            &names,
            passed_up,
            groups,
        )?;

        let name = |at: usize| format!("\u{2063}whole {at}");
        let wholes = calls.iter().enumerate().map(|(at, it)| it.above.clone().alias(name(at)));
        let whole =
            Aggregate::try_new(input.into(), aggregate.group_expr.clone(), wholes.collect())?;
        let mut columns = Vec::from_iter(whole.schema.columns().into_iter().map(Expr::from));
        for (column, call) in columns.iter_mut().rev().zip(calls.iter().rev()) {
            *column = call.finished(std::mem::take(column));
        }
        let (input, schema) = (LogicalPlan::Aggregate(whole).into(), aggregate.schema.clone());
        Projection::try_new_with_schema(named(columns, &schema), input, schema)
            .map(LogicalPlan::Projection)
    }
}

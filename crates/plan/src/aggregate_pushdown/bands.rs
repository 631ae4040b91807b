//! Finds an aggregate over rows that are joined to a short list by any condition but equality, such as
//! a count of the readings in each band of values.
//!
//! Each of the list's rows becomes a `FILTER`, so the store works out one aggregate of the table alone,
//! with a set of measures for each. Those sets are then turned into rows again.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::{Column, DFSchema, JoinType, Result, ScalarValue};
use datafusion::functions_aggregate::count::count;
use datafusion::logical_expr::{
    Aggregate, Case, Expr, LogicalPlan, LogicalPlanBuilder, Projection, TableScan, Values, lit,
};
use trefoil_dialect::fill::Filler;
use trefoil_scan::states::ZoneStates;

use super::inline::with_columns;
use super::{Found, Written, inline, named};
use crate::table::UserTable;

/// Each row of the list has its own condition worked out for every row of the table.
const MAX_ROWS: usize = 16;
/// The position of a row in the list. It starts with an invisible character, as no table's column would.
const BAND: &str = "\u{2063}band";

/// Such an aggregate, in terms of the answer to a request.
pub(super) struct Banded<'a> {
    pub scan: &'a TableScan,
    /// Its keys are those of the table. For each band, its functions are a count and then the calls.
    pub found: Found<'a>,
    /// For each key that is of the list, its value in each band.
    keys: Vec<Option<Vec<Expr>>>,
    bands: usize,
}

/// The two sides of the join.
struct Sides<'a> {
    rows: &'a LogicalPlan,
    list: &'a LogicalPlan,
    values: &'a Values,
}

impl Sides<'_> {
    /// An expression over the join's columns, in terms of the table's, for one row of the list.
    fn for_band(&self, expr: &Expr, band: usize) -> Option<Expr> {
        let in_list = |column: &Column| {
            let at = self.values.schema.index_of_column_by_name(None, &column.name)?;
            Some(self.values.values[band][at].clone().unalias())
        };
        let definition = |column: &Column| {
            let own = |side| inline::all(&[column_named(side, &column.name)?], side)?.pop();
            match (own(self.rows), own(self.list)) {
                (Some(of_rows), None) => Some(of_rows),
                (None, Some(of_list)) => with_columns(of_list, in_list),
                _ => None,
            }
        };
        Filler::new(&|_| None).expr(with_columns(expr.clone(), definition)?).ok()
    }
}

/// The only column of a plan that has this name.
fn column_named(plan: &LogicalPlan, name: &str) -> Option<Expr> {
    let [column] = &plan.schema().columns_with_unqualified_name(name)[..] else { return None };
    Some(column.clone().into())
}

impl<'a> Banded<'a> {
    pub fn find(aggregate: &'a Aggregate, states: &'a ZoneStates) -> Option<Self> {
        let both = inline::source(&aggregate.input);
        let LogicalPlan::Join(join) = both else { return None };
        (join.join_type == JoinType::Inner && join.on.is_empty()).then_some(())?;
        let sides = [(&join.left, &join.right), (&join.right, &join.left)];
        let sides = sides.into_iter().find_map(|(rows, list)| match inline::source(list) {
            LogicalPlan::Values(values) => Some(Sides { rows, list, values }),
            _ => None,
        })?;
        let (scan, bands) = (inline::scan_under(sides.rows)?, sides.values.values.len());
        (1..=MAX_ROWS).contains(&bands).then_some(())?;
        let each = |expr: &Expr| {
            Option::<Vec<_>>::from_iter((0..bands).map(|it| sides.for_band(expr, it)))
        };

        let (mut keys, mut own_keys) = (Vec::new(), Vec::new());
        for key in inline::all(&aggregate.group_expr, &aggregate.input)? {
            let values = each(&key).filter(|_| !matches!(key, Expr::GroupingSet(_)))?;
            if values.iter().all(|it| it.as_literal().is_some()) {
                keys.push(Some(values));
            } else {
                values.iter().all(|it| *it == values[0] && it.any_column_refs()).then_some(())?;
                own_keys.push(values[0].clone());
                keys.push(None);
            }
        }
        // Without keys there is a group even if no band has rows.
        (!keys.is_empty()).then_some(())?;
        // Bands that had the same keys would be one group.
        let of_band = |band: usize| Vec::from_iter(keys.iter().flatten().map(|it| &it[band]));
        ((0..bands).map(of_band).collect::<HashSet<_>>().len() == bands).then_some(())?;

        let condition = inline::all(&[join.filter.clone()?], both)?.pop()?;
        let written =
            [vec![count(lit(1i64))], inline::all(&aggregate.aggr_expr, &aggregate.input)?];
        let mut calls = Vec::new();
        for (band, condition) in each(&condition)?.into_iter().enumerate() {
            for call in written.iter().flatten() {
                let Expr::AggregateFunction(mut call) = sides.for_band(call, band)? else {
                    return None;
                };
                // A condition of the call's own might fail on rows that are not in the band.
                call.params.filter.is_none().then_some(())?;
                call.params.filter = Some(condition.clone().into());
                calls.push(Expr::AggregateFunction(call));
            }
        }
        let found = Found::of(Written { scan, keys: own_keys, calls }, states)?;
        (!found.regroups()).then_some(Self { scan, found, keys, bands })
    }

    pub fn plan(self, aggregate: &Aggregate, rows: &UserTable) -> Result<LogicalPlan> {
        let Self { scan, found: Found { request, schema, keys: own_keys, functions }, keys, bands } =
            self;
        let number = |band: usize| lit(ScalarValue::Int32(Some(band as i32)));
        let choice = |mut values: Vec<Expr>| {
            let last = values.pop().unwrap_or_default();
            let branch = |(band, it): (usize, Expr)| (number(band).into(), it.into());
            let branches = Vec::from_iter(values.into_iter().enumerate().map(branch));
            let band = Box::new(Column::from_name(BAND).into());
            match branches.is_empty() {
                true => last,
                false => Expr::Case(Case::new(Some(band), branches, Some(last.into()))),
            }
        };
        let width = functions.len() / bands;
        let mut calls =
            (0..width).map(|at| choice(functions[at..].iter().step_by(width).cloned().collect()));
        let has_rows = calls.next().unwrap_or_default().gt(lit(0i64));
        let mut own_keys = own_keys.into_iter();
        let keys = keys.into_iter().filter_map(|it| it.map(choice).or_else(|| own_keys.next()));
        let columns = named(keys.chain(calls).collect(), &aggregate.schema);

        let numbers =
            DFSchema::try_from(Schema::new(vec![Field::new(BAND, DataType::Int32, false)]))?;
        let values = (0..bands).map(|band| vec![number(band)]).collect();
        let list = LogicalPlan::Values(Values { schema: Arc::new(numbers), values });
        let groups = LogicalPlanBuilder::from(request.scan(schema, rows, scan)?);
        let groups = groups.cross_join(list)?.filter(has_rows)?.build()?;
        Projection::try_new_with_schema(columns, groups.into(), aggregate.schema.clone())
            .map(LogicalPlan::Projection)
    }
}

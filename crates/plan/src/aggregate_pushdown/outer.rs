//! Finds an aggregate over the groups of a chart, such as the sum over turbines of their means.
//!
//! The inner aggregate's answer is taken for a table that has the same time and tags, and a column for
//! each measure. The outer one is then taken apart just as an aggregate over rows is.

use std::sync::Arc;

use arrow::datatypes::Schema;
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, TableScan};
use trefoil_model::{ColumnType, Outer};
use trefoil_scan::states::ZoneStates;

use super::{Found, Request, Written, conditions, functions, inline, keys};

/// If the store can work out both an aggregate and the one beneath it: their scan, and the upper one in
/// terms of the answer.
pub(super) fn find<'a>(
    upper: &'a Aggregate,
    states: &'a ZoneStates,
) -> Option<(&'a TableScan, Found<'a>)> {
    let (mut having, mut below) = (Vec::new(), &*upper.input);
    let (mut keys, mut calls) = (upper.group_expr.clone(), upper.aggr_expr.clone());
    let lower = loop {
        for exprs in [&mut having, &mut keys, &mut calls] {
            *exprs = inline::all(exprs, below)?;
        }
        match inline::source(below) {
            LogicalPlan::Filter(filter) => {
                having.extend(split_conjunction_owned(filter.predicate.clone()));
                below = &filter.input;
            }
            LogicalPlan::Aggregate(lower) => break lower,
            _ => return None,
        }
    };
    let written = Written::as_one(lower)?;
    // As they were written, the keys show their grid, and give the same for a bucket's start.
    let (scan, inner_keys) = (written.scan, written.keys.clone());
    let inner = Found::of(written, states).filter(|it| !it.regroups())?;
    let outputs = [inner_keys, inner.functions].concat();
    let [having, keys, calls] = [having, keys, calls].map(|it| in_terms_of(it, lower, &outputs));
    let mut request = inner.request;
    let types = request.grouping.measures.iter().map(|&it| column_type(&request.result_of(it)));
    let mut outer = Outer { types: types.collect::<Option<_>>()?, ..Outer::default() };
    let table = outer.table(request.table);
    let measures = table.arrow_schema().fields()[request.table.columns.len()..].to_vec();
    let fields = [request.rows.fields().to_vec(), measures].concat();
    let mut second = Request {
        source: request.source,
        table: &table,
        rows: DFSchema::try_from(Schema::new(fields)).ok()?.into(),
        states,
        grouping: Default::default(),
        types: Vec::new(),
        row_bytes: 0,
        is_outer: true,
    };
    second.grouping.condition = conditions::of(&mut second, &having?)?;
    let keys = keys::translate(&mut second, keys?)?;
    let (second, functions) = functions::translate(second, &calls?)?;
    let schema = second.schema();
    outer.grouping = Arc::new(second.grouping);
    outer.fits(request.table, &request.grouping).then_some(())?;
    request.grouping.outer = Some(Arc::new(outer));
    Some((scan, Found { request, schema, keys, functions })).filter(|it| !it.1.regroups())
}

/// Expressions over an aggregate's columns, with each of those replaced by its own of `outputs`.
fn in_terms_of(exprs: Vec<Expr>, lower: &Aggregate, outputs: &[Expr]) -> Option<Vec<Expr>> {
    let output = |column: &Column| outputs.get(super::position_of(column, lower)?).cloned();
    exprs.into_iter().map(|expr| inline::with_columns(expr, output)).collect()
}

fn column_type(arrow: &arrow::datatypes::DataType) -> Option<ColumnType> {
    use ColumnType::{Boolean, Float32, Float64, Int16, Int32, Int64};
    [Float64, Float32, Int64, Int32, Int16, Boolean].into_iter().find(|it| it.arrow() == *arrow)
}

//! Lets `generate_series` and `range` take the times that queries have, for filling gaps.
//!
//! DataFusion's accept only nanoseconds, and only a step that is already an interval.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use datafusion::catalog::{TableFunction, TableFunctionArgs, TableFunctionImpl, TableProvider};
use datafusion::common::{Result, ScalarValue};
use datafusion::datasource::{ViewTable, provider_as_source};
use datafusion::logical_expr::{Expr, LogicalPlanBuilder, ScalarUDF, ident, lit};

use super::scalar::bucket::Bucket;
use super::times;

pub fn accept_any_time(functions: &mut HashMap<String, Arc<TableFunction>>) {
    for name in ["generate_series", "range"] {
        if let Some(function) = functions.get_mut(name) {
            let series = Series(Arc::clone(function));
            *function = Arc::new(TableFunction::new(name.into(), Arc::new(series)));
        }
    }
}

#[derive(Debug)]
struct Series(Arc<TableFunction>);

impl TableFunctionImpl for Series {
    fn call_with_args(&self, args: TableFunctionArgs) -> Result<Arc<dyn TableProvider>> {
        let mut exprs = args.exprs().to_vec();
        let zone = exprs.iter().find_map(|expr| match expr.as_literal()?.data_type() {
            DataType::Timestamp(_, zone) => Some(zone),
            _ => None,
        });
        if let Some(zone) = zone.clone() {
            let time = DataType::Timestamp(TimeUnit::Nanosecond, zone);
            let types = [time.clone(), time, DataType::Interval(IntervalUnit::MonthDayNano)];
            for (expr, data_type) in exprs.iter_mut().zip(&types) {
                if let Expr::Literal(value, _) = expr {
                    *expr = lit(times::read(value, data_type)
                        .as_ref()
                        .unwrap_or(value)
                        .cast_to(data_type)?);
                }
            }
        }
        let series = self
            .0
            .create_table_provider_with_args(TableFunctionArgs::new(&exprs, args.session()))?;
        if zone.is_some() { in_microseconds(series) } else { Ok(series) }
    }
}

/// The same times, in the unit of all others. Nanoseconds reach back only to 1677, and compare
/// wrongly with what lies before. A mere cast would be optimised away, so they are binned.
fn in_microseconds(series: Arc<dyn TableProvider>) -> Result<Arc<dyn TableProvider>> {
    let name = series.schema().field(0).name().clone();
    let width = lit(ScalarValue::new_interval_mdn(0, 0, 1000));
    let time = ScalarUDF::from(Bucket::date_bin()).call(vec![width, ident(&name)]).alias(name);
    let plan = LogicalPlanBuilder::scan("series", provider_as_source(series), None)?;
    Ok(Arc::new(ViewTable::new(plan.project([time])?.build()?, None)))
}

//! Turns a window function that reads its frame in order into an aggregate that does not.
//!
//! Given each row's position, the last value of a frame is `last(value, position)`, in whatever
//! order the frame is read. A row is left out by making its position null.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, Result, ScalarValue, not_impl_err, plan_err};
use datafusion::functions::core::expr_fn::coalesce;
use datafusion::functions_nested::expr_fn::{array_element, array_to_string};
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    AggregateUDF, Expr, ExprSchemable, WindowFrameBound, cast, lit, when,
};

use super::expressions::constant;
use super::windows::rows;
use crate::aggregate::{FIRST, IN_ORDER, LAST};

/// The result of `call`. `compute` takes a call of an aggregate, and gives the column of results.
pub fn rewrite(
    mut call: WindowFunction,
    position: Expr,
    schema: &DFSchema,
    compute: impl FnOnce(WindowFunction) -> Expr,
) -> Result<Expr> {
    let name = call.fun.name().to_owned();
    let args = std::mem::take(&mut call.params.args);
    let Some(value) = args.first().cloned() else {
        return plan_err!("{name} takes a value to return");
    };
    if call.params.distinct {
        return not_impl_err!("{name} as a window function cannot be DISTINCT; use a subquery");
    }
    let value_type = value.get_type(schema)?;
    let skips_nulls = call.params.null_treatment.take() == Some(NullTreatment::IgnoreNulls);
    let not_null = (skips_nulls || name == "string_agg").then(|| value.clone().is_not_null());
    let position = cast(position, DataType::Int64);
    let position =
        match conjunction(call.params.filter.take().map(|f| *f).into_iter().chain(not_null)) {
            Some(wanted) => when(wanted, position).end()?,
            None => position,
        };
    let is_unknown =
        |part: &Expr| Ok(matches!(part, Expr::Placeholder(_) | Expr::ScalarSubquery(_)));
    let count = || match args.get(1).map(|n| constant(n)?.cast_to(&DataType::Int64).ok()) {
        // The binder has seen to a null. A plan with a number that is still unknown is only described.
        None | Some(Some(ScalarValue::Int64(None))) => Ok(1),
        _ if args[1].exists(is_unknown)? => Ok(1),
        Some(Some(ScalarValue::Int64(Some(n @ 1..)))) => Ok(n),
        _ => plan_err!("the second argument of {name} must be a positive constant here"),
    };

    let one = || ScalarValue::UInt64(Some(1));
    match name.as_str() {
        "lag" => call.params.window_frame = rows(None, Some(WindowFrameBound::Preceding(one()))),
        "lead" => call.params.window_frame = rows(Some(WindowFrameBound::Following(one())), None),
        _ => {}
    }
    let over_frame = |function: &Arc<AggregateUDF>, args| {
        call.fun = Arc::clone(function).into();
        call.params.args = args;
        compute(call)
    };
    let from_end = ["last_value", "lag"].contains(&name.as_str());
    let result = match name.as_str() {
        "array_agg" => over_frame(&IN_ORDER, vec![value, lit(i64::MAX), position]),
        "string_agg" => {
            let values = over_frame(&IN_ORDER, vec![value, lit(i64::MAX), position]);
            let delimiter = coalesce(vec![cast(args[1].clone(), DataType::Utf8), lit("")]);
            cast(array_to_string(values, delimiter), DataType::LargeUtf8)
        }
        _ => match count()? {
            1 => over_frame(if from_end { &LAST } else { &FIRST }, vec![value, position]),
            n => {
                let position = if from_end { -position } else { position };
                array_element(over_frame(&IN_ORDER, vec![value, lit(n), position]), lit(n))
            }
        },
    };
    // The third argument of `lag` and `lead` stands in when there are too few rows.
    Ok(match args.get(2) {
        Some(default) => coalesce(vec![result, cast(default.clone(), value_type)]),
        None => result,
    })
}

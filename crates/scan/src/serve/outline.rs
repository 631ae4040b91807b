//! Finding the formulas that the store can work out by itself, with vector instructions.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{Column, Literal};
use datafusion::physical_expr::{PhysicalExprRef, ScalarFunctionExpr};
use serde::Serialize;
use serde::de::DeserializeOwned;
use trefoil_exact::{Moments, Sketch};
use trefoil_store::{Arithmetic, Outline, Step};

/// The functions whose state is the moments of their argument.
const OF_MOMENTS: [&str; 4] = ["var_samp", "var_pop", "stddev", "stddev_pop"];
/// Those whose state is a sketch of it.
const OF_SKETCHES: [&str; 2] = ["approx_median", "approx_percentile_cont"];

/// For an expression, or a call with these arguments, that reads one column of doubles.
pub(super) fn of(
    call: Option<&AggregateFunctionExpr>,
    expressions: &[PhysicalExprRef],
) -> Option<Outline> {
    let (only, others) = expressions.split_first()?;
    // A percentile has its fraction, and is ordered by its argument.
    others.iter().all(|it| it == only || it.downcast_ref::<Literal>().is_some()).then_some(())?;
    match call {
        None => arithmetic(only).map(Outline::Value),
        Some(call) if OF_MOMENTS.contains(&call.fun().name()) && !call.is_distinct() => {
            arithmetic(only).map(Outline::Moments)
        }
        Some(call) if OF_SKETCHES.contains(&call.fun().name()) && !call.is_distinct() => {
            arithmetic(only).map(Outline::Sketch)
        }
        Some(call) if call.fun().name() == "trefoil_count_distinct" => Some(Outline::OfDifferent),
        Some(_) => None,
    }
}

/// A call's state without some of its rows, whose state is given too.
pub(super) fn without(call: &AggregateFunctionExpr, state: &[u8], some: &[u8]) -> Option<Vec<u8>> {
    fn by<T: Serialize + DeserializeOwned>(
        without: fn(T, &T) -> Option<T>,
        states: [&[u8]; 2],
    ) -> Option<Vec<u8>> {
        let [state, some] = states.map(|bytes| postcard::from_bytes::<T>(bytes).ok());
        postcard::to_stdvec(&without(state?, &some?)?).ok()
    }
    match call.fun().name() {
        _ if call.is_distinct() => None,
        name if OF_MOMENTS.contains(&name) => by(Moments::without, [state, some]),
        name if OF_SKETCHES.contains(&name) => by(Sketch::without, [state, some]),
        _ => None,
    }
}

fn arithmetic(expr: &PhysicalExprRef) -> Option<Arithmetic> {
    if expr.downcast_ref::<Column>().is_some() {
        return Some(Arithmetic::default());
    }
    let call = expr.downcast_ref::<ScalarFunctionExpr>()?;
    (*call.return_type() == DataType::Float64).then_some(())?;
    let constant = |expr: &PhysicalExprRef| match expr.downcast_ref::<Literal>()?.value() {
        ScalarValue::Float64(value) => *value,
        _ => None,
    };
    let (operand, steps) = match (call.name(), call.args()) {
        ("abs", [operand]) => (operand, vec![Step::Absolute]),
        ("subtract", [operand]) => (operand, vec![Step::Multiply(-1.0)]),
        ("subtract", [operand, it]) if let Some(it) = constant(it) => {
            (operand, vec![Step::Add(-it)])
        }
        ("subtract", [it, operand]) => {
            (operand, vec![Step::Multiply(-1.0), Step::Add(constant(it)?)])
        }
        ("divide", [operand, it]) => (operand, vec![Step::Divide(constant(it)?)]),
        (name, [first, second]) => {
            // Of two zeros, `greatest` and `least` take the first.
            let (operand, it) = match constant(second) {
                Some(it) => (first, it),
                None => (second, constant(first).filter(|&it| it != 0.0)?),
            };
            let step = match name {
                "add" => Step::Add(it),
                "multiply" => Step::Multiply(it),
                "greatest" => Step::AtLeast(it),
                "least" => Step::AtMost(it),
                _ => return None,
            };
            (operand, vec![step])
        }
        _ => return None,
    };
    steps.into_iter().try_fold(arithmetic(operand)?, Arithmetic::then)
}

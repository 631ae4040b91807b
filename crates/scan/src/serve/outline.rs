//! Finding the formulas that the store can work out by itself, with vector instructions.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{Column, Literal};
use datafusion::physical_expr::{PhysicalExprRef, ScalarFunctionExpr};
use serde::Serialize;
use serde::de::DeserializeOwned;
use trefoil_dialect::{CANONICAL, undivided};
use trefoil_exact::{Moments, Sketch};
use trefoil_store::{Arithmetic, Chain, Outline, Step};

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
        Some(call) if OF_MOMENTS.contains(&undivided(call.fun().name())) && !call.is_distinct() => {
            arithmetic(only).map(Outline::Moments)
        }
        Some(call)
            if OF_SKETCHES.contains(&undivided(call.fun().name())) && !call.is_distinct() =>
        {
            arithmetic(only).map(Outline::Sketch)
        }
        Some(call) if call.fun().name() == "trefoil_count_distinct" => {
            let is_of_column = canonical_of(only).and_then(chain).is_some_and(|it| it.is_empty());
            Some(if is_of_column { Outline::Distinct } else { Outline::OfDifferent })
        }
        Some(_) => None,
    }
}

/// See [`Compiled::picks_by`](trefoil_store::Compiled::picks_by).
pub(super) fn picks_by(call: &AggregateFunctionExpr) -> Option<(usize, bool)> {
    (!call.is_distinct() && !call.ignore_nulls()).then_some(())?;
    let (key, is_greatest) = match (call.fun().name(), call.order_bys().first()) {
        (name @ ("first" | "last"), _) => (call.expressions().pop()?, name == "last"),
        ("first_value", Some(key)) => (key.expr.clone(), key.options.descending),
        ("last_value", Some(key)) => (key.expr.clone(), !key.options.descending),
        _ => return None,
    };
    let column = canonical_of(&key).unwrap_or(&key).downcast_ref::<Column>()?;
    Some((column.index(), is_greatest))
}

/// What an expression makes canonical, if that is what it does.
fn canonical_of(expr: &PhysicalExprRef) -> Option<&PhysicalExprRef> {
    let call = expr.downcast_ref::<ScalarFunctionExpr>()?;
    (call.name() == CANONICAL.name()).then(|| &call.args()[0])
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
    match undivided(call.fun().name()) {
        _ if call.is_distinct() => None,
        name if OF_MOMENTS.contains(&name) => by(Moments::without, [state, some]),
        name if OF_SKETCHES.contains(&name) => by(Sketch::without, [state, some]),
        _ => None,
    }
}

/// For one that reads constants after that column.
pub(super) fn with_constants(
    call: Option<&AggregateFunctionExpr>,
    expressions: &[PhysicalExprRef],
) -> Option<Outline> {
    let is_of_moments = |call: &AggregateFunctionExpr| {
        OF_MOMENTS.contains(&undivided(call.fun().name())) && !call.is_distinct()
    };
    let chain = chain(expressions.first().filter(|_| call.is_none_or(is_of_moments))?)?;
    chain.iter().map(|it| it.0).try_fold(Arithmetic::default(), Arithmetic::then)?;
    Some(Outline::WithConstants(Chain(chain)))
}

fn arithmetic(expr: &PhysicalExprRef) -> Option<Arithmetic> {
    chain(expr)?.into_iter().map(|it| it.0).try_fold(Arithmetic::default(), Arithmetic::then)
}

/// The steps of a [`Chain`] from the first column to an expression.
fn chain(expr: &PhysicalExprRef) -> Option<Vec<(Step, Option<usize>)>> {
    if let Some(column) = expr.downcast_ref::<Column>() {
        return (column.index() == 0).then(Vec::new);
    }
    let call = expr.downcast_ref::<ScalarFunctionExpr>()?;
    (*call.return_type() == DataType::Float64).then_some(())?;
    let constant = |expr: &PhysicalExprRef| match expr.downcast_ref::<Literal>().map(Literal::value)
    {
        Some(ScalarValue::Float64(value)) => Some(((*value)?, None)),
        _ => Some((1.0, Some(expr.downcast_ref::<Column>()?.index().checked_sub(1)?))),
    };
    let negation = (Step::Multiply(-1.0), None);
    let (operand, steps) = match (call.name(), call.args()) {
        ("abs", [operand]) => (operand, vec![(Step::Absolute, None)]),
        ("subtract", [operand]) => (operand, vec![negation]),
        ("subtract", [operand, it]) if let Some((it, by)) = constant(it) => {
            (operand, vec![(Step::Add(-it), by)])
        }
        ("subtract", [it, operand]) => {
            (operand, vec![negation, constant(it).map(|(it, by)| (Step::Add(it), by))?])
        }
        ("divide", [operand, it]) => {
            (operand, vec![constant(it).map(|(it, by)| (Step::Divide(it), by))?])
        }
        (name, [first, second]) => {
            // Of two zeros, `greatest` and `least` take the first. They also pass over a null.
            let (operand, (it, by)) = match constant(second) {
                Some(it) => (first, it),
                None => (second, constant(first).filter(|it| it.0 != 0.0)?),
            };
            let step = match name {
                "add" => Step::Add(it),
                "multiply" => Step::Multiply(it),
                "greatest" if by.is_none() => Step::AtLeast(it),
                "least" if by.is_none() => Step::AtMost(it),
                _ => return None,
            };
            (operand, vec![(step, by)])
        }
        _ => return None,
    };
    let before = chain(operand)?;
    // The result of earlier steps may be null, where a value is left to other code if it is.
    let passes_nulls = matches!(call.name(), "greatest" | "least");
    (!passes_nulls || before.iter().all(|it| it.1.is_none())).then(|| [before, steps].concat())
}

//! The long arrays of [lookups](super::lookup), in a form that costs a plan nothing.
//!
//! DataFusion writes out a literal whenever it asks for the type of an expression around it, and reads all of it for each
//! hash. So an array with a value for each of a fleet's machines becomes a function without arguments, which holds it.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ListArray};
use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    ColumnarValue, Expr, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility, lit,
};
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};

use crate::{ELEMENT, POSITION, SPAN};

/// An array of up to so many values stays a literal.
const SHORT: usize = 4;

/// A constant as a part of a key. Its hash reads only a few of an array's values.
#[derive(Clone, Debug)]
pub struct KeyConstant(pub ScalarValue);

impl PartialEq for KeyConstant {
    fn eq(&self, other: &Self) -> bool {
        match (&self.0, &other.0) {
            (ScalarValue::List(own), ScalarValue::List(other)) if Arc::ptr_eq(own, other) => true,
            (own, other) => own == other,
        }
    }
}

impl Eq for KeyConstant {}

impl Hash for KeyConstant {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let Some(values) = values_of(&self.0) else { return self.0.hash(state) };
        values.len().hash(state);
        for at in (0..values.len()).rev().step_by(values.len() / 4 + 1) {
            ScalarValue::try_from_array(&values, at).ok().hash(state);
        }
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct LongArray {
    array: KeyConstant,
    signature: Signature,
}

impl ScalarUDFImpl for LongArray {
    fn name(&self) -> &str {
        "trefoil_array"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.array.0.data_type())
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Ok(ColumnarValue::Scalar(self.array.0.clone()))
    }
}

/// The function that holds an array. No node finds it by its name, so it must be sent with its [array](held_by).
pub fn holder_of(array: ScalarValue) -> Arc<ScalarUDF> {
    let signature = Signature::nullary(Volatility::Immutable);
    Arc::new(LongArray { array: KeyConstant(array), signature }.into())
}

/// The array that a function holds, if it is a [holder](holder_of).
pub fn held_by(function: &ScalarUDF) -> Option<&ScalarValue> {
    Some(&function.inner().downcast_ref::<LongArray>()?.array.0)
}

/// An operation, with [holders](holder_of) for its long arrays if it is a lookup.
pub(crate) fn with_holders(mut expr: Expr) -> Transformed<Expr> {
    let (is_long, mut is_changed) =
        (|it: &&_| values_of(it).is_some_and(|it| it.len() > SHORT), false);
    if let Expr::ScalarFunction(call) = &mut expr
        && [POSITION.name(), ELEMENT.name(), SPAN.name()].contains(&call.name())
    {
        for argument in &mut call.args {
            if let Some(array) = argument.as_literal().filter(is_long) {
                (*argument, is_changed) = (holder_of(array.clone()).call(Vec::new()), true);
            }
        }
    }
    Transformed::new_transformed(expr, is_changed)
}

/// A plan with literals in place of its holders, which stages cannot be sent.
pub fn without_holders(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let written_out = |expr: Expr| match &expr {
        Expr::ScalarFunction(call) if let Some(array) = held_by(&call.func) => {
            Ok(Transformed::yes(lit(array.clone())))
        }
        _ => Ok(Transformed::no(expr)),
    };
    plan.transform_up(|node| {
        let names = NamePreserver::new(&node);
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(expr.transform_up(written_out)?.update_data(|expr| name.restore(expr)))
        })
    })
}

/// The constant that an expression is, in either form.
pub fn constant_in(expr: &Expr) -> Option<&ScalarValue> {
    match expr {
        Expr::ScalarFunction(call) => held_by(&call.func),
        other => other.as_literal(),
    }
}

/// The values of the constant array that an expression is, unless that is null.
pub fn array_in(expr: &Expr) -> Option<ArrayRef> {
    values_of(constant_in(expr)?)
}

/// The constant array that a lowered expression is.
pub(crate) fn lowered_array(expr: &Arc<dyn PhysicalExpr>) -> Option<&ListArray> {
    let constant = match expr.downcast_ref::<ScalarFunctionExpr>() {
        Some(call) => held_by(call.fun())?,
        None => expr.downcast_ref::<Literal>()?.value(),
    };
    if let ScalarValue::List(list) = constant { Some(list) } else { None }
}

fn values_of(constant: &ScalarValue) -> Option<ArrayRef> {
    match constant {
        ScalarValue::List(list) if list.is_valid(0) => Some(list.value(0)),
        _ => None,
    }
}

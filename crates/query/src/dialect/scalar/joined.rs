//! `trefoil_joined(x)`, which is `x` unless a batch of it is too large.
//!
//! Joining texts or arrays only adds their sizes, so one join does no harm. But `s || s`, fed to
//! itself through thirty subqueries, makes a gigabyte of each row. So the result of each is checked.

use std::sync::{Arc, LazyLock};

use arrow::array::Array;
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, resources_err};
use datafusion::logical_expr::{
    ColumnarValue, Expr, Operator, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, Volatility,
};

use super::growing::MAX_BATCH_BYTES;

const JOINING: [&str; 3] = ["concat", "concat_ws", "array_concat"];

pub static JOINED: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| {
    Arc::new(Joined { signature: Signature::any(1, Volatility::Immutable) }.into())
});

/// Has the result of `expr` checked, if it joins texts or arrays.
pub fn check(expr: Expr) -> Transformed<Expr> {
    let joins = match &expr {
        Expr::BinaryExpr(binary) => binary.op == Operator::StringConcat,
        Expr::ScalarFunction(call) => JOINING.contains(&call.name()),
        _ => false,
    };
    if joins { Transformed::yes(JOINED.call(vec![expr])) } else { Transformed::no(expr) }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Joined {
    signature: Signature,
}

impl ScalarUDFImpl for Joined {
    fn name(&self) -> &str {
        "trefoil_joined"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(Arc::new(args.arg_fields[0].as_ref().clone().with_name(self.name())))
    }

    fn invoke_with_args(&self, mut args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let value = args.args.swap_remove(0);
        let bytes = match &value {
            ColumnarValue::Array(array) => array.get_buffer_memory_size(),
            ColumnarValue::Scalar(scalar) => scalar.size(),
        };
        if bytes as f64 > MAX_BATCH_BYTES {
            return resources_err!("joining these would make over 64 MiB for one batch of rows");
        }
        Ok(value)
    }
}

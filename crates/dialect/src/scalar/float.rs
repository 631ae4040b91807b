//! Functions that the rewrites put around floating-point keys.
//!
//! DataFusion orders floats by their bits, so it takes each NaN for a different value and puts some
//! before minus infinity. PostgreSQL has one NaN, above all numbers, and one zero.
//! Intervals and numerics need the same care: `'24 hours'` equals `'1 day'`, and `1.0` equals `1.00`.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type, Int64Type};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility,
};
use trefoil_exact::{canonical, rank};

/// `trefoil_canonical(x)`: the same bits for all values that SQL calls equal.
pub static CANONICAL: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| FloatKey::shared(false));

/// `trefoil_rank(x)`: an integer that sorts as `x` does, and is different for all different bits.
pub static RANK: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| FloatKey::shared(true));

#[derive(Debug, PartialEq, Eq, Hash)]
struct FloatKey {
    is_rank: bool,
    signature: Signature,
}

impl FloatKey {
    fn shared(is_rank: bool) -> Arc<ScalarUDF> {
        Arc::new(Self { is_rank, signature: Signature::any(1, Volatility::Immutable) }.into())
    }

    fn apply(&self, array: &ArrayRef) -> Result<ArrayRef> {
        if !array.data_type().is_floating() {
            return trefoil_scalar::key(array).map_err(trefoil_sql::failure::into_datafusion);
        }
        let doubles = cast(array, &DataType::Float64)?;
        let doubles = doubles.as_primitive::<Float64Type>();
        if self.is_rank {
            return Ok(Arc::new(doubles.unary::<_, Int64Type>(rank)));
        }
        let changes = |any, &x: &f64| any | (canonical(x).to_bits() ^ x.to_bits());
        if doubles.values().iter().fold(0, changes) == 0 {
            return Ok(Arc::clone(array));
        }
        Ok(cast(&doubles.unary::<_, Float64Type>(canonical), array.data_type())?)
    }
}

impl ScalarUDFImpl for FloatKey {
    fn name(&self) -> &str {
        if self.is_rank { "trefoil_rank" } else { "trefoil_canonical" }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        match types {
            [float] if float.is_floating() && self.is_rank => Ok(DataType::Int64),
            [value] if !self.is_rank => Ok(value.clone()),
            _ => plan_err!("{} takes one floating-point number", self.name()),
        }
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        let types: Vec<_> = args.arg_fields.iter().map(|arg| arg.data_type().clone()).collect();
        let data_type = self.return_type(&types)?;
        Ok(Arc::new(Field::new(self.name(), data_type, args.arg_fields[0].is_nullable())))
    }

    fn is_strict(&self) -> bool {
        true
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        super::map(&args.args[0], |array| self.apply(array))
    }
}

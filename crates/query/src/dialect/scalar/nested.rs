//! `trefoil_bytes(x)`: bytes that sort as an array or a struct does.
//!
//! DataFusion sorts these in one way and compares them in another, as to where an inner null goes,
//! and a sort with a limit does both. Bytes have only one order.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, LargeBinaryArray};
use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

pub static BYTES: LazyLock<Arc<ScalarUDF>> =
    LazyLock::new(|| Arc::new(SortBytes(Signature::any(1, Volatility::Immutable)).into()));

#[derive(Debug, PartialEq, Eq, Hash)]
struct SortBytes(Signature);

impl ScalarUDFImpl for SortBytes {
    fn name(&self) -> &str {
        "trefoil_bytes"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::LargeBinary)
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        super::map(&args.args[0], |array| {
            let order = SortOptions::default().nulls_last();
            let field = SortField::new_with_options(array.data_type().clone(), order);
            let rows = RowConverter::new(vec![field])?.convert_columns(&[Arc::clone(array)])?;
            let bytes = (0..array.len()).map(|i| array.is_valid(i).then(|| rows.row(i).data()));
            Ok(Arc::new(bytes.collect::<LargeBinaryArray>()))
        })
    }
}

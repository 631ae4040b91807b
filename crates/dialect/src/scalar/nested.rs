//! `trefoil_bytes(x, ...)`: bytes that sort as an array, a struct or a row of values does.
//!
//! DataFusion sorts these in one way and compares them in another, as to where an inner null goes,
//! and a sort with a limit does both. Bytes have only one order.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, BinaryArray};
use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

/// The function `trefoil_bytes`.
pub static BYTES: LazyLock<Arc<ScalarUDF>> =
    LazyLock::new(|| Arc::new(SortBytes(Signature::variadic_any(Volatility::Immutable)).into()));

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
        Ok(DataType::Binary)
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let arrays = args.args.iter().map(|argument| argument.to_array(args.number_rows));
        let arrays: Vec<_> = arrays.collect::<Result<_>>()?;
        let order = SortOptions::default().nulls_last();
        let fields =
            arrays.iter().map(|it| SortField::new_with_options(it.data_type().clone(), order));
        let rows = RowConverter::new(fields.collect())?.convert_columns(&arrays)?;
        // The result is null where the first argument is.
        let bytes =
            (0..args.number_rows).map(|i| arrays[0].is_valid(i).then(|| rows.row(i).data()));
        Ok(ColumnarValue::Array(Arc::new(bytes.collect::<BinaryArray>())))
    }
}

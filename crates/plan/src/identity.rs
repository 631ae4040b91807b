//! The functions with which drivers ask what they have connected to.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::logical_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};
use trefoil_pgcatalog::{DATABASE, VERSION};

pub(super) fn functions() -> impl Iterator<Item = Arc<ScalarUDF>> {
    let constants =
        [("version", VERSION), ("current_database", DATABASE), ("current_catalog", DATABASE)];
    let constants = constants.into_iter().map(|(name, value)| {
        let body = Arc::new(move |_: &[ColumnarValue]| Ok(ColumnarValue::Scalar(value.into())));
        let function = create_udf(name, Vec::new(), DataType::Utf8, Volatility::Immutable, body);
        Arc::new(function)
    });
    // The session has put each call's result in place of its arguments.
    let answered = ["trefoil.current_setting", "trefoil.set_config"].map(|name| {
        let body = Arc::new(|arguments: &[ColumnarValue]| Ok(arguments[0].clone()));
        create_udf(name, vec![DataType::Utf8], DataType::Utf8, Volatility::Immutable, body).into()
    });
    constants.chain(answered)
}

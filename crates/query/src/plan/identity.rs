//! The functions with which drivers ask what they have connected to.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::logical_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};

/// Drivers read the number after "PostgreSQL" to decide what they may send.
const VERSION: &str = concat!("PostgreSQL 16.0 (Trefoil ", env!("CARGO_PKG_VERSION"), ")");

pub(super) fn functions() -> impl Iterator<Item = Arc<ScalarUDF>> {
    let constants = [
        ("version", VERSION),
        ("current_database", "trefoil"),
        ("current_catalog", "trefoil"),
        ("current_schema", "public"),
        ("current_user", "trefoil"),
        ("session_user", "trefoil"),
    ];
    let constants = constants.into_iter().map(|(name, value)| {
        let body = Arc::new(move |_: &[ColumnarValue]| Ok(ColumnarValue::Scalar(value.into())));
        let function = create_udf(name, Vec::new(), DataType::Utf8, Volatility::Immutable, body);
        Arc::new(function)
    });
    // The session has put the setting's value in place of its name.
    let body = Arc::new(|arguments: &[ColumnarValue]| Ok(arguments[0].clone()));
    let (name, text) = ("trefoil.current_setting", DataType::Utf8);
    constants
        .chain([create_udf(name, vec![text.clone()], text, Volatility::Immutable, body).into()])
}

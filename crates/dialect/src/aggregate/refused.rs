//! Stands in for a function whose answer cannot be made independent of order, to say what to use.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility,
};

pub fn refused(name: &'static str, alternative: &'static str) -> Arc<AggregateUDF> {
    let signature = Signature::variadic_any(Volatility::Immutable);
    Arc::new(AggregateUDF::new_from_impl(Refused { name, alternative, signature }))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Refused {
    name: &'static str,
    alternative: &'static str,
    signature: Signature,
}

impl Refused {
    fn refuse<T>(&self) -> Result<T> {
        let Self { name, alternative, .. } = self;
        not_impl_err!("{name} depends on the order of the rows; use {alternative}")
    }
}

impl AggregateUDFImpl for Refused {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        self.refuse()
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.refuse()
    }

    fn supports_within_group_clause(&self) -> bool {
        true
    }
}

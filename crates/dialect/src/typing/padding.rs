//! A parameter that is declared as a `character(n)`, which comes as a dictionary, and without its padding.
//!
//! PostgreSQL compares a `varchar` with one as if that were padded too, and a `text` as it is.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::Expr;
use trefoil_scalar::Type;

use super::{Typed, Typer};

impl Typed {
    /// Whether it is such a parameter, or an array of them.
    pub(super) fn is_padded(&self) -> bool {
        let element = match &self.held_as {
            Some(DataType::List(element)) => Some(element.data_type()),
            other => other.as_ref(),
        };
        matches!(element, Some(DataType::Dictionary(..)))
            && matches!(self.expr, Expr::Placeholder(_))
    }
}

impl Typer<'_> {
    /// A value as it is compared with one that may be padded.
    pub(super) fn unpadded(&self, value: Typed, other_is_padded: bool) -> Result<Typed> {
        match other_is_padded && (value.is_varchar || value.ty == Type::Varchar) {
            true => self.call("rtrim", vec![value]),
            false => Ok(value),
        }
    }
}

//! Blanks, which stand for literals in a plan that many queries share.
//!
//! A blank is a placeholder such as `$t3`: a letter for its kind, and the number of its literal. It
//! is typed as any literal of its kind would be. Where a literal would be read as a value of some
//! type, the blank takes that type instead, and each run [reads](read) its own literal as that.

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::expr::Placeholder;
use trefoil_scalar::{TimeStyle, Type, text};
use trefoil_sql::blank::Blank;

use super::{Typed, Typer, refusal};
use crate::fill::placeholder;

/// The name of the blank that an expression is, if it is one.
pub(super) fn name_of(expr: &Expr) -> Option<&str> {
    let Expr::Placeholder(Placeholder { id, .. }) = expr else { return None };
    Blank::named(id).map(|_| id.as_str())
}

/// Whether an expression is a [`Blank::Width`].
pub(crate) fn is_width(expr: &Expr) -> bool {
    matches!(name_of(expr).and_then(Blank::named), Some((Blank::Width, _)))
}

/// Whether a placeholder's name is that of a blank.
pub fn is_blank(name: &str) -> bool {
    Blank::named(name).is_some()
}

/// Whether an expression is one of the client's parameters.
pub(crate) fn is_parameter(expr: &Expr) -> bool {
    matches!(expr, Expr::Placeholder(_)) && name_of(expr).is_none()
}

/// The value of a placeholder, if it is a blank, and its literal can be read as its type.
pub fn read(blank: &Placeholder, literals: &[Box<str>], style: TimeStyle) -> Option<ScalarValue> {
    let literal = &**literals.get(Blank::named(&blank.id)?.1)?;
    match blank.field.as_ref()?.data_type() {
        DataType::Utf8 => Some(ScalarValue::Utf8(Some(literal.into()))),
        DataType::Utf8View => Some(ScalarValue::Utf8View(Some(literal.into()))),
        arrow => {
            let value = text::parse(literal, Type::of(arrow)?, style).ok()?;
            ScalarValue::try_from_array(&trefoil_scalar::to_array(&[value], arrow).ok()?, 0).ok()
        }
    }
}

impl Typer<'_> {
    /// The blank with a name, if that is one and the query may have them.
    pub(super) fn blank(&self, name: &str) -> Option<Typed> {
        let (blank, _) = Blank::named(name).filter(|_| self.has_blanks)?;
        let (ty, arrow) = match blank {
            Blank::Text => (Type::Unknown, DataType::Utf8),
            Blank::Integer | Blank::Width => (Type::Int4, DataType::Int32),
            Blank::Bigint => (Type::Int8, DataType::Int64),
            Blank::Decimal => (Type::Numeric, self.arrow(Type::Numeric)),
        };
        let may_be_double = blank == Blank::Decimal;
        Some(Typed { may_be_double, ..Typed::new(placeholder(name.into(), arrow, false), ty) })
    }

    /// A blank whose literal is to be read as a value of a type.
    pub(super) fn blank_as(&self, name: &str, from: Type, to: Type) -> Result<Typed> {
        // A few letters can spell a number of thousands of digits, and a node reads the literals.
        if from == Type::Unknown && to.element().unwrap_or(to) == Type::Numeric {
            return Err(refusal("a blank for a numeric", "Plan the query in full."));
        }
        let arrow = if to == Type::Unknown { DataType::Utf8 } else { self.arrow(to) };
        Ok(Typed::new(placeholder(name.into(), arrow, false), to))
    }
}

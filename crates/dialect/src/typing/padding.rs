//! A parameter that is declared as a `character(n)`, which comes as a dictionary, and without its padding.
//!
//! PostgreSQL compares a `varchar` with one as if that were padded too, and a `text` as it is.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::Expr;
use trefoil_scalar::Type;

use super::{Typed, Typer};

/// Which of PostgreSQL's types of text a value has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Padding {
    /// A `text`, whose last spaces always count. So has all that is no text.
    #[default]
    Text,
    /// A `varchar`, whose last spaces count unless it meets a `character(n)`.
    Varchar,
    /// A `character(n)`, or an array of them.
    Padded,
}

impl Padding {
    /// That of values which must share a type. The first that has a type decides.
    pub fn among(values: &[Typed]) -> Self {
        values.iter().find(|it| it.ty != Type::Unknown).map(Typed::padding).unwrap_or_default()
    }
}

impl Typed {
    /// Which type of text it has.
    pub fn padding(&self) -> Padding {
        match self.ty {
            _ if self.is_padded_parameter() => Padding::Padded,
            Type::Varchar => Padding::Varchar,
            _ => self.padding,
        }
    }

    fn is_padded_parameter(&self) -> bool {
        let element = match &self.held_as {
            Some(DataType::List(element)) => Some(element.data_type()),
            other => other.as_ref(),
        };
        matches!(element, Some(DataType::Dictionary(..)))
            && matches!(self.expr, Expr::Placeholder(_))
    }
}

impl Typer<'_> {
    /// A text without its trailing spaces.
    pub fn trimmed(&self, text: Typed) -> Result<Typed> {
        if text.ty.is_string() { self.call("rtrim", vec![text]) } else { Ok(text) }
    }

    /// A value as it is compared with one that has the `other` padding.
    pub(super) fn unpadded(&self, value: Typed, other: Padding) -> Result<Typed> {
        if value.ty == Type::Unknown && other == Padding::Padded {
            return self.call("rtrim", vec![value]);
        }
        let is_trimmed = match value.padding() {
            Padding::Text => false,
            Padding::Varchar => other == Padding::Padded,
            Padding::Padded => !value.is_padded_parameter(),
        };
        if is_trimmed { self.trimmed(value) } else { Ok(value) }
    }
}

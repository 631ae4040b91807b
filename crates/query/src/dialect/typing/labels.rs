//! The types that PostgreSQL has for its catalog, and that are held as text here.
//!
//! They differ from text in how a literal is read as one: a `name` is cut to 63 bytes, a `"char"` to
//! one, and the `regtype` `'int4'` is `integer`. A value keeps its label in a column, but loses it in
//! a `CASE`, a `UNION` or an array. A `"char"` is refused wherever a literal might meet it later.

use datafusion::common::Result;
use datafusion::logical_expr::Expr;
use trefoil_scalar::Type;

use super::type_names::Target;
use super::{Typed, Typer, refusal};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Label {
    Name,
    Char,
    Regtype,
}

impl Label {
    /// Those that a column of an answer can have.
    pub const SHOWN: [Self; 2] = [Self::Name, Self::Regtype];

    /// The type's number in PostgreSQL.
    pub fn oid(self) -> u32 {
        match self {
            Self::Char => 18,
            Self::Name => 19,
            Self::Regtype => 2206,
        }
    }
}

impl Typed {
    pub(super) fn labelled(self, label: Label) -> Self {
        Self { label: Some(label), ..self }
    }

    /// Fails unless the value can pass for a text from here on.
    pub fn check_is_text(&self) -> Result<()> {
        match self.label {
            Some(Label::Char) => Err(refusal(
                "the type \"char\" in this place",
                "Cast it to text, or use left(x, 1).",
            )),
            _ => Ok(()),
        }
    }

    /// What `pg_typeof` calls its type.
    pub(super) fn type_name(&self) -> String {
        match self.label {
            Some(Label::Name) => "name".into(),
            Some(Label::Char) => "\"char\"".into(),
            Some(Label::Regtype) => "regtype".into(),
            None => self.ty.to_string(),
        }
    }
}

impl Typer<'_> {
    /// A value as one of these types.
    pub(super) fn cast_to_label(&self, value: Typed, label: Label) -> Result<Typed> {
        let text = match (label, value.literal()) {
            (Label::Name, _) if value.ty == Type::Bool => {
                return Err(refusal("a cast from boolean to name", "Cast it to text."));
            }
            (Label::Name, _) => self.call("as_name", vec![self.cast(value, Type::Text)?])?,
            (Label::Char, _) if value.ty.fits(Type::Text) => self.call("as_char", vec![value])?,
            (Label::Char, _) => {
                return Err(refusal("this cast to \"char\"", "Use chr(n), or cast to text."));
            }
            (Label::Regtype, Some(name)) => {
                self.constant(Target::named(name)?.type_name().into(), Type::Text)?
            }
            (Label::Regtype, None) => {
                return Err(refusal("this cast to regtype", "Cast pg_typeof(x) to text."));
            }
        };
        Ok(text.labelled(label))
    }

    /// A labelled value in a form that no text has, so that the binder can tell the two apart.
    pub fn marked(&self, expr: Expr, label: Label) -> Result<Expr> {
        let name = if label == Label::Regtype { "as_regtype" } else { "as_name" };
        Ok(self.call(name, vec![Typed::new(expr, Type::Text)])?.expr)
    }

    /// A value that is compared with `other`, and takes its type if it has none.
    pub(super) fn beside(&self, value: Typed, other: Option<Label>) -> Result<Typed> {
        let is_null = value.expr.as_literal().is_some_and(|it| it.is_null());
        match other {
            Some(label) if value.ty == Type::Unknown && !is_null => {
                self.cast_to_label(value, label)
            }
            _ => Ok(value),
        }
    }
}

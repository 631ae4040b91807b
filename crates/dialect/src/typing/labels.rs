//! The types that PostgreSQL has for its catalog, and that are held as text here.
//!
//! They differ from text in how a literal is read as one: a `name` is cut to 63 bytes, a `"char"` to
//! one, and the `regtype` `'int4'` is `integer`. A `"char"` and an array of names are refused
//! wherever they would lose their label.

use datafusion::common::{DataFusionError, Result};
use trefoil_scalar::Type;

use super::type_names::Target;
use super::{Typed, Typer, refusal};
use crate::called;

/// Which of those types a text stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Label {
    /// `name`.
    Name,
    /// `"char"`.
    Char,
    /// `regtype`.
    Regtype,
    /// `name[]`.
    Names,
}

/// The functions of an array whose results do not depend on whether it holds names or texts.
pub(super) const TAKE_NAMES_AS_TEXTS: [&str; 7] = [
    "array_dims",
    "array_length",
    "array_lower",
    "array_ndims",
    "array_to_string",
    "array_upper",
    "cardinality",
];

impl Label {
    /// Those that a column of an answer can have.
    pub const SHOWN: [Self; 2] = [Self::Name, Self::Regtype];

    /// The type's number in PostgreSQL.
    pub fn oid(self) -> u32 {
        match self {
            Self::Char => 18,
            Self::Name => 19,
            Self::Names => 1003,
            Self::Regtype => 2206,
        }
    }

    /// The error for a value with this label as an element of an array.
    pub fn in_an_array(self) -> DataFusionError {
        let name = Typed::unknown("").labelled(self).type_name();
        refusal(&format!("an array of the type {name} in this place"), "Cast its values to text.")
    }
}

impl Typed {
    pub(super) fn labelled(self, label: Label) -> Self {
        Self { label: Some(label), ..self }
    }

    fn is_null(&self) -> bool {
        self.expr.as_literal().is_some_and(|it| it.is_null())
    }

    /// Whether it has the form that [`Typer::marked`] gives.
    pub(super) fn is_marked(&self) -> bool {
        self.label.is_some() && matches!(called(&self.expr), Some(("as_name" | "as_regtype", _)))
    }

    /// Fails unless the value can pass for a text from here on.
    pub fn check_is_text(&self) -> Result<()> {
        match self.label {
            Some(Label::Char) => Err(refusal(
                "the type \"char\" in this place",
                "Cast it to text, or use left(x, 1).",
            )),
            Some(Label::Names) => Err(Label::Name.in_an_array()),
            _ => Ok(()),
        }
    }

    /// What `pg_typeof` calls its type.
    pub(super) fn type_name(&self) -> String {
        match self.label {
            Some(Label::Name) => "name".into(),
            Some(Label::Char) => "\"char\"".into(),
            Some(Label::Regtype) => "regtype".into(),
            Some(Label::Names) => "name[]".into(),
            None => self.ty.to_string(),
        }
    }
}

impl Typer<'_> {
    /// Whether a value takes its type from its place: a quoted literal, or a parameter at its first use.
    pub(super) fn is_open(&self, value: &Typed) -> bool {
        let is_new = |name: &String| !self.first_uses.borrow().contains_key(name);
        value.ty == Type::Unknown || value.inferred_text().is_some_and(is_new)
    }

    /// The label of values that must share a type. Of `name` and `text`, the first wins.
    pub fn label_among(&self, values: &[Typed]) -> Result<Option<Label>> {
        if values.iter().any(|it| it.label == Some(Label::Names)) {
            return Err(Label::Name.in_an_array());
        }
        let is_regtype = |it: &Typed| it.label == Some(Label::Regtype);
        if values.iter().any(is_regtype) {
            return match values.iter().all(|it| is_regtype(it) || it.is_null()) {
                true => Ok(Some(Label::Regtype)),
                false => Err(refusal("a regtype among other values", "Cast pg_typeof(x) to text.")),
            };
        }
        let first = values.iter().find(|it| it.ty != Type::Varchar && !self.is_open(it));
        let label = first.and_then(|it| it.label).filter(|it| *it == Label::Name);
        if label.is_some() {
            values.iter().for_each(|it| self.note_first_use(it, Type::Text, label));
        }
        Ok(label)
    }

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
            (Label::Names, _) => {
                self.call("as_names", vec![self.cast(value, Type::Text.array())?])?
            }
            (Label::Regtype, None) => {
                return Err(refusal("this cast to regtype", "Cast pg_typeof(x) to text."));
            }
        };
        Ok(text.labelled(label))
    }

    /// A text with a label, if there is one, in a form that no text has. The binder tells the two apart
    /// by that.
    pub fn marked(&self, value: Typed, label: Option<Label>) -> Result<Typed> {
        let Some(label) = label.filter(|_| !value.is_marked()) else { return Ok(value) };
        let name = match label {
            Label::Regtype => "as_regtype",
            Label::Names => return Err(Label::Name.in_an_array()),
            Label::Name | Label::Char => "as_name",
        };
        Ok(self.call(name, vec![value])?.labelled(label))
    }

    /// A value that is compared with `other`, and takes its type if it has none.
    pub(super) fn beside(&self, value: Typed, other: Option<Label>) -> Result<Typed> {
        match other {
            Some(label) if self.is_open(&value) && !value.is_null() => {
                self.note_first_use(&value, Type::Text, other);
                self.cast_to_label(value, label)
            }
            _ => Ok(value),
        }
    }
}

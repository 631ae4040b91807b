//! The names of types in casts, with their modifiers, as in `numeric(10, 2)` or `interval day`.

use datafusion::common::Result;
use datafusion::logical_expr::{cast, lit};
use datafusion::sql::sqlparser::ast;
use trefoil_model::ErrorKind;
use trefoil_scalar::Type;
use trefoil_scalar::text::excerpt;
use trefoil_scalar::time::{Unit, parse_interval};
use trefoil_sql::failure::into_datafusion;

use super::{Label, Typed, Typer, error, refusal};

/// What a cast gives.
pub(super) struct Target {
    pub ty: Type,
    /// The numbers in brackets.
    modifiers: Vec<i32>,
    /// The first and the last field of an interval, if they are named.
    fields: Option<(String, String)>,
    label: Option<Label>,
}

/// The short name of the type that the parser spells in this way, unless it is held as text.
pub fn short_name(written: &str) -> Option<&'static str> {
    Some(Target::named(written).ok()?.ty.name()).filter(|&name| name != "text")
}

impl From<Type> for Target {
    fn from(ty: Type) -> Self {
        Self { ty, modifiers: Vec::new(), fields: None, label: None }
    }
}

impl Target {
    /// The type that the parser spells in this way.
    pub fn named(written: &str) -> Result<Self> {
        let unsupported = || {
            let hint = "docs/sql.md lists the types that there are. For char(n), use text.";
            refusal(&format!("the type {}", excerpt(&written.to_lowercase())), hint)
        };
        let lower = written.to_lowercase().replace("pg_catalog.", "");
        let (lower, is_array) = lower.split_once('[').map_or((&*lower, false), |it| (it.0, true));
        let (name, modifiers) = match lower
            .split_once('(')
            .and_then(|it| Some((it.0, it.1.split_once(')')?)))
        {
            Some((before, (inside, after))) => {
                let numbers =
                    inside.split(',').map(|it| it.trim().parse().map_err(|_| unsupported()));
                (format!("{}{after}", before.trim_end()), numbers.collect::<Result<Vec<i32>>>()?)
            }
            None => (lower.to_owned(), Vec::new()),
        };
        let name = if name == "\"name\"" { "name".into() } else { name };
        let fields =
            name.strip_prefix("interval ").map(|it| it.split_once(" to ").unwrap_or((it, it)));
        let ty = match name.as_str() {
            "smallint" => Type::Int2,
            "int" | "integer" => Type::Int4,
            "bigint" => Type::Int8,
            "boolean" => Type::Bool,
            "real" => Type::Float4,
            "float" if modifiers.first().is_some_and(|&bits| bits <= 24) => Type::Float4,
            "float" | "double" | "double precision" => Type::Float8,
            "decimal" | "dec" => Type::Numeric,
            "character varying" | "char varying" => Type::Varchar,
            "name" | "\"char\"" => Type::Text,
            "time without time zone" => Type::Time,
            "timestamp without time zone" => Type::Timestamp,
            "timestamp with time zone" => Type::Timestamptz,
            _ if fields.is_some() => Type::Interval,
            other => Type::named(other.trim_matches('"'))
                .filter(|&ty| ty != Type::Unknown)
                .ok_or_else(unsupported)?,
        };
        let modifiers = if name == "float" { Vec::new() } else { modifiers };
        let fields = fields.map(|(first, last)| (first.into(), last.into()));
        if is_array && (fields.is_some() || !modifiers.is_empty()) {
            return Err(refusal("an array type with modifiers", "Cast the elements instead."));
        }
        let label = match name.as_str() {
            "name" => Some(Label::Name),
            "\"char\"" => Some(Label::Char),
            _ => None,
        };
        if is_array && label.is_some() {
            return Err(unsupported());
        }
        Ok(Self { ty: if is_array { ty.array() } else { ty }, modifiers, fields, label })
    }

    /// What `pg_typeof` calls it.
    pub fn type_name(&self) -> String {
        Typed { label: self.label, ..Typed::new(lit(0), self.ty) }.type_name()
    }

    /// The type of a literal such as `interval '1:30' minute to second`.
    pub fn of_interval(literal: &ast::Interval) -> Result<Self> {
        let digits = literal.fractional_seconds_precision.or(literal.leading_precision);
        let names = literal
            .leading_field
            .as_ref()
            .map(|first| (first, literal.last_field.as_ref().unwrap_or(first)));
        Ok(Self {
            ty: Type::Interval,
            modifiers: digits.map(|digits| digits.min(6) as i32).into_iter().collect(),
            fields: names.map(|(first, last)| (first.to_string(), last.to_string())),
            label: None,
        })
    }
}

impl Typer<'_> {
    /// A cast that the query writes.
    pub(super) fn convert(&self, mut value: Typed, target: &Target) -> Result<Typed> {
        value.label.take_if(|it| *it == Label::Names);
        value = self.unpadded(value, super::Padding::Text)?;
        value.padding = super::Padding::Text;
        if let Some(label) = target.label {
            return self.cast_to_label(value, label);
        }
        let units = target
            .fields
            .as_ref()
            .and_then(|(first, last)| Unit::named(first).zip(Unit::named(last)));
        let is_decimal = value.ty.element().unwrap_or(value.ty) == Type::Decimal;
        let value = match (value.literal(), units) {
            (Some(text), Some(_)) => self.constant(
                parse_interval(text, units).map_err(into_datafusion)?.into(),
                Type::Interval,
            )?,
            (None, Some(_)) if super::blanks::name_of(&value.expr).is_some() => {
                return Err(super::refusal("a blank with units", "Plan the query in full."));
            }
            _ => self.cast(value, target.ty)?,
        };
        let modifiers = match (target.ty, &target.modifiers[..]) {
            // It would otherwise be the same expression as a decimal, which rounds differently.
            (ty, []) if ty.element().unwrap_or(ty) == Type::Float8 && is_decimal => {
                return Ok(Typed::new(cast(value.expr, self.arrow(ty)), ty));
            }
            (_, []) if units.is_none() => return Ok(value),
            (Type::Interval, []) => vec![6],
            (Type::Numeric, &[precision @ 1..=1000]) => vec![precision, 0],
            (Type::Numeric, [1..=1000, -1000..=1000]) | (Type::Varchar, [1..=i32::MAX]) => {
                target.modifiers.clone()
            }
            (Type::Time | Type::Timestamp | Type::Timestamptz | Type::Interval, [0..=i32::MAX]) => {
                target.modifiers.clone()
            }
            (ty, _) => {
                return Err(error(
                    ErrorKind::InvalidParameter,
                    format!("invalid modifier for type {ty}"),
                ));
            }
        };
        let mut arguments = vec![value];
        arguments.extend(modifiers.into_iter().map(|it| Typed::new(lit(it), Type::Int4)));
        if target.ty == Type::Interval {
            arguments
                .push(Typed::unknown(target.fields.as_ref().map_or("second", |fields| &fields.1)));
        }
        self.call("modified", arguments)
    }
}

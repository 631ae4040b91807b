//! Casts, and the conversions that happen without one.
//!
//! What only the catalog has is converted here, such as a name to a `regclass`. All the rest is
//! left to [`trefoil_scalar`].

use std::rc::Rc;

use trefoil_model::{ErrorKind, Result};
use trefoil_scalar::{Evaluator, Type, common_type};

use super::{Binder, Column, Origin, Plan, Row, Scalar};
use crate::catalog::Catalog;
use crate::types::{self, Alias, Ty};
use crate::{Database, Value};

/// Converts a value that is not null.
type Conversion = Rc<dyn Fn(Value, &Catalog) -> Result<Value>>;

fn convert(conversion: &Conversion, value: Value, catalog: &Catalog) -> Result<Value> {
    if value.is_null() { Ok(value) } else { conversion(value, catalog) }
}

fn is_text(ty: Ty) -> bool {
    ty.base.is_string() || ty.is_unknown()
}

impl Scalar {
    /// A parameter that was declared as a text is read like a literal, but it is a text where it may meet a name.
    pub(super) fn with_declared_type(self, may_meet_name: bool) -> Self {
        if let Some(base) = self.declared.filter(|_| may_meet_name && self.ty.is_unknown()) {
            return Self { ty: Ty { base, ..self.ty }, ..self };
        }
        self
    }
}

impl Binder {
    fn conversion(&self, from: Ty, to: Ty) -> Result<Conversion> {
        let is_reg = |ty: Ty| matches!(ty.alias, Some(Alias::Reg(_)));
        Ok(match (from.alias, to.alias, from.element().zip(to.element())) {
            (.., Some((from, to))) => {
                let each = self.conversion(from, to)?;
                Rc::new(move |array, catalog| {
                    let items =
                        array.items().iter().map(|item| convert(&each, item.clone(), catalog));
                    Ok(items.collect::<Result<Vec<_>>>()?.into())
                })
            }
            _ if is_text(from)
                && to.alias.is_some()
                && to.element().is_some()
                && to.lower_bound() == 1 =>
            {
                self.by_way_of(from, Type::Text.array().into(), to)?
            }
            _ if is_reg(from) && is_text(to) && from.element().is_some() => {
                self.by_way_of(from, Type::Text.array().into(), to)?
            }
            // PostgreSQL spells it as it would for a client.
            (_, Some(Alias::Name), _) if from.base == Type::Bool => {
                return Err(crate::unsupported("a cast of a boolean to name"));
            }
            (_, Some(Alias::Name), _) if from != to && is_text(to) => {
                let spell = self.conversion(from, Type::Text.into())?;
                Rc::new(move |value, catalog| {
                    Ok(catalog.as_name(spell(value, catalog)?.text()).to_owned().into())
                })
            }
            (_, Some(Alias::Reg(object)), _) if is_text(from) => {
                Rc::new(move |name, catalog| catalog.find(object, name.text()).map(Value::Int))
            }
            (Some(Alias::Reg(object)), ..) if is_text(to) => {
                Rc::new(move |oid, catalog| Ok(catalog.name_of(object, oid.int()).into()))
            }
            (Some(Alias::Vector), ..) if is_text(to) => Rc::new(|vector, _| {
                let items: Vec<_> = vector.items().iter().map(|it| it.int().to_string()).collect();
                Ok(items.join(" ").into())
            }),
            (Some(Alias::Numbered), ..) if is_text(to) => Rc::new(|pair, _| {
                Ok(format!("({},{})", pair.items()[0].int(), pair.items()[1].int()).into())
            }),
            (_, Some(Alias::Char), _) if is_text(from) => {
                Rc::new(|text, _| Ok(text.text().chars().take(1).collect::<String>().into()))
            }
            (_, Some(Alias::Vector | Alias::FromZero | Alias::Json), _) if from != to => {
                return Err(crate::unsupported(format_args!("a cast to {}", shown(to))));
            }
            _ if from.base == to.base || (is_text(from) && is_text(to)) => {
                Rc::new(|value, _| Ok(value))
            }
            _ => {
                let base = if from.is_unknown() { Type::Text } else { from.base };
                let Database { zone, conventions, .. } = &self.catalog.database;
                let cast = Evaluator::of_cast(base, to.base, zone, conventions.date_order)?;
                Rc::new(move |value, _| cast.evaluate(&[value]))
            }
        })
    }

    fn by_way_of(&self, from: Ty, between: Ty, to: Ty) -> Result<Conversion> {
        let (first, second) = (self.conversion(from, between)?, self.conversion(between, to)?);
        Ok(Rc::new(move |value, catalog| second(first(value, catalog)?, catalog)))
    }

    /// A cast that the query has written, or one that is known to be allowed.
    pub(super) fn cast(&mut self, scalar: Scalar, to: impl Into<Ty>) -> Result<Scalar> {
        let to = to.into().made_from([scalar.ty]);
        if scalar.ty == to {
            return Ok(scalar);
        }
        match scalar.origin {
            Origin::Parameter(index) => {
                // The client sends a `regclass` as a name.
                let sent = match to.alias {
                    Some(Alias::Reg(_)) if to.element().is_some() => Type::Text.array(),
                    Some(Alias::Reg(_)) => Type::Text,
                    _ => to.base,
                };
                self.parameters[index].inferred.get_or_insert(sent);
                Ok(Scalar::constant(to, Value::Null))
            }
            Origin::Constant(Value::Null) => Ok(Scalar::constant(to, Value::Null)),
            Origin::Constant(value) => {
                Ok(Scalar::constant(to, self.conversion(scalar.ty, to)?(value, &self.catalog)?))
            }
            _ => {
                let conversion = self.conversion(scalar.ty, to)?;
                Ok(scalar.map(to, move |value, env| conversion(value, &env.catalog)))
            }
        }
    }

    /// Converts a scalar to the type that its place calls for, if that needs no cast.
    pub(super) fn coerce(&mut self, scalar: Scalar, to: impl Into<Ty>) -> Result<Scalar> {
        let (from, to) = (scalar.ty, to.into());
        if from.base.fits(to.base) || (is_text(from) && matches!(to.alias, Some(Alias::Reg(_)))) {
            return self.cast(scalar, to);
        }
        let message = format!("{} is needed, and this is {}", shown(to), shown(from));
        Err(ErrorKind::DatatypeMismatch.error(message))
    }

    /// Converts scalars to the one type that they can all have. `what` names them in an error.
    pub(super) fn unify(&mut self, what: &str, scalars: Vec<Scalar>) -> Result<(Ty, Vec<Scalar>)> {
        let has_name = scalars.iter().any(|it| it.ty.alias == Some(Alias::Name));
        let scalars = Vec::from_iter(scalars.into_iter().map(|it| it.with_declared_type(has_name)));
        let ty = common(what, scalars.iter().map(|scalar| scalar.ty))?;
        Ok((ty, scalars.into_iter().map(|scalar| self.cast(scalar, ty)).collect::<Result<_>>()?))
    }

    /// The same rows, with each column converted to its type among these.
    pub(super) fn conform(&self, mut plan: Plan, types: &[Ty]) -> Result<Plan> {
        if plan.columns.iter().map(|column| &column.ty).eq(types) {
            // Only their collations can differ.
            plan.columns.iter_mut().zip(types).for_each(|(column, &ty)| column.ty = ty);
            return Ok(plan);
        }
        let pairs = plan.columns.iter().zip(types);
        let conversions = pairs.clone().map(|(column, &ty)| self.conversion(column.ty, ty));
        let conversions: Vec<_> = conversions.collect::<Result<_>>()?;
        let columns = pairs.map(|(column, &ty)| Column::new(&column.name, ty)).collect();
        Ok(Plan::new(columns, move |env| {
            let row = |row: &Row| {
                let values = row.iter().zip(&conversions);
                values
                    .map(|(value, how)| env.keep(convert(how, value.clone(), &env.catalog)?))
                    .collect()
            };
            (plan.rows)(env)?.iter().map(row).collect()
        }))
    }

    /// A column that nothing has given a type is text.
    pub(super) fn settled(&self, plan: Plan) -> Result<Plan> {
        let settle =
            |it: &Column| if it.ty.is_unknown() { Ty { base: Type::Text, ..it.ty } } else { it.ty };
        let types: Vec<_> = plan.columns.iter().map(settle).collect();
        self.conform(plan, &types)
    }

    /// The types that have a spelling of their own, such as `regclass`, are sent as that text.
    pub fn for_client(&self, plan: Plan) -> Result<Plan> {
        let sent = |Column { ty, .. }: &Column| match ty.alias {
            _ if ty.is_unknown() => Type::Text.into(),
            Some(Alias::Vector | Alias::Numbered) => Type::Text.into(),
            Some(Alias::FromZero) => ty.base.into(),
            Some(_) if ty.element().is_some() => Type::Text.array().into(),
            Some(Alias::Reg(_)) => Type::Text.into(),
            _ => *ty,
        };
        let types: Vec<_> = plan.columns.iter().map(sent).collect();
        let mut sent = self.conform(plan.clone(), &types)?;
        for (sent, Column { ty, .. }) in sent.columns.iter_mut().zip(plan.columns) {
            // ODBC reads a vector's text only if it is told the type.
            if ty.alias == Some(Alias::Vector) {
                sent.ty.alias = Some(Alias::Spelt(ty.oid()));
            }
        }
        Ok(sent)
    }
}

/// The one type that values of these types can all have. It has an alias only if they all do, or
/// if a name or a `varchar` comes first and one of them is a name.
pub(super) fn common(what: &str, types: impl Iterator<Item = Ty> + Clone) -> Result<Ty> {
    let base = common_type(what, types.clone().map(|ty| ty.base))?;
    let known = types.clone().filter(|ty| !ty.is_unknown());
    let is_name = |ty: Ty| ty.alias == Some(Alias::Name);
    let may_yield = known.clone().next().is_some_and(|ty| is_name(ty) || ty.base == Type::Varchar);
    if base.is_string() && may_yield && known.clone().any(is_name) {
        return Ok(Ty::new(Type::Text, Some(Alias::Name)).made_from(types));
    }
    let mut aliases = known.map(|ty| ty.alias);
    let first = aliases.next().flatten();
    Ok(Ty::new(base, first.filter(|_| aliases.all(|alias| alias == first))).made_from(types))
}

pub(super) fn shown(ty: Ty) -> String {
    types::format(ty.oid()).unwrap_or_default()
}

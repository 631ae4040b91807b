//! Calls of functions, and of the operators that are functions.

use std::rc::Rc;

use sqlparser::ast::{Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments};
use trefoil_model::{ErrorKind, Result};
use trefoil_scalar::{Evaluator, Type, resolve};

use super::expr::element_of;
use super::{Binder, Compute, Env, Scalar};
use crate::reach::function_name;
use crate::types::{Alias, Object, Ty};
use crate::{Value, functions, unsupported};

/// The functions that write any argument as text, so that a `regclass` must be a name by then.
const WRITE_AS_TEXT: &[&str] =
    &["||", "concat", "concat_ws", "format", "array_to_string", "quote_literal", "quote_nullable"];

/// A function that returns a set: the type of its values, and how to find them.
pub(super) type Set = (Ty, Compute<Vec<Value>>);

/// The arguments of a call. The `*` of `count(*)` is none.
pub(super) fn arguments(list: &[FunctionArg]) -> Result<Vec<&Expr>> {
    let given = list.iter().filter(|it| **it != FunctionArg::Unnamed(FunctionArgExpr::Wildcard));
    let plain = given.map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Ok(expr),
        other => Err(unsupported(format_args!("the argument {other}"))),
    });
    plain.collect()
}

impl Binder {
    pub(super) fn call(&mut self, call: &Function) -> Result<Scalar> {
        let name = function_name(&call.name);
        let list = match &call.args {
            FunctionArguments::None => return self.function(&name, Vec::new()),
            FunctionArguments::Subquery(query) if name == "array" => return self.array_from(query),
            FunctionArguments::List(list)
                if call.within_group.is_empty() && call.null_treatment.is_none() =>
            {
                list
            }
            _ => return Err(unsupported(call)),
        };
        if let Some(hoisted) = self.aggregate_or_window(&name, call, list)? {
            return Ok(hoisted);
        }
        if call.filter.is_some() || list.duplicate_treatment.is_some() || !list.clauses.is_empty() {
            return Err(unsupported(call));
        }
        let hoisted_before = self.scope().sets.calls.len();
        let arguments = self.exprs(arguments(&list.args)?)?;
        let Some((ty, values)) = self.set(&name, &arguments)? else {
            return self.function(&name, arguments);
        };
        let scope = self.scope();
        if !scope.may_hoist || scope.sets.calls.len() > hoisted_before {
            return Err(unsupported(format_args!("{name}, which returns a set, in that place")));
        }
        let cursor = scope.sets.cursor;
        self.reads.push(cursor);
        Ok(self.scope().sets.add(values, ty))
    }

    /// A call that gives one value for each row.
    pub(super) fn function(&mut self, name: &str, given: Vec<Scalar>) -> Result<Scalar> {
        let operands: Vec<_> = given.iter().map(|it| it.ty).collect();
        let result = self.uncollated_function(name, given)?;
        Ok(Scalar { ty: result.ty.made_from(operands), ..result })
    }

    fn uncollated_function(&mut self, name: &str, mut given: Vec<Scalar>) -> Result<Scalar> {
        match (name, &given[..]) {
            ("coalesce", _) => {
                let (ty, all) = self.unify("COALESCE", given)?;
                Ok(Scalar::new(ty, move |env| {
                    let mut values = all.iter().map(|scalar| scalar.eval(env));
                    values
                        .find(|value| !matches!(value, Ok(Value::Null)))
                        .unwrap_or(Ok(Value::Null))
                }))
            }
            ("greatest" | "least", _) => {
                let ((ty, all), is_least) = (self.unify(name, given)?, name == "least");
                Ok(Scalar::new(ty, move |env| {
                    let values = env.row(&all)?.into_iter().filter(|value| !value.is_null());
                    Ok(values
                        .min_by(|a, b| if is_least { a.compare(b) } else { b.compare(a) })
                        .into())
                }))
            }
            ("nullif", [value, other]) => {
                let [value, other] = self.comparable(value.clone(), other.clone())?;
                Ok(value.clone().map(value.ty, move |value, env| {
                    Ok(if value.compare(&other.eval(env)?).is_eq() { Value::Null } else { value })
                }))
            }
            ("pg_typeof", [value]) => {
                Ok(Scalar::constant(Ty::reg(Object::Type), value.ty.oid().into()))
            }
            ("json_build_object", _) if given.len().is_multiple_of(2) => self.json_object(given),
            ("array_lower" | "array_upper" | "array_position", [array, _])
                if array.ty.lower_bound() == 0 =>
            {
                given[0].ty.alias = None;
                Ok(self
                    .function(name, given)?
                    .map(Type::Int4, |bound, _| Ok((bound.int() - 1).into())))
            }
            ("current_setting", [_, _]) => Err(ErrorKind::Unsupported
                .error("current_setting with two arguments is not supported here")),
            _ => match functions::named(name) {
                Some(function) => self.catalog_function(name, function, given),
                None => self.ordinary_function(name, given),
            },
        }
    }

    fn catalog_function(
        &mut self,
        name: &str,
        function: &functions::Function,
        given: Vec<Scalar>,
    ) -> Result<Scalar> {
        let missing = || format!("function {name} does not take {} arguments", given.len());
        let types = function.parameters(given.len());
        let types = types.ok_or_else(|| ErrorKind::UndefinedFunction.error(missing()))?;
        let convert =
            |(scalar, ty): (Scalar, Ty)| match scalar.ty.is_integral() && ty.base.is_string() {
                // Many of them take an object by its name or by its oid.
                true => self.cast(scalar, ty),
                false => self.coerce(scalar, ty),
            };
        let given: Vec<_> = given.into_iter().zip(types).map(convert).collect::<Result<_>>()?;
        let body = function.body;
        Ok(Scalar::new(function.result(), move |env| match &values(&given, env)?[..] {
            [Value::Null, ..] => Ok(Value::Null),
            values => body(values, &env.catalog),
        }))
    }

    fn ordinary_function(&mut self, name: &str, given: Vec<Scalar>) -> Result<Scalar> {
        if trefoil_scalar::named(name).is_empty() {
            return Err(unsupported(format_args!("the function {name}")));
        }
        let spelt = |scalar: Scalar| match (scalar.ty.alias, scalar.ty.element()) {
            (Some(Alias::Reg(_)), None) if WRITE_AS_TEXT.contains(&name) => {
                self.cast(scalar, Type::Text)
            }
            (Some(Alias::Reg(_)), _) if WRITE_AS_TEXT.contains(&name) => {
                self.cast(scalar, Type::Text.array())
            }
            _ => Ok(scalar),
        };
        let given: Vec<_> = given.into_iter().map(spelt).collect::<Result<_>>()?;
        let call = resolve(name, &given.iter().map(|scalar| scalar.ty.base).collect::<Vec<_>>())?;
        let (given, of_names) = with_names(name, given, &call.arguments);
        let wanted = |base: Type| match of_names && base.element().unwrap_or(base).is_string() {
            true => Ty::new(base, Some(Alias::Name)),
            false => base.into(),
        };
        let arguments = given.into_iter().zip(&call.arguments);
        let converted = arguments.map(|(scalar, &base)| self.cast(scalar, wanted(base)));
        let given: Vec<_> = converted.collect::<Result<_>>()?;
        let result = call.result.element().map_or(call.result.into(), |_| wanted(call.result));
        let mut evaluator = Evaluator::new(&call, &self.catalog.database.zone)?;
        if Ty::from(Type::Text).made_from(given.iter().map(|it| it.ty)).collation.is_c() {
            evaluator = evaluator.in_c_collation();
        }
        Ok(Scalar::new(result, move |env| {
            let result = evaluator.evaluate(&values(&given, env)?)?;
            env.spend(result.heap_bytes() / 16).map(|()| result)
        }))
    }

    fn json_object(&mut self, given: Vec<Scalar>) -> Result<Scalar> {
        let is_bare = |ty: Ty| ty == Ty::JSON || ty.base == Type::Bool || ty.base.is_integer();
        if let Some(other) = given
            .iter()
            .find(|it| it.ty.element().is_some() || it.ty.base.is_number() && !is_bare(it.ty))
        {
            return Err(unsupported(format_args!("{} in JSON", other.ty.base)));
        }
        let bare: Vec<_> =
            given.iter().enumerate().map(|(at, it)| at % 2 == 1 && is_bare(it.ty)).collect();
        let texts: Vec<_> =
            given.into_iter().map(|it| self.cast(it, Type::Text)).collect::<Result<_>>()?;
        Ok(Scalar::new(Ty::JSON, move |env| {
            let item = |(text, &is_bare): (Value, &bool)| match text.non_null().map(Value::text) {
                Some(text) if is_bare => text.to_owned(),
                text => serde_json::Value::from(text).to_string(),
            };
            let items: Vec<_> = values(&texts, env)?.into_iter().zip(&bare).map(item).collect();
            let pairs: Vec<_> = items.chunks(2).map(|pair| pair.join(" : ")).collect();
            Ok(format!("{{{}}}", pairs.join(", ")).into())
        }))
    }

    /// A call, if its function returns a set.
    pub(super) fn set(&mut self, name: &str, given: &[Scalar]) -> Result<Option<Set>> {
        let of_array =
            |array: &Scalar, each: fn(&Value, i64, i64) -> Value| -> Compute<Vec<Value>> {
                let (array, first) = (array.clone(), array.ty.lower_bound());
                Rc::new(move |env| {
                    let array = array.eval(env)?;
                    let items = array.non_null().map_or(&[][..], Value::items).iter().zip(0..);
                    items
                        .map(|(item, before)| env.keep(each(item, first + before, before + 1)))
                        .collect()
                })
            };
        Ok(Some(match (name, given) {
            ("unnest", [array]) => {
                (element_of(array.ty)?, of_array(array, |item, _, _| item.clone()))
            }
            ("regexp_split_to_table" | "string_to_table", _) => {
                let array = self.function(&name.replace("table", "array"), given.to_vec())?;
                return self.set("unnest", &[array]);
            }
            ("generate_subscripts", [array, dimension]) => {
                element_of(array.ty)?;
                let dimension = self.coerce(dimension.clone(), Type::Int4)?;
                let subscripts = of_array(array, |_, subscript, _| subscript.into());
                let if_first = move |env: &Env| match dimension.eval(env)? {
                    Value::Int(1) => subscripts(env),
                    _ => Ok(Vec::new()),
                };
                (Type::Int4.into(), Rc::new(if_first))
            }
            ("information_schema._pg_expandarray", [array])
                if element_of(array.ty)?.is_integral() =>
            {
                let numbered =
                    of_array(array, |item, _, number| vec![item.clone(), number.into()].into());
                (Ty::new(array.ty.base, Some(Alias::Numbered)), numbered)
            }
            ("generate_series", [_, _] | [_, _, _]) => self.series(given)?,
            // No table is a partition.
            ("pg_partition_ancestors", [_]) => {
                (Ty::reg(Object::Relation), Rc::new(|_| Ok(Vec::new())))
            }
            _ => return Ok(None),
        }))
    }

    fn series(&mut self, given: &[Scalar]) -> Result<Set> {
        let ty =
            if given.iter().any(|it| it.ty.base == Type::Int8) { Type::Int8 } else { Type::Int4 };
        let bounds: Vec<_> =
            given.iter().map(|it| self.coerce(it.clone(), ty)).collect::<Result<_>>()?;
        let series = move |env: &Env| {
            let (first, last, step) = match values(&bounds, env)?[..] {
                [Value::Int(first), Value::Int(last)] => (first, last, 1),
                [_, _, Value::Int(0)] => {
                    return Err(ErrorKind::InvalidParameter.error("step size cannot equal zero"));
                }
                [Value::Int(first), Value::Int(last), Value::Int(step)] => (first, last, step),
                _ => return Ok(Vec::new()),
            };
            let numbers = std::iter::successors(Some(first), |number| number.checked_add(step));
            let within = numbers
                .take_while(|&number| if step > 0 { number <= last } else { number >= last });
            within.map(|number| env.keep(number.into())).collect()
        };
        Ok((ty.into(), Rc::new(series)))
    }
}

fn values(scalars: &[Scalar], env: &Env) -> Result<Vec<Value>> {
    scalars.iter().map(|scalar| scalar.eval(env)).collect()
}

/// A function's arguments, and whether it takes arrays of any one type, and that is `name` here.
fn with_names(function: &str, given: Vec<Scalar>, types: &[Type]) -> (Vec<Scalar>, bool) {
    let is_name = |ty: Ty| ty.alias == Some(Alias::Name);
    let takes_any = (function.starts_with("array_") && function != "array_to_string"
        || ["@>", "<@", "&&", "||", "subscript"].contains(&function))
        && types.iter().any(|ty| ty.element().is_some());
    if !takes_any || !given.iter().any(|it| is_name(it.ty)) {
        return (given, false);
    }
    let given = Vec::from_iter(given.into_iter().map(|it| it.with_declared_type(true)));
    let elements = given.iter().map(|it| it.ty.element().unwrap_or(it.ty));
    let common = super::convert::common(function, elements.filter(|ty| ty.base.is_string()));
    (given, common.is_ok_and(is_name))
}

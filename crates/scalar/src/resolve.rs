//! Chooses the signature that a call means, and the type that several values have in common.
//!
//! The rules are those of the chapter "Type Conversion" in PostgreSQL's manual.

use trefoil_model::{Error, ErrorKind, Result};

use crate::function::Body;
use crate::types::Category;
use crate::{Function, Parameter, Type, named};

/// A call whose signature has been chosen.
#[derive(Debug)]
pub struct Call {
    /// The signature.
    pub function: &'static Function,
    /// The type to which each argument must be converted.
    pub arguments: Vec<Type>,
    /// The type of the result.
    pub result: Type,
}

/// The type for the branches of a `CASE`, a `UNION` or the like, which `what` names.
pub fn common_type(what: &str, types: impl IntoIterator<Item = Type>) -> Result<Type> {
    let mut known = types.into_iter().filter(|&ty| ty != Type::Unknown);
    let first = known.next().unwrap_or(Type::Text);
    known.try_fold(first, |common, ty| {
        let message = || format!("{what} types {common} and {ty} cannot be matched");
        match (ty.fits(common), common.fits(ty)) {
            _ if ty.category() != common.category() => {
                Err(ErrorKind::DatatypeMismatch.error(message()))
            }
            (true, _) => Ok(common),
            (false, true) => Ok(ty),
            (false, false) => Err(ErrorKind::CannotCoerce.error(message())),
        }
    })
}

/// The signature of a function or an operator that arguments of these types call.
pub fn resolve(name: &str, given: &[Type]) -> Result<Call> {
    // A decimal chooses as the numeric that it is in PostgreSQL.
    let types: Vec<_> = given.iter().map(|&ty| swap(ty, Type::Decimal, Type::Numeric)).collect();
    let viable = named(name).iter().filter(|it| !it.takes_decimal());
    let mut calls: Vec<_> = viable.filter_map(|function| instantiate(function, &types)).collect();
    if calls.is_empty() {
        return Err(failure(ErrorKind::UndefinedFunction, name, given, "does not exist"));
    }
    if calls.len() > 1 {
        narrow(&mut calls, &types, is_operator(name));
    }
    let Ok([mut call]) = <[Call; 1]>::try_from(calls) else {
        return Err(failure(ErrorKind::AmbiguousFunction, name, given, "is not unique"));
    };
    if let Body::Widened(wider) = call.function.body {
        call = exactly(name, wider)?;
    }
    Ok(with_decimals(call, given))
}

fn exactly(name: &str, types: &[Type]) -> Result<Call> {
    let calls = named(name).iter().filter(|it| !matches!(it.body, Body::Widened(_)));
    (calls.filter_map(|it| instantiate(it, types)).find(|call| call.arguments == types))
        .ok_or_else(|| failure(ErrorKind::UndefinedFunction, name, types, "does not exist"))
}

/// A call on numerics is made on doubles, if that is how all its numerics are held and the table
/// has such a signature.
fn with_decimals(call: Call, given: &[Type]) -> Call {
    let has = |ty: Type| given.contains(&ty) || given.contains(&ty.array());
    if has(Type::Numeric) || !has(Type::Decimal) {
        return call;
    }
    let held = call.arguments.iter().map(|&ty| swap(ty, Type::Numeric, Type::Decimal));
    let held: Vec<_> = held.collect();
    // A function that would show the number is given its digits.
    let shows = call.function.parameters.contains(&Parameter::Any);
    exactly(call.function.name, &held).ok().filter(|_| !shows).unwrap_or(call)
}

fn swap(ty: Type, from: Type, to: Type) -> Type {
    match ty {
        _ if ty == from => to,
        _ if ty == from.array() => to.array(),
        _ => ty,
    }
}

fn is_operator(name: &str) -> bool {
    !name.starts_with(|first: char| first.is_alphabetic() || first == '_')
}

fn failure(kind: ErrorKind, name: &str, types: &[Type], problem: &str) -> Error {
    let types: Vec<_> = types.iter().map(ToString::to_string).collect();
    let message = match &types[..] {
        [left, right] if is_operator(name) => format!("operator {problem}: {left} {name} {right}"),
        [right] if is_operator(name) => format!("operator {problem}: {name} {right}"),
        _ => format!("function {name}({}) {problem}", types.join(", ")),
    };
    kind.error(message).with_hint("You might need to add explicit type casts.")
}

/// The call, if the arguments convert implicitly to what the signature takes.
fn instantiate(function: &'static Function, types: &[Type]) -> Option<Call> {
    let mut elements = Vec::new();
    for (parameter, &ty) in function.parameters_for(types.len())?.zip(types) {
        match parameter {
            Parameter::Exactly(wanted) if !ty.fits(wanted) => return None,
            Parameter::Array if ty != Type::Unknown => elements.push(ty.element()?),
            Parameter::Element => elements.push(ty),
            _ => {}
        }
    }
    let element = common_type("argument", elements).ok()?;
    if element.element().is_some() && function.parameters.contains(&Parameter::Array) {
        return None;
    }
    // `any` beside `||` is anything but an array.
    if is_operator(function.name) && function.parameters.contains(&Parameter::Any) {
        types.iter().all(|ty| ty.element().is_none()).then_some(())?;
    }
    let concrete = |parameter, given| match parameter {
        Parameter::Exactly(ty) => ty,
        Parameter::Element => element,
        Parameter::Array => element.array(),
        Parameter::Any => swap(given, Type::Unknown, Type::Text),
    };
    let parameters = function.parameters_for(types.len())?.zip(types);
    let arguments = parameters.map(|(parameter, &given)| concrete(parameter, given)).collect();
    Some(Call { function, arguments, result: concrete(function.returns, Type::Unknown) })
}

/// The type that a signature declares for an argument, unless it takes many.
fn declared(call: &Call, at: usize) -> Option<Type> {
    let parameters = &call.function.parameters;
    if let Parameter::Exactly(ty) = parameters[at.min(parameters.len() - 1)] {
        return Some(ty);
    }
    None
}

/// Keeps the calls with the best score.
fn keep_best(calls: &mut Vec<Call>, score: impl Fn(&Call) -> usize) {
    let best = calls.iter().map(&score).max();
    calls.retain(|call| Some(score(call)) == best);
}

/// Drops the calls that PostgreSQL would not choose.
fn narrow(calls: &mut Vec<Call>, types: &[Type], is_operator: bool) {
    let count = |call: &Call, test: &dyn Fn(Type, Type) -> bool| {
        (0..types.len())
            .filter(|&at| declared(call, at).is_some_and(|it| test(types[at], it)))
            .count()
    };
    // Beside an operand of a known type, an operator first tries an unknown one as that type too.
    if let (true, [Type::Unknown, known] | [known, Type::Unknown]) = (is_operator, types) {
        keep_best(calls, |call| usize::from(count(call, &|_, wanted| wanted == *known) == 2));
    }
    keep_best(calls, |call| count(call, &|given, wanted| given == wanted));
    keep_best(calls, |call| {
        count(call, &|given, wanted| {
            given == wanted || (wanted.is_preferred() && wanted.category() == given.category())
        })
    });

    // An unknown argument is a string if any signature takes one, and otherwise of the category
    // that all take. A preferred type of that category wins.
    let unknown = || (0..types.len()).filter(|&at| types[at] == Type::Unknown);
    let category_at = |at: usize| {
        let categories: Vec<_> =
            calls.iter().map(|call| declared(call, at).map(Type::category)).collect();
        let string = Some(Category::String);
        let chosen = if categories.contains(&string) { string } else { categories[0] };
        let is_clear = chosen == string || categories.iter().all(|&it| it == chosen);
        let takes = |call: &Call| declared(call, at).filter(|ty| Some(ty.category()) == chosen);
        let has_preferred = calls.iter().filter_map(takes).any(Type::is_preferred);
        is_clear.then_some((at, chosen, has_preferred))
    };
    if let Some(choices) = unknown().map(category_at).collect::<Option<Vec<_>>>() {
        keep_best(calls, |call| {
            usize::from(choices.iter().all(|&(at, category, has_preferred)| {
                let ty = declared(call, at);
                ty.map(Type::category) == category
                    && (!has_preferred || ty.is_some_and(Type::is_preferred))
            }))
        });
    }

    // Lastly, if all known arguments have one type, the unknown ones are taken to have it too.
    let mut known = types.iter().filter(|&&ty| ty != Type::Unknown);
    if let Some(&first) = known.next()
        && known.all(|&ty| ty == first)
    {
        let assumed = vec![first; types.len()];
        keep_best(calls, |call| usize::from(instantiate(call.function, &assumed).is_some()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Type::*;

    #[test]
    fn a_call_gets_the_signature_that_postgres_gives_it() {
        for (name, types, expected) in [
            ("+", &[Int2, Int4][..], Ok(Int4)),
            ("*", &[Float4, Int4], Ok(Float8)),
            ("*", &[Float4, Float4], Ok(Float4)),
            ("*", &[Int4, Decimal], Ok(Decimal)),
            ("*", &[Numeric, Decimal], Ok(Numeric)),
            ("*", &[Int8, Interval], Ok(Interval)),
            ("-", &[Date, Interval], Ok(Timestamp)),
            ("-", &[Timestamptz, Unknown], Ok(Interval)),
            ("round", &[Int4], Ok(Float8)),
            ("round", &[Decimal, Int4], Ok(Numeric)),
            ("date_trunc", &[Unknown, Date], Ok(Timestamptz)),
            ("||", &[Unknown, Int4], Ok(Text)),
            ("+", &[Unknown, Unknown], Err(ErrorKind::AmbiguousFunction)),
            ("=", &[Text, Int4], Err(ErrorKind::UndefinedFunction)),
        ] {
            let found = resolve(name, types).map(|call| call.result).map_err(|error| error.kind);
            assert_eq!(found, expected, "{name} {types:?}");
        }
    }
}

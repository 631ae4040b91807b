//! `current_setting('name')`. The engine knows few of a connection's variables, so it is given the
//! value in place of the name, under a function that returns its argument.

use std::borrow::Cow;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, Value,
    visit_expressions_mut,
};
use trefoil_model::{ErrorKind, Result};

use super::variables::Variables;
use crate::Query;

const NAME: &str = "current_setting";

/// The query, with the present value of each variable that it asks for.
pub(super) fn fill<'a>(query: &'a Query, variables: &Variables) -> Result<Cow<'a, Query>> {
    let mut words = query.text.as_bytes().windows(NAME.len());
    if !words.any(|word| word.eq_ignore_ascii_case(NAME.as_bytes())) {
        return Ok(Cow::Borrowed(query));
    }
    let mut tree = query.tree()?.clone();
    let failure = visit_expressions_mut(&mut tree, |expr| match expr {
        Expr::Function(call) if is_wanted(call) => {
            answer(call, variables).map_or_else(ControlFlow::Break, ControlFlow::Continue)
        }
        _ => ControlFlow::Continue(()),
    });
    failure.break_value().map_or_else(|| Ok(Cow::Owned(query.rewritten(tree))), Err)
}

fn is_wanted(call: &Function) -> bool {
    let name = call.name.0.last().and_then(|part| part.as_ident());
    name.is_some_and(|name| name.value.eq_ignore_ascii_case(NAME))
}

fn answer(call: &mut Function, variables: &Variables) -> Result<()> {
    let not_constant = || ErrorKind::Unsupported.error("current_setting takes only constants");
    let FunctionArguments::List(list) = &mut call.args else { return Err(not_constant()) };
    let constants = list.args.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Value(constant))) => Some(&constant.value),
        _ => None,
    });
    let (name, may_be_missing) = match constants.collect::<Vec<_>>()[..] {
        [Some(Value::SingleQuotedString(name))] => (name, false),
        [Some(Value::SingleQuotedString(name)), Some(Value::Boolean(may))] => (name, *may),
        _ => return Err(not_constant()),
    };
    let value = match variables.get(name) {
        Ok((_, value)) => Value::SingleQuotedString(value.into()),
        Err(_) if may_be_missing => Value::Null,
        Err(error) => return Err(error),
    };
    list.args = vec![FunctionArg::Unnamed(Expr::value(value).into())];
    call.name = vec![Ident::new("trefoil"), Ident::new(NAME)].into();
    Ok(())
}

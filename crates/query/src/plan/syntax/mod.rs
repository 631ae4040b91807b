//! Respells a query, where PostgreSQL's syntax means something that DataFusion's planner lacks.

pub(crate) mod names;
mod using;

use std::ops::ControlFlow;

use datafusion::common::{DataFusionError, Result, not_impl_err};
use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, Function, FunctionArg, FunctionArgumentList, FunctionArguments, Ident,
    LimitClause, ObjectName, OrderByExpr, OrderByKind, Query, Select, SelectItem, SetExpr,
    Statement, TableAlias, TableFactor, Value, VisitMut, VisitorMut, visit_expressions,
};

/// The same query, for DataFusion.
pub(super) fn respell(mut query: Statement) -> Result<Statement> {
    query.visit(&mut Respell::default()).break_value().map_or(Ok(query), Err)
}

/// How often a query has this name where the planner will look for a column.
pub(crate) fn columns_named(query: Statement, name: &str) -> usize {
    let mut count = 0;
    let _ = visit_expressions(&respell(query).ok(), |expr| {
        count += usize::from(matches!(expr, Expr::Identifier(found) if found.value == name));
        ControlFlow::<()>::Continue(())
    });
    count
}

#[derive(Default)]
struct Respell {
    unnamed_tables: usize,
}

impl VisitorMut for Respell {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<DataFusionError> {
        let order = match query.order_by.as_mut().map(|order| &mut order.kind) {
            Some(OrderByKind::Expressions(keys)) => &mut keys[..],
            _ => &mut [],
        };
        flow(selects(&mut query.body, order).and_then(|()| fetch_as_limit(query)))
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<DataFusionError> {
        // Without a name, two subqueries could not each have a `count`.
        if let TableFactor::Derived { alias: alias @ None, .. } = table {
            self.unnamed_tables += 1;
            let name = Ident::new(format!("unnamed subquery {}", self.unnamed_tables));
            *alias = Some(TableAlias { explicit: true, name, columns: Vec::new(), at: None });
        }
        flow(using::refuse_in_brackets(table))
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<DataFusionError> {
        if let Expr::Identifier(name) = expr
            && is_keyword_for_function(name)
        {
            *expr = call(&name.value, []);
        }
        ControlFlow::Continue(())
    }
}

fn flow(result: Result<()>) -> ControlFlow<DataFusionError> {
    result.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}

/// Respells the `SELECT`s that are one query's own. The visitor comes to those in brackets.
fn selects(body: &mut SetExpr, order: &mut [OrderByExpr]) -> Result<()> {
    match body {
        SetExpr::Select(select) => {
            using::merge_columns(select, order)?;
            order_distinct_by_position(select, order);
            names::assign(select, order);
            Ok(())
        }
        SetExpr::SetOperation { left, right, .. } => {
            selects(left, &mut [])?;
            selects(right, &mut [])
        }
        _ => Ok(()),
    }
}

/// After `DISTINCT`, DataFusion does not see that a sort key repeats a column that has an alias.
fn order_distinct_by_position(select: &Select, order: &mut [OrderByExpr]) {
    if select.distinct != Some(Distinct::Distinct) {
        return;
    }
    // A name or a number there already stands for a column.
    for key in
        order.iter_mut().filter(|key| !matches!(key.expr, Expr::Identifier(_) | Expr::Value(_)))
    {
        let mut before_wildcard = select.projection.iter().map_while(|item| match item {
            SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
            _ => None,
        });
        if let Some(at) = before_wildcard.position(|expr| *expr == key.expr) {
            key.expr = number(at + 1);
        }
    }
}

fn number(number: usize) -> Expr {
    Expr::value(Value::Number(number.to_string(), false))
}

fn fetch_as_limit(query: &mut Query) -> Result<()> {
    let Some(fetch) = query.fetch.take() else { return Ok(()) };
    if fetch.with_ties || fetch.percent {
        return not_impl_err!("FETCH takes only ROWS ONLY: for ties, use QUALIFY rank() OVER");
    }
    let offset = match query.limit_clause.take() {
        None => None,
        Some(LimitClause::LimitOffset { limit: None, offset, .. }) => offset,
        Some(_) => return not_impl_err!("a query has a LIMIT or a FETCH, not both"),
    };
    let limit = fetch.quantity.or_else(|| Some(number(1)));
    query.limit_clause = Some(LimitClause::LimitOffset { limit, offset, limit_by: Vec::new() });
    Ok(())
}

/// The parser knows the others, such as `current_user`.
fn is_keyword_for_function(name: &Ident) -> bool {
    name.quote_style.is_none() && name.value.eq_ignore_ascii_case("current_schema")
}

fn call(name: &str, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    let args = arguments.into_iter().map(|expr| FunctionArg::Unnamed(expr.into())).collect();
    let list = FunctionArgumentList { duplicate_treatment: None, args, clauses: Vec::new() };
    Expr::Function(Function {
        name: ObjectName::from(vec![Ident::new(name)]),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(list),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}

/// What an identifier stands for: as written if it is quoted, and otherwise in lower case.
fn folded(name: &Ident) -> String {
    match name.quote_style {
        Some(_) => name.value.clone(),
        None => name.value.to_ascii_lowercase(),
    }
}

//! Finds the parts of an expression that reach beyond one row's values, and binds them.
//!
//! Those are names, subqueries, and calls of aggregates, window functions and set-returning functions.
//! What remains around them is [scalar](super::scalar).

use std::ops::ControlFlow;

use datafusion::common::{DataFusionError, Result};
use datafusion::logical_expr::{Expr, SortExpr, lit};
use datafusion::sql::sqlparser::ast::{self, VisitMut, VisitorMut};
use trefoil_model::ErrorKind;
use trefoil_sql::bucket_zones::{IN_UTC, OLD_BUCKETS};
use trefoil_sql::statement::ASSIGN;

use super::scope::{Named, find};
use super::search::any_expression;
use super::{
    Binder, aggregate, error, folded, folded_parts, foreign, refusal, scalar, set_function,
    timescale,
};

/// A call of a function, with every clause that one can have.
pub(super) struct Call<'a> {
    pub name: String,
    pub arguments: &'a [ast::FunctionArg],
    pub is_distinct: bool,
    pub order: &'a [ast::OrderByExpr],
    pub within_group: &'a [ast::OrderByExpr],
    pub filter: Option<&'a ast::Expr>,
    pub ignores_nulls: bool,
    pub over: Option<&'a ast::WindowType>,
}

impl<'a> Call<'a> {
    pub fn of(function: &'a ast::Function) -> Result<Self> {
        let ast::Function {
            name,
            uses_odbc_syntax: false,
            parameters: ast::FunctionArguments::None,
            args,
            filter,
            null_treatment,
            over,
            within_group,
        } = function
        else {
            return Err(foreign("call"));
        };
        let mut call = Self {
            name: function_name(name)?,
            arguments: &[],
            is_distinct: false,
            order: &[],
            within_group,
            filter: filter.as_deref(),
            ignores_nulls: *null_treatment == Some(ast::NullTreatment::IgnoreNulls),
            over: over.as_ref(),
        };
        match args {
            ast::FunctionArguments::None => {}
            ast::FunctionArguments::Subquery(_) => return Err(foreign("call")),
            ast::FunctionArguments::List(ast::FunctionArgumentList {
                duplicate_treatment,
                args,
                clauses,
            }) => {
                call.arguments = args;
                call.is_distinct = *duplicate_treatment == Some(ast::DuplicateTreatment::Distinct);
                for clause in clauses {
                    match clause {
                        ast::FunctionArgumentClause::OrderBy(keys) => call.order = keys,
                        ast::FunctionArgumentClause::IgnoreOrRespectNulls(how) => {
                            call.ignores_nulls = *how == ast::NullTreatment::IgnoreNulls;
                        }
                        _ => return Err(foreign("call")),
                    }
                }
            }
        }
        Ok(call)
    }

    pub fn has_clauses(&self) -> bool {
        self.is_distinct
            || self.ignores_nulls
            || self.filter.is_some()
            || !(self.order.is_empty() && self.within_group.is_empty())
    }
}

/// A function's name, without `pg_catalog`.
pub(super) fn function_name(name: &ast::ObjectName) -> Result<String> {
    let parts = folded_parts(name)?;
    Ok(match &parts[..] {
        [schema, name] if schema == "pg_catalog" => name.clone(),
        _ => parts.join("."),
    })
}

/// Arguments that must all be expressions, given by position.
pub(super) fn positional(arguments: &[ast::FunctionArg]) -> Result<Vec<&ast::Expr>> {
    let expr = |argument| match argument {
        &ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(ref expr)) => Ok(expr),
        _ => Err(refusal(
            "this kind of argument",
            "Give each argument as an expression, by position.",
        )),
    };
    arguments.iter().map(expr).collect()
}

pub(super) fn without_brackets(expr: &ast::Expr) -> &ast::Expr {
    match expr {
        ast::Expr::Nested(inner) => without_brackets(inner),
        other => other,
    }
}

fn is_set_call(syntax: &ast::Expr) -> bool {
    let ast::Expr::Function(call) = syntax else { return false };
    function_name(&call.name).is_ok_and(|name| set_function::returns_set(&name))
}

/// Whether a name can be a column's. The parser knows the other keywords, such as `current_user`.
fn is_column(name: &ast::Ident) -> bool {
    let is = |keyword| name.value.eq_ignore_ascii_case(keyword);
    name.quote_style.is_some() || !(is("current_schema") || is("current_role"))
}

/// Syntax for a call of a scalar function.
pub(super) fn call(name: &str, arguments: impl IntoIterator<Item = ast::Expr>) -> ast::Expr {
    let args = arguments.into_iter().map(|expr| ast::FunctionArg::Unnamed(expr.into())).collect();
    let list = ast::FunctionArgumentList { duplicate_treatment: None, args, clauses: Vec::new() };
    ast::Expr::Function(ast::Function {
        name: vec![ast::Ident::new(name)].into(),
        uses_odbc_syntax: false,
        parameters: ast::FunctionArguments::None,
        args: ast::FunctionArguments::List(list),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}

pub(super) fn binary(left: ast::Expr, op: ast::BinaryOperator, right: ast::Expr) -> ast::Expr {
    ast::Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) }
}

impl Binder<'_> {
    pub(super) fn expression(&mut self, syntax: &ast::Expr) -> Result<Expr> {
        let syntax = self.resolved(syntax)?;
        let expr = self.scalar(syntax)?;
        self.with_guards(expr)
    }

    pub(super) fn expressions(&mut self, syntax: Vec<&ast::Expr>) -> Result<Vec<Expr>> {
        syntax.into_iter().map(|it| self.expression(it)).collect()
    }

    pub(super) fn condition(&mut self, syntax: &ast::Expr) -> Result<Expr> {
        let condition = self.expression(syntax)?;
        self.as_condition(condition)
    }

    /// A condition that rows must meet. It `is_kept` if it is for [`Self::keep`], and not an outer join's.
    pub(super) fn filter_condition(&mut self, syntax: &ast::Expr, is_kept: bool) -> Result<Expr> {
        let syntax = self.resolved(syntax)?;
        let condition = self.as_condition(self.scalar(syntax)?)?;
        self.filter_with_guards(condition, is_kept)
    }

    /// A sort key, whose expression `bind` binds.
    pub(super) fn sort_key(
        &mut self,
        key: &ast::OrderByExpr,
        bind: impl FnOnce(&mut Self, &ast::Expr) -> Result<Expr>,
    ) -> Result<SortExpr> {
        let ast::OrderByExpr {
            expr,
            options: ast::OrderByOptions { asc, nulls_first },
            with_fill: None,
        } = key
        else {
            return Err(foreign("ORDER BY"));
        };
        let asc = asc.unwrap_or(true);
        let collation = self.typer.collation.save();
        let key = bind(self, expr)?;
        self.typer.collation.restore(collation);
        Ok(key.sort(asc, nulls_first.unwrap_or(!asc)))
    }

    /// The keys of an aggregate or a window, which cannot name the select list's columns.
    pub(super) fn sort_keys(&mut self, keys: &[ast::OrderByExpr]) -> Result<Vec<SortExpr>> {
        keys.iter().map(|key| self.sort_key(key, Self::expression)).collect()
    }

    /// The same syntax, with all that is not scalar bound and embedded.
    pub(super) fn resolved(&mut self, syntax: &ast::Expr) -> Result<ast::Expr> {
        let mut syntax = syntax.clone();
        syntax.visit(&mut Resolve(self)).break_value().map_or(Ok(syntax), Err)
    }

    /// What one node means, unless it is scalar. Then it may be respelled.
    fn resolve(&mut self, syntax: &mut ast::Expr) -> Result<Option<Expr>> {
        use ast::Expr as E;
        Ok(Some(match syntax {
            E::Identifier(name) if scalar::bound_index(&name.value).is_some() => return Ok(None),
            E::Identifier(name)
                if !is_column(name)
                    || folded(name) == "system_user" && self.column("system_user")?.is_none() =>
            {
                *syntax = call(&folded(name), []);
                return Ok(None);
            }
            E::Identifier(name) => self.reference(&[folded(name)])?,
            E::CompoundIdentifier(parts) => {
                self.reference(&Vec::from_iter(parts.iter().map(folded)))?
            }
            // The parser takes `t.x[1]` for an access to a field of `t`.
            E::CompoundFieldAccess { root, access_chain } => {
                if let (E::Identifier(table), [ast::AccessExpr::Dot(E::Identifier(column)), ..]) =
                    (&**root, &access_chain[..])
                {
                    **root = E::CompoundIdentifier(vec![table.clone(), column.clone()]);
                    access_chain.remove(0);
                }
                if let Some(element) = self.element_of_array_agg(root, access_chain)? {
                    return Ok(Some(element));
                }
                if access_chain.iter().any(|access| matches!(access, ast::AccessExpr::Dot(_))) {
                    return Err(whole_row());
                }
                return Ok(None);
            }
            E::IsNull(row) | E::IsNotNull(row) => {
                let Some((columns, _)) = self.whole_row(&row.clone())? else { return Ok(None) };
                let test =
                    if matches!(syntax, E::IsNull(_)) { Expr::is_null } else { Expr::is_not_null };
                columns.into_iter().map(|it| test(it.expr)).reduce(Expr::and).unwrap_or(lit(true))
            }
            E::Wildcard(_) | E::QualifiedWildcard(..) => return Err(whole_row()),
            E::GroupingSets(_) | E::Cube(_) | E::Rollup(_) => {
                return Err(error(ErrorKind::Grouping, "grouping sets belong in GROUP BY"));
            }
            E::Function(function)
                if !matches!(function.args, ast::FunctionArguments::Subquery(_)) =>
            {
                return self.function(function);
            }
            other => return self.subquery(other),
        }))
    }

    fn function(&mut self, function: &mut ast::Function) -> Result<Option<Expr>> {
        let call = Call::of(function)?;
        if timescale::is_summary(&call.name) {
            return Err(timescale::apart(&call.name));
        }
        if let Some(over) = call.over {
            return self.window_call(&call, over).map(Some);
        }
        if aggregate::is_aggregate(&call.name) {
            return self.aggregate_call(&call).map(Some);
        }
        if call.has_clauses() {
            let what = format!("{} as an aggregate function", call.name);
            return Err(refusal(&what, "docs/sql.md lists the aggregates that there are."));
        }
        match call.name.as_str() {
            "grouping" => return self.grouping_call(&call).map(Some),
            ASSIGN if any_expression(&function.args, is_set_call) => {
                let what = "a set-returning function in an assigned value";
                return Err(refusal(what, "Call it in the FROM of a subquery of one value."));
            }
            IN_UTC => return self.with_literals_in_utc(&call).map(Some),
            OLD_BUCKETS => return self.with_old_buckets(&call).map(Some),
            "time_bucket_gapfill" => return self.gapfill_call(&call).map(Some),
            "locf" | "interpolate" => return self.fill_call(&call).map(Some),
            name if timescale::is_accessor(name) => return self.accessor(&call).map(Some),
            _ if timescale::is_long_bucket(&call) => return self.named_bucket(&call).map(Some),
            _ => {}
        }
        if set_function::returns_set(&call.name) {
            return self.set_call(&call.name, positional(call.arguments)?).map(Some);
        }
        // The name of an argument is parsed as an expression, but is not a column.
        if let ast::FunctionArguments::List(list) = &mut function.args {
            for argument in &mut list.args {
                if let ast::FunctionArg::ExprNamed {
                    name: ast::Expr::Identifier(name),
                    arg,
                    operator,
                } = argument
                {
                    let (name, arg, operator) = (name.clone(), arg.clone(), operator.clone());
                    *argument = ast::FunctionArg::Named { name, arg, operator };
                }
                if matches!(
                    argument,
                    ast::FunctionArg::Unnamed(ast::FunctionArgExpr::QualifiedWildcard(_))
                ) {
                    return Err(whole_row());
                }
            }
        }
        Ok(None)
    }

    /// `(array_agg(x ORDER BY y))[n]` as `nth_value(x, n ORDER BY y)`, which need not keep every value.
    fn element_of_array_agg(
        &mut self,
        root: &ast::Expr,
        access: &[ast::AccessExpr],
    ) -> Result<Option<Expr>> {
        let (
            ast::Expr::Function(function),
            [ast::AccessExpr::Subscript(ast::Subscript::Index { index })],
        ) = (without_brackets(root), access)
        else {
            return Ok(None);
        };
        let is_position = matches!(index.to_string().parse::<i32>(), Ok(1..));
        match Call::of(function) {
            Ok(call)
                if is_position
                    && call.name == "array_agg"
                    && call.over.is_none()
                    && !call.is_distinct =>
            {
                let arguments =
                    [call.arguments, &[ast::FunctionArg::Unnamed(index.clone().into())]].concat();
                let nth = Call { name: "nth_value".into(), arguments: &arguments, ..call };
                let element = self.aggregate_call(&nth)?;
                self.check_is_no_array(&element).map(|()| Some(element))
            }
            _ => Ok(None),
        }
    }

    /// The column that a name means.
    fn reference(&self, name: &[String]) -> Result<Expr> {
        let found = match name {
            [column] => match self.column(column)? {
                None if self.table_named(column)?.is_some() => return Err(whole_row()),
                found => found,
            },
            [table @ .., column] => {
                find(&self.columns_of_table(table)?, column)?.map(|it| it.expr.clone())
            }
            [] => None,
        };
        let message = || format!("column \"{}\" does not exist", name.join("."));
        let found = if found.is_some() { found } else { self.synonym(name)? };
        found.iter().for_each(|it| self.note_use(it));
        found.ok_or_else(|| error(ErrorKind::UndefinedColumn, message()))
    }

    /// As [`Self::table_named`], if an expression is a table's whole row: `t` or `t.*`.
    pub(super) fn whole_row(
        &self,
        syntax: &ast::Expr,
    ) -> Result<Option<(Vec<Named>, Option<Expr>)>> {
        let name = match without_brackets(syntax) {
            ast::Expr::Identifier(name) if self.column(&folded(name))?.is_none() => folded(name),
            ast::Expr::QualifiedWildcard(name, _) => folded_parts(name)?.pop().unwrap_or_default(),
            _ => return Ok(None),
        };
        let row = self.table_named(&name)?;
        row.iter().flat_map(|it| &it.0).for_each(|it| self.note_use(&it.expr));
        Ok(row)
    }
}

fn whole_row() -> DataFusionError {
    refusal("a whole row as a value, except in count() and IS NULL,", "Name its columns.")
}

struct Resolve<'a, 'b>(&'a mut Binder<'b>);

impl VisitorMut for Resolve<'_, '_> {
    type Break = DataFusionError;

    fn pre_visit_expr(&mut self, syntax: &mut ast::Expr) -> ControlFlow<DataFusionError> {
        match self.0.resolve(syntax) {
            Ok(Some(expr)) => *syntax = self.0.embed(expr),
            Ok(None) => {}
            Err(error) => return ControlFlow::Break(error),
        }
        ControlFlow::Continue(())
    }

    /// A parameter takes its type from its first use, but subqueries are bound before the expression
    /// around them is typed. So a comparison with an untyped parameter is tried as soon as it is read.
    fn post_visit_expr(&mut self, syntax: &mut ast::Expr) -> ControlFlow<DataFusionError> {
        let is_open = |operand: &ast::Expr| self.0.typer.is_untyped(without_brackets(operand));
        let is_use = match &*syntax {
            ast::Expr::BinaryOp { left, right, .. } => is_open(left) || is_open(right),
            ast::Expr::Between { low, high, .. } => is_open(low) || is_open(high),
            ast::Expr::Cast { expr, .. } => is_open(expr),
            _ => false,
        };
        if is_use {
            // Any error is met again, in its turn.
            let _ = self.0.scalar(syntax.clone());
        }
        ControlFlow::Continue(())
    }
}

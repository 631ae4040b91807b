//! Scalar expressions, in which nothing is left but operators, functions, literals and bound parts.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::planner::ContextProvider;
use datafusion::logical_expr::type_coercion::binary::comparison_coercion;
use datafusion::logical_expr::{Expr, ExprSchemable, cast};
use datafusion::sql::planner::{ParserOptions, PlannerContext, SqlToRel};
use datafusion::sql::sqlparser::ast;
use trefoil_model::ErrorKind;

use super::{Binder, error, replace};

/// What an identifier that stands for a bound expression starts with. No query's text can hold it.
const BOUND: char = '\0';

/// Which bound expression an identifier stands for, if it stands for one.
pub(super) fn bound_index(name: &str) -> Option<usize> {
    name.strip_prefix(BOUND)?.parse().ok()
}

impl Binder<'_> {
    /// Syntax that stands for an expression which is already bound.
    pub(super) fn embed(&mut self, expr: Expr) -> ast::Expr {
        self.bound.push(expr);
        ast::Expr::Identifier(ast::Ident::with_quote(
            '"',
            format!("{BOUND}{}", self.bound.len() - 1),
        ))
    }

    /// Binds an expression whose names, calls of aggregates and subqueries have all been embedded.
    pub(super) fn scalar(&self, syntax: ast::Expr) -> Result<Expr> {
        let bound = |name: &str| self.bound.get(bound_index(name)?);
        if let ast::Expr::Identifier(name) = &syntax
            && let Some(expr) = bound(&name.value)
        {
            return Ok(expr.clone());
        }
        let mut parts = HashMap::new();
        let _ = ast::visit_expressions(&syntax, |part| {
            if let ast::Expr::Identifier(name) = part {
                parts.extend(bound(&name.value).map(|expr| (name.value.clone(), expr)));
            }
            ControlFlow::<()>::Continue(())
        });
        let field =
            |(name, expr): (&String, &&Expr)| Ok(Field::new(name, self.type_of(expr)?, true));
        let fields: Vec<_> = parts.iter().map(field).collect::<Result<_>>()?;
        let schema = DFSchema::from_unqualified_fields(fields.into(), HashMap::new())?;

        let field = |ty: &Option<DataType>| Some(Arc::new(Field::new("", ty.clone()?, true)));
        let types = self.parameters.iter().map(field).collect();
        let mut context = PlannerContext::new().with_prepare_param_data_types(types);
        let options = ParserOptions::from(&self.planner.options().sql_parser);
        let expr = SqlToRel::new_with_options(self.planner, options).sql_to_expr(
            syntax,
            &schema,
            &mut context,
        )?;
        replace(expr.unalias_nested().data, |expr| bound(&expr.try_as_col()?.name).cloned())
    }

    /// The type that values have when they must share one, as in the branches of a `UNION`.
    pub(super) fn common_type(&self, values: &[&Expr]) -> Result<DataType> {
        let is_unknown =
            |expr: &Expr| expr.as_literal().is_some_and(|it| it.data_type() == DataType::Utf8);
        let mut common = DataType::Null;
        for value in values.iter().filter(|value| !is_unknown(value)) {
            let ty = self.type_of(value)?;
            let mismatch =
                || error(ErrorKind::InvalidQuery, "values of two types cannot be matched");
            common = comparison_coercion(&common, &ty).ok_or_else(mismatch)?;
        }
        Ok(if common.is_null() { DataType::Utf8View } else { common })
    }

    /// An expression as a value of another type.
    pub(super) fn convert(&self, expr: Expr, ty: &DataType) -> Result<Expr> {
        Ok(if expr.get_type(&self.types)? == *ty { expr } else { cast(expr, ty.clone()) })
    }
}

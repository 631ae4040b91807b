//! Calls of aggregates: which there are, what they take, and the types of their results.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::logical_expr::expr::{AggregateFunction, NullTreatment};
use datafusion::logical_expr::planner::ContextProvider;
use datafusion::logical_expr::{AggregateUDF, Expr, SortExpr, cast, lit};
use datafusion::sql::sqlparser::ast;
use trefoil_dialect::{BYTES, CANONICAL, ORDERED, has_spellings};
use trefoil_model::{ErrorKind, WHOLE_NUMBER};

use super::expression::{Call, positional, without_brackets};
use super::{Binder, error, is_constant, refusal};

const PERCENTILES: [&str; 3] = ["percentile_cont", "percentile_disc", "approx_percentile_cont"];

fn arity(name: &str) -> Option<usize> {
    trefoil_scalar::aggregates().find(|it| it.name == name).map(|it| it.parameters.len())
}

pub(super) fn is_aggregate(name: &str) -> bool {
    arity(name).is_some()
}

/// A call of an aggregate, whether over groups or over a window.
pub(super) struct Bound {
    pub call: AggregateFunction,
    /// The type to cast its result to, where that differs from PostgreSQL's.
    pub result: Option<DataType>,
}

impl Binder<'_> {
    pub(super) fn aggregate_call(&mut self, syntax: &Call) -> Result<Expr> {
        // `percentile_cont(ARRAY[a, b])` is an array of two calls.
        if let (true, [_], Ok([ast::Expr::Array(fractions)])) = (
            PERCENTILES.contains(&syntax.name.as_str()),
            syntax.within_group,
            positional(syntax.arguments).as_deref(),
        ) {
            let (mut results, mut has_values) = (fractions.clone(), lit(true));
            for fraction in &mut results.elem {
                if matches!(fraction, ast::Expr::Array(_)) {
                    return Err(refusal("fractions in several dimensions", "Give one list."));
                }
                let arguments = &[ast::FunctionArg::Unnamed(fraction.clone().into())];
                let result =
                    self.aggregate_call(&Call { name: syntax.name.clone(), arguments, ..*syntax })?;
                has_values = result.clone().is_not_null();
                *fraction = self.embed(result);
            }
            return self.null_unless(has_values, self.scalar(ast::Expr::Array(results))?);
        }
        let Bound { call, result } = self.bind_aggregate(syntax)?;
        let call = Expr::AggregateFunction(call);
        if self.is_of_outer_query(&call)? {
            let what = "an aggregate of only an outer query's columns";
            return Err(refusal(what, "Call it in the outer query, in a subquery in FROM."));
        }
        let column = self.gather(call)?;
        self.with_result_type(column, result)
    }

    /// An aggregate's column as the [type of its result](Bound::result).
    pub(super) fn with_result_type(&self, column: Expr, result: Option<DataType>) -> Result<Expr> {
        match result {
            // Arrow's cast gives an infinity for a number that is too large.
            Some(ty @ DataType::Float32) if !self.keeps_overflows() => self.convert(column, &ty),
            _ => Ok(result.into_iter().fold(column, cast)),
        }
    }

    /// Whether a sum of floats that is out of range is infinite, and no error. It is in a continuous aggregate, where
    /// one such bucket would fail all its refreshes, and so keep its table's windows from expiring.
    fn keeps_overflows(&self) -> bool {
        self.views.last().is_some_and(|it| it.continuous().is_some())
    }

    /// The column that will hold a call's results.
    pub(super) fn gather(&mut self, call: Expr) -> Result<Expr> {
        let Expr::AggregateFunction(AggregateFunction { func, .. }) = &call else {
            return Ok(call);
        };
        let name = func.name().to_owned();
        let define = |this: &mut Self, call: &Expr| Ok(this.define(&name, call.clone())?.0);
        self.column_for(|level| &mut level.aggregates, call, define)
    }

    pub(super) fn aggregate_named(&self, name: &str) -> Result<Arc<AggregateUDF>> {
        self.planner
            .get_aggregate_meta(name)
            .ok_or_else(|| internal_datafusion_err!("{name} is not installed"))
    }

    /// A call of an aggregate that has no clauses.
    pub(super) fn plain_aggregate(
        &self,
        name: &str,
        argument: Expr,
        order: Vec<SortExpr>,
    ) -> Result<Expr> {
        let function = self.aggregate_named(name)?;
        Ok(Expr::AggregateFunction(AggregateFunction::new_udf(
            function,
            vec![argument],
            false,
            None,
            order,
            None,
        )))
    }

    pub(super) fn bind_aggregate(&mut self, syntax: &Call) -> Result<Bound> {
        let name = match syntax.name.as_str() {
            // Unlike these, `min` and `max` can slide over a window's frame.
            "bool_and" | "every" if syntax.over.is_some() => "min",
            "bool_or" if syntax.over.is_some() => "max",
            "every" => "bool_and",
            other => other,
        };
        let mut arguments = match name {
            "count" => vec![self.counted(syntax)?],
            _ => self.expressions(positional(syntax.arguments)?)?,
        };
        let mut order = self.sort_keys(syntax.order)?;
        let takes_group = PERCENTILES.contains(&name) || name == "mode";
        match syntax.within_group {
            [] if name != "mode" => order.retain(|_| ORDERED.contains(&name)),
            [key] if takes_group && order.is_empty() => {
                let mut key = self.sort_key(key, Self::expression)?;
                if name == "mode" && self.type_of(&key.expr)?.is_floating() {
                    let is_decimal = self.is_decimal(&key.expr);
                    key.expr = CANONICAL.call(vec![key.expr]);
                    self.decimals.get_mut().extend(is_decimal.then(|| key.expr.clone()));
                }
                arguments.insert(0, key.expr.clone());
                if name == "mode" && has_spellings(&self.type_of(&key.expr)?) {
                    key.expr = CANONICAL.call(vec![key.expr]);
                }
                if name == "mode" && self.type_of(&key.expr)?.is_nested() {
                    key.expr = BYTES.call(vec![key.expr]);
                }
                order = vec![key];
            }
            _ => {
                let message =
                    "mode and the percentiles take WITHIN GROUP, with one key, and no others do";
                return Err(error(ErrorKind::InvalidQuery, message));
            }
        }
        if Some(arguments.len()) != arity(name) {
            let message =
                format!("function {} does not take {} arguments", syntax.name, arguments.len());
            return Err(error(ErrorKind::UndefinedFunction, message));
        }
        if syntax.ignores_nulls && !ORDERED.contains(&name) {
            return Err(error(
                ErrorKind::InvalidQuery,
                format!("{name} does not take IGNORE NULLS"),
            ));
        }

        if name == "array_agg" {
            self.check_can_be_element(&arguments[0])?;
        }

        let mut result = None;
        let mut convert = |this: &Self, at: usize, ty: DataType| {
            arguments[at] = this.convert(std::mem::take(&mut arguments[at]), &ty)?;
            Result::<bool>::Ok(is_constant(&arguments[at]))
        };
        let is_second_constant = match name {
            "string_agg" => convert(self, 1, DataType::Utf8View)?,
            "nth_value" => convert(self, 1, DataType::Int64)?,
            _ if PERCENTILES.contains(&name) => {
                if self.type_of(&arguments[1])?.is_nested() {
                    return Err(refusal(
                        "an array of fractions that is not written out",
                        "Write ARRAY[0.5, 0.9].",
                    ));
                }
                arguments[1] =
                    self.convert(std::mem::take(&mut arguments[1]), &DataType::Float64)?;
                is_constant(&arguments[1])
            }
            _ => true,
        };
        if !is_second_constant {
            return Err(refusal(
                &format!("{name} with an argument that varies from row to row"),
                "Use a constant.",
            ));
        }
        // A numeric is added exactly. Statistics and interpolation are for doubles.
        let is_statistic = ["stddev", "var", "co", "regr_", "median", "percentile_cont", "approx_"]
            .iter()
            .any(|start| name.starts_with(start) && !matches!(name, "count" | "approx_distinct"));
        for argument in &mut arguments {
            let wanted = if is_statistic { DataType::Float64 } else { DataType::LargeBinary };
            if trefoil_scalar::Type::of(&self.type_of(argument)?)
                == Some(trefoil_scalar::Type::Numeric)
            {
                *argument = self.convert(std::mem::take(argument), &wanted)?;
                self.decimals.get_mut().extend(is_statistic.then(|| argument.clone()));
            }
        }
        match (name, self.type_of(&arguments[0])?) {
            ("sum", DataType::Int64) => {
                arguments[0] = cast(std::mem::take(&mut arguments[0]), WHOLE_NUMBER);
            }
            _ if PERCENTILES.contains(&name)
                && self.value_of(&arguments[1])?.is_some_and(|it| it.is_null()) =>
            {
                return Err(refusal(
                    "a percentile of a null fraction",
                    "Give a number from 0 to 1.",
                ));
            }
            ("min" | "max", DataType::LargeUtf8) => result = Some(DataType::Utf8View),
            ("sum", DataType::Float32) => result = Some(DataType::Float32),
            ("approx_distinct", ty) if has_spellings(&ty) => {
                arguments[0] = CANONICAL.call(vec![std::mem::take(&mut arguments[0])]);
                result = Some(DataType::Int64);
            }
            ("regr_count" | "approx_distinct", _) => result = Some(DataType::Int64),
            ("string_agg", ty) if !ty.is_string() && !ty.is_null() => {
                return Err(refusal("string_agg of anything but text", "Cast its values to text."));
            }
            ("string_agg", _) => result = Some(DataType::Utf8View),
            ("percentile_cont", DataType::Interval(_) | DataType::Duration(_)) => {
                return Err(refusal(
                    "percentile_cont of intervals",
                    "Use percentile_disc, or extract(epoch from ...).",
                ));
            }
            _ => {}
        }
        let filter =
            syntax.filter.map(|condition| self.condition(condition)).transpose()?.map(Box::new);
        let is_of_floats = self.type_of(&arguments[0])?.is_floating();
        let keeps_overflows = name == "sum" && is_of_floats && self.keeps_overflows();
        let name = if keeps_overflows { "sum_or_infinity" } else { name };
        let (function, nulls) = (
            self.aggregate_named(name)?,
            syntax.ignores_nulls.then_some(NullTreatment::IgnoreNulls),
        );
        let call = AggregateFunction::new_udf(
            function,
            arguments,
            syntax.is_distinct,
            filter,
            order,
            nulls,
        );
        Ok(Bound { call, result })
    }

    /// What `count` counts the values of. It can be given `*`, a table's row or a list of values.
    fn counted(&mut self, syntax: &Call) -> Result<Expr> {
        let argument = match syntax.arguments {
            [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Wildcard)] if !syntax.is_distinct => {
                return Ok(lit(1i64));
            }
            [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::QualifiedWildcard(table))] => {
                &ast::Expr::QualifiedWildcard(
                    table.clone(),
                    ast::helpers::attached_token::AttachedToken::empty(),
                )
            }
            [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(argument))] => {
                without_brackets(argument)
            }
            _ => return Err(error(ErrorKind::UndefinedFunction, "count takes * or one argument")),
        };
        let (values, presence) = match (argument, self.whole_row(argument)?) {
            (_, Some((columns, presence))) => {
                (columns.into_iter().map(|it| it.expr).collect(), presence)
            }
            (ast::Expr::Tuple(values), _) => (self.expressions(values.iter().collect())?, None),
            _ => return self.expression(argument),
        };
        if !syntax.is_distinct {
            return Ok(presence.unwrap_or(lit(1i64)));
        }
        let canonical = |value: Expr| {
            let ty = self.type_of(&value)?;
            Ok(if ty.is_floating() || has_spellings(&ty) {
                CANONICAL.call(vec![value])
            } else {
                value
            })
        };
        let row = BYTES.call(
            [vec![lit(true)], values.into_iter().map(canonical).collect::<Result<_>>()?].concat(),
        );
        match presence {
            Some(presence) => datafusion::logical_expr::when(presence.is_not_null(), row).end(),
            None => Ok(row),
        }
    }
}

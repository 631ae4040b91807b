//! TimescaleDB's `time_bucket_gapfill`, `locf` and `interpolate`.
//!
//! The groups are those of a plain `time_bucket`, so the store answers and caches them as ever. A window
//! then gives each its neighbours, and it is [repeated](BUCKETS) for the empty buckets beside it.

use std::sync::Arc;

use arrow::datatypes::{DataType, IntervalMonthDayNano};
use datafusion::common::{Column, DFSchema, Result, ScalarValue, UnnestOptions};
use datafusion::functions_window::lead_lag::{lag_udwf, lead_udwf};
use datafusion::functions_window::nth_value::last_value_udwf;
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction};
use datafusion::logical_expr::{Expr, JoinType, LogicalPlan, Window, WindowFrame, cast, lit, when};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator as Op};
use trefoil_dialect::{BUCKETS, called};
use trefoil_model::ErrorKind;

use super::expression::{Call, binary, call, without_brackets};
use super::timescale::{by_name, is_null, takes};
use super::{Binder, error, extend, is_constant, join, named, one_row, project, refusal};

/// What one `SELECT` asks for its empty buckets.
#[derive(Default)]
pub(super) struct Gaps {
    buckets: Option<Buckets>,
    fills: Vec<Fill>,
}

/// A call of `time_bucket_gapfill`.
#[derive(PartialEq)]
struct Buckets {
    key: Expr,
    time: Expr,
    /// The width, and any zone.
    grid: Vec<Expr>,
    /// The start and the finish, if the call gives them.
    ends: [Option<Expr>; 2],
}

/// A call of `locf` or `interpolate`, and the column that will hold its results.
struct Fill {
    column: Column,
    value: Expr,
    /// What the buckets before the first row get.
    before: Expr,
    method: Method,
}

#[derive(Clone, Copy, PartialEq)]
enum Method {
    Last,
    LastNotNull,
    Linear,
}

impl Gaps {
    /// Those that are worked out from the groups.
    pub fn expressions(&mut self) -> impl Iterator<Item = &mut Expr> {
        let fills = self.fills.iter_mut().flat_map(|it| [&mut it.value, &mut it.before]);
        self.buckets.iter_mut().map(|it| &mut it.key).chain(fills)
    }

    pub fn computes(&self, column: &Column) -> bool {
        self.fills.iter().any(|it| it.column == *column)
    }
}

fn invalid<T>(message: &str) -> Result<T> {
    Err(error(ErrorKind::InvalidParameter, message))
}

/// The comparisons that a condition is a conjunction of, each as its lesser side, its greater, and whether they may be equal.
fn comparisons(condition: &ast::Expr) -> Vec<(&ast::Expr, &ast::Expr, bool)> {
    match without_brackets(condition) {
        ast::Expr::BinaryOp { left, op, right } => match op {
            Op::And => [comparisons(left), comparisons(right)].concat(),
            Op::Lt | Op::LtEq => vec![(left, right, *op == Op::LtEq)],
            Op::Gt | Op::GtEq => vec![(right, left, *op == Op::GtEq)],
            _ => Vec::new(),
        },
        ast::Expr::Between { expr, negated: false, low, high } => {
            vec![(low, expr, true), (expr, high, true)]
        }
        _ => Vec::new(),
    }
}

impl Binder<'_> {
    pub(super) fn gapfill_call(&mut self, syntax: &Call) -> Result<Expr> {
        let by_position =
            syntax.arguments.iter().filter(|it| matches!(it, ast::FunctionArg::Unnamed(_)));
        let names = ["bucket_width", "ts", "timezone", "start", "finish"];
        // Four arguments by position are those of the form without a zone.
        let arguments = match by_position.count() {
            4 => by_name(syntax, ["bucket_width", "ts", "start", "finish"])
                .map(|[a, b, c, d]| [a, b, None, c, d]),
            _ => by_name(syntax, names),
        };
        let [Some(width), Some(time), zone, start, finish] = arguments? else {
            return Err(takes(syntax, &names));
        };
        // Here a parameter cannot be an origin.
        let zone = match zone {
            Some(
                it @ ast::Expr::Value(ast::ValueWithSpan {
                    value: ast::Value::Placeholder(_), ..
                }),
            ) => Some(self.zone_argument(it)?),
            _ => zone.cloned(),
        };
        let key =
            self.expression(&call("time_bucket", [width, time].into_iter().chain(&zone).cloned()))?;
        let (mut bucket, ty) = (&key, self.type_of_ends(&key)?);
        let grid = loop {
            match called(bucket) {
                Some(("time_bucket", [width, _, rest @ ..])) => {
                    break Vec::from_iter([width].into_iter().chain(rest).cloned());
                }
                Some((_, [uncast])) => bucket = uncast,
                _ => return Err(takes(syntax, &names)),
            }
        };
        if zone.is_some() && !self.type_of(&grid[1])?.is_string() {
            return Err(takes(syntax, &names));
        }
        let mut ends = [None, None];
        for (end, syntax) in ends.iter_mut().zip([start, finish]) {
            if let Some(syntax) = syntax.filter(|it| !is_null(it)) {
                let bound = self.expression(syntax)?;
                *end = Some(self.convert(bound, &ty)?);
            }
        }
        if !ends.iter().flatten().all(is_constant) {
            return invalid(
                "the start and finish of time_bucket_gapfill must be the same for all rows",
            );
        }
        let buckets = Buckets { key: key.clone(), time: self.expression(time)?, grid, ends };
        if self.level().gaps.buckets.as_ref().is_some_and(|known| *known != buckets) {
            return Err(refusal("a second time_bucket_gapfill", "Use a subquery."));
        }
        self.level().gaps.buckets = Some(buckets);
        Ok(key)
    }

    /// The column for a call of `locf` or `interpolate`.
    pub(super) fn fill_call(&mut self, syntax: &Call) -> Result<Expr> {
        let names = ["value", "prev", "treat_null_as_missing"];
        if syntax.name == "interpolate" && syntax.arguments.len() > 1 {
            return Err(refusal(
                "interpolate with prev or next",
                "Widen the time, and narrow it in an outer query.",
            ));
        }
        let [Some(value), before, skips_nulls] = by_name(syntax, names)? else {
            return Err(takes(syntax, &names));
        };
        let method = match skips_nulls.map(|it| it.to_string().to_lowercase()).as_deref() {
            _ if syntax.name == "interpolate" => Method::Linear,
            None | Some("false") => Method::Last,
            Some("true") => Method::LastNotNull,
            Some(_) => return invalid("treat_null_as_missing must be true or false"),
        };
        let value = self.expression(value)?;
        let ty = self.type_of(&value)?;
        if method == Method::Linear && !ty.is_integer() && !ty.is_floating() {
            return Err(refusal("interpolate of this type", "Cast the value to double precision."));
        }
        let before =
            before.map_or(Ok(lit(ScalarValue::try_new_null(&ty)?)), |it| self.expression(it))?;
        let before = self.convert(before, &ty)?;
        let mut fills = self.level().gaps.fills.iter();
        if let Some(known) =
            fills.find(|it| (&it.value, &it.before, it.method) == (&value, &before, method))
        {
            return Ok(known.column.clone().into());
        }
        let column = self.define(&syntax.name, value.clone())?.0;
        self.level().gaps.fills.push(Fill { column: column.clone(), value, before, method });
        Ok(column.into())
    }

    /// Those of dates are timestamps, which may lie between two.
    fn type_of_ends(&self, key: &Expr) -> Result<DataType> {
        let ty = self.type_of(key)?;
        Ok(if ty == DataType::Date32 {
            self.typer.arrow(trefoil_scalar::Type::Timestamp)
        } else {
            ty
        })
    }

    /// The start and the finish: from the call, or else from `WHERE`.
    fn ends(&mut self, buckets: &Buckets, condition: Option<&ast::Expr>) -> Result<Vec<Expr>> {
        let (ty, mut ends) = (self.type_of_ends(&buckets.key)?, Vec::new());
        let tick = self.embed(lit(ScalarValue::IntervalMonthDayNano(Some(
            IntervalMonthDayNano::new(0, 0, 1000),
        ))));
        for (given, is_start) in buckets.ends.iter().zip([true, false]) {
            let mut bounds = Vec::new();
            for (lesser, greater, may_equal) in
                condition.filter(|_| given.is_none()).map_or(Vec::new(), comparisons)
            {
                let (time, bound) = if is_start { (greater, lesser) } else { (lesser, greater) };
                let is_name = matches!(
                    without_brackets(time),
                    ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_)
                );
                if is_name
                    && self.expression(time).is_ok_and(|it| it == buckets.time)
                    && let bound = self.expression(bound)?
                    && is_constant(&bound)
                {
                    let bound = self.embed(self.convert(bound, &ty)?);
                    bounds.push(if may_equal == is_start {
                        bound
                    } else {
                        binary(bound, Op::Plus, tick.clone())
                    });
                }
            }
            ends.push(match given {
                Some(given) => given.clone(),
                None if bounds.is_empty() => {
                    return invalid("time_bucket_gapfill needs a start and a finish, in WHERE or as its arguments");
                }
                None => self.scalar(call(if is_start { "greatest" } else { "least" }, bounds))?,
            });
        }
        Ok(ends)
    }

    /// Adds the empty buckets to a plan of groups, if the level asks for that.
    /// Only the `grouped` columns are left, so a subquery that `HAVING` has joined is joined again if it is needed.
    pub(super) fn fill_gaps(
        &mut self,
        plan: LogicalPlan,
        grouped: &DFSchema,
        condition: Option<&ast::Expr>,
    ) -> Result<LogicalPlan> {
        let keys = std::mem::take(&mut self.level().keys);
        let (buckets, fills) = match std::mem::take(&mut self.level().gaps) {
            Gaps { buckets: None, fills } if fills.is_empty() => return Ok(plan),
            Gaps { buckets: Some(buckets), fills } if keys.contains(&buckets.key) => {
                (buckets, fills)
            }
            _ => {
                let message =
                    "gaps are filled only where time_bucket_gapfill is a key of a plain GROUP BY";
                return Err(error(ErrorKind::Grouping, message));
            }
        };
        let (own, grouped, ends) =
            (&buckets.key, grouped.columns(), self.ends(&buckets, condition)?);
        let others = Vec::from_iter(keys.iter().filter(|key| *key != own).cloned());
        let (is_row, mark) = self.define("is_row", lit(true))?;
        let is_row = Expr::from(is_row);
        let mut plan = extend(plan, [mark])?;
        if others.is_empty() {
            plan = join(one_row()?, plan, JoinType::Left, vec![lit(true)])?;
        }
        let mut values = Vec::new();
        for fill in &fills {
            plan = self.provide(plan, &[fill.value.clone(), fill.before.clone()])?;
            let (value, definition) = self.define("value", fill.value.clone())?;
            plan = extend(plan, [definition])?;
            values.push(Expr::from(value));
        }

        let mut calls = Vec::new();
        let mut over = |this: &mut Self, function, value: &Expr, null_treatment| {
            let mut call = WindowFunction::new(function, vec![value.clone()]);
            call.params.partition_by.clone_from(&others);
            call.params.order_by = vec![own.clone().sort(true, false)];
            call.params.window_frame = WindowFrame::new(Some(true));
            call.params.null_treatment = null_treatment;
            let (column, call) = this.define("neighbour", call.into())?;
            calls.push(call);
            Result::<Expr>::Ok(column.into())
        };
        let (previous, next) =
            (over(self, lag_udwf(), own, None)?, over(self, lead_udwf(), own, None)?);
        let bucket = self.new_column("bucket", self.type_of(own)?);
        let at = Expr::from(bucket.clone());
        let is_own = at.clone().eq(own.clone()).or(at.clone().is_null());
        let is_later = at.clone().gt(own.clone());
        let mut columns = Vec::new();
        for (Fill { column, before, method, .. }, value) in fills.into_iter().zip(values) {
            let (is_known, filled) = (is_own.clone().or(is_later.clone()), value.clone());
            let (is_known, filled) = match method {
                Method::Last => (is_known, filled),
                Method::LastNotNull => {
                    let last =
                        over(self, last_value_udwf(), &value, Some(NullTreatment::IgnoreNulls))?;
                    (is_known.and(last.clone().is_not_null()), last)
                }
                Method::Linear => {
                    let later = over(self, lead_udwf(), &value, None)?;
                    let between = self.between([own, &at, &next], [value, later])?;
                    (is_known, when(is_own.clone(), filled).otherwise(between)?)
                }
            };
            columns.push(named(when(is_known, filled).otherwise(before)?, &column));
        }
        for column in grouped {
            let value = match Expr::from(column.clone()) {
                key if key == *own => at.clone(),
                key if others.contains(&key) => key,
                aggregate => when(is_own.clone(), aggregate).end()?,
            };
            columns.push(named(value, &column));
        }

        let plan = LogicalPlan::Window(Window::try_new(calls, Arc::new(plan))?);
        let arguments = [vec![own.clone(), previous, next, is_row], ends, buckets.grid].concat();
        let plan = extend(plan, [named(BUCKETS.call(arguments), &bucket)])?;
        project(
            unnest_with_options(
                plan,
                vec![bucket],
                UnnestOptions::new().with_preserve_nulls(false),
            )?,
            columns,
        )
    }

    /// The value at the second time, on the line through those at the first and the third.
    fn between(&self, times: [&Expr; 3], values: [Expr; 2]) -> Result<Expr> {
        let ty = self.type_of(&values[0])?;
        let [x0, x, x1] = times.map(|time| cast(time.clone(), DataType::Int64));
        let [y0, y1] = values.map(|value| cast(value, DataType::Float64));
        let span = |from: &Expr, to: &Expr| cast(to.clone() - from.clone(), DataType::Float64);
        let value = (y0 * span(&x, &x1) + y1 * span(&x0, &x)) / span(&x0, &x1);
        // Halves round away from zero, as those of a numeric do.
        self.decimals.borrow_mut().extend(ty.is_integer().then(|| value.clone()));
        self.convert(value, &ty)
    }
}

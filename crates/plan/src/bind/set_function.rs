//! Functions that return rows, in `FROM` or in a select list.
//!
//! Each is an array that is worked out for every row and then unnested, so its arguments can be columns,
//! parameters or subqueries. Only a series of constant integers is streamed, and may have any length.

use std::collections::HashSet;

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use datafusion::common::{Column, Result, ScalarValue, UnnestOptions};
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::planner::ContextProvider;
use datafusion::logical_expr::{Expr, LogicalPlan, cast, lit};
use datafusion::sql::sqlparser::ast;
use trefoil_dialect::{POSITIONS, SERIES};
use trefoil_model::{ColumnType, ErrorKind};

use super::expression::call;
use super::from::Source;
use super::scope::{Level, Named};
use super::{Binder, Label, Relation, error, extend, folded, has_column, named, one_row, refusal};

pub(super) fn returns_set(name: &str) -> bool {
    ["generate_series", "generate_subscripts", "regexp_split_to_table", "string_to_table", "unnest"]
        .contains(&name)
}

impl Binder<'_> {
    /// The column that will hold the values which a call returns.
    pub(super) fn set_call(&mut self, name: &str, arguments: Vec<&ast::Expr>) -> Result<Expr> {
        let array = match (name, &arguments[..]) {
            ("generate_series", _) => SERIES.call(self.series_arguments(arguments)?),
            ("unnest", [array]) => self.expression(array)?,
            ("generate_subscripts", [array, dimension]) if dimension.to_string() == "1" => {
                let positions = POSITIONS.call(vec![self.expression(array)?]);
                cast(positions, DataType::new_list(DataType::Int32, true))
            }
            ("regexp_split_to_table" | "string_to_table", _) => self.expression(&call(
                &name.replace("table", "array"),
                arguments.into_iter().cloned(),
            ))?,
            _ => {
                return Err(refusal(
                    &format!("{name} with these arguments"),
                    "Give it one array of one dimension.",
                ));
            }
        };
        let element = match self.type_of(&array)? {
            DataType::List(element) if !element.data_type().is_nested() => {
                element.data_type().clone()
            }
            _ => {
                return Err(refusal(
                    "unnest of anything but an array of one dimension",
                    "Cast it, as in $1::text[].",
                ));
            }
        };
        // PostgreSQL has series of numerics, and none of doubles.
        let is_decimal = element == DataType::Float64
            && (name == "generate_series" || self.decimals.get_mut().contains(&array));
        let label = self.label_of(&array).map(|_| Label::Name);
        let define = |this: &mut Self, _: &Expr| {
            let column = this.new_column(name, element);
            this.decimals.get_mut().extend(is_decimal.then(|| column.clone().into()));
            this.labels.get_mut().extend(label.map(|label| (column.clone().into(), label)));
            Ok(column)
        };
        self.column_for(|level| &mut level.sets, array, define)
    }

    /// The start, the end and the step of a series, in the types that PostgreSQL would choose.
    fn series_arguments(&mut self, syntax: Vec<&ast::Expr>) -> Result<Vec<Expr>> {
        let mut arguments = self.expressions(syntax)?;
        if arguments.len() == 2 {
            arguments.push(lit(1i32));
        }
        let [start, end, step] = &arguments[..] else {
            return Err(refusal(
                "generate_series with these arguments",
                "Give a start, an end and a step.",
            ));
        };
        let interval = DataType::Interval(IntervalUnit::MonthDayNano);
        let zone = self.planner.options().execution.time_zone.as_deref().map(Into::into);
        let ends = self.common_type(&[start, end])?;
        let types = if ends.is_temporal() || self.type_of(step)? == interval {
            let zone = zone.filter(|_| !matches!(ends, DataType::Timestamp(_, None)));
            let time = DataType::Timestamp(TimeUnit::Microsecond, zone);
            [time.clone(), time, interval]
        } else {
            let ty = match self.common_type(&[start, end, step])? {
                DataType::Int16 | DataType::Int32 => DataType::Int32,
                ty @ (DataType::Int64 | DataType::LargeBinary | DataType::Float64) => ty,
                _ => {
                    let instead = "Cast its arguments to integer, bigint, numeric or timestamptz.";
                    return Err(refusal("generate_series of this type", instead));
                }
            };
            [ty.clone(), ty.clone(), ty]
        };
        arguments.into_iter().zip(&types).map(|(argument, ty)| self.convert(argument, ty)).collect()
    }

    /// Gives each row of a plan as many rows as the longest of the level's sets has. Returns the column
    /// that numbers those, if there are any sets.
    pub(super) fn expand_sets(
        &mut self,
        plan: LogicalPlan,
        needs_no_order: bool,
    ) -> Result<(LogicalPlan, Option<Column>)> {
        if self.level().sets.is_empty() {
            return Ok((plan, None));
        }
        let (mut columns, arrays): (Vec<_>, Vec<_>) = self.level().sets.iter().cloned().unzip();
        let mut plan = self.provide(plan, &arrays)?;
        self.level().sets.clear();
        if !needs_no_order && self.level().order.is_empty() {
            plan = self.order_rows(plan, &arrays)?;
        }
        let plan = extend(
            plan,
            arrays.into_iter().zip(&columns).map(|(array, column)| named(array, column)),
        )?;
        let position = self.new_column("position", DataType::Int64);
        let positions = POSITIONS.call(columns.iter().cloned().map(Expr::Column).collect());
        let plan = extend(plan, [named(positions, &position)])?;
        columns.push(position.clone());

        self.level().order.push(Expr::from(position.clone()).sort(true, false));
        let options = UnnestOptions::new().with_preserve_nulls(false);
        Ok((unnest_with_options(plan, columns, options)?, Some(position)))
    }

    /// Gives an order to rows that have none, so that the elements of each one's `arrays` stay together.
    ///
    /// That is by their tables' keys, or else by the columns in use. An array stands as its hash, since a key is
    /// copied for each element.
    fn order_rows(&mut self, plan: LogicalPlan, arrays: &[Expr]) -> Result<LogicalPlan> {
        let Level { scope, outputs, .. } = &*self.level();
        let mut keys = Vec::from_iter(scope.tables.iter().flat_map(|it| it.stored_key.clone()));
        let are_whole = !keys.is_empty()
            && scope.tables.iter().all(|it| !it.stored_key.is_empty())
            && keys.iter().all(|it| has_column(&plan, it));
        if !are_whole {
            let exprs = outputs.iter().map(|it| &it.expr).chain(arrays);
            let used = HashSet::<_>::from_iter(exprs.flat_map(Expr::column_refs));
            keys = plan
                .schema()
                .columns()
                .into_iter()
                .filter(|it| used.contains(it) || keys.contains(it))
                .collect();
        }
        let mut hashes = Vec::new();
        for key in keys {
            // What may be long is not copied for each element.
            let (ty, value) = (self.type_of(&key.clone().into())?, self.embed(key.clone().into()));
            let short = if ty.is_nested() {
                vec![call("md5", [call("concat", [value])])]
            } else if ty.is_string() {
                vec![call("left", [value.clone(), self.embed(lit(32))]), call("md5", [value])]
            } else {
                self.level().order.push(Expr::from(key).sort(true, false));
                continue;
            };
            for part in short {
                let part = self.expression(&part)?;
                let (column, definition) = self.define("key", part)?;
                hashes.push(definition);
                self.level().order.push(Expr::from(column).sort(true, false));
            }
        }
        extend(plan, hashes)
    }

    /// A function in `FROM`.
    pub(super) fn table_function(
        &mut self,
        name: &str,
        arguments: Vec<&ast::Expr>,
        with_ordinality: bool,
        alias: Option<&ast::TableAlias>,
    ) -> Result<Source> {
        let is_scalar = name == "current_schema"
            || !returns_set(name) && self.planner.get_function_meta(name).is_some();
        let (plan, values, position) = if let Some(series) =
            self.streamed_series(name, &arguments)?
        {
            series
        } else if returns_set(name) {
            let calls = if name == "unnest" {
                arguments.into_iter().map(|it| vec![it]).collect()
            } else {
                vec![arguments]
            };
            let values =
                calls.into_iter().map(|it| self.set_call(name, it)).collect::<Result<_>>()?;
            let (plan, position) = self.expand_sets(one_row()?, true)?;
            (plan, values, position.map_or(lit(1i64), Expr::Column))
        } else if is_scalar {
            (
                one_row()?,
                vec![self.expression(&call(name, arguments.into_iter().cloned()))?],
                lit(1i64),
            )
        } else if with_ordinality {
            return Err(refusal(&format!("{name} WITH ORDINALITY"), "Use row_number()."));
        } else {
            if crate::system::FUNCTIONS.contains(&name) {
                self.check_may_describe()?;
            }
            let mut arguments = self.expressions(arguments)?;
            if name == "trefoil_verify" {
                for time in arguments.iter_mut().skip(1) {
                    *time = self.convert(time.clone(), &ColumnType::Timestamp.arrow())?;
                }
            }
            if arguments.iter().any(|argument| !super::is_constant(argument)) {
                return Err(refusal(&format!("{name} with arguments that vary"), "Use constants."));
            }
            let relation =
                self.scan(name, self.planner.get_table_function_source(name, arguments)?)?;
            return Source::of(relation, Some(name.into()), alias);
        };
        // A bare alias names the only column as well as the table.
        let column_name =
            alias.filter(|_| values.len() == 1).map_or(name.into(), |alias| folded(&alias.name));
        let mut outputs: Vec<_> =
            values.into_iter().map(|expr| Named { name: column_name.clone(), expr }).collect();
        outputs
            .extend(with_ordinality.then(|| Named { name: "ordinality".into(), expr: position }));
        let order = std::mem::take(&mut self.level().order);
        let mut source = Source::of(self.output(plan, outputs, order)?, Some(name.into()), alias)?;
        // Earlier versions called a series' column `value`, and queries that do so still work.
        if name == "generate_series" {
            let expr = source.scope.columns[0].expr.clone();
            source.scope.tables[0].synonyms.push(Named { name: "value".into(), expr });
        }
        Ok(source)
    }

    /// The plan, the value and the position of a series of integers whose arguments are known now.
    fn streamed_series(
        &mut self,
        name: &str,
        syntax: &[&ast::Expr],
    ) -> Result<Option<(LogicalPlan, Vec<Expr>, Expr)>> {
        if name != "generate_series" {
            return Ok(None);
        }
        let arguments = self.series_arguments(syntax.to_vec())?;
        let (ty, mut numbers) = (self.type_of(&arguments[0])?, Vec::new());
        for argument in arguments.iter().filter(|_| ty.is_integer()) {
            if let Some(ScalarValue::Int64(Some(number))) =
                self.value_of(&cast(argument.clone(), DataType::Int64))?
            {
                numbers.push(number);
            }
        }
        let [start, _, step] = numbers[..] else { return Ok(None) };
        if step == 0 {
            return Err(error(ErrorKind::InvalidParameter, "step size cannot equal zero"));
        }
        let table =
            self.planner.get_table_function_source(name, numbers.into_iter().map(lit).collect())?;
        let Relation { plan, mut columns, .. } = self.scan(name, table)?;
        let value = columns.remove(0).expr;
        self.level().order = vec![value.clone().sort(step > 0, false)];
        let position = (value.clone() - lit(start)) / lit(step) + lit(1i64);
        Ok(Some((plan, vec![cast(value, ty)], position)))
    }
}

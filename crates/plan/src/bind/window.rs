//! Window functions: named windows, frames, and the nodes that compute the calls.

use std::sync::Arc;

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use datafusion::common::{DataFusionError, Result, ScalarValue, internal_datafusion_err};
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction, WindowFunctionParams};
use datafusion::logical_expr::planner::ContextProvider;
use datafusion::logical_expr::{
    Expr, LogicalPlan, SortExpr, Window, WindowFrame, WindowFrameBound, WindowFrameUnits, cast,
    lit, when,
};
use datafusion::sql::sqlparser::ast;
use trefoil_dialect::{COUNTERS, ORDERED, RANKS, SHIFTABLE};
use trefoil_model::{ErrorKind, WHOLE_NUMBER};
use trefoil_scalar::Type;

use super::aggregate::{self, Bound};
use super::expression::{Call, positional};
use super::{Binder, error, folded, is_constant, named, refusal};

/// Larger than any partition, and small enough to add a row's position to.
const MAX_ROWS: i64 = 1 << 48;

fn invalid(message: impl Into<String>) -> DataFusionError {
    error(ErrorKind::Windowing, message)
}

impl Binder<'_> {
    /// Notes the windows of a `WINDOW` clause. Each can build on an earlier one.
    pub(super) fn name_windows(
        &mut self,
        definitions: &[ast::NamedWindowDefinition],
    ) -> Result<()> {
        for ast::NamedWindowDefinition(name, definition) in definitions {
            let window = match definition {
                ast::NamedWindowExpr::NamedWindow(other) => self.named_window(other)?,
                ast::NamedWindowExpr::WindowSpec(window) => self.inherit(window)?,
            };
            if self.named_window(name).is_ok() {
                return Err(invalid(format!("window \"{}\" is already defined", folded(name))));
            }
            self.level().named_windows.push((folded(name), window));
        }
        Ok(())
    }

    fn named_window(&mut self, name: &ast::Ident) -> Result<ast::WindowSpec> {
        let name = folded(name);
        let found = self.level().named_windows.iter().find(|known| known.0 == name);
        let missing =
            || error(ErrorKind::UndefinedObject, format!("window \"{name}\" does not exist"));
        Ok(found.ok_or_else(missing)?.1.clone())
    }

    /// A window with the clauses of the one that it builds on, if it does.
    fn inherit(&mut self, window: &ast::WindowSpec) -> Result<ast::WindowSpec> {
        let ast::WindowSpec { window_name, partition_by, order_by, window_frame } = window;
        let Some(name) = window_name else { return Ok(window.clone()) };
        let mut base = self.named_window(name)?;
        if !partition_by.is_empty()
            || !(order_by.is_empty() || base.order_by.is_empty())
            || base.window_frame.is_some()
        {
            let name = folded(name);
            return Err(invalid(format!(
                "a window can add an order or a frame to \"{name}\", but replace nothing"
            )));
        }
        base.order_by.extend(order_by.iter().cloned());
        Ok(ast::WindowSpec { window_frame: window_frame.clone(), ..base })
    }

    pub(super) fn window_call(&mut self, syntax: &Call, over: &ast::WindowType) -> Result<Expr> {
        let window = match over {
            ast::WindowType::NamedWindow(name) => self.named_window(name)?,
            ast::WindowType::WindowSpec(window) => self.inherit(window)?,
        };
        if !syntax.order.is_empty() || !syntax.within_group.is_empty() {
            return Err(refusal(
                "an order within the call of a window function",
                "Put ORDER BY after OVER.",
            ));
        }
        let mut partition_by = Vec::new();
        for key in self.expressions(window.partition_by.iter().collect())? {
            if !is_constant(&key) && !partition_by.contains(&key) {
                partition_by.push(key);
            }
        }
        let mut order_by = Vec::<SortExpr>::new();
        for key in self.sort_keys(&window.order_by)? {
            if order_by.iter().all(|known| known.expr != key.expr) {
                order_by.push(key);
            }
        }
        let window_frame = self.frame(window.window_frame.as_ref(), &mut order_by)?;
        let null_treatment = syntax.ignores_nulls.then_some(NullTreatment::IgnoreNulls);
        let mut params = WindowFunctionParams {
            args: Vec::new(),
            partition_by,
            order_by,
            window_frame,
            filter: None,
            null_treatment,
            distinct: false,
        };

        let name = syntax.name.as_str();
        if aggregate::is_aggregate(name) && !name.ends_with("_value") || name == "any_value" {
            let Bound { call, result } = self.bind_aggregate(syntax)?;
            (params.args, params.filter, params.distinct) =
                (call.params.args, call.params.filter, call.params.distinct);
            // DataFusion's `bit_xor` gives 0 for a frame that all its values have left.
            let has_values = match name == "bit_xor" {
                true => {
                    let (fun, params) = (self.aggregate_named("count")?.into(), params.clone());
                    self.window_column(WindowFunction { fun, params })?.gt(lit(0i64))
                }
                false => lit(true),
            };
            let column = self.window_column(WindowFunction { fun: call.func.into(), params })?;
            return self.null_unless(has_values, self.with_result_type(column, result)?);
        }
        if syntax.is_distinct || syntax.filter.is_some() {
            return Err(invalid(format!(
                "{name} is no aggregate, and takes neither DISTINCT nor FILTER"
            )));
        }
        params.args = self.expressions(positional(syntax.arguments)?)?;
        self.window_function(name, params)
    }

    /// A call of a function that is only a window function.
    fn window_function(&mut self, name: &str, mut params: WindowFunctionParams) -> Result<Expr> {
        let mut has_number = lit(true);
        let (number_at, result) = match (name, params.args.len()) {
            ("row_number" | "rank" | "dense_rank", 0) => (None, Some(DataType::Int64)),
            ("percent_rank" | "cume_dist", 0)
            | ("first_value" | "last_value" | "lag" | "lead", 1) => (None, None),
            ("ntile", 1) => (Some(0), Some(DataType::Int32)),
            ("nth_value", 2) | ("lag" | "lead", 2 | 3) => (Some(1), None),
            (_, count) => {
                let what = format!("{name} as a window function of {count} arguments");
                return Err(refusal(
                    &what,
                    "docs/sql.md lists the window functions that there are.",
                ));
            }
        };
        if let Some(at) = number_at {
            let number = self.convert(std::mem::take(&mut params.args[at]), &DataType::Int64)?;
            if !is_constant(&number) {
                return Err(refusal(
                    &format!("{name} with a number that varies from row to row"),
                    "Use a constant.",
                ));
            }
            let value = self.value_of(&number)?;
            if value.as_ref().is_some_and(ScalarValue::is_null) {
                let ty = result.map_or_else(|| self.type_of(&params.args[0]), Ok)?;
                let label = self.label_of(&params.args[0]);
                return self.relabelled(lit(ScalarValue::try_new_null(&ty)?), label);
            }
            if value.is_none() {
                // Such a call is rewritten by its number.
                if self.planner.is_generic()
                    && (name == "nth_value" || params.null_treatment.is_some())
                {
                    return Err(refusal("a blank for this number", "Plan the query in full."));
                }
                // DataFusion takes a null for 1.
                has_number = number.clone().is_not_null();
            }
            params.args[at] = value.map_or(number, lit);
        }
        let function = self.planner.get_window_meta(name);
        let function =
            function.ok_or_else(|| internal_datafusion_err!("{name} is not installed"))?;
        let call = |params| WindowFunction { fun: function.clone().into(), params };

        if let [value, _, default] = &mut params.args[..] {
            let common = self.common_sql_type(&[value, default])?;
            let ty = self.typer.arrow(common);
            let label = self.common_label(&[value, default])?;
            for argument in [&mut *value, default] {
                *argument = self.relabelled(self.convert(std::mem::take(argument), &ty)?, label)?;
            }
            // The result rounds as its first argument does, so that must tell a decimal from a double.
            if self.is_decimal(value) != (common.element().unwrap_or(common) == Type::Decimal) {
                *value = cast(cast(std::mem::take(value), ty.clone()), ty);
                self.note_type(value, common);
            }
            // DataFusion takes only a constant for the default.
            if !is_constant(&params.args[2]) && params.null_treatment.is_none() {
                let default = params.args.remove(2);
                let value = self.window_column(call(params.clone()))?;
                params.args[0] = lit(true);
                let is_missing = self.window_column(call(params))?.is_null();
                let either = when(is_missing, default).otherwise(value)?;
                self.note_type(&either, common);
                return self.null_unless(has_number, self.relabelled(either, label)?);
            }
        }
        let column = result.into_iter().fold(self.window_column(call(params))?, cast);
        self.null_unless(has_number, column)
    }

    pub(super) fn null_unless(&self, condition: Expr, value: Expr) -> Result<Expr> {
        if condition == lit(true) {
            return Ok(value);
        }
        let either = when(condition, value.clone()).end()?;
        self.inherit_meaning(&either, &value);
        Ok(either)
    }

    /// The column that will hold a call's results.
    fn window_column(&mut self, call: WindowFunction) -> Result<Expr> {
        let (name, call) = (call.fun.name().to_owned(), Expr::from(call));
        let define = |this: &mut Self, call: &Expr| Ok(this.define(&name, call.clone())?.0);
        self.column_for(|level| &mut level.windows, call, define)
    }

    /// The value of an expression, if that is known while the query is planned.
    pub(super) fn value_of(&self, expr: &Expr) -> Result<Option<ScalarValue>> {
        if !is_constant(expr)
            || super::contains(expr, |it| {
                matches!(it, Expr::Placeholder(_) | Expr::ScalarSubquery(_))
            })
        {
            return Ok(None);
        }
        Ok(self.planner.constant(expr.clone())?.as_literal().cloned())
    }

    fn frame(
        &mut self,
        syntax: Option<&ast::WindowFrame>,
        order: &mut [SortExpr],
    ) -> Result<WindowFrame> {
        use ast::WindowFrameBound::{CurrentRow, Following, Preceding};
        let (units, start, end) = match syntax {
            Some(ast::WindowFrame { units, start_bound, end_bound }) => (
                WindowFrameUnits::from(*units),
                start_bound,
                end_bound.as_ref().unwrap_or(&CurrentRow),
            ),
            None => (WindowFrameUnits::Range, &Preceding(None), &CurrentRow),
        };
        if matches!(
            (start, end),
            (Following(None), _)
                | (_, Preceding(None))
                | (CurrentRow, Preceding(_))
                | (Following(_), Preceding(_) | CurrentRow)
        ) {
            return Err(invalid("a window's frame cannot start after its end"));
        }
        let has_offset =
            [start, end].iter().any(|it| matches!(it, Preceding(Some(_)) | Following(Some(_))));
        let (units, offset_type) = match (units, &mut *order) {
            (WindowFrameUnits::Groups, []) => return Err(invalid("GROUPS needs an ORDER BY")),
            (WindowFrameUnits::Range, [key]) if has_offset => (units, self.range_key(key)?),
            (WindowFrameUnits::Range, _) if has_offset => {
                return Err(invalid("RANGE with an offset needs exactly one ORDER BY column"));
            }
            // Without an order, all rows are peers.
            (WindowFrameUnits::Range, []) => return Ok(WindowFrame::new(None)),
            (WindowFrameUnits::Range, [key, ..]) => {
                // Without offsets the two are the same, and DataFusion has RANGE for only some types.
                let ty = self.type_of(&key.expr)?;
                let has_range =
                    ty.is_numeric() || ty.is_string() || matches!(ty, DataType::Timestamp(..));
                (if has_range { units } else { WindowFrameUnits::Groups }, DataType::UInt64)
            }
            _ => (units, DataType::UInt64),
        };
        let mut bound = |syntax: &ast::WindowFrameBound| {
            let mut offset = |syntax: &Option<Box<ast::Expr>>| match syntax {
                Some(offset) => self.offset(offset, &offset_type),
                None => Ok(ScalarValue::UInt64(None)),
            };
            Result::<_>::Ok(match syntax {
                CurrentRow => WindowFrameBound::CurrentRow,
                Preceding(by) => WindowFrameBound::Preceding(offset(by)?),
                Following(by) => WindowFrameBound::Following(offset(by)?),
            })
        };
        let (start, end) = (bound(start)?, bound(end)?);
        if let (WindowFrameBound::Following(near), WindowFrameBound::Following(far))
        | (WindowFrameBound::Preceding(far), WindowFrameBound::Preceding(near)) = (&start, &end)
            && !far.is_null()
            && near > far
        {
            return Err(refusal("a frame that is always empty", "Swap its start and its end."));
        }
        if let ([key], DataType::Int64) = (&mut *order, offset_type) {
            return Ok(widened(key, [start, end]));
        }
        if let [key] = order {
            self.check_local_time(key, &start)?;
            self.check_local_time(key, &end)?;
        }
        Ok(WindowFrame::new_bounds(units, start, end))
    }

    /// Days and months are added on a zone's clocks. If that gives a time which the clocks skip or show
    /// twice, DataFusion lets the frame run on without an end. So such a row is made an error.
    fn check_local_time(&self, key: &mut SortExpr, bound: &WindowFrameBound) -> Result<()> {
        use ScalarValue::IntervalMonthDayNano as Interval;
        let (WindowFrameBound::Preceding(Interval(Some(by)))
        | WindowFrameBound::Following(Interval(Some(by)))) = bound
        else {
            return Ok(());
        };
        // The same happens at the end of Arrow's calendar, to which no time that is let in comes this near.
        if by.months > 12 * 10_000 || by.days > 365 * 10_000 {
            return Err(refusal("a frame's offset of over 10,000 years", "Write UNBOUNDED."));
        }
        if (by.months, by.days) != (0, 0)
            && matches!(self.type_of(&key.expr)?, DataType::Timestamp(_, Some(zone)) if &*zone != "UTC")
        {
            let is_later = matches!(bound, WindowFrameBound::Following(_)) == key.asc;
            let by = if is_later { *by } else { by.wrapping_neg() };
            key.expr = SHIFTABLE.call(vec![std::mem::take(&mut key.expr), lit(Interval(Some(by)))]);
        }
        Ok(())
    }

    /// Gives the key of a `RANGE` frame a type to add offsets to, and returns the type of those.
    fn range_key(&self, key: &mut SortExpr) -> Result<DataType> {
        let interval = DataType::Interval(IntervalUnit::MonthDayNano);
        let (ty, offset) = match self.type_of(&key.expr)? {
            ty if ty.is_integer() => (DataType::Int64, DataType::Int64),
            ty if ty.is_floating() => (DataType::Float64, DataType::Float64),
            ty @ DataType::Timestamp(..) => (ty, interval),
            DataType::Date32 => (DataType::Timestamp(TimeUnit::Microsecond, None), interval),
            _ => {
                let what = "RANGE with an offset over a key of this type";
                return Err(refusal(
                    what,
                    "Order by an integer, a double precision, a date or a timestamp.",
                ));
            }
        };
        key.expr = self.convert(std::mem::take(&mut key.expr), &ty)?;
        Ok(offset)
    }

    fn offset(&mut self, syntax: &ast::Expr, ty: &DataType) -> Result<ScalarValue> {
        let counts_rows = *ty == DataType::UInt64;
        // The parser takes any quoted offset for an interval.
        if matches!(syntax, ast::Expr::Interval(_)) && !matches!(ty, DataType::Interval(_)) {
            return Err(refusal("a quoted number as a frame's offset", "Leave out the quotes."));
        }
        let offset = self.expression(syntax)?;
        let offset = self.convert(offset, if counts_rows { &DataType::Int64 } else { ty })?;
        let Some(value) = self.value_of(&offset)? else {
            return Err(refusal(
                "a frame's offset that is a parameter or a subquery",
                "Write the number out.",
            ));
        };
        match value {
            ScalarValue::Int64(Some(rows @ 0..)) if counts_rows => {
                Ok(ScalarValue::UInt64(Some(rows.min(MAX_ROWS) as u64)))
            }
            ScalarValue::Int64(Some(0..)) => Ok(value),
            ScalarValue::Float64(Some(number)) if number >= 0.0 && number.is_finite() => Ok(value),
            ScalarValue::IntervalMonthDayNano(Some(it))
                if it.months >= 0 && it.days >= 0 && it.nanoseconds >= 0 =>
            {
                Ok(value)
            }
            _ => Err(refusal(
                "a frame's offset that is null, negative or infinite",
                "Use UNBOUNDED for no limit.",
            )),
        }
    }

    /// Adds a column for each window function of the innermost level.
    pub(super) fn compute_windows(&mut self, mut plan: LogicalPlan) -> Result<LogicalPlan> {
        let level = self.level();
        let (calls, order) = (std::mem::take(&mut level.windows), level.order.clone());
        // The calls of one node share their keys.
        let mut nodes: Vec<(_, Vec<Expr>)> = Vec::new();
        for (column, mut expr) in calls {
            let Expr::WindowFunction(call) = &mut expr else { continue };
            inherit_order(call, &order);
            let keys = (call.params.partition_by.clone(), call.params.order_by.clone());
            plan = self.provide(plan, std::slice::from_ref(&expr))?;
            match nodes.iter_mut().find(|node| node.0 == keys) {
                Some(node) => node.1.push(named(expr, &column)),
                None => nodes.push((keys, vec![named(expr, &column)])),
            }
        }
        // A sort by more keys may serve those with fewer too.
        nodes.sort_by_key(|((partition, order), _)| {
            std::cmp::Reverse(partition.len() + order.len())
        });
        for (_, calls) in nodes {
            plan = LogicalPlan::Window(Window::try_new(calls, Arc::new(plan))?);
        }
        Ok(plan)
    }
}

/// A `RANGE` frame over integers, in a type in which its ends cannot overflow. DataFusion takes an end
/// that does for the end of the partition, and so takes in the rows whose key is null.
fn widened(key: &mut SortExpr, mut bounds: [WindowFrameBound; 2]) -> WindowFrame {
    key.expr = cast(std::mem::take(&mut key.expr), WHOLE_NUMBER);
    for bound in &mut bounds {
        if let WindowFrameBound::Preceding(by) | WindowFrameBound::Following(by) = bound
            && let ScalarValue::Int64(Some(number)) = *by
        {
            *by = ScalarValue::Decimal128(Some(number.into()), 38, 0);
        }
    }
    let [start, end] = bounds;
    WindowFrame::new_bounds(WindowFrameUnits::Range, start, end)
}

/// Has rows that tie in a window's order keep the order of its input, if the call can tell them apart.
fn inherit_order(call: &mut WindowFunction, order: &[SortExpr]) {
    let (name, params) = (call.fun.name(), &mut call.params);
    let frame = &params.window_frame;
    let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
    let counts_rows =
        if is_whole { ORDERED.contains(&name) } else { frame.units == WindowFrameUnits::Rows };
    if order.is_empty() || RANKS.contains(&name) || !(counts_rows || COUNTERS.contains(&name)) {
        return;
    }
    if frame.units != WindowFrameUnits::Rows {
        params.window_frame = WindowFrame::new(None);
    }
    for key in order {
        if !params.partition_by.contains(&key.expr)
            && params.order_by.iter().all(|it| it.expr != key.expr)
        {
            params.order_by.push(key.clone());
        }
    }
}

//! Time bounds from comparisons such as `floor(extract(epoch from time) / 60) * 60 >= 1800000000`.
//!
//! Inverting each function would take a rule for each, with its own rounding to get wrong. It is
//! enough to know that the expression never decreases as time goes on: then bisection, running the
//! expression itself, finds where the comparison changes its mind.

use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{AsArray, RecordBatch, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use chrono::{DateTime, Offset, TimeZone};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, ExprSchemable, Operator, binary_expr, lit};
use datafusion::physical_expr::create_physical_expr;
use trefoil_model::TimeRange;

/// The years 1970 to 2200, in which no unit of time overflows. No bound is found outside them.
const SEARCHED: TimeRange = TimeRange { first: 0, last: 7_258_118_400_000_000 };
/// The points tried at once in each round of the search.
const PROBES: i64 = 16;
/// Where clocks are put back, local time does decrease, though never by more than this.
const CLOCK_CHANGE: i64 = 86_400_000_000;

/// A range that holds every time at which `expr op value` is true, if one can be found.
pub(super) fn times_where(
    expr: &Expr,
    op: Operator,
    value: &ScalarValue,
    time: &str,
    zone: &str,
) -> Option<TimeRange> {
    let ty = DataType::Timestamp(TimeUnit::Microsecond, Some(zone.into()));
    let schema = DFSchema::try_from(Schema::new(vec![Field::new(time, ty, false)])).ok()?;
    let mut rising = Rising { schema: &schema, zone, zones: Vec::new(), shifts: false };
    if value.is_null() || !rising.holds_for(expr) {
        return None;
    }

    let turns = |op| first_true(&binary_expr(expr.clone(), op, lit(value.clone())), &schema, zone);
    let from = |op| turns(op).map_or(i64::MIN, |time| time - rising.slack(time));
    let until = |op| turns(op).map_or(i64::MAX, |time| time - 1 + rising.slack(time));
    let (first, last) = match op {
        Operator::Gt | Operator::GtEq => (from(op), i64::MAX),
        Operator::Lt => (i64::MIN, until(Operator::GtEq)),
        Operator::LtEq => (i64::MIN, until(Operator::Gt)),
        Operator::Eq => (from(Operator::GtEq), until(Operator::Gt)),
        _ => return None,
    };
    Some(TimeRange { first, last })
}

/// The time at which a predicate that is false at first becomes true for good.
fn first_true(predicate: &Expr, schema: &DFSchema, zone: &str) -> Option<i64> {
    let context = PhysicalPlanningContext::default();
    let predicate =
        create_physical_expr(predicate, schema, &ExecutionProps::new(), &context).ok()?;
    let (mut low, mut high) = (SEARCHED.first, SEARCHED.last);
    while high - low > 1 {
        let times: Vec<i64> = (0..=PROBES).map(|i| low + (high - low) * i / PROBES).collect();
        let column = TimestampMicrosecondArray::from(times.clone()).with_timezone(zone);
        let batch = RecordBatch::try_new(schema.inner().clone(), vec![Arc::new(column)]).ok()?;
        let passed = predicate.evaluate(&batch).ok()?.into_array(times.len()).ok()?;
        let passed: Vec<bool> = passed.as_boolean_opt()?.iter().collect::<Option<_>>()?;
        let turn = passed.iter().position(|&passed| passed)?;
        (low, high) = (times[turn.checked_sub(1)?], times[turn]);
    }
    Some(high)
}

/// Recognises the expressions that never decrease with time.
struct Rising<'a> {
    schema: &'a DFSchema,
    /// The connection's.
    zone: &'a str,
    /// Those whose clocks the expression reads.
    zones: Vec<String>,
    /// Whether it might read them at another time than the row's.
    shifts: bool,
}

impl Rising<'_> {
    /// How far from `turn` a comparison might change its mind again. Mostly no clock is changed
    /// anywhere near, and then it cannot.
    fn slack(&self, turn: i64) -> i64 {
        let is_steady = |zone: &String| {
            let offset = |days: i64| {
                let time = DateTime::from_timestamp_micros(turn + days * CLOCK_CHANGE)?;
                Some(zone.parse::<Tz>().ok()?.offset_from_utc_datetime(&time.naive_utc()).fix())
            };
            let is_fixed = zone.starts_with(['+', '-']) || zone == "UTC";
            is_fixed || (!self.shifts && (-2..=2).all(|days| offset(days) == offset(0)))
        };
        if self.zones.iter().all(is_steady) { 0 } else { CLOCK_CHANGE }
    }

    fn read_clocks_if(&mut self, reads: bool) {
        self.zones.extend(reads.then(|| self.zone.into()));
    }

    fn holds_for(&mut self, expr: &Expr) -> bool {
        match expr {
            Expr::Column(column) => self.schema.has_column(column),
            Expr::Cast(Cast { expr, field }) => {
                let to = field.data_type();
                let own_zone = self.schema.field(0).data_type();
                self.read_clocks_if(to.is_temporal());
                let ordered = match (to, own_zone) {
                    (DataType::Timestamp(_, Some(to)), DataType::Timestamp(_, Some(own))) => {
                        to == own
                    }
                    (DataType::Timestamp(_, None) | DataType::Date32, _) => true,
                    _ => to.is_floating() || *to == DataType::Int64,
                };
                ordered && self.holds_for(expr)
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                let (inner, constant) = match (left.as_literal(), right.as_literal(), op) {
                    (None, Some(constant), _) => (left, constant),
                    (Some(constant), None, Operator::Plus | Operator::Multiply) => {
                        (right, constant)
                    }
                    _ => return false,
                };
                self.shifts = true;
                self.arithmetic_keeps_order(inner, *op, constant) && self.holds_for(inner)
            }
            Expr::ScalarFunction(call) => match (call.name(), call.args.as_slice()) {
                ("floor" | "ceil" | "to_unixtime" | "trefoil_canonical", [inner])
                | ("trefoil_epoch_bucket", [inner, Expr::Literal(..)]) => self.holds_for(inner),
                ("to_timestamp", [inner]) => {
                    inner.get_type(self.schema).is_ok_and(|ty| ty.is_numeric())
                        && self.holds_for(inner)
                }
                ("date_part", [Expr::Literal(part, _), inner]) => {
                    let part = part.try_as_str().flatten().unwrap_or_default();
                    part.eq_ignore_ascii_case("epoch") && self.holds_for(inner)
                }
                (
                    "date_bin" | "date_trunc" | "time_bucket",
                    [Expr::Literal(..), inner, rest @ ..],
                ) => {
                    self.read_clocks_if(call.name() == "date_trunc");
                    let constants: Vec<_> = rest.iter().filter_map(Expr::as_literal).collect();
                    let texts = constants.iter().filter_map(|constant| constant.try_as_str()?);
                    self.zones
                        .extend(texts.filter(|text| text.parse::<Tz>().is_ok()).map(String::from));
                    constants.len() == rest.len() && self.holds_for(inner)
                }
                _ => false,
            },
            _ => false,
        }
    }

    fn arithmetic_keeps_order(
        &mut self,
        inner: &Expr,
        op: Operator,
        constant: &ScalarValue,
    ) -> bool {
        /// Integers wrap around, which this factor cannot make the seconds of any year do.
        const MAX_FACTOR: f64 = 1e6;

        let shift = matches!(op, Operator::Plus | Operator::Minus);
        if let ScalarValue::IntervalMonthDayNano(Some(interval)) = constant {
            // A month after both 30 and 31 January is the same day, so its hours come twice.
            self.read_clocks_if(interval.days != 0);
            return shift && interval.months == 0;
        }
        let Ok(ScalarValue::Float64(Some(number))) = constant.cast_to(&DataType::Float64) else {
            return false;
        };
        let floating = inner.get_type(self.schema).is_ok_and(|ty| ty.is_floating());
        constant.data_type().is_numeric()
            && match op {
                Operator::Divide => number > 0.0,
                Operator::Multiply if floating => number > 0.0,
                Operator::Multiply => number > 0.0 && number <= MAX_FACTOR && is_seconds(inner),
                _ => shift && floating,
            }
    }
}

/// Whether an integer expression is at most the seconds since 1970, by its making.
fn is_seconds(expr: &Expr) -> bool {
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right }) => {
            matches!(right.as_literal(), Some(ScalarValue::Int64(_))) && is_seconds(left)
        }
        Expr::Cast(cast) => is_seconds(&cast.expr),
        Expr::ScalarFunction(call) => matches!(call.name(), "date_part" | "to_unixtime"),
        _ => false,
    }
}

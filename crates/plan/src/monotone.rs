//! Time bounds from comparisons such as `floor(extract(epoch from time) / 60) * 60 >= 1800000000`.
//!
//! Inverting each function would take a rule for each, with its own rounding to get wrong. It is
//! enough to know that the expression never decreases as time goes on: then bisection, running the
//! expression itself, finds where the comparison changes its mind.

use std::cell::Cell;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, Operator, binary_expr, lit};
use trefoil_dialect::bounded::{self, Footprint};
use trefoil_dialect::called;
use trefoil_model::TimeRange;
use trefoil_scalar::Zone;

/// The years 1970 to 2200, in which no unit of time overflows. No bound is found outside them.
const SEARCHED: TimeRange = TimeRange { first: 0, last: 7_258_118_400_000_000 };
/// The points tried at once in each round of the search.
const PROBES: i64 = 16;
/// Where clocks are put back, local time does decrease, though never by more than this.
const CLOCK_CHANGE: i64 = 86_400_000_000;

/// A range that holds every time at which `expr op value` is true, if one can be found, and whether it
/// holds no other.
pub(super) fn times_where(
    expr: &Expr,
    op: Operator,
    value: &ScalarValue,
    time: &str,
    zone: &str,
) -> Option<(TimeRange, bool)> {
    let ty = DataType::Timestamp(TimeUnit::Microsecond, Some(zone.into()));
    let schema = DFSchema::try_from(Schema::new(vec![Field::new(time, ty, false)])).ok()?;
    let mut rising = Rising { schema: &schema, zone, zones: Vec::new(), shifts: false };
    if value.is_null() || !rising.holds_for(expr) {
        return None;
    }

    let is_exact = Cell::new(true);
    let turns = |op| {
        let turn = first_true(&binary_expr(expr.clone(), op, lit(value.clone())), &schema, zone);
        let turn = turn.map(|time| (time, rising.slack(time)));
        is_exact.set(is_exact.get() && matches!(turn, Some((_, 0))));
        turn
    };
    let from = |op| turns(op).map_or(i64::MIN, |(time, slack)| time - slack);
    let until = |op| turns(op).map_or(i64::MAX, |(time, slack)| time - 1 + slack);
    let (first, last) = match op {
        Operator::Gt | Operator::GtEq => (from(op), i64::MAX),
        Operator::Lt => (i64::MIN, until(Operator::GtEq)),
        Operator::LtEq => (i64::MIN, until(Operator::Gt)),
        Operator::Eq => (from(Operator::GtEq), until(Operator::Gt)),
        _ => return None,
    };
    Some((TimeRange { first, last }, is_exact.get()))
}

/// The time at which a predicate that is false at first becomes true for good.
fn first_true(predicate: &Expr, schema: &DFSchema, zone: &str) -> Option<i64> {
    let predicate = bounded::lower(predicate, schema)?;
    // This may be in a node.
    Footprint::default().add(&predicate, schema.as_arrow())?;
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
        let own = Zone::of_connection(self.zone).unwrap_or(Zone::UTC);
        let is_steady = |zone: &String| {
            let Ok(zone) = Zone::of_connection(zone).or_else(|_| Zone::named(zone)) else {
                return true;
            };
            let zone = zone.for_connection(own);
            let offset = |days: i64| zone.offset_at(turn + days * CLOCK_CHANGE);
            let is_fixed = matches!(zone, Zone::Fixed(_))
                || matches!(zone, Zone::Place(it) if it.name() == "UTC");
            is_fixed || (!self.shifts && (-2..=2).all(|days| offset(days) == offset(0)))
        };
        if self.zones.iter().all(is_steady) { 0 } else { CLOCK_CHANGE }
    }

    fn read_clocks_if(&mut self, reads: bool) {
        self.zones.extend(reads.then(|| self.zone.into()));
    }

    fn holds_for(&mut self, expr: &Expr) -> bool {
        let (name, arguments) = match expr {
            Expr::Column(column) => return self.schema.has_column(column),
            // The binder leaves to Arrow only the casts that widen a number.
            Expr::Cast(Cast { expr, field }) => {
                return field.data_type().is_numeric() && self.holds_for(expr);
            }
            _ => called(expr).unwrap_or_default(),
        };
        let mut varying = arguments.iter().filter(|argument| argument.as_literal().is_none());
        let (Some(inner), None) = (varying.next(), varying.next()) else { return false };
        let constants: Vec<_> = arguments.iter().filter_map(Expr::as_literal).collect();
        let texts = || constants.iter().filter_map(|constant| constant.try_as_str()?);
        let is_first = std::ptr::eq(inner, &arguments[0]);
        let keeps_order = match (name, &constants[..]) {
            ("floor" | "ceil" | "ceiling" | "round" | "trunc" | "trefoil_canonical", [])
            | ("int4" | "int8" | "float8" | "to_timestamp", []) => true,
            ("trefoil_epoch_bucket", _) => is_first,
            ("date" | "timestamp" | "timestamptz" | "as_timestamp" | "as_timestamptz", []) => {
                self.shifts |= name.ends_with("timestamptz");
                self.read_clocks_if(true);
                true
            }
            ("date_part" | "extract", _) => {
                texts().any(|part| ["epoch", "year"].contains(&part)) && {
                    self.read_clocks_if(texts().eq(["year"]));
                    true
                }
            }
            ("timezone", [_]) if !is_first => {
                self.shifts |= !matches!(inner, Expr::Column(_));
                self.zones.extend(texts().map(String::from));
                true
            }
            ("date_bin" | "date_trunc" | "time_bucket", _)
                if std::ptr::eq(inner, &arguments[1]) =>
            {
                self.read_clocks_if(name == "date_trunc");
                self.zones.extend(texts().filter(|it| Zone::named(it).is_ok()).map(String::from));
                true
            }
            ("+" | "*", [constant]) => self.arithmetic_keeps_order(name, constant),
            ("-" | "/", [constant]) => is_first && self.arithmetic_keeps_order(name, constant),
            _ => false,
        };
        // An interval can grow while its parts shrink.
        let is_ordered = |it: &Expr| !matches!(it.get_type(self.schema), Ok(DataType::Interval(_)));
        keeps_order && is_ordered(inner) && self.holds_for(inner)
    }

    fn arithmetic_keeps_order(&mut self, operator: &str, constant: &ScalarValue) -> bool {
        self.shifts = true;
        let is_shift = matches!(operator, "+" | "-");
        if let ScalarValue::IntervalMonthDayNano(Some(interval)) = constant {
            // A month after both 30 and 31 January is the same day, so its hours come twice.
            self.read_clocks_if(interval.days != 0);
            return is_shift && interval.months == 0;
        }
        let Ok(ScalarValue::Float64(Some(number))) = constant.cast_to(&DataType::Float64) else {
            return false;
        };
        constant.data_type().is_numeric() && number.is_finite() && (is_shift || number > 0.0)
    }
}

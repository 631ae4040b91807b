//! Recognises the keys of a `GROUP BY` that cut time into buckets of one width.
//!
//! Such a key has one value throughout each bucket, and another in every other bucket. So grouping
//! by the bucket makes the same groups, and the key's own expression, applied to the bucket's start,
//! gives its value. Both hold only for [`TIMES`], beyond which floats round and nanoseconds overflow.

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Cast, Expr};
use trefoil_dialect::epoch::{EXACT, MAX_SECONDS};
use trefoil_dialect::{Bucket, called};
use trefoil_model::{Grid, TimeRange};
use trefoil_scalar::Zone;

/// The years 1900 to 2039, which stay exact however they are shifted.
pub(super) const TIMES: TimeRange =
    TimeRange { first: 1 + MAX_SHIFT - EXACT as i64, last: EXACT as i64 - 1 - MAX_SHIFT };

const SECOND: i64 = 1_000_000;
const DAY: i64 = 86_400 * SECOND;
/// Enough to lay one year over the next.
const MAX_SHIFT: i64 = 371 * DAY;
/// Seconds times this are still whole numbers that a float holds exactly.
const MAX_FACTOR: f64 = 1e6;

/// The time column, in the connection's zone.
pub(super) struct Time<'a> {
    pub name: &'a str,
    pub zone: &'a str,
}

impl Time<'_> {
    /// The buckets that `key` tells apart, if that is all that it does.
    pub fn grid(&self, key: &Expr) -> Option<Grid> {
        let grid = self.start(key).or_else(|| self.seconds(key)).or_else(|| self.scaled(key))?;
        (grid.width <= MAX_SECONDS * SECOND && TIMES.contains(grid.origin)).then_some(grid)
    }

    /// Whether `key` is the start of the time's bucket.
    pub fn is_start(&self, key: &Expr) -> bool {
        let is_shifted = |part: &Expr| Ok(self.shift(part).is_some_and(|shift| shift != 0));
        self.start(key).is_some() && matches!(key.exists(is_shifted), Ok(false))
    }

    /// The grid, if `key` is the start of the bucket of the time, or of a shifted time.
    fn start(&self, key: &Expr) -> Option<Grid> {
        let Expr::ScalarFunction(call) = key else { return None };
        if let Some(bucket) = call.func.inner().downcast_ref::<Bucket>()
            && let [Expr::Literal(width, _), time, rest @ ..] = &call.args[..]
            && let Some(shift) = self.shift(time)
        {
            let rest: Vec<_> =
                rest.iter().map(|it| it.as_literal().cloned()).collect::<Option<_>>()?;
            let (width, origin) = bucket.even_grid(width, &rest, &self.ty())?;
            return Some(Grid { width, origin: origin.checked_sub(shift)? });
        }
        match called(key)? {
            ("date_trunc", [Expr::Literal(unit, _), time]) => {
                let Grid { width, origin } = truncation(unit.try_as_str()??, self.zone)?;
                Some(Grid { width, origin: origin - self.shift(time)? })
            }
            ("to_timestamp", [seconds]) => self.seconds(seconds),
            _ => None,
        }
    }

    /// The grid, if `key` is the start of its bucket as a whole number of seconds.
    fn seconds(&self, key: &Expr) -> Option<Grid> {
        match called(unconverted(key))? {
            (
                "trefoil_epoch_bucket",
                [time, Expr::Literal(ScalarValue::Int64(Some(width @ 1..=MAX_SECONDS)), _)],
            ) => Some(Grid { width: width * SECOND, origin: -self.shift(time)? }),
            ("date_part" | "extract", [Expr::Literal(part, _), start])
                if part.try_as_str()??.eq_ignore_ascii_case("epoch") =>
            {
                let is_whole = |grid: &Grid| grid.width % SECOND == 0 && grid.origin % SECOND == 0;
                self.start(start).filter(is_whole)
            }
            _ => None,
        }
    }

    /// The grid, if `key` is a multiple of those seconds, such as the milliseconds that charts take.
    fn scaled(&self, key: &Expr) -> Option<Grid> {
        let ("*", [seconds, Expr::Literal(factor, _)] | [Expr::Literal(factor, _), seconds]) =
            called(unconverted(key))?
        else {
            return None;
        };
        let ScalarValue::Float64(Some(factor)) = factor.cast_to(&DataType::Float64).ok()? else {
            return None;
        };
        let is_exact = factor.fract() == 0.0 && (1.0..=MAX_FACTOR).contains(&factor);
        self.seconds(seconds).filter(|_| is_exact)
    }

    /// How much later than the time `expr` is, if that is always the same whole number of seconds.
    fn shift(&self, expr: &Expr) -> Option<i64> {
        let (sign, by) = match called(expr) {
            Some(("+", [time, by] | [by, time])) if self.is(time) => (1, by),
            Some(("-", [time, by])) if self.is(time) => (-1, by),
            _ => return self.is(expr).then_some(0),
        };
        let ScalarValue::IntervalMonthDayNano(Some(by)) = by.as_literal()? else { return None };
        let is_even = by.months == 0 && (by.days == 0 || is_fixed(self.zone));
        let shift = i64::from(by.days).checked_mul(DAY)?.checked_add(by.nanoseconds / 1000)?;
        let is_small = (-MAX_SHIFT..=MAX_SHIFT).contains(&shift);
        (is_even && is_small && by.nanoseconds % (1000 * SECOND) == 0).then(|| sign * shift)
    }

    pub fn ty(&self) -> DataType {
        DataType::Timestamp(TimeUnit::Microsecond, Some(self.zone.into()))
    }

    pub fn is(&self, expr: &Expr) -> bool {
        expr.try_as_col().is_some_and(|column| column.name == self.name)
    }
}

/// An expression without the conversions around it that change no whole number of seconds.
fn unconverted(expr: &Expr) -> &Expr {
    match (expr, called(expr)) {
        (Expr::Cast(Cast { expr, field }), _) if *field.data_type() == DataType::Float64 => {
            unconverted(expr)
        }
        (_, Some(("int8" | "trefoil_canonical", [inner]))) => unconverted(inner),
        _ => expr,
    }
}

/// The grid of `date_trunc`. Only seconds are even in a zone whose clocks have ever changed, since
/// many once had seconds in their offsets.
fn truncation(unit: &str, zone: &str) -> Option<Grid> {
    let seconds = match unit.to_ascii_lowercase().as_str() {
        "second" => return Some(Grid { width: SECOND, origin: 0 }),
        "minute" => 60,
        "hour" => 3600,
        "day" => 86_400,
        _ => return None,
    };
    let zone = Zone::of_connection(zone).ok().filter(|_| is_fixed(zone))?;
    Some(Grid {
        width: seconds * SECOND,
        origin: if seconds == 60 { 0 } else { -zone.offset_at(0) },
    })
}

/// Whether a zone's clocks have never changed.
fn is_fixed(zone: &str) -> bool {
    zone.starts_with(['+', '-']) || ["UTC", "Etc/UTC", "GMT"].contains(&zone)
}

//! Finds a grid in whose buckets a key of time is constant, though it may be the same in several.
//!
//! Days in a time zone, months and the hour of the day are such keys: they change only on the hour, or
//! in some zones on the quarter. This is a guess about time zones, which the store checks. All that it
//! relies on is that a key changes at most once within a bucket. So it may go by only one zone's clocks.

use std::collections::BTreeSet;

use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Expr;
use trefoil_dialect::called;
use trefoil_model::Grid;
use trefoil_scalar::Zone;

use super::grid::Time;

const SECOND: i64 = 1_000_000;
const MINUTE: i64 = 60 * SECOND;
const HOUR: i64 = 60 * MINUTE;
const DAY: i64 = 24 * HOUR;
/// The units and fields that change only with the date.
const OF_DATES: &str = "day week month quarter year dow isodow doy isoyear decade century";
/// The patterns of `to_char` that change within an hour.
const QUICK_PATTERNS: [&str; 5] = ["MI", "SS", "MS", "US", "FF"];
/// Zones' offsets are sampled in the winter and the summer of 2024.
const SAMPLES: [i64; 2] = [19_737 * DAY, 19_919 * DAY];

/// Such a grid, if the key depends only on the time and one can be found.
pub(super) fn grid_beneath(time: &Time, key: &Expr) -> Option<Grid> {
    let mut found: Option<Option<Grid>> = None;
    let mut zones = BTreeSet::new();
    let walk = key.apply(|expr| {
        let own = match time.grid(expr).or_else(|| of_calendar(time, expr, &mut zones)) {
            None if expr.try_as_col().is_none() => return Ok(TreeNodeRecursion::Continue),
            own => own,
        };
        found = Some(found.map_or(own, |before| common_grid(before?, own?)));
        Ok(TreeNodeRecursion::Jump)
    });
    walk.ok().and(found.flatten()).filter(|_| zones.len() <= 1)
}

/// The widest grid that begins a bucket wherever either of two does, unless that is a new and fine one.
pub(super) fn common_grid(a: Grid, b: Grid) -> Option<Grid> {
    let width = divisor(divisor(a.width, b.width), a.origin.checked_sub(b.origin)?);
    (a == b || width >= SECOND).then_some(Grid { width, origin: a.origin })
}

fn divisor(a: i64, b: i64) -> i64 {
    if b == 0 { a.abs() } else { divisor(b, a % b) }
}

/// The grid, if `expr` reads a field or a bucket of the calendar off the time. Adds the zones that it goes by to `zones`.
fn of_calendar(time: &Time, expr: &Expr, zones: &mut BTreeSet<String>) -> Option<Grid> {
    let text = |expr: &Expr| Some(expr.as_literal()?.try_as_str()??.to_owned());
    let (unit, clock, rest) = match called(expr)? {
        ("date", [clock]) => (DAY, clock, &[][..]),
        ("date_trunc" | "date_part" | "extract", [unit, clock, rest @ ..]) => {
            match &*text(unit)?.to_ascii_lowercase() {
                "minute" => (MINUTE, clock, rest),
                "hour" => (HOUR, clock, rest),
                unit => (OF_DATES.split(' ').any(|it| it == unit).then_some(DAY)?, clock, rest),
            }
        }
        ("to_char", [clock, format]) => {
            let format = text(format)?.to_ascii_uppercase();
            (QUICK_PATTERNS.iter().all(|it| !format.contains(it)).then_some(HOUR)?, clock, &[][..])
        }
        ("date_bin" | "time_bucket", [width, clock, rest @ ..]) => {
            let ScalarValue::IntervalMonthDayNano(Some(width)) = width.as_literal()? else {
                return None;
            };
            (divisor(DAY, width.nanoseconds / 1000), clock, rest)
        }
        _ => return None,
    };
    let (zone, clock) = match called(clock) {
        Some(("timezone", [zone, inner])) => (Some(zone), inner),
        Some(("timestamp", [inner])) => (None, inner),
        _ => (None, clock),
    };
    time.is(clock).then_some(())?;
    let rest = rest.iter().filter(|it| {
        !it.as_literal().is_some_and(|it| *it == ScalarValue::IntervalMonthDayNano(None))
    });
    let names: Vec<_> = zone.into_iter().chain(rest).map(text).collect::<Option<_>>()?;
    zones.extend(names.iter().cloned().chain(names.is_empty().then(|| time.zone.into())));
    let named = names.iter().map(|name| Zone::named(name).ok());
    let mut width = unit;
    for zone in named.chain([Zone::of_connection(time.zone).ok()]) {
        for offset in SAMPLES.map(|at| zone.map(|zone| zone.offset_at(at))) {
            width = divisor(width, offset?);
        }
    }
    (width >= SECOND).then_some(Grid { width, origin: 0 })
}

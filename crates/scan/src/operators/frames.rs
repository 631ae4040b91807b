//! The frame of each row of one partition, as a range of its rows.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::window_state::WindowFrameContext;
use datafusion::logical_expr::{WindowFrameBound, WindowFrameUnits};
use datafusion::physical_plan::WindowExpr;

use super::words;

pub(super) fn of(call: &dyn WindowExpr, rows: &RecordBatch) -> Result<Vec<Range<usize>>> {
    let (frame, count) = (call.get_window_frame(), rows.num_rows());
    let keys: Vec<ArrayRef> =
        call.order_by_columns(rows)?.into_iter().map(|it| it.values).collect();
    let options: Vec<_> = call.order_by().iter().map(|key| key.options).collect();
    if let (WindowFrameUnits::Range, [times]) = (frame.units, &keys[..])
        && matches!(times.data_type(), DataType::Timestamp(TimeUnit::Microsecond, _))
        && (times.null_count() == 0 && !options[0].descending)
        && let (Some(from), Some(to)) = (micros(&frame.start_bound), micros(&frame.end_bound))
    {
        return Ok(in_time(&words::of_integers(times)?, from, to));
    }
    let (mut context, mut last) = (WindowFrameContext::new(Arc::clone(frame), options), 0..0);
    let next = |row| {
        last = context.calculate_range(&keys, &last, count, row)?;
        Ok(last.clone())
    };
    (0..count).map(next).collect()
}

/// How far after a row's time a bound lies, unless that depends on the calendar.
fn micros(bound: &WindowFrameBound) -> Option<i128> {
    let (sign, length) = match bound {
        WindowFrameBound::CurrentRow => return Some(0),
        WindowFrameBound::Preceding(length) => (-1, length),
        WindowFrameBound::Following(length) => (1, length),
    };
    match length {
        _ if length.is_null() => Some(sign << 65),
        ScalarValue::IntervalMonthDayNano(Some(length))
            if (length.months, length.days, length.nanoseconds % 1000) == (0, 0, 0) =>
        {
            Some(sign * i128::from(length.nanoseconds / 1000))
        }
        _ => None,
    }
}

/// For each of some ascending times, those from so long after it to so long after it.
fn in_time(times: &[i64], from: i128, to: i128) -> Vec<Range<usize>> {
    let (mut start, mut end) = (0, 0);
    let frame = |&time: &i64| {
        let after = |other: &i64| i128::from(*other) - i128::from(time);
        start += times[start..].iter().take_while(|other| after(other) < from).count();
        end += times[end..].iter().take_while(|other| after(other) <= to).count();
        start..end
    };
    times.iter().map(frame).collect()
}

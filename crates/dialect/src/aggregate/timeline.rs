//! Aggregates of values in the order of their times: TimescaleDB's time-weighted means and counters.
//!
//! Each is an exact sum over the steps from row to row. Of the values at one time, the least counts.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, TimestampMicrosecondArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::Result;
use datafusion::logical_expr::function::AccumulatorArgs;
use trefoil_exact::Sum;
use trefoil_model::ErrorKind;
use trefoil_sql::failure::into_datafusion;

use super::fold::Accumulators;
use super::function::{Definition, constant};
use super::stretches::{InOrder, Point, Stretch, Walk};

/// The first two are `f(time, value, method)`, and the rest `f(time, value)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Measure {
    Average,
    Integral,
    /// How much a counter has risen. Where it falls, it has started again from zero.
    Delta,
    Rate,
    Resets,
    Changes,
    Seconds,
}

impl Measure {
    fn has_method(self) -> bool {
        matches!(self, Self::Average | Self::Integral)
    }
}

impl Definition for Measure {
    fn takes(&self) -> &'static str {
        "a time and a number"
    }

    fn coerce(&self, types: &[DataType]) -> Option<Vec<DataType>> {
        let [time @ DataType::Timestamp(TimeUnit::Microsecond, _), value, rest @ ..] = types else {
            return None;
        };
        let method = self.has_method().then_some(DataType::Utf8);
        (value.is_numeric() && rest.len() == method.iter().len())
            .then(|| [time.clone(), DataType::Float64].into_iter().chain(method).collect())
    }

    fn returns(&self, _: &[DataType]) -> DataType {
        DataType::Float64
    }

    fn fold(&self, args: &AccumulatorArgs) -> Result<Arc<dyn Accumulators>> {
        let mut is_linear = false;
        if self.has_method() {
            let method = constant(args, 2)?.try_as_str().flatten().map(str::to_lowercase);
            is_linear = matches!(method.as_deref(), Some("linear" | "trapezoidal"));
            if !is_linear && method.as_deref() != Some("locf") {
                let message = "the method of time_weight must be 'LOCF' or 'Linear'";
                return Err(into_datafusion(ErrorKind::InvalidParameter.error(message)));
            }
        }
        Ok(Arc::new(InOrder(Timeline { measure: *self, is_linear })))
    }
}

#[derive(Debug)]
struct Timeline {
    measure: Measure,
    is_linear: bool,
}

impl Timeline {
    fn of(&self, Stretch { first, last, steps: mut sum, .. }: Stretch<f64, Sum>) -> Option<f64> {
        let micros = last.0.abs_diff(first.0) as f64;
        let length = (last.0 > first.0).then_some(micros);
        if matches!(self.measure, Measure::Delta | Measure::Rate) {
            [last.1, -first.1].into_iter().for_each(|term| sum.add(term));
        }
        Some(match self.measure {
            Measure::Average => sum.value() / length?,
            Measure::Integral => sum.value() / 1e6,
            Measure::Delta | Measure::Resets | Measure::Changes => sum.value(),
            Measure::Rate => sum.value() / (length? / 1e6),
            Measure::Seconds => micros / 1e6,
        })
    }
}

impl Walk for Timeline {
    type Value = f64;
    type Steps = Sum;
    type Rows = (TimestampMicrosecondArray, Float64Array);

    fn arguments(&self) -> usize {
        2 + usize::from(self.measure.has_method())
    }

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Rows> {
        Ok((args[0].as_primitive().clone(), args[1].as_primitive().clone()))
    }

    fn nulls(&self, args: &[ArrayRef]) -> Option<NullBuffer> {
        NullBuffer::union(args[0].nulls(), args[1].nulls())
    }

    fn point((times, values): &Self::Rows, row: usize) -> Point<f64> {
        (times.value(row), values.value(row))
    }

    fn of_tied(one: f64, other: f64) -> Option<f64> {
        Some(std::cmp::min_by(one, other, f64::total_cmp))
    }

    #[inline]
    fn step(&self, sum: &mut Sum, from: Point<f64>, to: Point<f64>) {
        match self.measure {
            Measure::Average | Measure::Integral => {
                let height = if self.is_linear { from.1.midpoint(to.1) } else { from.1 };
                sum.add(height * to.0.abs_diff(from.0) as f64);
            }
            Measure::Delta | Measure::Rate if to.1 < from.1 => sum.add(from.1),
            Measure::Resets if to.1 < from.1 => sum.add(1.0),
            Measure::Changes if to.1 != from.1 => sum.add(1.0),
            _ => {}
        }
    }

    fn merge(sum: &mut Sum, other: &Sum) {
        sum.merge(other);
    }

    fn finish(&self, all: Vec<Option<Stretch<f64, Sum>>>) -> Result<ArrayRef> {
        Ok(Arc::new(all.into_iter().map(|it| self.of(it?)).collect::<Float64Array>()))
    }
}

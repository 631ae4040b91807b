//! Aggregates of values in the order of their times: TimescaleDB's time-weighted means and counters.
//!
//! Rows come in any order, so each keeps all its points and sorts them at the end. Of those at one time, the least counts.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, TimestampMicrosecondArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::Result;
use datafusion::logical_expr::function::AccumulatorArgs;
use trefoil_exact::Sum;
use trefoil_model::ErrorKind;
use trefoil_sql::failure::into_datafusion;

use super::fold::{Accumulators, Fold};
use super::function::{Definition, constant};

type Point = (i64, f64);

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
        Ok(Arc::new(Timeline { measure: *self, is_linear }))
    }
}

#[derive(Debug)]
struct Timeline {
    measure: Measure,
    is_linear: bool,
}

impl Timeline {
    /// `points` are in order, and have different times.
    fn of(&self, points: &[Point]) -> Option<f64> {
        let (first, last) = (points.first()?, points.last()?);
        let micros = |from: &Point, to: &Point| to.0.abs_diff(from.0) as f64;
        let steps = || points.iter().zip(&points[1..]);
        let resets = || steps().filter(|(from, to)| to.1 < from.1);
        let height = |from: f64, to: f64| if self.is_linear { from.midpoint(to) } else { from };
        let area = || total(steps().map(|(from, to)| height(from.1, to.1) * micros(from, to)));
        let delta = || total(resets().map(|(from, _)| from.1).chain([last.1, -first.1]));
        let length = (points.len() > 1).then(|| micros(first, last));
        Some(match self.measure {
            Measure::Average => area() / length?,
            Measure::Integral => area() / 1e6,
            Measure::Delta => delta(),
            Measure::Rate => delta() / (length? / 1e6),
            Measure::Resets => resets().count() as f64,
            Measure::Changes => steps().filter(|(from, to)| to.1 != from.1).count() as f64,
            Measure::Seconds => micros(first, last) / 1e6,
        })
    }
}

fn total(terms: impl Iterator<Item = f64>) -> f64 {
    let mut sum = Sum::default();
    terms.for_each(|term| sum.add(term));
    sum.value()
}

impl Fold for Timeline {
    type State = Vec<Point>;
    type Rows = (TimestampMicrosecondArray, Float64Array);
    const GROWS: bool = true;

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Rows> {
        Ok((args[0].as_primitive().clone(), args[1].as_primitive().clone()))
    }

    fn nulls(&self, args: &[ArrayRef]) -> Option<NullBuffer> {
        NullBuffer::union(args[0].nulls(), args[1].nulls())
    }

    fn add(&self, state: &mut Vec<Point>, (times, values): &Self::Rows, row: usize) {
        state.push((times.value(row), values.value(row)));
    }

    fn merge(&self, state: &mut Vec<Point>, other: &Vec<Point>) {
        state.extend_from_slice(other);
    }

    fn finish(&self, states: &mut [Vec<Point>]) -> Result<ArrayRef> {
        let results = states.iter_mut().map(|points| {
            points.sort_unstable_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
            points.dedup_by_key(|point| point.0);
            self.of(points)
        });
        Ok(Arc::new(results.collect::<Float64Array>()))
    }

    fn heap_bytes(state: &Vec<Point>) -> usize {
        state.capacity() * size_of::<Point>()
    }
}

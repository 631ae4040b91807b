//! `sum` and `avg`: added exactly, and rounded once.

use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, PrimitiveArray};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{
    ArrowPrimitiveType, DECIMAL128_MAX_PRECISION, DataType, Decimal128Type,
    DurationMicrosecondType, Float64Type, Int64Type, IntervalMonthDayNano,
    IntervalMonthDayNanoType, IntervalUnit, TimeUnit, UInt64Type, i256,
};
use arrow::error::ArrowError;
use datafusion::common::Result;
use datafusion::logical_expr::function::AccumulatorArgs;
use serde::{Deserialize, Serialize};
use trefoil_exact::{Sum, quotient};
use trefoil_model::ErrorKind;
use trefoil_sql::failure::into_datafusion;

use super::fold::{Accumulators, Fold};
use super::function::Definition;
use super::parts::{Divisible, Step};

/// The digits that the mean of decimals has after the point, beyond those of its input.
const MEAN_DIGITS: i8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Total {
    Sum,
    /// The same, but a sum of doubles that is out of range is infinite, and no error.
    SumOrInfinity,
    Mean,
}

impl Definition for Total {
    fn takes(&self) -> &'static str {
        "one number, or one difference of times"
    }

    fn coerce(&self, types: &[DataType]) -> Option<Vec<DataType>> {
        use DataType::*;
        Some(vec![match types {
            [Null | Float16 | Float32 | Float64] => Float64,
            [LargeBinary] => LargeBinary,
            [UInt64] => UInt64,
            [integer] if integer.is_integer() => Int64,
            [Decimal32(_, s) | Decimal64(_, s) | Decimal128(_, s) | Decimal256(_, s)] => {
                Decimal128(DECIMAL128_MAX_PRECISION, *s)
            }
            [Duration(_)] => Duration(TimeUnit::Microsecond),
            [Interval(_)] => Interval(IntervalUnit::MonthDayNano),
            _ => return None,
        }])
    }

    fn returns(&self, types: &[DataType]) -> DataType {
        match (self, &types[0]) {
            (Self::Mean, DataType::Int64 | DataType::UInt64) => DataType::Float64,
            (Self::Mean, &DataType::Decimal128(precision, scale)) => {
                DataType::Decimal128(precision, (scale + MEAN_DIGITS).min(precision as i8))
            }
            (_, same) => same.clone(),
        }
    }

    fn fold(&self, args: &AccumulatorArgs) -> Result<Arc<dyn Accumulators>> {
        self.fold_in(Step::AtOnce, args)
    }
}

impl Divisible for Total {
    fn fold_in(&self, step: Step, args: &AccumulatorArgs) -> Result<Arc<dyn Accumulators>> {
        let (total, input, output) = (*self, args.expr_fields[0].data_type(), args.return_type());
        Ok(match input {
            DataType::Float64 => step.of(Doubles(total)),
            DataType::LargeBinary => step.of(super::numerics::Numerics(total)),
            DataType::Int64 => step.of(Integers::<Int64Type>::new(total, input, output)),
            DataType::UInt64 => step.of(Integers::<UInt64Type>::new(total, input, output)),
            DataType::Decimal128(..) => {
                step.of(Integers::<Decimal128Type>::new(total, input, output))
            }
            DataType::Interval(_) => step.of(Intervals(total)),
            _ => step.of(Integers::<DurationMicrosecondType>::new(total, input, output)),
        })
    }
}

#[derive(Debug)]
struct Doubles(Total);

impl Fold for Doubles {
    type State = (u64, Sum);
    type Rows = ScalarBuffer<f64>;

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Rows> {
        Ok(args[0].as_primitive::<Float64Type>().values().clone())
    }

    #[inline]
    fn add(&self, (count, sum): &mut Self::State, rows: &Self::Rows, row: usize) {
        *count += 1;
        sum.add(rows[row]);
    }

    fn add_run(&self, (count, sum): &mut Self::State, rows: &Self::Rows, run: Range<usize>) {
        *count += run.len() as u64;
        sum.add_all(&rows[run]);
    }

    fn merge(&self, (count, sum): &mut Self::State, other: &Self::State) {
        *count += other.0;
        sum.merge(&other.1);
    }

    fn finish(&self, states: &mut [Self::State]) -> Result<ArrayRef> {
        let overflow =
            || into_datafusion(ErrorKind::NumberOutOfRange.error("value out of range: overflow"));
        let results = states.iter().map(|(count, sum)| match (count, self.0) {
            (0, _) => Ok(None),
            (_, Total::Sum) => sum.checked_value().map(Some).ok_or_else(overflow),
            (_, Total::SumOrInfinity) => Ok(Some(sum.value())),
            (_, Total::Mean) => Ok(Some(sum.mean(*count))),
        });
        Ok(Arc::new(results.collect::<Result<Float64Array>>()?))
    }

    #[inline]
    fn heap_bytes((_, sum): &Self::State) -> usize {
        sum.heap_bytes()
    }
}

/// Intervals, whose months, days and times are added apart.
#[derive(Debug)]
struct Intervals(Total);

impl Intervals {
    /// What is left of a division passes from months to days, at 30 each, and from days to the time.
    fn result(
        &self,
        count: u64,
        [months, days, micros]: [i128; 3],
    ) -> Option<IntervalMonthDayNano> {
        const DAY: i128 = 86_400_000_000;
        let count = if self.0 == Total::Mean { i128::from(count) } else { 1 };
        let more_days = months % count * 30;
        let rest = (days % count + more_days % count) * DAY;
        let whole_days = days / count + more_days / count + rest / count / DAY;
        let time = micros + rest % (count * DAY);
        // A half goes to the even microsecond.
        let (below, excess) = (time.div_euclid(count), 2 * time.rem_euclid(count) - count);
        let micros = below + i128::from(excess > 0 || excess == 0 && below % 2 != 0);
        let (months, days) = ((months / count).try_into().ok()?, whole_days.try_into().ok()?);
        Some(IntervalMonthDayNano::new(months, days, (micros * 1000).try_into().ok()?))
    }
}

impl Fold for Intervals {
    type State = (u64, [i128; 3]);
    type Rows = ScalarBuffer<IntervalMonthDayNano>;

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Rows> {
        Ok(args[0].as_primitive::<IntervalMonthDayNanoType>().values().clone())
    }

    fn add(&self, state: &mut Self::State, rows: &Self::Rows, row: usize) {
        let IntervalMonthDayNano { months, days, nanoseconds } = rows[row];
        self.merge(state, &(1, [months.into(), days.into(), (nanoseconds / 1000).into()]));
    }

    fn merge(&self, (count, sums): &mut Self::State, other: &Self::State) {
        *count += other.0;
        sums.iter_mut().zip(other.1).for_each(|(sum, part)| *sum += part);
    }

    fn finish(&self, states: &mut [Self::State]) -> Result<ArrayRef> {
        let overflow = || ArrowError::ArithmeticOverflow("interval out of range".into());
        let results = states.iter().map(|&(count, sums)| {
            (count > 0).then(|| self.result(count, sums).ok_or_else(overflow)).transpose()
        });
        Ok(Arc::new(results.collect::<Result<PrimitiveArray<IntervalMonthDayNanoType>, _>>()?))
    }
}

/// Integers, and what is stored as integers: decimals and durations.
#[derive(Debug)]
struct Integers<T> {
    total: Total,
    output: DataType,
    /// The units of the output in one unit of the input.
    scale: i128,
    input: PhantomData<fn(T)>,
}

/// The sum is `low + wraps * 2^128`, so that overflow is judged at the end, and not on the way.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct IntegerSum {
    count: u64,
    low: i128,
    wraps: i64,
}

impl IntegerSum {
    #[inline]
    fn add(&mut self, value: i128) {
        let (low, wrapped) = self.low.overflowing_add(value);
        self.low = low;
        if wrapped {
            self.wraps += value.signum() as i64;
        }
    }
}

impl<T: ArrowPrimitiveType + std::fmt::Debug> Integers<T>
where
    T::Native: Into<i128> + TryFrom<i128>,
{
    fn new(total: Total, input: &DataType, output: &DataType) -> Self {
        let scale = match (input, output) {
            (DataType::Decimal128(_, from), DataType::Decimal128(_, to)) => {
                10i128.pow((to - from) as u32)
            }
            _ => 1,
        };
        Self { total, output: output.clone(), scale, input: PhantomData }
    }

    /// The result in the output's units, with a half rounded away from zero, if it is in range.
    fn result(&self, sum: &IntegerSum) -> Option<T::Native> {
        let mut result = (sum.wraps == 0).then_some(sum.low)?;
        if self.total == Total::Mean {
            let count = i128::from(sum.count);
            let scaled = i256::from_i128(result) * i256::from_i128(self.scale);
            let rounded = scaled + i256::from_i128(result.signum() * (count / 2));
            result = (rounded / i256::from_i128(count)).to_i128()?;
        }
        let fits = result.unsigned_abs() < 10u128.pow(DECIMAL128_MAX_PRECISION.into());
        result.try_into().ok().filter(|_| fits)
    }
}

impl<T: ArrowPrimitiveType + std::fmt::Debug> Fold for Integers<T>
where
    T::Native: Into<i128> + TryFrom<i128>,
{
    type State = IntegerSum;
    type Rows = ScalarBuffer<T::Native>;

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Rows> {
        Ok(args[0].as_primitive::<T>().values().clone())
    }

    #[inline]
    fn add(&self, sum: &mut IntegerSum, rows: &Self::Rows, row: usize) {
        sum.count += 1;
        sum.add(rows[row].into());
    }

    fn add_run(&self, sum: &mut IntegerSum, rows: &Self::Rows, run: Range<usize>) {
        sum.count += run.len() as u64;
        let values = rows[run].iter().map(|&value| value.into());
        // A batch of 64-bit values cannot overflow 128 bits, so it needs no checks.
        if size_of::<T::Native>() <= 8 {
            sum.add(values.sum());
        } else {
            values.for_each(|value| sum.add(value));
        }
    }

    fn merge(&self, sum: &mut IntegerSum, other: &IntegerSum) {
        sum.count += other.count;
        sum.wraps += other.wraps;
        sum.add(other.low);
    }

    fn finish(&self, states: &mut [IntegerSum]) -> Result<ArrayRef> {
        let sums = states.iter().map(|sum| (sum.count > 0).then_some(sum));
        if self.output == DataType::Float64 {
            let means = sums.map(|sum| sum.map(|sum| quotient(sum.low, sum.count)));
            return Ok(Arc::new(means.collect::<Float64Array>()));
        }
        let overflow = || {
            ArrowError::ArithmeticOverflow(format!(
                "a sum is out of range for {}; cast its values to numeric or double precision",
                self.output
            ))
        };
        let results =
            sums.map(|sum| sum.map(|sum| self.result(sum).ok_or_else(overflow)).transpose());
        let results: PrimitiveArray<T> = results.collect::<Result<_, _>>()?;
        Ok(Arc::new(results.with_data_type(self.output.clone())))
    }
}

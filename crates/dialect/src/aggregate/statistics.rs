//! Variance, deviation, covariance, correlation and regression, from exact moments.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, Int64Array};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use trefoil_exact::{Comoments, Divisor, Moments, Value};

use super::fold::{Accumulators, Fold};
use super::function::Definition;
use super::parts::{Divisible, Step};

/// Integers stay integers, since a double would round the large ones.
fn coerce_numbers(types: &[DataType], arity: usize) -> Option<Vec<DataType>> {
    let coerce = |data_type: &DataType| {
        let target =
            if data_type.is_signed_integer() { DataType::Int64 } else { DataType::Float64 };
        (data_type.is_numeric() || data_type.is_null()).then_some(target)
    };
    (types.len() == arity).then(|| types.iter().map(coerce).collect())?
}

pub enum Numbers {
    Doubles(ScalarBuffer<f64>),
    Integers(ScalarBuffer<i64>),
}

impl Numbers {
    fn of(array: &ArrayRef) -> Self {
        match array.as_primitive_opt::<Int64Type>() {
            Some(integers) => Self::Integers(integers.values().clone()),
            None => Self::Doubles(array.as_primitive::<Float64Type>().values().clone()),
        }
    }

    #[inline]
    fn get(&self, row: usize) -> Value {
        match self {
            Self::Doubles(values) => values[row].into(),
            Self::Integers(values) => values[row].into(),
        }
    }
}

/// A statistic of one variable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Spread {
    Variance(Divisor),
    Deviation(Divisor),
}

impl Definition for Spread {
    fn takes(&self) -> &'static str {
        "one number"
    }

    fn coerce(&self, types: &[DataType]) -> Option<Vec<DataType>> {
        coerce_numbers(types, 1)
    }

    fn returns(&self, _: &[DataType]) -> DataType {
        DataType::Float64
    }

    fn fold(&self, args: &AccumulatorArgs) -> Result<Arc<dyn Accumulators>> {
        self.fold_in(Step::AtOnce, args)
    }
}

impl Divisible for Spread {
    fn fold_in(&self, step: Step, _: &AccumulatorArgs) -> Result<Arc<dyn Accumulators>> {
        Ok(step.of(*self))
    }
}

impl Fold for Spread {
    type State = Moments;
    type Rows = Numbers;
    const PICKS: bool = true;

    fn read(&self, args: &[ArrayRef]) -> Result<Numbers> {
        Ok(Numbers::of(&args[0]))
    }

    #[inline]
    fn add(&self, moments: &mut Moments, rows: &Numbers, row: usize) {
        moments.add(rows.get(row));
    }

    fn add_run(&self, moments: &mut Moments, rows: &Numbers, run: Range<usize>) {
        add_values(moments, rows, run);
    }

    fn add_picked(&self, moments: &mut Moments, rows: &Numbers, picks: &[u32]) {
        add_values(moments, rows, picks.iter().map(|&row| row as usize));
    }

    fn merge(&self, moments: &mut Moments, other: &Moments) {
        moments.merge(other);
    }

    fn finish(&self, states: &mut [Moments]) -> Result<ArrayRef> {
        let results = states.iter().map(|moments| match *self {
            Self::Variance(divisor) => moments.variance(divisor),
            Self::Deviation(divisor) => moments.deviation(divisor),
        });
        Ok(Arc::new(results.collect::<Float64Array>()))
    }

    #[inline]
    fn heap_bytes(moments: &Moments) -> usize {
        moments.heap_bytes()
    }
}

fn add_values(moments: &mut Moments, values: &Numbers, rows: impl Iterator<Item = usize>) {
    match values {
        Numbers::Doubles(values) => moments.add_all(rows.map(|row| values[row])),
        _ => rows.for_each(|row| moments.add(values.get(row))),
    }
}

fn add_pairs(moments: &mut Comoments, [y, x]: &[Numbers; 2], rows: impl Iterator<Item = usize>) {
    match (x, y) {
        (Numbers::Doubles(x), Numbers::Doubles(y)) => {
            moments.add_all(rows.map(|it| [x[it], y[it]]))
        }
        _ => rows.for_each(|row| moments.add(x.get(row), y.get(row))),
    }
}

/// A statistic of two variables, which SQL passes as `(y, x)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Relation {
    Count,
    MeanX,
    MeanY,
    SquaresX,
    SquaresY,
    Covariance(Divisor),
    Correlation,
    Slope,
    Intercept,
    RSquared,
}

impl Definition for Relation {
    fn takes(&self) -> &'static str {
        "two numbers"
    }

    fn coerce(&self, types: &[DataType]) -> Option<Vec<DataType>> {
        coerce_numbers(types, 2)
    }

    fn returns(&self, _: &[DataType]) -> DataType {
        if *self == Self::Count { DataType::Int64 } else { DataType::Float64 }
    }

    fn fold(&self, args: &AccumulatorArgs) -> Result<Arc<dyn Accumulators>> {
        self.fold_in(Step::AtOnce, args)
    }

    fn of_nothing(&self) -> Option<ScalarValue> {
        (*self == Self::Count).then(|| 0i64.into())
    }
}

impl Divisible for Relation {
    fn fold_in(&self, step: Step, _: &AccumulatorArgs) -> Result<Arc<dyn Accumulators>> {
        Ok(step.of(*self))
    }
}

impl Fold for Relation {
    type State = Comoments;
    type Rows = [Numbers; 2];
    const PICKS: bool = true;

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Rows> {
        Ok([Numbers::of(&args[0]), Numbers::of(&args[1])])
    }

    fn nulls(&self, args: &[ArrayRef]) -> Option<NullBuffer> {
        NullBuffer::union(args[0].nulls(), args[1].nulls())
    }

    #[inline]
    fn add(&self, moments: &mut Comoments, [y, x]: &Self::Rows, row: usize) {
        moments.add(x.get(row), y.get(row));
    }

    fn add_run(&self, moments: &mut Comoments, rows: &Self::Rows, run: Range<usize>) {
        add_pairs(moments, rows, run);
    }

    fn add_picked(&self, moments: &mut Comoments, rows: &Self::Rows, picks: &[u32]) {
        add_pairs(moments, rows, picks.iter().map(|&row| row as usize));
    }

    fn merge(&self, moments: &mut Comoments, other: &Comoments) {
        moments.merge(other);
    }

    fn finish(&self, states: &mut [Comoments]) -> Result<ArrayRef> {
        let each = |statistic: &dyn Fn(&Comoments) -> Option<f64>| -> ArrayRef {
            Arc::new(states.iter().map(statistic).collect::<Float64Array>())
        };
        Ok(match *self {
            Self::Count => {
                Arc::new(Int64Array::from_iter_values(states.iter().map(|m| m.x().count() as i64)))
            }
            Self::MeanX => each(&|moments| moments.x().mean()),
            Self::MeanY => each(&|moments| moments.y().mean()),
            Self::SquaresX => each(&|moments| moments.x().variance(Divisor::One)),
            Self::SquaresY => each(&|moments| moments.y().variance(Divisor::One)),
            Self::Covariance(divisor) => each(&|moments| moments.covariance(divisor)),
            Self::Correlation => each(&Comoments::correlation),
            Self::Slope => each(&Comoments::slope),
            Self::Intercept => each(&Comoments::intercept),
            Self::RSquared => each(&Comoments::r_squared),
        })
    }

    #[inline]
    fn heap_bytes(moments: &Comoments) -> usize {
        moments.heap_bytes()
    }
}

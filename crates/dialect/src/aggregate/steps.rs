//! The rows that may pass a test of themselves and of the row before: changes of state, and crossings of a level.
//!
//! The planner makes these calls of `lag(x) OVER (PARTITION BY tags ORDER BY time)` and the filter above it.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Int64Array, Int64Builder, ListBuilder,
    TimestampMicrosecondArray,
};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, Int64Type, TimeUnit};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use serde::{Deserialize, Serialize};

use super::fold::Accumulators;
use super::function::{Definition, constant};
use super::stretches::{InOrder, Point, Stretch, Walk, each_step};

/// `f(time, value, may_begin, may_end, must_differ)` takes the steps from a row that may begin one to the next, if that
/// may end one. With the constant `must_differ`, it leaves out those between two values of the same bits.
/// It fails if two rows have one time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Steps {
    /// A list with four integers for the first row and for each step: the time and the [bits](from_bits) of the
    /// row, and then those of the row before.
    Listed,
    Counted,
}

/// The values of a type that `Steps` lists as these integers.
pub fn from_bits(bits: Int64Array, ty: &DataType) -> Result<ArrayRef> {
    Ok(match ty {
        DataType::Float64 => Arc::new(bits.unary::<_, Float64Type>(|it| f64::from_bits(it as u64))),
        _ => cast(&bits, ty)?,
    })
}

/// The [notable](super::notable_steps) steps of a call, given its values and those from some later row on.
pub(super) fn notable(args: &[ArrayRef], values @ (from, to): (&[f64], &[f64])) -> BooleanBuffer {
    let [may_begin, may_end, must_differ] = [2, 3, 4].map(|at| args[at].as_boolean().values());
    // A test that is null may have either bit, which can only make more steps notable.
    let may_pass = &may_begin.slice(0, to.len()) & &may_end.slice(from.len() - to.len(), to.len());
    match must_differ.iter().next() {
        Some(true) => &may_pass & &each_step(values, |from, to| from.to_bits() != to.to_bits()),
        _ => may_pass,
    }
}

impl Definition for Steps {
    fn takes(&self) -> &'static str {
        "a time, a number and three conditions"
    }

    fn coerce(&self, types: &[DataType]) -> Option<Vec<DataType>> {
        use DataType::{Boolean, Float64, Timestamp};
        let [Timestamp(TimeUnit::Microsecond, _), value, Boolean, Boolean, Boolean] = types else {
            return None;
        };
        (value.is_signed_integer() || matches!(value, Float64 | Boolean)).then(|| types.into())
    }

    fn returns(&self, _: &[DataType]) -> DataType {
        match self {
            Self::Listed => DataType::new_list(DataType::Int64, true),
            Self::Counted => DataType::Int64,
        }
    }

    fn fold(&self, args: &AccumulatorArgs) -> Result<Arc<dyn Accumulators>> {
        let must_differ = constant(args, 4)? == ScalarValue::Boolean(Some(true));
        Ok(Arc::new(InOrder(Sieve { result: *self, must_differ })))
    }
}

#[derive(Debug)]
struct Sieve {
    result: Steps,
    must_differ: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Reading {
    #[serde(with = "postcard::fixint::le")]
    bits: i64,
    flags: u8,
}

const HAS_VALUE: u8 = 1;
const MAY_BEGIN: u8 = 2;
const MAY_END: u8 = 4;

impl Reading {
    fn value(self) -> Option<i64> {
        (self.flags & HAS_VALUE != 0).then_some(self.bits)
    }
}

impl Walk for Sieve {
    type Value = Reading;
    /// How many were taken, and which if they are listed.
    type Steps = (u64, Vec<[Point<Reading>; 2]>);
    type Rows = (TimestampMicrosecondArray, Int64Array, Vec<u8>);

    fn arguments(&self) -> usize {
        5
    }

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Rows> {
        let bits = match args[1].as_primitive_opt::<Float64Type>() {
            Some(floats) => Int64Array::new(floats.values().inner().clone().into(), None),
            None => cast(&args[1], &DataType::Int64)?.as_primitive::<Int64Type>().clone(),
        };
        let mut flags = vec![HAS_VALUE | MAY_BEGIN | MAY_END; bits.len()];
        let passing = |test: &BooleanArray| {
            NullBuffer::union(Some(&test.values().clone().into()), test.nulls())
        };
        let tests =
            [args[1].logical_nulls(), passing(args[2].as_boolean()), passing(args[3].as_boolean())];
        for (test, flag) in tests.iter().zip([HAS_VALUE, MAY_BEGIN, MAY_END]) {
            let Some(test) = test.as_ref().filter(|it| it.null_count() > 0) else { continue };
            for (flags, word) in flags.chunks_mut(64).zip(test.inner().bit_chunks().iter_padded()) {
                (0..).zip(flags).for_each(|(at, own)| *own ^= flag * (!word >> at & 1) as u8);
            }
        }
        Ok((args[0].as_primitive().clone(), bits, flags))
    }

    fn nulls(&self, args: &[ArrayRef]) -> Option<NullBuffer> {
        args[0].logical_nulls()
    }

    fn point((times, bits, flags): &Self::Rows, row: usize) -> Point<Reading> {
        (times.value(row), Reading { bits: bits.value(row), flags: flags[row] })
    }

    fn of_tied(_: Reading, _: Reading) -> Option<Reading> {
        None
    }

    #[inline]
    fn step(&self, (count, list): &mut Self::Steps, from: Point<Reading>, to: Point<Reading>) {
        let is_same = from.1.value().is_some() && from.1.value() == to.1.value();
        let is_taken = (from.1.flags & MAY_BEGIN != 0)
            & (to.1.flags & MAY_END != 0)
            & !(self.must_differ & is_same);
        *count += u64::from(is_taken);
        if self.result == Steps::Listed && is_taken {
            list.push([from, to]);
        }
    }

    fn merge(steps: &mut Self::Steps, other: &Self::Steps) {
        steps.0 += other.0;
        steps.1.extend_from_slice(&other.1);
    }

    fn finish(&self, all: Vec<Option<Stretch<Reading, Self::Steps>>>) -> Result<ArrayRef> {
        if self.result == Steps::Counted {
            let counts = all.iter().map(|it| it.as_ref().map_or(0, |it| it.steps.0 as i64));
            return Ok(Arc::new(Int64Array::from_iter_values(counts)));
        }
        let mut lists = ListBuilder::new(Int64Builder::with_capacity(4 * all.len()));
        for stretch in all {
            if let Some(Stretch { first, steps, .. }) = stretch {
                lists.values().extend([Some(first.0), first.1.value(), None, None]);
                for [from, to] in steps.1 {
                    lists.values().extend([Some(to.0), to.1.value(), Some(from.0), from.1.value()]);
                }
            }
            lists.append(true);
        }
        Ok(Arc::new(lists.finish()))
    }
}

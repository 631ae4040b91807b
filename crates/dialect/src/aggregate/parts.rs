//! A sum or a mean of doubles in two steps, which gives the same bits as in one.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, LargeBinaryArray};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::DataType;
use datafusion::common::{Result, exec_datafusion_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use trefoil_exact::Sum;

use super::fold::{Accumulators, Fold};
use super::function::Definition;
use super::sum::{Doubles, Total};

/// Gives the count and the unrounded sum of some doubles, in postcard's encoding, as the store does too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Part;

/// Gives the sum or the mean of all the doubles in some [`Part`]s.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Whole(pub Total);

const DOUBLES: Doubles = Doubles(Total::Sum);

impl Definition for Part {
    fn takes(&self) -> &'static str {
        "one double"
    }

    fn coerce(&self, types: &[DataType]) -> Option<Vec<DataType>> {
        (types == [DataType::Float64]).then(|| types.into())
    }

    fn returns(&self, _: &[DataType]) -> DataType {
        DataType::LargeBinary
    }

    fn fold(&self, _: &AccumulatorArgs) -> Result<Arc<dyn Accumulators>> {
        Ok(Arc::new(*self))
    }
}

impl Fold for Part {
    type State = (u64, Sum);
    type Rows = ScalarBuffer<f64>;

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Rows> {
        DOUBLES.read(args)
    }

    fn add(&self, state: &mut Self::State, rows: &Self::Rows, row: usize) {
        DOUBLES.add(state, rows, row);
    }

    fn add_run(&self, state: &mut Self::State, rows: &Self::Rows, run: Range<usize>) {
        DOUBLES.add_run(state, rows, run);
    }

    fn merge(&self, state: &mut Self::State, other: &Self::State) {
        DOUBLES.merge(state, other);
    }

    fn finish(&self, states: &mut [Self::State]) -> Result<ArrayRef> {
        let encoded =
            states.iter().map(|it| postcard::to_stdvec(it).expect("plain data serialises"));
        Ok(Arc::new(LargeBinaryArray::from_iter_values(encoded)))
    }

    fn heap_bytes(state: &Self::State) -> usize {
        Doubles::heap_bytes(state)
    }
}

impl Definition for Whole {
    fn takes(&self) -> &'static str {
        "one part of a sum"
    }

    fn coerce(&self, types: &[DataType]) -> Option<Vec<DataType>> {
        (types == [DataType::LargeBinary]).then(|| types.into())
    }

    fn returns(&self, _: &[DataType]) -> DataType {
        DataType::Float64
    }

    fn fold(&self, _: &AccumulatorArgs) -> Result<Arc<dyn Accumulators>> {
        Ok(Arc::new(*self))
    }
}

impl Fold for Whole {
    type State = (u64, Sum);
    type Rows = Vec<Self::State>;

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Rows> {
        let part =
            |bytes: Option<&[u8]>| bytes.map_or(Ok(Default::default()), postcard::from_bytes);
        let parts: Result<_, _> = args[0].as_binary::<i64>().iter().map(part).collect();
        parts.map_err(|error| exec_datafusion_err!("a part of a sum does not decode: {error}"))
    }

    fn add(&self, state: &mut Self::State, rows: &Self::Rows, row: usize) {
        DOUBLES.merge(state, &rows[row]);
    }

    fn merge(&self, state: &mut Self::State, other: &Self::State) {
        DOUBLES.merge(state, other);
    }

    fn finish(&self, states: &mut [Self::State]) -> Result<ArrayRef> {
        Doubles(self.0).finish(states)
    }

    fn heap_bytes(state: &Self::State) -> usize {
        Doubles::heap_bytes(state)
    }
}

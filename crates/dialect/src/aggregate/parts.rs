//! An aggregate in two steps, which give the same bits as one.
//!
//! `trefoil_part_of_f(arguments)` gives the state that `f` has after some rows, in postcard's encoding, as the store does too.
//! `trefoil_f_of_parts(arguments, repeats, part)` gives `f` of the rows in all the parts, together with its own arguments,
//! each taken so many times. Null arguments add nothing, and still say which types the parts were made of.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{Result, ScalarValue, exec_datafusion_err};
use datafusion::logical_expr::AggregateUDF;
use datafusion::logical_expr::function::AccumulatorArgs;

use super::fold::{Accumulators, Fold, encode};
use super::function::{Definition, Order, function};

const PART: &str = "trefoil_part_of_";
const WHOLE: [&str; 2] = ["trefoil_", "_of_parts"];

/// A function, and the two that work it out in steps.
pub struct InParts {
    pub(super) at_once: Arc<AggregateUDF>,
    /// Gives the state after some rows.
    pub part: Arc<AggregateUDF>,
    /// Gives the result for some such states.
    pub whole: Arc<AggregateUDF>,
}

impl InParts {
    pub(super) fn new(names: &[&str], definition: impl Divisible) -> Self {
        Self {
            part: function(&[&format!("{PART}{}", names[0])], Part(definition.clone())),
            whole: function(&[&WHOLE.join(names[0])], Whole(definition.clone())),
            at_once: function(names, definition),
        }
    }
}

/// The name of the function that has the same state as the one of this name.
pub fn undivided(name: &str) -> &str {
    name.strip_prefix(PART).unwrap_or(name)
}

/// Whether the aggregate of this name makes or takes parts. Their bytes are not for clients to see or to give.
pub fn is_of_parts(name: &str) -> bool {
    name.starts_with(PART) || name.starts_with(WHOLE[0]) && name.ends_with(WHOLE[1])
}

/// A function whose states are small, however many rows they have had.
pub trait Divisible: Definition {
    fn fold_in(&self, step: Step, args: &AccumulatorArgs) -> Result<Arc<dyn Accumulators>>;
}

#[derive(Clone, Copy)]
pub enum Step {
    AtOnce,
    Part,
    Whole,
}

impl Step {
    pub fn of(self, fold: impl Fold) -> Arc<dyn Accumulators> {
        match self {
            Self::AtOnce => Arc::new(fold),
            Self::Part => Arc::new(Part(fold)),
            Self::Whole => Arc::new(Whole(fold)),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Part<T>(T);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Whole<T>(T);

impl<D: Divisible> Definition for Part<D> {
    fn takes(&self) -> &'static str {
        self.0.takes()
    }

    fn coerce(&self, types: &[DataType]) -> Option<Vec<DataType>> {
        self.0.coerce(types)
    }

    fn returns(&self, _: &[DataType]) -> DataType {
        DataType::LargeBinary
    }

    fn fold(&self, args: &AccumulatorArgs) -> Result<Arc<dyn Accumulators>> {
        self.0.fold_in(Step::Part, args)
    }

    fn order(&self) -> Order {
        self.0.order()
    }
}

impl<F: Fold> Fold for Part<F> {
    type State = F::State;
    type Rows = F::Rows;
    const PICKS: bool = F::PICKS;

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Rows> {
        self.0.read(args)
    }

    fn nulls(&self, args: &[ArrayRef]) -> Option<NullBuffer> {
        self.0.nulls(args)
    }

    fn add(&self, state: &mut Self::State, rows: &Self::Rows, row: usize) {
        self.0.add(state, rows, row);
    }

    fn add_run(&self, state: &mut Self::State, rows: &Self::Rows, run: Range<usize>) {
        self.0.add_run(state, rows, run);
    }

    fn add_picked(&self, state: &mut Self::State, rows: &Self::Rows, picks: &[u32]) {
        self.0.add_picked(state, rows, picks);
    }

    fn merge(&self, state: &mut Self::State, other: &Self::State) {
        self.0.merge(state, other);
    }

    fn merge_encoded<'a>(
        &self,
        state: &mut Self::State,
        others: impl Iterator<Item = &'a [u8]>,
    ) -> Result<()> {
        self.0.merge_encoded(state, others)
    }

    fn tidy(&self, state: &mut Self::State) {
        self.0.tidy(state);
    }

    fn finish(&self, states: &mut [Self::State]) -> Result<ArrayRef> {
        states.iter_mut().for_each(|state| self.0.tidy(state));
        encode(states.iter())
    }

    fn heap_bytes(state: &Self::State) -> usize {
        F::heap_bytes(state)
    }
}

impl<D: Divisible> Definition for Whole<D> {
    fn takes(&self) -> &'static str {
        "a function's own arguments, how often those count, and a part"
    }

    fn coerce(&self, types: &[DataType]) -> Option<Vec<DataType>> {
        let (own, _) = types.split_last_chunk::<2>()?;
        Some([self.0.coerce(own)?, vec![DataType::Int64, DataType::LargeBinary]].concat())
    }

    fn returns(&self, types: &[DataType]) -> DataType {
        self.0.returns(&types[..types.len() - 2])
    }

    fn fold(&self, args: &AccumulatorArgs) -> Result<Arc<dyn Accumulators>> {
        self.0.fold_in(Step::Whole, args)
    }

    fn of_nothing(&self) -> Option<ScalarValue> {
        self.0.of_nothing()
    }
}

struct Portions<F: Fold> {
    own: F::Rows,
    skipped: Option<NullBuffer>,
    repeats: Int64Array,
    parts: Vec<Option<F::State>>,
}

impl<F: Fold> Fold for Whole<F> {
    type State = F::State;
    type Rows = Portions<F>;

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Rows> {
        let (own, [repeats, parts]) = args.split_last_chunk().expect("they were coerced");
        let parts = parts.as_binary::<i64>().iter().map(|it| it.map(postcard::from_bytes));
        let parts = parts.map(Option::transpose).collect::<Result<_, _>>();
        Ok(Portions {
            own: self.0.read(own)?,
            skipped: NullBuffer::union(self.0.nulls(own).as_ref(), repeats.nulls()),
            repeats: repeats.as_primitive::<Int64Type>().clone(),
            parts: parts.map_err(|error| exec_datafusion_err!("a part is garbled: {error}"))?,
        })
    }

    fn nulls(&self, _: &[ArrayRef]) -> Option<NullBuffer> {
        None
    }

    fn add(&self, state: &mut Self::State, rows: &Self::Rows, row: usize) {
        rows.parts[row].iter().for_each(|part| self.0.merge(state, part));
        if rows.skipped.as_ref().is_some_and(|it| it.is_null(row)) {
            return;
        }
        // The state of one row is doubled for each bit of the repeats.
        let (mut power, mut left) = (F::State::default(), rows.repeats.value(row));
        self.0.add(&mut power, &rows.own, row);
        while left > 0 {
            if left % 2 == 1 {
                self.0.merge(state, &power);
            }
            let same = power.clone();
            self.0.merge(&mut power, &same);
            left /= 2;
        }
    }

    fn merge(&self, state: &mut Self::State, other: &Self::State) {
        self.0.merge(state, other);
    }

    fn tidy(&self, state: &mut Self::State) {
        self.0.tidy(state);
    }

    fn finish(&self, states: &mut [Self::State]) -> Result<ArrayRef> {
        self.0.finish(states)
    }

    fn heap_bytes(state: &Self::State) -> usize {
        F::heap_bytes(state)
    }
}

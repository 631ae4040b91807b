//! A [`Fold`] over all the frames of a partition at once.
//!
//! It works as [`Sliding`] does, but reads its arguments once and finishes many states together.
//! DataFusion asks an accumulator for one row at a time, and makes arrays for each.

use std::any::Any;
use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::compute::concat;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;

use super::fold::Fold;
use super::sliding::Sliding;
use crate::bounded::{expanded_bytes, is_fixed};

/// How many states are finished together.
const STATES: usize = 1024;

/// Is told how much memory is wanted in all, and fails if that is not to be had.
type Hold<'a> = &'a mut dyn FnMut(usize) -> Result<()>;

/// The sliding accumulator of a fold whose states do not grow with their rows.
#[derive(Debug)]
pub struct Framed {
    sliding: Box<dyn Accumulator>,
    fold: Arc<dyn OverFrames>,
}

impl Framed {
    pub(super) fn new<F: Fold>(fold: Arc<F>) -> Self {
        Self { sliding: Box::new(Sliding::new(fold.clone())), fold }
    }

    /// That of a call, if it has one.
    pub fn of(call: &AggregateFunctionExpr) -> Option<Self> {
        let accumulator: Box<dyn Any> = call.create_sliding_accumulator().ok()?;
        accumulator.downcast().ok().map(|framed| *framed)
    }

    /// The result for each frame, of which there is at least one. One long value may be the result of them all,
    /// so `hold` is asked for the memory of whatever has no fixed size, as that grows.
    pub fn over(&self, args: &[ArrayRef], frames: &[Range<usize>], hold: Hold) -> Result<ArrayRef> {
        self.fold.over(args, frames, hold)
    }

    /// What is held for an array.
    pub fn held_for(array: &ArrayRef) -> usize {
        if is_fixed(array.data_type()) { 0 } else { expanded_bytes(array) }
    }
}

trait OverFrames: Debug + Send + Sync {
    fn over(&self, args: &[ArrayRef], frames: &[Range<usize>], hold: Hold) -> Result<ArrayRef>;
}

impl<F: Fold> OverFrames for F {
    fn over(&self, args: &[ArrayRef], frames: &[Range<usize>], hold: Hold) -> Result<ArrayRef> {
        let mut held = args.iter().map(Framed::held_for).sum();
        hold(held)?;
        let (rows, nulls) = (self.read(args)?, self.nulls(args));
        let add = |state: &mut F::State, row: usize| {
            if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
                self.add(state, &rows, row);
            }
        };
        // `older[n]` has the `n + 1` rows before `middle`, and `newer` those from there to `end`.
        let (mut older, mut newer) = (Vec::<F::State>::new(), F::State::default());
        let (mut middle, mut end, mut older_bytes) = (0, 0, 0);
        // States are copied into results, and those again when they are joined.
        let mut state_of = |frame: &Range<usize>, held: &mut usize| -> Result<F::State> {
            if frame.is_empty() {
                return Ok(F::State::default());
            }
            if !(middle - older.len()..=middle).contains(&frame.start) || frame.end < end {
                older.clear();
                older_bytes = 0;
                for row in frame.clone().rev() {
                    let mut state = older.last().cloned().unwrap_or_default();
                    add(&mut state, row);
                    if let bytes @ 1.. = F::heap_bytes(&state) {
                        older_bytes += bytes;
                        hold(*held + older_bytes)?;
                    }
                    older.push(state);
                }
                (newer, middle, end) = (F::State::default(), frame.end, frame.end);
            }
            (end..frame.end).for_each(|row| add(&mut newer, row));
            end = frame.end;
            let mut state = newer.clone();
            if frame.start < middle {
                self.merge(&mut state, &older[middle - 1 - frame.start]);
            }
            if let bytes @ 1.. = F::heap_bytes(&state) {
                *held += 2 * bytes;
                hold(*held + older_bytes)?;
            }
            Ok(state)
        };
        let mut results = Vec::new();
        for frames in frames.chunks(STATES) {
            let mut with_states = held;
            let states = frames.iter().map(|frame| state_of(frame, &mut with_states));
            let result = self.finish(&mut states.collect::<Result<Vec<_>>>()?)?;
            held += 2 * Framed::held_for(&result);
            results.push(result);
        }
        hold(held + older_bytes)?;
        Ok(concat(&results.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
    }
}

impl Accumulator for Framed {
    fn update_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        self.sliding.update_batch(args)
    }

    fn retract_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        self.sliding.retract_batch(args)
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.sliding.evaluate()
    }

    fn size(&self) -> usize {
        self.sliding.size()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.sliding.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.sliding.merge_batch(states)
    }
}

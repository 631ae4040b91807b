//! Any [`Fold`] over a sliding window frame, without taking rows out of a state.
//!
//! The frame is a queue made of two stacks. Rows enter the newer one, which keeps their running
//! total. They leave from the older one, where each entry is the total of itself and all the newer
//! entries there. When the older stack runs out, the newer is turned over into it. The frame's
//! state is the merge of the two tops, so a row costs a few merges however long the frame is.
//!
//! States that grow would make the older stack quadratic in size. Those are kept row by row, and
//! merged afresh for each result.

use std::sync::Arc;

use arrow::array::ArrayRef;
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::Accumulator;

use super::fold::{Fold, row_states};

#[derive(Debug)]
pub struct Sliding<F: Fold> {
    fold: Arc<F>,
    /// The oldest row is on top.
    older: Vec<F::State>,
    /// One state for each row; the newest is on top.
    newer: Vec<F::State>,
    newer_total: F::State,
}

impl<F: Fold> Sliding<F> {
    pub fn new(fold: Arc<F>) -> Self {
        Self { fold, older: Vec::new(), newer: Vec::new(), newer_total: F::State::default() }
    }

    fn turn_over(&mut self) {
        self.newer_total = F::State::default();
        for mut state in self.newer.drain(..).rev() {
            if let (false, Some(top)) = (F::GROWS, self.older.last()) {
                self.fold.merge(&mut state, top);
            }
            self.older.push(state);
        }
    }
}

impl<F: Fold> Accumulator for Sliding<F> {
    fn update_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        for state in row_states(&*self.fold, args, self.fold.nulls(args))? {
            if !F::GROWS {
                self.fold.merge(&mut self.newer_total, &state);
            }
            self.newer.push(state);
        }
        Ok(())
    }

    fn retract_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        for _ in 0..args[0].len() {
            if self.older.is_empty() {
                self.turn_over();
            }
            if self.older.pop().is_none() {
                return internal_err!("a row left a window frame that it had not entered");
            }
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut total = self.newer_total.clone();
        if F::GROWS {
            self.older.iter().chain(&self.newer).for_each(|row| self.fold.merge(&mut total, row));
        } else if let Some(top) = self.older.last() {
            self.fold.merge(&mut total, top);
        }
        ScalarValue::try_from_array(&self.fold.finish(&mut [total])?, 0)
    }

    fn size(&self) -> usize {
        let heap_bytes: usize = self.older.iter().chain(&self.newer).map(F::heap_bytes).sum();
        (self.older.capacity() + self.newer.capacity()) * size_of::<F::State>() + heap_bytes
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a window frame has no partial state")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a window frame has no partial state")
    }
}

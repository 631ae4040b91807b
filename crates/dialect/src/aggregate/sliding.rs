//! Any [`Fold`] over a sliding window frame, without taking rows out of a state.
//!
//! The frame is a queue made of two stacks. Rows enter the newer one, which keeps their running
//! total. They leave from the older one, where each entry is the total of itself and all the newer
//! entries there. When the older stack runs out, the newer is turned over into it. The frame's
//! state is the merge of the two tops, so a row costs a few merges however long the frame is.
//!
//! States that grow would make the older stack quadratic in size. Those are kept row by row, and
//! merged afresh for each result.
//!
//! An exact state can take kilobytes, and DataFusion's window operators count no memory. So the stacks
//! are [charged](charging_frames_to) to a pool of their own accord.

use std::cell::RefCell;
use std::sync::Arc;

use arrow::array::ArrayRef;
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::logical_expr::Accumulator;

use super::fold::{Fold, row_states};

/// The stacks' memory is reserved in steps of this size.
const RESERVED_AT_ONCE: usize = 64 << 10;

thread_local! {
    static PAYER: RefCell<Option<MemoryReservation>> = const { RefCell::new(None) };
}

/// Has the sliding frames that `work` creates reserve their memory beside `payer`, and fail if they cannot.
/// DataFusion gives an accumulator no other way to a pool.
pub fn charging_frames_to<T>(payer: &MemoryReservation, work: impl FnOnce() -> T) -> T {
    struct Restore(Option<MemoryReservation>);
    impl Drop for Restore {
        fn drop(&mut self) {
            PAYER.set(self.0.take());
        }
    }
    let _restore = Restore(PAYER.replace(Some(payer.new_empty())));
    work()
}

#[derive(Debug)]
pub struct Sliding<F: Fold> {
    fold: Arc<F>,
    /// The oldest row is on top.
    older: Vec<F::State>,
    /// One state for each row; the newest is on top.
    newer: Vec<F::State>,
    newer_total: F::State,
    /// The sum of [`Fold::heap_bytes`] over both stacks.
    heap_bytes: usize,
    reserved: Option<MemoryReservation>,
}

impl<F: Fold> Sliding<F> {
    pub fn new(fold: Arc<F>) -> Self {
        let (older, newer, newer_total, heap_bytes) = Default::default();
        let reserved = PAYER.with_borrow(|payer| payer.as_ref().map(MemoryReservation::new_empty));
        Self { fold, older, newer, newer_total, heap_bytes, reserved }
    }

    fn turn_over(&mut self) -> Result<()> {
        self.newer_total = F::State::default();
        while let Some(mut state) = self.newer.pop() {
            if let (false, Some(top)) = (F::GROWS, self.older.last()) {
                self.heap_bytes -= F::heap_bytes(&state);
                self.fold.merge(&mut state, top);
                self.heap_bytes += F::heap_bytes(&state);
            }
            self.older.push(state);
            self.reserve()?;
        }
        Ok(())
    }

    fn reserve(&self) -> Result<()> {
        match &self.reserved {
            Some(it) if it.size().abs_diff(self.size()) > RESERVED_AT_ONCE => {
                it.try_resize(self.size())
            }
            _ => Ok(()),
        }
    }
}

impl<F: Fold> Accumulator for Sliding<F> {
    fn update_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        for state in row_states(&*self.fold, args, self.fold.nulls(args))? {
            if !F::GROWS {
                self.fold.merge(&mut self.newer_total, &state);
            }
            self.heap_bytes += F::heap_bytes(&state);
            self.newer.push(state);
        }
        self.reserve()
    }

    fn retract_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        for _ in 0..args[0].len() {
            if self.older.is_empty() {
                self.turn_over()?;
            }
            let Some(state) = self.older.pop() else {
                return internal_err!("a row left a window frame that it had not entered");
            };
            self.heap_bytes -= F::heap_bytes(&state);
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
        (self.older.capacity() + self.newer.capacity()) * size_of::<F::State>() + self.heap_bytes
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a window frame has no partial state")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a window frame has no partial state")
    }
}

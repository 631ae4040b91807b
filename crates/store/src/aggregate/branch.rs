//! Spreading one replica's aggregation over threads.
//!
//! Each *branch* takes some of the reading, and has cells of its own. Every state can be merged exactly, so
//! the answer does not depend on how the work was divided.

use trefoil_model::Result;

use super::sweep::Sweep;
use super::{Aggregation, MAX_BYTES, Strategy, declined};

/// A branch reads at least so many blocks, and one for each so many cells that it will have to merge.
const MIN_BLOCKS: u64 = 64;
const CELLS_PER_BLOCK: u64 = 64;

/// Part of the work of an [`Aggregation`], which another thread may do.
pub struct Branch(Sweep);

impl Aggregation {
    /// Moves its reading into up to so many branches, if that is worth it. For one that has taken no step,
    /// and takes none until they have all been [joined](Self::join).
    pub fn branch(&mut self, most: usize) -> Vec<Branch> {
        let least = MIN_BLOCKS.max(self.sweep.partial.sheet.len() as u64 / CELLS_PER_BLOCK);
        let count = most.min((self.sweep.blocks_left() / least) as usize);
        // A search ends as soon as it can, and cells with row keys lie wherever they were first met.
        let is_search = matches!(self.strategy, Strategy::Backwards { .. });
        let aggregate = &self.sweep.question.aggregate;
        if count < 2 || is_search || aggregate.has_walk() || !aggregate.grouping.row_keys.is_empty()
        {
            return Vec::new();
        }
        self.sweep.divide(count).into_iter().map(Branch).collect()
    }

    /// Takes in one of its branches, which is done.
    pub fn join(&mut self, Branch(sweep): Branch) {
        let sheet = &sweep.partial.sheet;
        let cells = (0..sheet.len()).filter(|&cell| sheet.rows[cell] > 0);
        self.sweep.partial.sheet.merge(cells.map(|cell| (cell, cell)), sheet);
        self.blocks_before += sweep.blocks_read();
    }
}

impl Branch {
    /// About the memory that its cells take. That can grow with each step.
    pub fn bytes(&self) -> usize {
        self.0.bytes()
    }

    /// Does a bounded piece of the work, and says whether that was the last.
    pub fn step(&mut self) -> Result<bool> {
        self.0.step()?;
        if self.0.call_bytes() > MAX_BYTES {
            return Err(declined("its states are too large"));
        }
        if self.0.is_done() {
            self.0.finish()?;
        }
        Ok(self.0.is_done())
    }
}

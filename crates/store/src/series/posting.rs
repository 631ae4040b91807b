//! The series that have one value of a tag.

use std::ops::Range;

/// Series are numbered as they come, and those of one source come together. So for most tags the
/// runs are few.
#[derive(Clone, Default)]
pub struct Posting {
    runs: Vec<Range<u32>>,
}

impl Posting {
    /// Adds series that are newer than all the others.
    pub fn push(&mut self, ids: Range<u32>) {
        match self.runs.last_mut() {
            Some(last) if last.end == ids.start => last.end = ids.end,
            _ => self.runs.push(ids),
        }
    }

    pub fn reserve(&mut self, runs: u32) {
        self.runs.reserve_exact(runs as usize);
    }

    /// In ascending order.
    pub fn runs(&self) -> impl ExactSizeIterator<Item = Range<u32>> {
        self.runs.iter().cloned()
    }
}

//! The series that have one value of a tag.

use std::ops::Range;

/// Series are numbered as they come, and those of one source come together. So for most tags the
/// runs are few.
#[derive(Default)]
pub struct Posting {
    runs: Vec<Range<u32>>,
    len: usize,
}

impl Posting {
    /// Adds a series that is newer than all the others.
    pub fn push(&mut self, id: u32) {
        match self.runs.last_mut() {
            Some(last) if last.end == id => last.end += 1,
            _ => self.runs.push(id..id + 1),
        }
        self.len += 1;
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// In ascending order.
    pub fn runs(&self) -> impl ExactSizeIterator<Item = Range<u32>> {
        self.runs.iter().cloned()
    }
}

//! The distinct values that a tag has in one cell, for `count(DISTINCT tag)`.
//!
//! Values are numbered in the order of their first series, and nearly all machines report in nearly
//! every bucket. So a set is a few ranges of numbers, however many members it has.

use serde::{Deserialize, Serialize};

/// Room is made for at least so many ranges at a time.
const FIRST_RANGES: usize = 8;

/// A set of numbers, as ranges with both ends included. They may overlap until it is tidied.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Members(Vec<[u32; 2]>);

impl Members {
    #[inline]
    pub fn add(&mut self, [first, last]: [u32; 2]) {
        if let Some(range) = self.0.last_mut()
            && (range[0]..=range[1] + 1).contains(&first)
        {
            range[1] = range[1].max(last);
            return;
        }
        // Tidying only when it is full, and then making room, keeps the cost for each range constant.
        if self.0.len() == self.0.capacity() {
            self.tidy();
            self.0.reserve(self.0.len().max(FIRST_RANGES));
        }
        self.0.push([first, last]);
    }

    pub fn merge(&mut self, other: &Self) {
        self.add_all(other.0.iter().copied());
    }

    /// Adds the [ranges](Self::ranges) of another.
    #[inline]
    pub fn add_all(&mut self, ranges: impl ExactSizeIterator<Item = [u32; 2]>) {
        // Each bucket of a chart comes whole from one tile.
        match self.0.is_empty() {
            true => self.0 = ranges.collect(),
            false => ranges.for_each(|range| self.add(range)),
        }
    }

    pub fn ranges(&self) -> &[[u32; 2]] {
        &self.0
    }

    pub fn tidy(&mut self) {
        self.0.sort_unstable();
        self.0.dedup_by(|next, kept| {
            let meets = next[0] <= kept[1] + 1;
            kept[1] = if meets { kept[1].max(next[1]) } else { kept[1] };
            meets
        });
    }

    pub fn count(&self) -> u64 {
        let mut tidied = std::borrow::Cow::Borrowed(self);
        if !self.0.is_sorted_by(|a, b| a[1] < b[0]) {
            tidied.to_mut().tidy();
        }
        tidied.0.iter().map(|[first, last]| u64::from(last - first) + 1).sum()
    }

    pub fn heap_bytes(&self) -> usize {
        self.0.capacity() * size_of::<[u32; 2]>()
    }
}

/// A new number for each old one.
pub struct Renumbering {
    numbers: Vec<u32>,
    /// For each old number, the last of those after it whose new numbers follow its own.
    reaches: Vec<u32>,
}

impl Renumbering {
    pub fn new(numbers: Vec<u32>) -> Self {
        let mut reaches: Vec<u32> = (0..numbers.len() as u32).collect();
        for at in (1..numbers.len()).rev().filter(|&at| numbers[at] == numbers[at - 1] + 1) {
            reaches[at - 1] = reaches[at];
        }
        Self { numbers, reaches }
    }

    pub fn apply(&self, members: &mut Members) {
        for [mut first, last] in std::mem::take(&mut members.0) {
            while first <= last {
                let end = self.reaches[first as usize].min(last);
                members.add([self.numbers[first as usize], self.numbers[end as usize]]);
                first = end + 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_set_counts_each_number_once_however_it_came_and_was_renumbered() {
        let rng = &mut StdRng::seed_from_u64(1);
        for _ in 0..200 {
            let (mut members, mut plain) = (Members::default(), BTreeSet::new());
            for _ in 0..rng.random_range(0..40) {
                let first = rng.random_range(0..90);
                let last = first + rng.random_range(0..4);
                members.add([first, last]);
                plain.extend(first..=last);
            }
            assert_eq!(members.count(), plain.len() as u64);
            let numbers: Vec<u32> = (0..100).map(|old| old / 7 * 14 % 49 + old % 7).collect();
            let plain: BTreeSet<u32> = plain.iter().map(|&old| numbers[old as usize]).collect();
            Renumbering::new(numbers).apply(&mut members);
            assert_eq!(members.count(), plain.len() as u64);
        }
    }
}

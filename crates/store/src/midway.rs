//! The stamps at which a replica holds only some parts of a write or a commit.

use std::ops::Range;
use std::sync::Arc;

use trefoil_model::Stamp;

/// Small commits may add hundreds of ranges a second. Adding one copies at most so many.
const RANGES_IN_A_PAGE: usize = 256;

/// Ranges of stamps, ascending and apart.
#[derive(Clone, Default)]
pub struct Midway(Vec<Arc<Vec<Range<Stamp>>>>);

impl Midway {
    /// Adds a range above all the others.
    pub fn push(&mut self, stamps: Range<Stamp>) {
        match self.0.last_mut().filter(|page| page.len() < RANGES_IN_A_PAGE) {
            Some(page) => Arc::make_mut(page).push(stamps),
            None => self.0.push(Arc::new(vec![stamps])),
        }
    }

    /// May forget the ranges that end at or below a stamp.
    pub fn forget_until(&mut self, stamp: Stamp) {
        self.0.drain(..self.first_page_after(stamp));
    }

    pub fn contains(&self, stamp: Stamp) -> bool {
        let page = self.0.get(self.first_page_after(stamp));
        page.is_some_and(|page| page[page.partition_point(|it| it.end <= stamp)].start <= stamp)
    }

    pub fn last(&self) -> Option<&Range<Stamp>> {
        self.0.last()?.last()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Range<Stamp>> {
        self.0.iter().flat_map(|page| page.iter())
    }

    fn first_page_after(&self, stamp: Stamp) -> usize {
        self.0.partition_point(|page| page[page.len() - 1].end <= stamp)
    }
}

impl FromIterator<Range<Stamp>> for Midway {
    fn from_iter<I: IntoIterator<Item = Range<Stamp>>>(ranges: I) -> Self {
        let mut all = Self::default();
        ranges.into_iter().for_each(|stamps| all.push(stamps));
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_contains_the_stamps_of_its_ranges_until_they_are_forgotten() {
        let mut midway = Midway::from_iter((0..1000).map(|it| Stamp(10 * it)..Stamp(10 * it + 3)));
        assert!((0..10_000).all(|it| midway.contains(Stamp(it)) == (it % 10 < 3)));
        assert!(!midway.contains(Stamp(-1)) && !midway.contains(Stamp(10_000)));
        midway.forget_until(Stamp(5111));
        assert!((5111..10_000).all(|it| midway.contains(Stamp(it)) == (it % 10 < 3)));
        assert_eq!(midway.iter().count(), 1000 - RANGES_IN_A_PAGE);
    }
}

//! Which filters can share their estimates.
//!
//! A dashboard sends the same panel again and again, with a window that slides, and other dashboards
//! send it for other sites. Often the best layout depends only on the tags that it restricts and the
//! time that it spans. But not always: one turbine is best found by its region on a small site, and
//! by its sensor on a large one. So estimates are shared across values only once an [`Agreement`]
//! has shown that to be safe.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use trefoil_model::Filter;

/// So many filters in a row must have been suited by one layout...
const AGREEING: u32 = 32;
/// ...which read at most one part in so many more than the best.
const NEARLY: u64 = 10;

/// What matters of a filter, with sizes to the nearest power of two. Two that collide only share
/// their estimates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Shape(u64);

impl Shape {
    /// The shapes of the filter of a query that reads at `now`: with its tags' values, and without.
    pub fn of(filter: &Filter, now: i64) -> (Self, Self) {
        let since_first =
            |time: i64| magnitude(time.saturating_sub(filter.time.first).max(0) as u64);
        let mut general = DefaultHasher::new();
        // How long ago its time range starts, and how much of the past it covers.
        (since_first(now), since_first(filter.time.last.min(now))).hash(&mut general);
        for (column, set) in &filter.tags {
            match set.points() {
                Some(points) => (column, magnitude(points.len() as u64)).hash(&mut general),
                // An interval may hold one value or all of them, so it is like no other.
                None => (column, set).hash(&mut general),
            }
        }
        filter.tests.hash(&mut general);
        let mut exact = general.clone();
        filter.tags.hash(&mut exact);
        (Self(exact.finish()), Self(general.finish()))
    }

    /// From one to two times `life`, so that what was learnt together is not all renewed together.
    pub fn spread(self, life: Duration) -> Duration {
        life + life * u32::from(self.0 as u8) / 256
    }
}

fn magnitude(size: u64) -> u32 {
    u64::BITS - size.leading_zeros()
}

/// Whether the filters of one general shape have all been suited by the same layout.
#[derive(Clone, Copy, Debug, Default)]
pub struct Agreement {
    layout: usize,
    streak: u32,
}

impl Agreement {
    /// Notes the blocks that each layout would read for one more filter.
    pub fn note(&mut self, blocks: &[u64]) {
        let best = blocks.iter().copied().zip(0..).min().filter(|&(fewest, _)| fewest > 0);
        let Some((fewest, layout)) = best else { return };
        *self = match blocks.get(self.layout) {
            Some(own) if own - fewest <= fewest / NEARLY => {
                Self { streak: self.streak.saturating_add(1), ..*self }
            }
            _ => Self { layout, streak: 1 },
        };
    }

    /// Whether one filter's estimates may stand for another's.
    pub fn holds(self) -> bool {
        self.streak >= AGREEING
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::{Tag, TagSet, TimeRange};

    use super::*;

    fn shapes(now: i64, seconds: i64, column: usize, values: &[&str]) -> (Shape, Shape) {
        let time = TimeRange { first: now - seconds * 1_000_000, last: i64::MAX };
        let set = TagSet::of(values.iter().map(|&value| Tag::from(value)));
        Shape::of(&Filter { time, tags: [(column, set)].into(), ..Filter::default() }, now)
    }

    #[test]
    fn an_exact_shape_forgets_the_time_and_a_general_one_the_values_too() {
        let panel = shapes(0, 3600, 1, &["a"]);
        for (case, other, alike) in [
            ("later", shapes(5_000_000, 3600, 1, &["a"]), (true, true)),
            ("another value", shapes(0, 3600, 1, &["b"]), (false, true)),
            ("another tag", shapes(0, 3600, 2, &["a"]), (false, false)),
            ("a shorter window", shapes(0, 60, 1, &["a"]), (false, false)),
            ("more values", shapes(0, 3600, 1, &["a", "b", "c"]), (false, false)),
        ] {
            assert_eq!((other.0 == panel.0, other.1 == panel.1), alike, "{case}");
        }
    }

    #[test]
    fn estimates_are_shared_only_while_one_layout_keeps_suiting() {
        for (case, usual, last, holds) in [
            ("always the same", [900, 50, 10], [90, 8, 7], true),
            ("nearly as good", [900, 50, 10], [900, 100, 105], true),
            ("a value that is absent says nothing", [900, 50, 10], [0, 0, 0], true),
            ("nor do many", [0, 0, 0], [900, 50, 10], false),
            ("another layout is better", [900, 50, 10], [900, 5, 10], false),
        ] {
            let mut agreement = Agreement::default();
            (0..100).for_each(|_| agreement.note(&usual));
            agreement.note(&last);
            assert_eq!(agreement.holds(), holds, "{case}");
        }
    }
}

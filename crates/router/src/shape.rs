//! Which filters cost about the same.
//!
//! A dashboard sends the same panel for many sites, with a window that slides. Which layout suits
//! it depends on the tags that it restricts and the time that it spans, and hardly on the values.

use trefoil_model::{Filter, Stamp, TagSet};

/// A filter without its constants. Sizes are kept to the nearest power of two.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Shape {
    /// How long ago its time range starts, and how much of the past it covers.
    time: (u32, u32),
    tags: Vec<(usize, TagShape)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum TagShape {
    /// So many single values.
    Points(u32),
    /// An interval may hold one value or all of them, so it is like no other.
    Intervals(TagSet),
}

impl Shape {
    /// The shape of the filter of a query that reads at `now`.
    pub fn of(filter: &Filter, now: Stamp) -> Self {
        let since_first =
            |time: i64| magnitude(time.saturating_sub(filter.time.first).max(0) as u64);
        let tag = |set: &TagSet| match set.points() {
            Some(points) => TagShape::Points(magnitude(points.len() as u64)),
            None => TagShape::Intervals(set.clone()),
        };
        Self {
            time: (since_first(now.0), since_first(filter.time.last.min(now.0))),
            tags: filter.tags.iter().map(|(&column, set)| (column, tag(set))).collect(),
        }
    }
}

fn magnitude(size: u64) -> u32 {
    u64::BITS - size.leading_zeros()
}

#[cfg(test)]
mod tests {
    use trefoil_model::{Tag, TimeRange};

    use super::*;

    fn shape(now: i64, seconds: i64, column: usize, values: &[&str]) -> Shape {
        let time = TimeRange { first: now - seconds * 1_000_000, last: i64::MAX };
        let set = TagSet::of(values.iter().map(|&value| Tag::from(value)));
        Shape::of(&Filter { time, tags: [(column, set)].into() }, Stamp(now))
    }

    #[test]
    fn only_the_constants_of_a_filter_are_forgotten() {
        let panel = shape(0, 3600, 1, &["a"]);
        for (case, other, alike) in [
            ("another value, later", shape(5_000_000, 3600, 1, &["b"]), true),
            ("another tag", shape(0, 3600, 2, &["a"]), false),
            ("a shorter window", shape(0, 60, 1, &["a"]), false),
            ("more values", shape(0, 3600, 1, &["a", "b", "c"]), false),
        ] {
            assert_eq!(other == panel, alike, "{case}");
        }
    }
}

//! The part of a `WHERE` clause that a replica can answer from its index: time and tags.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};

use serde::{Deserialize, Serialize};

use crate::{Tag, TagTest};

/// Selects the rows that lie in `time`, and whose tags are all in their sets and pass the tests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Filter {
    /// The times wanted.
    pub time: TimeRange,
    /// The values wanted of each restricted tag, by the column's position in the table.
    pub tags: BTreeMap<usize, TagSet>,
    /// Limits on values. These only prune: a scan may still give rows that lie outside them.
    pub value_ranges: Vec<ValueRange>,
    /// The conditions on tags that are not sets of intervals.
    pub tests: Vec<TagTest>,
}

impl Filter {
    /// The positions in the table of all the tags that it reads. One may come more than once.
    pub fn tag_columns(&self) -> impl Iterator<Item = usize> + '_ {
        self.tags.keys().chain(self.tests.iter().flat_map(TagTest::columns)).copied()
    }
}

/// Says that a row is wanted only if one of its values is not null, and lies between two *keys*.
///
/// The key of an integer is itself, and that of a float is its rank among all doubles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ValueRange {
    /// Which of the table's values it limits.
    pub value: usize,
    /// The least key in the range.
    pub least: i64,
    /// The greatest key in the range.
    pub greatest: i64,
}

impl ValueRange {
    /// Whether it has any of the keys from `least` to `greatest`.
    #[inline]
    pub fn overlaps(self, least: i64, greatest: i64) -> bool {
        self.least.max(least) <= self.greatest.min(greatest)
    }
}

/// The microseconds from `first` to `last`, both included. The default is all of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimeRange {
    /// The earliest time in the range.
    pub first: i64,
    /// The latest time in the range.
    pub last: i64,
}

impl Default for TimeRange {
    fn default() -> Self {
        Self { first: i64::MIN, last: i64::MAX }
    }
}

impl TimeRange {
    /// The microseconds in it, if it is not empty.
    pub fn length(self) -> f64 {
        self.last.abs_diff(self.first) as f64 + 1.0
    }

    /// The share of it that is in `other` too.
    pub fn share_in(self, other: Self) -> f64 {
        if self.overlaps(other) { self.intersect(other).length() / self.length() } else { 0.0 }
    }

    /// Whether no time lies in the range.
    pub fn is_empty(self) -> bool {
        self.first > self.last
    }

    /// Whether `time` lies in the range.
    pub fn contains(self, time: i64) -> bool {
        self.first <= time && time <= self.last
    }

    /// The times that lie in both ranges.
    pub fn intersect(self, other: Self) -> Self {
        Self { first: self.first.max(other.first), last: self.last.min(other.last) }
    }

    /// Whether some time lies in both ranges.
    pub fn overlaps(self, other: Self) -> bool {
        !self.intersect(other).is_empty()
    }
}

/// An interval of one tag's values.
pub type TagRange = (Bound<Tag>, Bound<Tag>);

/// Some of one tag's values: the union of any number of intervals, in any order.
///
/// Equality, `IN`, `<>`, comparisons and `LIKE` prefixes all come to this.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TagSet(pub Vec<TagRange>);

impl TagSet {
    /// Exactly these values.
    pub fn of(values: impl IntoIterator<Item = Tag>) -> Self {
        let point = |tag: Tag| (Bound::Included(tag.clone()), Bound::Included(tag));
        Self(values.into_iter().map(point).collect())
    }

    /// Whether `tag` is in the set.
    pub fn contains(&self, tag: &Tag) -> bool {
        self.0.iter().any(|range| range.contains(tag))
    }

    /// The same for many tags. It sorts the intervals once, and then searches them.
    pub fn searcher(&self) -> impl Fn(&Tag) -> bool {
        /// Before all values, just before or just after one, or after all.
        type Cut<'a> = (bool, Option<&'a Tag>, bool);
        fn cut(bound: &Bound<Tag>, is_end: bool) -> Cut<'_> {
            match bound {
                Bound::Included(tag) => (false, Some(tag), is_end),
                Bound::Excluded(tag) => (false, Some(tag), !is_end),
                Bound::Unbounded => (is_end, None, false),
            }
        }
        let mut cuts =
            Vec::from_iter(self.0.iter().map(|it| (cut(&it.0, false), cut(&it.1, true))));
        cuts.sort_unstable();
        // Each then ends where the last of those ends that begin no later.
        (1..cuts.len()).for_each(|at| cuts[at].1 = cuts[at].1.max(cuts[at - 1].1));
        move |tag| {
            let before = (false, Some(tag), false);
            cuts[..cuts.partition_point(|it| it.0 <= before)].last().is_some_and(|it| before < it.1)
        }
    }

    /// The values of the set, if it is a list of single values.
    pub fn points(&self) -> Option<Vec<&Tag>> {
        self.0
            .iter()
            .map(|range| match range {
                (Bound::Included(low), Bound::Included(high)) if low == high => Some(low),
                _ => None,
            })
            .collect()
    }
}

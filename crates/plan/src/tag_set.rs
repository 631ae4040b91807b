//! Sets of one tag's values, closed under `AND`, `OR` and `NOT`.
//!
//! A set is a sorted list of disjoint intervals between *cuts*. A cut lies just before or just
//! after a value and never on one, so there are no open and closed ends to tell apart.

use std::ops::Bound;

use trefoil_model::{Tag, TagRange, TagSet};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cut {
    Bottom,
    At(Tag, Side),
    Top,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Side {
    Before,
    After,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Intervals(Vec<(Cut, Cut)>);

impl Intervals {
    /// The union of any intervals.
    pub fn new(intervals: impl IntoIterator<Item = (Cut, Cut)>) -> Self {
        let mut intervals: Vec<_> =
            intervals.into_iter().filter(|(low, high)| low < high).collect();
        intervals.sort();
        intervals.dedup_by(|next, kept| {
            let joined = next.0 <= kept.1;
            if joined && next.1 > kept.1 {
                kept.1 = next.1.clone();
            }
            joined
        });
        Self(intervals)
    }

    pub fn points(tags: impl IntoIterator<Item = Tag>) -> Self {
        let point = |tag: Tag| (Cut::At(tag.clone(), Side::Before), Cut::At(tag, Side::After));
        Self::new(tags.into_iter().map(point))
    }

    pub fn of_ranges<'a>(ranges: impl IntoIterator<Item = &'a TagRange>) -> Self {
        let cut = |bound: &Bound<Tag>, including, excluding, open| match bound {
            Bound::Included(tag) => Cut::At(tag.clone(), including),
            Bound::Excluded(tag) => Cut::At(tag.clone(), excluding),
            Bound::Unbounded => open,
        };
        use Side::{After, Before};
        Self::new(ranges.into_iter().map(|(low, high)| {
            (cut(low, Before, After, Cut::Bottom), cut(high, After, Before, Cut::Top))
        }))
    }

    /// All text that starts with `prefix`.
    pub fn starting_with(prefix: &str) -> Self {
        let before = |text: &str| Cut::At(text.into(), Side::Before);
        // UTF-8 orders as its code points do, so the end is the prefix with its last one raised.
        let end = prefix.char_indices().rev().find_map(|(at, last)| {
            let raised = (last..=char::MAX).nth(1)?;
            Some(before(&format!("{}{raised}", &prefix[..at])))
        });
        Self::new([(before(prefix), end.unwrap_or(Cut::Top))])
    }

    pub fn union(self, other: Self) -> Self {
        Self::new(self.0.into_iter().chain(other.0))
    }

    pub fn intersection(self, other: Self) -> Self {
        self.complement().union(other.complement()).complement()
    }

    pub fn complement(self) -> Self {
        let (lows, highs): (Vec<_>, Vec<_>) = self.0.into_iter().unzip();
        Self::new([Cut::Bottom].into_iter().chain(highs).zip(lows.into_iter().chain([Cut::Top])))
    }
}

impl From<Intervals> for TagSet {
    fn from(intervals: Intervals) -> Self {
        let bound = |cut, including| match cut {
            Cut::At(tag, side) if side == including => Bound::Included(tag),
            Cut::At(tag, _) => Bound::Excluded(tag),
            Cut::Bottom | Cut::Top => Bound::Unbounded,
        };
        let range = |(low, high)| (bound(low, Side::Before), bound(high, Side::After));
        Self(intervals.0.into_iter().map(range).collect())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn intervals() -> impl Strategy<Value = Intervals> {
        let cut = || {
            (0..8i64, any::<bool>()).prop_map(|(value, after)| match value {
                0 => Cut::Bottom,
                7 => Cut::Top,
                _ => Cut::At(Tag::Integer(value), if after { Side::After } else { Side::Before }),
            })
        };
        prop::collection::vec((cut(), cut()), 0..4).prop_map(Intervals::new)
    }

    proptest! {
        #[test]
        fn sets_combine_as_their_members_do(a in intervals(), b in intervals(), value in 0..8i64) {
            let has = |set: Intervals| TagSet::from(set).contains(&Tag::Integer(value));
            let (in_a, in_b) = (has(a.clone()), has(b.clone()));
            prop_assert_eq!(&Intervals::of_ranges(&TagSet::from(a.clone()).0), &a);
            prop_assert_eq!(has(a.clone().complement()), !in_a);
            prop_assert_eq!(has(a.clone().union(b.clone())), in_a || in_b);
            prop_assert_eq!(has(a.intersection(b)), in_a && in_b);
        }

        #[test]
        fn a_prefix_selects_what_starts_with_it(
            prefix in "[ab\u{d7ff}\u{e000}\u{10ffff}]{0,2}",
            text in "[ab\u{d7ff}\u{e000}\u{10ffff}]{0,3}",
        ) {
            let set = TagSet::from(Intervals::starting_with(&prefix));
            prop_assert_eq!(set.contains(&text.as_str().into()), text.starts_with(&prefix));
        }
    }
}

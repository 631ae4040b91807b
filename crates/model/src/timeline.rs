//! A value for each microsecond of all time, and sets of times.

use serde::{Deserialize, Serialize};

use crate::TimeRange;

/// The time at which each value begins, in order. The first begins with time itself, and neighbours differ.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Timeline<T>(Vec<(i64, T)>);

impl<T: Copy + PartialEq> Timeline<T> {
    pub fn always(value: T) -> Self {
        Self(vec![(i64::MIN, value)])
    }

    pub fn pieces(&self) -> usize {
        self.0.len()
    }

    /// The parts of `time` that have one value each.
    pub fn within(&self, time: TimeRange) -> impl Iterator<Item = (TimeRange, T)> {
        let start = self.0.partition_point(|it| it.0 <= time.first).saturating_sub(1);
        let piece = move |at: usize| {
            let last = self.0.get(at + 1).map_or(i64::MAX, |next| next.0.saturating_sub(1));
            (TimeRange { first: self.0[at].0, last }.intersect(time), self.0[at].1)
        };
        (start..self.0.len()).map(piece).take_while(|(time, _)| !time.is_empty())
    }

    pub fn times_where(&self, test: impl Fn(T) -> bool) -> TimeSet {
        self.within(TimeRange::default()).filter(|it| test(it.1)).map(|it| it.0).collect()
    }

    pub fn update(&mut self, times: &TimeSet, change: impl Fn(T) -> T) {
        let (change, others) = (&change, TimeSet::all().without(times));
        let changed = times.iter().flat_map(|it| self.within(it));
        let mut pieces = Vec::from_iter(changed.map(|(time, value)| (time.first, change(value))));
        pieces.extend(others.iter().flat_map(|it| self.within(it)).map(|it| (it.0.first, it.1)));
        pieces.sort_by_key(|it| it.0);
        pieces.dedup_by_key(|it| it.1);
        self.0 = pieces;
    }
}

/// Ranges of time, in order, of which none is empty or meets another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeSet(Vec<TimeRange>);

impl FromIterator<TimeRange> for TimeSet {
    fn from_iter<I: IntoIterator<Item = TimeRange>>(ranges: I) -> Self {
        let mut ranges = Vec::from_iter(ranges.into_iter().filter(|it| !it.is_empty()));
        ranges.sort_unstable_by_key(|it| it.first);
        ranges.dedup_by(|next, kept| {
            let meets = next.first <= kept.last.saturating_add(1);
            kept.last = if meets { kept.last.max(next.last) } else { kept.last };
            meets
        });
        Self(ranges)
    }
}

impl From<TimeRange> for TimeSet {
    fn from(range: TimeRange) -> Self {
        Self::from_iter([range])
    }
}

impl TimeSet {
    /// All of time.
    pub fn all() -> Self {
        TimeRange::default().into()
    }

    /// Its ranges.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = TimeRange> {
        self.0.iter().copied()
    }

    /// Whether it has no time.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether it has this time.
    pub fn contains(&self, time: i64) -> bool {
        self.0.get(self.0.partition_point(|it| it.last < time)).is_some_and(|it| it.first <= time)
    }

    /// From its first time to its last.
    pub fn hull(&self) -> Option<TimeRange> {
        Some(TimeRange { first: self.0.first()?.first, last: self.0.last()?.last })
    }

    /// The ranges between its own.
    pub fn gaps(&self) -> impl Iterator<Item = TimeRange> {
        self.0.windows(2).map(|pair| TimeRange {
            first: pair[0].last.saturating_add(1),
            last: pair[1].first.saturating_sub(1),
        })
    }

    /// Its times that `other` lacks.
    pub fn without(&self, other: &Self) -> Self {
        let mut left = Vec::new();
        for range in self.iter() {
            let later = &other.0[other.0.partition_point(|it| it.last < range.first)..];
            let mut first = Some(range.first);
            for hole in later.iter().take_while(|it| it.first <= range.last) {
                left.extend(first.zip(hole.first.checked_sub(1)));
                first = hole.last.checked_add(1);
            }
            left.extend(first.zip(Some(range.last)));
        }
        left.into_iter().map(|(first, last)| TimeRange { first, last }).collect()
    }

    /// Its times and those of `other`.
    pub fn union(&self, other: &Self) -> Self {
        self.iter().chain(other.iter()).collect()
    }

    /// Its times that `other` has too.
    pub fn intersect(&self, other: &Self) -> Self {
        self.without(&self.without(other))
    }

    /// The same with its shortest gaps filled, of those that `may_fill` allows, until it has at `most` so many ranges.
    pub fn coarsened(&self, most: usize, may_fill: impl Fn(TimeRange) -> bool) -> Self {
        let mut gaps = Vec::from_iter(self.gaps().filter(|&gap| may_fill(gap)));
        gaps.sort_by_key(|gap| gap.last.abs_diff(gap.first));
        gaps.truncate(self.0.len().saturating_sub(most));
        self.iter().chain(gaps).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lowest and the highest bit stand for all the time beyond them too.
    fn set(bits: u8) -> TimeSet {
        let range = |bit: i64| TimeRange {
            first: if bit == 0 { i64::MIN } else { bit },
            last: if bit == 7 { i64::MAX } else { bit },
        };
        (0..8).filter(|bit| bits >> bit & 1 == 1).map(range).collect()
    }

    #[test]
    fn sets_and_timelines_agree_with_bits() {
        for (a, b) in (0..=255).flat_map(|a| (0..=255).map(move |b| (a, b))) {
            assert_eq!(set(a).without(&set(b)), set(a & !b));
            assert_eq!(set(a).intersect(&set(b)), set(a & b));
            let mut line = Timeline::always(false);
            line.update(&set(a), |it| !it);
            line.update(&set(b), |it| !it);
            assert_eq!(line.times_where(|it| it), set(a ^ b));
        }
    }

    #[test]
    fn the_shortest_gaps_are_filled_first() {
        assert_eq!(set(0b1001_0001).coarsened(2, |_| true), set(0b1111_0001));
        assert_eq!(set(0b1001_0001).coarsened(1, |gap| gap.first == 1), set(0b1001_1111));
    }
}

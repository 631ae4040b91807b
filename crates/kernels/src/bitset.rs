//! A set of small integers: series, ranks or dictionary codes.

use std::ops::Range;

/// One bit for each integer below a bound that is fixed at the start.
#[derive(Clone, Debug, Default)]
pub struct BitSet(Vec<u64>);

impl BitSet {
    /// The set of `members`, all of which are below `bound`.
    pub fn of(bound: usize, members: impl IntoIterator<Item = u32>) -> Self {
        let mut words = vec![0; bound.div_ceil(64)];
        for member in members {
            words[member as usize / 64] |= 1 << (member % 64);
        }
        Self(words)
    }

    /// The same for members that are given in runs.
    pub fn of_runs(bound: usize, runs: impl Iterator<Item = Range<u32>>) -> Self {
        let mut words = vec![0; bound.div_ceil(64)];
        for Range { mut start, end } in runs {
            while start < end {
                let len = (end - start).min(64 - start % 64);
                words[start as usize / 64] |= u64::MAX >> (64 - len) << (start % 64);
                start += len;
            }
        }
        Self(words)
    }

    /// The set whose members are the ones in these words, lowest bit first.
    pub fn of_words(words: Vec<u64>) -> Self {
        Self(words)
    }

    /// Adds the members of another, and raises the bound if it must.
    pub fn add_all(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(own, other)| *own |= other);
    }

    /// Appends the members that another has too, in ascending order.
    pub fn append_common(&self, other: &Self, out: &mut Vec<u32>) {
        for (first, (own, other)) in (0..).step_by(64).zip(self.0.iter().zip(&other.0)) {
            let mut rest = own & other;
            out.extend((0..rest.count_ones()).map(move |_| {
                let bit = rest.trailing_zeros();
                rest &= rest - 1;
                first + bit
            }));
        }
    }

    /// Adds a member, and raises the bound if it must.
    #[inline]
    pub fn insert(&mut self, member: u32) {
        self.0.resize(self.0.len().max(member as usize / 64 + 1), 0);
        self.0[member as usize / 64] |= 1 << (member % 64);
    }

    /// Takes out a member.
    #[inline]
    pub fn remove(&mut self, member: u32) {
        self.0[member as usize / 64] &= !(1 << (member % 64));
    }

    /// Whether an integer is a member.
    #[inline]
    pub fn contains(&self, member: u32) -> bool {
        self.0.get(member as usize / 64).is_some_and(|word| word >> (member % 64) & 1 == 1)
    }

    /// Whether each of the 64 integers from `first` on is a member, lowest bit first.
    #[inline]
    pub fn window(&self, first: u32) -> u64 {
        let word = |at: usize| u128::from(self.0.get(at).copied().unwrap_or(0));
        let at = first as usize / 64;
        ((word(at + 1) << 64 | word(at)) >> (first % 64)) as u64
    }

    /// Begins to load an integer's bit into the processor's cache.
    #[inline]
    pub fn prefetch(&self, member: u32) {
        self.0.get(member as usize / 64).into_iter().for_each(crate::prefetch::prefetch_one);
    }

    /// Whether a member lies from one integer to another, both included.
    #[inline]
    pub fn any_in(&self, [first, last]: [u32; 2]) -> bool {
        let ends = [first, last.saturating_sub(63).max(first)];
        let any_from = |at: u32| self.window(at) & u64::MAX >> (63 - (last - at).min(63)) != 0;
        let between = self.0.iter().take(last as usize / 64).skip(first as usize / 64 + 1);
        ends.into_iter().any(any_from) || between.fold(0, |any, word| any | word) != 0
    }

    /// The same set, made ready to count members.
    pub fn counted(self) -> CountedBitSet {
        let count = |before: &mut u32, word: u64| {
            Some((word, std::mem::replace(before, *before + word.count_ones())))
        };
        CountedBitSet(self.0.into_iter().scan(0, count).collect())
    }

    /// The same set, made ready to find the next member.
    pub fn indexed(self) -> IndexedBitSet {
        let mut words: Vec<(u64, u32)> = self.0.into_iter().map(|word| (word, 0)).collect();
        let mut next = u32::MAX;
        for (at, (word, after)) in words.iter_mut().enumerate().rev() {
            *after = next;
            if *word != 0 {
                next = at as u32 * 64 + word.trailing_zeros();
            }
        }
        IndexedBitSet(words)
    }

    /// The members, in ascending order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = u32> + '_ {
        (0u32..).zip(&self.0).flat_map(|(at, &word)| ones(word).map(move |bit| at * 64 + bit))
    }
}

/// The positions of a word's ones, ascending.
#[inline]
pub fn ones(mut word: u64) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let at = (word != 0).then(|| word.trailing_zeros())?;
        word &= word - 1;
        Some(at)
    })
}

/// A set that numbers its members in constant time: each word has the count of those before it.
pub struct CountedBitSet(Vec<(u64, u32)>);

impl CountedBitSet {
    /// How many members are less than this integer, which is below the bound.
    #[inline]
    pub fn before(&self, integer: u32) -> usize {
        let (word, before) = self.0[integer as usize / 64];
        (before + (word & !(u64::MAX << (integer % 64))).count_ones()) as usize
    }
}

/// A set that finds its next member in constant time: each word has the first one after it.
pub struct IndexedBitSet(Vec<(u64, u32)>);

impl IndexedBitSet {
    /// The least member at or above `first`, which is below the bound, or else `u32::MAX`.
    #[inline]
    pub fn next_from(&self, first: u32) -> u32 {
        let (word, after) = self.0[first as usize / 64];
        let rest = word >> (first % 64);
        std::hint::select_unpredictable(rest == 0, after, first + rest.trailing_zeros())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_shows_the_members_from_anywhere_and_beyond_the_bound() {
        let set = BitSet::of(200, [0, 1, 63, 64, 100, 127, 128, 199]);
        for first in 0..300 {
            let expected: u64 = (0..64).map(|at| u64::from(set.contains(first + at)) << at).sum();
            assert_eq!(set.window(first), expected);
        }
    }

    #[test]
    fn runs_may_begin_and_end_anywhere_in_a_word() {
        let runs = [0..1, 5..64, 65..65, 100..300, 319..320];
        let set = BitSet::of_runs(320, runs.clone().into_iter());
        assert!(set.iter().eq(runs.into_iter().flatten()));
    }

    #[test]
    fn a_member_is_found_between_any_two_integers() {
        let members = [63, 130, 383];
        let set = BitSet::of(400, members);
        for (first, last) in (0..500).flat_map(|first| (first..500).map(move |last| (first, last)))
        {
            let expected = members.iter().any(|member| (first..=last).contains(member));
            assert_eq!(set.any_in([first, last]), expected, "{first} to {last}");
        }
    }

    #[test]
    fn the_next_member_is_found_from_anywhere() {
        let members = [1, 63, 64, 100, 300];
        let set = BitSet::of(400, members);
        assert_eq!(set.iter().collect::<Vec<_>>(), members);
        let counted = set.clone().counted();
        assert_eq!(members.map(|member| counted.before(member)), [0, 1, 2, 3, 4]);
        let set = set.indexed();
        for first in 0..400 {
            let next = members.into_iter().find(|&member| member >= first);
            assert_eq!(set.next_from(first), next.unwrap_or(u32::MAX));
        }
    }
}

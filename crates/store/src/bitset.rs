//! A set of small integers: series, ranks or dictionary codes.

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

    #[inline]
    pub fn contains(&self, member: u32) -> bool {
        self.0.get(member as usize / 64).is_some_and(|word| word >> (member % 64) & 1 == 1)
    }

    /// Whether any member lies from `first` to `last`, both included and below the bound.
    #[inline]
    pub fn any_between(&self, first: u32, last: u32) -> bool {
        let (head, tail) = (u64::MAX << (first % 64), u64::MAX >> (63 - last % 64));
        match self.0.get(first as usize / 64..=last as usize / 64) {
            Some([only]) => only & head & tail != 0,
            Some([low, middle @ .., high]) => {
                (low & head) | (high & tail) != 0 || middle.iter().any(|&word| word != 0)
            }
            _ => false,
        }
    }

    /// The members, in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = u32> + '_ {
        (0u32..).zip(&self.0).flat_map(|(at, &word)| {
            let mut rest = word;
            std::iter::from_fn(move || {
                let bit = (rest != 0).then(|| rest.trailing_zeros())?;
                rest &= rest - 1;
                Some(at * 64 + bit)
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_finds_exactly_the_members_inside_it() {
        for member in [0, 1, 63, 64, 100, 191, 192] {
            let set = BitSet::of(200, [member]);
            assert_eq!(set.iter().collect::<Vec<_>>(), [member]);
            for (first, last) in (0..200).flat_map(|a| (a..200).map(move |b| (a, b))) {
                assert_eq!(set.any_between(first, last), (first..=last).contains(&member));
            }
        }
    }
}

//! A column of integers as stretches that each go up by one step.
//!
//! Times and broad tags stay the same from one burst to the next, and the narrow tags count through their
//! dictionaries. So a stretch (where it begins, its step and its length) holds tens to thousands of
//! items, and expanding it is one loop that the compiler vectorises. At worst it holds two.

/// An integer whose differences wrap around, so that every column has some.
pub(super) trait Stepped: Copy + Default + Eq {
    fn since(self, before: Self) -> i64;
    fn plus(self, step: i64) -> Self;
}

impl Stepped for i64 {
    #[inline]
    fn since(self, before: Self) -> i64 {
        self.wrapping_sub(before)
    }

    #[inline]
    fn plus(self, step: i64) -> Self {
        self.wrapping_add(step)
    }
}

impl Stepped for u32 {
    #[inline]
    fn since(self, before: Self) -> i64 {
        (self.wrapping_sub(before) as i32).into()
    }

    #[inline]
    fn plus(self, step: i64) -> Self {
        self.wrapping_add(step as u32)
    }
}

/// Items are compared this many at a time, without a branch between them.
const STRIDE: usize = 16;

/// How many of `items`, from the first on, are each `step` above the one before.
#[inline]
fn stretch<T: Stepped>(items: &[T], step: i64) -> usize {
    let follows = |(&before, &item): (&T, &T)| before.plus(step) == item;
    let mut len = items.len().min(1);
    while let Some(next) = items.get(len..len + STRIDE)
        && items[len - 1..].iter().zip(next).fold(true, |all, pair| all & follows(pair))
    {
        len += STRIDE;
    }
    let rest = items[len.saturating_sub(1)..].iter().zip(&items[len..]);
    len + rest.take_while(|&pair| follows(pair)).count()
}

/// Appends a column.
pub(super) fn put<T: Stepped>(out: &mut Vec<u8>, mut items: &[T]) {
    let mut before = T::default();
    while let [first, rest @ ..] = items {
        let step = rest.first().map_or(0, |second| second.since(*first));
        let len = stretch(items, step);
        put_varint(out, len as u64);
        put_varint(out, zigzag(first.since(before)));
        put_varint(out, zigzag(step));
        (before, items) = (items[len - 1], &items[len..]);
    }
}

/// Takes a column of `len` items off the front of `bytes`, if one is there.
pub(super) fn take<T: Stepped>(bytes: &mut &[u8], len: usize) -> Option<Vec<T>> {
    // A great length is given its memory only if the steps bear it out.
    if len > 1 << 20 {
        let (mut ahead, mut left) = (*bytes, len as u64);
        while left > 0 {
            let [count, ..] = [(); 3].map(|()| take_varint(&mut ahead));
            left = left.checked_sub(count?)?;
        }
    }
    // A stretch is written in whole strides, since the end of a loop is mispredicted. The next overwrites the excess.
    let (mut items, mut end, mut last) = (vec![T::default(); len + STRIDE], 0, T::default());
    while end < len {
        let count = usize::try_from(take_varint(bytes)?).ok()?;
        (1..=len - end).contains(&count).then_some(())?;
        let first = last.plus(unzigzag(take_varint(bytes)?));
        let step = unzigzag(take_varint(bytes)?);
        last = first.plus(step.wrapping_mul(count as i64 - 1));
        if count <= 2 {
            (items[end], items[end + 1]) = (first, last);
        } else {
            let mut next: [T; STRIDE] =
                std::array::from_fn(|at| first.plus(step.wrapping_mul(at as i64)));
            for stride in &mut items[end..].as_chunks_mut().0[..count.div_ceil(STRIDE)] {
                *stride = next;
                next = next.map(|item| item.plus(step.wrapping_mul(STRIDE as i64)));
            }
        }
        end += count;
    }
    items.truncate(len);
    Some(items)
}

#[inline]
pub(super) fn zigzag(step: i64) -> u64 {
    (step << 1 ^ step >> 63) as u64
}

#[inline]
pub(super) fn unzigzag(step: u64) -> i64 {
    (step >> 1) as i64 ^ -((step & 1) as i64)
}

#[inline]
pub(super) fn put_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

#[inline]
pub(super) fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let &byte = bytes.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_column_comes_back_and_a_cut_one_is_refused(
            stretches in prop::collection::vec((prop_oneof![-1..2i64, any::<i64>()], 1..40usize), 1..9),
        ) {
            let steps = stretches.iter().flat_map(|&(step, len)| std::iter::repeat_n(step, len));
            let advance = |item: &mut i64, step: i64| {
                *item = item.plus(step);
                Some(*item)
            };
            let times: Vec<i64> = steps.scan(0, advance).collect();
            let codes: Vec<u32> = times.iter().map(|&time| time as u32).collect();
            let (len, mut written) = (times.len(), Vec::new());

            put(&mut written, &times);
            prop_assert!(written.len() <= 21 * stretches.len());
            prop_assert_eq!(take::<i64>(&mut &written[..written.len() - 1], len), None);
            put(&mut written, &codes);
            let mut bytes = &written[..];
            prop_assert_eq!(take(&mut bytes, len), Some(times));
            prop_assert_eq!(take(&mut bytes, len), Some(codes));
            prop_assert!(bytes.is_empty());
        }
    }
}

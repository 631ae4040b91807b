//! A column of integers as the differences between neighbours.
//!
//! The differences are nearly all 0 or 1: a byte each, and long runs for LZ4. They are written as
//! postcard would write a list of them, but no such list is made, since it would be as large as the
//! column.

/// An integer whose differences wrap around, so that every column has some.
pub(super) trait Stepped: Copy + Default {
    fn since(self, before: Self) -> i64;
    fn plus(self, step: i64) -> Self;
}

impl Stepped for i64 {
    fn since(self, before: Self) -> i64 {
        self.wrapping_sub(before)
    }

    fn plus(self, step: i64) -> Self {
        self.wrapping_add(step)
    }
}

impl Stepped for u32 {
    fn since(self, before: Self) -> i64 {
        (self.wrapping_sub(before) as i32).into()
    }

    fn plus(self, step: i64) -> Self {
        self.wrapping_add(step as u32)
    }
}

/// Steps are taken this many at a time while each of them fits a byte.
const STRIDE: usize = 16;

/// Appends a column.
pub(super) fn put<T: Stepped>(out: &mut Vec<u8>, items: &[T]) {
    put_varint(out, items.len() as u64);
    let mut before = T::default();
    for items in items.chunks(STRIDE) {
        let mut steps = [0; STRIDE];
        for (step, &item) in steps.iter_mut().zip(items) {
            *step = zigzag(item.since(std::mem::replace(&mut before, item)));
        }
        if items.len() == STRIDE && steps.iter().fold(0, |all, step| all | step) < 0x80 {
            out.extend(steps.map(|step| step as u8));
        } else {
            steps[..items.len()].iter().for_each(|&step| put_varint(out, step));
        }
    }
}

/// Takes a column off the front of `bytes`, if one is there.
pub(super) fn take<T: Stepped>(bytes: &mut &[u8]) -> Option<Vec<T>> {
    let len = usize::try_from(take_varint(bytes)?).ok().filter(|&len| len <= bytes.len())?;
    let (mut items, mut item) = (Vec::with_capacity(len), T::default());
    let mut advance = |step: u64| {
        item = item.plus(unzigzag(step));
        item
    };
    while items.len() < len {
        let count = STRIDE.min(len - items.len());
        match bytes.split_first_chunk::<STRIDE>() {
            Some((steps, rest))
                if count == STRIDE && steps.iter().fold(0, |all, step| all | step) < 0x80 =>
            {
                items.extend(steps.iter().map(|&step| advance(step.into())));
                *bytes = rest;
            }
            _ => {
                for _ in 0..count {
                    items.push(advance(take_varint(bytes)?));
                }
            }
        }
    }
    Some(items)
}

#[inline]
fn zigzag(step: i64) -> u64 {
    (step << 1 ^ step >> 63) as u64
}

#[inline]
fn unzigzag(step: u64) -> i64 {
    (step >> 1) as i64 ^ -((step & 1) as i64)
}

#[inline]
fn put_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

#[inline]
fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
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
        fn a_column_is_postcards_list_of_its_steps_and_a_cut_one_is_refused(
            steps in prop::collection::vec(prop_oneof![30 => -64..64i64, 1 => any::<i64>()], 0..99),
        ) {
            let advance = |item: &mut i64, &step: &i64| {
                *item = item.plus(step);
                Some(*item)
            };
            let times: Vec<i64> = steps.iter().scan(0, advance).collect();
            let codes: Vec<u32> = times.iter().map(|&time| time as u32).collect();
            let code_steps: Vec<i32> = steps.iter().map(|&step| step as i32).collect();

            let mut written = Vec::new();
            put(&mut written, &times);
            prop_assert_eq!(take::<i64>(&mut &written[..written.len() - 1]), None);
            put(&mut written, &codes);
            prop_assert_eq!(&written, &postcard::to_stdvec(&(steps, code_steps)).unwrap());
            let mut bytes = &written[..];
            prop_assert_eq!((take(&mut bytes), take(&mut bytes)), (Some(times), Some(codes)));
            prop_assert!(bytes.is_empty());
        }
    }
}

//! Numbers the texts of a column, mostly without reading them.
//!
//! A row of text is a 16-byte *view*: the text itself if it is short, and otherwise where it lies in
//! the array's buffers. Rows that were made from one tag have one view. So a small table remembers
//! the number of each view that was seen lately, and only a view that is not there has its text
//! hashed. A [coded](super::coded) column has the same done for each of its codes.

use std::hash::BuildHasher;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringViewArray};
use arrow::buffer::Buffer;
use foldhash::fast::RandomState;
use hashbrown::HashTable;

use super::coded::as_codes;

/// The number of a null.
pub(crate) const NULL: u32 = u32::MAX;

const UNSEEN: u32 = NULL - 1;
const RECENT_BITS: u32 = 10;
/// No text is this long.
const NO_VIEW: u128 = u128::MAX;

/// Texts, numbered from zero in the order in which they were first met.
#[derive(Default)]
pub(crate) struct Names {
    /// The texts end to end, and where each one ends.
    text: String,
    ends: Vec<usize>,
    numbers: HashTable<u32>,
    hasher: RandomState,
    recent: Vec<(u128, u32)>,
    /// Those that the recent views point into. Holding them keeps their addresses from being reused.
    buffers: Vec<Buffer>,
    /// The last dictionary, and the number of each of its codes that has been met.
    by_code: Option<(ArrayRef, Vec<u32>)>,
}

impl Names {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn get(&self, number: u32) -> &str {
        text_of(&self.text, &self.ends, number)
    }

    /// All of them, in the order of their numbers.
    pub fn to_array(&self) -> StringViewArray {
        StringViewArray::from_iter_values((0..self.len() as u32).map(|number| self.get(number)))
    }

    pub fn bytes(&self) -> usize {
        self.text.capacity() + 8 * self.ends.capacity() + self.numbers.allocation_size()
    }

    /// The number of each row's text, which is given one if it is new.
    pub fn learn(&mut self, array: &dyn Array) -> Vec<u32> {
        self.numbers_of(array, Self::intern)
    }

    /// The number of each row's text, with [`NULL`] for those that are new. Nothing may be learnt
    /// afterwards.
    pub fn recognise(&mut self, array: &dyn Array) -> Vec<u32> {
        self.numbers_of(array, |names, text| names.find(text).unwrap_or(NULL))
    }

    fn numbers_of(
        &mut self,
        array: &dyn Array,
        number_of: impl Fn(&mut Self, &str) -> u32,
    ) -> Vec<u32> {
        let Some(codes) = as_codes(array) else {
            return self.numbers_of_views(array.as_string_view(), number_of);
        };
        let known = self.by_code.take().filter(|(known, _)| Arc::ptr_eq(known, codes.values()));
        let (dictionary, mut by_code) =
            known.unwrap_or_else(|| (codes.values().clone(), vec![UNSEEN; codes.values().len()]));
        let (texts, keys) = (dictionary.as_string_view(), codes.keys().values());
        let mut numbers = Vec::from_iter(
            keys.iter().map(|&code| by_code.get(code as usize).copied().unwrap_or(NULL)),
        );
        for (number, is_valid) in numbers.iter_mut().zip(codes.nulls().into_iter().flatten()) {
            *number = if is_valid { *number } else { NULL };
        }
        if numbers.contains(&UNSEEN) {
            for (number, &code) in numbers.iter_mut().zip(keys).filter(|it| *it.0 == UNSEEN) {
                let known = &mut by_code[code as usize];
                if *known == UNSEEN {
                    *known = number_of(self, texts.value(code as usize));
                }
                *number = *known;
            }
        }
        self.by_code = Some((dictionary, by_code));
        numbers
    }

    fn numbers_of_views(
        &mut self,
        array: &StringViewArray,
        number_of: impl Fn(&mut Self, &str) -> u32,
    ) -> Vec<u32> {
        let (known, given) = (&self.buffers, array.data_buffers());
        let is_same =
            known.len() == given.len() && known.iter().zip(given).all(|(a, b)| a.ptr_eq(b));
        let mut recent = std::mem::take(&mut self.recent);
        if !is_same || recent.is_empty() {
            self.buffers = given.to_vec();
            recent.clear();
            recent.resize(1 << RECENT_BITS, (NO_VIEW, NULL));
        }
        let (table, has_nulls) = (&mut recent[..1 << RECENT_BITS], array.null_count() > 0);
        let number = |(row, &view): (usize, &u128)| {
            if has_nulls && array.is_null(row) {
                return NULL;
            }
            // A view has two places, or two tags that met in one would keep evicting each other.
            let slot = slot_of(view);
            if table[slot].0 == view {
                return table[slot].1;
            }
            let other = slot ^ 1;
            if table[other].0 != view {
                let free = if table[slot].0 == NO_VIEW { slot } else { other };
                table[free] = (view, number_of(self, array.value(row)));
                return table[free].1;
            }
            table[other].1
        };
        let numbers = array.views().iter().enumerate().map(number).collect();
        self.recent = recent;
        numbers
    }

    fn find(&self, text: &str) -> Option<u32> {
        self.numbers.find(self.hasher.hash_one(text), |&number| self.get(number) == text).copied()
    }

    fn intern(&mut self, new: &str) -> u32 {
        self.find(new).unwrap_or_else(|| {
            let Self { text, ends, numbers, hasher, .. } = self;
            let number = ends.len() as u32;
            text.push_str(new);
            ends.push(text.len());
            let rehash = |&number: &u32| hasher.hash_one(text_of(text, ends, number));
            numbers.insert_unique(hasher.hash_one(new), number, rehash);
            number
        })
    }
}

fn text_of<'a>(text: &'a str, ends: &[usize], number: u32) -> &'a str {
    let start = number.checked_sub(1).map_or(0, |before| ends[before as usize]);
    &text[start..ends[number as usize]]
}

#[inline]
fn slot_of(view: u128) -> usize {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let mixed = (view as u64).wrapping_mul(ODD).rotate_left(32) ^ (view >> 64) as u64;
    (mixed.wrapping_mul(ODD) >> (u64::BITS - RECENT_BITS)) as usize
}

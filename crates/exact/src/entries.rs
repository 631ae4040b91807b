//! Lists of integer codes, each with a word: a count of a [decimal](crate::decimals), or the bits of a [set](crate::decimal_set) of them.
//!
//! A list is *tidy* if its codes are in order and differ. Codes that lie near one another are tidied in an array with a
//! word for each, and stored lists are joined there straight from their bytes.

use std::cell::RefCell;

use multiversion::multiversion;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serializer};

/// Codes are joined in an array if they span no more than this, in all and for each.
const MAX_SPAN: usize = 1 << 17;
const MAX_SPARSENESS: usize = 512;
/// If they span more than this for each, a bit says which are there, and the rest of the array is never looked at.
const MARKED_SPARSENESS: usize = 8;
/// That array is searched so many words at a time.
const STRIDE: usize = 64;
/// Codes that are further apart are sorted by their digits, unless they are so few.
const FEW: usize = 48;
const HEAD_BYTES: usize = 7;

/// A code and its word, which is not zero.
pub type Entry = (i32, u32);

/// Makes one word of two that have the same code, in either order. Zero changes nothing.
pub trait Join: Fn(u32, u32) -> u32 + Copy {}

impl<F: Fn(u32, u32) -> u32 + Copy> Join for F {}

thread_local! {
    /// The words and their marks. All are zeros, between calls.
    static ARRAYS: RefCell<(Vec<u32>, Vec<u64>)> = const { RefCell::new((Vec::new(), Vec::new())) };
}

/// Tidies a list, of which the first so many are `tidy` already.
pub fn tidy(list: &mut Vec<Entry>, tidy: usize, join: impl Join) {
    let (old, new) = list.split_at(tidy);
    if new.is_empty() {
        return;
    } else if new.is_sorted_by(|a, b| a.0 < b.0) {
        *list = united(old, new, join);
        return;
    }
    let ends = |[least, most]: [i32; 2], it: &Entry| [least.min(it.0), most.max(it.0)];
    let ends = list.iter().fold([i32::MAX, i32::MIN], ends);
    if let Some(all) = of_each(list, ends, |entry| entry, join) {
        *list = all;
    } else {
        sort(list, ends);
        join_equals(list, join);
    }
}

/// The tidy list of the entries of some items, unless the two `ends` of their codes are too far apart.
#[inline]
pub fn of_each<T: Copy>(
    items: &[T],
    ends @ [least, most]: [i32; 2],
    entry: impl Fn(T) -> Entry,
    join: impl Join,
) -> Option<Vec<Entry>> {
    if least == most {
        return Some(vec![(least, items.iter().map(|&it| entry(it).1).fold(0, join))]);
    }
    in_array(ends, items.len(), |mut array| {
        for (code, word) in items.iter().map(|&it| entry(it)) {
            array.join(code.wrapping_sub(least) as u32 as usize, word, join);
        }
    })
}

/// The same for all the entries of some stored lists.
#[inline]
pub fn of_encoded(all: &[Encoded], join: impl Join) -> Option<Vec<Entry>> {
    let least = all.iter().map(|it| it.first).min()?;
    let most = all.iter().try_fold(least, |most, it| Some(most.max(it.last()?)))?;
    in_array([least, most], all.iter().map(|it| it.len()).sum(), |mut array| {
        for list in all {
            list.fold(list.first.wrapping_sub(least) as u32 as usize, |before, step, word| {
                let at = before + step as usize;
                array.join(at, word, join);
                at
            });
        }
    })
}

/// A word for each code, and perhaps a mark for each that is not zero.
struct Array<'a> {
    words: &'a mut [u32],
    marks: Option<&'a mut [u64]>,
}

impl Array<'_> {
    #[inline(always)]
    fn join(&mut self, at: usize, word: u32, join: impl Join) {
        self.words[at] = join(self.words[at], word);
        if let Some(marks) = &mut self.marks {
            marks[at / STRIDE] |= 1 << (at % STRIDE);
        }
    }
}

/// Has `fill` put so many entries into a word for each code between two ends, unless those are too far apart.
#[inline]
fn in_array([least, most]: [i32; 2], len: usize, fill: impl FnOnce(Array)) -> Option<Vec<Entry>> {
    let span = most.abs_diff(least) as usize + 1;
    (span <= MAX_SPAN.min(MAX_SPARSENESS * len)).then_some(())?;
    ARRAYS.with_borrow_mut(|(words, marks)| {
        let strides = span.div_ceil(STRIDE);
        words.resize(words.len().max(strides * STRIDE), 0);
        marks.resize(marks.len().max(strides), 0);
        let (words, marks) = (&mut words[..strides * STRIDE], &mut marks[..strides]);
        let is_sparse = span > MARKED_SPARSENESS * len;
        fill(Array { words, marks: is_sparse.then_some(&mut *marks) });
        let words = words.as_chunks_mut().0;
        Some(if is_sparse { take_marked(words, marks, least) } else { take_counted(words, least) })
    })
}

/// Lists the words that are marked, which are of the codes from the `first` on, and leaves zeros.
#[multiversion(targets("x86_64+avx2+bmi1+popcnt"))]
fn take_marked(words: &mut [[u32; STRIDE]], marks: &mut [u64], first: i32) -> Vec<Entry> {
    let mut all = Vec::with_capacity(marks.iter().map(|it| it.count_ones() as usize).sum());
    let mut code = first;
    for (some, marks) in words.iter_mut().zip(marks) {
        let mut found = std::mem::take(marks);
        while found != 0 {
            let at = found.trailing_zeros() as usize % STRIDE;
            all.push((code + at as i32, std::mem::take(&mut some[at])));
            found &= found - 1;
        }
        code = code.wrapping_add(STRIDE as i32);
    }
    all
}

/// A radix sort of codes that lie between two ends, whose digits are the longer the more codes there are.
fn sort(codes: &mut Vec<Entry>, [least, most]: [i32; 2]) {
    if codes.len() <= FEW {
        return codes.sort_unstable_by_key(|it| it.0);
    }
    let bits = most.abs_diff(least).max(1).ilog2() + 1;
    let each = bits.div_ceil(bits.div_ceil((codes.len().ilog2() + 2).min(11)));
    let (mut sorted, mut starts) = (vec![(0, 0); codes.len()], vec![0u32; 1 << each]);
    for shift in (0..bits).step_by(each as usize) {
        let digit = |code: i32| (code.wrapping_sub(least) as u32 >> shift) as usize % (1 << each);
        starts.fill(0);
        codes.iter().for_each(|it| starts[digit(it.0)] += 1);
        starts.iter_mut().fold(0, |start, it| start + std::mem::replace(it, start));
        for &item in &*codes {
            let next = &mut starts[digit(item.0)];
            (sorted[*next as usize], *next) = (item, *next + 1);
        }
        std::mem::swap(codes, &mut sorted);
    }
}

/// Makes one of neighbours that have the same code.
fn join_equals(codes: &mut Vec<Entry>, join: impl Join) {
    let (Some(mut open), mut len) = (codes.first().copied(), 0) else { return };
    for at in 1..codes.len() {
        let (code, count) = codes[at];
        codes[len] = open;
        len += usize::from(code != open.0);
        open = (code, join(count, u32::from(code == open.0) * open.1));
    }
    codes[len] = open;
    codes.truncate(len + 1);
}

/// The codes of two tidy lists.
fn united(a: &[Entry], b: &[Entry], join: impl Join) -> Vec<Entry> {
    let (mut all, mut in_a, mut in_b) = (Vec::with_capacity(a.len() + b.len()), 0, 0);
    while let (Some(a), Some(b)) = (a.get(in_a), b.get(in_b)) {
        // Which comes next is as good as random, so nothing branches on it.
        let (is_a, is_b) = (a.0 <= b.0, b.0 <= a.0);
        all.push((a.0.min(b.0), join(u32::from(is_a) * a.1, u32::from(is_b) * b.1)));
        (in_a, in_b) = (in_a + usize::from(is_a), in_b + usize::from(is_b));
    }
    all.extend_from_slice(&a[in_a..]);
    all.extend_from_slice(&b[in_b..]);
    all
}

/// Lists the counts that are not zero, which are of the codes from the `first` on, and leaves zeros.
#[multiversion(targets("x86_64+avx512f+avx512bw+bmi1+popcnt", "x86_64+avx2+bmi1+popcnt"))]
fn take_counted(counts: &mut [[u32; STRIDE]], first: i32) -> Vec<Entry> {
    let (mut len, mut code) = (0u32, first);
    for &count in counts.as_flattened() {
        len += u32::from(count != 0);
    }
    let mut all = vec![(0, 0); len as usize];
    let mut rest = &mut all[..];
    for some in counts {
        let mut found = 0u64;
        for (at, &count) in some.iter().enumerate() {
            found |= u64::from(count != 0) << at;
        }
        let own;
        (own, rest) = rest.split_at_mut(found.count_ones() as usize);
        for own in own {
            let at = found.trailing_zeros() as usize % STRIDE;
            (*own, found) = ((code + at as i32, some[at]), found & (found - 1));
        }
        (*some, code) = ([0; STRIDE], code.wrapping_add(STRIDE as i32));
    }
    all
}

/// A tidy list as bytes: the places of its decimals, the bits of a step, the bytes of an entry, the first code, and then
/// for each entry the step to its code, and its word.
pub fn serialize<S: Serializer>(places: u8, list: &[Entry], to: S) -> Result<S::Ok, S::Error> {
    let first = list.first().map_or(0, |it| it.0);
    let steps = list.array_windows().fold(1, |any, [a, b]| any | b.0.wrapping_sub(a.0) as u32);
    let words = list.iter().fold(1, |any, it| any | it.1);
    let (step_bits, bits) = (steps.ilog2() + 1, steps.ilog2() + words.ilog2() + 2);
    let (each, mut before) = (bits.div_ceil(8) as usize, first);
    let mut bytes = vec![0; HEAD_BYTES + each * list.len() + 8];
    bytes[..3].copy_from_slice(&[places, step_bits as u8, each as u8]);
    bytes[3..HEAD_BYTES].copy_from_slice(&first.to_le_bytes());
    for (at, &(code, word)) in list.iter().enumerate() {
        let step = code.wrapping_sub(std::mem::replace(&mut before, code)) as u32;
        let both = u64::from(step) | u64::from(word) << step_bits;
        bytes[HEAD_BYTES + at * each..][..8].copy_from_slice(&both.to_le_bytes());
    }
    to.serialize_bytes(&bytes[..bytes.len() - 8])
}

/// A list as [`serialize`] left it.
#[derive(Clone, Copy)]
pub struct Encoded<'a> {
    pub places: u8,
    step_bits: u8,
    each: u8,
    first: i32,
    entries: &'a [u8],
    /// Of all its steps, and of all its words.
    sums: [u64; 2],
}

impl<'de: 'a, 'a> Deserialize<'de> for Encoded<'a> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let &[places @ ..5, step_bits @ ..=32, each @ 1..=8, a, b, c, d, ref entries @ ..] =
            <&[u8]>::deserialize(from)?
        else {
            return Err(D::Error::custom("not decimals"));
        };
        let first = i32::from_le_bytes([a, b, c, d]);
        let list = Self { places, step_bits, each, first, entries, sums: [0; 2] };
        Ok(Self { sums: sums_of(list), ..list })
    }
}

#[multiversion(targets("x86_64+avx512f+avx512bw", "x86_64+avx2"))]
fn sums_of(list: Encoded) -> [u64; 2] {
    list.fold([0u64; 2], |[steps, words], step, word| {
        [steps.wrapping_add(step.into()), words.wrapping_add(word.into())]
    })
}

impl Encoded<'_> {
    #[inline]
    pub fn len(self) -> usize {
        self.entries.len() / usize::from(self.each)
    }

    /// The sum of its words.
    #[inline]
    pub fn total(self) -> u64 {
        self.sums[1]
    }

    /// Its last code, unless it is malformed.
    #[inline]
    fn last(self) -> Option<i32> {
        self.first.checked_add_unsigned(self.sums[0].try_into().ok()?)
    }

    pub fn list(self) -> Vec<Entry> {
        let mut all = vec![(0, 0); self.len()];
        self.fold((0, self.first), |(at, before), step, word| {
            all[at] = (before.wrapping_add_unsigned(step), word);
            (at + 1, all[at].0)
        });
        all
    }

    /// Goes through the step and the word of each entry, with a loop for each of their sizes.
    #[inline(always)]
    fn fold<T>(self, start: T, next: impl FnMut(T, u32, u32) -> T) -> T {
        match self.each {
            1 => self.fold_by::<1, T>(start, next),
            2 => self.fold_by::<2, T>(start, next),
            3 => self.fold_by::<3, T>(start, next),
            4 => self.fold_by::<4, T>(start, next),
            5 => self.fold_by::<5, T>(start, next),
            6 => self.fold_by::<6, T>(start, next),
            7 => self.fold_by::<7, T>(start, next),
            _ => self.fold_by::<8, T>(start, next),
        }
    }

    #[inline(always)]
    fn fold_by<const EACH: usize, T>(
        self,
        mut so_far: T,
        mut next: impl FnMut(T, u32, u32) -> T,
    ) -> T {
        let of_step = (1u64 << self.step_bits) - 1;
        for own in self.entries.as_chunks::<EACH>().0 {
            let mut bytes = [0; 8];
            bytes[..EACH].copy_from_slice(own);
            let both = u64::from_le_bytes(bytes);
            so_far = next(so_far, (both & of_step) as u32, (both >> self.step_bits) as u32);
        }
        so_far
    }
}

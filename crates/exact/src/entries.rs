//! Lists of integer codes, each with a word: a count of a [decimal](crate::decimals), or the bits of a [set](crate::decimal_set) of them.
//!
//! A list is *tidy* if its codes are in order and differ. Codes that lie near one another are tidied without sorting, and
//! stored lists are joined straight from their bytes.

use std::cell::RefCell;

use multiversion::multiversion;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serializer};

/// Codes are joined in an array with a word for each if they span no more than this, in all and for each entry.
const DENSE: [usize; 2] = [1 << 17, 2];
/// Otherwise a bit marks each code, if they span no more than this. The marks before its own then give its position.
const SPARSE: [usize; 2] = [1 << 22, 512];
/// Where there are so many entries for each code, a code has several words. An entry then seldom waits for the one before it.
const CROWDED: usize = 32;
const WAYS: usize = 4;
/// Codes that are further apart are sorted by their digits, unless they are so few.
const FEW: usize = 48;
const HEAD_BYTES: usize = 7;

/// Calls a function whose first constant is the bytes of a stored entry, so that each size has a loop of its own.
macro_rules! by_size {
    ($each:expr, $function:ident $arguments:tt) => {
        match $each {
            1 => $function::<1> $arguments,
            2 => $function::<2> $arguments,
            3 => $function::<3> $arguments,
            4 => $function::<4> $arguments,
            5 => $function::<5> $arguments,
            6 => $function::<6> $arguments,
            7 => $function::<7> $arguments,
            _ => $function::<8> $arguments,
        }
    };
}

/// A code and its word, which is not zero.
pub type Entry = (i32, u32);

/// Makes one word of two that have the same code, in either order. Zero changes nothing.
pub trait Join: Fn(u32, u32) -> u32 + Copy {}

impl<F: Fn(u32, u32) -> u32 + Copy> Join for F {}

/// The memory in which entries are joined. It has anything between calls.
struct Room {
    words: Vec<u32>,
    marks: Vec<u64>,
}

thread_local! {
    static ROOM: RefCell<Room> = const { RefCell::new(Room { words: Vec::new(), marks: Vec::new() }) };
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
    joined(&Items(items, entry), (ends, items.len()), join)
}

/// The same for all the entries of some stored lists.
#[inline]
pub fn of_encoded(all: &[Encoded], join: impl Join) -> Option<Vec<Entry>> {
    let least = all.iter().map(|it| it.first).min()?;
    let most = all.iter().try_fold(least, |most, it| Some(most.max(it.last()?)))?;
    joined(&all, ([least, most], all.iter().map(|it| it.len()).sum()), join)
}

/// Entries that can be gone through more than once.
trait Entries {
    /// Gives `visit` how far each code is above the `least`, and its word.
    fn visit(&self, least: i32, visit: impl FnMut(usize, u32));
}

struct Items<'a, T, F>(&'a [T], F);

impl<T: Copy, F: Fn(T) -> Entry> Entries for Items<'_, T, F> {
    #[inline(always)]
    fn visit(&self, least: i32, mut visit: impl FnMut(usize, u32)) {
        for &item in self.0 {
            let (code, word) = self.1(item);
            visit(code.wrapping_sub(least) as u32 as usize, word);
        }
    }
}

impl Entries for &[Encoded<'_>] {
    #[inline(always)]
    fn visit(&self, least: i32, mut visit: impl FnMut(usize, u32)) {
        for list in *self {
            list.fold(
                list.first.wrapping_sub(least) as u32 as usize,
                #[inline(always)]
                |before, step, word| {
                    visit(before + step as usize, word);
                    before + step as usize
                },
            );
        }
    }
}

/// The tidy list of so many entries, unless the two ends of their codes are too far apart.
#[inline]
fn joined(
    all: &impl Entries,
    ([least, most], len): ([i32; 2], usize),
    join: impl Join,
) -> Option<Vec<Entry>> {
    let span = most.abs_diff(least) as usize + 1;
    let fits = |[in_all, for_each]: [usize; 2]| span <= in_all.min(for_each * len);
    ROOM.with_borrow_mut(|room| match fits(DENSE) {
        true if span * CROWDED <= len.min(DENSE[0]) => {
            Some(by_words::<WAYS>(all, (least, span), join, &mut room.words))
        }
        true => Some(by_words::<1>(all, (least, span), join, &mut room.words)),
        false => fits(SPARSE).then(|| by_marks(all, (least, span), join, room)),
    })
}

#[inline(never)]
fn by_words<const N: usize>(
    all: &impl Entries,
    (least, span): (i32, usize),
    join: impl Join,
    words: &mut Vec<u32>,
) -> Vec<Entry> {
    words.clear();
    words.resize(N * span, 0);
    let (words, mut turn) = (words.as_chunks_mut::<N>().0, 0);
    all.visit(least, |at, word| {
        words[at][turn] = join(words[at][turn], word);
        turn = (turn + 1) % N;
    });
    let (mut list, mut len) = (vec![(0, 0); count_used(words.as_flattened()) + 1], 0);
    for (at, own) in words.iter().enumerate() {
        // Whether a code is there is as good as random, so nothing branches on it.
        let word = own.iter().copied().fold(0, join);
        list[len] = (least.wrapping_add(at as i32), word);
        len += usize::from(word != 0);
    }
    list.truncate(len);
    list
}

#[multiversion(targets("x86_64+avx2"))]
fn count_used(words: &[u32]) -> usize {
    let mut count = 0u32;
    for &word in words {
        count += u32::from(word != 0);
    }
    count as usize
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn by_marks<E: Entries, J: Join>(
    all: &E,
    codes: (i32, usize),
    join: J,
    room: &mut Room,
) -> Vec<Entry> {
    let ((least, span), Room { words, marks }) = (codes, room);
    marks.clear();
    marks.resize(span.div_ceil(64), 0);
    words.resize(words.len().max(marks.len()), 0);
    let (befores, marks, mut len) = (&mut words[..marks.len()], &mut marks[..], 0);
    all.visit(least, |at, _| marks[at / 64] |= 1 << (at % 64));
    for (before, own) in befores.iter_mut().zip(&*marks) {
        (*before, len) = (len, len + own.count_ones());
    }
    let mut list = vec![(0, 0); len as usize];
    let entries = &mut list[..];
    all.visit(least, |at, word| {
        let earlier = marks[at / 64] & ((1 << (at % 64)) - 1);
        let own = &mut entries[(befores[at / 64] + earlier.count_ones()) as usize];
        *own = (least.wrapping_add(at as i32), join(own.1, word));
    });
    list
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

/// A tidy list as bytes: the places of its decimals, the bits of a step, the bytes of an entry, the first code, and then
/// for each entry the step to its code, and its word.
pub fn serialize<S: Serializer>(places: u8, list: &[Entry], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(&encode(places, list))
}

#[multiversion(targets("x86_64+avx2"))]
fn encode(places: u8, list: &[Entry]) -> Vec<u8> {
    let (mut steps, mut words) = (1, list.first().map_or(0, |it| it.1) | 1);
    for (before, own) in list.iter().zip(list.get(1..).unwrap_or_default()) {
        (steps, words) = (steps | own.0.wrapping_sub(before.0) as u32, words | own.1);
    }
    let step_bits = steps.ilog2() + 1;
    let each = (step_bits + words.ilog2() + 1).div_ceil(8) as usize;
    let mut bytes = vec![0; HEAD_BYTES + each * list.len()];
    let (head, rest) = bytes.split_at_mut(HEAD_BYTES);
    head[..3].copy_from_slice(&[places, step_bits as u8, each as u8]);
    head[3..].copy_from_slice(&list.first().map_or(0, |it| it.0).to_le_bytes());
    by_size!(each, encode_by(list, step_bits, rest));
    bytes
}

#[inline(always)]
fn encode_by<const EACH: usize>(list: &[Entry], step_bits: u32, out: &mut [u8]) {
    let ([first, later @ ..], [own, rest @ ..]) = (list, out.as_chunks_mut::<EACH>().0) else {
        return;
    };
    own.copy_from_slice(&(u64::from(first.1) << step_bits).to_le_bytes()[..EACH]);
    for (own, (before, entry)) in rest.iter_mut().zip(list.iter().zip(later)) {
        let step = entry.0.wrapping_sub(before.0) as u32;
        if EACH <= size_of::<u32>() {
            own.copy_from_slice(&(step | entry.1 << step_bits).to_le_bytes()[..EACH]);
        } else {
            let both = u64::from(step) | u64::from(entry.1) << step_bits;
            own.copy_from_slice(&both.to_le_bytes()[..EACH]);
        }
    }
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

    /// Goes through the step and the word of each entry.
    #[inline(always)]
    fn fold<T: Copy>(self, mut so_far: T, mut next: impl FnMut(T, u32, u32) -> T) -> T {
        by_size!(
            self.each,
            decode_by(
                self,
                #[inline(always)]
                |step, word| so_far = next(so_far, step, word)
            )
        );
        so_far
    }
}

#[inline(always)]
fn decode_by<const EACH: usize>(list: Encoded, mut visit: impl FnMut(u32, u32)) {
    let of_step = (1u64 << list.step_bits) - 1;
    for own in list.entries.as_chunks::<EACH>().0 {
        let mut bytes = [0; 8];
        bytes[..EACH].copy_from_slice(own);
        let both = u64::from_le_bytes(bytes);
        visit((both & of_step) as u32, (both >> list.step_bits) as u32);
    }
}

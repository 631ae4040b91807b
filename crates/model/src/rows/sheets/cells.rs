//! One column of a sheet in a few bits for each line.
//!
//! A cell becomes a *word* by the column's scale: a double's digits, its bits as a float, or the cell as it is. What is
//! packed is each word's difference from the line's word in the sheet before, less the least of those. A column that is
//! new, or has changed its scale, begins from zero. A line without a cell repeats its word, so readers need no mask.
//!
//! The differences are cut into *digits* of up to 8 bits. Eight lines' digits fit a `u64`, which one vector takes apart.
//!
//! ```text
//! column = scale:u8 width:u8 least:varint (a digit for each line)*
//! ```

use std::hint::select_unpredictable;

use multiversion::multiversion;

use crate::rows::narrow::{POWERS, is_float};
use crate::rows::steps::{put_varint, take_varint, unzigzag, zigzag};

/// The scales below this count decimals.
const FLOATS: u8 = POWERS.len() as u8;
const BITS: u8 = FLOATS + 1;
const NO_SCALE: u8 = u8::MAX;
/// Adding 1.5 * 2^52 rounds a double to an integer, and leaves that in its low bits.
const ROUNDER: f64 = 6_755_399_441_055_744.0;
/// Bits are read and written a `u64` at a time, so this many bytes must follow the last column.
pub const PADDING: usize = 8;
/// The lines whose digits are packed together. Slices of words are padded to a multiple of this.
pub const GROUP: usize = 8;

/// The scale and the words that each column of one of a table's values last had.
pub struct History {
    scales: Vec<u8>,
    words: Vec<u64>,
    lines: usize,
    /// From one column's words to the next one's. A single sheet needs to keep none.
    stride: usize,
}

/// The cells of a column, with one item in each slice for each line.
#[derive(Clone, Copy)]
pub struct Column<'a> {
    pub cells: &'a [u64],
    /// Whether the line has a cell. At least one has.
    pub present: &'a [bool],
    /// Whether all the line's doubles were floats once. Their decimals are rounded to floats again. Nothing if the cells are no doubles.
    pub were_floats: Option<&'a [bool]>,
}

impl History {
    pub fn new(columns: usize, lines: usize, sheets: usize) -> Self {
        let padded = lines.next_multiple_of(GROUP);
        let stride = if sheets > 1 { padded } else { 0 };
        let words = vec![0; padded.max(columns * stride)];
        Self { scales: vec![NO_SCALE; columns], words, lines, stride }
    }

    /// Appends the next sheet's column `at`. `words` is room for one of each line, padded.
    pub fn put(&mut self, out: &mut Vec<u8>, at: usize, column: Column, words: &mut [u64]) {
        let first = column.present.iter().position(|&it| it).expect("a line has a cell");
        let mut scale = BITS;
        if let Some(were_floats) = column.were_floats {
            scale = Some(self.scales[at]).filter(|&it| it < FLOATS).unwrap_or(0);
            let fits = |scale, line: usize| word_of(scale, column.cells[line], were_floats[line]).1;
            let mut misfit = Some(first);
            while let Some(line) = misfit.take() {
                scale = (scale..BITS).find(|&it| fits(it, line)).unwrap_or(BITS);
                if !to_words(scale, column, were_floats, words) {
                    misfit = (first..self.lines).find(|&it| column.present[it] && !fits(scale, it));
                }
            }
        } else {
            words[..self.lines].copy_from_slice(column.cells);
        }
        let last = &mut self.words[at * self.stride..][..self.lines];
        let mut origin = 0;
        if std::mem::replace(&mut self.scales[at], scale) != scale {
            origin = words[first];
            last.fill(origin);
        }
        pack(out, (scale, origin), column.present, [words, last]);
    }

    /// Takes the next sheet's column `at` off the front of `bytes`, and fills in a cell for each line.
    pub fn take(
        &mut self,
        bytes: &mut &[u8],
        at: usize,
        were_floats: &[bool],
        cells: &mut [u64],
    ) -> Option<()> {
        let (&[scale, width], rest) = bytes.split_first_chunk()?;
        *bytes = rest;
        let (least, width) = (unzigzag(take_varint(bytes)?) as u64, u32::from(width));
        (scale <= BITS && width <= u64::BITS).then_some(())?;
        let len = (self.lines * width as usize).div_ceil(8);
        let words = &mut self.words[at * self.stride..][..self.lines.next_multiple_of(GROUP)];
        if std::mem::replace(&mut self.scales[at], scale) != scale {
            words.fill(0);
        }
        unpack(bytes.get(..len + PADDING)?, (scale, width, least), were_floats, [words, cells]);
        *bytes = &bytes[len..];
        Some(())
    }
}

/// A division would take several times as long. This rounds as one does, and a cell that it failed would not get its scale.
#[inline(always)]
fn from_digits(word: u64, power: f64, was_float: bool) -> f64 {
    let (digits, inverse) =
        (f64::from_bits(word.wrapping_add(ROUNDER.to_bits())) - ROUNDER, 1.0 / power);
    let near = digits * inverse;
    let decimal = near.mul_add(-power, digits).mul_add(inverse, near);
    select_unpredictable(was_float, f64::from(decimal as f32), decimal)
}

/// The word of a double, and whether that gives it back. What arithmetic does to a NaN depends on the machine.
#[inline(always)]
fn word_of(scale: u8, cell: u64, was_float: bool) -> (u64, bool) {
    let value = f64::from_bits(cell);
    match scale {
        BITS => (cell, true),
        FLOATS => ((value as f32).to_bits().into(), is_float(value)),
        _ => {
            let power = POWERS[usize::from(scale)];
            let word = (value * power + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits());
            (word, (from_digits(word, power, was_float).to_bits() == cell) & value.is_finite())
        }
    }
}

/// Says whether the scale fits all the cells.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2+fma"))]
fn to_words(scale: u8, column: Column, were_floats: &[bool], words: &mut [u64]) -> bool {
    let mut all_fit = true;
    let lines = words.iter_mut().zip(column.cells).zip(column.present.iter().zip(were_floats));
    let convert = |scale| {
        for ((word, &cell), (&is_present, &was_float)) in lines {
            let (own, fits) = word_of(scale, cell, was_float);
            (*word, all_fit) = (own, all_fit & (fits | !is_present));
        }
    };
    // Each arm gets a loop without the other scales' branches.
    match scale {
        BITS => convert(BITS),
        FLOATS => convert(FLOATS),
        decimals => convert(decimals.min(FLOATS - 1)),
    }
    all_fit
}

/// Appends the differences of some words from the `last`, which become those words.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2+fma"))]
fn pack(out: &mut Vec<u8>, start: (u8, u64), present: &[bool], both: [&mut [u64]; 2]) {
    let ((scale, origin), [words, last]) = (start, both);
    let (mut least, mut most) = (i64::MAX, i64::MIN);
    for ((word, last), &is_present) in words.iter_mut().zip(last).zip(present) {
        let own = select_unpredictable(is_present, *word, *last);
        (*word, *last) = (own.wrapping_sub(*last), own);
        (least, most) = (least.min(*word as i64), most.max(*word as i64));
    }
    let width = u64::BITS - most.abs_diff(least).leading_zeros();
    out.extend([scale, width as u8]);
    put_varint(out, zigzag(least.wrapping_add(origin as i64)));
    words[present.len()..].fill(least as u64);
    for (first, bits) in digits_of(width) {
        let (start, (places, mask)) = (out.len(), places_of(bits));
        out.resize(start + words.len() / GROUP * bits + PADDING, 0);
        for (at, group) in (start..).step_by(bits).zip(words.as_chunks::<GROUP>().0) {
            let digit = |line: usize| {
                (group[line].wrapping_sub(least as u64) >> first & mask) << places[line]
            };
            let digits = (0..GROUP).fold(0, |all, line| all | digit(line));
            out[at..at + 8].copy_from_slice(&digits.to_le_bytes());
        }
        out.truncate(start + (present.len() * bits).div_ceil(8));
    }
}

/// The first bit of each digit of so wide a difference, and how many it has. All but the last have 8.
#[inline(always)]
fn digits_of(width: u32) -> impl Iterator<Item = (u32, usize)> {
    (0..width).step_by(8).map(move |first| (first, (width - first).min(8) as usize))
}

/// Where each digit of a group begins, and the mask of one.
#[inline(always)]
fn places_of(bits: usize) -> ([u64; GROUP], u64) {
    (std::array::from_fn(|line| (line * bits) as u64), (1 << bits) - 1)
}

/// Adds packed differences to some words, and turns those into cells.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2+fma"))]
fn unpack(bytes: &[u8], head: (u8, u32, u64), were_floats: &[bool], both: [&mut [u64]; 2]) {
    let ((scale, width, least), [words, cells]) = (head, both);
    let mut rest = least;
    for (first, bits) in digits_of(width) {
        let (start, (places, mask)) = (first as usize / 8 * cells.len(), places_of(bits));
        for (at, group) in (start..).step_by(bits).zip(words.as_chunks_mut::<GROUP>().0) {
            let digits = bytes[at..at + 8].try_into().map_or(0, u64::from_le_bytes);
            let digit = |line: usize| (digits >> places[line] & mask) << first;
            *group = std::array::from_fn(|line| {
                group[line].wrapping_add(rest).wrapping_add(digit(line))
            });
        }
        rest = 0;
    }
    if rest != 0 {
        words.iter_mut().for_each(|word| *word = word.wrapping_add(rest));
    }
    let lines = cells.iter_mut().zip(&*words).zip(were_floats);
    match scale {
        BITS => lines.for_each(|((cell, &word), _)| *cell = word),
        FLOATS => lines.for_each(|((cell, &word), _)| {
            *cell = f64::from(f32::from_bits(word as u32)).to_bits()
        }),
        decimals => {
            let power = POWERS[usize::from(decimals)];
            for ((cell, &word), &was_float) in lines {
                *cell = from_digits(word, power, was_float).to_bits();
            }
        }
    }
}

//! Writing [pages](super).

use trefoil_model::ColumnType;

use super::{BITS, Form, HAS_MASKS, HAS_TWO_PLANES, PAGE_ROWS, SINGLE_BITS, full_mask, powers};
use crate::lanes::simd::Simd;
use crate::lanes::{LANES, Row};
use crate::scale::ROUNDER;

/// A decimal's digits are below this.
const MAX_DIGITS: u64 = 1 << 48;
/// The bits of a float are tried before decimals of more places than this, which would be no smaller.
const FEW_PLACES: u8 = 5;

kernel!(
    /// Appends a page for each [`PAGE_ROWS`] rows of cells of a type that is not text. They keep only the lanes in each
    /// row's mask. If the cells are all decimals, the pages have the same number of places.
    pub fn pack_pages(ty: ColumnType, cells: &[Row], masks: &[u16], out: &mut Vec<u8>) = pack_pages
);

#[inline(always)]
fn pack_pages<S: Simd>(simd: S, ty: ColumnType, cells: &[Row], masks: &[u16], out: &mut Vec<u8>) {
    let all = Cells { ty, rows: &cells[..masks.len()], masks };
    let mut common = None;
    for (rows, masks) in all.rows.chunks(PAGE_ROWS).zip(masks.chunks(PAGE_ROWS)) {
        let own = Cells { ty, rows, masks };
        // One call site, since all that it calls is inlined.
        let mut of = if common.is_none() { all } else { own };
        let form = loop {
            let form = match common {
                Some(form @ Form::Decimals { .. }) => form,
                _ => of.find_form(simd),
            };
            common = common.or(Some(form));
            if matches!(form, Form::Decimals { .. }) || of.rows.len() == rows.len() {
                break form;
            }
            of = own;
        };
        own.pack(simd, form, out);
    }
}

#[derive(Clone, Copy)]
struct Cells<'a> {
    ty: ColumnType,
    rows: &'a [Row],
    masks: &'a [u16],
}

#[inline(always)]
fn not_zero<S: Simd>(simd: S, bits: S::Wide) -> u16 {
    simd.above(bits, simd.splat(0)) | simd.above(simd.splat(0), bits)
}

/// The only digits that might stand for each double, as integers and as doubles. The integer is far too large if
/// the double is, or is not finite.
#[inline(always)]
fn digits<S: Simd>(simd: S, numbers: S::Wide, power: S::Wide) -> [S::Wide; 2] {
    let rounder = simd.splat(ROUNDER.to_bits());
    let scaled = simd.add(simd.mul(numbers, power), rounder);
    [simd.plus(scaled, simd.splat(ROUNDER.to_bits().wrapping_neg())), simd.sub(scaled, rounder)]
}

impl Cells<'_> {
    /// A row of floats as doubles, with zeros in the lanes that it lacks.
    #[inline(always)]
    fn numbers<S: Simd>(self, simd: S, row: &Row, mask: u16) -> S::Wide {
        let cells = simd.keep(mask, simd.load(row));
        if self.ty == ColumnType::Float32 { simd.singles(simd.lower(cells)) } else { cells }
    }

    #[inline(always)]
    fn find_form<S: Simd>(self, simd: S) -> Form {
        if !matches!(self.ty, ColumnType::Float32 | ColumnType::Float64) {
            return Form::Bits;
        }
        for places in 0..SINGLE_BITS {
            if places == FEW_PLACES + 1
                && (self.ty == ColumnType::Float32 || self.are_singles(simd))
            {
                return Form::SingleBits;
            }
            if let Some(rounded) = self.rounded_lanes(simd, places) {
                return Form::Decimals { places, rounded };
            }
        }
        Form::Bits
    }

    /// If each lane has decimals of so many places, or those rounded to floats: the lanes of the second kind. They are
    /// all the lanes, unless some are of the first kind only.
    #[inline(always)]
    fn rounded_lanes<S: Simd>(self, simd: S, places: u8) -> Option<u16> {
        let powers = powers(simd, places);
        let [mut misfits, mut rounded_misfits, mut sizes] = [simd.splat(0); 3];
        let (mut lanes, mut start) = ([0; 2], 0);
        // Most numbers of places are ruled out by the first row.
        while start < self.rows.len() {
            let some = start..self.rows.len().min(4 * start + 1);
            for (row, &mask) in self.rows[some.clone()].iter().zip(&self.masks[some.clone()]) {
                let numbers = self.numbers(simd, row, mask);
                let [integers, wholes] = digits(simd, numbers, powers[0]);
                let back = simd.over_power(wholes, powers);
                misfits = simd.or(misfits, simd.xor(back, numbers));
                let rounded = simd.through_single(back);
                rounded_misfits = simd.or(rounded_misfits, simd.xor(rounded, numbers));
                sizes = simd.or(sizes, simd.xor(integers, simd.signs(integers)));
            }
            let too_large = not_zero(simd, simd.and(sizes, simd.splat(MAX_DIGITS.wrapping_neg())));
            (lanes, start) = ([not_zero(simd, misfits), not_zero(simd, rounded_misfits)], some.end);
            if too_large | lanes[0] & lanes[1] != 0 {
                return None;
            }
        }
        Some(if lanes[0] != 0 && lanes[1] == 0 { u16::MAX } else { lanes[0] })
    }

    /// Whether all are floats that were made doubles. What that makes of a NaN depends on the machine.
    #[inline(always)]
    fn are_singles<S: Simd>(self, simd: S) -> bool {
        let (magnitude, infinity) = (simd.splat(i64::MAX as u64), f64::INFINITY.to_bits());
        for (row, &mask) in self.rows.iter().zip(self.masks) {
            let numbers = self.numbers(simd, row, mask);
            let are_nan = simd.above(simd.and(numbers, magnitude), simd.splat(infinity));
            if are_nan | not_zero(simd, simd.xor(simd.through_single(numbers), numbers)) != 0 {
                return false;
            }
        }
        true
    }

    /// Appends them as one page.
    #[inline(always)]
    fn pack<S: Simd>(self, simd: S, form: Form, out: &mut Vec<u8>) {
        let [mut lower, mut upper] = [[simd.splat32(0); PAGE_ROWS]; 2];
        let mut spill = simd.splat32(0);
        for (at, (row, &mask)) in self.rows.iter().zip(self.masks).enumerate().take(PAGE_ROWS) {
            let integers = match form {
                Form::Decimals { places, .. } => {
                    digits(simd, self.numbers(simd, row, mask), powers(simd, places)[0])[0]
                }
                Form::SingleBits if self.ty == ColumnType::Float32 => {
                    lower[at] = simd.lower(simd.load(row));
                    continue;
                }
                Form::SingleBits => {
                    lower[at] = simd.to_singles(self.numbers(simd, row, mask));
                    continue;
                }
                Form::Bits => simd.keep(mask, simd.load(row)),
            };
            (lower[at], upper[at]) = (simd.lower(integers), simd.lower(simd.upper(integers)));
            let signs = simd.right32(lower[at], simd.splat32(31));
            spill = simd.or32(spill, simd.xor32(signs, upper[at]));
        }
        let has_two_planes = simd.store32(spill) != [0; LANES];

        let used = self.masks.iter().fold(0, |any, mask| any | mask);
        let lanes = LANES - used.leading_zeros() as usize;
        let has_masks = self.masks.iter().any(|&mask| mask != full_mask(lanes));
        let (code, rounded) = match form {
            Form::Decimals { places, rounded } => (places, rounded),
            Form::SingleBits => (SINGLE_BITS, 0),
            Form::Bits => (BITS, 0),
        };
        let flags = u8::from(has_masks) * HAS_MASKS + u8::from(has_two_planes) * HAS_TWO_PLANES;
        out.extend_from_slice(&[self.rows.len() as u8, lanes as u8, code, flags]);
        out.extend_from_slice(&rounded.to_le_bytes());
        if has_masks {
            out.extend(self.masks.iter().flat_map(|mask| mask.to_le_bytes()));
        }
        for plane in &[&lower, &upper][..1 + usize::from(has_two_planes)] {
            pack_plane(simd, &plane[..self.rows.len()], (self.masks, used, lanes), out);
        }
    }
}

#[inline(always)]
fn pack_plane<S: Simd>(
    simd: S,
    integers: &[S::Narrow],
    (masks, used, lanes): (&[u16], u16, usize),
    out: &mut Vec<u8>,
) {
    let (mut floors, mut ceilings) = (simd.splat32(i32::MAX), simd.splat32(i32::MIN));
    for (&row, &mask) in integers.iter().zip(masks) {
        floors = simd.min32(floors, simd.select32(mask, row, simd.splat32(i32::MAX)));
        ceilings = simd.max32(ceilings, simd.select32(mask, row, simd.splat32(i32::MIN)));
    }
    let least =
        if used == 0 { 0 } else { simd.store32(floors).into_iter().fold(i32::MAX, i32::min) };
    let above = simd.store32(simd.keep32(used, simd.minus32(floors, simd.splat32(least))));
    let reaches = simd.store32(simd.keep32(used, simd.minus32(ceilings, floors)));
    let bits = |all: &[i32; LANES]| 32 - all.iter().fold(0, |any, it| any | it).leading_zeros();
    let (width, floor_bytes) = (bits(&reaches), [0, 1, 2, 4, 4][bits(&above).div_ceil(8) as usize]);

    out.extend_from_slice(&[width as u8, floor_bytes as u8]);
    out.extend_from_slice(&least.to_le_bytes());
    // Whole vectors are written, and what the unused lanes take is overwritten or cut off.
    let mut at = out.len();
    out.resize(at + 4 * LANES * (width as usize + 2), 0);
    for floor in &above[..lanes] {
        out[at..at + 4].copy_from_slice(&floor.to_le_bytes());
        at += floor_bytes;
    }
    let (zero, mut bit) = (simd.splat32(0), 0);
    let mut word = zero;
    for (index, (&row, &mask)) in integers.iter().zip(masks).enumerate().take_while(|_| width > 0) {
        let fields = simd.keep32(mask, simd.minus32(row, floors));
        word = simd.or32(word, simd.left32(fields, simd.splat32(bit as i32)));
        put_words(&simd.store32(word), &mut out[at..]);
        bit += width;
        if bit >= 32 {
            (at, bit) = (at + 4 * lanes, bit - 32);
            word = match bit {
                0 => zero,
                _ => simd.funnel32(fields, zero, simd.splat32((width - bit) as i32)),
            };
        }
        if index + 1 == integers.len() && bit > 0 {
            put_words(&simd.store32(word), &mut out[at..]);
            at += 4 * lanes;
        }
    }
    out.truncate(at);
}

#[inline(always)]
fn put_words(words: &[i32; LANES], out: &mut [u8]) {
    for (bytes, word) in out[..4 * LANES].as_chunks_mut().0.iter_mut().zip(words) {
        *bytes = word.to_le_bytes();
    }
}

//! Rows of numbers in a form that is small, and that any row can be read from at once.

use std::ops::Range;

use super::decode::POWERS;
use super::simd::Simd;
use super::{LANES, Magnitudes, Row};
use crate::prefetch::{load_each, prefetch};
use crate::scale::ROUNDER;

/// A decimal's digits are below this.
const MAX_DIGITS: u64 = 1 << 48;
/// A floor is below this, so that it fits 32 bits together with so many planes.
const MAX_FLOOR: u64 = 1 << 30;
const NEAR_PLANES: u8 = 3;

/// One byte of each lane.
type Plane = [u8; LANES];

/// Some *blocks* of equally many rows. Each number has an integer, which is its digits or else its bits. It is kept as
/// what that has above the least of its lane in its block, in only the bytes that the block needs.
#[derive(Clone)]
pub struct Narrowed {
    blocks: Box<[Block]>,
    /// Those of the first row of every block, then of the second, and so on, with so many for each.
    planes: Box<[Plane]>,
    stride: usize,
}

#[derive(Clone, Copy, Default)]
struct Block {
    /// What each lane's least has above the least of all.
    floors: [i32; LANES],
    least: i64,
    /// The greatest magnitude of its integers.
    most: u64,
    /// Its first plane among those of a row, how many it has, and how many lower ones are all zeros.
    start: u32,
    width: u8,
    skipped: u8,
    /// If it has decimals: their places, and the lanes in which they went through a float.
    places: Option<u8>,
    rounded: u16,
}

impl Block {
    #[inline(always)]
    fn planes(&self) -> Range<usize> {
        self.start as usize..self.start as usize + usize::from(self.width)
    }
}

impl Narrowed {
    /// The memory that it takes besides its own size.
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.blocks) + size_of_val(&*self.planes)
    }

    /// Changes one of its numbers, and says whether the new one fits.
    pub fn set(&mut self, [block, row, lane]: [usize; 3], number: u64) -> bool {
        let (block, mut integer) = (&mut self.blocks[block], number as i64);
        if let Some(places) = block.places {
            let power = POWERS[usize::from(places)][0];
            integer = (f64::from_bits(number) * power).round() as i64;
            let mut back = integer as f64 / power;
            if block.rounded >> lane & 1 == 1 {
                back = (back as f32).into();
            }
            if back.to_bits() != number || integer.unsigned_abs() >= MAX_DIGITS {
                return false;
            }
        }
        let above = integer.wrapping_sub(block.least).wrapping_sub(block.floors[lane].into());
        let bytes = above.to_le_bytes();
        let kept = usize::from(block.skipped)..usize::from(block.skipped + block.width);
        if (0..bytes.len()).any(|at| bytes[at] != 0 && !kept.contains(&at)) {
            return false;
        }
        block.most = block.most.max(integer.unsigned_abs());
        let planes = &mut self.planes[row * self.stride..][block.planes()];
        planes.iter_mut().zip(&bytes[kept]).for_each(|(plane, &byte)| plane[lane] = byte);
        true
    }

    /// Loads some rows of some blocks, at least one, into the processor's cache.
    #[inline]
    pub fn warm(&self, blocks: Range<usize>, rows: Range<usize>) {
        let blocks = &self.blocks[blocks];
        prefetch(blocks);
        let planes = match blocks.len() == self.blocks.len() {
            true => 0..self.stride,
            false => blocks[0].planes().start..blocks[blocks.len() - 1].planes().end,
        };
        load_each(&self.planes, self.stride, rows, planes);
    }
}

kernel!(
    /// Keeps blocks of so many rows of doubles, or else of integers, but only the lanes in each row's mask. It spoils the rows.
    pub fn narrow(rows: (&mut [Row], &[u16]), height: usize, are_doubles: bool) -> Narrowed = narrow
);

#[inline(always)]
fn narrow<S: Simd>(
    simd: S,
    (rows, masks): (&mut [Row], &[u16]),
    height: usize,
    are_doubles: bool,
) -> Narrowed {
    let (mut blocks, mut stride) = (Vec::with_capacity(rows.len() / height), 0);
    for (rows, masks) in rows.chunks_mut(height).zip(masks.chunks(height)) {
        let mut block = Block { start: stride as u32, ..Block::default() };
        let first = masks.iter().position(|&mask| mask != 0).unwrap_or(0);
        for places in 0..if are_doubles { POWERS.len() } else { 0 } {
            if rounded_lanes(simd, (&rows[first..=first], &masks[first..]), places).is_some()
                && let Some(rounded) = rounded_lanes(simd, (rows, masks), places)
            {
                (block.places, block.rounded) = (Some(places as u8), rounded);
                for row in &mut *rows {
                    *row = simd.store(digits(simd, row, places)[0]);
                }
                break;
            }
        }
        take_off_floors(simd, (rows, masks), &mut block);
        stride += usize::from(block.width);
        blocks.push(block);
    }
    let mut planes = vec![[0; LANES]; stride * height];
    for (block, rows) in blocks.iter().zip(rows.chunks(height)) {
        for (plane, byte) in block.planes().zip(block.skipped..) {
            for (at, row) in rows.iter().enumerate() {
                let mut own = [0; LANES];
                for (own, above) in own.iter_mut().zip(&row.0) {
                    *own = (above >> (8 * byte)) as u8;
                }
                planes[at * stride + plane] = own;
            }
        }
    }
    Narrowed { blocks: blocks.into(), planes: planes.into(), stride }
}

#[inline(always)]
fn powers<S: Simd>(simd: S, places: usize) -> [S::Wide; 3] {
    let [power, high, low] = POWERS[places];
    [simd.splat(power.to_bits()), simd.splat(high.to_bits()), simd.splat(low.to_bits())]
}

/// The only digits that might stand for each double, as integers and as doubles. The integer is far too large if
/// the double is, or is not finite.
#[inline(always)]
fn digits<S: Simd>(simd: S, row: &Row, places: usize) -> [S::Wide; 2] {
    let rounder = simd.splat(ROUNDER.to_bits());
    let scaled = simd.add(simd.mul(simd.load(row), powers(simd, places)[0]), rounder);
    [simd.plus(scaled, simd.splat(ROUNDER.to_bits().wrapping_neg())), simd.sub(scaled, rounder)]
}

#[inline(always)]
fn not_zero<S: Simd>(simd: S, bits: S::Wide) -> u16 {
    simd.above(bits, simd.splat(0)) | simd.above(simd.splat(0), bits)
}

/// If each lane has decimals of so many places, or those rounded to floats: the lanes of the second kind.
#[inline(always)]
fn rounded_lanes<S: Simd>(simd: S, (rows, masks): (&[Row], &[u16]), places: usize) -> Option<u16> {
    let [mut misfits, mut rounded_misfits, mut sizes] = [simd.splat(0); 3];
    for (row, &mask) in rows.iter().zip(masks) {
        let numbers = simd.keep(mask, simd.load(row));
        let [integers, wholes] = digits(simd, &simd.store(numbers), places);
        let back = simd.over_power(wholes, powers(simd, places));
        misfits = simd.or(misfits, simd.xor(back, numbers));
        rounded_misfits = simd.or(rounded_misfits, simd.xor(simd.through_single(back), numbers));
        sizes = simd.or(sizes, simd.xor(integers, simd.signs(integers)));
    }
    let too_large = not_zero(simd, simd.and(sizes, simd.splat(MAX_DIGITS.wrapping_neg())));
    let rounded = not_zero(simd, misfits);
    (too_large | rounded & not_zero(simd, rounded_misfits) == 0).then_some(rounded)
}

/// Finds the floors of some integers, leaves what each has above its own, and finds the planes that those need.
#[inline(always)]
fn take_off_floors<S: Simd>(simd: S, (rows, masks): (&mut [Row], &[u16]), block: &mut Block) {
    // The least are found as the greatest of their inverses.
    let ([mut inverses, mut greatest], ones) = ([simd.splat(i64::MIN as u64); 2], simd.splat(!0));
    for (row, &mask) in rows.iter().zip(masks) {
        inverses = simd.select(mask, simd.max(inverses, simd.xor(simd.load(row), ones)), inverses);
        greatest = simd.select(mask, simd.max(greatest, simd.load(row)), greatest);
    }
    let (least, greatest) = (!simd.greatest(inverses), simd.greatest(greatest));
    if least > greatest {
        return;
    }
    (block.least, block.most) = (least, least.unsigned_abs().max(greatest.unsigned_abs()));
    let (mut shifts, mut bits) = (simd.store(inverses), simd.splat(0));
    for (floor, shift) in block.floors.iter_mut().zip(&mut shifts.0) {
        let above = (!*shift).wrapping_sub(least as u64);
        *floor = if above < MAX_FLOOR { above as i32 } else { 0 };
        *shift = least.wrapping_add((*floor).into()).wrapping_neg() as u64;
    }
    for (row, &mask) in rows.iter_mut().zip(masks) {
        let above = simd.keep(mask, simd.plus(simd.load(row), simd.load(&shifts)));
        (*row, bits) = (simd.store(above), simd.or(bits, above));
    }
    let mut all = 0;
    for bits in simd.store(bits).0 {
        all |= bits;
    }
    if all != 0 {
        block.skipped = if block.places.is_none() { all.trailing_zeros() as u8 / 8 } else { 0 };
        block.width = all.ilog2() as u8 / 8 + 1 - block.skipped;
    }
}

kernel!(
    /// Fills `out` with the first of some rows of each of some blocks, then with the second of each, and so on.
    ///
    /// If all are known to be decimals, of which none is -0, it gives bounds on those that were kept and are not zero.
    pub fn widen(of: &Narrowed, blocks: Range<usize>, rows: Range<usize>, out: &mut [Row]) -> Option<Magnitudes> = widen
);

#[inline(always)]
fn widen<S: Simd>(
    simd: S,
    of: &Narrowed,
    blocks: Range<usize>,
    rows: Range<usize>,
    out: &mut [Row],
) -> Option<Magnitudes> {
    let (count, mut magnitudes) = (blocks.len(), Some(Magnitudes::NONE));
    for (at, block) in of.blocks[blocks].iter().enumerate() {
        let from = (&of.planes[rows.start * of.stride..], of.stride, rows.len());
        let to = (&mut out[at..], count);
        match (block.places.is_some(), block.width) {
            (true, 0) => widen_near::<S, 0>(simd, block, from, to),
            (true, 1) => widen_near::<S, 1>(simd, block, from, to),
            (true, 2) => widen_near::<S, 2>(simd, block, from, to),
            (true, NEAR_PLANES) => widen_near::<S, 3>(simd, block, from, to),
            _ => widen_far(simd, block, from, to),
        }
        magnitudes = magnitudes.zip(block.places).map(|(all, places)| {
            let unit = POWERS[usize::from(places)][1];
            all.with(Magnitudes::of_decimals(unit, block.most as f64 * unit))
        });
    }
    magnitudes
}

/// The planes from some row on, how many each row has, and how many rows are wanted.
type From<'a> = (&'a [Plane], usize, usize);
/// Rows to fill, and how far apart they are.
type To<'a> = (&'a mut [Row], usize);

#[inline(always)]
fn decimals<S: Simd>(simd: S, wholes: S::Wide, powers: [S::Wide; 3], rounded: u16) -> Row {
    let numbers = simd.over_power(wholes, powers);
    match rounded {
        0 => simd.store(numbers),
        _ => simd.store(simd.select(rounded, simd.through_single(numbers), numbers)),
    }
}

#[inline(always)]
fn widen_near<S: Simd, const WIDTH: usize>(
    simd: S,
    block: &Block,
    (planes, stride, rows): From,
    (out, step): To,
) {
    let (floors, least) = (simd.load32(&block.floors), simd.splat((block.least as f64).to_bits()));
    let (powers, rounded) = (powers(simd, block.places.unwrap_or(0).into()), block.rounded);
    let mut start = block.start as usize;
    for row in 0..rows {
        let mut integers = floors;
        for (byte, plane) in planes[start..start + WIDTH].iter().enumerate() {
            let shifted = simd.left32(simd.bytes(plane), simd.splat32(8 * byte as i32));
            integers = simd.plus32(integers, shifted);
        }
        out[row * step] = decimals(simd, simd.add(simd.doubles(integers), least), powers, rounded);
        start += stride;
    }
}

#[inline(always)]
fn widen_far<S: Simd>(simd: S, block: &Block, (planes, stride, rows): From, (out, step): To) {
    let floors =
        simd.plus(simd.extended(simd.load32(&block.floors)), simd.splat(block.least as u64));
    let rounder = simd.splat(ROUNDER.to_bits());
    for row in 0..rows {
        let mut above = Row::default();
        for (plane, byte) in planes[row * stride..][block.planes()].iter().zip(block.skipped..) {
            for (above, &own) in above.0.iter_mut().zip(plane) {
                *above |= u64::from(own) << (8 * byte);
            }
        }
        let integers = simd.plus(floors, simd.load(&above));
        out[row * step] = match block.places {
            None => simd.store(integers),
            Some(places) => {
                let wholes = simd.sub(simd.plus(integers, rounder), rounder);
                decimals(simd, wholes, powers(simd, places.into()), block.rounded)
            }
        };
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::lanes::{Isa, lanes_in};

    #[test]
    fn numbers_come_back_bit_for_bit_from_as_few_bytes_as_they_need() {
        let doubles = |values: [f64; 4]| (values.map(f64::to_bits), true);
        let integers = |values: [i64; 4]| (values.map(i64::cast_unsigned), false);
        // Even lanes have the first two by turns, and odd lanes the others.
        for ((some, are_doubles), width) in [
            (doubles([7.5, 7.5, 1.0, 1.0]), 0),
            (doubles([20.1, -5.4, 70_000.0, 70_000.1]), 1),
            (doubles([2_999.9, 0.1, 0.3f32.into(), 2.7f32.into()]), 2),
            (doubles([1.234_567_9e-20f32, 1.3e-20, 1.1e-20, 1e-20].map(f64::from)), 4),
            (doubles([0.1, -0.0, 1e300, f64::NEG_INFINITY]), 8),
            (doubles([0.1, 0.1f32.into(), 0.0, 0.1]), 8),
            (doubles([1.1, -f64::NAN, 2.0, 3.0]), 8),
            (integers([-70_000, -5_000, 1 << 29, 1 << 29]), 2),
            (integers([i64::MIN, i64::MAX, 0, 1]), 8),
        ] {
            for isa in Isa::all() {
                let row =
                    |row: usize| Row(std::array::from_fn(|lane| some[lane % 2 * 2 + row % 2]));
                let (mut rows, mut out) = (Vec::from_iter((0..10).map(row)), [Row::default(); 4]);
                rows[0].0[5] = 0x7123_4567_89ab_cdef;
                let masks = Vec::from_iter([!(1 << 5)].into_iter().chain([!0; 9]));
                let mut narrowed = isa.narrow((&mut rows.clone(), &masks), 5, are_doubles);
                assert_eq!(narrowed.planes.len(), width * 10, "{some:x?}");
                assert_eq!(narrowed.set([0, 0, 0], 1e200f64.to_bits()), width == 8);
                assert!(narrowed.set([1, 1, 3], some[3]));
                rows[6].0[3] = some[3];
                isa.widen(&narrowed, 0..2, 1..3, &mut out);
                assert_eq!(out, [1, 6, 2, 7].map(|at| rows[at]));
            }
        }
    }

    #[test]
    fn any_blocks_come_back_within_their_magnitudes_whatever_has_been_set() {
        let rng = &mut StdRng::seed_from_u64(1);
        for _ in 0..3_000 {
            let (count, height) = (rng.random_range(1..4), rng.random_range(1..6));
            let kinds = [(); 3]
                .map(|()| (rng.random_range(0..53), rng.random_range(0..11), rng.random::<u16>()));
            let number = |rng: &mut StdRng, block: usize, lane: usize| {
                let (bits, places, rounded) = kinds[block];
                let decimal =
                    rng.random_range(-(1i64 << bits)..1 << bits) as f64 / 10f64.powi(places);
                match rng.random_range(0..1_000) {
                    0 => *[f64::NAN, -f64::NAN, -0.0, f64::INFINITY, -1e300, -2.0 * ROUNDER]
                        .choose(rng)
                        .unwrap(),
                    _ if rounded % 2 == 0 && rounded >> lane & 1 == 1 => (decimal as f32).into(),
                    _ => decimal,
                }
                .to_bits()
            };
            let row = |at| Row(std::array::from_fn(|lane| number(rng, at / height, lane)));
            let rows = Vec::from_iter((0..count * height).map(row));
            let masks =
                Vec::from_iter(rows.iter().map(|_| *[0, !0, rng.random()].choose(rng).unwrap()));
            for isa in Isa::all() {
                let (mut rows, mut out) = (rows.clone(), rows.clone());
                let mut narrowed = isa.narrow((&mut out, &masks), height, rng.random_bool(0.9));
                let (at, lane) = (rng.random_range(0..rows.len()), rng.random_range(0..LANES));
                let new = number(rng, at / height, lane);
                if narrowed.set([at / height, at % height, lane], new) {
                    rows[at].0[lane] = new;
                }
                let magnitudes = isa.widen(&narrowed, 0..count, 0..height, &mut out);
                for (at, lane) in
                    (0..rows.len()).flat_map(|at| lanes_in(masks[at]).map(move |lane| (at, lane)))
                {
                    assert_eq!(out[at % height * count + at / height].0[lane], rows[at].0[lane]);
                    let size = f64::from_bits(rows[at].0[lane]).abs();
                    assert!(
                        rows[at].0[lane] == 0
                            || magnitudes.is_none_or(|it| it.least <= size && size <= it.most)
                    );
                }
            }
        }
    }
}

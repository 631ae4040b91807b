//! Reading [pages](super).

use std::ops::Range;

use trefoil_model::ColumnType;

use super::{
    Excerpt, Form, HAS_TWO_PLANES, HEADER_BYTES, PAGE_ROWS, PLANE_HEADER_BYTES, Page, SINGLE_BITS,
    magnitudes, powers,
};
use crate::lanes::digits::MAX_DIGITS;
use crate::lanes::simd::Simd;
use crate::lanes::{DigitRow, DigitScale, LANES, Magnitudes, Row};
use crate::scale::ROUNDER;

/// Vectors read up to so many bytes beyond a page, which has at most so many itself.
const SLACK: usize = 8 * LANES;
const MAX_BYTES: usize = 4352;

/// Reads the rows of one plane in turn.
pub(super) struct Plane<'a, S: Simd> {
    words: &'a [u8],
    /// The bytes of one word of all the lanes.
    stride: usize,
    width: usize,
    floors: S::Narrow,
    field: S::Narrow,
    /// The first bit of the next row's fields.
    bit: usize,
}

impl<'a, S: Simd> Plane<'a, S> {
    /// The plane at the start of `bytes`, from a row on.
    #[inline(always)]
    pub fn new(simd: S, bytes: &'a [u8], lanes: usize, row: usize) -> Self {
        let (head, rest) = bytes.split_first_chunk::<PLANE_HEADER_BYTES>().expect("it was parsed");
        let [width, floor_bytes, least @ ..] = *head;
        let own: &[u8; 4 * LANES] = rest.first_chunk().expect("slack follows");
        let floors = match floor_bytes {
            0 => simd.splat32(0),
            1 => simd.bytes(own.first_chunk().expect("it is that long")),
            2 => {
                let mut floors = [0; LANES];
                for (floor, &bytes) in floors.iter_mut().zip(own.as_chunks().0) {
                    *floor = u16::from_le_bytes(bytes).into();
                }
                simd.load32(&floors)
            }
            _ => simd.words(own),
        };
        let width = usize::from(width);
        Self {
            words: &rest[lanes * usize::from(floor_bytes)..],
            stride: 4 * lanes,
            width,
            floors: simd.plus32(floors, simd.splat32(i32::from_le_bytes(least))),
            field: simd.splat32(((1u64 << width) - 1) as i32),
            bit: row * width,
        }
    }

    #[inline(always)]
    pub fn next(&mut self, simd: S) -> S::Narrow {
        let shift = simd.splat32((self.bit % 32) as i32);
        let both = &self.words[self.bit / 32 * self.stride..][..8 * LANES];
        let lower = simd.words(both.first_chunk().expect("it is that long"));
        let upper = both[self.stride.min(4 * LANES)..].first_chunk().expect("it is that long");
        let fields = simd.and32(simd.funnel32(lower, simd.words(upper), shift), self.field);
        self.bit += self.width;
        simd.plus32(fields, self.floors)
    }

    /// Reads all the rows of a whole page, whose fields have this width. Each row then takes a shift by a constant.
    #[inline(always)]
    fn read_all<const WIDTH: usize>(&self, simd: S, out: &mut [DigitRow; PAGE_ROWS]) {
        let mut words = [simd.splat32(0); WIDTH];
        for (at, word) in words.iter_mut().enumerate() {
            *word =
                simd.words(self.words[at * self.stride..].first_chunk().expect("slack follows"));
        }
        macro_rules! rows {
            ($($row:literal)*) => {$({
                let (word, bit) = ($row * WIDTH / 32, $row * WIDTH % 32);
                let (lower, by) = (words[word], simd.splat32(bit as i32));
                let fields = match bit + WIDTH > 32 {
                    true => simd.funnel32(lower, words[(word + 1) % WIDTH], by),
                    false => simd.right32(lower, by),
                };
                out[$row].0 = simd.store32(simd.plus32(simd.and32(fields, self.field), self.floors));
            })*};
        }
        #[allow(clippy::erasing_op, clippy::identity_op, clippy::modulo_one)]
        {
            rows!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31);
        }
    }

    /// About the magnitudes of the floors of the first so many lanes.
    #[inline(always)]
    fn sizes(&self, simd: S, lanes: usize) -> S::Narrow {
        let sizes = simd.xor32(self.floors, simd.right32(self.floors, simd.splat32(31)));
        simd.keep32(super::full_mask(lanes), sizes)
    }
}

/// No integer of a plane is greater in magnitude, given its [sizes](Plane::sizes) and its width.
#[inline(always)]
fn most<S: Simd>(simd: S, sizes: S::Narrow, width: usize) -> u64 {
    simd.store32(sizes).into_iter().fold(0, i32::max) as u64 + (1 << width)
}

impl Page<'_> {
    /// Its bytes with slack after them, which may take a copy.
    #[inline(always)]
    pub(super) fn padded<'a>(&'a self, copy: &'a mut Vec<u8>) -> &'a [u8] {
        if self.bytes.len() >= self.len + SLACK {
            return self.bytes;
        }
        debug_assert!(self.len <= MAX_BYTES);
        copy.clear();
        copy.reserve_exact(self.len + SLACK);
        copy.extend_from_slice(&self.bytes[..self.len]);
        copy.resize(self.len + SLACK, 0);
        copy
    }
}

kernel!(
    /// Gives a strip's rows and masks those of some excerpts, each a `step` apart: doubles for floats, and otherwise
    /// integers. A lane that a row lacks has anything. It gives nothing if a page is malformed.
    ///
    /// If all are known to be decimals, of which none is -0, it gives bounds on those that are not zero.
    pub fn unpack_numbers(excerpts: &[Excerpt], step: usize, out: (&mut [Row], &mut [u16])) -> Option<Option<Magnitudes>> = unpack_excerpts
);

#[inline(always)]
fn unpack_excerpts<S: Simd>(
    simd: S,
    excerpts: &[Excerpt],
    step: usize,
    (out, masks): (&mut [Row], &mut [u16]),
) -> Option<Option<Magnitudes>> {
    let mut all = Some(Magnitudes::NONE);
    for excerpt in excerpts {
        let page = excerpt.open(masks, step)?;
        let own = unpack_numbers(simd, &page, excerpt.rows.clone(), &mut out[excerpt.at..], step);
        all = all.zip(own).map(|(all, own)| all.with(own));
    }
    Some(all)
}

#[inline(always)]
fn unpack_numbers<S: Simd>(
    simd: S,
    page: &Page,
    rows: Range<usize>,
    out: &mut [Row],
    step: usize,
) -> Option<Magnitudes> {
    assert!(rows.end <= page.rows, "the page has those rows");
    let mut copy = Vec::new();
    let (bytes, count) = (page.padded(&mut copy), rows.len());
    let mut lower = Plane::new(simd, &bytes[page.lower..], page.lanes, rows.start);
    if let Some(upper) = page.upper {
        let upper = Plane::new(simd, &bytes[upper..], page.lanes, rows.start);
        unpack_far(simd, page.form, [lower, upper], count, (out, step));
        return None;
    }
    let Form::Decimals { places, rounded } = page.form else {
        for at in 0..count {
            let integers = lower.next(simd);
            out[at * step] = simd.store(match page.form {
                Form::SingleBits => simd.singles(integers),
                _ => simd.extended(integers),
            });
        }
        return None;
    };
    let powers = powers(simd, places);
    if places == 0 && rounded == 0 {
        for at in 0..count {
            out[at * step] = simd.store(simd.doubles(lower.next(simd)));
        }
    } else {
        for at in 0..count {
            let wholes = simd.doubles(lower.next(simd));
            out[at * step] = simd.store(decimals(simd, wholes, powers, rounded));
        }
    }
    Some(magnitudes(places, most(simd, lower.sizes(simd, page.lanes), lower.width) as f64))
}

#[inline(always)]
pub(super) fn decimals<S: Simd>(
    simd: S,
    wholes: S::Wide,
    powers: [S::Wide; 3],
    rounded: u16,
) -> S::Wide {
    let numbers = simd.over_power(wholes, powers);
    match rounded {
        0 => numbers,
        u16::MAX => simd.through_single(numbers),
        _ => simd.select(rounded, simd.through_single(numbers), numbers),
    }
}

#[inline(always)]
fn unpack_far<S: Simd>(
    simd: S,
    form: Form,
    [mut lower, mut upper]: [Plane<S>; 2],
    count: usize,
    (out, step): (&mut [Row], usize),
) {
    let rounder = simd.splat(ROUNDER.to_bits());
    for at in 0..count {
        let mut numbers = simd.joined(lower.next(simd), upper.next(simd));
        if let Form::Decimals { places, rounded } = form {
            let wholes = simd.sub(simd.plus(numbers, rounder), rounder);
            numbers = decimals(simd, wholes, powers(simd, places), rounded);
        }
        out[at * step] = simd.store(numbers);
    }
}

kernel!(
    /// The same as [`unpack_numbers`](Self::unpack_numbers), if all the pages have decimals of one scale and few digits. It
    /// then gives that scale, and a bound on their magnitudes. With a step of one, the excerpts come in the order of their
    /// rows, and any row that is in none has anything.
    pub fn unpack_digits(excerpts: &[Excerpt], step: usize, out: (&mut [DigitRow], &mut [u16])) -> Option<(DigitScale, u32)> = unpack_digits
);

#[inline(always)]
fn unpack_digits<S: Simd>(
    simd: S,
    excerpts: &[Excerpt],
    step: usize,
    (out, masks): (&mut [DigitRow], &mut [u16]),
) -> Option<(DigitScale, u32)> {
    // Looking at all the headers first also has their misses of the cache overlap.
    let (scale, mut are_alike) = (scale_of(excerpts.first()?.bytes)?, true);
    for excerpt in excerpts {
        are_alike &= scale_of(excerpt.bytes) == Some(scale);
    }
    are_alike.then_some(())?;
    let (mut sizes, mut widest, mut copy) = (simd.splat32(0), 0, Vec::new());
    for excerpt @ Excerpt { rows, .. } in excerpts {
        let (page, out) = (excerpt.open(masks, step)?, &mut out[excerpt.at..]);
        let bytes = &page.padded(&mut copy)[page.lower..];
        let mut plane = Plane::new(simd, bytes, page.lanes, rows.start);
        (sizes, widest) =
            (simd.max32(sizes, plane.sizes(simd, page.lanes)), plane.width.max(widest));
        let is_whole = (rows.start, step) == (0, 1)
            && rows.end >= PAGE_ROWS / 2
            && plane.words.len() >= plane.width * plane.stride + 4 * LANES;
        macro_rules! by_width {
            ($($width:literal)*) => {
                match (plane.width, out.first_chunk_mut().filter(|_| is_whole)) {
                    (0, Some(out)) => *out = [DigitRow(simd.store32(plane.floors)); PAGE_ROWS],
                    $(($width, Some(out)) => plane.read_all::<$width>(simd, out),)*
                    _ => {
                        for at in 0..rows.len() {
                            out[at * step].0 = simd.store32(plane.next(simd));
                        }
                    }
                }
            };
        }
        by_width!(1 2 3 4 5 6 7 8 9 10 11 12 13 14);
    }
    let most = most(simd, sizes, widest);
    (most <= MAX_DIGITS.into()).then_some((scale, most as u32))
}

/// That of the page at the start of some bytes, if it has decimals in a single plane.
#[inline(always)]
fn scale_of(bytes: &[u8]) -> Option<DigitScale> {
    let &[_, _, places, flags, low, high] = bytes.first_chunk::<HEADER_BYTES>()?;
    let rounded = if places == 0 { 0 } else { u16::from_le_bytes([low, high]) };
    (places < SINGLE_BITS && flags & HAS_TWO_PLANES == 0).then_some(DigitScale { places, rounded })
}

kernel!(
    /// Fills the start of `out` with some rows of a page, as the very cells that were packed with this type.
    pub fn unpack_cells(page: &Page, ty: ColumnType, rows: Range<usize>, out: &mut [Row]) = unpack_cells
);

#[inline(always)]
fn unpack_cells<S: Simd>(
    simd: S,
    page: &Page,
    ty: ColumnType,
    rows: Range<usize>,
    out: &mut [Row],
) {
    let (is_single, out) = (ty == ColumnType::Float32, &mut out[..rows.len()]);
    // A NaN keeps its bits only if it is never made a double.
    let has_bits = is_single && page.form == Form::SingleBits;
    let page = Page { form: if has_bits { Form::Bits } else { page.form }, ..*page };
    unpack_numbers(simd, &page, rows, out, 1);
    for row in out.iter_mut().take_while(|_| is_single) {
        let all = simd.load(row);
        let bits = if has_bits { simd.lower(all) } else { simd.to_singles(all) };
        *row = simd.store(simd.joined(bits, simd.splat32(0)));
    }
}

kernel!(
    /// For each lane of a page, a bit for each row in which it has a cell.
    pub fn rows_of_lanes(page: &Page) -> [u32; LANES] = rows_of_lanes
);

#[inline(always)]
fn rows_of_lanes<S: Simd>(simd: S, page: &Page) -> [u32; LANES] {
    let (mut masks, mut all) = ([0; PAGE_ROWS], simd.splat32(0));
    page.masks(0..page.rows, u16::MAX, &mut masks, 1);
    for (row, &mask) in masks.iter().enumerate() {
        all = simd.or32(all, simd.keep32(mask, simd.splat32(1 << row)));
    }
    simd.store32(all).map(i32::cast_unsigned)
}

//! Pages: some rows of 16 lanes, stored so that vectors read any row without those before it.
//!
//! Each cell has an integer, which is its digits or else its bits. A *plane* keeps 32 bits of each integer, as what
//! that has above the *floor* of its lane, in fields of one width. Most pages have a single plane.
//!
//! ```text
//! page  = rows | lanes | form | flags | rounded lanes (2) | a mask for each row (2), unless all are full | plane ...
//! plane = width | bytes of a floor | least (4) | each lane's floor above the least | words
//! ```
//!
//! A lane's fields lie end to end in words of 32 bits. The first word of every lane comes first, then the second.

mod pack;
#[cfg(test)]
mod tests;
mod unpack;

use std::ops::Range;

use super::decode::POWERS;
use super::simd::Simd;
use super::{LANES, Magnitudes};

/// The most rows in a page.
pub const PAGE_ROWS: usize = 32;

const HEADER_BYTES: usize = 6;
const PLANE_HEADER_BYTES: usize = 6;
const HAS_MASKS: u8 = 1;
const HAS_TWO_PLANES: u8 = 2;
/// The forms before these are decimals of so many places.
const SINGLE_BITS: u8 = POWERS.len() as u8;
const BITS: u8 = SINGLE_BITS + 1;

/// What the integers of a page stand for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Form {
    /// In the `rounded` lanes they went through a float.
    Decimals {
        places: u8,
        rounded: u16,
    },
    SingleBits,
    Bits,
}

/// A page as it is stored.
#[derive(Clone, Copy)]
pub struct Page<'a> {
    /// They may go on beyond its own.
    bytes: &'a [u8],
    len: usize,
    rows: usize,
    lanes: usize,
    form: Form,
    has_masks: bool,
    /// Where the plane of the lower bits begins, and any plane of the upper ones. Without that, an integer has the sign
    /// of its lower bits.
    lower: usize,
    upper: Option<usize>,
}

/// Some rows of a page, on their way into a longer strip.
#[derive(Clone)]
pub struct Excerpt<'a> {
    /// They begin with the page.
    pub bytes: &'a [u8],
    #[allow(missing_docs)]
    pub rows: Range<usize>,
    /// The others are left out of its masks.
    pub lanes: u16,
    /// The strip's row that takes the first of them.
    pub at: usize,
}

impl<'a> Excerpt<'a> {
    /// Gives its masks to the strip's rows, which are a `step` apart. Then gives its page, unless that is malformed or too short.
    #[inline(always)]
    pub fn open(&self, masks: &mut [u16], step: usize) -> Option<Page<'a>> {
        let page = Page::parse(self.bytes).filter(|it| self.rows.end <= it.rows)?;
        page.masks(self.rows.clone(), self.lanes, &mut masks[self.at..], step);
        Some(page)
    }
}

impl<'a> Page<'a> {
    /// The page at the start of some bytes, unless it is malformed. It is quicker to read if 128 more bytes follow.
    #[inline(always)]
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let &[rows, lanes, form, flags, low, high] = bytes.first_chunk::<HEADER_BYTES>()?;
        let (rows, lanes, has_masks) = (rows.into(), lanes.into(), flags & HAS_MASKS != 0);
        ((1..=PAGE_ROWS).contains(&rows) && lanes <= LANES).then_some(())?;
        let form = match form {
            ..SINGLE_BITS => {
                Form::Decimals { places: form, rounded: u16::from_le_bytes([low, high]) }
            }
            SINGLE_BITS => Form::SingleBits,
            BITS => Form::Bits,
            _ => return None,
        };
        let end_of_plane = |start: usize| {
            let &[width, floor_bytes] = bytes.get(start..)?.first_chunk()?;
            let words = (rows * usize::from(width)).div_ceil(32);
            (width <= 32 && matches!(floor_bytes, 0 | 1 | 2 | 4)).then_some(
                start + PLANE_HEADER_BYTES + lanes * (usize::from(floor_bytes) + 4 * words),
            )
        };
        let lower = HEADER_BYTES + if has_masks { 2 * rows } else { 0 };
        let (mut len, mut upper) = (end_of_plane(lower)?, None);
        if flags & HAS_TWO_PLANES != 0 {
            (len, upper) = (end_of_plane(len)?, Some(len));
        }
        (len <= bytes.len()).then_some(Self {
            bytes,
            len,
            rows,
            lanes,
            form,
            has_masks,
            lower,
            upper,
        })
    }

    /// The bytes that it takes.
    #[inline]
    #[allow(clippy::len_without_is_empty)]
    pub fn len(&self) -> usize {
        self.len
    }

    #[allow(missing_docs)]
    #[inline]
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// The lanes that have a cell in a row.
    #[inline]
    pub fn mask(&self, row: usize) -> u16 {
        let mut mask = [0];
        self.masks(row..row + 1, u16::MAX, &mut mask, 1);
        mask[0]
    }

    /// Puts those of some rows, as far as they are among some `lanes`, into `out`, a `step` apart.
    #[inline(always)]
    pub fn masks(&self, rows: Range<usize>, lanes: u16, out: &mut [u16], step: usize) {
        assert!(rows.end <= self.rows, "the page has those rows");
        if !self.has_masks {
            return (0..rows.len()).for_each(|at| out[at * step] = full_mask(self.lanes) & lanes);
        }
        let own = self.bytes[HEADER_BYTES..][2 * rows.start..2 * rows.end].as_chunks().0;
        if step == 1 {
            let pairs = out[..own.len()].iter_mut().zip(own);
            pairs.for_each(|(mask, &bytes)| *mask = u16::from_le_bytes(bytes) & lanes);
        } else {
            own.iter()
                .enumerate()
                .for_each(|(at, &it)| out[at * step] = u16::from_le_bytes(it) & lanes);
        }
    }
}

#[inline(always)]
fn full_mask(lanes: usize) -> u16 {
    ((1u32 << lanes) - 1) as u16
}

/// Bounds on decimals of so many places, whose digits are at most `most` in magnitude.
#[inline(always)]
fn magnitudes(places: u8, most: f64) -> Magnitudes {
    let unit = POWERS[usize::from(places)][1];
    Magnitudes::of_decimals(unit, most * unit)
}

#[inline(always)]
fn powers<S: Simd>(simd: S, places: u8) -> [S::Wide; 3] {
    let [power, high, low] = POWERS[usize::from(places)];
    [simd.splat(power.to_bits()), simd.splat(high.to_bits()), simd.splat(low.to_bits())]
}

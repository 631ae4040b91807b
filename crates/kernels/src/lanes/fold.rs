//! Counts, exact sums and extremes of parts of some rows, and tests of their values.
//!
//! A double is summed exactly by adding it to a large constant, which rounds it to a fixed grid. What was
//! rounded off is added to a smaller constant in the same way. If nothing is left of any value after the
//! last, then each total less its constant is exact, and so is the sum of that over the lanes.

use std::ops::Range;

use trefoil_exact::rank;

use super::simd::Simd;
use super::{LANES, Row};

/// The doubles that make up a sum of values, and a sum of their squares.
pub const SUM_PARTS: usize = 2;
#[allow(missing_docs)]
pub const SQUARE_PARTS: usize = 4;
/// Magnitudes are taken to lie within this factor of one, so that squares and grids are ordinary doubles.
const RANGE: f64 = 1e90;

/// Some lanes of neighbouring rows.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct Band {
    pub rows: Range<u32>,
    pub lanes: u16,
}

/// The parts of some rows that each get a result: each set of lanes, in each band.
#[derive(Clone, Copy)]
pub struct Portions<'a> {
    /// For each row, the lanes that count at all.
    pub masks: &'a [u16],
    #[allow(missing_docs)]
    pub bands: &'a [Band],
    /// Without any, each of the 16 lanes is a set.
    pub sets: Option<&'a [u16]>,
}

impl Portions<'_> {
    /// The results in each band.
    #[inline]
    pub fn width(&self) -> usize {
        self.sets.map_or(LANES, <[_]>::len)
    }
}

/// How numbers become the integers by which they are compared.
#[derive(Clone, Copy)]
pub struct Order {
    /// The bits that are inverted in a negative number, and what is then added.
    of_negative: u64,
    offset: u64,
}

impl Order {
    /// Doubles by their [`rank`], or else integers as they are.
    #[inline]
    pub fn new(is_of_doubles: bool) -> Self {
        match is_of_doubles {
            true => Self { of_negative: i64::MAX as u64, offset: rank(0.0) as u64 },
            false => Self { of_negative: 0, offset: 0 },
        }
    }

    #[inline(always)]
    pub(super) fn keys<S: Simd>(self, simd: S, row: &Row) -> S::Wide {
        let numbers = simd.load(row);
        let flips = simd.and(simd.signs(numbers), simd.splat(self.of_negative));
        simd.plus(simd.xor(numbers, flips), simd.splat(self.offset))
    }
}

kernel!(
    /// Leaves in `masks` only the lanes whose keys are in one of some ranges, ends included.
    pub fn keep_within(order: Order, ranges: &[[i64; 2]], rows: &[Row], masks: &mut [u16]) = keep_within
);

#[inline(always)]
fn keep_within<S: Simd>(
    simd: S,
    order: Order,
    ranges: &[[i64; 2]],
    rows: &[Row],
    masks: &mut [u16],
) {
    for (row, mask) in rows.iter().zip(masks) {
        let (keys, mut outside) = (order.keys(simd, row), u16::MAX);
        for &[least, greatest] in ranges {
            outside &= simd.above(simd.splat(least as u64), keys)
                | simd.above(keys, simd.splat(greatest as u64));
        }
        *mask &= !outside;
    }
}

/// Appends the sum of each set's lanes.
#[inline(always)]
fn push_totals<S: Simd>(simd: S, lanes: S::Wide, sets: Option<&[u16]>, out: &mut Vec<f64>) {
    let Some(sets) = sets else {
        return out.extend_from_slice(&simd.store(lanes).0.map(f64::from_bits));
    };
    for &set in sets {
        out.push(simd.total(simd.select(set, lanes, simd.splat(0))));
    }
}

kernel!(
    /// Replaces `out` by how many values each portion has.
    pub fn count(portions: Portions, out: &mut Vec<u32>) = count
);

#[inline(always)]
fn count<S: Simd>(simd: S, portions: Portions, out: &mut Vec<u32>) {
    out.clear();
    for band in portions.bands {
        let masks = &portions.masks[band.rows.start as usize..band.rows.end as usize];
        if let Some(sets) = portions.sets {
            for set in sets {
                let mut count = 0;
                for mask in masks {
                    count += (mask & band.lanes & set).count_ones();
                }
                out.push(count);
            }
            continue;
        }
        let (one, mut counts) = (simd.splat(1), simd.splat(0));
        for mask in masks {
            counts = simd.select(mask & band.lanes, simd.plus(counts, one), counts);
        }
        out.extend_from_slice(&simd.store(counts).0.map(|count| count as u32));
    }
}

kernel!(
    /// Replaces `out` by the greatest key of each portion, after its bits in `flip` have been inverted. That of
    /// no values is the least integer.
    pub fn greatest(order: Order, flip: i64, rows: &[Row], portions: Portions, out: &mut Vec<i64>) = greatest
);

#[inline(always)]
fn greatest<S: Simd>(
    simd: S,
    order: Order,
    flip: i64,
    rows: &[Row],
    portions: Portions,
    out: &mut Vec<i64>,
) {
    let (none, flip) = (simd.splat(i64::MIN as u64), simd.splat(flip as u64));
    out.clear();
    for band in portions.bands {
        let (some, mut best) = (band.rows.start as usize..band.rows.end as usize, none);
        for (row, mask) in rows[some.clone()].iter().zip(&portions.masks[some]) {
            let keys = simd.xor(order.keys(simd, row), flip);
            best = simd.select(mask & band.lanes, simd.max(best, keys), best);
        }
        match portions.sets {
            None => out.extend_from_slice(&simd.store(best).0.map(u64::cast_signed)),
            Some(sets) => {
                for &set in sets {
                    out.push(simd.greatest(simd.select(set, best, none)));
                }
            }
        }
    }
}

kernel!(
    /// Replaces `out` by doubles that add up to exactly the sum of each portion: for each band, the first of
    /// [`SUM_PARTS`] for each set, and then the next. It is false if the values are not all finite, or their
    /// magnitudes are too far apart.
    pub fn sum(rows: &[Row], portions: Portions, out: &mut Vec<f64>) -> bool = sum::<_, SUM_PARTS, false>
);

kernel!(
    /// The same for their squares, in [`SQUARE_PARTS`]. It is only exact for values that have a [sum](Self::sum).
    pub fn sum_squares(rows: &[Row], portions: Portions, out: &mut Vec<f64>) -> bool
        = sum::<_, SQUARE_PARTS, true>
);

#[inline(always)]
fn sum<S: Simd, const PARTS: usize, const SQUARES: bool>(
    simd: S,
    rows: &[Row],
    portions: Portions,
    out: &mut Vec<f64>,
) -> bool {
    let (zero, magnitude) = (simd.splat(0), simd.splat(i64::MAX as u64));
    let mut largest = simd.splat((1.0 / RANGE).to_bits());
    for (row, &mask) in rows.iter().zip(portions.masks) {
        largest =
            simd.select(mask, simd.max(largest, simd.and(simd.load(row), magnitude)), largest);
    }
    let largest = simd.greatest(largest) as u64;
    if largest > RANGE.to_bits() {
        return false;
    }
    // Powers of two: above every term, and at least twice as many as there are of those in a portion.
    let ceiling = 2.0 * f64::from_bits(largest & f64::INFINITY.to_bits());
    let mut ceiling = if SQUARES { ceiling * ceiling } else { ceiling };
    let longest = portions.bands.iter().map(|band| band.rows.len()).fold(1, usize::max);
    let room = (2 * LANES * (1 + usize::from(SQUARES)) * longest.next_power_of_two()) as f64;
    let mut constants = [zero; PARTS];
    for constant in &mut constants {
        *constant = simd.splat((1.5 * room * ceiling).to_bits());
        ceiling *= room * f64::EPSILON / 2.0;
    }

    let mut left = zero;
    out.clear();
    for band in portions.bands {
        let (some, mut totals) = (band.rows.start as usize..band.rows.end as usize, constants);
        for (row, mask) in rows[some.clone()].iter().zip(&portions.masks[some]) {
            let mut terms = simd.select(mask & band.lanes, simd.load(row), zero);
            if SQUARES {
                let squares = simd.mul(terms, terms);
                let errors = simd.mul_add(terms, terms, simd.sub(zero, squares));
                (terms, left) = (squares, simd.or(left, add(simd, errors, &mut totals[1..])));
            }
            left = simd.or(left, add(simd, terms, &mut totals));
        }
        for (total, constant) in totals.into_iter().zip(constants) {
            push_totals(simd, simd.sub(total, constant), portions.sets, out);
        }
    }
    simd.above(simd.and(left, magnitude), zero) == 0
}

/// Adds as much of each term to each total in turn as its grid takes, and gives what is left.
#[inline(always)]
fn add<S: Simd>(simd: S, mut terms: S::Wide, totals: &mut [S::Wide]) -> S::Wide {
    for total in totals {
        let next = simd.add(*total, terms);
        (*total, terms) = (next, simd.sub(terms, simd.sub(next, *total)));
    }
    terms
}

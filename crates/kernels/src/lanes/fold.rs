//! Counts, extremes and sums of integers of parts of some rows, and tests of their values.
//!
//! Each lane of each band has a total of its own, to which any number of calls may add, as long as their bands
//! correspond. Totals that are empty are begun. Only at the end are they [reduced](super::Isa::reduce) across lanes.

use std::ops::Range;

use trefoil_exact::rank;

use super::simd::Simd;
use super::{LANES, Magnitudes, Row};

/// A sum of integers is that of their lower 32 bits, and that of the rest.
pub const INTEGER_PARTS: usize = 2;

/// Some lanes of neighbouring rows.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Band {
    pub rows: Range<u32>,
    pub lanes: u16,
}

impl Band {
    /// Its own of all the rows, each with the lanes that count there.
    #[inline(always)]
    pub(super) fn of<'a, T>(
        &self,
        rows: &'a [T],
        masks: &'a [u16],
    ) -> impl Iterator<Item = (&'a T, u16)> {
        let (own, lanes) = (self.rows.start as usize..self.rows.end as usize, self.lanes);
        rows[own.clone()].iter().zip(&masks[own]).map(move |(row, mask)| (row, mask & lanes))
    }
}

/// The parts of some rows that each get a total: each lane, in each band.
#[derive(Clone, Copy)]
pub struct Portions<'a> {
    /// For each row, the lanes that count at all.
    pub masks: &'a [u16],
    #[allow(missing_docs)]
    pub bands: &'a [Band],
    /// No band has more rows.
    pub longest: usize,
    /// Those of the values, if they are known.
    pub magnitudes: Option<Magnitudes>,
    /// Whether the values are known to be floats, whose squares a double holds.
    pub are_short: bool,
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

    /// The lanes whose keys lie outside a range that is not empty. Keys are turned so that it begins with the least.
    #[inline(always)]
    fn outside<S: Simd>(self, simd: S, row: &Row, [least, greatest]: [i64; 2]) -> u16 {
        let turn = i64::MIN.wrapping_sub(least);
        let turned = Self { offset: self.offset.wrapping_add_signed(turn), ..self };
        simd.above(turned.keys(simd, row), simd.splat(greatest.wrapping_add(turn) as u64))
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
    if let &[only] = ranges
        && only[0] <= only[1]
    {
        for (row, mask) in rows.iter().zip(masks) {
            *mask &= !order.outside(simd, row, only);
        }
        return;
    }
    for (row, mask) in rows.iter().zip(masks) {
        let mut outside = u16::MAX;
        for &range in ranges.iter().filter(|it| it[0] <= it[1]) {
            outside &= order.outside(simd, row, range);
        }
        *mask &= !outside;
    }
}

/// Fills totals up to so many rows, with one number.
#[inline(always)]
pub(super) fn begin(totals: &mut Vec<Row>, len: usize, number: u64) {
    totals.reserve(len - totals.len());
    while totals.len() < len {
        totals.push(Row([number; LANES]));
    }
}

kernel!(
    /// Adds how many values each portion has.
    pub fn count(portions: Portions, totals: &mut Vec<Row>) = count
);

#[inline(always)]
fn count<S: Simd>(simd: S, portions: Portions, totals: &mut Vec<Row>) {
    begin(totals, portions.bands.len(), 0);
    for (band, total) in portions.bands.iter().zip(totals) {
        let (one, mut counts) = (simd.splat32(1), simd.splat32(0));
        for mask in &portions.masks[band.rows.start as usize..band.rows.end as usize] {
            counts = simd.plus32(counts, simd.keep32(*mask, one));
        }
        let counts = simd.extended(simd.keep32(band.lanes, counts));
        *total = simd.store(simd.plus(simd.load(total), counts));
    }
}

kernel!(
    /// The same where all lanes will be added up. Each lane of the totals is then that of a whole band.
    pub fn count_together(portions: Portions, totals: &mut Vec<Row>) = count_together
);

#[inline(always)]
fn count_together<S: Simd>(_: S, portions: Portions, totals: &mut Vec<Row>) {
    begin(totals, portions.bands.len().div_ceil(LANES), 0);
    for (at, band) in portions.bands.iter().enumerate() {
        let (start, end) = (band.rows.start as usize, band.rows.end as usize);
        let word = |&[a, b, c, d]: &[u16; 4]| {
            u64::from(a) | u64::from(b) << 16 | u64::from(c) << 32 | u64::from(d) << 48
        };
        let (lanes, mut count) = (u64::from(band.lanes) * 0x0001_0001_0001_0001, 0);
        let total = &mut totals[at / LANES].0[at % LANES];
        if start + 1 == end {
            *total += u64::from((portions.masks[start] & band.lanes).count_ones());
            continue;
        }
        let (fours, rest) = portions.masks[start..end].as_chunks();
        for four in fours {
            count += (word(four) & lanes).count_ones();
        }
        count += match portions.masks[..end].last_chunk() {
            Some(last) => {
                (word(last) & lanes).unbounded_shr(64 - 16 * rest.len() as u32).count_ones()
            }
            None => rest.iter().map(|mask| (mask & band.lanes).count_ones()).sum(),
        };
        *total += u64::from(count);
    }
}

kernel!(
    /// Adds each portion's integers, in [`INTEGER_PARTS`] rows for each band.
    pub fn sum_integers(rows: &[Row], portions: Portions, totals: &mut Vec<Row>) = sum_integers
);

#[inline(always)]
fn sum_integers<S: Simd>(simd: S, rows: &[Row], portions: Portions, totals: &mut Vec<Row>) {
    begin(totals, INTEGER_PARTS * portions.bands.len(), 0);
    let (lower, rest) = (simd.splat(u32::MAX.into()), simd.splat(u64::MAX << 32));
    for (band, [lows, highs]) in portions.bands.iter().zip(totals.as_chunks_mut().0) {
        let (mut low, mut high) = (simd.load(lows), simd.load(highs));
        for (row, mask) in band.of(rows, portions.masks) {
            let terms = simd.keep(mask, simd.load(row));
            low = simd.plus(low, simd.and(terms, lower));
            high = simd.plus(high, simd.or(simd.upper(terms), simd.and(simd.signs(terms), rest)));
        }
        (*lows, *highs) = (simd.store(low), simd.store(high));
    }
}

kernel!(
    /// Takes in the greatest key of each portion, after its bits in `flip` have been inverted. That of
    /// no values is the least integer.
    pub fn greatest(order: Order, flip: i64, rows: &[Row], portions: Portions, totals: &mut Vec<Row>) = greatest
);

#[inline(always)]
fn greatest<S: Simd>(
    simd: S,
    order: Order,
    flip: i64,
    rows: &[Row],
    portions: Portions,
    totals: &mut Vec<Row>,
) {
    begin(totals, portions.bands.len(), i64::MIN as u64);
    for (band, total) in portions.bands.iter().zip(totals) {
        let mut best = simd.load(total);
        for (row, mask) in band.of(rows, portions.masks) {
            let keys = simd.xor(order.keys(simd, row), simd.splat(flip as u64));
            best = simd.select(mask, simd.max(best, keys), best);
        }
        *total = simd.store(best);
    }
}

kernel!(
    /// The same for doubles of which none is infinite, NaN or -0, where `flip` has all its bits set or none.
    pub fn greatest_number(flip: i64, rows: &[Row], portions: Portions, totals: &mut Vec<Row>) = greatest_number
);

#[inline(always)]
fn greatest_number<S: Simd>(
    simd: S,
    flip: i64,
    rows: &[Row],
    portions: Portions,
    totals: &mut Vec<Row>,
) {
    begin(totals, portions.bands.len(), i64::MIN as u64);
    let none = simd.splat(if flip == 0 { f64::NEG_INFINITY } else { f64::INFINITY }.to_bits());
    for (band, total) in portions.bands.iter().zip(totals) {
        let (mut best, mut any) = (none, 0);
        if flip == 0 {
            for (row, mask) in band.of(rows, portions.masks) {
                (best, any) = (simd.larger_in(mask, simd.load(row), best), any | mask);
            }
        } else {
            for (row, mask) in band.of(rows, portions.masks) {
                (best, any) = (simd.smaller_in(mask, simd.load(row), best), any | mask);
            }
        }
        take_in_greatest(simd, (best, any), flip, total);
    }
}

/// Takes the keys of the doubles in some lanes into a total, after their bits in `flip` have been inverted.
#[inline(always)]
pub(super) fn take_in_greatest<S: Simd>(
    simd: S,
    (numbers, lanes): (S::Wide, u16),
    flip: i64,
    total: &mut Row,
) {
    let keys = simd.xor(Order::new(true).keys(simd, &simd.store(numbers)), simd.splat(flip as u64));
    *total = simd.store(simd.select(lanes, simd.max(simd.load(total), keys), simd.load(total)));
}

kernel!(
    /// The greatest key in some lanes of one row, after its bits in `flip` have been inverted.
    pub fn greatest_in(order: Order, flip: i64, row: &Row, lanes: u16) -> i64 = greatest_in
);

#[inline(always)]
fn greatest_in<S: Simd>(simd: S, order: Order, flip: i64, row: &Row, lanes: u16) -> i64 {
    let keys = simd.xor(order.keys(simd, row), simd.splat(flip as u64));
    simd.greatest(simd.select(lanes, keys, simd.splat(i64::MIN as u64)))
}

/// How the totals of several lanes become one.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub enum Reduction {
    SumOfIntegers,
    SumOfDoubles,
    GreatestInteger,
}

kernel!(
    /// Replaces the first lanes of each row by what each of some sets of lanes comes to.
    pub fn reduce(how: Reduction, sets: &[u16], rows: &mut [Row]) = reduce
);

#[inline(always)]
fn reduce<S: Simd>(simd: S, how: Reduction, sets: &[u16], rows: &mut [Row]) {
    let none = if matches!(how, Reduction::GreatestInteger) { i64::MIN as u64 } else { 0 };
    for row in rows {
        let all = simd.load(row);
        for (out, &set) in row.0.iter_mut().zip(sets) {
            let own = simd.select(set, all, simd.splat(none));
            *out = match how {
                Reduction::SumOfIntegers => simd.integer_total(own) as u64,
                Reduction::SumOfDoubles => simd.total(own).to_bits(),
                Reduction::GreatestInteger => simd.greatest(own) as u64,
            };
        }
    }
}

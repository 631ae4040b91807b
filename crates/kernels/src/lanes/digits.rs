//! Decimals that have one scale, as their digits in 32 bits.
//!
//! A row of digits is half as large as a row of doubles, and digits are in the order of their numbers. So tests and
//! extremes never make the doubles, and a sum makes them only in registers.

use std::ops::Range;

use trefoil_exact::{rank, unrank};

use super::decode::POWERS;
use super::fold::{begin, take_in_greatest};
use super::simd::Simd;
use super::{Arithmetic, Isa, LANES, Magnitudes, Portions, Row};

/// Digits are at most this in magnitude, so that a float holds them.
pub(super) const MAX_DIGITS: u32 = 1 << 24;

/// Makes any digits positive.
const SHIFT: i32 = 4 * MAX_DIGITS as i32;

/// The digits of each lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(align(64))]
pub struct DigitRow(pub [i32; LANES]);

/// Which number some digits stand for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DigitScale {
    pub(super) places: u8,
    /// The lanes in which the decimal went through a float.
    pub(super) rounded: u16,
}

/// Some rows of digits.
#[derive(Clone, Copy)]
pub struct Digits<'a> {
    #[allow(missing_docs)]
    pub rows: &'a [DigitRow],
    #[allow(missing_docs)]
    pub scale: DigitScale,
    /// None that counts is greater in magnitude.
    pub most: u32,
}

/// The ways from digits to doubles.
pub(super) const WHOLE: u8 = 0;
pub(super) const SINGLES: u8 = 1;
pub(super) const DOUBLES: u8 = 2;
pub(super) const MIXED: u8 = 3;

/// Evaluates an expression in which a constant of this name is the way of a scale.
macro_rules! by_way {
    ($way:ident = $scale:expr => $each:expr) => {{
        use $crate::lanes::digits::{DOUBLES, MIXED, SINGLES, WHOLE};
        match $scale.way() {
            WHOLE => by_way!(@ $way WHOLE $each),
            SINGLES => by_way!(@ $way SINGLES $each),
            DOUBLES => by_way!(@ $way DOUBLES $each),
            _ => by_way!(@ $way MIXED $each),
        }
    }};
    (@ $way:ident $value:ident $each:expr) => {{
        const $way: u8 = $value;
        $each
    }};
}
pub(super) use by_way;

impl DigitScale {
    #[inline(always)]
    pub(super) fn way(self) -> u8 {
        match (self.places, self.rounded) {
            (0, _) => WHOLE,
            (_, u16::MAX) => SINGLES,
            (_, 0) => DOUBLES,
            _ => MIXED,
        }
    }

    /// The doubles that some digits stand for, given its [way](Self::way).
    #[inline(always)]
    pub(super) fn numbers<S: Simd, const WAY: u8>(self, simd: S, digits: S::Narrow) -> S::Wide {
        let [power, high, low] = POWERS[usize::from(self.places)];
        let powers =
            [simd.splat(power.to_bits()), simd.splat(high.to_bits()), simd.splat(low.to_bits())];
        match WAY {
            WHOLE => simd.doubles(digits),
            // A double has over twice the bits of a float, so rounding a quotient to one first changes nothing.
            SINGLES => simd.singles(simd.single_quotients(digits, power as f32)),
            DOUBLES => simd.over_power(simd.doubles(digits), powers),
            _ => {
                let numbers = simd.over_power(simd.doubles(digits), powers);
                simd.select(self.rounded, simd.through_single(numbers), numbers)
            }
        }
    }

    /// Whether floats hold all the numbers.
    #[inline]
    pub fn has_floats(self) -> bool {
        matches!(self.way(), WHOLE | SINGLES)
    }

    /// The decimals' places.
    #[inline]
    pub fn places(self) -> u8 {
        self.places
    }

    /// Bounds on the numbers whose digits are at most so great in magnitude.
    #[inline(always)]
    pub fn magnitudes(self, most: u32) -> Magnitudes {
        let unit = POWERS[usize::from(self.places)][1];
        Magnitudes::of_decimals(unit, f64::from(most) * unit)
    }

    /// The least digits whose number has at least this [`rank`], or some that are beyond all.
    fn least_from(self, key: i64, is_rounded: bool) -> i32 {
        const BEYOND: i32 = MAX_DIGITS as i32 + 8;
        let (power, bound) = (POWERS[usize::from(self.places)][0], unrank(key));
        let reaches = |digits: i32| {
            let number = f64::from(digits) / power;
            rank(if is_rounded { f64::from(number as f32) } else { number }) >= key
        };
        if bound.is_nan() || (bound * power).abs() >= f64::from(BEYOND) {
            return if bound < 0.0 { -BEYOND } else { BEYOND };
        }
        let mut digits = (bound * power) as i32;
        while reaches(digits - 1) {
            digits -= 1;
        }
        while !reaches(digits) {
            digits += 1;
        }
        digits
    }

    /// The same for each lane.
    #[inline(always)]
    fn all_least_from<S: Simd>(self, simd: S, key: i64) -> S::Narrow {
        let own = simd.splat32(self.least_from(key, self.rounded != 0));
        match self.way() {
            MIXED => simd.select32(self.rounded, own, simd.splat32(self.least_from(key, false))),
            _ => own,
        }
    }
}

impl Digits<'_> {
    /// Only some of its rows.
    #[inline]
    pub fn only(self, rows: Range<usize>) -> Self {
        Self { rows: &self.rows[rows], ..self }
    }
}

kernel!(
    /// Fills the start of `out` with the doubles that some digits stand for.
    pub fn widen(digits: Digits, out: &mut [Row]) = widen
);

#[inline(always)]
fn widen<S: Simd>(simd: S, Digits { rows, scale, .. }: Digits, out: &mut [Row]) {
    let pairs = out[..rows.len()].iter_mut().zip(rows);
    by_way!(WAY = scale => for (out, row) in pairs {
        *out = simd.store(scale.numbers::<S, WAY>(simd, simd.load32(&row.0)));
    });
}

kernel!(
    /// Leaves in `masks` only the lanes whose numbers' [ranks](rank) are in one of some ranges, ends included.
    pub fn keep_digits_within(ranges: &[[i64; 2]], digits: Digits, masks: &mut [u16]) = keep_within
);

#[inline(always)]
fn keep_within<S: Simd>(simd: S, ranges: &[[i64; 2]], digits: Digits, masks: &mut [u16]) {
    let mut outside = Vec::new();
    outside.resize(if ranges.len() == 1 { 0 } else { masks.len() }, u16::MAX);
    for &[least, greatest] in ranges {
        let first = digits.scale.all_least_from(simd, least);
        let end = digits.scale.all_least_from(simd, greatest.saturating_add(1));
        let last = simd.minus32(end, simd.splat32(1));
        let (own, flip) = if ranges.len() == 1 { (&mut *masks, !0) } else { (&mut outside[..], 0) };
        for (mask, row) in own.iter_mut().zip(digits.rows) {
            let row = simd.load32(&row.0);
            let beyond = simd.or32(simd.minus32(row, first), simd.minus32(last, row));
            *mask &= simd.negative32(beyond) ^ flip;
        }
    }
    masks.iter_mut().zip(outside).for_each(|(mask, outside)| *mask &= !outside);
}

/// The greatest digits of each lane in each band, after their bits in a flip have been inverted. Any number of calls may
/// add to them, as long as their bands correspond.
#[derive(Default)]
pub struct Extremes {
    /// Neighbouring strips mostly have one of two scales. Those that are not in use have no rows.
    of_scales: Vec<(DigitScale, Vec<DigitRow>)>,
}

impl Extremes {
    /// `flip` has all its bits set or none, and stays the same until they are drained.
    #[inline]
    pub fn add(&mut self, isa: Isa, flip: i64, digits: Digits, portions: Portions) {
        let all = &mut self.of_scales;
        let at = all.iter().position(|it| it.1.is_empty() || it.0 == digits.scale);
        let (scale, totals) = match at {
            Some(at) => &mut all[at],
            None => all.push_mut((digits.scale, Vec::new())),
        };
        *scale = digits.scale;
        totals.resize(portions.bands.len(), DigitRow::default());
        isa.greatest_digits(flip, digits.rows, portions, totals);
    }

    /// Moves them into `totals`, as [`Isa::greatest`] has those, after some arithmetic that
    /// [keeps the order](Arithmetic::keeps_order) of numbers.
    #[inline]
    pub fn drain(&mut self, isa: Isa, (flip, then): (i64, &Arithmetic), totals: &mut Vec<Row>) {
        for (scale, own) in self.of_scales.iter_mut().take_while(|it| !it.1.is_empty()) {
            isa.take_in_digits((*scale, own), (flip, then), totals);
            own.clear();
        }
    }
}

kernel!(fn greatest_digits(flip: i64, rows: &[DigitRow], portions: Portions, totals: &mut [DigitRow]) = greatest_digits);

#[inline(always)]
fn greatest_digits<S: Simd>(
    simd: S,
    flip: i64,
    rows: &[DigitRow],
    portions: Portions,
    totals: &mut [DigitRow],
) {
    // Digits are moved so that they are positive, and a lane that does not count is zero.
    let shift = simd.splat32(SHIFT ^ flip as i32);
    for (band, total) in portions.bands.iter().zip(totals) {
        let mut best = simd.load32(&total.0);
        for (row, mask) in band.of(rows, portions.masks) {
            let own =
                simd.xor32(simd.plus32(simd.load32(&row.0), shift), simd.splat32(flip as i32));
            best = simd.max32(best, simd.keep32(mask, own));
        }
        total.0 = simd.store32(best);
    }
}

kernel!(fn take_in_digits(own: (DigitScale, &[DigitRow]), how: (i64, &Arithmetic), totals: &mut Vec<Row>) = take_in_digits);

#[inline(always)]
fn take_in_digits<S: Simd>(
    simd: S,
    (scale, own): (DigitScale, &[DigitRow]),
    (flip, then): (i64, &Arithmetic),
    totals: &mut Vec<Row>,
) {
    begin(totals, own.len(), i64::MIN as u64);
    let (flips, shift) = (simd.splat32(flip as i32), simd.splat32(SHIFT ^ flip as i32));
    for (row, total) in own.iter().zip(totals) {
        let best = simd.load32(&row.0);
        let lanes = simd.negative32(simd.minus32(simd.splat32(0), best));
        let digits = simd.keep32(lanes, simd.minus32(simd.xor32(best, flips), shift));
        let numbers = by_way!(WAY = scale => scale.numbers::<S, WAY>(simd, digits));
        let [results] = then.apply::<S, 1>(simd, [numbers]);
        take_in_greatest(simd, (results, lanes), flip, total);
    }
}

//! Coding a number against its series.
//!
//! Neighbouring rows belong to different series in every layout, so they have little in common. But
//! one series, over a minute, keeps to a narrow band and to a fixed number of
//! decimals. Its *frame* says how its values become integers, the least of those integers, and how
//! many bits hold the rest. A value that its frame cannot bring back bit for bit is stored whole,
//! so the choice of frame affects size and never correctness.

use std::hint::select_unpredictable;

use trefoil_model::ColumnType;

use crate::cells::float;
use crate::wire::{Cursor, put_signed};

const POWERS: [f64; 16] =
    [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15];

/// What an integer stands for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Form {
    /// The cell itself.
    #[default]
    Bits = 0,
    /// A decimal, as a double.
    Double = 1,
    /// A decimal that went through a float on its way to a double.
    Widened = 2,
    /// The bits of a float that was made a double.
    WidenedBits = 3,
    /// A decimal, as a float.
    Single = 4,
}

const FORMS: [Form; 5] = [Form::Bits, Form::Double, Form::Widened, Form::WidenedBits, Form::Single];

/// A way between cells and integers: a form, and its number of decimals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Scale(Form, u8);

/// The scales to try for a type, the most compact first. The last fits everything.
fn ladder(ty: ColumnType) -> &'static [Scale] {
    use Form::{Bits, Double, Single, Widened, WidenedBits};
    match ty {
        ColumnType::Float64 => &[
            Scale(Double, 0),
            Scale(Double, 1),
            Scale(Widened, 1),
            Scale(Double, 2),
            Scale(Widened, 2),
            Scale(Double, 3),
            Scale(Widened, 3),
            Scale(Double, 4),
            Scale(Widened, 4),
            Scale(WidenedBits, 0),
            Scale(Double, 6),
            Scale(Double, 9),
            Scale(Bits, 0),
        ],
        ColumnType::Float32 => &[
            Scale(Single, 0),
            Scale(Single, 1),
            Scale(Single, 2),
            Scale(Single, 3),
            Scale(Single, 4),
            Scale(Bits, 0),
        ],
        _ => &[Scale(Bits, 0)],
    }
}

impl Scale {
    #[inline(always)]
    fn is_decimal(self) -> bool {
        matches!(self.0, Form::Double | Form::Widened | Form::Single)
    }

    #[inline(always)]
    fn power(self) -> f64 {
        POWERS[usize::from(self.1 % 16)]
    }

    #[inline(always)]
    fn cell(self, integer: i64) -> u64 {
        let decimal = || integer as f64 / self.power();
        // These two alternate from row to row, in no pattern that a branch predictor could learn.
        if matches!(self.0, Form::Double | Form::Widened) {
            let (double, widened) = (decimal().to_bits(), f64::from(decimal() as f32).to_bits());
            return select_unpredictable(self.0 == Form::Double, double, widened);
        }
        match self.0 {
            Form::WidenedBits => f64::from(f32::from_bits(integer as u32)).to_bits(),
            Form::Single => (decimal() as f32).to_bits().into(),
            _ => integer as u64,
        }
    }

    /// The integer that stands for exactly this cell, if there is one.
    #[inline(always)]
    fn integer(self, cell: u64) -> Option<i64> {
        // Adding 1.5 * 2^52 rounds a double to an integer, and leaves that in its low bits. What
        // it makes of a larger one does not matter, since the result is checked.
        const ROUNDER: f64 = 6_755_399_441_055_744.0;
        let scaled = |value: f64| {
            let rounded = value * self.power() + ROUNDER;
            rounded.to_bits().wrapping_sub(ROUNDER.to_bits()) as i64
        };
        let integer = if matches!(self.0, Form::Double | Form::Widened) {
            scaled(f64::from_bits(cell))
        } else {
            match self.0 {
                Form::Single => scaled(f32::from_bits(cell as u32).into()),
                // What a conversion does to a NaN depends on the machine that reads it.
                Form::WidenedBits if f64::from_bits(cell).is_nan() => return None,
                Form::WidenedBits => (f64::from_bits(cell) as f32).to_bits().into(),
                _ => return Some(cell as i64),
            }
        };
        (self.cell(integer) == cell).then_some(integer)
    }
}

/// How the values of one series are stored in one column for one period.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Frame {
    base: i64,
    scale: Scale,
    /// The bits that each value takes, from 0 to 64.
    pub width: u8,
}

impl Frame {
    /// The cell that is stored as the low bits of `word`.
    #[inline]
    pub fn cell(self, word: u64) -> u64 {
        self.scale.cell(self.base.wrapping_add((word & self.mask()) as i64))
    }

    /// What to store for a cell, if the frame can hold it.
    #[inline]
    pub fn offset(self, cell: u64) -> Option<u64> {
        let offset = self.scale.integer(cell)?.wrapping_sub(self.base) as u64;
        (offset <= self.mask()).then_some(offset)
    }

    #[inline]
    fn mask(self) -> u64 {
        !u64::MAX.unbounded_shl(self.width.into())
    }

    /// The integer that an offset of zero stands for.
    #[inline]
    pub fn base(self) -> i64 {
        self.base
    }

    /// The number that any integer stands for if its values are decimals, and otherwise zero.
    #[inline]
    pub fn decimal(self, ty: ColumnType, integer: i64) -> f64 {
        if self.scale.is_decimal() { float(ty, self.scale.cell(integer)) } else { 0.0 }
    }

    /// The integer whose [`decimal`](Self::decimal) is nearest to `value`, if its values are such.
    pub fn nearest_decimal(self, value: f64) -> Option<i64> {
        self.scale.is_decimal().then(|| (value * self.scale.power()).round() as i64)
    }

    /// A power of two that the floats between these two cells should all be multiples of.
    #[inline]
    pub fn last_place(self, ty: ColumnType, ends: [u64; 2]) -> f64 {
        let [a, b] = ends.map(|cell| float(ty, cell));
        let nearest_zero = if a * b > 0.0 { a.abs().min(b.abs()) } else { self.decimal(ty, 1) };
        let is_double =
            ty == ColumnType::Float64 && matches!(self.scale.0, Form::Double | Form::Bits);
        let epsilon = if is_double { f64::EPSILON } else { f32::EPSILON.into() };
        f64::from_bits(nearest_zero.to_bits() & f64::INFINITY.to_bits()) * epsilon
    }

    /// Appends all but its width. The top bit of the first byte is free for a `flag`.
    pub fn encode(self, flag: u8, out: &mut Vec<u8>) {
        out.push(flag | (self.scale.0 as u8) << 4 | self.scale.1);
        put_signed(out, self.base);
    }

    /// No bytes at all are the default frame.
    #[inline]
    pub fn decode(bytes: &mut Cursor, width: u8) -> Option<Self> {
        let Some(scale) = bytes.byte() else { return Some(Self::default()) };
        let scale = Scale(*FORMS.get(usize::from(scale >> 4 & 7))?, scale % 16);
        (width <= 64).then_some(Self { base: bytes.signed()?, scale, width })
    }
}

/// Finds a frame for a series in one pass over its values.
#[derive(Clone, Copy)]
pub struct Fitter {
    ty: ColumnType,
    scale: Scale,
    least: i64,
    greatest: i64,
}

impl Fitter {
    pub fn new(ty: ColumnType) -> Self {
        Self { ty, scale: ladder(ty)[0], least: i64::MAX, greatest: i64::MIN }
    }

    #[inline]
    pub fn add(&mut self, cell: u64) {
        match self.scale.integer(cell) {
            Some(integer) => self.include(integer),
            None => self.climb(cell),
        }
    }

    #[inline]
    fn include(&mut self, integer: i64) {
        self.least = self.least.min(integer);
        self.greatest = self.greatest.max(integer);
    }

    /// Moves to the next scale that fits `cell` and the two extremes so far.
    #[cold]
    fn climb(&mut self, cell: u64) {
        let value = float(self.ty, cell);
        // No decimal is NaN, infinite or -0, and one of those should not cost a series its frame.
        if !value.is_finite() || value == 0.0 {
            return;
        }
        let old = *self;
        let (least, greatest) = match old.least <= old.greatest {
            true => (old.scale.cell(old.least), old.scale.cell(old.greatest)),
            false => (cell, cell),
        };
        for &scale in ladder(self.ty).iter().skip_while(|&&scale| scale != old.scale) {
            if let Some(a) = scale.integer(cell)
                && let Some(b) = scale.integer(least)
                && let Some(c) = scale.integer(greatest)
            {
                *self = Self { scale, least: a.min(b).min(c), greatest: a.max(b).max(c), ..old };
                return;
            }
        }
    }

    /// The greatest offset that it has seen.
    pub fn spread(self) -> u64 {
        if self.least > self.greatest { 0 } else { self.greatest.abs_diff(self.least) }
    }

    pub fn frame(self) -> Frame {
        if self.least > self.greatest {
            return Frame::default();
        }
        let width = 64 - self.spread().leading_zeros();
        Frame { base: self.least, scale: self.scale, width: width as u8 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_series_takes_only_the_bits_that_its_band_needs() {
        let widened = |value: f32| f64::from(value);
        // Values, the width expected, and how many are stored whole.
        for (values, width, whole) in [
            (vec![7.0, 7.0], 0, 0),
            (vec![161.0, 161.2, 162.5], 4, 0),
            (vec![161.5, widened(161.2), widened(162.7)], 4, 0),
            (vec![-0.25, 0.5, 0.01], 7, 0),
            (vec![0.1, -0.0, f64::NAN, f64::INFINITY, 0.2], 1, 3),
            (vec![widened(0.123_456_79), widened(0.123_456_8)], 1, 0),
            (vec![0.1 + 0.2, -std::f64::consts::PI], 63, 0),
        ] {
            let mut fitter = Fitter::new(ColumnType::Float64);
            values.iter().for_each(|value| fitter.add(value.to_bits()));
            let frame = fitter.frame();
            let fits = |value: &&f64| {
                frame.offset(value.to_bits()).map(|offset| frame.cell(offset))
                    == Some(value.to_bits())
            };
            let misfits = values.len() - values.iter().filter(fits).count();
            assert_eq!((frame.width, misfits), (width, whole), "{values:?}");
        }
    }
}

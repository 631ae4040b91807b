//! Turning numbers into integers that differ little from one reading to the next.
//!
//! Most readings are decimals with few places, perhaps rounded to a `real` on their way. A *scale*
//! says how an integer stands for such a number. A scale is only used for cells that it brings back
//! bit for bit, and the last on each type's ladder takes a cell's bits as they are. So the choice of
//! scale affects size and never correctness.

use multiversion::multiversion;
use trefoil_model::ColumnType;

const POWERS: [f64; 10] = [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9];
/// Adding 1.5 * 2^52 rounds a double to an integer, and leaves that in its low bits. Unlike a cast,
/// that has vector instructions on every processor. What it makes of a larger number does not matter,
/// since the result is checked.
pub(crate) const ROUNDER: f64 = 6_755_399_441_055_744.0;

/// What an integer stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Form {
    /// The cell itself.
    Bits,
    /// A decimal, as a double.
    Double,
    /// A decimal that went through a float on its way to a double.
    Widened,
    /// The bits of a float that was made a double.
    WidenedBits,
    /// A decimal, as a float.
    Single,
}

/// A way between cells and integers: a form, and its number of decimals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scale(Form, u8);

/// The scales to try for a type, the most compact first. Files name a scale by its position here.
#[inline]
pub fn ladder(ty: ColumnType) -> &'static [Scale] {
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
            Scale(Double, 5),
            Scale(WidenedBits, 0),
            Scale(Double, 6),
            Scale(Double, 7),
            Scale(Double, 8),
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

/// What an integer stands for, where every float is taken as a double.
pub(crate) enum Meaning {
    Itself,
    SingleBits,
    Decimal { places: u8, is_single: bool },
}

impl Scale {
    #[inline(always)]
    pub(crate) fn meaning(self, ty: ColumnType) -> Meaning {
        match self.0 {
            Form::Bits if ty != ColumnType::Float32 => Meaning::Itself,
            Form::Bits | Form::WidenedBits => Meaning::SingleBits,
            form => Meaning::Decimal { places: self.1, is_single: form != Form::Double },
        }
    }

    #[inline(always)]
    fn is_decimal(self) -> bool {
        matches!(self.0, Form::Double | Form::Widened | Form::Single)
    }

    #[inline(always)]
    fn power(self) -> f64 {
        POWERS[usize::from(self.1) % POWERS.len()]
    }

    /// The cell that an integer stands for.
    #[inline(always)]
    pub fn cell(self, integer: i64) -> u64 {
        let whole = f64::from_bits(ROUNDER.to_bits().wrapping_add(integer as u64)) - ROUNDER;
        match self.0 {
            Form::Bits => integer as u64,
            Form::Double => (whole / self.power()).to_bits(),
            Form::Widened => f64::from((whole / self.power()) as f32).to_bits(),
            Form::WidenedBits => f64::from(f32::from_bits(integer as u32)).to_bits(),
            Form::Single => ((whole / self.power()) as f32).to_bits().into(),
        }
    }

    /// The only integer that might stand for a cell.
    #[inline(always)]
    fn nearest(self, cell: u64) -> i64 {
        let scaled = |value: f64| {
            (value * self.power() + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits()) as i64
        };
        match self.0 {
            Form::Bits => cell as i64,
            Form::Double | Form::Widened => scaled(f64::from_bits(cell)),
            Form::WidenedBits => (f64::from_bits(cell) as f32).to_bits().into(),
            Form::Single => scaled(f32::from_bits(cell as u32).into()),
        }
    }

    /// The integer that stands for exactly this cell, if there is one. The cell is not a NaN, since
    /// what arithmetic makes of those depends on the machine.
    #[inline(always)]
    pub fn integer(self, cell: u64) -> Option<i64> {
        Some(self.nearest(cell)).filter(|&integer| self.cell(integer) == cell)
    }

    /// The number that any integer stands for if this is a scale of decimals, and otherwise zero.
    #[inline]
    pub fn decimal(self, ty: ColumnType, integer: i64) -> f64 {
        if self.is_decimal() { float(ty, self.cell(integer)) } else { 0.0 }
    }

    /// The integer whose [`decimal`](Self::decimal) is nearest to `value`, for a scale of decimals.
    #[inline]
    pub fn nearest_decimal(self, value: f64) -> Option<i64> {
        self.is_decimal().then(|| Self(Form::Double, self.1).nearest(value.to_bits()))
    }

    /// A power of two that the floats between these two cells should all be multiples of.
    #[inline]
    pub fn last_place(self, ty: ColumnType, ends: [u64; 2]) -> f64 {
        let [a, b] = ends.map(|cell| float(ty, cell));
        let nearest_zero = if a * b > 0.0 { a.abs().min(b.abs()) } else { self.decimal(ty, 1) };
        let is_double = ty == ColumnType::Float64 && matches!(self.0, Form::Double | Form::Bits);
        let epsilon = if is_double { f64::EPSILON } else { f32::EPSILON.into() };
        f64::from_bits(nearest_zero.to_bits() & f64::INFINITY.to_bits()) * epsilon
    }
}

/// Runs `$body` with a `$scale` whose form the compiler knows, so that its loop has no branch.
macro_rules! for_each_form {
    ($scale:ident, $body:expr) => {
        for_each_form!($scale, $body, Bits Double Widened WidenedBits Single)
    };
    ($scale:ident, $body:expr, $($form:ident)*) => {
        match $scale.0 {
            $(Form::$form => {
                let $scale = Scale(Form::$form, $scale.1);
                $body
            })*
        }
    };
}

/// Replaces `integers` by those of some cells, on the first scale that fits them all, and gives that
/// scale's position on the ladder. There is at least one cell, and none is a NaN.
#[multiversion(targets(
    "x86_64+avx512f+avx512dq+avx512vl+bmi1+bmi2+lzcnt+popcnt",
    "x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"
))]
pub fn to_integers(ty: ColumnType, cells: &[u64], integers: &mut Vec<i64>) -> usize {
    integers.resize(cells.len(), 0);
    // Most scales are ruled out by one cell: at first any, and then the last that did not fit.
    let mut telling = cells[cells.len() / 2];
    for (position, &scale) in ladder(ty).iter().enumerate() {
        if scale.integer(telling).is_none() {
            continue;
        }
        let mut misfit = 0;
        for_each_form!(scale, {
            for (integer, &cell) in integers.iter_mut().zip(cells) {
                *integer = scale.nearest(cell);
                misfit |= scale.cell(*integer) ^ cell;
            }
        });
        if misfit == 0 {
            return position;
        }
        telling = *cells.iter().find(|&&cell| scale.integer(cell).is_none()).unwrap_or(&telling);
    }
    unreachable!("the last scale fits everything")
}

/// Appends the cells that some integers stand for.
#[multiversion(targets(
    "x86_64+avx512f+avx512dq+avx512vl+bmi1+bmi2+lzcnt+popcnt",
    "x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"
))]
pub fn to_cells(scale: Scale, integers: &[i64], cells: &mut Vec<u64>) {
    let start = cells.len();
    cells.resize(start + integers.len(), 0);
    for_each_form!(scale, {
        for (cell, &integer) in cells[start..].iter_mut().zip(integers) {
            *cell = scale.cell(integer);
        }
    });
}

/// The number that a float's cell stands for.
#[inline(always)]
pub fn float(ty: ColumnType, bits: u64) -> f64 {
    match ty {
        ColumnType::Float32 => f32::from_bits(bits as u32).into(),
        _ => f64::from_bits(bits),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_gets_the_smallest_integers_that_bring_it_back() {
        let widened = |value: f32| f64::from(value);
        let bits = |value: f64| value.to_bits() as i64;
        for (values, expected) in [
            (vec![7.0, -7.0], vec![7, -7]),
            (vec![161.2, 161.0, 162.5], vec![1612, 1610, 1625]),
            (vec![widened(161.2), 161.5, widened(162.7)], vec![1612, 1615, 1627]),
            (vec![-0.25, 0.5, 0.01], vec![-25, 50, 1]),
            (vec![0.0265993, 0.02656], vec![265_993, 265_600]),
            (vec![widened(0.123_456_79)], vec![0.123_456_79f32.to_bits().into()]),
            (vec![0.1, 0.1 + 0.2], vec![bits(0.1), bits(0.1 + 0.2)]),
        ] {
            let cells: Vec<u64> = values.iter().map(|value| value.to_bits()).collect();
            let (ty, mut integers, mut back) = (ColumnType::Float64, Vec::new(), Vec::new());
            let scale = ladder(ty)[to_integers(ty, &cells, &mut integers)];
            to_cells(scale, &integers, &mut back);
            assert_eq!((integers, back), (expected, cells));
        }
    }
}

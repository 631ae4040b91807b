//! Sums a block of doubles exactly, with vector instructions.
//!
//! Adding a large constant to a value and taking it away again rounds the value to a multiple of
//! the constant's last bit. That cuts each value, without error, into a coarse part and a
//! remainder (Rump, Ogita and Oishi call it extraction). If no value is too large, the coarse parts
//! add up in a double without rounding. If none is too small, so do the remainders. Additions that
//! do not round can be done in any order, and so side by side.

use multiversion::multiversion;

/// The most values in a block. Their sum needs 10 bits more than one of them.
pub(crate) const LEN: usize = 1 << 10;

/// How many values are added side by side.
pub(crate) const LANES: usize = 16;

/// The ratio between the ceiling and the smallest value whose last bit the remainders' sum holds.
///
/// Under a ceiling of 2^c, coarse parts are multiples of 2^(c-41), and the remainders sum to at
/// most 2^(c-32). That is exact in multiples of 2^(c-85): the last bit of a value of 2^(c-33).
const RANGE: f64 = (1u64 << 33) as f64;

/// Two doubles that add up to exactly the sum of `values`, a multiple of [`LANES`] up to [`LEN`].
///
/// `ceiling` is a guess at a power of two above every magnitude. A wrong guess costs a second pass
/// and is corrected, for the next block. There is no answer if the values are not all finite, or
/// their magnitudes are too far apart.
pub(crate) fn sum(values: &[f64], ceiling: &mut f64) -> Option<[f64; 2]> {
    assert!(values.len() <= LEN && values.len().is_multiple_of(LANES));
    let mut pass = extract(values, *ceiling);
    if !pass.is_exact(*ceiling) {
        *ceiling = ceiling_for(pass.greatest);
        pass = extract(values, *ceiling);
    }
    pass.is_exact(*ceiling).then_some([pass.coarse, pass.fine])
}

/// A power of two above `value`'s magnitude, with some room for larger values to come.
pub(crate) fn ceiling_for(value: f64) -> f64 {
    f64::from_bits(value.to_bits() & f64::INFINITY.to_bits()).max(f64::MIN_POSITIVE) * 8.0
}

/// Cuts each of some values into a coarse part and a remainder. Up to [`MOST`](Self::MOST) of either
/// add up in a plain double without rounding, so many short stretches of the values are summed cheaply.
#[derive(Clone, Copy)]
pub struct Splitter(f64);

impl Splitter {
    /// The most parts that may be added up.
    pub const MOST: usize = LEN;

    /// For the doubles that have these bits, unless they are not all finite, or their magnitudes are
    /// too far apart.
    pub fn for_bits(bits: &[u64]) -> Option<Self> {
        let (least, greatest) = magnitudes(bits);
        let ceiling = ceiling_for(greatest);
        let constant = ceiling * (3 * LEN) as f64;
        (greatest.is_finite() && (2.0 * constant).is_finite() && least * RANGE >= ceiling)
            .then_some(Self(constant))
    }

    /// What is added to a value and taken away again, to leave its coarse part.
    #[inline(always)]
    pub fn constant(self) -> f64 {
        self.0
    }

    /// The two parts of one of the values.
    #[inline(always)]
    pub fn split(self, value: f64) -> [f64; 2] {
        let rounded = (value + self.0) - self.0;
        [rounded, value - rounded]
    }
}

/// The least magnitude other than zero, or else infinity, and the greatest, which may be NaN.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn magnitudes(bits: &[u64]) -> (f64, f64) {
    let infinity = f64::INFINITY.to_bits() as i64;
    let (least, greatest) = bits.iter().fold((infinity, 0), |(least, greatest), &bits| {
        let magnitude = bits as i64 & i64::MAX;
        (least.min(if magnitude == 0 { infinity } else { magnitude }), greatest.max(magnitude))
    });
    (f64::from_bits(least as u64), f64::from_bits(greatest as u64))
}

struct Pass {
    coarse: f64,
    fine: f64,
    /// The greatest magnitude.
    greatest: f64,
    /// Just under the least magnitude other than zero.
    least: f64,
}

impl Pass {
    fn is_exact(&self, ceiling: f64) -> bool {
        // A NaN among the values, or an overflow of the constant, shows up in the coarse sum.
        self.coarse.is_finite() && self.greatest <= ceiling && self.least * RANGE >= ceiling
    }
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn extract(values: &[f64], ceiling: f64) -> Pass {
    // Half-way between two powers of two, so that values of either sign round to the same grid.
    let constant = ceiling * (3 * LEN) as f64;
    let (mut coarse, mut fine) = ([0.0; LANES], [0.0; LANES]);
    let (mut greatest, mut least) = ([0.0; LANES], [f64::INFINITY; LANES]);
    for chunk in values.as_chunks::<LANES>().0 {
        for (lane, &value) in chunk.iter().enumerate() {
            let rounded = (value + constant) - constant;
            coarse[lane] += rounded;
            fine[lane] += value - rounded;
            let magnitude = value.abs();
            greatest[lane] = if greatest[lane] > magnitude { greatest[lane] } else { magnitude };
            // One step below zero's bits is a NaN, which the comparison passes over.
            let below = f64::from_bits(magnitude.to_bits().wrapping_sub(1));
            least[lane] = if below < least[lane] { below } else { least[lane] };
        }
    }
    Pass {
        coarse: reduce(coarse, |a, b| a + b),
        fine: reduce(fine, |a, b| a + b),
        greatest: reduce(greatest, |a, b| if a > b { a } else { b }),
        least: reduce(least, |a, b| if a < b { a } else { b }),
    }
}

/// Combines the lanes by halves, which keeps the work in vector registers.
#[inline(always)]
fn reduce(mut lanes: [f64; LANES], combine: impl Fn(f64, f64) -> f64) -> f64 {
    for half in [8, 4, 2, 1] {
        for lane in 0..half {
            lanes[lane] = combine(lanes[lane], lanes[lane + half]);
        }
    }
    lanes[0]
}

//! Arithmetic of a double with constants, such as a change of units.

use super::Row;
use super::simd::Simd;

/// Constants and values other than zero lie within these factors of one, and there are at most so many
/// steps. So no result overflows, and none becomes zero by underflow.
const CONSTANTS: f64 = 1e20;
const VALUES: f64 = 1e100;
const MAX_STEPS: usize = 8;

/// What to do to a value.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs)]
pub enum Step {
    Add(f64),
    Multiply(f64),
    Divide(f64),
    Absolute,
    /// Takes the constant instead, if that is larger.
    AtLeast(f64),
    /// Takes the constant instead, if that is smaller.
    AtMost(f64),
}

/// Steps that cannot fail.
#[derive(Clone, Debug, Default)]
pub struct Arithmetic(Vec<Step>);

impl Arithmetic {
    /// With one more step, unless it might then fail.
    pub fn then(mut self, step: Step) -> Option<Self> {
        let is_usual = |constant: f64| (1.0 / CONSTANTS..=CONSTANTS).contains(&constant.abs());
        let is_safe = match step {
            Step::Absolute => true,
            Step::Multiply(it) | Step::Divide(it) => is_usual(it),
            Step::Add(it) | Step::AtLeast(it) | Step::AtMost(it) => it == 0.0 || is_usual(it),
        };
        self.0.push(step);
        (is_safe && self.0.len() <= MAX_STEPS).then_some(self)
    }

    /// Whether it leaves values as they are.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

kernel!(
    /// Fills `out` with the results for some doubles. They are of no use, and it is false, if one in the
    /// lanes of `masks` is not finite, or is extremely large or small.
    pub fn compute(arithmetic: &Arithmetic, rows: &[Row], masks: &[u16], out: &mut [Row]) -> bool = compute
);

#[inline(always)]
fn compute<S: Simd>(
    simd: S,
    arithmetic: &Arithmetic,
    rows: &[Row],
    masks: &[u16],
    out: &mut [Row],
) -> bool {
    let (zero, magnitude) = (simd.splat(0), simd.splat(i64::MAX as u64));
    let (least, most) = (simd.splat((1.0 / VALUES).to_bits()), simd.splat(VALUES.to_bits()));
    let mut unusual = 0;
    for ((row, &mask), out) in rows.iter().zip(masks).zip(out) {
        let mut values = simd.select(mask, simd.load(row), zero);
        let sizes = simd.and(values, magnitude);
        unusual |= simd.above(sizes, most) | simd.above(least, sizes) & simd.above(sizes, zero);
        for step in &arithmetic.0 {
            values = match *step {
                Step::Add(it) => simd.add(values, simd.splat(it.to_bits())),
                Step::Multiply(it) => simd.mul(values, simd.splat(it.to_bits())),
                Step::Divide(it) => simd.div(values, simd.splat(it.to_bits())),
                Step::Absolute => simd.and(values, magnitude),
                Step::AtLeast(it) => simd.larger(simd.splat(it.to_bits()), values),
                Step::AtMost(it) => simd.smaller(simd.splat(it.to_bits()), values),
            };
        }
        *out = simd.store(values);
    }
    unusual == 0
}

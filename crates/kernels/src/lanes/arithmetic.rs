//! Arithmetic of a double with constants, such as a change of units.

use super::digits::by_way;
use super::simd::Simd;
use super::{Digits, Magnitudes, Order, Row, Step};

/// Constants and values other than zero lie within these factors of one, and there are at most so many
/// steps. So no result overflows, and none becomes zero by underflow.
const CONSTANTS: f64 = 1e20;
const VALUES: f64 = 1e100;
const MAX_STEPS: usize = 8;

/// Steps that cannot fail.
#[derive(Clone, Debug, Default)]
pub struct Arithmetic(Vec<Step>);

impl Arithmetic {
    /// With one more step, unless it might then fail.
    pub fn then(mut self, step: Step) -> Option<Self> {
        self.0.push(step);
        (Self::allows(step) && self.0.len() <= MAX_STEPS).then_some(self)
    }

    /// Whether a step's constant is one with which it cannot fail.
    #[inline]
    pub fn allows(step: Step) -> bool {
        let is_usual = |constant: f64| (1.0 / CONSTANTS..=CONSTANTS).contains(&constant.abs());
        match step {
            Step::Absolute => true,
            Step::Multiply(it) | Step::Divide(it) => is_usual(it),
            Step::Add(it) | Step::AtLeast(it) | Step::AtMost(it) => it == 0.0 || is_usual(it),
        }
    }

    #[allow(missing_docs)]
    pub fn steps(&self) -> &[Step] {
        &self.0
    }

    /// Whether a result can be -0 although the value is not.
    #[inline]
    pub fn may_negate_zero(&self) -> bool {
        self.0.iter().any(|step| match *step {
            Step::Add(_) | Step::Absolute => false,
            Step::Multiply(it) | Step::Divide(it) => it < 0.0,
            Step::AtLeast(it) | Step::AtMost(it) => it == 0.0 && it.is_sign_negative(),
        })
    }

    /// Whether a greater value never has a smaller result, and no result is -0 unless its value is.
    #[inline]
    pub fn keeps_order(&self) -> bool {
        !self.may_negate_zero() && !self.0.iter().any(|step| matches!(step, Step::Absolute))
    }

    /// Those of its results, given those of some usual values.
    #[inline]
    pub fn magnitudes(&self, of_values: Magnitudes) -> Option<Magnitudes> {
        // A sum may be as small as any, but has no finer places than its terms. Its product or quotient may have.
        let mut is_sum = false;
        // Rounding keeps the order of numbers, so it takes none beyond a bound that is worked out alike.
        self.0.iter().try_fold(of_values, |all @ Magnitudes { least, most }, step| match *step {
            Step::Absolute | Step::Add(0.0) | Step::AtLeast(0.0) | Step::AtMost(0.0) => Some(all),
            Step::Add(it) => {
                is_sum = true;
                Some(Magnitudes { least: least.min(it.abs()), most: most + it.abs() })
            }
            Step::Multiply(_) | Step::Divide(_) if is_sum => None,
            Step::Multiply(it) => {
                Some(Magnitudes { least: least * it.abs(), most: most * it.abs() })
            }
            Step::Divide(it) => Some(Magnitudes { least: least / it.abs(), most: most / it.abs() }),
            Step::AtLeast(it) | Step::AtMost(it) => {
                Some(all.with(Magnitudes { least: it.abs(), most: it.abs() }))
            }
        })
    }

    /// Whether it leaves values as they are.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

kernel!(
    /// Whether the doubles in the lanes of `masks` are all finite, and neither extremely large nor extremely small.
    pub fn are_usual(rows: &[Row], masks: &[u16]) -> bool = are_usual
);

#[inline(always)]
fn are_usual<S: Simd>(simd: S, rows: &[Row], masks: &[u16]) -> bool {
    let (zero, magnitude) = (simd.splat(0), simd.splat(i64::MAX as u64));
    let (least, most) = (simd.splat((1.0 / VALUES).to_bits()), simd.splat(VALUES.to_bits()));
    let mut unusual = 0;
    for (row, &mask) in rows.iter().zip(masks) {
        let sizes = simd.and(simd.load(row), magnitude);
        unusual |=
            mask & (simd.above(sizes, most) | simd.above(least, sizes) & simd.above(sizes, zero));
    }
    unusual == 0
}

kernel!(
    /// Fills `out` with the results for some doubles. Only those for [usual](Self::are_usual) ones are of use.
    pub fn compute(arithmetic: &Arithmetic, rows: &[Row], out: &mut [Row]) = compute
);

#[inline(always)]
fn compute<S: Simd>(simd: S, arithmetic: &Arithmetic, rows: &[Row], out: &mut [Row]) {
    // Two rows at a time share the choice of each step.
    let ((pairs, last), out) = (rows.as_chunks(), &mut out[..rows.len()]);
    for ([a, b], out) in pairs.iter().zip(out.as_chunks_mut().0) {
        let [a, b] = arithmetic.apply(simd, [simd.load(a), simd.load(b)]);
        *out = [simd.store(a), simd.store(b)];
    }
    if let (Some(last), Some(out)) = (last.first(), out.last_mut()) {
        *out = simd.store(arithmetic.apply(simd, [simd.load(last)])[0]);
    }
}

kernel!(
    /// Applies one step to some doubles, with each lane's own of `constants` in place of the step's.
    pub fn apply(step: Step, constants: &Row, rows: &mut [Row]) = apply
);

#[inline(always)]
fn apply<S: Simd>(simd: S, step: Step, constants: &Row, rows: &mut [Row]) {
    let constants = simd.load(constants);
    macro_rules! each {
        ($values:ident => $result:expr) => {
            for row in rows {
                let $values = simd.load(row);
                *row = simd.store($result);
            }
        };
    }
    match step {
        Step::Add(_) => each!(it => simd.add(it, constants)),
        Step::Multiply(_) => each!(it => simd.mul(it, constants)),
        Step::Divide(_) => each!(it => simd.div(it, constants)),
        Step::Absolute => each!(it => simd.and(it, simd.splat(i64::MAX as u64))),
        Step::AtLeast(_) => each!(it => simd.larger(constants, it)),
        Step::AtMost(_) => each!(it => simd.smaller(constants, it)),
    }
}

kernel!(
    /// Leaves in `masks` only the lanes whose doubles have ranks between their own two `ends`, which are included.
    pub fn keep_between(ends: &[Row; 2], rows: &[Row], masks: &mut [u16]) = keep_between
);

#[inline(always)]
fn keep_between<S: Simd>(simd: S, ends: &[Row; 2], rows: &[Row], masks: &mut [u16]) {
    let (least, greatest, order) = (simd.load(&ends[0]), simd.load(&ends[1]), Order::new(true));
    for (row, mask) in rows.iter().zip(masks) {
        let keys = order.keys(simd, row);
        *mask &= !(simd.above(least, keys) | simd.above(keys, greatest));
    }
}

kernel!(
    /// The same for the numbers that some digits stand for.
    pub fn compute_from_digits(arithmetic: &Arithmetic, digits: Digits, out: &mut [Row]) = compute_from_digits
);

#[inline(always)]
fn compute_from_digits<S: Simd>(simd: S, arithmetic: &Arithmetic, digits: Digits, out: &mut [Row]) {
    let (Digits { rows, scale, .. }, out) = (digits, &mut out[..digits.rows.len()]);
    by_way!(WAY = scale => for at in (0..rows.len()).step_by(2) {
        let next = (at + 1).min(rows.len() - 1);
        let a = scale.numbers::<S, WAY>(simd, simd.load32(&rows[at].0));
        let b = scale.numbers::<S, WAY>(simd, simd.load32(&rows[next].0));
        let [a, b] = arithmetic.apply(simd, [a, b]);
        (out[at], out[next]) = (simd.store(a), simd.store(b));
    });
}

impl Arithmetic {
    #[inline(always)]
    pub(super) fn apply<S: Simd, const N: usize>(
        &self,
        simd: S,
        mut all: [S::Wide; N],
    ) -> [S::Wide; N] {
        macro_rules! each {
            ($operation:ident, $bits:expr) => {
                for values in &mut all {
                    *values = simd.$operation(*values, simd.splat($bits));
                }
            };
            ($bits:expr, $operation:ident) => {
                for values in &mut all {
                    *values = simd.$operation(simd.splat($bits), *values);
                }
            };
        }
        for step in &self.0 {
            match *step {
                Step::Add(it) => each!(add, it.to_bits()),
                Step::Multiply(it) => each!(mul, it.to_bits()),
                Step::Divide(it) => each!(div, it.to_bits()),
                Step::Absolute => each!(and, i64::MAX as u64),
                Step::AtLeast(it) => each!(it.to_bits(), larger),
                Step::AtMost(it) => each!(it.to_bits(), smaller),
            }
        }
        all
    }
}

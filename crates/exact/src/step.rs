//! Arithmetic of a double with a constant, such as a change of units.

use serde::{Deserialize, Serialize};

/// What to do to a value.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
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

impl Step {
    /// What some steps in turn make of a value.
    #[inline]
    pub fn apply_all(steps: &[Self], value: f64) -> f64 {
        steps.iter().fold(value, |value, step| match *step {
            Self::Add(it) => value + it,
            Self::Multiply(it) => value * it,
            Self::Divide(it) => value / it,
            Self::Absolute => value.abs(),
            Self::AtLeast(it) if it > value => it,
            Self::AtMost(it) if it < value => it,
            Self::AtLeast(_) | Self::AtMost(_) => value,
        })
    }
}

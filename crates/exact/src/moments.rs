//! Variance, covariance, correlation and regression, from exact sums of values and products.
//!
//! The schoolbook formula `n Σx² - (Σx)²` is useless in floating point, where the subtraction
//! cancels every digit when the spread is small. With exact sums it loses nothing. So each
//! statistic here is one exact fraction, or the root of one, rounded once.

use serde::{Deserialize, Serialize};

use crate::dyadic::Dyadic;
use crate::order::canonical;
use crate::scaled::{self, Scaled};
use crate::wide::{Number, Wide};

/// What a sum of squared deviations is divided by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Divisor {
    /// Nothing: the sum itself is wanted.
    One,
    /// The count.
    Population,
    /// One less than the count.
    Sample,
}

impl Divisor {
    /// This divisor times the count, unless that is zero.
    fn times(self, count: u64) -> Option<Dyadic> {
        let divisor = match self {
            Self::One => 1,
            Self::Population => count,
            Self::Sample => count.saturating_sub(1),
        };
        let product = u128::from(count) * u128::from(divisor);
        (product != 0).then(|| Dyadic::whole(product))
    }
}

/// The count, sum and sum of squares of one variable.
///
/// A statistic is `None` if there are too few values for it. Otherwise, any infinity or NaN among
/// the values makes a variance or a deviation NaN.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Moments {
    count: u64,
    sum: Wide,
    squares: Wide,
    /// The plain sum of the infinities and NaNs, or zero.
    special: f64,
}

impl Moments {
    /// Adds a value.
    #[inline]
    pub fn add(&mut self, value: impl Into<Value>) {
        self.count += 1;
        match value.into() {
            Value::Finite(x) => {
                self.sum.add(x);
                self.squares.add_product(x, x);
            }
            Value::Special(special) => self.special += special,
        }
    }

    /// Adds many values, several times faster than one by one.
    pub fn add_all(&mut self, values: impl Iterator<Item = f64>) {
        let rows = values.map(|value| [value]);
        scaled::split(self, rows, |own, rows| own.add_column(&rows, 0), |own, [x]| own.add(x));
    }

    /// Counts so many values, whose sum and sum of squares are added apart.
    #[inline]
    pub fn add_count(&mut self, count: u64) {
        self.count += count;
    }

    /// Adds a finite part of the sum of values that are [counted](Self::add_count) apart.
    #[inline]
    pub fn add_to_sum(&mut self, part: f64) {
        self.sum.add(Number::finite(part).expect("it is finite"));
    }

    /// The same for the sum of their squares.
    #[inline]
    pub fn add_to_squares(&mut self, part: f64) {
        self.squares.add(Number::finite(part).expect("it is finite"));
    }

    #[inline]
    fn add_column<const N: usize>(&mut self, scaled: &Scaled<N>, at: usize) {
        self.count += scaled.rows.len() as u64;
        self.sum.add_scaled(scaled.sum(at));
        self.squares.add_scaled(scaled.products(at, at));
    }

    /// Adds all that was added to `other`.
    pub fn merge(&mut self, other: &Self) {
        self.count += other.count;
        self.sum.merge(&other.sum);
        self.squares.merge(&other.squares);
        self.special += other.special;
    }

    /// The moments of all but `some` of its values, if those are finite.
    pub fn without(mut self, some: &Self) -> Option<Self> {
        self.count = self.count.checked_sub(some.count).filter(|_| some.special == 0.0)?;
        self.sum.merge(&some.sum.negated());
        self.squares.merge(&some.squares.negated());
        Some(self)
    }

    /// How many values were added.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// The mean.
    pub fn mean(&self) -> Option<f64> {
        let count = Divisor::One.times(self.count)?;
        Some(if self.is_finite() { self.sum.value().over(&count) } else { canonical(self.special) })
    }

    /// The sum of squared deviations from the mean, over `divisor`.
    pub fn variance(&self, divisor: Divisor) -> Option<f64> {
        let divisor = divisor.times(self.count)?;
        Some(if self.is_finite() { self.spread().over(&divisor) } else { f64::NAN })
    }

    /// The square root of the exact variance.
    pub fn deviation(&self, divisor: Divisor) -> Option<f64> {
        let divisor = divisor.times(self.count)?;
        Some(if self.is_finite() { self.spread().root_over(&divisor) } else { f64::NAN })
    }

    /// The memory that it holds besides its own size.
    #[inline]
    pub fn heap_bytes(&self) -> usize {
        self.sum.heap_bytes() + self.squares.heap_bytes()
    }

    fn is_finite(&self) -> bool {
        self.special == 0.0
    }

    /// Whether the values are all one finite number, or there are none.
    fn is_constant(&self) -> bool {
        self.is_finite() && self.spread().is_zero()
    }

    /// `n Σx² - (Σx)²`.
    fn spread(&self) -> Dyadic {
        let sum = self.sum.value();
        &(&Dyadic::whole(self.count) * &self.squares.value()) - &(&sum * &sum)
    }
}

/// The moments of two variables, and the sum of their products.
///
/// A statistic is `None` where SQL makes it null: too few pairs, or a constant in a divisor.
/// Otherwise, any infinity or NaN among the values makes it NaN.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Comoments {
    x: Moments,
    y: Moments,
    products: Wide,
}

impl Comoments {
    /// Adds a pair.
    #[inline]
    pub fn add(&mut self, x: impl Into<Value>, y: impl Into<Value>) {
        let (x, y) = (x.into(), y.into());
        self.x.add(x);
        self.y.add(y);
        if let (Value::Finite(x), Value::Finite(y)) = (x, y) {
            self.products.add_product(x, y);
        }
    }

    /// Adds many pairs, several times faster than one by one.
    pub fn add_all(&mut self, pairs: impl Iterator<Item = [f64; 2]>) {
        let add_scaled = |own: &mut Self, scaled: Scaled<2>| {
            own.x.add_column(&scaled, 0);
            own.y.add_column(&scaled, 1);
            own.products.add_scaled(scaled.products(0, 1));
        };
        scaled::split(self, pairs, add_scaled, |own, [x, y]| own.add(x, y));
    }

    /// Adds all that was added to `other`.
    pub fn merge(&mut self, other: &Self) {
        self.x.merge(&other.x);
        self.y.merge(&other.y);
        self.products.merge(&other.products);
    }

    /// The moments of the independent variable.
    pub fn x(&self) -> &Moments {
        &self.x
    }

    /// The moments of the dependent variable.
    pub fn y(&self) -> &Moments {
        &self.y
    }

    /// The sum of products of deviations from the means, over `divisor`.
    pub fn covariance(&self, divisor: Divisor) -> Option<f64> {
        let divisor = divisor.times(self.x.count)?;
        Some(self.if_finite(|| self.spread().over(&divisor)))
    }

    /// Pearson's correlation.
    pub fn correlation(&self) -> Option<f64> {
        (!self.x.is_constant() && !self.y.is_constant()).then(|| {
            self.if_finite(|| {
                let spread = self.spread();
                let size = (&spread * &spread).root_over(&(&self.x.spread() * &self.y.spread()));
                if spread.is_negative() { -size } else { size }
            })
        })
    }

    /// The slope of the least-squares line.
    pub fn slope(&self) -> Option<f64> {
        (!self.x.is_constant()).then(|| self.if_finite(|| self.spread().over(&self.x.spread())))
    }

    /// Where the least-squares line has an x of zero.
    pub fn intercept(&self) -> Option<f64> {
        (!self.x.is_constant()).then(|| {
            self.if_finite(|| {
                let first = &self.y.sum.value() * &self.x.squares.value();
                let second = &self.x.sum.value() * &self.products.value();
                (&first - &second).over(&self.x.spread())
            })
        })
    }

    /// The share of y's variance that the line explains, which is 1 if y is constant.
    pub fn r_squared(&self) -> Option<f64> {
        (!self.x.is_constant()).then(|| {
            self.if_finite(|| {
                if self.y.is_constant() {
                    return 1.0;
                }
                let spread = self.spread();
                (&spread * &spread).over(&(&self.x.spread() * &self.y.spread()))
            })
        })
    }

    /// The memory that it holds besides its own size.
    #[inline]
    pub fn heap_bytes(&self) -> usize {
        self.x.heap_bytes() + self.y.heap_bytes() + self.products.heap_bytes()
    }

    fn if_finite(&self, statistic: impl FnOnce() -> f64) -> f64 {
        if self.x.is_finite() && self.y.is_finite() { statistic() } else { f64::NAN }
    }

    /// `n Σxy - Σx Σy`.
    fn spread(&self) -> Dyadic {
        let products = &Dyadic::whole(self.x.count) * &self.products.value();
        &products - &(&self.x.sum.value() * &self.y.sum.value())
    }
}

/// A double or a 64-bit integer. Integers beyond 2^53 keep all their bits.
#[derive(Clone, Copy, Debug)]
pub enum Value {
    /// A number.
    Finite(Number),
    /// An infinity or a NaN.
    Special(f64),
}

impl From<f64> for Value {
    #[inline]
    fn from(value: f64) -> Self {
        Number::finite(value).map_or(Self::Special(value), Self::Finite)
    }
}

impl From<i64> for Value {
    #[inline]
    fn from(value: i64) -> Self {
        Self::Finite(value.into())
    }
}

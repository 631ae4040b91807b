//! A few rows of doubles as integers, each column in a unit of its own.
//!
//! Values that lie near one another are all whole multiples of one power of two, and as such fit in
//! 60 bits. The sums of some dozens of them, and of their products, then fit in 128, and take a
//! multiplication and an addition each. Only those sums go to a [`Wide`](crate::wide::Wide).

/// Magnitudes are below 2^60, so the sum of this many products is below 2^127.
const ROWS: usize = 128;
const BITS: i32 = 60;
/// With fewer rows than this, adding the sums would cost more than adding the rows.
const FEWEST_ROWS: usize = 8;

/// Rows whose values are each an integer times two to its column's exponent.
pub(crate) struct Scaled<'a, const N: usize> {
    pub rows: &'a [[i64; N]],
    pub exponents: [i32; N],
}

impl<const N: usize> Scaled<'_, N> {
    /// The sum of a column, and its exponent.
    #[inline]
    pub fn sum(&self, at: usize) -> (i128, i32) {
        (self.rows.iter().map(|row| i128::from(row[at])).sum(), self.exponents[at])
    }

    /// The sum of the products of two columns, and its exponent.
    #[inline]
    pub fn products(&self, a: usize, b: usize) -> (i128, i32) {
        let products = self.rows.iter().map(|row| i128::from(row[a]) * i128::from(row[b]));
        (products.sum(), self.exponents[a] + self.exponents[b])
    }
}

/// Gives each row once: to `scaled` with others if it can be, and otherwise to `single`.
#[inline]
pub(crate) fn split<T, const N: usize>(
    total: &mut T,
    mut rows: impl Iterator<Item = [f64; N]>,
    scaled: impl Fn(&mut T, Scaled<N>),
    single: impl Fn(&mut T, [f64; N]),
) {
    let (mut doubles, mut integers) = ([[0.0; N]; ROWS], [[0; N]; ROWS]);
    loop {
        let count = doubles.iter_mut().zip(&mut rows).map(|(slot, row)| *slot = row).count();
        let doubles = &doubles[..count];
        if count < FEWEST_ROWS {
            return doubles.iter().for_each(|&row| single(total, row));
        }
        let exponents: [i32; N] = std::array::from_fn(|at| unit(doubles.iter().map(|row| row[at])));
        let factors = exponents.map(|exponent| f64::from_bits(((1023 - exponent) as u64) << 52));
        let mut kept = 0;
        for &row in doubles {
            let mut is_exact = true;
            for at in 0..N {
                let value = row[at] * factors[at];
                let integer = value as i64;
                // A product that underflows is not exact, though it may be zero.
                is_exact &= (integer as f64 == value) & ((integer == 0) == (row[at] == 0.0));
                integers[kept][at] = integer;
            }
            match is_exact {
                true => kept += 1,
                false => single(total, row),
            }
        }
        scaled(total, Scaled { rows: &integers[..kept], exponents });
    }
}

/// An exponent whose power of two has an inverse, and brings every finite value below 2^[`BITS`].
#[inline]
fn unit(values: impl Iterator<Item = f64>) -> i32 {
    let field = values.map(|value| (value.to_bits() >> 52) as i32 & 0x7ff).max().unwrap_or(0);
    (field - 1022 - BITS).max(-1022)
}

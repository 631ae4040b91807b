//! Blanks, which stand for literals in the [shape](crate::Shape) of a query.

use crate::literal;

/// The kinds of literal that are typed differently.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Blank {
    /// In quotes, and so of whatever type its place calls for.
    Text,
    /// A whole number that fits in 32 bits.
    Integer,
    /// A larger whole number.
    Bigint,
    /// With a point.
    Decimal,
    /// An integer that is known to be from 1 to [`MAX_WIDTH`], as the seconds of a bucket are.
    Width,
}

/// The greatest [`Blank::Width`].
pub const MAX_WIDTH: i64 = 1 << 30;

const LETTERS: [(Blank, char); 5] = [
    (Blank::Text, 't'),
    (Blank::Integer, 'i'),
    (Blank::Bigint, 'b'),
    (Blank::Decimal, 'd'),
    (Blank::Width, 'w'),
];

impl Blank {
    /// How the blank for the literal with this number is written.
    pub fn name(self, number: usize) -> String {
        format!("${}{number}", LETTERS[self as usize].1)
    }

    /// The kind and the number of the blank with a name, if that is one.
    pub fn named(name: &str) -> Option<(Self, usize)> {
        let name = name.strip_prefix('$')?;
        let parse = |(blank, letter)| Some((blank, name.strip_prefix(letter)?.parse().ok()?));
        LETTERS.into_iter().find_map(parse)
    }
}

/// The double that can stand for a decimal literal. It has none if the double would
/// compare otherwise with some `bigint`.
pub fn as_double(digits: &str) -> Option<f64> {
    let float = trefoil_scalar::number::parse_float::<f64>(digits).ok()?;
    let is_safe = match float.abs() {
        magnitude if magnitude > 2f64.powi(63) || float.fract() != 0.0 => true,
        magnitude => magnitude < 2f64.powi(53) && literal::whole(digits).is_ok(),
    };
    is_safe.then_some(float)
}

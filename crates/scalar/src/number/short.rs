//! Numerics of up to 18 digits, which are read, worked on and written without an allocation.
//!
//! An integer column beside a decimal literal makes one in every row. Whatever does not fit here is
//! left to [`Numeric`], whose results these must equal.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, LargeBinaryArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{DataType, Int64Type};
use trefoil_model::Result;

use super::Numeric;
use crate::Argument;

/// An integer, divided by ten to the power of the scale.
#[derive(Clone, Copy)]
pub(crate) struct Short(i64, u16);

impl Short {
    /// From the bytes of [`Numeric::encode`].
    fn decode(bytes: &[u8]) -> Option<Self> {
        match *bytes {
            [2, high, low] => Some(Self(0, u16::from_be_bytes([high, low]))),
            [class @ (1 | 3), first, second, ref digits @ .., _, high, low]
                if digits.len() <= 18 =>
            {
                let (mask, sign) = if class == 1 { (0xff, -1) } else { (0, 1) };
                let whole = i32::from(u16::from_be_bytes([first ^ mask, second ^ mask])) - 0x8000;
                let scale = u16::from_be_bytes([high, low]);
                let zeros = u32::try_from(whole + i32::from(scale) - digits.len() as i32).ok()?;
                let value =
                    digits.iter().fold(0, |sum, it| sum * 10 + i64::from((it ^ mask) & 0xf));
                Some(Self(10i64.checked_pow(zeros)?.checked_mul(sign * value)?, scale))
            }
            _ => None,
        }
    }

    fn encode(self, out: &mut Vec<u8>) {
        let Self(value, scale) = self;
        out.push((2 + value.signum()) as u8);
        if value != 0 {
            let (mut text, mut first, mut rest) = ([0; 20], 20, value.unsigned_abs());
            while rest > 0 {
                first -= 1;
                (text[first], rest) = (b'0' + (rest % 10) as u8, rest / 10);
            }
            let (start, zeros) =
                (out.len(), text.iter().rev().take_while(|&&it| it == b'0').count());
            out.extend(((20 - first as i32 - i32::from(scale) + 0x8000) as u16).to_be_bytes());
            out.extend(&text[first..20 - zeros]);
            out.push(0);
            if value < 0 {
                out[start..].iter_mut().for_each(|byte| *byte = !*byte);
            }
        }
        out.extend(scale.to_be_bytes());
    }

    /// Its digits at a scale that is no less than its own.
    fn at(self, scale: u32) -> Option<i64> {
        self.0.checked_mul(10i64.checked_pow(scale.checked_sub(self.1.into())?)?)
    }

    pub fn plus(self, other: Self) -> Option<Self> {
        let scale = self.1.max(other.1);
        Some(Self(self.at(scale.into())?.checked_add(other.at(scale.into())?)?, scale))
    }

    pub fn minus(self, other: Self) -> Option<Self> {
        self.plus(Self(other.0.checked_neg()?, other.1))
    }

    pub fn times(self, other: Self) -> Option<Self> {
        let scale = self.1.checked_add(other.1).filter(|&it| it <= 36)?;
        Some(Self(self.0.checked_mul(other.0)?, scale))
    }

    fn trimmed(mut self) -> Self {
        while self.1 > 0 && self.0 % 10 == 0 {
            self = Self(self.0 / 10, self.1 - 1);
        }
        self
    }
}

impl Numeric {
    /// Adds the number that some [bytes](Self::encode) stand for.
    pub fn add_encoded(&mut self, bytes: &[u8]) -> Result<()> {
        if let Self::Finite(digits, scale) = self
            && let Some(short) = Short::decode(bytes).and_then(|it| it.at(*scale))
        {
            *digits += short;
        } else {
            *self = self.plus(&Self::decode(bytes))?;
        }
        Ok(())
    }
}

/// A column of numerics, unless some row has none that is short.
fn column(
    rows: usize,
    nulls: Option<NullBuffer>,
    value: impl Fn(usize) -> Option<Short>,
) -> Option<ArrayRef> {
    let (mut bytes, mut ends) = (Vec::with_capacity(12 * rows), vec![0; rows + 1]);
    for (row, end) in ends[1..].iter_mut().enumerate() {
        if nulls.as_ref().is_none_or(|it| it.is_valid(row)) {
            value(row)?.encode(&mut bytes);
        }
        *end = bytes.len() as i64;
    }
    Some(Arc::new(LargeBinaryArray::new(OffsetBuffer::new(ends.into()), bytes.into(), nulls)))
}

/// Values as numerics, if they are integers.
pub(crate) fn of_integers(values: &ArrayRef) -> Option<ArrayRef> {
    values.data_type().is_signed_integer().then_some(())?;
    let values = arrow::compute::cast(values, &DataType::Int64).ok()?;
    let values = values.as_primitive::<Int64Type>();
    column(values.len(), values.nulls().cloned(), |row| Some(Short(values.value(row), 0)))
}

/// Values without the zeros at the end of their fractions, if they are short numerics.
pub(crate) fn trimmed(values: &ArrayRef) -> Option<ArrayRef> {
    let values = values.as_binary_opt::<i64>()?;
    column(values.len(), values.nulls().cloned(), |row| {
        Short::decode(values.value(row)).map(Short::trimmed)
    })
}

/// The results of an operation, if it has two operands, and those and the results are short numerics.
pub(crate) fn apply(
    operands: &[Argument],
    rows: usize,
    operation: impl Fn(Short, Short) -> Option<Short>,
) -> Option<ArrayRef> {
    let [left, right] = operands else { return None };
    let [own, its] = [left, right].map(|it| it.values.nulls().filter(|_| !it.is_constant));
    let [left, right] = [left.values.as_binary_opt::<i64>()?, right.values.as_binary_opt()?];
    let read = |values: &LargeBinaryArray, row: usize| {
        Short::decode(values.value(row.min(values.len() - 1)))
    };
    column(rows, NullBuffer::union(own, its), |row| operation(read(left, row)?, read(right, row)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_result_is_that_of_the_general_arithmetic() {
        let texts = "0 0.00 1 -1 0.1 -0.10 2.675 1000 -1200.0 0.00005 1e-30 3037000500 999999999999999999 \
                     -99999999.9999999999 9000000000000000000 9223372036854775807 1e19 NaN Infinity";
        let numbers = Vec::from_iter(texts.split(' ').map(|it| Numeric::parse(it).unwrap()));
        let mut compared = 0;
        let mut check = |short: Option<Short>, expected: Numeric| {
            let (Some(short), mut bytes) = (short, Vec::new()) else { return };
            short.encode(&mut bytes);
            assert_eq!(bytes, expected.encode(), "{expected}");
            compared += 1;
        };
        check(Some(Short(i64::MIN, 0)), i64::MIN.into());
        for (a, b) in numbers.iter().flat_map(|a| numbers.iter().map(move |b| (a, b))) {
            let mut sum = a.clone();
            sum.add_encoded(&b.encode()).unwrap();
            assert_eq!(sum.encode(), a.plus(b).unwrap().encode());
            let [Some(x), Some(y)] = [a, b].map(|it| Short::decode(&it.encode())) else { continue };
            check(Some(x.trimmed()), a.trimmed());
            check(x.plus(y), a.plus(b).unwrap());
            check(x.minus(y), a.minus(b).unwrap());
            check(x.times(y), a.times(b).unwrap());
        }
        assert!(compared > 600, "{compared}");
    }
}

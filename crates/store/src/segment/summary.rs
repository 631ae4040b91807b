//! What one series' values come to in one period: their count, exact sum, least and greatest.
//!
//! The least and the greatest are stored as integers on a [scale](trefoil_kernels::scale). The exact sum of
//! doubles takes up to a hundred bits, but is very near the sum of the decimals that they stand for. So
//! that is stored, as an integer, with the few last places by which the two differ.
//!
//! ```text
//! record = scale | base | spread | sum less count * base | remainder | nulls
//! ```
//!
//! Zeros at the end are left out, and a summary of nothing has no bytes. A record is read back as it is
//! written, and if it does not give the summary exactly, the summary is written out in full instead.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use trefoil_exact::{Sum, unrank};
use trefoil_kernels::lanes::Stretch;
use trefoil_kernels::scale::{Scale, float, ladder};
use trefoil_kernels::varint::{Cursor, put_signed, put_unsigned, unzigzag, zigzag};
use trefoil_model::ColumnType;

use crate::value_column::{ValueColumn, is_float, key};

/// A record's first byte if its summary is written out in full.
const IN_FULL: u8 = u8::MAX;
/// A larger remainder suggests that the values between the extremes have more decimals than those.
const USUAL_REMAINDER: u64 = 1 << 14;

/// Some values, none of them null.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub count: u32,
    /// As [keys](key).
    pub least: i64,
    pub greatest: i64,
    /// One of these is in use: the first for floats, the second for integers.
    pub sum: Sum,
    pub integer_sum: i128,
}

impl Default for Summary {
    fn default() -> Self {
        Self { count: 0, least: i64::MAX, greatest: i64::MIN, sum: Sum::default(), integer_sum: 0 }
    }
}

impl Summary {
    /// Takes in a cell that is not null.
    #[inline(always)]
    pub fn add(&mut self, ty: ColumnType, bits: u64) {
        let key = key(ty, bits);
        self.count += 1;
        (self.least, self.greatest) = (self.least.min(key), self.greatest.max(key));
        match is_float(ty) {
            true => self.sum.add(float(ty, bits)),
            false => self.integer_sum += i128::from(bits as i64),
        }
    }

    /// Of those of some cells that are not null.
    #[inline]
    pub fn of(cells: &ValueColumn, rows: Range<usize>) -> Self {
        let mut summary = Self::default();
        rows.filter_map(|row| cells.number(row)).for_each(|bits| summary.add(cells.ty, bits));
        summary
    }

    #[inline]
    pub fn of_doubles(Stretch { len, sums, least, greatest, .. }: Stretch) -> Self {
        let sum = Sum::of_pair(sums[0], sums[1]).expect("a splitter's parts are finite");
        Self { count: len as u32, least, greatest, sum, integer_sum: 0 }
    }

    /// Takes in the values of another.
    #[inline]
    pub fn merge(&mut self, other: &Self) {
        self.count += other.count;
        self.least = self.least.min(other.least);
        self.greatest = self.greatest.max(other.greatest);
        self.sum.merge(&other.sum);
        self.integer_sum += other.integer_sum;
    }

    /// Appends its record. Its values and the nulls among them are so many `rows`.
    pub fn encode(&self, ty: ColumnType, rows: u32, out: &mut Vec<u8>) {
        if self.count == 0 {
            return;
        }
        let mut best: Option<(u8, i64, [u64; 4])> = None;
        for (position, &scale) in (0..).zip(ladder(ty)) {
            let Some((base, fields)) = self.condense(scale, ty, rows) else { continue };
            if fields[2] < USUAL_REMAINDER {
                best = Some((position, base, fields));
                break;
            }
            best = best.or(Some((position, base, fields)));
        }
        let Some((position, base, fields)) = best else {
            out.push(IN_FULL);
            postcard::to_io(self, out).expect("plain data serialises");
            return;
        };
        out.push(position);
        put_signed(out, base);
        let end = fields.iter().rposition(|&field| field != 0).map_or(0, |last| last + 1);
        fields[..end].iter().for_each(|&field| put_unsigned(out, field));
    }

    /// From the record of so many `rows`.
    #[inline]
    pub fn decode(record: &[u8], ty: ColumnType, rows: u32) -> Option<Self> {
        let mut bytes = Cursor(record);
        let scale = match bytes.byte() {
            None => return Some(Self::default()),
            Some(IN_FULL) => return postcard::from_bytes(bytes.0).ok(),
            Some(position) => *ladder(ty).get(usize::from(position))?,
        };
        let base = bytes.signed()?;
        let mut next = || if bytes.0.is_empty() { Some(0) } else { bytes.unsigned() };
        Self::expand((scale, base), ty, rows, [next()?, next()?, next()?, next()?])
    }

    #[inline]
    fn expand(
        (scale, base): (Scale, i64),
        ty: ColumnType,
        rows: u32,
        [spread, excess, remainder, nulls]: [u64; 4],
    ) -> Option<Self> {
        let count = rows.checked_sub(nulls.try_into().ok()?)?;
        let ends = [scale.cell(base), scale.cell(base.wrapping_add(spread as i64))];
        let [a, b] = ends.map(|bits| key(ty, bits));
        let mut summary = Self { count, least: a.min(b), greatest: a.max(b), ..Self::default() };
        let total = i128::from(base) * i128::from(count) + i128::from(excess);
        if is_float(ty) {
            let remainder = unzigzag(remainder) as f64 * scale.last_place(ty, ends);
            summary.sum = Sum::of_pair(scale.decimal(ty, total as i64), remainder)?;
        } else {
            summary.integer_sum = total;
        }
        Some(summary)
    }

    /// The base and the fields that would give it back on a scale, if there are any.
    #[inline]
    fn condense(&self, scale: Scale, ty: ColumnType, rows: u32) -> Option<(i64, [u64; 4])> {
        let cell = |key: i64| match ty {
            ColumnType::Float32 => (unrank(key) as f32).to_bits().into(),
            ColumnType::Float64 => unrank(key).to_bits(),
            _ => key as u64,
        };
        let ends = [cell(self.least), cell(self.greatest)];
        let (a, b) = (scale.integer(ends[0])?, scale.integer(ends[1])?);
        let base = a.min(b);
        let least_total = i128::from(base) * i128::from(self.count);
        let (mut total, mut remainder) = (self.integer_sum, 0);
        if is_float(ty) {
            total = scale.nearest_decimal(self.sum.pair()?.0).map_or(least_total, i128::from);
            total = total.max(least_total);
            let mut rest = self.sum.clone();
            rest.add(-scale.decimal(ty, total as i64));
            remainder = (rest.value() / scale.last_place(ty, ends)) as i64;
        }
        let excess = (total - least_total).try_into().ok()?;
        let fields = [a.abs_diff(b), excess, zigzag(remainder), (rows - self.count).into()];

        let back = Self::expand((scale, base), ty, rows, fields)?;
        let exactly = |summary: &Self| {
            Some((summary.least, summary.greatest, summary.integer_sum, summary.sum.pair()?))
        };
        (exactly(&back)? == exactly(self)?).then_some((base, fields))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ordinary_readings_take_a_few_bytes_and_all_others_still_come_back() {
        let minute = |of: fn(f64) -> f64| (0..57).map(|at| of((at * at % 41).into())).collect();
        let cases: [(Vec<f64>, usize); 9] = [
            (vec![0.0; 57], 2),
            (minute(|n| 2_400.0 + n), 6),
            (minute(|n| (1_612.0 + n) / 10.0), 7),
            (minute(|n| (n - 20.0) / 100.0), 7),
            (minute(|n| (((1_612.0 + n) / 10.0) as f32).into()), 7),
            (minute(|n| ((1.0 + n.sqrt() / 9.0) as f32).into()), 16),
            (minute(f64::sqrt), 48),
            (vec![1.5, -0.0, 2.5], 48),
            (vec![1e100, f64::NAN, 1e-100, 7.0], 200),
        ];
        for (values, most_bytes) in cases {
            let (ty, mut record) = (ColumnType::Float64, Vec::new());
            let mut summary = Summary::default();
            values.iter().for_each(|value| summary.add(ty, value.to_bits()));
            summary.encode(ty, values.len() as u32, &mut record);
            assert!(record.len() <= most_bytes, "{} bytes for {values:?}", record.len());

            let back = Summary::decode(&record, ty, values.len() as u32);
            let all = |of: &Summary| (of.count, of.least, of.greatest, of.sum.mean(7).to_bits());
            assert_eq!(all(&back.unwrap()), all(&summary));
        }
    }
}

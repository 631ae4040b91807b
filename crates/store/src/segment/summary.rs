//! What one series' values come to in one period: their count, exact sum, least and greatest.
//!
//! A summary is stored with the [`Frame`] of the same values, and says little that is new. The least
//! is the frame's base, and the greatest is a few bits more. The exact sum of doubles takes up to a
//! hundred bits, but is very near the sum of the decimals that they stand for. So that is stored,
//! as an integer, with the few last places by which the two differ.
//!
//! ```text
//! record = scale | base | spread | sum less count * base | remainder | nulls
//! ```
//!
//! Zeros at the end are left out. A record is read back as it is written, and if it does not give
//! the summary exactly, the summary is written out in full instead.

use serde::{Deserialize, Serialize};
use trefoil_exact::{Sum, unrank};
use trefoil_model::ColumnType;

use super::frame::{Fitter, Frame};
use crate::cells::{float, is_float, key};
use crate::wire::{Cursor, put_unsigned, unzigzag, zigzag};

/// Set in a record's first byte if its summary is written out in full.
const IN_FULL: u8 = 0x80;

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

    /// From the record of so many `rows`, whose frame has this `width`.
    #[inline]
    pub fn decode(record: &[u8], width: u8, ty: ColumnType, rows: u32) -> Option<Self> {
        let mut bytes = Cursor(record);
        let frame = Frame::decode(&mut bytes, width)?;
        if record.first().is_some_and(|first| first & IN_FULL != 0) {
            return postcard::from_bytes(bytes.0).ok();
        }
        let mut next = || if bytes.0.is_empty() { Some(0) } else { bytes.unsigned() };
        Self::expand(frame, ty, rows, [next()?, next()?, next()?, next()?])
    }

    #[inline]
    fn expand(frame: Frame, ty: ColumnType, rows: u32, fields: [u64; 4]) -> Option<Self> {
        let [spread, excess, remainder, nulls] = fields;
        let count = rows.checked_sub(nulls.try_into().ok()?)?;
        if count == 0 {
            return Some(Self::default());
        }
        let ends = [frame.cell(0), frame.cell(spread)];
        let [a, b] = ends.map(|bits| key(ty, bits));
        let mut summary = Self { count, least: a.min(b), greatest: a.max(b), ..Self::default() };
        let total = i128::from(frame.base()) * i128::from(count) + i128::from(excess);
        if is_float(ty) {
            let remainder = unzigzag(remainder) as f64 * frame.last_place(ty, ends);
            summary.sum = Sum::of_pair(frame.decimal(ty, total as i64), remainder)?;
        } else {
            summary.integer_sum = total;
        }
        Some(summary)
    }

    /// The fields that would give it back, if its values are ordinary ones.
    fn condense(&self, frame: Frame, spread: u64, ty: ColumnType, rows: u32) -> Option<[u64; 4]> {
        let least_total = i128::from(frame.base()) * i128::from(self.count);
        let (mut total, mut remainder) = (self.integer_sum, 0);
        if is_float(ty) {
            total = frame.nearest_decimal(self.sum.value()).map_or(least_total, i128::from);
            total = total.max(least_total);
            let mut rest = self.sum.clone();
            rest.add(-frame.decimal(ty, total as i64));
            let ends = [frame.cell(0), frame.cell(spread)];
            remainder = (rest.value() / frame.last_place(ty, ends)) as i64;
        }
        let excess = (total - least_total).try_into().ok()?;
        let fields = [spread, excess, zigzag(remainder), (rows - self.count).into()];

        let back = Self::expand(frame, ty, rows, fields)?;
        let exactly = |summary: &Self| {
            Some((summary.least, summary.greatest, summary.integer_sum, summary.sum.pair()?))
        };
        (exactly(&back)? == exactly(self)?).then_some(fields)
    }
}

/// What a [`Survey`] needs of ordinary floats, in a third of the time and under half the memory.
#[derive(Clone)]
pub struct Gist {
    sum: Sum,
    least: f64,
    greatest: f64,
    count: u32,
}

impl Default for Gist {
    fn default() -> Self {
        Self { sum: Sum::default(), least: f64::MAX, greatest: f64::MIN, count: 0 }
    }
}

impl Gist {
    /// Whether comparing it as a float orders it as its key does.
    #[inline(always)]
    pub fn is_ordinary(value: f64) -> bool {
        value.is_finite() && value.to_bits() != (-0.0f64).to_bits()
    }

    /// Takes in an ordinary value.
    #[inline(always)]
    pub fn add(&mut self, value: f64) {
        self.least = if value < self.least { value } else { self.least };
        self.greatest = if value > self.greatest { value } else { self.greatest };
        self.count += 1;
        self.sum.add(value);
    }
}

/// Finds the frame and the summary of some values, in one pass over them.
#[derive(Clone)]
pub struct Survey {
    fitter: Fitter,
    summary: Summary,
}

impl Survey {
    pub fn new(ty: ColumnType) -> Self {
        Self { fitter: Fitter::new(ty), summary: Summary::default() }
    }

    /// Takes in a cell that is not null, of the type that it was made for.
    #[inline(always)]
    pub fn add(&mut self, ty: ColumnType, bits: u64) {
        self.fitter.add(bits);
        self.summary.add(ty, bits);
    }

    /// Shows the frame a cell that is in a [`Gist`].
    #[inline]
    pub fn sample(&mut self, bits: u64) {
        self.fitter.add(bits);
    }

    /// Takes in the values of a gist. The frame holds those that have no more decimals than its
    /// extremes and the samples have.
    pub fn add_gist(&mut self, ty: ColumnType, gist: &Gist) {
        if gist.count == 0 {
            return;
        }
        let cell = |value: f64| match ty {
            ColumnType::Float32 => (value as f32).to_bits().into(),
            _ => value.to_bits(),
        };
        let [least, greatest] = [gist.least, gist.greatest].map(cell);
        self.fitter.add(least);
        self.fitter.add(greatest);
        // As bits, floats of both signs are least at zero.
        if gist.least < 0.0 && 0.0 < gist.greatest {
            self.fitter.add(0);
        }
        let summary = &mut self.summary;
        summary.count += gist.count;
        summary.least = summary.least.min(key(ty, least));
        summary.greatest = summary.greatest.max(key(ty, greatest));
        summary.sum.merge(&gist.sum);
    }

    /// Takes in the values of a summary.
    #[inline]
    pub fn add_summary(&mut self, ty: ColumnType, other: &Summary) {
        let summary = &mut self.summary;
        let cell = |key: i64| match ty {
            ColumnType::Float32 => (unrank(key) as f32).to_bits().into(),
            ColumnType::Float64 => unrank(key).to_bits(),
            _ => key as u64,
        };
        if other.least < summary.least {
            summary.least = other.least;
            self.fitter.add(cell(other.least));
        }
        if other.greatest > summary.greatest {
            summary.greatest = other.greatest;
            self.fitter.add(cell(other.greatest));
        }
        summary.count += other.count;
        summary.sum.merge(&other.sum);
        summary.integer_sum += other.integer_sum;
    }

    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    pub fn frame(&self) -> Frame {
        self.fitter.frame()
    }

    /// Appends the record of its values, which with the nulls among them are so many `rows`.
    pub fn encode(&self, ty: ColumnType, rows: u32, out: &mut Vec<u8>) {
        if rows == 0 {
            return;
        }
        let frame = self.frame();
        let Some(fields) = self.summary.condense(frame, self.fitter.spread(), ty, rows) else {
            frame.encode(IN_FULL, out);
            postcard::to_io(&self.summary, out).expect("plain data serialises");
            return;
        };
        frame.encode(0, out);
        let end = fields.iter().rposition(|&field| field != 0).map_or(0, |last| last + 1);
        fields[..end].iter().for_each(|&field| put_unsigned(out, field));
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
            let mut survey = Survey::new(ty);
            values.iter().for_each(|value| survey.add(ty, value.to_bits()));
            survey.encode(ty, values.len() as u32, &mut record);
            assert!(record.len() <= most_bytes, "{} bytes for {values:?}", record.len());

            let back = Summary::decode(&record, survey.frame().width, ty, values.len() as u32);
            let all = |of: &Summary| (of.count, of.least, of.greatest, of.sum.mean(7).to_bits());
            assert_eq!(all(&back.unwrap()), all(&survey.summary));
        }
    }
}

//! Summing up the doubles of one series by periods of time.
//!
//! Periods often have about ten rows, and seldom the same number twice. So rows are taken a vector at a time,
//! and those past the end are masked: no branch then depends on where the period ends.

use trefoil_exact::{Splitter, rank};

use super::simd::Simd;
use super::{LANES, Order, Row};

/// What some doubles come to.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Stretch {
    /// How many periods after the first they lie.
    pub period: usize,
    /// How many they are.
    pub len: usize,
    /// The sums of their two [parts](Splitter::split).
    pub sums: [f64; 2],
    /// The least [`rank`].
    pub least: i64,
    /// The greatest.
    pub greatest: i64,
}

kernel!(
    /// Replaces `out` by the stretches of the first `len` rows, whose times rise and which a splitter may sum. The
    /// periods are given as the last time of the first row's, and their length.
    ///
    /// It is quickest if the slices go on beyond those rows, with anything.
    pub fn by_periods(splitter: Splitter, rows: (&[i64], &[u64]), len: usize, periods: (i64, i64), out: &mut Vec<Stretch>)
        = by_periods
);

#[inline(always)]
fn by_periods<S: Simd>(
    simd: S,
    splitter: Splitter,
    rows: (&[i64], &[u64]),
    len: usize,
    periods: (i64, i64),
    out: &mut Vec<Stretch>,
) {
    let ((times, cells), (mut last, length), mut start, mut period) = (rows, periods, 0, 0);
    out.clear();
    while start < len {
        if times[start] > last {
            let beyond = times[start].abs_diff(last);
            let steps = if beyond <= length as u64 { 1 } else { beyond.div_ceil(length as u64) };
            (period, last) =
                (period + steps as usize, last.saturating_add_unsigned(steps * length as u64));
        }
        let (times, cells) = (&times[start..], &cells[start..]);
        let stretch = by_vectors(simd, splitter, (times, cells), len - start, last)
            .unwrap_or_else(|| one_by_one(splitter, (&times[..len - start], cells), last));
        start += stretch.len;
        out.push(Stretch { period, ..stretch });
    }
}

/// Takes those of the first `most` rows that are not after `last`, unless the slices end within a vector.
#[inline(always)]
fn by_vectors<S: Simd>(
    simd: S,
    splitter: Splitter,
    (times, cells): (&[i64], &[u64]),
    most: usize,
    last: i64,
) -> Option<Stretch> {
    let (zero, none, constant) =
        (simd.splat(0), simd.splat(i64::MIN as u64), simd.splat(splitter.constant().to_bits()));
    // The least key is found as the greatest of their inverses.
    let (mut coarse, mut fine, mut least, mut greatest, mut len) = (zero, zero, none, none, 0);
    loop {
        let times: &[i64; LANES] = times[len..].first_chunk()?;
        let later =
            simd.above(simd.load(&Row(times.map(i64::cast_unsigned))), simd.splat(last as u64));
        let count = (later.trailing_zeros() as usize).min(most - len);
        let (own, cells) = (((1u32 << count) - 1) as u16, Row(*cells[len..].first_chunk()?));
        let (values, keys) =
            (simd.select(own, simd.load(&cells), zero), Order::new(true).keys(simd, &cells));
        let rounded = simd.sub(simd.add(values, constant), constant);
        (coarse, fine) = (simd.add(coarse, rounded), simd.add(fine, simd.sub(values, rounded)));
        greatest = simd.max(greatest, simd.select(own, keys, none));
        least = simd.max(least, simd.select(own, simd.xor(keys, simd.splat(u64::MAX)), none));
        len += count;
        if count < LANES {
            let sums = [simd.total(coarse), simd.total(fine)];
            return Some(Stretch {
                period: 0,
                len,
                sums,
                least: !simd.greatest(least),
                greatest: simd.greatest(greatest),
            });
        }
    }
}

fn one_by_one(splitter: Splitter, (times, cells): (&[i64], &[u64]), last: i64) -> Stretch {
    let rows = times.iter().zip(cells).take_while(|(time, _)| **time <= last);
    rows.map(|(_, &cell)| f64::from_bits(cell)).fold(Stretch::EMPTY, |all, value| {
        let (sums, least, greatest) = (splitter.split(value), rank(value), rank(value));
        all.and(&Stretch { period: 0, len: 1, sums, least, greatest })
    })
}

impl Stretch {
    /// Of no doubles.
    pub const EMPTY: Self =
        Self { period: 0, len: 0, sums: [0.0; 2], least: i64::MAX, greatest: i64::MIN };

    /// With those of another of the same splitter, which may sum them all.
    #[inline(always)]
    pub fn and(self, other: &Self) -> Self {
        Self {
            period: self.period,
            len: self.len + other.len,
            sums: [self.sums[0] + other.sums[0], self.sums[1] + other.sums[1]],
            least: self.least.min(other.least),
            greatest: self.greatest.max(other.greatest),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use trefoil_exact::Sum;

    use super::*;
    use crate::lanes::Isa;

    #[test]
    fn a_stretch_has_the_exact_sum_and_the_extremes_of_just_its_rows() {
        let (mut rng, mut split) = (StdRng::seed_from_u64(1), 0);
        for _ in 0..2000 {
            let (scale, range) = (rng.random_range(-1060..1000), rng.random_range(1..36));
            let (sign, len) = (
                *[0.0, 0.5].choose(&mut rng).unwrap(),
                *[1, 16, 40, Splitter::MOST].choose(&mut rng).unwrap(),
            );
            let cells = Vec::from_iter((0..len).map(|_| {
                let magnitude =
                    2f64.powi(scale / 2) * 2f64.powi(scale / 2 + rng.random_range(0..range));
                let value =
                    rng.random_range(1.0..2.0) * magnitude * f64::from(rng.random_bool(0.9));
                if rng.random_bool(sign) { -value } else { value }.to_bits()
            }));
            let Some(splitter) = Splitter::for_bits(&cells) else { continue };
            split += 1;
            let (most, length) =
                (rng.random_range(1..=len), *[1, 10, 16, 5000].choose(&mut rng).unwrap());
            let times = Vec::from_iter((0..len).map(|at| (at % most + at % most / 50 * 70) as i64));
            let (mut found, mut start) = (Vec::new(), 0);
            let isa = Isa::all().choose(&mut rng).unwrap();
            isa.by_periods(splitter, (&times, &cells), most, (length - 1, length), &mut found);
            for stretch in found {
                let (period, cells) = (times[start] / length, &cells[start..]);
                let expected =
                    one_by_one(splitter, (&times[start..most], cells), (period + 1) * length - 1);
                assert_eq!(stretch, Stretch { period: period as usize, ..expected });
                let mut rest = Sum::of_pair(-stretch.sums[0], -stretch.sums[1]).unwrap();
                cells[..stretch.len].iter().for_each(|&cell| rest.add(f64::from_bits(cell)));
                assert_eq!(rest.value(), 0.0);
                start += stretch.len;
            }
            assert_eq!(start, most);
        }
        assert!((1500..2000).contains(&split), "{split}");
    }
}

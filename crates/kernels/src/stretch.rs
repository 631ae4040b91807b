//! Summing up the doubles of one series by periods of time.
//!
//! Periods often have about ten rows, and seldom the same number twice. So rows are taken a fixed window at a time,
//! and those past the end are masked: no branch then depends on where the period ends.

use multiversion::multiversion;
use trefoil_exact::{Splitter, rank};

const LANES: usize = 8;
const WINDOW: usize = 2 * LANES;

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

/// Replaces `out` by the stretches of the first `len` rows, whose times rise and which a splitter may sum. The first
/// lies in the period that ends at `last`, and periods are `length` long.
///
/// It is quickest if the slices go on beyond those rows, with anything.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl+popcnt", "x86_64+avx2+popcnt"))]
pub fn by_periods(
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
        let stretch = by_windows(splitter, (times, cells), len - start, last)
            .unwrap_or_else(|| one_by_one(splitter, (&times[..len - start], cells), last));
        start += stretch.len;
        out.push(Stretch { period, ..stretch });
    }
}

/// Takes those of the first `most` rows that are not after `last`, unless the slices end within a window.
#[inline(always)]
fn by_windows(
    splitter: Splitter,
    (times, cells): (&[i64], &[u64]),
    most: usize,
    last: i64,
) -> Option<Stretch> {
    let (mut coarse, mut fine, mut len) = ([0.0; LANES], [0.0; LANES], 0);
    let (mut least, mut greatest) = ([i64::MAX; LANES], [i64::MIN; LANES]);
    loop {
        let (times, cells) =
            (times[len..].first_chunk::<WINDOW>()?, cells[len..].first_chunk::<WINDOW>()?);
        let later = (0..WINDOW).fold(0u16, |later, at| later | u16::from(times[at] > last) << at);
        let count = (later.trailing_zeros() as usize).min(most - len);
        for half in [0, LANES] {
            for lane in 0..LANES {
                let (is_in, value) = (half + lane < count, f64::from_bits(cells[half + lane]));
                let parts = splitter.split(if is_in { value } else { 0.0 });
                (coarse[lane], fine[lane]) = (coarse[lane] + parts[0], fine[lane] + parts[1]);
                least[lane] = least[lane].min(if is_in { rank(value) } else { i64::MAX });
                greatest[lane] = greatest[lane].max(if is_in { rank(value) } else { i64::MIN });
            }
        }
        len += count;
        if count < WINDOW {
            let sums = [reduce(coarse, |a, b| a + b), reduce(fine, |a, b| a + b)];
            let (least, greatest) = (reduce(least, i64::min), reduce(greatest, i64::max));
            return Some(Stretch { period: 0, len, sums, least, greatest });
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

/// Combines the lanes by halves, which keeps the work in vector registers.
#[inline(always)]
fn reduce<T: Copy>(mut lanes: [T; LANES], combine: impl Fn(T, T) -> T) -> T {
    for half in [4, 2, 1] {
        for lane in 0..half {
            lanes[lane] = combine(lanes[lane], lanes[lane + half]);
        }
    }
    lanes[0]
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use trefoil_exact::Sum;

    use super::*;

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
            by_periods(splitter, (&times, &cells), most, (length - 1, length), &mut found);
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

//! Summing up the doubles of one series as far as the end of a period.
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
    /// How many they are.
    pub len: usize,
    /// The sums of their two [parts](Splitter::split).
    pub sums: [f64; 2],
    /// The least [`rank`].
    pub least: i64,
    /// The greatest.
    pub greatest: i64,
}

/// Takes the rows up to the time `last` among the first `most`, whose times rise, and no more than a splitter may sum.
/// It is quickest if the slices go on beyond those, with anything.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub fn until(
    splitter: Splitter,
    (times, cells): (&[i64], &[u64]),
    most: usize,
    last: i64,
) -> Stretch {
    let most = most.min(Splitter::MOST);
    let (mut coarse, mut fine, mut counts) = ([0.0; LANES], [0.0; LANES], [0usize; LANES]);
    let (mut least, mut greatest) = ([i64::MAX; LANES], [i64::MIN; LANES]);
    let mut start = 0;
    loop {
        let (Some(some_times), Some(some_cells)) =
            (times[start..].first_chunk::<WINDOW>(), cells[start..].first_chunk::<WINDOW>())
        else {
            return one_by_one(splitter, (&times[..most], cells), last);
        };
        for half in [0, LANES] {
            for lane in 0..LANES {
                let is_in = (start + half + lane < most) & (some_times[half + lane] <= last);
                let value = f64::from_bits(some_cells[half + lane]);
                let parts = splitter.split(if is_in { value } else { 0.0 });
                (coarse[lane], fine[lane]) = (coarse[lane] + parts[0], fine[lane] + parts[1]);
                least[lane] = least[lane].min(if is_in { rank(value) } else { i64::MAX });
                greatest[lane] = greatest[lane].max(if is_in { rank(value) } else { i64::MIN });
                counts[lane] += usize::from(is_in);
            }
        }
        start += WINDOW;
        if start >= most || times[start] > last {
            break;
        }
    }
    Stretch {
        len: reduce(counts, |a, b| a + b),
        sums: [reduce(coarse, |a, b| a + b), reduce(fine, |a, b| a + b)],
        least: reduce(least, i64::min),
        greatest: reduce(greatest, i64::max),
    }
}

fn one_by_one(splitter: Splitter, (times, cells): (&[i64], &[u64]), last: i64) -> Stretch {
    let mut all = Stretch { len: 0, sums: [0.0; 2], least: i64::MAX, greatest: i64::MIN };
    for (_, &cell) in times.iter().zip(cells).take_while(|(time, _)| **time <= last) {
        let value = f64::from_bits(cell);
        let parts = splitter.split(value);
        all.sums = [all.sums[0] + parts[0], all.sums[1] + parts[1]];
        (all.least, all.greatest) = (all.least.min(rank(value)), all.greatest.max(rank(value)));
        all.len += 1;
    }
    all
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
                *[1, 16, 40, 1100].choose(&mut rng).unwrap(),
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
            let (most, last) = (rng.random_range(1..=len), rng.random_range(0..2 * len as i64));
            let times = Vec::from_iter((0..len).map(|at| (at % most) as i64));
            let found = until(splitter, (&times, &cells), most, last);
            assert_eq!(
                found,
                one_by_one(splitter, (&times[..most.min(Splitter::MOST)], &cells), last)
            );
            let mut rest = Sum::of_pair(-found.sums[0], -found.sums[1]).unwrap();
            cells[..found.len].iter().for_each(|&cell| rest.add(f64::from_bits(cell)));
            assert_eq!(rest.value(), 0.0);
        }
        assert!((1500..2000).contains(&split), "{split}");
    }
}

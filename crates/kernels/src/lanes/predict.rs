//! Choosing the predictor of one sequence that is to be [packed](crate::rice), and finding its residuals, 16 at a time.
//!
//! Readings lie near one another, so their distances from the first fit 32 bits.

use super::LANES;
use super::simd::Simd;
use crate::rice::{Predictor, Totals};
use crate::varint::zigzag;

/// A residual is under nine times the largest distance. So a lane's sum fits 32 bits, if that distance times the
/// number of vectors is below this.
const MOST: u64 = 1 << 28;

/// From position `LANES - n` on, this keeps the first `n` lanes.
static KEEP: [[i32; LANES]; 2] = [[-1; LANES], [0; LANES]];

kernel!(
    /// Replaces `out` by the residuals of the best predictor, and then zeros up to a whole vector. It gives
    /// nothing for less than a vector of values, or for any that are too far apart.
    pub(crate) fn predict(values: &[i64], centre: i64, scratch: &mut Vec<i32>, out: &mut Vec<u64>)
        -> Option<(Predictor, Totals)> = predict
);

#[inline(always)]
fn predict<S: Simd>(
    simd: S,
    values: &[i64],
    centre: i64,
    scratch: &mut Vec<i32>,
    out: &mut Vec<u64>,
) -> Option<(Predictor, Totals)> {
    let (len, distances) = (values.len(), distances(values, scratch)?);
    let (zero, from_centre) = (simd.splat32(0), values[0].wrapping_sub(centre));
    let centre = simd.splat32(-from_centre as i32);

    let mut sums = [zero; 4];
    for at in (0..len - 1).step_by(LANES) {
        let near: &[i32; LANES + 2] = distances[at..].first_chunk()?;
        let keep = keep(simd, len - 1 - at)?;
        for (sum, predictor) in sums.iter_mut().zip(Predictor::ALL) {
            *sum = simd.plus32(*sum, simd.and32(residuals(simd, predictor, near, centre)?, keep));
        }
    }
    let (mut predictor, mut sum) = (Predictor::Last, u64::MAX);
    for (&lanes, other) in sums.iter().zip(Predictor::ALL) {
        let own =
            total(simd, lanes) + if other == Predictor::Centre { zigzag(from_centre) } else { 0 };
        (predictor, sum) = if own < sum { (other, own) } else { (predictor, sum) };
    }

    let count = len - predictor.unpredicted();
    out.resize(count.next_multiple_of(LANES), 0);
    let (mut all, mut nonzero) = (zero, 0);
    for (at, out) in (0..).step_by(LANES).zip(out.as_chunks_mut().0) {
        let near: &[i32; LANES + 2] = distances[at..].first_chunk()?;
        let own = match predictor {
            Predictor::Centre => size(simd, simd.load32(near[1..].first_chunk()?), centre),
            _ => residuals(simd, predictor, near, centre)?,
        };
        let own = simd.and32(own, keep(simd, count - at)?);
        all = simd.or32(all, own);
        nonzero += simd.negative32(simd.minus32(zero, own)).count_ones();
        *out = simd.store(simd.extended(own)).0;
    }
    let all = simd.store32(all).iter().fold(0, |all, &lane| all | lane) as u64;
    Some((predictor, Totals { sum, all, nonzero: nonzero.into() }))
}

/// The distance of each value from the first, which comes twice, and then a vector of anything.
#[inline(always)]
fn distances<'a>(values: &[i64], scratch: &'a mut Vec<i32>) -> Option<&'a [i32]> {
    let last = values.len().checked_sub(LANES)?;
    if scratch.len() < values.len() + LANES + 2 {
        scratch.resize(values.len() + LANES + 2, 0);
    }
    let (first, mut all) = (values[0], [0; LANES]);
    for at in (0..values.len()).step_by(LANES) {
        let from: [i64; LANES] = *values[at.min(last)..].first_chunk()?;
        let to: &mut [i32; LANES] = scratch[at.min(last) + 1..].first_chunk_mut()?;
        for lane in 0..LANES {
            let distance = from[lane].wrapping_sub(first);
            (to[lane], all[lane]) = (distance as i32, all[lane] | distance.unsigned_abs());
        }
    }
    let all = all.iter().fold(0u64, |all, lane| all | lane);
    (all.saturating_mul(values.len().div_ceil(LANES) as u64) < MOST).then_some(scratch)
}

/// Those of the last 16 of some values.
#[inline(always)]
fn residuals<S: Simd>(
    simd: S,
    predictor: Predictor,
    near: &[i32; LANES + 2],
    centre: S::Narrow,
) -> Option<S::Narrow> {
    let last = simd.load32(near[1..].first_chunk()?);
    let fall = simd.minus32(simd.load32(near.first_chunk()?), last);
    let prediction = match predictor {
        Predictor::Last => last,
        Predictor::Mean => simd.plus32(last, simd.right32(fall, simd.splat32(1))),
        Predictor::Linear => simd.minus32(last, fall),
        Predictor::Centre => centre,
    };
    Some(size(simd, simd.load32(near.last_chunk()?), prediction))
}

#[inline(always)]
fn size<S: Simd>(simd: S, values: S::Narrow, predictions: S::Narrow) -> S::Narrow {
    let errors = simd.minus32(values, predictions);
    simd.xor32(simd.plus32(errors, errors), simd.right32(errors, simd.splat32(31)))
}

#[inline(always)]
fn keep<S: Simd>(simd: S, lanes: usize) -> Option<S::Narrow> {
    Some(simd.load32(KEEP.as_flattened()[LANES.saturating_sub(lanes)..].first_chunk()?))
}

#[inline(always)]
fn total<S: Simd>(simd: S, lanes: S::Narrow) -> u64 {
    simd.store32(lanes).iter().fold(0, |sum, &lane| sum + u64::from(lane as u32))
}

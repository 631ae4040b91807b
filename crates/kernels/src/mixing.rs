//! The permutation of 128 bits that rows' digests are made with: four rounds of a Feistel network.
//!
//! Replicas compare digests, so none of this can change without the format's version.

use multiversion::multiversion;
use multiversion::target::target_cfg_f;

/// Odd, and otherwise arbitrary: the fractions of the square roots of the first primes.
const KEYS: [u64; 5] = [
    0x6a09_e667_f3bc_c909,
    0xbb67_ae85_84ca_a73b,
    0x3c6e_f372_fe94_f82b,
    0xa54f_f53a_5f1d_36f1,
    0x510e_527f_ade6_82d1,
];
const LOW: u64 = u32::MAX as u64;

/// The two halves of a product of 128 bits, xored.
#[inline(always)]
fn scramble(half: u64, round: usize) -> u64 {
    let product = u128::from(half ^ KEYS[round]) * u128::from(KEYS[round + 1]);
    product as u64 ^ (product >> 64) as u64
}

/// The same from four products of 32 bits, which is all that vectors have.
#[inline(always)]
fn scramble_by_parts(half: u64, round: usize) -> u64 {
    let [[a, b], [c, d]] = [half ^ KEYS[round], KEYS[round + 1]].map(|it| [it & LOW, it >> 32]);
    let lowest = a.wrapping_mul(c);
    let first = b.wrapping_mul(c).wrapping_add(lowest >> 32);
    let second = a.wrapping_mul(d).wrapping_add(first & LOW);
    let high = b.wrapping_mul(d).wrapping_add(first >> 32).wrapping_add(second >> 32);
    high ^ (second << 32 | lowest & LOW)
}

/// Adds two words to a state, and permutes it.
#[inline(always)]
pub fn absorb([mut low, mut high]: [u64; 2], words: [u64; 2]) -> [u64; 2] {
    (low, high) = (low ^ words[0], high ^ words[1]);
    low ^= scramble(high, 0);
    high ^= scramble(low, 1);
    low ^= scramble(high, 2);
    high ^= scramble(low, 3);
    [low, high]
}

/// Has each of some states, given as their low and high halves, [`absorb`] `first` and its own second word.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub fn absorb_each(lows: &mut [u64], highs: &mut [u64], first: u64, seconds: &[u64]) {
    if target_cfg_f!(target_feature = "avx2") {
        return absorb_by_rounds(lows, highs, first, seconds);
    }
    for ((low, high), &second) in lows.iter_mut().zip(highs).zip(seconds) {
        [*low, *high] = absorb([*low, *high], [first, second]);
    }
}

/// A loop for each round keeps the chains of products short.
#[inline(always)]
fn absorb_by_rounds(lows: &mut [u64], highs: &mut [u64], first: u64, seconds: &[u64]) {
    for ((low, high), &second) in lows.iter_mut().zip(&mut *highs).zip(seconds) {
        *high ^= second;
        *low ^= first ^ scramble_by_parts(*high, 0);
    }
    highs.iter_mut().zip(&*lows).for_each(|(high, &low)| *high ^= scramble_by_parts(low, 1));
    lows.iter_mut().zip(&*highs).for_each(|(low, &high)| *low ^= scramble_by_parts(high, 2));
    highs.iter_mut().zip(&*lows).for_each(|(high, &low)| *high ^= scramble_by_parts(low, 3));
}

/// The wrapping sum of under 2³² states.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub fn sum(lows: &[u64], highs: &[u64]) -> u128 {
    let add = |sums: [u64; 3], (&low, &high): (&u64, &u64)| {
        [
            sums[0].wrapping_add(low & LOW),
            sums[1].wrapping_add(low >> 32),
            sums[2].wrapping_add(high),
        ]
    };
    let [a, b, c] = lows.iter().zip(highs).fold([0; 3], add).map(u128::from);
    (a + (b << 32)).wrapping_add(c << 64)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn whole([low, high]: [u64; 2]) -> u128 {
        u128::from(high) << 64 | u128::from(low)
    }

    #[test]
    fn every_bit_that_goes_in_turns_every_bit_of_a_digest_half_the_time() {
        const TRIALS: u64 = 2000;
        let mut rng = StdRng::seed_from_u64(1);
        for bit in 0..128 {
            let (mut turned, words) =
                ([0; 128], [(1u128 << bit) as u64, (1u128 << bit >> 64) as u64]);
            for _ in 0..TRIALS {
                let state = rng.random();
                let change = whole(absorb(state, [0; 2])) ^ whole(absorb(state, words));
                (0..128).for_each(|at| turned[at] += (change >> at) as u64 & 1);
            }
            assert!(turned.iter().all(|count| count.abs_diff(TRIALS / 2) < TRIALS / 16), "{bit}");
        }
    }

    #[test]
    fn many_states_are_permuted_and_summed_as_each_by_itself() {
        let mut rng = StdRng::seed_from_u64(1);
        for len in 0..200 {
            let mut word =
                |_| *[0, u64::MAX, !KEYS[0], rng.random(), rng.random()].choose(&mut rng).unwrap();
            let [lows, highs, seconds] = [(); 3].map(|()| Vec::from_iter((0..len).map(&mut word)));
            let expected =
                Vec::from_iter((0..len).map(|at| absorb([lows[at], highs[at]], [7, seconds[at]])));
            for kernel in [absorb_each, absorb_by_rounds] {
                let (mut lows, mut highs) = (lows.clone(), highs.clone());
                kernel(&mut lows, &mut highs, 7, &seconds);
                assert_eq!(Vec::from_iter((0..len).map(|at| [lows[at], highs[at]])), expected);
                assert_eq!(
                    sum(&lows, &highs),
                    expected.iter().fold(0u128, |sum, &it| sum.wrapping_add(whole(it)))
                );
            }
        }
    }
}

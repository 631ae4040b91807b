//! The operations, in AVX2.
//!
//! Every `unsafe` here is sound for the same reasons. An [`Avx2`] exists only if the processor has the
//! instructions. Memory is read and written through references to whole arrays. And all that is
//! transmuted is plain numbers.
#![allow(unsafe_code, clippy::missing_transmute_annotations, clippy::useless_transmute)]

use std::arch::x86_64::*;
use std::mem::transmute;

use super::simd::{SET_BITS, Simd, as_arrays, by_register};
use super::{LANES, Row};

#[derive(Clone, Copy, Debug)]
pub struct Avx2(());

impl Avx2 {
    pub fn detect() -> Option<Self> {
        let has = is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("fma")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("lzcnt")
            && is_x86_feature_detected!("popcnt");
        has.then_some(Self(()))
    }
}

/// For each mask of eight lanes, all ones in those.
static MASKS: [[__m256i; 2]; 256] = {
    let (mut table, mut at) = ([[0; 8]; 256], 0);
    while at < 2048 {
        table[at / 8][at % 8] = -(((at / 8) >> (at % 8) & 1) as i64);
        at += 1;
    }
    unsafe { transmute(table) }
};

#[inline(always)]
fn spread(mask: u16) -> [__m256i; 4] {
    let [low, high] = mask.to_le_bytes();
    let ([a, b], [c, d]) = (MASKS[usize::from(low)], MASKS[usize::from(high)]);
    [a, b, c, d]
}

/// The same for lanes of 32 bits.
static MASKS_32: [__m256i; 256] = {
    let (mut table, mut at) = ([[0; 8]; 256], 0);
    while at < 2048 {
        table[at / 8][at % 8] = -(((at / 8) >> (at % 8) & 1) as i32);
        at += 1;
    }
    unsafe { transmute(table) }
};

#[inline(always)]
fn spread32(mask: u16) -> [__m256i; 2] {
    let [low, high] = mask.to_le_bytes();
    [MASKS_32[usize::from(low)], MASKS_32[usize::from(high)]]
}

/// For each mask of four lanes, the two halves of each of those in turn.
static PICKS: [[u64; 4]; 16] = {
    let (mut table, mut mask) = ([[0; 4]; 16], 1);
    while mask < 16 {
        let ([a, b, c, _], lane) = (table[mask & (mask - 1)], mask.trailing_zeros() as u64);
        table[mask] = [2 * lane + ((2 * lane + 1) << 32), a, b, c];
        mask += 1;
    }
    table
};

/// For each mask of eight lanes, how many of them lie before each.
static BEFORE: [[u8; 8]; 256] = {
    let (mut table, mut at) = ([[0; 8]; 256], 0);
    while at < 2048 {
        table[at / 8][at % 8] = ((at / 8) & ((1 << (at % 8)) - 1)).count_ones() as u8;
        at += 1;
    }
    table
};

/// An expression for each of some registers.
macro_rules! each {
    ($at:ident in $($register:literal)* => $each:expr) => {
        [$({ let $at: usize = $register; transmute($each) }),*]
    };
}

impl Simd for Avx2 {
    type Wide = [__m256i; 4];
    type Narrow = [__m256i; 2];
    /// For eight fields: the four bytes in which each lies, its first bit in those, the byte at which the
    /// fifth begins, and the bytes of all.
    type Fields = (__m256i, __m256i, usize, usize);

    by_register!(Wide [0 1 2 3]:
        and = _mm256_and_si256, or = _mm256_or_si256, xor = _mm256_xor_si256,
        add = _mm256_add_pd, sub = _mm256_sub_pd, mul = _mm256_mul_pd, div = _mm256_div_pd,
        larger = _mm256_max_pd, smaller = _mm256_min_pd, plus = _mm256_add_epi64,
    );
    by_register!(Narrow [0 1]:
        plus32 = _mm256_add_epi32, minus32 = _mm256_sub_epi32,
        and32 = _mm256_and_si256, or32 = _mm256_or_si256, xor32 = _mm256_xor_si256,
        left32 = _mm256_sllv_epi32, right32 = _mm256_srav_epi32,
        min32 = _mm256_min_epi32, max32 = _mm256_max_epi32, times32 = _mm256_mullo_epi32,
    );

    as_arrays!();

    #[inline(always)]
    fn select(self, mask: u16, a: Self::Wide, b: Self::Wide) -> Self::Wide {
        unsafe {
            let [a, b, masks]: [[__m256d; 4]; 3] = transmute([a, b, spread(mask)]);
            each!(at in 0 1 2 3 => _mm256_blendv_pd(b[at], a[at], masks[at]))
        }
    }

    #[inline(always)]
    fn keep(self, mask: u16, a: Self::Wide) -> Self::Wide {
        self.and(a, spread(mask))
    }

    #[inline(always)]
    fn mul_add(self, a: Self::Wide, b: Self::Wide, c: Self::Wide) -> Self::Wide {
        unsafe {
            let [a, b, c]: [[__m256d; 4]; 3] = transmute([a, b, c]);
            each!(at in 0 1 2 3 => _mm256_fmadd_pd(a[at], b[at], c[at]))
        }
    }

    #[inline(always)]
    fn through_single(self, a: Self::Wide) -> Self::Wide {
        unsafe { each!(at in 0 1 2 3 => _mm256_cvtps_pd(_mm256_cvtpd_ps(transmute(a[at])))) }
    }

    #[inline(always)]
    fn compress(self, mask: u16, a: Self::Wide, out: &mut [f64; LANES]) {
        let mut len = 0;
        for (at, &some) in a.iter().enumerate() {
            let own = usize::from(mask) >> (4 * at) & 15;
            let some: [f64; 4] =
                unsafe { transmute(_mm256_permutevar8x32_epi32(some, transmute(PICKS[own]))) };
            out[len..][..4].copy_from_slice(&some);
            len += own.count_ones() as usize;
        }
    }

    #[inline(always)]
    fn total(self, a: Self::Wide) -> f64 {
        unsafe {
            let [a, b, c, d]: [__m256d; 4] = transmute(a);
            let [a, b, c, d]: [f64; 4] =
                transmute(_mm256_add_pd(_mm256_add_pd(a, b), _mm256_add_pd(c, d)));
            (a + c) + (b + d)
        }
    }

    #[inline(always)]
    fn max(self, a: Self::Wide, b: Self::Wide) -> Self::Wide {
        unsafe {
            each!(at in 0 1 2 3 => _mm256_blendv_epi8(b[at], a[at], _mm256_cmpgt_epi64(a[at], b[at])))
        }
    }

    #[inline(always)]
    fn above(self, a: Self::Wide, b: Self::Wide) -> u16 {
        unsafe {
            let [a, b, c, d]: [i32; 4] = each!(at in 0 1 2 3 =>
 _mm256_movemask_pd(transmute(_mm256_cmpgt_epi64(a[at], b[at]))));
            (a | b << 4 | c << 8 | d << 12) as u16
        }
    }

    #[inline(always)]
    fn signs(self, a: Self::Wide) -> Self::Wide {
        unsafe { each!(at in 0 1 2 3 => _mm256_cmpgt_epi64(_mm256_setzero_si256(), a[at])) }
    }

    #[inline(always)]
    fn upper(self, a: Self::Wide) -> Self::Wide {
        unsafe { each!(at in 0 1 2 3 => _mm256_srli_epi64::<32>(a[at])) }
    }

    #[inline(always)]
    fn integer_total(self, a: Self::Wide) -> i64 {
        let a = self.plus(a, [a[2], a[3], a[0], a[1]]);
        let [a, b, c, d, ..] = self.store(self.plus(a, [a[1], a[0], a[3], a[2]])).0;
        a.wrapping_add(b).wrapping_add(c.wrapping_add(d)) as i64
    }

    #[inline(always)]
    fn greatest(self, a: Self::Wide) -> i64 {
        let a = self.max(a, [a[2], a[3], a[0], a[1]]);
        let [a, b, c, d, ..] = self.store(self.max(a, [a[1], a[0], a[3], a[2]])).0;
        (a as i64).max(b as i64).max((c as i64).max(d as i64))
    }

    #[inline(always)]
    fn doubles(self, a: Self::Narrow) -> Self::Wide {
        unsafe { each!(at in 0 1 2 3 => _mm256_cvtepi32_pd(transmute::<_, [__m128i; 4]>(a)[at])) }
    }

    #[inline(always)]
    fn singles(self, a: Self::Narrow) -> Self::Wide {
        unsafe { each!(at in 0 1 2 3 => _mm256_cvtps_pd(transmute::<_, [__m128; 4]>(a)[at])) }
    }

    #[inline(always)]
    fn extended(self, a: Self::Narrow) -> Self::Wide {
        unsafe {
            each!(at in 0 1 2 3 => _mm256_cvtepi32_epi64(transmute::<_, [__m128i; 4]>(a)[at]))
        }
    }

    #[inline(always)]
    fn single_quotients(self, a: Self::Narrow, divisor: f32) -> Self::Narrow {
        unsafe {
            each!(at in 0 1 => _mm256_div_ps(_mm256_cvtepi32_ps(a[at]), _mm256_set1_ps(divisor)))
        }
    }

    // A NaN loses to the second operand, and making one is quicker than blending.
    #[inline(always)]
    fn larger_in(self, mask: u16, a: Self::Wide, b: Self::Wide) -> Self::Wide {
        self.larger(self.or(a, spread(!mask)), b)
    }

    #[inline(always)]
    fn smaller_in(self, mask: u16, a: Self::Wide, b: Self::Wide) -> Self::Wide {
        self.smaller(self.or(a, spread(!mask)), b)
    }

    #[inline(always)]
    fn lower(self, a: Self::Wide) -> Self::Narrow {
        unsafe {
            each!(at in 0 1 => {
                let mixed = _mm256_shuffle_ps::<0x88>(transmute(a[2 * at]), transmute(a[2 * at + 1]));
                _mm256_permute4x64_epi64::<0xd8>(transmute(mixed))
            })
        }
    }

    #[inline(always)]
    fn to_singles(self, a: Self::Wide) -> Self::Narrow {
        unsafe {
            transmute::<[__m128; 4], _>(each!(at in 0 1 2 3 => _mm256_cvtpd_ps(transmute(a[at]))))
        }
    }

    #[inline(always)]
    fn joined(self, lower: Self::Narrow, upper: Self::Narrow) -> Self::Wide {
        unsafe {
            let [lower, upper]: [[__m128i; 4]; 2] = transmute([lower, upper]);
            each!(at in 0 1 2 3 => _mm256_or_si256(
                _mm256_cvtepu32_epi64(lower[at]),
                _mm256_slli_epi64::<32>(_mm256_cvtepu32_epi64(upper[at])),
            ))
        }
    }

    #[inline(always)]
    fn select32(self, mask: u16, a: Self::Narrow, b: Self::Narrow) -> Self::Narrow {
        unsafe {
            let [a, b, masks]: [[__m256; 2]; 3] = transmute([a, b, spread32(mask)]);
            each!(at in 0 1 => _mm256_blendv_ps(b[at], a[at], masks[at]))
        }
    }

    #[inline(always)]
    fn keep32(self, mask: u16, a: Self::Narrow) -> Self::Narrow {
        self.and32(a, spread32(mask))
    }

    #[inline(always)]
    fn compress32(self, mask: u16, a: Self::Narrow, out: &mut [i32; LANES]) {
        let masks = mask.to_le_bytes();
        let [low, high]: [[i32; 8]; 2] = unsafe {
            each!(at in 0 1 => {
                let picks = _mm_cvtsi64_si128(SET_BITS[usize::from(masks[at])] as i64);
                _mm256_permutevar8x32_epi32(a[at], _mm256_cvtepu8_epi32(picks))
            })
        };
        out[..8].copy_from_slice(&low);
        out[masks[0].count_ones() as usize..][..8].copy_from_slice(&high);
    }

    #[inline(always)]
    fn funnel32(self, lower: Self::Narrow, upper: Self::Narrow, by: Self::Narrow) -> Self::Narrow {
        let upper = self.left32(upper, self.minus32(self.splat32(32), by));
        unsafe {
            each!(at in 0 1 => _mm256_or_si256(_mm256_srlv_epi32(lower[at], by[at]), upper[at]))
        }
    }

    #[inline(always)]
    fn select_odd32(self, by: Self::Narrow, a: Self::Narrow, b: Self::Narrow) -> Self::Narrow {
        unsafe {
            let [a, b, signs]: [[__m256; 2]; 3] =
                transmute([a, b, self.left32(by, self.splat32(31))]);
            each!(at in 0 1 => _mm256_blendv_ps(b[at], a[at], signs[at]))
        }
    }

    #[inline(always)]
    fn running32(self, a: Self::Narrow) -> Self::Narrow {
        unsafe {
            let [low, high]: Self::Narrow = each!(at in 0 1 => {
                let pairs = _mm256_add_epi32(a[at], _mm256_slli_si256::<4>(a[at]));
                let fours = _mm256_add_epi32(pairs, _mm256_slli_si256::<8>(pairs));
                let lasts = _mm256_shuffle_epi32::<0xff>(fours);
                _mm256_add_epi32(fours, _mm256_permute2x128_si256::<0x08>(lasts, lasts))
            });
            [low, _mm256_add_epi32(high, _mm256_permutevar8x32_epi32(low, _mm256_set1_epi32(7)))]
        }
    }

    #[inline(always)]
    fn negative32(self, a: Self::Narrow) -> u16 {
        unsafe {
            (_mm256_movemask_ps(transmute(a[0])) | _mm256_movemask_ps(transmute(a[1])) << 8) as u16
        }
    }

    #[inline(always)]
    fn expand(self, from: &[i32; LANES], mask: u16) -> Self::Narrow {
        let masks = mask.to_le_bytes();
        let starts = [0, masks[0].count_ones() as usize];
        unsafe {
            each!(at in 0 1 => {
                let picks = _mm_cvtsi64_si128(i64::from_le_bytes(BEFORE[usize::from(masks[at])]));
                let some = _mm256_loadu_si256(from[starts[at]..][..8].as_ptr().cast());
                _mm256_permutevar8x32_epi32(some, _mm256_cvtepu8_epi32(picks))
            })
        }
    }

    #[inline(always)]
    fn transpose(self, rows: [Self::Narrow; LANES]) -> [Self::Narrow; LANES] {
        let mut out = rows;
        // Each square of eight by eight in turn: pairs of 32 bits, of 64, and of 128.
        for square in 0..4 {
            let (down, across) = (square / 2, square % 2);
            let mut a = [rows[0][0]; 8];
            let mut b = a;
            unsafe {
                for at in (0..8).step_by(2) {
                    let (upper, lower) =
                        (rows[8 * down + at][across], rows[8 * down + at + 1][across]);
                    b[at] = _mm256_unpacklo_epi32(upper, lower);
                    b[at + 1] = _mm256_unpackhi_epi32(upper, lower);
                }
                for pair in 0..4 {
                    let at = pair / 2 * 4 + pair % 2;
                    a[2 * pair] = _mm256_unpacklo_epi64(b[at], b[at + 2]);
                    a[2 * pair + 1] = _mm256_unpackhi_epi64(b[at], b[at + 2]);
                }
                for at in 0..4 {
                    out[8 * across + at][down] =
                        _mm256_permute2x128_si256::<0x20>(a[at], a[at + 4]);
                    out[8 * across + at + 4][down] =
                        _mm256_permute2x128_si256::<0x31>(a[at], a[at + 4]);
                }
            }
        }
        out
    }

    #[inline(always)]
    fn bytes(self, from: &[u8; LANES]) -> Self::Narrow {
        unsafe {
            let halves: [i64; 2] = transmute(*from);
            each!(at in 0 1 => _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(halves[at])))
        }
    }

    #[inline(always)]
    fn fields(self, width: u32, bit: u32) -> Self::Fields {
        let fifth = (bit + 4 * width) / 8;
        unsafe {
            let starts = _mm256_mullo_epi16(
                _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7),
                _mm256_set1_epi32(width as i32),
            );
            let starts = _mm256_add_epi32(starts, _mm256_set1_epi32(bit as i32));
            let loaded = _mm256_setr_m128i(_mm_setzero_si128(), _mm_set1_epi32(fifth as i32));
            let bytes = _mm256_sub_epi32(_mm256_srli_epi32::<3>(starts), loaded);
            let bytes = _mm256_mullo_epi32(bytes, _mm256_set1_epi32(0x0101_0101));
            let picks = _mm256_add_epi32(bytes, _mm256_set1_epi32(0x0302_0100));
            (
                picks,
                _mm256_and_si256(starts, _mm256_set1_epi32(7)),
                fifth as usize % 16,
                width as usize % 32,
            )
        }
    }

    #[inline(always)]
    fn read_fields(self, fields: Self::Fields, from: &[u8; 64]) -> Self::Narrow {
        let (picks, shifts, fifth, len) = fields;
        unsafe {
            each!(at in 0 1 => {
                let (first, second) = (&from[at * len..][..16], &from[at * len + fifth..][..16]);
                let bytes = _mm256_loadu2_m128i(second.as_ptr().cast(), first.as_ptr().cast());
                _mm256_srlv_epi32(_mm256_shuffle_epi8(bytes, picks), shifts)
            })
        }
    }
}

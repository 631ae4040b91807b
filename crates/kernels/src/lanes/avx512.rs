//! The operations, in AVX-512 with VBMI2.
//!
//! Every `unsafe` here is sound for the same reasons. An [`Avx512`] exists only if the processor has the
//! instructions. Memory is read and written through references to whole arrays. And all that is
//! transmuted is plain numbers.
#![allow(unsafe_code, clippy::missing_transmute_annotations, clippy::useless_transmute)]

use std::arch::x86_64::*;
use std::mem::transmute;

use super::avx2::Avx2;
use super::simd::{Simd, as_arrays, by_register};
use super::{LANES, Row};

#[derive(Clone, Copy, Debug)]
pub struct Avx512(());

impl Avx512 {
    pub fn detect() -> Option<Self> {
        let has = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512vbmi")
            && is_x86_feature_detected!("avx512vbmi2");
        Avx2::detect().filter(|_| has).map(|_| Self(()))
    }
}

/// An expression for each half of the lanes.
macro_rules! halves {
    ($at:ident => $each:expr) => {
        [
            {
                let $at = 0;
                transmute($each)
            },
            {
                let $at = 1;
                transmute($each)
            },
        ]
    };
}

impl Simd for Avx512 {
    type Wide = [__m512i; 2];
    type Narrow = [__m512i; 1];
    /// The four bytes in which each field lies, and its first bit in those.
    type Fields = [__m512i; 2];

    by_register!(Wide [0 1]:
        and = _mm512_and_si512, or = _mm512_or_si512, xor = _mm512_xor_si512,
        add = _mm512_add_pd, sub = _mm512_sub_pd, mul = _mm512_mul_pd, div = _mm512_div_pd,
        larger = _mm512_max_pd, smaller = _mm512_min_pd,
        plus = _mm512_add_epi64, max = _mm512_max_epi64,
    );
    by_register!(Narrow [0]:
        plus32 = _mm512_add_epi32, minus32 = _mm512_sub_epi32,
        and32 = _mm512_and_si512, or32 = _mm512_or_si512, xor32 = _mm512_xor_si512,
        left32 = _mm512_sllv_epi32, right32 = _mm512_srav_epi32,
        min32 = _mm512_min_epi32, max32 = _mm512_max_epi32, times32 = _mm512_mullo_epi32,
    );

    as_arrays!();

    #[inline(always)]
    fn select(self, mask: u16, a: Self::Wide, b: Self::Wide) -> Self::Wide {
        unsafe { halves!(at => _mm512_mask_mov_epi64(b[at], (mask >> (8 * at)) as u8, a[at])) }
    }

    #[inline(always)]
    fn mul_add(self, a: Self::Wide, b: Self::Wide, c: Self::Wide) -> Self::Wide {
        unsafe {
            let [a, b, c]: [[__m512d; 2]; 3] = transmute([a, b, c]);
            halves!(at => _mm512_fmadd_pd(a[at], b[at], c[at]))
        }
    }

    #[inline(always)]
    fn through_single(self, a: Self::Wide) -> Self::Wide {
        unsafe { halves!(at => _mm512_cvtps_pd(_mm512_cvtpd_ps(transmute(a[at])))) }
    }

    #[inline(always)]
    fn compress(self, mask: u16, a: Self::Wide, out: &mut [f64; LANES]) {
        let [low, high] = mask.to_le_bytes();
        let halves: [[f64; 8]; 2] = unsafe {
            transmute([
                _mm512_maskz_compress_epi64(low, a[0]),
                _mm512_maskz_compress_epi64(high, a[1]),
            ])
        };
        out[..8].copy_from_slice(&halves[0]);
        out[low.count_ones() as usize..][..8].copy_from_slice(&halves[1]);
    }

    #[inline(always)]
    fn total(self, a: Self::Wide) -> f64 {
        unsafe { _mm512_reduce_add_pd(_mm512_add_pd(transmute(a[0]), transmute(a[1]))) }
    }

    #[inline(always)]
    fn above(self, a: Self::Wide, b: Self::Wide) -> u16 {
        unsafe { u16::from_le_bytes(halves!(at => _mm512_cmpgt_epi64_mask(a[at], b[at]))) }
    }

    #[inline(always)]
    fn signs(self, a: Self::Wide) -> Self::Wide {
        unsafe { halves!(at => _mm512_srai_epi64::<63>(a[at])) }
    }

    #[inline(always)]
    fn upper(self, a: Self::Wide) -> Self::Wide {
        unsafe { halves!(at => _mm512_srli_epi64::<32>(a[at])) }
    }

    #[inline(always)]
    fn integer_total(self, a: Self::Wide) -> i64 {
        unsafe { _mm512_reduce_add_epi64(_mm512_add_epi64(a[0], a[1])) }
    }

    #[inline(always)]
    fn greatest(self, a: Self::Wide) -> i64 {
        unsafe { _mm512_reduce_max_epi64(_mm512_max_epi64(a[0], a[1])) }
    }

    #[inline(always)]
    fn doubles(self, a: Self::Narrow) -> Self::Wide {
        unsafe { halves!(at => _mm512_cvtepi32_pd(transmute::<_, [__m256i; 2]>(a)[at])) }
    }

    #[inline(always)]
    fn singles(self, a: Self::Narrow) -> Self::Wide {
        unsafe { halves!(at => _mm512_cvtps_pd(transmute::<_, [__m256; 2]>(a)[at])) }
    }

    #[inline(always)]
    fn extended(self, a: Self::Narrow) -> Self::Wide {
        unsafe { halves!(at => _mm512_cvtepi32_epi64(transmute::<_, [__m256i; 2]>(a)[at])) }
    }

    #[inline(always)]
    fn single_quotients(self, a: Self::Narrow, divisor: f32) -> Self::Narrow {
        unsafe { [transmute(_mm512_div_ps(_mm512_cvtepi32_ps(a[0]), _mm512_set1_ps(divisor)))] }
    }

    #[inline(always)]
    fn lower(self, a: Self::Wide) -> Self::Narrow {
        unsafe { transmute::<[__m256i; 2], _>(halves!(at => _mm512_cvtepi64_epi32(a[at]))) }
    }

    #[inline(always)]
    fn to_singles(self, a: Self::Wide) -> Self::Narrow {
        unsafe { transmute::<[__m256i; 2], _>(halves!(at => _mm512_cvtpd_ps(transmute(a[at])))) }
    }

    #[inline(always)]
    fn joined(self, lower: Self::Narrow, upper: Self::Narrow) -> Self::Wide {
        unsafe {
            let [lower, upper]: [[__m256i; 2]; 2] = transmute([lower, upper]);
            halves!(at => _mm512_or_si512(
                _mm512_cvtepu32_epi64(lower[at]),
                _mm512_slli_epi64::<32>(_mm512_cvtepu32_epi64(upper[at])),
            ))
        }
    }

    #[inline(always)]
    fn select32(self, mask: u16, a: Self::Narrow, b: Self::Narrow) -> Self::Narrow {
        unsafe { [_mm512_mask_mov_epi32(b[0], mask, a[0])] }
    }

    #[inline(always)]
    fn compress32(self, mask: u16, a: Self::Narrow, out: &mut [i32; LANES]) {
        // Some processors wait for the old contents of a register that this instruction zeroes.
        *out = unsafe { transmute(_mm512_mask_compress_epi32(a[0], mask, a[0])) };
    }

    #[inline(always)]
    fn funnel32(self, lower: Self::Narrow, upper: Self::Narrow, by: Self::Narrow) -> Self::Narrow {
        unsafe { [_mm512_shrdv_epi32(lower[0], upper[0], by[0])] }
    }

    #[inline(always)]
    fn select_odd32(self, by: Self::Narrow, a: Self::Narrow, b: Self::Narrow) -> Self::Narrow {
        unsafe {
            [_mm512_mask_mov_epi32(b[0], _mm512_test_epi32_mask(by[0], _mm512_set1_epi32(1)), a[0])]
        }
    }

    #[inline(always)]
    fn running32(self, a: Self::Narrow) -> Self::Narrow {
        unsafe {
            let (zero, [mut a]) = (_mm512_setzero_si512(), a);
            a = _mm512_add_epi32(a, _mm512_alignr_epi32::<15>(a, zero));
            a = _mm512_add_epi32(a, _mm512_alignr_epi32::<14>(a, zero));
            a = _mm512_add_epi32(a, _mm512_alignr_epi32::<12>(a, zero));
            [_mm512_add_epi32(a, _mm512_alignr_epi32::<8>(a, zero))]
        }
    }

    #[inline(always)]
    fn negative32(self, a: Self::Narrow) -> u16 {
        unsafe { _mm512_movepi32_mask(a[0]) }
    }

    #[inline(always)]
    fn expand(self, from: &[i32; LANES], mask: u16) -> Self::Narrow {
        unsafe { [_mm512_maskz_expand_epi32(mask, transmute(*from))] }
    }

    #[inline(always)]
    fn transpose(self, rows: [Self::Narrow; LANES]) -> [Self::Narrow; LANES] {
        unsafe {
            let mut a: [__m512i; LANES] = transmute(rows);
            let mut b = a;
            // Pairs of 32 bits, then of 64, and then twice of 128.
            for at in (0..LANES).step_by(2) {
                b[at] = _mm512_unpacklo_epi32(a[at], a[at + 1]);
                b[at + 1] = _mm512_unpackhi_epi32(a[at], a[at + 1]);
            }
            for at in (0..LANES).step_by(4) {
                for odd in 0..2 {
                    let (upper, lower) = (b[at + odd], b[at + odd + 2]);
                    a[at + 2 * odd] = _mm512_unpacklo_epi64(upper, lower);
                    a[at + 2 * odd + 1] = _mm512_unpackhi_epi64(upper, lower);
                }
            }
            for at in 0..4 {
                let [first, second, third, fourth] = [a[at], a[at + 4], a[at + 8], a[at + 12]];
                let front = [
                    _mm512_shuffle_i32x4::<0x44>(first, second),
                    _mm512_shuffle_i32x4::<0x44>(third, fourth),
                ];
                let back = [
                    _mm512_shuffle_i32x4::<0xee>(first, second),
                    _mm512_shuffle_i32x4::<0xee>(third, fourth),
                ];
                b[at] = _mm512_shuffle_i32x4::<0x88>(front[0], front[1]);
                b[at + 4] = _mm512_shuffle_i32x4::<0xdd>(front[0], front[1]);
                b[at + 8] = _mm512_shuffle_i32x4::<0x88>(back[0], back[1]);
                b[at + 12] = _mm512_shuffle_i32x4::<0xdd>(back[0], back[1]);
            }
            transmute(b)
        }
    }

    #[inline(always)]
    fn bytes(self, from: &[u8; LANES]) -> Self::Narrow {
        unsafe { [_mm512_cvtepu8_epi32(transmute(*from))] }
    }

    #[inline(always)]
    fn fields(self, width: u32, bit: u32) -> Self::Fields {
        unsafe {
            let lanes = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
            let starts = _mm512_mullo_epi16(lanes, _mm512_set1_epi32(width as i32));
            let starts = _mm512_add_epi32(starts, _mm512_set1_epi32(bit as i32));
            let bytes =
                _mm512_mullo_epi32(_mm512_srli_epi32::<3>(starts), _mm512_set1_epi32(0x0101_0101));
            [
                _mm512_add_epi32(bytes, _mm512_set1_epi32(0x0302_0100)),
                _mm512_and_si512(starts, _mm512_set1_epi32(7)),
            ]
        }
    }

    #[inline(always)]
    fn read_fields(self, fields: Self::Fields, from: &[u8; 64]) -> Self::Narrow {
        unsafe {
            [_mm512_srlv_epi32(_mm512_permutexvar_epi8(fields[0], transmute(*from)), fields[1])]
        }
    }

    #[inline(always)]
    fn list_bits(self, word: u64, base: u8, out: &mut [u8; 64]) {
        const POSITIONS: [u8; 64] = {
            let (mut all, mut at) = ([0; 64], 0);
            while at < 64 {
                all[at] = at as u8;
                at += 1;
            }
            all
        };
        unsafe {
            let positions = _mm512_add_epi8(transmute(POSITIONS), _mm512_set1_epi8(base as i8));
            *out = transmute(_mm512_maskz_compress_epi8(word, positions));
        }
    }
}

//! The operations on 16 lanes from which the kernels are made.
//!
//! Whatever calls them is `#[inline(always)]` and has them in no closure, so that it is compiled as a part
//! of the function that enables the instructions.

use super::{LANES, Row};

/// A value of such a type shows that the processor has its instructions.
pub trait Simd: Copy {
    /// 64 bits in each lane, which an operation takes as a double or as an integer.
    type Wide: Copy;
    /// An integer of 32 bits in each lane.
    type Narrow: Copy;
    /// How to find 16 neighbouring fields of bits.
    type Fields: Copy;

    fn load(self, row: &Row) -> Self::Wide;
    fn store(self, a: Self::Wide) -> Row;
    fn splat(self, bits: u64) -> Self::Wide;
    /// `a` in the lanes of the mask, and `b` in the others.
    fn select(self, mask: u16, a: Self::Wide, b: Self::Wide) -> Self::Wide;
    /// The same with zeros.
    #[inline(always)]
    fn keep(self, mask: u16, a: Self::Wide) -> Self::Wide {
        self.select(mask, a, self.splat(0))
    }
    fn and(self, a: Self::Wide, b: Self::Wide) -> Self::Wide;
    fn or(self, a: Self::Wide, b: Self::Wide) -> Self::Wide;
    fn xor(self, a: Self::Wide, b: Self::Wide) -> Self::Wide;

    // Of doubles.
    fn add(self, a: Self::Wide, b: Self::Wide) -> Self::Wide;
    fn sub(self, a: Self::Wide, b: Self::Wide) -> Self::Wide;
    fn mul(self, a: Self::Wide, b: Self::Wide) -> Self::Wide;
    fn div(self, a: Self::Wide, b: Self::Wide) -> Self::Wide;
    /// `a * b + c`, rounded once.
    fn mul_add(self, a: Self::Wide, b: Self::Wide, c: Self::Wide) -> Self::Wide;
    /// `a` if it is larger, and otherwise `b`.
    fn larger(self, a: Self::Wide, b: Self::Wide) -> Self::Wide;
    /// `a` if it is smaller, and otherwise `b`.
    fn smaller(self, a: Self::Wide, b: Self::Wide) -> Self::Wide;
    /// The same in the lanes of the mask, and `b` in the others. Neither is a NaN there.
    #[inline(always)]
    fn larger_in(self, mask: u16, a: Self::Wide, b: Self::Wide) -> Self::Wide {
        self.select(mask, self.larger(a, b), b)
    }
    #[inline(always)]
    fn smaller_in(self, mask: u16, a: Self::Wide, b: Self::Wide) -> Self::Wide {
        self.select(mask, self.smaller(a, b), b)
    }
    /// Rounded to the nearest float.
    fn through_single(self, a: Self::Wide) -> Self::Wide;
    /// Puts the lanes of the mask at the start of `out`, whose rest has anything.
    fn compress(self, mask: u16, a: Self::Wide, out: &mut [f64; LANES]);
    /// The sum of the lanes, in any order.
    fn total(self, a: Self::Wide) -> f64;

    /// A whole number below 2^52 over a power of ten up to 10^9, given that power and its inverse as the
    /// sum of two doubles. The products are within 2^-50 last places of the quotient, which is no
    /// nearer than 2^-31 to where rounding changes. So this has the bits of a division.
    #[inline(always)]
    fn over_power(self, whole: Self::Wide, [_, high, low]: [Self::Wide; 3]) -> Self::Wide {
        self.mul_add(whole, high, self.mul(whole, low))
    }

    // Of signed integers, which wrap.
    fn plus(self, a: Self::Wide, b: Self::Wide) -> Self::Wide;
    fn max(self, a: Self::Wide, b: Self::Wide) -> Self::Wide;
    /// The lanes in which `a` is above `b`.
    fn above(self, a: Self::Wide, b: Self::Wide) -> u16;
    /// All ones in the lanes that are negative.
    fn signs(self, a: Self::Wide) -> Self::Wide;
    /// The upper 32 bits of each lane, unsigned.
    fn upper(self, a: Self::Wide) -> Self::Wide;
    /// The sum of the lanes.
    fn integer_total(self, a: Self::Wide) -> i64;
    /// The greatest of the lanes.
    fn greatest(self, a: Self::Wide) -> i64;

    /// The same integers, as doubles.
    fn doubles(self, a: Self::Narrow) -> Self::Wide;
    /// The floats that have these bits, as doubles.
    fn singles(self, a: Self::Narrow) -> Self::Wide;
    /// The same integers, in 64 bits.
    fn extended(self, a: Self::Narrow) -> Self::Wide;

    /// The bits of the floats nearest to some integers over a float. None is above 2^24 in magnitude.
    fn single_quotients(self, a: Self::Narrow, divisor: f32) -> Self::Narrow;
    /// The lower 32 bits of each lane.
    fn lower(self, a: Self::Wide) -> Self::Narrow;
    /// The bits of the nearest floats.
    fn to_singles(self, a: Self::Wide) -> Self::Narrow;
    /// Integers that have these lower and upper 32 bits.
    fn joined(self, lower: Self::Narrow, upper: Self::Narrow) -> Self::Wide;

    fn load32(self, from: &[i32; LANES]) -> Self::Narrow;
    /// Integers of four bytes each, the lowest first.
    fn words(self, from: &[u8; 4 * LANES]) -> Self::Narrow;
    /// `a` in the lanes of the mask, and `b` in the others.
    fn select32(self, mask: u16, a: Self::Narrow, b: Self::Narrow) -> Self::Narrow;
    /// The same with zeros.
    #[inline(always)]
    fn keep32(self, mask: u16, a: Self::Narrow) -> Self::Narrow {
        self.select32(mask, a, self.splat32(0))
    }
    /// Puts the lanes of the mask at the start of `out`, whose rest has anything.
    fn compress32(self, mask: u16, a: Self::Narrow, out: &mut [i32; LANES]);
    /// The 32 bits from bit `by` on, which is below 32, of each lane's `lower` and `upper` bits together.
    fn funnel32(self, lower: Self::Narrow, upper: Self::Narrow, by: Self::Narrow) -> Self::Narrow;
    fn store32(self, a: Self::Narrow) -> [i32; LANES];
    fn splat32(self, value: i32) -> Self::Narrow;
    fn plus32(self, a: Self::Narrow, b: Self::Narrow) -> Self::Narrow;
    fn minus32(self, a: Self::Narrow, b: Self::Narrow) -> Self::Narrow;
    fn and32(self, a: Self::Narrow, b: Self::Narrow) -> Self::Narrow;
    fn or32(self, a: Self::Narrow, b: Self::Narrow) -> Self::Narrow;
    fn xor32(self, a: Self::Narrow, b: Self::Narrow) -> Self::Narrow;
    /// Each lane shifted by its own count, which is below 32. A shift to the right keeps the sign.
    fn left32(self, a: Self::Narrow, by: Self::Narrow) -> Self::Narrow;
    fn right32(self, a: Self::Narrow, by: Self::Narrow) -> Self::Narrow;
    fn times32(self, a: Self::Narrow, b: Self::Narrow) -> Self::Narrow;
    /// In each lane, the sum of it and all before it.
    fn running32(self, a: Self::Narrow) -> Self::Narrow;
    fn min32(self, a: Self::Narrow, b: Self::Narrow) -> Self::Narrow;
    fn max32(self, a: Self::Narrow, b: Self::Narrow) -> Self::Narrow;
    /// `a` in the lanes where `by` is odd, and `b` in the others.
    fn select_odd32(self, by: Self::Narrow, a: Self::Narrow, b: Self::Narrow) -> Self::Narrow;
    /// The lanes that are negative.
    fn negative32(self, a: Self::Narrow) -> u16;
    /// The first few of some integers, spread over the lanes of the mask. The other lanes have anything.
    fn expand(self, from: &[i32; LANES], mask: u16) -> Self::Narrow;
    fn transpose(self, rows: [Self::Narrow; LANES]) -> [Self::Narrow; LANES];

    /// A byte in each lane, unsigned.
    fn bytes(self, from: &[u8; LANES]) -> Self::Narrow;
    /// For fields of up to 24 bits, the first of which begins at a `bit` below 8.
    fn fields(self, width: u32, bit: u32) -> Self::Fields;
    /// Each field in the low bits of its lane, with anything above them.
    fn read_fields(self, fields: Self::Fields, from: &[u8; 64]) -> Self::Narrow;

    /// Lists the set bits of a word, each as its position plus `base`, modulo 256. That is a
    /// multiple of 8. The rest of `out` has anything.
    #[inline(always)]
    fn list_bits(self, word: u64, base: u8, out: &mut [u8; 64]) {
        let mut len = 0;
        for (at, byte) in word.to_le_bytes().into_iter().enumerate() {
            let base = u64::from_le_bytes([base.wrapping_add(8 * at as u8); 8]);
            out[len..len + 8].copy_from_slice(&(SET_BITS[usize::from(byte)] | base).to_le_bytes());
            len += byte.count_ones() as usize;
        }
    }
}

/// For each byte, the positions of its set bits, a byte each.
pub(super) static SET_BITS: [u64; 256] = {
    let (mut table, mut byte) = ([0; 256], 1);
    while byte < 256 {
        table[byte] = table[byte & (byte - 1)] << 8 | byte.trailing_zeros() as u64;
        byte += 1;
    }
    table
};

/// Defines operations of two vectors that are one instruction for each of their registers.
#[cfg(target_arch = "x86_64")]
macro_rules! by_register {
    ($ty:ident $registers:tt: $($name:ident = $instruction:ident,)*) => {
        $(by_register!(@ $ty $name $instruction $registers);)*
    };
    (@ $ty:ident $name:ident $instruction:ident [$($at:literal)*]) => {
        #[inline(always)]
        fn $name(self, a: Self::$ty, b: Self::$ty) -> Self::$ty {
            unsafe { [$(transmute($instruction(transmute(a[$at]), transmute(b[$at])))),*] }
        }
    };
}

/// Defines the operations that only take registers for arrays of the same size, or the reverse.
#[cfg(target_arch = "x86_64")]
macro_rules! as_arrays {
    () => {
        #[inline(always)]
        fn load(self, row: &Row) -> Self::Wide {
            unsafe { transmute(row.0) }
        }

        #[inline(always)]
        fn store(self, a: Self::Wide) -> Row {
            unsafe { Row(transmute(a)) }
        }

        #[inline(always)]
        fn splat(self, bits: u64) -> Self::Wide {
            unsafe { transmute([bits; LANES]) }
        }

        #[inline(always)]
        fn load32(self, from: &[i32; LANES]) -> Self::Narrow {
            unsafe { transmute(*from) }
        }

        #[inline(always)]
        fn words(self, from: &[u8; 4 * LANES]) -> Self::Narrow {
            unsafe { transmute(*from) }
        }

        #[inline(always)]
        fn store32(self, a: Self::Narrow) -> [i32; LANES] {
            unsafe { transmute(a) }
        }

        #[inline(always)]
        fn splat32(self, value: i32) -> Self::Narrow {
            unsafe { transmute([value; LANES]) }
        }
    };
}

#[cfg(target_arch = "x86_64")]
pub(super) use {as_arrays, by_register};

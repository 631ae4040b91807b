//! The operations, as plain loops. They run on any processor, and are the reference for the others.

use std::array::from_fn;

use super::simd::Simd;
use super::{LANES, Row};
use crate::bits::load;

#[derive(Clone, Copy)]
pub struct Portable;

/// Defines operations of two vectors, given what they do in each lane, and to and from which type.
macro_rules! by_lane {
    ($ty:ident, $from:expr, $to:expr, |$a:ident, $b:ident| $($name:ident = $each:expr,)*) => {$(
        #[inline(always)]
        fn $name(self, a: Self::$ty, b: Self::$ty) -> Self::$ty {
            from_fn(|lane| {
                let ($a, $b) = ($from(a[lane]), $from(b[lane]));
                $to($each)
            })
        }
    )*};
}

#[inline(always)]
fn mask_of(has: impl Fn(usize) -> bool) -> u16 {
    (0..LANES).fold(0, |mask, lane| mask | u16::from(has(lane)) << lane)
}

impl Simd for Portable {
    type Wide = [u64; LANES];
    type Narrow = [i32; LANES];
    type Fields = (u32, u32);

    by_lane!(
        Wide,
        u64::cast_signed,
        i64::cast_unsigned,
        |a, b| and = a & b,
        or = a | b,
        xor = a ^ b,
        plus = a.wrapping_add(b),
        max = a.max(b),
    );
    by_lane!(
        Wide,
        f64::from_bits,
        f64::to_bits,
        |a, b| add = a + b,
        sub = a - b,
        mul = a * b,
        div = a / b,
        larger = if a > b { a } else { b },
        smaller = if a < b { a } else { b },
    );
    by_lane!(
        Narrow,
        i32::from,
        i32::from,
        |a, b| plus32 = a.wrapping_add(b),
        minus32 = a.wrapping_sub(b),
        and32 = a & b,
        or32 = a | b,
        xor32 = a ^ b,
        left32 = a << b,
        right32 = a >> b,
        min32 = a.min(b),
        max32 = a.max(b),
        times32 = a.wrapping_mul(b),
    );

    #[inline(always)]
    fn load(self, row: &Row) -> Self::Wide {
        row.0
    }

    #[inline(always)]
    fn store(self, a: Self::Wide) -> Row {
        Row(a)
    }

    #[inline(always)]
    fn splat(self, bits: u64) -> Self::Wide {
        [bits; LANES]
    }

    #[inline(always)]
    fn load32(self, from: &[i32; LANES]) -> Self::Narrow {
        *from
    }

    #[inline(always)]
    fn store32(self, a: Self::Narrow) -> [i32; LANES] {
        a
    }

    #[inline(always)]
    fn splat32(self, value: i32) -> Self::Narrow {
        [value; LANES]
    }

    #[inline(always)]
    fn select(self, mask: u16, a: Self::Wide, b: Self::Wide) -> Self::Wide {
        from_fn(|lane| std::hint::select_unpredictable(mask >> lane & 1 == 1, a[lane], b[lane]))
    }

    #[inline(always)]
    fn mul_add(self, a: Self::Wide, b: Self::Wide, c: Self::Wide) -> Self::Wide {
        from_fn(|lane| {
            let [a, b, c] = [a[lane], b[lane], c[lane]].map(f64::from_bits);
            a.mul_add(b, c).to_bits()
        })
    }

    #[inline(always)]
    fn over_power(self, whole: Self::Wide, [power, ..]: [Self::Wide; 3]) -> Self::Wide {
        self.div(whole, power)
    }

    #[inline(always)]
    fn through_single(self, a: Self::Wide) -> Self::Wide {
        a.map(|bits| f64::from(f64::from_bits(bits) as f32).to_bits())
    }

    #[inline(always)]
    fn compress(self, mask: u16, a: Self::Wide, out: &mut [f64; LANES]) {
        let mut len = 0;
        for (lane, &bits) in a.iter().enumerate() {
            out[len % LANES] = f64::from_bits(bits);
            len += usize::from(mask >> lane & 1);
        }
    }

    #[inline(always)]
    fn total(self, a: Self::Wide) -> f64 {
        a.into_iter().map(f64::from_bits).sum()
    }

    #[inline(always)]
    fn above(self, a: Self::Wide, b: Self::Wide) -> u16 {
        mask_of(|lane| a[lane] as i64 > b[lane] as i64)
    }

    #[inline(always)]
    fn signs(self, a: Self::Wide) -> Self::Wide {
        a.map(|bits| (bits as i64 >> 63) as u64)
    }

    #[inline(always)]
    fn upper(self, a: Self::Wide) -> Self::Wide {
        a.map(|bits| bits >> 32)
    }

    #[inline(always)]
    fn integer_total(self, a: Self::Wide) -> i64 {
        a.into_iter().fold(0, u64::wrapping_add) as i64
    }

    #[inline(always)]
    fn greatest(self, a: Self::Wide) -> i64 {
        a.into_iter().map(u64::cast_signed).fold(i64::MIN, i64::max)
    }

    #[inline(always)]
    fn doubles(self, a: Self::Narrow) -> Self::Wide {
        a.map(|integer| f64::from(integer).to_bits())
    }

    #[inline(always)]
    fn singles(self, a: Self::Narrow) -> Self::Wide {
        a.map(|bits| f64::from(f32::from_bits(bits as u32)).to_bits())
    }

    #[inline(always)]
    fn extended(self, a: Self::Narrow) -> Self::Wide {
        a.map(|integer| i64::from(integer) as u64)
    }

    #[inline(always)]
    fn single_quotients(self, a: Self::Narrow, divisor: f32) -> Self::Narrow {
        a.map(|it| ((f64::from(it) / f64::from(divisor)) as f32).to_bits() as i32)
    }

    #[inline(always)]
    fn lower(self, a: Self::Wide) -> Self::Narrow {
        a.map(|bits| bits as i32)
    }

    #[inline(always)]
    fn to_singles(self, a: Self::Wide) -> Self::Narrow {
        a.map(|bits| (f64::from_bits(bits) as f32).to_bits() as i32)
    }

    #[inline(always)]
    fn joined(self, lower: Self::Narrow, upper: Self::Narrow) -> Self::Wide {
        from_fn(|lane| u64::from(lower[lane] as u32) | u64::from(upper[lane] as u32) << 32)
    }

    #[inline(always)]
    fn words(self, from: &[u8; 4 * LANES]) -> Self::Narrow {
        from_fn(|lane| i32::from_le_bytes(from.as_chunks().0[lane]))
    }

    #[inline(always)]
    fn select32(self, mask: u16, a: Self::Narrow, b: Self::Narrow) -> Self::Narrow {
        from_fn(|lane| std::hint::select_unpredictable(mask >> lane & 1 == 1, a[lane], b[lane]))
    }

    #[inline(always)]
    fn compress32(self, mask: u16, a: Self::Narrow, out: &mut [i32; LANES]) {
        let mut len = 0;
        for (lane, &own) in a.iter().enumerate() {
            out[len % LANES] = own;
            len += usize::from(mask >> lane & 1);
        }
    }

    #[inline(always)]
    fn funnel32(self, lower: Self::Narrow, upper: Self::Narrow, by: Self::Narrow) -> Self::Narrow {
        let both = self.joined(lower, upper);
        from_fn(|lane| (both[lane] >> by[lane]) as i32)
    }

    #[inline(always)]
    fn select_odd32(self, by: Self::Narrow, a: Self::Narrow, b: Self::Narrow) -> Self::Narrow {
        from_fn(|lane| b[lane] ^ (a[lane] ^ b[lane]) & -(by[lane] & 1))
    }

    #[inline(always)]
    fn running32(self, a: Self::Narrow) -> Self::Narrow {
        let mut total = 0i32;
        a.map(|it| {
            total = total.wrapping_add(it);
            total
        })
    }

    #[inline(always)]
    fn negative32(self, a: Self::Narrow) -> u16 {
        mask_of(|lane| a[lane] < 0)
    }

    #[inline(always)]
    fn expand(self, from: &[i32; LANES], mask: u16) -> Self::Narrow {
        let mut taken = 0;
        from_fn(|lane| {
            let next = from[taken % LANES];
            taken += usize::from(mask >> lane & 1);
            next
        })
    }

    #[inline(always)]
    fn transpose(self, rows: [Self::Narrow; LANES]) -> [Self::Narrow; LANES] {
        from_fn(|row| from_fn(|lane| rows[lane][row]))
    }

    #[inline(always)]
    fn bytes(self, from: &[u8; LANES]) -> Self::Narrow {
        from.map(i32::from)
    }

    #[inline(always)]
    fn fields(self, width: u32, bit: u32) -> Self::Fields {
        (width, bit)
    }

    #[inline(always)]
    fn read_fields(self, fields: Self::Fields, from: &[u8; 64]) -> Self::Narrow {
        from_fn(|lane| load(from, (fields.1 + fields.0 * lane as u32) as usize) as i32)
    }
}

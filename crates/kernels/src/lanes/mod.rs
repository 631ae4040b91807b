//! Kernels that work on 16 sequences side by side, each in one *lane* of a vector.
//!
//! A [`Row`] has a number of each lane, and a mask of 16 bits says which of those count. Each kernel is
//! written once, against the operations of one trait, and an [`Isa`] runs it with the
//! instructions that the processor has. All give the same bits.

/// Defines a method of [`Isa`] that runs a generic function with that set's operations.
macro_rules! kernel {
    ($(#[$doc:meta])* $vis:vis fn $name:ident($($arg:ident: $ty:ty),* $(,)?) $(-> $result:ty)? = $body:expr) => {
        impl $crate::lanes::Isa {
            $(#[$doc])*
            #[allow(unsafe_code)]
            $vis fn $name(self, $($arg: $ty),*) $(-> $result)? {
                use $crate::lanes;
                #[cfg(target_arch = "x86_64")]
                #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vbmi2")]
                #[target_feature(enable = "avx2,fma,bmi1,bmi2,lzcnt,popcnt")]
                fn avx512(simd: lanes::avx512::Avx512, $($arg: $ty),*) $(-> $result)? {
                    $body(simd, $($arg),*)
                }
                #[cfg(target_arch = "x86_64")]
                #[target_feature(enable = "avx2,fma,bmi1,bmi2,lzcnt,popcnt")]
                fn avx2(simd: lanes::avx2::Avx2, $($arg: $ty),*) $(-> $result)? {
                    $body(simd, $($arg),*)
                }
                match self.0 {
                    // SAFETY: these values are only made where the processor has those features.
                    #[cfg(target_arch = "x86_64")]
                    lanes::Set::Avx512(simd) => unsafe { avx512(simd, $($arg),*) },
                    #[cfg(target_arch = "x86_64")]
                    lanes::Set::Avx2(simd) => unsafe { avx2(simd, $($arg),*) },
                    lanes::Set::Portable => $body(lanes::portable::Portable, $($arg),*),
                }
            }
        }
    };
}

mod arithmetic;
#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod columns;
mod decode;
mod digits;
mod fold;
mod gather;
mod heads;
mod page;
mod places;
mod portable;
mod simd;
mod stretch;
mod sums;
#[cfg(test)]
mod tests;
mod unpack;

use std::sync::OnceLock;

pub use arithmetic::Arithmetic;
pub use columns::Columns;
pub use decode::{Sequences, Take, number};
pub use digits::{DigitRow, DigitScale, Digits, Extremes};
pub use fold::{Band, INTEGER_PARTS, Order, Portions, Reduction};
pub use heads::Heads;
pub use page::{Excerpt, PAGE_ROWS, Page};
pub use places::Places;
pub use stretch::Stretch;
pub use sums::{Magnitudes, SQUARE_PARTS, SUM_PARTS, Sums};
pub use trefoil_exact::Step;
pub(crate) use unpack::read_start;
pub use unpack::{Small, SmallIntegers};

/// How many sequences lie side by side.
pub const LANES: usize = 16;

/// A number of each lane: the bits of a double, or an integer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(align(64))]
pub struct Row(pub [u64; LANES]);

/// The lanes whose bits are set, in order.
#[inline]
pub fn lanes_in(mut mask: u16) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lane = (mask != 0).then(|| mask.trailing_zeros() as usize % LANES);
        mask &= mask.wrapping_sub(1);
        lane
    })
}

/// A set of instructions that this processor has.
#[derive(Clone, Copy, Debug)]
pub struct Isa(Set);

#[derive(Clone, Copy, Debug)]
enum Set {
    #[cfg(target_arch = "x86_64")]
    Avx512(avx512::Avx512),
    #[cfg(target_arch = "x86_64")]
    Avx2(avx2::Avx2),
    Portable,
}

static CHOSEN: OnceLock<Isa> = OnceLock::new();

impl Isa {
    /// All that this processor has, the quickest first.
    pub fn all() -> impl Iterator<Item = Self> {
        let sets = [
            #[cfg(target_arch = "x86_64")]
            avx512::Avx512::detect().map(Set::Avx512),
            #[cfg(target_arch = "x86_64")]
            avx2::Avx2::detect().map(Set::Avx2),
            Some(Set::Portable),
        ];
        sets.into_iter().flatten().map(Self)
    }

    /// `avx512`, `avx2` or `portable`.
    pub fn name(self) -> &'static str {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Set::Avx512(_) => "avx512",
            #[cfg(target_arch = "x86_64")]
            Set::Avx2(_) => "avx2",
            Set::Portable => "portable",
        }
    }

    /// The one that this process uses: the quickest, unless another was [chosen](Self::choose).
    #[inline]
    pub fn chosen() -> Self {
        *CHOSEN.get_or_init(|| Self::all().next().unwrap_or(Self(Set::Portable)))
    }

    /// Makes it the one that this process uses, unless one is in use already.
    pub fn choose(self) {
        CHOSEN.get_or_init(|| self);
    }
}

//! Sums, moments, sketches and digests that do not depend on the order of their input.
//!
//! Three replicas meet the same rows in three sequences. Whatever is computed here comes out the
//! same, bit for bit, however the input was ordered, split or merged. The states themselves may
//! differ; only what is read from them is promised.
//!
//! A NaN that comes out is always [`f64::NAN`], whichever NaNs went in.

mod bins;
mod block;
mod decimal_set;
mod decimals;
mod digest;
mod distinct;
mod dyadic;
mod entries;
mod moments;
mod order;
mod scaled;
mod sketch;
mod step;
mod sum;
mod tally;
mod wide;

pub use block::Splitter;
pub use decimals::Decimals;
pub use digest::Digest;
pub use distinct::{Distinct, EncodedDistinct};
pub use moments::{Comoments, Divisor, Moments, Value};
pub use order::{canonical, greatest_rank, interpolate, least_rank, rank, unrank};
pub use sketch::{EncodedSketch, Sketch};
pub use step::Step;
pub use sum::{Sum, quotient};
pub use tally::tally;
pub use wide::Number;

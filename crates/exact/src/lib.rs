//! Sums and digests that do not depend on the order of their input.
//!
//! Three replicas meet the same rows in three sequences. Whatever is computed here comes out the
//! same, bit for bit, however the input was ordered, split or merged.

mod digest;

pub use digest::Digest;

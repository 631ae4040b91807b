//! Coding and arithmetic on slices. Nothing here knows of files, series or SQL.
//!
//! The store is another crate, so whatever it calls for each value or run must be `#[inline]`.

pub mod bits;
pub mod bitset;
pub mod digits;
pub mod lanes;
pub mod mixing;
pub mod prefetch;
pub mod rice;
pub mod runs;
pub mod scale;
pub mod varint;

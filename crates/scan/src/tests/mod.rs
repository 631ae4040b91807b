//! Each query runs on the same rows in several orders and splits, and must give the same bits.

mod aggregates;
mod buckets;
mod classification;
mod floats;
pub mod shuffle;
mod ties;
mod windows;

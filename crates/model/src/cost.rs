//! The work of reading a replica, as counts. The router turns them into time.

use std::iter::Sum;
use std::ops::{Add, AddAssign};

use serde::{Deserialize, Serialize};

/// What it takes to answer a scan or an aggregate, or some part of one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cost {
    /// The blocks to look into, those of the buffer included.
    pub blocks: u64,
    /// The bytes to read from files.
    pub bytes: u64,
    /// The separate reads that those bytes take.
    pub requests: u64,
    /// The values to decode, with other work on runs and summaries counted as the values that it equals.
    pub values: u64,
    /// The rows that pass the filter, each counted once for every simple operation on it.
    pub rows: u64,
}

impl Cost {
    /// The cost of so many times as much.
    pub fn scaled(self, factor: f64) -> Self {
        let Self { blocks, bytes, requests, values, rows } = self;
        let [blocks, bytes, requests, values, rows] = [blocks, bytes, requests, values, rows]
            .map(|count| (count as f64 * factor).ceil() as u64);
        Self { blocks, bytes, requests, values, rows }
    }
}

impl Add for Cost {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            blocks: self.blocks.saturating_add(other.blocks),
            bytes: self.bytes.saturating_add(other.bytes),
            requests: self.requests.saturating_add(other.requests),
            values: self.values.saturating_add(other.values),
            rows: self.rows.saturating_add(other.rows),
        }
    }
}

impl AddAssign for Cost {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sum for Cost {
    fn sum<I: Iterator<Item = Self>>(costs: I) -> Self {
        costs.fold(Self::default(), Self::add)
    }
}

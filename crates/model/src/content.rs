//! The number and the digest of some rows.

use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};

/// Identifies a set of rows, whatever their order. That of two disjoint sets is the sum of theirs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content {
    /// How many rows there are.
    pub rows: u64,
    /// The sum of a hash of each.
    pub digest: u128,
}

impl Add for Content {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let (rows, digest) = (self.rows, self.digest);
        Self { rows: rows.wrapping_add(other.rows), digest: digest.wrapping_add(other.digest) }
    }
}

impl Sub for Content {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        let (rows, digest) = (self.rows, self.digest);
        Self { rows: rows.wrapping_sub(other.rows), digest: digest.wrapping_sub(other.digest) }
    }
}

//! Percentiles of waits, from every sample.

use serde::Serialize;

use crate::clock::{MILLISECOND, Micros};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Waits {
    pub count: usize,
    pub p50_ms: f64,
    pub p95_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl FromIterator<Micros> for Waits {
    fn from_iter<I: IntoIterator<Item = Micros>>(waits: I) -> Self {
        let mut waits: Vec<Micros> = waits.into_iter().collect();
        waits.sort_unstable();
        // By nearest rank: a wait that really happened, never one between two.
        let percentile = |percent: usize| {
            let rank = (waits.len() * percent).div_ceil(100);
            waits[..rank].last().copied().map_or(0.0, milliseconds)
        };
        let [p50_ms, p95_ms, p99_ms, max_ms] = [50, 95, 99, 100].map(percentile);
        Self { count: waits.len(), p50_ms, p95_ms, p99_ms, max_ms }
    }
}

pub fn milliseconds(span: Micros) -> f64 {
    span as f64 / MILLISECOND as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_by_nearest_rank() {
        let waits = |count: i64| {
            let waits: Waits = (1..=count).rev().map(|n| n * MILLISECOND).collect();
            [waits.p50_ms, waits.p99_ms, waits.max_ms]
        };
        assert_eq!(waits(0), [0.0, 0.0, 0.0]);
        assert_eq!(waits(1), [1.0, 1.0, 1.0]);
        assert_eq!(waits(99), [50.0, 99.0, 99.0]);
        assert_eq!(waits(1_000), [500.0, 990.0, 1_000.0]);
    }
}

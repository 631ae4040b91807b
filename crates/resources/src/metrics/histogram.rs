//! A histogram of times. Unlike the library's, it takes no lock, and can be read back for the console's charts.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::{MetricType, TypedMetric};
use serde::{Deserialize, Serialize};

use super::Seconds;

/// The upper bound of each bucket, in seconds. They include the targets for a panel and for an analyst's query,
/// so that the share of queries within a target is exact. The library writes the last one as `+Inf`.
#[rustfmt::skip]
const BOUNDS: [f64; 20] = [
    0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.2, 0.35, 0.5, 1.0, 2.0, 5.0, 10.0, 30.0,
    120.0, f64::MAX,
];

/// Counts times by their size. Clones share the counts.
#[derive(Clone, Debug, Default)]
pub struct Histogram {
    counts: Arc<[AtomicU64; BOUNDS.len()]>,
    sum: Seconds,
}

impl Histogram {
    /// Counts one time.
    pub fn observe(&self, seconds: f64) {
        let bucket = BOUNDS.iter().position(|&bound| seconds <= bound).unwrap_or(BOUNDS.len() - 1);
        self.counts[bucket].fetch_add(1, Relaxed);
        self.sum.inc_by(seconds);
    }

    /// Does some work, and counts the time that it took.
    pub fn time<T>(&self, work: impl FnOnce() -> T) -> T {
        let began = std::time::Instant::now();
        let outcome = work();
        self.observe(began.elapsed().as_secs_f64());
        outcome
    }

    /// All that it has counted so far.
    pub fn buckets(&self) -> Buckets {
        Buckets(self.counts.each_ref().map(|count| count.load(Relaxed)))
    }
}

impl TypedMetric for Histogram {
    const TYPE: MetricType = MetricType::Histogram;
}

impl EncodeMetric for Histogram {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let counts = self.buckets();
        let buckets = Vec::from_iter(BOUNDS.into_iter().zip(counts.0));
        encoder.encode_histogram::<NoLabelSet>(self.sum.get(), counts.count(), &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        Self::TYPE
    }
}

/// How many times fell in each bucket of a histogram.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Buckets([u64; BOUNDS.len()]);

impl Buckets {
    /// How many times there are in all.
    pub fn count(&self) -> u64 {
        self.0.iter().sum()
    }

    /// Each count combined with the same one of `other`: to add up nodes, or to take away an earlier reading.
    pub fn combine(self, other: Self, how: fn(u64, u64) -> u64) -> Self {
        Self(std::array::from_fn(|at| how(self.0[at], other.0[at])))
    }

    /// The time that this fraction of all are within, supposing that they are spread evenly in each bucket.
    pub fn quantile(&self, fraction: f64) -> Option<f64> {
        let (mut wanted, mut lower) = (self.count() as f64 * fraction, 0.0);
        for (upper, count) in BOUNDS.into_iter().zip(self.0.map(|count| count as f64)) {
            if count > 0.0 && wanted <= count {
                let width = if upper == f64::MAX { 0.0 } else { upper - lower };
                return Some(lower + width * wanted / count);
            }
            (wanted, lower) = (wanted - count, upper);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_lies_in_the_bucket_of_the_time_that_it_stands_for() {
        let histogram = Histogram::default();
        assert_eq!(histogram.buckets().quantile(0.5), None);
        [0.003; 98].into_iter().chain([0.7, 1e6]).for_each(|seconds| histogram.observe(seconds));
        let quantile = |fraction| histogram.buckets().quantile(fraction).unwrap();
        assert!((0.002..=0.005).contains(&quantile(0.5)));
        assert_eq!([quantile(0.99), quantile(1.0)], [1.0, 120.0]);
    }
}

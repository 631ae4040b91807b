//! A metric with labels: one series for each combination of their values.

use std::fmt::{self, Debug};
use std::sync::Arc;

use parking_lot::RwLock;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder};
use prometheus_client::metrics::{MetricType, TypedMetric};

/// Some labels hold names that users choose. Beyond this many series, new ones all count as `other`.
const MAX_SERIES: usize = 128;

/// A metric with `N` labels. Unlike the library's own family it is bounded, escapes its labels, and finds a
/// series without allocating.
#[derive(Clone, Debug)]
pub struct Family<M, const N: usize> {
    labels: [&'static str; N],
    series: Arc<RwLock<Vec<Series<M, N>>>>,
}

type Series<M, const N: usize> = ([Box<str>; N], M);

impl<M: Clone + Default, const N: usize> Family<M, N> {
    pub(super) fn new(labels: [&'static str; N]) -> Self {
        Self { labels, series: Arc::default() }
    }

    /// The series whose labels have these values. It can be kept, to save finding it again.
    pub fn with(&self, values: [&str; N]) -> M {
        let find = |all: &[Series<M, N>], values: [&str; N]| {
            let found = all.iter().find(|(own, _)| own.iter().map(|it| &**it).eq(values));
            found.map(|(_, metric)| metric.clone())
        };
        if let Some(metric) = find(&self.series.read(), values) {
            return metric;
        }
        let mut all = self.series.write();
        let is_new = find(&all, values).is_none();
        let values = if is_new && all.len() >= MAX_SERIES { ["other"; N] } else { values };
        find(&all, values).unwrap_or_else(|| {
            let metric = M::default();
            all.push((values.map(Box::from), metric.clone()));
            metric
        })
    }

    /// Visits every series.
    pub fn each(&self, mut visit: impl FnMut([&str; N], &M)) {
        for (values, metric) in self.series.read().iter() {
            visit(values.each_ref().map(|it| &**it), metric);
        }
    }

    /// Forgets every series, for a metric that is about to be set afresh.
    pub fn clear(&self) {
        self.series.write().clear();
    }
}

impl<M: EncodeMetric + TypedMetric, const N: usize> EncodeMetric for Family<M, N> {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let escaped =
            |text: &str| text.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n");
        for (values, metric) in self.series.read().iter() {
            let labels: [_; N] = std::array::from_fn(|at| (self.labels[at], escaped(&values[at])));
            metric.encode(encoder.encode_family(&labels)?)?;
        }
        Ok(())
    }

    fn metric_type(&self) -> MetricType {
        M::TYPE
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::metrics::Counter;

    #[test]
    fn names_beyond_the_limit_share_one_series() {
        let family = Family::<Counter, 1>::new(["table"]);
        for table in (0..MAX_SERIES + 10).chain([0]) {
            family.with([&table.to_string()]).inc();
        }
        assert_eq!([family.with(["0"]).get(), family.with(["other"]).get()], [2, 10]);
        assert_eq!(family.series.read().len(), MAX_SERIES + 1);
    }
}

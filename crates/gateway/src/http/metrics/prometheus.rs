//! The messages of [remote write 1.0](https://prometheus.io/docs/specs/remote_write_spec/), as far as they hold samples.

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use trefoil_model::Result;

use super::{Decoded, decode};

/// The NaN by which Prometheus says that a series has ended.
const STALE: u64 = 0x7ff0_0000_0000_0002;

#[derive(Message)]
struct WriteRequest {
    /// Each is decoded in its turn, so that they do not take memory all at once.
    #[prost(bytes = "bytes", repeated, tag = "1")]
    timeseries: Vec<Bytes>,
}

#[derive(Message)]
struct TimeSeries {
    #[prost(message, repeated, tag = "1")]
    labels: Vec<Label>,
    #[prost(message, repeated, tag = "2")]
    samples: Vec<Sample>,
    #[prost(bytes = "bytes", repeated, tag = "4")]
    histograms: Vec<Bytes>,
}

#[derive(Message)]
struct Label {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(string, tag = "2")]
    value: String,
}

#[derive(Message)]
struct Sample {
    #[prost(double, tag = "1")]
    value: f64,
    #[prost(int64, tag = "2")]
    timestamp: i64,
}

pub(super) fn samples(request: Bytes) -> Result<Decoded> {
    let mut decoded = Decoded::default();
    for series in decode::<WriteRequest>(request)?.timeseries {
        let TimeSeries { mut labels, samples, histograms } = decode(series)?;
        let name = labels.extract_if(.., |it| it.name == "__name__").last();
        let metric = name.map_or_else(Arc::default, |it| it.value.into());
        let labels = labels.into_iter().filter(|it| !it.value.is_empty());
        let labels = [labels.map(|it| (it.name, it.value)).collect()].into();
        for sample in samples.iter().filter(|it| it.value.to_bits() != STALE) {
            decoded.add(&metric, &labels, sample.timestamp, sample.value)?;
        }
        decoded.exponential += histograms.len();
    }
    Ok(decoded)
}

/// A request with one sample that counts.
#[cfg(test)]
pub(super) fn example() -> Vec<u8> {
    let labels = ["__name__", "job"].map(|name| Label { name: name.into(), value: "up".into() });
    let samples = [1.5, f64::from_bits(STALE)].map(|value| Sample { value, timestamp: 1 });
    let series =
        TimeSeries { labels: labels.into(), samples: samples.into(), histograms: Vec::new() };
    WriteRequest { timeseries: vec![series.encode_to_vec().into()] }.encode_to_vec()
}

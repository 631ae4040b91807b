//! The messages of [remote write 1.0](https://prometheus.io/docs/specs/remote_write_spec/), as far as they hold samples.

use prost::Message;
use trefoil_model::{ErrorKind, Result};
use trefoil_session::{Label, Sample};

use super::decoded::{Decoded, digits, has_no_bounds};
use super::protobuf::{decode, each};

/// The NaN by which Prometheus says that a series has ended.
const STALE: u64 = 0x7ff0_0000_0000_0002;

/// The field of a `WriteRequest`, and those of a `TimeSeries`.
const SERIES: u32 = 1;
const LABELS: u32 = 1;
const SAMPLES: u32 = 2;
const HISTOGRAMS: u32 = 4;

#[derive(Message)]
struct Pair {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(string, tag = "2")]
    value: String,
}

#[derive(Message)]
struct Reading {
    #[prost(double, tag = "1")]
    value: f64,
    #[prost(int64, tag = "2")]
    timestamp: i64,
}

pub(super) fn samples(request: &[u8], decoded: &mut Decoded) -> Result<()> {
    for series in each(request, SERIES)? {
        decoded.by_itself(|decoded| add_series(decoded, series));
    }
    Ok(())
}

fn add_series(decoded: &mut Decoded, series: &[u8]) -> Result<()> {
    let mut metric = None;
    let labels = decoded.labels(each(series, LABELS)?, |it| match decode(it)? {
        // To Prometheus, an empty label is none.
        Pair { value, .. } if value.is_empty() => Ok(None),
        Pair { name, value } if name != "__name__" => Ok(Some(Label::of_text(name, value))),
        Pair { value, .. } => match metric.replace(value) {
            None => Ok(None),
            Some(_) => Err(ErrorKind::BadData.error("a series has two names")),
        },
    });
    let (metric, labels) =
        (decoded.text(&[&metric.unwrap_or_default()]), labels.map(|it| [it].into()));
    for reading in each(series, SAMPLES)? {
        decoded.by_itself(|decoded| {
            let Reading { value, timestamp: time } = decode(reading)?;
            if value.to_bits() != STALE {
                let (metric, labels) = (metric.clone(), labels.clone()?);
                decoded.add(Sample { metric, labels, kind: None, time, value: digits(value) });
            }
            Ok(())
        });
    }
    each(series, HISTOGRAMS)?.for_each(|_| decoded.by_itself(|_| Err(has_no_bounds())));
    Ok(())
}

/// A series with this job, and with one sample that counts.
#[cfg(test)]
pub(super) fn example(job: &[u8]) -> Vec<u8> {
    use super::protobuf::field;
    let label = |name: &[u8], value| field(LABELS, &[&field(1, &[name]), &field(2, &[value])]);
    let sample = |value| field(SAMPLES, &[&Reading { value, timestamp: 1 }.encode_to_vec()]);
    let (name, job) = (label(b"__name__", b"up"), label(b"job", job));
    field(SERIES, &[&name, &job, &sample(1.5), &sample(f64::from_bits(STALE))])
}

//! The messages of [OTLP's metrics](https://opentelemetry.io/docs/specs/otlp/), as far as they hold samples.
//!
//! Histograms and summaries become the series that Prometheus has for them.

use std::sync::Arc;

use prost::Message;
use serde_json::Value as Json;
use trefoil_model::{ErrorKind, Result};
use trefoil_session::{Label, Labels, Sample};

use super::attributes::label;
use super::decoded::{Decoded, digits, has_no_bounds};
use super::protobuf::{decode, each, merged};

/// The flag of a point that says only that its series has ended.
const NO_RECORDED_VALUE: u32 = 1;

/// The field of a request with its resources, of a metric's data with its points, and of a resource with its attributes.
const ITEMS: u32 = 1;
/// The fields of `ResourceMetrics` and `ScopeMetrics`: the resource or the scope, and its scopes or its metrics.
const SOURCE: u32 = 1;
const CONTENTS: u32 = 2;
const SCOPE_ATTRIBUTES: u32 = 3;
/// The attributes of a number or a summary, those of a histogram, and a summary's quantiles.
const POINT_ATTRIBUTES: u32 = 7;
const HISTOGRAM_ATTRIBUTES: u32 = 9;
const QUANTILES: u32 = 6;

type AddPoint = fn(&mut Decoded, &Instrument, &[u8]) -> Result<()>;

/// The fields that a metric may have its data in.
const DATA: [(u32, &str, AddPoint); 5] = [
    (5, "gauge", add_number),
    (7, "sum", add_number),
    (9, "histogram", add_histogram),
    (10, "exponential histogram", |_, _, _| Err(has_no_bounds())),
    (11, "summary", add_summary),
];

#[derive(Message)]
struct ScopeMetrics {
    #[prost(message, optional, tag = "1")]
    scope: Option<InstrumentationScope>,
    #[prost(string, tag = "3")]
    schema_url: String,
}

#[derive(Message)]
struct InstrumentationScope {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(string, tag = "2")]
    version: String,
}

#[derive(Message)]
struct Metric {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(string, tag = "3")]
    unit: String,
}

/// A `Gauge`, a `Sum`, a `Histogram` or a `Summary`.
#[derive(Message)]
struct Data {
    #[prost(int32, tag = "2")]
    aggregation_temporality: i32,
    #[prost(bool, tag = "3")]
    is_monotonic: bool,
}

#[derive(Message)]
struct NumberDataPoint {
    #[prost(fixed64, tag = "3")]
    time_unix_nano: u64,
    #[prost(double, optional, tag = "4")]
    as_double: Option<f64>,
    #[prost(sfixed64, optional, tag = "6")]
    as_int: Option<i64>,
    #[prost(uint32, tag = "8")]
    flags: u32,
}

#[derive(Message)]
struct HistogramDataPoint {
    #[prost(fixed64, tag = "3")]
    time_unix_nano: u64,
    #[prost(fixed64, tag = "4")]
    count: u64,
    #[prost(double, optional, tag = "5")]
    sum: Option<f64>,
    #[prost(fixed64, repeated, tag = "6")]
    bucket_counts: Vec<u64>,
    #[prost(double, repeated, tag = "7")]
    explicit_bounds: Vec<f64>,
    #[prost(uint32, tag = "10")]
    flags: u32,
    #[prost(double, optional, tag = "11")]
    min: Option<f64>,
    #[prost(double, optional, tag = "12")]
    max: Option<f64>,
}

#[derive(Message)]
struct SummaryDataPoint {
    #[prost(fixed64, tag = "3")]
    time_unix_nano: u64,
    #[prost(fixed64, tag = "4")]
    count: u64,
    #[prost(double, tag = "5")]
    sum: f64,
    #[prost(uint32, tag = "8")]
    flags: u32,
}

#[derive(Message)]
struct ValueAtQuantile {
    #[prost(double, tag = "1")]
    quantile: f64,
    #[prost(double, tag = "2")]
    value: f64,
}

#[derive(Message)]
struct ExportMetricsServiceResponse {
    #[prost(message, optional, tag = "1")]
    partial_success: Option<ExportMetricsPartialSuccess>,
}

#[derive(Message)]
struct ExportMetricsPartialSuccess {
    #[prost(int64, tag = "1")]
    rejected_data_points: i64,
    #[prost(string, tag = "2")]
    error_message: String,
}

/// The reply to a request of which so many samples were refused.
pub(super) fn partial_success(refused: usize, error_message: String) -> Vec<u8> {
    let partial =
        ExportMetricsPartialSuccess { rejected_data_points: refused as i64, error_message };
    ExportMetricsServiceResponse { partial_success: Some(partial) }.encode_to_vec()
}

/// What the metrics of one scope share.
#[derive(Clone)]
struct Scope {
    /// Those of its resource, and its own.
    labels: [Labels; 2],
    /// Its version and its schema, in words.
    edition: Arc<str>,
}

/// What the points of one metric share.
struct Instrument {
    name: Arc<str>,
    /// Its name with each of the [`PARTS`], if it is a histogram or a summary.
    parts: Vec<Arc<str>>,
    kind: Arc<str>,
    around: [Labels; 2],
}

const PARTS: [&str; 5] = ["_count", "_sum", "_min", "_max", "_bucket"];

pub(super) fn samples(request: &[u8], decoded: &mut Decoded) -> Result<()> {
    for of_resource in each(request, ITEMS)? {
        decoded.by_itself(|decoded| {
            let resource = labels_of_source(decoded, of_resource, ITEMS);
            for of_scope in each(of_resource, CONTENTS)? {
                decoded.by_itself(|decoded| {
                    let scope = resource.clone().and_then(|it| scope(decoded, it, of_scope));
                    for metric in each(of_scope, CONTENTS)? {
                        decoded.by_itself(|decoded| add_metric(decoded, metric, &scope));
                    }
                    Ok(())
                });
            }
            Ok(())
        });
    }
    Ok(())
}

/// The attributes of the resource or the scope of some metrics, which it has in this `field`.
fn labels_of_source(decoded: &mut Decoded, metrics: &[u8], field: u32) -> Result<Labels> {
    let source = merged(metrics, SOURCE)?.unwrap_or_default();
    decoded.labels(each(&source, field)?, label)
}

fn scope(decoded: &mut Decoded, resource: Labels, metrics: &[u8]) -> Result<Scope> {
    let ScopeMetrics { scope, schema_url } = decode(metrics)?;
    let InstrumentationScope { name, version } = scope.unwrap_or_default();
    let mut own = labels_of_source(decoded, metrics, SCOPE_ATTRIBUTES)?.to_vec();
    own.push(Label::of_text("otel.scope.name".into(), name));
    let edition = decoded.text(&[&clause("version", version), &clause("schema", schema_url)]);
    Ok(Scope { labels: [resource, decoded.keep(own)], edition })
}

/// A part of a sample's [kind](Sample::kind). Stored keys depend on its words, which can therefore never change.
fn clause(what: &str, text: String) -> String {
    if text.is_empty() { text } else { format!(", {what} {}", Json::from(text)) }
}

fn add_metric(decoded: &mut Decoded, metric: &[u8], scope: &Result<Scope>) -> Result<()> {
    for (field, noun, add) in DATA {
        let Some(data) = merged(metric, field)? else { continue };
        let instrument = scope.clone().and_then(|it| instrument(decoded, it, metric, noun, &data));
        for point in each(&data, ITEMS)? {
            let instrument = instrument.as_ref().map_err(Clone::clone);
            decoded.by_itself(|decoded| add(decoded, instrument?, point));
        }
    }
    Ok(())
}

fn instrument(
    decoded: &mut Decoded,
    scope: Scope,
    metric: &[u8],
    noun: &str,
    data: &[u8],
) -> Result<Instrument> {
    let (Metric { name, unit }, data): (_, Data) = (decode(metric)?, decode(data)?);
    let temporality = match data.aggregation_temporality {
        1 => "delta ",
        2 => "cumulative ",
        _ => "",
    };
    let direction = if data.is_monotonic { "monotonic " } else { "" };
    let parts = if matches!(noun, "gauge" | "sum") { &[][..] } else { &PARTS };
    Ok(Instrument {
        parts: parts.iter().map(|it| decoded.text(&[&name, it])).collect(),
        name: decoded.text(&[&name]),
        kind: decoded.text(&[temporality, direction, noun, &clause("unit", unit), &scope.edition]),
        around: scope.labels,
    })
}

impl Instrument {
    /// A sample of one of its points, which lacks only its value.
    fn sample(
        &self,
        decoded: &mut Decoded,
        point: &[u8],
        field: u32,
        nanos: u64,
    ) -> Result<Sample> {
        let time = i64::try_from(nanos).ok().filter(|&it| it > 0).ok_or_else(|| {
            ErrorKind::BadData.error("a data point has no time, or one that is out of range")
        })?;
        let own = decoded.labels(each(point, field)?, label)?;
        let labels = self.around.iter().cloned().chain([own]).collect();
        let (metric, kind) = (self.name.clone(), Some(self.kind.clone()));
        Ok(Sample { metric, labels, kind, time, value: String::new() })
    }
}

fn add_number(decoded: &mut Decoded, of: &Instrument, encoded: &[u8]) -> Result<()> {
    let point: NumberDataPoint = decode(encoded)?;
    let value = point.as_double.map(digits).or(point.as_int.map(|it| it.to_string()));
    if let Some(value) = value.filter(|_| point.flags & NO_RECORDED_VALUE == 0) {
        let sample = of.sample(decoded, encoded, POINT_ATTRIBUTES, point.time_unix_nano)?;
        decoded.add(Sample { value, ..sample });
    }
    Ok(())
}

fn add_histogram(decoded: &mut Decoded, of: &Instrument, encoded: &[u8]) -> Result<()> {
    let point: HistogramDataPoint = decode(encoded)?;
    if point.flags & NO_RECORDED_VALUE != 0 {
        return Ok(());
    }
    let sample = of.sample(decoded, encoded, HISTOGRAM_ATTRIBUTES, point.time_unix_nano)?;
    let [sum, min, max] = [point.sum, point.min, point.max].map(|it| it.map(digits));
    add_parts(decoded, of, &sample, [Some(point.count.to_string()), sum, min, max]);
    let bucket = Sample { metric: of.parts[PARTS.len() - 1].clone(), ..sample };
    let bounds = point.explicit_bounds.iter().map(f64::to_string).chain(["+Inf".into()]);
    let mut below = 0;
    for (bound, count) in bounds.zip(point.bucket_counts) {
        below += u128::from(count);
        add_with(decoded, &bucket, Label::of_text("le".into(), bound), below.to_string());
    }
    Ok(())
}

fn add_summary(decoded: &mut Decoded, of: &Instrument, encoded: &[u8]) -> Result<()> {
    let point: SummaryDataPoint = decode(encoded)?;
    if point.flags & NO_RECORDED_VALUE != 0 {
        return Ok(());
    }
    let sample = of.sample(decoded, encoded, POINT_ATTRIBUTES, point.time_unix_nano)?;
    add_parts(decoded, of, &sample, [point.count.to_string(), digits(point.sum)].map(Some));
    for quantile in each(encoded, QUANTILES)? {
        let ValueAtQuantile { quantile, value } = decode(quantile)?;
        let label = Label::of_text("quantile".into(), quantile.to_string());
        add_with(decoded, &sample, label, digits(value));
    }
    Ok(())
}

/// Adds the values that a point has for the first of the [`PARTS`].
fn add_parts<const N: usize>(
    decoded: &mut Decoded,
    of: &Instrument,
    sample: &Sample,
    values: [Option<String>; N],
) {
    for (metric, value) in of.parts.iter().zip(values).filter_map(|it| Some((it.0, it.1?))) {
        decoded.add(Sample { metric: metric.clone(), value, ..sample.clone() });
    }
}

/// Adds a sample that has one more label.
fn add_with(decoded: &mut Decoded, sample: &Sample, label: Label, value: String) {
    let labels = sample.labels.iter().cloned().chain([decoded.keep(vec![label])]).collect();
    decoded.add(Sample { labels, value, ..sample.clone() });
}

/// A resource with a histogram at this time, which has three samples.
#[cfg(test)]
pub(super) fn example(time_unix_nano: u64) -> Vec<u8> {
    use super::protobuf::field;
    let point = HistogramDataPoint {
        time_unix_nano,
        bucket_counts: vec![1, 2],
        explicit_bounds: vec![0.5],
        ..Default::default()
    };
    let list = field(2, &[&field(5, &[&field(1, &[])])]);
    let attribute = field(HISTOGRAM_ATTRIBUTES, &[&field(1, &[b"k"]), &list]);
    let data = field(9, &[&field(ITEMS, &[&point.encode_to_vec(), &attribute])]);
    field(ITEMS, &[&field(CONTENTS, &[&field(CONTENTS, &[&field(1, &[b"m"]), &data])])])
}

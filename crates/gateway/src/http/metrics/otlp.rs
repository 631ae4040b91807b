//! The messages of [OTLP's metrics](https://opentelemetry.io/docs/specs/otlp/), as far as they hold samples.
//!
//! Histograms and summaries become the series that Prometheus has for them. A field of bytes that is repeated holds
//! messages, each of which is decoded in its turn, so that they do not take memory all at once.

use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use prost::{Message, Oneof};
use serde_json::Value as Json;
use trefoil_model::{ErrorKind, Result};
use trefoil_session::Labels;

use super::{Decoded, decode};

/// The flag of a point that says only that its series has ended.
const NO_RECORDED_VALUE: u32 = 1;

/// An `ExportMetricsServiceRequest`, or the data of a metric.
#[derive(Message)]
struct List {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    items: Vec<Bytes>,
}

#[derive(Message)]
struct ResourceMetrics {
    #[prost(message, optional, tag = "1")]
    resource: Option<Attributes>,
    #[prost(bytes = "bytes", repeated, tag = "2")]
    scope_metrics: Vec<Bytes>,
}

/// A `Resource`, or a `KeyValueList`.
#[derive(Clone, PartialEq, Message)]
struct Attributes {
    #[prost(message, repeated, tag = "1")]
    all: Vec<KeyValue>,
}

#[derive(Message)]
struct ScopeMetrics {
    #[prost(message, optional, tag = "1")]
    scope: Option<InstrumentationScope>,
    #[prost(bytes = "bytes", repeated, tag = "2")]
    metrics: Vec<Bytes>,
}

#[derive(Message)]
struct InstrumentationScope {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(message, repeated, tag = "3")]
    attributes: Vec<KeyValue>,
}

#[derive(Message)]
struct Metric {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(message, optional, tag = "5")]
    gauge: Option<List>,
    #[prost(message, optional, tag = "7")]
    sum: Option<List>,
    #[prost(message, optional, tag = "9")]
    histogram: Option<List>,
    #[prost(message, optional, tag = "10")]
    exponential_histogram: Option<List>,
    #[prost(message, optional, tag = "11")]
    summary: Option<List>,
}

#[derive(Message)]
struct NumberDataPoint {
    #[prost(fixed64, tag = "3")]
    time_unix_nano: u64,
    #[prost(double, optional, tag = "4")]
    as_double: Option<f64>,
    #[prost(sfixed64, optional, tag = "6")]
    as_int: Option<i64>,
    #[prost(message, repeated, tag = "7")]
    attributes: Vec<KeyValue>,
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
    #[prost(message, repeated, tag = "9")]
    attributes: Vec<KeyValue>,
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
    #[prost(message, repeated, tag = "6")]
    quantile_values: Vec<ValueAtQuantile>,
    #[prost(message, repeated, tag = "7")]
    attributes: Vec<KeyValue>,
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

#[derive(Clone, PartialEq, Message)]
struct KeyValue {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(message, optional, tag = "2")]
    value: Option<AnyValue>,
}

#[derive(Clone, PartialEq, Message)]
struct AnyValue {
    #[prost(oneof = "Value", tags = "1, 2, 3, 4, 5, 6, 7")]
    value: Option<Value>,
}

#[derive(Clone, PartialEq, Oneof)]
enum Value {
    #[prost(string, tag = "1")]
    Text(String),
    #[prost(bool, tag = "2")]
    Bool(bool),
    #[prost(int64, tag = "3")]
    Int(i64),
    #[prost(double, tag = "4")]
    Double(f64),
    #[prost(message, tag = "5")]
    Array(ArrayValue),
    #[prost(message, tag = "6")]
    Map(Attributes),
    #[prost(bytes, tag = "7")]
    Bytes(Vec<u8>),
}

#[derive(Clone, PartialEq, Message)]
struct ArrayValue {
    #[prost(message, repeated, tag = "1")]
    values: Vec<AnyValue>,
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

pub(super) fn samples(request: Bytes) -> Result<Decoded> {
    let mut decoded = Decoded::default();
    for of_resource in decode::<List>(request)?.items {
        let ResourceMetrics { resource, scope_metrics } = decode(of_resource)?;
        let resource = labels(resource.unwrap_or_default().all);
        for of_scope in scope_metrics {
            let ScopeMetrics { scope, metrics } = decode(of_scope)?;
            let InstrumentationScope { name, mut attributes } = scope.unwrap_or_default();
            let value = Some(AnyValue { value: Some(Value::Text(name)) });
            attributes.push(KeyValue { key: "otel.scope.name".into(), value });
            let around = [resource.clone(), labels(attributes)];
            metrics
                .into_iter()
                .try_for_each(|it| add_metric(&mut decoded, decode(it)?, &around))?;
        }
    }
    Ok(decoded)
}

/// `around` has the labels of its resource and of its scope.
fn add_metric(decoded: &mut Decoded, metric: Metric, around: &[Labels]) -> Result<()> {
    let items = |list: Option<List>| list.into_iter().flat_map(|it| it.items);
    let [name, count, sum, min, max, bucket] = ["", "_count", "_sum", "_min", "_max", "_bucket"]
        .map(|it| Arc::from([&metric.name, it].concat()));
    let within = |outer: &[Labels], own: Labels| Arc::from_iter(outer.iter().cloned().chain([own]));
    let with = |outer: &[Labels], label: &str, value: String| {
        within(outer, [(label.into(), value)].into())
    };
    for point in items(metric.gauge).chain(items(metric.sum)) {
        let point: NumberDataPoint = decode(point)?;
        let value = point.as_double.or(point.as_int.map(|it| it as f64));
        if let Some(value) = value.filter(|_| point.flags & NO_RECORDED_VALUE == 0) {
            decoded.add(
                &name,
                &within(around, labels(point.attributes)),
                time(point.time_unix_nano)?,
                value,
            )?;
        }
    }
    for point in items(metric.histogram) {
        let point: HistogramDataPoint = decode(point)?;
        if point.flags & NO_RECORDED_VALUE != 0 {
            continue;
        }
        let (own, time, mut below) =
            (within(around, labels(point.attributes)), time(point.time_unix_nano)?, 0.0);
        for (name, value) in [
            (&count, Some(point.count as f64)),
            (&sum, point.sum),
            (&min, point.min),
            (&max, point.max),
        ] {
            value.into_iter().try_for_each(|it| decoded.add(name, &own, time, it))?;
        }
        let bounds = point.explicit_bounds.iter().map(f64::to_string).chain(["+Inf".into()]);
        for (bound, count) in bounds.zip(point.bucket_counts) {
            below += count as f64;
            decoded.add(&bucket, &with(&own, "le", bound), time, below)?;
        }
    }
    for point in items(metric.summary) {
        let point: SummaryDataPoint = decode(point)?;
        if point.flags & NO_RECORDED_VALUE != 0 {
            continue;
        }
        let (own, time) = (within(around, labels(point.attributes)), time(point.time_unix_nano)?);
        decoded.add(&count, &own, time, point.count as f64)?;
        decoded.add(&sum, &own, time, point.sum)?;
        for ValueAtQuantile { quantile, value } in point.quantile_values {
            decoded.add(&name, &with(&own, "quantile", quantile.to_string()), time, value)?;
        }
    }
    decoded.exponential += items(metric.exponential_histogram).count();
    Ok(())
}

fn time(nanos: u64) -> Result<i64> {
    let nanos = i64::try_from(nanos).ok().filter(|&it| it > 0);
    nanos.ok_or_else(|| {
        ErrorKind::BadData.error("a data point has no time, or one that is out of range")
    })
}

/// A value that is no text is written as JSON.
fn labels(attributes: Vec<KeyValue>) -> Labels {
    let label = |KeyValue { key, value }| match json(value) {
        Json::Null => None,
        Json::String(text) => (!text.is_empty()).then_some((key, text)),
        other => Some((key, other.to_string())),
    };
    attributes.into_iter().filter_map(label).collect()
}

fn json(value: Option<AnyValue>) -> Json {
    match value.and_then(|it| it.value) {
        None => Json::Null,
        Some(Value::Text(text)) => text.into(),
        Some(Value::Bool(flag)) => flag.into(),
        Some(Value::Int(number)) => number.into(),
        Some(Value::Double(number)) if number.is_finite() => number.into(),
        Some(Value::Double(number)) => number.to_string().into(),
        Some(Value::Array(array)) => array.values.into_iter().map(|it| json(Some(it))).collect(),
        Some(Value::Map(map)) => map.all.into_iter().map(|it| (it.key, json(it.value))).collect(),
        Some(Value::Bytes(bytes)) => STANDARD.encode(bytes).into(),
    }
}

/// A request with a histogram, which has three samples.
#[cfg(test)]
pub(super) fn example() -> Vec<u8> {
    let one = |message: Vec<u8>| vec![message.into()];
    let value = Some(AnyValue {
        value: Some(Value::Array(ArrayValue { values: vec![AnyValue::default()] })),
    });
    let point = HistogramDataPoint {
        time_unix_nano: 1000,
        bucket_counts: vec![1, 2],
        explicit_bounds: vec![0.5],
        attributes: vec![KeyValue { key: "k".into(), value }],
        ..Default::default()
    };
    let histogram = Some(List { items: one(point.encode_to_vec()) });
    let metric = Metric { name: "m".into(), histogram, ..Default::default() };
    let scope = ScopeMetrics { scope: None, metrics: one(metric.encode_to_vec()) };
    let resource = ResourceMetrics { resource: None, scope_metrics: one(scope.encode_to_vec()) };
    List { items: one(resource.encode_to_vec()) }.encode_to_vec()
}

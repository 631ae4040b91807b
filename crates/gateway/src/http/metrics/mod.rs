//! Prometheus' remote write and OpenTelemetry's OTLP over HTTP. Both save their samples as points of one table.

mod otlp;
mod prometheus;

use std::sync::Arc;

use axum::Extension;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use prost::Message;
use serde::Deserialize;
use trefoil_model::{Client, Error, ErrorKind, Result};
use trefoil_session::{Labels, Points, Precision, Sample};
use trefoil_sql::off_the_reactor;

use super::write::{save_points, with_advice};
use super::{Failure, body};
use crate::Shared;

const PROTOBUF: &str = "application/x-protobuf";
/// A message can take many times its length once it is decoded.
const MAX_BYTES: usize = 8 << 20;
const GROWTH: usize = 8;
const MAX_SAMPLES: usize = 200_000;
/// Those of all samples together. One label of a resource counts for each of its samples.
const MAX_LABELS: usize = 20 * MAX_SAMPLES;

#[derive(Deserialize)]
pub(super) struct Options {
    table: Option<String>,
    #[serde(rename = "trefoil.cluster")]
    cluster: Option<String>,
}

/// The samples of one request.
#[derive(Default)]
struct Decoded {
    samples: Vec<Sample>,
    labels: usize,
    /// How many histograms have been left out, since their buckets have no bounds of their own.
    exponential: usize,
}

impl Decoded {
    fn add(
        &mut self,
        metric: &Arc<str>,
        labels: &Arc<[Labels]>,
        time: i64,
        value: f64,
    ) -> Result<()> {
        self.labels += labels.iter().map(|it| it.len()).sum::<usize>();
        if self.samples.len() == MAX_SAMPLES || self.labels > MAX_LABELS {
            return Err(too_large());
        }
        let (metric, labels, value) = (metric.clone(), labels.clone(), format!("{value:e}"));
        self.samples.push(Sample { metric, labels, time, value });
        Ok(())
    }
}

fn decode<M: Message + Default>(bytes: Bytes) -> Result<M> {
    M::decode(bytes).map_err(|error| ErrorKind::InvalidBinary.error(error.to_string()))
}

fn too_large() -> Error {
    let most = format!("{} MiB, {MAX_SAMPLES} samples and {MAX_LABELS} labels", MAX_BYTES >> 20);
    ErrorKind::TooLarge
        .error(format!("a request has at most {most}"))
        .with_hint("Send smaller batches.")
}

/// One of the two protocols.
struct Protocol {
    table: &'static str,
    precision: Precision,
    decode: fn(Bytes) -> Result<Decoded>,
}

/// What has become of a request.
enum Outcome {
    Saved,
    /// So many samples are refused, and any others are saved.
    Refused {
        count: usize,
        has_saved: bool,
        why: Failure,
    },
    /// It is in a format that is not taken.
    Foreign,
}

pub(super) async fn remote_write(
    State(shared): State<Shared>,
    Extension(client): Extension<Arc<Client>>,
    options: Result<Query<Options>, QueryRejection>,
    request: Request,
) -> Result<Response, Failure> {
    let protocol = Protocol {
        table: "prometheus",
        precision: Precision::Milliseconds,
        decode: prometheus::samples,
    };
    Ok(match save(protocol, (shared, client), options, request).await? {
        Outcome::Saved => StatusCode::NO_CONTENT.into_response(),
        Outcome::Refused { why, .. } => (StatusCode::BAD_REQUEST, why.0.message).into_response(),
        Outcome::Foreign => foreign("version 1 of remote write"),
    })
}

pub(super) async fn export(
    State(shared): State<Shared>,
    Extension(client): Extension<Arc<Client>>,
    options: Result<Query<Options>, QueryRejection>,
    request: Request,
) -> Result<Response, Failure> {
    let protocol =
        Protocol { table: "otel", precision: Precision::Nanoseconds, decode: otlp::samples };
    let reply = match save(protocol, (shared, client), options, request).await? {
        Outcome::Saved => Vec::new(),
        Outcome::Refused { count, has_saved: true, why } => {
            otlp::partial_success(count, why.0.message)
        }
        Outcome::Refused { why, .. } => {
            return Ok((StatusCode::BAD_REQUEST, why.0.message).into_response());
        }
        Outcome::Foreign => return Ok(foreign("OTLP's binary encoding")),
    };
    Ok(([(header::CONTENT_TYPE, PROTOBUF)], reply).into_response())
}

fn foreign(wanted: &str) -> Response {
    (StatusCode::UNSUPPORTED_MEDIA_TYPE, format!("only {wanted} is supported")).into_response()
}

async fn save(
    protocol: Protocol,
    (shared, client): (Shared, Arc<Client>),
    options: Result<Query<Options>, QueryRejection>,
    request: Request,
) -> Result<Outcome, Failure> {
    let Query(Options { table, cluster }) =
        options.map_err(|it| ErrorKind::InvalidParameter.error(it.body_text()))?;
    let ((head, body), mut memory) = (request.into_parts(), shared.messages.reservation());
    let ty =
        head.headers.get(header::CONTENT_TYPE).and_then(|it| it.to_str().ok()).unwrap_or(PROTOBUF);
    if !ty.starts_with(PROTOBUF) || ty.contains("write.v2") {
        return Ok(Outcome::Foreign);
    }
    let bytes = body::read(&head, body, &mut memory).await?;
    if bytes.len() > MAX_BYTES {
        return Err(too_large().into());
    }
    memory.grow_to(GROWTH * bytes.len()).await?;
    let decoded = off_the_reactor(bytes.len(), || (protocol.decode)(bytes.into()))?;
    let points = Points::Samples(table.as_deref().unwrap_or(protocol.table), &decoded.samples);
    let points = (points, protocol.precision);
    let refusals =
        save_points(shared.session(client), (&head.headers, cluster), points, &[]).await?;
    let exponential = (decoded.exponential > 0).then(|| {
        ErrorKind::Unsupported
            .error(format!(
                "{} native or exponential histograms were left out",
                decoded.exponential
            ))
            .with_hint("Send histograms with explicit buckets.")
    });
    Ok(refusals.error().or(exponential).map_or(Outcome::Saved, |error| Outcome::Refused {
        count: refusals.refused + decoded.exponential,
        has_saved: refusals.saved > 0,
        why: with_advice(error),
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_metrics() {
        let seeds = [prometheus::example(), otlp::example()];
        let counts = [prometheus::samples, otlp::samples].into_iter().zip(&seeds);
        let counts = counts.map(|(samples, it)| samples(it.clone().into()).unwrap().samples.len());
        assert_eq!(Vec::from_iter(counts), [1, 3]);
        trefoil_fuzz::Fuzzer::new(20_000).run(&seeds, |at, bytes| {
            [prometheus::samples, otlp::samples][at](Bytes::copy_from_slice(bytes)).map(drop)
        });
    }
}

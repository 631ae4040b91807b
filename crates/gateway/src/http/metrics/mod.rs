//! Prometheus' remote write and OpenTelemetry's OTLP over HTTP. Both save their samples as points of one table.

mod attributes;
mod decoded;
mod otlp;
mod prometheus;
mod protobuf;

use std::sync::Arc;

use axum::Extension;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use trefoil_model::{Client, Error, ErrorKind, Result};
use trefoil_session::{Points, Precision, Reservation};
use trefoil_sql::off_the_reactor;

use self::decoded::{Decoded, MAX_LABELS, MAX_SAMPLES};
use super::rejection::{Rejection, with_advice};
use super::write::{invalid, save_points};
use super::{Failure, body};
use crate::Shared;

const PROTOBUF: &str = "application/x-protobuf";
const MAX_BYTES: usize = 8 << 20;
/// So many times a request's length is reserved at first, which is enough for the samples of real collectors.
const GROWTH: usize = 8;
/// The request itself takes one of those, and the parts of it that are copied while it is decoded up to two more.
const COPIES: usize = 3;
const MAX_DECODED_BYTES: usize = 16 * MAX_BYTES;

#[derive(Deserialize)]
pub(super) struct Options {
    table: Option<String>,
    #[serde(rename = "trefoil.cluster")]
    cluster: Option<String>,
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
    decode: Decode,
}

/// It fails only if the request cannot be cut into its series or its resources.
type Decode = fn(&[u8], &mut Decoded) -> Result<()>;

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
) -> Result<Response, Rejection> {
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
) -> Result<Response, Rejection> {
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
) -> Result<Outcome, Rejection> {
    let Query(Options { table, cluster }) = options.map_err(|it| invalid(it.body_text()))?;
    let ((head, body), mut memory) = (request.into_parts(), shared.messages.reservation());
    let ty =
        head.headers.get(header::CONTENT_TYPE).and_then(|it| it.to_str().ok()).unwrap_or(PROTOBUF);
    if !ty.starts_with(PROTOBUF) || ty.contains("write.v2") {
        return Ok(Outcome::Foreign);
    }
    let reading = async {
        let bytes = body::read(&head, body, &mut memory).await?;
        decode(protocol.decode, &bytes, &mut memory).await
    };
    let decoded = reading.await.map_err(Rejection::at_the_door)?;
    let points = Points::Samples(table.as_deref().unwrap_or(protocol.table), &decoded.samples);
    let points = (points, protocol.precision);
    let refusals = save_points(shared.session(client), (&head, cluster), points, &[]).await?;
    let undecoded = decoded.first_refusal.map(|error| {
        error.context(format_args!("{} of the points were left out", decoded.refused))
    });
    let error = refusals
        .error()
        .into_iter()
        .chain(undecoded)
        .reduce(|first, second| Error { message: format!("{first}; {second}"), ..first });
    Ok(error.map_or(Outcome::Saved, |error| Outcome::Refused {
        count: refusals.refused + decoded.refused,
        has_saved: refusals.saved > 0,
        why: with_advice(error),
    }))
}

/// A request that needs more than the usual memory is decoded again, once that has been reserved.
async fn decode(samples: Decode, request: &[u8], memory: &mut Reservation) -> Result<Decoded> {
    let mut room = (GROWTH - COPIES) * request.len();
    while request.len() <= MAX_BYTES && room <= MAX_DECODED_BYTES {
        memory.grow_to(COPIES * request.len() + room).await?;
        let mut decoded = Decoded::within(room);
        off_the_reactor(request.len(), || samples(request, &mut decoded))?;
        if decoded.is_whole() {
            return Ok(decoded);
        } else if decoded.has_too_many() {
            break;
        }
        room = decoded.bytes;
    }
    Err(too_large())
}

#[cfg(test)]
mod tests {
    use trefoil_session::Budget;

    use super::protobuf::field;
    use super::*;

    /// The numbers of its samples and of its refused points, and the memory that it has reserved.
    async fn outcome(samples: Decode, request: &[u8]) -> Result<(usize, usize, u64)> {
        let budget = Budget::new(1 << 30);
        let mut memory = budget.reservation();
        let decoded = decode(samples, request, &mut memory).await?;
        assert!(decoded.bytes as u64 <= budget.used());
        Ok((decoded.samples.len(), decoded.refused, budget.used()))
    }

    #[tokio::test]
    async fn a_point_that_cannot_be_decoded_costs_no_other() {
        let broken = field(1, &[b"\x0a\xff"]);
        let series = [b"a", b"\xff", b"b"].map(|job| prometheus::example(job)).concat();
        let found = outcome(prometheus::samples, &[series, broken.clone()].concat()).await.unwrap();
        assert_eq!((found.0, found.1), (2, 2));
        let points = [1000, 0, u64::MAX, 2000].map(otlp::example).concat();
        let found = outcome(otlp::samples, &[broken, points].concat()).await.unwrap();
        assert_eq!((found.0, found.1), (6, 3));
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn empty_items_take_no_more_memory_than_is_reserved() {
        let many = |number, count| field(number, &[]).repeat(count);
        let labels = field(1, &[&many(1, 1 << 20), &many(2, 1)]);
        let found = outcome(prometheus::samples, &labels).await.unwrap();
        assert!(found.0 == 1 && found.2 < 17 << 20, "{found:?}");

        let found =
            outcome(prometheus::samples, &field(1, &[&many(2, MAX_SAMPLES)])).await.unwrap();
        assert!(found.2 as usize > found.0 * size_of::<trefoil_session::Sample>(), "{found:?}");
        let more = outcome(prometheus::samples, &field(1, &[&many(2, MAX_SAMPLES + 1)])).await;
        assert_eq!(more.unwrap_err().kind, ErrorKind::TooLarge);
    }

    #[test]
    fn fuzz_metrics() {
        let seeds = [prometheus::example(b"up"), otlp::example(1000)];
        let count = |at: usize, bytes: &[u8]| {
            let mut decoded = Decoded::within(1 << 20);
            [prometheus::samples, otlp::samples][at](bytes, &mut decoded)?;
            decoded.first_refusal.map_or(Ok(decoded.samples.len()), Err)
        };
        assert_eq!([0, 1].map(|at| count(at, &seeds[at])), [Ok(1), Ok(3)]);
        trefoil_fuzz::Fuzzer::new(20_000).run(&seeds, |at, bytes| count(at, bytes).map(drop));
    }
}

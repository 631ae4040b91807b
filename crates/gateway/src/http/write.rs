//! `POST /api/v2/write`, which takes InfluxDB's line protocol as InfluxDB 2 does, and the paths of InfluxDB 1 and 3.
//!
//! The organisation, bucket or database that clients must name choose no table, since there is one database. They
//! only keep the points of one from replacing those of another.

use std::sync::Arc;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde::Deserialize;
use serde_json::{Value, json};
use trefoil_model::{Client, Error, ErrorKind};
use trefoil_session::{Points, Precision, Refusals, Session};

use super::{Failure, body, check_cluster};
use crate::{Shared, supervise};

pub(super) const PATH_OF_1: &str = "/write";

#[derive(Deserialize)]
pub(super) struct OptionsOf1 {
    #[serde(default)]
    precision: String,
    #[serde(rename = "trefoil.cluster")]
    cluster: Option<String>,
    #[serde(default)]
    db: String,
    #[serde(default)]
    rp: String,
    u: Option<String>,
    #[serde(default)]
    p: String,
}

#[derive(Deserialize)]
pub(super) struct Options {
    #[serde(default)]
    precision: Precision,
    #[serde(rename = "trefoil.cluster")]
    cluster: Option<String>,
    org: Option<String>,
    #[serde(rename = "orgID")]
    org_id: Option<String>,
    #[serde(default)]
    bucket: String,
}

pub(super) async fn write(
    State(shared): State<Shared>,
    Extension(client): Extension<Arc<Client>>,
    options: Result<Query<Options>, QueryRejection>,
    request: Request,
) -> Result<Response, Failure> {
    let invalid = |_| ErrorKind::InvalidParameter.error("the precision must be ns, us, ms or s");
    let Query(options) = options.map_err(invalid)?;
    Ok(answer(save(shared, client, options, request).await?))
}

/// Its clients find what went wrong under `error`, and look for "partial write" there before they drop a request.
pub(super) async fn write_as_1(
    State(shared): State<Shared>,
    Extension(client): Extension<Arc<Client>>,
    options: Result<Query<OptionsOf1>, QueryRejection>,
    request: Request,
) -> Result<Response, Failure> {
    let invalid = || ErrorKind::InvalidParameter.error("the precision must be n, u, ms, s, m or h");
    let Query(OptionsOf1 { precision, cluster, db, rp, .. }) = options.map_err(|_| invalid())?;
    let precision = match &*precision {
        "" | "n" | "ns" => Precision::Nanoseconds,
        "u" | "us" => Precision::Microseconds,
        "ms" => Precision::Milliseconds,
        "s" => Precision::Seconds,
        "m" => Precision::Minutes,
        "h" => Precision::Hours,
        _ => return Err(invalid().into()),
    };
    // As InfluxDB names such a bucket.
    let bucket = if rp.is_empty() { db } else { format!("{db}/{rp}") };
    let options = Options { precision, cluster, org: None, org_id: None, bucket };
    let refused = save(shared, client, options, request).await?;
    Ok(answer(refused.map(|(_, mut body)| {
        body["error"] =
            format!("partial write: {}", body["message"].as_str().unwrap_or_default()).into();
        (StatusCode::BAD_REQUEST, body)
    })))
}

#[derive(Deserialize)]
pub(super) struct OptionsOf3 {
    #[serde(default)]
    db: String,
    precision: Option<String>,
    accept_partial: Option<bool>,
    #[serde(rename = "trefoil.cluster")]
    cluster: Option<String>,
}

/// Its clients find what went wrong under `error` and `data`.
pub(super) async fn write_as_3(
    State(shared): State<Shared>,
    Extension(client): Extension<Arc<Client>>,
    options: Result<Query<OptionsOf3>, QueryRejection>,
    request: Request,
) -> Result<Response, Failure> {
    let invalid = |why: String| ErrorKind::InvalidParameter.error(why);
    let Query(OptionsOf3 { db, precision, accept_partial, cluster }) =
        options.map_err(|it| invalid(it.body_text()))?;
    let precision = match precision.as_deref().unwrap_or("auto") {
        "auto" => Precision::Guessed,
        "nanosecond" | "ns" => Precision::Nanoseconds,
        "microsecond" | "us" => Precision::Microseconds,
        "millisecond" | "ms" => Precision::Milliseconds,
        "second" | "s" => Precision::Seconds,
        _ => {
            return Err(
                invalid("the precision must be auto, or from second to nanosecond".into()).into()
            );
        }
    };
    if accept_partial == Some(false) {
        let error = ErrorKind::Unsupported.error("accept_partial=false is not supported");
        return Err(error.with_hint("The good lines of a request are always saved.").into());
    }
    let options = Options { precision, cluster, org: None, org_id: None, bucket: db };
    Ok(answer(save(shared, client, options, request).await?.map(|(_, mut body)| {
        let line = |it: &Value| json!({"line_number": it["line"], "error_message": it["message"]});
        body["data"] = body["lines"].as_array().into_iter().flatten().map(line).collect();
        body["error"] = "partial write of line protocol occurred".into();
        (StatusCode::BAD_REQUEST, body)
    })))
}

/// InfluxDB 1's clients may give their user and password in the address. This is the same as a header.
pub(super) fn credentials_of_1(address: &Uri) -> Option<HeaderValue> {
    (address.path() == PATH_OF_1).then_some(())?;
    let Query(OptionsOf1 { u, p, .. }) = Query::try_from_uri(address).ok()?;
    HeaderValue::from_bytes(format!("Token {}:{p}", u?).as_bytes()).ok()
}

fn answer(refused: Option<(StatusCode, Value)>) -> Response {
    refused.map_or(StatusCode::NO_CONTENT.into_response(), |(status, body)| {
        (status, Json(body)).into_response()
    })
}

/// Returns a status and a body if any line is refused.
async fn save(
    shared: Shared,
    client: Arc<Client>,
    Options { precision, cluster, org, org_id, bucket }: Options,
    request: Request,
) -> Result<Option<(StatusCode, Value)>, Failure> {
    let ((head, body), mut memory) = (request.into_parts(), shared.messages.reservation());
    let text = body::read(&head, body, &mut memory).await?;

    // InfluxDB 2's clients give a dash where a server has no organisations.
    let org = org.or(org_id).filter(|it| it != "-" && !bucket.is_empty()).unwrap_or_default();
    let bucket = [&*org, bucket.trim_end_matches("/autogen").trim_end_matches('/')];
    let (session, points) = (shared.session(client), (Points::Lines(&text), precision));
    let refusals = save_points(session, (&head.headers, cluster), points, &bucket).await?;
    let Some(error) = refusals.error() else { return Ok(None) };

    let mut body = with_advice(error).body();
    let (status, code) = classify(&refusals);
    let line = |(line, error): &(usize, Error)| json!({"line": line, "sqlstate": error.kind.sqlstate(), "message": error.message});
    body["code"] = code.into();
    body["saved"] = refusals.saved.into();
    body["refused"] = refusals.refused.into();
    body["lines"] = refusals.lines.iter().map(line).collect();
    Ok(Some((status, body)))
}

/// Saves the good ones of some points, unless the request's headers or its parameter name another `cluster`.
pub(super) async fn save_points(
    mut session: Session,
    (headers, cluster): (&HeaderMap, Option<String>),
    (points, precision): (Points<'_>, Precision),
    bucket: &[&str],
) -> Result<Refusals, Failure> {
    check_cluster(&mut session, headers).await?;
    if let Some(cluster) = cluster {
        session.configure("trefoil.cluster", &cluster).await?;
    }
    let time_out = session.time_out();
    let outcome = supervise(session.write_points(points, precision, bucket), time_out).await;
    session.until_settled().await;
    outcome.map_err(|error| with_advice(session.fail(error)))
}

/// Collectors show only the message.
pub(super) fn with_advice(error: Error) -> Failure {
    Failure(Error { message: format!("{error}. {}", error.advice()), ..error })
}

/// Every good line is saved, so the client must drop the request. A line that is too long must not get 413, after
/// which Telegraf would send it again for ever.
fn classify(refusals: &Refusals) -> (StatusCode, &'static str) {
    if refusals.saved > 0 {
        (StatusCode::UNPROCESSABLE_ENTITY, "unprocessable entity")
    } else if refusals.lines.iter().all(|(_, error)| error.kind == ErrorKind::UndefinedTable) {
        (StatusCode::NOT_FOUND, "not found")
    } else {
        (StatusCode::BAD_REQUEST, "invalid")
    }
}

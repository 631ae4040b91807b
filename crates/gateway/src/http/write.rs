//! `POST /api/v2/write`, which takes InfluxDB's line protocol as InfluxDB 2 does, and the paths of InfluxDB 1 and 3.
//!
//! The organisation, bucket or database that clients must name choose no table, since there is one database. They
//! only keep the points of one from replacing those of another.

use std::sync::Arc;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde::Deserialize;
use serde_json::{Value, json};
use trefoil_model::{Client, Error, ErrorKind, OnDuplicate};
use trefoil_session::{Points, Precision, Refusals, Session, Unsaved};

use super::rejection::{Rejection, with_advice};
use super::{body, check_cluster};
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
) -> Result<Response, Rejection> {
    let Query(options) = options.map_err(|_| invalid("the precision must be ns, us, ms or s"))?;
    Ok(answer(save(shared, client, options, request).await?))
}

/// Its clients find what went wrong under `error`, and look for "partial write" there before they drop a request.
pub(super) async fn write_as_1(
    State(shared): State<Shared>,
    Extension(client): Extension<Arc<Client>>,
    options: Result<Query<OptionsOf1>, QueryRejection>,
    request: Request,
) -> Result<Response, Rejection> {
    let invalid = || invalid("the precision must be n, u, ms, s, m or h");
    let Query(OptionsOf1 { precision, cluster, db, rp, .. }) = options.map_err(|_| invalid())?;
    let precision = match &*precision {
        "" | "n" | "ns" => Precision::Nanoseconds,
        "u" | "us" => Precision::Microseconds,
        "ms" => Precision::Milliseconds,
        "s" => Precision::Seconds,
        "m" => Precision::Minutes,
        "h" => Precision::Hours,
        _ => return Err(invalid()),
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
) -> Result<Response, Rejection> {
    let Query(OptionsOf3 { db, precision, accept_partial, cluster }) =
        options.map_err(|it| invalid(it.body_text()))?;
    let precision = match precision.as_deref().unwrap_or("auto") {
        "auto" => Precision::Guessed,
        "nanosecond" | "ns" => Precision::Nanoseconds,
        "microsecond" | "us" => Precision::Microseconds,
        "millisecond" | "ms" => Precision::Milliseconds,
        "second" | "s" => Precision::Seconds,
        _ => return Err(invalid("the precision must be auto, or from second to nanosecond")),
    };
    if accept_partial == Some(false) {
        let error = ErrorKind::Unsupported.error("accept_partial=false is not supported");
        let error = error.with_hint("The good lines of a request are always saved.");
        return Err(Rejection::at_the_door(error));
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

/// For a parameter that cannot be read.
pub(super) fn invalid(why: impl Into<String>) -> Rejection {
    Rejection::at_the_door(ErrorKind::InvalidParameter.error(why))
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
) -> Result<Option<(StatusCode, Value)>, Rejection> {
    let ((head, body), mut memory) = (request.into_parts(), shared.messages.reservation());
    let text = body::read(&head, body, &mut memory).await.map_err(Rejection::at_the_door)?;

    // InfluxDB 2's clients give a dash where a server has no organisations.
    let org = org.or(org_id).filter(|it| it != "-" && !bucket.is_empty()).unwrap_or_default();
    let bucket = [&*org, bucket.trim_end_matches("/autogen").trim_end_matches('/')];
    let (session, points) = (shared.session(client), (Points::Lines(&text), precision));
    let refusals = save_points(session, (&head, cluster), points, &bucket).await?;
    let Some(error) = refusals.error() else { return Ok(None) };

    let status = status_of(&refusals);
    let mut body = with_advice(error).body_with(status);
    let line = |(line, error): &(usize, Error)| json!({"line": line, "sqlstate": error.kind.sqlstate(), "message": error.message});
    body["saved"] = refusals.saved.into();
    body["refused"] = refusals.refused.into();
    body["lines"] = refusals.lines.iter().map(line).collect();
    Ok(Some((status, body)))
}

/// Saves the good ones of some points, unless the request's headers or its parameter name another `cluster`.
pub(super) async fn save_points(
    mut session: Session,
    (head, cluster): (&Parts, Option<String>),
    (points, precision): (Points<'_>, Precision),
    bucket: &[&str],
) -> Result<Refusals, Rejection> {
    let configuring = async {
        check_cluster(&mut session, &head.headers).await?;
        if let Some(cluster) = cluster {
            session.configure("trefoil.cluster", &cluster).await?;
        }
        on_duplicate(head)
    };
    let rule = configuring.await.map_err(Rejection::at_the_door)?;
    let time_out = session.time_out();
    let writing = async { Ok(session.write_points(points, precision, bucket, rule).await) };
    let outcome = supervise(writing, time_out).await.unwrap_or_else(|error| Err(error.into()));
    session.until_settled().await;
    outcome.map_err(|unsaved| match unsaved {
        Unsaved::Refused(error) => Rejection(Unsaved::Refused(session.fail(error))),
        Unsaved::Failed(error) => Rejection(Unsaved::Failed(session.fail(error))),
    })
}

/// The rule that a request asks for in place of its tables' own, by a parameter or a header.
fn on_duplicate(head: &Parts) -> Result<Option<OnDuplicate>, Error> {
    #[derive(Deserialize)]
    struct Asked {
        on_duplicate: Option<String>,
    }
    let Query(Asked { on_duplicate }) = Query::try_from_uri(&head.uri)
        .map_err(|it| ErrorKind::InvalidParameter.error(it.body_text()))?;
    let header = head.headers.get("on_duplicate").map(|it| String::from_utf8_lossy(it.as_bytes()));
    on_duplicate.as_deref().or(header.as_deref()).map(str::parse).transpose()
}

/// Every good line is saved, so the client must drop the request. A line that is too long must not get 413, after
/// which Telegraf would send it again for ever.
fn status_of(refusals: &Refusals) -> StatusCode {
    if refusals.saved > 0 {
        StatusCode::UNPROCESSABLE_ENTITY
    } else if refusals.lines.iter().all(|(_, error)| error.kind == ErrorKind::UndefinedTable) {
        StatusCode::NOT_FOUND
    } else {
        StatusCode::BAD_REQUEST
    }
}

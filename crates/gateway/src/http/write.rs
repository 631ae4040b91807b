//! `POST /api/v2/write`, which takes InfluxDB's line protocol as InfluxDB 2 does.
//!
//! The organisation and the bucket that clients must name are ignored, since there is one database.

use std::sync::Arc;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde::Deserialize;
use serde_json::json;
use trefoil_model::{Client, Error, ErrorKind};
use trefoil_session::{Precision, Refusals};

use super::{Failure, body, check_cluster};
use crate::{Shared, supervise};

#[derive(Deserialize)]
pub(super) struct Options {
    #[serde(default)]
    precision: Precision,
    #[serde(rename = "trefoil.cluster")]
    cluster: Option<String>,
}

pub(super) async fn write(
    State(shared): State<Shared>,
    Extension(client): Extension<Arc<Client>>,
    options: Result<Query<Options>, QueryRejection>,
    request: Request,
) -> Result<Response, Failure> {
    let invalid = |_| ErrorKind::InvalidParameter.error("the precision must be ns, us, ms or s");
    let Query(Options { precision, cluster }) = options.map_err(invalid)?;
    let ((head, body), mut memory) = (request.into_parts(), shared.messages.reservation());
    let text = body::read(&head, body, &mut memory).await?;

    let mut session = shared.session(client);
    check_cluster(&mut session, &head.headers).await?;
    if let Some(cluster) = cluster {
        session.configure("trefoil.cluster", &cluster).await?;
    }
    let outcome = supervise(session.write_points(&text, precision), session.time_out()).await;
    let refusals = outcome.map_err(|error| with_advice(session.fail(error)))?;
    let Some(error) = refusals.error() else { return Ok(StatusCode::NO_CONTENT.into_response()) };

    let mut body = with_advice(error).body();
    let (status, code) = classify(&refusals);
    let line = |(line, error): &(usize, Error)| json!({"line": line, "sqlstate": error.kind.sqlstate(), "message": error.message});
    body["code"] = code.into();
    body["saved"] = refusals.saved.into();
    body["refused"] = refusals.refused.into();
    body["lines"] = refusals.lines.iter().map(line).collect();
    Ok((status, Json(body)).into_response())
}

/// InfluxDB's clients show only the message.
fn with_advice(error: Error) -> Failure {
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

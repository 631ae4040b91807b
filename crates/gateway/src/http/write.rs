//! `POST /api/v2/write`, which takes InfluxDB's line protocol as InfluxDB 2 does.
//!
//! The organisation and the bucket that clients must name are ignored, since there is one database.

use std::sync::Arc;

use axum::Extension;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::http::StatusCode;
use serde::Deserialize;
use trefoil_model::{Client, Error, ErrorKind};
use trefoil_session::Precision;

use super::{Failure, body};
use crate::{Shared, supervise};

#[derive(Deserialize)]
pub(super) struct Options {
    #[serde(default)]
    precision: Precision,
}

pub(super) async fn write(
    State(shared): State<Shared>,
    Extension(client): Extension<Arc<Client>>,
    options: Result<Query<Options>, QueryRejection>,
    request: Request,
) -> Result<StatusCode, Failure> {
    let invalid = |_| ErrorKind::InvalidParameter.error("the precision must be ns, us, ms or s");
    let Query(Options { precision }) = options.map_err(invalid)?;
    let ((head, body), mut memory) = (request.into_parts(), shared.messages.reservation());
    let text = body::read(&head, body, &mut memory).await?;

    let mut session = shared.session(client);
    let outcome = supervise(session.write_points(&text, precision), session.time_out()).await;
    outcome.map_err(|error| {
        // InfluxDB's clients show only the message.
        let error = session.fail(error);
        Error { message: format!("{error}. {}", error.advice()), ..error }
    })?;
    Ok(StatusCode::NO_CONTENT)
}

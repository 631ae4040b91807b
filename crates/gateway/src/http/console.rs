//! What operators read over HTTP.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use trefoil_model::Client;

use super::Failure;
use crate::Shared;

pub(super) fn routes() -> Router<Shared> {
    Router::new().route("/metrics", get(metrics))
}

async fn metrics(
    State(shared): State<Shared>,
    Extension(client): Extension<Arc<Client>>,
) -> Result<Response, Failure> {
    shared.session(client).check_monitoring()?;
    Ok(([(CONTENT_TYPE, "text/plain; version=0.0.4")], shared.engine.metrics().await?)
        .into_response())
}

//! What operators read over HTTP: `/metrics`, and the web console at `/`.
//!
//! The console is a few static files that are built into the program, and one request for the cluster's
//! [overview](trefoil_query::Overview). All else that it shows or does is SQL, which it sends to `/sql` under the
//! viewer's own login, so it has no rights of its own to get wrong.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::HeaderName;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use serde::Deserialize;
use trefoil_model::{Client, NodeId};

use super::Failure;
use crate::{Shared, stopped};

/// The page may load and ask for nothing but this node's own, may run no script that is written into it, and may
/// not be framed. So a name or a query that holds markup can do no harm even if it were shown unescaped.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

macro_rules! files {
    ($($name:literal)*) => { &[$(($name, include_str!(concat!("../../console/", $name)))),*] };
}

const PAGE: &str = include_str!("../../console/index.html");
const FILES: &[(&str, &str)] = files![
    "style.css" "logo.svg" "main.js" "dom.js" "api.js" "chart.js" "layouts.js" "map.js" "cluster.js" "queries.js"
    "editor.js" "advice.js" "health.js" "vendor/uPlot.min.js" "vendor/uPlot.min.css"
];

pub(super) fn routes() -> Router<Shared> {
    let file = |routes: Router<Shared>, &(name, text): &(&'static str, &'static str)| {
        let media_type = match name.rsplit('.').next() {
            Some("css") => "text/css",
            Some("svg") => "image/svg+xml",
            _ => "text/javascript",
        };
        routes.route(&format!("/console/{name}"), get(async move || respond(media_type, text)))
    };
    (FILES.iter().fold(Router::new(), file))
        .route("/", get(async || respond("text/html", PAGE)))
        .route("/console/overview", get(overview))
        .route("/metrics", get(metrics))
}

fn respond(media_type: &str, body: impl IntoResponse) -> Response {
    let headers = [
        (CONTENT_SECURITY_POLICY, POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (HeaderName::from_static("cross-origin-resource-policy"), "same-origin"),
        (CACHE_CONTROL, "no-store"),
    ];
    (headers, [(CONTENT_TYPE, format!("{media_type}; charset=utf-8"))], body).into_response()
}

async fn metrics(
    State(shared): State<Shared>,
    Extension(client): Extension<Arc<Client>>,
) -> Result<Response, Failure> {
    shared.session(client).check_monitoring()?;
    Ok(respond("text/plain; version=0.0.4", shared.engine.metrics().await?))
}

#[derive(Deserialize)]
struct Chosen {
    node: Option<NodeId>,
    table: Option<String>,
}

async fn overview(
    State(shared): State<Shared>,
    Extension(client): Extension<Arc<Client>>,
    Query(chosen): Query<Chosen>,
) -> Result<Response, Failure> {
    trefoil_cluster::recency::confirm_rights(&**shared.engine.cluster(), Some(&client)).await?;
    shared.session(client).check_monitoring()?;
    let overview = shared.engine.overview(chosen.node, chosen.table).await?;
    let encode = move || serde_json::to_vec(&overview).expect("its maps have only text for keys");
    Ok(respond("application/json", tokio::task::spawn_blocking(encode).await.map_err(stopped)?))
}

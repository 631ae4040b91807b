//! The HTTP server: probes, metrics, the console, SQL, and writes in InfluxDB's line protocol.

mod auth;
mod body;
mod console;
mod failure;
mod metrics;
pub(crate) mod results;
mod sql;
mod write;

use axum::http::{HeaderMap, StatusCode};
use axum::routing::{get, post};
use axum::{Extension, Router, middleware};
use futures::StreamExt;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tower::Layer;
use trefoil_auth::Listener;
use trefoil_model::{Protocol, Result};
use trefoil_session::Session;

use crate::{MAX_SILENCE, Shared, accept, probes};
use failure::Failure;

/// All that a connection holds of a request before its client has logged in, and so the limit on headers.
const BUFFER_BYTES: usize = 64 << 10;

/// Every route but those in [`auth::OPEN_PATHS`] needs a login, and can take an `Extension<Arc<Client>>`.
pub(crate) async fn serve(shared: Shared, listener: Listener) -> Result<()> {
    let routes = Router::new()
        .route("/sql", post(sql::run))
        .route("/api/v2/write", post(write::write))
        .route(write::PATH_OF_1, post(write::write_as_1))
        .route("/api/v3/write_lp", post(write::write_as_3))
        .route("/api/v1/write", post(metrics::remote_write))
        .route("/v1/metrics", post(metrics::export))
        .route("/ping", get(async || StatusCode::NO_CONTENT))
        .merge(console::routes())
        .with_state(shared.clone())
        .merge(probes::routes(shared.engine.clone()));
    let mut connections = accept::connections(listener, &shared.logins, Protocol::Http);
    let routes = routes.layer(middleware::from_fn_with_state(shared.logins, auth::authenticate));
    let mut server = http1::Builder::new();
    server.timer(TokioTimer::new()).header_read_timeout(MAX_SILENCE).max_buf_size(BUFFER_BYTES);
    while let Some(connection) = connections.next().await {
        let service = Extension(connection.origin.clone()).layer(routes.clone());
        let service = Extension(connection.unframed.clone()).layer(service);
        let service = Extension(connection.descriptor()).layer(service);
        let service = TowerToHyperService::new(service);
        tokio::spawn(server.serve_connection(TokioIo::new(connection), service));
    }
    Ok(())
}

/// Fails if a header names another cluster. Collectors can often add a header, but no parameter.
async fn check_cluster(session: &mut Session, headers: &HeaderMap) -> Result<()> {
    const NAME: &str = "trefoil.cluster";
    for value in headers.get_all(NAME) {
        session.configure(NAME, &String::from_utf8_lossy(value.as_bytes())).await?;
    }
    Ok(())
}

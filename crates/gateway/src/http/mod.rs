//! The HTTP server: probes, metrics, the console, SQL, and writes in InfluxDB's line protocol.

mod auth;
mod body;
mod console;
mod failure;
mod metrics;
mod rejection;
pub(crate) mod repeats;
pub(crate) mod results;
mod sql;
mod stalls;
mod write;

use axum::http::{HeaderMap, StatusCode};
use axum::routing::{MethodRouter, get, post};
use axum::{Extension, Router, middleware};
use futures::StreamExt;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio_util::task::AbortOnDropHandle;
use tower::Layer;
use trefoil_auth::Listener;
use trefoil_model::{Protocol, Result};
use trefoil_session::Session;

use crate::{MAX_SILENCE, Shared, accept, probes};
use failure::Failure;

/// All that a connection holds of a request before its client has logged in, and so the limit on headers.
const BUFFER_BYTES: usize = 64 << 10;

type Handler = fn() -> MethodRouter<Shared>;

/// The paths that collectors send points to, each with its handler.
const COLLECTORS: [(&str, Handler); 5] = [
    ("/api/v2/write", || post(write::write)),
    (write::PATH_OF_1, || post(write::write_as_1)),
    ("/api/v3/write_lp", || post(write::write_as_3)),
    ("/api/v1/write", || post(metrics::remote_write)),
    ("/v1/metrics", || post(metrics::export)),
];

/// Every route but those in [`auth::OPEN_PATHS`] needs a login, and can take an `Extension<Arc<Client>>`.
pub(crate) async fn serve(shared: Shared, listener: Listener) -> Result<()> {
    let cluster = shared.engine.cluster().clone();
    let stalls = stalls::Stalls::new(move |problem| cluster.list_problem(problem));
    let _sweeping = AbortOnDropHandle::new(tokio::spawn(stalls.clone().keep_sweeping()));
    let routes = COLLECTORS
        .into_iter()
        .fold(Router::new(), |routes, (path, handler)| routes.route(path, handler()))
        .route_layer(middleware::from_fn_with_state(stalls, stalls::watch))
        .route("/sql", post(sql::run))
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

//! The HTTP server: probes, SQL, and writes in InfluxDB's line protocol.

mod auth;
mod body;
mod failure;
mod results;
mod sql;
mod write;

use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Router, middleware};
use trefoil_auth::Listener;
use trefoil_model::{Protocol, Result};

use crate::accept::{self, Origin};
use crate::{Shared, probes};
use failure::Failure;

/// Every route but those in [`auth::OPEN_PATHS`] needs a login, and can take an `Extension<Arc<Client>>`.
pub(crate) async fn serve(shared: Shared, listener: Listener) -> Result<()> {
    let routes = Router::new()
        .route("/sql", post(sql::run))
        .route("/api/v2/write", post(write::write))
        .route("/ping", get(async || StatusCode::NO_CONTENT))
        .with_state(shared.clone())
        .merge(probes::routes(shared.engine.clone()));
    let connections = accept::connections(listener, &shared.logins, Protocol::Http);
    let routes = routes.layer(middleware::from_fn_with_state(shared.logins, auth::authenticate));
    Ok(axum::serve(connections, routes.into_make_service_with_connect_info::<Origin>()).await?)
}

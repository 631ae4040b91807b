//! The HTTP door.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use tokio::net::TcpListener;
use trefoil_model::Result;
use trefoil_query::Engine;

pub(crate) async fn serve(engine: Arc<Engine>, listener: TcpListener) -> Result<()> {
    let routes = Router::new().route("/health", get(health)).with_state(engine);
    Ok(axum::serve(listener, routes).await?)
}

/// A node is healthy if it can take a snapshot, which every write and every query begins with.
async fn health(State(engine): State<Arc<Engine>>) -> (StatusCode, String) {
    match engine.cluster().snapshot(None).await {
        Ok(_) => (StatusCode::OK, "ok\n".into()),
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, format!("{error}\n")),
    }
}

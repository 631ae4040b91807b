//! The client protocols: PostgreSQL, Flight SQL and HTTP.

mod http;

use std::sync::Arc;

use trefoil_model::Result;
use trefoil_query::Engine;

/// The sockets that clients connect to. They are bound before the node starts, so that a port which
/// is taken fails early.
#[derive(Debug)]
pub struct Listeners {
    /// For the PostgreSQL wire protocol.
    pub postgres: std::net::TcpListener,
    /// For HTTP.
    pub http: std::net::TcpListener,
    /// For Flight SQL.
    pub flight: std::net::TcpListener,
}

/// Serves clients on the caller's runtime, until the future is dropped.
pub async fn serve(engine: Arc<Engine>, listeners: Listeners) -> Result<()> {
    http::serve(engine, asynchronous(listeners.http)?).await
}

fn asynchronous(listener: std::net::TcpListener) -> Result<tokio::net::TcpListener> {
    listener.set_nonblocking(true)?;
    Ok(tokio::net::TcpListener::from_std(listener)?)
}

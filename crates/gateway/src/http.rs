//! The HTTP door.

use std::sync::Arc;

use tokio::net::TcpListener;
use trefoil_model::Result;
use trefoil_query::Engine;

use crate::probes;

pub(crate) async fn serve(engine: Arc<Engine>, listener: TcpListener) -> Result<()> {
    Ok(axum::serve(listener, probes::routes(engine)).await?)
}

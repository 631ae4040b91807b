//! The HTTP door.

mod auth;

use axum::middleware;
use trefoil_auth::Listener;
use trefoil_model::{Protocol, Result};

use crate::accept::{self, Origin};
use crate::{Shared, probes};

/// Every route but those in [`auth::OPEN_PATHS`] needs a login, and can take an `Extension<Arc<Client>>`.
pub(crate) async fn serve(shared: Shared, listener: Listener) -> Result<()> {
    let routes = probes::routes(shared.engine.clone());
    let connections = accept::connections(listener, &shared.logins, Protocol::Http);
    let routes = routes.layer(middleware::from_fn_with_state(shared.logins, auth::authenticate));
    Ok(axum::serve(connections, routes.into_make_service_with_connect_info::<Origin>()).await?)
}

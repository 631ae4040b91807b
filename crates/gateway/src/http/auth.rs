//! The one layer through which every HTTP request passes, and which gives it its [`Client`].
//!
//! [`Client`]: trefoil_model::Client

use std::net::IpAddr;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use trefoil_model::{Error, ErrorKind, Protocol};

use super::rejection::Rejection;
use super::{COLLECTORS, Failure};
use crate::accept::Origin;
use crate::login::Logins;

/// What load balancers ask, without a password. A route that is not listed here needs one.
pub(super) const OPEN_PATHS: [&str; 4] = ["/live", "/health", "/ready", "/ping"];

pub(super) async fn authenticate(
    State(logins): State<Arc<Logins>>,
    Extension(origin): Extension<Origin>,
    mut request: Request,
    next: Next,
) -> Response {
    let is_anonymous = !request.headers().contains_key(header::AUTHORIZATION);
    if is_anonymous && OPEN_PATHS.contains(&request.uri().path()) {
        let response = next.run(request).await;
        // The reasons name nodes and tables, which are no stranger's business.
        if response.status().is_success() || logins.needs_no_password(&origin.0) {
            return response;
        }
        return (response.status(), "not ok; ask with a password to be told why\n").into_response();
    }
    let is_collector = COLLECTORS.iter().any(|it| it.0 == request.uri().path());
    let refusal = |error: Error| match is_collector {
        true => Rejection::at_the_door(error).into_response(),
        false => Failure(error).into_response(),
    };
    if is_from_another_site(request.headers(), logins.security.tls.is_some()) {
        return refusal(ErrorKind::Forbidden.error("requests from other web sites are refused"));
    }
    let authorization = request.headers_mut().remove(header::AUTHORIZATION);
    let authorization = authorization.or_else(|| super::write::credentials_of_1(request.uri()));
    match logins.by_header(&origin.0, Protocol::Http, authorization.as_ref()).await {
        // A site can have its own name resolve to loopback, and the browser then sees nothing wrong.
        Ok(login)
            if login.is_on_trust()
                && !logins.security.insecure
                && !names_loopback(request.headers()) =>
        {
            refusal(ErrorKind::Forbidden.error("without a password, the host must be localhost"))
        }
        Ok(login) => {
            request.extensions_mut().insert(login.client);
            next.run(request).await
        }
        Err(error) => refusal(error),
    }
}

/// Any web page can have a browser send a request, from loopback and with a password that it remembers.
///
/// Anyone on the way can serve a page under this host's name without TLS. A node that has none itself may
/// stand behind a proxy that does.
fn is_from_another_site(headers: &HeaderMap, has_tls: bool) -> bool {
    let is_own = |(scheme, place): (&str, &str)| {
        place == host(headers) && (scheme == "https" || (scheme == "http" && !has_tls))
    };
    let origin = headers.get(header::ORIGIN).map(|origin| origin.to_str().unwrap_or_default());
    origin.is_some_and(|origin| !origin.split_once("://").is_some_and(is_own))
}

fn names_loopback(headers: &HeaderMap) -> bool {
    let Ok(host) = host(headers).parse::<Authority>() else { return false };
    let address = host.host().trim_matches(['[', ']']).parse::<IpAddr>();
    host.host() == "localhost" || address.is_ok_and(|address| address.is_loopback())
}

fn host(headers: &HeaderMap) -> &str {
    headers.get(header::HOST).and_then(|host| host.to_str().ok()).unwrap_or_default()
}

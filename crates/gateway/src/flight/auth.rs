//! The one layer through which every Flight call passes, and which gives it its [`Client`].
//!
//! A call shows a password or a token in its `authorization` header. The answer to a password, or to a
//! token that is getting old, has a new token in the same header. So the handshake is a call like any other.

use std::collections::HashMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::{HeaderValue, Request, Response, header};
use tower::{Service, ServiceExt};
use trefoil_auth::Slot;
use trefoil_model::{Client, ErrorKind, Protocol, Result};

use super::status;
use crate::accept::Origin;
use crate::login::Logins;

type Answer = BoxFuture<'static, Result<Response<Body>, Infallible>>;

/// The most calls of strangers that wait for their logins, besides one of each connection.
const MAX_WAITING: usize = 1024;

/// The calls whose connections have yet to log in. Each holds its headers, however few bytes those were sent as.
#[derive(Default)]
struct Waiting(Mutex<(usize, HashMap<SocketAddr, usize>)>);

struct Place<'a>(&'a Waiting, SocketAddr);

impl Waiting {
    fn enter(&self, slot: &Slot) -> Result<Option<Place<'_>>> {
        if slot.is_logged_in() {
            return Ok(None);
        }
        let (all, by_connection) = &mut *self.0.lock();
        if *all >= MAX_WAITING && by_connection.contains_key(&slot.address) {
            return Err(ErrorKind::Overloaded.error("too many calls are waiting to log in"));
        }
        *all += 1;
        *by_connection.entry(slot.address).or_default() += 1;
        Ok(Some(Place(self, slot.address)))
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let (all, by_connection) = &mut *self.0.0.lock();
        *all -= 1;
        match by_connection.get_mut(&self.1) {
            Some(calls @ 2..) => *calls -= 1,
            _ => _ = by_connection.remove(&self.1),
        }
    }
}

/// Who made a call.
pub(super) fn client<T>(request: &tonic::Request<T>) -> Result<Arc<Client>, Status> {
    let client = request.extensions().get::<Arc<Client>>().cloned();
    client.ok_or_else(|| status(&ErrorKind::Internal.error("the call has no client")))
}

/// The same service, for those who log in. Nothing of a stranger's call is read but its headers.
pub(super) fn authenticated<S>(
    service: S,
    logins: Arc<Logins>,
) -> impl Service<Request<Body>, Response = Response<Body>, Error = Infallible, Future = Answer> + Clone
where
    S: Service<Request<Body>, Response = Response<Body>, Error = Infallible>
        + Clone
        + Send
        + 'static,
    S::Future: Send,
{
    let waiting = Arc::new(Waiting::default());
    tower::service_fn(move |mut request: Request<Body>| {
        let (service, logins, waiting) = (service.clone(), logins.clone(), waiting.clone());
        let answer = async move {
            let origin: Origin =
                request.extensions_mut().remove().expect("each connection has one");
            let authorization = request.headers_mut().remove(header::AUTHORIZATION);
            let is_handshake = request.uri().path().ends_with("/Handshake");
            let login = async {
                let _place = waiting.enter(&origin.0)?;
                logins.by_header(&origin.0, Protocol::Flight, authorization.as_ref()).await
            };
            let login = match login.await {
                Ok(login) => login,
                Err(error) => return Ok(status(&error).into_http()),
            };
            let token = login.new_token(is_handshake);
            request.extensions_mut().insert(login.client);
            let mut response = service.oneshot(request).await?;
            if let Some(token) = token {
                let mut value =
                    HeaderValue::try_from(format!("Bearer {token}")).expect("it is ASCII");
                value.set_sensitive(true);
                response.headers_mut().insert(header::AUTHORIZATION, value);
            }
            Ok(response)
        };
        answer.boxed()
    })
}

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
use trefoil_resources::Budget;

use super::status;
use crate::accept::Origin;
use crate::login::Logins;

type Answer = BoxFuture<'static, Result<Response<Body>, Infallible>>;

/// The most calls of strangers that wait for their logins. Each holds its headers, however few bytes
/// those were sent as.
const MAX_WAITING: usize = 1024;
/// A call that has logged in may have its window buffered, and part of a message, which no share counts.
const BUDGET_FOR_A_CALL: u64 = 1 << 20;

/// Limits some calls of all connections. Each connection may always have one, so that none keeps the others out.
struct Calls {
    most: usize,
    /// How many there are, and how many of each connection.
    counts: Mutex<(usize, HashMap<SocketAddr, usize>)>,
}

struct Place<'a>(&'a Calls, SocketAddr);

impl Calls {
    fn new(most: usize) -> Arc<Self> {
        Arc::new(Self { most, counts: Mutex::default() })
    }

    fn enter(&self, slot: &Slot) -> Result<Place<'_>> {
        let (all, by_connection) = &mut *self.counts.lock();
        if *all >= self.most && by_connection.contains_key(&slot.address) {
            return Err(ErrorKind::Overloaded.error("this node has too many calls at once"));
        }
        *all += 1;
        *by_connection.entry(slot.address).or_default() += 1;
        Ok(Place(self, slot.address))
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let (all, by_connection) = &mut *self.0.counts.lock();
        *all -= 1;
        match by_connection.get_mut(&self.1) {
            Some(calls @ 2..) => *calls -= 1,
            _ => _ = by_connection.remove(&self.1),
        }
    }
}

/// How many calls may be waiting for their answers, besides one for each connection.
pub(super) fn most_calls() -> usize {
    (Budget::current().total() / BUDGET_FOR_A_CALL) as usize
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
    let waiting = Calls::new(MAX_WAITING);
    let unanswered = Calls::new(most_calls());
    tower::service_fn(move |mut request: Request<Body>| {
        let (service, logins, waiting) = (service.clone(), logins.clone(), waiting.clone());
        let unanswered = unanswered.clone();
        let answer = async move {
            let origin: Origin =
                request.extensions_mut().remove().expect("each connection has one");
            let authorization = request.headers_mut().remove(header::AUTHORIZATION);
            let is_handshake = request.uri().path().ends_with("/Handshake");
            let login = async {
                let _place =
                    (!origin.0.is_logged_in()).then(|| waiting.enter(&origin.0)).transpose()?;
                let login =
                    logins.by_header(&origin.0, Protocol::Flight, authorization.as_ref()).await?;
                Ok((login, unanswered.enter(&origin.0)?))
            };
            let (login, _place) = match login.await {
                Ok(admitted) => admitted,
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

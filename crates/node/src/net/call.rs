//! Calls between nodes: one typed request and its reply, as the bodies of an HTTP/2 exchange.
//!
//! Each module declares the calls that it serves, next to the code that serves them.

use std::collections::HashMap;
use std::error::Error as _;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, Path};
use axum::http::{Request, StatusCode};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use http_body_util::{BodyExt, Full};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tonic::transport::Channel;
use tower::ServiceExt;
use trefoil_model::{Error, ErrorKind};

use super::lane::Lane;

/// The largest call or packet: a whole statement's rows in one partition, with room to spare.
pub(crate) const MAX_MESSAGE_BYTES: usize = 256 << 20;

/// A request that one node can make of another.
pub(crate) trait Call: Serialize + DeserializeOwned + Send + Sync + 'static {
    type Reply: Serialize + DeserializeOwned + Send + 'static;
    const NAME: &'static str;
    const LANE: Lane = Lane::Control;
    /// A backstop only: a call ends much sooner if its node stops answering pings.
    const TIMEOUT: Duration = Duration::from_secs(10);
}

/// Why a call got no reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NoReply {
    /// Whether the node may have received the request, and so may act on it.
    pub maybe_received: bool,
    pub why: String,
}

impl NoReply {
    pub fn unsent(why: impl ToString) -> Self {
        Self { maybe_received: false, why: why.to_string() }
    }

    pub fn lost(why: impl ToString) -> Self {
        Self { maybe_received: true, why: why.to_string() }
    }
}

impl From<NoReply> for Error {
    fn from(failure: NoReply) -> Self {
        ErrorKind::Unavailable.error(failure.why)
    }
}

type Handler = Box<dyn Fn(Bytes) -> BoxFuture<'static, Option<Bytes>> + Send + Sync>;

/// The calls that a node serves. A handler is dropped if its caller goes away.
#[derive(Default)]
pub(crate) struct Handlers(HashMap<&'static str, Handler>);

impl Handlers {
    /// Serves the calls of type `C` with a method of `service`.
    pub fn serve<S, C, F>(&mut self, service: &Arc<S>, method: fn(Arc<S>, C) -> F)
    where
        S: Send + Sync + 'static,
        C: Call,
        F: Future<Output = C::Reply> + Send + 'static,
    {
        let service = service.clone();
        let handler = move |request: Bytes| {
            let reply = postcard::from_bytes(&request).ok().map(|c| method(service.clone(), c));
            async move { Some(encode(&reply?.await)) }.boxed()
        };
        let taken = self.0.insert(C::NAME, Box::new(handler));
        assert!(taken.is_none(), "two calls are named {}", C::NAME);
    }

    /// Answers an encoded request, unless it makes no sense.
    pub async fn answer(&self, name: &str, request: Bytes) -> Option<Bytes> {
        self.0.get(name)?(request).await
    }

    pub fn routes(self: Arc<Self>) -> tonic::service::Routes {
        let answer = move |Path(name): Path<String>, request: Bytes| async move {
            self.answer(&name, request).await.ok_or(StatusCode::BAD_REQUEST)
        };
        axum::Router::new()
            .route("/{name}", axum::routing::post(answer))
            .layer(DefaultBodyLimit::max(MAX_MESSAGE_BYTES))
            .into()
    }
}

/// Makes a call over a channel.
pub(crate) async fn send<C: Call>(channel: Channel, call: &C) -> Result<C::Reply, NoReply> {
    decode::<C>(&send_encoded(channel, C::NAME, encode(call)).await?)
}

pub(super) async fn send_encoded(
    channel: Channel,
    name: &str,
    call: Bytes,
) -> Result<Bytes, NoReply> {
    let request = Request::post(format!("/{name}"))
        .body(tonic::body::Body::new(Full::new(call)))
        .map_err(NoReply::unsent)?;
    let response = channel.oneshot(request).await.map_err(|error| {
        let mut causes = std::iter::successors(error.source(), |&cause| cause.source());
        match causes.find(|cause| cause.is::<tonic::ConnectError>()) {
            Some(refusal) => NoReply::unsent(refusal),
            None => NoReply::lost("the connection broke"),
        }
    })?;
    if !response.status().is_success() {
        return Err(NoReply::lost(response.status()));
    }
    Ok(response.into_body().collect().await.map_err(NoReply::lost)?.to_bytes())
}

pub(crate) fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("messages always serialise").into()
}

pub(crate) fn decode<C: Call>(reply: &[u8]) -> Result<C::Reply, NoReply> {
    postcard::from_bytes(reply).map_err(NoReply::lost)
}

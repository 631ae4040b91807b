//! Calls between nodes: one typed request and its one reply.
//!
//! A request travels as its name and then its fields. Each module declares the calls that it serves,
//! next to the code that serves them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use trefoil_model::{Error, ErrorKind};
use trefoil_wire::{Broken, Caller, Service};

use super::connection::TrafficClass;

/// A request that one node can make of another.
pub(crate) trait Call: Serialize + DeserializeOwned + Send + Sync + 'static {
    type Reply: Serialize + DeserializeOwned + Send + 'static;
    const NAME: &'static str;
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    /// A backstop only: a call ends much sooner if its node stops answering pings.
    const TIMEOUT: Duration = Duration::from_secs(10);
    /// Whether somebody waits for a prompt reply, so that a late one is a reason to look for another leader.
    const IS_AWAITED: bool = true;

    /// The traffic class of this one, if that depends on its fields.
    fn traffic_class(&self) -> TrafficClass {
        Self::TRAFFIC_CLASS
    }

    /// Its fields as they travel.
    fn encoded(&self) -> Bytes {
        encode(self)
    }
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

impl From<Broken> for NoReply {
    fn from(Broken { maybe_received, why }: Broken) -> Self {
        Self { maybe_received, why }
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
            let reply =
                trefoil_model::decode_sharing(&request).ok().map(|c| method(service.clone(), c));
            async move { Some(encode(&reply?.await)) }.boxed()
        };
        let taken = self.0.insert(C::NAME, Box::new(handler));
        assert!(taken.is_none(), "two calls are named {}", C::NAME);
    }

    /// Answers an encoded request, unless it makes no sense.
    pub async fn answer(&self, name: &str, request: Bytes) -> Option<Bytes> {
        self.0.get(name)?(request).await
    }
}

impl Service for Handlers {
    fn answer(self: Arc<Self>, request: Bytes) -> BoxStream<'static, Bytes> {
        let reply = async move {
            let (name, fields) = postcard::take_from_bytes::<&str>(&request).ok()?;
            let answering = self.0.get(name)?(request.slice_ref(fields));
            // A large write would otherwise stay in memory beside its entry, until that is saved.
            drop(request);
            answering.await
        };
        reply.map(stream::iter).flatten_stream().boxed()
    }
}

/// Serves only the call that has this name.
pub(super) struct OneCall(pub Arc<Handlers>, pub &'static str);

impl Service for OneCall {
    fn answer(self: Arc<Self>, request: Bytes) -> BoxStream<'static, Bytes> {
        match postcard::from_bytes(&request) == Ok(self.1) {
            true => Service::answer(self.0.clone(), request),
            false => stream::empty().boxed(),
        }
    }
}

/// Makes a call, once.
pub(crate) async fn send<C: Call>(caller: &Caller, call: &C) -> Result<C::Reply, NoReply> {
    decode::<C>(&send_encoded(caller, C::NAME, encode(call)).await?)
}

pub(super) async fn send_encoded(
    caller: &Caller,
    name: &str,
    call: Bytes,
) -> Result<Bytes, NoReply> {
    let reply = caller.call(&encode(&name), call).next().await;
    Ok(reply.ok_or_else(|| NoReply::lost("it made no sense of the call"))??)
}

pub(crate) fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("messages always serialise").into()
}

pub(crate) fn decode<C: Call>(reply: &[u8]) -> Result<C::Reply, NoReply> {
    postcard::from_bytes(reply).map_err(NoReply::lost)
}

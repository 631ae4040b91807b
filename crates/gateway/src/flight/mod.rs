//! The Flight SQL server: statements, bulk ingest and metadata.
//!
//! Each call is a connection of its own, whose settings come as its headers.

mod asked;
mod auth;
mod coalesce;
mod frames;
#[cfg(test)]
mod fuzz;
mod ipc;
mod metadata;
mod meter;
mod numerics;
mod results;
mod service;
mod statement;
mod upload;

use std::sync::Arc;
use std::time::Duration;

use arrow_flight::flight_service_server::FlightServiceServer;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;
use tonic::body::Body;
use tonic::metadata::{KeyAndValueRef, MetadataValue};
use tonic::transport::Server;
use tonic::{Code, Request, Status};
use tower::ServiceExt;
use trefoil_model::{Error, ErrorKind, Protocol, Result};
use trefoil_session::{Budget, Session};
use trefoil_sql::literal;

use crate::{MAX_MESSAGE_BYTES, Shared, accept, stopped, supervise};

const MAX_CALLS_PER_CONNECTION: u32 = 256;
/// What a call may send before it is read, at the least and at the most.
const CALL_WINDOWS: (u64, u64) = (64 << 10, 512 << 10);
/// No share counts that, so the windows of all the calls that there can be come to this part of the budget.
const WINDOWS_SHARE: u64 = 4;
const FRAME_BYTES: u32 = 128 << 10;
/// How often a quiet connection is asked whether it is still there.
const PING_INTERVAL: Duration = Duration::from_secs(5 * 60);
/// How long the rest of a failed upload is listened to.
const DRAIN_TIME: Duration = Duration::from_secs(2);

struct Door {
    shared: Shared,
    /// Where statements run. This door's own threads only take in rows, and pass answers on.
    queries: Handle,
}

pub(crate) async fn serve(
    shared: Shared,
    listener: std::net::TcpListener,
    queries: Handle,
) -> Result<()> {
    let (messages, logins) = (Budget::clone(&shared.messages), shared.logins.clone());
    let calls = auth::most_calls() + logins.security.limits.connections;
    let connections = accept::connections(shared.listen(listener)?, &logins, Protocol::Flight);
    let service = FlightServiceServer::new(Door { shared, queries })
        .max_decoding_message_size(MAX_MESSAGE_BYTES)
        .map_request(move |request| meter::metered(request, messages.reservation()));
    let service = service.map_response(|reply| reply.map(|body| Body::new(meter::Outflow(body))));
    let service = service.map_response(frames::with_framed_body);
    let window = trefoil_resources::Budget::current().total() / WINDOWS_SHARE / calls as u64;
    let window = window.clamp(CALL_WINDOWS.0, CALL_WINDOWS.1) as u32;
    let service = auth::authenticated(service, logins);
    Server::builder()
        .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
        .initial_stream_window_size(window)
        // Calls that wait for memory must not use up the window of those that are about to free it.
        .initial_connection_window_size(MAX_CALLS_PER_CONNECTION * window)
        .max_frame_size(FRAME_BYTES)
        .http2_keepalive_interval(Some(PING_INTERVAL))
        .serve_with_incoming(
            service,
            connections.map(coalesce::Coalesced::new).map(Ok::<_, std::io::Error>),
        )
        .await
        .map_err(|error| ErrorKind::Io.error(format!("cannot serve Flight SQL: {error}")))
}

/// The session of one call, and the settings that it is to begin with.
struct Caller {
    session: Session,
    settings: Vec<(String, String)>,
    /// It keeps the call's request counted.
    inflow: meter::SharedInflow,
}

impl Caller {
    async fn call<T>(
        mut self,
        work: impl AsyncFnOnce(&mut Session) -> Result<T>,
    ) -> Result<T, Status> {
        let configured = async {
            for (name, value) in &self.settings {
                self.session.configure(name, value).await?;
            }
            work(&mut self.session).await
        };
        let outcome = supervise(configured, std::future::pending()).await;
        self.session.until_settled().await;
        outcome.map_err(|error| status(&self.session.fail(error)))
    }
}

impl Door {
    fn caller<T>(&self, request: &Request<T>) -> Result<Caller, Status> {
        let mut settings = Vec::new();
        for header in request.metadata().iter() {
            if let KeyAndValueRef::Ascii(name, value) = header
                && Session::is_setting(name.as_str())
            {
                let value = literal::text(value.as_bytes()).map_err(|error| status(&error))?;
                settings.push((name.to_string(), value.to_owned()));
            }
        }
        let inflow = request.extensions().get().cloned().expect("every call is metered");
        Ok(Caller { session: self.shared.session(auth::client(request)?), settings, inflow })
    }

    async fn on_query_threads<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, Status>> + Send + 'static,
    ) -> Result<T, Status> {
        let task = AbortOnDropHandle::new(self.queries.spawn(work));
        task.await.map_err(|failure| status(&stopped(failure)))?
    }

    /// Produces an answer's messages on the query threads, until they end or the client goes away.
    fn relay(
        &self,
        messages: impl Stream<Item = Result<Bytes, Status>> + Send + 'static,
    ) -> BoxStream<'static, Result<Bytes, Status>> {
        let (sender, mut receiver) = mpsc::channel(1);
        let task = AbortOnDropHandle::new(self.queries.spawn(async move {
            let mut messages = std::pin::pin!(messages);
            while let Some(message) = messages.next().await
                && sender.send(message).await.is_ok()
            {}
        }));
        // An answer that was cut short must not pass for a whole one.
        let end = task.map(|ended| stream::iter(ended.err().map(|it| Err(status(&stopped(it))))));
        stream::poll_fn(move |context| receiver.poll_recv(context))
            .chain(end.flatten_stream())
            .boxed()
    }
}

/// The SQLSTATE begins the message, since not every client shows metadata.
fn status(error: &Error) -> Status {
    use ErrorKind::*;
    let code = match error.kind {
        Unavailable => Code::Unavailable,
        Overloaded | DiskFull | OutOfMemory | TooManyConnections => Code::ResourceExhausted,
        OutcomeUnknown => Code::Unknown,
        UndefinedTable => Code::NotFound,
        WrongPassword | LoginRefused | TooManyLogins => Code::Unauthenticated,
        DuplicateTable | DuplicateObject => Code::AlreadyExists,
        Unsupported => Code::Unimplemented,
        Forbidden => Code::PermissionDenied,
        Cancelled => Code::Cancelled,
        Corrupt => Code::DataLoss,
        Io | Internal => Code::Internal,
        _ => Code::InvalidArgument,
    };
    let sqlstate = error.kind.sqlstate();
    let mut status = Status::new(code, format!("{sqlstate}: {error}. {}", error.advice()));
    status.metadata_mut().insert("sqlstate", MetadataValue::from_static(sqlstate));
    status.set_source(Arc::new(error.clone()));
    status
}

//! The client protocols: PostgreSQL, Flight SQL and HTTP.
//!
//! Each door only turns its protocol into calls on a [`Session`], so every
//! statement and every write follows the same rules whichever way it came in.

mod accept;
mod flight;
mod http;
mod login;
mod postgres;
mod probes;
mod scrub;
mod spans;
mod standalone;
mod supervised;
mod unsent;

use std::sync::Arc;
use std::time::Duration;

use supervised::supervise;
use tokio::runtime::Handle;
use tokio::task::JoinError;
use tokio_util::task::AbortOnDropHandle;
use trefoil_auth::{Limits, Listener, Tls};
use trefoil_model::{Client, Error, ErrorKind, Result};
use trefoil_query::Engine;
use trefoil_resources::Share;
use trefoil_session::{BATCH_BYTES, Budget, Session};

pub use crate::http::results::{csv_head, csv_rows};
use crate::login::Logins;

/// A message up to this long is not counted.
const FREE_MESSAGE_BYTES: usize = 64 << 10;
/// The longest message of either protocol: a whole batch, and room for what wraps it.
const MAX_MESSAGE_BYTES: usize = BATCH_BYTES + (64 << 10);
/// How long a client may be silent while the node holds part of a load or a message for it.
const MAX_SILENCE: Duration = Duration::from_secs(10 * 60);

/// How long it may all but stop in a message, and in a load, while it holds memory that others wait for.
const MESSAGE_STALL: Duration = Duration::from_secs(5);
const LOAD_STALL: Duration = Duration::from_secs(30);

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

/// How a node lets clients in.
#[derive(Clone, Debug, Default)]
pub struct Security {
    /// With this, every client must use TLS and a password.
    pub tls: Option<Arc<Tls>>,
    /// Whether the first user needs no password from anywhere, and not only on loopback, while it has none.
    pub insecure: bool,
    /// The limits of each port.
    pub limits: Limits,
}

/// Serves clients until the future is dropped: on the caller's runtime, except that rows which come by
/// Flight SQL are taken in on `intake`.
pub async fn serve(
    engine: Arc<Engine>,
    listeners: Listeners,
    security: Security,
    intake: Handle,
) -> Result<()> {
    let [loads, messages] = [Share::Loads, Share::Messages].map(|share| {
        let budget = Budget::new(share.bytes() as usize);
        let budget = Arc::new(if share == Share::Loads { budget.guarded() } else { budget });
        share.count(&budget, Budget::used);
        budget
    });
    let logins = Arc::new(Logins::new(engine.clone(), security));
    let shared = Shared { engine, logins, loads, messages, repeats: Arc::default() };
    let flight = flight::serve(shared.clone(), listeners.flight, Handle::current());
    let flight = AbortOnDropHandle::new(intake.spawn(flight));
    let upkeep =
        trefoil_session::keep_aggregates(shared.engine.clone(), Budget::clone(&shared.loads));
    let _upkeep = AbortOnDropHandle::new(tokio::spawn(upkeep));
    tokio::select! {
        never = postgres::serve(shared.clone(), shared.listen(listeners.postgres)?) => match never {},
        ended = flight => ended.map_err(stopped)?,
        ended = http::serve(shared.clone(), shared.listen(listeners.http)?) => ended,
    }
}

/// What all the connections to a node share, whichever door they came through.
#[derive(Clone)]
struct Shared {
    engine: Arc<Engine>,
    logins: Arc<Logins>,
    /// The rows that all loads hold before they are saved.
    loads: Arc<Budget>,
    /// The long messages that all connections hold while they arrive.
    messages: Arc<Budget>,
    repeats: Arc<http::repeats::Repeats>,
}

impl Shared {
    fn session(&self, client: Arc<Client>) -> Session {
        Session::new(self.engine.clone(), Budget::clone(&self.loads), client)
    }

    fn listen(&self, socket: std::net::TcpListener) -> Result<Listener> {
        Ok(Listener::new(socket, self.logins.security.limits)?)
    }
}

fn stopped(task: JoinError) -> Error {
    ErrorKind::Unavailable.error(format!("a task of the gateway has stopped: {task}"))
}

/// Waits for more of something that the client has begun to send.
async fn unless_silent<T>(more: impl Future<Output = T>) -> Result<T> {
    tokio::time::timeout(MAX_SILENCE, more).await.map_err(|_| {
        let minutes = MAX_SILENCE.as_secs() / 60;
        ErrorKind::Cancelled.error(format!("the client sent nothing for {minutes} minutes"))
    })
}

fn message_too_large() -> Error {
    ErrorKind::TooLarge.error(format!("a message is longer than {} MiB", MAX_MESSAGE_BYTES >> 20))
}

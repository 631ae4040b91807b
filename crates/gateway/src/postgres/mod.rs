//! The PostgreSQL door.
//!
//! A connection is one task. It takes frames from its [`inbox`], decodes each as a [`request`], and
//! answers through its [`outbox`]. `pgwire` supplies the types and the messages that we send. What
//! clients send is decoded here, because its decoders trust a message's own lengths and replace
//! bytes that are not UTF-8.

mod batch;
mod cancel;
mod connection;
mod encode;
mod inbox;
mod named;
mod numeric;
mod outbox;
mod parameter;
mod portal;
mod request;
mod results;
mod startup;
mod types;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use trefoil_model::{ErrorKind, Result};

use crate::Shared;
use cancel::Registry;
use connection::Connection;
use inbox::Inbox;
use outbox::Outbox;
use startup::Greeting;

const MAX_CONNECTIONS: usize = 5000;
/// Further sockets, so that a full node can still say so, and take cancel requests.
const MAX_GREETINGS: usize = 1000;
const GREETING_TIME: Duration = Duration::from_secs(30);

struct Door {
    shared: Shared,
    registry: Registry,
}

pub(crate) async fn serve(shared: Shared, listener: TcpListener) -> Infallible {
    let door = Arc::new(Door { shared, registry: Registry::new(MAX_CONNECTIONS) });
    let mut sockets = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = sockets.join_next() => {}
            accepted = listener.accept(), if sockets.len() < MAX_CONNECTIONS + MAX_GREETINGS => {
                match accepted {
                    Ok((socket, _)) => drop(sockets.spawn(attend(door.clone(), socket))),
                    Err(error) => {
                        // Most likely no file descriptor is free, and one soon will be.
                        tracing::warn!(%error, "cannot accept a PostgreSQL connection");
                        tokio::time::sleep(Duration::from_millis(100)).await;
                    }
                }
            }
        }
    }
}

async fn attend(door: Arc<Door>, socket: TcpStream) {
    if socket.set_nodelay(true).is_err() {
        return;
    }
    let (reader, writer) = socket.into_split();
    let mut inbox = Inbox::new(reader, door.shared.messages.reservation());
    let mut outbox = Outbox::new(writer);
    if let Err(error) = converse(&door, &mut inbox, &mut outbox).await {
        tracing::debug!(%error, "a PostgreSQL connection ends");
        outbox.error("FATAL", &error);
        // The client may be gone, or may have stopped reading.
        let _ = tokio::time::timeout(GREETING_TIME, outbox.flush()).await;
    }
}

async fn converse(door: &Door, inbox: &mut Inbox, outbox: &mut Outbox) -> Result<()> {
    let greeting = tokio::time::timeout(GREETING_TIME, startup::greet(inbox, outbox)).await;
    match greeting.map_err(|_| ErrorKind::Protocol.error("no startup message came in time"))?? {
        Greeting::Cancel(key) => {
            door.registry.cancel(key);
            Ok(())
        }
        Greeting::Connect(settings) => {
            let registration = door.registry.register()?;
            let mut session = door.shared.session();
            for (name, value) in settings {
                session.configure(&name, &value).await?;
            }
            Connection::new(session, inbox, outbox).run(&registration).await
        }
    }
}

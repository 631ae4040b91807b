//! The PostgreSQL door.
//!
//! A connection is one task. It takes frames from its [`inbox`], decodes each as a [`request`], and
//! answers through its [`outbox`]. `pgwire` supplies the types and the messages that we send. What
//! clients send is decoded here, because its decoders trust a message's own lengths and replace
//! bytes that are not UTF-8.

mod arrow_copy;
mod batch;
mod cancel;
mod connection;
mod encode;
pub(crate) mod fields;
#[cfg(test)]
mod fuzz;
mod inbox;
mod inventory;
mod login;
mod low_water;
mod named;
mod outbox;
pub(crate) mod parameter;
mod portal;
mod repeats;
mod request;
mod results;
pub(crate) mod rows;
mod spelling;
mod startup;
pub(crate) mod types;

use std::convert::Infallible;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::task::JoinSet;
use trefoil_auth::{Listener, Slot};
use trefoil_model::{Client, ErrorKind, Result};

use crate::Shared;
use cancel::{Key, Registry};
use connection::Connection;
use inbox::Inbox;
use outbox::Outbox;
use startup::{Greeting, Opened};

/// How long a client is given to take the error that ends its connection.
const GOODBYE_TIME: Duration = Duration::from_secs(5);

struct Door {
    shared: Shared,
    registry: Arc<Registry>,
}

pub(crate) async fn serve(shared: Shared, listener: Listener) -> Infallible {
    let registry = Arc::new(Registry::new(shared.engine.cluster().node()));
    let own = registry.clone();
    shared.engine.queries().interrupt_with(move |pid, secret| own.cancel(Key { pid, secret }));
    let door = Arc::new(Door { shared, registry });
    let mut sockets = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = sockets.join_next() => {}
            (socket, slot) = listener.accept() => {
                sockets.spawn(attend(door.clone(), socket, slot));
            }
        }
    }
}

/// Resolves a while after a client's user has been dropped. Until then its statements are refused, and say why.
async fn until_dropped(shared: &Shared, client: Arc<Client>) {
    const PAUSE: Duration = Duration::from_secs(10);
    let exists = || {
        let catalog = shared.engine.cluster().catalog();
        catalog.users.get(&client.user).is_some_and(|user| user.id == client.user_id)
    };
    let mut existed = true;
    loop {
        tokio::time::sleep(PAUSE).await;
        if !std::mem::replace(&mut existed, exists()) && !existed {
            return;
        }
    }
}

async fn attend(door: Arc<Door>, socket: TcpStream, slot: Slot) {
    let tls = door.shared.logins.security.tls.as_ref();
    let Ok(Opened { stream, encryption, greeting }) = Box::pin(startup::open(socket, tls)).await
    else {
        return;
    };
    let descriptor = stream.socket().as_raw_fd();
    let (mut reader, writer) = stream.split();
    let mut outbox = Outbox::new(writer);
    let converse = async {
        let startup = match greeting? {
            Greeting::Cancel(key) => {
                door.registry.cancel_anywhere(key, &**door.shared.engine.cluster()).await;
                return Ok(());
            }
            Greeting::Connect(startup) => startup,
        };
        startup.negotiate(&mut outbox);
        let (logins, user) = (&door.shared.logins, &startup.user);
        let login = login::log_in(logins, &slot, user, encryption, &mut reader, &mut outbox);
        let (client, limit) = Box::pin(login).await?;
        logins.admit(&slot, &client)?;
        startup.check_database()?;
        let cluster = door.shared.engine.cluster();
        let pid = cluster.catalog().pid(cluster.node(), &client);
        let registration = door.registry.register(&client, pid, limit)?;
        let dropped = until_dropped(&door.shared, client.clone());
        let connections = &door.shared.engine.queries().connections;
        let listed = connections.list(client.clone(), registration.signal.clone());
        let mut session = door.shared.session(client);
        for (name, value) in startup.settings {
            session.configure(&name, &value).await?;
        }
        let mut inbox = Inbox::new(reader, descriptor, door.shared.messages.reservation());
        tokio::select! {
            biased;
            outcome = Connection::new(session, &mut inbox, &mut outbox, &listed).run(&registration) => outcome,
            // An error could be taken for the refusal of a write that was under way.
            is_active = listed.terminated() => match is_active {
                true => Ok(()),
                false => Err(ErrorKind::Terminated.error("terminating connection due to administrator command")),
            },
            () = dropped => Ok(()),
        }
    };
    let outcome: Result<()> = converse.await;
    if let Err(error) = outcome {
        tracing::debug!(%error, "a PostgreSQL connection ends");
        outbox.error("FATAL", &error);
    } else {
        outbox.withdraw(0);
    }
    // The client may be gone, or may have stopped reading.
    let _ = tokio::time::timeout(GOODBYE_TIME, outbox.close()).await;
}

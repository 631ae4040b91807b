//! Accepts connections, within limits that strangers cannot use up.
//!
//! A connection is *pending* until it has logged in. Pending connections have a limit of their own, so
//! they never take the place of a user's. They also have a deadline. When their limit is reached, the
//! address that has most of them loses its oldest, so that a stranger who opens sockets and says nothing
//! cannot keep others waiting.
//!
//! A connection is ended by shutting its socket down. Whoever serves it then reads the end of the stream,
//! whether that is in a TLS handshake or deep inside an HTTP library.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::{IpAddr, Shutdown, SocketAddr};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use trefoil_model::{ErrorKind, Result};

use crate::throttle::source;

/// Connections beyond the limit, so that an admin can get in to deal with whoever has filled the port.
const RESERVED_FOR_ADMINS: usize = 8;
const RETRY_AFTER: Duration = Duration::from_millis(5);

/// The connections that have logged in, on all of this process's ports.
static LOGGED_IN: AtomicUsize = AtomicUsize::new(0);

/// The limits of one port.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Connections that have logged in.
    pub connections: usize,
    /// The same, on all ports together.
    pub all_connections: usize,
    /// Connections that have not logged in.
    pub pending: usize,
    /// How long a connection has to log in.
    pub login_time: Duration,
    /// How long it is safe from being pushed out. After a node's loss, thousands of honest clients
    /// come from one address at once, and they must queue rather than push each other out.
    pub grace: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        let (login_time, grace) = (Duration::from_secs(30), Duration::from_secs(2));
        let open_files = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
        let (pending, all_connections) = within(open_files.map_or(usize::MAX, |it| it as usize));
        Self { connections: 5000, all_connections, pending, login_time, grace }
    }
}

/// How many connections may be pending on each port, and logged in on all, if the process may have so many
/// descriptors. The log and the store must always find one, since a node cannot go on without its files.
fn within(descriptors: usize) -> (usize, usize) {
    /// A pending connection takes two, and a node has four ports.
    const FOR_EACH_PENDING: usize = 2 * 4;
    let for_files = (descriptors / 4).max(512).min(descriptors / 2);
    let for_sockets = descriptors - for_files;
    let pending = (for_sockets / 15).clamp(1, 1000);
    (pending, for_sockets.saturating_sub(FOR_EACH_PENDING * pending))
}

/// A listening socket, and the count of its connections.
pub struct Listener {
    socket: TcpListener,
    port: Arc<Port>,
}

struct Port {
    limits: Limits,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    last_id: u64,
    /// Oldest first.
    pending: BTreeMap<u64, Pending>,
    logged_in: usize,
}

struct Pending {
    source: IpAddr,
    since: Instant,
    /// A second descriptor of the connection's socket.
    socket: std::net::TcpStream,
}

/// One connection's place among those of its port, until this is dropped.
pub struct Slot {
    /// Where the connection comes from.
    pub address: SocketAddr,
    id: u64,
    is_logged_in: AtomicBool,
    port: Arc<Port>,
}

impl Listener {
    /// Listens on a socket that is already bound. It must be called on the runtime that is to accept.
    pub fn new(socket: std::net::TcpListener, limits: Limits) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        let port = Arc::new(Port { limits, state: Mutex::default() });
        Ok(Self { socket: TcpListener::from_std(socket)?, port })
    }

    /// The next connection. Deadlines are kept only while this is being waited for. Dropping the future
    /// loses no connection.
    pub async fn accept(&self) -> (TcpStream, Slot) {
        loop {
            let Some(next_deadline) = self.port.make_room(Instant::now()) else {
                tokio::time::sleep(RETRY_AFTER).await;
                continue;
            };
            let Ok(accepted) = tokio::time::timeout(next_deadline, self.socket.accept()).await
            else {
                continue;
            };
            match accepted.and_then(|(socket, address)| self.enter(socket, address)) {
                Ok(connection) => return connection,
                Err(error) => {
                    // Most likely no file descriptor is free, and one soon will be.
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(20 * RETRY_AFTER).await;
                }
            }
        }
    }

    fn enter(&self, socket: TcpStream, address: SocketAddr) -> io::Result<(TcpStream, Slot)> {
        // This fails only if the client has gone already, which the first read will show.
        let _ = socket.set_nodelay(true);
        let address = SocketAddr::new(address.ip().to_canonical(), address.port());
        let second = socket.as_fd().try_clone_to_owned()?.into();
        let pending =
            Pending { source: source(address.ip()), since: Instant::now(), socket: second };
        let mut state = self.port.state.lock();
        state.last_id += 1;
        let id = state.last_id;
        state.pending.insert(id, pending);
        Ok((socket, Slot { address, id, is_logged_in: false.into(), port: self.port.clone() }))
    }
}

impl Port {
    /// Ends the connections that are overdue, and one more if that is needed to accept another. Returns the
    /// time until the next deadline, or nothing if there is no room yet.
    fn make_room(&self, now: Instant) -> Option<Duration> {
        let Limits { pending: capacity, login_time, grace, .. } = self.limits;
        let pending = &mut self.state.lock().pending;
        let age = |connection: &Pending| now.saturating_duration_since(connection.since);
        while let Some(oldest) = pending.first_entry().filter(|it| age(it.get()) >= login_time) {
            oldest.remove().end();
        }
        if pending.len() >= capacity {
            let mut counts = HashMap::<IpAddr, usize>::new();
            pending.values().for_each(|it| *counts.entry(it.source).or_default() += 1);
            let most = counts.values().copied().max()?;
            let (&id, victim) = pending.iter().find(|(_, it)| counts[&it.source] == most)?;
            if age(victim) < grace {
                return None;
            }
            pending.remove(&id)?.end();
        }
        Some(login_time.saturating_sub(pending.values().next().map(age).unwrap_or_default()))
    }
}

impl Pending {
    fn end(self) {
        // It fails only if the other end has gone already.
        let _ = self.socket.shutdown(Shutdown::Both);
    }
}

impl Slot {
    /// Whether the connection has logged in.
    pub fn is_logged_in(&self) -> bool {
        self.is_logged_in.load(Relaxed)
    }

    /// Notes that the connection has logged in, unless the port is full. It may be called again.
    pub fn log_in(&self, is_admin: bool) -> Result<()> {
        if self.is_logged_in.load(Relaxed) {
            return Ok(());
        }
        let (mut state, limit) = (self.port.state.lock(), self.port.limits.connections);
        if state.logged_in >= limit.saturating_add(if is_admin { RESERVED_FOR_ADMINS } else { 0 }) {
            let message = format!("this node already has {limit} connections on this port");
            return Err(ErrorKind::TooManyConnections.error(message));
        }
        let all = self.port.limits.all_connections;
        if LOGGED_IN.load(Relaxed)
            >= all.saturating_add(usize::from(is_admin) * RESERVED_FOR_ADMINS)
        {
            let message =
                format!("this node's limit on open files leaves room for {all} connections");
            let error = ErrorKind::TooManyConnections.error(message);
            return Err(error.with_hint("Close some, or raise the node's `ulimit -Hn`."));
        }
        if !self.is_logged_in.swap(true, Relaxed) {
            LOGGED_IN.fetch_add(1, Relaxed);
            state.pending.remove(&self.id);
            state.logged_in += 1;
        }
        Ok(())
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut state = self.port.state.lock();
        state.pending.remove(&self.id);
        LOGGED_IN.fetch_sub(usize::from(*self.is_logged_in.get_mut()), Relaxed);
        state.logged_in -= usize::from(*self.is_logged_in.get_mut());
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    const LONG: Duration = Duration::from_secs(3600);

    fn listen(limits: Limits) -> Listener {
        Listener::new(std::net::TcpListener::bind("127.0.0.1:0").unwrap(), limits).unwrap()
    }

    /// A connection's client, its server and its slot.
    async fn connect(listener: &Listener) -> (TcpStream, TcpStream, Slot) {
        let client = TcpStream::connect(listener.socket.local_addr().unwrap()).await.unwrap();
        let (server, slot) = listener.accept().await;
        (client, server, slot)
    }

    async fn is_open((client, server, _): &mut (TcpStream, TcpStream, Slot)) -> bool {
        server.write_u8(1).await.is_ok() && client.read_u8().await.is_ok()
    }

    #[tokio::test]
    async fn the_address_with_most_pending_connections_loses_its_oldest() {
        let limits = Limits {
            connections: 9,
            pending: 3,
            login_time: LONG,
            grace: Duration::ZERO,
            ..Limits::default()
        };
        let listener = listen(limits);
        let mut user = connect(&listener).await;
        user.2.log_in(false).unwrap();
        let mut slow = connect(&listener).await;
        listener.port.state.lock().pending.get_mut(&slow.2.id).unwrap().source = [10; 4].into();
        let mut flood = Vec::new();
        for _ in 0..5 {
            flood.push(connect(&listener).await);
        }
        assert!(is_open(&mut user).await && is_open(&mut slow).await);
        assert!(!is_open(&mut flood[2]).await && is_open(&mut flood[3]).await);
    }

    #[tokio::test]
    async fn only_a_connection_that_has_logged_in_outlives_the_deadline() {
        let listener = listen(Limits { login_time: LONG, ..Limits::default() });
        let (mut user, mut stranger) = (connect(&listener).await, connect(&listener).await);
        user.2.log_in(false).unwrap();
        listener.port.make_room(Instant::now() + LONG);
        assert!(is_open(&mut user).await && !is_open(&mut stranger).await);
    }

    #[test]
    fn connections_leave_descriptors_for_files() {
        assert_eq!([1024, 20_000, 1 << 20].map(within), [(34, 240), (1000, 7000), (1000, 778_432)]);
    }

    #[tokio::test]
    async fn a_full_port_refuses_logins_until_a_connection_closes() {
        let listener = listen(Limits { connections: 1, ..Limits::default() });
        let (first, second) = (connect(&listener).await, connect(&listener).await);
        first.2.log_in(false).unwrap();
        assert_eq!(second.2.log_in(false).unwrap_err().kind, ErrorKind::TooManyConnections);
        drop(first);
        second.2.log_in(false).unwrap();
    }
}

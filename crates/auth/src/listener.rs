//! Accepts connections, within limits that strangers cannot use up.
//!
//! A connection is *pending* until it has logged in. Pending connections have a limit of their own, so
//! they never take the place of a user's. They also have a deadline. When their limit is reached, the
//! address that has most of them loses its oldest, so that a stranger who opens sockets and says nothing
//! cannot keep others waiting.
//!
//! Newcomers wait in the kernel's queue until that one has had its grace time. A stranger could keep that
//! queue full too. So once many have been pushed out, and none of their address has logged in, the port is
//! *flooded*: it accepts at full speed, and at once closes what comes from the address that has most.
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
    /// How many have lately been pushed out or turned away, and when the last was.
    losses: Option<(usize, Instant)>,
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
            let is_unwelcome =
                |address: &SocketAddr| !self.port.admit(source(address.ip()), Instant::now());
            if accepted.as_ref().is_ok_and(|(_, address)| is_unwelcome(address)) {
                continue;
            }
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
        let state = &mut *self.state.lock();
        let pending = &mut state.pending;
        let age = |connection: &Pending| now.saturating_duration_since(connection.since);
        while let Some(oldest) = pending.first_entry().filter(|it| age(it.get()) >= login_time) {
            oldest.remove().end();
        }
        state.losses.take_if(|(_, last)| now.saturating_duration_since(*last) > 2 * grace);
        let is_flooded = state.losses.is_some_and(|(count, _)| count > capacity / 2);
        if state.pending.len() >= capacity && !is_flooded {
            let (victim, _) = state.victim()?;
            if age(&state.pending[&victim]) < grace {
                return None;
            }
            state.push_out(Some(victim), now);
        }
        let oldest = state.pending.values().next();
        Some(login_time.saturating_sub(oldest.map(age).unwrap_or_default()))
    }

    /// Whether a newcomer may stay. Only on a flooded port has no room been made for it yet.
    fn admit(&self, source: IpAddr, now: Instant) -> bool {
        let mut state = self.state.lock();
        let is_full = state.pending.len() >= self.limits.pending;
        let Some((victim, most)) = is_full.then(|| state.victim()).flatten() else { return true };
        let is_due =
            now.saturating_duration_since(state.pending[&victim].since) >= self.limits.grace;
        let may_stay = is_due || state.count(source) < most;
        state.push_out(may_stay.then_some(victim), now);
        may_stay
    }
}

impl State {
    /// The oldest connection of the address that has most, and how many that has.
    fn victim(&self) -> Option<(u64, usize)> {
        let mut counts = HashMap::<IpAddr, usize>::new();
        self.pending.values().for_each(|it| *counts.entry(it.source).or_default() += 1);
        let most = counts.values().copied().max()?;
        self.pending.iter().find(|(_, it)| counts[&it.source] == most).map(|(&id, _)| (id, most))
    }

    fn count(&self, source: IpAddr) -> usize {
        self.pending.values().filter(|it| it.source == source).count()
    }

    /// Counts the loss of a pending connection, or else of a newcomer.
    fn push_out(&mut self, victim: Option<u64>, now: Instant) {
        victim.and_then(|id| self.pending.remove(&id)).into_iter().for_each(Pending::end);
        self.losses = Some((self.losses.map_or(0, |(count, _)| count) + 1, now));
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
            // A crowd whose members get in is only slow, and is better queued than turned away.
            let own = source(self.address.ip());
            if state.losses.is_some() && 2 * state.count(own) > state.pending.len() {
                state.losses = None;
            }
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
    async fn a_flooded_port_closes_the_floods_newcomers_and_lets_others_in_at_once() {
        let limits = Limits {
            connections: 9,
            pending: 1,
            login_time: 9 * LONG,
            grace: LONG,
            ..Limits::default()
        };
        let listener = listen(limits);
        let _pushed_out = connect(&listener).await;
        listener.port.make_room(Instant::now() + LONG).unwrap();
        let mut young = connect(&listener).await;
        assert!(listener.port.make_room(Instant::now()).is_some());
        assert!(!listener.port.admit(young.2.address.ip(), Instant::now()));
        assert!(is_open(&mut young).await);
        assert!(listener.port.admit([10; 4].into(), Instant::now()));
        assert!(!is_open(&mut young).await);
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

//! The peer port: checks each connection's certificate, hears its handshake, and hands it to whoever serves its traffic class.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio_stream::StreamExt;
use tokio_stream::wrappers::ReceiverStream;
use tonic::service::Routes;
use tonic::transport::Server;
use trefoil_auth::{Limits, Listener, Slot, Stream, Tls};
use trefoil_catalog::ClusterId;
use trefoil_cluster::QueryService;
use trefoil_log::Log;
use trefoil_model::Protocol;
use trefoil_wire::Service;

use super::call::{Call, Handlers, OneCall};
use super::connection::{self, Affiliation, Ends, Handshake, TrafficClass};
use super::packets::Inbox;
use super::peers::{Peers, Ping};
use crate::membership::discovery::Introduce;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CALLERS: usize = 8;
const BACKLOG: usize = 256;

/// Open from a node's first moment, because the founder of a cluster must hear that the other nodes
/// have none. Connections wait until the node is ready for them.
#[derive(Default)]
pub(crate) struct PeerListener {
    tls: Option<Arc<Tls>>,
    cluster: OnceLock<ClusterId>,
    disk: u128,
    /// Whether this node has an order to found a cluster.
    is_founding: bool,
    /// The addresses of members who came for this node before it had a cluster, or that its catalog lacks.
    callers: Mutex<BTreeSet<String>>,
    services: watch::Sender<Option<Arc<Services>>>,
}

/// Who serves each traffic class.
struct Services {
    peers: Arc<Peers>,
    calls: Arc<Handlers>,
    packets: Arc<Inbox>,
    engine: Arc<dyn QueryService>,
    panel_threads: Handle,
    stages: mpsc::Sender<Stream>,
}

impl PeerListener {
    /// Starts answering on `listener`, for a node that already belongs to `cluster` or to none.
    pub fn open(
        listener: std::net::TcpListener,
        tls: Option<Arc<Tls>>,
        disk: u128,
        cluster: Option<ClusterId>,
        is_founding: bool,
    ) -> io::Result<Arc<Self>> {
        let peer_listener = Arc::new(Self { tls, disk, is_founding, ..Self::default() });
        if let Some(cluster) = cluster {
            peer_listener.belong_to(cluster);
        }
        // Clients must not keep peers out.
        let limits = Limits { all_connections: usize::MAX, ..Limits::default() };
        tokio::spawn(peer_listener.clone().keep_accepting(Listener::new(listener, limits)?));
        Ok(peer_listener)
    }

    fn note_caller(&self, address: &str) {
        let mut callers = self.callers.lock();
        if callers.len() < MAX_CALLERS {
            callers.insert(address.into());
        }
    }

    pub fn callers(&self) -> Vec<String> {
        self.callers.lock().iter().cloned().collect()
    }

    pub fn belong_to(&self, cluster: ClusterId) {
        assert_eq!(*self.cluster.get_or_init(|| cluster), cluster);
    }

    /// Serves `calls` on this runtime, and the log and the engine on their own.
    pub fn serve(
        &self,
        peers: Arc<Peers>,
        log: Arc<Log>,
        calls: Arc<Handlers>,
        engine: Arc<dyn QueryService>,
        panel_threads: Handle,
    ) {
        peers.drive_analysts_on(engine.analysts_runtime());
        let stages = serve_on(engine.analysts_runtime(), engine.stage_routes());
        let packets = Arc::new(Inbox(log));
        let services = Services { peers, calls, packets, engine, panel_threads, stages };
        self.services.send_replace(Some(Arc::new(services)));
    }

    async fn keep_accepting(self: Arc<Self>, listener: Listener) {
        loop {
            let (socket, slot) = listener.accept().await;
            let (peer_listener, caller) = (self.clone(), slot.address);
            tokio::spawn(async move {
                let shaken = tokio::time::timeout(
                    HANDSHAKE_TIMEOUT,
                    peer_listener.shake_hands(socket, slot),
                )
                .await;
                // Other errors only mean that the caller has gone, as one does that probes the port.
                if let Ok(Err(error)) = shaken
                    && matches!(error.kind(), io::ErrorKind::Other | io::ErrorKind::InvalidData)
                {
                    peer_listener.note_refusal(caller, &error);
                }
            });
        }
    }

    fn note_refusal(&self, caller: SocketAddr, error: &io::Error) {
        match &*self.services.borrow() {
            Some(services) => {
                let why = format!("turned away from the peer port: {error}");
                services.engine.audit().failed_login(None, caller, Protocol::Peer, &why);
            }
            None => tracing::warn!("turned {caller} away from the peer port: {error}"),
        }
    }

    async fn shake_hands(&self, socket: TcpStream, slot: Slot) -> io::Result<()> {
        let mut stream = match &self.tls {
            Some(tls) => tls.accept(socket, Protocol::Peer).await?.0,
            None => socket.into(),
        };
        let (body, formats) = connection::hear_any(&mut stream).await?;
        let has_our_format = super::versions::check_peer(formats);
        let handshake = postcard::from_bytes(&body).map_err(io::Error::other);
        let may_only_introduce = has_our_format.is_err();
        if let Err(error) = has_our_format
            && !matches!(handshake, Ok(Handshake::Open { ends: None, .. }))
        {
            // A caller that asks for our cluster finds the same from our versions, and says so.
            connection::say(&mut stream, &()).await?;
            return Err(io::Error::other(error));
        }
        let handshake = handshake?;
        // Only strangers are limited.
        drop(slot);
        let Handshake::Open { cluster, traffic_class, ends } = handshake else {
            let (cluster, is_founding) = (self.cluster.get().copied(), self.is_founding);
            let affiliation = Affiliation { cluster, disk: self.disk, is_founding };
            return connection::say(&mut stream, &affiliation).await;
        };
        if self.cluster.get().is_none() {
            let Some(Ends { address, .. }) = &ends else { return Ok(()) };
            self.note_caller(address);
        }
        let mut ready = self.services.subscribe();
        let services = ready.wait_for(Option::is_some).await.map_err(io::Error::other)?.clone();
        let services = services.expect("it was waited for");
        if self.cluster.get() != Some(&cluster) {
            return Err(io::Error::other("it belongs to another cluster"));
        }
        if let Some(Ends { from, to, epoch, ref address, ref plan_libraries }) = ends {
            let agree =
                plan_libraries.as_deref().map_or(Ok(()), super::versions::check_plan_libraries);
            agree.map_err(io::Error::other)?;
            if (to, epoch) != (services.peers.me, services.peers.epoch()) {
                // It is looking for whoever had this address before, or one of us missed a recovery.
                return Ok(());
            }
            if services.peers.address_of(from.node).is_none() {
                self.note_caller(address);
            }
            services.peers.heard_from(from.node);
        }
        let (control, writes) = (Handle::current(), services.peers.runtime(TrafficClass::Leading));
        let (runtime, service): (_, Arc<dyn Service>) = match traffic_class {
            // A machine that has missed an upgrade must still learn that its cluster was replaced.
            _ if may_only_introduce => {
                (&control, Arc::new(OneCall(services.calls.clone(), Introduce::NAME)))
            }
            TrafficClass::Control
            | TrafficClass::Stamps
            | TrafficClass::Leading
            | TrafficClass::Bulk
            | TrafficClass::Echoes => (&control, services.calls.clone()),
            TrafficClass::Writes | TrafficClass::Uploads => (writes, services.calls.clone()),
            TrafficClass::Heartbeats | TrafficClass::Entries => (writes, services.packets.clone()),
            TrafficClass::Panels => (&services.panel_threads, services.engine.leaf_service()),
            TrafficClass::Analysts => {
                (services.engine.analysts_runtime(), services.engine.leaf_service())
            }
            TrafficClass::Stages => {
                stream.move_to(services.engine.analysts_runtime())?;
                return services
                    .stages
                    .send(stream)
                    .await
                    .map_err(|_| io::ErrorKind::BrokenPipe.into());
            }
        };
        stream.move_to(runtime)?;
        let runtime = runtime.clone();
        runtime.spawn(async move {
            let end = trefoil_wire::serve(stream.split().into(), service).await;
            tracing::debug!("a peer's connection for {traffic_class:?} has ended: {end}");
            if let Some(ends) = ends.as_ref().filter(|_| end.kind() != io::ErrorKind::TimedOut) {
                services.peers.note_farewell(ends.from.node);
            }
            // A process that dies closes its connections, and that is far sooner known than its silence.
            if let (TrafficClass::Heartbeats, Some(Ends { from: peer, .. })) = (traffic_class, ends)
                && !services.peers.is_suspect(peer.node)
                && services.peers.call(peer.node, &Ping).await.is_err()
            {
                services.packets.0.note_gone(peer);
            }
        });
        Ok(())
    }
}

/// Serves `routes` on `runtime`, to the connections sent to the returned channel.
fn serve_on(runtime: &Handle, routes: Routes) -> mpsc::Sender<Stream> {
    let (sender, connections) = mpsc::channel(BACKLOG);
    let incoming = ReceiverStream::new(connections).map(Ok::<_, io::Error>);
    let server = Server::builder()
        .initial_stream_window_size(connection::STREAM_WINDOW)
        .initial_connection_window_size(connection::CONNECTION_WINDOW)
        .max_frame_size(connection::FRAME_SIZE)
        // Cancelling is routine between peers, and must not be mistaken for an attack.
        .http2_max_pending_accept_reset_streams(Some(1 << 16))
        .http2_keepalive_interval(Some(Duration::from_secs(10)));
    runtime.spawn(server.serve_with_incoming(routes, incoming));
    sender
}

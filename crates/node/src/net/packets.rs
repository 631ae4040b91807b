//! Raft packets between nodes, as notes on connections of their own.
//!
//! The log's threads write them to the sockets themselves, and never wait. Raft repeats whatever
//! matters, so a packet that cannot be sent soon is dropped.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;
use trefoil_log::{Log, Transport};
use trefoil_model::NodeId;
use trefoil_wire::Service;

use super::connection::TrafficClass;
use super::peer::Peer;
use super::peers::Peers;

/// Sends packets. Each kind has its own connection to each peer, so heartbeats overtake entries.
pub(crate) struct Outbox {
    peers: Arc<Peers>,
    /// Spares the log's driver a lock that threads of a low priority take too.
    known: Mutex<HashMap<NodeId, Weak<Peer>>>,
}

impl Outbox {
    pub fn new(peers: Arc<Peers>) -> Arc<Self> {
        Arc::new(Self { peers, known: Mutex::default() })
    }

    fn peer(&self, node: NodeId) -> Option<Arc<Peer>> {
        let mut known = self.known.lock();
        let cached = known.get(&node).and_then(Weak::upgrade);
        cached.filter(|peer| !peer.is_forgotten.load(Relaxed)).or_else(|| {
            let peer = self.peers.peer(node).ok()?;
            known.insert(node, Arc::downgrade(&peer));
            Some(peer)
        })
    }
}

impl Transport for Outbox {
    fn send(&self, to: NodeId, kind: trefoil_log::Lane, pieces: &[Bytes]) {
        let Some(peer) = self.peer(to) else { return };
        let traffic_class = match kind {
            trefoil_log::Lane::Control => TrafficClass::Heartbeats,
            trefoil_log::Lane::Bulk => TrafficClass::Entries,
        };
        peer.is_used.store(true, Relaxed);
        peer.is_watched.store(true, Relaxed);
        self.peers.caller(&peer, traffic_class).tell(pieces);
    }
}

/// Hands packets to the log.
pub(super) struct Inbox(pub Arc<Log>);

impl Service for Inbox {
    fn answer(self: Arc<Self>, _: Bytes) -> BoxStream<'static, Bytes> {
        stream::empty().boxed()
    }

    fn take_note(&self, packet: Bytes) {
        self.0.receive(packet);
    }
}

//! Raft packets between nodes: length-prefixed frames on a lane of their own.
//!
//! Raft repeats whatever matters, so a packet that cannot be sent soon is dropped.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::io::{AsyncWriteExt, BufWriter};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_util::codec::LengthDelimitedCodec;
use trefoil_log::{Log, Transport};
use trefoil_model::NodeId;

use super::call::MAX_MESSAGE_BYTES;
use super::lane::{self, Lane};
use super::peers::Peers;

const REDIAL_AFTER: Duration = Duration::from_millis(50);

/// A packet, and its share of the bytes that may wait for one connection.
type Queued = (Bytes, OwnedSemaphorePermit);

/// Sends packets. Each kind has its own connection to each peer, so heartbeats overtake entries.
pub(crate) struct Outbox {
    peers: Arc<Peers>,
    runtime: Handle,
    queues: Mutex<HashMap<(NodeId, trefoil_log::Lane), Queue>>,
}

struct Queue {
    room: Arc<Semaphore>,
    packets: mpsc::UnboundedSender<Queued>,
}

impl Outbox {
    pub fn new(peers: Arc<Peers>) -> Arc<Self> {
        Arc::new(Self { peers, runtime: Handle::current(), queues: Mutex::default() })
    }
}

impl Transport for Outbox {
    fn send(&self, to: NodeId, kind: trefoil_log::Lane, packet: Bytes) {
        let mut queues = self.queues.lock();
        let queue = queues.entry((to, kind)).or_insert_with(|| {
            let (packets, waiting) = mpsc::unbounded_channel();
            self.runtime.spawn(keep_sending(self.peers.clone(), to, waiting));
            Queue { room: Arc::new(Semaphore::new(MAX_MESSAGE_BYTES)), packets }
        });
        let size = u32::try_from(packet.len()).unwrap_or(u32::MAX);
        if let Ok(share) = queue.room.clone().try_acquire_many_owned(size) {
            let _ = queue.packets.send((packet, share));
        }
    }
}

async fn keep_sending(peers: Arc<Peers>, to: NodeId, mut waiting: mpsc::UnboundedReceiver<Queued>) {
    while let Some(first) = waiting.recv().await {
        if let Err(error) = send_until_broken(&peers, to, first, &mut waiting).await {
            tracing::debug!("no log connection to node {to}: {error}");
            while waiting.try_recv().is_ok() {}
            tokio::time::sleep(REDIAL_AFTER).await;
        }
    }
}

async fn send_until_broken(
    peers: &Arc<Peers>,
    to: NodeId,
    first: Queued,
    waiting: &mut mpsc::UnboundedReceiver<Queued>,
) -> io::Result<()> {
    let peer = peers.peer(to).map_err(|failure| io::Error::other(failure.why))?;
    let mut suspicion = peer.suspect.subscribe();
    let stream = lane::dial(&peer.address, peers.greeting(&peer, Lane::Log)).await?;
    let sending = async {
        let mut stream = BufWriter::new(stream);
        let mut next = Some(first);
        while let Some((packet, _share)) = next.take() {
            stream.write_u32(packet.len() as u32).await?;
            stream.write_all(&packet).await?;
            if waiting.is_empty() {
                stream.flush().await?;
            }
            drop((packet, _share));
            next = waiting.recv().await;
        }
        Ok(())
    };
    // A connection that lived through a cut link may be stuck, so any news of the peer renews it.
    tokio::select! {
        outcome = sending => outcome,
        _ = suspicion.changed() => Ok(()),
    }
}

/// Hands a connection's packets to the log, until it ends.
pub(super) async fn receive(stream: TcpStream, log: Arc<Log>) {
    let mut frames =
        LengthDelimitedCodec::builder().max_frame_length(MAX_MESSAGE_BYTES).new_read(stream);
    while let Some(Ok(packet)) = frames.next().await {
        log.receive(packet.freeze());
    }
}

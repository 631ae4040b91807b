//! What the log needs of the network.

use bytes::Bytes;
use trefoil_model::NodeId;

/// Carries packets between nodes. It may lose, repeat, delay or reorder them, and never blocks.
///
/// Replication is quickest when the packets of one lane to one peer arrive in order.
pub trait Transport: Send + Sync + 'static {
    /// Sends a packet, which holds the messages of any number of groups. It must arrive with its pieces joined.
    fn send(&self, to: NodeId, lane: Lane, pieces: &[Bytes]);
}

/// The two kinds of packet. Given a connection each, a fence never waits behind an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Heartbeats, votes, acknowledgements and fences: small, and someone is waiting.
    Control,
    /// Entries: a packet holds up to 4 MiB, and one message of any size more.
    Bulk,
}

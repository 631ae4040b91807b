//! Opening a connection to a peer.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use hyper_util::rt::TokioIo;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tonic::transport::{Channel, Endpoint};
use trefoil_auth::{Stream, Tls};
use trefoil_catalog::ClusterId;
use trefoil_model::{MemberId, format};
use trefoil_wire::Caller;

use crate::net::versions;

/// The last byte is the version of everything that nodes send each other.
const MAGIC: [u8; 8] = *b"trefoil\x04";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// TCP waits a whole second before it repeats a handshake, so a second and a third are begun after this long.
const CONNECT_AGAIN_AFTER: [Duration; 2] = [Duration::from_millis(150), Duration::from_millis(400)];
/// A paused process still accepts connections, but answers no handshake.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const PROBE_AFTER: Duration = Duration::from_secs(1);

/// HTTP/2 windows: large enough that a batch of results needs no round trip for credit.
pub(crate) const STREAM_WINDOW: u32 = 4 << 20;
pub(crate) const CONNECTION_WINDOW: u32 = 1 << 30;
pub(crate) const FRAME_SIZE: u32 = 1 << 20;

/// What a connection carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum TrafficClass {
    /// Small calls that someone is waiting for: stamps, fences, pings.
    Control,
    /// The same, when it is the query threads that wait.
    Stamps,
    /// The same, when it is a partition's leader that waits, on the thread of writes.
    Leading,
    /// Small writes, which that thread serves.
    Writes,
    /// The same, when it is the intake thread that waits.
    Uploads,
    /// Large calls: large writes and checkpoints.
    Bulk,
    /// The log's small packets, one way.
    Heartbeats,
    /// The log's large ones.
    Entries,
    /// The leaves of panels, on the query threads.
    Panels,
    /// The leaves of analysts' queries, on their threads.
    Analysts,
    /// The stages of large queries, on those threads too. This alone is gRPC.
    Stages,
    /// The [echoes](super::echo) that test a link.
    Echoes,
}

impl TrafficClass {
    pub const COUNT: usize = Self::Echoes as usize + 1;

    /// Whether its replies may be rows or files, which [wait their turn](trefoil_wire::Inflow).
    pub fn has_long_replies(self) -> bool {
        matches!(self, Self::Bulk | Self::Panels | Self::Analysts)
    }

    /// Whether it carries plans to the callee's query engine. Any other class is read by one thread that is never busy for long.
    pub fn carries_plans(self) -> bool {
        matches!(self, Self::Panels | Self::Analysts | Self::Stages)
    }

    pub fn carries_packets(self) -> bool {
        matches!(self, Self::Heartbeats | Self::Entries)
    }
}

/// The first thing said on a connection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Handshake {
    /// Asks for the node's cluster, if it has one yet. The connection carries nothing else.
    WhichCluster,
    /// Opens a connection. A caller that goes by an address alone cannot say who the two ends are.
    Open { cluster: ClusterId, traffic_class: TrafficClass, ends: Option<Ends> },
}

/// The members that a connection is between.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ends {
    pub from: MemberId,
    /// The caller's peer address.
    pub address: String,
    pub to: MemberId,
    /// The id of the caller's epoch. No connection is opened between two epochs.
    pub epoch: u64,
    /// The caller's [`PLAN_LIBRARIES`](versions::PLAN_LIBRARIES), if the connection carries plans.
    pub plan_libraries: Option<String>,
}

/// The answer to [`Handshake::WhichCluster`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Affiliation {
    /// The id that its cluster was founded with.
    pub cluster: Option<ClusterId>,
    /// The id of its data directory, by which a node knows itself under any name.
    pub disk: u128,
    /// Whether it has an order to found a cluster.
    pub is_founding: bool,
}

/// Connects to a peer and sends the handshake. With `tls`, each first proves to the other that it is a node.
pub(crate) async fn dial(
    address: &str,
    tls: Option<&Arc<Tls>>,
    handshake: Handshake,
) -> io::Result<Stream> {
    let mut stream = connect(address, tls).await?;
    say(&mut stream, &handshake).await.map(|()| stream)
}

/// The same, with a handshake that every release takes for one of its own.
pub(crate) async fn dial_any_release(
    address: &str,
    tls: Option<&Arc<Tls>>,
    handshake: &Handshake,
) -> io::Result<Stream> {
    let mut stream = connect(address, tls).await?;
    say_since(format::OLDEST, &mut stream, handshake).await.map(|()| stream)
}

async fn connect(address: &str, tls: Option<&Arc<Tls>>) -> io::Result<Stream> {
    // The time-out is for connecting alone. Each attempt takes the name's latest addresses.
    super::names::resolve(address).await?;
    let attempt = || async { TcpStream::connect(&super::names::resolve(address).await?[..]).await };
    let connecting = first_to_end(attempt);
    let socket = tokio::time::timeout(CONNECT_TIMEOUT, connecting).await??;
    socket.set_nodelay(true)?;
    Ok(match tls {
        None => socket.into(),
        Some(tls) => {
            let stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, tls.connect(socket)).await?;
            stream.map_err(|error| io::Error::new(error.kind(), format!("TLS failed: {error}")))?
        }
    })
}

async fn first_to_end<F: Future>(connect: impl Fn() -> F) -> F::Output {
    let after = async |delay| {
        tokio::time::sleep(delay).await;
        connect().await
    };
    let [second, third] = CONNECT_AGAIN_AFTER;
    tokio::select! {
        biased;
        outcome = connect() => outcome,
        outcome = after(second) => outcome,
        outcome = after(third) => outcome,
    }
}

/// Calls over a connection. It dials when first used, and again after a failure.
pub(crate) fn caller(
    runtime: &Handle,
    address: &str,
    tls: Option<Arc<Tls>>,
    handshake: impl Fn() -> Handshake + Send + Sync + 'static,
) -> Caller {
    let address = address.to_owned();
    Caller::new(runtime.clone(), PROBE_AFTER, move || {
        let (address, tls, handshake) = (address.clone(), tls.clone(), handshake());
        async move { dial(&address, tls.as_ref(), handshake).await.map(|stream| stream.split().into()) }
    })
}

/// One that earlier releases answer too, for a call that is the same in their formats.
pub(crate) fn caller_of_any_release(
    runtime: &Handle,
    address: &str,
    tls: Option<Arc<Tls>>,
    handshake: Handshake,
) -> Caller {
    let address = address.to_owned();
    Caller::new(runtime.clone(), PROBE_AFTER, move || {
        let (address, tls, handshake) = (address.clone(), tls.clone(), handshake.clone());
        async move {
            dial_any_release(&address, tls.as_ref(), &handshake)
                .await
                .map(|stream| stream.split().into())
        }
    })
}

/// As [`caller`], for HTTP/2.
pub(crate) fn channel(
    address: &str,
    tls: Option<Arc<Tls>>,
    handshake: impl Fn() -> Handshake + Send + 'static,
) -> Channel {
    let address = address.to_owned();
    let connector = tower::service_fn(move |_| {
        let (address, tls, handshake) = (address.clone(), tls.clone(), handshake());
        async move { dial(&address, tls.as_ref(), handshake).await.map(TokioIo::new) }
    });
    Endpoint::from_static("http://peer")
        .initial_stream_window_size(STREAM_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .max_frame_size(FRAME_SIZE)
        .http2_keep_alive_interval(PROBE_AFTER)
        .keep_alive_timeout(4 * PROBE_AFTER)
        .connect_with_connector_lazy(connector)
}

/// Sends one short message, outside any connection. The versions that this node can speak go before it, in
/// two bytes whose place no release may change.
pub(crate) async fn say(stream: &mut Stream, message: &impl Serialize) -> io::Result<()> {
    say_since(versions::oldest_allowed(), stream, message).await
}

async fn say_since(oldest: u8, stream: &mut Stream, message: &impl Serialize) -> io::Result<()> {
    let body = postcard::to_stdvec(message).map_err(io::Error::other)?;
    let length = u16::try_from(body.len()).map_err(io::Error::other)?;
    let versions = [oldest, format::VERSION];
    stream.write_all(&[&MAGIC[..], &versions, &length.to_be_bytes(), &body].concat()).await?;
    stream.flush().await
}

/// Receives what [`say`] sent, and not a byte more.
pub(crate) async fn hear<T: serde::de::DeserializeOwned>(stream: &mut Stream) -> io::Result<T> {
    let (body, formats) = hear_any(stream).await?;
    versions::check_peer(formats).map_err(|why| io::Error::new(io::ErrorKind::Unsupported, why))?;
    postcard::from_bytes(&body).map_err(io::Error::other)
}

/// Receives its bytes, and the formats that its sender speaks.
pub(crate) async fn hear_any(stream: &mut Stream) -> io::Result<(Vec<u8>, RangeInclusive<u8>)> {
    let mut magic = [0; MAGIC.len()];
    stream.read_exact(&mut magic).await?;
    if magic != MAGIC {
        return Err(io::Error::other(
            "the other end is not a peer port of this version of Trefoil, or only one end uses TLS",
        ));
    }
    let theirs = stream.read_u8().await?..=stream.read_u8().await?;
    let mut body = vec![0; stream.read_u16().await?.into()];
    stream.read_exact(&mut body).await?;
    Ok((body, theirs))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures::FutureExt;
    use futures::future::{pending, ready};

    use super::*;

    #[tokio::test]
    async fn a_handshake_that_is_lost_is_not_waited_for() {
        for lost in 0..3 {
            let begun = AtomicUsize::new(0);
            let connect = || match begun.fetch_add(1, Relaxed) < lost {
                true => pending().left_future(),
                false => ready(()).right_future(),
            };
            tokio::time::timeout(Duration::from_secs(30), first_to_end(connect)).await.unwrap();
            assert_eq!(begun.into_inner(), lost + 1);
        }
    }
}

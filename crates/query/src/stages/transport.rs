//! HTTP/2 between a worker and its node, and the header that says where a call is to go.

use std::os::unix::net::UnixStream;

use hyper_util::rt::TokioIo;
use tonic::codegen::http::HeaderMap;
use tonic::service::Routes;
use tonic::transport::{Channel, Endpoint, Server};
use trefoil_model::{NodeId, Result};
use trefoil_scan::route::CancellationId;

pub(crate) const ADDRESS_HEADER: &str = "trefoil-stage";

/// A call may hold this much in each process that it passes through.
pub(crate) const STREAM_WINDOW: u32 = 1 << 20;
/// Calls that are not being read must not use up the window of those that are.
pub(crate) const CONNECTION_WINDOW: u32 = 1 << 30;

pub(crate) const FRAME_BYTES: u32 = 256 << 10;

/// Says in a call's headers which node and which query it is for.
pub(crate) fn set_address(headers: &mut HeaderMap, node: NodeId, id: CancellationId) {
    let address = format!("{node} {} {}", id.gateway, id.number);
    headers.insert(ADDRESS_HEADER, address.parse().expect("numbers make a valid header"));
}

pub(crate) fn address(headers: &HeaderMap) -> Option<(NodeId, CancellationId)> {
    let mut parts = headers.get(ADDRESS_HEADER)?.to_str().ok()?.split(' ');
    let mut node = || parts.next()?.parse().ok().map(NodeId);
    let (node, gateway) = (node()?, node()?);
    Some((node, CancellationId { gateway, number: parts.next()?.parse().ok()? }))
}

/// Serves one connection on the current runtime, until it is closed.
pub(crate) fn serve(socket: UnixStream, routes: Routes) -> Result<()> {
    let incoming =
        futures::stream::iter([std::io::Result::Ok(tokio::net::UnixStream::from_std(socket)?)]);
    let server = Server::builder()
        .initial_stream_window_size(STREAM_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .max_frame_size(FRAME_BYTES)
        // Cancelling is routine here, and must not be mistaken for an attack.
        .http2_max_pending_accept_reset_streams(Some(1 << 16));
    tokio::spawn(server.serve_with_incoming(routes, incoming));
    Ok(())
}

/// Calls over one connection, which the current runtime drives.
pub(crate) fn channel(socket: UnixStream) -> Channel {
    let mut socket = Some(socket);
    let connector = tower::service_fn(move |_| {
        let socket = socket.take().ok_or(std::io::ErrorKind::BrokenPipe);
        async move { tokio::net::UnixStream::from_std(socket?).map(TokioIo::new) }
    });
    Endpoint::from_static("http://worker")
        .initial_stream_window_size(STREAM_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .max_frame_size(FRAME_BYTES)
        .connect_with_connector_lazy(connector)
}

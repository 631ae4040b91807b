//! Gathers the frames of long replies, so that many leave in one write.
//!
//! Most clients take frames of 16 KiB, and `h2` writes and flushes each by itself. That is a system call, a packet and
//! a wake-up of the client for every 200 rows. So a flush that follows a full frame only has the connection's task run
//! again. `h2` flushes whenever it runs, and the first flush that follows no write sends what has been gathered.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tonic::transport::server::Connected;

const FULL_FRAME_BYTES: usize = 16 << 10;
const GATHERED_BYTES: usize = 256 << 10;

/// A connection of HTTP/2.
pub(super) struct Coalesced<T> {
    socket: T,
    gathered: BytesMut,
    /// Whether it has grown since the last flush.
    has_grown: bool,
}

impl<T: AsyncWrite + Unpin> Coalesced<T> {
    pub fn new(socket: T) -> Self {
        Self { socket, gathered: BytesMut::new(), has_grown: false }
    }

    fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.gathered.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(context, &self.gathered))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => self.gathered.advance(written),
            }
        }
        self.gathered = BytesMut::new();
        Poll::Ready(Ok(()))
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for Coalesced<T> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let bytes = slices.iter().map(|slice| slice.len()).sum();
        if self.gathered.len() + bytes > self.gathered.capacity() {
            ready!(self.poll_send(context))?;
        }
        if self.gathered.is_empty() {
            // What waits here for a slow client is in no share of the memory.
            if !(FULL_FRAME_BYTES..GATHERED_BYTES / 2).contains(&bytes)
                || trefoil_resources::is_short()
            {
                return Pin::new(&mut self.socket).poll_write_vectored(context, slices);
            }
            self.gathered.reserve(GATHERED_BYTES);
        }
        slices.iter().for_each(|slice| self.gathered.extend_from_slice(slice));
        self.has_grown = true;
        Poll::Ready(Ok(bytes))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if std::mem::take(&mut self.has_grown) {
            context.waker().wake_by_ref();
            return Poll::Ready(Ok(()));
        }
        ready!(self.poll_send(context))?;
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for Coalesced<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl<T: Connected> Connected for Coalesced<T> {
    type ConnectInfo = T::ConnectInfo;

    fn connect_info(&self) -> Self::ConnectInfo {
        self.socket.connect_info()
    }
}

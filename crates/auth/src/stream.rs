//! A connection, with or without TLS.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio_rustls::TlsStream;

use crate::tls::PeerCheck;

/// The receiving half of a [`Stream`].
pub type ReadHalf = Box<dyn AsyncRead + Send + Sync + Unpin>;
/// The sending half of a [`Stream`]. With TLS it holds bytes back until it is flushed.
pub type WriteHalf = Box<dyn AsyncWrite + Send + Sync + Unpin>;

/// A connection, with or without TLS.
pub struct Stream(Kind);

enum Kind {
    Plain(TcpStream),
    /// Between nodes, it lasts only as long as the other's certificate is trusted.
    Encrypted(Box<TlsStream<TcpStream>>, Option<PeerCheck>),
}

impl From<TcpStream> for Stream {
    fn from(socket: TcpStream) -> Self {
        Self(Kind::Plain(socket))
    }
}

impl Stream {
    pub(crate) fn encrypted(stream: TlsStream<TcpStream>, check: Option<PeerCheck>) -> Self {
        Self(Kind::Encrypted(Box::new(stream), check))
    }

    /// Sets whether closing the socket breaks the connection, instead of ending it in order.
    pub fn reset_on_close(&self, resets: bool) -> io::Result<()> {
        let socket = match &self.0 {
            Kind::Plain(socket) => socket,
            Kind::Encrypted(stream, _) => stream.get_ref().0,
        };
        Ok(rustix::net::sockopt::set_socket_linger(
            socket,
            resets.then_some(std::time::Duration::ZERO),
        )?)
    }

    /// Its two directions. Those of a plain connection go straight to the socket, and share no lock.
    pub fn split(self) -> (ReadHalf, WriteHalf) {
        if let Kind::Plain(socket) = self.0 {
            let (reader, writer) = socket.into_split();
            return (Box::new(reader), Box::new(writer));
        }
        let (reader, writer) = tokio::io::split(self);
        (Box::new(reader), Box::new(writer))
    }

    /// The socket beneath it.
    pub fn socket(&self) -> &TcpStream {
        match &self.0 {
            Kind::Plain(socket) => socket,
            Kind::Encrypted(stream, _) => stream.get_ref().0,
        }
    }

    /// Has the threads of another runtime wait for its socket from now on.
    pub fn move_to(&mut self, runtime: &Handle) -> io::Result<()> {
        let socket = match &mut self.0 {
            Kind::Plain(socket) => socket,
            Kind::Encrypted(stream, _) => stream.get_mut().0,
        };
        let _runtime = runtime.enter();
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }

    fn writer(self: Pin<&mut Self>) -> Pin<&mut (dyn AsyncWrite + Unpin)> {
        match &mut self.get_mut().0 {
            Kind::Plain(socket) => Pin::new(socket),
            Kind::Encrypted(stream, _) => Pin::new(&mut **stream),
        }
    }
}

/// Lets a gRPC server take it.
impl tonic::transport::server::Connected for Stream {
    type ConnectInfo = ();

    fn connect_info(&self) {}
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        match &mut self.get_mut().0 {
            Kind::Plain(socket) => Pin::new(socket).poll_read(context, buffer),
            Kind::Encrypted(stream, check) => {
                if let Some(check) = check {
                    check.keep_current(stream.get_ref().1)?;
                }
                Pin::new(stream).poll_read(context, buffer)
            }
        }
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.writer().poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.writer().poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.writer().poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.writer().poll_shutdown(context)
    }
}

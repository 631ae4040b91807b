//! The connections of HTTP and Flight SQL, each after its TLS handshake, in the form that their servers take.

use std::io::{self, IoSlice};
use std::os::fd::{AsRawFd, RawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep, sleep};
use tokio_util::task::AbortOnDropHandle;
use trefoil_auth::{Listener, Slot, Stream, Tls};
use trefoil_model::Protocol;

use crate::login::Logins;

/// The first byte of a TLS handshake.
const HANDSHAKE: u8 = 0x16;
const USE_HTTPS: &[u8] = b"HTTP/1.1 400 Bad Request\r\nconnection: close\r\n\
    content-length: 36\r\n\r\nThis port needs TLS: use https://.\r\n";

/// HTTP/2 buffers whatever its windows allow, so no more than this is read before a Flight login.
const STRANGERS_BYTES: usize = 64 << 10;
/// How often a connection that has sent that much is looked at again, and for how long.
const LOGIN_CHECK: Duration = Duration::from_millis(10);
const LOGIN_PATIENCE: Duration = Duration::from_secs(30);

/// The connection that a request came on.
#[derive(Clone)]
pub(crate) struct Origin(pub Arc<Slot>);

/// What a connection may yet send before it has logged in.
struct Allowance {
    bytes: usize,
    until: Instant,
    pause: Pin<Box<Sleep>>,
}

/// Whether a connection has an answer whose end is marked only by closing it, as in HTTP/1.0.
///
/// Such a connection is reset unless it is shut down after the last byte, also if the node is killed.
/// Otherwise a part of the answer would pass for the whole.
#[derive(Clone, Default)]
pub(crate) struct Unframed(Arc<AtomicBool>);

impl Unframed {
    /// Must come before the answer's first byte is written.
    pub fn note(&self) {
        self.0.store(true, Relaxed);
    }
}

/// The socket of an HTTP request, which is open for as long as the request's handler runs.
#[derive(Clone, Copy)]
pub(crate) struct Descriptor(pub RawFd);

/// Asks the kernel whether the client has closed its end, however much of what it sent is unread.
pub(crate) fn is_closed(socket: RawFd) -> bool {
    let ask = || {
        let (mut poll, mut events) = (mio::Poll::new()?, mio::Events::with_capacity(1));
        let socket = &mut mio::unix::SourceFd(&socket);
        poll.registry().register(socket, mio::Token(0), mio::Interest::READABLE)?;
        poll.poll(&mut events, Some(Duration::ZERO))?;
        io::Result::Ok(events.iter().any(mio::event::Event::is_read_closed))
    };
    ask().unwrap_or(false)
}

pub(crate) struct Connection {
    stream: Stream,
    pub origin: Origin,
    allowance: Option<Allowance>,
    pub unframed: Unframed,
}

impl Connection {
    pub fn descriptor(&self) -> Descriptor {
        Descriptor(self.stream.socket().as_raw_fd())
    }

    fn reset_if_unframed(&self, resets: bool) -> io::Result<()> {
        if self.unframed.0.load(Relaxed) { self.stream.reset_on_close(resets) } else { Ok(()) }
    }
}

pub(crate) struct Connections {
    ready: mpsc::Receiver<Connection>,
    _accepting: AbortOnDropHandle<()>,
}

/// Accepts connections. Each handshake has a task of its own, so that a slow one holds up no other.
pub(crate) fn connections(
    listener: Listener,
    logins: &Arc<Logins>,
    protocol: Protocol,
) -> Connections {
    let ((sender, ready), logins) = (mpsc::channel(64), logins.clone());
    let accepting = tokio::spawn(async move {
        loop {
            let (socket, slot) = listener.accept().await;
            let (sender, logins) = (sender.clone(), logins.clone());
            tokio::spawn(async move {
                // Such a client may connect long before its first request, and is no stranger meanwhile.
                if logins.needs_no_password(&slot) {
                    let _ = slot.log_in(false);
                }
                if let Ok(stream) = open(socket, logins.security.tls.as_ref(), protocol).await {
                    let allowance = (protocol == Protocol::Flight).then(Allowance::new);
                    let (origin, unframed) = (Origin(slot.into()), Unframed::default());
                    let _ = sender.send(Connection { stream, origin, allowance, unframed }).await;
                }
            });
        }
    });
    Connections { ready, _accepting: AbortOnDropHandle::new(accepting) }
}

async fn open(
    mut socket: TcpStream,
    tls: Option<&Arc<Tls>>,
    protocol: Protocol,
) -> io::Result<Stream> {
    let Some(tls) = tls else { return Ok(socket.into()) };
    if protocol == Protocol::Http && !begins_with_tls(&socket).await? {
        // Closing with the request unread would reset the connection, and lose the answer.
        let _ = socket.read(&mut vec![0; 8 << 10]).await?;
        socket.write_all(USE_HTTPS).await?;
        return Err(io::ErrorKind::InvalidData.into());
    }
    Ok(tls.accept(socket, protocol).await?.0)
}

/// Waits for a client's first byte, and leaves it unread.
pub(crate) async fn begins_with_tls(socket: &TcpStream) -> io::Result<bool> {
    let mut first = [0];
    socket.peek(&mut first).await?;
    Ok(first == [HANDSHAKE])
}

impl futures::Stream for Connections {
    type Item = Connection;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Connection>> {
        self.ready.poll_recv(context)
    }
}

impl tonic::transport::server::Connected for Connection {
    type ConnectInfo = Origin;

    fn connect_info(&self) -> Origin {
        self.origin.clone()
    }
}

impl Allowance {
    fn new() -> Self {
        let (until, pause) = (Instant::now() + LOGIN_PATIENCE, Box::pin(sleep(Duration::ZERO)));
        Self { bytes: STRANGERS_BYTES, until, pause }
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { stream, origin, allowance, .. } = &mut *self;
        loop {
            allowance.take_if(|_| origin.0.is_logged_in());
            let Some(Allowance { bytes, until, pause }) = allowance else {
                return Pin::new(stream).poll_read(context, buffer);
            };
            if *bytes > 0 {
                let room = buffer.remaining().min(*bytes);
                let mut part = ReadBuf::new(buffer.initialize_unfilled_to(room));
                ready!(Pin::new(stream).poll_read(context, &mut part))?;
                let read = part.filled().len();
                buffer.advance(read);
                *bytes -= read;
                return Poll::Ready(Ok(()));
            }
            ready!(pause.as_mut().poll(context));
            if Instant::now() > *until {
                return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
            }
            pause.as_mut().reset(Instant::now() + LOGIN_CHECK);
        }
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.reset_if_unframed(true)?;
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.reset_if_unframed(true)?;
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_shutdown(context))?;
        Poll::Ready(self.reset_if_unframed(false))
    }
}

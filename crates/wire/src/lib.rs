//! Many calls over one connection, for as few system calls and wake-ups as a call can have.
//!
//! A [`Caller`] sends a request, and [`serve`] answers it with a stream of replies. Both are plain
//! bytes. Waking a thread costs more than all the rest of a small call, so nothing here hands a
//! message to another task to be written: whoever has one writes it to the socket (`outlet`), and
//! replies that are ready together leave together. A small call is one write and one read each way.
//!
//! - Dropping a call's [`Replies`] drops the stream that produces them.
//! - A call's replies run only a window ahead of its reader, so a slow one holds up no other.
//! - Callers that share an [`Inflow`] have only so many bytes of long replies on their way (`grants`).
//! - A connection on which an answer is overdue is probed, and then given up (`pump`).
//!
//! The crate knows nothing of sockets. It takes any [`Pipe`], such as the halves of a TLS stream.

mod caller;
mod frame;
mod grants;
mod outlet;
mod pump;
mod server;

use std::pin::Pin;

pub use caller::{Broken, Caller, Replies};
pub use frame::MAX_MESSAGE_BYTES;
pub use grants::Inflow;
pub use server::{Answering, Replier, Service, serve};
use tokio::io::{AsyncRead, AsyncWrite};

/// The two directions of a connection.
pub struct Pipe {
    reader: Pin<Box<dyn AsyncRead + Send>>,
    writer: Pin<Box<dyn AsyncWrite + Send>>,
}

impl<R, W> From<(R, W)> for Pipe
where
    R: AsyncRead + Send + 'static,
    W: AsyncWrite + Send + 'static,
{
    fn from((reader, writer): (R, W)) -> Self {
        Self { reader: Box::pin(reader), writer: Box::pin(writer) }
    }
}

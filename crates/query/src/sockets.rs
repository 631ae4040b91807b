//! The socket pairs between a node and its worker.
//!
//! A worker's standard input is a socket, over which the node hands it the ends of others.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use tokio::runtime::Handle;
use trefoil_wire::{Caller, Pipe};

const MOST_AT_ONCE: usize = 3;
/// A socket pair says when its other end has gone, and a worker that is busy is not lost.
const NEVER_PROBED: Duration = Duration::from_secs(86_400);

/// One end of the two connections that carry a query's stages.
pub(crate) struct Connections {
    /// Calls to the worker.
    pub inward: UnixStream,
    /// Its calls to other nodes' workers.
    pub outward: UnixStream,
}

impl Connections {
    /// They fail to be made when the node is out of descriptors, so the client may try again.
    pub fn failure(error: io::Error) -> trefoil_model::Error {
        let message = format!("cannot connect to the process for the query: {error}");
        trefoil_model::ErrorKind::Overloaded.error(message)
    }

    pub fn try_clone(&self) -> io::Result<Self> {
        Ok(Self { inward: self.inward.try_clone()?, outward: self.outward.try_clone()? })
    }

    /// Ends both, whoever else holds them.
    pub fn close(&self) {
        let _ = (self.inward.shutdown(Shutdown::Both), self.outward.shutdown(Shutdown::Both));
    }
}

/// Makes `N` connections, sends one end of each to the worker under `label`, and returns the others.
pub(super) fn send<const N: usize>(control: impl AsFd, label: u64) -> io::Result<[UnixStream; N]> {
    let pairs = (0..N).map(|_| UnixStream::pair()).collect::<io::Result<Vec<_>>>()?;
    let (ours, theirs): (Vec<_>, Vec<_>) = pairs.into_iter().unzip();
    ours.iter().chain(&theirs).try_for_each(|end| end.set_nonblocking(true))?;
    let theirs: Vec<_> = theirs.iter().map(AsFd::as_fd).collect();
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_AT_ONCE))];
    let mut enclosed = SendAncillaryBuffer::new(&mut space);
    enclosed.push(SendAncillaryMessage::ScmRights(&theirs));
    sendmsg(control, &[IoSlice::new(&label.to_le_bytes())], &mut enclosed, SendFlags::empty())?;
    Ok(ours.try_into().expect("there are N of them"))
}

/// The connections that the node has sent under `label`. Earlier ones were for calls that the
/// worker gave up, and are closed.
pub(super) fn receive<const N: usize>(label: u64) -> io::Result<[UnixStream; N]> {
    loop {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_AT_ONCE))];
        let (mut enclosed, mut heard) = (RecvAncillaryBuffer::new(&mut space), [0; 8]);
        let buffers = &mut [IoSliceMut::new(&mut heard)];
        if recvmsg(io::stdin(), buffers, &mut enclosed, RecvFlags::empty())?.bytes == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let mut ends = Vec::new();
        for message in enclosed.drain() {
            if let RecvAncillaryMessage::ScmRights(descriptors) = message {
                ends.extend(descriptors.map(UnixStream::from));
            }
        }
        if u64::from_le_bytes(heard) == label {
            return ends.try_into().map_err(|_| io::Error::other("some sockets did not arrive"));
        }
    }
}

/// A connection that is driven by the current runtime.
pub(super) fn pipe(socket: UnixStream) -> io::Result<Pipe> {
    Ok(tokio::net::UnixStream::from_std(socket)?.into_split().into())
}

/// Calls over a connection that cannot be opened again.
pub(super) fn caller(runtime: &Handle, socket: UnixStream) -> Caller {
    let socket = Mutex::new(Some(socket));
    Caller::new(runtime.clone(), NEVER_PROBED, move || {
        let socket = socket.lock().take();
        async move { pipe(socket.ok_or(io::ErrorKind::BrokenPipe)?) }
    })
}

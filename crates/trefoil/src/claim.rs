//! Taking what only one process may have: a directory, or a port.
//!
//! The operating system gives both back when their holder dies, however it dies, so there is no
//! stale lock to clean up. Dying takes a moment, though, and a restart often follows `kill -9` at
//! once. So a claim waits briefly before it gives up.

use std::fs::{File, TryLockError};
use std::io;
use std::net::TcpListener;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::net::sockopt;

use crate::settings::{Ports, Service};

/// How long a process that has just been killed may take to let go.
const PATIENCE: Duration = Duration::from_secs(2);

/// Connections that may wait to be accepted. Every dashboard reconnects when a peer dies.
const BACKLOG: i32 = 4096;

/// A silent connection is probed this often, and closed when so many probes go unanswered.
const PROBE_EVERY: Duration = Duration::from_secs(15);
const PROBES: u32 = 4;

/// A directory that no other Trefoil process can claim until this is dropped.
pub struct Directory {
    locked: File,
}

impl Directory {
    /// Keeps the claim while `command` replaces this process, so that the node never seems to have
    /// stopped. It travels as standard output, which a node does not use.
    pub fn hand_over(&self, command: &mut Command) -> io::Result<()> {
        command.stdout(self.locked.try_clone()?);
        Ok(())
    }
}

/// The directory as it was [handed over](Directory::hand_over), or else newly opened.
fn open(path: &Path) -> io::Result<File> {
    let (opened, inherited) = (File::open(path)?, io::stdout().as_fd().try_clone_to_owned());
    let inode = |file: &File| file.metadata().ok().map(|it| (it.dev(), it.ino()));
    Ok(inherited.ok().map(File::from).filter(|it| inode(it) == inode(&opened)).unwrap_or(opened))
}

/// Creates the directory if need be and claims it, unless another process has.
pub async fn directory(path: &Path) -> Result<Option<Directory>> {
    let attempt = || {
        std::fs::create_dir_all(path)?;
        let directory = open(path)?;
        match directory.try_lock() {
            Ok(()) => Ok(Some(Directory { locked: directory })),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    };
    patiently(attempt).await.with_context(|| format!("cannot use {}", path.display()))
}

/// Closes a new data directory to other accounts. One that holds anything may be shared, so it is left as it is.
pub fn keep_private(path: &Path) -> io::Result<()> {
    use std::os::unix::fs::PermissionsExt;

    let mode = path.metadata()?.mode();
    if std::fs::read_dir(path)?.all(|entry| entry.is_ok_and(|it| it.file_name() == "lost+found")) {
        return std::fs::set_permissions(path, PermissionsExt::from_mode(mode & 0o7700));
    }
    match mode & 0o007 {
        0 => Ok(()),
        _ => Err(io::Error::other("it is open to them; close it with `chmod go-rwx`")),
    }
}

/// Closes all that this process makes from now on to other accounts. Its group is left, which backups may need.
pub fn keep_new_files_private() {
    use rustix::fs::Mode;
    use rustix::process::umask;

    umask(umask(Mode::RWXO) | Mode::RWXO);
}

/// Listens on a node's port for `service`.
pub async fn port(ports: Ports, service: Service) -> Result<TcpListener> {
    let address = ports.of(service);
    let attempt = || match TcpListener::bind(address) {
        Ok(listener) => {
            rustix::net::listen(&listener, BACKLOG)?;
            keep_alive(&listener)?;
            listener.set_nonblocking(true)?;
            Ok(Some(listener))
        }
        Err(error) if error.kind() == io::ErrorKind::AddrInUse => Ok(None),
        Err(error) => Err(error),
    };
    let cannot = || format!("cannot listen for {} on {address}", service.name());
    match patiently(attempt).await.with_context(cannot)? {
        Some(listener) => Ok(listener),
        None => bail!(
            "{}: port {} is already in use. Stop what is using it, or choose another --base-port",
            cannot(),
            address.port()
        ),
    }
}

/// A caller that loses its power closes nothing, and would keep its place and its memory here for
/// ever. Connections inherit this from their listener.
fn keep_alive(listener: &TcpListener) -> io::Result<()> {
    sockopt::set_socket_keepalive(listener, true)?;
    sockopt::set_tcp_keepidle(listener, PROBE_EVERY)?;
    sockopt::set_tcp_keepintvl(listener, PROBE_EVERY)?;
    Ok(sockopt::set_tcp_keepcnt(listener, PROBES)?)
}

async fn patiently<T>(attempt: impl Fn() -> io::Result<Option<T>>) -> io::Result<Option<T>> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt()? {
            None if Instant::now() < deadline => tokio::time::sleep(PATIENCE / 100).await,
            outcome => return Ok(outcome),
        }
    }
}

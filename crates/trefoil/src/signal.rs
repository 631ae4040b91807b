//! Hearing that the process has been asked to stop, and being stopped by no other signal of its own making.

use std::time::Duration;

use anyhow::Result;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// SIGINT and SIGTERM, which from its creation on no longer end the process by themselves.
pub struct StopRequests {
    interrupt: Signal,
    terminate: Signal,
}

impl StopRequests {
    /// Starts listening.
    pub fn listen() -> Result<Self> {
        Ok(Self {
            interrupt: signal(SignalKind::interrupt())?,
            terminate: signal(SignalKind::terminate())?,
        })
    }

    /// Waits for one, and names it.
    pub async fn next(&mut self) -> &'static str {
        tokio::select! {
            _ = self.interrupt.recv() => "SIGINT",
            _ = self.terminate.recv() => "SIGTERM",
        }
    }

    /// Lets the signals end the process by themselves again, and says whether one came before that.
    #[allow(unsafe_code)]
    pub async fn stop_listening(mut self) -> bool {
        for signal in [libc::SIGINT, libc::SIGTERM] {
            // SAFETY: the default action runs no code of ours.
            unsafe { libc::signal(signal, libc::SIG_DFL) };
        }
        // The runtime hands out what has come each time that it looks at its timers.
        tokio::time::timeout(Duration::from_millis(1), self.next()).await.is_ok()
    }
}

/// Keeps SIGPIPE from this thread, and from all that it starts afterwards.
///
/// Rust ignores that signal, but `Command::exec` gives it back its default action some time before the kernel
/// ends the other threads. If one of them wrote to a broken connection meanwhile, the process would die.
#[allow(unsafe_code)]
pub fn block_broken_pipes() -> Result<()> {
    // SAFETY: the set is plain data, which outlives the calls. The old mask need not be asked for.
    let error = unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigemptyset(&mut signals);
        libc::sigaddset(&mut signals, libc::SIGPIPE);
        libc::pthread_sigmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut())
    };
    if error == 0 { Ok(()) } else { Err(std::io::Error::from_raw_os_error(error).into()) }
}

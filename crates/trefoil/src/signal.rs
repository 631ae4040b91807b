//! Hearing that the process has been asked to stop, and being stopped by no other signal of its own making.

use std::time::Duration;

use anyhow::Result;
use tokio::signal::unix::{Signal, SignalKind, signal};

const STOPS: [libc::c_int; 2] = [libc::SIGINT, libc::SIGTERM];

/// SIGINT and SIGTERM, which from its creation on no longer end the process by themselves.
pub struct StopRequests {
    interrupt: Signal,
    terminate: Signal,
}

impl StopRequests {
    /// Starts listening.
    pub fn listen() -> Result<Self> {
        let requests = Self {
            interrupt: signal(SignalKind::interrupt())?,
            terminate: signal(SignalKind::terminate())?,
        };
        mask(libc::SIG_UNBLOCK, &STOPS).map(|()| requests)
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
        extern "C" fn exit(_: libc::c_int) {
            // SAFETY: a signal's handler may call this.
            unsafe { libc::_exit(0) }
        }
        // The kernel drops a signal for which process 1 has no handler. One that is blocked waits, even across `exec`.
        let is_blocked = std::process::id() == 1 && mask(libc::SIG_BLOCK, &STOPS).is_ok();
        let action =
            if is_blocked { exit as *const () as libc::sighandler_t } else { libc::SIG_DFL };
        for signal in STOPS {
            // SAFETY: either action only ends the process.
            unsafe { libc::signal(signal, action) };
        }
        // The runtime hands out what has come each time that it looks at its timers.
        tokio::time::timeout(Duration::from_millis(1), self.next()).await.is_ok()
    }
}

/// Keeps SIGPIPE from this thread, and from all that it starts afterwards.
///
/// Rust ignores that signal, but `Command::exec` gives it back its default action some time before the kernel
/// ends the other threads. If one of them wrote to a broken connection meanwhile, the process would die.
pub fn block_broken_pipes() -> Result<()> {
    mask(libc::SIG_BLOCK, &[libc::SIGPIPE])
}

#[allow(unsafe_code)]
fn mask(how: libc::c_int, numbers: &[libc::c_int]) -> Result<()> {
    // SAFETY: the set is plain data, which outlives the calls. The old mask need not be asked for.
    let error = unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigemptyset(&mut signals);
        numbers.iter().for_each(|&number| _ = libc::sigaddset(&mut signals, number));
        libc::pthread_sigmask(how, &signals, std::ptr::null_mut())
    };
    if error == 0 { Ok(()) } else { Err(std::io::Error::from_raw_os_error(error).into()) }
}

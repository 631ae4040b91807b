//! Limits on a process's memory that hold however busy the host is.
//!
//! A thread that polls may get no core while the process grows. But touching memory takes processor time, so a
//! timer of that time interrupts the very thread that is growing, which then looks for itself.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::ptr::{null, null_mut};
use std::sync::OnceLock;

use rustix::process::{Pid, PidfdFlags, pidfd_open};

use crate::page_bytes;

/// Of all threads' processor time together.
const LOOK_EVERY: libc::timeval = libc::timeval { tv_sec: 0, tv_usec: 5000 };

struct Ceiling {
    statm: File,
    pages: u64,
    last_words: &'static str,
}

static CEILING: OnceLock<Ceiling> = OnceLock::new();

/// Has this process print `last_words` and exit once it holds more than so many `bytes` that no file backs.
pub fn exit_above(bytes: u64, last_words: &'static str) -> io::Result<()> {
    let statm = File::open("/proc/self/statm")?;
    CEILING.get_or_init(|| Ceiling { statm, pages: bytes / page_bytes(), last_words });
    let check = |code| if code == 0 { Ok(()) } else { Err(io::Error::last_os_error()) };
    // SAFETY: each pointer is null or to a whole value, zeros are a valid `sigaction`, and `look` is safe in a handler.
    unsafe {
        // Rust reports an overflow of the stack on the stack for signals, which has no room for a second handler.
        let mut overflow: libc::sigaction = std::mem::zeroed();
        check(libc::sigaction(libc::SIGSEGV, null(), &raw mut overflow))?;
        check(libc::sigaddset(&raw mut overflow.sa_mask, libc::SIGPROF))?;
        check(libc::sigaction(libc::SIGSEGV, &raw const overflow, null_mut()))?;

        let mut tick: libc::sigaction = std::mem::zeroed();
        tick.sa_sigaction = look as extern "C" fn(libc::c_int) as libc::sighandler_t;
        tick.sa_flags = libc::SA_RESTART | libc::SA_ONSTACK;
        check(libc::sigaction(libc::SIGPROF, &raw const tick, null_mut()))?;
        let timer = libc::itimerval { it_interval: LOOK_EVERY, it_value: LOOK_EVERY };
        check(libc::setitimer(libc::ITIMER_PROF, &raw const timer, null_mut()))
    }
}

/// A signal's handler, so it must neither allocate nor take a lock.
extern "C" fn look(_signal: libc::c_int) {
    if let Some(Ceiling { statm, pages, last_words }) = CEILING.get()
        && private_pages(statm) > Some(*pages)
    {
        // SAFETY: the pointer is to as many bytes as is said beside it.
        unsafe {
            libc::write(libc::STDERR_FILENO, last_words.as_ptr().cast(), last_words.len());
            libc::_exit(1);
        }
    }
}

fn private_pages(statm: &File) -> Option<u64> {
    let mut text = [0; 64];
    let length = rustix::io::pread(statm, &mut text, 0).ok()?;
    crate::machine::anonymous_pages(str::from_utf8(&text[..length]).ok()?)
}

/// Frees the memory of a process that has been killed, which otherwise stays until each of its threads has had a
/// core. Kernels before 5.15 refuse.
pub fn free_memory_of_killed(process: u32) -> io::Result<()> {
    let process = Pid::from_raw(process as i32).ok_or(io::ErrorKind::InvalidInput)?;
    let process = pidfd_open(process, PidfdFlags::empty())?;
    // SAFETY: this takes no pointer, and the kernel refuses it for any process that is not dying.
    match unsafe { libc::syscall(libc::SYS_process_mrelease, process.as_raw_fd(), 0) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

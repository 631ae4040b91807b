//! A socket's low-water mark: the bytes that must have come before it wakes its reader.

use std::os::fd::RawFd;

/// A raised mark. When it is dropped, whatever has come wakes the reader.
pub(super) struct LowWater(RawFd);

impl LowWater {
    /// The socket must stay open for as long as this lives.
    pub fn raise(socket: RawFd, bytes: libc::c_int) -> Self {
        set(socket, bytes);
        Self(socket)
    }
}

impl Drop for LowWater {
    fn drop(&mut self) {
        set(self.0, 1);
    }
}

#[allow(unsafe_code)]
fn set(socket: RawFd, bytes: libc::c_int) {
    // Only Linux is known to wake the reader when the mark is lowered.
    if cfg!(target_os = "linux") {
        let (value, size) = ((&raw const bytes).cast(), size_of_val(&bytes) as libc::socklen_t);
        // SAFETY: the call only reads `size` bytes at `value`.
        unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, size) };
    }
}

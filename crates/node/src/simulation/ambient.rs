//! The clocks and the entropy that code takes from its surroundings, replaced for one thread.
//!
//! The test program defines the two C functions through which both come, and the linker prefers them
//! to the C library's. So `Instant`, `SystemTime`, tokio's timers, the choices of `select!`, the order
//! of a `HashMap` and `rand` all follow the seed, and the node's code needs no discipline to be
//! deterministic. On any other thread the functions ask the kernel.

#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::time::Duration;

use libc::{c_int, c_uint, c_void, clockid_t, timespec};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use trefoil_model::Stamp;

/// What a good wall clock says when a simulation begins: 1 January 2030.
const BEGINNING: Duration = Duration::from_secs(1_893_456_000);

thread_local! {
    static ELAPSED: Cell<Option<Duration>> = const { Cell::new(None) };
    static SKEW_MILLIS: Cell<i64> = const { Cell::new(0) };
    static ENTROPY: RefCell<Option<SmallRng>> = const { RefCell::new(None) };
}

/// Must come first on its thread, since `std` and `rand` draw their keys once.
pub fn take_over(seed: u64) {
    ELAPSED.set(Some(Duration::ZERO));
    ENTROPY.set(Some(SmallRng::seed_from_u64(seed)));
}

/// The simulated time so far.
pub fn elapsed() -> Duration {
    ELAPSED.get().expect("this thread runs a simulation")
}

pub fn advance(by: Duration) {
    ELAPSED.set(Some(elapsed() + by));
}

/// What a good wall clock says.
pub fn true_time() -> Stamp {
    Stamp(0).plus(BEGINNING + elapsed())
}

/// Sets how wrong the wall clock is.
pub fn skew(millis: i64) {
    SKEW_MILLIS.set(millis);
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, reading: *mut timespec) -> c_int {
    if ELAPSED.get().is_none() {
        // SAFETY: the system call has this function's contract.
        return unsafe { libc::syscall(libc::SYS_clock_gettime, clock, reading) } as c_int;
    }
    // No two readings are equal, so instants say which of any two events came first.
    advance(Duration::from_nanos(1));
    let skew = if clock == libc::CLOCK_REALTIME { SKEW_MILLIS.get() } else { 0 };
    let now = BEGINNING + elapsed();
    let by = Duration::from_millis(skew.unsigned_abs());
    let now = if skew < 0 { now - by } else { now + by };
    let now = timespec { tv_sec: now.as_secs() as _, tv_nsec: now.subsec_nanos().into() };
    // SAFETY: the caller passes room for one reading.
    unsafe { reading.write(now) };
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut c_void, length: usize, flags: c_uint) -> isize {
    ENTROPY.with_borrow_mut(|entropy| {
        let Some(entropy) = entropy else {
            // SAFETY: the system call has this function's contract.
            return unsafe { libc::syscall(libc::SYS_getrandom, buffer, length, flags) } as isize;
        };
        for at in 0..length {
            // SAFETY: the caller passes room for `length` bytes.
            unsafe { buffer.cast::<u8>().add(at).write(entropy.next_u32() as u8) };
        }
        length as isize
    })
}

//! Notices a parser that believes a length, and asks for that much memory. Also counts what each thread holds.
//!
//! This is the allocator of every test binary that uses the crate. It only passes each call on.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::backtrace::Backtrace;
use std::cell::{Cell, RefCell};

/// Twice the longest message that a client may send. No input here is over some kilobytes.
const MAX_BYTES: usize = 128 << 20;
/// More than this is refused, which ends the process, so that a finding cannot take the machine down.
const REFUSED_BYTES: usize = 1 << 32;

thread_local! {
    /// What this thread has allocated and not freed, and the most that this has been.
    static HELD: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
    static IS_WATCHED: Cell<bool> = const { Cell::new(false) };
    static FINDING: RefCell<Option<(String, String)>> = const { RefCell::new(None) };
}

struct Watchful;

#[global_allocator]
static ALLOCATOR: Watchful = Watchful;

/// Runs `work`, and says where it asked for too much, if it did.
pub(crate) fn watch<T>(work: impl FnOnce() -> T) -> (T, Option<(String, String)>) {
    IS_WATCHED.set(true);
    let outcome = work();
    IS_WATCHED.set(false);
    (outcome, FINDING.take())
}

/// The most bytes that `work` holds at once, on this thread.
pub fn peak_of(work: impl FnOnce()) -> usize {
    HELD.set((0, 0));
    work();
    HELD.get().1 as usize
}

fn allows(bytes: usize) -> bool {
    if bytes <= MAX_BYTES || !IS_WATCHED.replace(false) {
        return true;
    }
    let trace = Backtrace::force_capture().to_string();
    let ours = trace.lines().filter_map(|line| line.split_once(": ")).map(|(_, function)| function);
    let ours =
        ours.filter(|function| function.contains("trefoil_") && !function.contains("trefoil_fuzz"));
    let (place, message) =
        (ours.take(2).collect::<Vec<_>>().join(" < "), format!("{bytes} bytes at once"));
    if bytes > REFUSED_BYTES {
        eprintln!("{place}: {message}");
    }
    FINDING.set(Some((place, message)));
    bytes <= REFUSED_BYTES
}

fn count(bytes: isize) {
    let (held, most) = HELD.get();
    let held = held.saturating_add(bytes);
    HELD.set((held, most.max(held)));
}

// SAFETY: each call either goes to `System` unchanged, or fails with a null pointer, as any call may.
unsafe impl GlobalAlloc for Watchful {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        if allows(layout.size()) { unsafe { System.alloc(layout) } } else { std::ptr::null_mut() }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        if allows(layout.size()) {
            unsafe { System.alloc_zeroed(layout) }
        } else {
            std::ptr::null_mut()
        }
    }

    unsafe fn realloc(&self, old: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        count(bytes as isize - layout.size() as isize);
        if allows(bytes) {
            unsafe { System.realloc(old, layout, bytes) }
        } else {
            std::ptr::null_mut()
        }
    }

    unsafe fn dealloc(&self, old: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        unsafe { System.dealloc(old, layout) }
    }
}

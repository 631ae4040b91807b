//! The program's allocator: mimalloc, except for very large buffers, behind each thread's [`recent`] blocks.
//!
//! mimalloc grows a buffer by copying it, and keeps what is freed for a while. The buffers through which a large
//! write passes would then be in memory twice or more. The C library maps each of these by itself, grows it
//! without a copy, and gives it back at once.

pub mod recent;

use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::c_long;

use libmimalloc_sys::{mi_collect, mi_option_get, mi_option_set, mi_option_t};
use mimalloc::MiMalloc;
use recent::Class;

/// glibc maps a buffer of this size by itself, however it has tuned itself since the start.
const LARGE_BYTES: usize = 32 << 20;

/// The bindings have no name for this option.
const PURGE_DELAY: mi_option_t = 15;

pub struct Allocator;

fn is_large(bytes: usize) -> bool {
    bytes >= LARGE_BYTES
}

// SAFETY: a buffer's layout says which allocator has it, and callers must give that layout back with the buffer.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match Class::of(layout) {
            Some(class) => recent::take(class),
            None if is_large(layout.size()) => unsafe { System.alloc(layout) },
            None => unsafe { MiMalloc.alloc(layout) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match Class::of(layout).map(recent::take) {
            Some(buffer) => {
                if !buffer.is_null() {
                    unsafe { buffer.write_bytes(0, layout.size()) };
                }
                buffer
            }
            None if is_large(layout.size()) => unsafe { System.alloc_zeroed(layout) },
            None => unsafe { MiMalloc.alloc_zeroed(layout) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, buffer: *mut u8, layout: Layout) {
        match Class::of(layout) {
            Some(class) => unsafe { recent::give_back(buffer, class) },
            None if is_large(layout.size()) => unsafe { System.dealloc(buffer, layout) },
            None => unsafe { MiMalloc.dealloc(buffer, layout) },
        }
    }

    #[inline]
    unsafe fn realloc(&self, buffer: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        let new = unsafe { Layout::from_size_align_unchecked(bytes, layout.align()) };
        match [layout, new].map(|it| (Class::of(it), is_large(it.size()))) {
            [(Some(from), _), (Some(to), _)] if from == to => buffer,
            [(None, true), (None, true)] => unsafe { System.realloc(buffer, layout, bytes) },
            [(None, false), (None, false)] => unsafe { MiMalloc.realloc(buffer, layout, bytes) },
            _ => unsafe {
                let moved = self.alloc(new);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(buffer, layout.size().min(bytes));
                    self.dealloc(buffer, layout);
                }
                moved
            },
        }
    }
}

/// Gives back now the free memory that would otherwise be kept for a while.
#[allow(unsafe_code)]
pub fn purge() {
    // SAFETY: it takes no pointer, and may be called on any thread at any time.
    unsafe { mi_collect(true) }
}

/// For how many milliseconds free memory is kept.
#[allow(unsafe_code)]
fn purge_delay() -> c_long {
    // SAFETY: it reads a number.
    unsafe { mi_option_get(PURGE_DELAY) }
}

/// Only one thread may call this.
#[allow(unsafe_code)]
pub fn set_purge_delay(milliseconds: c_long) {
    if milliseconds != purge_delay() {
        // Without a delay, it no longer looks for what was freed before.
        purge();
        // SAFETY: it stores one aligned word, which other threads read anew whenever they free a page.
        unsafe { mi_option_set(PURGE_DELAY, milliseconds) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delay_is_the_option_whose_default_is_a_second() {
        assert_eq!(purge_delay(), 1000);
    }

    #[test]
    fn a_buffer_keeps_its_bytes_as_it_passes_between_the_allocators() {
        let mut buffer = vec![7u8; 1000];
        for bytes in [LARGE_BYTES - 1, LARGE_BYTES, 2 * LARGE_BYTES, LARGE_BYTES, 1000] {
            buffer.reserve_exact(bytes - buffer.len());
            buffer.shrink_to(bytes);
            assert_eq!((buffer.capacity(), &buffer[..]), (bytes, &[7; 1000][..]));
        }
    }
}

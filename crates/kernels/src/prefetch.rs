//! Asking for memory before it is needed, so that many misses of the processor's cache overlap.

use std::ops::Range;

const LINE_BYTES: usize = 64;

/// Begins to load some items.
#[inline]
pub fn prefetch<T>(items: &[T]) {
    let Range { start, end } = items.as_ptr_range();
    for address in (start.addr() & !(LINE_BYTES - 1)..end.addr()).step_by(LINE_BYTES) {
        prefetch_line(start.with_addr(address).cast());
    }
}

/// The same for one small item.
#[inline]
pub fn prefetch_one<T>(item: &T) {
    prefetch_line(std::ptr::from_ref(item).cast());
}

#[inline(always)]
fn prefetch_line(_line: *const i8) {
    // SAFETY: every x86-64 processor has the instruction, which neither reads nor faults.
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code)]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(_line);
    }
}

//! Asking for memory before it is needed, so that many misses of the processor's cache overlap.

use std::ops::Range;

const LINE_BYTES: usize = 64;

/// Begins to load some items.
#[inline]
pub fn prefetch<T>(items: &[T]) {
    let Range { start, end } = items.as_ptr_range();
    for address in (start.addr() & !(LINE_BYTES - 1)..end.addr()).step_by(LINE_BYTES) {
        let _line = start.with_addr(address).cast::<i8>();
        // SAFETY: every x86-64 processor has the instruction, which neither reads nor faults.
        #[cfg(target_arch = "x86_64")]
        #[allow(unsafe_code)]
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(_line);
        }
    }
}

/// Loads some `columns` of some `rows` of a matrix that is so wide. A processor drops most of a long burst of mere
/// requests, so this reads an item of each line.
#[inline]
pub fn load_each<T: Copy>(all: &[T], width: usize, rows: Range<usize>, columns: Range<usize>) {
    let load = |items: &[T]| {
        for &item in items.iter().step_by(LINE_BYTES.div_ceil(size_of::<T>())) {
            std::hint::black_box(item);
        }
    };
    let all = &all[rows.start * width..rows.end * width];
    match (width - columns.len()) * size_of::<T>() < LINE_BYTES {
        true => load(all),
        false => all.chunks(width).for_each(|row| load(&row[columns.clone()])),
    }
}

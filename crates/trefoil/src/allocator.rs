//! The program's allocator: jemalloc, except for very large buffers.
//!
//! A node has hundreds of threads, and each makes things that outlive its task: cached tiles, buffered rows. So they
//! share a few arenas, where one thread's holes are filled by the next (journal/one-heap-for-many-threads.md).
//!
//! jemalloc mostly grows a buffer by copying it, so those through which a large write passes would be in memory twice.
//! The C library maps each of these by itself, grows it without a copy, and gives it back at once.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::collections::BTreeMap;
use std::ffi::CString;
use std::ptr::null_mut;
use std::sync::Mutex;

use tikv_jemalloc_sys::mallctl;
use tikv_jemallocator::Jemalloc;

/// glibc maps a buffer of this size by itself, however it has tuned itself since the start.
const LARGE_BYTES: usize = 32 << 20;
/// A buffer of up to this size is resized by a copy.
const COPIED_BYTES: usize = 16 << 10;
/// Stands for every arena in a control's name.
const ALL_ARENAS: u32 = 4096;
/// Threads of a lower priority get an arena for each so many cores.
const CORES_PER_ARENA: usize = 16;

/// Each thread keeps a few of the blocks that it has freed, and takes the warmest first. With an `oversize_threshold`,
/// free space would be unmapped as soon as 8 MiB of it lay together.
macro_rules! options {
    ($more:literal) => {
        concat!(
            "narenas:4,dirty_decay_ms:1000,cache_oblivious:false,oversize_threshold:0,\
            tcache_max:262144,tcache_gc_incr_bytes:4194304,\
            tcache_ncached_max:1-128:512|129-1024:96|1025-4096:16|4097-16384:8|16385-65536:4|65537-262144:2",
            $more,
            "\0"
        )
    };
}

/// jemalloc reads this as it starts. It always asks for huge pages, and [`use_huge_pages`] says whether it gets them.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 = &match cfg!(target_os = "linux") {
    true => options!(",thp:always,metadata_thp:auto"),
    false => options!(""),
}
.as_bytes()[0];

pub struct Allocator;

fn is_large(bytes: usize) -> bool {
    bytes >= LARGE_BYTES
}

// SAFETY: a buffer's layout says which allocator has it, and callers must give that layout back with the buffer.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe {
            if is_large(layout.size()) { System.alloc(layout) } else { Jemalloc.alloc(layout) }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe {
            if is_large(layout.size()) {
                System.alloc_zeroed(layout)
            } else {
                Jemalloc.alloc_zeroed(layout)
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, buffer: *mut u8, layout: Layout) {
        unsafe {
            if is_large(layout.size()) {
                System.dealloc(buffer, layout)
            } else {
                Jemalloc.dealloc(buffer, layout)
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, buffer: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        match (is_large(layout.size()), is_large(bytes)) {
            (true, true) => unsafe { System.realloc(buffer, layout, bytes) },
            // jemalloc would first look up the block's size, in memory that is seldom near the processor.
            (false, false) if layout.size() > COPIED_BYTES => unsafe {
                Jemalloc.realloc(buffer, layout, bytes)
            },
            _ => unsafe {
                let moved = self.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(buffer, layout.size().min(bytes));
                    self.dealloc(buffer, layout);
                }
                moved
            },
        }
    }
}

/// The types of the controls that are used here. None is a pointer, and any bits are a value.
trait Plain: Copy + Default {}
impl Plain for () {}
impl Plain for u32 {}
impl Plain for u64 {}
impl Plain for isize {}

/// Runs one of jemalloc's controls, perhaps with a new value, and gives the old one.
fn control<T: Plain>(name: &str, mut new: Option<T>) -> Option<T> {
    let (name, mut old, mut bytes) = (CString::new(name).ok()?, T::default(), size_of::<T>());
    let (new, new_bytes) = new.as_mut().map_or((null_mut(), 0), |it| (&raw mut *it, bytes));
    let (to, room) =
        if bytes == 0 { (null_mut(), null_mut()) } else { (&raw mut old, &raw mut bytes) };
    // SAFETY: each pointer is null, or to as many bytes as is said beside it. jemalloc refuses a wrong size.
    (unsafe { mallctl(name.as_ptr(), to.cast(), room, new.cast(), new_bytes) } == 0).then_some(old)
}

/// Moves this thread to an arena that only threads of its niceness use. One that loses its core while it holds an
/// arena's lock may wait long for another, and must not keep the log waiting too.
pub fn set_apart(niceness: i32) {
    static ARENAS: Mutex<BTreeMap<i32, Vec<u32>>> = Mutex::new(BTreeMap::new());
    let Ok(mut all) = ARENAS.lock() else { return };
    let arenas = all.entry(niceness).or_insert_with(|| {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        (0..cores.div_ceil(CORES_PER_ARENA))
            .map(|_| control("arenas.create", None).unwrap_or(0))
            .collect()
    });
    arenas.rotate_left(1);
    control("thread.arena", Some(arenas[0]));
}

/// Gives back now so many `bytes` of the free memory that would otherwise be kept, or all.
///
/// Arenas that are mostly free go first, since they have the fewest huge pages to lose for it.
pub fn purge(bytes: u64) {
    let purge = |arena: u32| control::<()>(&format!("arena.{arena}.purge"), None);
    if bytes == u64::MAX {
        purge(ALL_ARENAS);
        return;
    }
    control("epoch", Some(1u64));
    let pages =
        |arena, state| control::<u64>(&format!("stats.arenas.{arena}.p{state}"), None).unwrap_or(0);
    let arenas = 0..control::<u32>("arenas.narenas", None).unwrap_or(0);
    let mut arenas = Vec::from_iter(arenas.map(|it| (it, pages(it, "active"), pages(it, "dirty"))));
    arenas.sort_by_key(|&(_, active, free)| (active << 8) / free.max(1));
    let mut left = bytes.div_ceil(control::<u64>("arenas.page", None).unwrap_or(1));
    for (arena, _, free) in arenas {
        purge(arena);
        left = left.saturating_sub(free);
        if left == 0 {
            break;
        }
    }
}

/// Gives back the free memory whose time is up, which an arena does by itself only while it is used.
pub fn decay() {
    control::<()>(&format!("arena.{ALL_ARENAS}.decay"), None);
}

/// Says whether the memory that the process takes from now on may come in huge pages. A worker or a small node cannot
/// spare the room that those waste.
pub fn use_huge_pages(_may: bool) {
    // SAFETY: this only sets a flag of the process, and takes no pointer.
    #[cfg(target_os = "linux")]
    unsafe {
        let [are_disabled, unused] = [!_may, false].map(libc::c_ulong::from);
        libc::prctl(libc::PR_SET_THP_DISABLE, are_disabled, unused, unused, unused);
    }
}

/// Asks the kernel to map the program's code in huge pages, which all nodes of a host share. That may take a second.
///
/// A small write or a panel runs through megabytes of code once, and each small page of it misses the processor's TLB.
pub fn put_code_in_huge_pages() {
    #[cfg(target_os = "linux")]
    if let Some(code) = std::fs::read_to_string("/proc/self/maps")
        .ok()
        .and_then(|maps| mapping_of((put_code_in_huge_pages as fn() as *const ()).addr(), &maps))
    {
        // Not every C library names it.
        const MADV_COLLAPSE: libc::c_int = 25;
        for advice in [libc::MADV_HUGEPAGE, MADV_COLLAPSE] {
            // SAFETY: neither advice changes what the memory holds. A kernel that cannot follow it returns an error.
            unsafe {
                libc::madvise(std::ptr::without_provenance_mut(code.start), code.len(), advice)
            };
        }
    }
}

/// The addresses of the mapping that has this one, given the text of `/proc/self/maps`.
#[cfg(target_os = "linux")]
fn mapping_of(address: usize, maps: &str) -> Option<std::ops::Range<usize>> {
    let range = |line: &str| {
        let (start, end) = line.split(' ').next()?.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    maps.lines().filter_map(range).find(|it| it.contains(&address))
}

/// Sets over how many milliseconds free memory is given back, if it is without a [`purge`].
pub fn keep_free_memory(milliseconds: Option<isize>) {
    let milliseconds = milliseconds.unwrap_or(-1);
    if control("arenas.dirty_decay_ms", Some(milliseconds)) != Some(milliseconds) {
        for arena in 0..control::<u32>("arenas.narenas", None).unwrap_or(0) {
            control(&format!("arena.{arena}.dirty_decay_ms"), Some(milliseconds));
        }
    }
}

/// The heap's bytes by their state: in use, between those, kept for further use, and the allocator's own.
pub fn heap() -> [(&'static str, u64); 4] {
    control("epoch", Some(1u64));
    let [live, active, resident, metadata] = ["allocated", "active", "resident", "metadata"]
        .map(|name| control::<u64>(&format!("stats.{name}"), None).unwrap_or(0));
    let (holes, free) = (active.saturating_sub(live), resident.saturating_sub(active + metadata));
    [("live", live), ("holes", holes), ("free", free), ("metadata", metadata)]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_options_are_read_and_a_nicer_thread_leaves_their_arenas() {
        assert_eq!(control("opt.narenas", None), Some(4u32));
        assert_eq!(control::<()>(&format!("arena.{ALL_ARENAS}.purge"), None), Some(()));
        assert!(heap()[0].1 > 0);
        for name in ["arenas.page", "stats.arenas.0.pactive", "stats.arenas.0.pdirty"] {
            assert!(control::<u64>(name, None).is_some(), "{name}");
        }
        set_apart(10);
        assert!(control("thread.arena", None) >= Some(4u32));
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

//! The blocks that a thread has just freed, which it takes again before any other.
//!
//! mimalloc uses a freed block again only once its page has no other. In a heap of gigabytes that is long after the
//! block has left the processor's cache, so even a buffer that lives for a microsecond begins with a miss on each line.

use std::alloc::Layout;
use std::cell::Cell;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use libmimalloc_sys::{mi_free, mi_malloc};

/// Every class is a multiple of this, and mimalloc aligns its blocks to it.
const ALIGNMENT: usize = 16;
/// Larger blocks are not kept.
const MOST_BYTES: usize = 128 << 10;
/// A thread keeps so many bytes of each class, or one block, and no more blocks than this.
const BYTES_OF_A_CLASS: usize = 8 << 10;
const MOST_BLOCKS: usize = 128;
const CLASSES: usize = Class::of_size(MOST_BYTES).0 + 1;

/// Keeping only blocks up to this size takes a thread 150 KiB at most, where all classes take 1 MiB.
const MOST_BYTES_WHEN_TIGHT: usize = 1 << 10;

/// The largest class that is kept now.
static LARGEST: AtomicUsize = AtomicUsize::new(CLASSES - 1);

/// While memory is tight, threads keep no further large blocks.
pub fn set_tight(is_tight: bool) {
    LARGEST.store(
        Class::of_size(if is_tight { MOST_BYTES_WHEN_TIGHT } else { MOST_BYTES }).0,
        Relaxed,
    );
}

/// Sizes whose blocks stand in for one another: steps of 16 bytes, and then four to each doubling, as in mimalloc.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Class(usize);

impl Class {
    #[inline]
    pub fn of(layout: Layout) -> Option<Self> {
        (layout.size() <= MOST_BYTES && layout.align() <= ALIGNMENT)
            .then(|| Self::of_size(layout.size()))
    }

    #[inline]
    const fn of_size(bytes: usize) -> Self {
        let last = bytes.saturating_sub(1);
        let shift = (last | 64).ilog2() as usize - 2;
        Self(4 * (shift - 4) + (last >> shift))
    }

    /// The largest of its sizes.
    #[inline]
    const fn bytes(self) -> usize {
        if self.0 < 4 { ALIGNMENT * (self.0 + 1) } else { (5 + self.0 % 4) << (self.0 / 4 + 3) }
    }
}

/// Free blocks of one class. Each begins with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    room: Cell<usize>,
}

struct Stacks([Stack; CLASSES]);

thread_local! {
    static STACKS: Stacks = const {
        let mut stacks = [const { Stack { top: Cell::new(null_mut()), room: Cell::new(0) } }; CLASSES];
        let mut class = 0;
        while class < CLASSES {
            let blocks = BYTES_OF_A_CLASS.div_ceil(Class(class).bytes());
            stacks[class].room = Cell::new(if blocks < MOST_BLOCKS { blocks } else { MOST_BLOCKS });
            class += 1;
        }
        Stacks(stacks)
    };
}

#[allow(unsafe_code)]
impl Stack {
    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        let top = Some(self.top.get()).filter(|top| !top.is_null())?;
        // SAFETY: `give_back` wrote an address there, and nobody has had the block since.
        self.top.set(unsafe { top.cast::<*mut u8>().read() });
        self.room.set(self.room.get() + 1);
        Some(top)
    }
}

#[allow(unsafe_code)]
impl Drop for Stacks {
    fn drop(&mut self) {
        for stack in &self.0 {
            // SAFETY: each is a block of mimalloc's that nobody else has.
            std::iter::from_fn(|| stack.pop()).for_each(|block| unsafe { mi_free(block.cast()) });
        }
    }
}

/// A block of a class, or null.
#[allow(unsafe_code)]
#[inline]
pub fn take(class: Class) -> *mut u8 {
    let recent = STACKS.try_with(|stacks| stacks.0[class.0].pop()).ok().flatten();
    // SAFETY: it takes no pointer.
    recent.unwrap_or_else(|| unsafe { mi_malloc(class.bytes()).cast() })
}

/// # Safety
/// The block came from [`take`] with this class, on any thread, and is not used again.
#[allow(unsafe_code)]
#[inline]
pub unsafe fn give_back(block: *mut u8, class: Class) {
    let keep = |stacks: &Stacks| {
        let stack = &stacks.0[class.0];
        (class.0 <= LARGEST.load(Relaxed)).then_some(())?;
        stack.room.set(stack.room.get().checked_sub(1)?);
        // SAFETY: the least class has the size and the alignment of an address, and more.
        unsafe { block.cast::<*mut u8>().write(stack.top.replace(block)) };
        Some(())
    };
    if !matches!(STACKS.try_with(keep), Ok(Some(()))) {
        // SAFETY: it is one of mimalloc's.
        unsafe { mi_free(block.cast()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_size_has_the_least_class_that_holds_it() {
        for bytes in 1..=MOST_BYTES {
            let class = Class::of_size(bytes);
            assert!(bytes <= class.bytes() && class.bytes().is_multiple_of(ALIGNMENT), "{bytes}");
            assert!(class.0 == 0 || Class(class.0 - 1).bytes() < bytes, "{bytes}");
        }
    }

    #[test]
    fn the_block_that_was_freed_last_is_taken_first_and_is_zeroed_if_asked() {
        let dirty = std::hint::black_box(vec![7u8; 1000]);
        let address = dirty.as_ptr();
        drop(dirty);
        let zeros = std::hint::black_box(vec![0u8; 990]);
        assert_eq!((zeros.as_ptr(), &zeros[..]), (address, &[0; 990][..]));
    }
}

//! The large lists of a flush or a merge, kept for the next one.
//!
//! Given back to the allocator they would soon go back to the kernel, and each page would have to
//! be faulted in and zeroed again. They belong to the calling thread, and end with it.

use std::cell::RefCell;
use std::thread::LocalKey;

/// Empty lists of one type.
pub type Spares<T> = LocalKey<RefCell<Vec<Vec<T>>>>;

/// An empty list with room for `len` items.
pub fn take<T>(spares: &'static Spares<T>, len: usize) -> Vec<T> {
    let spare = spares.with_borrow_mut(Vec::pop).filter(|list| list.capacity() >= len);
    spare.unwrap_or_else(|| Vec::with_capacity(len))
}

/// Keeps a list that came from [`take`].
pub fn keep<T>(spares: &'static Spares<T>, mut list: Vec<T>) {
    list.clear();
    spares.with_borrow_mut(|spares| spares.push(list));
}

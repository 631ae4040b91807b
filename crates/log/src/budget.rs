//! Bounds on what may wait, enforced by the caller's thread before anything is queued.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::sync::oneshot;

use crate::Failure;
use crate::prerequisites::Dependency;

/// What an item costs besides its payload, so that empty ones are bounded too.
const OVERHEAD: usize = 256;

/// A number of bytes to share out. It admits an item of any size while it has any left.
#[derive(Clone)]
pub(crate) struct Budget {
    limit: usize,
    used: Arc<AtomicUsize>,
}

/// A share of a budget, which goes back when this is dropped.
pub(crate) struct Permit {
    bytes: usize,
    used: Arc<AtomicUsize>,
}

impl Budget {
    pub fn new(limit: usize) -> Self {
        Self { limit, used: Arc::default() }
    }

    pub fn take(&self, payload: usize) -> Option<Permit> {
        let bytes = payload + OVERHEAD;
        let grow = |used| (used < self.limit).then_some(used + bytes);
        self.used.fetch_update(Ordering::Relaxed, Ordering::Relaxed, grow).ok()?;
        Some(Permit { bytes, used: self.used.clone() })
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.used.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

/// The way back to a caller, whose request counts against a budget until it is answered.
pub(crate) struct Reply<T> {
    sender: oneshot::Sender<Result<T, Failure>>,
    permit: Permit,
    pub dependency: Dependency,
}

impl<T> Reply<T> {
    pub fn new(permit: Permit) -> (Self, oneshot::Receiver<Result<T, Failure>>) {
        let (sender, receiver) = oneshot::channel();
        (Self { sender, permit, dependency: Dependency::None }, receiver)
    }

    pub fn send(self, outcome: Result<T, Failure>) {
        if let Err(failure) = &outcome {
            self.dependency.note_failure(failure);
        }
        // The room is free by the time the caller wakes, if it still listens.
        drop(self.permit);
        let _ = self.sender.send(outcome);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_oversized_item_gets_in_and_shuts_out_others_until_it_leaves() {
        let budget = Budget::new(1000);
        let large = budget.take(5000).expect("room");
        assert!(budget.take(0).is_none());
        drop(large);
        assert!(budget.take(0).is_some());
    }
}

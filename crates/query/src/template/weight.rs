//! What the caches of templates and of their results count for an entry.

/// About what an entry takes beside its text and its plan.
pub(super) const ENTRY_BYTES: u64 = 512;

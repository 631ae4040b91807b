//! Applying the log's entries: writes and deletions, each at most once.

pub(crate) mod apply;
pub(crate) mod conflict;
pub(crate) mod delete;
pub(crate) mod lookup;
pub(crate) mod recount;
pub(crate) mod repeats;
mod sheets;
mod slices;
pub(crate) mod writers;

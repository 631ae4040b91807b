//! What the node that took a statement has its partitions do.

pub(crate) mod delete;
mod emptied;
pub(crate) mod fence;
mod losses;
mod replicas;
pub(crate) mod stale_snapshots;
pub(crate) mod transaction;
pub(crate) mod turnstile;
pub(crate) mod undated;
pub(crate) mod verify;
mod windows;
pub(crate) mod write;

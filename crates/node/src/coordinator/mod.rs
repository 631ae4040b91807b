//! What the node that took a statement has its partitions do.

pub(crate) mod cuts;
pub(crate) mod delete;
pub(crate) mod fence;
pub(crate) mod verify;
pub(crate) mod write;

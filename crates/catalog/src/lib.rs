//! What the cluster consists of: nodes, tables and partitions, and the stamps that order them.
//!
//! The [`Catalog`] is a deterministic state machine, replicated by a Raft group of its own and
//! copied to every node. Nothing here touches a socket, a disk or a clock.

mod state;

pub use state::{Catalog, NodeEntry, Partition, Placement, TableEntry, Window};

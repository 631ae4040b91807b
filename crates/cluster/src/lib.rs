//! The contract between SQL and the node that it runs on.
//!
//! SQL reaches the cluster through [`Cluster`], which `node` implements. The node reaches SQL through
//! [`QueryService`], which `query` implements. So neither crate depends on the other, and the rest of
//! this one is what passes between them.

mod answer;
pub mod audit;
pub mod clocks;
mod cluster;
mod monitor;
mod phase;
mod problems;
pub mod recency;
mod report;
mod rights;
mod service;
mod settings;
mod transaction;
pub mod turnstile;

pub use answer::Answer;
pub use audit::Audit;
pub use cluster::{
    Cluster, Counted, NO_ROOM_FOR_SERIES, Snapshot, StaleReadLease, StaleSnapshot, find_table,
};
pub use monitor::{MonitorRequest, QueriesRequest, QueryReport, Selection, Signal};
pub use phase::{Phase, PhaseTimes, Stopwatch};
pub use problems::{COLD_CACHES, cold_caches, find_problems};
pub use recency::Recency;
pub use report::{NodeReport, NodeStatus, ReplicaStatus};
pub use rights::{Clearance, holder, require, require_on, require_on_columns};
pub use service::{EngineOptions, QueryService, STACK_BYTES, WorkerUsage};
pub use settings::{Distribute, Settings};
pub use transaction::{Commit, OwnWrites, Savepoint, Transaction};

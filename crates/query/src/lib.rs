//! SQL on DataFusion.
//!
//! A client's statements go to a [`Session`]. It answers settings itself, hands definitions and
//! writes to the [`Cluster`], and hands queries to the node's one [`Engine`].

mod admission;
mod audit;
mod bounded;
mod bulk;
mod cluster;
pub mod dialect;
mod engine;
mod execution;
mod explain;
mod failure;
mod host;
mod leaf;
mod memory;
mod meter;
mod monitor;
mod operators;
mod pg_catalog;
mod plan;
mod query;
mod recency;
mod scheduler;
mod sent;
pub mod session;
mod settings;
mod stages;
mod system;
mod template;
mod worker;

pub use audit::Audit;
pub use cluster::{Cluster, Counted, Cut, CutLease, NodeReport, Snapshot};
pub use engine::{Answer, Engine, EngineOptions, PreparedQuery};
pub use monitor::{MonitorRequest, NodeStatus, Overview, ReplicaStatus};
pub use plan::statement::STACK_BYTES;
pub use query::Query;
pub use recency::Recency;
pub use session::Session;
pub use settings::{Distribute, Settings};
pub use system::find_problems;
pub use system::{QueriesRequest, QueryReport};
pub use trefoil_router::Class;
pub use worker::{WorkerCommand, WorkerProcesses, WorkerUsage, run_worker};
